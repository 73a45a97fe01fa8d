//! The pool of compute threads. Each thread repeatedly takes a work item from the run queue, runs it without the pool's
//! lock, and charges the time to the item's job.

use std::any::Any;
use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use chrono::{DateTime, Utc};
use firstlight_compute::budget::Budget;
use firstlight_model::{Failure, JobId, Plan, vital};
use firstlight_protocol::{Class, Demand, Priority, RunQueue};
use futures::FutureExt;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::Handle;

use super::thread_role::{THREAD_ROLE, ThreadRole, is_preempted};
use super::usage::{BusyTime, RunnableTime};
use super::work_item::{charge_so_far, run_item};

/// Long tasks that belong to no registered job, such as a query of the catalog, finish as this job.
pub(super) const UNREGISTERED: JobId = JobId(u64::MAX);

/// At first they are opening, as this one, since a client may be waiting for them.
pub(super) const UNREGISTERED_AT_FIRST: JobId = JobId(u64::MAX - 1);

/// The stack that a node's threads need, since planning recurses as deeply as the query nests.
pub const STACK_BYTES: usize = 16 << 20;

/// A job's supply of chunks on this node. The pool asks for one only while the job's [`Demand`] says that it has one.
pub(crate) trait ChunkSource: Send + Sync {
    /// Runs the next chunk on the calling thread, unless another thread has taken the last. If the thread was given
    /// `for_refresh`, it runs only what the job's next answer waits for.
    fn run_chunk(self: Arc<Self>, for_refresh: bool);
}

/// A handle on a fixed number of compute threads, and their run queue.
#[derive(Clone)]
pub(crate) struct Pool(pub(super) Arc<PoolShared>);

pub(super) struct PoolShared {
    threads: usize,
    pub(super) budget: Budget,
    pub(super) runtime: Handle,
    pub(super) state: Mutex<PoolState>,
    /// Wakes idle compute threads.
    pub(super) work_arrived: Condvar,
    /// Wakes the extra threads.
    pub(super) extra_work_arrived: Condvar,
    runnable_time: RunnableTime,
}

pub(super) struct PoolState {
    pub(super) queue: RunQueue<Runnable>,
    pub(super) chunk_sources: HashMap<JobId, Arc<dyn ChunkSource>>,
    pub(super) idle_threads: usize,
    /// Brought up to date before each change of `idle_threads`.
    busy_time: BusyTime,
    /// When a compute thread last looked for a work item. A long gap means that all of them are in long items.
    pub(super) last_dispatch: Instant,
    pub(super) wants_extra_threads: bool,
    /// How many more [catch-up threads](super::catch_up) may be started.
    pub(super) catch_up_threads_left: usize,
    pub(super) stopped: bool,
}

impl PoolState {
    pub(super) fn holds_up_a_burst(&self) -> bool {
        self.idle_threads == 0 && self.queue.holds_up_a_burst()
    }
}

impl Pool {
    pub(crate) fn start(threads: usize, budget: Budget) -> std::io::Result<Pool> {
        let mut queue = RunQueue::new(threads as u32);
        for (job, class) in [(UNREGISTERED, Class::Finishing), (UNREGISTERED_AT_FIRST, Class::Opening)] {
            queue.register(job, "", 0);
            // With no width, what earlier tasks have cost does not count against the next.
            queue.set_demand(job, Demand { width: 0, ..Demand::of_tasks(class) });
        }
        let state = PoolState {
            queue,
            chunk_sources: HashMap::new(),
            idle_threads: 0,
            busy_time: BusyTime::new(),
            last_dispatch: Instant::now(),
            wants_extra_threads: false,
            catch_up_threads_left: 0,
            stopped: false,
        };
        let pool = Pool(Arc::new(PoolShared {
            threads,
            budget,
            runtime: Handle::current(),
            state: Mutex::new(state),
            work_arrived: Condvar::new(),
            extra_work_arrived: Condvar::new(),
            runnable_time: RunnableTime::default(),
        }));
        (0..threads).try_for_each(|_| pool.start_thread())?;
        Ok(pool)
    }

    pub(super) fn start_thread(&self) -> std::io::Result<()> {
        let pool = self.clone();
        let work = move || {
            // Tasks use the runtime's timers and files.
            let _entered = pool.0.runtime.enter();
            vital::run("a compute thread", || pool.0.runnable_time.counting(|| pool.work()));
        };
        std::thread::Builder::new().name("compute".to_owned()).stack_size(STACK_BYTES).spawn(work).map(drop)
    }

    pub(crate) fn runtime(&self) -> &Handle {
        &self.0.runtime
    }

    pub(crate) fn threads(&self) -> usize {
        self.0.threads
    }

    pub(crate) fn busy_threads(&self) -> usize {
        self.0.threads - self.0.state.lock().idle_threads
    }

    /// The sum over the threads of the time for which they have had work.
    pub(crate) fn busy_time(&self) -> Duration {
        self.count_busy_time(&mut self.0.state.lock())
    }

