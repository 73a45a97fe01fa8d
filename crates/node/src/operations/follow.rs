//! One client's stream of one job's events, served by any node and across any change of coordinator.
//!
//! Invariant: a client's estimates never go backwards, because each must pass the stream's [`Floor`]. The last event is
//! either passed on from the coordinator that has just stored it, or read from where the job state says that it is.
//!
//! A continuous job's updates say only how many windows are published. They are read from the store in order, so a
//! client misses none, however slow it is.
//!
//! [`Failover`] decides when to doubt a coordinator, and where to subscribe next.

use std::collections::BTreeSet;
use std::iter::repeat_n;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::{ErrorCode, Event};
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::{Ending, Failover, Floor, JobState, Published, Watchlist};
use firstlight_storage::retry::retry_transient;
use firstlight_transport::{Call, Exchange};
use futures::TryStreamExt;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::restart;
use super::submit::Submitter;
use crate::cluster::catalog::{Catalog, Succession};
use crate::cluster::clock::{ClusterClock, MonotonicClock};
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::cluster::store_watch::SharedStoreCut;
use crate::cluster::versions::is_outlived_build;
use crate::cluster::wire::{PeerRequest, decode, encode};
use crate::coordinator::{Subscription, other_build_event, recovery_event, started_event};
use crate::jobs::event::{Delivery, EncodedEvent, JobUpdate};
use crate::jobs::job::Job;
use crate::jobs::loader::ProgramLoader;
use crate::jobs::saving::Saver;
use crate::jobs::{output, result};
use crate::streams::continuous::windows_after;

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// How often the state of a job is read while its coordinator is of another build, and so sends this node no updates.
const OTHER_BUILD_POLL_PERIOD: Duration = Duration::from_millis(250);

/// Where a stream begins.
pub(crate) enum Start {
    /// At the job's first event. The job was just submitted, and this is its coordinator and the feed from there.
    Beginning(NodeId, Feed),
    /// After the window or the estimate with this number. No estimate older than the job state's commit is sent either.
    After(u64, Box<JobState>),
}

/// Serves jobs' events to this node's clients.
#[derive(Clone)]
pub(crate) struct Followers {
    pub(crate) submitter: Arc<Submitter>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) clock: MonotonicClock,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) loader: ProgramLoader,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) exchange: Exchange,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) shared_store_cut: SharedStoreCut,
}

impl Followers {
    /// The job's events. If this node cannot go on, they end without a last event, so that the client tries another.
    pub(crate) fn follow(&self, job: Arc<Job>, start: Start) -> mpsc::Receiver<Delivery> {
        let (events, receiver) = mpsc::channel(1);
        let coordinator = match &start {
            Start::Beginning(coordinator, _) => *coordinator,
            Start::After(_, job_state) => job_state.coordinator,
        };
        let follower = Follower {
            node: self.clone(),
            job,
            events: events.clone(),
            floor: Floor::new(0, 0),
            windows_sent: 0,
            // This is the feed of a job that was just submitted. Any other stream replaces it.
            failover: Failover::new(self.clock.now(), 1, coordinator),
        };
        self.lifecycle.spawn(async move {
            let (node, job) = (follower.node.clone(), follower.job.clone());
            let following = async {
                let last_event = match follower.run(start).await {
                    Ok(last_event) => last_event,
                    Err(why) if why.is_retryable() => return tracing::warn!(%why, "gave up a client's stream"),
                    Err(why) => Box::pin(node.error_of(&job, why)).await.into(),
                };
                _ = events.send(last_event).await;
            };
            tokio::select! {
                () = events.closed() => {}
                () = following => {}
            }
        });
        receiver
    }

    /// The event for a job's failure. If a table has changed under the job, the table has its new version by the time
    /// that a client is told to submit the job again.
    async fn error_of(&self, job: &Job, failure: Failure) -> EncodedEvent {
        if is_outlived_build(&failure) {
            let (message, code) = (failure.to_string(), Some(ErrorCode::BuildChanged));
            return EncodedEvent::new(Event::Error { message, code, resubmit: true });
        }
        let pins = job.plan.tables().filter(|_| job.plan.continuous.is_none()).cloned().collect();
        let succession = self.catalog.succession(&failure, pins).await;
        EncodedEvent::new(Event::Error {
            message: failure.to_string(),
            code: (succession != Succession::Unchanged).then_some(ErrorCode::TableChanged),
            resubmit: succession == Succession::Replaced,
        })
    }

