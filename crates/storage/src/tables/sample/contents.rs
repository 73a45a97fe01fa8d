//! Names for the rows of a scan that starts with a sample, which add to [those of a table](Table::rows_name).
//!
//! Invariant: no name holds a block's id, so each outlives changes to the table's other files.

use firstlight_model::BlockId;

use super::Sample;
use crate::tables::Table;
use crate::tables::caches::digest;

impl Sample {
    /// A digest of which rows of one of `table`'s own blocks the sample has drawn, and which it holds as extreme.
    pub fn draw_name(&self, table: &Table, own_block: BlockId) -> u128 {
        digest(table.is_covered_by_sample(own_block).then(|| self.draw_inputs(table, own_block)))
    }

    /// A digest of the rows that [`Sample::read`] gives of a block, and of which are from a source that `is_wanted`.
    pub fn rows_name(&self, block: BlockId, is_wanted: impl Fn(BlockId) -> bool) -> u128 {
        let mut stretches: Vec<(Option<bool>, u64)> = Vec::new();
        for (source, rows) in self.stored_sources(block) {
            match (source.map(&is_wanted), stretches.last_mut()) {
                (fate, Some((last, count))) if *last == fate => *count += u64::from(rows),
                (fate, _) => stretches.push((fate, rows.into())),
            }
        }
        digest((self.name_of(block), self.design(), self.leaves_extremes_in_table, stretches))
    }
}
