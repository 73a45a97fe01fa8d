//! Streams, as a server sees them. Their names are not case-sensitive.

use std::sync::Arc;
use std::time::SystemTime;

use firstlight_model::Failure;
use firstlight_model::api::Column;
use firstlight_model::stream::{Alteration, Micros, Resumed, StreamDefinition, StreamId, StreamStatus};
use firstlight_storage::streams::{BatchKey, Streams};
use futures::future::try_join_all;

use crate::cluster::catalog::{Catalog, REJECTED_SUFFIX};
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::cluster::rollback::RollbackDetector;
use crate::metrics::Metrics;
use crate::streams::continuous::{refuse_name_in_use, skip_window_numbers};
use crate::streams::ingest::{Appended, BatchLimits, Ingest};
use crate::streams::status::{columns_of, status_of};

/// The cluster's streams.
#[derive(Clone)]
pub struct StreamsApi {
    pub(crate) streams: Arc<Streams>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) ingest: Arc<Ingest>,
    pub(crate) membership: Membership,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) rollback_detector: RollbackDetector,
}

impl StreamsApi {
    /// Creates a stream, unless the same one exists.
    pub async fn create(&self, name: &str, definition: StreamDefinition) -> Result<StreamStatus, Failure> {
        self.refuse_names_in_use(name).await?;
        // Only an existing topic is read by its stream's date, so no other stream need wait for the clocks to agree.
        let now = if definition.topic.is_some() { self.now().await? } else { chrono::Utc::now().timestamp_micros() };
        let stream =
            self.streams.create(&name.to_lowercase(), definition, now, || self.refuse_names_in_use(name)).await?;
        // A backup of the metadata store that lacks the stream would abandon its records, so it must be refused.
        self.rollback_detector.mark().await?;
        status_of(&self.membership, &stream).await
    }

    /// Alters a stream, and returns once that is in force. `None` if there is no such stream.
    pub async fn alter(&self, name: &str, alteration: &Alteration) -> Result<Option<StreamStatus>, Failure> {
        let Some(stream) = self.streams.named(&name.to_lowercase()).await? else { return Ok(None) };
        if let Some(added) = &alteration.add_columns {
            self.catalog.check_continued_with(stream.name(), added).await?;
        }
        let stream = self.streams.alter(&stream, alteration, self.now().await?).await?;
        // A backup of the metadata store that lacks the change could not read the batches that follow it.
        self.rollback_detector.mark().await?;
        status_of(&self.membership, &stream).await.map(Some)
    }

    /// Lets a stream that has halted go on without what it has lost. `None` if there is no such stream.
    pub async fn resume(&self, name: &str) -> Result<Option<Resumed>, Failure> {
        let Some(stream) = self.streams.named(&name.to_lowercase()).await? else { return Ok(None) };
        let lost = self.streams.resume(&stream).await?;
        self.rollback_detector.mark().await.map(|()| Some(Resumed { lost }))
    }

    /// Takes over the stream that had this name and `id` in a cluster that lost its metadata store.
    pub async fn recover(&self, name: &str, id: &str) -> Result<StreamStatus, Failure> {
        let no_id =
            |_| Failure::Permanent(format!("{id:?} is no stream's id: give the name of its folder in streams/"));
        let id = StreamId(u64::from_str_radix(id, 16).map_err(no_id)?);
        self.refuse_names_in_use(name).await?;
        let prepare = |is_repeat: bool| async move {
            self.refuse_names_in_use(name).await?;
            for (query, reserved) in self.streams.reserved_window_numbers(id).await? {
                // A name that this cluster knows may since have made reservations of its own.
                if !(is_repeat && self.records.name(&query).await?.is_some()) {
                    skip_window_numbers(&self.records, &query, reserved).await?;
                }
            }
            Ok(())
        };
        let stream = self.streams.recover(&name.to_lowercase(), id, prepare).await?;
        self.rollback_detector.mark().await?;
        status_of(&self.membership, &stream).await
    }

    /// Neither of a stream's tables may have the name of an added table, or of a running query.
    async fn refuse_names_in_use(&self, name: &str) -> Result<(), Failure> {
        self.catalog.check_name_for_stream(name).await?;
        refuse_name_in_use(&self.records, name).await?;
        refuse_name_in_use(&self.records, &format!("{name}{REJECTED_SUFFIX}")).await
    }

    /// The status of every stream.
    pub async fn list(&self) -> Result<Vec<StreamStatus>, Failure> {
        let streams = self.streams.list().await?;
        try_join_all(streams.iter().map(|stream| status_of(&self.membership, stream))).await
    }

    /// A stream's counts, watermarks, lag and warnings. `None` if there is no such stream.
    pub async fn status(&self, name: &str) -> Result<Option<StreamStatus>, Failure> {
        let Some(stream) = self.streams.named(&name.to_lowercase()).await? else { return Ok(None) };
        status_of(&self.membership, &stream).await.map(Some)
    }

    /// A stream's id and columns. `None` if there is no such stream.
    pub async fn columns(&self, name: &str) -> Result<Option<(StreamId, Vec<Column>)>, Failure> {
        Ok(self.streams.for_ingest(&name.to_lowercase()).await?.map(|stream| (stream.id(), columns_of(&stream))))
    }

    /// The cluster's time, by which batches arrive and their keys expire.
    pub async fn now(&self) -> Result<Micros, Failure> {
        self.ingest.cluster_clock.now().await
    }

    /// Drops a stream, and says whether it existed. Given an `id`, a later stream of the same name is left alone.
    pub async fn drop_stream(&self, name: &str, id: Option<&str>) -> Result<bool, Failure> {
        self.streams.drop_stream(&name.to_lowercase(), id).await
    }

    /// Appends JSON lines under an idempotency `key`, and returns once they are durable. The caller's `reservation` of
    /// memory is held for as long as the lines are, even if this future is dropped. `received` is when the request
    /// began, by this machine's clock.
    pub async fn append(
        &self,
        name: &str,
        key: Option<BatchKey>,
        limits: BatchLimits,
        lines: Vec<u8>,
        received: SystemTime,
        reservation: impl Send + 'static,
    ) -> Result<Appended, Failure> {
        self.ingest.clone().append(name.to_lowercase(), key, limits, lines, received, reservation).await
    }

    /// Ends a stream's silence, because a batch for it is arriving slowly, or must be sent again.
    pub fn note_held_up_sender(&self, name: &str) {
        self.ingest.note_held_up_sender(&name.to_lowercase());
    }

    /// Counts, in the node's metrics, a batch that was refused for lack of memory.
    pub fn count_overload(&self) {
        self.metrics.streams.overloads.inc();
    }
}
