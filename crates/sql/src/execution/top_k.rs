//! Keeps only the rows that can still appear in the answer.
//!
//! Invariant: rows are ranked by the query's `ORDER BY` and then by every column, so the best k of the partitions' best
//! k are the best k of all, ties included, however the rows were partitioned.

use datafusion::common::DFSchema;
use datafusion::logical_expr::LogicalPlan;

use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Operator, Order, RowBatch, RowLimit};

/// The most rows that an early answer shows.
pub(crate) const ROWS_IN_AN_ESTIMATE: usize = 10_000;

/// Which of the rows that reach the coordinator's operators matter, and in what order.
pub(crate) struct TopK {
    pub order: Order,
    /// How many matter to the exact answer.
    length: usize,
    /// What those operators do to the number of rows, if all that they do is to drop some from each end.
    limits: Option<Vec<RowLimit>>,
}

impl TopK {
    pub(crate) fn new(split: &PlanSplit) -> Result<TopK> {
        TopK::before(&split.on_coordinator, split.reduced_schema())
    }

    /// For rows of `schema` that are to go through `operators`.
    pub(crate) fn before(operators: &[Operator], schema: &DFSchema) -> Result<TopK> {
        let first = operators.first().map(|operator| &operator.plan);
        let keys = match first {
            Some(LogicalPlan::Sort(sort)) => &sort.expr[..],
            _ => &[],
        };
        let keeps_order = |(place, operator): (usize, &Operator)| match operator.plan {
            LogicalPlan::Limit(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => true,
            LogicalPlan::Sort(_) => place == 0,
            _ => false,
        };
        let limits = operators.iter().map(|operator| RowLimit::of(&operator.plan)).collect::<Result<Vec<_>>>()?;
        Ok(TopK {
            order: Order::canonical(keys, schema)?,
            length: limits.first().map_or(usize::MAX, |first| first.end()),
            limits: operators.iter().enumerate().all(keeps_order).then_some(limits),
        })
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.length < usize::MAX
    }

    /// Whether the operators only sort, drop rows from each end, and work on each row by itself.
    pub(crate) fn keeps_order(&self) -> bool {
        self.limits.is_some()
    }

    /// How many rows matter to an answer.
    pub(crate) fn length(&self, exact: bool) -> usize {
        match &self.limits {
            Some(limits) if !exact => self
                .length
                .min(limits.iter().fold(ROWS_IN_AN_ESTIMATE, |shown, limit| shown.saturating_add(limit.skip))),
            _ => self.length,
        }
    }

    /// The rows that matter, in order.
    pub(crate) fn rank(&self, rows: &RowBatch, exact: bool) -> Result<RowBatch> {
        self.order.first(rows, self.length(exact))
    }

    /// How many rows the answer has if `offered` were candidates, where that follows without looking at them.
    pub(crate) fn rows_in_answer(&self, offered: usize) -> Option<usize> {
        Some(self.limits.as_ref()?.iter().fold(offered, |rows, limit| rows.saturating_sub(limit.skip).min(limit.fetch)))
    }

    pub(crate) fn start(&self, exact: bool) -> TopKBuffer<'_> {
        TopKBuffer { order: &self.order, length: self.length(exact), held: Vec::new(), held_bytes: 0, offered: 0 }
    }
}

/// A running best k, which holds about twice that at most.
pub(crate) struct TopKBuffer<'a> {
    order: &'a Order,
    length: usize,
    held: Vec<RowBatch>,
    pub held_bytes: usize,
    pub offered: usize,
}

impl TopKBuffer<'_> {
    /// `furnish` adds whatever is too costly to give to rows that lose at once.
    pub(crate) fn offer(&mut self, rows: RowBatch, enrich: impl FnOnce(RowBatch) -> Result<RowBatch>) -> Result<()> {
        self.offered += rows.count;
        let rows = enrich(self.best_of(rows.decoded()?)?)?;
        self.held_bytes += rows.bytes();
        self.held.push(rows);
        if self.held.iter().map(|rows| rows.count).sum::<usize>() / 2 > self.length {
            self.held = Vec::from_iter(self.best_held()?);
            self.held_bytes = self.held.iter().map(RowBatch::bytes).sum();
        }
        Ok(())
    }

    /// The winners, in no particular order.
    pub(crate) fn into_rows(self) -> Result<Option<RowBatch>> {
        self.best_held()
    }

    fn best_held(&self) -> Result<Option<RowBatch>> {
        RowBatch::concat(&self.held)?.map(|rows| self.best_of(rows)).transpose()
    }

    fn best_of(&self, rows: RowBatch) -> Result<RowBatch> {
        if rows.count > self.length { self.order.first(&rows, self.length) } else { Ok(rows) }
    }
}
