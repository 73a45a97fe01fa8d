//! Streams a run out of this node or into it: over the transport, or through the shared store.
//!
//! Merging, encoding and decoding run on the compute threads, and I/O on the network runtime. A compute thread that
//! would have to wait for I/O goes on to a chunk, which makes some twenty pages. So each step of a transfer handles a
//! *group* of pages, or maps would fill parcels far faster than those could be sent.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::budget::{self, Pause};
use firstlight_compute::runs::{self, Purpose, Run, RunWriter, Snapshot};
use firstlight_compute::{HashRange, Pages};
use firstlight_model::profile::WorkPhase;
use firstlight_model::{Failure, Label, StageId};
use firstlight_protocol::{Digest, Piece, SMALL_PARCEL_CHUNKS};
use firstlight_storage::shared::FrameReader;
use firstlight_transport::Call;
use futures::TryFutureExt;
use futures::future::try_join;
use tokio::sync::{Semaphore, mpsc, watch};

use super::data::{Data, data_of};
use super::program::{Merger, YieldingProgram};
use super::scope::JobScope;
use crate::cluster::wire::decode;
use crate::scheduler::{Pool, Priority, yield_now};

/// An encoded group is the size of this many full pages. Making one takes about as long as mapping a chunk.
const GROUP_PAGES: usize = 8;

/// About how much encoding shrinks a page.
const PLAIN_PER_ENCODED_BYTE: u64 = 3;

/// How many incoming groups a job may be buffering at once, for each compute thread.
const RECEIVE_BUFFERS_PER_THREAD: usize = 4;

/// A slice of no more than this passes the larger ones, however many chunks it has.
const SMALL_SLICE_BYTES: usize = 16 << 10;

/// A destination of encoded pages.
pub(super) trait PageSink: Send {
    /// Whether an answer may be waiting for the pages. If not, they get none of the refreshes' share of the node.
    const DELAYS_ANSWERS: bool = true;

    fn put(&mut self, page: Bytes, rows: u64) -> impl Future<Output = Result<(), Failure>> + Send;
}

/// A source of encoded pages.
pub(super) trait PageSource: Send {
    /// The next record. `None` means the true end of the run: a source that is cut short must give an error.
    fn next_record(&mut self) -> impl Future<Output = Result<Option<Bytes>, Failure>> + Send;
}

/// Which part of a snapshot to send, and how its runs are merged.
#[derive(Clone, Copy)]
pub(super) struct Selection {
    pub(super) range: HashRange,
    /// The stage whose output the snapshot is, or `None` if it is state.
    pub(super) stage: Option<StageId>,
}

impl Selection {
    pub(super) fn of_state(range: HashRange) -> Selection {
        Selection { range, stage: None }
    }
}

/// A failed transfer. Which end failed decides whether the protocol retries it, or fails a task on this node.
pub(super) enum TransferError {
    /// This node could not read or store the data.
    Local(Failure),
    /// The other end failed, or the way there did.
    Remote(Failure),
}

impl TransferError {
    pub(super) fn into_failure(self) -> Failure {
        let (TransferError::Local(failure) | TransferError::Remote(failure)) = self;
        failure
    }
}

/// Moves one job's runs, and bounds the memory that the incoming ones take.
pub(super) struct PageTransfer {
    scope: Arc<JobScope>,
    /// The threads that decode. Decoding runs none of the job's code, so these are the node's main pool for any job.
    decoders: Pool,
    receive_buffers: Semaphore,
}

impl PageTransfer {
    pub(super) fn new(scope: Arc<JobScope>, decoders: Pool) -> PageTransfer {
        let receive_buffers = Semaphore::new(RECEIVE_BUFFERS_PER_THREAD * decoders.threads());
        PageTransfer { scope, decoders, receive_buffers }
    }

