//! Bounds on a function of a time column, from that column's bounds. They let `date_trunc('day', t) = ...` prune blocks.
//!
//! Invariant: each step is known by name to keep or to reverse the order of values, between the bounds that it is given.
//! Where that is in doubt, or the function fails, the bound is null.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, UInt64Array};
use arrow::compute::kernels::cmp::gt;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator as Op};
use firstlight_storage::tables::ColumnStatistics;

use super::batch::decode;
use super::ticks::{DAY_S, HOUR_S, ticks_of};
use super::{Expression, RowBatch};
use crate::error::Result;

/// From about 1700 to 2200. Nothing overflows there, even in nanoseconds, and every year has four digits.
const TAME_S: std::ops::Range<i64> = -270 * 365 * DAY_S..230 * 365 * DAY_S;

/// No time zone has been further from UTC.
const OFFSET_MAX_S: i64 = 16 * HOUR_S;

/// The formats of `strftime` and `to_char` whose text sorts as the times do.
const SORTED_FORMATS: [(&str, &[&str]); 2] = [
    ("strftime", &["%Y", "%Y-%m", "%Y%m", "%Y-%m-%d", "%Y%m%d", "%Y-%m-%d %H", "%Y-%m-%d %H:%M", "%Y-%m-%d %H:%M:%S"]),
    ("to_char", &["YYYY", "YYYY-MM", "YYYYMM", "YYYY-MM-DD", "YYYYMMDD", "YYYY-MM-DD HH24"]),
];

/// How a function's value follows its one argument that is not a constant.
#[derive(Clone, Copy)]
enum Trend {
    Rising,
    Falling,
    /// It rises and then starts again, as a month does. Within so many seconds, a new start leaves it lower than it was.
    Cyclic(i64),
    /// It converts to or from a local time, which jumps.
    Shifted,
}

struct Step {
    /// The function, over one column that holds its argument.
    function: Expression,
    returns: DataType,
    trend: Trend,
}

/// A column, or a chain of such functions of a time column.
pub(crate) struct Monotone {
    pub column: Column,
    steps: Vec<Step>,
}

impl Monotone {
    pub(crate) fn of(expr: &Expr, schema: &DFSchema) -> Option<Monotone> {
        if let Expr::Column(column) = expr {
            return Some(Monotone { column: column.clone(), steps: Vec::new() });
        }
        let (argument, trend) = argument_and_trend(expr, schema)?;
        let (mut chain, argument_type) = (Monotone::of(argument, schema)?, argument.get_type(schema).ok()?);
        if chain.steps.is_empty() && ticks_of(&argument_type).is_none() {
            return None;
        }
        let stand_in =
            |child: Expr| Ok(Transformed::yes(if child == *argument { Expr::Column("x".into()) } else { child }));
        let input =
            DFSchema::from_unqualified_fields(vec![Field::new("x", argument_type, true)].into(), HashMap::new());
        let function = Expression::compile(&expr.clone().map_children(stand_in).ok()?.data, &input.ok()?).ok()?;
        chain.steps.push(Step { function, returns: expr.get_type(schema).ok()?, trend });
        Some(chain)
    }

    /// The statistics of the function, given those of its column.
    pub(crate) fn statistics(&self, of_column: &ColumnStatistics) -> Option<ColumnStatistics> {
        if self.steps.is_empty() {
            return Some(of_column.clone());
        }
        let bounds = [of_column.min.clone(), of_column.max.clone()];
        let [min, max] = self.steps.iter().try_fold(bounds, |bounds, step| step.apply(bounds)).ok()?;
        let null_counts = UInt64Array::new_null(min.len());
        Some(ColumnStatistics { loose_bounds: [min.clone(), max.clone()], min, max, null_counts })
    }
}

impl Step {
    fn apply(&self, [low, high]: [ArrayRef; 2]) -> Result<[ArrayRef; 2]> {
        let seconds = seconds_of(&low)?.zip(seconds_of(&high)?);
        let span_max = if let Trend::Cyclic(span_s) = self.trend { span_s } else { i64::MAX };
        let is_wild = |(low, high): (Option<i64>, Option<i64>)| {
            Some(!low.zip(high).is_some_and(|(a, b)| TAME_S.contains(&a) && TAME_S.contains(&b) && b - a <= span_max))
        };
        let [low, high] = match seconds {
            Some((first, last)) => without([low, high], &first.iter().zip(&last).map(is_wild).collect())?,
            None => [low, high],
        };
        let evaluate = |bounds: ArrayRef| -> Result<ArrayRef> {
            let count = bounds.len();
            Ok(decode(&self.function.evaluate(&RowBatch::new(vec![bounds], count))?)?)
        };
        match self.trend {
            Trend::Rising => Ok([evaluate(low)?, evaluate(high)?]),
            Trend::Falling => Ok([evaluate(high)?, evaluate(low)?]),
            Trend::Cyclic(_) => {
                let [low, high] = [evaluate(low)?, evaluate(high)?];
                let wraps = gt(&low, &high)?;
                without([low, high], &wraps)
            }
            Trend::Shifted => Ok([self.shifted(&low, -OFFSET_MAX_S)?, self.shifted(&high, OFFSET_MAX_S)?]),
        }
    }

