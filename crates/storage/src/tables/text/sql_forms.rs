//! Parses values that are in SQL's own forms, and tells when a type would alter one.

use arrow::compute::kernels::cast_utils::{Parser, parse_decimal, string_to_datetime};
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Time64MicrosecondType, Time64NanosecondType, TimeUnit};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, NANOSECONDS_IN_DAY, as_date};
use chrono::{NaiveDate, Utc};
use firstlight_model::stream::EpochUnit;

use super::time_forms::is_time_of_day;

pub const DATE_BYTES: usize = "2026-12-01".len();

/// Whether the text might parse as an inferred type, but only by losing something.
pub fn would_alter(data_type: &DataType, text: &str) -> bool {
    match data_type {
        DataType::Int64 => is_code(text),
        DataType::Float64 => is_code(text) || is_rounded_by_float(text),
        DataType::Date32 => text.len() != DATE_BYTES,
        DataType::Time64(_) => !is_time_of_day(text),
        DataType::Boolean => !text.eq_ignore_ascii_case("true") && !text.eq_ignore_ascii_case("false"),
        _ => has_more_digits_than(data_type, text),
    }
}

/// Whether the type is a timestamp, and the text has a finer fraction of a second than that holds.
pub fn has_more_digits_than(data_type: &DataType, text: &str) -> bool {
    let digits = match data_type {
        DataType::Timestamp(TimeUnit::Nanosecond, _) => 9,
        DataType::Timestamp(..) => 6,
        _ => return false,
    };
    let fraction = text.bytes().skip_while(|&byte| byte != b'.').skip(1).take_while(u8::is_ascii_digit);
    fraction.skip(digits).any(|digit| digit != b'0')
}

/// Whether a timestamp has a zone or an offset after its time of day.
pub fn has_zone(text: &str) -> bool {
    text.bytes().skip(DATE_BYTES + 1).rev().any(|byte| !matches!(byte, b'0'..=b'9' | b':' | b'.'))
}

/// Whether the text is like a postal code, a telephone number or a long serial number, which no number can hold.
pub fn is_code(text: &str) -> bool {
    let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
    let is_too_long = || digits.len() > 18 && digits.iter().all(u8::is_ascii_digit) && text.parse::<i64>().is_err();
    matches!(digits, [b'0', b'0'..=b'9', ..] | [b'+', ..]) || is_too_long()
}

/// Whether the text is an integer that a float would turn into another. JavaScript and Go write a large float as its
/// shortest digits and then zeros, and that is no such integer.
pub fn is_rounded_by_float(text: &str) -> bool {
    const EXACT_DIGITS: usize = 15;
    let is_rounded = |integer: i64| integer as f64 as i128 != integer.into() && (integer as f64).to_string() != text;
    text.len() > EXACT_DIGITS && text.parse().is_ok_and(is_rounded)
}

/// Parses any type that Arrow holds as an integer. A timestamp with an offset is moved to UTC.
#[inline(always)]
pub fn parse_integer(data_type: &DataType, text: &str) -> Option<i64> {
    match data_type {
        DataType::Int32 => text.parse::<i32>().ok().map(i64::from),
        DataType::Int64 => text.parse().ok(),
        DataType::Timestamp(TimeUnit::Microsecond, _) if let Some(usual) = usual_timestamp(text.as_bytes()) => {
            Some(usual)
        }
        _ => parse_rarer_integer(data_type, text),
    }
}

