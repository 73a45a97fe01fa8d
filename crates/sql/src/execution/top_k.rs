//! Top-k pushdown: keeps only the rows that can still appear in the answer.
//!
//! Invariant: rows are ordered by the query's `ORDER BY` and then by every column. So the top k of the partitions' top
//! k are the top k overall, ties included, however the rows were partitioned.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::DFSchema;
use datafusion::logical_expr::LogicalPlan;

use crate::analysis::split::PlanSplit;
use crate::error::Result;
use crate::operators::{Operator, Order, RowBatch, RowLimit, TopRanks, WindowKernels, ranks_passing};

/// The most rows that an early answer shows.
pub(crate) const ROWS_IN_AN_ESTIMATE: usize = 10_000;

/// How many of the rows bound for the coordinator's operators are needed, and in what order.
pub(crate) struct TopK {
    pub order: Order,
    /// The k of the exact answer: `OFFSET` plus `LIMIT`, or `usize::MAX` without a limit.
    length: usize,
    /// Each operator's limit, if the operators preserve the order and change the row count only by their limits.
    limits: Option<Vec<RowLimit>>,
    /// The first operator and the ranks of it that an early answer needs, if that is a window under a filter.
    top_ranks: Option<(WindowKernels, TopRanks)>,
}

impl TopK {
    pub(crate) fn new(split: &PlanSplit) -> Result<TopK> {
        TopK::before(&split.on_coordinator, split.reduced_schema())
    }

    /// The top-k for rows of `schema` that will go through `operators`.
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
            top_ranks: None,
        })
    }

    /// The same, but if these `operators` begin by keeping the first few rows of each partition, early answers drop the others.
    pub(super) fn within_partitions(self, operators: &[Operator]) -> TopK {
        let top_ranks = || {
            let (first @ LogicalPlan::Window(window), above) = operators.split_first().map(|it| (&it.0.plan, it.1))?
            else {
                return None;
            };
            let is_between =
                |it: &&LogicalPlan| matches!(it, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_));
            let between = Vec::from_iter(above.iter().map(|it| &it.plan).take_while(is_between));
            let LogicalPlan::Filter(filter) = &above.get(between.len())?.plan else { return None };
            WindowKernels::of(first).zip(ranks_passing(&filter.predicate, &between, window))
        };
        TopK { top_ranks: top_ranks(), ..self }
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.length < usize::MAX
    }

    /// Whether the operators only sort, limit and project, so that sorted rows can be streamed through them.
    pub(crate) fn keeps_order(&self) -> bool {
        self.limits.is_some()
    }

    /// Whether the answer begins with the first rows of the top k, so that those alone make its beginning.
    pub(super) fn shows_first_rows(&self) -> bool {
        self.limits.as_ref().is_some_and(|limits| limits.iter().all(|limit| limit.skip == 0))
    }

    /// The k for an exact or an early answer. An early one needs only the rows that it shows, plus any `OFFSET`.
    pub(crate) fn length(&self, exact: bool) -> usize {
        match &self.limits {
            Some(limits) if !exact => self
                .length
                .min(limits.iter().fold(ROWS_IN_AN_ESTIMATE, |shown, limit| shown.saturating_add(limit.skip))),
            _ => self.length,
        }
    }

    /// The top k of `rows`, in order.
    pub(crate) fn rank(&self, rows: &RowBatch, exact: bool) -> Result<RowBatch> {
        self.order.first(rows, self.length(exact))
    }

    /// Whether the `new` top k has as many rows as the `old`, and none that is behind all of those.
    pub(super) fn is_as_good(&self, new: RowBatch, old: RowBatch) -> Result<bool> {
        let (length, has_as_many) = (old.count, new.count == old.count);
        let marked = |(rows, is_old): (RowBatch, bool)| RowBatch {
            carried: vec![Arc::new(BooleanArray::from(vec![is_old; rows.count]))],
            ..rows
        };
        let both = RowBatch::concat(&[(new, false), (old, true)].map(marked))?;
        let Some(both) = both.filter(|_| has_as_many && length > 0) else { return Ok(false) };
        // The sort is stable, so of two equal rows the old one is last.
        Ok(self.order.first(&both, both.count)?.carried[0].as_boolean().value(both.count - 1))
    }

    /// The answer's row count given `offered` input rows, if it follows from the limits alone.
    pub(crate) fn rows_in_answer(&self, offered: usize) -> Option<usize> {
        Some(self.limits.as_ref()?.iter().fold(offered, |rows, limit| rows.saturating_sub(limit.skip).min(limit.fetch)))
    }

    pub(crate) fn start(&self, exact: bool) -> TopKBuffer<'_> {
        TopKBuffer {
            order: &self.order,
            length: self.length(exact),
            top_ranks: self.top_ranks.as_ref().filter(|_| !exact),
            held: Vec::new(),
            bound: None,
            held_bytes: 0,
            offered: 0,
        }
    }
}

