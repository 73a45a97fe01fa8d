//! Functions of dates and timestamps, all of which arrive in microseconds.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Int64Array, IntervalMonthDayNanoArray};
use arrow::compute::try_binary;
use arrow::datatypes::{DataType, Date32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use chrono::{DateTime, Datelike, NaiveDateTime};
use datafusion::common::{Result, exec_err};

use crate::language::zones::{from_ticks, out_of_range, ticks};

/// A time as a count of units of so many `MICROS` since 1970, or the time for such a count. As in DuckDB, a time
/// is rounded and a length of time is cut.
pub(super) fn epoch<const MICROS: i64>(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let counts: Int64Array = match arguments[0].data_type() {
        DataType::Int64 => {
            let micros = ticks(&arguments[0])?.try_unary::<_, Int64Type, _>(|count| count.mul_checked(MICROS))?;
            return Ok(from_ticks(micros, &DataType::Timestamp(TimeUnit::Microsecond, None))?);
        }
        DataType::Interval(_) => arguments[0].as_primitive::<IntervalMonthDayNanoType>().try_unary(|it| {
            let days = i64::from(it.months) * 30 + i64::from(it.days);
            days.mul_checked(MICROSECONDS_IN_DAY / MICROS)?.add_checked(it.nanoseconds / 1000 / MICROS)
        })?,
        DataType::Duration(_) => ticks(&arguments[0])?.unary(|micros| micros / MICROS),
        _ => ticks(&arguments[0])?.unary(|micros| micros / MICROS + micros % MICROS * 2 / MICROS),
    };
    Ok(Arc::new(counts))
}

/// Counts times intervals. By way of a float, as Arrow goes, a long one would lose its last microsecond.
pub(super) fn whole_intervals(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (counts, steps) = (ticks(&arguments[0])?, arguments[1].as_primitive::<IntervalMonthDayNanoType>());
    let products: IntervalMonthDayNanoArray = try_binary(&counts, steps, |count: i64, step: IntervalMonthDayNano| {
        let times = |part: i32| i32::try_from(count.mul_checked(part.into())?).map_err(|_| out_of_range());
        Ok(IntervalMonthDayNano::new(times(step.months)?, times(step.days)?, count.mul_checked(step.nanoseconds)?))
    })?;
    Ok(Arc::new(products))
}

/// The time since midnight of hours, minutes and microseconds. A second may be 60, and a day may end at 24:00:00.
pub(super) fn time_of_day(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    const MINUTE: i64 = 60_000_000;
    let [hours, minutes, micros] = [0, 1, 2].map(|place| arguments[place].as_primitive::<Int64Type>());
    let times = hours.iter().zip(minutes).zip(micros).map(|((hour, minute), micros)| match (hour, minute, micros) {
        (Some(hour @ 0..24), Some(minute @ 0..60), Some(micros @ 0..=MINUTE))
        | (Some(hour @ 24), Some(minute @ 0), Some(micros @ 0)) => {
            Ok(Some(IntervalMonthDayNano::new(0, 0, ((hour * 60 + minute) * MINUTE + micros) * 1000)))
        }
        (Some(_), Some(_), Some(_)) => {
            exec_err!("make_timestamp() got a time of day that is out of range. To carry it over, add an interval")
        }
        _ => Ok(None),
    });
    Ok(Arc::new(times.collect::<Result<IntervalMonthDayNanoArray>>()?))
}

pub(super) fn last_day(times: &[ArrayRef]) -> Result<ArrayRef> {
    let last = |micros| {
        let day = time_at(micros)?.date();
        Ok::<_, ArrowError>(Date32Type::from_naive_date(day) + i32::from(day.num_days_in_month()) - day.day() as i32)
    };
    Ok(Arc::new(ticks(&times[0])?.try_unary::<_, Date32Type, _>(last)?))
}

/// `date_sub(unit, start, end)`: how many whole units lie between two times. The unit is the same in every row.
pub(super) fn whole_units(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    const SECOND: i64 = 1_000_000;
    let (is_in_months, length) = match arguments[0].as_string::<i32>().iter().next().flatten().unwrap_or("day") {
        "year" => (true, 12),
        "quarter" => (true, 3),
        "month" => (true, 1),
        "week" => (false, 7 * MICROSECONDS_IN_DAY),
        "day" => (false, MICROSECONDS_IN_DAY),
        "hour" => (false, 3_600 * SECOND),
        "minute" => (false, 60 * SECOND),
        "second" => (false, SECOND),
        "millisecond" => (false, 1_000),
        "microsecond" => (false, 1),
        other => return exec_err!("date_sub() cannot count in '{other}'"),
    };
    let counts: Int64Array = try_binary(&ticks(&arguments[1])?, &ticks(&arguments[2])?, |start: i64, end: i64| {
        Ok(if is_in_months { whole_months(time_at(start)?, time_at(end)?) } else { end.sub_checked(start)? } / length)
    })?;
    Ok(Arc::new(counts))
}

/// From 31 January, a month is whole on the last day of February.
fn whole_months(start: NaiveDateTime, end: NaiveDateTime) -> i64 {
    if end < start {
        return -whole_months(end, start);
    }
    let months = i64::from(end.year() - start.year()) * 12 + i64::from(end.month()) - i64::from(start.month());
    let anniversary = (start.day().min(end.num_days_in_month().into()), start.time());
    months - i64::from((end.day(), end.time()) < anniversary)
}

fn time_at(micros: i64) -> Result<NaiveDateTime, ArrowError> {
    DateTime::from_timestamp_micros(micros).map(|time| time.naive_utc()).ok_or_else(out_of_range)
}
