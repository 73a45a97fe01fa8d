//! Recognises text that looks like an amount or a time, although no type can read it.

use chrono::{Month, Weekday};

use super::sql_forms::is_code;

const CURRENCY_SIGNS: [char; 12] = ['$', '€', '£', '¥', '₹', '₩', '₽', '₺', '₪', '₫', '฿', '₦'];

#[rustfmt::skip]
const CURRENCIES: &[&str] = &[
    "USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD", "NZD", "CNY", "INR", "SEK", "NOK", "DKK", "PLN", "CZK", "BRL", "MXN",
    "ZAR", "SGD", "HKD", "AED", "kr", "Rs", "Rp", "Fr",
];

/// Other letters that directly follow digits are more often part of a code, as in `12A`.
#[rustfmt::skip]
const UNITS: &[&str] = &[
    "kg", "g", "mg", "t", "lb", "lbs", "oz", "km", "m", "cm", "mm", "mi", "ft", "in", "l", "ml", "s", "ms", "min", "h", "k",
    "kB", "KB", "MB", "GB", "TB", "kWh", "kW", "°C", "°F", "°", "%",
];

/// The capitals of such a code are no unit.
const POSTAL_CODE: &str = "1234 AB";

/// What a value looks like.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lookalike {
    /// Its largest part comes first, so its letters order it rightly among values that have digits in the same places.
    Amount,
    /// Its letters may order it wrongly even there.
    Unsortable,
}

pub fn lookalike_of(text: &str) -> Option<Lookalike> {
    let first = text.find(|letter: char| letter.is_ascii_digit()).filter(|_| text.len() <= 64)?;
    let end = text.rfind(|letter: char| letter.is_ascii_digit())? + 1;
    let (before, digits, after) = (&text[..first], &text[first..end], &text[end..]);
    if is_amount(before, digits, after) {
        let is_negative = before.contains(['-', '−', '(']) || after.ends_with('-');
        return Some(if is_negative { Lookalike::Unsortable } else { Lookalike::Amount });
    }
    time_like(text)
}

/// Whether the text is digits and capitals, as in `85123A` or `SW1A 1AA`, and is no abbreviated amount such as `10K`.
pub fn is_lettered_code(text: &str) -> bool {
    let suffix = text.trim_start_matches(|letter: char| letter.is_ascii_digit());
    text.bytes().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase() || b" -".contains(&byte))
        && text.bytes().any(|byte| byte.is_ascii_digit())
        && text.bytes().any(|byte| byte.is_ascii_uppercase())
        && !["K", "M", "B", "G", "T", "KG", "KM", "L", "H"].contains(&suffix)
}

fn is_amount(before: &str, digits: &str, after: &str) -> bool {
    if !digits.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || ".,'’".contains(it)) {
        return false;
    }
    let is_ornament = |letter: char| "+-−().~<>".contains(letter) || letter.is_whitespace();
    let is_currency = |it: &str| CURRENCIES.contains(&it) || (it.contains(CURRENCY_SIGNS) && it.chars().count() <= 4);
    let has_fraction = digits.contains(['.', ',']);
    let is_unit = |it: &str| {
        let is_apart = has_fraction || after.starts_with(char::is_whitespace);
        UNITS.contains(&it) || (is_apart && it.len() <= 3 && it.chars().all(char::is_alphabetic))
    };
    match (before.trim_matches(is_ornament), after.trim_matches(is_ornament)) {
        // A longer one is a telephone number.
        ("", "") if before == "+" => has_fraction || digits.len() <= 6,
        ("", "") if is_code(digits) => false,
        ("", "") if digits.contains(' ') => {
            digits.split(' ').skip(1).all(|it| it.split(['.', ',']).next().is_some_and(|it| it.len() == 3))
        }
        ("", "") => (has_fraction && !is_version(digits)) || !before.is_empty() || !after.is_empty(),
        ("", unit) => is_currency(unit) || is_unit(unit),
        (currency, unit) => is_currency(currency) && unit.len() <= 3,
    }
}

/// Whether the digits are more like `1.2.3`, or an address, than like `1.234.567` or the date `9.11.26`.
fn is_version(digits: &str) -> bool {
    matches!(Vec::from_iter(digits.split('.').map(str::len))[..], [_, _, 1] | [_, _, _, _, ..])
}

fn time_like(text: &str) -> Option<Lookalike> {
    let words = || text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
    let numbers = Vec::from_iter(text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty()).map(str::len));
    let is_month = |word: &str| word.parse::<Month>().is_ok();
    let is_of_times = |word: &&str| {
        let is_marker =
            ["am", "pm", "t", "z", "at", "st", "nd", "rd", "th"].iter().any(|it| it.eq_ignore_ascii_case(word));
        is_marker || is_month(word) || word.parse::<Weekday>().is_ok()
    };
    let mut others = words().filter(|word| !is_of_times(word));
    let is_zone = |word: &str| (2..=5).contains(&word.len()) && word.bytes().all(|byte| byte.is_ascii_uppercase());
    let has_clock = text.as_bytes().windows(4).any(|it| matches!(it, [b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9']));
    let has_other_words = others.next().is_some_and(|word| !has_clock || !is_zone(word)) || others.next().is_some();
    if has_other_words || text.matches(':').count() > 3 {
        return None;
    }
    let has_words = words().any(|word| !matches!(word, "T" | "Z"));
    match numbers[..] {
        _ if words().any(is_month) || (has_clock && has_words) => Some(Lookalike::Unsortable),
        _ if has_words => None,
        [1 | 2, 4] if text.contains('/') => Some(Lookalike::Unsortable),
        [1 | 2, 1 | 2, 4, ..] => Some(Lookalike::Unsortable),
        // MySQL writes a missing date so, which would come before all others.
        [4, 2, 2, ..] if text.starts_with("0000-") => Some(Lookalike::Unsortable),
        [4, 1 | 2, 1 | 2, ..] => Some(Lookalike::Amount),
        [_, 2, ..] if has_clock => Some(Lookalike::Amount),
        _ => None,
    }
}

/// The layouts of some values: where each has its digits, and what else it has.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Layouts {
    #[default]
    None,
    /// All have the layout with this hash, so their letters order them rightly.
    One(u64),
    Several,
}

impl Layouts {
    pub fn add(&mut self, text: &str) {
        if *self != Layouts::Several {
            let layout = text.bytes().map(|byte| match byte {
                b'0'..=b'9' => b'0',
                b'A'..=b'Z' if text.len() == POSTAL_CODE.len() => b'A',
                other => other,
            });
            self.merge(Layouts::One(
                layout.fold(0, |hash: u64, byte| hash.wrapping_mul(257).wrapping_add(byte.into())),
            ));
        }
    }

    pub fn merge(&mut self, other: Layouts) {
        *self = match (*self, other) {
            (Layouts::None, only) | (only, Layouts::None) => only,
            (own, other) if own == other => own,
            _ => Layouts::Several,
        };
    }
}
