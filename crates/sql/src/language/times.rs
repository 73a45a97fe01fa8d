//! Functions of times and of lengths of time that DataFusion lacks, or for which it would give another value than SQL's.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Int64Array, Int64Builder, ListBuilder};
use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::compute::{CastOptions, cast_with_options, try_binary};
use arrow::datatypes::{
    DataType, Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
    TimestampMicrosecondType,
};
use arrow::error::ArrowError;
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, NANOSECONDS_IN_DAY, SECONDS_IN_DAY};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime, Offset, TimeZone};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast,
};

use super::casts::with_seconds;
use super::generators::with_size_check;
use super::kernel::kernel;

pub(super) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// DuckDB counts buckets of days from Monday 3 January 2000, and buckets of months from the start of that year.
const FIRST_MONDAY_MICROS: i64 = 946_857_600_000_000;
const FIRST_YEAR: i32 = 2000;

/// The time zone database lists changes of the clock up to this year.
const LAST_LISTED_YEAR: i32 = 2099;

/// Rewrites one call to have SQL's meaning.
pub(super) fn conform(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
    let Expr::ScalarFunction(call) = &expr else { return Ok(expr) };
    let types = Vec::from_iter(call.args.iter().map(type_of));
    let is_epoch = || constant_text(&call.args[0]).is_some_and(|part| part.eq_ignore_ascii_case("epoch"));
    match (call.name(), &types[..]) {
        // DataFusion would count all the minutes of a difference, and not those past the hour.
        ("date_part", [_, DataType::Duration(unit)]) if !is_epoch() => {
            let interval = days_and_hours(*unit).call(vec![call.args[1].clone()]);
            expr = call.func.call(vec![call.args[0].clone(), interval]);
        }
        ("date_part", [_, DataType::Interval(_)]) if is_epoch() => {
            expr = kernel("epoch", DataType::Float64, epoch).call(vec![cast(call.args[1].clone(), INTERVAL)]);
        }
        // DataFusion counts nanoseconds, and would put every time after the year 2262 in that year.
        ("to_timestamp", [seconds]) if seconds.is_floating() => {
            let seconds = cast(call.args[0].clone(), DataType::Float64);
            let time = in_microseconds(&type_of(&expr));
            let from_seconds = kernel("from_seconds", time.clone(), move |seconds| {
                let seconds = seconds[0].as_primitive::<Float64Type>();
                let micros: ArrayRef = Arc::new(seconds.unary::<_, Float64Type>(|seconds| (seconds * 1e6).round()));
                Ok(strict_cast(&strict_cast(&micros, &DataType::Int64)?, &time)?)
            });
            expr = from_seconds.call(vec![seconds]);
        }
        // Likewise, DataFusion's series would end in 2262. And it would drop the hours from a step between dates.
        (name @ ("range" | "generate_series"), [start, stop, DataType::Interval(_)])
            if let Some(time) =
                [start, stop].into_iter().find(|end| matches!(end, DataType::Timestamp(..))).or_else(|| {
                    Some(start).filter(|start| **start == DataType::Date32 && !is_whole_days(&call.args[2]))
                }) =>
        {
            let (time, includes_stop) = (in_microseconds(time), name == "generate_series");
            let typed = call.args.iter().cloned().zip([time.clone(), time.clone(), INTERVAL]);
            let arguments = typed.map(|(argument, wanted)| cast(argument, wanted)).collect();
            let function = kernel(name, DataType::new_list(time, true), move |ends| series(ends, includes_stop));
            expr = with_size_check(Arc::new(function)).call(arguments);
        }
        ("timezone", [_, DataType::Timestamp(unit, own_zone)]) if let Some(zone) = constant_text(&call.args[0]) => {
            expr = at_time_zone(zone, *unit, own_zone.is_some())?.call(vec![call.args[1].clone()]);
        }
        ("timezone", [_, text]) if text.is_string() => {
            return plan_err!(
                "Cast this text to TIMESTAMP if it is a local time, or to TIMESTAMPTZ if it is an instant"
            );
        }
        // DataFusion would give the time a zone that it names `+00`, which other readers of Arrow do not know.
        ("date_bin", [_, time, DataType::Timestamp(_, Some(_))])
            if !matches!(time, DataType::Timestamp(_, Some(_))) =>
        {
            let mut arguments = call.args.clone();
            let instant = DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into()));
            arguments[1] = cast(std::mem::take(&mut arguments[1]), instant);
            expr = call.func.call(arguments);
        }
        ("time_bucket", [width, _]) if width.is_string() => {
            expr = call.func.call(vec![with_seconds(call.args[0].clone()), call.args[1].clone()]);
        }
        // `AT TIME ZONE` gives an instant. Its hour and its day are then those of UTC, like any other's.
        ("timezone", [_, local]) if let DataType::Timestamp(_, Some(_)) = type_of(&expr) => {
            let local = cast(call.args[1].clone(), in_microseconds(local));
            expr = conform(call.func.call(vec![call.args[0].clone(), local]), schema)?;
        }
        _ => {}
    }
    Ok(expr)
}

