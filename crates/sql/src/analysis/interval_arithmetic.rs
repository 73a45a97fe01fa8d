//! Interval arithmetic: a range that holds the result of an operator or function, given those of its operands.
//!
//! Every value is a float here. A boolean is zero or one, and a time or a duration is in seconds, whatever its type's unit.
//!
//! Invariant: a range may be too wide, but never too narrow. What is not understood has [`ValueRange::ANY`].

use std::f64::consts::{FRAC_PI_2, PI};

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use firstlight_estimator::ValueRange;

use crate::language::numeric;

const DAY_SECONDS: f64 = 86_400.0;
/// The mean length of a year.
const YEAR_SECONDS: f64 = 365.2425 * DAY_SECONDS;
/// Below this size, a float has room for the fraction of any time or sum of money.
const EXACT_SIZE: f64 = 1e6;
pub(super) const BOOLEAN: ValueRange = ValueRange { low: 0.0, high: 1.0 };

/// For a time or a duration, the seconds in one unit of its type.
pub(super) fn tick_seconds(data_type: &DataType) -> Option<f64> {
    use DataType::*;
    match data_type {
        Date32 => Some(DAY_SECONDS),
        Date64 => Some(1e-3),
        Timestamp(unit, _) | Duration(unit) | Time32(unit) | Time64(unit) => Some(match unit {
            TimeUnit::Second => 1.0,
            TimeUnit::Millisecond => 1e-3,
            TimeUnit::Microsecond => 1e-6,
            TimeUnit::Nanosecond => 1e-9,
        }),
        _ => None,
    }
}

/// Whether values of this type have ranges. The least and the greatest text say nothing of the numbers that it spells.
pub(super) fn is_measured(data_type: &DataType) -> bool {
    data_type.is_numeric() || *data_type == DataType::Boolean || tick_seconds(data_type).is_some()
}

/// The values as floats, if they [are measured](is_measured).
pub(super) fn measures(values: &ArrayRef) -> Option<Float64Array> {
    let floats =
        |values: &dyn Array| Some(cast(values, &DataType::Float64).ok()?.as_primitive::<Float64Type>().clone());
    match tick_seconds(values.data_type()) {
        Some(tick) => Some(floats(&cast(values, &DataType::Int64).ok()?)?.unary(|ticks| ticks * tick)),
        None if is_measured(values.data_type()) => floats(values),
        None => None,
    }
}

pub(super) fn literal(value: &ScalarValue) -> ValueRange {
    match value {
        _ if value.is_null() => ValueRange::EMPTY,
        ScalarValue::IntervalMonthDayNano(Some(length)) => ValueRange::of([28.0, 31.0].map(|month_days| {
            (f64::from(length.months) * month_days + f64::from(length.days)) * DAY_SECONDS
                + length.nanoseconds as f64 / 1e9
        })),
        _ => {
            let measured = value.to_array().ok().and_then(|value| measures(&value));
            measured.map_or(ValueRange::ANY, |value| ValueRange::of([value.value(0)]))
        }
    }
}

/// The range of a function that only rises, or only falls.
pub(super) fn monotonic(range: ValueRange, function: impl Fn(f64) -> f64) -> ValueRange {
    if range.is_empty() { range } else { ValueRange::of([range.low, range.high].map(function)) }
}

/// Widens a range to whole multiples of `step`, for a result that is rounded either way.
pub(super) fn rounded(range: ValueRange, step: f64) -> ValueRange {
    ValueRange { low: (range.low / step).floor() * step, high: (range.high / step).ceil() * step }
}

/// The range of a function that is monotonic in each operand.
fn at_corners(a: ValueRange, b: ValueRange, function: fn(f64, f64) -> f64) -> ValueRange {
    ValueRange::of([(a.low, b.low), (a.low, b.high), (a.high, b.low), (a.high, b.high)].map(|(a, b)| function(a, b)))
}

/// A condition's range is zero alone if it cannot be true.
pub(super) fn binary(a: ValueRange, operator: Operator, b: ValueRange) -> ValueRange {
    let condition = |may_hold: bool| ValueRange { low: 0.0, high: f64::from(may_hold) };
    let has_zero = |range: ValueRange| range.low <= 0.0 && range.high >= 0.0;
    match operator {
        Operator::And => condition(a.high > 0.0 && b.high > 0.0),
        Operator::Or => condition(a.high > 0.0 || b.high > 0.0),
        // Floats cannot tell large values apart, so a comparison of those is not taken to be strict.
        Operator::Lt if b.high.abs() < EXACT_SIZE => condition(a.low < b.high),
        Operator::Gt if b.low.abs() < EXACT_SIZE => condition(a.high > b.low),
        Operator::Lt | Operator::LtEq => condition(a.low <= b.high),
        Operator::Gt | Operator::GtEq => condition(a.high >= b.low),
        Operator::Eq => condition(!a.within(b).is_empty()),
        _ if operator.is_numerical_operators() && (a.is_empty() || b.is_empty()) => ValueRange::EMPTY,
        Operator::Plus => at_corners(a, b, |a, b| a + b),
        Operator::Minus => at_corners(a, b, |a, b| a - b),
        Operator::Multiply => at_corners(a, b, |a, b| a * b),
        Operator::Divide if !has_zero(b) => at_corners(a, b, |a, b| a / b),
        Operator::Divide if b.low == 0.0 => at_corners(a, ValueRange { low: 0.0, ..b }, |a, b| a / b),
        Operator::Modulo => {
            a.hull(ValueRange::of([0.0])).within(ValueRange::of([-b.greatest_size(), b.greatest_size()]))
        }
        Operator::BitwiseAnd if b.low >= 0.0 => ValueRange { low: 0.0, high: b.high },
        _ => ValueRange::ANY,
    }
}

