//! Infers types from text. Every value that a guess has seen parses as the type that it gives, and loses nothing by it
//! but the last digits of a float.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};

use super::column::parse_integer;
use super::json::JsonValue;
use crate::tables::types::TIMESTAMP;

/// The narrowest type of the values seen so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Guess {
    #[default]
    OnlyNulls,
    Boolean,
    Integer,
    Float,
    Date,
    Timestamp,
    Text,
}

impl Guess {
    pub fn of(text: &str) -> Guess {
        let text = text.trim_ascii();
        let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
        if digits.get(4) == Some(&b'-') && parse_integer(&TIMESTAMP, text).is_some() {
            return if text.len() == "2026-12-01".len() { Guess::Date } else { Guess::Timestamp };
        }
        // Such as a postal code, a telephone number or a long serial number: as a number it would be changed.
        if matches!(digits, [b'0', b'0'..=b'9', ..] | [b'+', ..]) {
            Guess::Text
        } else if digits.iter().all(u8::is_ascii_digit) {
            if text.parse::<i64>().is_ok() { Guess::Integer } else { Guess::Text }
        } else if text.parse::<f64>().is_ok() {
            Guess::Float
        } else if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") {
            Guess::Boolean
        } else {
            Guess::Text
        }
    }

    /// Whether something narrower than text was seen, and nothing else.
    pub fn is_typed(self) -> bool {
        !matches!(self, Guess::OnlyNulls | Guess::Text)
    }

    pub fn see(&mut self, text: Option<&str>) {
        if let Some(text) = text.filter(|_| *self != Guess::Text) {
            self.merge(Guess::of(text));
        }
    }

    /// JSON has no type for a time, but it does for a number: digits in a string are meant as text.
    pub fn see_json(&mut self, value: Option<JsonValue>) {
        if let Some(value) = value.filter(|_| *self != Guess::Text) {
            let guess = Guess::of(&value.text);
            let is_time = matches!(guess, Guess::Date | Guess::Timestamp);
            self.merge(if value.is_string && !is_time { Guess::Text } else { guess });
        }
    }

    fn merge(&mut self, other: Guess) {
        use Guess::*;
        *self = match (*self, other) {
            (OnlyNulls, only) | (only, OnlyNulls) => only,
            (a, b) if a == b => a,
            (Integer | Float, Integer | Float) => Float,
            (Date | Timestamp, Date | Timestamp) => Timestamp,
            _ => Text,
        };
    }

    fn data_type(self) -> DataType {
        match self {
            Guess::Boolean => DataType::Boolean,
            Guess::Integer => DataType::Int64,
            Guess::Float => DataType::Float64,
            Guess::Date => DataType::Date32,
            Guess::Timestamp => TIMESTAMP,
            Guess::OnlyNulls | Guess::Text => DataType::Utf8,
        }
    }
}

/// A guess for each column, in the order in which they were first met.
#[derive(Default)]
pub struct Guesses {
    columns: Vec<(String, Guess)>,
    positions: HashMap<String, usize>,
}

impl Guesses {
    pub fn column(&mut self, name: &str) -> &mut Guess {
        let position = self.positions.get(name).copied().unwrap_or_else(|| {
            self.positions.insert(name.to_owned(), self.columns.len());
            self.columns.push((name.to_owned(), Guess::OnlyNulls));
            self.columns.len() - 1
        });
        &mut self.columns[position].1
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    pub fn merge(&mut self, other: &Guesses) {
        for (name, guess) in &other.columns {
            self.column(name).merge(*guess);
        }
    }

    pub fn into_fields(self) -> Vec<Field> {
        self.columns.into_iter().map(|(name, guess)| Field::new(name, guess.data_type(), true)).collect()
    }
}
