//! Keeps one block's columns in memory while several jobs read it in a row, however full the cache is.
//!
//! Invariant: the columns are those that the cache would hold, under the same keys, and are let go when the read ends.

use std::sync::Arc;

use firstlight_model::BlockId;

use super::decoded::DecodedColumns;
use super::{BlockName, Table};

/// While this lives, each column of its block is read and decoded only once.
pub struct SharedRead {
    cache: Arc<DecodedColumns>,
    block: BlockName,
}

impl Table {
    /// Whether the cache is so full that it would evict a column before other scans came to it.
    pub fn outgrows_cache(&self) -> bool {
        self.caches.decoded.as_ref().is_some_and(|cache| cache.was_full())
    }

    /// Whether a read of these columns of a block would have to go to the disk or to the table's file.
    pub fn misses_memory(&self, block: BlockId, columns: &[usize]) -> bool {
        let (Some(cache), name) = (&self.caches.decoded, self.block_name(block)) else { return true };
        columns.iter().any(|&column| !cache.is_in_memory((name, self.caches.column_digests[column])))
    }

    /// Whether `other` has the same rows and columns in the block with this id. It may be another version of the table.
    pub fn has_same_block(&self, other: &Table, block: BlockId) -> bool {
        let is_same_index = Arc::ptr_eq(&self.index, &other.index);
        self.caches.column_digests == other.caches.column_digests
            && (is_same_index || block < other.block_count() && self.block_name(block) == other.block_name(block))
    }

    /// Starts a shared read. `None` if the block is in one already, or the table's columns are never cached.
    pub fn share_read(&self, block: BlockId) -> Option<SharedRead> {
        let (cache, block) = (self.caches.decoded.clone()?, self.block_name(block));
        cache.pin(block).then(|| SharedRead { cache, block })
    }
}

impl Drop for SharedRead {
    fn drop(&mut self) {
        self.cache.unpin(self.block);
    }
}
