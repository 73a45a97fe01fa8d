//! Runs the protocol's [`Worker`] for one job: feeds it events, and has its actions carried out.
//!
//! The driver has no thread or task of its own. Whichever thread has an event delivers it under the worker's lock, and
//! starts the actions that follow: see [`WorkerDriver::step`]. So a compute thread goes from one chunk to the next
//! without waking any other.
//!
//! Invariant: once the job has ended, no event reaches the worker, and all its tasks and data are dropped.

mod actions;
mod chunks;
mod drain;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use firstlight_compute::runs::Usage;
use firstlight_model::vital;
use firstlight_protocol::{Assignment, Class, Demand, Health, Time, Worker};
use firstlight_storage::retry::retry_transient;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;

use super::checkpointer::Checkpointer;
use super::data::Data;
use super::pause_points::PausePoint;
use super::prefetcher::Prefetcher;
use super::scope::JobScope;
use super::services::WorkerServices;
use super::shared_scans::SharedScan;
use super::shuffle::{ShuffleClient, ShuffleSender};
use super::stage_runner::StageRunner;
use super::table::WorkerTable;
use super::transfer::PageTransfer;
use crate::cluster::health::Watch;
use crate::cluster::records::Halt;
use crate::jobs::job::Job;
use crate::scheduler::failure_of_panic;

/// How often a worker whose assignment has not changed asks the metadata store whether its job has ended or been
/// cancelled. A coordinator that is heard changes it more often than this, so most workers never ask.
const END_CHECK_PERIOD: Duration = Duration::from_secs(4);

/// How long an ended job is remembered, so that a late assignment does not start it again.
const TOMBSTONE_LIFETIME: Duration = Duration::from_secs(10);

/// A poll goes through every reducer, and each reducer brings its own events. So in a job with more than this many,
/// polls are spaced out to take a quarter of the time, or they would hold up the network threads for everybody.
const REDUCERS_POLLED_AT_ONCE: u32 = 256;
const POLL_DELAY_MAX: Duration = Duration::from_millis(100);

/// One job's state machine on this node, and the components that carry out its actions.
pub(crate) struct WorkerDriver {
    services: Arc<WorkerServices>,
    table: Arc<WorkerTable<WorkerDriver>>,
    scope: Arc<JobScope>,
    state: Mutex<DriverState>,
    /// Where a test holds the job.
    pause_point: Option<PausePoint>,
    prefetcher: Prefetcher,
    shared_scan: SharedScan,
    sender: ShuffleSender,
    client: ShuffleClient,
    checkpointer: Checkpointer,
    stage_runner: StageRunner,
    watch: Watch,
    /// Wakes the pulls that are waiting for a stage's output.
    stage_ended: Notify,
    /// A permit for each pull of very many sources that may be served at once.
    pub(super) wide_pulls: Arc<Semaphore>,
    is_loading_program: AtomicBool,
    /// Whether a user has cancelled the job. It then maps no new chunks, though it has not ended yet.
    is_cancelled: AtomicBool,
    /// Whether the job has moved to another build, which cannot tell this worker that its tasks are gone.
    is_left_behind: AtomicBool,
}

struct DriverState {
    /// `None` once the job has ended. The worker holds all the job's data.
    worker: Option<Worker<Data>>,
    /// What the scheduler was last told.
    demand: Demand,
    /// The revision of the assignment at the last tick.
    revision: u64,
    /// When the job was last known to be running, from a new revision or from the store. `MAX` while a check is wanted.
    end_checked_at: Time,
    /// Events that come before this share one poll. See [`REDUCERS_POLLED_AT_ONCE`].
    next_poll: Time,
    is_poll_queued: bool,
}

