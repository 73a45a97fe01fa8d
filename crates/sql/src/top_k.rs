//! Keeps only the rows that can still appear in the answer.
//!
//! Invariant: rows are ranked by the query's `ORDER BY` and then by every column, so the best k of the partitions' best
//! k are the best k of all, ties included, however the rows were partitioned.

use datafusion::common::DFSchema;
use datafusion::logical_expr::LogicalPlan;

use super::error::Result;

use super::operators::{Operator, Order, Rows, Slice};
use super::shape::Shape;

/// The most rows that an early answer shows.
pub(super) const ROWS_IN_AN_ESTIMATE: usize = 10_000;

/// Which of the rows that reach the coordinator's operators matter, and in what order.
pub(super) struct TopK {
    pub order: Order,
    /// How many matter to the exact answer.
    length: usize,
    /// What those operators do to the number of rows, if all that they do is to drop some from each end.
    slices: Option<Vec<Slice>>,
}

impl TopK {
    pub(super) fn new(shape: &Shape) -> Result<TopK> {
        TopK::before(&shape.on_coordinator, shape.reduced_schema())
    }

    /// For rows of `schema` that are to go through `operators`.
    pub(super) fn before(operators: &[Operator], schema: &DFSchema) -> Result<TopK> {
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
        let slices = operators.iter().map(|operator| Slice::of(&operator.plan)).collect::<Result<Vec<_>>>()?;
        Ok(TopK {
            order: Order::canonical(keys, schema)?,
            length: slices.first().map_or(usize::MAX, |first| first.end()),
            slices: operators.iter().enumerate().all(keeps_order).then_some(slices),
        })
    }

    pub(super) fn is_limited(&self) -> bool {
        self.length < usize::MAX
    }

    /// Whether the operators only sort, drop rows from each end, and work on each row by itself.
    pub(super) fn keeps_order(&self) -> bool {
        self.slices.is_some()
    }

    /// How many rows matter to an answer.
    pub(super) fn length(&self, exact: bool) -> usize {
        match &self.slices {
            Some(slices) if !exact => self
                .length
                .min(slices.iter().fold(ROWS_IN_AN_ESTIMATE, |shown, slice| shown.saturating_add(slice.skip))),
            _ => self.length,
        }
    }

    /// The rows that matter, in order.
    pub(super) fn rank(&self, rows: &Rows, exact: bool) -> Result<Rows> {
        self.order.first(rows, self.length(exact))
    }

    /// How many rows the answer has if `offered` were candidates, where that follows without looking at them.
    pub(super) fn rows_in_answer(&self, offered: usize) -> Option<usize> {
        Some(self.slices.as_ref()?.iter().fold(offered, |rows, slice| rows.saturating_sub(slice.skip).min(slice.fetch)))
    }

    pub(super) fn start(&self, exact: bool) -> Contest<'_> {
        Contest { order: &self.order, length: self.length(exact), held: Vec::new(), held_bytes: 0, offered: 0 }
    }
}

/// A running best k, which holds about twice that at most.
pub(super) struct Contest<'a> {
    order: &'a Order,
    length: usize,
    held: Vec<Rows>,
    pub held_bytes: usize,
    pub offered: usize,
}

impl Contest<'_> {
    /// `furnish` adds whatever is too costly to give to rows that lose at once.
    pub(super) fn offer(&mut self, rows: Rows, furnish: impl FnOnce(Rows) -> Result<Rows>) -> Result<()> {
        self.offered += rows.count;
        let rows = furnish(self.best_of(rows.decoded()?)?)?;
        self.held_bytes += rows.bytes();
        self.held.push(rows);
        if self.held.iter().map(|rows| rows.count).sum::<usize>() / 2 > self.length {
            self.held = Vec::from_iter(self.best_held()?);
            self.held_bytes = self.held.iter().map(Rows::bytes).sum();
        }
        Ok(())
    }

    /// The winners, in no particular order.
    pub(super) fn into_rows(self) -> Result<Option<Rows>> {
        self.best_held()
    }

    fn best_held(&self) -> Result<Option<Rows>> {
        Rows::concat(&self.held)?.map(|rows| self.best_of(rows)).transpose()
    }

    fn best_of(&self, rows: Rows) -> Result<Rows> {
        if rows.count > self.length { self.order.first(&rows, self.length) } else { Ok(rows) }
    }
}
