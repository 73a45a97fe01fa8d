//! An answer's Arrow columns, as the values of PostgreSQL's types. A value borrows from its column.
//!
//! Invariant: no digit is lost, except below the microsecond, which is PostgreSQL's resolution.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Date32Array, Decimal128Array, DurationMicrosecondArray,
    Float64Array, Int64Array, IntervalMonthDayNanoArray, ListArray, StringViewArray, Time64MicrosecondArray,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, IntervalMonthDayNano, IntervalUnit, TimeUnit};
use arrow::error::ArrowError;
use chrono::{DateTime, NaiveDate, NaiveDateTime, SubsecRound};
use firstlight_compute::answer::json;

use super::interval::Interval;
use super::types::{Scalar, Type};

const DAY_MICROS: i64 = 86_400_000_000;

/// One cell of a row.
pub(crate) enum Value<'a> {
    Null,
    /// A value that its PostgreSQL type cannot hold.
    OutOfRange,
    Bool(bool),
    Integer(i64),
    Float(f64),
    Decimal {
        unscaled: i128,
        scale: u8,
    },
    /// A string, a JSON text, or the digits of a very long numeric.
    Text(&'a str),
    Bytes(&'a [u8]),
    Date(NaiveDate),
    /// A time of day, in microseconds since midnight.
    TimeMicros(i64),
    /// In UTC, if its type has a zone.
    Timestamp(NaiveDateTime),
    Interval(Interval),
    List(Box<Cells>),
}

/// A column, in the one Arrow type that stands for its PostgreSQL type.
pub(crate) struct Cells {
    pub(crate) count: usize,
    nulls: Option<NullBuffer>,
    values: TypedArray,
}

enum TypedArray {
    Bool(BooleanArray),
    Integer(Int64Array),
    Float(Float64Array),
    Decimal(Decimal128Array, u8),
    Text(StringViewArray),
    Bytes(BinaryArray),
    Date(Date32Array),
    Time(Time64MicrosecondArray),
    /// Arrow stores these in UTC, whatever zone their type names.
    Timestamp(Int64Array, TimeUnit),
    Duration(DurationMicrosecondArray),
    Interval(IntervalMonthDayNanoArray),
    /// With the type of its items.
    List(ListArray, Type),
}

impl Cells {
    pub(crate) fn new(column: &ArrayRef, pg_type: Type) -> Result<Cells, ArrowError> {
        if let Some(dictionary) = column.as_any_dictionary_opt() {
            return Cells::new(&cast(column, dictionary.values().data_type())?, pg_type);
        }
        Ok(Cells { count: column.len(), nulls: column.logical_nulls(), values: typed(column, pg_type)? })
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Value<'_>> {
        (0..self.count).map(|row| self.get(row))
    }

    pub(crate) fn get(&self, row: usize) -> Value<'_> {
        if self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return Value::Null;
        }
        self.values.get(row).unwrap_or(Value::OutOfRange)
    }
}

impl TypedArray {
    fn get(&self, row: usize) -> Option<Value<'_>> {
        Some(match self {
            TypedArray::Bool(array) => Value::Bool(array.value(row)),
            TypedArray::Integer(array) => Value::Integer(array.value(row)),
            TypedArray::Float(array) => Value::Float(array.value(row)),
            TypedArray::Decimal(array, scale) => Value::Decimal { unscaled: array.value(row), scale: *scale },
            TypedArray::Text(array) => Value::Text(array.value(row)),
            TypedArray::Bytes(array) => Value::Bytes(array.value(row)),
            TypedArray::Date(array) => Value::Date(NaiveDate::from_epoch_days(array.value(row))?),
            TypedArray::Time(array) => Value::TimeMicros(array.value(row)),
            TypedArray::Timestamp(ticks, unit) => {
                let moment = match unit {
                    TimeUnit::Second => DateTime::from_timestamp(ticks.value(row), 0)?,
                    TimeUnit::Millisecond => DateTime::from_timestamp_millis(ticks.value(row))?,
                    TimeUnit::Microsecond => DateTime::from_timestamp_micros(ticks.value(row))?,
                    TimeUnit::Nanosecond => DateTime::from_timestamp_nanos(ticks.value(row)).trunc_subsecs(6),
                };
                Value::Timestamp(moment.naive_utc())
            }
            TypedArray::Duration(array) => {
                let (days, micros) = (array.value(row) / DAY_MICROS, array.value(row) % DAY_MICROS);
                Value::Interval(Interval { months: 0, days: days.try_into().ok()?, micros })
            }
            TypedArray::Interval(array) => {
                let IntervalMonthDayNano { months, days, nanoseconds } = array.value(row);
                Value::Interval(Interval { months, days, micros: nanoseconds / 1_000 })
            }
            TypedArray::List(lists, item) => Value::List(Box::new(Cells::new(&lists.value(row), *item).ok()?)),
        })
    }
}