/// The range of a call of a scalar function. `unit` is its first argument, if that is a constant text.
pub(super) fn function(name: &str, unit: Option<&str>, arguments: &[ValueRange]) -> ValueRange {
    let rising = |range, function: fn(f64) -> f64| monotonic(range, function);
    let size = |range: ValueRange| ValueRange { low: range.low.max(-range.high).max(0.0), high: range.greatest_size() };
    match (name, arguments) {
        // These skip NULLs, so any one argument may be the result.
        ("coalesce" | "nvl" | "greatest" | "least", _) => {
            arguments.iter().copied().fold(ValueRange::EMPTY, ValueRange::hull)
        }
        ("nullif", &[value, _]) => value,
        // Each function below is NULL if an argument is. One that is not understood need not be.
        _ if arguments.iter().any(|range| range.is_empty()) => {
            let ordinary = vec![ValueRange::of([2.0]); arguments.len()];
            if function(name, unit, &ordinary) == ValueRange::ANY { ValueRange::ANY } else { ValueRange::EMPTY }
        }
        ("comparable" | "epoch" | "length_of" | "to_timestamp" | "from_seconds" | "days_and_hours", &[value]) => value,
        // A single-precision float keeps only six digits.
        (_, &[value]) if numeric::is_cast(name) => {
            rounded(at_corners(value, ValueRange::of([1.0 - 1e-5, 1.0 + 1e-5]), |a, b| a * b), 1e-12)
        }
        ("floor", &[value]) => rising(value, f64::floor),
        ("ceil", &[value]) => rising(value, f64::ceil),
        ("round" | "round_to_even" | "trunc" | "to_unixtime", &[value]) => rounded(value, 1.0),
        ("round" | "round_float" | "trunc" | "trunc_float", &[value, digits]) if digits.low == digits.high => {
            rounded(value, 10_f64.powf(-digits.low.min(15.0)))
        }
        ("quotient", &[dividend, divisor]) => binary(dividend, Operator::Divide, divisor),
        ("whole_quotient", &[dividend, divisor]) => rounded(binary(dividend, Operator::Divide, divisor), 1.0),
        ("abs", &[value]) => size(value),
        ("sqrt", &[value]) => rising(value, f64::sqrt),
        ("cbrt", &[value]) => rising(value, f64::cbrt),
        ("exp", &[value]) => rising(value, f64::exp),
        ("ln", &[value]) => rising(value, f64::ln),
        ("log2", &[value]) => rising(value, f64::log2),
        ("log10", &[value]) => rising(value, f64::log10),
        ("radians", &[value]) => rising(value, f64::to_radians),
        ("degrees", &[value]) => rising(value, f64::to_degrees),
        ("power", &[base, exponent]) if base.low >= 0.0 => at_corners(base, exponent, f64::powf),
        ("power", &[base, ValueRange { low, high }]) if low == high && low > 0.0 => {
            monotonic(base, |base| base.powf(low)).hull(monotonic(size(base), |base| base.powf(low)))
        }
        ("sin" | "cos" | "tanh" | "signum", _) => ValueRange::of([-1.0, 1.0]),
        ("asin" | "atan", _) => ValueRange::of([-FRAC_PI_2, FRAC_PI_2]),
        ("acos" | "atan2", _) => ValueRange::of([-PI, PI]),
        ("date_part", &[_, time]) => date_part(unit.unwrap_or_default(), time),
        ("length_part", &[_, length]) => length_part(unit.unwrap_or_default(), length),
        ("date_trunc", &[_, time]) => ValueRange { low: time.low - unit.map_or(f64::INFINITY, longest), ..time },
        _ => ValueRange::ANY,
    }
}

fn date_part(unit: &str, time: ValueRange) -> ValueRange {
    let most = match unit.to_lowercase().trim_end_matches('s') {
        "epoch" => return time,
        "year" => {
            let years = monotonic(time, |seconds| 1970.0 + seconds / YEAR_SECONDS);
            return ValueRange { low: years.low - 1.01, high: years.high + 0.01 };
        }
        "quarter" => 4.0,
        "month" => 12.0,
        "week" => 53.0,
        "day" => 31.0,
        "doy" => 366.0,
        "dow" | "isodow" => 7.0,
        "hour" => 24.0,
        "minute" | "second" => 60.0,
        _ => return ValueRange::ANY,
    };
    ValueRange { low: 0.0, high: most }
}

/// A part of the difference of two times, which is split into days and what is left of them.
fn length_part(unit: &str, length: ValueRange) -> ValueRange {
    let (seconds, most) = match unit.to_lowercase().trim_end_matches('s') {
        "day" => return rounded(monotonic(length, |seconds| seconds / DAY_SECONDS), 1.0),
        "hour" => (3600.0, 24.0),
        "minute" => (60.0, 60.0),
        "second" => (1.0, 60.0),
        _ => return ValueRange::ANY,
    };
    binary(monotonic(length, |length| length / seconds), Operator::Modulo, ValueRange::of([most]))
}

/// The most seconds that truncating a time to `unit` can take off it.
fn longest(unit: &str) -> f64 {
    match unit.to_lowercase().trim_end_matches('s') {
        "second" => 1.0,
        "minute" => 60.0,
        "hour" => 3600.0,
        "day" => DAY_SECONDS,
        "week" => 7.0 * DAY_SECONDS,
        "month" => 31.0 * DAY_SECONDS,
        "quarter" | "year" => 366.0 * DAY_SECONDS,
        _ => f64::INFINITY,
    }
}
