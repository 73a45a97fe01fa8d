//! Crash attribution: identifies the query that is about to bring its node down.
//!
//! A thread that has faulted, or is allocating far past the budget between two checks, cannot be unwound. But it can
//! raise an *alarm* and block, while the node's other threads record which query is at fault.
//!
//! Invariant: an alarm names only the query whose own task was running on that thread. Being on a node when it dies is
//! no evidence. Raising an alarm neither allocates nor locks, because it happens in a signal handler or the allocator.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

use firstlight_model::{Failure, JobId};

use super::{Account, Budget, Charges, Spender, heap, runaway, task};

/// The longest that a thread is held. If its alarm cannot be recorded by then, the node must still be allowed to die.
pub const HOLD_MAX: Duration = Duration::from_secs(5);

const POLL_PERIOD: Duration = Duration::from_millis(10);

/// The query that an account belongs to.
#[derive(Clone)]
pub struct Owner {
    /// The query's job. A statement that is only being planned has none.
    pub job: Option<JobId>,
    /// Who sent the statement.
    pub user: Arc<str>,
    /// The statement's text.
    pub text: Arc<str>,
}

/// Why an alarm was raised, in rising order of severity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The node is a quarter over its budget, and the query has more than half of that budget. The node may survive.
    Memory = 1,
    /// The query was failed for that, but its step has gone on allocating. The node is about to restart or die.
    Runaway = 2,
    /// The thread overflowed its stack, aborted or made a bad access. The node is about to die.
    Fault = 3,
}

/// An alarm that has yet to be recorded. Dropping it releases the threads that raised it.
pub struct Alarm {
    /// The query that raised the alarm.
    pub owner: Owner,
    /// Why it was raised.
    pub cause: Cause,
    charges: Arc<Charges>,
}

/// An account's alarms. Each number is the most severe [`Cause`] to have reached that step, or zero.
#[derive(Default)]
pub(super) struct Alarms {
    pub(super) owner: OnceLock<Owner>,
    raised: AtomicU8,
    taken: AtomicU8,
    released: AtomicU8,
}

impl Account {
    /// Names the account's owner. An account that has none raises no alarms.
    pub fn owned_by(self, owner: Owner) -> Account {
        self.charges.alarms.owner.get_or_init(|| owner);
        self
    }
}

impl Budget {
    /// The alarms that have been raised since the last call.
    pub fn take_alarms(&self) -> Vec<Alarm> {
        let take = |charges: Arc<Charges>| {
            let Alarms { owner, raised, taken, .. } = &charges.alarms;
            let (owner, raised) = (owner.get()?, raised.load(Relaxed));
            let cause = [Cause::Memory, Cause::Runaway, Cause::Fault].into_iter().find(|&it| it as u8 == raised)?;
            let owner = (taken.fetch_max(raised, Relaxed) < raised).then(|| owner.clone())?;
            Some(Alarm { owner, cause, charges })
        };
        self.0.accounts.lock().iter().filter_map(Weak::upgrade).filter_map(take).collect()
    }
}

impl Alarm {
    /// Makes each of the query's tasks on this node fail at its next check.
    pub fn fail_tasks(&self, failure: Failure) {
        self.charges.failure.get_or_init(|| failure);
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.charges.alarms.released.fetch_max(self.cause as u8, Relaxed);
    }
}

impl Alarms {
    pub(super) fn owner(&self) -> Option<Owner> {
        self.owner.get().cloned()
    }

    /// Raises an alarm, and blocks until it is recorded. This polls, since a signal handler cannot wait on a lock.
    fn raise_and_hold(&self, cause: Cause) {
        if self.owner.get().is_none() {
            return;
        }
        self.raised.fetch_max(cause as u8, Relaxed);
        let began = Instant::now();
        while self.released.load(Relaxed) < cause as u8 && began.elapsed() < HOLD_MAX {
            sleep(POLL_PERIOD);
        }
        // After a timeout, do not block again for the same cause.
        self.released.fetch_max(cause as u8, Relaxed);
    }
}

/// Raises an alarm from a signal handler, on the thread that faulted. It returns once the fault is recorded, or at once
/// outside a task.
pub fn on_fault() {
    task::with_account(|account| account.charges.alarms.raise_and_hold(Cause::Fault));
}

/// Raises an alarm if memory is far over budget. The allocator calls it each time that this thread's count has grown.
pub(super) fn on_growth() {
    task::with_account(|Account { budget, charges, .. }| {
        let limit_bytes = budget.0.limit_bytes;
        if heap::process_bytes() > limit_bytes / 4 * 5 && charges.bytes() > limit_bytes / 2 {
            // Only a query's own account ends its job. The next check of any other fails a task, a window or an early answer.
            let spares_job = charges.spender != Spender::Query;
            if !spares_job {
                charges.alarms.raise_and_hold(Cause::Memory);
            }
            // The query has been failed by now. If its step goes on regardless, the kernel is about to kill the node.
            if heap::process_bytes() > limit_bytes / 4 * 7 && (spares_job || charges.failure.get().is_some()) {
                charges.alarms.raise_and_hold(Cause::Runaway);
                runaway::hold_until_restart();
            }
        }
    });
}
