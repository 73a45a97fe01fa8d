//! The specifiers of DuckDB's `strftime`, such as `%Y-%m-%d %H:%M`.

use super::items::{Case, Field, Item, Length, Name, OffsetStyle};

pub(super) const ADVICE: &str = "It takes DuckDB's specifiers, such as '%Y-%m-%d %H:%M:%S', and %% for a percent sign";

/// The items of a format, or the first specifier in it that is not supported.
pub(super) fn compile(format: &str) -> Result<Vec<Item>, String> {
    let (mut items, mut letters) = (Vec::new(), format.chars().peekable());
    while let Some(letter) = letters.next() {
        if letter == '%' {
            let specifier: String = letters.next_if_eq(&'-').into_iter().chain(letters.next()).collect();
            items.extend(items_of(&specifier).ok_or_else(|| format!("%{specifier}"))?);
        } else {
            items.push(Item::Text(letter));
        }
    }
    // A format with no specifier, such as 'YYYY-MM', was written for another function.
    if !format.is_empty() && !format.contains('%') { Err(format.to_owned()) } else { Ok(items) }
}

fn items_of(specifier: &str) -> Option<Vec<Item>> {
    let number = |field, width| Item::Number(field, if specifier.starts_with('-') { 0 } else { width });
    let name = |name, length| Item::Name(name, length, Case::Usual);
    Some(vec![match specifier {
        "Y" => number(Field::Year, 4),
        "y" => Item::LastDigits(Field::Year, 2, 2),
        "-y" => Item::LastDigits(Field::Year, 2, 0),
        "G" => number(Field::IsoYear, 4),
        "m" | "-m" => number(Field::Month, 2),
        "b" | "h" => name(Name::Month, Length::Short),
        "B" => name(Name::Month, Length::Full),
        "V" => number(Field::IsoWeek, 2),
        "U" => number(Field::SundayWeek, 2),
        "W" => number(Field::MondayWeek, 2),
        "j" | "-j" => number(Field::DayOfYear, 3),
        "d" | "-d" => number(Field::Day, 2),
        "w" => number(Field::WeekdayFromSunday(0), 1),
        "u" => number(Field::IsoWeekday, 1),
        "a" => name(Name::Weekday, Length::Short),
        "A" => name(Name::Weekday, Length::Full),
        "H" | "-H" => number(Field::HourFromZero(24), 2),
        "I" | "-I" => number(Field::HourFromOne(12), 2),
        "p" => name(Name::Meridiem, Length::Full),
        "M" | "-M" => number(Field::Minute, 2),
        "S" | "-S" => number(Field::Second, 2),
        "g" => Item::Fraction(3),
        "f" => Item::Fraction(6),
        "n" => Item::Fraction(9),
        "Z" => Item::Zone(Case::Usual),
        "%" => Item::Text('%'),
        "z" => Item::Offset(OffsetStyle::Shortest),
        "c" => return compile("%x %X").ok(),
        "x" | "F" => return compile("%Y-%m-%d").ok(),
        "X" | "T" => return compile("%H:%M:%S").ok(),
        _ => return None,
    }])
}
