//! The compute threads.
//!
//! A map holds no thread. Whenever a thread is free it asks [`turns`] what matters most, and runs one chunk of that
//! job, or one step of an *task*: any other computation, as a future, so that it can wait for the network between
//! steps without holding a thread either. A turn that goes on for too long is [preempted](preemption).

mod preemption;
mod shuffle_thread;
mod turns;

use std::any::Any;
use std::cell::Cell;
use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use chrono::DateTime;
use firstlight_compute::budget::{self, Budget};
use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::MapPriority;
use futures::FutureExt;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

use self::preemption::{TENURE, Tenure, UNLISTED};
pub(crate) use self::turns::{Demand, Priority};
use self::turns::{Turn, Turns};

/// The stack that a node's threads need, since planning recurses as deeply as the query nests.
pub const STACK_BYTES: usize = 16 << 20;

thread_local! {
    /// Whether this thread is in the middle of background work, which should give way to anything more urgent.
    static IN_BACKGROUND: Cell<bool> = const { Cell::new(false) };

    /// The time that this thread's background work has given to others, and is not to be charged for.
    static GIVEN_AWAY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A job's chunks on this node.
pub(crate) trait Backlog: Send + Sync {
    /// Runs the next chunk, if there still is one.
    fn run_chunk(self: Arc<Self>);
}

#[derive(Clone)]
pub(crate) struct Pool(Arc<Shared>);

struct Shared {
    threads: usize,
    budget: Budget,
    runtime: Handle,
    state: Mutex<State>,
    work_arrived: Condvar,
    task_arrived: Condvar,
}

struct State {
    turns: Turns<Runnable>,
    backlogs: HashMap<JobId, Arc<dyn Backlog>>,
    idle_threads: usize,
    /// When a thread last began a turn.
    last_turn: Instant,
    wants_shuffle_thread: bool,
    stopped: bool,
}

impl Pool {
    pub(crate) fn start(threads: usize, budget: Budget) -> std::io::Result<Pool> {
        let mut turns = Turns::new(threads as u32);
        turns.enrol(UNLISTED, String::new(), DateTime::UNIX_EPOCH);
        turns.set_demand(UNLISTED, Demand { urgency: MapPriority::Usable, ..Demand::NOTHING_YET });
        let state = State {
            turns,
            backlogs: HashMap::new(),
            idle_threads: 0,
            last_turn: Instant::now(),
            wants_shuffle_thread: false,
            stopped: false,
        };
        let pool = Pool(Arc::new(Shared {
            threads,
            budget,
            runtime: Handle::current(),
            state: Mutex::new(state),
            work_arrived: Condvar::new(),
            task_arrived: Condvar::new(),
        }));
        (0..threads).try_for_each(|_| pool.start_thread())?;
        Ok(pool)
    }

    fn start_thread(&self) -> std::io::Result<()> {
        let pool = self.clone();
        let work = move || {
            // Tasks use the runtime's timers and files.
            let _entered = pool.0.runtime.enter();
            pool.work();
        };
        std::thread::Builder::new().name("compute".to_owned()).stack_size(STACK_BYTES).spawn(work).map(drop)
    }

    pub(crate) fn threads(&self) -> usize {
        self.0.threads
    }

    pub(crate) fn busy_threads(&self) -> usize {
        self.0.threads - self.0.state.lock().idle_threads
    }

    pub(crate) fn stop(&self) {
        self.0.state.lock().stopped = true;
        self.0.work_arrived.notify_all();
    }

    /// Runs a task. Dropping the future abandons it.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        self.spawn(priority, AssertUnwindSafe(task).catch_unwind()).await.unwrap_or_else(|panic| Err(crashed(&*panic)))
    }

    fn spawn<T: Send + 'static>(&self, priority: Priority, task: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let shared = self.0.clone();
        let schedule = move |step| {
            let wants_shuffle_thread = {
                let mut state = shared.state.lock();
                state.turns.push(priority, step);
                state.wants_shuffle_thread
            };
            if !shared.work_arrived.notify_one() && wants_shuffle_thread {
                shared.task_arrived.notify_one();
            }
        };
        let (first_step, outcome) = async_task::spawn(task, schedule);
        first_step.schedule();
        outcome
    }

    pub(crate) fn enrol(&self, job: JobId, plan: &Plan, backlog: Arc<dyn Backlog>) {
        let mut state = self.0.state.lock();
        state.turns.enrol(job, plan.user.clone(), plan.submitted);
        state.backlogs.insert(job, backlog);
    }

    pub(crate) fn dismiss(&self, job: JobId) {
        let mut state = self.0.state.lock();
        state.turns.dismiss(job);
        state.backlogs.remove(&job);
    }

    pub(crate) fn set_demand(&self, job: JobId, demand: Demand) {
        self.0.state.lock().turns.set_demand(job, demand);
        if demand.has_chunk {
            self.0.work_arrived.notify_all();
        }
    }

    /// Called now and then by long computations that cannot be split into steps. If this is background work, the
    /// thread first runs whatever is more urgent, so a large merge never keeps a new query waiting.
    pub(crate) fn yield_to_foreground(&self) {
        if !IN_BACKGROUND.get() {
            return;
        }
        let (began, mut state) = (Instant::now(), self.0.state.lock());
        while let Some(turn) = state.turns.next_urgent() {
            budget::suspended(|| take(turn, &mut state));
        }
        GIVEN_AWAY.set(GIVEN_AWAY.get() + began.elapsed());
        IN_BACKGROUND.set(true);
    }

    fn work(&self) {
        TENURE.set(Tenure::Member);
        let mut state = self.0.state.lock();
        while !state.stopped && !preemption::is_borrower() {
            state.last_turn = Instant::now();
            match state.turns.next() {
                Some(turn) => take(turn, &mut state),
                None => {
                    state.idle_threads += 1;
                    self.0.work_arrived.wait(&mut state);
                    state.idle_threads -= 1;
                }
            }
        }
        TENURE.set(Tenure::Outsider);
    }
}

fn take(turn: Turn<Runnable>, state: &mut MutexGuard<'_, State>) {
    IN_BACKGROUND.set(matches!(turn, Turn::Job { background: true, .. }));
    let began = Instant::now();
    preemption::begin_turn(began);
    match turn {
        Turn::Quick(step) => _ = MutexGuard::unlocked(state, || step.run()),
        Turn::Job { job, task, background } => {
            let (backlog, given_before) = (state.backlogs.get(&job).cloned(), GIVEN_AWAY.get());
            MutexGuard::unlocked(state, || match task {
                Some(step) => _ = step.run(),
                None => backlog.expect("only an enrolled job has chunks").run_chunk(),
            });
            // A borrower's time is charged by the threads that lent it.
            if !preemption::is_borrower() {
                state.turns.charge(job, background, began.elapsed().saturating_sub(GIVEN_AWAY.get() - given_before));
            }
        }
    }
}

/// Ends a task's step, and queues the next behind whatever else is waiting.
pub(crate) async fn next_turn() {
    let mut waited = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// A panic in a job's code fails that job, and no other.
pub(crate) fn crashed(panic: &(dyn Any + Send)) -> Failure {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    Failure::Permanent(format!(
        "the query crashed: {}; this is a bug, please report it",
        text.unwrap_or("no reason given")
    ))
}
