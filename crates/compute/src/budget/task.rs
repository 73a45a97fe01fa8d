//! One call of a query's code on one thread, and the points at which it can be stopped.
//!
//! Invariant: once a check has failed, the task fails with that reason, whatever its code makes of the error. So code
//! that falls back on another way after an error can never turn a stop into a wrong answer.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use firstlight_model::Failure;

use super::{Account, Owner, Spender, heap, meter, runaway};
use crate::error::Result;

/// Charges are rounded down to this, so that most checks write nothing that other threads read.
const GRAIN_BYTES: u64 = 1 << 20;

/// The working memory that the node sets aside for each thread. Any step may copy all that a task holds, so what it
/// holds beyond this is reserved a second time.
const ORDINARY_BYTES: u64 = 32 << 20;

/// More than any machine has, and little enough that sums of it do not overflow.
const RESERVATION_MAX_BYTES: u64 = 1 << 50;

/// A yield point: it lets more urgent work run, and fails if this work has been cancelled.
pub type Pause = Arc<dyn Fn() -> Result<()> + Send + Sync>;

thread_local! {
    static CURRENT: RefCell<Option<RunningTask>> = const { RefCell::new(None) };
}

struct RunningTask {
    account: Account,
    pause: Pause,
    /// The thread's allocation count when the task began, adjusted for any other work that has used the thread since.
    baseline: isize,
    /// What the account is now charged for this task.
    held_bytes: u64,
    reserved_bytes: u64,
    /// The failure of the first check that failed.
    stopped: Option<Failure>,
}

/// The payload of [`check_or_unwind`].
struct Unwinding;

impl Account {
    /// Runs `work` on this thread, and charges this account for what it holds meanwhile. Each [`check`] calls `pause`.
    pub fn run<T>(&self, pause: Pause, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.for_task(Spender::Task).run_task(pause, work).map(|(value, _)| value)
    }

    /// Like [`run`](Self::run), but the account stays charged for what `work` leaves allocated. This is for a result
    /// that lives as long as the account, such as a program with its joins' hash tables.
    pub fn run_and_keep<T>(&self, pause: Pause, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (value, kept_bytes) = self.loading(|| self.for_task(Spender::Step).run_task(pause, work))?;
        self.keep(chargeable(kept_bytes));
        Ok(value)
    }

    pub(super) fn keep(&self, bytes: u64) {
        self.charges.held_bytes.fetch_add(bytes, Relaxed);
        self.charges.contention.kept_bytes.fetch_add(bytes, Relaxed);
    }

    /// Also returns what `work` left allocated, less what it freed.
    pub(super) fn run_task<T>(&self, pause: Pause, work: impl FnOnce() -> Result<T>) -> Result<(T, isize)> {
        if let Some(failure) = self.charges.failure.get() {
            return Err(failure.clone());
        }
        suspended(|| {
            let account = self.clone();
            runaway::work_for(self.charges.alarms.owner());
            let baseline = heap::thread_bytes();
            CURRENT.set(Some(RunningTask {
                account,
                pause,
                baseline,
                held_bytes: 0,
                reserved_bytes: 0,
                stopped: None,
            }));
            let outcome = catch_unwind(AssertUnwindSafe(|| match &self.meter {
                Some(meter) => meter.run(work),
                None => work(),
            }));
            let mut task = CURRENT.take().expect("nested tasks put the outer one back");
            match (task.stopped.take(), outcome) {
                (Some(failure), _) => Err(failure),
                (None, Ok(outcome)) => outcome.map(|value| (value, task.counted_bytes())).map_err(Failure::abridged),
                (None, Err(panic)) => resume_unwind(panic),
            }
        })
    }
}

fn chargeable(counted_bytes: isize) -> u64 {
    // What a task hands to another thread to free stays on its count, which could then grow without limit.
    (counted_bytes.max(0) as u64).min(heap::owned_bytes()) / GRAIN_BYTES * GRAIN_BYTES
}

impl RunningTask {
    fn counted_bytes(&self) -> isize {
        heap::thread_bytes().wrapping_sub(self.baseline)
    }

    fn allocated_bytes(&self) -> u64 {
        chargeable(self.counted_bytes())
    }

    fn set_charges(&mut self, held_bytes: u64, reserved_bytes: u64) {
        // The differences wrap, so that adding them to the shared counters also serves for a decrease.
        let held = held_bytes.wrapping_sub(self.held_bytes);
        let reserved = reserved_bytes.wrapping_sub(self.reserved_bytes);
        if (held, reserved) != (0, 0) {
            self.held_bytes = held_bytes;
            self.reserved_bytes = reserved_bytes;
            self.account.charges.reserved_bytes.fetch_add(reserved, Relaxed);
            let held_in_all = self.account.charges.held_bytes.fetch_add(held, Relaxed).wrapping_add(held);
            self.account.meter.iter().for_each(|meter| meter.on_memory(held_in_all));
            self.account.budget.0.reserved_bytes.fetch_add(reserved, Relaxed);
        }
    }

