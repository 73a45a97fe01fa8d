//! Turns the values of a client's parameters into SQL literals.
//!
//! Parameters are bound in the text because a plan is stored as its SQL, from which every node derives the same job.
//!
//! Invariant: whatever a client sends ends up inside one [`quoted`] string, so it cannot inject SQL.

use bytes::Buf;
use chrono::{NaiveDate, NaiveDateTime, TimeDelta};

use super::error::{Error, Result, code};
use super::interval::{Interval, clock};
use super::types::{Scalar, Type, WireFormat};
use super::values::{EPOCH, NUMERIC_NEGATIVE};

const DECIMAL_DIGITS_MAX: usize = 76;

/// The SQL expression for a parameter's value, or for NULL.
pub(crate) fn literal(value: Option<&[u8]>, pg_type: Type, format: WireFormat) -> Result<String> {
    let Some(bytes) = value else { return Ok(null(pg_type)) };
    let written = match (format, pg_type.is_array) {
        (WireFormat::Text, false) => str::from_utf8(bytes).ok().and_then(|text| scalar(text, pg_type)),
        (WireFormat::Binary, false) => {
            text_of_binary(bytes, pg_type.entry.scalar).and_then(|text| scalar(&text, pg_type))
        }
        (WireFormat::Text, true) => items_of_text(bytes).and_then(|items| list(items, pg_type.item())),
        (WireFormat::Binary, true) => {
            items_of_binary(bytes, pg_type.entry.scalar).and_then(|items| list(items, pg_type.item()))
        }
    };
    written.ok_or_else(|| {
        let shown = String::from_utf8_lossy(&bytes[..bytes.len().min(100)]);
        Error::new(code::INVALID_TEXT_REPRESENTATION, format!("{shown:?} is not a valid {}", pg_type.long_name()))
    })
}

/// `text` as a string literal. The engine's SQL has no escape other than the doubled quote.
pub(crate) fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn engine_type(pg_type: Type) -> &'static str {
    match pg_type.entry.scalar {
        // Drivers pick the narrowest type for each value, and the query's own integers are this wide.
        Scalar::Int2 | Scalar::Int4 => "BIGINT",
        _ => pg_type.entry.engine_types[0],
    }
}

pub(crate) fn null(pg_type: Type) -> String {
    format!("CAST(NULL AS {}{})", engine_type(pg_type), if pg_type.is_array { "[]" } else { "" })
}

/// The expression for a value that is not an array, given in PostgreSQL's text format. `None` if it is malformed.
fn scalar(text: &str, pg_type: Type) -> Option<String> {
    let word = text.trim();
    let text = match pg_type.entry.scalar {
        // Bare, since some functions take only a plain string, such as the name of a unit.
        Scalar::Text | Scalar::Json => return Some(quoted(text)),
        Scalar::Uuid => return uuid(word).as_deref().map(quoted),
        Scalar::Bytea => return Some(format!("decode({}, 'hex')", quoted(word.strip_prefix("\\x")?))),
        Scalar::Numeric => return decimal(word),
        Scalar::Int2 | Scalar::Int4 | Scalar::Int8 => word.parse::<i64>().ok()?.to_string(),
        // These types ignore an offset, and JDBC sends one.
        Scalar::Date => {
            let (date, rest) = NaiveDate::parse_and_remainder(word, "%Y-%m-%d").ok().filter(|_| has_full_year(word))?;
            (!rest.contains("BC") && !rest.starts_with(|next: char| next.is_ascii_digit())).then(|| date.to_string())?
        }
        Scalar::Timestamp => {
            let spaced = word.replacen('T', " ", 1);
            let moment = NaiveDateTime::parse_and_remainder(&spaced, "%Y-%m-%d %H:%M:%S%.f").ok();
            let midnight = || {
                let (date, rest) = NaiveDate::parse_and_remainder(&spaced, "%Y-%m-%d").ok()?;
                Some((date.into(), rest))
            };
            // Anything else, such as `PM`, is left for the cast to read or refuse.
            let moment = moment.or_else(midnight).filter(|(_, rest)| has_full_year(word) && is_offset(rest));
            moment.map_or_else(|| word.to_owned(), |(moment, _)| moment.to_string())
        }
        // JDBC's `setDate` sends an offset with no clock before it.
        Scalar::Timestamptz => match NaiveDate::parse_and_remainder(word, "%Y-%m-%d") {
            Ok((date, offset)) if has_full_year(word) && is_offset(offset) => {
                format!("{date} 00:00:00{}", offset.trim())
            }
            _ => word.to_owned(),
        },
        Scalar::Interval => Interval::parse(word).map_or_else(
            // A last number with no unit is seconds, where the cast would take it for months.
            || {
                if word.rsplit(' ').next().is_some_and(|last| last.parse::<f64>().is_ok()) {
                    format!("{word} seconds")
                } else {
                    word.to_owned()
                }
            },
            |Interval { months, days, micros }| format!("{months} months {days} days {micros} microseconds"),
        ),
        _ => word.to_owned(),
    };
    Some(format!("CAST({} AS {})", quoted(&text), engine_type(pg_type)))
}

