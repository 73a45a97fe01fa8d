//! The memory of early answers, which a job can do without.
//!
//! Invariant: a shortage in making an early answer costs only that answer. The work runs under an account of its own, and
//! such accounts are the first to fail.

use super::{Account, Spender, task};
use crate::error::Result;

impl Account {
    /// An account with this one's owner, for one task that makes only an early answer. A shortage fails it permanently.
    pub fn for_early_answer(&self) -> Account {
        self.sibling(Spender::EarlyAnswer)
    }
}

/// Runs the part of a task that makes an early answer. If that runs out of memory, this gives `None` and the task goes on.
pub fn for_early_answer<T>(work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    let Some((account, pause)) = task::current() else { return work().map(Some) };
    let account = account.for_early_answer();
    match account.run(pause, work) {
        Err(failure) if account.charges.failure.get() == Some(&failure) => Ok(None),
        outcome => outcome.map(Some),
    }
}
