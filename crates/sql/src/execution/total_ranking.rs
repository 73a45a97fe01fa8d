//! Spares an estimate of a top k by a count or a sum the groups that are too small to enter it, which are nearly all.
//!
//! Invariant: a group is left out only if its estimate is sure to be below the k-th.

use arrow::buffer::BooleanBuffer;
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

/// Far more than the relative error of a total that has been through a double.
const ROUNDING: f64 = 1e-6;

/// A query that shows the groups with the greatest values of one call, and drops none otherwise.
pub(super) struct TotalRanking {
    call: usize,
}

impl TotalRanking {
    pub fn of(split: &PlanSplit, membership: &Membership) -> Option<TotalRanking> {
        let ranking = membership.ranking.as_ref().filter(|ranking| ranking.is_descending)?;
        ranking.key.formula.clone().unalias_nested().data.try_as_col()?;
        let is_sort = |it: &Operator| matches!(it.plan, LogicalPlan::Sort(_));
        let keeps_rows = |it: &Operator| matches!(it.plan, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_));
        let (first, later) = split.on_coordinator.split_first()?;
        (is_sort(first) && !later.iter().any(is_sort) && split.on_reducers.iter().all(keeps_rows))
            .then_some(TotalRanking { call: *ranking.key.calls.first()? })
    }

    /// The groups of `page` that could still enter `best`, if the call is a count or a sum, and that rules most of them out.
    pub fn candidates(
        &self,
        (aggregation, sample): (&Aggregation, &CutSample<'_>),
        page: &Page,
        best: &TopKBuffer<'_>,
    ) -> Result<Option<Page>> {
        let (count, total) = match aggregation.formulas()[self.call] {
            Some(Formula::Count { count }) if aggregation.measures()[count] != Measure::Keys => (count, count),
            Some(Formula::Sum { count, sum }) => (count, sum),
            _ => return Ok(None),
        };
        let Some(cut_off) = best.cut_off()?.filter(|_| sample.has_whole_level()) else { return Ok(None) };
        let Some((counts, totals)) = aggregation.totals_of(count, page).zip(aggregation.totals_of(total, page)) else {
            return Ok(None);
        };
        // Even a count that is scaled up has a bound. Only a sum that is not has one, since its other rows may be negative.
        let least_count = sample.least_count_behind(cut_off).filter(|_| count == total).unwrap_or(0.0);
        let (least_total, observations) = (cut_off - ROUNDING * cut_off.abs(), aggregation.observations(page));
        let is_behind = |row: usize| {
            // The sum of no values is NULL, which may come first.
            counts[row] < least_count
                || counts[row] > 0.0
                    && totals[row] < least_total
                    && observations.is_some_and(|it| sample.shows_value_so_far(it.of(row)))
        };
        let stays = BooleanBuffer::collect_bool(page.rows(), |row| !is_behind(row));
        (2 * stays.count_set_bits() < page.rows()).then(|| filtered(page, |row| stays.value(row))).transpose()
    }
}
