//! Arithmetic and type coercion that follow DuckDB.
//!
//! Left to itself, DataFusion truncates when it divides integers or casts to them, turns a float into a decimal when
//! the two meet (which fails on NaN and on large values), wraps when it folds constants that overflow, orders any
//! number of hours below one day, and drops the hours that are added to a date.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrowNativeTypeOp, AsArray};
use arrow::datatypes::{
    DataType, DurationMicrosecondType, Field, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    IntervalUnit, TimeUnit,
};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    Between, BinaryExpr, Cast, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, Projection, ScalarUDF,
    TryCast, Union, Volatility, cast, create_udf,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::functions::conform;
use super::{casts, intervals};
use crate::operators::{Expression, RowBatch};
use crate::semantics::rewrite::rewrite_expressions;

pub(super) const HUGEINT: DataType = DataType::Decimal128(38, 0);

/// Plans `/`, which always returns a float, and `//`, which is integer division on integers.
#[derive(Debug)]
pub(super) struct Division;

impl ExprPlanner for Division {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let both = |test: fn(&DataType) -> bool| {
            [&expr.left, &expr.right].iter().all(|side| side.get_type(schema).is_ok_and(|found| test(&found)))
        };
        let floats = both(|found| found.is_numeric() || found.is_null());
        Ok(match expr.op {
            BinaryOperator::DuckIntegerDivide if both(DataType::is_integer) => {
                PlannerResult::Planned(expr.left / expr.right)
            }
            BinaryOperator::DuckIntegerDivide if both(|found| found.is_integer() || *found == HUGEINT) => {
                // HUGEINT is a decimal, whose division keeps a fraction. Subtracting the remainder first makes it
                // exact.
                let whole = expr.left.clone() - expr.left % expr.right.clone();
                PlannerResult::Planned(cast(whole / expr.right, HUGEINT))
            }
            BinaryOperator::Divide | BinaryOperator::DuckIntegerDivide if floats => {
                PlannerResult::Planned(cast(expr.left, DataType::Float64) / cast(expr.right, DataType::Float64))
            }
            BinaryOperator::BitwiseXor => {
                return plan_err!("^ means different things in different databases; use power()");
            }
            _ => PlannerResult::Original(expr),
        })
    }
}

/// Adds the casts that DuckDB would, before DataFusion adds its own.
pub(super) fn coerce_like_duckdb(plan: LogicalPlan) -> Result<LogicalPlan> {
    let coerced = plan.transform_up_with_subqueries(|node| {
        let node = rewrite_expressions(node, |expr, schema| conform(coerce(expr, schema)?, schema))?;
        let node = match node {
            LogicalPlan::Union(union) => coerce_union(union)?,
            LogicalPlan::Join(mut join) => {
                for (left, right) in &mut join.on {
                    let types = [left.get_type(join.left.schema())?, right.get_type(join.right.schema())?];
                    [left, right].into_iter().zip(&types).for_each(|(key, own)| promote_to_float(key, own, &types));
                }
                LogicalPlan::Join(join).recompute_schema()?
            }
            LogicalPlan::Sort(mut sort) => {
                intervals::sort_by_length(&mut sort.expr, sort.input.schema());
                LogicalPlan::Sort(sort)
            }
            other => other.recompute_schema()?,
        };
        Ok(Transformed::yes(node))
    });
    Ok(coerced?.data)
}

/// Casts a decimal to the widest float type among its `peers`, if any of them is a float.
fn promote_to_float(expr: &mut Expr, own: &DataType, peers: &[DataType]) {
    let float = [DataType::Float64, DataType::Float32].into_iter().find(|float| peers.contains(float));
    if let Some(float) = float.filter(|_| own.is_decimal()) {
        *expr = cast(std::mem::take(expr), float);
    }
}

/// Coerces a union's types now, because until DataFusion's analyzer runs it reports those of its first branch.
fn coerce_union(mut union: Union) -> Result<LogicalPlan> {
    let schemas: Vec<_> = union.inputs.iter().map(|input| input.schema().clone()).collect();
    for input in &mut union.inputs {
        let columns = input.schema().iter().enumerate().map(|(place, (table, field))| {
            let mut column = Expr::Column((table, field).into());
            let peers = Vec::from_iter(schemas.iter().map(|schema| schema.field(place).data_type().clone()));
            promote_to_float(&mut column, field.data_type(), &peers);
            if matches!(column, Expr::Cast(_)) { column.alias_qualified(table.cloned(), field.name()) } else { column }
        });
        *input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), input.clone())?));
    }
    let types = union.inputs[0].schema().fields().iter().map(|field| field.data_type().clone());
    let fields =
        union.schema.iter().zip(types).map(|((table, field), data_type)| {
            (table.cloned(), Arc::new(Field::clone(field).with_data_type(data_type)))
        });
    union.schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), union.schema.metadata().clone())?);
    TypeCoercionRewriter::coerce_union(union)
}

