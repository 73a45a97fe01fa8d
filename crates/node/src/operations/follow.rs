//! One client's stream of one job's events, served by any node and across any change of coordinator.
//!
//! Invariant: a client's estimates never go backwards, because each must pass the stream's [`Floor`]. The last event is
//! either passed on from the coordinator that has just stored it, or read from where the job state says that it is.
//!
//! A continuous job's updates say only how many windows are published. They are read from the store in order, so a
//! client misses none, however slow it is.
//!
//! `sim/src/clients.rs` models these steps and timeouts, to check the longest wait for a refresh. Change both together.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::{Ending, Floor, JobState, Published};
use firstlight_storage::retry::retry_transient;
use firstlight_transport::{Call, Exchange};
use futures::TryStreamExt;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::cluster::suspicion::Suspicion;
use crate::cluster::wire::{PeerRequest, decode, encode};
use crate::coordinator::{Subscription, error_event, recovery_event, started_event};
use crate::jobs::event::{Delivery, EncodedEvent, JobUpdate};
use crate::jobs::job::Job;
use crate::jobs::loader::ProgramLoader;
use crate::jobs::{output, result};
use crate::streams::continuous::windows_after;

/// After this long without an update, the job state is read again: the coordinator may be deposed, and not know it.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// The same for a coordinator that is suspected of having failed, whose successor is probably on its way.
const SUSPECT_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// Longer than a lease lasts. A node that cannot reach a live coordinator for this long is itself the one cut off.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(3500);

/// Where a stream begins.
pub(crate) enum Start {
    /// At the job's first event. The job was just submitted to this node, which coordinates it.
    Beginning(Subscription),
    /// After the window or the estimate with this number. No estimate older than the job state's commit is sent either.
    After(u64, Box<JobState>),
}

/// Serves jobs' events to this node's clients.
#[derive(Clone)]
pub(crate) struct Followers {
    pub(crate) loader: ProgramLoader,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) membership: Membership,
    pub(crate) suspicion: Arc<Suspicion>,
    pub(crate) exchange: Exchange,
    pub(crate) lifecycle: Lifecycle,
}

impl Followers {
    /// The job's events. If this node cannot go on, they end without a last event, so that the client tries another.
    pub(crate) fn follow(&self, job: Arc<Job>, start: Start) -> mpsc::Receiver<Delivery> {
        let (events, receiver) = mpsc::channel(1);
        let follower = Follower {
            node: self.clone(),
            job,
            events: events.clone(),
            floor: Floor::new(0, 0),
            windows_sent: 0,
            outage: None,
        };
        self.lifecycle.spawn(async move {
            tokio::select! {
                () = events.closed() => {}
                outcome = follower.run(start) => match outcome {
                    Ok(last_event) => drop(events.send(last_event).await),
                    Err(Failure::Permanent(why)) => drop(events.send(error_event(&why).into()).await),
                    Err(Failure::Transient(why)) => tracing::warn!(why, "gave up a client's stream"),
                }
            }
        });
        receiver
    }

    /// The job's state, read linearizably. A job that was just submitted has none yet, so this waits about a second.
    pub(crate) async fn current_job_state(&self, job: &Job) -> Result<JobState, Failure> {
        for _ in 0..100 {
            if let Some(job_state) = self.records.job_state(job.id).await? {
                return Ok(job_state.value);
            }
            sleep(Duration::from_millis(10)).await;
        }
        Err(Failure::Transient(format!("job {} is waiting for a coordinator; try again", job.id)))
    }
}

/// Forwards a coordinator's updates to a node that cannot reach it.
pub(crate) async fn forward_updates(exchange: Exchange, job: JobId, coordinator: NodeId, mut follower: Call) {
    let mut source = exchange.call(coordinator, job, encode(&PeerRequest::Follow));
    loop {
        let update = tokio::select! {
            update = source.recv() => update,
            () = follower.closed() => return,
        };
        let Ok(Some(update)) = update else { return };
        if follower.send(update).await.is_err() {
            return;
        }
    }
}