fn constant_text(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str().flatten()
}

fn is_whole_days(step: &Expr) -> bool {
    matches!(step.as_literal(), Some(ScalarValue::IntervalMonthDayNano(Some(step))) if step.nanoseconds == 0)
}

/// The type of timestamps that has the zone of `time`, if that has one.
fn in_microseconds(time: &DataType) -> DataType {
    let zone = if let DataType::Timestamp(_, zone) = time { zone.clone() } else { None };
    DataType::Timestamp(TimeUnit::Microsecond, zone)
}

fn strict_cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(values, to, &CastOptions { safe: false, ..CastOptions::default() })
}

fn ticks(times: &ArrayRef) -> Result<Int64Array, ArrowError> {
    Ok(strict_cast(times, &DataType::Int64)?.as_primitive().clone())
}

pub(super) fn ticks_in_a_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}

fn out_of_range() -> ArrowError {
    ArrowError::ComputeError("A date or a time is out of range".to_owned())
}

/// Makes an interval of each difference of timestamps that is added to an interval that may have months, or is an
/// alternative to one. Otherwise the months would become 30 days each, which is right only for a comparison.
pub(super) fn keep_months(mut expr: Expr, schema: &DFSchema) -> Expr {
    let peers: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(sum) if sum.op.is_numerical_operators() => vec![&mut sum.left, &mut sum.right],
        Expr::Case(case) => {
            case.when_then_expr.iter_mut().map(|(_, then)| &mut **then).chain(case.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "greatest" | "least" | "make_array") => {
            call.args.iter_mut().collect()
        }
        Expr::ScalarFunction(call) if call.name() == "nvl2" => call.args.iter_mut().skip(1).collect(),
        _ => Vec::new(),
    };
    let is_interval =
        |peer: &Expr| constant_text(peer).is_some() || peer.get_type(schema).is_ok_and(|it| it == INTERVAL);
    if peers.iter().any(|peer| is_interval(peer) && may_have_months(peer)) {
        for peer in peers {
            if let Ok(DataType::Duration(unit)) = peer.get_type(schema) {
                *peer = days_and_hours(unit).call(vec![std::mem::take(peer)]);
            }
        }
    }
    expr
}

/// Whether an interval may have months. Only what is written in the query is known to have none.
fn may_have_months(interval: &Expr) -> bool {
    match interval {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(length)), _) => length.months != 0,
        Expr::Literal(value, _) => value.try_as_str().flatten().is_some_and(|text| {
            let has_units = text.contains(char::is_alphabetic);
            has_units && !parse_interval_month_day_nano(text).is_ok_and(|length| length.months == 0)
        }),
        Expr::ScalarFunction(call)
            if let Some(text) = call.args.first()
                && *interval == with_seconds(text.clone()) =>
        {
            may_have_months(text)
        }
        Expr::Cast(written) => may_have_months(&written.expr),
        Expr::Negative(length) => may_have_months(length),
        Expr::BinaryExpr(sum) if sum.op.is_numerical_operators() => {
            may_have_months(&sum.left) || may_have_months(&sum.right)
        }
        Expr::Case(case) => {
            case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).any(|it| may_have_months(it))
        }
        _ => true,
    }
}

/// Converts the difference of two timestamps to an interval of whole days and a rest.
fn days_and_hours(unit: TimeUnit) -> ScalarUDF {
    let day = SECONDS_IN_DAY * ticks_in_a_second(unit);
    let split = move |length: i64| {
        let days = i32::try_from(length / day).map_err(|_| out_of_range())?;
        Ok::<_, ArrowError>(IntervalMonthDayNano::new(0, days, length % day * (NANOSECONDS_IN_DAY / day)))
    };
    kernel("days_and_hours", INTERVAL, move |lengths| {
        Ok(Arc::new(ticks(&lengths[0])?.try_unary::<_, IntervalMonthDayNanoType, _>(split)?))
    })
}

/// The seconds in each interval, with 365.25 days to a year and 30 to each further month.
fn epoch(intervals: &[ArrayRef]) -> Result<ArrayRef> {
    let seconds = |IntervalMonthDayNano { months, days, nanoseconds }| {
        let days = f64::from(months / 12) * 365.25 + f64::from(months % 12) * 30.0 + f64::from(days);
        days * SECONDS_IN_DAY as f64 + nanoseconds as f64 / 1e9
    };
    Ok(Arc::new(intervals[0].as_primitive::<IntervalMonthDayNanoType>().unary::<_, Float64Type>(seconds)))
}

