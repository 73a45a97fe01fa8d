//! Arithmetic and type coercion that follow DuckDB.
//!
//! Left to itself, DataFusion truncates when it divides integers or casts to them, orders any number of hours below one
//! day, and drops the hours that are added to a date.

use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Float64Type, TimeUnit};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    Between, BinaryExpr, Cast, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, TryCast,
    Volatility, cast, create_udf,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::common_type::{
    self, coerce_alternatives, coerce_key, item_type, keep_whole, literal_type, promote_to_float, widen_decimal,
};
use super::functions::conform;
use super::intervals::LENGTH_OF;
use super::nanoseconds::{self, has_nanoseconds};
use super::times::keep_months;
use super::{builtins, casts, correlation, division, intervals, nested, set_operations, untyped_text};
use crate::semantics::floats::has_floats;
use crate::semantics::rewrite::{rewrite_expressions, rewrite_plan};

/// The functions that take only doubles. DataFusion would compute them for a `FLOAT` in single precision.
const OF_DOUBLES: [&str; 24] = [
    "power", "log", "ln", "log2", "log10", "exp", "sqrt", "cbrt", "degrees", "radians", "sin", "cos", "tan", "cot",
    "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh",
];

/// Plans `/`, which always returns a float, and `//`, which is integer division on integers.
#[derive(Debug)]
pub(super) struct Division;