impl WorkerDriver {
    /// Starts a worker with its first assignment, and adds it to `table`.
    pub(super) fn start(
        services: &Arc<WorkerServices>,
        table: &Arc<WorkerTable<WorkerDriver>>,
        job: Arc<Job>,
        assignment: Assignment,
    ) {
        let now = services.clock.now();
        let threads = services.pool.threads();
        let nodes = services.membership.members().iter().count();
        let is_opening = assignment.horizon.is_some() && !job.plan.work.is_user_code();
        let opens_as_reducer = is_opening && assignment.commit.is_some() && assignment.map_tasks.is_empty();
        let worker = Worker::new(services.membership.id(), threads as u32, job.spec.clone(), assignment);
        let scope = Arc::new(JobScope::new(
            job.clone(),
            services.loader.clone(),
            services.run_store.clone(),
            services.membership.clone(),
        ));
        let transfer = Arc::new(PageTransfer::new(scope.clone(), services.pool.clone()));
        let client = ShuffleClient::new(job.id, services.exchange.clone(), transfer.clone());
        let store = services.records.store().clone();
        let even_share_of_chunks = u64::from(job.plan.scan.len()) / nodes.max(1) as u64;

        let driver = Arc::new(WorkerDriver {
            services: services.clone(),
            table: table.clone(),
            state: Mutex::new(DriverState {
                worker: Some(worker),
                demand: Demand::of_tasks(Class::Opening),
                revision: 0,
                end_checked_at: now,
                next_poll: now,
                is_poll_queued: false,
            }),
            pause_point: PausePoint::of(&job.plan, even_share_of_chunks),
            prefetcher: Prefetcher::new(job.id, threads),
            shared_scan: SharedScan::new(services.shared_scans.clone(), scope.clone()),
            sender: ShuffleSender::new(scope.clone(), transfer.clone(), client.clone(), threads, nodes),
            client,
            checkpointer: Checkpointer::new(scope.clone(), transfer, store, services.metrics.clone(), services.clock),
            stage_runner: StageRunner::new(threads),
            watch: services.health.watch(),
            scope,
            stage_ended: Notify::new(),
            wide_pulls: Arc::new(Semaphore::new(threads)),
            is_loading_program: AtomicBool::new(false),
            is_cancelled: AtomicBool::new(false),
            is_left_behind: AtomicBool::new(false),
        });
        table.insert(job.id, driver.clone());
        driver.scope.pool().register(job.id, &job.plan, driver.clone());
        // A job that has crashed another node must be stopped before it is given its first chunk here.
        driver.obey_halts();
        driver.poll();
        if opens_as_reducer {
            // Otherwise the first estimate would wait for this. Whatever needs the program meets any failure itself.
            let scope = driver.scope.clone();
            driver.spawn(async move { drop(scope.program().await) });
        }
    }

    /// Gives the worker an event, and starts the actions that follow. Returns `None` if the job has ended.
    pub(crate) fn step<T>(self: &Arc<Self>, event: impl FnOnce(&mut Worker<Data>, Time) -> T) -> Option<T> {
        let (outcome, actions) = {
            let mut guard = self.state.lock();
            let state = &mut *guard;
            let worker = state.worker.as_mut()?;
            let now = self.services.clock.now();
            let outcome = event(worker, now);
            self.shared_scan.follow(Some(worker.assignment()).filter(|_| !self.is_cancelled.load(Relaxed)));
            // The scheduler is told under the lock, so that an older demand never overwrites a newer one.
            let demand = self.demand(worker);
            if state.demand != demand {
                state.demand = demand;
                self.scope.pool().set_demand(self.scope.job.id, demand);
            }
            if self.scope.job.spec.reducers <= REDUCERS_POLLED_AT_ONCE {
                (outcome, worker.poll(now))
            } else if now >= state.next_poll {
                let actions = worker.poll(now);
                let polled = self.services.clock.now();
                state.next_poll = polled + ((polled - now) * 3).min(POLL_DELAY_MAX);
                (outcome, actions)
            } else {
                if !std::mem::replace(&mut state.is_poll_queued, true) {
                    self.poll_after(state.next_poll - now);
                }
                (outcome, Vec::new())
            }
        };
        actions.into_iter().for_each(|action| self.perform(action));
        Some(outcome)
    }

    fn poll_after(self: &Arc<Self>, delay: Duration) {
        let this = self.clone();
        self.services.lifecycle.spawn(async move {
            sleep(delay).await;
            this.state.lock().is_poll_queued = false;
            this.step(|_, _| ());
        });
    }

    /// The memory and disk that the job's uncommitted parcels and its reducers take.
    pub(crate) fn usage(self: &Arc<Self>) -> Vec<Usage> {
        let held = self.step(|worker, _| worker.held().cloned().collect::<Vec<_>>()).unwrap_or_default();
        held.iter().flat_map(|run_set| run_set.snapshot().usage()).collect()
    }