/// For each start, stop and step, the list of the times between.
fn series(arguments: &[ArrayRef], includes_stop: bool) -> Result<ArrayRef> {
    let (starts, stops, utc) = (ticks(&arguments[0])?, ticks(&arguments[1])?, "+00:00".parse::<Tz>()?);
    let mut lists = ListBuilder::new(Int64Builder::new());
    for ((start, stop), step) in starts.iter().zip(&stops).zip(arguments[2].as_primitive::<IntervalMonthDayNanoType>())
    {
        let (Some(mut time), Some(stop), Some(step)) = (start, stop, step) else {
            lists.append_null();
            continue;
        };
        let parts = [i64::from(step.months), i64::from(step.days), step.nanoseconds];
        let is_rising = parts.iter().any(|&part| part > 0);
        if is_rising == parts.iter().any(|&part| part < 0) || step.nanoseconds % 1000 != 0 {
            return exec_err!("The step of a series must be whole microseconds, not zero, and all of one sign");
        }
        while if time == stop { includes_stop } else { (time < stop) == is_rising } {
            lists.values().append_value(time);
            time = TimestampMicrosecondType::add_month_day_nano(time, step, utc).ok_or_else(out_of_range)?;
        }
        lists.append(true);
    }
    let lists: ArrayRef = Arc::new(lists.finish());
    Ok(strict_cast(&lists, &DataType::new_list(arguments[0].data_type().clone(), true))?)
}

/// `AT TIME ZONE`, which takes an instant to the zone's local time, or a local time to an instant in UTC.
fn at_time_zone(name: &str, unit: TimeUnit, is_instant: bool) -> Result<ScalarUDF> {
    let (zone, second) = (name.parse::<Tz>()?, ticks_in_a_second(unit));
    let convert = move |time: i64| {
        let moment = DateTime::from_timestamp(time.div_euclid(second), 0).ok_or_else(out_of_range)?.naive_utc();
        let moment = in_listed_year(moment.date()).ok_or_else(out_of_range)?.and_time(moment.time());
        let offset_at = |instant| i64::from(zone.offset_from_utc_datetime(&instant).fix().local_minus_utc()) * second;
        if is_instant {
            return time.add_checked(offset_at(moment));
        }
        // A local time that occurs twice is the later one. One that is skipped has the offset from before the change.
        match zone.offset_from_local_datetime(&moment).latest() {
            Some(offset) => time.sub_checked(i64::from(offset.fix().local_minus_utc()) * second),
            None => time.sub_checked(offset_at(moment - chrono::Days::new(1))),
        }
    };
    let returns = DataType::Timestamp(unit, (!is_instant).then(|| "UTC".into()));
    Ok(kernel(format!("at_time_zone_{name}"), returns.clone(), move |times| {
        let converted: ArrayRef = Arc::new(ticks(&times[0])?.try_unary::<_, Int64Type, _>(convert)?);
        Ok(strict_cast(&converted, &returns)?)
    }))
}

/// The same day in a year for which changes of the clock are listed, and whose weekdays fall on the same dates.
fn in_listed_year(day: NaiveDate) -> Option<NaiveDate> {
    if day.year() <= LAST_LISTED_YEAR {
        return Some(day);
    }
    // Any 28 years within a century have all 14 calendars.
    let mut candidates = (0..28).filter_map(|back| day.with_year(LAST_LISTED_YEAR - back));
    candidates.find(|other| (other.weekday(), other.leap_year()) == (day.weekday(), day.leap_year()))
}

/// DuckDB's `time_bucket(width, time)`.
pub(super) fn time_bucket() -> Arc<ScalarUDF> {
    Arc::new(TimeBucket(Signature::user_defined(Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct TimeBucket(Signature);

impl ScalarUDFImpl for TimeBucket {
    fn name(&self) -> &str {
        "time_bucket"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        match types {
            [width, time] if !width.is_numeric() && !time.is_numeric() => Ok(vec![INTERVAL, in_microseconds(time)]),
            _ => plan_err!("time_bucket() takes an interval and a time, as in time_bucket(INTERVAL '1 hour', t)"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(types)?.remove(1))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let (widths, times) = (arguments[0].as_primitive::<IntervalMonthDayNanoType>(), ticks(&arguments[1])?);
        let starts: Int64Array = try_binary(widths, &times, start_of_bucket)?;
        Ok(ColumnarValue::Array(strict_cast(&(Arc::new(starts) as ArrayRef), call.return_type())?))
    }
}

fn start_of_bucket(width: IntervalMonthDayNano, micros: i64) -> Result<i64, ArrowError> {
    let length = i64::from(width.days).mul_checked(MICROSECONDS_IN_DAY)?.add_checked(width.nanoseconds / 1000)?;
    match (width.months, length, width.nanoseconds % 1000) {
        (0, 1.., 0) => micros.sub_checked(micros.sub_checked(FIRST_MONDAY_MICROS)?.rem_euclid(length)),
        (1.., 0, 0) => {
            let time = DateTime::from_timestamp_micros(micros).ok_or_else(out_of_range)?;
            let month = (time.year() - FIRST_YEAR) * 12 + time.month0() as i32;
            let first = month.div_euclid(width.months).mul_checked(width.months)?;
            let day = NaiveDate::from_ymd_opt(FIRST_YEAR + first.div_euclid(12), first.rem_euclid(12) as u32 + 1, 1);
            Ok(day.ok_or_else(out_of_range)?.and_time(NaiveTime::MIN).and_utc().timestamp_micros())
        }
        _ => Err(ArrowError::ComputeError(
            "A bucket's width must be positive, and either whole months or days, hours and whole microseconds"
                .to_owned(),
        )),
    }
}
