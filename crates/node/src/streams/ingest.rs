//! Takes in batches of records, within a fixed amount of memory. A batch is acknowledged only once it is in the log.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::stream::Ingested;
use firstlight_storage::streams::Streams;
use firstlight_transport::Exchange;
use tokio::sync::Semaphore;

use super::key_conflicts::is_conflict;
use crate::cluster::clock::ClusterClock;
use crate::cluster::membership::Membership;
use crate::metrics::Metrics;

/// Parses batches of records, and appends them to their streams' logs.
pub(crate) struct Ingest {
    pub(crate) streams: Arc<Streams>,
    pub(crate) membership: Membership,
    pub(crate) exchange: Exchange,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) parsers: Semaphore,
}

/// What became of a batch.
pub enum Appended {
    /// It counts, or the same batch already did.
    Accepted(Ingested),
    /// No stream has that name.
    NoSuchStream,
    /// Its idempotency key was first used with another body, so it is left out.
    KeyReused,
}

impl Ingest {
    /// Parses the lines, and appends them to the partition that their key picks.
    pub(crate) async fn append(
        self: Arc<Self>,
        name: String,
        key: Option<Vec<u8>>,
        lines: Vec<u8>,
        room: impl Send + 'static,
    ) -> Result<Appended, Failure> {
        // With no key a resend counts again, but the log's own repeats must still be told.
        let (has_key, key) = (key.is_some(), key.unwrap_or_else(|| rand::random::<[u8; 16]>().to_vec()));
        let stopped = |error| Failure::Transient(format!("the batch was not logged: {error}"));
        // A task of its own keeps the room for as long as the memory is in use, even if the sender hangs up. It also
        // finishes any read of the metadata store that it begins, for which other batches may be waiting.
        let appending = tokio::spawn(async move {
            let Some(stream) = self.streams.for_ingest(&name).await? else { return Ok(Appended::NoSuchStream) };
            let parser = self.parsers.acquire().await;
            let (arrival, parsed) = (self.cluster_clock.now().await?, stream.clone());
            let batch =
                tokio::task::spawn_blocking(move || parsed.parse(&key, arrival, &lines)).await.map_err(stopped)??;
            drop(parser);
            // Nothing would ever read it.
            if let Some(why) = stream.halted(batch.partition).await? {
                return Err(Failure::Permanent(why));
            }
            let offset = stream.log(batch.partition).append(batch.message).await?;
            drop(room);
            if has_key && is_conflict(&self.membership, &self.exchange, &stream, batch.partition, offset).await? {
                return Ok(Appended::KeyReused);
            }
            self.metrics.streams.count_ingested(stream.name(), &batch.reply);
            Ok(Appended::Accepted(batch.reply))
        });
        appending.await.map_err(stopped)?
    }
}
