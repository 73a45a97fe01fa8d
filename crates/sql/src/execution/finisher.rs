//! The finish phase: merges the reducers' partial results on the coordinator, and runs the remaining operators.
//!
//! Invariant: those operators get their rows in the top-k's order, which depends only on the rows' values. So even a
//! window function, or a `LIMIT` among ties, gives the same result under any partitioning.

use arrow::array::RecordBatch;
use datafusion::common::DFSchemaRef;
use datafusion::logical_expr::LogicalPlan;
use firstlight_compute::{HashRange, Page, budget};

use super::early_rows;
use super::partial_result::CandidateRows;
use super::reducer::Reducer;
use super::top_k::ROWS_IN_AN_ESTIMATE;
use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Grouping, Operator, Order, RowBatch, Sink, is_in_hash_order, local};

/// A second aggregate's state is merged this many groups at a time, so that only its top k is ever held whole.
const GROUPS_IN_A_STEP: usize = 1 << 16;

/// Runs one of the coordinator's operators on its inputs, as [`local::apply`] does.
pub(crate) type Apply<'a> = &'a mut dyn FnMut(&LogicalPlan, Vec<RowBatch>) -> Result<RowBatch>;

/// The coordinator's part of a single-stage query.
pub(crate) struct Finisher {
    /// The schema of the rows that the reducers send.
    reduced: DFSchemaRef,
    /// Each remaining operator, with its other inputs already evaluated.
    operators: Vec<(Operator, Vec<RowBatch>)>,
}

/// The rows that an answer shows, and its full row count, which is larger if an early answer was truncated.
pub(crate) struct AnswerRows {
    pub rows: RowBatch,
    pub row_count: usize,
}

impl Finisher {
    pub(crate) fn new(split: &PlanSplit) -> Result<Finisher> {
        let operators = match &split.on_coordinator[..] {
            // A leading sort is skipped, because the top-k has already put the rows in its order.
            [Operator { plan: LogicalPlan::Sort(_), .. }, rest @ ..] => rest,
            all => all,
        };
        let mut others = local::without_repeats(operators.iter().flat_map(Operator::other_inputs))?.into_iter();
        let operators = operators.iter().map(|operator| {
            let own = others.by_ref().take(operator.other_inputs().len());
            Ok((operator.clone(), own.map(|other| local::evaluate(&other)).collect::<Result<_>>()?))
        });
        Ok(Finisher { reduced: split.reduced_schema().clone(), operators: operators.collect::<Result<_>>()? })
    }

    /// Merges the partitions' candidate rows into the answer's rows.
    pub(crate) fn merge<'a>(
        &self,
        reducer: &Reducer,
        candidate_sets: impl Iterator<Item = &'a CandidateRows> + Clone,
        exact: bool,
        apply: Apply<'_>,
    ) -> Result<AnswerRows> {
        let offered = candidate_sets.clone().map(|candidates| candidates.offered).sum();
        let Some(regrouping) = &reducer.regrouping else {
            let rows = early_rows::gather(&reducer.top_k, candidate_sets)?;
            let rows = rows.unwrap_or_else(|| RowBatch::empty(&self.reduced));
            return self.finalize(reducer, &rows, offered, exact, apply);
        };
        // Under a second aggregate the reducers sent partial aggregate state, rather than rows.
        let as_page = |rows: RowBatch| {
            Ok(Page::new(RecordBatch::try_new(regrouping.aggregation.schema().clone(), rows.columns)?))
        };
        let batches = candidate_sets.filter_map(|candidates| candidates.rows().transpose());
        let pages = batches.map(|rows| as_page(rows?)).collect::<Result<Vec<_>>>()?;
        let steps = pages.iter().map(Page::rows).sum::<usize>().div_ceil(GROUPS_IN_A_STEP) as u32;
        let mut best = reducer.top_k.start(exact);
        for step in 0..steps {
            let pieces = Vec::from_iter(pages.iter().map(|page| page.within(HashRange::of(step, steps))));
            best.offer(regrouping.evaluate(&regrouping.aggregation.combine(&pieces)?)?, Ok)?;
            budget::reserve_if_large(best.held_bytes)?;
        }
        let offered = best.offered;
        let rows = best.into_rows()?.map_or_else(|| regrouping.finalize(&[]), Ok)?;
        self.finalize(reducer, &rows, offered.max(rows.count), exact, apply)
    }

    /// The answer when no partition has a group. An aggregate without keys returns one row even then.
    pub(crate) fn of_no_groups(&self, grouping: &Grouping, reducer: &Reducer, exact: bool) -> Result<AnswerRows> {
        self.of_groups(grouping.finalize(&[])?, reducer, exact)
    }

    /// The answer, given the whole output of the first aggregate.
    pub(crate) fn of_groups(&self, groups: RowBatch, reducer: &Reducer, exact: bool) -> Result<AnswerRows> {
        self.of_groups_adjusted(groups, reducer, exact, &|_, rows| Ok(rows))
    }

    /// The same, with the output of a second aggregate and of each later operator passed through `adjust`, with its schema.
    pub(crate) fn of_groups_adjusted(
        &self,
        groups: RowBatch,
        reducer: &Reducer,
        exact: bool,
        adjust: &dyn Fn(&DFSchemaRef, RowBatch) -> Result<RowBatch>,
    ) -> Result<AnswerRows> {
        let feed = |sink: Sink<'_>| reducer.pipeline.run(groups.clone(), sink);
        let rows = match &reducer.regrouping {
            Some(regrouping) => {
                let mut pages = Vec::new();
                feed(&mut |rows| regrouping.fold(&mut pages, &rows))?;
                adjust(&self.reduced, regrouping.finalize(&pages)?)?
            }
            None => local::collect(&self.reduced, feed)?,
        };
        self.finalize(reducer, &rows, rows.count, exact, &mut |node, inputs| {
            adjust(node.schema(), local::apply(node, inputs)?)
        })
    }

    /// Sorts the merged rows and runs the remaining operators. `offered` counts the rows before the top-k dropped any.
    fn finalize(
        &self,
        reducer: &Reducer,
        rows: &RowBatch,
        offered: usize,
        exact: bool,
        apply: Apply<'_>,
    ) -> Result<AnswerRows> {
        let mut rows = reducer.top_k.rank(rows, exact)?;
        for (operator, others) in &self.operators {
            let mut inputs = others.clone();
            inputs.insert(operator.side, rows);
            rows = apply(&operator.plan, inputs)?;
        }
        if let Some((last, _)) = self.operators.last()
            && self.operators.iter().any(|(operator, _)| matches!(operator.plan, LogicalPlan::Aggregate(_)))
            && is_in_hash_order(&last.plan)
        {
            rows = Order::canonical(&[], last.plan.schema())?.first(&rows, usize::MAX)?;
        }
        let row_count = reducer.top_k.rows_in_answer(offered).unwrap_or(rows.count);
        Ok(AnswerRows { rows: if exact { rows } else { rows.slice(0, ROWS_IN_AN_ESTIMATE) }, row_count })
    }
}
