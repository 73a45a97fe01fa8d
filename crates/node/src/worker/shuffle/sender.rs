//! Sends a job's runs to other nodes: slices of parcels, stage outputs and retained runs.
//!
//! A send holds memory while it merges, so large ones need permits. Invariant: one slow receiver cannot hold up the
//! sends to the others, because it gets only its share of the permits, and loses them when it stalls.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_compute::HashRange;
use firstlight_compute::runs::{Purpose, Run, RunWriter, Snapshot};
use firstlight_model::{Failure, Label, NodeId, Partition};
use firstlight_protocol::{BlockedOn, Digest, Gathered, Pull, Slice, is_large_cluster};
use firstlight_transport::Call;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::client::{ShuffleClient, acknowledgement};
use crate::cluster::wire::{PeerRequest, encode};
use crate::scheduler::Priority;
use crate::worker::data::{Data, data_of, snapshot_of, snapshot_of_union};
use crate::worker::scope::JobScope;
use crate::worker::transfer::{PageSink, PageTransfer, Selection, TransferError};

/// A receiver that takes this long over one page has stalled.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

/// A send takes one permit for each [`BYTES_PER_PERMIT`], up to all of one thread's. So small sends run together: one
/// at a time, each would wait for some other job's chunk to end.
const PERMITS_PER_THREAD: u64 = 64;
const BYTES_PER_PERMIT: u64 = 32 << 10;

/// On a large cluster, a bulk slice of this size waits for its turn at the reducer. Taking in hundreds at once would use up a
/// slow node's processor from outside its scheduler.
const PACED_BYTES_MIN: u64 = 64 << 10;

/// The progress of a send, as it is reported to the caller's observer.
pub(in crate::worker) enum SendEvent {
    /// A page is about to be sent.
    Page { bytes: u64, rows: u64 },
    /// The send now waits for this side. The coordinator uses that to tell which node is the straggler.
    Blocked(BlockedOn),
}

/// Sends one job's runs, and bounds how many large sends are in progress.
pub(in crate::worker) struct ShuffleSender {
    scope: Arc<JobScope>,
    transfer: Arc<PageTransfer>,
    client: ShuffleClient,
    parcel_limits: SendLimits,
    /// For data that an answer is waiting for, as in a recovery. It must not queue behind parcels past the cut.
    urgent_limits: SendLimits,
    paces: bool,
}

impl ShuffleSender {
    /// A sender for a node with this many compute `threads`, in a cluster of this many `nodes`.
    pub(in crate::worker) fn new(
        scope: Arc<JobScope>,
        transfer: Arc<PageTransfer>,
        client: ShuffleClient,
        threads: usize,
        nodes: usize,
    ) -> ShuffleSender {
        let limits = || SendLimits::new(threads, nodes);
        ShuffleSender {
            scope,
            transfer,
            client,
            parcel_limits: limits(),
            urgent_limits: limits(),
            paces: is_large_cluster(nodes),
        }
    }

    /// Sends a reducer its slice of `parcel`, and returns once the reducer has acknowledged it. The slice `is_bulk` if
    /// openings and windows should go before it.
    pub(in crate::worker) async fn send_slice(
        &self,
        slice: Slice,
        parcel: Data,
        is_bulk: bool,
        observe: impl Fn(SendEvent) + Sync,
    ) -> Result<(), TransferError> {
        let snapshot = snapshot_of(&parcel, &slice.label).map_err(TransferError::Local)?;
        let to = slice.reduce_task.node;
        let range = self.scope.range_of(slice.reduce_task.partition);
        let label = slice.label.clone();
        let client = self.client.clone();
        let is_paced = self.paces && is_bulk && bytes_in(&snapshot, range) >= PACED_BYTES_MIN;
        let open = async move {
            let call = client.call(to, &PeerRequest::Slice { slice, is_paced });
            Ok(if is_paced { call.paced() } else { call })
        };
        observe(SendEvent::Blocked(BlockedOn::Sender));
        let outgoing = OutgoingRun { snapshot, selection: Selection::of_state(range), to, wants_copy: true };
        let (call, copy) = self.send(outgoing, open, &observe).await?;
        self.note_copy(parcel, label, range, copy).await?;
        wait_for_receiver(acknowledgement(call), &mut None, &observe).await.map_err(TransferError::Remote)
    }

