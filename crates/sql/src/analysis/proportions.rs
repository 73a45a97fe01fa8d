//! Recognises the columns of an answer that are proportions, whose errors are judged in points.
//!
//! Invariant: the verdict follows from what a column computes, and never from its name. A form that is not recognised
//! is an amount, which is judged against its own size.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast};
use firstlight_compute::aggregate::Function;
use firstlight_estimator::Quantity;

use super::split::key_columns;
use crate::language::numeric;
use crate::semantics::function_of;

/// The values that stand for "all the rows" in a fraction and in a percentage.
const WHOLES: [f64; 2] = [1.0, 100.0];

/// What kind of quantity `formula` is. It must be an expression over the output of `aggregate`.
pub(super) fn quantity_of(formula: &Expr, aggregate: &Aggregate) -> Quantity {
    let (factor, core) = without_factor(formula);
    let quantity = match core {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) => ratio(factor, left, right, aggregate),
        _ => mean(factor, core, aggregate),
    };
    quantity.unwrap_or(Quantity::Amount)
}

/// Recognises `factor * avg(x)`.
fn mean(factor: f64, core: &Expr, aggregate: &Aggregate) -> Option<Quantity> {
    let (Function::Mean, [argument]) = function_of(call_behind(core, aggregate)?).ok()? else { return None };
    match indicator_value(argument, &aggregate.input) {
        Some(value) => Some(Quantity::Proportion { whole: as_whole(factor * value)?, of_indicators: value == 1.0 }),
        None => Some(Quantity::Mean { whole: as_whole(factor)? }),
    }
}

/// Recognises `factor * part / all`, where `all` counts rows and `part` counts some of the same rows.
fn ratio(factor: f64, part: &Expr, all: &Expr, aggregate: &Aggregate) -> Option<Quantity> {
    let ((part_factor, part), (all_factor, all)) = (without_factor(part), without_factor(all));
    let (part, all) = (call_behind(part, aggregate)?, call_behind(all, aggregate)?);
    let value = match function_of(part).ok()? {
        (Function::Count, _) => 1.0,
        (Function::Sum, [argument]) => indicator_value(argument, &aggregate.input)?,
        _ => return None,
    };
    // Late rows divided by punctual rows are odds, not a proportion.
    let is_subset = conditions(all).iter().all(|condition| conditions(part).contains(condition));
    let is_count = matches!(function_of(all).ok()?, (Function::Count, _));
    let whole = as_whole(factor * part_factor * value / all_factor)?;
    (is_count && is_subset).then_some(Quantity::Proportion { whole, of_indicators: value == 1.0 })
}

/// The conditions that a row must meet to be aggregated: the call's `FILTER`, and the `CASE` of a conditional count.
fn conditions(call: &AggregateFunction) -> Vec<&Expr> {
    let in_argument = match call.params.args.first().map(without_casts) {
        Some(Expr::Case(case)) => case.when_then_expr.iter().map(|(when, _)| &**when).collect(),
        _ => Vec::new(),
    };
    call.params.filter.as_deref().into_iter().chain(in_argument).flat_map(split_conjunction).collect()
}

fn as_whole(value: f64) -> Option<f64> {
    WHOLES.contains(&value).then_some(value)
}

/// The aggregate call whose result `expr` is.
fn call_behind<'a>(expr: &Expr, aggregate: &'a Aggregate) -> Option<&'a AggregateFunction> {
    let place = aggregate.schema.maybe_index_of_column(expr.try_as_col()?)?;
    match without_casts(&aggregate.aggr_expr[place.checked_sub(key_columns(aggregate))?]) {
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}

/// If `expr`, over the rows of `input`, can only be zero, NULL or one other constant, returns that constant.
fn indicator_value(expr: &Expr, input: &LogicalPlan) -> Option<f64> {
    let (factor, core) = without_factor(expr);
    if core.get_type(input.schema()).ok()? == DataType::Boolean {
        return Some(factor);
    }
    let value = match (core, input) {
        (Expr::Case(case), _) => {
            let results = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
            let is_nothing = |result: &Expr| {
                number(result) == Some(0.0) || without_casts(result).as_literal().is_some_and(ScalarValue::is_null)
            };
            let mut values = results
                .filter(|result| !is_nothing(result))
                .map(|result| number(result).or_else(|| indicator_value(result, input)));
            let first = values.next()??;
            values.all(|value| value == Some(first)).then_some(first)?
        }
        // A subquery, or common subexpression elimination, may have computed the argument lower down.
        (Expr::Column(column), LogicalPlan::Projection(projection)) => {
            indicator_value(&projection.expr[input.schema().maybe_index_of_column(column)?], &projection.input)?
        }
        (Expr::Column(column), LogicalPlan::SubqueryAlias(alias)) => {
            let field = alias.input.schema().qualified_field(input.schema().maybe_index_of_column(column)?);
            indicator_value(&Expr::Column(field.into()), &alias.input)?
        }
        (Expr::Column(column), LogicalPlan::Filter(_) | LogicalPlan::Join(_)) => {
            indicator_value(core, input.inputs().into_iter().find(|side| side.schema().has_column(column))?)?
        }
        _ => return None,
    };
    Some(factor * value)
}

/// Splits `expr` into a constant factor and what it multiplies. Rounding, and `nullif` as a guard against division by
/// zero, are dropped, since neither changes what a value means.
fn without_factor(expr: &Expr) -> (f64, &Expr) {
    let expr = without_casts(expr);
    let (factor, rest) = match expr {
        Expr::ScalarFunction(call) if numeric::is_cast(call.name()) => (1.0, &call.args[0]),
        Expr::ScalarFunction(call) if matches!(call.name(), "round" | "round_float" | "nullif") => (1.0, &call.args[0]),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (number(left), op, number(right)) {
            (Some(factor), Operator::Multiply, None) => (factor, &**right),
            (None, Operator::Multiply, Some(factor)) => (factor, &**left),
            (None, Operator::Divide, Some(divisor)) => (1.0 / divisor, &**left),
            _ => return (1.0, expr),
        },
        _ => return (1.0, expr),
    };
    let (inner_factor, core) = without_factor(rest);
    (factor * inner_factor, core)
}

/// Drops aliases, and casts to numbers.
fn without_casts(expr: &Expr) -> &Expr {
    match expr {
        Expr::Alias(alias) => without_casts(&alias.expr),
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) if field.data_type().is_numeric() => {
            without_casts(expr)
        }
        _ => expr,
    }
}

/// The value of a numeric literal.
fn number(expr: &Expr) -> Option<f64> {
    match without_casts(expr).as_literal()?.cast_to(&DataType::Float64).ok()? {
        ScalarValue::Float64(value) => value,
        _ => None,
    }
}
