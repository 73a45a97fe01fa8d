//! A time zone's local times and calendar.

use arrow::array::ArrowNativeTypeOp;
use arrow::array::timezone::Tz;
use arrow::datatypes::{IntervalMonthDayNano, TimeUnit};
use arrow::error::ArrowError;
use chrono::{DateTime, Datelike, Days, Months, NaiveDate, NaiveDateTime, Offset, TimeDelta, TimeZone};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{WindowFrame, WindowFrameBound};

/// The time zone database lists changes of the clock up to this year.
const LAST_LISTED_YEAR: i32 = 2099;

pub(crate) fn ticks_in_a_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}

pub(crate) fn out_of_range() -> ArrowError {
    ArrowError::ComputeError("A date or a time is out of range".to_owned())
}

/// A time zone. Each method takes a time as a count of `unit` since 1970.
#[derive(Clone, Copy)]
pub(crate) struct Zone(Tz);

impl Zone {
    /// The zone with this name, in any case, or with this offset.
    pub(crate) fn named(name: &str) -> Result<Zone, ArrowError> {
        let spelled = name.parse::<firstlight_model::TimeZone>();
        let zone = spelled.as_ref().map_or(name, |zone| zone.name()).parse();
        zone.map(Zone).map_err(|why| spelled.map_or_else(ArrowError::ComputeError, |_| why))
    }

    /// By how many seconds the local time is ahead of UTC at an instant.
    pub(crate) fn offset_at(self, instant: i64, unit: TimeUnit) -> Result<i32, ArrowError> {
        Ok(self.0.offset_from_utc_datetime(&in_listed_year(instant, unit)?).fix().local_minus_utc())
    }

    pub(crate) fn local_time(self, instant: i64, unit: TimeUnit) -> Result<i64, ArrowError> {
        instant.add_checked(i64::from(self.offset_at(instant, unit)?) * ticks_in_a_second(unit))
    }

    /// A local time that occurs twice is the later one. One that is skipped has the offset from before the change.
    pub(crate) fn instant(self, local_time: i64, unit: TimeUnit) -> Result<i64, ArrowError> {
        let moment = in_listed_year(local_time, unit)?;
        let offset = self.0.offset_from_local_datetime(&moment).latest();
        let offset = offset.unwrap_or_else(|| self.0.offset_from_utc_datetime(&(moment - Days::new(1))));
        local_time.sub_checked(i64::from(offset.fix().local_minus_utc()) * ticks_in_a_second(unit))
    }

    /// Adds an interval to an instant. Its months and days are those of the local calendar, and its hours elapse. As in
    /// DuckDB, a step back takes the hours first, so that it undoes a step forward.
    pub(crate) fn add(self, instant: i64, interval: IntervalMonthDayNano, unit: TimeUnit) -> Result<i64, ArrowError> {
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

    pub(crate) fn convert(self, time: i64, unit: TimeUnit, is_instant: bool) -> Result<i64, ArrowError> {
        if is_instant { self.local_time(time, unit) } else { self.instant(time, unit) }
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

/// Whether an end of the frame is some months away, and so depends on the calendar.
pub(crate) fn counts_months(frame: &WindowFrame) -> bool {
    [&frame.start_bound, &frame.end_bound].into_iter().any(|bound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => {
            matches!(offset, ScalarValue::IntervalMonthDayNano(Some(length)) if length.months != 0)
        }
        WindowFrameBound::CurrentRow => false,
    })
}
