//! Which rows of one of the table's own blocks are not in its sample, and so are still to be mapped.
//!
//! Every job that starts with the sample needs this mask for every block. Hashing each row's address takes about as long
//! as a simple query's filter does, so the mask is cached as if it were one more decoded column, at a bit a row.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use firstlight_model::{BlockId, Failure};

use super::extremes::ExtremeCursor;
use super::{Ranks, Sample};
use crate::tables::decoded::BlockKind;
use crate::tables::{Format, Table};

/// A cursor over one block's rows, from its first.
pub struct UnsampledRows(Mask);

enum Mask {
    /// The rest of a Parquet block's mask.
    Whole(BooleanArray),
    /// The rows of a text block are not counted until it has been read.
    Streamed(Draw),
    /// The sample does not cover the block, and so has none of its rows.
    All,
}

/// Works out a block's mask as its rows go by.
struct Draw {
    ranks: Ranks,
    extremes: ExtremeCursor,
    leaves_extremes_in_table: bool,
}

impl Sample {
    /// The rows of one of `table`'s own blocks that this sample of it lacks.
    pub fn unsampled_rows(&self, table: &Table, block: BlockId) -> Result<UnsampledRows, Failure> {
        if !table.is_covered_by_sample(block) {
            return Ok(UnsampledRows(Mask::All));
        }
        let leaves_extremes_in_table = self.leaves_extremes_in_table;
        let draw = || {
            let ranks = self.design().ranks(table, block);
            ranks.map(|ranks| Draw { ranks, extremes: self.extreme_cursor(block), leaves_extremes_in_table })
        };
        if table.format() != Format::Parquet {
            return Ok(UnsampledRows(Mask::Streamed(draw()?)));
        }
        let entry = table.derived_entry(block, ("unsampled", self.draw_inputs(table, block)));
        if let Some(mask) = entry.and_then(|(cache, key)| cache.derived(key, BlockKind::Table)) {
            return Ok(UnsampledRows(Mask::Whole(mask.as_boolean().clone())));
        }
        let mask = draw()?.next_unsampled(table.weight(block) as usize);
        entry.into_iter().for_each(|(cache, key)| cache.insert_derived(key, BlockKind::Table, Arc::new(mask.clone())));
        Ok(UnsampledRows(Mask::Whole(mask)))
    }

    /// All that decides which of a block's rows the sample holds, as part of a key in the cache.
    pub(super) fn draw_inputs(&self, table: &Table, block: BlockId) -> impl Hash {
        // Ranks follow from the path below the table's folder, or from the key as it is decoded.
        let layout = &table.index.layout;
        let path = &layout.file_of(block).path;
        let key_column = self.design().key.as_ref().and_then(|key| table.caches.column_digests.get(key.column));
        let extremes =
            self.source_of(block).filter(|_| self.extreme_row_count(block) > 0).map(|(segment, _)| segment.id());
        (self.design(), path, key_column, extremes, self.leaves_extremes_in_table)
    }
}

impl UnsampledRows {
    /// For each of the next `rows` rows, whether the sample lacks it.
    pub fn next_rows(&mut self, rows: usize) -> Result<BooleanArray, Failure> {
        match &mut self.0 {
            Mask::All => Ok(BooleanBuffer::new_set(rows).into()),
            Mask::Streamed(draw) => Ok(draw.next_unsampled(rows)),
            Mask::Whole(mask) if rows > mask.len() => Err(Failure::Permanent(
                "a block has more rows than its file's footer says; write the file again".to_owned(),
            )),
            Mask::Whole(mask) => {
                let next = mask.slice(0, rows);
                *mask = mask.slice(rows, mask.len() - rows);
                Ok(next)
            }
        }
    }
}

impl Draw {
    /// For each of the next `rows` rows, whether it is to be read from the table. An extreme row's rank has no say.
    fn next_unsampled(&mut self, rows: usize) -> BooleanArray {
        let (undrawn, extreme) = (self.ranks.next_unsampled(rows), self.extremes.next_rows(rows));
        if self.leaves_extremes_in_table { undrawn.values() | &extreme } else { undrawn.values() & &!&extreme }.into()
    }
}
