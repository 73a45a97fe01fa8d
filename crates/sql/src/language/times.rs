//! Functions of times and of lengths of time that DataFusion lacks, or for which it would give another value than SQL's.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Int64Array, Int64Builder, ListBuilder};
use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, NANOSECONDS_IN_DAY, SECONDS_IN_DAY};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime};
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, cast, lit,
};
use firstlight_storage::tables::TIMESTAMP;

use super::casts::{item_of, with_seconds};
use super::generators::with_size_check;
use super::kernel::kernel;
use super::zones::{Zone, at_time_zone, from_ticks, out_of_range, strict_cast, ticks, ticks_in_a_second};
use crate::semantics::rewrite::rewrite_plan;

pub(super) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// DuckDB counts buckets of days from Monday 3 January 2000, and buckets of months from the start of that year.
const FIRST_MONDAY_MICROS: i64 = 946_857_600_000_000;

const BUCKET_USAGE: &str = "time_bucket() takes an interval and a time, as in time_bucket(INTERVAL '1 hour', t), and perhaps an offset, an origin or a zone";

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
            let time = in_microseconds(time);
            let typed = call.args.iter().cloned().zip([time.clone(), time.clone(), INTERVAL]);
            let arguments = typed.map(|(argument, wanted)| cast(argument, wanted)).collect();
            expr = series_in("UTC", name, &time)?.call(arguments);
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
        ("time_bucket", [width, time, ..]) => {
            let mut arguments = call.args.clone();
            if width.is_string() {
                arguments[0] = with_seconds(std::mem::take(&mut arguments[0]));
            }
            expr = aligned_bucket(&call.func, arguments, time, types.get(2))?;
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

/// Makes each `range` of dates a series of our own. DataFusion's would leave out all of the last step before its stop.
pub(super) fn complete_date_ranges(plan: LogicalPlan) -> Result<LogicalPlan> {
    let complete = |expr: Expr, schema: &DFSchema| match &expr {
        Expr::ScalarFunction(call)
            if call.name() == "range"
                && let Ok(dates) = expr.get_type(schema)
                && item_of(&dates) == Some(&DataType::Date32) =>
        {
            let typed = call.args.iter().cloned().zip([TIMESTAMP, TIMESTAMP, INTERVAL]);
            let arguments = typed.map(|(argument, wanted)| cast(argument, wanted)).collect();
            Ok(cast(series_in("UTC", "range", &TIMESTAMP)?.call(arguments), dates))
        }
        _ => Ok(expr),
    };
    rewrite_plan(plan, complete)
}

pub(super) fn constant_text(expr: &Expr) -> Option<&str> {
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

/// The function `name`, which is `range` or `generate_series`, for times in microseconds whose days are those of `zone`.
pub(super) fn series_in(zone: &str, name: &str, time: &DataType) -> Result<Arc<ScalarUDF>> {
    let (zone, includes_stop) = (Zone::named(zone)?, name == "generate_series");
    let function = kernel(name, DataType::new_list(time.clone(), true), move |ends| series(ends, includes_stop, zone));
    Ok(with_size_check(Arc::new(function)))
}

/// For each start, stop and step, the list of the times between.
fn series(arguments: &[ArrayRef], includes_stop: bool, zone: Zone) -> Result<ArrayRef> {
    let (starts, stops) = (ticks(&arguments[0])?, ticks(&arguments[1])?);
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
            // A zone may skip a whole day, and a step back over it would lead to where it started.
            time = Some(zone.add(time, step, TimeUnit::Microsecond)?)
                .filter(|next| *next != time)
                .ok_or_else(out_of_range)?;
        }
        lists.append(true);
    }
    let lists: ArrayRef = Arc::new(lists.finish());
    Ok(strict_cast(&lists, &DataType::new_list(arguments[0].data_type().clone(), true))?)
}

