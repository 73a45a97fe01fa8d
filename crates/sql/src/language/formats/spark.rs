//! The patterns of Spark's `date_format`, such as `yyyy-MM-dd HH:mm`. How often a letter is repeated says how its field
//! is written.

use super::items::{Case, Field, Item, Length, Name, OffsetStyle};

pub(super) const ADVICE: &str = "It takes Spark's patterns, such as 'yyyy-MM-dd HH:mm:ss', with other letters in \
    single quotes. For '%Y-%m-%d', use strftime()";

/// The items of a format, or the first pattern in it that is not supported.
pub(super) fn compile(format: &str) -> Result<Vec<Item>, String> {
    let (mut items, mut letters, mut is_quoted) = (Vec::new(), format.chars().peekable(), false);
    let mut items_before_quote = 0;
    while let Some(letter) = letters.next() {
        match letter {
            '\'' if !is_quoted => {
                is_quoted = true;
                items_before_quote = items.len();
            }
            '\'' if letters.next_if_eq(&'\'').is_some() => items.push(Item::Text('\'')),
            // Two quotes with nothing between them stand for one.
            '\'' => {
                is_quoted = false;
                items.extend((items.len() == items_before_quote).then_some(Item::Text('\'')));
            }
            _ if is_quoted => items.push(Item::Text(letter)),
            'A'..='Z' | 'a'..='z' => {
                let count = 1 + std::iter::from_fn(|| letters.next_if_eq(&letter)).count();
                items.extend(pattern(letter, count).ok_or_else(|| letter.to_string().repeat(count))?);
            }
            // MySQL and Trino have a `date_format` too, in which `%m` is the month. Here it would be the minute.
            '%' => return Err([letter].into_iter().chain(letters.next()).collect()),
            '[' | ']' | '{' | '}' | '#' => return Err(letter.to_string()),
            _ => items.push(Item::Text(letter)),
        }
    }
    if is_quoted { Err("' with no closing quote".to_owned()) } else { Ok(items) }
}

fn pattern(letter: char, count: usize) -> Option<Vec<Item>> {
    let number = |field| Item::Number(field, count);
    let name = |name, length| Item::Name(name, length, Case::Usual);
    Some(vec![match (letter, count) {
        ('y', 2) => Item::LastDigits(Field::Year, 2, 2),
        ('y', 1..=6) => number(Field::Year),
        ('Q' | 'q', 1..=2) => number(Field::Quarter),
        ('Q', 3) => return Some(vec![Item::Text('Q'), Item::Number(Field::Quarter, 1)]),
        ('M' | 'L', 1..=2) => number(Field::Month),
        ('M', 3) => name(Name::Month, Length::Short),
        ('M', 4) => name(Name::Month, Length::Full),
        ('D', 1..=3) => number(Field::DayOfYear),
        ('d', 1..=2) => number(Field::Day),
        ('E', 1..=3) => name(Name::Weekday, Length::Short),
        ('E', 4) => name(Name::Weekday, Length::Full),
        ('a', 1) => name(Name::Meridiem, Length::Full),
        ('H', 1..=2) => number(Field::HourFromZero(24)),
        ('k', 1..=2) => number(Field::HourFromOne(24)),
        ('K', 1..=2) => number(Field::HourFromZero(12)),
        ('h', 1..=2) => number(Field::HourFromOne(12)),
        ('m', 1..=2) => number(Field::Minute),
        ('s', 1..=2) => number(Field::Second),
        ('S', 1..=9) => Item::Fraction(count as u32),
        ('X', 1..=5) => Item::Offset(OffsetStyle::Iso(count)),
        ('Z', 1..=3) => Item::Offset(OffsetStyle::Digits),
        _ => return None,
    }])
}
