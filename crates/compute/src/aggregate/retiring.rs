//! Aggregates a block's own rows and its [retired](RETIRED) ones together, so that they are filtered and grouped once.
//!
//! Invariant: the page is the one that aggregating the two kinds apart, and combining their pages, would give.

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use firstlight_storage::simd;
use firstlight_storage::tables::Selection;

use super::error::failure;
use super::moments::RETIRED;
use super::scatter::count_by_group;
use super::state::GroupedRows;
use super::{Aggregation, measures};
use crate::error::Result;

/// A copy of a chunk's retired rows.
pub(super) struct RetiredRows {
    group_of_row: Vec<u32>,
    sizes: Vec<i64>,
    arguments: Vec<Vec<ArrayRef>>,
    filters: Vec<Vec<BooleanArray>>,
}

impl RetiredRows {
    /// Copies the rows that each batch's `marks` mark, and moves the originals to one extra group, after all the others.
    pub fn split_off(
        marks: &[BooleanBuffer],
        (groups_of_all, sizes_of_all): (&mut [u32], &mut Vec<i64>),
        arguments: &[Vec<ArrayRef>],
        filters: &[Vec<BooleanArray>],
    ) -> Result<RetiredRows> {
        let selections = Vec::from_iter(marks.iter().map(Selection::new));
        let (mut group_of_row, mut first_row) = (Vec::new(), 0);
        for (marks, selection) in marks.iter().zip(&selections) {
            let groups = &mut groups_of_all[first_row..][..marks.len()];
            group_of_row.append(&mut selection.filter_values(groups));
            simd::fill_where(groups, marks, true, sizes_of_all.len() as u32);
            first_row += marks.len();
        }
        let sizes = count_by_group(&group_of_row, sizes_of_all.len());
        sizes_of_all.iter_mut().zip(&sizes).for_each(|(own, retired)| *own -= retired);
        sizes_of_all.push(group_of_row.len() as i64);

        let of_argument = |batches: &Vec<ArrayRef>| {
            batches.iter().zip(&selections).map(|(batch, rows)| rows.filter(batch).map_err(failure)).collect()
        };
        let of_batch = |(batch, rows): (&BooleanArray, &Selection)| {
            BooleanArray::new(rows.filter_bits(batch.values()), rows.filter_nulls(batch.nulls()))
        };
        let filters = filters.iter().map(|batches| batches.iter().zip(&selections).map(of_batch).collect()).collect();
        let arguments = arguments.iter().map(of_argument).collect::<Result<_>>()?;
        Ok(RetiredRows { group_of_row, sizes, arguments, filters })
    }

    /// The observations column of the chunk's page.
    pub fn observe(self, aggregation: &Aggregation) -> Result<ArrayRef> {
        let rows = GroupedRows::new(self.group_of_row, self.sizes, &self.arguments, &self.filters);
        let states = aggregation.layout.measured_states();
        let totals = states.iter().map(|state| Ok(state.totals(&state.accumulate(&rows)?))).collect::<Result<_>>()?;
        measures::observe(&aggregation.layout.moments.observe(RETIRED, &states, &rows, totals), &rows.sizes)
    }
}
