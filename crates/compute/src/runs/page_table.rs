//! A run's page table: for each page, whether it is in memory (plain or encoded) or in the run's spill file.
//!
//! Invariant: a page can be read at every moment until its run is evicted, since it leaves memory only once it is on
//! disk. The lock is never held during I/O, and every change is charged to the store before the lock is released.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::spill::{Extent, SpillFile};
use parking_lot::Mutex;

use super::accounting::{Purpose, Usage};
use super::codec::{decode, encode};
use super::store::RunStore;
use crate::error::Result;
use crate::page::{HashRange, Page};

/// The locations of one run's pages. All the holders of the run share it.
pub(super) struct PageTable {
    run_store: RunStore,
    id: u64,
    state: Mutex<PageTableState>,
}

#[derive(Default)]
struct PageTableState {
    slots: Vec<Slot>,
    /// The slots that are in memory, and that no thread is spilling.
    spillable: Vec<usize>,
    spillable_bytes: u64,
    file: Option<Arc<SpillFile>>,
    /// How many holders the run has, indexed by [`Purpose`].
    holders: [u32; 3],
    usage: Usage,
    /// The store's clock when the run was last read or written.
    last_used: u64,
    evicted: bool,
}

struct Slot {
    metadata: PageMetadata,
    location: Location,
    /// The page's charge while it is in memory.
    memory_bytes: u64,
}

/// What is known of a page without reading it.
#[derive(Clone, Copy, Debug)]
pub(super) struct PageMetadata {
    pub hashes: HashRange,
    /// The page's size in memory once it is decoded.
    pub bytes: u64,
}

/// A page in memory.
#[derive(Clone)]
pub(super) enum MemoryPage {
    Plain(Page),
    Encoded(Bytes),
}

#[derive(Clone)]
enum Location {
    Memory(MemoryPage),
    Disk(Arc<SpillFile>, Extent),
    Evicted,
}

/// What the store compares to pick the next run to spill.
pub(super) struct SpillCandidate {
    pub purpose: Purpose,
    pub spillable_bytes: u64,
    pub last_used: u64,
}

impl PageTableState {
    fn purpose(&self) -> Purpose {
        Purpose::ALL.into_iter().rfind(|&purpose| self.holders[purpose as usize] > 0).unwrap_or(Purpose::Retained)
    }

    fn offer_for_spilling(&mut self, slot: usize) {
        self.spillable.push(slot);
        self.spillable_bytes += self.slots[slot].memory_bytes;
    }
}

impl PageTable {
    pub fn new(run_store: RunStore, id: u64) -> PageTable {
        PageTable { run_store, id, state: Mutex::default() }
    }

    pub fn run_store(&self) -> &RunStore {
        &self.run_store
    }

    pub fn add_holder(&self, purpose: Purpose) {
        self.update(|state| state.holders[purpose as usize] += 1);
    }

    pub fn remove_holder(&self, purpose: Purpose) {
        self.update(|state| state.holders[purpose as usize] -= 1);
    }

    pub fn spill_candidate(&self) -> SpillCandidate {
        let state = self.state.lock();
        SpillCandidate { purpose: state.purpose(), spillable_bytes: state.spillable_bytes, last_used: state.last_used }
    }

    pub fn usage(&self) -> Usage {
        self.state.lock().usage
    }

    pub fn is_evicted(&self) -> bool {
        self.state.lock().evicted
    }

    pub fn is_spilled(&self) -> bool {
        self.state.lock().usage.disk_bytes > 0
    }

    /// Adds a page in memory, and charges `memory_bytes` for it. The caller must then make room for them.
    pub fn push(&self, page: MemoryPage, metadata: PageMetadata, memory_bytes: u64) -> Result<()> {
        self.update(|state| {
            if state.evicted {
                return Err(evicted_error());
            }
            state.slots.push(Slot { metadata, location: Location::Memory(page), memory_bytes });
            state.offer_for_spilling(state.slots.len() - 1);
            state.usage.memory_bytes += memory_bytes;
            state.last_used = self.run_store.clock();
            Ok(())
        })
    }

