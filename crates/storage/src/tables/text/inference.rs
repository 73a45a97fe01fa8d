//! Infers column types from text.
//!
//! Invariant: every value seen parses as the inferred type, and loses nothing by it but the last digits of a float.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};

use super::column::parse_integer;
use super::json::JsonValue;
use crate::tables::types::TIMESTAMP;

/// The narrowest type of the values seen so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum InferredType {
    #[default]
    OnlyNulls,
    Boolean,
    Integer,
    Float,
    Date,
    Timestamp,
    Text,
}

impl InferredType {
    pub fn of(text: &str) -> InferredType {
        let text = text.trim_ascii();
        let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
        if digits.get(4) == Some(&b'-') && parse_integer(&TIMESTAMP, text).is_some() {
            return if text.len() == "2026-12-01".len() { InferredType::Date } else { InferredType::Timestamp };
        }
        // A postal code, a telephone number or a long serial number would be altered if it were read as a number.
        if matches!(digits, [b'0', b'0'..=b'9', ..] | [b'+', ..]) {
            InferredType::Text
        } else if digits.iter().all(u8::is_ascii_digit) {
            if text.parse::<i64>().is_ok() { InferredType::Integer } else { InferredType::Text }
        } else if text.parse::<f64>().is_ok() {
            InferredType::Float
        } else if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") {
            InferredType::Boolean
        } else {
            InferredType::Text
        }
    }

    /// Whether some value was seen, and all values fit a type narrower than text.
    pub fn is_typed(self) -> bool {
        !matches!(self, InferredType::OnlyNulls | InferredType::Text)
    }

    pub fn observe(&mut self, text: Option<&str>) {
        if let Some(text) = text.filter(|_| *self != InferredType::Text) {
            self.merge(InferredType::of(text));
        }
    }

    /// Widens the type to fit a JSON value. A string may be a date or a time, for which JSON has no type, but a string
    /// of digits stays text.
    pub fn observe_json(&mut self, value: Option<JsonValue>) {
        if let Some(value) = value.filter(|_| *self != InferredType::Text) {
            let guess = InferredType::of(&value.text);
            let is_time = matches!(guess, InferredType::Date | InferredType::Timestamp);
            self.merge(if value.is_string && !is_time { InferredType::Text } else { guess });
        }
    }

    fn merge(&mut self, other: InferredType) {
        use InferredType::*;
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
            InferredType::Boolean => DataType::Boolean,
            InferredType::Integer => DataType::Int64,
            InferredType::Float => DataType::Float64,
            InferredType::Date => DataType::Date32,
            InferredType::Timestamp => TIMESTAMP,
            InferredType::OnlyNulls | InferredType::Text => DataType::Utf8,
        }
    }
}

/// The inferred type of each column, in order of first appearance.
#[derive(Default)]
pub struct InferredColumns {
    columns: Vec<(String, InferredType)>,
    positions: HashMap<String, usize>,
}

impl InferredColumns {
    pub fn column(&mut self, name: &str) -> &mut InferredType {
        let position = self.positions.get(name).copied().unwrap_or_else(|| {
            self.positions.insert(name.to_owned(), self.columns.len());
            self.columns.push((name.to_owned(), InferredType::OnlyNulls));
            self.columns.len() - 1
        });
        &mut self.columns[position].1
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    pub fn merge(&mut self, other: &InferredColumns) {
        for (name, guess) in &other.columns {
            self.column(name).merge(*guess);
        }
    }

    pub fn into_fields(self) -> Vec<Field> {
        self.columns.into_iter().map(|(name, guess)| Field::new(name, guess.data_type(), true)).collect()
    }
}