/// One client's stream of events.
struct Follower {
    node: Followers,
    job: Arc<Job>,
    events: mpsc::Sender<Delivery>,
    floor: Floor,
    /// The number of the last window that the client has.
    windows_sent: u64,
    outage: Option<Outage>,
}

/// A period in which the stream has had no update since it lost a coordinator.
#[derive(Clone, Copy)]
struct Outage {
    /// A change of coordinator does not reset this, since a node that is cut off reaches the new one no better.
    since: Instant,
    /// The epoch of the last coordinator whose feed failed.
    epoch: u32,
}

/// The updates from one coordinator.
enum Feed {
    Local(Subscription),
    Remote(Call),
}

impl Follower {
    /// Sends every event but the last, and returns that.
    async fn run(mut self, start: Start) -> Result<Delivery, Failure> {
        let mut job_state = match start {
            Start::Beginning(updates) => {
                self.send_started(self.node.membership.id()).await?;
                if let Some(last_event) = self.relay(Feed::Local(updates), self.node.membership.id(), 1).await? {
                    return Ok(last_event);
                }
                self.on_feed_lost(1, self.node.membership.id()).await?
            }
            Start::After(after, job_state) => {
                // A continuous job's `after` counts windows, not estimates.
                self.floor =
                    Floor::new(if job_state.window_progress.is_some() { 0 } else { after }, job_state.commit.seq);
                self.windows_sent = after;
                self.send_started(job_state.coordinator).await?;
                *job_state
            }
        };
        loop {
            if let Some(window_progress) = &job_state.window_progress {
                self.send_windows(&window_progress.published).await?;
            }
            if job_state.ending.is_some() {
                // The coordinator may have died between storing the ending and publishing the output.
                output::finalize(&self.job.plan, &job_state).await?;
            }
            match &job_state.ending {
                Some(Ending::Failed(why)) => return Ok(error_event(why).into()),
                Some(_) => {
                    return retry_transient(|| result::load(self.node.records.store(), &self.job, job_state.epoch))
                        .await;
                }
                None => {}
            }
            let call = self
                .subscribe(job_state.coordinator, self.outage.is_some_and(|outage| outage.epoch == job_state.epoch));
            if let Some(last_event) = self.relay(Feed::Remote(call), job_state.coordinator, job_state.epoch).await? {
                return Ok(last_event);
            }
            job_state = self.on_feed_lost(job_state.epoch, job_state.coordinator).await?;
        }
    }

    /// Reads the job state, to learn which coordinator to ask next. Fails if this node seems to be cut off.
    async fn on_feed_lost(&mut self, epoch: u32, coordinator: NodeId) -> Result<JobState, Failure> {
        let before = self.outage;
        let since = before.map_or_else(Instant::now, |outage| outage.since);
        self.outage = Some(Outage { since, epoch });
        let job_state = self.node.current_job_state(&self.job).await?;
        if job_state.ending.is_some() || job_state.epoch != epoch {
            return Ok(job_state);
        }
        if since.elapsed() > UNREACHABLE_TIMEOUT && self.node.membership.is_alive(job_state.coordinator).await? {
            return Err(Failure::Transient(format!("cannot reach node {}", job_state.coordinator)));
        }
        // The client is told of a recovery only at the first loss of a coordinator that still owns the job. A repeated
        // loss has been told already, and a coordinator that named its successor did not fail.
        if before.is_some_and(|outage| outage.epoch == epoch) || job_state.coordinator != coordinator {
            sleep(RECONNECT_PAUSE).await;
        } else {
            self.send(recovery_event(true)).await;
        }
        Ok(job_state)
    }