    /// Completes when a stage next ends on this node, successfully or not.
    pub(super) fn next_stage_end(&self) -> Notified<'_> {
        self.stage_ended.notified()
    }

    /// Stops all the job's work on this node, and frees its data.
    pub(super) fn end(&self) {
        let id = self.scope.job.id;
        let worker = self.state.lock().worker.take();
        self.shared_scan.follow(None);
        self.scope.ended.cancel();
        self.scope.job.ended.cancel();
        self.stage_runner.fail_waiting();
        self.scope.pool().unregister(id);
        self.table.mark_ended(id);
        let table = self.table.clone();
        self.services.lifecycle.spawn(async move {
            // Freeing gigabytes, and deleting spill files, takes too long for a network thread.
            tokio::task::spawn_blocking(move || drop(worker));
            sleep(TOMBSTONE_LIFETIME).await;
            table.forget(id);
        });
    }

    /// Takes a step with no event, after a change outside the worker that may give it something to do.
    fn poll(self: &Arc<Self>) {
        self.step(|_, _| ());
    }

    /// Runs `task` until it ends or the job does. A panic halts the job, which would otherwise wait for ever for the
    /// task's outcome.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Each future that wraps another holds two copies of it, and a job may have thousands of these at once.
        let task = self.scope.ended.clone().run_until_cancelled_owned(Box::pin(task));
        let (records, job) = (self.services.records.clone(), self.scope.job.id);
        self.services.lifecycle.spawn(async move {
            let Err(why) = AssertUnwindSafe(task).catch_unwind().await.map_err(|it| failure_of_panic(&*it).to_string())
            else {
                return;
            };
            if let Err(failure) = retry_transient(|| records.store_halt(Halt::Fatal(job), &why)).await {
                vital::abort(&format!("a task of job {job} has crashed, and that cannot be recorded ({failure})"));
            }
        });
    }

    /// Does the periodic work. Returns whether the job has a chunk that waits for a thread.
    pub(super) fn tick(self: &Arc<Self>, health: &Arc<Health>) -> bool {
        self.scope.last_panes.forget_dropped();
        self.obey_halts();
        let busy_threads = self.scope.pool().busy_threads() as u32;
        self.step(|worker, now| {
            worker.on_tick(now, health.clone(), busy_threads);
            self.watch.set_nodes(worker.watched());
        });

        let (mut state, now) = (self.state.lock(), self.services.clock.now());
        let revision = state.worker.as_ref().map_or(0, |worker| worker.assignment().revision);
        if std::mem::replace(&mut state.revision, revision) != revision {
            state.end_checked_at = now;
            self.is_left_behind.store(false, Relaxed);
        } else if now.saturating_sub(state.end_checked_at) > END_CHECK_PERIOD {
            state.end_checked_at = Time::MAX;
            self.spawn(self.clone().check_for_end());
        }
        state.demand.chunk.is_some()
    }

    /// Starts no more chunks, apart from those that the job's last estimate needs again.
    pub(crate) fn on_cancelled(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    /// Stops work on a job that crashed a node without waiting for an assignment, since it may have no coordinator.
    fn obey_halts(&self) {
        if self.services.records.halt_reason(Halt::Fatal(self.scope.job.id)).is_some() {
            self.end();
        }
    }

    async fn check_for_end(self: Arc<Self>) {
        let _turn = self.services.records.routine_check().await;
        // A new revision may have come meanwhile.
        if self.state.lock().end_checked_at == Time::MAX {
            self.end_if_over().await;
            self.state.lock().end_checked_at = self.services.clock.now();
        }
    }

    async fn end_if_over(&self) {
        let (records, id) = (&self.services.records, self.scope.job.id);
        // A hint is far smaller than a job state, and a job that has one is running or about to be cleaned up after.
        let Ok(hint) = records.hint_of(id).await else { return };
        if let Some(hint) = hint {
            let members = self.services.membership.members();
            self.is_left_behind.fetch_or(members.of_other_builds().contains(&hint.value.coordinator), Relaxed);
            if records.is_cancelled(id).await.is_ok_and(|is_cancelled| is_cancelled) {
                self.on_cancelled();
            }
            return;
        }
        let is_over = match records.job_state(id).await {
            Ok(Some(job_state)) => job_state.value.ending.is_some(),
            // Either the job has been garbage-collected, or its first state is still being stored.
            Ok(None) => records.plan(id).await.is_ok_and(|plan| plan.is_none()),
            Err(_) => false,
        };
        if is_over {
            self.end();
        }
    }
}
