//! The memory of continuous jobs, which a shortage may delay but must not end.
//!
//! A continuous job's own account holds only its loaded program, and never fails. Each of its tasks runs under a new
//! account, so a failure lasts no longer than the task, and the task is tried again.
//!
//! Invariant: such a failure is permanent only if one window, or the loading of the job, is larger than the node's
//! whole budget by itself. Nothing else that the node holds has a say in that.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use firstlight_model::Failure;

use super::{Account, Charges, task};
use crate::error::Result;

/// What an account pays for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Spender {
    /// A job that will end, or a statement that is being planned.
    #[default]
    Query,
    /// A continuous job's loaded program. No task runs under this account.
    ContinuousJob,
    /// A task of a continuous job that serves many windows, none of which is to blame for it.
    Task,
    /// The computation of one window, or the loading of a continuous job.
    Step,
    /// A task's work on an [early answer](super::early_answer) of a job that will end.
    EarlyAnswer,
}

impl Account {
    /// An account with this one's owner, for a continuous job.
    pub fn for_continuous_job(&self) -> Account {
        self.sibling(Spender::ContinuousJob)
    }

    /// The account under which a task of this one runs.
    pub(super) fn for_task(&self, spender: Spender) -> Account {
        if self.charges.spender == Spender::ContinuousJob { self.sibling(spender) } else { self.clone() }
    }

    pub(super) fn sibling(&self, spender: Spender) -> Account {
        let account =
            self.budget.open(Charges { spender, helpers: self.charges.helpers.clone(), ..Charges::default() });
        let account = Account { meter: self.meter.clone(), ..account };
        self.charges.alarms.owner().into_iter().fold(account, Account::owned_by)
    }
}

/// Runs `work`, which computes on one window's data, under an account of its own. If that runs out of memory, the
/// calling task goes on. `input_bytes` are already in memory for this window alone, and count towards its size.
pub fn for_one_window<T>(input_bytes: usize, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some((account, pause)) = task::current() else { return work() };
    let window = account.sibling(Spender::Step);
    window.charges.input_bytes.store(input_bytes as u64, Relaxed);
    window.run(pause, work)
}

/// What becomes of a `step`, which is one of the `accounts` of a node that lacks some bytes: it fails for good, fails to be
/// tried again, or goes on.
///
/// It goes on, over the budget, while the rest of the heap is small. A node is never quite empty, so otherwise a window of
/// nearly the whole budget would wait for ever, and so would one that has yet to grow past it.
pub(super) fn failure_of_step(
    step: &Arc<Charges>,
    accounts: &[Weak<Charges>],
    (limit_bytes, lacking_bytes): (u64, u64),
    why: String,
) -> Option<Failure> {
    let job_of = |account: &Charges| account.alarms.owner().and_then(|owner| owner.job);
    let (same_job, others): (Vec<_>, Vec<_>) =
        accounts.iter().filter_map(Weak::upgrade).partition(|account| job_of(account) == job_of(step));
    let program = same_job.iter().filter(|account| account.spender == Spender::ContinuousJob);
    let own_bytes = step.bytes() + step.input_bytes.load(Relaxed) + program.map(|it| it.bytes()).max().unwrap_or(0);
    if own_bytes > limit_bytes {
        return Some(Failure::Permanent(why));
    }
    // A job that will end may hold much that is charged to no account. With no such job, most of the rest is caches.
    let may_waiting_help = others.iter().any(|account| account.spender == Spender::Query)
        || others.iter().map(|account| account.bytes()).sum::<u64>() > limit_bytes / 8;
    // Other continuous jobs never give up their programs. A load makes no allowance for them, since it would stay too.
    let is_window = !same_job.iter().any(|account| account.contention.is_loading());
    let lasting = others.iter().filter(|account| is_window && account.spender == Spender::ContinuousJob);
    let passing_bytes_max = limit_bytes / if may_waiting_help { 5 } else { 2 };
    let rest_bytes_max = (passing_bytes_max + lasting.map(|it| it.bytes()).sum::<u64>()).min(limit_bytes / 2);
    (limit_bytes + lacking_bytes - own_bytes > rest_bytes_max)
        .then(|| Failure::Transient("a window waits for memory that other work holds".to_owned()))
}
