//! The wall clock of a time zone, by which windows can be cut.

use chrono::{DateTime, Offset, TimeZone};
use chrono_tz::{GapInfo, TZ_VARIANTS, Tz};
use serde::{Deserialize, Serialize};

/// A time zone's clock. It is stored by the zone's name. All times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct WallClock(Tz);

impl WallClock {
    /// What the clock shows at `instant`.
    pub(crate) fn reading_at(self, instant: i64) -> i64 {
        let Some(utc) = DateTime::from_timestamp_micros(instant) else { return instant };
        instant + i64::from(self.0.offset_from_utc_datetime(&utc.naive_utc()).fix().local_minus_utc()) * 1_000_000
    }

    /// The first instant at which the clock shows `reading`, or is put forward past it. This never falls as `reading` rises.
    pub(crate) fn first_reaches(self, reading: i64) -> i64 {
        let Some(local) = DateTime::from_timestamp_micros(reading).map(|it| it.naive_utc()) else { return reading };
        let instant = self.0.from_local_datetime(&local).earliest().or_else(|| GapInfo::new(&local, &self.0)?.end);
        instant.map_or(reading, |instant| instant.timestamp_micros())
    }
}

impl TryFrom<String> for WallClock {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let zone = TZ_VARIANTS.iter().find(|zone| zone.name().eq_ignore_ascii_case(&name));
        zone.copied().map(WallClock).ok_or_else(|| format!("{name:?} is not a time zone: name one like Europe/Berlin"))
    }
}

impl From<WallClock> for String {
    fn from(clock: WallClock) -> String {
        clock.0.name().to_owned()
    }
}