    /// The sum over the threads of the time for which they have run or waited for a core, if the kernel tells.
    pub(crate) fn runnable_time(&self) -> Option<Duration> {
        self.0.runnable_time.total()
    }

    fn count_busy_time(&self, state: &mut PoolState) -> Duration {
        state.busy_time.count(self.0.threads - state.idle_threads)
    }

    pub(crate) fn unwatched_jobs(&self) -> usize {
        self.0.state.lock().queue.unwatched_jobs()
    }

    /// Makes each thread exit after its current work item.
    pub(crate) fn stop(&self) {
        self.0.state.lock().stopped = true;
        self.0.work_arrived.notify_all();
    }

    /// Runs a task, and turns a panic in it into a failure. Dropping the future cancels the task.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        self.spawn(priority, AssertUnwindSafe(task).catch_unwind())
            .await
            .unwrap_or_else(|panic| Err(failure_of_panic(&*panic)))
    }

    pub(super) fn spawn<T: Send + 'static>(
        &self,
        priority: Priority,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.spawn_with(RunQueue::push, priority, task)
    }

    /// Spawns a task whose steps join the run queue by `push`.
    pub(super) fn spawn_with<T: Send + 'static>(
        &self,
        push: fn(&mut RunQueue<Runnable>, Priority, Runnable),
        priority: Priority,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let shared = self.0.clone();
        // This is called whenever the task is woken, and queues its next step.
        let schedule = move |step| {
            let wants_extra_threads = {
                let mut state = shared.state.lock();
                push(&mut state.queue, priority, step);
                state.wants_extra_threads || state.holds_up_a_burst()
            };
            if !shared.work_arrived.notify_one() && wants_extra_threads {
                shared.extra_work_arrived.notify_all();
            }
        };
        let (first_step, outcome) = async_task::spawn(task, schedule);
        first_step.schedule();
        outcome
    }

    /// Adds a job to the run queue. It is given no thread for chunks until [`Pool::set_demand`] says that it has one.
    pub(crate) fn register(&self, job: JobId, plan: &Plan, chunk_source: Arc<dyn ChunkSource>) {
        let mut state = self.0.state.lock();
        state.queue.register(job, &plan.user, order_of(plan.submitted));
        state.chunk_sources.insert(job, chunk_source);
    }

    /// Adds one of `user`'s planning tasks to the run queue, as a job with no chunks. Returns its id there.
    pub(crate) fn register_planning(&self, user: &str, submitted: DateTime<Utc>) -> JobId {
        let id = JobId(rand::random());
        self.0.state.lock().queue.register(id, user, order_of(submitted));
        id
    }

    /// Charges a planning task for time on a thread of its own.
    pub(crate) fn charge_planning(&self, id: JobId, took: Duration) {
        self.0.state.lock().queue.charge(id, Class::Opening, took);
    }

    /// See [`RunQueue::is_over_share`].
    pub(crate) fn is_over_share(&self, user: &str) -> bool {
        self.0.state.lock().queue.is_over_share(user)
    }

    /// See [`RunQueue::is_swamped`].
    pub(crate) fn is_swamped(&self) -> bool {
        self.0.state.lock().queue.is_swamped()
    }

    /// See [`RunQueue::is_swamped_by`].
    pub(crate) fn is_swamped_by(&self, user: &str) -> bool {
        self.0.state.lock().queue.is_swamped_by(user)
    }

    /// See [`RunQueue::refuses_large_job`].
    pub(crate) fn refuses_large_job(&self) -> bool {
        self.0.state.lock().queue.refuses_large_job()
    }

    /// See [`RunQueue::served`].
    pub(crate) fn served(&self, class: Class) -> Duration {
        self.0.state.lock().queue.served(class)
    }

    /// See [`RunQueue::queued_refresh_share`].
    pub(crate) fn queued_refresh_share(&self) -> f64 {
        self.0.state.lock().queue.queued_refresh_share()
    }

    pub(crate) fn unregister(&self, job: JobId) {
        let mut state = self.0.state.lock();
        // A planning task unregisters itself, and its user must still be charged.
        charge_so_far(&mut state);
        state.queue.unregister(job);
        state.chunk_sources.remove(&job);
        // Tasks that were held back have become quick ones.
        self.0.work_arrived.notify_one();
    }

    pub(crate) fn set_demand(&self, job: JobId, demand: Demand) {
        let mut state = self.0.state.lock();
        state.queue.set_demand(job, demand);
        if demand.has_backlog() {
            self.help_catch_up(&mut state);
        }
        let wants_relief =
            demand.chunk == Some(Class::Opening) && (state.wants_extra_threads || state.holds_up_a_burst());
        drop(state);
        if demand.chunk.is_some() && self.0.work_arrived.notify_all() == 0 && wants_relief {
            self.0.extra_work_arrived.notify_all();
        }
    }

    /// The loop of a compute thread.
    fn work(&self) {
        THREAD_ROLE.set(ThreadRole::Pooled);
        let mut state = self.0.state.lock();
        // A thread that was preempted has been replaced, so it exits once its item has ended.
        while !state.stopped && !is_preempted() {
            state.last_dispatch = Instant::now();
            match state.queue.next_item() {
                Some(item) => run_item(item, &mut state),
                None => {
                    self.count_busy_time(&mut state);
                    state.idle_threads += 1;
                    self.0.work_arrived.wait(&mut state);
                    self.count_busy_time(&mut state);
                    state.idle_threads -= 1;
                }
            }
        }
        // Dropping the old role may take the lock.
        drop(state);
        THREAD_ROLE.set(ThreadRole::External);
    }
}