    fn shifted(&self, times: &ArrayRef, by_s: i64) -> Result<ArrayRef> {
        let per_second = ticks_of(times.data_type()).map_or(1, |(ticks, _)| ticks);
        let ticks = cast(times, &DataType::Int64)?;
        // The slots of nulls may hold anything.
        let moved = ticks.as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| it.wrapping_add(by_s * per_second));
        Ok(cast(&(Arc::new(moved) as ArrayRef), &self.returns)?)
    }
}

fn without([low, high]: [ArrayRef; 2], unknown: &BooleanArray) -> Result<[ArrayRef; 2]> {
    Ok([nullif(&low, unknown)?, nullif(&high, unknown)?])
}

/// Times as seconds since 1970. `None` for any other type.
fn seconds_of(values: &ArrayRef) -> Result<Option<Int64Array>> {
    let Some((ticks, seconds)) = ticks_of(values.data_type()) else { return Ok(None) };
    let counts = cast(values, &DataType::Int64)?;
    Ok(Some(counts.as_primitive::<Int64Type>().unary(|count| count.div_euclid(ticks).saturating_mul(seconds))))
}

/// Whether every cast between such types keeps the order of values, or fails.
fn is_ordered(data_type: &DataType) -> bool {
    let is_number = matches!(data_type, DataType::Float64 | DataType::Decimal128(..) | DataType::Duration(_));
    is_number || data_type.is_signed_integer() || ticks_of(data_type).is_some()
}

fn argument_and_trend<'a>(expr: &'a Expr, schema: &DFSchema) -> Option<(&'a Expr, Trend)> {
    let (argument, trend) = match expr {
        Expr::Cast(cast) if is_ordered(cast.field.data_type()) => (&*cast.expr, Trend::Rising),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match (op, left.as_literal(), right.as_literal()) {
            (Op::Plus | Op::Minus, None, Some(length)) if is_fixed(length) => (&**left, Trend::Rising),
            (Op::Plus, Some(length), None) if is_fixed(length) => (&**right, Trend::Rising),
            (Op::Minus, Some(start), None) if is_fixed(start) => (&**right, Trend::Falling),
            (Op::Multiply | Op::Divide, None, Some(factor)) if is_positive(factor) => (&**left, Trend::Rising),
            _ => return None,
        },
        Expr::ScalarFunction(call) => of_call(call, &expr.get_type(schema).ok()?, schema)?,
        _ => return None,
    };
    is_ordered(&argument.get_type(schema).ok()?).then_some((argument, trend))
}

fn of_call<'a>(call: &'a ScalarFunction, returns: &DataType, schema: &DFSchema) -> Option<(&'a Expr, Trend)> {
    let text = |constant: &Expr| Some(constant.as_literal()?.try_as_str()??.to_owned());
    let type_of = |argument: &Expr| argument.get_type(schema).unwrap_or(DataType::Null);
    let is_time = |argument: &Expr| ticks_of(&type_of(argument)).is_some();
    Some(match (call.name(), &call.args[..]) {
        ("date_trunc" | "time_bucket", [Expr::Literal(..), time]) if is_time(time) => (time, Trend::Rising),
        ("date_bin", [Expr::Literal(width, _), time] | [Expr::Literal(width, _), time, Expr::Literal(..)])
            if is_fixed(width) && is_time(time) =>
        {
            (time, Trend::Rising)
        }
        ("date_part", [part, time]) if is_time(time) => {
            let trend = match &*text(part)?.to_lowercase() {
                "year" | "epoch" => Trend::Rising,
                "quarter" | "month" | "week" | "doy" => Trend::Cyclic(170 * DAY_S),
                "day" => Trend::Cyclic(13 * DAY_S),
                "dow" | "isodow" => Trend::Cyclic(3 * DAY_S),
                "hour" => Trend::Cyclic(12 * HOUR_S),
                _ => return None,
            };
            (time, trend)
        }
        ("floor" | "ceil" | "round_to_even", [number]) => (number, Trend::Rising),
        (name, [value]) if name.starts_with("cast_to_") && is_ordered(returns) => (value, Trend::Rising),
        (name, [time]) if name.starts_with("at_time_zone_") => match (type_of(time), returns) {
            (DataType::Timestamp(from, _), DataType::Timestamp(to, _)) if from == *to => (time, Trend::Shifted),
            _ => return None,
        },
        // An instant is written in the query's time zone.
        (name, [time, format]) if matches!(type_of(time), DataType::Timestamp(_, None)) => {
            let (_, formats) = SORTED_FORMATS.iter().find(|(function, _)| *function == name)?;
            formats.contains(&&*text(format)?).then_some((time, Trend::Rising))?
        }
        _ => return None,
    })
}

/// Whether a constant adds the same to everything. A month does not: it takes 30 January past 31 January's early hours.
fn is_fixed(constant: &ScalarValue) -> bool {
    match constant {
        ScalarValue::IntervalMonthDayNano(Some(length)) => length.months == 0,
        ScalarValue::Float64(Some(number)) => number.is_finite(),
        _ => !constant.is_null() && is_ordered(&constant.data_type()),
    }
}

fn is_positive(constant: &ScalarValue) -> bool {
    constant.data_type().is_numeric()
        && is_fixed(constant)
        && ScalarValue::new_zero(&constant.data_type()).is_ok_and(|zero| *constant > zero)
}
