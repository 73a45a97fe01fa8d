//! Where one run's pages are: each in memory, as it is or encoded, or in the run's spill file.
//!
//! Invariant: a page can be read at every moment until its run is evicted, since it leaves memory only once it is on
//! disk. The lock is never held during I/O, and every change is booked in the ledger before the lock is let go.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::spill::{Extent, SpillFile};
use parking_lot::Mutex;

use super::codec::{decode, encode};
use super::ledger::{Purpose, Usage};
use super::space::RunStore;
use crate::{HashRange, Page, Result};

pub(super) struct Residence {
    space: RunStore,
    id: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    slots: Vec<Slot>,
    /// The slots that are in memory, and that no thread is spilling.
    spillable: Vec<usize>,
    spillable_bytes: u64,
    file: Option<Arc<SpillFile>>,
    /// How many holders it has for each purpose.
    holders: [u32; 3],
    usage: Usage,
    last_used: u64,
    evicted: bool,
}

struct Slot {
    outline: Outline,
    place: Place,
    /// What it is charged while it is in memory.
    memory_bytes: u64,
}

/// What is known of a page without reading it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outline {
    pub hashes: HashRange,
    /// Its size once it is read.
    pub bytes: u64,
}

/// A page in memory.
#[derive(Clone)]
pub(super) enum Form {
    Plain(Page),
    Encoded(Bytes),
}

#[derive(Clone)]
enum Place {
    Memory(Form),
    Disk(Arc<SpillFile>, Extent),
    Evicted,
}

/// What decides whether a run is the next to be spilled.
pub(super) struct Standing {
    pub purpose: Purpose,
    pub spillable_bytes: u64,
    pub last_used: u64,
}

impl State {
    fn purpose(&self) -> Purpose {
        Purpose::ALL.into_iter().rfind(|&purpose| self.holders[purpose as usize] > 0).unwrap_or(Purpose::Retained)
    }

    fn offer_for_spilling(&mut self, slot: usize) {
        self.spillable.push(slot);
        self.spillable_bytes += self.slots[slot].memory_bytes;
    }
}

impl Residence {
    pub fn new(space: RunStore, id: u64) -> Residence {
        Residence { space, id, state: Mutex::default() }
    }

    pub fn space(&self) -> &RunStore {
        &self.space
    }

    pub fn add_holder(&self, purpose: Purpose) {
        self.change(|state| state.holders[purpose as usize] += 1);
    }

    pub fn remove_holder(&self, purpose: Purpose) {
        self.change(|state| state.holders[purpose as usize] -= 1);
    }

    pub fn standing(&self) -> Standing {
        let state = self.state.lock();
        Standing { purpose: state.purpose(), spillable_bytes: state.spillable_bytes, last_used: state.last_used }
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

    /// Adds a page, in memory, and says how much that takes. The caller then makes room for it.
    pub fn push(&self, page: Form, outline: Outline) -> Result<u64> {
        let memory_bytes = match &page {
            Form::Plain(_) => outline.bytes,
            Form::Encoded(record) => record.len() as u64,
        };
        self.change(|state| {
            if state.evicted {
                return Err(gone());
            }
            state.slots.push(Slot { outline, place: Place::Memory(page), memory_bytes });
            state.offer_for_spilling(state.slots.len() - 1);
            state.usage.memory_bytes += memory_bytes;
            state.last_used = self.space.clock();
            Ok(memory_bytes)
        })
    }

    /// The slots whose pages may have hashes in `range`.
    pub fn slots_meeting(&self, range: HashRange) -> Range<usize> {
        let slots = &self.state.lock().slots;
        slots.partition_point(|slot| slot.outline.hashes.end <= range.start)
            ..slots.partition_point(|slot| slot.outline.hashes.start < range.end)
    }

    pub fn outline(&self, slot: usize) -> Outline {
        self.state.lock().slots[slot].outline
    }

    pub fn page(&self, slot: usize) -> Result<Page> {
        let place = {
            let mut state = self.state.lock();
            state.last_used = self.space.clock();
            state.slots[slot].place.clone()
        };
        match place {
            Place::Memory(Form::Plain(page)) => Ok(page),
            Place::Memory(Form::Encoded(record)) => decode(record),
            Place::Disk(file, extent) => decode(file.read(extent).map_err(|error| {
                let path = file.path().display();
                Failure::Transient(format!("cannot read {path}: {error}; if this recurs, check that node's disk"))
            })?),
            Place::Evicted => Err(gone()),
        }
    }

    /// Moves one page to disk, and says whether there was one. After a failure, the page is still in memory.
    pub fn spill_a_page(&self) -> Result<bool> {
        let Some((slot, page, file)) = self.claim_a_page() else { return Ok(false) };
        let mut charged_bytes = 0;
        let record = match page {
            Form::Plain(page) => encode(&page),
            Form::Encoded(record) => Ok(record),
        };
        let written = record.and_then(|record| {
            charged_bytes = record.len() as u64;
            self.change(|state| state.usage.disk_bytes += if state.evicted { 0 } else { charged_bytes });
            self.space.write(&file, &record)
        });
        self.change(|state| match written {
            // Eviction has freed all that was charged, which is what the caller was after.
            _ if state.evicted => Ok(false),
            Ok(extent) => {
                state.slots[slot].place = Place::Disk(file, extent);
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

    /// Takes the last page that is in memory: a merge that is under way will want it latest.
    fn claim_a_page(&self) -> Option<(usize, Form, Arc<SpillFile>)> {
        let mut state = self.state.lock();
        let slot = state.spillable.pop()?;
        state.spillable_bytes -= state.slots[slot].memory_bytes;
        let Place::Memory(page) = state.slots[slot].place.clone() else { return None };
        let file = state.file.get_or_insert_with(|| Arc::new(self.space.new_file()));
        Some((slot, page, Arc::clone(file)))
    }

    /// Throws the pages away, if they take up disk and are only kept. Says whether it did.
    pub fn evict(&self) -> bool {
        let file = self.change(|state| {
            if state.purpose() != Purpose::Retained || state.usage.disk_bytes == 0 {
                return None;
            }
            state.slots.iter_mut().for_each(|slot| slot.place = Place::Evicted);
            state.spillable.clear();
            state.spillable_bytes = 0;
            state.usage = Usage::default();
            state.evicted = true;
            state.file.take()
        });
        file.is_some()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let before = (state.purpose(), state.usage);
        let outcome = change(&mut state);
        self.space.ledger().rebook(before, (state.purpose(), state.usage));
        outcome
    }
}

impl Drop for Residence {
    fn drop(&mut self) {
        self.change(|state| state.usage = Usage::default());
        self.space.forget(self.id);
    }
}

fn gone() -> Failure {
    Failure::Transient("a kept run is gone: it was evicted to make room on disk, so its chunks must be rerun".into())
}