    fn reserve(&mut self, bytes: u64) -> Result<()> {
        let held_bytes = self.allocated_bytes();
        let asked_bytes = bytes.min(RESERVATION_MAX_BYTES) / GRAIN_BYTES * GRAIN_BYTES;
        self.set_charges(held_bytes, asked_bytes.max(held_bytes.saturating_sub(ORDINARY_BYTES)));
        let Account { budget, charges, .. } = &self.account;
        let gives_way = self.account.admit_load().err().or_else(|| budget.enforce(charges));
        let Some(failure) = charges.failure.get().cloned().or(gives_way) else { return Ok(()) };
        // The reservation will never be allocated, and must not make a second task give way.
        self.set_charges(held_bytes, 0);
        Err(failure)
    }
}

impl Drop for RunningTask {
    fn drop(&mut self) {
        self.set_charges(0, 0);
    }
}

/// Yields this thread if its time slice is over, and fails if its query is cancelled or out of memory. Call it every
/// few milliseconds, holding no lock that another task could block on. Outside a task it does nothing.
pub fn check() -> Result<()> {
    reserve(0)
}

/// A [`check`] that also fails unless the node has room for `bytes` more. They are reserved until the next check.
pub fn reserve(bytes: usize) -> Result<()> {
    let Some(mut task) = CURRENT.take() else { return Ok(()) };
    if task.stopped.is_none() {
        runaway::beat();
        // The pause may run other tasks on this thread, and their allocations must not be charged to this one.
        let before = heap::thread_bytes();
        let paused = meter::pausing(&*task.pause);
        task.baseline = task.baseline.wrapping_add(heap::thread_bytes().wrapping_sub(before));
        task.stopped = paused.and_then(|()| task.reserve(bytes as u64)).err();
    }
    let outcome = task.stopped.clone().map_or(Ok(()), Err);
    CURRENT.set(Some(task));
    outcome
}

/// A [`reserve`] for a step that is nearly always small, and is then no point at which to stop or yield.
pub fn reserve_if_large(bytes: usize) -> Result<()> {
    if bytes as u64 > ORDINARY_BYTES / 2 { reserve(bytes) } else { Ok(()) }
}

/// A [`check`] for callbacks that cannot return an error, such as a sort's comparison. It unwinds to the task's start.
pub fn check_or_unwind() {
    if check().is_err() {
        resume_unwind(Box::new(Unwinding));
    }
}

/// Runs `other` outside this thread's task, if there is one, so that its allocations are not charged to the task.
pub fn suspended<T>(other: impl FnOnce() -> T) -> T {
    struct Resume(Option<RunningTask>, isize, Option<Owner>);
    impl Drop for Resume {
        fn drop(&mut self) {
            if let Some(task) = &mut self.0 {
                task.baseline = task.baseline.wrapping_add(heap::thread_bytes().wrapping_sub(self.1));
            }
            CURRENT.set(self.0.take());
            runaway::work_for(self.2.take());
        }
    }
    let _resume = Resume(CURRENT.take(), heap::thread_bytes(), runaway::work_for(None));
    other()
}

/// Makes the outcome of a helper's task this task's own: its memory, or the reason for which it was stopped.
pub(super) fn adopt<T>(outcome: Result<(T, isize)>) -> Result<T> {
    CURRENT.with_borrow_mut(|task| match (task, &outcome) {
        (Some(task), Ok((_, bytes))) => task.baseline = task.baseline.wrapping_sub(*bytes),
        (Some(task), Err(failure)) => _ = task.stopped.get_or_insert_with(|| failure.clone()),
        (None, _) => {}
    });
    outcome.map(|(value, _)| value)
}

/// The whole budget of the node on which this thread's task runs. `None` outside a task.
pub fn node_limit_bytes() -> Option<u64> {
    current().map(|(account, _)| account.budget.0.limit_bytes)
}

/// The account and the pause of this thread's task.
pub(super) fn current() -> Option<(Account, Pause)> {
    CURRENT.with_borrow(|task| task.as_ref().map(|task| (task.account.clone(), task.pause.clone())))
}

/// Calls `look` with the account of this thread's task, charged up to this moment. The allocator and signal handlers
/// call this in the middle of any code, so it does nothing if the task is already borrowed.
pub(super) fn with_account(look: impl FnOnce(&Account)) {
    _ = CURRENT.try_with(|current| {
        if let Ok(mut current) = current.try_borrow_mut()
            && let Some(task) = &mut *current
        {
            // What the task has allocated since its last check comes out of what it reserved then.
            let held_bytes = task.allocated_bytes().max(task.held_bytes);
            task.set_charges(held_bytes, task.reserved_bytes.saturating_sub(held_bytes - task.held_bytes));
            look(&task.account);
        }
    });
}

/// Wraps `work` for another thread, so that its memory and its faults are charged to this thread's query.
pub fn handed_over<T>(work: impl FnOnce() -> Result<T>) -> impl FnOnce() -> Result<T> {
    let account = current().map(|(account, _)| account);
    move || match account {
        Some(account) => account.run(Arc::new(|| Ok(())), work),
        None => work(),
    }
}
