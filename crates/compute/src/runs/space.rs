//! A node's room for runs, and who gives way when it is short.
//!
//! Invariant: a write succeeds only once held pages fit in memory and spills fit on disk, give or take the one page
//! that each thread is moving. The writer makes that room itself, from any job's runs, so it never waits on a job that
//! is idle. Memory gives way to disk, and on disk kept runs give way to the rest.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use firstlight_model::Failure;
use firstlight_storage::spill::{Extent, SpillFile, SpillFolder};
use parking_lot::Mutex;

use super::ledger::{Budget, Ledger, Limits, Purpose, Usage};
use super::residence::Residence;
use crate::Result;

/// A node's memory and disk for runs. Clones share them.
#[derive(Clone)]
pub struct RunStore(Arc<Shared>);

struct Shared {
    budget: Budget,
    ledger: Ledger,
    folder: SpillFolder,
    /// Every live run, oldest first.
    residents: Mutex<BTreeMap<u64, Weak<Residence>>>,
    next_resident: AtomicU64,
    /// The disk budget, or less if that is all that the disk was last found to hold.
    usable_disk_bytes: AtomicU64,
    /// All that was ever put into runs. It is the clock by which they grow cold.
    written_bytes: AtomicU64,
    spilled_bytes: AtomicU64,
    evicted_runs: AtomicU64,
}

impl RunStore {
    /// A space that spills into `folder`, which no other may use. Spills that a dead process left there are deleted.
    pub fn new(folder: &Path, limits: Limits) -> Result<RunStore> {
        let folder = SpillFolder::open(folder).map_err(|error| {
            Failure::Transient(format!("cannot spill into {}: {error}; check that folder", folder.display()))
        })?;
        Ok(RunStore(Arc::new(Shared {
            budget: Budget::of(limits),
            ledger: Ledger::default(),
            folder,
            residents: Mutex::default(),
            next_resident: AtomicU64::new(0),
            usable_disk_bytes: AtomicU64::new(limits.disk_bytes),
            written_bytes: AtomicU64::new(0),
            spilled_bytes: AtomicU64::new(0),
            evicted_runs: AtomicU64::new(0),
        })))
    }

    /// Whether maps may start more chunks. It takes no lock.
    ///
    /// Parcels may fill a third of what reducers leave: merging them can take as much again, and the last third stays
    /// free for reducers and reruns. Sending parcels always ends a pause, so paused maps must not hold them back.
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
        self.0.ledger.usage(purpose)
    }

    /// How much was ever written to spills.
    pub fn spilled_bytes(&self) -> u64 {
        self.0.spilled_bytes.load(Relaxed)
    }

    /// How many kept runs were ever evicted.
    pub fn evicted_runs(&self) -> u64 {
        self.0.evicted_runs.load(Relaxed)
    }

    pub(super) fn budget(&self) -> Budget {
        self.0.budget
    }

    pub(super) fn ledger(&self) -> &Ledger {
        &self.0.ledger
    }

    pub(super) fn clock(&self) -> u64 {
        self.0.written_bytes.load(Relaxed)
    }

    /// How much more could be written, if every kept run were evicted.
    pub(super) fn spare_bytes(&self) -> u64 {
        let needed = self.usage(Purpose::Mapping).total_bytes() + self.usage(Purpose::Reducing).total_bytes();
        self.capacity_bytes().saturating_sub(needed)
    }

    fn capacity_bytes(&self) -> u64 {
        self.0.budget.held_bytes.saturating_add(self.0.usable_disk_bytes.load(Relaxed))
    }

    /// Makes a home for a new run.
    pub(super) fn admit(&self) -> Arc<Residence> {
        let id = self.0.next_resident.fetch_add(1, Relaxed);
        let residence = Arc::new(Residence::new(self.clone(), id));
        self.0.residents.lock().insert(id, Arc::downgrade(&residence));
        residence
    }

    pub(super) fn forget(&self, id: u64) {
        self.0.residents.lock().remove(&id);
    }

    pub(super) fn new_file(&self) -> SpillFile {
        self.0.folder.new_file()
    }

    /// Brings memory back within its budget, after `added_bytes` were charged to it.
    pub(super) fn make_room(&self, added_bytes: u64) -> Result<()> {
        self.0.written_bytes.fetch_add(added_bytes, Relaxed);
        let held_bytes = self.0.budget.held_bytes;
        let is_over = |bytes: u64| self.0.ledger.total().memory_bytes > bytes;
        while is_over(held_bytes) {
            // With no victim, the excess is pages that other threads are already spilling.
            let Some(victim) = self.next_to_spill() else { break };
            // Going a little further than needed spares the next writers the search, but is not worth failing for.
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

    /// Kept runs go first, as they are seldom read. Then the largest, counting each once more for every time that
    /// memory has turned over since it was last used.
    fn next_to_spill(&self) -> Option<Arc<Residence>> {
        let (now, turnover_bytes) = (self.clock(), self.0.budget.held_bytes.max(1));
        let ranked = self.residents().into_iter().filter_map(|residence| {
            let standing = residence.standing();
            let coldness = 1 + now.saturating_sub(standing.last_used) / turnover_bytes;
            let rank = (standing.purpose == Purpose::Retained, standing.spillable_bytes.saturating_mul(coldness));
            (standing.spillable_bytes > 0).then_some((rank, residence))
        });
        ranked.max_by_key(|(rank, _)| *rank).map(|(_, residence)| residence)
    }

    /// Appends a record that is already charged to the disk, evicting kept runs if it does not fit.
    pub(super) fn write(&self, file: &SpillFile, record: &[u8]) -> Result<Extent> {
        let Shared { budget, ledger, usable_disk_bytes, .. } = &*self.0;
        while ledger.total().disk_bytes > budget.disk_bytes {
            // Another thread may have evicted the last kept run just now, hence the second look.
            if !self.evict_a_kept_run() && ledger.total().disk_bytes > budget.disk_bytes {
                return Err(self.no_room(&format!("its disk budget of {} bytes is used up", budget.disk_bytes)));
            }
        }
        loop {
            match file.append(record) {
                Ok(extent) => {
                    self.0.spilled_bytes.fetch_add(record.len() as u64, Relaxed);
                    if ledger.total().disk_bytes > usable_disk_bytes.load(Relaxed) {
                        usable_disk_bytes.store(budget.disk_bytes, Relaxed);
                    }
                    return Ok(extent);
                }
                Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                    usable_disk_bytes.store(ledger.total().disk_bytes.min(budget.disk_bytes), Relaxed);
                    if !self.evict_a_kept_run() {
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

    /// The oldest goes first: a checkpoint is the likeliest to cover it.
    pub(super) fn evict_a_kept_run(&self) -> bool {
        let evicted = self.residents().iter().any(|residence| residence.evict());
        self.0.evicted_runs.fetch_add(u64::from(evicted), Relaxed);
        evicted
    }

    /// A copy, because letting go of a run may take the lock on the list.
    fn residents(&self) -> Vec<Arc<Residence>> {
        self.0.residents.lock().values().filter_map(Weak::upgrade).collect()
    }

    fn no_room(&self, cause: &str) -> Failure {
        let [reducing, mapping] = [Purpose::Reducing, Purpose::Mapping].map(|it| self.usage(it).total_bytes());
        Failure::Transient(format!(
            "the state does not fit on a node: its memory is full and {cause}, with {reducing} bytes held for reducers \
             and {mapping} waiting to be sent; give the nodes more room with --disk, or add nodes"
        ))
    }
}
