//! Per-query memory accounting and cooperative preemption, so that one query cannot take a node's memory or its
//! threads.
//!
//! Runs are budgeted by the [`RunStore`](crate::runs::RunStore), which spills them. This module covers all the rest:
//! the *working memory* that operators allocate while they run, most of it inside DataFusion and Arrow.
//!
//! A query has an [`Account`] on each node, and its code runs as [tasks](Account::run) of that account. The
//! [allocator](Counting) tells what each task holds. Operators call [`check`] between small steps, and [`reserve`]
//! before a step whose output may be far larger than its input. At those points a task yields its thread, learns of a
//! cancel, and is held to one rule:
//!
//! **If the heap and the reservations together pass the node's budget, and queries' working memory is more than a
//! quarter of that budget, the query with the most of it fails.**
//!
//! So a query may use whatever the node has free, and none is blamed for a heap that something else has filled. Nor
//! does one fail if spilling runs, whoever's they are, makes the room, or if it can [wait](contention) for others.
//! [Early answers](early_answer) and the tasks of [continuous] jobs are stopped before it, since that ends no job.

mod alarm;
mod contention;
mod continuous;
mod cpu_limit;
mod early_answer;
mod heap;
mod helpers;
mod meter;
pub mod runaway;
mod task;
#[cfg(test)]
mod tests;
mod waiting;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytesize::ByteSize;
use firstlight_model::Failure;
use parking_lot::Mutex;

use self::alarm::Alarms;
pub use self::alarm::{Alarm, Cause, HOLD_MAX, Owner, on_fault};
pub use self::contention::Seniority;
use self::contention::{Contention, Standing};
use self::continuous::Spender;
pub use self::continuous::for_one_window;
pub use self::cpu_limit::{thread_time, within, within_time_and_memory};
pub use self::early_answer::for_early_answer;
pub(crate) use self::heap::disown;
pub use self::heap::{Counting, process_bytes as heap_bytes};
use self::helpers::Helpers;
pub use self::helpers::{Help, in_parallel};
pub use self::meter::{Meter, Obstacle, PhaseMeter};
pub use self::task::{
    Pause, check, check_or_unwind, handed_over, node_limit_bytes, reserve, reserve_if_large, suspended,
};
pub use self::waiting::{block_on, block_on_uncharged, check_while_waiting, is_waiting};

/// The smallest budget. A node with less could not keep to it anyway, and should still run ordinary queries.
const LEAST_LIMIT: ByteSize = ByteSize::mib(128);

/// A node's memory, as all its queries share it. Clones are the same budget.
#[derive(Clone)]
pub struct Budget(Arc<Shared>);

struct Shared {
    limit_bytes: u64,
    /// The sum of the accounts' reservations. It only lets most checks skip the lock; no query is failed on its value.
    reserved_bytes: AtomicU64,
    accounts: Mutex<Vec<Weak<Charges>>>,
    spill: OnceLock<Spill>,
}

/// Frees this many bytes of the heap by spilling runs and evicting caches, if they hold so much.
type Spill = Box<dyn Fn(u64) + Send + Sync>;

/// One query's working memory on one node. Clones are the same account.
#[derive(Clone)]
pub struct Account {
    budget: Budget,
    charges: Arc<Charges>,
    meter: Option<PhaseMeter>,
}

#[derive(Default)]
struct Charges {
    /// The bytes that the query's tasks and its loaded program hold.
    held_bytes: AtomicU64,
    /// The bytes that its tasks are about to allocate.
    reserved_bytes: AtomicU64,
    /// What is held for a window outside its account.
    input_bytes: AtomicU64,
    /// Once this is set, every task of the account fails with it.
    failure: OnceLock<Failure>,
    alarms: Alarms,
    contention: Contention,
    spender: Spender,
    helpers: OnceLock<Helpers>,
}

impl Charges {
    fn bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed) + self.reserved_bytes.load(Relaxed)
    }
}

impl Budget {
    /// The budget of a node that has `memory_bytes` in all.
    pub fn new(memory_bytes: u64) -> Budget {
        let limit_bytes = memory_bytes.max(LEAST_LIMIT.as_u64());
        let (reserved_bytes, accounts, spill) = Default::default();
        Budget(Arc::new(Shared { limit_bytes, reserved_bytes, accounts, spill }))
    }

    /// Has the budget call `spill` with the bytes that it lacks, before it fails a query.
    pub fn spill_with(&self, spill: impl Fn(u64) + Send + Sync + 'static) {
        self.0.spill.get_or_init(|| Box::new(spill));
    }

    /// The whole budget.
    pub fn limit_bytes(&self) -> u64 {
        self.0.limit_bytes
    }

    /// Opens an account, which lasts as long as any clone of it.
    pub fn account(&self) -> Account {
        self.open(Charges::default())
    }

    fn open(&self, charges: Charges) -> Account {
        let charges = Arc::new(charges);
        let mut accounts = self.0.accounts.lock();
        accounts.retain(|account| account.strong_count() > 0);
        accounts.push(Arc::downgrade(&charges));
        Account { budget: self.clone(), charges, meter: None }
    }

