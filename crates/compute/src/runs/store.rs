//! The run store: a node's memory and disk for runs, and its policies for spilling and eviction.
//!
//! Invariant: a write succeeds only once held pages fit in memory and spills fit on disk, give or take the one page
//! that each thread is moving. The writer makes that room itself, from any job's runs, so it never waits on a job that
//! is idle. When memory is full, pages are spilled; when the disk is full, retained runs are evicted.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use firstlight_model::Failure;
use firstlight_model::profile::Tally;
use firstlight_storage::spill::{Extent, SpillFile, SpillFolder};
use parking_lot::Mutex;

use super::accounting::{DerivedLimits, Limits, Purpose, Usage, UsageCounters};
use super::page_table::PageTable;
use crate::error::Result;

/// A node's memory and disk for runs. Clones share them.
#[derive(Clone)]
pub struct RunStore(Arc<StoreState>);

struct StoreState {
    budget: DerivedLimits,
    counters: UsageCounters,
    folder: SpillFolder,
    /// The page table of every live run, oldest first.
    page_tables: Mutex<BTreeMap<u64, Weak<PageTable>>>,
    next_run_id: AtomicU64,
    /// The disk budget, or less if that is all that the disk was last found to hold.
    usable_disk_bytes: AtomicU64,
    /// The bytes ever written to runs. This is the logical clock by which a run's last use is timed.
    written_bytes: AtomicU64,
    spilled_bytes: AtomicU64,
    evicted_runs: AtomicU64,
}

impl RunStore {
    /// Opens a store that spills into `folder`, which nothing else may use. Spills left there by a dead process are
    /// deleted.
    pub fn new(folder: &Path, limits: Limits) -> Result<RunStore> {
        let folder = SpillFolder::open(folder).map_err(|error| {
            Failure::Transient(format!("cannot spill into {}: {error}; check that folder", folder.display()))
        })?;
        Ok(RunStore(Arc::new(StoreState {
            budget: DerivedLimits::of(limits),
            counters: UsageCounters::default(),
            folder,
            page_tables: Mutex::default(),
            next_run_id: AtomicU64::new(0),
            usable_disk_bytes: AtomicU64::new(limits.disk_bytes),
            written_bytes: AtomicU64::new(0),
            spilled_bytes: AtomicU64::new(0),
            evicted_runs: AtomicU64::new(0),
        })))
    }

    /// Whether maps may start more chunks. This is the backpressure on mapping, and it takes no lock.
    ///
    /// Parcels may fill a third of what reducers leave: merging them can take as much again, and the last third stays
    /// free for reducers and recomputation. Sending parcels always ends a pause, so paused maps must not hold them
    /// back.
    pub fn has_room_to_map(&self) -> bool {
        let left = self.capacity_bytes().saturating_sub(self.usage(Purpose::Reducing).total_bytes());
        self.usage(Purpose::Mapping).total_bytes() <= left / 3
    }

    /// The size of a page, unless the rows of a single hash are bigger.
    pub fn page_bytes(&self) -> u64 {
        self.0.budget.page_bytes
    }

    /// What is now held for one purpose.
    pub fn usage(&self, purpose: Purpose) -> Usage {
        self.0.counters.usage(purpose)
    }

    /// How much was ever written to spills.
    pub fn spilled_bytes(&self) -> u64 {
        self.0.spilled_bytes.load(Relaxed)
    }

    /// How many retained runs were ever evicted.
    pub fn evicted_runs(&self) -> u64 {
        self.0.evicted_runs.load(Relaxed)
    }

    /// A function that spills so many bytes, to make room for queries' working memory. It spills nothing if all the
    /// pages in memory would not be enough, and does not keep the store open.
    pub fn spiller(&self) -> impl Fn(u64) + Send + Sync + use<> {
        let store = Arc::downgrade(&self.0);
        move |bytes| {
            let Some(store) = store.upgrade().map(RunStore) else { return };
            let Some(left_bytes) = store.0.counters.total().memory_bytes.checked_sub(bytes) else { return };
            // If the disk has no room, the query fails for want of memory.
            _ = store.spill_down_to(left_bytes.saturating_sub(store.0.budget.spill_margin_bytes));
        }
    }

    pub(super) fn budget(&self) -> DerivedLimits {
        self.0.budget
    }

    pub(super) fn counters(&self) -> &UsageCounters {
        &self.0.counters
    }

    pub(super) fn clock(&self) -> u64 {
        self.0.written_bytes.load(Relaxed)
    }

    /// Whether pages take so little of their memory that encoding them would be a waste of time.
    pub(super) fn has_memory_to_spare(&self) -> bool {
        self.0.counters.total().memory_bytes <= self.0.budget.held_bytes / 2
    }

    /// How much more could be written if every retained run were evicted.
    pub(super) fn spare_bytes(&self) -> u64 {
        let needed = self.usage(Purpose::Mapping).total_bytes() + self.usage(Purpose::Reducing).total_bytes();
        self.capacity_bytes().saturating_sub(needed)
    }

    fn capacity_bytes(&self) -> u64 {
        self.0.budget.held_bytes.saturating_add(self.0.usable_disk_bytes.load(Relaxed))
    }