    /// Merges the selected part of `snapshot` into one run, and writes that to `sink`.
    ///
    /// The run is also written to `copy` and returned, unless there turns out to be no space for it.
    pub(super) async fn send<S: PageSink>(
        &self,
        snapshot: Snapshot,
        Selection { range, stage }: Selection,
        sink: &mut S,
        mut copy: Option<RunWriter>,
    ) -> Result<Option<Run>, TransferError> {
        let scope = &self.scope;
        let merger = YieldingProgram::load(scope).await.map_err(TransferError::Local)?.into_merger(stage);
        let priority = if S::DELAYS_ANSWERS { scope.priority_to_send(&snapshot) } else { Priority::Of(scope.job.id) };
        let (job, group_bytes) = (scope.job.id, self.group_bytes());
        // A channel of one group is the backpressure: the next is encoded while the last is being sent, and no more.
        let (groups, mut encoded) = mpsc::channel(1);
        let pages = self.read(snapshot, range, merger);
        let encode = async move {
            let mut pages = pages.peekable();
            while pages.peek().is_some()
                && let Ok(slot) = groups.reserve().await
            {
                let mut group = Vec::new();
                let mut bytes = 0;
                while bytes < group_bytes
                    && let Some(page) = pages.next().transpose()?
                {
                    let record = runs::encode(&page)?;
                    bytes += record.len();
                    group.push((record.clone(), page.rows() as u64));
                    // The copy only saves time later, so it is abandoned if it cannot be stored.
                    copy.take_if(|copy| copy.push_encoded(page, &record).is_err());
                }
                slot.send(group);
                if priority != Priority::QuickOf(job) {
                    yield_now().await;
                }
            }
            Ok(copy.and_then(|copy| copy.finish().ok()))
        };
        let write = async {
            while let Some(group) = encoded.recv().await {
                for (record, rows) in group {
                    sink.put(record, rows).await.map_err(TransferError::Remote)?;
                }
            }
            Ok(())
        };
        let (copy, ()) =
            try_join(scope.pool().run(priority, self.metered(encode)).map_err(TransferError::Local), write).await?;
        Ok(copy)
    }

    /// Merges `range` of `snapshot` into one run, for a reducer on this node. `observe` is told the bytes and rows of each
    /// group of pages. A failure to store the run is the reducer's, and so is [`TransferError::Remote`].
    pub(super) async fn merge_locally(
        &self,
        snapshot: Snapshot,
        range: HashRange,
        observe: impl Fn(u64, u64),
    ) -> Result<Run, TransferError> {
        let scope = &self.scope;
        let merger = YieldingProgram::load(scope).await.map_err(TransferError::Local)?.into_merger(None);
        let (priority, job, group_bytes) = (scope.priority_to_send(&snapshot), scope.job.id, self.group_bytes());
        let mut writer = RunWriter::new(&scope.run_store, Purpose::Reducing);
        let (progress, mut merged) = watch::channel((0, 0));
        let pages = self.read(snapshot, range, merger);
        let merge = async move {
            let (mut bytes, mut rows, mut reported_bytes) = (0, 0, 0);
            for page in pages {
                let page = page?;
                (bytes, rows) = (bytes + runs::used_bytes(&page), rows + page.rows() as u64);
                // The writer remembers its failure, for `finish`.
                if writer.push_to_keep(page).is_err() {
                    break;
                }
                if bytes - reported_bytes >= PLAIN_PER_ENCODED_BYTE * group_bytes as u64 {
                    reported_bytes = bytes;
                    progress.send_replace((bytes, rows));
                    if priority != Priority::QuickOf(job) {
                        yield_now().await;
                    }
                }
            }
            progress.send_replace((bytes, rows));
            Ok(writer.finish())
        };
        let report = async move {
            let mut reported = (0, 0);
            while merged.changed().await.is_ok() {
                let (bytes, rows) = *merged.borrow_and_update();
                observe(bytes - reported.0, rows - reported.1);
                reported = (bytes, rows);
            }
            Ok(())
        };
        let (run, ()) =
            try_join(scope.pool().run(priority, self.metered(merge)).map_err(TransferError::Local), report).await?;
        run.map_err(TransferError::Remote)
    }

