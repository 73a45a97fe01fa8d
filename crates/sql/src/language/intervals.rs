//! Handles sorting and matching by `INTERVAL` values, which have separate months, days and nanoseconds.
//!
//! SQL compares intervals by length, so `1 day` equals `24 hours`, but Arrow compares their three fields in turn. Sorts
//! therefore use their lengths. Grouping or joining by them is refused, because a group would have no single spelling
//! to show. The difference of two timestamps is a plain duration, and needs none of this.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrowNativeTypeOp, AsArray};
use arrow::datatypes::{
    DataType, DurationMicrosecondType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    ColumnarValue, Distinct, Expr, ExprSchemable, LogicalPlan, ScalarUDF, SortExpr, Volatility, create_udf,
};

/// Replaces each sort key that is an interval with its length.
pub(super) fn sort_by_length(keys: &mut [SortExpr], schema: &DFSchema) {
    for key in keys.iter_mut().filter(|key| is_interval(&key.expr, schema)) {
        key.expr = LENGTH_OF.call(vec![std::mem::take(&mut key.expr)]);
    }
}

/// Fails if `node` itself matches rows by an interval. `schema` is that of its inputs.
pub(super) fn check_node(node: &LogicalPlan, schema: &DFSchema) -> Result<()> {
    match node {
        LogicalPlan::Aggregate(aggregate) => check_keys(grouping_set_to_exprlist(&aggregate.group_expr)?, schema),
        LogicalPlan::Join(join) => check_keys(join.on.iter().map(|(left, _)| left), join.left.schema()),
        LogicalPlan::Distinct(Distinct::All(_)) => {
            check_keys(&Vec::from_iter(schema.columns().into_iter().map(Expr::Column)), schema)
        }
        _ => Ok(()),
    }
}

/// Fails if `expr` matches intervals, or leaves DataFusion to rank them.
pub(super) fn check(expr: &Expr, schema: &DFSchema) -> Result<()> {
    match expr {
        Expr::AggregateFunction(call)
            if call.params.distinct
                || matches!(call.func.name(), "approx_distinct" | "mode" | "median" | "percentile_cont") =>
        {
            check_keys(&call.params.args, schema)
        }
        Expr::WindowFunction(call) => {
            let ranks = call.params.distinct || matches!(call.fun.name(), "min" | "max" | "median" | "percentile_cont");
            // `arg_max` and `arg_min` rank a struct of their keys and, last, their value.
            for argument in call.params.args.iter().filter(|_| ranks) {
                if let Expr::ScalarFunction(row) = argument.clone().unalias()
                    && row.name() == "named_struct"
                {
                    check_keys(row.args.iter().rev().skip(1), schema)?;
                }
            }
            let order = call.params.order_by.iter().map(|key| &key.expr);
            check_keys(call.params.args.iter().filter(|_| ranks).chain(order).chain(&call.params.partition_by), schema)
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "greatest" | "least" | "nullif") => {
            check_keys(&call.args, schema)
        }
        Expr::InSubquery(test) => check_keys([&*test.expr], schema),
        Expr::InList(test) => check_keys([&*test.expr], schema),
        Expr::Between(test) => check_keys([&*test.expr], schema),
        Expr::Case(case) => check_keys(case.expr.as_deref(), schema),
        _ => Ok(()),
    }
}

fn check_keys<'a>(keys: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> Result<()> {
    if keys.into_iter().any(|key| is_interval(key, schema)) {
        return plan_err!(
            "An INTERVAL cannot be matched or ranked here, since one length has many spellings; use its seconds, epoch(x)"
        );
    }
    Ok(())
}

fn is_interval(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(expr.get_type(schema), Ok(DataType::Interval(_)))
}

/// A function that converts an interval to a duration, counting a month as 30 days.
pub(super) static LENGTH_OF: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let micros = |interval: IntervalMonthDayNano| {
        let days = i64::from(interval.months) * 30 + i64::from(interval.days);
        days.mul_checked(MICROSECONDS_IN_DAY)?.add_checked(interval.nanoseconds / 1000)
    };
    let length = move |arguments: &[ColumnarValue]| {
        let intervals = ColumnarValue::values_to_arrays(arguments)?;
        let intervals = intervals[0].as_primitive::<IntervalMonthDayNanoType>();
        Ok(ColumnarValue::Array(Arc::new(intervals.try_unary::<_, DurationMicrosecondType, _>(micros)?)))
    };
    let (from, to) = (DataType::Interval(IntervalUnit::MonthDayNano), DataType::Duration(TimeUnit::Microsecond));
    create_udf("length_of", vec![from], to, Volatility::Immutable, Arc::new(length))
});