fn typed(column: &ArrayRef, pg_type: Type) -> Result<TypedArray, ArrowError> {
    use DataType::*;
    let to = |wanted: DataType| cast(column, &wanted);
    let mismatch = || ArrowError::CastError(format!("it is of type {}", column.data_type()));
    if pg_type.is_array {
        let (List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _)) =
            column.data_type()
        else {
            return Err(mismatch());
        };
        let lists = to(List(Arc::new(Field::new_list_field(item.data_type().clone(), true))))?;
        return Ok(TypedArray::List(lists.as_list().clone(), pg_type.item()));
    }
    Ok(match (pg_type.entry.scalar, column.data_type()) {
        (Scalar::Bool, _) => TypedArray::Bool(to(Boolean)?.as_boolean().clone()),
        (Scalar::Int2 | Scalar::Int4 | Scalar::Int8, _) => TypedArray::Integer(to(Int64)?.as_primitive().clone()),
        (Scalar::Float4 | Scalar::Float8, _) => TypedArray::Float(to(Float64)?.as_primitive().clone()),
        (Scalar::Bytea, _) => TypedArray::Bytes(to(Binary)?.as_binary().clone()),
        (Scalar::Date, _) => TypedArray::Date(to(Date32)?.as_primitive().clone()),
        (Scalar::Time, _) => TypedArray::Time(to(Time64(TimeUnit::Microsecond))?.as_primitive().clone()),
        (Scalar::Timestamp | Scalar::Timestamptz, Timestamp(unit, _)) => {
            TypedArray::Timestamp(to(Int64)?.as_primitive().clone(), *unit)
        }
        (Scalar::Timestamp | Scalar::Timestamptz, _) => return Err(mismatch()),
        (Scalar::Interval, Duration(_)) => {
            TypedArray::Duration(to(Duration(TimeUnit::Microsecond))?.as_primitive().clone())
        }
        (Scalar::Interval, _) => TypedArray::Interval(to(Interval(IntervalUnit::MonthDayNano))?.as_primitive().clone()),
        (Scalar::Json, _) => TypedArray::Text(json::values(column)?.iter().map(|it| Some(it.to_string())).collect()),
        (Scalar::Numeric, &Decimal128(_, scale @ 0..)) => {
            TypedArray::Decimal(column.as_primitive().clone(), scale as u8)
        }
        // A float that is cast to `numeric` has 38 places, which is more than some drivers accept.
        (Scalar::Numeric, Decimal256(76, 21..)) => {
            let padded = to(Utf8)?;
            let digits = padded.as_string::<i32>().iter();
            TypedArray::Text(digits.map(|digits| Some(digits?.trim_end_matches('0').trim_end_matches('.'))).collect())
        }
        // Maps and unions.
        (_, other) if other.is_nested() => {
            TypedArray::Text(json::values(column)?.iter().map(|it| it.as_str()).collect())
        }
        (Scalar::Text | Scalar::Uuid | Scalar::Numeric, _) => TypedArray::Text(to(Utf8View)?.as_string_view().clone()),
    })
}

/// A cast that fails, rather than make a NULL of what does not fit.
fn cast(column: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(column, to, &CastOptions { safe: false, ..CastOptions::default() })
}
