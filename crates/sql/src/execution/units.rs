//! Rows that carry their *sampling unit* through joins and shuffles, so that an aggregate further on can record what each
//! unit added to each group.
//!
//! A unit is named by its observation's number. It is an observed block, a random group of a sample's level or of
//! the retired rows, or [`READ_WHOLE`]. The rows of a block that is not observed carry NULL.
//!
//! Invariant: a row gets its unit before any join, so all the copies that a join makes of it have the same one.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, UInt32Array};
use arrow::datatypes::UInt32Type;
use firstlight_compute::Page;
use firstlight_compute::aggregate::{Grouper, Observe, READ_WHOLE, RETIRED, is_replicate_in, is_retired, level_number};
use firstlight_model::{BlockId, Level};

use crate::error::{Error, Result};
use crate::operators::{Grouping, RowBatch, Sink};

/// How many of a sample's levels can be relied on to fit in one group's list of values. They have 2 to 4 million rows.
pub(crate) const LEVELS_FOR_LISTS: Level = 5;

/// What a chunk records of the rows that it retires.
pub(crate) const AS_RETIRED: Option<Observe> = Some(Observe::Level(RETIRED));

/// The rows that are from the first [`LEVELS_FOR_LISTS`] levels, or are the sample's extreme rows.
pub(crate) fn of_lowest_levels(rows: &RowBatch) -> Result<RowBatch> {
    let is_wanted = |unit| unit == READ_WHOLE || is_replicate_in(unit, LEVELS_FOR_LISTS);
    Ok(rows.filter(&BooleanArray::from_unary(units_of(rows)?, is_wanted))?)
}

/// The rows that count toward the exact answer. A retired row is a second copy of one that the sample has given.
pub(crate) fn without_retired(rows: &RowBatch) -> Result<RowBatch> {
    Ok(rows.filter(&units_of(rows)?.iter().map(|unit| !unit.is_some_and(is_retired)).collect::<Vec<_>>().into())?)
}

/// Whether chunks that are aggregated where they are read must record random groups, rather than the moments of their
/// rows. Those moments hold only if each aggregated row was drawn independently, which the copies of one row are not.
pub(crate) fn needs_replicates(grouping: &Grouping, may_repeat_rows: bool) -> bool {
    let aggregation = &grouping.aggregation;
    !aggregation.measures().is_empty() && (may_repeat_rows || !aggregation.moments().is_recorded())
}

/// Gives their unit to the `rows` of a chunk that is to `observe` this. A level's rows must carry their random
/// groups, as a reader gives them.
pub(crate) fn with_units(rows: RowBatch, observe: Option<Observe>) -> RowBatch {
    let units = match observe {
        Some(Observe::Level(level)) => {
            let offset = level_number(level) - level_number(0);
            rows.carried[0].as_primitive::<UInt32Type>().unary(|in_lowest| in_lowest + offset)
        }
        Some(Observe::Block(block)) => UInt32Array::from_value(block, rows.count),
        None => UInt32Array::new_null(rows.count),
    };
    carrying(rows, units)
}

/// Marks rows that are in every answer from the first, and so must not be scaled up.
pub(crate) fn as_read_whole(rows: RowBatch) -> RowBatch {
    with_units(rows, Some(Observe::Block(READ_WHOLE)))
}

/// The units that `rows` carry.
pub(crate) fn units_of(rows: &RowBatch) -> Result<&UInt32Array> {
    let unknown = || Error::refusal("the rows' sampling units are not known; please report this bug");
    Ok(rows.carried.first().ok_or_else(unknown)?.as_primitive::<UInt32Type>())
}

pub(crate) fn carrying(rows: RowBatch, units: UInt32Array) -> RowBatch {
    RowBatch { carried: vec![Arc::new(units)], ..rows }
}

/// Aggregates a chunk where it is read. `read` is given a sink for the chunk's own rows, and one for those that it retires.
pub(crate) fn aggregate_chunk<T>(
    grouping: &Grouping,
    observe: Option<Observe>,
    read: impl FnOnce(Sink<'_>, Sink<'_>) -> Result<T>,
) -> Result<(Page, T)> {
    aggregate_chunk_with(grouping.aggregation.grouper(), grouping, observe, read)
}

/// Like [`aggregate_chunk`], given the grouper for the chunk's `own` rows.
pub(crate) fn aggregate_chunk_with<T>(
    mut own: Grouper<'_>,
    grouping: &Grouping,
    observe: Option<Observe>,
    read: impl FnOnce(Sink<'_>, Sink<'_>) -> Result<T>,
) -> Result<(Page, T)> {
    let add = |grouper: &mut Grouper<'_>, rows: RowBatch, observe| {
        grouping.update(grouper, &rows)?;
        if !rows.carried.is_empty() {
            grouper.assign_units(units_of(&with_units(rows, observe))?.values());
        }
        Ok(())
    };
    let mut retired = grouping.aggregation.grouper();
    let has_measures = !grouping.aggregation.measures().is_empty();
    let retire: Sink<'_> = &mut |rows| if has_measures { add(&mut retired, rows, AS_RETIRED) } else { Ok(()) };
    let outcome = read(&mut |rows| add(&mut own, rows, observe), retire)?;
    let pages = [own.finish_observing(observe)?, retired.finish_observing(AS_RETIRED)?];
    Ok((grouping.aggregation.combine(&pages)?, outcome))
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
