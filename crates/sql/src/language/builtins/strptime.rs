//! `strptime`, which reads text by DuckDB's specifiers and rules. chrono's parser has other rules: it checks the fields
//! against each other, and wants every digit of a fraction.

use std::ops::RangeInclusive;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::TimeUnit;
use chrono::{Days, NaiveDate};
use datafusion::common::{Result, exec_err};

use crate::language::zones::{converted_type, from_ticks};

#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "january", "february", "march", "april", "may", "june", "july", "august", "september", "october", "november", "december",
];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// With `IS_TRY`, text that does not fit gives NULL. With `HAS_OFFSET`, the format has a `%z` and the result is an instant.
pub(super) fn parse<const IS_TRY: bool, const HAS_OFFSET: bool>(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (mut items, mut items_from) = (Vec::new(), None);
    let read = |(text, format): (Option<&str>, Option<_>)| {
        let Some((text, format)) = text.zip(format) else { return Ok(None) };
        if items_from.replace(format) != Some(format) {
            items = compile(format, HAS_OFFSET)?;
        }
        match micros_of(text, &items) {
            None if !IS_TRY => exec_err!("Cannot read '{text}' as '{format}'. try_strptime() gives NULL instead"),
            micros => Ok(micros),
        }
    };
    let micros = arguments[0].as_string::<i32>().iter().zip(arguments[1].as_string::<i32>()).map(read);
    Ok(from_ticks(micros.collect::<Result<_>>()?, &converted_type(TimeUnit::Microsecond, !HAS_OFFSET))?)
}

#[derive(PartialEq)]
enum Item {
    Text(char),
    Spaces,
    Specifier(char),
}

fn compile(format: &str, has_offset: bool) -> Result<Vec<Item>> {
    let (mut items, mut letters) = (Vec::new(), format.chars().peekable());
    while let Some(letter) = letters.next() {
        if letter != '%' {
            items.push(if is_space(letter) { Item::Spaces } else { Item::Text(letter) });
            continue;
        }
        // A number is read with or without its padding.
        letters.next_if_eq(&'-');
        match letters.next() {
            Some('%') => items.push(Item::Text('%')),
            Some('c') => items.extend(compile("%x %X", has_offset)?),
            Some('x' | 'F') => items.extend(compile("%Y-%m-%d", has_offset)?),
            Some('X' | 'T') => items.extend(compile("%H:%M:%S", has_offset)?),
            Some('z') if !has_offset => {
                return exec_err!("A format of strptime() that has %z must be a constant, since it makes an instant");
            }
            Some('j') if items.contains(&Item::Specifier('j')) => {
                return exec_err!("A format of strptime() can have %j only once");
            }
            Some(own) if "YymbhBdjaAHIpMSgfnz".contains(own) => items.push(Item::Specifier(own)),
            other => {
                let own = String::from_iter(other);
                return exec_err!(
                    "The pattern %{own} is not supported by strptime(). See docs/sql.md for those that are"
                );
            }
        }
    }
    items.dedup_by(|a, b| *a == Item::Spaces && *b == Item::Spaces);
    Ok(items)
}

/// A field that is given twice keeps the later value.
fn micros_of(text: &str, items: &[Item]) -> Option<i64> {
    let (mut year, mut month, mut day, mut day_of_year) = (1900, 1, 1, None);
    let (mut hour, mut minute, mut second, mut nanos, mut is_pm, mut offset) = (0, 0, 0, 0, None, 0);
    let mut rest = Rest(text.trim_start_matches(is_space));
    for item in items {
        match *item {
            Item::Text(letter) => rest.0 = rest.0.strip_prefix(letter)?,
            Item::Spaces => rest.0 = rest.0.strip_prefix(is_space)?.trim_start_matches(is_space),
            Item::Specifier(letter) => match letter {
                'Y' => year = rest.number(4, 0..=9999)?,
                'y' => year = rest.number(2, 0..=99).map(|it| it + if it < 69 { 2000 } else { 1900 })?,
                'm' => month = rest.number(2, 1..=12)?,
                'b' | 'h' | 'B' => month = rest.name(&MONTHS, letter != 'B')? + 1,
                'd' => day = rest.number(2, 1..=31)?,
                'j' => day_of_year = Some(rest.number(3, 1..=366)?),
                'a' | 'A' => _ = rest.name(&WEEKDAYS, letter == 'a')?,
                'H' => hour = rest.number(2, 0..=23)?,
                'I' => hour = rest.number(2, 1..=12)?,
                'p' => is_pm = Some(rest.name(&["am", "pm"], false)? == 1),
                'M' => minute = rest.number(2, 0..=59)?,
                'S' => second = rest.number(2, 0..=59)?,
                'g' => nanos = rest.nanos(3)?,
                'f' => nanos = rest.nanos(6)?,
                'n' => nanos = rest.nanos(9)?,
                _ => offset = rest.offset()?,
            },
        }
    }
    if !rest.0.chars().all(is_space) || is_pm.is_some() && hour > 12 {
        return None;
    }
    let hour = is_pm.map_or(hour, |is_pm| hour % 12 + 12 * u32::from(is_pm));
    let date = match day_of_year.filter(|_| !items.iter().any(|it| matches!(it, Item::Specifier('m' | 'd')))) {
        Some(number) => NaiveDate::from_yo_opt(year as i32, 1)? + Days::new(u64::from(number - 1)),
        None => NaiveDate::from_ymd_opt(year as i32, month, day)?,
    };
    Some(date.and_hms_nano_opt(hour, minute, second, nanos)?.and_utc().timestamp_micros() - offset * 1_000_000)
}

fn is_space(letter: char) -> bool {
    matches!(letter, ' ' | '\t'..='\r')
}

/// The text that is still to be read.
struct Rest<'a>(&'a str);

impl<'a> Rest<'a> {
    fn digits(&mut self, most: usize) -> &'a str {
        let digits;
        (digits, self.0) = self.0.split_at(self.0.bytes().take(most).take_while(u8::is_ascii_digit).count());
        digits
    }

    fn number(&mut self, digits_max: usize, range: RangeInclusive<u32>) -> Option<u32> {
        self.digits(digits_max).parse().ok().filter(|number| range.contains(number))
    }

    fn nanos(&mut self, digits_max: usize) -> Option<u32> {
        let digits = self.digits(digits_max);
        Some(digits.parse::<u32>().ok()? * 10_u32.pow(9 - digits.len() as u32))
    }

    /// The place in `names` of the one that comes next, in any case.
    fn name(&mut self, names: &[&str], is_short: bool) -> Option<u32> {
        let mut names = names.iter().map(|&name| if is_short { &name[..3] } else { name }).zip(0..);
        let (name, place) =
            names.find(|(name, _)| self.0.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name)))?;
        self.0 = &self.0[name.len()..];
        Some(place)
    }

    /// The seconds of `+02`, `+0230`, `+02:30` or `+02:30:15`.
    fn offset(&mut self) -> Option<i64> {
        let sign = [1, -1][self.name(&["+", "-"], false)? as usize];
        let pair = |rest: &mut Self| Some(rest.digits(2)).filter(|it| it.len() == 2)?.parse::<i64>().ok();
        let mut seconds = pair(self)? * 3600;
        let has_colons = self.0.starts_with(':');
        if has_colons || self.0.starts_with(|it: char| it.is_ascii_digit()) {
            self.0 = &self.0[usize::from(has_colons)..];
            seconds += pair(self)? * 60;
        }
        if has_colons && self.name(&[":"], false).is_some() {
            seconds += pair(self)?;
        }
        Some(sign * seconds)
    }
}
