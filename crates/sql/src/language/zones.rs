//! Conversions between instants and the local times of a zone.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, Int64Array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Int64Type, IntervalMonthDayNano, TimeUnit};
use arrow::error::ArrowError;
use chrono::{DateTime, Datelike, Days, Months, NaiveDate, NaiveDateTime, Offset, TimeDelta, TimeZone};
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;

use super::kernel::kernel;

/// The time zone database lists changes of the clock up to this year.
const LAST_LISTED_YEAR: i32 = 2099;

pub(super) fn strict_cast(values: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(values, to, &CastOptions { safe: false, ..CastOptions::default() })
}

pub(super) fn ticks(times: &ArrayRef) -> Result<Int64Array, ArrowError> {
    Ok(strict_cast(times, &DataType::Int64)?.as_primitive().clone())
}

/// The inverse of [`ticks`].
pub(super) fn from_ticks(ticks: Int64Array, time: &DataType) -> Result<ArrayRef, ArrowError> {
    strict_cast(&(Arc::new(ticks) as ArrayRef), time)
}

pub(super) fn ticks_in_a_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}

pub(super) fn out_of_range() -> ArrowError {
    ArrowError::ComputeError("A date or a time is out of range".to_owned())
}

/// A time zone. Each method takes a time as a count of `unit` since 1970.
#[derive(Clone, Copy)]
pub(super) struct Zone(Tz);

impl Zone {
    /// The zone with this name, in any case, or with this offset.
    pub(super) fn named(name: &str) -> Result<Zone, ArrowError> {
        let spelled = name.parse::<firstlight_model::TimeZone>();
        let zone = spelled.as_ref().map_or(name, |zone| zone.name()).parse();
        zone.map(Zone).map_err(|why| spelled.map_or_else(ArrowError::ComputeError, |_| why))
    }

    /// By how many seconds the local time is ahead of UTC at an instant.
    pub(super) fn offset_at(self, instant: i64, unit: TimeUnit) -> Result<i32, ArrowError> {
        Ok(self.0.offset_from_utc_datetime(&in_listed_year(instant, unit)?).fix().local_minus_utc())
    }

    pub(super) fn local_time(self, instant: i64, unit: TimeUnit) -> Result<i64, ArrowError> {
        instant.add_checked(i64::from(self.offset_at(instant, unit)?) * ticks_in_a_second(unit))
    }

    /// A local time that occurs twice is the later one. One that is skipped has the offset from before the change.
    pub(super) fn instant(self, local_time: i64, unit: TimeUnit) -> Result<i64, ArrowError> {
        let moment = in_listed_year(local_time, unit)?;
        let offset = self.0.offset_from_local_datetime(&moment).latest();
        let offset = offset.unwrap_or_else(|| self.0.offset_from_utc_datetime(&(moment - Days::new(1))));
        local_time.sub_checked(i64::from(offset.fix().local_minus_utc()) * ticks_in_a_second(unit))
    }

    /// Adds an interval to an instant. Its months and days are those of the local calendar, and its hours elapse. As in
    /// DuckDB, a step back takes the hours first, so that it undoes a step forward.
    pub(super) fn add(self, instant: i64, interval: IntervalMonthDayNano, unit: TimeUnit) -> Result<i64, ArrowError> {
        let IntervalMonthDayNano { months, days, nanoseconds } = interval;
        let elapsed = nanoseconds / (ticks_in_a_second(TimeUnit::Nanosecond) / ticks_in_a_second(unit));
        match (months, days) {
            (0, 0) => instant.add_checked(elapsed),
            _ if elapsed < 0 => self.add_days(instant.add_checked(elapsed)?, months, days, unit),
            _ => self.add_days(instant, months, days, unit)?.add_checked(elapsed),
        }
    }

