//! Distinct counts of the column by which a table is sampled. Unlike other distinct counts they can be estimated, since
//! each key is drawn once, however many rows it has.
//!
//! A mapper cannot observe such a count, because it does not know which of its keys other chunks have counted too. So a
//! reducer observes it afresh for each estimate, from the group's list of keys.
//!
//! A sampled key is retired once any block that was read has had it, since the unsampled keys of those blocks are all counted.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, Int64Array};
use arrow::datatypes::Int64Type;
use firstlight_model::BlockId;

use super::Aggregation;
use super::arrays::list_of;
use super::moments::{READ_WHOLE, RETIRED, is_of_single_rows, replicate_number, replicate_of};
use super::state::values::Lists;
use super::state::{Selection, State};
use crate::error::Result;
use crate::page::Page;

impl Aggregation {
    /// Makes these calls estimable. Each must be a distinct count of the column by which the table is sampled.
    pub fn with_key_counts(mut self, calls: &[usize]) -> Aggregation {
        calls.iter().for_each(|&call| self.layout.measure_distinct(call));
        Aggregation::assemble(self.keys, self.layout, self.observable || !calls.is_empty())
    }

    /// Lets an aggregate with no calls tell which of its groups are retired. Each then counts the
    /// table's own blocks that have shown it. Each chunk's page must be [marked](Self::marked).
    pub fn with_retired_groups(mut self) -> Aggregation {
        self.layout.states.push(State::Count(Selection::default()));
        Aggregation::assemble(self.keys, self.layout, false)
    }

    /// The same page of one chunk of such an aggregate, given whether that chunk `retires` its groups.
    pub fn marked(&self, page: &Page, retires: bool) -> Result<Page> {
        let mut columns = page.batch().columns().to_vec();
        columns[1 + self.keys.len()] = Arc::new(Int64Array::from_value(retires.into(), page.rows()));
        self.page(columns)
    }

    /// For each group of such an aggregate, how many chunks have retired it.
    pub fn retirements<'a>(&self, page: &'a Page) -> &'a [i64] {
        self.states(page)[0].as_primitive::<Int64Type>().values()
    }

    /// The same page of an aggregate by the key, with the observations of only the groups whose rows were drawn singly.
    pub fn retain_single_rows(&self, page: &Page) -> Result<Page> {
        let Some(observations) = self.observations(page).filter(|it| !it.numbers.is_empty()) else {
            return Ok(page.clone());
        };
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

    /// The same page, with each key that a group counts observed in its sampling unit. Of some keys, `units_of` lists
    /// those that are sampled, in order, each as its position and the number of its unit.
    pub fn observe_keys(
        &self,
        page: Page,
        units_of: impl Fn(&ArrayRef) -> Result<Vec<(u32, BlockId)>>,
    ) -> Result<Page> {
        let mut counted = Vec::new();
        for (state, retired) in self.layout.states.iter().zip(self.states(&page)) {
            let State::RetiredKeys { all, encoding } = state else { continue };
            let Some(measure) = self.layout.measure_of(*all) else { continue };
            let [all, retired] = [&self.states(&page)[*all], retired].map(Lists::new);
            counted.push((measure, units_of(&encoding.decode(&all.values)?)?, all.offsets));
            let retire = |(key, unit)| Some((key, replicate_number(RETIRED, replicate_of(unit)?.1 as u64)));
            let units = units_of(&encoding.decode(&retired.values)?)?.into_iter().filter_map(retire).collect();
            counted.push((measure, units, retired.offsets));
        }
        let Some(observations) = self.observations(&page) else { return Ok(page) };

        let (mut numbers, mut ends) = (Vec::new(), Vec::with_capacity(page.rows()));
        let (mut keys_in_unit, mut seen) = (vec![0_u32; (BlockId::MAX - READ_WHOLE) as usize + 1], Vec::new());
        for row in 0..page.rows() {
            let mut entries = BTreeMap::from_iter(observations.of(row).map(|it| (it.block, it.measures.to_vec())));
            // What the mappers observed counts a key once for each chunk that has it.
            for &(measure, ..) in &counted {
                entries.values_mut().for_each(|amounts| amounts[measure] = 0.0);
            }
            for &(measure, ref units, ref offsets) in &counted {
                let place = |unit: BlockId| (unit - READ_WHOLE) as usize;
                let [first, end] = [row, row + 1].map(|row| units.partition_point(|it| (it.0 as usize) < offsets[row]));
                for &(_, unit) in &units[first..end] {
                    seen.extend((keys_in_unit[place(unit)] == 0).then_some(unit));
                    keys_in_unit[place(unit)] += 1;
                }
                for unit in seen.drain(..) {
                    let keys = f64::from(std::mem::take(&mut keys_in_unit[place(unit)]));
                    for number in replicate_of(unit).map(|(level, _)| level).into_iter().chain([unit]) {
                        entries.entry(number).or_insert_with(|| vec![0.0; self.measures().len()])[measure] += keys;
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
