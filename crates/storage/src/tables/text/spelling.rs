//! Reads the values of a column that are not in SQL's own form: other dates and numbers, and markers of missing values.
//!
//! Invariant: a value is read only if all the conventions that its column may follow give it one meaning.

use std::sync::Arc;

use arrow::datatypes::DataType;
use chrono::format::StrftimeItems;
use firstlight_model::Failure;
use firstlight_model::api::TextOptions;

use super::number_forms::number_readings;
use super::time_forms::{by_pattern, date_readings, time_of_day};
use crate::tables::dialect::{Conventions, Notation};

/// What programs and people write for a missing value, and spreadsheets for a formula that failed.
#[rustfmt::skip]
const NULL_MARKERS: &[&str] = &[
    "", "NA", "N/A", "N.A.", "<NA>", "NaT", "NULL", "(null)", "None", "nil", "undefined", "unknown", "TBD", "\\N", "-",
    "--", ".", "?", "#N/A", "#DIV/0!", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!",
];

const DATE_DOUBT: &str = "Its column does not show the order of day, month and year: say which with --date-format dmy, \
     mdy or ymd, or keep it as text with --schema";
const NUMBER_DOUBT: &str = "Its column does not show which is the decimal mark: give --decimal-comma, or \
     --decimal-comma=false if commas group thousands";
const DATE_CONFLICT: &str = "Other values of its column contradict --date-format: mend them, change the option, or give \
     the types with --schema, which follows the option and makes those values bad records";
const NUMBER_CONFLICT: &str = "Other values of its column contradict --decimal-comma: mend them, change the option, or \
     give the types with --schema, which follows the option and makes those values bad records";
pub const ZONE_DOUBT: &str = "Its column has times with an offset and times without one: mend them, or give its type with \
     --schema. TIMESTAMPTZ takes a time without an offset as UTC, and VARCHAR keeps each as it is written";

/// How one column's values are spelled.
#[derive(Clone)]
pub struct Spelling {
    pub notation: Notation,
    pub options: Arc<TextOptions>,
    /// Whether the query reads the column. Otherwise it does not matter which meaning a value has.
    pub is_read: bool,
    /// False for an index from before the first edition of the reading rules. A job that has pinned one keeps its rows.
    pub is_strict: bool,
    /// Whether the column is known to have both local times and instants, so that only queries in UTC may read it.
    pub mixes_zones: bool,
}

/// What a value means in its column.
pub enum Meaning {
    /// The value in SQL's form.
    Value(String),
    Null,
    /// It has several meanings. This says how to choose.
    Ambiguous(&'static str),
    None,
}

impl Spelling {
    /// Whether text that SQL would read as this type means the same here. `1.200` may not.
    pub fn agrees_with_sql(&self, data_type: &DataType) -> bool {
        match data_type {
            DataType::Date32 | DataType::Timestamp(..) => date_pattern(&self.options).is_none(),
            _ if data_type.is_integer() || !data_type.is_numeric() => true,
            _ if self.contradicts_decimal_option() => false,
            _ => ![Conventions::DECIMAL_COMMA, Conventions::MIXED].contains(&self.notation.numbers),
        }
    }

    pub fn meaning(&self, data_type: &DataType, text: &str) -> Meaning {
        match data_type {
            _ if is_usual_null(text) => Meaning::Null,
            DataType::Date32 | DataType::Timestamp(..) => self.meaning_of_date(text),
            DataType::Time64(_) => time_of_day(text).map_or(Meaning::None, Meaning::Value),
            _ if data_type.is_numeric() => {
                let doubt = if self.options.decimal_comma.is_some() { NUMBER_CONFLICT } else { NUMBER_DOUBT };
                match self.choose(self.notation.numbers, number_readings(text), doubt) {
                    // A form that only SQL has, such as `.5`, is in no doubt.
                    Meaning::None if self.contradicts_decimal_option() => Meaning::Value(text.to_owned()),
                    meaning => meaning,
                }
            }
            _ => Meaning::None,
        }
    }

    fn contradicts_decimal_option(&self) -> bool {
        self.options.decimal_comma.is_some() && self.notation.numbers.has_both_decimal_marks()
    }

    fn meaning_of_date(&self, text: &str) -> Meaning {
        let doubt = match date_pattern(&self.options) {
            Some(pattern) if let Some(value) = by_pattern(text, pattern) => return Meaning::Value(value),
            // To read it would be to read one column in two orders.
            Some(pattern) if self.is_strict && by_pattern(text, &with_day_and_month_swapped(pattern)).is_some() => {
                return Meaning::None;
            }
            None if self.options.date_format.is_some() => DATE_CONFLICT,
            _ => DATE_DOUBT,
        };
        self.choose(self.notation.dates, date_readings(text), doubt)
    }

    fn choose<const N: usize>(&self, of: Conventions, readings: [Option<String>; N], doubt: &'static str) -> Meaning {
        let mut allowed = readings.into_iter().enumerate().filter_map(|(place, it)| it.filter(|_| of.allows(place)));
        match allowed.next() {
            Some(first) if self.is_read && allowed.any(|other| other != first) => Meaning::Ambiguous(doubt),
            first => first.map_or(Meaning::None, Meaning::Value),
        }
    }
}

fn with_day_and_month_swapped(pattern: &str) -> String {
    let mut is_specifier = false;
    let swap = |letter| {
        let swapped = match letter {
            'd' | 'e' if is_specifier => 'm',
            'm' if is_specifier => 'd',
            other => other,
        };
        is_specifier = if is_specifier { "-_0".contains(letter) } else { letter == '%' };
        swapped
    };
    pattern.chars().map(swap).collect()
}

/// Whether the text is NULL in a column of any type but text, where `NA` may be Namibia.
pub fn is_usual_null(text: &str) -> bool {
    NULL_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
}

/// Whether the user has said that the text is NULL.
pub fn is_given_null(options: &TextOptions, text: &str) -> bool {
    options.null_markers.iter().flatten().any(|marker| marker == text)
}

pub fn date_pattern(options: &TextOptions) -> Option<&str> {
    options.date_format.as_deref().filter(|format| format.contains('%'))
}

/// The conventions that the options leave open.
pub fn given_notation(options: &TextOptions) -> Result<Notation, Failure> {
    let dates = match options.date_format.as_deref() {
        None => Conventions::ANY,
        Some("dmy") => Conventions::DAY_FIRST,
        Some("mdy") => Conventions::MONTH_FIRST,
        Some("ymd") => Conventions::YEAR_FIRST,
        Some(pattern) if pattern.contains('%') && StrftimeItems::new(pattern).parse().is_ok() => Conventions::ANY,
        Some(other) => {
            return Err(Failure::Permanent(format!(
                "{other:?} cannot be the date format: give dmy, mdy or ymd, or a strftime pattern such as %d/%m/%Y"
            )));
        }
    };
    let numbers = match options.decimal_comma {
        None => Conventions::ANY,
        Some(true) => Conventions::DECIMAL_COMMA,
        Some(false) => Conventions::DECIMAL_POINT,
    };
    Ok(Notation { dates, numbers })
}
