//! Runs queries' code under their memory [`Account`], and preempts a task that exceeds its quantum.
//!
//! A task is deep in some operator when its time is up, so it cannot return. Instead its thread leaves the pool, and a
//! new thread takes that place. From then on the task computes only while it holds a *permit*: one of the pool's
//! threads blocks for it, for one quantum at a time. To the run queue, granting a permit is a task of the same job, and
//! is prioritised and charged as one.
//!
//! A task that waits for a service leaves the pool in the same way, but at once, and holds no permit until it goes on.
//! So does one that waits for its helpers. A job with many such tasks starts no more, but is still granted permits.
//!
//! Invariant: preemption adds no thread that computes, unless the pool has stalled. That exception
//! resolves a priority inversion: the pool's threads may all be blocked on a lock that a preempted task holds, and then
//! none would ever grant it a permit. So while no thread starts a work item, preempted tasks run without permits.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use async_task::Task;
use firstlight_compute::budget::{self, Account, Pause};
use firstlight_model::{Failure, JobId};
use firstlight_protocol::{Priority, RunQueue};
use tokio_util::sync::CancellationToken;

use super::pool::{Pool, STACK_BYTES, UNREGISTERED, UNREGISTERED_AT_FIRST, failure_of_panic};
use super::thread_role::{
    DEADLINE, INTERRUPTED, PREEMPTIONS, QUANTUM, THREAD_ROLE, ThreadRole, is_pooled, is_preempted,
};
use super::work_item::charge_so_far;

/// A task of no registered job counts as an opening for this many permits.
const OPENING_PERMITS: u32 = 200;

/// The pool has stalled once none of its threads has started a work item for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// One of a job's work items that is waiting for a service.
struct WaitingItem(Pool, JobId);

impl Drop for WaitingItem {
    fn drop(&mut self) {
        let WaitingItem(Pool(shared), job) = self;
        shared.state.lock().queue.set_waiting(*job, false);
        shared.work_arrived.notify_all();
    }
}

impl Pool {
    /// A new account on this node's memory budget.
    pub(crate) fn account(&self) -> Account {
        self.0.budget.account()
    }

    /// The whole of that budget.
    pub(crate) fn memory_bytes(&self) -> u64 {
        self.0.budget.limit_bytes()
    }

    /// Lets the tasks of a `job`, whose `account` this is, share their work with the pool's other threads.
    pub(crate) fn helping(&self, job: JobId, account: Account) -> Account {
        let (pool, priority) = (self.clone(), Priority::Answer(job));
        account.helped_by(self.threads().saturating_sub(1), move |help| {
            let pause = pool.pause(priority, CancellationToken::new());
            pool.spawn(priority, async move { help(pause) }).detach();
        })
    }

    /// The check that a task of `priority` makes now and then. It yields if the task's quantum has ended, and fails
    /// once `unwanted` is cancelled.
    pub(crate) fn pause(&self, priority: Priority, unwanted: CancellationToken) -> Pause {
        let pool = self.clone();
        Arc::new(move || {
            let now = Instant::now();
            if budget::is_waiting() {
                pool.release_thread(priority);
            } else if DEADLINE.get().is_some_and(|deadline| now >= deadline) || pool.holds_up_an_opening(now) {
                pool.preempt(priority);
            }
            if unwanted.is_cancelled() { Err(Failure::Transient("the query was cancelled".to_owned())) } else { Ok(()) }
        })
    }

