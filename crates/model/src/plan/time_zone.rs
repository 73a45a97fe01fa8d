//! A query's time zone.

use std::str::FromStr;

use chrono_tz::{TZ_VARIANTS, Tz};
use serde::{Deserialize, Serialize};

use crate::abridge;

/// A zone of the time zone database. It is not an offset, whose sign databases read in opposite ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeZone(Tz);

impl TimeZone {
    /// The zone's name, as the database spells it.
    pub fn name(self) -> &'static str {
        self.0.name()
    }

    /// Whether this is UTC, by its usual names.
    pub fn is_utc(self) -> bool {
        matches!(self.0, Tz::UTC | Tz::Etc__UTC)
    }
}

impl FromStr for TimeZone {
    type Err = String;

    /// Reads a name in any case.
    fn from_str(name: &str) -> Result<Self, String> {
        let zone =
            name.parse().ok().or_else(|| TZ_VARIANTS.into_iter().find(|it| it.name().eq_ignore_ascii_case(name)));
        let unknown =
            || format!("{:?} is not a time zone: write a name such as Asia/Tokyo", abridge(name.to_owned(), 64));
        zone.map(TimeZone).ok_or_else(unknown)
    }
}

impl TryFrom<String> for TimeZone {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        name.parse()
    }
}

impl From<TimeZone> for String {
    fn from(zone: TimeZone) -> String {
        zone.name().to_owned()
    }
}