    /// Whether more work could start beside what is under way, and not bring the node to its limit.
    pub fn has_room(&self) -> bool {
        heap::process_bytes() < self.0.limit_bytes / 8 * 7
    }

    /// Fails the query with the most working memory, if the rule in the module's documentation calls for that.
    /// Returns a failure only if the `caller`'s task is to give way instead.
    fn enforce(&self, caller: &Arc<Charges>) -> Option<Failure> {
        if heap::process_bytes() + self.0.reserved_bytes.load(Relaxed) <= self.0.limit_bytes {
            return None;
        }
        self.relieve_shortage(caller).or_else(|| {
            let standing = Standing::of(caller, &self.0.accounts.lock(), self.0.limit_bytes);
            standing.must_wait_for_failed_queries(heap::process_bytes()).then(|| standing.give_way())
        })
    }

    fn relieve_shortage(&self, caller: &Arc<Charges>) -> Option<Failure> {
        let Shared { limit_bytes, accounts, spill, .. } = &*self.0;
        if let Some(spill) = spill.get() {
            // Spilling waits for the disk, so the lock is not held meanwhile.
            let (lacking_bytes, _) = self.shortage(&accounts.lock())?;
            spill(lacking_bytes);
        }
        // The lock is held throughout, so that two threads do not each fail a query for the same excess.
        let accounts = accounts.lock();
        let (lacking_bytes, live) = self.shortage(&accounts)?;
        let largest = live.iter().max_by_key(|account| account.bytes())?;
        let standing_of = |account| Standing::of(account, &accounts, *limit_bytes);
        let [of_caller, of_largest] = [caller, largest].map(standing_of);
        // The largest account of some kind, if that kind holds enough for its failure to spare the largest of all.
        let largest_of = |is_of_kind: fn(Spender) -> bool| {
            let kind = live.iter().filter(|account| is_of_kind(account.spender));
            let is_enough = kind.clone().map(|account| account.bytes()).sum::<u64>() >= limit_bytes / 16;
            kind.max_by_key(|account| account.bytes()).filter(|_| is_enough && of_largest.fits_alone())
        };
        let victim = match largest_of(|spender| spender == Spender::EarlyAnswer) {
            Some(early_answer) => early_answer,
            None if of_caller.can_wait() && !of_largest.is_hopeless() => return Some(of_caller.give_way()),
            // The largest gives way at its own check.
            None if of_largest.can_wait() => return Arc::ptr_eq(caller, largest).then(|| of_largest.give_way()),
            // So does any other task that can wait, which spares a job that only keeps much.
            None if !of_largest.is_hopeless() && live.iter().any(|it| standing_of(it).can_wait()) => return None,
            None => largest_of(|spender| spender != Spender::Query).unwrap_or(largest),
        };
        let (needed, limit) = (ByteSize(victim.bytes()), ByteSize(*limit_bytes));
        let why = format!(
            "This query ran out of memory: it needs at least {needed} at once on one node, more than is free of that \
             node's {limit}. Look for a join, a window or a function whose output is far larger than its input, and \
             filter or aggregate before it; or give the nodes more --memory"
        );
        _ = victim.failure.set(match victim.spender {
            Spender::Query | Spender::EarlyAnswer => Failure::Permanent(why),
            Spender::Task | Spender::ContinuousJob => Failure::Transient(why),
            Spender::Step => continuous::failure_of_step(victim, &accounts, (*limit_bytes, lacking_bytes), why)?,
        });
        None
    }

    /// If the rule calls for a failure: how many bytes the node lacks, and the accounts that may be failed.
    fn shortage(&self, accounts: &[Weak<Charges>]) -> Option<(u64, Vec<Arc<Charges>>)> {
        // Failing a continuous job would not free its program, which so counts as something else that fills the heap.
        let working = accounts.iter().filter_map(Weak::upgrade).filter(|it| it.spender != Spender::ContinuousJob);
        let (failed, live): (Vec<_>, Vec<_>) = working.partition(|account| account.failure.get().is_some());
        // What failed queries hold is about to be freed, and what they reserved will never be allocated. The heap is
        // read after their accounts, so that memory which they free meanwhile is not taken for someone else's.
        let failed_bytes: u64 = failed.iter().map(|account| account.held_bytes.load(Relaxed)).sum();
        let lasting_bytes = heap::process_bytes().saturating_sub(failed_bytes);
        let coming_bytes: u64 = live.iter().map(|account| account.reserved_bytes.load(Relaxed)).sum();
        let lacking_bytes = (lasting_bytes + coming_bytes).saturating_sub(self.0.limit_bytes);
        let working_bytes: u64 = live.iter().map(|account| account.bytes()).sum();
        (lacking_bytes > 0 && working_bytes > self.0.limit_bytes / 4).then_some((lacking_bytes, live))
    }
}
