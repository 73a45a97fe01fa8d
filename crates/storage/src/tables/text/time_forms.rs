//! The forms of dates and times that CSV's inference knows, beyond padded ISO 8601 dates and timestamps.

use std::borrow::Cow;

/// Rewrites a date or a timestamp such as `2026/1/2 9:05:00` in ISO 8601's form. Other text is unchanged.
pub fn in_iso_form(text: &str) -> Cow<'_, str> {
    match text.as_bytes() {
        [_, _, _, _, b'-', _, _, b'-', _, _] | [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9', _, _, _, b':', ..] => {
            text.into()
        }
        [_, _, _, _, separator @ (b'-' | b'/'), ..] => padded(text, *separator as char).map_or(text.into(), Cow::Owned),
        _ => text.into(),
    }
}

fn padded(text: &str, separator: char) -> Option<String> {
    let (date, clock) = text.split_once([' ', 'T']).map_or((text, None), |(date, clock)| (date, Some(clock)));
    let [year, month, day] = Vec::from_iter(date.split(separator))[..] else { return None };
    let is_short_number = |field: &str| matches!(field.as_bytes(), [b'0'..=b'9'] | [b'0'..=b'9', b'0'..=b'9']);
    let date = (is_short_number(month) && is_short_number(day)).then(|| format!("{year}-{month:0>2}-{day:0>2}"))?;
    let Some(clock) = clock else { return Some(date) };
    let (hour, rest) = clock.split_once(':')?;
    is_short_number(hour).then(|| format!("{date} {hour:0>2}:{rest}"))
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