/// Adds DuckDB's implicit casts to the operands of one expression node.
fn coerce(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let is = |expr: &Expr, test: fn(&DataType) -> bool| expr.get_type(schema).is_ok_and(|found| test(&found));
    let to_float = |expr: &mut Expr| *expr = cast(std::mem::take(expr), DataType::Float64);
    let to_duration = |expr: &mut Expr| match is(expr, is_interval) {
        true => *expr = LENGTH_OF.call(vec![std::mem::take(expr)]),
        false => *expr = cast(std::mem::take(expr), DataType::Duration(TimeUnit::Microsecond)),
    };
    // Brings operands that are compared or combined to a common type, where DuckDB's differs from DataFusion's.
    let unify = |peers: Vec<&mut Expr>| {
        if peers.iter().any(|peer| is(peer, DataType::is_floating)) {
            let types = Vec::from_iter(peers.iter().map(|peer| peer.get_type(schema).unwrap_or(DataType::Null)));
            peers.into_iter().zip(&types).for_each(|(peer, own)| promote_to_float(peer, own, &types));
        } else if peers.iter().any(|peer| is(peer, is_duration)) && peers.iter().any(|peer| is(peer, is_interval)) {
            peers.into_iter().for_each(to_duration);
        } else if let Some(time) = peers.iter().filter_map(|peer| peer.get_type(schema).ok()).find(is_timestamp) {
            // DataFusion would coerce both to nanoseconds, which overflow in the year 2262.
            for date in peers.into_iter().filter(|peer| is(peer, |found| found == &DataType::Date32)) {
                *date = cast(std::mem::take(date), time.clone());
            }
        }
    };
    match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if !op.is_numerical_operators() && is(left, is_interval) && is(right, is_interval) =>
        {
            [left, right].into_iter().for_each(|side| to_duration(side));
        }
        // A date plus an interval is a timestamp, so that hours are not dropped.
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) if is(left, is_interval) || is(right, is_interval) => {
            for date in
                [&mut *left, &mut *right].into_iter().filter(|side| is(side, |found| found == &DataType::Date32))
            {
                **date = cast(std::mem::take(&mut **date), DataType::Timestamp(TimeUnit::Microsecond, None));
            }
            unify(vec![left, right]);
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. }) => {
            let member = Expr::Column(subquery.subquery.schema().qualified_field(0).into());
            match subquery.subquery.schema().field(0).data_type() {
                members if members.is_floating() && is(value, DataType::is_decimal) => to_float(value),
                members if members.is_decimal() && is(value, DataType::is_floating) => {
                    let floats = Projection::try_new(vec![cast(member, DataType::Float64)], subquery.subquery.clone())?;
                    subquery.subquery = Arc::new(LogicalPlan::Projection(floats));
                }
                _ => {}
            }
        }
        // DataFusion would shift it as a BIGINT, by the count modulo 64.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight, .. })
            if is(left, DataType::is_decimal) =>
        {
            return plan_err!("A DECIMAL or HUGEINT cannot be shifted; multiply or divide it by a power of two");
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => unify(vec![left, right]),
        Expr::Between(Between { expr, low, high, .. }) => unify(vec![expr, low, high]),
        Expr::InList(list) => unify(list.list.iter_mut().chain([&mut *list.expr]).collect()),
        Expr::Case(case) => {
            let (mut whens, mut thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            whens.extend(case.expr.as_deref_mut());
            thens.extend(case.else_expr.as_deref_mut());
            unify(whens);
            unify(thens);
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "power" | "log") => {
            call.args.iter_mut().filter(|argument| is(argument, DataType::is_numeric)).for_each(to_float);
        }
        Expr::ScalarFunction(call) => unify(call.args.iter_mut().collect()),
        // Casts to integers round rather than truncate: floats to even, and decimals away from zero.
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
            if field.data_type().is_integer() =>
        {
            if is(value, DataType::is_floating) {
                **value = ROUND_TO_EVEN.call(vec![std::mem::take(value)]);
            } else if is(value, DataType::is_decimal) {
                **value = round(vec![std::mem::take(value)]);
            }
        }
        Expr::Cast(Cast { expr: text, field }) | Expr::TryCast(TryCast { expr: text, field })
            if is_interval(field.data_type()) && is(text, DataType::is_string) =>
        {
            **text = casts::with_seconds(std::mem::take(text));
        }
        _ => {}
    }
    Ok(expr)
}

fn is_interval(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_))
}

fn is_timestamp(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(..))
}

fn is_duration(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Duration(_))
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

static ROUND_TO_EVEN: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let round = |arguments: &[ColumnarValue]| {
        let values = ColumnarValue::values_to_arrays(arguments)?;
        let rounded = values[0].as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even);
        Ok(ColumnarValue::Array(Arc::new(rounded)))
    };
    create_udf("round_to_even", vec![DataType::Float64], DataType::Float64, Volatility::Immutable, Arc::new(round))
});

/// Fails if arithmetic on constants overflows. This must run before the optimiser, whose constant folding wraps.
pub(super) fn check_constant_arithmetic(plan: &LogicalPlan) -> Result<()> {
    let nothing = DFSchema::empty();
    let check = |expr: &Expr| {
        if matches!(expr, Expr::BinaryExpr(BinaryExpr { op, .. }) if op.is_numerical_operators())
            && !expr.any_column_refs()
            && let Ok(constant) = Expression::compile(expr, &nothing)
            && let Err(error) = constant.evaluate(&RowBatch::new(Vec::new(), 1))
            && error.to_string().contains("overflow")
        {
            return Err(error);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(check)))?;
    Ok(())
}
