//! Mends the text of a time or an interval where Arrow would read it otherwise than SQL does.

use std::borrow::Cow;

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::IntervalMonthDayNano;
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use chrono::Utc;

/// What becomes of the offset from UTC in text that is read as a time without a zone.
#[derive(Clone, Copy)]
pub(super) enum Offset {
    /// As in SQL.
    Dropped,
    /// As in a record of a stream or a text file.
    Applied,
    /// Unless it is zero.
    Refused,
}

impl Offset {
    /// The text that Arrow is to read.
    pub(super) fn read(self, text: &str) -> Result<Cow<'_, str>, ArrowError> {
        let (local, zone) = split_zone(text);
        let local = in_iso_form(local);
        if zone.is_empty() || matches!(self, Offset::Dropped) {
            return Ok(local);
        }
        let whole = format!("{local}{zone}");
        let instant = |text: &str| string_to_datetime(&Utc, text).ok();
        if matches!(self, Offset::Refused) && instant(&whole) != instant(&local) {
            return Err(ArrowError::CastError(format!(
                "'{whole}' has an offset, but meets a TIMESTAMP, which has none. Write TIMESTAMPTZ '{whole}' to move \
                 it to UTC, as the times of records are, or leave the offset out"
            )));
        }
        Ok(whole.into())
    }
}

/// Splits the text of a date or a timestamp before its time zone. SQL ignores the zone when it reads a type that has none,
/// whereas Arrow would convert the time to UTC.
fn split_zone(text: &str) -> (&str, &str) {
    let text = text.trim();
    let clock = text.find([' ', 'T', 't']).map_or(text.len(), |separator| separator + 1);
    let is_in_clock = |letter: char| letter.is_ascii_digit() || letter == ':' || letter == '.';
    let (local, zone) = text.split_at(text.len() - text[clock..].trim_start_matches(is_in_clock).len());
    // Anything else after the clock, such as `PM`, is left for the cast to refuse.
    let is_zone = local.len() > clock && !zone.is_empty() && zone.trim().parse::<Tz>().is_ok();
    if is_zone { (local, zone) } else { (text, "") }
}

/// Whether the text of a timestamp names its zone or its offset.
pub(super) fn has_offset(text: &str) -> bool {
    let (_, zone) = split_zone(text);
    // Arrow reads a `Z` itself, so it is not split off.
    !zone.is_empty() || text.trim_end().ends_with(['Z', 'z'])
}

fn in_iso_form(text: &str) -> Cow<'_, str> {
    match text.as_bytes() {
        [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9'] => text.into(),
        [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9', _, _, _, b':', ..] => text.into(),
        [_, _, _, _, b'-' | b'/', ..] => with_two_digits(&text.replacen('/', "-", 2)).into(),
        _ => text.into(),
    }
}

/// Pads each field of one digit, as in `2024-1-5 1:02`, but for the fraction of a second.
pub(super) fn with_two_digits(text: &str) -> String {
    let (bytes, mut padded) = (text.as_bytes(), String::new());
    for (place, letter) in text.char_indices() {
        let starts_field = place > 0 && b"-: T".contains(&bytes[place - 1]);
        if starts_field && letter.is_ascii_digit() && !bytes.get(place + 1).is_some_and(u8::is_ascii_digit) {
            padded.push('0');
        }
        padded.push(letter);
    }
    padded
}

/// What Arrow leaves out when it reads an interval. It cuts a fraction of a month to whole days, where SQL keeps the
/// hours, and a fraction of a year to whole months, where SQL rounds.
pub(super) fn dropped_fractions(text: &str) -> IntervalMonthDayNano {
    let (mut dropped, mut rest) = (IntervalMonthDayNano::ZERO, text);
    while let Some((before, after)) = rest.split_once('.') {
        rest = after.trim_start_matches(|letter: char| letter.is_ascii_digit());
        let is_negative = before.trim_end_matches(|letter: char| letter.is_ascii_digit()).ends_with('-');
        let sign = if is_negative { -1 } else { 1 };
        // Arrow refuses more than 15 digits.
        let Ok(digits @ 0..=15) = u32::try_from(after.len() - rest.len()) else { continue };
        let (fraction, one) = (after[..digits as usize].parse::<i128>().unwrap_or(0), 10_i128.pow(digits));
        match rest.trim_start().as_bytes() {
            [b'y' | b'Y', ..] if fraction * 12 % one * 2 >= one => dropped.months += sign,
            [b'm' | b'M', b'o' | b'O', ..] => {
                let nanos = (fraction * 30 % one * i128::from(NANOSECONDS_IN_DAY) / one) as i64;
                dropped.nanoseconds = dropped.nanoseconds.saturating_add(i64::from(sign) * (nanos / 1000 * 1000));
            }
            _ => {}
        }
    }
    dropped
}