    /// The job's state, read linearizably. A job that was just submitted has none yet, so this waits for it: for five
    /// seconds, which outlasts a write that times out and its retry.
    pub(crate) async fn current_job_state(&self, job: &Job) -> Result<JobState, Failure> {
        for pause_ms in repeat_n(10, 100).chain(repeat_n(200, 20)) {
            if let Some(job_state) = self.records.job_state(job.id).await? {
                return Ok(job_state.value);
            }
            sleep(Duration::from_millis(pause_ms)).await;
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
    failover: Failover,
}

/// The updates from one coordinator.
pub(crate) enum Feed {
    Local(Subscription),
    Remote(Call),
}

impl Follower {
    /// Sends every event but the last, and returns that.
    async fn run(mut self, start: Start) -> Result<Delivery, Failure> {
        let watch = self.node.health.watch();
        let watch_coordinator = |coordinator| {
            let followed = BTreeSet::from([coordinator]);
            watch.set(Watchlist { nodes: followed.clone(), followed, ..Watchlist::default() });
        };
        let (mut job_state, mut relay) = match start {
            Start::Beginning(coordinator, feed) => {
                if matches!(feed, Feed::Remote(_)) {
                    watch_coordinator(coordinator);
                }
                self.send_started(coordinator).await?;
                if let Some(last_event) = self.relay(feed).await? {
                    return Ok(last_event);
                }
                self.on_feed_lost().await?
            }
            Start::After(after, job_state) => {
                // A continuous job's `after` counts windows, not estimates.
                self.floor =
                    Floor::new(if job_state.window_progress.is_some() { 0 } else { after }, job_state.commit.seq);
                self.windows_sent = after;
                self.send_started(job_state.coordinator).await?;
                let Followers { clock, membership, health, .. } = &self.node;
                let (members, health) = (membership.members(), health.current());
                let (failover, relay) = Failover::attach(
                    clock.now(),
                    &job_state,
                    after > 0,
                    membership.id(),
                    members.sorted_ids(),
                    &health,
                );
                self.failover = failover;
                (*job_state, relay)
            }
        };
        let mut is_polling = false;
        loop {
            if let Some(window_progress) = &job_state.window_progress {
                self.send_windows(&window_progress.published).await?;
            }
            if job_state.ending.is_some() {
                // The coordinator may have died between storing the ending and publishing the output.
                let Followers { catalog, records, cluster_clock, membership, .. } = &self.node;
                output::confirm(Saver { catalog, records }, self.job.id, &self.job.plan, &job_state).await?;
                output::record_published(records, cluster_clock, membership, &self.job, &job_state).await;
            }
            match &job_state.ending {
                Some(Ending::Failed(why)) => {
                    let last_event = Box::pin(self.last_event_of_successor(&job_state)).await?;
                    return last_event.ok_or_else(|| Failure::Permanent(why.clone()));
                }
                Some(_) => {
                    let load = retry_transient(|| result::load(&self.node.records, &self.job, job_state.epoch));
                    return self.node.shared_store_cut.guard(Box::pin(load)).await;
                }
                None => {}
            }
            if self.node.membership.members().of_other_builds().contains(&job_state.coordinator) {
                if !std::mem::replace(&mut is_polling, true) {
                    self.send(other_build_event()).await;
                }
                watch.set(Watchlist::default());
                sleep(OTHER_BUILD_POLL_PERIOD).await;
                (job_state, relay) = (self.node.current_job_state(&self.job).await?, None);
                self.failover = Failover::new(self.node.clock.now(), job_state.epoch, job_state.coordinator);
                continue;
            }
            let (to, request) = match relay {
                Some(relay) => (relay, PeerRequest::FollowFor(job_state.coordinator)),
                None => (job_state.coordinator, PeerRequest::Follow),
            };
            watch_coordinator(job_state.coordinator);
            let call = self.node.exchange.call(to, self.job.id, encode(&request));
            if let Some(last_event) = self.relay(Feed::Remote(call)).await? {
                return Ok(last_event);
            }
            (job_state, relay) = self.on_feed_lost().await?;
        }
    }

    /// If the job has only outlived its build, the last event of the job that takes its place. That one's estimates are left
    /// out, since they start again from nothing.
    async fn last_event_of_successor(&self, ended: &JobState) -> Result<Option<Delivery>, Failure> {
        let Some(successor) = self.node.submitter.successor(&self.job, ended).await? else { return Ok(None) };
        self.send(restart::status(&successor)).await;
        let start = Start::After(0, Box::new(self.node.current_job_state(&successor).await?));
        let (mut events, mut last) = (self.node.follow(successor.clone(), start), None);
        while let Some(event) = events.recv().await {
            last = Some(event);
        }
        restart::as_last_event(last, &self.job, ended, &successor)
    }

    /// Reads the job state, to learn which coordinator to ask next, and through which other node if any. Fails if this
    /// node seems to be cut off.
    async fn on_feed_lost(&mut self) -> Result<(JobState, Option<NodeId>), Failure> {
        let Followers { clock, membership, health, .. } = &self.node;
        let job_state = self.node.current_job_state(&self.job).await?;
        let (members, health) = (membership.members(), health.current());
        let reconnect =
            self.failover.on_feed_lost(clock.now(), &job_state, membership.id(), members.sorted_ids(), &health);
        if reconnect.ends_if_leased && membership.is_alive(job_state.coordinator).await? {
            return Err(Failure::Transient(format!("cannot reach node {}", job_state.coordinator)));
        }
        if reconnect.announces_recovery {
            self.send(recovery_event(true)).await;
        }
        if reconnect.pauses {
            sleep(RECONNECT_PAUSE).await;
        }
        Ok((job_state, reconnect.relay))
    }

    async fn send_started(&self, coordinator: NodeId) -> Result<(), Failure> {
        let name = self.node.membership.members().name_of(coordinator);
        let started = Box::pin(started_event(&self.node.loader, &self.job, name));
        self.send(self.node.shared_store_cut.guard(started).await?).await;
        Ok(())
    }

    /// Relays the updates of one epoch. Returns the job's last event, or `None` when the job state must be read again.
    ///
    /// A node that has no updates and cannot read the job state may be cut off, with the job going on elsewhere. This
    /// then fails, so that the client tries another node. So does a node that sees the job go on out of its reach.
    async fn relay(&mut self, mut feed: Feed) -> Result<Option<Delivery>, Failure> {
        let look_period = self.node.health.current().timeouts().suspect_recheck;
        loop {
            let Ok(update) = timeout(look_period, feed.next()).await else {
                if !self.is_all_well()
                    && self.failover.take_recheck(self.node.clock.now(), &self.node.health.current())
                    && let Some(stored) = self.node.records.job_state(self.job.id).await?
                {
                    if self.failover.is_left_behind(self.node.clock.now(), &stored.value, &self.node.health.current()) {
                        return Err(Failure::Transient("this node is cut off from most others".to_owned()));
                    }
                    if self.failover.is_superseded(&stored.value) {
                        return Ok(None);
                    }
                }
                continue;
            };
            if update.is_some() {
                self.failover.on_update(self.node.clock.now());
            }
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

    /// Whether a quiet feed needs no check: this node reaches the store, and the coordinator has a lease and answers. If that
    /// has been deposed, its next write ends the feed. Most jobs of a busy cluster are quiet for seconds at a time.
    fn is_all_well(&self) -> bool {
        let Followers { records, membership, health, .. } = &self.node;
        let health = health.current();
        records.has_stored_within(health.timeouts().recheck)
            && health.hears_all()
            && membership.members().sorted_ids().binary_search(&self.failover.coordinator()).is_ok()
    }

    /// Sends, from the shared store, the published windows that the client does not have yet.
    async fn send_windows(&mut self, published: &Published) -> Result<(), Failure> {
        let records = self.node.records.clone();
        let job = self.job.clone();
        let mut windows = pin!(windows_after(records.store(), &job, published, self.windows_sent));
        while let Some(event) = self.node.shared_store_cut.guard(windows.try_next()).await? {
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
    /// The next update, or `None` if the feed has ended or broken.
    async fn next(&mut self) -> Option<JobUpdate> {
        match self {
            Feed::Local(subscription) => subscription.next().await,
            Feed::Remote(call) => decode(&call.recv().await.ok()??).ok(),
        }
    }
}
