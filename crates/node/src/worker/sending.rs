//! Slices from mappers to reducers, and yields from reducers to the coordinator.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_compute::HashRange;
use firstlight_compute::runs::{Purpose, Run, RunWriter, Snapshot};
use firstlight_model::{Failure, JobId, NodeId, Partition};
use firstlight_protocol::{BlockedOn, Delivery, ParcelId, ReduceTask, Slice};
use firstlight_transport::Call;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::computing::snapshot_of;
use super::pages::{Mishap, Reading, Sink};
use super::{Data, Working};
use crate::cluster::wire::{ACKNOWLEDGEMENT, Request, encode};
use crate::node::Context;
use crate::scheduler::Priority;

/// How long a slice may wait for the orders that make this node its reducer. They are usually a millisecond behind.
const ASSIGNMENT_WAIT: Duration = Duration::from_secs(1);

/// A receiver that takes this long over one page is slow, and must not keep slices from the others.
const STALL: Duration = Duration::from_millis(250);

/// Slices that are smaller than a thread's outlet share it. One at a time, each would wait out some other job's chunk.
const OUTLET_PARTS: u64 = 64;
const PART_BYTES: u64 = 32 << 10;

/// Bounds how much of large parcels is being merged and sent at once, for that holds memory.
pub(super) struct Outlets {
    all: Arc<Semaphore>,
    each: usize,
    by_node: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
}

impl Outlets {
    pub(super) fn new(threads: usize, nodes: usize) -> Outlets {
        Outlets {
            all: Arc::new(Semaphore::new(threads * OUTLET_PARTS as usize)),
            each: (2 * threads).div_ceil(nodes),
            by_node: Mutex::default(),
        }
    }

    fn toward(&self, node: NodeId) -> Arc<Semaphore> {
        self.by_node.lock().entry(node).or_insert_with(|| Arc::new(Semaphore::new(self.each))).clone()
    }
}

/// Pages on their way to a reducer.
struct Shuffling {
    /// It is opened only with the first page, so that all of a small slice leaves in one packet.
    call: LazyCall,
    working: Arc<Working>,
    outlet: Option<OwnedSemaphorePermit>,
    /// Whose slice the pages are, if they are one.
    slice: Option<(ParcelId, ReduceTask)>,
}

type LazyCall = MaybeDone<BoxFuture<'static, Result<Call, Failure>>>;

async fn opened(call: &mut LazyCall) -> Pin<&mut LazyCall> {
    (&mut *call).await;
    Pin::new(call)
}

impl Sink for Shuffling {
    async fn put(&mut self, page: Bytes, rows: u64) -> Result<(), Failure> {
        let bytes = page.len() as u64;
        self.working.context.metrics.shuffle_bytes.inc_by(bytes);
        self.working.step(|worker, _| worker.on_shuffled(bytes, rows));

        let sending = opened(&mut self.call).await.output_mut().expect("it is open").as_mut();
        let sending = sending.map_err(|failure| failure.clone())?.send(page);
        self.working.await_receiver(self.slice, &mut self.outlet, sending).await
    }
}

impl Working {
    pub(super) async fn deliver(self: Arc<Self>, slice: Slice, parcel: Data) {
        let Slice { parcel: id, reduce_task, .. } = slice;
        let attempt = async {
            let snapshot = snapshot_of(&parcel, &slice.label).map_err(Mishap::Here)?;
            let (this, label) = (self.clone(), slice.label.clone());
            let open = async move { Ok(this.call(reduce_task.node, &Request::Slice(slice))) };
            let reading = Reading::of_state(self.range_of(reduce_task.partition));
            self.step(|worker, _| worker.on_blocked(id, reduce_task, BlockedOn::Sender));
            let (call, copy) = self.shuffle(snapshot, reading, reduce_task.node, Some((id, reduce_task)), open).await?;
            if let Some(copy) = copy {
                // The last slice frees the parcel's runs, which takes too long for a network thread.
                let task = async move { parcel.note_slice(&label, reading.range, copy) };
                self.pool().run(Priority::Quick, task.map(Ok)).await.map_err(Mishap::Here)?;
            }
            self.await_receiver(Some((id, reduce_task)), &mut None, acknowledgement(call)).await.map_err(Mishap::There)
        };
        let delivery = match attempt.await {
            Ok(()) => Delivery::Held,
            Err(Mishap::Here(failure)) => Delivery::Unreadable(failure),
            Err(Mishap::There(_)) => Delivery::Lost,
        };
        self.step(|worker, now| worker.on_delivered(now, id, reduce_task, delivery));
    }

