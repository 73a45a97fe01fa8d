//! Arithmetic on dates as DuckDB, Trino, Spark and MySQL spell it, in terms of intervals.

use arrow::datatypes::DataType;
use datafusion::common::{self, DFSchema, plan_err};
use datafusion::logical_expr::ExprSchemable;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawScalarExpr};
use datafusion::sql::sqlparser::ast::{Expr, Interval, Spanned, Value};

use super::templates::expression;
use crate::error::{Error, Result};
use crate::language::snippets;

#[rustfmt::skip]
const UNITS: [&str; 10] =
    ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "millisecond", "microsecond"];

/// Marks a call whose unit has no quotes, which is a unit to Spark and a column to DuckDB. It takes that word, and Spark's
/// meaning of the call. The binder removes it if no column has the name, and [`BareUnits`] otherwise.
pub(in crate::language) const BARE_UNIT: &str = "bare unit";
pub(in crate::language) const QUOTE_THE_UNIT: &str = "This unit of time is also the name of a column. Put it in quotes, as in \
    date_diff('day', a, b). To take each row's unit from the column, write a CASE with a call for each unit";

/// Refuses a bare unit beside a column of text. No other column could hold units, so the word is then the unit.
#[derive(Debug)]
pub(in crate::language) struct BareUnits;

impl ExprPlanner for BareUnits {
    fn plan_scalar(&self, call: RawScalarExpr, schema: &DFSchema) -> common::Result<PlannerResult<RawScalarExpr>> {
        let (BARE_UNIT, [column, meaning]) = (call.func.name(), &call.args[..]) else {
            return Ok(PlannerResult::Original(call));
        };
        match column.get_type(schema)? {
            own if own.is_string() || matches!(own, DataType::Null | DataType::Dictionary(..)) => {
                plan_err!("{QUOTE_THE_UNIT}")
            }
            _ => Ok(PlannerResult::Planned(meaning.clone())),
        }
    }
}

/// `INTERVAL (n) DAY`, whose amount is not a literal.
pub(super) fn computed_interval(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Interval(Interval { value, leading_field, .. }) = expr else { return Ok(None) };
    let is_literal = |amount: &Expr| matches!(amount, Expr::Value(it) if !matches!(it.value, Value::Placeholder(_)));
    if is_literal(value) || matches!(&**value, Expr::UnaryOp { expr, .. } if is_literal(expr)) {
        return Ok(None);
    }
    let Some(unit) = leading_field.as_ref().and_then(|field| unit_named(&field.to_string())) else {
        let why = "Put a unit after this amount, as in INTERVAL (n) DAY, or cast text with CAST(... AS INTERVAL)";
        return Err(Error::refusal_at(value.span(), why));
    };
    expression(&interval(unit, "$1"), &[value]).map(Some)
}

pub(super) fn call(expr: &Expr) -> Result<Option<Expr>> {
    let Expr::Function(call) = expr else { return Ok(None) };
    let (name, Some(arguments)) = (call.name.to_string(), snippets::plain_arguments(call)) else { return Ok(None) };
    let unit = || {
        let written = match arguments[0] {
            Expr::Identifier(word) => Some(word.value.clone()),
            Expr::Value(literal) => literal.value.clone().into_string(),
            _ => None,
        };
        let why = || format!("The first argument of {name}() must be one of '{}'", UNITS.join("', '"));
        written.as_deref().and_then(unit_named).ok_or_else(|| Error::refusal_at(arguments[0].span(), why()))
    };
    let definition = match (name.as_str(), &arguments[..]) {
        ("date_add", [_, _]) => "($1 + $2)".to_owned(),
        ("date_sub", [_, _]) => "($1 - $2)".to_owned(),
        ("date_add" | "dateadd" | "timestampadd", [_, _, _]) => format!("($3 + {})", interval(unit()?, "$2")),
        ("date_sub" | "datesub", [Expr::Identifier(_), _, _]) => {
            format!("\"{BARE_UNIT}\"($1, date_sub('{}', $2, $3))", unit()?)
        }
        ("date_sub" | "datesub" | "timestampdiff", [_, _, _]) => format!("date_sub('{}', $2, $3)", unit()?),
        ("add_months", [_, _]) => format!("($1 + {})", interval("month", "$2")),
        // Spark's and MySQL's has the later date first.
        ("datediff", [_, _]) => "(CAST($1 AS DATE) - CAST($2 AS DATE))".to_owned(),
        ("make_timestamp", [_]) => "epoch_us(CAST($1 AS BIGINT))".to_owned(),
        ("make_timestamp", [_, _, _, _, _, _]) => {
            let [hour, minute] = ["$4", "$5"].map(|it| format!("CAST(trunc(CAST({it} AS DOUBLE)) AS BIGINT)"));
            let micros = "CAST(CAST($6 AS DOUBLE) * 1000000 AS BIGINT)";
            format!("(make_date($1, $2, $3) + \"time of day\"({hour}, {minute}, {micros}))")
        }
        ("strptime" | "try_strptime", [_, format]) if format.to_string().replace("%%", "").contains("%z") => {
            format!("\"{name} with offset\"($1, $2)")
        }
        (_, [_]) if let Some(unit) = name.strip_prefix("to_").filter(|it| it.ends_with('s')).and_then(unit_named) => {
            interval(unit, "$1")
        }
        _ => return Ok(None),
    };
    expression(&definition, &arguments).map(Some)
}

fn unit_named(word: &str) -> Option<&'static str> {
    UNITS.into_iter().find(|unit| *unit == word.to_lowercase().trim_end_matches('s'))
}

/// The text of an interval of `amount` units. As in DuckDB, only seconds and milliseconds keep a fraction.
fn interval(unit: &str, amount: &str) -> String {
    let (count, step) = match unit {
        "second" => (format!("CAST({amount} AS DOUBLE) * 1000000"), "1 microsecond".to_owned()),
        "millisecond" => (format!("CAST({amount} AS DOUBLE) * 1000"), "1 microsecond".to_owned()),
        "microsecond" => (amount.to_owned(), "1 microsecond".to_owned()),
        "quarter" => (format!("trunc(CAST({amount} AS DOUBLE))"), "3 months".to_owned()),
        _ => (format!("trunc(CAST({amount} AS DOUBLE))"), format!("1 {unit}")),
    };
    format!("\"whole intervals\"(CAST({count} AS BIGINT), INTERVAL '{step}')")
}
