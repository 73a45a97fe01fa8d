//! Conversions between instants and the local times of a zone.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::ScalarUDF;

use super::kernel::kernel;
pub(super) use crate::semantics::zone::{Zone, out_of_range, ticks_in_a_second};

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
