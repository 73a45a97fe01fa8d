//! Decoded columns that a node's jobs share, so that a block which many of them need is decoded once.
//!
//! Invariant: an entry holds just what [`Batches`](super::Batches) would decode. It is made only by a read that ended
//! well, and is named by the table's version. A read still checks that its file is unchanged, whatever it finds here.
//!
//! A column is kept the *second* time that it is decoded. Keeping costs fresh memory, which a lone scan would never
//! earn back. `journal/41-fresh-memory.md` has the later times that were tried.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::ArrayRef;
use firstlight_model::{BlockId, TableVersion};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// About what an entry costs before its arrays.
const ENTRY_BYTES: u64 = 256;
const USUAL_COLUMN_BYTES: u64 = 1 << 18;

/// The cache is resized in this many steps, so that most calls to do so cost nothing.
const STEPS: u64 = 16;

/// One column of one block of one table.
pub(super) type Key = (TableVersion, BlockId, usize);

/// A bounded cache of decoded Parquet columns. It holds tables' data, and never anything computed from them.
pub struct DecodedColumns {
    columns: Cache<Key, Option<ArrayRef>, Size>,
    most_bytes: u64,
    given_up_bytes: AtomicU64,
}

/// What the cache knows of a column.
pub(super) enum Lookup {
    Held(ArrayRef),
    /// It was asked for before, so it is worth keeping.
    Wanted,
    New,
}

impl DecodedColumns {
    /// An empty cache of this size.
    pub fn new(most_bytes: u64) -> DecodedColumns {
        let columns = Cache::with_weighter((most_bytes / USUAL_COLUMN_BYTES) as usize + 1, most_bytes, Size);
        DecodedColumns { columns, most_bytes, given_up_bytes: AtomicU64::new(0) }
    }

    /// Shrinks, or grows again, for jobs' state of this size. State would have to be spilled, where these are only
    /// decoded again, so a little of it is let be and then the cache gives way, twice as fast as the state grows.
    pub fn resize_for_job_state(&self, state_bytes: u64) {
        let wanted_bytes = (2 * state_bytes).saturating_sub(self.most_bytes / 2);
        let bytes = wanted_bytes.next_multiple_of(self.most_bytes / STEPS + 1).min(self.most_bytes);
        if self.given_up_bytes.swap(bytes, Relaxed) != bytes {
            self.columns.set_capacity(self.most_bytes - bytes);
        }
    }

    /// How much it holds.
    pub fn bytes(&self) -> u64 {
        self.columns.weight()
    }

    pub(super) fn look_up(&self, key: Key) -> Lookup {
        match self.columns.get(&key) {
            Some(Some(column)) => Lookup::Held(column),
            Some(None) => Lookup::Wanted,
            None => {
                self.columns.insert(key, None);
                Lookup::New
            }
        }
    }

    pub(super) fn keep(&self, key: Key, column: ArrayRef) {
        self.columns.insert(key, Some(column));
    }
}

#[derive(Clone)]
struct Size;

impl Weighter<Key, Option<ArrayRef>> for Size {
    fn weight(&self, _: &Key, column: &Option<ArrayRef>) -> u64 {
        ENTRY_BYTES + column.as_ref().map_or(0, |column| column.get_array_memory_size() as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn a_column_is_wanted_the_second_time_and_gives_way_to_state() {
        let (cache, key) = (DecodedColumns::new(1 << 30), (TableVersion(1), 7, 0));
        assert!(matches!(cache.look_up(key), Lookup::New));
        assert!(matches!(cache.look_up(key), Lookup::Wanted));
        cache.keep(key, Arc::new(Int64Array::from_value(1, 8192)));
        assert!(matches!(cache.look_up((TableVersion(2), 7, 0)), Lookup::New));

        cache.resize_for_job_state(1 << 28);
        assert!(matches!(cache.look_up(key), Lookup::Held(_)));
        cache.resize_for_job_state(1 << 30);
        assert_eq!(cache.bytes(), 0);
    }
}
