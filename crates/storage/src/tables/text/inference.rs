//! Infers a type from values in SQL's own forms.
//!
//! Invariant: every value seen parses as the inferred type, and loses nothing by it but the last digits of a float.

use arrow::datatypes::{DataType, TimeUnit};

use super::sql_forms::{
    DATE_BYTES, has_more_digits_than, has_zone, is_code, is_rounded_by_float, parse_float, parse_integer,
};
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
    /// Whether any has none.
    has_local: bool,
}

impl TimeUnits {
    fn of(text: &str, micros: i64) -> TimeUnits {
        TimeUnits {
            micros: !has_more_digits_than(&TIMESTAMP, text),
            nanos: micros.abs() < i64::MAX / 1000 && !has_more_digits_than(&TIMESTAMP_NS, text),
            is_zoned: has_zone(text),
            has_local: !has_zone(text),
        }
    }

    fn and(self, other: TimeUnits) -> TimeUnits {
        TimeUnits {
            micros: self.micros && other.micros,
            nanos: self.nanos && other.nanos,
            is_zoned: self.is_zoned || other.is_zoned,
            has_local: self.has_local || other.has_local,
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

    pub fn is_dated(self) -> bool {
        matches!(self, InferredType::Date(_) | InferredType::Timestamp(_))
    }

    pub fn mixes_zones(self) -> bool {
        matches!(self, InferredType::Timestamp(it) if it.is_zoned && it.has_local && (it.micros || it.nanos))
    }

    pub fn merge(&mut self, other: InferredType) {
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

    pub fn data_type(self) -> DataType {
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
