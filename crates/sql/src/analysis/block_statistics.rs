//! Collects the block statistics that the estimator uses to reason about blocks that have not been read yet.
//!
//! The table's index has each column's minimum and maximum in each block. This module restates the query's filters,
//! group keys and aggregate arguments over table columns, so that the estimator can evaluate them at those bounds: to
//! tell which blocks may hold a group, say, or that an unread block holds an outlier.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, NullArray, StructArray};
use arrow::datatypes::Field;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Case, Cast, Expr, Operator, when};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::{BlockStatistics, ExpressionBounds, InputColumn, Role};
use firstlight_storage::tables::{ColumnStatistics, Sample};

use super::split::PlanSplit;
use crate::error::Error;
use crate::operators::lineage::{Lineage, Origin, columns_of};
use crate::operators::{Expression, RowBatch, ScanPath};
use crate::semantics::function_of;

/// The statistics that bear on a query's first aggregate. They are empty if it has none.
pub(crate) fn block_statistics(split: &PlanSplit) -> BlockStatistics {
    block_statistics_after(split, None)
}

/// The same, for a scan that may start with `sample`. The sample's extreme rows are then known exactly, and need no
/// allowance, so the bounds leave them out.
pub(crate) fn block_statistics_after(split: &PlanSplit, sample: Option<&Sample>) -> BlockStatistics {
    let (path, Some(node)) = (&split.path, &split.grouping) else { return BlockStatistics::default() };
    let mut lineage = Lineage::new(&path.schema);
    path.row_wise().iter().for_each(|operator| lineage.pass(operator));
    let formula = |expr: &Expr| match lineage.origin(expr) {
        Origin::Formula(formula) => Some(formula),
        Origin::Opaque(_) => None,
    };
    // Per-column bounds say little about a filter or key that combines columns.
    let has_one_column = |expr: &Expr| expr.column_refs().len() == 1;
    let conditions: Vec<Expr> = path.conditions().into_iter().filter(has_one_column).collect();
    let mut found: Vec<(Role, Expr)> = conditions.iter().map(|condition| (Role::Filter, condition.clone())).collect();

    // A key of a grouping set is NULL in some groups whatever the block holds, so its bounds do not apply.
    let keys = node.group_expr.iter().enumerate().filter(|(_, key)| !matches!(key, Expr::GroupingSet(_)));
    found.extend(keys.filter_map(|(place, key)| Some((Role::Key(place), formula(key).filter(has_one_column)?))));

    for (place, call) in node.aggr_expr.iter().enumerate() {
        let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { continue };
        // Only these aggregates can be dominated by an outlier.
        let Ok((Function::Sum | Function::Mean | Function::Variance { .. }, [argument])) = function_of(&call) else {
            continue;
        };
        let Some(value) = formula(argument).and_then(extreme_at_bounds) else { continue };
        // Apply the query's filters to the argument, so that outliers which they remove do not widen its intervals.
        let own = call.params.filter.iter().flat_map(|filter| split_conjunction(filter)).filter_map(formula);
        let guards =
            conditions.iter().cloned().chain(own).filter(|guard| guard.column_refs().is_subset(&value.column_refs()));
        let guarded = match conjunction(guards) {
            Some(guard) => when(guard, value).end().ok(),
            None => Some(value),
        };
        found.extend(guarded.map(|value| (Role::Argument(place), value)));
    }
    let expressions = found.into_iter().filter_map(|(role, expr)| bounds_of(path, sample, role, &expr)).collect();
    BlockStatistics { expressions, inputs: inputs(path, sample, &lineage, &node.aggr_expr) }
}

/// The numeric columns that each of the `calls` depends on, directly or through the query's filters.
fn inputs(path: &ScanPath, sample: Option<&Sample>, lineage: &Lineage, calls: &[Expr]) -> Vec<InputColumn> {
    let filtered: Vec<usize> = path.conditions().iter().flat_map(|it| columns_of(it, &path.schema)).collect();
    let sources: Vec<Vec<usize>> = calls.iter().map(|call| lineage.sources(&lineage.origin(call))).collect();
    let input = |(place, &column): (usize, &usize)| {
        let ColumnStatistics { loose_bounds, null_counts, .. } = path.table.statistics(column);
        let depends = |call: &usize| filtered.contains(&place) || sources[*call].contains(&place);
        let calls: Vec<usize> = (0..calls.len()).filter(depends).collect();
        let is_wanted = loose_bounds[0].data_type().is_numeric() && !calls.is_empty();
        is_wanted.then(|| InputColumn {
            calls,
            bounds: column_bounds(path, sample, column),
            null_counts: null_counts.clone(),
        })
    };
    path.columns.iter().enumerate().filter_map(input).collect()
}

/// Returns an expression whose value, with all its columns at their lower or all at their upper bounds, approximates
/// the extremes of `value` over a block. `price * quantity` qualifies; `sent - received` does not.
fn extreme_at_bounds(value: Expr) -> Option<Expr> {
    match value {
        _ if value.column_refs().len() <= 1 => Some(value),
        Expr::Cast(Cast { expr, .. }) => extreme_at_bounds(*expr),
        Expr::BinaryExpr(BinaryExpr { op: Operator::Multiply | Operator::Plus, .. }) => Some(value),
        Expr::Case(Case { when_then_expr, else_expr, .. }) => {
            let branches = when_then_expr.into_iter().map(|(_, then)| then).chain(else_expr);
            let [only] = <[_; 1]>::try_from(Vec::from_iter(branches.filter(|branch| branch.any_column_refs()))).ok()?;
            extreme_at_bounds(*only)
        }
        _ => None,
    }
}

/// The lower and upper bounds, in each block, of one of the table's columns.
fn column_bounds(path: &ScanPath, sample: Option<&Sample>, column: usize) -> [ArrayRef; 2] {
    match sample {
        Some(sample) => sample.ordinary_bounds(&path.table, column),
        None => path.table.statistics(column).loose_bounds.clone(),
    }
}

/// Pairs `expr` with the per-block bounds of its columns. The bounds of several columns are packed into a struct.
fn bounds_of(path: &ScanPath, sample: Option<&Sample>, role: Role, expr: &Expr) -> Option<ExpressionBounds> {
    let places = columns_of(expr, &path.schema);
    let bounds = |end: usize| -> Option<ArrayRef> {
        let columns = places.iter().map(|&place| column_bounds(path, sample, path.columns[place])[end].clone());
        let named = |column: ArrayRef| (Arc::new(Field::new("", column.data_type().clone(), true)), column);
        match &columns.collect::<Vec<_>>()[..] {
            [] => None,
            [only] => Some(only.clone()).filter(|only| !only.data_type().is_nested()),
            several => Some(Arc::new(StructArray::from(Vec::from_iter(several.iter().cloned().map(named))))),
        }
    };
    let (min, max) = (bounds(0)?, bounds(1)?);
    let (expression, width) = (Expression::compile(expr, &path.schema).ok()?, path.columns.len());
    let evaluate = move |values: &ArrayRef| {
        let given = values.as_struct_opt().map_or(std::slice::from_ref(values), StructArray::columns);
        // The expression is compiled against the whole scan schema, so the columns that it does not read are padded.
        let mut columns = vec![Arc::new(NullArray::new(values.len())) as ArrayRef; width];
        places.iter().zip(given).for_each(|(&place, column)| columns[place] = column.clone());
        Ok(expression.evaluate(&RowBatch::new(columns, values.len())).map_err(Error::from)?)
    };
    Some(ExpressionBounds { role, min, max, evaluate: Box::new(evaluate) })
}
