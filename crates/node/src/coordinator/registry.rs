//! The registry of jobs that this node coordinates. It routes inputs to each coordinator, and answers to its followers.
//!
//! Invariant: a job has at most one [`Claim`] on a node, and only the claim's holder may start a coordinator for it. So
//! a submit, a takeover and a clean-up of the same job never run here at the same time.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_model::profile::NodeUsage;
use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{ReduceTask, Report};
use firstlight_transport::Call;
use parking_lot::Mutex;
use tokio::sync::{broadcast, mpsc};

use crate::cluster::wire::{ACKNOWLEDGEMENT, encode};
use crate::jobs::event::JobUpdate;
use crate::jobs::partial_results::{PartialResultSizes, WITHHELD, room_to_gather};

/// Room for a few reports from each of a thousand nodes. An input that does not fit is dropped, and its sender repeats
/// it.
const INPUTS_MAX: usize = 8192;

/// How far a follower may lag before it misses updates. That is harmless, since each supersedes the ones before it.
const QUEUED_UPDATES_MAX: usize = 32;

/// A message for a job's coordinator.
pub(crate) enum CoordinatorInput {
    Report(NodeId, Box<Report>),
    /// A reduce task's partial result, with the `seq` of its cut.
    PartialResult(ReduceTask, u64, Bytes),
    /// What a node has used in all.
    Usage(NodeId, Box<NodeUsage>),
    /// A client has asked for the job's progress or its result.
    Polled,
    /// The job's place among those that want to finish.
    Place(u32),
    Cancel,
    Fail(String),
}

/// The jobs that are claimed on this node.
#[derive(Default)]
pub(crate) struct CoordinatorRegistry(Mutex<HashMap<JobId, RegistryEntry>>);

/// The channels to and from one job's coordinator.
struct RegistryEntry {
    /// False while the job is claimed only for a submit, a takeover check or a clean-up.
    is_coordinating: bool,
    inputs: mpsc::Sender<CoordinatorInput>,
    updates: broadcast::Sender<JobUpdate>,
    /// Replayed to each new subscriber, so that it need not wait for the next refresh.
    latest_estimate: Option<JobUpdate>,
    /// The latest status, until an answer supersedes it. Also replayed.
    latest_status: Option<JobUpdate>,
    /// When the next estimate is due. `None` for a job that gives no estimates.
    refresh_due: Option<Instant>,
    /// How far a continuous job is behind its stream.
    lag: Duration,
    partial_result_sizes: PartialResultSizes,
}

/// The exclusive right to coordinate one job on this node. Dropping it unregisters the job.
pub(crate) struct Claim {
    registry: Arc<CoordinatorRegistry>,
    job: JobId,
    updates: broadcast::Sender<JobUpdate>,
    pub(super) inputs: mpsc::Receiver<CoordinatorInput>,
}

/// A job's updates, starting with its latest ones. The subscription ends when the job's [`Claim`] is dropped.
pub(crate) struct Subscription {
    backlog: Vec<JobUpdate>,
    updates: broadcast::Receiver<JobUpdate>,
}

impl CoordinatorRegistry {
    /// Queues an input for the job's coordinator. Returns false if the job is not claimed here, or its queue is full.
    pub(crate) fn tell(&self, job: JobId, input: CoordinatorInput) -> bool {
        self.0.lock().get(&job).is_some_and(|entry| entry.inputs.try_send(input).is_ok())
    }

    /// See [`PartialResultSizes::admit`]. `None` if the job is not claimed here.
    fn admit(&self, job: JobId, task: ReduceTask, seq: u64, bytes: u64, memory_bytes: u64) -> Option<bool> {
        let room_bytes = room_to_gather(memory_bytes);
        Some(self.0.lock().get_mut(&job)?.partial_result_sizes.admit(task.partition, seq, bytes, room_bytes))
    }

    /// Subscribes to a job's updates, if the job is claimed here.
    pub(crate) fn subscribe(&self, job: JobId) -> Option<Subscription> {
        let entries = self.0.lock();
        let entry = entries.get(&job)?;
        // Taken under the lock that `publish` holds, so no update falls between the backlog and the channel.
        let backlog = entry.latest_status.iter().chain(&entry.latest_estimate).cloned().collect();
        Some(Subscription { backlog, updates: entry.updates.subscribe() })
    }

    /// Whether this node is coordinating `job`, submitting it, or looking after it.
    pub(crate) fn is_claimed(&self, job: JobId) -> bool {
        self.0.lock().contains_key(&job)
    }

    /// How late the most overdue refresh is.
    pub(crate) fn worst_delay(&self) -> Duration {
        self.0.lock().values().filter_map(|entry| entry.refresh_due).map(|due| due.elapsed()).max().unwrap_or_default()
    }

    /// The lag of the continuous job that is furthest behind its stream.
    pub(crate) fn worst_lag(&self) -> Duration {
        self.0.lock().values().map(|entry| entry.lag).max().unwrap_or_default()
    }

