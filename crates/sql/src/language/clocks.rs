//! Reads text as a time of day or as a length of time.
//!
//! Arrow takes bare digits for a count of the type's own unit, or of months, and reads no clock beside a date or a zone.

use std::borrow::Cow;

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::{parse_interval_month_day_nano, string_to_datetime};
use arrow::datatypes::{IntervalMonthDayNano, TimeUnit};
use arrow::error::ArrowError;
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use chrono::Utc;

use super::time_spellings::{Offset, dropped_fractions, with_two_digits};
use super::zones::ticks_in_a_second;

/// The text that Arrow is to read as a `TIME`: the clock alone, with no date before it or zone after it.
pub(super) fn time_of_day(text: &str) -> Result<Cow<'_, str>, ArrowError> {
    let text = text.trim();
    if let [_, _, _, _, b'-' | b'/', ..] = text.as_bytes()
        && let Ok(moment) = string_to_datetime(&Utc, &Offset::Dropped.read(text)?)
    {
        return Ok(moment.time().to_string().into());
    }
    let zone = text.trim_start_matches(|letter: char| letter.is_ascii_digit() || letter == ':' || letter == '.');
    let clock = &text[..text.len() - zone.len()];
    if !clock.contains(':') {
        return Err(ArrowError::CastError(format!("'{text}' is not a TIME; write one as in '09:30:00'")));
    }
    // Anything else after the clock, such as `PM`, is left for Arrow to read or refuse.
    let is_zone = ["", "Z", "z"].contains(&zone) || zone.trim().parse::<Tz>().is_ok();
    Ok(if is_zone { with_two_digits(clock).into() } else { text.into() })
}

/// The text that Arrow is to read as an `INTERVAL`.
pub(super) fn interval(text: &str) -> Result<Cow<'_, str>, ArrowError> {
    let plain = with_units(text);
    if plain.as_ref().is_ok_and(|plain| parse_interval_month_day_nano(plain).is_ok()) {
        return plain;
    }
    let respelled = with_units(&spaced(text)).ok().and_then(|terms| sum_of_terms(&terms));
    // If that fails too, the error quotes what was written.
    respelled.map_or(plain, |sum| Ok(sum.into()))
}

/// `text` with a space between each number and a unit beside it, and without the `@` that may lead it.
fn spaced(text: &str) -> String {
    let (mut spaced, mut was_letter) = (String::new(), false);
    for letter in text.trim_start().strip_prefix('@').unwrap_or(text).chars() {
        if letter.is_alphabetic() != std::mem::replace(&mut was_letter, letter.is_alphabetic()) {
            spaced.push(' ');
        }
        spaced.push(letter);
    }
    spaced
}

/// Adds up numbers that are each followed by a unit. Arrow allows each unit only once, and lacks some.
fn sum_of_terms(terms: &str) -> Option<String> {
    let words = Vec::from_iter(terms.split_whitespace());
    let (terms @ [_, ..], []) = words.as_chunks::<2>() else { return None };
    let mut sum = IntervalMonthDayNano::ZERO;
    for [amount, unit] in terms {
        let amount = amount.strip_suffix('.').filter(|whole| !whole.contains('.')).unwrap_or(amount);
        let term = match unit.to_lowercase().as_str() {
            "quarter" | "quarters" => format!("{} months", times(amount, 3)?),
            "mil" | "mils" | "millennium" | "millenniums" | "millennia" | "millenium" => {
                format!("{} years", times(amount, 1000)?)
            }
            "dayofmonth" => format!("{amount} days"),
            "weekofyear" => format!("{amount} weeks"),
            _ => format!("{amount} {unit}"),
        };
        sum = sum.checked_add(parse_interval_month_day_nano(&term).ok()?)?.checked_add(dropped_fractions(&term))?;
    }
    Some(format!("{} months {} days {} nanoseconds", sum.months, sum.days, sum.nanoseconds))
}

/// The exact product of a decimal number and `factor`.
fn times(amount: &str, factor: u64) -> Option<String> {
    let (sign, amount) = amount.split_at(usize::from(amount.starts_with('-')));
    let (whole, fraction) = amount.split_once('.').unwrap_or((amount, ""));
    whole.bytes().next().filter(u8::is_ascii_digit)?;
    let product = format!("{whole}{fraction}").parse::<u64>().ok()?.checked_mul(factor)?;
    let (places, one) = (fraction.len(), 10_u64.checked_pow(fraction.len().try_into().ok()?)?);
    Some(format!("{sign}{}.{:0places$}", product / one, product % one))
}

/// The text of an interval, in which every number has a unit.
fn with_units(text: &str) -> Result<Cow<'_, str>, ArrowError> {
    let trimmed = text.trim();
    let last = trimmed.rsplit(char::is_whitespace).next().unwrap_or_default();
    let before = &trimmed[..trimmed.len() - last.len()];
    if last.eq_ignore_ascii_case("ago") && before.trim_end().ends_with(char::is_alphabetic) {
        return Ok(Vec::from_iter(before.split_whitespace().map(negated)).join(" ").into());
    }
    let last = last.strip_suffix(['Z', 'z']).filter(|clock| clock.contains(':')).unwrap_or(last);
    let (sign, amount) = last.split_at(usize::from(last.starts_with('-')));
    if !amount.bytes().all(|byte| byte.is_ascii_digit() || b":.".contains(&byte)) {
        return Ok(text.into());
    }
    let is_whole = |field: &str| field.parse::<u64>().is_ok();
    let is_below_60 = |field: &str| field.parse::<f64>().is_ok_and(|count| count < 60.0);
    // A clock may lack its seconds.
    match Vec::from_iter(amount.split(':').chain(["0"]))[..] {
        [seconds, _] if before.is_empty() && !seconds.is_empty() => Ok(format!("{last} seconds").into()),
        [hours, minutes, seconds] | [hours, minutes, seconds, _]
            if is_whole(hours) && is_whole(minutes) && is_below_60(minutes) && is_below_60(seconds) =>
        {
            Ok(format!("{before}{sign}{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds").into())
        }
        _ => Err(ArrowError::CastError(format!("'{text}' is not an INTERVAL; write one as in '1 hour 30 minutes'"))),
    }
}

/// A word of an interval, with the other sign if it starts with a number.
fn negated(word: &str) -> Cow<'_, str> {
    match word.as_bytes() {
        [b'-', b'0'..=b'9' | b'.', ..] => word[1..].into(),
        [b'0'..=b'9' | b'.' | b'+', ..] => format!("-{word}").into(),
        _ => word.into(),
    }
}

/// The length of an interval in `unit`, with a month as 30 days, if that is a whole number of 64 bits.
pub(super) fn length_in(unit: TimeUnit, interval: IntervalMonthDayNano) -> Option<i64> {
    let days = i128::from(interval.months) * 30 + i128::from(interval.days);
    let nanos = days * i128::from(NANOSECONDS_IN_DAY) + i128::from(interval.nanoseconds);
    let tick = i128::from(ticks_in_a_second(TimeUnit::Nanosecond) / ticks_in_a_second(unit));
    i64::try_from(nanos / tick).ok().filter(|_| nanos % tick == 0)
}
