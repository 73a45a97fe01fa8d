//! Which rows of one of the table's own blocks their ranks have drawn into the sample.
//!
//! Invariant: they are just the rows that the sample's levels hold of that block. Its extreme rows are not among them.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, UInt8Array};
use arrow::compute::filter;
use firstlight_model::{BlockId, Failure};

use super::Sample;
use super::extremes::ExtremeCursor;
use super::key::unhashable;
use crate::tables::Table;
use crate::tables::decoded::BlockKind;

/// A cursor over one block's rows, from its first.
pub struct DrawnRows {
    extremes: ExtremeCursor,
    next_position: u64,
    /// For each drawn row that is still to come, what [`Sample::key_bytes`] gives. It is empty if the design has no key.
    key_bytes: VecDeque<Option<u8>>,
}

impl Sample {
    /// The drawn rows of one of `table`'s own blocks, which this sample must cover.
    pub fn drawn_rows(&self, table: &Table, block: BlockId) -> Result<DrawnRows, Failure> {
        let key_bytes = self.design().key.as_ref().map(|key| self.drawn_key_bytes(table, block, key.column));
        Ok(DrawnRows {
            key_bytes: key_bytes.transpose()?.iter().flatten().collect(),
            ..self.drawn_cursor(table, block)
        })
    }

    fn drawn_cursor(&self, table: &Table, block: BlockId) -> DrawnRows {
        let next_position = table.index.layout.block(block).start;
        DrawnRows { extremes: self.extreme_cursor(block), next_position, key_bytes: VecDeque::new() }
    }

    /// Every job that retires rows needs these bytes, so they are cached as if they were one more decoded column.
    fn drawn_key_bytes(&self, table: &Table, block: BlockId, key_column: usize) -> Result<UInt8Array, Failure> {
        let entry = table.derived_entry(block, ("drawn key bytes", self.draw_inputs(table, block)));
        if let Some(bytes) = entry.and_then(|(cache, key)| cache.derived(key, BlockKind::Table)) {
            return Ok(bytes.as_primitive().clone());
        }
        let (mut unsampled, mut drawn) = (self.unsampled_rows(table, block)?, self.drawn_cursor(table, block));
        let mut ranks = Vec::new();
        for batch in table.dictionary_batches(block, &[key_column])? {
            let batch = batch?;
            let is_drawn = drawn.next_rows(&unsampled.next_rows(batch.num_rows())?);
            ranks.extend(self.design().ranks_of_keys(&filter(batch.column(0), &is_drawn).map_err(unhashable)?)?);
        }
        let bytes = UInt8Array::from_iter(ranks.into_iter().map(|rank| rank.map(|rank| rank as u8)));
        entry.into_iter().for_each(|(cache, key)| cache.insert_derived(key, BlockKind::Table, Arc::new(bytes.clone())));
        Ok(bytes)
    }
}

impl DrawnRows {
    /// For each of the next rows, whether it was drawn, given whether the sample [lacks it](super::UnsampledRows).
    pub fn next_rows(&mut self, is_unsampled: &BooleanArray) -> BooleanArray {
        self.next_position += is_unsampled.len() as u64;
        let mut is_other = self.extremes.next_rows(is_unsampled.len());
        is_other |= is_unsampled.values();
        (!&is_other).into()
    }

    /// The position and the key's byte of each row that `is_drawn`, which [`DrawnRows::next_rows`] must have just given.
    /// Call this after every call of that, or never.
    pub fn identify(&mut self, is_drawn: &BooleanArray) -> impl Iterator<Item = (u64, Option<u8>)> {
        let first = self.next_position - is_drawn.len() as u64;
        is_drawn.values().set_indices().map(move |place| (first + place as u64, self.key_bytes.pop_front().flatten()))
    }
}
