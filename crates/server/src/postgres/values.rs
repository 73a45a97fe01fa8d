//! An answer's values, written as PostgreSQL would send them.
//!
//! Invariant: a value that cannot be written is an error, never a guess.

use std::fmt::{Display, LowerExp};
use std::io::Write;

use bytes::{BufMut, BytesMut};
use chrono::{Datelike, NaiveDate, NaiveDateTime, NaiveTime, Timelike};

use super::error::{Error, Result, code};
use super::types::{Scalar, Type, WireFormat};

/// PostgreSQL's epoch, from which binary dates and timestamps count.
pub(crate) const EPOCH: NaiveDateTime = NaiveDate::from_ymd_opt(2000, 1, 1).expect("a date").and_time(NaiveTime::MIN);

/// The sign field of a negative binary `numeric`.
pub(crate) const NUMERIC_NEGATIVE: u16 = 0x4000;

const SECOND_MICROS: i64 = 1_000_000;

/// One cell of a row.
#[derive(Clone, Debug)]
pub(crate) enum Value {
    Null,
    Bool(bool),
    Integer(i64),
    Float(f64),
    /// A string, a JSON text, or the digits of a numeric.
    Text(String),
    Bytes(Vec<u8>),
    Date(NaiveDate),
    /// A time of day, in microseconds since midnight.
    TimeMicros(i64),
    /// In UTC, if its type has a zone.
    Timestamp(NaiveDateTime),
    Interval(Interval),
    List(Vec<Value>),
}

