//! Infers column types from text.
//!
//! Invariant: every value seen parses as the inferred type, and loses nothing by it but the last digits of a float.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, Field, TimeUnit};

use super::column::{DATE_BYTES, has_more_digits_than, is_code, is_rounded_by_float, parse_float, parse_integer};
use super::json::JsonValue;
use super::time_forms::{in_iso_form, is_time_of_day};
use crate::tables::column_names::folded;
use crate::tables::types::{TIMESTAMP, TIMESTAMP_NS};

/// The narrowest type of the values seen so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum InferredType {
    #[default]
    OnlyNulls,
    Boolean,
    Integer,
    /// Integers of which a float would round some. Beside floats they are text.
    LongInteger,
    Float,
    /// Only the strings that stand for floats in JSON. They are text unless the column also has numbers.
    NotFinite,
    Date(TimeUnits),
    Timestamp(TimeUnits),
    TimeOfDay,
    Text,
}

/// The units in which a timestamp holds all of some times. Nanoseconds reach only from 1677 to 2262.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeUnits {
    micros: bool,
    nanos: bool,
    /// Whether any has a zone, which makes them instants rather than local times.
    is_zoned: bool,
}

impl TimeUnits {
    fn of(text: &str, micros: i64) -> TimeUnits {
        TimeUnits {
            micros: !has_more_digits_than(&TIMESTAMP, text),
            nanos: micros.abs() < i64::MAX / 1000 && !has_more_digits_than(&TIMESTAMP_NS, text),
            is_zoned: text.bytes().skip(DATE_BYTES + 1).any(|byte| !byte.is_ascii_digit() && !b":.".contains(&byte)),
        }
    }

    fn and(self, other: TimeUnits) -> TimeUnits {
        TimeUnits {
            micros: self.micros && other.micros,
            nanos: self.nanos && other.nanos,
            is_zoned: self.is_zoned || other.is_zoned,
        }
    }
}