    /// Creates a new run's page table, and registers it so that it can be spilled.
    pub(super) fn register_run(&self) -> Arc<PageTable> {
        let id = self.0.next_run_id.fetch_add(1, Relaxed);
        let page_table = Arc::new(PageTable::new(self.clone(), id));
        self.0.page_tables.lock().insert(id, Arc::downgrade(&page_table));
        page_table
    }

    pub(super) fn unregister_run(&self, id: u64) {
        self.0.page_tables.lock().remove(&id);
    }

    pub(super) fn new_file(&self) -> SpillFile {
        self.0.folder.new_file()
    }

    /// Brings memory back within its budget, after `added_bytes` were charged to it.
    pub(super) fn make_room(&self, added_bytes: u64) -> Result<()> {
        self.0.written_bytes.fetch_add(added_bytes, Relaxed);
        self.spill_down_to(self.0.budget.held_bytes)
    }

    fn spill_down_to(&self, held_bytes: u64) -> Result<()> {
        let is_over = |bytes: u64| self.0.counters.total().memory_bytes > bytes;
        while is_over(held_bytes) {
            // With no victim, the excess is pages that other threads are already spilling.
            let Some(victim) = self.next_to_spill() else { break };
            // Spill a little more than is needed, to spare the next writers the search. A failure in that part is
            // ignored.
            while is_over(held_bytes - held_bytes / 32) {
                match victim.spill_a_page() {
                    Ok(true) => {}
                    Err(failure) if is_over(held_bytes) => return Err(failure),
                    Ok(false) | Err(_) => break,
                }
            }
        }
        Ok(())
    }

    /// Picks the run to spill from. Retained runs go first, since they are seldom read. Otherwise it is the largest,
    /// weighted by how many times memory has turned over since the run was last used.
    fn next_to_spill(&self) -> Option<Arc<PageTable>> {
        let (now, turnover_bytes) = (self.clock(), self.0.budget.held_bytes.max(1));
        let ranked = self.page_tables().into_iter().filter_map(|page_table| {
            let spill_candidate = page_table.spill_candidate();
            let coldness = 1 + now.saturating_sub(spill_candidate.last_used) / turnover_bytes;
            let rank = (
                spill_candidate.purpose == Purpose::Retained,
                spill_candidate.spillable_bytes.saturating_mul(coldness),
            );
            (spill_candidate.spillable_bytes > 0).then_some((rank, page_table))
        });
        ranked.max_by_key(|(rank, _)| *rank).map(|(_, page_table)| page_table)
    }

    /// Appends a record that is already charged to the disk, evicting retained runs if it does not fit.
    pub(super) fn write(&self, file: &SpillFile, record: &[u8]) -> Result<Extent> {
        let StoreState { budget, counters, usable_disk_bytes, .. } = &*self.0;
        while counters.total().disk_bytes > budget.disk_bytes {
            // Another thread may just have evicted the last retained run, so look again before failing.
            if !self.evict_a_retained_run() && counters.total().disk_bytes > budget.disk_bytes {
                return Err(self.no_room(&format!("its disk budget of {} bytes is used up", budget.disk_bytes)));
            }
        }
        loop {
            match file.append(record) {
                Ok(extent) => {
                    self.0.spilled_bytes.fetch_add(record.len() as u64, Relaxed);
                    Tally::add(|tally| tally.usage.spilled_bytes += record.len() as u64);
                    // The disk now holds more than when it was last found full, so that lower limit no longer applies.
                    if counters.total().disk_bytes > usable_disk_bytes.load(Relaxed) {
                        usable_disk_bytes.store(budget.disk_bytes, Relaxed);
                    }
                    return Ok(extent);
                }
                Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                    usable_disk_bytes.store(counters.total().disk_bytes.min(budget.disk_bytes), Relaxed);
                    if !self.evict_a_retained_run() {
                        return Err(self.no_room(&format!("the disk under {} is full", self.0.folder.path().display())));
                    }
                }
                Err(error) => {
                    let path = file.path().display();
                    return Err(Failure::Transient(format!("cannot write {path}: {error}; check that node's disk")));
                }
            }
        }
    }

    /// Evicts the oldest spilled retained run, which a checkpoint is the likeliest to cover. Returns whether there was
    /// one.
    pub(super) fn evict_a_retained_run(&self) -> bool {
        let evicted = self.page_tables().iter().any(|page_table| page_table.evict());
        self.0.evicted_runs.fetch_add(u64::from(evicted), Relaxed);
        evicted
    }

    /// The live runs' page tables. They are copied out because dropping the last reference to one takes this same lock.
    fn page_tables(&self) -> Vec<Arc<PageTable>> {
        self.0.page_tables.lock().values().filter_map(Weak::upgrade).collect()
    }

    fn no_room(&self, cause: &str) -> Failure {
        let [reducing, mapping] = [Purpose::Reducing, Purpose::Mapping].map(|it| self.usage(it).total_bytes());
        Failure::Transient(format!(
            "the state does not fit on a node: its memory is full and {cause}, with {reducing} bytes held for reducers \
             and {mapping} waiting to be sent; give the nodes more room with --disk, or add nodes"
        ))
    }
}
