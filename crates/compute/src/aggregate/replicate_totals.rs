//! Observes a chunk's [random groups](super::replicates) in one more pass over its rows. Aggregating each random group
//! apart gives the same page, but must find, hash and sort the chunk's groups once for each.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use firstlight_model::{BlockId, Level};

use super::Aggregation;
use super::arrays::list_of;
use super::moments::{level_number, replicate_number};
use super::state::{GroupedRows, State};
use crate::error::Result;

impl Aggregation {
    /// The observations column of a chunk of `level`, given each group's `totals` and the number of each row's random
    /// group. A group is observed only in the random groups that hold some of its rows, so a small group stays small.
    pub(super) fn observe_replicates(
        &self,
        level: Level,
        rows: &GroupedRows,
        totals: &[Vec<f64>],
        units: &[BlockId],
    ) -> Result<ArrayRef> {
        // A *cell* is one group's rows in one unit. A level has 128 units, so each group has a bit for each of its cells.
        let first_unit = replicate_number(level, 0);
        let bits_of_rows = || {
            rows.group_of_row().iter().zip(units).map(|(&group, unit)| (group as usize, 1_u128 << (unit - first_unit)))
        };
        let mut present = vec![0_u128; rows.groups];
        bits_of_rows().for_each(|(group, bit)| present[group] |= bit);
        let mut first_cells = vec![0];
        present.iter().for_each(|bits| first_cells.push(first_cells[first_cells.len() - 1] + bits.count_ones()));
        let cell_of = |(group, bit): (usize, u128)| first_cells[group] + (present[group] & (bit - 1)).count_ones();
        let cells = rows.regrouped(bits_of_rows().map(cell_of).collect(), first_cells[rows.groups] as usize);

        let totals_of_cells = |state: &State| match state {
            // Only a reducer can observe a distinct count.
            State::Values { .. } => Ok(vec![0.0; cells.groups]),
            _ => Ok(state.totals(&state.accumulate(&cells)?)),
        };
        let of_cells = self.layout.measured_states().into_iter().map(totals_of_cells).collect::<Result<Vec<_>>>()?;
        let mut numbers = Vec::with_capacity((rows.groups + cells.groups) * (1 + totals.len()));
        let mut ends = Vec::with_capacity(rows.groups);
        for (group, mut bits) in present.into_iter().enumerate() {
            numbers.push(f64::from(level_number(level)));
            numbers.extend(totals.iter().map(|of_measure| of_measure[group]));
            for cell in first_cells[group]..first_cells[group + 1] {
                numbers.push(f64::from(first_unit + bits.trailing_zeros()));
                numbers.extend(of_cells.iter().map(|of_measure| of_measure[cell as usize]));
                bits &= bits - 1;
            }
            ends.push(numbers.len());
        }
        list_of(&ends, Arc::new(Float64Array::from(numbers)))
    }
}
