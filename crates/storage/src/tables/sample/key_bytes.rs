//! The lowest byte of the rank of each row's key, in a block of a sample of keys.
//!
//! The estimator deals keys into random groups by it. Every job needs it for every block of the sample, whether or not its
//! query mentions the key, so it is cached as if it were one more decoded column.

use std::sync::Arc;

use arrow::array::{AsArray, UInt8Array};
use firstlight_model::{BlockId, Failure};

use super::Sample;
use crate::tables::Table;
use crate::tables::decoded::BlockKind;

impl Sample {
    /// A byte for each row of one of the sample's blocks, or NULL where the row's key is not whole. `None` if the design
    /// has no key. The other arguments are those of [`Sample::read`].
    pub fn key_bytes(
        &self,
        table: &Table,
        block: BlockId,
        check: &dyn Fn() -> Result<(), Failure>,
    ) -> Result<Option<UInt8Array>, Failure> {
        let Some(key) = &self.design().key else { return Ok(None) };
        let gone = self.stored_sources(block).enumerate().filter(|(_, (source, _))| source.is_none());
        let gone = Vec::from_iter(gone.map(|(place, _)| place));
        let entry = self.files.derived_entry(block, ("key bytes", self.design(), gone));
        let kind = BlockKind::Sample(self.scan_level_of(block));
        if let Some(bytes) = entry.and_then(|(cache, cache_key)| cache.derived(cache_key, kind)) {
            return Ok(Some(bytes.as_primitive().clone()));
        }
        let mut ranks = Vec::new();
        for batch in self.read(table, block, &[key.column], check)? {
            ranks.extend(self.design().ranks_of_keys(batch.column(0))?);
        }
        let bytes = UInt8Array::from_iter(ranks.into_iter().map(|rank| rank.map(|rank| rank as u8)));
        entry.into_iter().for_each(|(cache, cache_key)| cache.insert_derived(cache_key, kind, Arc::new(bytes.clone())));
        Ok(Some(bytes))
    }
}