    /// Makes the slice of `parcel` for a reducer on this node. The reducer and the retained parcel share its pages.
    pub(in crate::worker) async fn make_local_slice(
        &self,
        slice: &Slice,
        parcel: Data,
        observe: impl Fn(SendEvent) + Sync,
    ) -> Result<Data, TransferError> {
        let snapshot = snapshot_of(&parcel, &slice.label).map_err(TransferError::Local)?;
        let range = self.scope.range_of(slice.reduce_task.partition);
        observe(SendEvent::Blocked(BlockedOn::Sender));
        let admission = self.admit(&snapshot, range, slice.reduce_task.node).await;
        let observe = |bytes, rows| observe(SendEvent::Page { bytes, rows });
        let run = self.transfer.merge_locally(snapshot, range, observe).await?;
        let copy = admission.is_worth_a_copy.then(|| run.retained());
        drop(admission);
        self.note_copy(parcel, slice.label.clone(), range, copy).await?;
        data_of(&self.scope.run_store, &slice.label, run).map_err(TransferError::Remote)
    }

    async fn note_copy(
        &self,
        parcel: Data,
        label: Label,
        range: HashRange,
        copy: Option<Run>,
    ) -> Result<(), TransferError> {
        let Some(copy) = copy else { return Ok(()) };
        // The merged copy of the last slice frees the parcel's own runs, which takes too long for a network thread.
        let task = async move { parcel.note_slice(&label, range, copy) };
        self.scope.pool().run(Priority::QuickOf(self.scope.job.id), task.map(Ok)).await.map_err(TransferError::Local)
    }

    /// Answers `pull` with the output's label and digest, and then the part of its pages that was asked for.
    pub(in crate::worker) async fn send_stage_output(
        &self,
        to: NodeId,
        pull: &Pull,
        output: Gathered<Data>,
        call: Call,
        observe: impl Fn(SendEvent) + Sync,
    ) -> Result<(), TransferError> {
        let snapshot =
            snapshot_of_union(&self.scope.run_store, &output.pieces, &output.label).map_err(TransferError::Local)?;
        let digest = output.digest;
        drop(output);
        let range = pull.slice.partition.map_or(HashRange::ALL, |partition| self.scope.range_of(partition));
        let selection = Selection { range, stage: Some(pull.slice.stage_output.stage) };
        let open = with_header(call, encode(&(snapshot.label(), digest)));
        self.send(OutgoingRun { snapshot, selection, to, wants_copy: false }, open, &observe).await.map(drop)
    }

    /// Answers a recovering reducer with the label and digest of `snapshot`, and then one partition of its pages.
    pub(in crate::worker) async fn send_retained_runs(
        &self,
        to: NodeId,
        partition: Partition,
        snapshot: Snapshot,
        digest: Digest,
        call: Call,
        observe: impl Fn(SendEvent) + Sync,
    ) -> Result<(), TransferError> {
        let selection = Selection::of_state(self.scope.range_of(partition));
        let open = with_header(call, encode(&(snapshot.label(), digest)));
        self.send(OutgoingRun { snapshot, selection, to, wants_copy: false }, open, &observe).await.map(drop)
    }

    /// Waits for permits, and then sends the pages on the call that `open` gives. Returns the call, and any copy.
    async fn send(
        &self,
        OutgoingRun { snapshot, selection, to, wants_copy }: OutgoingRun,
        open: impl Future<Output = Result<Call, Failure>> + Send + 'static,
        observe: &(impl Fn(SendEvent) + Sync),
    ) -> Result<(Call, Option<Run>), TransferError> {
        let Admission { node_permit: _node_permit, permits, is_worth_a_copy } =
            self.admit(&snapshot, selection.range, to).await;
        let copy = (wants_copy && is_worth_a_copy).then(|| RunWriter::new(&self.scope.run_store, Purpose::Retained));

        let mut sink = CallSink { call: maybe_done(open.boxed()), permits, observe };
        let copy = self.transfer.send(snapshot, selection, &mut sink, copy).await?;
        // If there were no pages, this is what opens the call.
        let mut call =
            opened(&mut sink.call).await.take_output().expect("it is open").map_err(TransferError::Remote)?;
        call.finish();
        Ok((call, copy))
    }

    /// Waits for the permits to send `range` of `snapshot`, if it is large enough to need any.
    async fn admit(&self, snapshot: &Snapshot, range: HashRange, to: NodeId) -> Admission {
        let run_store = &self.scope.run_store;
        let limits = if snapshot.is_parcel() { &self.parcel_limits } else { &self.urgent_limits };
        let bytes = bytes_in(snapshot, range);
        let (node_permit, permits) = match self.scope.priority_for(snapshot.bytes()) {
            Priority::QuickOf(_) => (None, None),
            _ => limits.acquire(to, bytes).await,
        };
        let is_large = permits.is_some() && bytes >= run_store.page_bytes();
        Admission { node_permit, permits, is_worth_a_copy: is_large && snapshot.is_parcel() && !snapshot.is_spilled() }
    }
}

