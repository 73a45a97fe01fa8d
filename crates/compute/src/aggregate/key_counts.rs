//! Distinct counts of the column by which a table is sampled. Unlike other distinct counts they can be estimated, since
//! each key is drawn once, however many rows it has.
//!
//! A mapper cannot observe such a count, because it does not know which of its keys other chunks have counted too. So a
//! reducer observes it afresh for each estimate, from the group's list of keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use firstlight_model::BlockId;

use super::Aggregation;
use super::arrays::list_of;
use super::moments::{is_of_single_rows, replicate_of};
use super::state::State;
use super::state::values::Lists;
use crate::error::Result;
use crate::page::Page;

impl Aggregation {
    /// Makes these calls estimable. Each must be a distinct count of the column by which the table is sampled.
    pub fn with_key_counts(mut self, calls: &[usize]) -> Aggregation {
        calls.iter().for_each(|&call| self.layout.measure_distinct(call));
        Aggregation::assemble(self.keys, self.layout, self.observable || !calls.is_empty())
    }

    /// The same page of an aggregate by the key, with the observations of only the groups whose rows were drawn singly.
    pub fn retain_single_rows(&self, page: &Page) -> Result<Page> {
        let Some(observations) = self.observations(page) else { return Ok(page.clone()) };
        let (mut numbers, mut ends) = (Vec::new(), Vec::with_capacity(page.rows()));
        for row in 0..page.rows() {
            if observations.of(row).any(|it| is_of_single_rows(it.block)) {
                numbers.extend(
                    observations.of(row).flat_map(|it| [it.block.into()].into_iter().chain(it.measures.to_vec())),
                );
            }
            ends.push(numbers.len());
        }
        self.with_observations(page, numbers, &ends)
    }

    /// The same page, with each key that a group counts observed in its sampling unit. `unit_of` gives the number of that
    /// unit for each of some keys, or `None` to leave the key out.
    pub fn observe_keys(
        &self,
        page: Page,
        unit_of: impl Fn(&ArrayRef) -> Result<Vec<Option<BlockId>>>,
    ) -> Result<Page> {
        let mut counted = Vec::new();
        for (measure, (state, column)) in self.layout.measured_columns(self.states(&page)).enumerate() {
            if let State::Values { input, counted: false } = state {
                let lists = Lists::new(column);
                counted.push((measure, unit_of(&input.encoding.decode(&lists.values)?)?, lists.offsets));
            }
        }
        let Some(observations) = self.observations(&page) else { return Ok(page) };

        let (mut numbers, mut ends) = (Vec::new(), Vec::with_capacity(page.rows()));
        for row in 0..page.rows() {
            let mut entries = BTreeMap::from_iter(observations.of(row).map(|it| (it.block, it.measures.to_vec())));
            for &(measure, ref units, ref offsets) in &counted {
                // What the mappers observed counts a key once for each chunk that has it.
                entries.values_mut().for_each(|amounts| amounts[measure] = 0.0);
                for &unit in units[offsets[row]..offsets[row + 1]].iter().flatten() {
                    for number in replicate_of(unit).map(|(level, _)| level).into_iter().chain([unit]) {
                        entries.entry(number).or_insert_with(|| vec![0.0; self.measures().len()])[measure] += 1.0;
                    }
                }
            }
            numbers.extend(entries.into_iter().flat_map(|(number, it)| [number.into()].into_iter().chain(it)));
            ends.push(numbers.len());
        }
        self.with_observations(&page, numbers, &ends)
    }

    fn with_observations(&self, page: &Page, numbers: Vec<f64>, ends: &[usize]) -> Result<Page> {
        let mut columns = page.batch().columns().to_vec();
        columns.pop();
        columns.push(list_of(ends, Arc::new(Float64Array::from(numbers)))?);
        self.page(columns)
    }
}