    /// Asks for the coordinator's updates. If that `has_failed` before, it asks through a random other member, in case
    /// only one link is down.
    fn subscribe(&self, coordinator: NodeId, has_failed: bool) -> Call {
        let members = self.node.membership.members().ids();
        let others: Vec<NodeId> = members
            .into_iter()
            .filter(|&node| has_failed && node != coordinator && node != self.node.membership.id())
            .collect();
        let (to, request) = match others.choose(&mut rand::rng()) {
            Some(&other) => (other, PeerRequest::FollowFor(coordinator)),
            None => (coordinator, PeerRequest::Follow),
        };
        self.node.exchange.call(to, self.job.id, encode(&request))
    }

    async fn send_started(&self, coordinator: NodeId) -> Result<(), Failure> {
        let name = self.node.membership.members().name_of(coordinator);
        self.send(started_event(&self.node.loader, &self.job, name).await?).await;
        Ok(())
    }

    /// Relays the updates of one epoch. Returns the job's last event, or `None` when the job state must be read again.
    ///
    /// A node that has no updates and cannot read the job state may be cut off, with the job going on elsewhere. This
    /// then fails, so that the client tries another node.
    async fn relay(&mut self, mut feed: Feed, coordinator: NodeId, epoch: u32) -> Result<Option<Delivery>, Failure> {
        loop {
            let Some(update) = feed.next_before_timeout(&self.node.suspicion, coordinator).await else {
                let stored = self.node.records.job_state(self.job.id).await?;
                if stored.is_some_and(|stored| stored.value.epoch != epoch || stored.value.ending.is_some()) {
                    return Ok(None);
                }
                continue;
            };
            self.outage.take_if(|_| update.is_some());
            match update {
                None => return Ok(None),
                // Windows may have been published along with the ending, and the job state has both.
                Some(JobUpdate::Ending(_)) if self.job.plan.continuous.is_some() => return Ok(None),
                Some(JobUpdate::Windows { published, seq, provisional }) => {
                    self.send_windows(&published).await?;
                    // A provisional answer is for the window after the last published one, so it is stale if the client
                    // is ahead.
                    if let Some(event) = provisional.filter(|_| published.count() == self.windows_sent)
                        && self.floor.admit(seq)
                    {
                        self.send(event).await;
                    }
                }
                Some(JobUpdate::Ending(event)) => return Ok(Some(event.into())),
                Some(JobUpdate::Status(event)) => self.send(event).await,
                Some(JobUpdate::Estimate { seq, event }) => {
                    if self.floor.admit(seq) {
                        self.send(event).await;
                    }
                }
            }
        }
    }

    /// Sends, from the shared store, the published windows that the client does not have yet.
    async fn send_windows(&mut self, published: &Published) -> Result<(), Failure> {
        let records = self.node.records.clone();
        let job = self.job.clone();
        let mut windows = pin!(windows_after(records.store(), &job, published, self.windows_sent));
        while let Some(event) = windows.try_next().await? {
            self.send(event).await;
            self.windows_sent += 1;
        }
        Ok(())
    }

    async fn send(&self, event: EncodedEvent) {
        // If the client has gone, the task that runs this is about to be dropped.
        let _ = self.events.send(event.into()).await;
    }
}

impl Feed {
    /// The outcome of [`Feed::next`], or `None` once the coordinator has been silent for too long.
    async fn next_before_timeout(&mut self, suspicion: &Suspicion, coordinator: NodeId) -> Option<Option<JobUpdate>> {
        let since = Instant::now();
        loop {
            match timeout(SUSPECT_SILENCE_TIMEOUT, self.next()).await {
                Ok(update) => return Some(update),
                Err(_) if since.elapsed() >= SILENCE_TIMEOUT || suspicion.is_suspected(coordinator) => return None,
                Err(_) => {}
            }
        }
    }

    /// The next update, or `None` if the feed has ended or broken.
    async fn next(&mut self) -> Option<JobUpdate> {
        match self {
            Feed::Local(subscription) => subscription.next().await,
            Feed::Remote(call) => decode(&call.recv().await.ok()??).ok(),
        }
    }
}