impl ExprPlanner for Division {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let both = |test: fn(&DataType) -> bool| {
            [&expr.left, &expr.right].iter().all(|side| side.get_type(schema).is_ok_and(|found| test(&found)))
        };
        let are_numbers = both(|found| found.is_numeric() || found.is_null());
        Ok(match expr.op {
            BinaryOperator::DuckIntegerDivide if are_numbers => {
                PlannerResult::Planned(division::plan(expr.left, expr.right, schema)?)
            }
            BinaryOperator::Divide if are_numbers => {
                PlannerResult::Planned(cast(expr.left, DataType::Float64) / cast(expr.right, DataType::Float64))
            }
            // DataFusion would take the NULL for an item, and append it.
            BinaryOperator::StringConcat if both(|found| found.is_list() || found.is_null()) => {
                match [&expr.left, &expr.right].map(|side| side.get_type(schema).is_ok_and(|found| found.is_null())) {
                    [false, true] => PlannerResult::Planned(expr.left),
                    [true, false] => PlannerResult::Planned(expr.right),
                    _ => PlannerResult::Original(expr),
                }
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
    let coerced = plan.transform_up(|node| {
        // Subqueries come after the inputs, whose columns they may read.
        let inputs = Vec::from_iter(node.inputs().into_iter().map(|input| input.schema().clone()));
        let coerce_subquery = |inner| coerce_like_duckdb(correlation::with_outer_types(inner, &inputs)?);
        let node = node.map_subqueries(|inner| coerce_subquery(inner).map(Transformed::yes))?.data;
        let node = rewrite_expressions(node, |expr, schema| {
            let expr = division::resolve(untyped_text::resolve(expr, schema)?, schema)?;
            conform(coerce(keep_months(expr, schema), schema)?, schema)
        })?;
        let node = match node {
            LogicalPlan::Union(union) => common_type::coerce_union(union)?,
            LogicalPlan::Values(values) => common_type::coerce_values(values)?,
            LogicalPlan::Join(mut join) => {
                set_operations::coerce_sides(&mut join)?;
                for (left, right) in &mut join.on {
                    let types = [left.get_type(join.left.schema())?, right.get_type(join.right.schema())?];
                    [left, right].into_iter().zip(&types).for_each(|(key, own)| coerce_key(key, own, &types));
                }
                LogicalPlan::Join(join).recompute_schema()?
            }
            LogicalPlan::Sort(mut sort) => {
                intervals::sort_by_length(&mut sort.expr, sort.input.schema());
                nested::sort_with_nulls_greatest(&mut sort.expr, sort.input.schema());
                LogicalPlan::Sort(sort)
            }
            other => other.recompute_schema()?,
        };
        Ok(Transformed::yes(node))
    });
    Ok(coerced?.data)
}

/// Adds DuckDB's implicit casts to the operands of one expression node.
fn coerce(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let is = |expr: &Expr, test: fn(&DataType) -> bool| expr.get_type(schema).is_ok_and(|found| test(&found));
    let to_float = |expr: &mut Expr| *expr = cast(std::mem::take(expr), DataType::Float64);
    let to_duration = |expr: &mut Expr| match is(expr, is_interval) {
        true => *expr = LENGTH_OF.call(vec![std::mem::take(expr)]),
        false => *expr = cast(std::mem::take(expr), DataType::Duration(TimeUnit::Microsecond)),
    };
    // DataFusion would cut what is added to a coarser timestamp, or stands in for one, to that timestamp's unit.
    let to_microseconds = |time: &mut Expr| {
        if let Ok(coarse @ DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, _)) = time.get_type(schema) {
            *time = cast(std::mem::take(time), literal_type(&coarse));
        }
    };
    // Brings operands that are compared or combined to a common type, where DuckDB's differs from DataFusion's.
    let unify = |peers: Vec<&mut Expr>| {
        let types = Vec::from_iter(peers.iter().map(|peer| peer.get_type(schema).unwrap_or(DataType::Null)));
        if types.iter().any(has_floats) {
            peers.into_iter().zip(&types).for_each(|(peer, own)| promote_to_float(peer, own, &types));
        } else if types.iter().any(|own| matches!(own, DataType::Decimal256(..))) {
            peers.into_iter().zip(&types).for_each(|(peer, own)| widen_decimal(peer, own, &types));
        } else if let Some(finest) = common_type::finest_time_of_day(&types) {
            peers.into_iter().for_each(|peer| *peer = cast(std::mem::take(peer), finest.clone()));
        } else if peers.iter().any(|peer| is(peer, is_duration)) && peers.iter().any(|peer| is(peer, is_interval)) {
            peers.into_iter().for_each(to_duration);
        } else if let Some(time) = peers.iter().filter_map(|peer| peer.get_type(schema).ok()).find(is_timestamp) {
            // DataFusion would coerce both to nanoseconds, which overflow in the year 2262.
            for date in peers.into_iter().filter(|peer| is(peer, |found| found == &DataType::Date32)) {
                *date = cast(std::mem::take(date), time.clone());
            }
        }
    };
    let read_text = |peers: &mut [&mut Expr]| {
        let types = peers.iter().filter_map(|peer| peer.get_type(schema).ok());
        // Beside a timestamp with a zone, text keeps its offset.
        let typed = types.filter(|found| found.is_numeric() || found.is_temporal());
        if let Some(other) = typed.min_by_key(|found| !matches!(found, DataType::Timestamp(_, Some(_)))) {
            for text in peers.iter_mut().filter(|peer| is(peer, DataType::is_string)) {
                match &mut **text {
                    // `ANY` and `ALL` of a list are planned with these, which would rank its items as text.
                    Expr::ScalarFunction(call) if matches!(call.name(), "array_max" | "array_min") => {
                        let items = DataType::new_list(item_type(&other), true);
                        call.args[0] = cast(std::mem::take(&mut call.args[0]), items);
                    }
                    // DataFusion would read it in nanoseconds, which overflow in the year 2262.
                    _ if is_timestamp(&other) => **text = cast(std::mem::take(*text), literal_type(&other)),
                    _ => {}
                }
            }
        }
    };
    let compare = |mut peers: Vec<&mut Expr>| {
        nanoseconds::fit(&mut peers, schema);
        read_text(&mut peers);
        unify(peers);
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
            [&mut *left, &mut *right].into_iter().for_each(|side| to_microseconds(side));
            unify(vec![left, right]);
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right })
            if is(left, is_duration) != is(right, is_duration) =>
        {
            [left, right].into_iter().for_each(|side| to_microseconds(side));
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
            common_type::coerce_subquery(value, subquery, schema)?;
        }
        // DataFusion would shift it as a BIGINT, by the count modulo 64.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight, .. })
            if is(left, DataType::is_decimal) =>
        {
            return plan_err!("A DECIMAL or HUGEINT cannot be shifted; multiply or divide it by a power of two");
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
            compare(vec![left, right]);
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            if op.is_numerical_operators() {
                keep_whole(&mut [left, right], schema);
            }
            unify(vec![left, right]);
        }
        // One bound may skip blocks, even if the other is far.
        Expr::Between(Between { expr: value, negated, low, high }) if is(value, has_nanoseconds) => {
            let above = coerce(value.clone().gt_eq(std::mem::take(low)), schema)?;
            let within = above.and(coerce(value.clone().lt_eq(std::mem::take(high)), schema)?);
            return Ok(if *negated { !within } else { within });
        }
        Expr::Between(Between { expr, low, high, .. }) => compare(vec![expr, low, high]),
        Expr::InList(list) => {
            compare(list.list.iter_mut().chain([&mut *list.expr]).collect());
        }
        Expr::Case(case) => {
            let (mut whens, mut thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            whens.extend(case.expr.as_deref_mut());
            thens.extend(case.else_expr.as_deref_mut());
            nanoseconds::fit(&mut whens, schema);
            unify(whens);
            coerce_alternatives(&mut thens, schema)?;
            unify(thens);
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nvl" | "nvl2" | "greatest" | "least") => {
            let tests = usize::from(call.name() == "nvl2");
            let mut alternatives = Vec::from_iter(call.args.iter_mut().skip(tests));
            coerce_alternatives(&mut alternatives, schema)?;
            unify(alternatives);
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" => {
            let mut peers = Vec::from_iter(&mut call.args);
            read_text(&mut peers);
            unify(peers);
        }
        // `= ANY` of a list is planned with this.
        Expr::ScalarFunction(call)
            if let ("array_has", [texts, value]) = (call.name(), &call.args[..])
                && is(texts, |list| casts::item_of(list).is_some_and(DataType::is_string))
                && is(value, DataType::is_decimal) =>
        {
            let item = item_type(&call.args[1].get_type(schema)?);
            let types = [DataType::new_list(item.clone(), true), item];
            call.args = call.args.drain(..).zip(types).map(|(argument, wanted)| cast(argument, wanted)).collect();
        }
        // Each argument of these keeps its own type.
        Expr::ScalarFunction(call)
            if matches!(call.name(), "struct" | "named_struct" | "map" | "concat" | "concat_ws")
                || builtins::has(call.name()) => {}
        // DataFusion would convert the default by Arrow's rules, with no cast in the plan for us to correct.
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            if let [value, _, default] = &mut call.params.args[..]
                && is(value, |found| found.is_integer() || found.is_temporal())
            {
                to_microseconds(value);
                *default = coerce(cast(std::mem::take(default), value.get_type(schema)?), schema)?;
            }
        }
        Expr::ScalarFunction(call) if OF_DOUBLES.contains(&call.name()) => {
            call.args.iter_mut().filter(|argument| is(argument, DataType::is_numeric)).for_each(to_float);
        }
        Expr::ScalarFunction(call) => unify(call.args.iter_mut().collect()),
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
            if field.data_type().is_integer() =>
        {
            round_to_whole(value, schema);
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

/// Casts to integers round rather than truncate: floats to even, and decimals away from zero.
pub(super) fn round_to_whole(value: &mut Expr, schema: &DFSchema) {
    match value.get_type(schema) {
        Ok(own) if own.is_floating() => *value = ROUND_TO_EVEN.call(vec![std::mem::take(value)]),
        Ok(own) if own.is_decimal() => *value = round(vec![std::mem::take(value)]),
        _ => {}
    }
}

/// Makes the casts to integers round, in a plan that DataFusion made and will run by itself.
pub fn round_casts_to_integers(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_plan(plan, |mut expr, schema| {
        if let Expr::Cast(Cast { expr: value, field }) = &mut expr
            && field.data_type().is_integer()
        {
            match **value {
                // There a constant such as `2.5` is a float, though it stands for a decimal.
                Expr::Literal(ScalarValue::Float64(_), _) => **value = round(vec![std::mem::take(value)]),
                _ => round_to_whole(value, schema),
            }
        }
        Ok(expr)
    })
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

static ROUND_TO_EVEN: LazyLock<ScalarUDF> = LazyLock::new(|| {
    let round = |arguments: &[ColumnarValue]| {
        let values = ColumnarValue::values_to_arrays(arguments)?;
        let rounded = values[0].as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even);
        Ok(ColumnarValue::Array(Arc::new(rounded)))
    };
    create_udf("round_to_even", vec![DataType::Float64], DataType::Float64, Volatility::Immutable, Arc::new(round))
});
