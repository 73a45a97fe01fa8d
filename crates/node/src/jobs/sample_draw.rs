//! What one block gives to one segment of a sample: the map of a [build](super::sample_build).
//!
//! Invariant: every block's entries include a tally for each of the segment's partitions.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use firstlight_compute::{Result, budget};
use firstlight_model::{BlockId, Level};
use firstlight_storage::tables::{Ranks, Sample, SampledRow, Tally};

use crate::jobs::sample_pieces::{batch_of, uncopyable, unpacked};
use crate::jobs::sample_segment::SegmentBuild;
use crate::jobs::sample_shuffle::{Coalescer, Entry};

/// Draws from one of the table's own blocks, as its batches go by.
pub(super) struct Draw<'a> {
    segment: &'a SegmentBuild,
    block: BlockId,
    ranks: Ranks,
    tally: Tally,
    by_level: BTreeMap<Level, Coalescer>,
    entries: Vec<Entry>,
}

impl<'a> Draw<'a> {
    pub(super) fn new(segment: &'a SegmentBuild, block: BlockId) -> Draw<'a> {
        let ranks = segment.plan.design.ranks_before_keys(&segment.table, block);
        Draw { segment, block, ranks, tally: Tally::default(), by_level: BTreeMap::new(), entries: Vec::new() }
    }

    /// Takes the block's next batch, which has all the table's columns.
    pub(super) fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let SegmentBuild { table, plan, .. } = self.segment;
        if let Some(key) = &plan.design.key {
            self.ranks.add_keys(&plan.design, batch.column(key.column))?;
        }
        let is_candidate = plan.screen.candidates(table, self.block, batch, &mut self.tally).map_err(uncopyable)?;
        let rows = self.ranks.next_by_level(&is_candidate);
        let (copies, mut first) = (self.copy_rows(batch, &rows, &is_candidate).map_err(uncopyable)?, 0);
        for of_level in rows.chunk_by(|a, b| a.level == b.level) {
            let level = of_level[0].level;
            if let Some(rows) = self.by_level.entry(level).or_default().push(copies.slice(first, of_level.len()))? {
                self.entries.push(self.segment.piece(level, &rows)?);
            }
            first += of_level.len();
        }
        Ok(())
    }

    /// The block's entries, once all its batches have been added.
    pub(super) fn finish(self) -> Result<Vec<Entry>> {
        let Draw { segment, block, ranks, mut tally, by_level, mut entries } = self;
        for (level, mut rest) in by_level {
            entries.extend(rest.take()?.map(|rows| segment.piece(level, &rows)).transpose()?);
        }
        let of_keys = ranks.of_whole_keys();
        tally.add_keys(&of_keys);
        entries.extend(list_entries(segment, block, &of_keys));
        entries.extend(Entry::tallies(&segment.hashes, &tally));
        Ok(entries)
    }

    /// Copies `rows` out of a batch of a block, with the columns of a piece.
    fn copy_rows(
        &self,
        batch: &RecordBatch,
        rows: &[SampledRow],
        is_candidate: &BooleanBuffer,
    ) -> Result<RecordBatch, ArrowError> {
        let candidates = BooleanBuffer::collect_bool(rows.len(), |row| is_candidate.value(rows[row].place as usize));
        let mut columns: Vec<ArrayRef> = vec![
            Arc::new(UInt32Array::from_value(self.block, rows.len())),
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.position as i64))),
            Arc::new(BooleanArray::from(candidates)),
        ];
        let places = UInt32Array::from_iter_values(rows.iter().map(|row| row.place));
        for (column, field) in batch.columns().iter().zip(self.segment.table.schema().fields()) {
            // Strings keep their dictionary, which saves copying and hashing each row's value.
            let taken = take(column, &places, None)?;
            columns.push(if field.data_type() == &DataType::Utf8 { taken } else { unpacked(&taken)? });
        }
        batch_of(columns)
    }
}

/// The entries of one of the table's own blocks whose rows a merged segment has. Only its key is read, for the lists.
pub(super) fn list_only(segment: &SegmentBuild, block: BlockId) -> Result<Vec<Entry>> {
    let of_keys = segment.plan.design.ranks(&segment.table, block)?.of_whole_keys();
    let mut entries = list_entries(segment, block, &of_keys);
    entries.extend(Entry::tallies(&segment.hashes, &Tally::default()));
    Ok(entries)
}

fn list_entries(segment: &SegmentBuild, block: BlockId, ranks: &[u64]) -> Vec<Entry> {
    segment.plan.lists.map(|design| Entry::of_lists(&segment.hashes, design, block, ranks)).unwrap_or_default()
}

/// The entries of a block of a segment that is being `merged`. Its rows keep their level, so the table is not read.
pub(super) fn copy(segment: &SegmentBuild, merged: &Sample, block: BlockId) -> Result<Vec<Entry>> {
    let width = segment.table.schema().fields().len();
    let columns = Vec::from_iter((0..width).chain([merged.position_column()]));
    let batches = merged.read(&segment.table, block, &columns, &budget::check)?;
    let mut sources = merged.sources(block).flat_map(|(source, rows)| std::iter::repeat_n(source, rows as usize));
    let mut entries = Vec::new();
    for batch in batches {
        let blocks = UInt32Array::from_iter_values(Vec::from_iter(sources.by_ref().take(batch.num_rows())));
        let (own_columns, positions) = batch.columns().split_at(width);
        let mut columns: Vec<ArrayRef> = vec![
            Arc::new(blocks.clone()),
            cast(&positions[0], &DataType::Int64).map_err(uncopyable)?,
            Arc::new(BooleanArray::from(BooleanBuffer::new_unset(batch.num_rows()))),
        ];
        columns.extend(own_columns.iter().map(unpacked).collect::<Result<Vec<_>, _>>().map_err(uncopyable)?);
        let (rows, mut first) = (batch_of(columns).map_err(uncopyable)?, 0);
        for of_block in blocks.values().chunk_by(|a, b| a == b) {
            entries.push(segment.piece(merged.level_of(block), &rows.slice(first, of_block.len()))?);
            first += of_block.len();
        }
    }
    // A build that only merges must still give its writers a tally.
    entries.extend(Entry::tallies(&segment.hashes, &Tally::default()));
    Ok(entries)
}