/// A call of `time_bucket`, without a `third` argument that is an offset or a zone. Any other is an origin.
fn aligned_bucket(
    function: &ScalarUDF,
    mut arguments: Vec<Expr>,
    time: &DataType,
    third: Option<&DataType>,
) -> Result<Expr> {
    let typed = |expr: &mut Expr| cast(std::mem::take(expr), in_microseconds(time));
    if let Some(DataType::Interval(_)) = third {
        let offset = arguments.remove(2);
        // An instant is moved on UTC's calendar, which is that of its buckets, whatever the query's zone.
        let in_utc = |is_instant, moment| match time {
            DataType::Timestamp(_, Some(_)) => {
                Ok::<_, DataFusionError>(at_time_zone("UTC", TimeUnit::Microsecond, is_instant)?.call(vec![moment]))
            }
            _ => Ok(moment),
        };
        arguments[1] = in_utc(true, typed(&mut arguments[1]))? - offset.clone();
        return in_utc(false, function.call(arguments) + offset);
    }
    let zone =
        arguments.get(2).and_then(constant_text).filter(|text| !text.starts_with(|it: char| it.is_ascii_digit()));
    let Some(zone) = zone.map(str::to_owned) else { return Ok(function.call(arguments)) };
    let DataType::Timestamp(_, Some(_)) = time else {
        return plan_err!(
            "time_bucket() takes a zone only with a TIMESTAMPTZ. For times in UTC, write t AT TIME ZONE 'UTC'"
        );
    };
    let convert = |is_instant, time| {
        Ok::<_, DataFusionError>(at_time_zone(&zone, TimeUnit::Microsecond, is_instant)?.call(vec![time]))
    };
    // Days and months are those of the local calendar. Hours elapse from the local midnight of the usual origin.
    if is_whole_days(&arguments[0]) {
        let local = convert(true, typed(&mut arguments[1]))?;
        return convert(false, function.call(vec![arguments.swap_remove(0), local]));
    }
    if arguments[0].as_literal().is_none() {
        return plan_err!("With a zone, time_bucket() takes a width that is written out, as in INTERVAL '1 day'");
    }
    arguments[2] = convert(false, lit(ScalarValue::TimestampMicrosecond(Some(FIRST_MONDAY_MICROS), None)))?;
    Ok(function.call(arguments))
}

/// DuckDB's `time_bucket(width, time)`, perhaps with an origin.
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
            _ if types.iter().any(DataType::is_numeric) => plan_err!("{BUCKET_USAGE}"),
            [_, time] => Ok(vec![INTERVAL, in_microseconds(time)]),
            [_, time, DataType::Interval(_)] => Ok(vec![INTERVAL, in_microseconds(time), INTERVAL]),
            [_, time, _] => Ok(vec![INTERVAL, in_microseconds(time), in_microseconds(time)]),
            _ => plan_err!("{BUCKET_USAGE}"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(self.coerce_types(types)?.remove(1))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let (widths, times) = (arguments[0].as_primitive::<IntervalMonthDayNanoType>(), ticks(&arguments[1])?);
        let starts: Int64Array = match arguments.get(2) {
            None => try_binary(widths, &times, |width, time| start_of_bucket(width, time, FIRST_MONDAY_MICROS))?,
            Some(origins) => {
                let start = |((width, time), origin): ((Option<_>, Option<_>), Option<_>)| {
                    Some(start_of_bucket(width?, time?, origin?))
                };
                widths
                    .iter()
                    .zip(&times)
                    .zip(&ticks(origins)?)
                    .map(|row| start(row).transpose())
                    .collect::<Result<_, _>>()?
            }
        };
        Ok(ColumnarValue::Array(from_ticks(starts, call.return_type())?))
    }
}

fn start_of_bucket(width: IntervalMonthDayNano, micros: i64, origin: i64) -> Result<i64, ArrowError> {
    let length = i64::from(width.days).mul_checked(MICROSECONDS_IN_DAY)?.add_checked(width.nanoseconds / 1000)?;
    match (width.months, length, width.nanoseconds % 1000) {
        (0, 1.., 0) => micros.sub_checked(micros.sub_checked(origin)?.rem_euclid(length)),
        (1.., 0, 0) => {
            let month_of =
                |micros| DateTime::from_timestamp_micros(micros).map(|it| it.year() * 12 + it.month0() as i32);
            let (month, origin) = month_of(micros).zip(month_of(origin)).ok_or_else(out_of_range)?;
            let first = month.sub_checked((month - origin).rem_euclid(width.months))?;
            let day = NaiveDate::from_ymd_opt(first.div_euclid(12), first.rem_euclid(12) as u32 + 1, 1);
            Ok(day.ok_or_else(out_of_range)?.and_time(NaiveTime::MIN).and_utc().timestamp_micros())
        }
        _ => Err(ArrowError::ComputeError(
            "A bucket's width must be positive, and either whole months or days, hours and whole microseconds"
                .to_owned(),
        )),
    }
}