#[inline(never)]
fn parse_rarer_integer(data_type: &DataType, text: &str) -> Option<i64> {
    let is_any_of = |words: [&str; 4]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    match data_type {
        DataType::Boolean if is_any_of(["true", "t", "yes", "1"]) => Some(1),
        DataType::Boolean if is_any_of(["false", "f", "no", "0"]) => Some(0),
        DataType::Int8 => text.parse::<i8>().ok().map(i64::from),
        DataType::Int16 => text.parse::<i16>().ok().map(i64::from),
        DataType::UInt8 => text.parse::<u8>().ok().map(i64::from),
        DataType::UInt16 => text.parse::<u16>().ok().map(i64::from),
        DataType::UInt32 => text.parse::<u32>().ok().map(i64::from),
        // A date beyond the calendar, or a leap second, could be stored but never shown.
        DataType::Date32 => {
            // The day of a timestamp is the one that is written, and not that in UTC.
            let day = text.split([' ', 'T', 't']).next()?;
            Date32Type::parse(text)
                .and_then(|days| if day == text { Some(days) } else { Date32Type::parse(day) })
                .map(i64::from)
                .filter(|&days| as_date::<Date32Type>(days).is_some())
        }
        DataType::Time64(TimeUnit::Nanosecond) if text.contains(':') => {
            Time64NanosecondType::parse(text).filter(|&time| time < NANOSECONDS_IN_DAY)
        }
        DataType::Time64(_) if text.contains(':') => {
            Time64MicrosecondType::parse(text).filter(|&time| time < MICROSECONDS_IN_DAY)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => string_to_datetime(&Utc, text).ok()?.timestamp_nanos_opt(),
        DataType::Timestamp(..) => string_to_datetime(&Utc, text).ok().map(|time| time.timestamp_micros()),
        _ => None,
    }
}

/// Parses a number of `unit`s since 1970, if the type is a timestamp that can hold it. Finer digits are dropped.
pub fn parse_epoch(data_type: &DataType, unit: EpochUnit, text: &str) -> Option<i64> {
    /// The years 1 to 9999. A time beyond them was written in another unit.
    const CALENDAR_MICROS: std::ops::Range<i64> = -62_135_596_800_000_000..253_402_300_800_000_000;
    let DataType::Timestamp(held, _) = data_type else { return None };
    let places = unit.places_to_nanoseconds();
    let nanoseconds = match text.parse::<i64>() {
        Ok(whole) => i128::from(whole) * 10_i128.pow(places as u32),
        // A float would round the fraction, so it only tells that the text is a number of a sane size.
        Err(_) if text.parse::<f64>().ok()?.abs() < 1e22 => parse_decimal::<Decimal128Type>(text, 38, places).ok()?,
        Err(_) => return None,
    };
    match held {
        TimeUnit::Nanosecond => nanoseconds.try_into().ok(),
        _ => nanoseconds.div_euclid(1000).try_into().ok().filter(|micros| CALENDAR_MICROS.contains(micros)),
    }
}

/// A fast path for timestamps like `2027-01-04T10:00:00.123Z`, which Arrow's parser takes three times as long to read.
fn usual_timestamp(text: &[u8]) -> Option<i64> {
    let number = |digits: &[u8]| {
        digits.iter().try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| sum * 10 + u32::from(digit - b'0')))
    };
    let (whole, fraction) = text.strip_suffix(b"Z").unwrap_or(text).split_first_chunk::<19>()?;
    let [_, _, _, _, b'-', _, _, b'-', _, _, b'T' | b' ', _, _, b':', _, _, b':', _, _] = whole else { return None };
    let micros = match fraction {
        [] => 0,
        [b'.', digits @ ..] if (1..=6).contains(&digits.len()) => number(digits)? * 10u32.pow(6 - digits.len() as u32),
        _ => return None,
    };
    let field = |at: usize| number(&whole[at..at + 2]);
    let date = NaiveDate::from_ymd_opt(number(&whole[..4])? as i32, field(5)?, field(8)?)?;
    Some(date.and_hms_micro_opt(field(11)?, field(14)?, field(17)?, micros)?.and_utc().timestamp_micros())
}

/// Parses a float. Digits that are too large for the type, such as the code `12e345`, are not infinity.
pub fn parse_float(data_type: &DataType, text: &str) -> Option<f64> {
    let float = match data_type {
        DataType::Float32 => text.parse::<f32>().ok().map(f64::from),
        _ => text.parse().ok(),
    };
    float.filter(|float| float.is_finite() || !text.bytes().any(|byte| byte.is_ascii_digit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_timestamps_are_read_as_the_library_reads_them() {
        let mut accepted = 0;
        for text in ["2024-02-29T23:59:59.123456Z", "1969-12-31 00:00:00.5", "0001-01-01T10:20:30"] {
            for (at, letter) in (0..text.len()).flat_map(|at| "0123679:.-+TZ x".chars().map(move |letter| (at, letter)))
            {
                let text = format!("{}{letter}{}", &text[..at], &text[at + 1..]);
                let Some(micros) = usual_timestamp(text.as_bytes()) else { continue };
                assert_eq!(string_to_datetime(&Utc, &text).unwrap().timestamp_micros(), micros, "{text}");
                accepted += 1;
            }
        }
        assert!(accepted > 200);
    }
}