    /// Runs a task whose memory is charged to `account`. Dropping the future stops the task at its next check.
    pub(crate) async fn run_task<T: Send + 'static>(
        &self,
        priority: Priority,
        account: Account,
        task: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.run_stoppable(priority, false, move |pause| account.run(pause, task)).await
    }

    /// Like [`Pool::run_task`], for a task that reads tables and whose result stays charged to `account`. A task that
    /// `may_wait` for an object store gets a thread of its own, so that it blocks no compute thread.
    pub(crate) async fn run_reading<T: Send + 'static>(
        &self,
        priority: Priority,
        account: Account,
        may_wait: bool,
        task: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.run_reading_watched(priority, account, may_wait, || (), task).await
    }

    /// The same, with a call of `on_wait` now and then while the task waits for a service.
    pub(crate) async fn run_reading_watched<T: Send + 'static>(
        &self,
        priority: Priority,
        account: Account,
        may_wait: bool,
        on_wait: impl Fn() + Send + Sync + 'static,
        task: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let run = move |pause: Pause| {
            let watched = move || {
                if budget::is_waiting() {
                    on_wait();
                }
                pause()
            };
            account.run_and_keep(Arc::new(watched), task)
        };
        self.run_stoppable(priority, may_wait, run).await
    }

    async fn run_stoppable<T: Send + 'static>(
        &self,
        priority: Priority,
        own_thread: bool,
        task: impl FnOnce(Pause) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let dropped = CancellationToken::new();
        let pause = self.pause(priority, dropped.clone());
        let _cancel_on_drop = dropped.drop_guard();
        if !own_thread {
            return self.run(priority, async move { task(pause) }).await;
        }
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let runtime = self.0.runtime.clone();
        let work = move || {
            let _entered = runtime.enter();
            sender.send(catch_unwind(AssertUnwindSafe(|| task(pause)))).is_ok()
        };
        let thread = std::thread::Builder::new().name("reading".to_owned()).stack_size(STACK_BYTES).spawn(work);
        thread.map_err(|error| Failure::Transient(format!("cannot start a thread: {error}")))?;
        receiver.await.expect("the thread always answers").unwrap_or_else(|panic| Err(failure_of_panic(&*panic)))
    }

    /// Gives the calling thread's place in the pool, or its permit, to other work. That is done however full the heap
    /// is, since a task that waits is not about to free any of it.
    fn release_thread(&self, priority: Priority) {
        if THREAD_ROLE.with_borrow(|role| matches!(role, ThreadRole::External | ThreadRole::Waiting { .. })) {
            return;
        }
        // The wait is counted before a thread comes free, or that thread could start more of the same job's work.
        let counted = priority.job().map(|job| {
            self.0.state.lock().queue.set_waiting(job, true);
            WaitingItem(self.clone(), job)
        });
        if !is_preempted() && self.start_replacement().is_err() {
            return;
        }
        THREAD_ROLE.set(ThreadRole::Waiting { _counted: Box::new(counted) });
        DEADLINE.set(Some(Instant::now()));
    }

    /// Queues the calling thread behind whatever is more important, and returns once it may compute again.
    fn preempt(&self, priority: Priority) {
        DEADLINE.set(Some(Instant::now() + QUANTUM));
        let has_place = THREAD_ROLE.with_borrow(|role| matches!(role, ThreadRole::Pooled | ThreadRole::Relief));
        // When memory is short, no further task is preempted: its replacement would start more work, whereas finishing
        // frees memory.
        if !(is_preempted() || has_place && self.0.budget.has_room()) {
            return;
        }
        // This task is already running without a permit, and the pool is still stalled.
        if THREAD_ROLE.with_borrow(|role| matches!(role, ThreadRole::Preempted { permit: None })) && self.has_stalled()
        {
            return;
        }
        PREEMPTIONS.set(PREEMPTIONS.get() + 1);
        let is_registered = |job: &JobId| self.0.state.lock().queue.is_registered(*job);
        let priority = match priority.job().filter(is_registered) {
            Some(job) if priority == Priority::QuickOf(job) => Priority::Answer(job),
            Some(_) => priority,
            None if PREEMPTIONS.get() <= OPENING_PERMITS => Priority::Of(UNREGISTERED_AT_FIRST),
            None => Priority::Of(UNREGISTERED),
        };
        let (lender, permit) = channel();
        let request = |priority| {
            let lender = lender.clone();
            self.spawn_with(RunQueue::push_resumption, priority, async move {
                let (permit, released) = channel::<()>();
                if lender.send(permit).is_ok() {
                    _ = released.recv();
                }
            })
        };
        // Priority inheritance: work that yielded to this task waits below it on the stack, perhaps with an answer that
        // is due. So the task asks in that job's name too, and takes whichever permit comes first.
        let inherited = INTERRUPTED.get().filter(is_registered).map(Priority::Answer);
        // The request is queued before a thread comes free, or that thread would start another of the same job's
        // chunks.
        let queued = Vec::from_iter([priority].into_iter().chain(inherited).map(request));
        drop(lender);
        if has_place && self.start_replacement().is_err() {
            return;
        }
        // The old permit must be released before the wait for the next, which may need the very thread that it blocks.
        THREAD_ROLE.set(ThreadRole::Preempted { permit: None });
        THREAD_ROLE.set(ThreadRole::Preempted { permit: self.wait_for_permit(permit) });
        queued.into_iter().for_each(Task::detach);
        DEADLINE.set(Some(Instant::now() + QUANTUM));
    }

    /// Starts a thread in the place of the calling one, whose work item is charged for the time that it has had there.
    fn start_replacement(&self) -> std::io::Result<()> {
        charge_so_far(&mut self.0.state.lock());
        if is_pooled() { self.start_thread() } else { self.start_extra_thread(true) }
    }

    /// Waits for a permit, or returns `None` if the pool stalls meanwhile.
    fn wait_for_permit(&self, offers: Receiver<Sender<()>>) -> Option<Sender<()>> {
        loop {
            match offers.recv_timeout(STALL_TIMEOUT) {
                Err(RecvTimeoutError::Timeout) if !self.has_stalled() => {}
                offer => return offer.ok(),
            }
        }
    }

    fn has_stalled(&self) -> bool {
        let state = self.0.state.lock();
        state.idle_threads == 0 && state.last_dispatch.elapsed() >= STALL_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::thread::current;

    use firstlight_compute::budget::Budget;
    use parking_lot::Mutex;

    use super::*;

    /// Runs `work` on a helper, while the caller waits for it.
    fn on_a_helper(work: impl Fn() -> Result<(), Failure> + Send + Sync + 'static) -> Result<(), Failure> {
        let (caller, both) = (current().id(), Barrier::new(2));
        let item = move |_| {
            both.wait();
            if current().id() == caller { Ok(()) } else { work() }
        };
        budget::in_parallel(0..2, item).map(drop)
    }

    #[tokio::test]
    async fn a_preempted_helper_goes_on_though_as_many_tasks_wait_for_it_as_there_are_threads() {
        let pool = Pool::start(2, Budget::new(1 << 40)).unwrap();
        let account = pool.helping(UNREGISTERED, pool.account());
        let innermost = || {
            while PREEMPTIONS.get() < 20 {
                budget::check()?;
            }
            Ok(())
        };
        let nested = move || on_a_helper(move || on_a_helper(innermost));
        let task = pool.run_task(Priority::Answer(UNREGISTERED), account, nested);
        tokio::time::timeout(Duration::from_secs(60), task).await.expect("the pool is deadlocked").unwrap();
        pool.stop();
    }

    #[tokio::test]
    async fn a_task_that_is_preempted_with_a_lock_that_every_thread_wants_still_ends() {
        let pool = Pool::start(1, Budget::new(1 << 40)).unwrap();
        let (lock, is_wanted) = (Arc::new(Mutex::new(())), Arc::new(AtomicBool::new(false)));
        let (locked, is_locked) = tokio::sync::oneshot::channel();
        let (same_lock, wants) = (lock.clone(), is_wanted.clone());
        let holder = pool.run_task(Priority::Quick, pool.account(), move || {
            let _held = lock.lock();
            locked.send(()).unwrap();
            while !is_wanted.load(Relaxed) {
                budget::check()?;
            }
            Ok(())
        });
        let waiter = async {
            is_locked.await.unwrap();
            let wait = move || {
                wants.store(true, Relaxed);
                drop(same_lock.lock());
                Ok(())
            };
            pool.run_task(Priority::Quick, pool.account(), wait).await
        };
        let both = tokio::time::timeout(Duration::from_secs(60), futures::future::try_join(holder, waiter));
        both.await.expect("the pool is deadlocked").unwrap();
        pool.stop();
    }
}
