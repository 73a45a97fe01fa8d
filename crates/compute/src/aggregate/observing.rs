//! What an [`Aggregation`] records for the estimator, and how the estimator reads it: measures, observations, moments.
//!
//! Invariant: nothing here changes a value that [`Aggregation::evaluate`] gives.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use firstlight_model::BlockId;

use super::Aggregation;
use super::error::failure;
use super::measures::{self, Formula, Measure, Observations, Observe};
use super::moments::{self, MomentLayout, READ_WHOLE, is_retired, level_number};
use super::state::{GroupedRows, State, sampled_values};
use crate::error::Result;
use crate::page::Page;

impl Aggregation {
    /// Drops the observations column, for an aggregation that will never be estimated.
    pub fn without_observations(self) -> Aggregation {
        Aggregation::assemble(self.keys, self.layout, false)
    }

    /// Whether pages have room for observations.
    pub fn is_observable(&self) -> bool {
        self.observable
    }

    /// Whether retired rows can be [marked](super::Grouper::mark_retired) among the others, which records only their moments.
    pub fn can_mark_retired(&self) -> bool {
        self.observable && !self.layout.states.iter().any(State::holds_retired_values)
    }

    /// Records fewer moments, given that calls are combined in one expression only within each of the `joint` sets.
    pub fn with_joint_calls(mut self, joint: &[Vec<usize>]) -> Aggregation {
        self.layout.plan_moments(joint);
        self
    }

    /// The additive measures behind the calls that can be estimated. Empty if there are no such calls.
    pub fn measures(&self) -> &[Measure] {
        &self.layout.measures
    }

    /// For each call, how it follows from the measures, or `None` if it cannot be estimated.
    pub fn formulas(&self) -> &[Option<Formula>] {
        &self.layout.formulas
    }

    /// Every measure of every row, as `totals[measure][row]`.
    pub fn totals(&self, page: &Page) -> Vec<Vec<f64>> {
        self.layout.totals(self.states(page))
    }

    /// One measure of every row, if there is such a measure.
    pub fn totals_of(&self, measure: usize, page: &Page) -> Option<Vec<f64>> {
        self.layout.measured_columns(self.states(page)).nth(measure).map(|(state, column)| state.totals(column))
    }

    /// What each observed block added to each row, or `None` if this aggregation keeps no observations.
    pub fn observations<'a>(&self, page: &'a Page) -> Option<Observations<'a>> {
        let column = page.batch().columns().last().filter(|_| self.observable)?;
        Some(Observations::new(column, self.measures().len()))
    }

    /// Which moments a chunk of the table's sample records, and how to add them up.
    pub fn moments(&self) -> &MomentLayout {
        &self.layout.moments
    }

    /// The same page with only the observations whose numbers are `wanted`. Its states are unchanged.
    pub fn retain_observations(&self, page: &Page, wanted: impl Fn(BlockId) -> bool) -> Result<Page> {
        let Some(observations) = self.observations(page) else { return Ok(page.clone()) };
        let mut columns = page.batch().columns().to_vec();
        columns.pop();
        columns.push(observations.only(wanted)?);
        self.page(columns)
    }

    /// The page of one of a table's own blocks, which observed nothing, as it would be if it had [observed](Observe::Block) that.
    pub fn observed_as(&self, page: Page, block: BlockId) -> Result<Page> {
        if !self.observable || page.rows() == 0 {
            return Ok(page);
        }
        let mut columns = page.batch().columns().to_vec();
        columns.pop();
        // Every group of such a page has rows.
        columns.push(measures::observe(&[(block, self.totals(&page))], &vec![1; page.rows()])?);
        self.page(columns)
    }

    /// The same page without the groups that have only [retired](moments::RETIRED) rows. A cut has such groups if it holds
    /// one of the table's blocks, but not yet all of the sample. Groups that only a census has met are left out too.
    pub fn without_empty_groups(&self, page: Page) -> Result<Page> {
        let rows = self.layout.measured_columns(self.states(&page)).next().map(|it| it.1.as_primitive::<Int64Type>());
        let Some(rows) = rows.filter(|rows| rows.values().contains(&0)) else { return Ok(page) };
        let has_rows = BooleanArray::from_unary(rows, |rows| rows > 0);
        filter_record_batch(page.batch(), &has_rows).map(Page::new).map_err(failure)
    }

    /// The page of one group with no rows, if this aggregation has no keys and does nothing but count.
    pub fn zero_counts(&self) -> Result<Option<Page>> {
        let is_count = |formula: &Option<Formula>| matches!(formula, Some(Formula::Count { .. }));
        if !(self.observable && self.keys.is_empty() && self.formulas().iter().all(is_count)) {
            return Ok(None);
        }
        let hashes: ArrayRef = Arc::new(UInt32Array::from(vec![0]));
        let states = self.layout.states.iter().map(|state| state.of_no_rows(1)).collect::<Result<_>>()?;
        self.page([vec![hashes], states, vec![measures::unobserved(1)]].concat()).map(Some)
    }

    /// Completes a chunk's page, given its hashes and keys and then its states. `units` are as
    /// [`Grouper::assign_units`] collects them.
    pub(super) fn first_page(
        &self,
        mut columns: Vec<ArrayRef>,
        rows: &GroupedRows,
        observe: Option<Observe>,
        units: &[BlockId],
    ) -> Result<Page> {
        let level = observe.and_then(|observe| match observe {
            Observe::Level(level) => Some(level_number(level)),
            Observe::Block(READ_WHOLE) => Some(READ_WHOLE),
            Observe::Block(number) => moments::replicate_of(number).map(|(level, _)| level),
        });
        if let Some(level) = level {
            let states = &mut columns[1 + self.keys.len()..];
            for (place, state) in self.layout.states.iter().enumerate() {
                states[place] = match *state {
                    State::SampledValues { all, .. } => sampled_values::of_level(&states[all], level)?,
                    State::RetiredKeys { all, .. } if is_retired(level) || level == READ_WHOLE => states[all].clone(),
                    _ => continue,
                };
            }
        }
        if self.observable {
            let totals = || self.layout.totals(&columns[1 + self.keys.len()..]);
            columns.push(match observe {
                Some(Observe::Block(number)) => {
                    // A random group's rows also count toward the totals of their level.
                    let (totals, level) = (totals(), moments::replicate_of(number).map(|(level, _)| level));
                    let of_level = level.map(|level| (level, totals.clone()));
                    measures::observe(&Vec::from_iter(of_level.into_iter().chain([(number, totals)])), &rows.sizes)?
                }
                Some(Observe::Level(level)) if !units.is_empty() => {
                    self.observe_replicates(level, rows, &totals(), units)?
                }
                Some(Observe::Level(level)) => {
                    let states = self.layout.measured_states();
                    measures::observe(&self.layout.moments.observe(level, &states, rows, totals()), &rows.sizes)?
                }
                None => measures::unobserved(rows.groups),
            });
        }
        if level.is_some_and(is_retired) {
            for (column, state) in columns[1 + self.keys.len()..].iter_mut().zip(&self.layout.states) {
                if !state.holds_retired_values() {
                    *column = state.of_no_rows(rows.groups)?;
                }
            }
        }
        self.page(columns)
    }
}
