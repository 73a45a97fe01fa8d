//! A cache of decoded columns that a node's jobs share, so that a block which many of them need is decoded once.
//!
//! Invariant: an entry holds exactly what [`BlockBatches`](super::BlockBatches) would decode, or a mask or key bytes of
//! a sample. Only a successful read inserts one, and `caches.rs` says what its key covers. A read still checks that its
//! file is unchanged, even on a hit.
//!
//! The admission policy is to cache a column on its *second* miss. Caching costs page faults for fresh memory, which a
//! single scan would never earn back. While several jobs run, the first miss is enough: they mostly ask about the same
//! recent days. `journal/41-fresh-memory.md` has the other thresholds that were tried.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use arrow::array::ArrayRef;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::BlockName;

/// The approximate overhead of an entry, without its arrays.
const ENTRY_BYTES: u64 = 256;
const USUAL_COLUMN_BYTES: u64 = 1 << 18;

/// With this many jobs, a column that one of them decodes is likely to be wanted by another.
const SHARING_JOBS_MIN: usize = 8;

/// The capacity changes in this many steps, so that most calls to resize the cache do nothing.
const STEPS: u64 = 16;

/// A block, and a digest of which column is meant and of how it is decoded.
pub(super) type ColumnKey = (BlockName, u128);

/// A bounded cache of decoded Parquet columns. Nothing in it depends on a query.
pub struct DecodedColumns {
    /// A `None` is a ghost entry: it records a first miss.
    columns: Cache<ColumnKey, Option<ArrayRef>, Size>,
    capacity_bytes: u64,
    /// How far below `capacity_bytes` the cache is currently limited.
    released_bytes: AtomicU64,
    is_shared: AtomicBool,
    hits: AtomicU64,
    misses: AtomicU64,
}

/// The outcome of a lookup.
pub(super) enum Lookup {
    Hit(ArrayRef),
    /// The column is likely to be wanted again, so the caller should insert it once it is decoded.
    Admitted,
    NotAdmitted,
}

impl DecodedColumns {
    /// An empty cache of this size.
    pub fn new(capacity_bytes: u64) -> DecodedColumns {
        let columns = Cache::with_weighter((capacity_bytes / USUAL_COLUMN_BYTES) as usize + 1, capacity_bytes, Size);
        DecodedColumns {
            columns,
            capacity_bytes,
            released_bytes: AtomicU64::new(0),
            is_shared: AtomicBool::new(false),
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
        }
    }

    /// Tells the admission policy how many jobs the node works on.
    pub fn set_running_jobs(&self, jobs: usize) {
        self.is_shared.store(jobs >= SHARING_JOBS_MIN, Relaxed);
    }

    /// Shrinks the cache, or lets it grow back, to make room for `state_bytes` of jobs' state.
    ///
    /// State that does not fit must be spilled, while an evicted column is only decoded again. So once state exceeds a
    /// quarter of the cache's capacity, the cache gives up two bytes for each further byte of state.
    pub fn resize_for_job_state(&self, state_bytes: u64) {
        let wanted_bytes = (2 * state_bytes).saturating_sub(self.capacity_bytes / 2);
        let bytes = wanted_bytes.next_multiple_of(self.capacity_bytes / STEPS + 1).min(self.capacity_bytes);
        if self.released_bytes.swap(bytes, Relaxed) != bytes {
            self.columns.set_capacity(self.capacity_bytes - bytes);
        }
    }

    /// The memory that the cache now uses.
    pub fn bytes(&self) -> u64 {
        self.columns.weight()
    }

    /// How many lookups have found their column.
    pub fn hits(&self) -> u64 {
        self.hits.load(Relaxed)
    }

    /// How many lookups have not found their column.
    pub fn misses(&self) -> u64 {
        self.misses.load(Relaxed)
    }

    pub(super) fn look_up(&self, key: ColumnKey) -> Lookup {
        let entry = self.columns.get(&key);
        let counter = if matches!(entry, Some(Some(_))) { &self.hits } else { &self.misses };
        counter.fetch_add(1, Relaxed);
        match entry {
            Some(Some(column)) => Lookup::Hit(column),
            Some(None) => Lookup::Admitted,
            // A full cache would evict a column that has proved itself for one that has not.
            None if self.is_shared.load(Relaxed) && self.bytes() < self.columns.capacity() / 4 * 3 => Lookup::Admitted,
            None => {
                self.columns.insert(key, None);
                Lookup::NotAdmitted
            }
        }
    }

    /// Like [`DecodedColumns::look_up`], but a miss is not recorded, and never asks for an insert.
    pub(super) fn peek(&self, key: ColumnKey) -> Lookup {
        self.columns.peek(&key).flatten().map_or(Lookup::NotAdmitted, Lookup::Hit)
    }

    pub(super) fn insert(&self, key: ColumnKey, column: ArrayRef) {
        self.columns.insert(key, Some(column));
    }
}

#[derive(Clone)]
struct Size;

impl Weighter<ColumnKey, Option<ArrayRef>> for Size {
    fn weight(&self, _: &ColumnKey, column: &Option<ArrayRef>) -> u64 {
        ENTRY_BYTES + column.as_ref().map_or(0, |column| column.get_array_memory_size() as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn a_column_is_admitted_on_its_second_miss_and_evicted_for_job_state() {
        let (cache, key) = (DecodedColumns::new(1 << 30), (BlockName(1), 0));
        assert!(matches!(cache.look_up(key), Lookup::NotAdmitted));
        assert!(matches!(cache.look_up(key), Lookup::Admitted));
        cache.insert(key, Arc::new(Int64Array::from_value(1, 8192)));
        assert!(matches!(cache.look_up((BlockName(2), 0)), Lookup::NotAdmitted));

        cache.resize_for_job_state(1 << 28);
        assert!(matches!(cache.look_up(key), Lookup::Hit(_)));
        cache.resize_for_job_state(1 << 30);
        assert_eq!(cache.bytes(), 0);
    }

    #[test]
    fn among_many_jobs_the_first_miss_is_enough_while_there_is_room() {
        let cache = DecodedColumns::new(1 << 22);
        cache.set_running_jobs(SHARING_JOBS_MIN);
        let is_admitted = |block: &u128| {
            let is_admitted = matches!(cache.look_up((BlockName(*block), 0)), Lookup::Admitted);
            cache.insert((BlockName(*block), 0), Arc::new(Int64Array::from_value(1, 1024)));
            is_admitted
        };
        assert!((300..450).contains(&(0..1000).take_while(is_admitted).count()));
    }
}
