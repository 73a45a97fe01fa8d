//! Parses text into one column of a batch. Unlike Arrow's builders, this one can roll back the values of a bad record.

use std::mem::take;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::{Parser, parse_decimal, string_to_datetime};
use arrow::datatypes::{DataType, Date32Type, Decimal128Type, Time64MicrosecondType, Time64NanosecondType, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, NANOSECONDS_IN_DAY, as_date};
use chrono::{NaiveDate, Utc};

use super::time_forms::{in_iso_form, is_time_of_day};

pub const DATE_BYTES: usize = "2026-12-01".len();

pub struct ColumnBuilder {
    data_type: DataType,
    /// Whether the type was inferred, and so may be wrong for values that inference did not see.
    is_inferred: bool,
    is_valid: Vec<bool>,
    values: Values,
}

/// Values are buffered in the widest type of their kind, and cast when the batch is finished.
enum Values {
    Integers(Vec<i64>),
    Floats(Vec<f64>),
    Decimals { values: Vec<i128>, digits: u8, scale: i8 },
    Texts { bytes: Vec<u8>, offsets: Vec<i32> },
}

impl ColumnBuilder {
    pub fn new(data_type: &DataType) -> ColumnBuilder {
        let values = match *data_type {
            DataType::Utf8 => Values::Texts { bytes: Vec::new(), offsets: vec![0] },
            DataType::Float32 | DataType::Float64 => Values::Floats(Vec::new()),
            DataType::Decimal128(digits, scale) => Values::Decimals { values: Vec::new(), digits, scale },
            DataType::UInt64 => Values::Decimals { values: Vec::new(), digits: 20, scale: 0 },
            _ => Values::Integers(Vec::new()),
        };
        ColumnBuilder { data_type: data_type.clone(), is_inferred: false, is_valid: Vec::new(), values }
    }

    /// A builder that refuses any value for which inference would have chosen another type, since it would be altered.
    pub fn inferred(data_type: &DataType) -> ColumnBuilder {
        ColumnBuilder { is_inferred: true, ..ColumnBuilder::new(data_type) }
    }

    pub fn is_text(&self) -> bool {
        matches!(self.values, Values::Texts { .. })
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    pub fn len(&self) -> usize {
        self.is_valid.len()
    }

    pub fn is_valid(&self, row: usize) -> bool {
        self.is_valid.get(row) == Some(&true)
    }

    /// Adds a value or a null. Returns false, and adds nothing, if the text is not of the column's type.
    #[must_use]
    pub fn push(&mut self, text: Option<&str>) -> bool {
        let Some(text) = text else {
            self.resize(self.len() + 1);
            return true;
        };
        let (data_type, trimmed) = (&self.data_type, text.trim_ascii());
        // A declared type reads no further forms, since a stream's records must keep the fates that were stored for them.
        let is_inferred_date = self.is_inferred && matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
        let trimmed = &*if is_inferred_date { in_iso_form(trimmed) } else { trimmed.into() };
        if self.is_inferred && would_alter(data_type, trimmed) {
            return false;
        }
        let pushed = match &mut self.values {
            Values::Texts { bytes, offsets } => {
                bytes.extend_from_slice(text.as_bytes());
                i32::try_from(bytes.len()).ok().map(|end| offsets.push(end))
            }
            Values::Integers(values) => parse_integer(data_type, trimmed).map(|value| values.push(value)),
            Values::Floats(values) => parse_float(data_type, trimmed).map(|value| values.push(value)),
            Values::Decimals { values, .. } if data_type == &DataType::UInt64 => {
                trimmed.parse::<u64>().ok().map(|value| values.push(value.into()))
            }
            Values::Decimals { values, digits, scale } => {
                parse_decimal::<Decimal128Type>(trimmed, *digits, *scale).ok().map(|value| values.push(value))
            }
        };
        pushed.map(|()| self.is_valid.push(true)).is_some()
    }

    /// Drops the values past `rows`, or adds nulls up to there.
    pub fn resize(&mut self, rows: usize) {
        self.is_valid.resize(rows, false);
        match &mut self.values {
            Values::Integers(values) => values.resize(rows, 0),
            Values::Floats(values) => values.resize(rows, 0.0),
            Values::Decimals { values, .. } => values.resize(rows, 0),
            Values::Texts { bytes, offsets } => {
                offsets.resize(rows + 1, bytes.len() as i32);
                bytes.truncate(offsets[rows] as usize);
            }
        }
    }

    /// Returns the values as an array, and leaves the builder empty.
    pub fn finish(&mut self) -> Result<ArrayRef, ArrowError> {
        let nulls = Some(NullBuffer::from(take(&mut self.is_valid))).filter(|nulls| nulls.null_count() > 0);
        let widest: ArrayRef = match &mut self.values {
            Values::Integers(values) => Arc::new(Int64Array::new(take(values).into(), nulls)),
            Values::Floats(values) => Arc::new(Float64Array::new(take(values).into(), nulls)),
            Values::Decimals { values, digits, scale } => {
                Arc::new(Decimal128Array::new(take(values).into(), nulls).with_precision_and_scale(*digits, *scale)?)
            }
            Values::Texts { bytes, offsets } => {
                let offsets = OffsetBuffer::new(std::mem::replace(offsets, vec![0]).into());
                Arc::new(StringArray::try_new(offsets, take(bytes).into(), nulls)?)
            }
        };
        cast(&widest, &self.data_type)
    }
}

/// Whether the text might parse as an inferred type, but only by losing something.
fn would_alter(data_type: &DataType, text: &str) -> bool {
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
pub fn parse_integer(data_type: &DataType, text: &str) -> Option<i64> {
    let is_any_of = |words: [&str; 4]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    match data_type {
        DataType::Boolean if is_any_of(["true", "t", "yes", "1"]) => Some(1),
        DataType::Boolean if is_any_of(["false", "f", "no", "0"]) => Some(0),
        DataType::Int8 => text.parse::<i8>().ok().map(i64::from),
        DataType::Int16 => text.parse::<i16>().ok().map(i64::from),
        DataType::Int32 => text.parse::<i32>().ok().map(i64::from),
        DataType::Int64 => text.parse().ok(),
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
        DataType::Timestamp(..) => usual_timestamp(text.as_bytes())
            .or_else(|| string_to_datetime(&Utc, text).ok().map(|time| time.timestamp_micros())),
        _ => None,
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
