//! What a sample's index knows of its extreme rows: which they are, and so what bounds hold for all the other rows.
//!
//! Invariant: the rows that are listed here are just those in the blocks of [`EXTREME_LEVEL`], and are in no other
//! level, whatever their ranks. Readers go by this list alone, and never compare a value with a threshold.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, Float64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::compute::kernels::cmp::{gt, lt};
use arrow::compute::kernels::zip::zip;
use arrow::error::ArrowError;
use arrow::util::bit_util::set_bit;
use firstlight_model::{BlockId, EXTREME_LEVEL};
use serde::{Deserialize, Serialize};

use super::segment::Source;
use super::{Sample, SampleFile, Thresholds};
use crate::tables::Table;

/// The extreme rows of one of the table's blocks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ExtremeRows {
    /// Their numbers within the block, in rising order.
    rows: Vec<u64>,
    /// What chose them. Each build has its own, and a block keeps them when its segment is merged.
    thresholds: Thresholds,
}

/// A cursor over one block's rows, from its first.
pub(super) struct ExtremeCursor {
    rows: std::iter::Peekable<std::vec::IntoIter<u64>>,
    next_row: u64,
}

/// Notes the extreme rows in a build's `files` in its `sources`, which are these `blocks` of `table`. The files' row
/// groups must already be numbered by source.
pub(super) fn note_extreme_rows(table: &Table, blocks: &[BlockId], files: &[SampleFile], sources: &mut [Source]) {
    for file in files.iter().filter(|file| file.level == EXTREME_LEVEL) {
        let mut positions = file.extreme_positions.iter();
        for &(source, rows) in file.groups.iter().flat_map(|group| &group.sources) {
            let merged = table.sample().and_then(|merged| merged.extreme_rows(blocks[source as usize]));
            let Source { block, extremes, .. } = &mut sources[source as usize];
            extremes.thresholds = merged.map_or(&file.thresholds, |it| &it.thresholds).clone();
            extremes.rows.extend(positions.by_ref().take(rows as usize).map(|position| position - block.start));
        }
    }
}

impl ExtremeRows {
    pub(super) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

impl ExtremeCursor {
    /// For each of the next `rows` rows, whether it is extreme.
    pub(super) fn next_rows(&mut self, rows: usize) -> BooleanBuffer {
        let (first, mut bits) = (self.next_row, vec![0_u8; rows.div_ceil(8)]);
        self.next_row += rows as u64;
        while let Some(row) = self.rows.next_if(|&row| row < self.next_row) {
            set_bit(&mut bits, (row - first) as usize);
        }
        BooleanBuffer::new(bits.into(), 0, rows)
    }
}

impl Sample {
    /// How many of its blocks hold extreme rows. They are its first.
    pub fn extreme_block_count(&self) -> BlockId {
        (0..self.block_count()).take_while(|&block| self.level_of(block) == EXTREME_LEVEL).count() as BlockId
    }

    /// The loose bounds of a column in each of `table`'s own blocks, without their extreme rows. Use them to estimate,
    /// never to skip.
    pub fn ordinary_bounds(&self, table: &Table, column: usize) -> [ArrayRef; 2] {
        let wide = |column| table.statistics(column).loose_bounds.clone();
        // They are computed outside the `OnceLock`, because a task must hold no lock when it is preempted.
        let narrowed = self.index.narrowed_bounds.get().unwrap_or_else(|| {
            let mut narrowed = BTreeMap::new();
            let extremes = self.index.extreme_sources.keys().filter_map(|&block| self.extreme_rows(block));
            for column in extremes.flat_map(|it| &it.thresholds.0).map(|threshold| threshold.column) {
                narrowed.entry(column).or_insert_with(|| self.narrow(table, column).unwrap_or_else(|_| wide(column)));
            }
            self.index.narrowed_bounds.get_or_init(|| narrowed)
        });
        narrowed.get(&column).cloned().unwrap_or_else(|| wide(column))
    }

    pub(super) fn extreme_cursor(&self, own_block: BlockId) -> ExtremeCursor {
        let rows = self.extreme_rows(own_block).map(|it| it.rows.clone()).unwrap_or_default();
        ExtremeCursor { rows: rows.into_iter().peekable(), next_row: 0 }
    }

    pub(super) fn extreme_row_count(&self, own_block: BlockId) -> u64 {
        self.extreme_rows(own_block).map_or(0, |extremes| extremes.rows.len() as u64)
    }

    fn extreme_rows(&self, own_block: BlockId) -> Option<&ExtremeRows> {
        let &(segment, source) = self.index.extreme_sources.get(&own_block)?;
        Some(&self.index.segments[segment].stored.sources[source].extremes)
    }

    /// The bounds of one column, narrowed in the blocks that had extreme rows. The others lie within the threshold.
    fn narrow(&self, table: &Table, column: usize) -> Result<[ArrayRef; 2], ArrowError> {
        let [min, max] = &table.statistics(column).loose_bounds;
        let limits = |side: f64| {
            let limit = |block| {
                let threshold = self.extreme_rows(block)?.thresholds.0.iter().find(|it| it.column == column)?;
                Some(threshold.centre + side * threshold.distance)
            };
            // A limit that the column's type cannot hold becomes NULL, and narrows nothing.
            cast(&Float64Array::from_iter((0..table.block_count()).map(limit)), min.data_type())
        };
        let (low, high) = (limits(-1.0)?, limits(1.0)?);
        let narrow = |bounds: &ArrayRef| {
            let lowered = zip(&gt(bounds, &high)?, &high, bounds)?;
            zip(&lt(&lowered, &low)?, &low, &lowered)
        };
        Ok([narrow(min)?, narrow(max)?])
    }
}
