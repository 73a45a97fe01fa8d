//! An answer's values, written as PostgreSQL would send them.
//!
//! Invariant: a value that cannot be written is an error, never a guess.

use std::io::Write;

use bytes::BufMut;
use chrono::{Datelike, NaiveDate, NaiveDateTime, NaiveTime, Timelike};

use super::cells::{Cells, Value};
use super::error::{Error, Result, code};
use super::interval::{Interval, clock};
use super::types::{Scalar, Type, WireFormat};

/// PostgreSQL's epoch, from which binary dates and timestamps count.
pub(crate) const EPOCH: NaiveDateTime = NaiveDate::from_ymd_opt(2000, 1, 1).expect("a date").and_time(NaiveTime::MIN);

/// The sign field of a negative binary `numeric`.
pub(crate) const NUMERIC_NEGATIVE: u16 = 0x4000;

/// Enough digits in base 10,000 for any of Arrow's decimals, whatever its scale.
const NUMERIC_DIGITS_MAX: usize = 52;

/// Appends a value to a row, after its length.
pub(crate) fn put_value(row: &mut Vec<u8>, value: &Value, pg_type: Type, format: WireFormat) -> Result<()> {
    put_sized(row, value, pg_type, format).ok_or_else(|| unsendable(pg_type))
}

/// Appends the bare text of a value that is not NULL.
pub(crate) fn put_value_text(row: &mut Vec<u8>, value: &Value, pg_type: Type) -> Result<()> {
    put_text(row, value, pg_type.entry.scalar).ok_or_else(|| unsendable(pg_type))
}

fn unsendable(pg_type: Type) -> Error {
    Error::new(code::DATA_EXCEPTION, format!("a value is out of range for {}; cast it", pg_type.long_name()))
}

fn put_sized(out: &mut Vec<u8>, value: &Value, pg_type: Type, format: WireFormat) -> Option<()> {
    let start = out.len();
    // The length is patched once the value is written. Left at -1, it means NULL.
    out.put_i32(-1);
    match (value, format) {
        (Value::Null, _) => return Some(()),
        (Value::List(items), WireFormat::Binary) if pg_type.is_array => put_binary_array(out, items, pg_type.item()),
        (_, WireFormat::Text) => put_text(out, value, pg_type.entry.scalar),
        (_, WireFormat::Binary) => put_binary(out, value, pg_type.entry.scalar),
    }?;
    let length = i32::try_from(out.len() - start - size_of::<i32>()).ok()?;
    out[start..][..size_of::<i32>()].copy_from_slice(&length.to_be_bytes());
    Some(())
}

fn put_text(out: &mut Vec<u8>, value: &Value, scalar: Scalar) -> Option<()> {
    match *value {
        Value::Bool(is_true) => out.push(if is_true { b't' } else { b'f' }),
        Value::Integer(integer) => out.put_slice(itoa::Buffer::new().format(integer).as_bytes()),
        Value::Float(float) => put_float(out, float, scalar).ok()?,
        Value::Decimal { unscaled, scale } => put_decimal(out, unscaled, scale.into()),
        Value::Text(text) => out.put_slice(text.as_bytes()),
        Value::Bytes(bytes) => {
            write!(out, "\\x").and_then(|()| bytes.iter().try_for_each(|byte| write!(out, "{byte:02x}"))).ok()?
        }
        Value::Date(date) => put_moment(out, date, None, ""),
        Value::TimeMicros(micros) => out.put_slice(clock(micros).as_bytes()),
        Value::Timestamp(moment) => {
            put_moment(out, moment.date(), Some(moment.time()), if scalar == Scalar::Timestamptz { "+00" } else { "" })
        }
        Value::Interval(interval) => write!(out, "{interval}").ok()?,
        Value::List(ref items) => put_text_array(out, items, scalar)?,
        Value::Null | Value::OutOfRange => return None,
    }
    Some(())
}

