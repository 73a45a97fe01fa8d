//! Runs queries' code as tasks of their [`Account`], and takes the thread back from a task that outstays its turn.
//!
//! A task is deep in some operator when its time is up, so it cannot return. Instead its thread leaves the pool, and a
//! new thread takes that place. From then on the task computes only while one of the pool's threads stands still for
//! it, a time slice at a go. To the scheduler each such loan is a task of the task's job: ranked and charged as one.
//! So a node computes on no more threads than it was given.
//!
//! The exception is a pool that has stalled. Its threads may all be blocked on a lock that a preempted task holds, and
//! then none would ever lend a turn. So while no thread begins a turn, preempted tasks run without a loan.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use firstlight_compute::budget::{Account, Pause};
use firstlight_model::{Failure, JobId};
use tokio_util::sync::CancellationToken;

use super::{Pool, Priority, STACK_BYTES, crashed};

/// Far longer than an ordinary chunk, since a task that is preempted keeps its memory while others start.
const FIRST_SLICE: Duration = Duration::from_millis(250);

const SLICE: Duration = Duration::from_millis(20);

/// The pool has stalled once none of its threads has begun a turn for this long.
const STALL: Duration = Duration::from_secs(1);

/// Long tasks of no enrolled job, such as planning, take their turns in the background as if they were this job.
pub(super) const UNLISTED: JobId = JobId(u64::MAX);

/// On what terms a thread computes.
pub(super) enum Tenure {
    /// It is not the pool's, or it is the shuffle thread.
    Outsider,
    Member,
    /// It has been replaced, and ends with the turn that it is in.
    Borrower {
        /// Dropping this lets the lender go on.
        loan: Option<Sender<()>>,
    },
}

thread_local! {
    pub(super) static TENURE: RefCell<Tenure> = const { RefCell::new(Tenure::Outsider) };

    /// When the turn that this thread is in must next yield.
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) fn begin_turn(now: Instant) {
    DEADLINE.set(Some(now + FIRST_SLICE));
}

pub(super) fn is_borrower() -> bool {
    TENURE.with_borrow(|tenure| matches!(tenure, Tenure::Borrower { .. }))
}

impl Pool {
    /// A new account on this node's memory budget.
    pub(crate) fn account(&self) -> Account {
        self.0.budget.account()
    }

    /// What a task of `priority` does at each check: it yields if its time is up, and fails once `unwanted` is cancelled.
    pub(crate) fn pause(&self, priority: Priority, unwanted: CancellationToken) -> Pause {
        let pool = self.clone();
        Arc::new(move || {
            if DEADLINE.get().is_some_and(|deadline| Instant::now() >= deadline) {
                pool.preempt(priority);
            }
            if unwanted.is_cancelled() { Err(Failure::Transient("the query was cancelled".to_owned())) } else { Ok(()) }
        })
    }

    /// Runs a task of `account`. Dropping the future stops it at its next check.
    pub(crate) async fn run_task<T: Send + 'static>(
        &self,
        priority: Priority,
        account: Account,
        task: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.run_stoppable(priority, false, move |pause| account.run(pause, task)).await
    }

    /// Runs a task that reads tables, and whose result stays charged to `account`. Dropping the future stops it at its
    /// next check. If it may wait for an object store, it gets a thread of its own.
    pub(crate) async fn run_reading<T: Send + 'static>(
        &self,
        priority: Priority,
        account: Account,
        may_wait: bool,
        task: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.run_stoppable(priority, may_wait, move |pause| account.run_and_keep(pause, task)).await
    }

    async fn run_stoppable<T: Send + 'static>(
        &self,
        priority: Priority,
        own_thread: bool,
        task: impl FnOnce(Pause) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let dropped = CancellationToken::new();
        let (pause, _cancel_on_drop) = (self.pause(priority, dropped.clone()), dropped.drop_guard());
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
        receiver.await.expect("the thread always answers").unwrap_or_else(|panic| Err(crashed(&*panic)))
    }

    /// Queues the calling thread behind whatever matters more, and returns when its turn has come again.
    fn preempt(&self, priority: Priority) {
        DEADLINE.set(Some(Instant::now() + SLICE));
        let is_member = TENURE.with_borrow(|tenure| matches!(tenure, Tenure::Member));
        // On a node that is nearly full, to finish is the best that a task can do for the others.
        if !(is_borrower() || is_member && self.0.budget.has_room()) {
            return;
        }
        if TENURE.with_borrow(|tenure| matches!(tenure, Tenure::Borrower { loan: None })) && self.has_stalled() {
            return;
        }
        let job = match priority {
            Priority::Of(job) if self.0.state.lock().backlogs.contains_key(&job) => job,
            _ => UNLISTED,
        };
        let (lender, loan) = channel();
        let lend = async move {
            let (loan, repaid) = channel::<()>();
            if lender.send(loan).is_ok() {
                _ = repaid.recv();
            }
        };
        // It queues before it lets go, or the thread that comes free would start another of the same job's chunks.
        let queued = self.spawn(Priority::Of(job), lend);
        if is_member && self.start_thread().is_err() {
            return;
        }
        TENURE.set(Tenure::Borrower { loan: None });
        TENURE.set(Tenure::Borrower { loan: self.wait_for_loan(loan) });
        queued.detach();
        DEADLINE.set(Some(Instant::now() + SLICE));
    }

    /// Gives up if the pool stalls.
    fn wait_for_loan(&self, offers: Receiver<Sender<()>>) -> Option<Sender<()>> {
        loop {
            match offers.recv_timeout(STALL) {
                Err(RecvTimeoutError::Timeout) if !self.has_stalled() => {}
                offer => return offer.ok(),
            }
        }
    }

    fn has_stalled(&self) -> bool {
        let state = self.0.state.lock();
        state.idle_threads == 0 && state.last_turn.elapsed() >= STALL
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use firstlight_compute::budget::{self, Budget};
    use parking_lot::Mutex;

    use super::*;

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