    /// The slots whose pages may have hashes in `range`.
    pub fn slots_overlapping(&self, range: HashRange) -> Range<usize> {
        let slots = &self.state.lock().slots;
        slots.partition_point(|slot| slot.metadata.hashes.end <= range.start)
            ..slots.partition_point(|slot| slot.metadata.hashes.start < range.end)
    }

    pub fn metadata(&self, slot: usize) -> PageMetadata {
        self.state.lock().slots[slot].metadata
    }

    pub fn page(&self, slot: usize) -> Result<Page> {
        let location = {
            let mut state = self.state.lock();
            state.last_used = self.run_store.clock();
            state.slots[slot].location.clone()
        };
        match location {
            Location::Memory(MemoryPage::Plain(page)) => Ok(page),
            Location::Memory(MemoryPage::Encoded(record)) => decode(record),
            Location::Disk(file, extent) => decode(file.read(extent).map_err(|error| {
                let path = file.path().display();
                Failure::Transient(format!("cannot read {path}: {error}; if this recurs, check that node's disk"))
            })?),
            Location::Evicted => Err(evicted_error()),
        }
    }

    /// Moves one page to disk, and returns whether there was one. After a failure, the page is still in memory.
    pub fn spill_a_page(&self) -> Result<bool> {
        let Some((slot, page, file)) = self.claim_a_page() else { return Ok(false) };
        let mut charged_bytes = 0;
        let record = match page {
            MemoryPage::Plain(page) => encode(&page),
            MemoryPage::Encoded(record) => Ok(record),
        };
        let written = record.and_then(|record| {
            // Charge the disk before writing, so that concurrent spills cannot together exceed its limit.
            charged_bytes = record.len() as u64;
            self.update(|state| state.usage.disk_bytes += if state.evicted { 0 } else { charged_bytes });
            self.run_store.write(&file, &record)
        });
        self.update(|state| match written {
            // Eviction has freed all that was charged, which is what the caller was after.
            _ if state.evicted => Ok(false),
            Ok(extent) => {
                state.slots[slot].location = Location::Disk(file, extent);
                state.usage.memory_bytes -= state.slots[slot].memory_bytes;
                Ok(true)
            }
            Err(failure) => {
                state.offer_for_spilling(slot);
                state.usage.disk_bytes -= charged_bytes;
                Err(failure)
            }
        })
    }

    /// Claims the last page in memory for spilling, since a merge that is under way will need that one last. Where
    /// pages share an allocation, it is also the first of them that is charged for it.
    fn claim_a_page(&self) -> Option<(usize, MemoryPage, Arc<SpillFile>)> {
        let mut state = self.state.lock();
        let slot = state.spillable.pop()?;
        state.spillable_bytes -= state.slots[slot].memory_bytes;
        let Location::Memory(page) = state.slots[slot].location.clone() else { return None };
        let file = state.file.get_or_insert_with(|| Arc::new(self.run_store.new_file()));
        Some((slot, page, Arc::clone(file)))
    }

    /// Discards the pages if the run is only retained and takes up disk. Returns whether it did.
    pub fn evict(&self) -> bool {
        let file = self.update(|state| {
            if state.purpose() != Purpose::Retained || state.usage.disk_bytes == 0 {
                return None;
            }
            state.slots.iter_mut().for_each(|slot| slot.location = Location::Evicted);
            state.spillable.clear();
            state.spillable_bytes = 0;
            state.usage = Usage::default();
            state.evicted = true;
            state.file.take()
        });
        // The file is dropped, and so deleted, here, after the lock has been released.
        file.is_some()
    }

    /// Changes the state and, under the same lock, the store's usage counters.
    fn update<T>(&self, update: impl FnOnce(&mut PageTableState) -> T) -> T {
        let mut state = self.state.lock();
        let before = (state.purpose(), state.usage);
        let outcome = update(&mut state);
        self.run_store.counters().replace_charge(before, (state.purpose(), state.usage));
        outcome
    }
}

impl Drop for PageTable {
    fn drop(&mut self) {
        self.update(|state| state.usage = Usage::default());
        self.run_store.unregister_run(self.id);
    }
}

fn evicted_error() -> Failure {
    Failure::Transient(
        "a retained run is gone: it was evicted to make room on disk, so its chunks must be recomputed".into(),
    )
}