/// A submit's place in the run queue. One that is dated by a fast clock does not wait behind those that come after it.
fn order_of(submitted: DateTime<Utc>) -> u64 {
    submitted.min(Utc::now()).timestamp_micros() as u64
}

/// Ends the current step of a task, and queues its next step behind whatever else is waiting.
pub(crate) async fn yield_now() {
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

/// Turns a panic in a job's code into a failure of that job alone.
pub(crate) fn failure_of_panic(panic: &(dyn Any + Send)) -> Failure {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    Failure::Permanent(format!(
        "the query crashed: {}; this is a bug, please report it",
        text.unwrap_or("no reason given")
    ))
    .abridged()
}

#[cfg(test)]
mod tests {
    use std::thread::{current, sleep};

    use firstlight_compute::budget;

    use super::*;

    const STEP: Duration = Duration::from_millis(5);

    /// Runs `task` as background work, on a pool of one thread.
    async fn in_background<T: Send + 'static>(task: impl FnOnce(&Pool) -> T + Send + 'static) -> T {
        let pool = Pool::start(1, Budget::new(1 << 40)).unwrap();
        let same_pool = pool.clone();
        let outcome = pool.run_task(Priority::Of(UNREGISTERED), pool.account(), move || Ok(task(&same_pool))).await;
        pool.stop();
        outcome.unwrap()
    }

    #[tokio::test]
    async fn a_preempted_task_does_not_run_other_jobs_on_its_permit() {
        let (own_thread, other_task) = in_background(|pool| {
            while !is_preempted() {
                sleep(STEP);
                budget::check().unwrap();
            }
            let other_task = pool.spawn(Priority::Of(UNREGISTERED_AT_FIRST), async { current().id() });
            pool.yield_to_foreground().unwrap();
            // The pool must not be stopped before it has run the other task.
            while !other_task.is_finished() {
                budget::check().unwrap();
            }
            (current().id(), other_task)
        })
        .await;
        assert_ne!(other_task.await, own_thread);
    }

    #[tokio::test]
    async fn a_preempted_task_that_only_yields_still_makes_way_for_a_new_query() {
        let has_made_way = in_background(|pool| {
            while !is_preempted() {
                sleep(STEP);
                budget::check().unwrap();
            }
            let new_query = pool.spawn(Priority::Of(UNREGISTERED_AT_FIRST), async {});
            (0..2000).any(|_| {
                sleep(STEP);
                pool.yield_to_foreground().unwrap();
                new_query.is_finished()
            })
        });
        assert!(has_made_way.await);
    }

    struct NoChunks;

    impl ChunkSource for NoChunks {
        fn run_chunk(self: Arc<Self>, _: bool) {}
    }

    #[tokio::test]
    async fn a_task_that_is_preempted_on_top_of_another_inherits_its_priority() {
        let pool = Pool::start(1, Budget::new(1 << 40)).unwrap();
        let [answering, stalled] = [JobId(1), JobId(2)];
        for job in [answering, stalled] {
            let mut state = pool.0.state.lock();
            state.queue.register(job, "ann", job.0);
            state.queue.set_demand(job, Demand::of_tasks(Class::Finishing));
            state.chunk_sources.insert(job, Arc::new(NoChunks));
        }
        // This task goes before the job's permits, so it gets none, as in a long rush of new queries.
        let _endless = pool.spawn(Priority::Answer(stalled), async {
            loop {
                yield_now().await;
            }
        });
        let (same_pool, account) = (pool.clone(), pool.account());
        let pause = pool.pause(Priority::Of(stalled), Default::default());
        let until_preempted = || {
            while !is_preempted() {
                sleep(STEP);
                budget::check()?;
            }
            Ok(())
        };
        let answer = pool.run(Priority::Answer(answering), async move {
            let on_top = same_pool.spawn(Priority::Quick, async move { account.run(pause, until_preempted) });
            while !on_top.is_finished() {
                same_pool.yield_to_foreground().unwrap();
            }
            on_top.await
        });
        tokio::time::timeout(Duration::from_secs(30), answer).await.expect("the answer is held up").unwrap();
        pool.stop();
    }

    #[tokio::test]
    async fn a_task_that_keeps_yielding_is_still_preempted() {
        let is_ever_preempted = in_background(|pool| {
            (0..100).any(|_| {
                sleep(STEP);
                pool.spawn(Priority::Quick, async {}).detach();
                pool.yield_to_foreground().unwrap();
                budget::check().unwrap();
                is_preempted()
            })
        });
        assert!(is_ever_preempted.await);
    }
}