    /// Waits for the other node's `reply`. If that stalls, the outlet is given up, and the delay is the receiver's.
    async fn await_receiver<T>(
        self: &Arc<Self>,
        slice: Option<(ParcelId, ReduceTask)>,
        outlet: &mut Option<OwnedSemaphorePermit>,
        reply: impl Future<Output = T>,
    ) -> T {
        let mut reply = std::pin::pin!(reply);
        if let Ok(reply) = timeout(STALL, &mut reply).await {
            return reply;
        }
        *outlet = None;
        let blame = |blocked_on| {
            slice.and_then(|(id, reduce_task)| self.step(|worker, _| worker.on_blocked(id, reduce_task, blocked_on)))
        };
        blame(BlockedOn::Reducer);
        let reply = reply.await;
        blame(BlockedOn::Sender);
        reply
    }

    /// Sends `node` part of `snapshot`, on the call that `open` gives once there is an outlet for it.
    /// If it is a large slice of a parcel that is in memory, a copy of what was sent comes back too.
    pub(super) async fn shuffle(
        self: &Arc<Self>,
        snapshot: Snapshot,
        reading: Reading,
        node: NodeId,
        slice: Option<(ParcelId, ReduceTask)>,
        open: impl Future<Output = Result<Call, Failure>> + Send + 'static,
    ) -> Result<(Call, Option<Run>), Mishap> {
        let outlets = if snapshot.is_parcel() { &self.outlets } else { &self.express_outlets };
        let share = (reading.range.end - reading.range.start) as f64 / HashRange::ALL.end as f64;
        let bytes = (snapshot.bytes() as f64 * share) as u64;
        let (_toward_node, outlet) = match self.priority_for(snapshot.bytes()) {
            Priority::Quick => (None, None),
            Priority::Of(_) => {
                let parts = bytes.div_ceil(PART_BYTES).clamp(1, OUTLET_PARTS);
                let toward_node = outlets.toward(node).acquire_owned().await.ok();
                (toward_node, outlets.all.clone().acquire_many_owned(parts as u32).await.ok())
            }
        };
        let is_large = outlet.is_some() && bytes >= self.context.space.page_bytes();
        let is_copied = slice.is_some() && is_large && snapshot.is_parcel() && !snapshot.is_spilled();
        let copy = is_copied.then(|| RunWriter::new(&self.context.space, Purpose::Retained));
        let mut sink = Shuffling { call: maybe_done(open.boxed()), working: self.clone(), outlet, slice };
        let copy = self.pour(snapshot, reading, &mut sink, copy).await?;
        let mut call = opened(&mut sink.call).await.take_output().expect("it is open").map_err(Mishap::There)?;
        call.finish();
        Ok((call, copy))
    }

    pub(super) fn range_of(&self, partition: Partition) -> HashRange {
        HashRange::of(partition, self.job.plan.reducers)
    }

    pub(super) async fn send_partial_result(
        self: Arc<Self>,
        to: NodeId,
        reduce_task: ReduceTask,
        seq: u64,
        bytes: Bytes,
    ) {
        let mut call = self.call(to, &Request::PartialResult { reduce_task, seq });
        let received = call.send(bytes).await.is_ok() && acknowledgement(call).await.is_ok();
        self.step(|worker, now| worker.on_partial_result_sent(now, reduce_task, received));
    }

    pub(super) fn call(&self, to: NodeId, request: &Request) -> Call {
        self.context.exchange.call(to, self.job.id, encode(request))
    }
}

/// Takes in a slice. If anything goes wrong the call is dropped, and its sender tries again.
pub(crate) async fn receive_slice(context: Arc<Context>, job: JobId, slice: Slice, mut call: Call) {
    let Some(working) = once_reduce_task(&context, job, &slice).await else { return };
    let data = match working.draw(&slice.label, &mut call).await {
        Ok(data) => Ok(data),
        Err(Mishap::Here(failure)) => Err(failure),
        Err(Mishap::There(_)) => return,
    };
    if working.step(|worker, _| worker.on_slice(slice, data)) == Some(true) && call.send(ACKNOWLEDGEMENT).await.is_ok()
    {
        call.finish();
    }
}

/// The job's worker, once it knows itself to be the slice's reducer.
async fn once_reduce_task(context: &Context, job: JobId, slice: &Slice) -> Option<Arc<Working>> {
    let (deadline, mut pause) = (Instant::now() + ASSIGNMENT_WAIT, Duration::from_millis(1));
    while Instant::now() < deadline {
        if let Some(working) = context.workers.get(job) {
            let assignment = |worker: &mut firstlight_protocol::Worker<Data>, _| {
                (worker.assignment().reduce_tasks.contains(&slice.reduce_task), worker.assignment().revision)
            };
            match working.step(assignment)? {
                (true, _) => return Some(working),
                (false, revision) if revision >= slice.revision => return None,
                (false, _) => {}
            }
        }
        sleep(pause).await;
        pause = (pause * 2).min(ASSIGNMENT_WAIT / 16);
    }
    None
}

async fn acknowledgement(mut call: Call) -> Result<(), Failure> {
    match call.recv().await? {
        Some(reply) if reply == ACKNOWLEDGEMENT => Ok(()),
        _ => Err(Failure::Transient("the other node did not take what it was sent".to_owned())),
    }
}
