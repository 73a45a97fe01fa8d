//! Decoded columns that a node's jobs share, so that a block which many of them need is decoded once.
//!
//! Invariant: an entry holds just what [`Batches`](super::Batches) would decode. It is made only by a read that ended
//! well, and is named by the table's version. A read still checks that its file is unchanged, whatever it finds here.
//!
//! A column is kept the *second* time that it is decoded. Keeping costs fresh memory, which a lone scan would never
//! earn back.

use std::sync::Arc;

use arrow::array::ArrayRef;
use firstlight_model::{BlockId, TableVersion};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// About what an entry costs before its arrays.
const ENTRY_BYTES: u64 = 256;
const USUAL_COLUMN_BYTES: u64 = 1 << 19;

/// One column of one block of one table.
pub(super) type Key = (TableVersion, BlockId, usize);

/// A column's batches.
pub(super) type Column = Arc<[ArrayRef]>;

/// A bounded cache of decoded Parquet columns. It holds tables' data, and never anything computed from them.
pub struct DecodedColumns(Cache<Key, Option<Column>, Size>);

/// What the cache knows of a column.
pub(super) enum Lookup {
    Held(Column),
    /// It was asked for before, so it is worth keeping.
    Wanted,
    New,
}

impl DecodedColumns {
    /// An empty cache of this size.
    pub fn new(capacity_bytes: u64) -> DecodedColumns {
        DecodedColumns(Cache::with_weighter((capacity_bytes / USUAL_COLUMN_BYTES) as usize + 1, capacity_bytes, Size))
    }

    /// How much it holds.
    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }

    pub(super) fn look_up(&self, key: Key) -> Lookup {
        match self.0.get(&key) {
            Some(Some(column)) => Lookup::Held(column),
            Some(None) => Lookup::Wanted,
            None => {
                self.0.insert(key, None);
                Lookup::New
            }
        }
    }

    pub(super) fn keep(&self, key: Key, batches: Vec<ArrayRef>) {
        self.0.insert(key, Some(batches.into()));
    }
}

#[derive(Clone)]
struct Size;

impl Weighter<Key, Option<Column>> for Size {
    fn weight(&self, _: &Key, column: &Option<Column>) -> u64 {
        let batches = column.iter().flat_map(|column| column.iter());
        ENTRY_BYTES + batches.map(|batch| batch.get_array_memory_size() as u64).sum::<u64>()
    }
}
