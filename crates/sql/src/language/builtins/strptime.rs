//! `strptime`, which reads text by DuckDB's specifiers. They are translated to chrono's.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::TimeUnit;
use chrono::format::{Item, ParseResult, Parsed, StrftimeItems};
use datafusion::common::{Result, exec_datafusion_err, exec_err};

use crate::language::zones::{converted_type, from_ticks};

/// With `IS_TRY`, text that does not fit gives NULL. With `HAS_OFFSET`, the format has a `%z` and the result is an instant.
pub(super) fn parse<const IS_TRY: bool, const HAS_OFFSET: bool>(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (mut items, mut items_from) = (Vec::new(), None);
    let read = |(text, format): (Option<&str>, Option<_>)| {
        let Some((text, format)) = text.zip(format) else { return Ok(None) };
        if items_from.replace(format) != Some(format) {
            items = compile(format, HAS_OFFSET)?;
        }
        match micros_of(text.trim(), &items) {
            Err(why) if !IS_TRY => {
                exec_err!("Cannot read '{text}' as '{format}': {why}. try_strptime() gives NULL instead")
            }
            outcome => Ok(outcome.ok()),
        }
    };
    let micros = arguments[0].as_string::<i32>().iter().zip(arguments[1].as_string::<i32>()).map(read);
    Ok(from_ticks(micros.collect::<Result<_>>()?, &converted_type(TimeUnit::Microsecond, !HAS_OFFSET))?)
}

fn compile(format: &str, has_offset: bool) -> Result<Vec<Item<'static>>> {
    let (mut translated, mut letters) = (String::new(), format.chars().peekable());
    while let Some(letter) = letters.next() {
        if letter != '%' {
            translated.push(letter);
            continue;
        }
        // A number is read with or without its padding.
        letters.next_if_eq(&'-');
        let specifier = String::from_iter(letters.next());
        let own = format!("%{specifier}");
        let replacement = match specifier.as_str() {
            "Y" | "y" | "m" | "b" | "h" | "B" | "d" | "j" | "a" | "A" | "H" | "I" | "p" | "M" | "S" | "%" => &own,
            "f" | "g" | "n" if translated.ends_with('.') => {
                translated.pop();
                "%.f"
            }
            "g" => "%3f",
            "f" => "%6f",
            "n" => "%9f",
            "c" => "%Y-%m-%d %H:%M:%S",
            "x" | "F" => "%Y-%m-%d",
            "X" | "T" => "%H:%M:%S",
            "z" if has_offset => "%#z",
            "z" => {
                return exec_err!("A format of strptime() that has %z must be a constant, since it makes an instant");
            }
            _ => {
                return exec_err!(
                    "The pattern {own} is not supported by strptime(). See docs/sql.md for those that are"
                );
            }
        };
        translated += replacement;
    }
    StrftimeItems::new(&translated)
        .parse_to_owned()
        .map_err(|why| exec_datafusion_err!("'{format}' is no format: {why}"))
}

fn micros_of(text: &str, items: &[Item<'_>]) -> ParseResult<i64> {
    let mut parsed = Parsed::new();
    chrono::format::parse(&mut parsed, text, items.iter())?;
    // chrono takes a second of 60 for a leap second, which no timestamp holds. 61 gives its error of range.
    if parsed.second() == Some(60) {
        parsed.set_second(61)?;
    }
    // These are DuckDB's defaults. Each call fails, and changes nothing, if the text has given that field.
    let _ = match parsed.year_mod_100() {
        Some(year) => parsed.set_year_div_100(if year < 69 { 20 } else { 19 }),
        None => parsed.set_year(1900),
    };
    if parsed.ordinal().is_none() {
        let _ = (parsed.set_month(1), parsed.set_day(1));
    }
    let _ = (parsed.set_ampm(false), parsed.set_hour12(12), parsed.set_minute(0), parsed.set_second(0));
    let _ = parsed.set_offset(0);
    Ok(parsed.to_datetime()?.timestamp_micros())
}