fn put_binary(out: &mut Vec<u8>, value: &Value, scalar: Scalar) -> Option<()> {
    match (scalar, value) {
        (Scalar::Text | Scalar::Json | Scalar::Uuid, _) => put_text(out, value, scalar)?,
        (Scalar::Bool, &Value::Bool(is_true)) => out.put_u8(is_true.into()),
        (Scalar::Int2, &Value::Integer(integer)) => out.put_i16(integer.try_into().ok()?),
        (Scalar::Int4, &Value::Integer(integer)) => out.put_i32(integer.try_into().ok()?),
        (Scalar::Int8, &Value::Integer(integer)) => out.put_i64(integer),
        (Scalar::Float4, &Value::Float(float)) => out.put_f32(float as f32),
        (Scalar::Float8, &Value::Float(float)) => out.put_f64(float),
        (Scalar::Numeric, _) => put_numeric(out, value)?,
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

fn put_text_array(out: &mut Vec<u8>, items: &Cells, scalar: Scalar) -> Option<()> {
    let written = items.iter().map(|item| {
        if matches!(item, Value::Null) {
            return Some("NULL".to_owned());
        }
        let mut text = Vec::new();
        put_text(&mut text, &item, scalar)?;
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

fn put_binary_array(out: &mut Vec<u8>, items: &Cells, item: Type) -> Option<()> {
    let dimensions = i32::from(items.count > 0);
    out.put_i32(dimensions);
    out.put_i32(items.iter().any(|item| matches!(item, Value::Null)).into());
    out.put_u32(item.oid());
    if dimensions > 0 {
        out.put_i32(items.count.try_into().ok()?);
        out.put_i32(1);
    }
    items.iter().try_for_each(|value| put_sized(out, &value, item, WireFormat::Binary))
}

/// Writes a binary `numeric`: digits in base 10,000, after a header with the power of the first digit.
fn put_numeric(out: &mut Vec<u8>, value: &Value) -> Option<()> {
    // The text is written first, and is then replaced.
    let start = out.len();
    put_text(out, value, Scalar::Numeric)?;
    let is_negative = out.get(start) == Some(&b'-');
    let mut parts = out[start + usize::from(is_negative)..].split(|&byte| byte == b'.');
    let (whole, fraction) = (parts.next()?, parts.next().unwrap_or_default());
    let number = |four: &[u8]| four.iter().try_fold(0, |sum, &it| Some(10 * sum + char::from(it).to_digit(10)? as u16));
    let after_point = fraction.chunks(4).map(|four| Some(number(four)? * 10_u16.pow(4 - four.len() as u32)));
    let mut digits = [0; NUMERIC_DIGITS_MAX];
    let (mut first, mut end) = (None, 0);
    for (index, digit) in whole.rchunks(4).rev().map(number).chain(after_point).enumerate() {
        *digits.get_mut(index)? = digit?;
        if digit? > 0 {
            (first, end) = (first.or(Some(index)), index + 1);
        }
    }
    let (first, before_point, scale) = (first.unwrap_or(0), whole.len().div_ceil(4), fraction.len());
    out.truncate(start);
    out.put_u16((end - first) as u16);
    out.put_i16(before_point as i16 - 1 - first as i16);
    out.put_u16(if is_negative { NUMERIC_NEGATIVE } else { 0 });
    out.put_u16(scale as u16);
    digits[first..end].iter().for_each(|&digit| out.put_u16(digit));
    Some(())
}

fn put_decimal(out: &mut Vec<u8>, unscaled: i128, scale: usize) {
    out.extend((unscaled < 0).then_some(b'-'));
    put_padded(out, unscaled.unsigned_abs(), scale + 1);
    if scale > 0 {
        out.insert(out.len() - scale, b'.');
    }
}

/// Writes the shortest text that parses back to the same float, with PostgreSQL's names for NaN and infinity.
fn put_float(out: &mut Vec<u8>, float: f64, scalar: Scalar) -> std::io::Result<()> {
    let is_plain = float == 0.0 || (1e-4..1e15).contains(&float.abs());
    match (scalar, is_plain) {
        _ if float.is_nan() => write!(out, "NaN"),
        _ if float.is_infinite() => write!(out, "{}Infinity", if float < 0.0 { "-" } else { "" }),
        (Scalar::Float4, true) => write!(out, "{}", float as f32),
        (Scalar::Float4, false) => write!(out, "{:e}", float as f32),
        (_, true) => out.write_all(ryu::Buffer::new().format_finite(float).trim_end_matches(".0").as_bytes()),
        (_, false) => write!(out, "{float:e}"),
    }
}

/// Writes a date or a timestamp. `write!` would take several times as long.
fn put_moment(out: &mut Vec<u8>, date: NaiveDate, time: Option<NaiveTime>, zone: &str) {
    let two_digits = |separator: u8, number: u32| [separator, b'0' + (number / 10) as u8, b'0' + (number % 10) as u8];
    let (is_common_era, year) = date.year_ce();
    put_padded(out, year, 4);
    out.put_slice([two_digits(b'-', date.month()), two_digits(b'-', date.day())].as_flattened());
    if let Some(time) = time {
        let clock = [two_digits(b' ', time.hour()), two_digits(b':', time.minute()), two_digits(b':', time.second())];
        out.put_slice(clock.as_flattened());
        if let micros @ 1.. = time.nanosecond() / 1_000 {
            out.push(b'.');
            put_padded(out, micros, 6);
            while out.pop_if(|digit| *digit == b'0').is_some() {}
        }
    }
    out.put_slice(zone.as_bytes());
    out.put_slice(if is_common_era { b"" } else { b" BC" });
}

fn put_padded(out: &mut Vec<u8>, number: impl itoa::Integer, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.put_bytes(b'0', width.saturating_sub(digits.len()));
    out.put_slice(digits.as_bytes());
}
