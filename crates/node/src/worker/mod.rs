//! Drives this node's [`Worker`] in each job.
//!
//! Whichever thread has news for a worker tells it, under its lock, and starts what it then asks for: see
//! [`Working::step`]. So a compute thread goes from one chunk to the next without waking any other.

mod checkpoints;
mod computing;
mod courtesy;
mod fetching;
mod leaving;
mod pages;
mod pulling;
mod rebuilding;
mod relay;
mod sending;
mod staging;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use firstlight_compute::runs::{Purpose, RunSet, Usage};
use firstlight_model::{JobId, Plan};
use firstlight_protocol::{Assignment, JobSpec, MapPriority, ReduceTask, Time, Worker, WorkerAction};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::checkpoints::{Allowance, Chain};
use self::fetching::Arrivals;
pub(crate) use self::fetching::Inflow;
pub(crate) use self::pulling::serve_pull;
use self::relay::Relay;
use self::sending::Outlets;
pub(crate) use self::sending::receive_slice;
use crate::cluster::records::Halt;
use crate::cluster::wire::{Message, encode};
use crate::jobs::job::Job;
use crate::node::Context;
use crate::scheduler::{Demand, Pool};

const TICK: Duration = Duration::from_millis(100);

/// A refresh that is this much later than was asked for is overdue.
const LATENESS: Duration = Duration::from_secs(2);

/// How often a worker checks that its job still runs, in case the last orders were lost.
const DOUBT_PERIOD: Duration = Duration::from_secs(2);

/// How long an ended job is remembered, so that orders that come late do not start it again.
const MOURNING: Duration = Duration::from_secs(10);

/// A job that holds less than this is not why the node is short of room, and is not paused for it.
const HARMLESS_BYTES: u64 = 1 << 20;

/// The protocol's handle on data. The run set checks rule 1 again, on the data's own labels.
type Data = Arc<RunSet>;

/// This node's workers, by job. `None` is a job that has just ended.
#[derive(Default)]
pub(crate) struct Workers(Mutex<HashMap<JobId, Option<Arc<Working>>>>);

impl Workers {
    pub(crate) fn get(&self, job: JobId) -> Option<Arc<Working>> {
        self.0.lock().get(&job)?.clone()
    }

    pub(crate) fn all(&self) -> Vec<Arc<Working>> {
        self.0.lock().values().flatten().cloned().collect()
    }

    pub(crate) fn count(&self) -> usize {
        self.0.lock().values().flatten().count()
    }
}

/// One worker, and what it needs to act.
pub(crate) struct Working {
    context: Arc<Context>,
    job: Arc<Job>,
    state: Mutex<State>,
    outlets: Outlets,
    /// For what an answer is waiting for, such as a recovery. It must not queue behind parcels that are past the cut.
    express_outlets: Outlets,
    /// Bounds how many loads of pages are being gathered from other nodes.
    loading_bays: Semaphore,
    chains: Mutex<BTreeMap<ReduceTask, Chain>>,
    relay: Relay,
    arrivals: Arrivals,
    stage_ended: Notify,
    loading: AtomicBool,
    is_cancelled: AtomicBool,
    allowance: Mutex<Allowance>,
    ended: CancellationToken,
}

struct State {
    /// Gone once the job has ended, and with it all the job's data.
    worker: Option<Worker<Data>>,
    /// What the pool was last told.
    demand: Demand,
    /// The latest cut's number, and when this node heard of it.
    last_cut: (u64, Time),
}

/// Passes orders on, or starts a worker with them.
pub(crate) fn on_assignment(context: &Arc<Context>, id: JobId, assignment: Assignment, plan: Option<Arc<Plan>>) {
    let known = context.workers.0.lock().get(&id).cloned();
    match (known, plan) {
        (Some(Some(working)), _) if assignment.ended => working.end(),
        (Some(Some(working)), _) => drop(working.step(|worker, _| worker.on_assignment(assignment))),
        (None, Some(plan)) if !assignment.ended => Working::start(context, context.jobs.share(id, plan), assignment),
        _ => {}
    }
}

