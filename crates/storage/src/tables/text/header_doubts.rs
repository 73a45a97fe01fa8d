//! Second thoughts about a first line, which the kinds of its fields have called a header or a record without proof.
//!
//! These never change that decision. If they contradict it, the user is asked.

use firstlight_model::api::TextOptions;

use super::first_line::{Fields, is_word};

/// Words that head a column far more often than they stand in one.
const USUAL_NAMES: [&str; 14] = [
    "name", "id", "key", "label", "category", "type", "kind", "region", "country", "city", "product", "item", "year",
    "month",
];

/// What a first line looks like, beside the lines below it.
#[derive(Clone, Copy, Default)]
pub struct Looks {
    /// As the header of a pivot table does: labels, and then numbers for names.
    pub like_header: bool,
    pub like_record: bool,
}

impl Looks {
    pub fn of(first: &Fields, below: &[&Fields], options: &TextOptions) -> Looks {
        let below = Vec::from_iter(below.iter().copied().filter(|it| it.len() == first.len() && *it != first));
        if below.is_empty() {
            return Looks::default();
        }
        let column = |place: usize| below.iter().map(move |line| line[place].as_str()).filter(|it| !it.is_empty());
        let is_number = |place: &usize| first[*place].parse::<f64>().is_ok_and(f64::is_finite);
        let words = Vec::from_iter((0..first.len()).filter(|&place| is_word(&first[place], options)));
        let numbers = Vec::from_iter((0..first.len()).filter(is_number));

        let is_name = |&place: &usize| {
            let (word, mut styles) = (&first[place], column(place).map(style_of));
            let is_unlike =
                styles.next().is_some_and(|it| it.is_some() && it != style_of(word) && styles.all(|other| other == it));
            let is_usual = USUAL_NAMES.iter().any(|name| name.eq_ignore_ascii_case(word));
            ((is_unlike && style_of(word).is_some_and(|it| it != Style::Code)) || is_usual)
                && !column(place).any(|it| it == word)
        };
        let values = |line: &Fields| Vec::from_iter(numbers.iter().filter_map(|&it| line[it].parse::<f64>().ok()));
        let has_series = is_series(&values(first)) && !below.iter().any(|line| is_series(&values(line)));
        let has_odd_years = !numbers.is_empty()
            && numbers.iter().all(|&place| is_year(&first[place]) && !column(place).any(is_near_a_year));
        // Pandas leaves its index without a name, and calls other such columns 0, 1 and so on.
        let is_by_pandas =
            first[0].is_empty() && first.get(1).is_some_and(|it| it == "0") && column(0).count() == below.len();
        let is_sibling =
            |&place: &usize| column(place).count() > 0 && column(place).all(|it| are_siblings(it, &first[place]));
        let has_value = numbers.iter().any(|&place| column(place).any(|it| it.parse::<f64>().is_ok()));

        let has_names = !words.is_empty() && words.iter().all(is_name);
        // A record's numbers may look like names by chance. A label that recurs below, or a date above dates, outweighs that.
        let is_value = |place: usize| {
            if words.contains(&place) { column(place).any(|it| it == first[place]) } else { is_sibling(&place) }
        };
        let has_odd_numbers =
            (has_series || has_odd_years) && !(0..first.len()).filter(|it| !is_number(it)).any(is_value);
        let like_header = has_names || has_odd_numbers || is_by_pandas;
        Looks { like_header, like_record: !like_header && (has_value || words.iter().any(is_sibling)) }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Style {
    LowerCase,
    Capitalised,
    /// One word that has digits, or no small letters.
    Code,
}

/// `None` for text that does not start with a letter.
fn style_of(word: &str) -> Option<Style> {
    let is_code = word.contains(|letter: char| letter.is_ascii_digit()) || !word.contains(char::is_lowercase);
    match word.chars().next().filter(|first| first.is_alphabetic())? {
        _ if is_code && !word.contains(char::is_whitespace) => Some(Style::Code),
        first if first.is_lowercase() => Some(Style::LowerCase),
        _ => Some(Style::Capitalised),
    }
}

/// Whether the numbers count up, as names do: from zero, from a year, or at least three from one.
fn is_series(numbers: &[f64]) -> bool {
    let starts_well = matches!(numbers, [0.0 | 1900.0..=2100.0, _, ..] | [1.0, _, _, ..]);
    starts_well && numbers.windows(2).all(|pair| pair[1] - pair[0] == 1.0)
}

fn is_year(text: &str) -> bool {
    matches!(text.parse(), Ok(1990..=2050))
}

fn is_near_a_year(text: &str) -> bool {
    matches!(text.parse(), Ok(1500..=2500))
}

/// Whether both are mail addresses, or codes that differ only in their digits, as `D7` and `D12` do.
fn are_siblings(a: &str, b: &str) -> bool {
    let letters = |text: &str| text.replace(|letter: char| letter.is_ascii_digit(), "");
    (a.contains('@') && b.contains('@')) || (letters(a) != a && letters(b) != b && letters(a) == letters(b))
}