/// Whether a date starts with its year. PostgreSQL reads `12-01-26` month first.
fn has_full_year(date: &str) -> bool {
    date.trim_start_matches('+').bytes().take_while(u8::is_ascii_digit).count() >= 4
}

/// Whether `text` is empty, or just an offset from UTC.
fn is_offset(text: &str) -> bool {
    match text.trim_start().as_bytes() {
        [] | [b'Z'] => true,
        [b'+' | b'-', digits @ ..] => digits.iter().all(|&digit| digit.is_ascii_digit() || digit == b':'),
        _ => false,
    }
}

/// A UUID in its standard spelling, from any that PostgreSQL reads.
fn uuid(text: &str) -> Option<String> {
    let digits = text.trim_start_matches('{').trim_end_matches('}').replace('-', "").to_lowercase();
    let is_valid = digits.len() == 32 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_valid.then(|| [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-"))
}

/// A cast to the smallest decimal type that holds `text`. NaN and the infinities become doubles.
fn decimal(text: &str) -> Option<String> {
    text.parse::<f64>().ok()?;
    if !text.contains(|letter: char| letter.is_ascii_digit()) {
        return Some(format!("CAST({} AS DOUBLE)", quoted(text)));
    }
    let (whole, scale) = digits_of(text).filter(|(whole, scale)| whole + scale <= DECIMAL_DIGITS_MAX)?;
    Some(format!("CAST({} AS DECIMAL({},{scale}))", quoted(text), whole + scale))
}

/// How many digits a number has before and after its point, once its exponent is written out.
pub(crate) fn digits_of(text: &str) -> Option<(usize, usize)> {
    text.parse::<f64>().ok()?;
    let (digits, power) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (digits, power) = (digits.trim_start_matches(['+', '-']), isize::from(power.parse::<i16>().ok()?));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    Some((whole.len().saturating_add_signed(power).max(1), fraction.len().saturating_add_signed(-power)))
}

fn list(items: Vec<Option<String>>, item: Type) -> Option<String> {
    let items = items.iter().map(|text| text.as_ref().map_or_else(|| Some(null(item)), |text| scalar(text, item)));
    match items.collect::<Option<Vec<_>>>()?.join(", ") {
        none if none.is_empty() => Some(format!("CAST([] AS {}[])", engine_type(item))),
        some => Some(format!("[{some}]")),
    }
}

/// Parses a one-dimensional array in text format, such as `{a,"b c",NULL}`.
fn items_of_text(bytes: &[u8]) -> Option<Vec<Option<String>>> {
    let inside = str::from_utf8(bytes).ok()?.trim().strip_prefix('{')?.strip_suffix('}')?.trim_ascii_start();
    let (mut items, mut letters) = (Vec::new(), inside.chars().peekable());
    while letters.peek().is_some() {
        let (mut item, mut is_open, mut was_quoted) = (String::new(), false, false);
        // An escaped space is not trimmed.
        let mut escaped_bytes = 0;
        while let Some(letter) = letters.next() {
            match letter {
                '\\' => {
                    item.push(letters.next()?);
                    escaped_bytes = item.len();
                }
                '"' => {
                    is_open = !is_open;
                    was_quoted = true;
                }
                _ if is_open => item.push(letter),
                ',' => break,
                '{' | '}' => return None,
                _ if letter.is_ascii_whitespace() && (was_quoted || item.is_empty()) => {}
                _ => item.push(letter),
            }
        }
        if is_open {
            return None;
        }
        if !was_quoted {
            item.truncate(item.trim_ascii_end().len().max(escaped_bytes));
        }
        let is_null = !was_quoted && escaped_bytes == 0 && item.eq_ignore_ascii_case("NULL");
        items.push((!is_null).then_some(item));
    }
    Some(items)
}

/// Parses a one-dimensional array in binary format. An element with a negative length is NULL.
fn items_of_binary(mut bytes: &[u8], scalar: Scalar) -> Option<Vec<Option<String>>> {
    let (dimensions, _flags_and_type) = (bytes.try_get_i32().ok()?, bytes.try_get_u64().ok()?);
    let (count, _first_index) = match dimensions {
        0 => (0, 0),
        1 => (bytes.try_get_u32().ok()?, bytes.try_get_i32().ok()?),
        _ => return None,
    };
    let next = |_| match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(length) => text_of_binary(bytes.split_off(..length)?, scalar).map(Some),
        Err(_) => Some(None),
    };
    (0..count).map(next).collect()
}

/// Converts a value from the binary format to the text one, so that both take one path to a literal.
fn text_of_binary(mut bytes: &[u8], scalar: Scalar) -> Option<String> {
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let text = match scalar {
        Scalar::Text | Scalar::Json => return String::from_utf8(bytes.to_vec()).ok(),
        Scalar::Bytea => return Some(format!("\\x{}", hex(bytes))),
        Scalar::Uuid => [4, 2, 2, 2, 6].map(|length| bytes.split_off(..length).map(hex).unwrap_or_default()).join("-"),
        Scalar::Bool => (bytes.try_get_u8().ok()? != 0).to_string(),
        Scalar::Int2 => bytes.try_get_i16().ok()?.to_string(),
        Scalar::Int4 => bytes.try_get_i32().ok()?.to_string(),
        Scalar::Int8 => bytes.try_get_i64().ok()?.to_string(),
        Scalar::Float4 => format!("{:e}", bytes.try_get_f32().ok()?),
        Scalar::Float8 => format!("{:e}", bytes.try_get_f64().ok()?),
        Scalar::Numeric => text_of_numeric(&mut bytes)?,
        Scalar::Date => EPOCH.date().checked_add_signed(TimeDelta::days(bytes.try_get_i32().ok()?.into()))?.to_string(),
        Scalar::Time => clock(bytes.try_get_i64().ok()?),
        Scalar::Timestamp | Scalar::Timestamptz => {
            let moment = EPOCH.checked_add_signed(TimeDelta::microseconds(bytes.try_get_i64().ok()?))?;
            // Without its offset, an instant would be read as a local time of the session's zone.
            format!("{moment}{}", if scalar == Scalar::Timestamptz { "+00" } else { "" })
        }
        Scalar::Interval => {
            let micros = bytes.try_get_i64().ok()?;
            let days = bytes.try_get_i32().ok()?;
            let months = bytes.try_get_i32().ok()?;
            Interval { months, days, micros }.to_string()
        }
    };
    bytes.is_empty().then_some(text)
}

/// Decodes a binary `numeric`: a header of four 16-bit fields, and then digits in base 10,000.
fn text_of_numeric(bytes: &mut &[u8]) -> Option<String> {
    let mut next = || bytes.try_get_u16().ok();
    let count = next()?;
    let first_power = i32::from(next()? as i16);
    let sign = next()?;
    let scale = usize::from(next()?);
    let digits = (0..count).map(|_| next().filter(|&digit| digit < 10_000)).collect::<Option<Vec<_>>>()?;
    let sign = match sign {
        0 => "",
        NUMERIC_NEGATIVE => "-",
        0xd000 => return Some("Infinity".to_owned()),
        0xf000 => return Some("-Infinity".to_owned()),
        _ => return Some("NaN".to_owned()),
    };
    // A few bytes can stand for a hundred thousand zeros, and `decimal` would refuse them only once they are written.
    if first_power > (DECIMAL_DIGITS_MAX / 4) as i32 || scale > DECIMAL_DIGITS_MAX {
        return None;
    }
    let at = |power: i32| {
        let digit = usize::try_from(first_power - power).ok().and_then(|index| digits.get(index));
        format!("{:04}", digit.unwrap_or(&0))
    };
    let whole: String = (0..=first_power).rev().map(at).collect();
    let fraction: String = (1..=scale.div_ceil(4) as i32).map(|index| at(-index)).collect();
    let point = if scale > 0 { "." } else { "" };
    Some(format!("{sign}{:0>1}{point}{}", whole.trim_start_matches('0'), &fraction[..scale]))
}
