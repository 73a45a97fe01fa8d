//! What a sample's index knows of its extreme rows: which they are, and so what bounds hold for all the other rows.
//!
//! Invariant: the rows that are listed here are just those in the blocks of [`EXTREME_LEVEL`], and are in no other
//! level, whatever their ranks. Readers go by this list alone, and never compare a value with a threshold.

use std::ops::Range;

use arrow::array::{ArrayRef, Float64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::compute::kernels::cmp::{gt, lt};
use arrow::compute::kernels::zip::zip;
use arrow::error::ArrowError;
use arrow::util::bit_util::set_bit;
use firstlight_model::{BlockId, EXTREME_LEVEL};
use serde::{Deserialize, Serialize};

use super::sources::Source;
use super::{Sample, SampleFile, Thresholds};
use crate::tables::caches::digest;
use crate::tables::index::{PAGE_BLOCKS, Part};
use crate::tables::{ColumnStatistics, Table};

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
            let merged = table.sample().and_then(|merged| merged.thresholds(blocks[source as usize]));
            let Source { block, extremes, .. } = &mut sources[source as usize];
            extremes.thresholds = merged.unwrap_or_else(|| file.thresholds.clone());
            extremes.rows.extend(positions.by_ref().take(rows as usize).map(|position| position - block.start));
        }
    }
}

impl ExtremeRows {
    pub(super) fn count(&self) -> u64 {
        self.rows.len() as u64
    }

    /// The columns that have a threshold.
    pub(super) fn columns(&self) -> impl Iterator<Item = usize> {
        self.thresholds.0.iter().map(|threshold| threshold.column)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.rows[..]) + size_of_val(&self.thresholds.0[..])
    }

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
        self.end_of_runs(|run| run.level == EXTREME_LEVEL)
    }

    /// The loose bounds of a column in each of `table`'s zones, without their extreme rows. Use them to estimate, never
    /// to skip.
    pub fn ordinary_bounds(&self, table: &Table, column: usize) -> [ArrayRef; 2] {
        if !self.has_extremes_of(column) {
            return table.zone_statistics(column).loose_bounds.clone();
        }
        let of_part = |part: &Part, blocks: Range<BlockId>, first: BlockId| {
            let covering = self.index.coverage.sources_of(first..first + blocks.end);
            let covering =
                Vec::from_iter(covering.map(|(segment, sources)| (self.index.segments[segment].id(), sources)));
            part.derived(digest((covering, table.schema().field(column), table.zones().is_per_block())), || {
                let narrowed = self.narrow(table, column, (part, first), blocks.clone());
                narrowed.unwrap_or_else(|_| table.zones_of_part(column, part, blocks))
            })
        };
        let bounds = &self.index.ordinary_bounds[column];
        bounds.get_or_make(|| table.gather(column, 0..table.block_count(), of_part).loose_bounds).clone()
    }

    /// Works out a large table's [`Sample::ordinary_bounds`] now, since the first time takes a pass over its blocks.
    pub(super) fn prepare_bounds(&self, table: &Table) {
        for column in 0..table.schema().fields().len() {
            if !table.zones().is_per_block() && self.has_extremes_of(column) {
                self.ordinary_bounds(table, column);
            }
        }
    }

    /// Whether any of these of the table's own blocks has extreme rows.
    pub(super) fn has_extremes_in(&self, own_blocks: Range<BlockId>) -> bool {
        let mut covering = self.index.coverage.sources_of(own_blocks);
        covering.any(|(segment, sources)| self.index.segments[segment].sources.extremes.range(sources).next().is_some())
    }

    fn has_extremes_of(&self, column: usize) -> bool {
        self.index.segments.iter().any(|segment| {
            segment.sources.extreme_columns.iter().any(|&own| segment.position_in(self.files.schema(), own) == column)
        })
    }

    pub(super) fn extreme_cursor(&self, own_block: BlockId) -> ExtremeCursor {
        let rows = self.extreme_rows(own_block).map(|it| it.rows.clone()).unwrap_or_default();
        ExtremeCursor { rows: rows.into_iter().peekable(), next_row: 0 }
    }

    pub(super) fn extreme_row_count(&self, own_block: BlockId) -> u64 {
        self.extreme_rows(own_block).map_or(0, ExtremeRows::count)
    }

    /// What chose a block's extreme rows, if it has any, with the columns numbered as they now are.
    fn thresholds(&self, own_block: BlockId) -> Option<Thresholds> {
        let (segment, source) = self.source_of(own_block)?;
        let mut thresholds = segment.sources.extremes.get(&source)?.thresholds.clone();
        thresholds.0.iter_mut().for_each(|it| it.column = segment.position_in(self.files.schema(), it.column));
        Some(thresholds)
    }

    fn extreme_rows(&self, own_block: BlockId) -> Option<&ExtremeRows> {
        let (segment, source) = self.source_of(own_block)?;
        segment.sources.extremes.get(&source)
    }

    /// The statistics of the zones of a part, which starts at `first` and has these `blocks`. The loose bounds are narrowed
    /// in the blocks that had extreme rows. The others lie within the threshold.
    fn narrow(
        &self,
        table: &Table,
        column: usize,
        (part, first): (&Part, BlockId),
        blocks: Range<BlockId>,
    ) -> Result<ColumnStatistics, ArrowError> {
        let wide = part.block_statistics(table.schema().field(column), blocks.clone());
        let [min, max] = &wide.loose_bounds;
        let limits = |side: f64| {
            let limit = |block: BlockId| {
                let threshold = self.thresholds(first + block)?.0.into_iter().find(|it| it.column == column)?;
                Some(threshold.centre + side * threshold.distance)
            };
            // A limit that the column's type cannot hold becomes NULL, and narrows nothing.
            cast(&Float64Array::from_iter(blocks.clone().map(limit)), min.data_type())
        };
        let (low, high) = (limits(-1.0)?, limits(1.0)?);
        let narrow = |bounds: &ArrayRef| {
            let lowered = zip(&gt(bounds, &high)?, &high, bounds)?;
            zip(&lt(&lowered, &low)?, &low, &lowered)
        };
        let narrowed = ColumnStatistics { loose_bounds: [narrow(min)?, narrow(max)?], ..wide };
        if table.zones().is_per_block() { Ok(narrowed) } else { narrowed.merged(PAGE_BLOCKS, &part.block_rows(blocks)) }
    }
}
