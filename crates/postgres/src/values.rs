//! An answer's values, from the JSON that the engine gives to what PostgreSQL would send.
//!
//! Invariant: no digit is lost, except below the microsecond, for which PostgreSQL has no room. A value that cannot be
//! written is an error, never a guess.

use std::fmt::{Display, LowerExp};
use std::io::Write;

use bytes::{BufMut, BytesMut};
use chrono::{Datelike, NaiveDate, NaiveDateTime, NaiveTime, SubsecRound, Timelike};
use serde_json::Value;

use crate::types::Scalar;
use crate::{Error, Format, Result, Type, code};

/// Binary dates and times count from here.
pub(crate) const EPOCH: NaiveDateTime = NaiveDate::from_ymd_opt(2000, 1, 1).expect("a date").and_time(NaiveTime::MIN);

pub(crate) const NUMERIC_NEGATIVE: u16 = 0x4000;

const SECOND_MICROS: i64 = 1_000_000;

/// Appends a value to a row, after its length.
pub fn put_value(row: &mut BytesMut, value: &Value, of: Type, format: Format) -> Result<()> {
    put_sized(row, value, of, format)
        .ok_or_else(|| Error::new(code::DATA_EXCEPTION, format!("cannot send {value} as {}; cast it", of.long_name())))
}

fn put_sized(out: &mut BytesMut, value: &Value, of: Type, format: Format) -> Option<()> {
    let start = out.len();
    out.put_i32(-1);
    match (value, format) {
        (Value::Null, _) => return Some(()),
        (Value::Array(items), Format::Text) if of.is_array => put_text_array(out, items, of.entry.scalar),
        (Value::Array(items), Format::Binary) if of.is_array => put_binary_array(out, items, of.item()),
        (_, Format::Text) => put_text(out, value, of.entry.scalar),
        (_, Format::Binary) => put_binary(out, value, of.entry.scalar),
    }?;
    let length = i32::try_from(out.len() - start - size_of::<i32>()).ok()?;
    out[start..][..size_of::<i32>()].copy_from_slice(&length.to_be_bytes());
    Some(())
}

fn put_text(out: &mut BytesMut, value: &Value, scalar: Scalar) -> Option<()> {
    let mut out = out.writer();
    match (scalar, value) {
        (Scalar::Json, _) => write!(out, "{value}"),
        (Scalar::Bool, _) => write!(out, "{}", if value.as_bool()? { 't' } else { 'f' }),
        (Scalar::Float4, Value::Number(number)) => write_float(out, number.as_f64()? as f32),
        (Scalar::Float8, Value::Number(number)) => write_float(out, number.as_f64()?),
        (Scalar::Bytea, _) => write!(out, "\\x{}", value.as_str()?),
        (Scalar::Date, _) => {
            let (day, era) = day_and_era(value.as_str()?.parse().ok()?);
            write!(out, "{day}{era}")
        }
        (Scalar::Time, _) => write!(out, "{}", clock(micros_of_day(value.as_str()?.parse().ok()?))),
        (Scalar::Timestamp | Scalar::Timestamptz, _) => {
            let (moment, zone) = (moment(value)?, if scalar == Scalar::Timestamptz { "+00" } else { "" });
            let (day, era) = day_and_era(moment.date());
            write!(out, "{day} {}{zone}{era}", clock(micros_of_day(moment.time())))
        }
        (Scalar::Interval, _) => write!(out, "{}", Interval::parse(value.as_str()?)?),
        (_, Value::String(text)) => out.write_all(text.as_bytes()),
        _ => write!(out, "{value}"),
    }
    .ok()
}

fn put_binary(out: &mut BytesMut, value: &Value, scalar: Scalar) -> Option<()> {
    let float = || value.as_f64().or_else(|| value.as_str()?.parse().ok());
    match scalar {
        Scalar::Text | Scalar::Json | Scalar::Uuid => put_text(out, value, scalar)?,
        Scalar::Bool => out.put_u8(value.as_bool()?.into()),
        Scalar::Int2 => out.put_i16(value.as_i64()?.try_into().ok()?),
        Scalar::Int4 => out.put_i32(value.as_i64()?.try_into().ok()?),
        Scalar::Int8 => out.put_i64(value.as_i64()?),
        Scalar::Float4 => out.put_f32(float()? as f32),
        Scalar::Float8 => out.put_f64(float()?),
        Scalar::Numeric => put_numeric(out, value.to_string().trim_matches('"'))?,
        Scalar::Bytea => {
            for pair in value.as_str()?.as_bytes().chunks(2) {
                out.put_u8(u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok()?);
            }
        }
        Scalar::Date => out.put_i32((value.as_str()?.parse::<NaiveDate>().ok()? - EPOCH.date()).num_days() as i32),
        Scalar::Time => out.put_i64(micros_of_day(value.as_str()?.parse().ok()?)),
        Scalar::Timestamp | Scalar::Timestamptz => out.put_i64((moment(value)? - EPOCH).num_microseconds()?),
        Scalar::Interval => {
            let Interval { months, days, micros } = Interval::parse(value.as_str()?)?;
            out.put_i64(micros);
            out.put_i32(days);
            out.put_i32(months);
        }
    }
    Some(())
}

fn put_text_array(out: &mut BytesMut, items: &[Value], scalar: Scalar) -> Option<()> {
    let written = items.iter().map(|item| {
        if item.is_null() {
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
    out.put_i32(items.iter().any(Value::is_null).into());
    out.put_u32(item.oid());
    if dimensions > 0 {
        out.put_i32(items.len().try_into().ok()?);
        out.put_i32(1);
    }
    items.iter().try_for_each(|value| put_sized(out, value, item, Format::Binary))
}

/// Digits in base 10,000, with the power of the first.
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

/// The fewest digits that give the same float back.
fn write_float<F: Display + LowerExp + Into<f64> + Copy>(mut out: impl Write, float: F) -> std::io::Result<()> {
    let size = float.into().abs();
    if size == 0.0 || (1e-4..1e15).contains(&size) { write!(out, "{float}") } else { write!(out, "{float:e}") }
}

fn moment(value: &Value) -> Option<NaiveDateTime> {
    Some(value.as_str()?.strip_suffix('Z')?.parse::<NaiveDateTime>().ok()?.trunc_subsecs(6))
}

fn day_and_era(date: NaiveDate) -> (String, &'static str) {
    let (is_common_era, year) = date.year_ce();
    (format!("{year:04}-{:02}-{:02}", date.month(), date.day()), if is_common_era { "" } else { " BC" })
}

fn micros_of_day(time: NaiveTime) -> i64 {
    i64::from(time.num_seconds_from_midnight()) * SECOND_MICROS + i64::from(time.nanosecond() / 1_000)
}

pub(crate) fn clock(micros: i64) -> String {
    let (sign, seconds) = (if micros < 0 { "-" } else { "" }, (micros / SECOND_MICROS).abs());
    let fraction = format!(".{:06}", (micros % SECOND_MICROS).abs());
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

#[derive(Default)]
pub(crate) struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// Reads `2 days 03:04:05.6`, or `1 mons 2 days 3 hours 4 mins 5.600000000 secs`.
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
                (interval.months, interval.days) =
                    (interval.months.checked_add(months)?, interval.days.checked_add(days)?);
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
