//! Rewrites dates and times, as people and spreadsheets write them, in ISO 8601's form.

use chrono::{FixedOffset, Month, NaiveDate, Weekday};

use super::time_patterns::TimeReading;

/// What a date or a timestamp is if the day comes first, if the month does, and if the year does. One whose form shows
/// its order, such as `2026/1/2` or `2 Jan 2026`, is the same in all three.
pub fn date_readings(text: &str) -> [Option<String>; 3] {
    let Some((days, rest)) = days_of(text) else { return Default::default() };
    days.map(|day| with_clock(day?, rest))
}

/// The text as a `strftime` pattern reads it. A pattern for a date also reads one that a time of day follows.
pub fn by_pattern(text: &str, pattern: &str) -> Option<String> {
    let reading = TimeReading::new(text, pattern).filter(|it| !it.lacks_half_of_day())?;
    match reading.time()? {
        (time, _) if !reading.has_clock() => with_clock(time.date(), reading.rest),
        _ if !reading.rest.is_empty() => None,
        (time, Some(offset)) => Some(time.and_local_timezone(FixedOffset::east_opt(offset)?).single()?.to_rfc3339()),
        (time, None) => Some(time.to_string()),
    }
}

/// A stand-in, for inference alone, for a time that fits the pattern but names a zone that gives it no offset.
pub fn with_any_zone(text: &str, pattern: &str) -> Option<String> {
    let reading = TimeReading::new(text, pattern).filter(|it| it.rest.is_empty())?;
    Some(reading.time_in_named_zone()?.and_utc().to_rfc3339())
}

/// The date that the text starts with, in each order, and the text after it.
fn days_of(text: &str) -> Option<([Option<NaiveDate>; 3], &str)> {
    let after_weekday = text.split_once(' ').filter(|(day, _)| day.trim_end_matches(',').parse::<Weekday>().is_ok());
    let is_separator = |letter: &char| "/-., ".contains(*letter);
    let (a, rest) = span(after_weekday.map_or(text, |(_, rest)| rest), char::is_ascii_alphanumeric);
    let (separator, rest) = span(rest, is_separator);
    let (b, rest) = span(rest, char::is_ascii_alphanumeric);
    let (second_separator, rest) = span(rest, is_separator);
    let (c, rest) = span(rest, char::is_ascii_digit);
    let is_name = |field: &str| field.parse::<Month>().is_ok();
    let days = match separator {
        _ if is_name(a) => [day(c, a, b); 3],
        _ if is_name(b) => [if a.len() == 4 { day(a, b, c) } else { day(c, b, a) }; 3],
        _ if separator != second_separator => return None,
        // With points, short fields are more often a version: 2026.1.2, or 1.2.10.
        "." if a.len() == 4 && (b.len(), c.len()) != (2, 2) => return None,
        "/" | "-" | "." if a.len() == 4 => [day(a, b, c); 3],
        "-" | "." if c.len() != 4 && (a.len(), b.len(), c.len()) != (2, 2, 2) => return None,
        "/" | "-" | "." => [day(c, b, a), day(c, a, b), day(a, b, c)],
        _ => return None,
    };
    Some((days, rest))
}

fn span(text: &str, is_within: impl Fn(&char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|letter| !is_within(&letter)).unwrap_or(text.len()))
}

/// As in POSIX, a year of two digits is from 1969 to 2068.
fn day(year: &str, month: &str, day: &str) -> Option<NaiveDate> {
    let year = match (year.len(), year.parse::<i32>().ok()?) {
        (4, year) => year,
        (2, year) => year + if year < 69 { 2000 } else { 1900 },
        _ => return None,
    };
    let month = month.parse::<Month>().ok().map(|month| month.number_from_month()).or_else(|| short_number(month));
    NaiveDate::from_ymd_opt(year, month?, short_number(day)?)
}

fn short_number(field: &str) -> Option<u32> {
    field.parse().ok().filter(|_| field.len() <= 2)
}

fn with_clock(day: NaiveDate, rest: &str) -> Option<String> {
    if rest.is_empty() {
        return Some(day.to_string());
    }
    let (clock, zone) = clock_of(rest.strip_prefix([' ', 'T', ',', ':'])?.trim_start())?;
    Some(format!("{day} {clock}{zone}"))
}

/// The time that the text starts with, on a clock of 24 hours and with seconds, and the text after it.
fn clock_of(text: &str) -> Option<(String, &str)> {
    let (digits, rest) = span(text, |letter| matches!(letter, '0'..='9' | ':' | '.'));
    let mut fields = digits.splitn(3, ':');
    let (hour, minute) = (short_number(fields.next()?)?, fields.next()?);
    let (hour, rest) = match rest.trim_start().split_at_checked(2).filter(|_| (1..=12).contains(&hour)) {
        Some((half, rest)) if half.eq_ignore_ascii_case("am") => (hour % 12, rest),
        Some((half, rest)) if half.eq_ignore_ascii_case("pm") => (hour % 12 + 12, rest),
        _ => (hour, rest),
    };
    Some((format!("{hour:02}:{minute}:{}", fields.next().unwrap_or("00")), rest))
}

/// A time of day such as `9:05 PM`, on a clock of 24 hours.
pub fn time_of_day(text: &str) -> Option<String> {
    clock_of(text).filter(|(clock, rest)| rest.is_empty() && is_time_of_day(clock)).map(|(clock, _)| clock)
}

/// Whether the text is a time of day that a `TIME` holds whole, such as `9:05` or `09:05:00.25`.
pub fn is_time_of_day(text: &str) -> bool {
    let ([b'0'..=b'9', b':', rest @ ..]
    | [b'0' | b'1', b'0'..=b'9', b':', rest @ ..]
    | [b'2', b'0'..=b'3', b':', rest @ ..]) = text.as_bytes()
    else {
        return false;
    };
    match rest {
        [b'0'..=b'5', b'0'..=b'9'] | [b'0'..=b'5', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9'] => true,
        [b'0'..=b'5', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9', b'.', fraction @ ..] => {
            (1..=6).contains(&fraction.len()) && fraction.iter().all(u8::is_ascii_digit)
        }
        _ => false,
    }
}
