//! Aggregates a block's own rows and its [retired](RETIRED) ones together, so that they are filtered and grouped once.
//!
//! Invariant: the page is the one that aggregating the two kinds apart, and combining their pages, would give.

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use firstlight_storage::tables::{Selection, expand};

use super::error::failure;
use super::moments::RETIRED;
use super::routes::RowGroups;
use super::state::GroupedRows;
use super::{Aggregation, measures};
use crate::error::Result;

/// A copy of a chunk's retired rows.
pub(super) struct RetiredRows {
    groups: RowGroups,
    arguments: Vec<Vec<ArrayRef>>,
    filters: Vec<Vec<BooleanArray>>,
}

impl RetiredRows {
    /// Copies the rows that each batch's `marks` mark, and leaves them out of `rows`.
    pub fn split_off(marks: &[BooleanBuffer], rows: &mut GroupedRows) -> Result<RetiredRows> {
        let selections = Vec::from_iter(marks.iter().map(Selection::new));
        let mut all_marks = BooleanBufferBuilder::new(rows.count());
        marks.iter().for_each(|marks| all_marks.append_buffer(marks));
        let all_marks = all_marks.finish();
        let groups = match &selections[..] {
            [only] => rows.split_off(only, &all_marks),
            _ => rows.split_off(&Selection::new(&all_marks), &all_marks),
        };

        // Few rows are retired, and each state would otherwise work through all of a dictionary's entries for them.
        let pick = |(batch, rows): (&ArrayRef, &Selection)| match rows.filter(batch)? {
            picked if has_many_numbers(&picked) => expand(picked.as_any_dictionary()),
            picked => Ok(picked),
        };
        let of_argument =
            |batches: &Vec<ArrayRef>| batches.iter().zip(&selections).map(|it| pick(it).map_err(failure)).collect();
        let of_batch = |(batch, rows): (&BooleanArray, &Selection)| {
            BooleanArray::new(rows.filter_bits(batch.values()), rows.filter_nulls(batch.nulls()))
        };
        let filters =
            rows.filters.iter().map(|batches| batches.iter().zip(&selections).map(of_batch).collect()).collect();
        let arguments = rows.arguments.iter().map(of_argument).collect::<Result<_>>()?;
        Ok(RetiredRows { groups, arguments, filters })
    }

    /// The observations column of the chunk's page.
    pub fn observe(self, aggregation: &Aggregation) -> Result<ArrayRef> {
        let rows = GroupedRows::of(self.groups, &self.arguments, &self.filters);
        let states = aggregation.layout.measured_states();
        let totals = states.iter().map(|state| Ok(state.totals(&state.accumulate(&rows)?))).collect::<Result<_>>()?;
        measures::observe(&aggregation.layout.moments.observe(RETIRED, &states, &rows, totals), &rows.sizes)
    }
}

/// Whether this is a dictionary of numbers, with at least one entry for every four rows.
fn has_many_numbers(array: &ArrayRef) -> bool {
    let entries = array.as_any_dictionary_opt().map(|dictionary| dictionary.values());
    entries.is_some_and(|entries| entries.data_type().is_primitive() && 4 * entries.len() >= array.len())
}
