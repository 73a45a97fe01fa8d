//! A partial result from the last one and the groups that have changed, for a top k or a grouping of a grouping.
//!
//! A second aggregate loses what those groups gave it, and gains what they give now. A top k is chosen among them and its
//! old leaders. That is right if the other groups' estimates have not moved, and the new k-th is not behind the old one.
//!
//! Invariant: whatever cannot be shown to give the result of a whole pass is declined.

use arrow::array::RecordBatch;
use firstlight_compute::{Changes, Coverage, EarlyResult, Page, Pages};
use firstlight_model::Failure;

use super::answers::AnswerBuilder;
use super::partial_result::{CandidateRows, PartialResult, Tally};
use super::reducer::state_of;
use crate::error::Result;
use crate::operators::Grouping;

impl AnswerBuilder {
    /// See [`Program::reduce_early`](firstlight_compute::Program::reduce_early).
    pub(super) fn reduce_early(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        coverage: &Coverage,
    ) -> Result<EarlyResult, Failure> {
        self.early_result(self.partial_or_failure(grouping, state, coverage)?, coverage)
    }

    /// See [`Program::reduce_changes`](firstlight_compute::Program::reduce_changes).
    pub(super) fn reduce_changes(
        &self,
        grouping: &Grouping,
        earlier: &EarlyResult,
        changes: Changes<'_>,
        coverage: &Coverage,
    ) -> Result<Option<EarlyResult>, Failure> {
        let is_scaled = !grouping.aggregation.measures().is_empty();
        if self.estimator.as_ref().is_some_and(|it| is_scaled && !it.scales_alike(&earlier.coverage, coverage)) {
            return Ok(None);
        }
        let old = PartialResult::from_bytes(&earlier.bytes)?;
        match self.changed_partial(grouping, old, changes, coverage).map_err(Failure::from) {
            // The whole pass will meet this failure too, and withhold the answer.
            Err(Failure::Permanent(_)) => Ok(None),
            outcome => outcome?.map(|partial| self.early_result(partial, coverage)).transpose(),
        }
    }

    fn early_result(&self, partial: PartialResult, coverage: &Coverage) -> Result<EarlyResult, Failure> {
        let can_follow = match &self.reducer.regrouping {
            Some(outer) => self.estimator.is_none() && outer.aggregation.can_subtract(),
            // Without a ranking, a group that comes to pass a filter leaves a gap among the largest hidden ones.
            None => {
                self.estimator.is_some()
                    && !self.receipt
                    && self.reducer.membership.as_ref().is_none_or(|it| it.ranking.is_some())
            }
        };
        let can_follow =
            can_follow && self.derived.is_none() && partial.failure.is_none() && !partial.scaled.is_trimmed;
        Ok(EarlyResult {
            bytes: partial.to_bytes()?,
            coverage: coverage.clone(),
            watched: can_follow.then_some(partial.leaders),
            is_settled: false,
        })
    }

    fn changed_partial(
        &self,
        grouping: &Grouping,
        old: PartialResult,
        Changes { before, after }: Changes<'_>,
        coverage: &Coverage,
    ) -> Result<Option<PartialResult>> {
        let removed = self.partial(grouping, before, coverage, Tally::default())?;
        let new = self.partial(grouping, after, coverage, old.tally().minus(removed.tally()))?;
        let Some(outer) = &self.reducer.regrouping else {
            let (old_rows, new_rows) = (old.scaled.rows()?, new.scaled.rows()?);
            let holds = match (old_rows.filter(|rows| rows.count < old.scaled.offered), new_rows) {
                (None, _) => true,
                (Some(_), None) => false,
                (Some(old_rows), Some(new_rows)) => self.reducer.top_k.is_as_good(new_rows, old_rows)?,
            };
            return Ok(holds.then_some(new));
        };
        let page = |state: &CandidateRows| -> Result<Page> {
            let columns = state.rows()?.map(|rows| rows.columns).unwrap_or_default();
            Ok(Page::new(RecordBatch::try_new(outer.aggregation.schema().clone(), columns)?))
        };
        let state = outer.aggregation.subtract(vec![page(&old.plain)?, page(&new.plain)?], &[page(&removed.plain)?])?;
        state.map(|state| Ok(PartialResult { plain: state_of(outer, &[state])?, ..new })).transpose()
    }
}
