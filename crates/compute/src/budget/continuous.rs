//! The memory of continuous jobs, which a shortage may delay but must not end.
//!
//! A continuous job's own account holds only its loaded program, and never fails. Each of its tasks runs under a new
//! account, so a failure lasts no longer than the task, and the task is tried again.
//!
//! Invariant: such a failure is permanent only if one window, or the loading of the job, is too large by itself.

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

    fn sibling(&self, spender: Spender) -> Account {
        let account = self.budget.open(Charges { spender, ..Charges::default() });
        self.charges.alarms.owner().into_iter().fold(account, Account::owned_by)
    }
}

/// Runs `work`, which computes on one window's data, under an account of its own. If that runs out of memory, the
/// calling task goes on.
pub fn for_one_window<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    match task::current() {
        Some((account, pause)) => account.sibling(Spender::Step).run(pause, work),
        None => work(),
    }
}

/// The failure of `largest`, which is one of the `accounts` on a node that is out of memory.
pub(super) fn failure_of(largest: &Arc<Charges>, accounts: &[Weak<Charges>], limit_bytes: u64, why: String) -> Failure {
    let job_of = |account: &Charges| account.alarms.owner().and_then(|owner| owner.job);
    let is_own = |account: &Arc<Charges>| {
        Arc::ptr_eq(account, largest)
            || (account.spender == Spender::ContinuousJob && job_of(account) == job_of(largest))
    };
    let live = accounts.iter().filter_map(Weak::upgrade).filter(|account| account.failure.get().is_none());
    let others = Vec::from_iter(live.filter(|account| !is_own(account)));
    // A job that will end may hold much that is charged to no account, such as runs that are not yet spilled.
    let has_rival = others.iter().any(|account| account.spender == Spender::Query)
        || others.iter().map(|account| account.bytes()).sum::<u64>() > limit_bytes / 4;
    let is_permanent = match largest.spender {
        Spender::Query => true,
        Spender::Step => !has_rival || largest.bytes() > limit_bytes / 4 * 3,
        Spender::Task | Spender::ContinuousJob => false,
    };
    if is_permanent { Failure::Permanent(why) } else { Failure::Transient(why) }
}