    fn add_days(self, instant: i64, months: i32, days: i32, unit: TimeUnit) -> Result<i64, ArrowError> {
        let (local, second) = (self.local_time(instant, unit)?, ticks_in_a_second(unit));
        let day = DateTime::from_timestamp(local.div_euclid(second), 0).ok_or_else(out_of_range)?.date_naive();
        let count = Months::new(months.unsigned_abs());
        let moved = if months < 0 { day.checked_sub_months(count) } else { day.checked_add_months(count) };
        let shift = moved.ok_or_else(out_of_range)? - day + TimeDelta::days(days.into());
        let shift = shift.num_seconds().mul_checked(second)?;
        let (local, same_offset) = (local.add_checked(shift)?, instant.add_checked(shift)?);
        // Of a local time that occurs twice, this is the one that keeps the offset.
        if self.local_time(same_offset, unit)? == local { Ok(same_offset) } else { self.instant(local, unit) }
    }

    fn convert(self, time: i64, unit: TimeUnit, is_instant: bool) -> Result<i64, ArrowError> {
        if is_instant { self.local_time(time, unit) } else { self.instant(time, unit) }
    }
}

/// The type that `AT TIME ZONE` gives: a local time for an instant, and an instant for a local time.
pub(super) fn converted_type(unit: TimeUnit, is_instant: bool) -> DataType {
    DataType::Timestamp(unit, (!is_instant).then(|| "UTC".into()))
}

/// `AT TIME ZONE` one zone.
pub(super) fn at_time_zone(name: &str, unit: TimeUnit, is_instant: bool) -> Result<ScalarUDF> {
    let (zone, returns) = (Zone::named(name)?, converted_type(unit, is_instant));
    Ok(kernel(format!("at_time_zone_{name}"), returns.clone(), move |times| {
        let converted = ticks(&times[0])?.try_unary::<_, Int64Type, _>(|time| zone.convert(time, unit, is_instant))?;
        Ok(from_ticks(converted, &returns)?)
    }))
}

/// `AT TIME ZONE` each row's own zone, given the times and then the zones' names.
pub(super) fn at_time_zones(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let DataType::Timestamp(unit, own_zone) = arguments[0].data_type() else { return Err(out_of_range().into()) };
    let mut zones = HashMap::new();
    let convert = |(time, name): (Option<i64>, Option<_>)| {
        let Some((time, name)) = time.zip(name) else { return Ok(None) };
        let zone =
            zones.get(name).copied().map_or_else(|| Zone::named(name).inspect(|it| _ = zones.insert(name, *it)), Ok)?;
        zone.convert(time, *unit, own_zone.is_some()).map(Some)
    };
    let converted =
        ticks(&arguments[0])?.iter().zip(arguments[1].as_string::<i32>()).map(convert).collect::<Result<_, _>>()?;
    Ok(from_ticks(converted, &converted_type(*unit, own_zone.is_some()))?)
}

/// An offset from UTC as DuckDB and PostgreSQL write it: `+09`, or `+05:30`.
pub(super) fn offset_text(seconds: i32) -> String {
    let (sign, minutes) = (if seconds < 0 { '-' } else { '+' }, seconds.abs() / 60);
    match (minutes / 60, minutes % 60, seconds.abs() % 60) {
        (hours, 0, 0) => format!("{sign}{hours:02}"),
        (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

/// The same time in a year for which changes of the clock are listed, and whose weekdays fall on the same dates.
fn in_listed_year(time: i64, unit: TimeUnit) -> Result<NaiveDateTime, ArrowError> {
    let moment = DateTime::from_timestamp(time.div_euclid(ticks_in_a_second(unit)), 0).ok_or_else(out_of_range)?;
    let (moment, day) = (moment.naive_utc(), moment.date_naive());
    if day.year() <= LAST_LISTED_YEAR {
        return Ok(moment);
    }
    // Any 28 years within a century have all 14 calendars.
    let mut candidates = (0..28).filter_map(|back| day.with_year(LAST_LISTED_YEAR - back));
    let is_alike = |other: &NaiveDate| (other.weekday(), other.leap_year()) == (day.weekday(), day.leap_year());
    Ok(candidates.find(is_alike).ok_or_else(out_of_range)?.and_time(moment.time()))
}
