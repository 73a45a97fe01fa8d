//! The units in which dates and times are stored.

use arrow::datatypes::{DataType, TimeUnit};

pub(super) const HOUR_S: i64 = 3_600;
pub(super) const DAY_S: i64 = 24 * HOUR_S;

/// For a date or a timestamp that has no other zone than UTC, so many of its ticks are so many seconds.
pub(super) fn ticks_of(data_type: &DataType) -> Option<(i64, i64)> {
    match data_type {
        DataType::Date32 => Some((1, DAY_S)),
        DataType::Timestamp(unit, zone) if zone.as_deref().is_none_or(|it| ["UTC", "+00:00"].contains(&it)) => {
            Some(match unit {
                TimeUnit::Second => (1, 1),
                TimeUnit::Millisecond => (1_000, 1),
                TimeUnit::Microsecond => (1_000_000, 1),
                TimeUnit::Nanosecond => (1_000_000_000, 1),
            })
        }
        _ => None,
    }
}