/// Hashes are uniform, so a range of them holds its proportion of the bytes.
fn bytes_in(snapshot: &Snapshot, range: HashRange) -> u64 {
    (snapshot.bytes() as f64 * ((range.end - range.start) as f64 / HashRange::ALL.end as f64)) as u64
}

/// The permits of one send.
struct Admission {
    node_permit: Option<OwnedSemaphorePermit>,
    permits: Option<OwnedSemaphorePermit>,
    /// Whether it is a large slice of a parcel that is in memory.
    is_worth_a_copy: bool,
}

/// What to send, and where.
struct OutgoingRun {
    snapshot: Snapshot,
    selection: Selection,
    to: NodeId,
    /// Whether to keep the merged run, if it is a large slice of a parcel that is in memory. The parcel is then
    /// retained in that compact form, and a recovery need not merge it again.
    wants_copy: bool,
}

/// Bounds the large sends in progress, in all and to each node.
struct SendLimits {
    total: Arc<Semaphore>,
    sends_per_node: usize,
    by_node: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
}

impl SendLimits {
    fn new(threads: usize, nodes: usize) -> SendLimits {
        SendLimits {
            total: Arc::new(Semaphore::new(threads * PERMITS_PER_THREAD as usize)),
            sends_per_node: (2 * threads).div_ceil(nodes),
            by_node: Mutex::default(),
        }
    }

    /// Waits for a permit to send to `node`, and then for the shared permits that `bytes` need. In that order, sends
    /// that queue for a slow node hold none of the shared ones.
    async fn acquire(&self, node: NodeId, bytes: u64) -> (Option<OwnedSemaphorePermit>, Option<OwnedSemaphorePermit>) {
        let new_limit = || Arc::new(Semaphore::new(self.sends_per_node));
        let node_limit = self.by_node.lock().entry(node).or_insert_with(new_limit).clone();
        let node_permit = node_limit.acquire_owned().await.ok();
        let count = bytes.div_ceil(BYTES_PER_PERMIT).clamp(1, PERMITS_PER_THREAD);
        (node_permit, self.total.clone().acquire_many_owned(count as u32).await.ok())
    }
}

/// Writes pages to a call.
struct CallSink<'a, O> {
    /// The call is opened only with the first page, so that all of a small slice leaves in one packet.
    call: LazyCall,
    permits: Option<OwnedSemaphorePermit>,
    observe: &'a O,
}

type LazyCall = MaybeDone<BoxFuture<'static, Result<Call, Failure>>>;

impl<O: Fn(SendEvent) + Sync> PageSink for CallSink<'_, O> {
    async fn put(&mut self, page: Bytes, rows: u64) -> Result<(), Failure> {
        (self.observe)(SendEvent::Page { bytes: page.len() as u64, rows });
        let call = opened(&mut self.call).await.output_mut().expect("it is open").as_mut();
        let sending = call.map_err(|failure| failure.clone())?.send(page);
        wait_for_receiver(sending, &mut self.permits, self.observe).await
    }
}

async fn opened(call: &mut LazyCall) -> Pin<&mut LazyCall> {
    (&mut *call).await;
    Pin::new(call)
}

async fn with_header(mut call: Call, header: Bytes) -> Result<Call, Failure> {
    call.send(header).await.map(|()| call)
}

/// Waits for `reply`. If the receiver stalls, this releases `permits` for other sends, and attributes the delay to it.
async fn wait_for_receiver<T>(
    reply: impl Future<Output = T>,
    permits: &mut Option<OwnedSemaphorePermit>,
    observe: &impl Fn(SendEvent),
) -> T {
    let mut reply = std::pin::pin!(reply);
    if let Ok(reply) = timeout(STALL_TIMEOUT, &mut reply).await {
        return reply;
    }
    *permits = None;
    observe(SendEvent::Blocked(BlockedOn::Reducer));
    let reply = reply.await;
    observe(SendEvent::Blocked(BlockedOn::Sender));
    reply
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_receiver_holds_up_only_the_sends_to_itself() {
        let [slow, healthy] = [1, 2].map(|seat| NodeId { seat, incarnation: 1 });
        let limits = SendLimits::new(1, 2);
        let start_large_send = |node| limits.acquire(node, 1 << 30).now_or_never();

        let (_node_permit, permits) = start_large_send(slow).unwrap();
        assert!(start_large_send(healthy).is_none(), "one large send takes all of a thread's permits");
        // This is what a stall does.
        drop(permits);
        assert!(start_large_send(slow).is_none());
        assert!(start_large_send(healthy).is_some());
    }
}