    /// How many jobs this node coordinates.
    pub(crate) fn count(&self) -> usize {
        self.0.lock().values().filter(|entry| entry.is_coordinating).count()
    }
}

impl Claim {
    /// Claims `job`, unless it is already claimed. From now on its inputs are queued, even before a coordinator starts.
    pub(crate) fn new(registry: &Arc<CoordinatorRegistry>, job: JobId) -> Option<Claim> {
        let mut entries = registry.0.lock();
        let Entry::Vacant(vacancy) = entries.entry(job) else { return None };
        let (sender, inputs) = mpsc::channel(INPUTS_MAX);
        let updates = broadcast::Sender::new(QUEUED_UPDATES_MAX);
        vacancy.insert(RegistryEntry {
            is_coordinating: false,
            inputs: sender,
            updates: updates.clone(),
            latest_estimate: None,
            latest_status: None,
            refresh_due: None,
            lag: Duration::ZERO,
            partial_result_sizes: PartialResultSizes::default(),
        });
        Some(Claim { registry: registry.clone(), job, updates, inputs })
    }

    /// Counts the job among those that this node coordinates.
    pub(super) fn mark_coordinating(&self) {
        self.registry.0.lock().entry(self.job).and_modify(|entry| entry.is_coordinating = true);
    }

    /// How many clients are following the job, through any node.
    pub(super) fn followers(&self) -> usize {
        self.updates.receiver_count()
    }

    /// Tells whether any client is following the job, whenever it is called.
    pub(super) fn is_followed(&self) -> impl Fn() -> bool + use<> {
        let updates = self.updates.downgrade();
        move || updates.upgrade().is_some_and(|updates| updates.receiver_count() > 0)
    }

    /// Records that the job's next answer is due `within` this time.
    pub(super) fn expect_refresh(&self, within: Duration) {
        let mut entries = self.registry.0.lock();
        entries.entry(self.job).and_modify(|entry| entry.refresh_due = Some(Instant::now() + within));
    }

    pub(super) fn set_lag(&self, lag: Duration) {
        self.registry.0.lock().entry(self.job).and_modify(|entry| entry.lag = lag);
    }

    /// Broadcasts an update to the job's followers, and remembers it for later subscribers.
    pub(super) fn publish(&self, update: JobUpdate) {
        let mut entries = self.registry.0.lock();
        let Some(entry) = entries.get_mut(&self.job) else { return };
        match update {
            JobUpdate::Estimate { .. } | JobUpdate::Windows { .. } => {
                entry.latest_estimate = Some(update.clone());
                entry.latest_status = None;
            }
            JobUpdate::Status(_) => entry.latest_status = Some(update.clone()),
            JobUpdate::Ending(_) => {}
        }
        // Sending fails only if there are no followers, and a job runs without any.
        let _ = entry.updates.send(update);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.registry.0.lock().remove(&self.job);
    }
}

impl Subscription {
    /// The next update, or `None` once the coordinator has stopped.
    pub(crate) async fn next(&mut self) -> Option<JobUpdate> {
        if let Some(update) = self.backlog.pop() {
            return Some(update);
        }
        loop {
            match self.updates.recv().await {
                Ok(update) => return Some(update),
                Err(broadcast::error::RecvError::Lagged(_)) => {}
                Err(broadcast::error::RecvError::Closed) => return None,
            }
        }
    }
}

/// Receives a reducer's partial result. It is acknowledged only once queued, so that the reducer otherwise resends it.
pub(crate) async fn receive_partial_result(
    registry: Arc<CoordinatorRegistry>,
    job: JobId,
    reduce_task: ReduceTask,
    seq: u64,
    (room_bytes, memory_bytes): (Option<u64>, u64),
    mut call: Call,
) {
    let received = match room_bytes.map_or(Some(true), |it| registry.admit(job, reduce_task, seq, it, memory_bytes)) {
        Some(true) => call.recv().await.ok().flatten(),
        Some(false) => Some(WITHHELD.clone()),
        None => None,
    };
    if let Some(bytes) = received
        && registry.tell(job, CoordinatorInput::PartialResult(reduce_task, seq, bytes))
        && call.send(ACKNOWLEDGEMENT).await.is_ok()
    {
        call.finish();
    }
}

/// Streams a job's updates to another node, which has a client following the job.
pub(crate) async fn serve_follower(registry: Arc<CoordinatorRegistry>, job: JobId, call: Call) {
    if let Some(subscription) = registry.subscribe(job) {
        send_updates(subscription, call).await;
    }
}

/// Sends each update down `call`, until the coordinator stops or the caller hangs up.
pub(crate) async fn send_updates(mut subscription: Subscription, mut call: Call) {
    loop {
        let update = tokio::select! {
            update = subscription.next() => update,
            () = call.closed() => return,
        };
        let Some(update) = update else { return call.finish() };
        if call.send(encode(&update)).await.is_err() {
            return;
        }
    }
}