impl Working {
    fn start(context: &Arc<Context>, job: Arc<Job>, assignment: Assignment) {
        let worker = Worker::new(context.id, job.spec.clone(), assignment);
        let outlets = || Outlets::new(context.pool.threads(), context.membership.members().iter().count());
        let working = Arc::new(Working {
            context: context.clone(),
            state: Mutex::new(State {
                worker: Some(worker),
                demand: Demand::NOTHING_YET,
                last_cut: (0, context.now()),
            }),
            outlets: outlets(),
            express_outlets: outlets(),
            loading_bays: Semaphore::new(4 * context.pool.threads()),
            chains: Mutex::default(),
            relay: Relay::new(context.pool.threads()),
            arrivals: Arrivals::default(),
            stage_ended: Notify::new(),
            loading: AtomicBool::new(false),
            is_cancelled: AtomicBool::new(false),
            allowance: Mutex::new(Allowance::new(context.now())),
            ended: CancellationToken::new(),
            job,
        });
        context.workers.0.lock().insert(working.job.id, Some(working.clone()));
        working.pool().enrol(working.job.id, &working.job.plan, working.clone());
        working.heed_halts();
        working.step(|_, _| ());
        working.spawn(working.clone().keep_time());
    }

    /// Gives the worker an event, and starts what follows from it. `None` if the job has ended.
    pub(crate) fn step<T>(self: &Arc<Self>, event: impl FnOnce(&mut Worker<Data>, Time) -> T) -> Option<T> {
        let (outcome, actions) = {
            let mut guard = self.state.lock();
            let State { worker, demand, last_cut } = &mut *guard;
            let (worker, now) = (worker.as_mut()?, self.context.now());
            let outcome = event(worker, now);
            if last_cut.0 != worker.assignment().seq {
                *last_cut = (worker.assignment().seq, now);
            }
            let wanted = self.demand(worker, now - last_cut.1);
            if std::mem::replace(demand, wanted) != wanted {
                self.pool().set_demand(self.job.id, wanted);
            }
            (outcome, worker.poll(now))
        };
        actions.into_iter().for_each(|action| self.perform(action));
        Some(outcome)
    }

    /// The room that its open parcels and its reducers take.
    pub(crate) fn usage(self: &Arc<Self>) -> Vec<Usage> {
        let held = self.step(|worker, _| worker.held().cloned().collect::<Vec<_>>()).unwrap_or_default();
        held.iter().flat_map(|run_set| run_set.snapshot().usage()).collect()
    }

    fn pool(&self) -> &Pool {
        self.context.loader.pool_for(&self.job)
    }

    fn demand(self: &Arc<Self>, worker: &mut Worker<Data>, since_cut: Duration) -> Demand {
        let next = worker.map_priority();
        let otherwise = if worker.assignment().usable { MapPriority::Usable } else { Demand::NOTHING_YET.urgency };
        let has_chunk = next.is_some_and(|next| self.may_map(worker, next)) || self.relay.is_waiting();
        // A user's code may block for minutes. Only work in the background gives way meanwhile.
        let urgency = if self.job.plan.work.is_user_code() { MapPriority::Usable } else { next.unwrap_or(otherwise) };
        let JobSpec { blocking, every, .. } = *self.job.spec;
        // A continuous job that keeps up has little to do, and its windows cannot wait. With a backlog it takes its turn.
        let is_overdue = worker.assignment().is_live || !blocking && since_cut > every + LATENESS;
        Demand { urgency, has_chunk, is_overdue }
    }

    fn may_map(self: &Arc<Self>, worker: &mut Worker<Data>, urgency: MapPriority) -> bool {
        // A cancelled job still owes its last estimate, for which a lost partition may have to be rebuilt.
        if urgency != MapPriority::Rerun && self.is_cancelled.load(Relaxed) {
            return false;
        }
        let Some(program) = self.job.loaded_program() else {
            if !self.loading.swap(true, Relaxed) {
                self.spawn(self.clone().load());
            }
            return false;
        };
        let held_bytes = || worker.uncommitted().map(|run_set| run_set.snapshot().bytes()).sum::<u64>();
        if urgency != MapPriority::Rerun && !self.context.space.has_room_to_map() && held_bytes() > HARMLESS_BYTES {
            worker.on_no_room();
            return false;
        }
        self.fetch_ahead(worker, &**program, urgency)
    }