/// A running top k. It is compacted whenever it exceeds 2k rows, which amortises the cost of selection.
pub(crate) struct TopKBuffer<'a> {
    order: &'a Order,
    length: usize,
    top_ranks: Option<&'a (WindowKernels, TopRanks)>,
    held: Vec<RowBatch>,
    /// The last of some k rows that were offered. No row after it is in the top k.
    bound: Option<RowBatch>,
    pub held_bytes: usize,
    /// How many rows have been offered, including those that were discarded.
    pub offered: usize,
}

impl TopKBuffer<'_> {
    /// Adds rows. `enrich` runs only on the batch's own top k, to attach columns that are too costly to give to all.
    pub(crate) fn offer(
        &mut self,
        mut rows: RowBatch,
        enrich: impl FnOnce(RowBatch) -> Result<RowBatch>,
    ) -> Result<()> {
        self.offered += rows.count;
        if self.bound.is_none() && self.top_ranks.is_none() {
            self.bound = self.order.rough_bound(&rows, self.length)?;
        }
        // Only the rows that the first key leaves are decoded.
        if let Some(bound) = &self.bound {
            rows = self.order.not_after(rows, bound)?;
            if rows.count == 0 {
                return Ok(());
            }
        }
        let rows = enrich(self.best_of(rows.decoded()?)?)?;
        self.held_bytes += rows.bytes();
        self.held.push(rows);
        if self.held_rows() / 2 > if self.top_ranks.is_some() { self.held[0].count } else { self.length } {
            self.held = Vec::from_iter(self.best_held()?);
            self.held_bytes = self.held.iter().map(RowBatch::bytes).sum();
        }
        Ok(())
    }

    pub(crate) fn held_rows(&self) -> usize {
        self.held.iter().map(|rows| rows.count).sum()
    }

    /// The first key of a row after which none is in the top k, if that is known and is a finite number.
    pub(crate) fn cut_off(&self) -> Result<Option<f64>> {
        let Some(bound) = &self.bound else { return Ok(None) };
        let keys = self.order.keys(bound)?;
        let Some(key) = keys.first().filter(|key| key.values.data_type().is_numeric()) else { return Ok(None) };
        let value = cast(&key.values, &DataType::Float64)?.as_primitive::<Float64Type>().iter().next().flatten();
        Ok(value.filter(|value| value.is_finite()))
    }

    /// The top k rows, in no particular order.
    pub(crate) fn into_rows(mut self) -> Result<Option<RowBatch>> {
        self.best_held()
    }

    fn best_held(&mut self) -> Result<Option<RowBatch>> {
        RowBatch::concat(&self.held)?.map(|rows| self.best_of(rows)).transpose()
    }

    fn best_of(&mut self, rows: RowBatch) -> Result<RowBatch> {
        if let Some((window, ranks)) = self.top_ranks.filter(|_| rows.count > 0) {
            return Ok(window.leading(rows, *ranks)?.unshared()?);
        }
        if rows.count <= self.length {
            return Ok(rows.unshared()?);
        }
        let best = self.order.first(&rows, self.length)?;
        self.bound = self.length.checked_sub(1).map(|last| best.slice(last, 1));
        Ok(best)
    }
}
