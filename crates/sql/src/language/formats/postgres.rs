//! The templates of PostgreSQL's `to_char`, such as `YYYY-MM-DD HH24:MI`.
//!
//! PostgreSQL copies letters that are no pattern. Here they must be quoted, so that a mistake is an error.

use super::items::{Case, Field, Item, Length, Name, OffsetStyle};

pub(super) const ADVICE: &str = "It takes PostgreSQL's templates, such as 'YYYY-MM-DD HH24:MI:SS', with other letters \
    in double quotes. For '%Y-%m-%d', use strftime()";

const LONGEST_PATTERN: usize = 5;

/// The items of a template, or the first pattern in it that is not supported.
pub(super) fn compile(template: &str) -> Result<Vec<Item>, String> {
    let (mut items, mut rest, mut is_quoted) = (Vec::new(), template, false);
    while let Some(letter) = rest.chars().next() {
        let after = &rest[letter.len_utf8()..];
        let is_word_next = after.starts_with(|next: char| next.is_ascii_alphabetic() || next == '-');
        rest = match letter {
            '"' => {
                is_quoted = !is_quoted;
                after
            }
            '\\' if let Some(escaped) = after.chars().next().filter(|&next| is_quoted || next == '"') => {
                items.push(Item::Text(escaped));
                &after[escaped.len_utf8()..]
            }
            // PostgreSQL would make `%Y` into `%6`, but whoever wrote it meant `strftime`.
            '%' if !is_quoted && is_word_next => return Err(rest.chars().take(2).collect()),
            'A'..='Z' | 'a'..='z' if !is_quoted => take_pattern(rest, &mut items)
                .ok_or_else(|| rest.chars().take_while(char::is_ascii_alphabetic).collect::<String>())?,
            _ => {
                items.push(Item::Text(letter));
                after
            }
        };
    }
    Ok(items)
}

/// Compiles the pattern at the start of `text`, with its prefix `FM` and its suffix `TH`. Returns what follows it.
fn take_pattern<'a>(text: &'a str, items: &mut Vec<Item>) -> Option<&'a str> {
    let unpadded = text.strip_prefix("FM").or_else(|| text.strip_prefix("fm"));
    let text = unpadded.unwrap_or(text);
    let (mut found, rest) = (1..=LONGEST_PATTERN).rev().find_map(|length| {
        let (word, rest) = text.split_at_checked(length)?;
        Some((pattern(word, unpadded.is_none())?, rest))
    })?;
    let suffixes = [("TH", Case::Upper), ("th", Case::Lower)];
    let suffix = suffixes.into_iter().find_map(|(suffix, case)| Some((rest.strip_prefix(suffix)?, case)));
    if let (Some((_, case)), [.., last]) = (suffix, &found[..]) {
        let is_number = matches!(last, Item::Number(..) | Item::LastDigits(..) | Item::Fraction(_));
        found.push(Item::Ordinal(Box::new(is_number.then(|| last.clone())?), case));
    }
    items.append(&mut found);
    Some(suffix.map_or(rest, |(rest, _)| rest))
}

fn pattern(word: &str, is_padded: bool) -> Option<Vec<Item>> {
    let width = |width: usize| if is_padded { width } else { 0 };
    let number = |field, digits| Item::Number(field, width(digits));
    let last_digits = |field| Item::LastDigits(field, word.len() as u32, width(word.len()));
    let full = if is_padded { Length::Padded } else { Length::Full };
    let upper = word.to_ascii_uppercase();
    let case = match word {
        _ if word == upper => Case::Upper,
        _ if word == word.to_ascii_lowercase() => Case::Lower,
        "Month" | "Mon" | "Day" | "Dy" => Case::Usual,
        _ => return None,
    };
    Some(vec![match &*upper {
        "CC" => number(Field::Century, 2),
        "YYYY" => number(Field::Year, 4),
        "YYY" | "YY" | "Y" => last_digits(Field::Year),
        "Y,YYY" => {
            return Some(vec![number(Field::ThousandsOfYear, 1), Item::Text(','), Item::LastDigits(Field::Year, 3, 3)]);
        }
        "IYYY" => number(Field::IsoYear, 4),
        "IYY" | "IY" | "I" => last_digits(Field::IsoYear),
        "Q" => number(Field::Quarter, 1),
        "MM" => number(Field::Month, 2),
        "MONTH" => Item::Name(Name::Month, full, case),
        "MON" => Item::Name(Name::Month, Length::Short, case),
        "IW" => number(Field::IsoWeek, 2),
        "WW" => number(Field::WeekOfYear, 2),
        "W" => number(Field::WeekOfMonth, 1),
        "DDD" => number(Field::DayOfYear, 3),
        "IDDD" => number(Field::DayOfIsoYear, 3),
        "DD" => number(Field::Day, 2),
        "D" => number(Field::WeekdayFromSunday(1), 1),
        "ID" => number(Field::IsoWeekday, 1),
        "DAY" => Item::Name(Name::Weekday, full, case),
        "DY" => Item::Name(Name::Weekday, Length::Short, case),
        "HH24" => number(Field::HourFromZero(24), 2),
        "HH12" | "HH" => number(Field::HourFromOne(12), 2),
        "AM" | "PM" => Item::Name(Name::Meridiem, Length::Full, case),
        "A.M." | "P.M." => Item::Name(Name::DottedMeridiem, Length::Full, case),
        "MI" => number(Field::Minute, 2),
        "SS" => number(Field::Second, 2),
        "SSSS" | "SSSSS" => number(Field::SecondOfDay, 0),
        "MS" => Item::Fraction(3),
        "US" => Item::Fraction(6),
        "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => Item::Fraction(upper[2..].parse().ok()?),
        "TZ" => Item::Zone(case),
        "OF" if is_padded => Item::Offset(OffsetStyle::Shortest),
        "TZH" => Item::Offset(OffsetStyle::Hours),
        "TZM" => Item::Offset(OffsetStyle::Minutes),
        _ => return None,
    }])
}