    fn perform(self: &Arc<Self>, action: WorkerAction<Data>) {
        let this = self.clone();
        match action {
            WorkerAction::Report { to, report } => {
                for task_failure in &report.task_failures {
                    self.context.metrics.task_failures.inc();
                    tracing::warn!(job = %self.job.id, role = ?task_failure.task, failure = %task_failure.failure, "gave up a role");
                }
                self.context.exchange.send(to, encode(&Message::Report(self.job.id, Box::new(report))));
            }
            WorkerAction::Retain(parcel) => parcel.keep(),
            WorkerAction::Deliver { slice, parcel } => self.spawn(this.deliver(slice, parcel)),
            WorkerAction::Evaluate { reduce_task, commit, pieces } => {
                self.spawn(this.evaluate(reduce_task, commit, pieces))
            }
            WorkerAction::RunStage { run, commit, inputs } => self.spawn(this.run_stage(run, commit, inputs)),
            WorkerAction::Pull { from, pull } => self.spawn(this.pull(from, pull)),
            WorkerAction::PartialResult { to, reduce_task, seq, bytes } => {
                self.spawn(this.send_partial_result(to, reduce_task, seq, bytes))
            }
            WorkerAction::Checkpoint { reduce_task, state, gain } => {
                self.spawn(this.checkpoint(reduce_task, state, gain))
            }
            WorkerAction::Fetch { reduce_task, source, wanted } => self.spawn(this.fetch(reduce_task, source, wanted)),
        }
    }

    /// Runs `task` until it ends or the job does.
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.ended.clone().run_until_cancelled_owned(task);
        self.context.spawn(async { task.await.unwrap_or_default() });
    }

    async fn keep_time(self: Arc<Self>) {
        let mut doubted = Instant::now();
        loop {
            sleep(TICK).await;
            self.heed_halts();
            let state_bytes = Purpose::ALL.iter().map(|&purpose| self.context.space.usage(purpose).memory_bytes).sum();
            self.context.catalog.decoded().resize_for_job_state(state_bytes);
            self.step(|worker, _| worker.on_slowdown(self.context.suspicion.slowdown()));
            if doubted.elapsed() > DOUBT_PERIOD && !self.context.records.seems_running(self.job.id) {
                doubted = Instant::now();
                self.spawn(self.clone().end_if_over());
            }
        }
    }

    /// Stops work on a halted job without waiting for orders, since it may have no coordinator to give them.
    fn heed_halts(&self) {
        let is_stored = |halt| self.context.records.halt_reason(halt).is_some();
        self.is_cancelled.fetch_or(is_stored(Halt::Cancelled(self.job.id)), Relaxed);
        if is_stored(Halt::Fatal(self.job.id)) {
            self.end();
        }
    }

    async fn end_if_over(self: Arc<Self>) {
        // Orders follow a stored job state, so a job that has none has been collected.
        if let Ok(job_state) = self.context.records.job_state(self.job.id).await
            && job_state.is_none_or(|job_state| job_state.value.ending.is_some())
        {
            self.end();
        }
    }

    fn end(&self) {
        let (context, id) = (self.context.clone(), self.job.id);
        let worker = self.state.lock().worker.take();
        self.ended.cancel();
        self.job.ended.cancel();
        self.relay.disband();
        self.pool().dismiss(id);
        context.workers.0.lock().insert(id, None);
        self.context.spawn(async move {
            // Freeing gigabytes, and deleting spills, takes too long for a network thread.
            tokio::task::spawn_blocking(move || drop(worker));
            sleep(MOURNING).await;
            context.workers.0.lock().remove(&id);
        });
    }
}