    /// Stores all the pages of `source` as one run, which holds the chunks in `label`.
    pub(super) async fn receive(
        &self,
        label: &Label,
        is_slice: bool,
        source: &mut impl PageSource,
    ) -> Result<Data, TransferError> {
        let run_store = &self.scope.run_store;
        let mut writer = RunWriter::new(run_store, Purpose::Reducing);
        let mut has_ended = false;
        while !has_ended && let Some(first) = source.next_record().await.map_err(TransferError::Remote)? {
            // Hundreds of nodes may be sending at once, and there is not the memory for a whole group from each. A
            // transfer that gets no buffer does not wait for one, but goes on a page at a time.
            let buffer = self.receive_buffers.try_acquire();
            let mut bytes = first.len();
            let mut group = vec![first];
            while buffer.is_ok() && !has_ended && bytes < self.group_bytes() {
                let record = source.next_record().await.map_err(TransferError::Remote)?;
                bytes += record.as_ref().map_or(0, Bytes::len);
                has_ended = record.is_none();
                group.extend(record);
            }
            // Storing one group is a short step, however long the run is.
            let is_bulk = is_slice && label.len() > SMALL_PARCEL_CHUNKS && bytes > SMALL_SLICE_BYTES;
            let priority = if is_bulk { Priority::Shuffle } else { Priority::QuickOf };
            let task = async move { Ok(store_group(group, &mut writer).map(|()| writer)) };
            writer = self
                .decoders
                .run(priority(self.scope.job.id), self.metered(task))
                .await
                .map_err(TransferError::Local)??;
        }
        // The label is attached only now, so data that was cut short can never pass for the whole.
        writer.finish().and_then(|run| data_of(run_store, label, run)).map_err(TransferError::Local)
    }

    /// Reads a header with a label and a digest, and then the pages, but only if the label lies within `wanted`.
    pub(super) async fn receive_piece(
        &self,
        source: &mut impl PageSource,
        wanted: &Label,
    ) -> Result<Option<Piece<Data>>, Failure> {
        let Some(header) = source.next_record().await? else { return Ok(None) };
        let (label, digest): (Label, Digest) = decode(&header)?;
        // Merged state cannot be taken apart, so one unwanted chunk makes the whole piece useless.
        if label.is_empty() || !wanted.covers(&label) {
            return Ok(None);
        }
        let data = self.receive(&label, false, source).await.map_err(TransferError::into_failure)?;
        Ok(Some(Piece { label, digest, data }))
    }

    /// The merged pages of `range`. Each is made under the job's account, and only if there is room to encode it too, since one
    /// group's values can make a page of any size.
    fn read(&self, snapshot: Snapshot, range: HashRange, merger: Merger) -> Pages<'static> {
        let mut pages = snapshot.read(range, merger);
        if matches!(self.scope.priority_for(snapshot.bytes()), Priority::QuickOf(_)) {
            return pages;
        }
        // The merger yields the thread by itself.
        let (account, no_pause): (_, Pause) = (self.scope.account_for(WorkPhase::Shuffle), Arc::new(|| Ok(())));
        let mut next_page = move || {
            let page = pages.next().transpose()?;
            budget::reserve_if_large(2 * page.as_ref().map_or(0, runs::used_bytes) as usize).map(|()| page)
        };
        Box::new(std::iter::from_fn(move || account.run(no_pause.clone(), &mut next_page).transpose()))
    }

    fn metered<Task: Future>(&self, task: Task) -> impl Future<Output = Task::Output> + use<Task> {
        self.scope.job.meter.of(WorkPhase::Shuffle).polling(Box::pin(task))
    }

    fn group_bytes(&self) -> usize {
        GROUP_PAGES * self.scope.run_store.page_bytes() as usize
    }
}

fn store_group(group: Vec<Bytes>, writer: &mut RunWriter) -> Result<(), TransferError> {
    let store = |record| writer.push_received(&record).map_err(TransferError::Remote)?.map_err(TransferError::Local);
    group.into_iter().try_for_each(store)
}

impl PageSource for Call {
    async fn next_record(&mut self) -> Result<Option<Bytes>, Failure> {
        self.recv().await
    }
}

impl PageSource for &mut Call {
    async fn next_record(&mut self) -> Result<Option<Bytes>, Failure> {
        self.recv().await
    }
}

impl PageSource for FrameReader {
    async fn next_record(&mut self) -> Result<Option<Bytes>, Failure> {
        self.next().await
    }
}
