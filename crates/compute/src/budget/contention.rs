//! Makes a query wait for memory that other queries hold, instead of failing.
//!
//! A large task that finds the node short *gives way*: it stops with an outage, which frees its memory, and is tried again
//! without limit. A task that loads a program gives way sooner, since what it loads stays until its job ends.
//!
//! Invariant: nobody waits in a circle. All nodes agree on the order of jobs by age, and load programs in that order. A query
//! waits for older queries and for running tasks. If it needs what a younger job keeps, that job's program is unloaded.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use firstlight_model::{Failure, JobId};
use parking_lot::Mutex;

use super::{Account, Charges, Spender, heap};
use crate::error::Result;

/// A query that has been giving way for this long is judged as if it were alone.
const WAIT_MAX: Duration = Duration::from_secs(3600);

/// A job that has had others unloaded has this long to use the room before they may load again.
const HEAD_START: Duration = Duration::from_secs(30);

/// A job's place in the order of age: when it was submitted, in microseconds, and its id.
pub type Seniority = (i64, JobId);

/// What one account knows of its contention with others.
#[derive(Default)]
pub(super) struct Contention {
    /// The part of the account's memory that lasts as long as the account.
    pub(super) kept_bytes: AtomicU64,
    pub(super) is_loading: AtomicBool,
    /// What its rivals held when its loading last gave way. It is `None` once that has succeeded.
    lost_to_bytes: Mutex<Option<u64>>,
    first_gave_way: Mutex<Option<Instant>>,
    job: OnceLock<(Seniority, Unload)>,
    unloaded_others_at: Mutex<Option<Instant>>,
}

/// Has the node drop a job's program and its account. It is `None` once it has been called.
type Unload = Mutex<Option<Box<dyn FnOnce() + Send>>>;

impl Contention {
    /// A statement that has no job yet is the youngest of all.
    fn seniority(&self) -> Seniority {
        self.job.get().map_or((i64::MAX, JobId(u64::MAX)), |&(seniority, _)| seniority)
    }

    fn is_waiting(&self) -> bool {
        self.lost_to_bytes.lock().is_some()
            || self.unloaded_others_at.lock().is_some_and(|at| at.elapsed() < HEAD_START)
    }
}

/// One query beside the others of its node.
pub(super) struct Standing<'a> {
    own: &'a Charges,
    limit_bytes: u64,
    /// The memory that the query may wait for.
    rivals_bytes: u64,
    /// The youngest of the younger jobs that keep enough to be worth unloading.
    junior: Option<Arc<Charges>>,
    all_bytes: u64,
    /// What other queries have yet to free, although they have failed.
    failed_bytes: u64,
    is_behind_a_waiter: bool,
}

impl<'a> Standing<'a> {
    /// `accounts` must be in the order in which they were opened, which breaks ties of age.
    pub(super) fn of(own: &'a Arc<Charges>, accounts: &[Weak<Charges>], limit_bytes: u64) -> Standing<'a> {
        let mut standing = Standing {
            own,
            limit_bytes,
            rivals_bytes: 0,
            junior: None,
            all_bytes: 0,
            failed_bytes: 0,
            is_behind_a_waiter: false,
        };
        let mut was_opened_before = true;
        for other in accounts.iter().filter_map(Weak::upgrade).filter(|it| it.spender != Spender::ContinuousJob) {
            if Arc::ptr_eq(&other, own) {
                was_opened_before = false;
            } else if other.failure.get().is_some() {
                standing.failed_bytes += other.held_bytes.load(Relaxed);
                continue;
            } else {
                let (its, mine) = (other.contention.seniority(), own.contention.seniority());
                let is_older = its < mine || its == mine && was_opened_before;
                if !is_older
                    && other.contention.job.get().is_some()
                    && other.contention.kept_bytes.load(Relaxed) >= limit_bytes / 16
                    && standing.junior.as_ref().is_none_or(|junior| junior.contention.seniority() < its)
                {
                    standing.junior = Some(other.clone());
                }
                standing.rivals_bytes += if is_older { other.bytes() } else { task_bytes(&other) };
                standing.is_behind_a_waiter |= is_older && other.contention.is_waiting();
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
        (self.has_rivals() || self.junior.is_some()) && self.has_much_to_free()
    }

    fn has_rivals(&self) -> bool {
        self.rivals_bytes >= self.limit_bytes / 8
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
        if let Some(junior) = self.junior.as_ref().filter(|_| !self.has_rivals()) {
            *contention.unloaded_others_at.lock() = Some(Instant::now());
            if let Some(unload) = junior.contention.job.get().and_then(|(_, unload)| unload.lock().take()) {
                unload();
            }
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
    /// Makes this the account of a job that will end. If an older job needs what it keeps, `unload` is called, and must
    /// not block.
    pub fn of_job(self, seniority: Seniority, unload: impl FnOnce() + Send + 'static) -> Account {
        self.charges.contention.job.get_or_init(|| (seniority, Mutex::new(Some(Box::new(unload)))));
        self
    }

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
        let is_crowded = standing.has_rivals() && standing.all_bytes > standing.limit_bytes / 8 * 5;
        if (is_crowded || standing.is_behind_a_waiter) && standing.has_much_to_free() {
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