impl From<&str> for Value {
    fn from(text: &str) -> Value {
        Value::Text(text.to_owned())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Value {
        Value::Text(text)
    }
}

/// Appends a value to a row, after its length.
pub(crate) fn put_value(row: &mut BytesMut, value: &Value, pg_type: Type, format: WireFormat) -> Result<()> {
    put_sized(row, value, pg_type, format).ok_or_else(|| {
        Error::new(code::DATA_EXCEPTION, format!("cannot send {value:?} as {}; cast it", pg_type.long_name()))
    })
}

fn put_sized(out: &mut BytesMut, value: &Value, pg_type: Type, format: WireFormat) -> Option<()> {
    let start = out.len();
    // The length is patched once the value is written. Left at -1, it means NULL.
    out.put_i32(-1);
    match (value, format) {
        (Value::Null, _) => return Some(()),
        (Value::List(items), WireFormat::Text) if pg_type.is_array => put_text_array(out, items, pg_type.entry.scalar),
        (Value::List(items), WireFormat::Binary) if pg_type.is_array => put_binary_array(out, items, pg_type.item()),
        (_, WireFormat::Text) => put_text(out, value, pg_type.entry.scalar),
        (_, WireFormat::Binary) => put_binary(out, value, pg_type.entry.scalar),
    }?;
    let length = i32::try_from(out.len() - start - size_of::<i32>()).ok()?;
    out[start..][..size_of::<i32>()].copy_from_slice(&length.to_be_bytes());
    Some(())
}

fn put_text(out: &mut BytesMut, value: &Value, scalar: Scalar) -> Option<()> {
    let mut out = out.writer();
    match value {
        Value::Bool(is_true) => write!(out, "{}", if *is_true { 't' } else { 'f' }),
        Value::Integer(integer) => write!(out, "{integer}"),
        Value::Float(float) if scalar == Scalar::Float4 => write_float(out, *float as f32),
        Value::Float(float) => write_float(out, *float),
        Value::Text(text) => out.write_all(text.as_bytes()),
        Value::Bytes(bytes) => {
            write!(out, "\\x").and_then(|()| bytes.iter().try_for_each(|byte| write!(out, "{byte:02x}")))
        }
        Value::Date(date) => {
            let (day, era) = day_and_era(*date);
            write!(out, "{day}{era}")
        }
        Value::TimeMicros(micros) => write!(out, "{}", clock(*micros)),
        Value::Timestamp(moment) => {
            let zone = if scalar == Scalar::Timestamptz { "+00" } else { "" };
            let (day, era) = day_and_era(moment.date());
            write!(out, "{day} {}{zone}{era}", clock(micros_of_day(moment.time())))
        }
        Value::Interval(interval) => write!(out, "{interval}"),
        Value::Null | Value::List(_) => return None,
    }
    .ok()
}

fn put_binary(out: &mut BytesMut, value: &Value, scalar: Scalar) -> Option<()> {
    match (scalar, value) {
        (Scalar::Text | Scalar::Json | Scalar::Uuid, _) => put_text(out, value, scalar)?,
        (Scalar::Bool, &Value::Bool(is_true)) => out.put_u8(is_true.into()),
        (Scalar::Int2, &Value::Integer(integer)) => out.put_i16(integer.try_into().ok()?),
        (Scalar::Int4, &Value::Integer(integer)) => out.put_i32(integer.try_into().ok()?),
        (Scalar::Int8, &Value::Integer(integer)) => out.put_i64(integer),
        (Scalar::Float4, &Value::Float(float)) => out.put_f32(float as f32),
        (Scalar::Float8, &Value::Float(float)) => out.put_f64(float),
        (Scalar::Numeric, Value::Text(digits)) => put_numeric(out, digits)?,
        (Scalar::Bytea, Value::Bytes(bytes)) => out.put_slice(bytes),
        (Scalar::Date, &Value::Date(date)) => out.put_i32((date - EPOCH.date()).num_days() as i32),
        (Scalar::Time, &Value::TimeMicros(micros)) => out.put_i64(micros),
        (Scalar::Timestamp | Scalar::Timestamptz, &Value::Timestamp(moment)) => {
            out.put_i64((moment - EPOCH).num_microseconds()?)
        }
        (Scalar::Interval, &Value::Interval(Interval { months, days, micros })) => {
            out.put_i64(micros);
            out.put_i32(days);
            out.put_i32(months);
        }
        _ => return None,
    }
    Some(())
}

fn put_text_array(out: &mut BytesMut, items: &[Value], scalar: Scalar) -> Option<()> {
    let written = items.iter().map(|item| {
        if matches!(item, Value::Null) {
            return Some("NULL".to_owned());
        }
        let mut text = BytesMut::new();
        put_text(&mut text, item, scalar)?;
        let text = str::from_utf8(&text).ok()?;
        let is_plain = !text.is_empty()
            && !text.eq_ignore_ascii_case("NULL")
            && !text.contains(|letter: char| letter.is_whitespace() || "{},\"\\".contains(letter));
        Some(if is_plain {
            text.to_owned()
        } else {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
        })
    });
    write!(out.writer(), "{{{}}}", written.collect::<Option<Vec<_>>>()?.join(",")).ok()
}

fn put_binary_array(out: &mut BytesMut, items: &[Value], item: Type) -> Option<()> {
    let dimensions = i32::from(!items.is_empty());
    out.put_i32(dimensions);
    out.put_i32(items.iter().any(|item| matches!(item, Value::Null)).into());
    out.put_u32(item.oid());
    if dimensions > 0 {
        out.put_i32(items.len().try_into().ok()?);
        out.put_i32(1);
    }
    items.iter().try_for_each(|value| put_sized(out, value, item, WireFormat::Binary))
}

/// Writes a binary `numeric`: digits in base 10,000, after a header with the power of the first digit.
fn put_numeric(out: &mut BytesMut, text: &str) -> Option<()> {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let (before, after) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let padded = format!("{whole:0>before$}{fraction:0<after$}");
    let digits = padded.as_bytes().chunks(4).map(|four| str::from_utf8(four).ok()?.parse::<u16>().ok());
    let digits = digits.collect::<Option<Vec<_>>>()?;
    let first = digits.iter().position(|&digit| digit > 0).unwrap_or(0);
    let digits = &digits[first..digits.iter().rposition(|&digit| digit > 0).map_or(0, |last| last + 1)];
    out.put_u16(digits.len() as u16);
    out.put_i16((before / 4) as i16 - 1 - first as i16);
    out.put_u16(if text.starts_with('-') { NUMERIC_NEGATIVE } else { 0 });
    out.put_u16(fraction.len() as u16);
    digits.iter().for_each(|&digit| out.put_u16(digit));
    Some(())
}

/// Writes the shortest text that parses back to the same float, with PostgreSQL's names for NaN and infinity.
fn write_float<F: Display + LowerExp + Into<f64> + Copy>(mut out: impl Write, float: F) -> std::io::Result<()> {
    let size = float.into().abs();
    if size.is_nan() {
        return write!(out, "NaN");
    }
    if size.is_infinite() {
        return write!(out, "{}Infinity", if float.into() < 0.0 { "-" } else { "" });
    }
    if size == 0.0 || (1e-4..1e15).contains(&size) { write!(out, "{float}") } else { write!(out, "{float:e}") }
}

fn day_and_era(date: NaiveDate) -> (String, &'static str) {
    let (is_common_era, year) = date.year_ce();
    (format!("{year:04}-{:02}-{:02}", date.month(), date.day()), if is_common_era { "" } else { " BC" })
}

fn micros_of_day(time: NaiveTime) -> i64 {
    i64::from(time.num_seconds_from_midnight()) * SECOND_MICROS + i64::from(time.nanosecond() / 1_000)
}

/// Formats microseconds as `HH:MM:SS`, with a fraction if there is one.
pub(crate) fn clock(micros: i64) -> String {
    let (sign, seconds) = (if micros < 0 { "-" } else { "" }, (micros / SECOND_MICROS).abs());
    let fraction = format!(".{:06}", (micros % SECOND_MICROS).abs());
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// PostgreSQL's interval. Months and days vary in length, so the three parts are kept apart.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Interval {
    pub(crate) months: i32,
    pub(crate) days: i32,
    pub(crate) micros: i64,
}

impl Interval {
    /// Reads a parameter such as `2 days 03:04:05.6`, or `1 mons 2 days 3 hours 4 mins 5.600000000 secs`.
    pub(crate) fn parse(text: &str) -> Option<Interval> {
        let micros_in = |seconds: &str| {
            let (whole, fraction) = seconds.split_once('.').unwrap_or((seconds, ""));
            format!("{whole}{fraction:0<6.6}").parse::<i64>().ok()
        };
        let (mut interval, mut words) = (Interval::default(), text.split_whitespace());
        while let Some(word) = words.next() {
            let micros = if let [hours, minutes, seconds] = word.split(':').collect::<Vec<_>>()[..] {
                let length = micros_in(hours)?.abs().checked_mul(3600)?;
                let length =
                    length.checked_add(micros_in(minutes)?.checked_mul(60)?.checked_add(micros_in(seconds)?)?)?;
                if word.starts_with('-') { -length } else { length }
            } else {
                let (months, days, micros) = match words.next()?.trim_end_matches('s') {
                    "year" => (word.parse::<i32>().ok()?.checked_mul(12)?, 0, 0),
                    "mon" => (word.parse().ok()?, 0, 0),
                    "day" => (0, word.parse().ok()?, 0),
                    "hour" => (0, 0, micros_in(word)?.checked_mul(3600)?),
                    "min" => (0, 0, micros_in(word)?.checked_mul(60)?),
                    "sec" => (0, 0, micros_in(word)?),
                    _ => return None,
                };
                interval.months = interval.months.checked_add(months)?;
                interval.days = interval.days.checked_add(days)?;
                micros
            };
            interval.micros = interval.micros.checked_add(micros)?;
        }
        Some(interval)
    }
}

impl Display for Interval {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let counted = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")].into_iter();
        let counted = counted.filter(|(count, _)| *count != 0);
        let mut parts: Vec<_> =
            counted.map(|(count, unit)| format!("{count} {unit}{}", if count == 1 { "" } else { "s" })).collect();
        parts.extend((self.micros != 0 || parts.is_empty()).then(|| clock(self.micros)));
        f.write_str(&parts.join(" "))
    }
}
