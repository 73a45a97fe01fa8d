//! Rows that carry their *sampling unit* through joins and shuffles, so that an aggregate further on can record what each
//! unit added to each group.
//!
//! A unit is named by its observation's number. It is an observed block, a random group of a sample's level, or
//! [`READ_WHOLE`]. The rows of a block that is not observed carry NULL.
//!
//! Invariant: a row gets its unit before any join, so all the copies that a join makes of it have the same one.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, UInt32Array};
use arrow::datatypes::UInt32Type;
use firstlight_compute::Page;
use firstlight_compute::aggregate::{Grouper, Observe, READ_WHOLE, is_replicate_in, replicate_number};
use firstlight_model::{BlockId, Chunk, Level, mix};

use super::scan_reader::ScanReader;
use super::union_sample::BranchBlock;
use crate::error::{Error, Result};
use crate::operators::{Grouping, RowBatch, Sink};

/// How many of a sample's levels can be relied on to fit in one group's list of values. They have 2 to 4 million rows.
pub(crate) const LEVELS_FOR_LISTS: Level = 5;

/// The rows that are from the first [`LEVELS_FOR_LISTS`] levels, or are the sample's extreme rows.
pub(crate) fn of_lowest_levels(rows: &RowBatch) -> Result<RowBatch> {
    let is_wanted = |unit| unit == READ_WHOLE || is_replicate_in(unit, LEVELS_FOR_LISTS);
    Ok(rows.filter(&BooleanArray::from_unary(units_of(rows)?, is_wanted))?)
}

/// Whether a chunk that is aggregated where it is read must record random groups, rather than the moments of its rows.
/// Those moments hold only if each aggregated row was drawn independently, which the copies of one row are not,
/// nor the rows of one key in a sample of keys.
pub(crate) fn needs_replicates(
    reader: &ScanReader,
    observe: Option<Observe>,
    grouping: &Grouping,
    may_repeat_rows: bool,
) -> bool {
    let has_clusters = may_repeat_rows || reader.is_sampled_by_key();
    matches!(observe, Some(Observe::Level(_))) && (has_clusters || !grouping.aggregation.moments().is_recorded())
}

/// Like [`ScanReader::read`], with each row carrying its unit.
pub(crate) fn read_with_units(reader: &ScanReader, chunk: &Chunk, sink: Sink<'_>) -> Result<u64> {
    read_block_with_units(reader, chunk, &BranchBlock::whole((0, chunk.block)), reader.observation(chunk), sink)
}

/// Like [`read_with_units`], for a scan of a union, in which only the caller knows what a chunk reads and records.
pub(crate) fn read_block_with_units(
    reader: &ScanReader,
    chunk: &Chunk,
    part: &BranchBlock,
    observe: Option<Observe>,
    sink: Sink<'_>,
) -> Result<u64> {
    let mut rows_before = 0;
    reader.read_part(part.block, &part.fractions, &mut |rows| {
        let places = rows_before..rows_before + rows.count as u64;
        rows_before = places.end;
        let units = match observe {
            // A key's rows span chunks, so they can only get one unit from the key itself. The reader has seen to that.
            Some(Observe::Level(_)) if reader.is_sampled_by_key() => return sink(rows),
            Some(Observe::Level(level)) => {
                let seed = mix(0, chunk.block.into());
                UInt32Array::from_iter_values(places.map(|place| replicate_number(level, mix(seed, place))))
            }
            Some(Observe::Block(block)) => UInt32Array::from_value(block, rows.count),
            None => UInt32Array::new_null(rows.count),
        };
        sink(carrying(rows, units))
    })
}

/// Marks rows that are in every answer from the first, and so must not be scaled up.
pub(crate) fn as_read_whole(rows: RowBatch) -> RowBatch {
    let units = UInt32Array::from_value(READ_WHOLE, rows.count);
    carrying(rows, units)
}

/// The units that `rows` carry.
pub(crate) fn units_of(rows: &RowBatch) -> Result<&UInt32Array> {
    let unknown = || Error::refusal("the rows' sampling units are not known; please report this bug");
    Ok(rows.carried.first().ok_or_else(unknown)?.as_primitive::<UInt32Type>())
}

pub(crate) fn carrying(rows: RowBatch, units: UInt32Array) -> RowBatch {
    RowBatch { carried: vec![Arc::new(units)], ..rows }
}

/// Aggregates each unit's rows separately, so that the page records every unit's own contribution.
pub(crate) struct UnitGrouper<'a> {
    grouping: &'a Grouping,
    groupers: BTreeMap<Option<BlockId>, Grouper<'a>>,
}

impl<'a> UnitGrouper<'a> {
    pub(crate) fn new(grouping: &'a Grouping) -> UnitGrouper<'a> {
        UnitGrouper { grouping, groupers: BTreeMap::new() }
    }

    pub(crate) fn update(&mut self, rows: &RowBatch) -> Result<()> {
        let units = units_of(rows)?;
        let mut rows_by_unit: BTreeMap<Option<BlockId>, Vec<u32>> = BTreeMap::new();
        for (unit, row) in units.iter().zip(0..) {
            rows_by_unit.entry(unit).or_default().push(row);
        }
        for (unit, own) in rows_by_unit {
            let grouper = self.groupers.entry(unit).or_insert_with(|| self.grouping.aggregation.grouper());
            self.grouping.update(grouper, &rows.take(&own.into())?)?;
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> Result<Page> {
        let pages = self.groupers.into_iter().map(|(unit, grouper)| grouper.finish(unit));
        Ok(self.grouping.aggregation.combine(&pages.collect::<Result<Vec<_>, _>>()?)?)
    }
}
