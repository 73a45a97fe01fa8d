//! Spares an estimate of a top k by a count the groups that are too small to enter it, which are nearly all.
//!
//! Invariant: a group is left out only if its estimate would be below the k-th, even were each of its rows scaled up.

use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::Page;
use firstlight_compute::aggregate::{Aggregation, Formula, Measure};
use firstlight_estimator::CutSample;

use super::top_k::TopKBuffer;
use super::undecided::filtered;
use crate::analysis::membership::Membership;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::Operator;

/// A query that shows the groups with the greatest values of one call, and drops none otherwise.
pub(super) struct CountRanking {
    call: usize,
}

impl CountRanking {
    pub fn of(split: &PlanSplit, membership: &Membership) -> Option<CountRanking> {
        let ranking = membership.ranking.as_ref().filter(|ranking| ranking.is_descending)?;
        ranking.key.formula.clone().unalias_nested().data.try_as_col()?;
        let is_sort = |it: &Operator| matches!(it.plan, LogicalPlan::Sort(_));
        let keeps_rows = |it: &Operator| matches!(it.plan, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_));
        let (first, later) = split.on_coordinator.split_first()?;
        (is_sort(first) && !later.iter().any(is_sort) && split.on_reducers.iter().all(keeps_rows))
            .then_some(CountRanking { call: *ranking.key.calls.first()? })
    }

    /// The groups of `page` that could still enter `best`, if the call is a count, and that rules most of them out.
    pub fn candidates(
        &self,
        (aggregation, sample): (&Aggregation, &CutSample<'_>),
        page: &Page,
        best: &TopKBuffer<'_>,
    ) -> Result<Option<Page>> {
        let Some(Formula::Count { count }) = aggregation.formulas()[self.call] else { return Ok(None) };
        let cut_off = best.cut_off()?.filter(|_| aggregation.measures()[count] != Measure::Keys);
        let Some(needed) = cut_off.and_then(|it| sample.least_count_behind(it as f64)) else { return Ok(None) };
        let counts = aggregation.totals_of(count, page);
        let counts = counts.filter(|counts| 2 * counts.iter().filter(|&&count| count >= needed).count() < counts.len());
        counts.map(|counts| filtered(page, |row| counts[row] >= needed)).transpose()
    }
}
