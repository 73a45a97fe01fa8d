//! Rewrites many sums of one integer column plus constants, since `sum(x + c)` is `sum(x) + c * count(x)`.
//!
//! Invariant: a sum is rewritten only if the table's index shows that `x + c` overflows in no row, so no error is lost.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{cast as cast_array, max, min};
use arrow::datatypes::{DataType, Int32Type};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, Projection, lit,
};

use super::optimizer::reads_windows;
use crate::operators::ScanPath;

/// Fewer sums than this cost little more than the sum and the count that would replace them.
const SUMS_MIN: usize = 4;

/// `sum(term + constant)`.
struct ShiftedSum {
    call: AggregateFunction,
    term: Expr,
    constant: i64,
}

/// Rewrites an aggregate's shifted sums, if it has enough of one term. A continuous query's state must keep its shape.
pub(super) fn share_terms(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(Aggregate { input, group_expr: keys, aggr_expr, schema, .. }) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let mut sums = Vec::from_iter(aggr_expr.iter().map(ShiftedSum::of));
    let has_sets = keys.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
    if sums.iter().flatten().count() < SUMS_MIN || has_sets || reads_windows(input) {
        return Ok(Transformed::no(plan));
    }
    let (paths, mut uses) = (ScanPath::all_in(input), HashMap::<Expr, usize>::new());
    for sum in &mut sums {
        sum.take_if(|sum| !paths.iter().any(|path| sum.cannot_overflow(path, input) == Some(true)));
        sum.iter().for_each(|sum| *uses.entry(sum.term.clone()).or_default() += 1);
    }
    sums.iter_mut().for_each(|sum| drop(sum.take_if(|sum| uses[&sum.term] < SUMS_MIN)));
    if sums.iter().all(Option::is_none) {
        return Ok(Transformed::no(plan));
    }

    // Each of the old columns is made of one or two of the new calls.
    let mut calls = Vec::<Expr>::new();
    let mut place_of = |call: Expr| {
        calls.iter().position(|it| *it == call).unwrap_or_else(|| {
            calls.push(call);
            calls.len() - 1
        })
    };
    let parts = Vec::from_iter(aggr_expr.iter().zip(sums).map(|(written, sum)| match sum {
        None => (place_of(written.clone().unalias()), None),
        Some(ShiftedSum { mut call, term, constant }) => {
            call.params.args = vec![term.clone()];
            (place_of(Expr::AggregateFunction(call)), Some((place_of(count(term)), constant)))
        }
    }));
    let calls = calls.into_iter().enumerate().map(|(place, call)| call.alias(format!("CALL {place}")));
    let shared = Aggregate::try_new(input.clone(), keys.clone(), calls.collect())?;
    let columns = Vec::from_iter(shared.schema.columns().into_iter().map(Expr::Column));
    let (mut outputs, results) = (columns[..keys.len()].to_vec(), &columns[keys.len()..]);
    for ((qualifier, field), (total, shift)) in schema.iter().skip(keys.len()).zip(parts) {
        let typed = |value: Expr| value.cast_to(field.data_type(), &shared.schema);
        let mut value = results[total].clone();
        if let Some((rows, constant)) = shift {
            let constant = lit(ScalarValue::from(constant).cast_to(field.data_type())?);
            value = typed(typed(value)? + typed(results[rows].clone())? * constant)?;
        }
        outputs.push(value.alias_qualified(qualifier.cloned(), field.name()));
    }
    let shared = Arc::new(LogicalPlan::Aggregate(shared));
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new_with_schema(outputs, shared, schema.clone())?)))
}

impl ShiftedSum {
    fn of(written: &Expr) -> Option<ShiftedSum> {
        let Expr::AggregateFunction(call) = written.clone().unalias() else { return None };
        let ("sum", false, None, [argument]) =
            (call.func.name(), call.params.distinct, &call.params.filter, &call.params.args[..])
        else {
            return None;
        };
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = argument else { return None };
        let (term, constant) = match (op, small_integer(left), small_integer(right)) {
            (Operator::Plus, None, Some(constant)) => (left, constant),
            (Operator::Plus, Some(constant), None) => (right, constant),
            (Operator::Minus, None, Some(constant)) => (left, -constant),
            _ => return None,
        };
        let term = Expr::clone(term);
        Some(ShiftedSum { call, term, constant })
    }

    /// Whether the term is a column of the table of `path`, all of whose values fit its type once they are shifted.
    fn cannot_overflow(&self, path: &ScanPath, input: &LogicalPlan) -> Option<bool> {
        let data_type = self.term.get_type(input.schema()).ok().filter(DataType::is_signed_integer)?;
        // A union's column also has the values of its other branches.
        let formula =
            path.origin_at_root(&self.term).formula().filter(|_| !path.operators.iter().any(|it| it.is_union()))?;
        let column = match &formula {
            Expr::Cast(Cast { expr, .. }) => expr.try_as_col()?,
            other => other.try_as_col()?,
        };
        let statistics = path.table.zone_statistics(path.table_column(column)?);
        let (least, greatest) = (sure_bounds(&statistics.min)?, sure_bounds(&statistics.max)?);
        let ends = [min(least.as_primitive::<Int32Type>())?, max(greatest.as_primitive::<Int32Type>())?];
        Some(ends.iter().all(|&end| ScalarValue::from(i64::from(end) + self.constant).cast_to(&data_type).is_ok()))
    }
}

/// Integer `bounds`, if every zone has one. They must fit 32 bits, as the constant does, so that neither part of a total is
/// near its type's limit.
fn sure_bounds(bounds: &ArrayRef) -> Option<ArrayRef> {
    let bounds = Some(bounds).filter(|bounds| bounds.data_type().is_integer())?;
    cast_array(bounds, &DataType::Int32).ok().filter(|bounds| bounds.null_count() == 0)
}

fn small_integer(expr: &Expr) -> Option<i64> {
    match expr.as_literal().filter(|value| value.data_type().is_integer())?.cast_to(&DataType::Int32) {
        Ok(ScalarValue::Int32(value)) => value.map(i64::from),
        _ => None,
    }
}