impl InferredType {
    pub fn of(text: &str) -> InferredType {
        let text = text.trim_ascii();
        let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
        if digits.get(4) == Some(&b'-')
            && let Some(micros) = parse_integer(&TIMESTAMP, text)
        {
            let units = TimeUnits::of(text, micros);
            return if text.len() == DATE_BYTES { InferredType::Date(units) } else { InferredType::Timestamp(units) };
        }
        if is_code(text) {
            InferredType::Text
        } else if text.parse::<i64>().is_ok() {
            if is_rounded_by_float(text) { InferredType::LongInteger } else { InferredType::Integer }
        } else if parse_float(&DataType::Float64, text).is_some() {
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

    /// Widens the type to fit a CSV field. An empty one fits any type, as a null.
    pub fn observe(&mut self, text: Option<&str>) {
        if let Some(text) = text.filter(|text| !text.is_empty() && *self != InferredType::Text) {
            self.merge(InferredType::of(text));
        }
    }

    /// Like [`InferredType::observe`], but knows more forms of times. Headers are told from records without them, since
    /// the name of a column may well be `09:00`.
    pub fn observe_record_field(&mut self, text: Option<&str>) {
        match text.map(str::trim_ascii).filter(|text| !text.is_empty() && *self != InferredType::Text) {
            Some(text) if is_time_of_day(text) => self.merge(InferredType::TimeOfDay),
            Some(text) => self.merge(InferredType::of(&in_iso_form(text))),
            None => self.observe(text),
        }
    }

    /// Widens the type to fit a JSON value. A string may be a date or a time, for which JSON has no type, but a string
    /// of digits stays text.
    pub fn observe_json(&mut self, value: Option<JsonValue>) {
        if let Some(value) = value.filter(|_| *self != InferredType::Text) {
            let guess = InferredType::of(&value.text);
            let is_time = matches!(guess, InferredType::Date(_) | InferredType::Timestamp(_));
            match &*value.text {
                // JSON has no numbers for these, so they are written as strings.
                "NaN" | "Infinity" | "-Infinity" => self.merge(InferredType::NotFinite),
                _ => self.merge(if value.is_string && !is_time { InferredType::Text } else { guess }),
            }
        }
    }

    fn merge(&mut self, other: InferredType) {
        use InferredType::*;
        *self = match (*self, other) {
            (OnlyNulls, only) | (only, OnlyNulls) => only,
            (a, b) if a == b => a,
            (Integer | LongInteger, Integer | LongInteger) => LongInteger,
            (Integer | Float | NotFinite, Integer | Float | NotFinite) => Float,
            (Date(a), Date(b)) => Date(a.and(b)),
            (Date(a) | Timestamp(a), Date(b) | Timestamp(b)) => Timestamp(a.and(b)),
            _ => Text,
        };
    }

    fn data_type(self) -> DataType {
        match self {
            InferredType::Boolean => DataType::Boolean,
            InferredType::Integer | InferredType::LongInteger => DataType::Int64,
            InferredType::Float => DataType::Float64,
            InferredType::Date(_) => DataType::Date32,
            InferredType::TimeOfDay => DataType::Time64(TimeUnit::Microsecond),
            InferredType::Timestamp(units) if units.micros || units.nanos => {
                let unit = if units.micros { TimeUnit::Microsecond } else { TimeUnit::Nanosecond };
                DataType::Timestamp(unit, units.is_zoned.then(|| "UTC".into()))
            }
            InferredType::Timestamp(_) | InferredType::OnlyNulls | InferredType::NotFinite | InferredType::Text => {
                DataType::Utf8
            }
        }
    }
}

/// The inferred type of each column, in order of first appearance.
#[derive(Default)]
pub struct InferredColumns {
    /// One for each spelling of a name.
    columns: Vec<(String, InferredType)>,
    positions: HashMap<String, usize>,
    /// The position of each folded name's first spelling.
    first_spellings: HashMap<String, usize>,
    /// The folded names whose spellings have occurred together, and so are separate columns.
    kept_apart: HashSet<String>,
}

impl InferredColumns {
    pub fn column(&mut self, name: &str) -> &mut InferredType {
        let position = self.positions.get(name).copied().unwrap_or_else(|| {
            self.positions.insert(name.to_owned(), self.columns.len());
            self.first_spellings.entry(folded(name)).or_insert(self.columns.len());
            self.columns.push((name.to_owned(), InferredType::OnlyNulls));
            self.columns.len() - 1
        });
        &mut self.columns[position].1
    }

    pub fn len(&self) -> usize {
        self.columns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    /// Whether some names differ only in case.
    pub fn has_variants(&self) -> bool {
        self.first_spellings.len() < self.columns.len()
    }

    /// Notes the names of one header or one JSON record.
    pub fn occur_together(&mut self, names: &[String]) {
        let mut seen = HashMap::new();
        for name in names {
            if seen.insert(folded(name), name).is_some_and(|other| other != name) {
                self.kept_apart.insert(folded(name));
            }
        }
    }

    /// The table's name for a column.
    pub fn spelling<'a>(&'a self, name: &'a str) -> &'a str {
        let folded = folded(name);
        let first = self.first_spellings.get(&folded).filter(|_| !self.kept_apart.contains(&folded));
        first.map_or(name, |&position| &self.columns[position].0)
    }

    pub fn merge(&mut self, other: &InferredColumns) {
        for (name, guess) in &other.columns {
            self.column(name).merge(*guess);
        }
        self.kept_apart.extend(other.kept_apart.iter().cloned());
    }

    pub fn fields(&self) -> Vec<Field> {
        let mut unified = InferredColumns::default();
        self.columns.iter().for_each(|(name, guess)| unified.column(self.spelling(name)).merge(*guess));
        unified.columns.into_iter().map(|(name, guess)| Field::new(name, guess.data_type(), true)).collect()
    }
}
