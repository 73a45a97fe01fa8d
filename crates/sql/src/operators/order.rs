//! `ORDER BY` and `LIMIT`.
//!
//! Invariant: sorting is stable, so ties never leave the order to chance.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Scalar, UInt32Array};
use arrow::compute::kernels::cmp::{gt, lt};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions};
use arrow::datatypes::{DataType, UInt16Type};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, SkipType, SortExpr};

use super::batch::decode;
use super::of_one_column::expand_dictionary;
use super::sorting::{Sorting, checking};
use super::{Expression, RowBatch};
use crate::error::{Error, Result};
use crate::semantics::END_OF_PEER_KEYS;
use crate::semantics::floats::{comparable, has_floats};

/// The compiled keys of a sort.
#[derive(Clone)]
pub(crate) struct Order(Vec<(Expression, SortOptions)>);

impl Order {
    pub(crate) fn new(keys: &[SortExpr], schema: &DFSchema) -> Result<Order> {
        let keys = keys
            .iter()
            .map(|key| Ok((Expression::compile(&key.expr, schema)?, SortOptions::new(!key.asc, key.nulls_first))));
        keys.collect::<Result<_>>().map(Order)
    }

    /// A total order: by `keys`, and then by every column from the left. Rows that still tie are indistinguishable.
    pub(crate) fn canonical(keys: &[SortExpr], schema: &DFSchema) -> Result<Order> {
        let columns = schema.columns().into_iter().map(|column| Expr::Column(column).sort(true, false));
        Order::new(&keys.iter().cloned().chain(columns).collect::<Vec<_>>(), schema)
    }

    /// The order that the plan gives to the peers of a window, if `node` is a window that has one.
    pub(crate) fn of_peers(node: &LogicalPlan) -> Result<Option<Order>> {
        let LogicalPlan::Window(window) = node else { return Ok(None) };
        let schema = window.input.schema();
        let Some(count) = schema.index_of_column_by_name(None, END_OF_PEER_KEYS) else { return Ok(None) };
        let keys = schema.columns().into_iter().take(count).map(|column| Expr::Column(column).sort(true, false));
        Order::new(&Vec::from_iter(keys), schema).map(Some)
    }

    pub(crate) fn keys(&self, rows: &RowBatch) -> Result<Vec<SortColumn>> {
        let (mut keys, mut bits) = (Vec::new(), Vec::new());
        for (key, options) in &self.0 {
            let values = key.evaluate(rows)?;
            // 0.0 and -0.0 are equal but print differently, so the raw bits are the last tie-breaker.
            bits.extend(has_floats(values.data_type()).then(|| SortColumn { values: values.clone(), options: None }));
            keys.push(SortColumn { values: comparable(values), options: Some(*options) });
        }
        Ok([keys, bits].concat())
    }

    /// Drops those of `rows` that their first key alone puts after the one row of `bound`, if that key is a number, a time or
    /// text. `rows` need not be decoded.
    pub(crate) fn not_after(&self, rows: RowBatch, bound: &RowBatch) -> Result<RowBatch> {
        let Some((key, options)) = self.0.first() else { return Ok(rows) };
        let bound = comparable(key.evaluate(bound)?);
        let of_type = bound.data_type();
        if !(of_type.is_numeric() || matches!(of_type, DataType::Timestamp(..) | DataType::Date32 | DataType::Utf8)) {
            return Ok(rows);
        }
        let compare = if options.descending { lt } else { gt };
        let drops_nulls = !options.nulls_first && bound.null_count() == 0;
        let (values, bound) = (key.evaluate(&rows)?, Scalar::new(bound));
        let is_after = match values.as_dictionary_opt::<UInt16Type>() {
            Some(coded) => {
                let of_entries = compare(&comparable(decode(coded.values())?), &bound)?;
                expand_dictionary(&coded.with_values(Arc::new(of_entries)))?.as_boolean().clone()
            }
            None => compare(&comparable(decode(&values)?), &bound)?,
        };
        let (is_after, nulls) = is_after.into_parts();
        let is_after = match nulls {
            Some(nulls) if drops_nulls => &is_after | &!nulls.inner(),
            Some(nulls) => &is_after & nulls.inner(),
            None => is_after,
        };
        Ok(rows.filter(&(!&is_after).into())?)
    }

    /// One of `rows` that few come before, but `most` at the least with itself. `None` if that would not be worth finding.
    pub(crate) fn rough_bound(&self, rows: &RowBatch, most: usize) -> Result<Option<RowBatch>> {
        const STEP_MIN: usize = 8;
        // With this step, about as many rows are sampled as then come before the bound.
        let Some(step) = rows.count.checked_div(most).map(usize::isqrt).filter(|&step| step >= STEP_MIN) else {
            return Ok(None);
        };
        let sample = rows.take(&UInt32Array::from_iter_values((0..rows.count as u32).step_by(step)))?;
        Ok(Some(self.first(&sample.decoded()?, most)?.slice(most - 1, 1)))
    }

    /// The first `most` of `rows`, in order.
    pub(crate) fn first(&self, rows: &RowBatch, most: usize) -> Result<RowBatch> {
        let (keys, mut chosen) = (self.keys(rows)?, Vec::from_iter(0..rows.count as u32));
        if most < chosen.len() {
            let comparator = LexicographicalComparator::try_new(&keys)?;
            let compare = |a: &u32, b: &u32| comparator.compare(*a as usize, *b as usize).then(a.cmp(b));
            chosen.select_nth_unstable_by(most, checking(compare));
            chosen.truncate(most);
            chosen.sort_unstable();
        }
        let mut sorting = Sorting::new(chosen);
        sorting.refine(&keys)?;
        let first = rows.take(&UInt32Array::from(sorting.rows))?;
        Ok(if first.count < rows.count { first.unshared()? } else { first })
    }
}

/// The `OFFSET` and `LIMIT` of a limit node, or of a sort into which a limit was pushed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowLimit {
    pub skip: usize,
    pub fetch: usize,
}

impl RowLimit {
    /// The limit that `plan` applies. Any other kind of node lets every row through.
    pub(crate) fn of(plan: &LogicalPlan) -> Result<RowLimit> {
        let (skip, fetch) = match plan {
            LogicalPlan::Sort(sort) => (0, sort.fetch),
            LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(skip), FetchType::Literal(fetch)) => (skip, fetch),
                _ => return Err(Error::refusal("LIMIT and OFFSET must be constants")),
            },
            _ => (0, None),
        };
        Ok(RowLimit { skip, fetch: fetch.unwrap_or(usize::MAX) })
    }

    /// How many leading rows are needed: the offset plus the limit.
    pub(crate) fn end(self) -> usize {
        self.skip.saturating_add(self.fetch)
    }
}

/// Whether `plan` gives an aggregate's groups in the order of their hashes. A plan with reducers gives them in
/// [canonical](Order::canonical) order, so one without must do the same wherever the order shows.
pub(crate) fn is_in_hash_order(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(node) => !node.group_expr.is_empty(),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            is_in_hash_order(plan.inputs()[0])
        }
        _ => false,
    }
}
