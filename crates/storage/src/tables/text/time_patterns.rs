//! Reads a time by a user's pattern of chrono's `%` specifiers, for `--date-format` and for SQL's functions.
//!
//! Invariant: every field that is read reaches the value. So `%f` is a fraction of a second and `%Z` is a zone, as in other
//! languages, where chrono would take the first for a count of nanoseconds and skip the second.

use arrow::array::timezone::Tz;
use chrono::format::{Fixed, Item, Numeric, Parsed, StrftimeItems, parse_and_remainder};
use chrono::{NaiveDateTime, NaiveTime, Offset, TimeZone};

/// The fields that a pattern has read from the start of a text.
pub struct TimeReading<'a> {
    fields: Parsed,
    zone: Option<&'a str>,
    /// The text after them.
    pub rest: &'a str,
}

impl<'a> TimeReading<'a> {
    /// `None` if the text does not fit the pattern.
    pub fn new(text: &'a str, pattern: &str) -> Option<TimeReading<'a>> {
        let (mut fields, mut zone, mut rest) = (Parsed::new(), None, text);
        for item in StrftimeItems::new(pattern) {
            rest = match item {
                Item::Numeric(Numeric::Nanosecond, _) => {
                    let (digits, rest) = rest.split_at(rest.bytes().take(9).take_while(u8::is_ascii_digit).count());
                    fields.set_nanosecond(digits.parse::<i64>().ok()? * 10_i64.pow(9 - digits.len() as u32)).ok()?;
                    rest
                }
                Item::Fixed(Fixed::TimezoneName) => {
                    let is_in_name = |byte: &u8| byte.is_ascii_alphanumeric() || b"/_+-:".contains(byte);
                    let (name, rest) = rest.split_at(rest.bytes().take_while(is_in_name).count());
                    zone = Some(name).filter(|name| !name.is_empty());
                    rest
                }
                item => parse_and_remainder(&mut fields, rest, [item].iter()).ok()?,
            };
        }
        Some(TimeReading { fields, zone, rest })
    }

    /// The time as it is written, and the seconds of its offset if the text has one or names a zone. `None` if there is no such
    /// time or zone, or if that zone's clocks skip or repeat the time.
    pub fn time(&self) -> Option<(NaiveDateTime, Option<i32>)> {
        let offset = self.fields.offset();
        let time = self.with_whole_clock().to_naive_datetime_with_offset(offset.unwrap_or(0)).ok()?;
        let offset = match self.zone.filter(|_| offset.is_none()) {
            Some("Z") => Some(0),
            Some(name) => {
                Some(name.parse::<Tz>().ok()?.offset_from_local_datetime(&time).single()?.fix().local_minus_utc())
            }
            None => offset,
        };
        Some((time, offset))
    }

    /// The time as it is written, if the text names a zone, whether or not that gives it an offset.
    pub(super) fn time_in_named_zone(&self) -> Option<NaiveDateTime> {
        self.zone.and_then(|_| self.with_whole_clock().to_naive_datetime_with_offset(0).ok())
    }

    /// The time of day alone.
    pub fn clock(&self) -> Option<NaiveTime> {
        self.with_whole_clock().to_naive_time().ok().filter(|_| self.has_clock())
    }

    pub(super) fn has_clock(&self) -> bool {
        let it = &self.fields;
        it.timestamp().is_some() || it.hour_mod_12().or(it.minute()).or(it.second()).or(it.nanosecond()).is_some()
    }

    /// Whether it has an hour from 1 to 12, and no AM or PM.
    pub(super) fn lacks_half_of_day(&self) -> bool {
        self.fields.hour_mod_12().is_some() && self.fields.hour_div_12().is_none()
    }

    /// The fields, with zero for those of the clock that were not read. With no AM or PM, an hour is the number that is written.
    fn with_whole_clock(&self) -> Parsed {
        let mut fields = self.fields.clone();
        if fields.timestamp().is_none() {
            // Each call fails, and changes nothing, if the text has given that field.
            let _ = (fields.set_ampm(fields.hour_mod_12() == Some(0)), fields.set_hour12(12));
            let _ = (fields.set_minute(0), fields.set_second(0));
        }
        fields
    }
}
