//! Makes a query wait for memory that other queries hold, instead of failing.
//!
//! A large task that finds the node short *gives way*: it stops with an outage, which frees its memory, and is tried again
//! without limit. A task that loads a program gives way sooner, since what it loads stays until its job ends.
//!
//! Invariant: on one node, nobody waits in a circle. A query waits for older queries and for running tasks, but never for
//! what a younger query keeps, and programs are loaded in order of age. [`WAIT_MAX`] breaks a circle across nodes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use parking_lot::Mutex;

use super::{Account, Charges, Spender, heap};
use crate::error::Result;

/// A query that has been giving way for this long is judged as if it were alone.
const WAIT_MAX: Duration = Duration::from_secs(3600);

/// What one account knows of its contention with others.
#[derive(Default)]
pub(super) struct Contention {
    /// The part of the account's memory that lasts as long as the account.
    pub(super) kept_bytes: AtomicU64,
    pub(super) is_loading: AtomicBool,
    /// What its rivals held when its loading last gave way. It is `None` once that has succeeded.
    lost_to_bytes: Mutex<Option<u64>>,
    first_gave_way: Mutex<Option<Instant>>,
}

/// One query beside the others of its node.
pub(super) struct Standing<'a> {
    own: &'a Charges,
    limit_bytes: u64,
    /// The memory that the query may wait for.
    rivals_bytes: u64,
    all_bytes: u64,
    /// What other queries have yet to free, although they have failed.
    failed_bytes: u64,
    is_behind_a_waiter: bool,
}

impl<'a> Standing<'a> {
    /// `accounts` must be in order of age.
    pub(super) fn of(own: &'a Arc<Charges>, accounts: &[Weak<Charges>], limit_bytes: u64) -> Standing<'a> {
        let mut standing =
            Standing { own, limit_bytes, rivals_bytes: 0, all_bytes: 0, failed_bytes: 0, is_behind_a_waiter: false };
        let mut is_older = true;
        for other in accounts.iter().filter_map(Weak::upgrade).filter(|it| it.spender != Spender::ContinuousJob) {
            if Arc::ptr_eq(&other, own) {
                is_older = false;
            } else if other.failure.get().is_some() {
                standing.failed_bytes += other.held_bytes.load(Relaxed);
                continue;
            } else {
                standing.rivals_bytes += if is_older { other.bytes() } else { task_bytes(&other) };
                standing.is_behind_a_waiter |= is_older && other.contention.lost_to_bytes.lock().is_some();
            }
            standing.all_bytes += other.bytes();
        }
        standing
    }

    /// Whether what the query has asked for so far would fit an empty node.
    pub(super) fn fits_alone(&self) -> bool {
        self.own.bytes() <= self.limit_bytes
    }

    /// Whether the query could probably never fit, so that nobody should give way for it.
    pub(super) fn is_hopeless(&self) -> bool {
        self.own.bytes() > self.limit_bytes / 4 * 3
    }

    /// Whether a shortage is as much the others' doing, and this query's tasks could end it by giving way.
    pub(super) fn can_wait(&self) -> bool {
        self.rivals_bytes >= self.limit_bytes / 8 && self.has_much_to_free()
    }

    /// Whether this query would grow into memory that a failed one still holds. A failed task frees nothing until it
    /// next gets a thread, and by then the others could have filled the budget a second time.
    pub(super) fn must_wait_for_failed_queries(&self, heap_bytes: u64) -> bool {
        heap_bytes + self.own.reserved_bytes.load(Relaxed) > self.limit_bytes
            && self.failed_bytes >= self.limit_bytes / 4
            && self.own.spender == Spender::Query
            && is_large(self.own, self.limit_bytes)
            && self.is_patient()
    }

    /// The failure of a task that gives way.
    pub(super) fn give_way(&self) -> Failure {
        let contention = &self.own.contention;
        contention.first_gave_way.lock().get_or_insert_with(Instant::now);
        if contention.is_loading.load(Relaxed) {
            *contention.lost_to_bytes.lock() = Some(self.rivals_bytes);
        }
        waiting()
    }

    fn has_much_to_free(&self) -> bool {
        self.own.spender == Spender::Query
            && is_large(self.own, self.limit_bytes)
            && self.fits_alone()
            && self.is_patient()
    }

    fn is_patient(&self) -> bool {
        self.own.contention.first_gave_way.lock().is_none_or(|since| since.elapsed() < WAIT_MAX)
    }
}

impl Account {
    /// Runs a task that loads a program, unless it has given way before and nothing has changed since.
    pub(super) fn loading<T>(&self, load: impl FnOnce() -> Result<T>) -> Result<T> {
        let contention = &self.charges.contention;
        let lost_to_bytes = *contention.lost_to_bytes.lock();
        if let Some(lost_to_bytes) = lost_to_bytes {
            let standing = self.standing();
            let is_as_crowded = standing.rivals_bytes >= (lost_to_bytes / 8 * 7).max(standing.limit_bytes / 8);
            if standing.is_patient() && (standing.is_behind_a_waiter || is_as_crowded) {
                return Err(waiting());
            }
        }
        contention.is_loading.store(true, Relaxed);
        let outcome = load();
        contention.is_loading.store(false, Relaxed);
        if !matches!(outcome, Err(Failure::Outage(_))) {
            *contention.lost_to_bytes.lock() = None;
        }
        outcome
    }

    /// Fails a large load that would leave running jobs too little, or that would overtake an older one.
    pub(super) fn admit_load(&self) -> Result<()> {
        if !self.charges.contention.is_loading.load(Relaxed) || !is_large(&self.charges, self.budget.0.limit_bytes) {
            return Ok(());
        }
        let standing = self.standing();
        let is_crowded = standing.can_wait() && standing.all_bytes > standing.limit_bytes / 8 * 5;
        if is_crowded || standing.is_behind_a_waiter && standing.has_much_to_free() {
            return Err(standing.give_way());
        }
        Ok(())
    }

    fn standing(&self) -> Standing<'_> {
        Standing::of(&self.charges, &self.budget.0.accounts.lock(), self.budget.0.limit_bytes)
    }
}

fn task_bytes(account: &Charges) -> u64 {
    account.bytes().saturating_sub(account.contention.kept_bytes.load(Relaxed))
}

/// Whether a query's tasks are worth stopping. A preempted task frees nothing until it next gets a thread, so once the heap
/// is well over the budget, smaller ones must not grow meanwhile.
fn is_large(account: &Charges, limit_bytes: u64) -> bool {
    let is_overfull = heap::process_bytes() > limit_bytes + limit_bytes / 32;
    task_bytes(account) >= limit_bytes / if is_overfull { 64 } else { 16 }
}

pub(super) fn waiting() -> Failure {
    Failure::Outage("the query waits for memory that other queries hold".to_owned())
}
