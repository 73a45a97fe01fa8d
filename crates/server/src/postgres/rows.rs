//! Converts an answer's Arrow columns into the values of PostgreSQL's rows.
//!
//! Invariant: no digit is lost, except below the microsecond, which is PostgreSQL's resolution.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, DurationMicrosecondType, Field, Float64Type, Int64Type, IntervalMonthDayNanoType,
    IntervalUnit, Time64MicrosecondType, TimeUnit,
};
use arrow::error::ArrowError;
use chrono::{DateTime, NaiveDate, SubsecRound};
use firstlight_compute::answer::json;
use firstlight_storage::tables::sql_type_name;

use super::error::{Error, Result, code};
use super::types::{Scalar, Type};
use super::values::{Interval, Value};

const DAY_MICROS: i64 = 86_400_000_000;

/// The rows of one batch that have yet to be sent.
#[derive(Default)]
pub(crate) struct PendingRows {
    unconverted: Option<RecordBatch>,
    converted: std::vec::IntoIter<Vec<Value>>,
    /// The memory that each of those held when it was new.
    unconverted_bytes: usize,
    converted_bytes: usize,
}

impl From<RecordBatch> for PendingRows {
    fn from(batch: RecordBatch) -> PendingRows {
        PendingRows { unconverted_bytes: bytes_of_batch(&batch), unconverted: Some(batch), ..PendingRows::default() }
    }
}

impl From<Vec<Vec<Value>>> for PendingRows {
    fn from(rows: Vec<Vec<Value>>) -> PendingRows {
        PendingRows { converted_bytes: bytes_of_rows(&rows), converted: rows.into_iter(), ..PendingRows::default() }
    }
}

impl PendingRows {
    /// The next row's values, each of the [`Type`] that stands for its column's.
    pub(crate) fn next_row(&mut self) -> Result<Option<Vec<Value>>> {
        if self.converted.len() == 0
            && let Some(batch) = self.unconverted.take()
        {
            // A [`Value`] is many times larger than its Arrow form, so only a slice is converted at a time.
            let Some(slice) = json::slices(batch.clone()).next().transpose()? else { return Ok(None) };
            let count = slice.num_rows();
            let rows = rows_of(&slice)?;
            (self.converted_bytes, self.converted) = (bytes_of_rows(&rows), rows.into_iter());
            self.unconverted = (count < batch.num_rows()).then(|| batch.slice(count, batch.num_rows() - count));
        }
        let row = self.converted.next();
        if self.count() == 0 {
            *self = PendingRows::default();
        }
        Ok(row)
    }

    /// How many rows are left.
    pub(crate) fn count(&self) -> usize {
        self.converted.len() + self.unconverted.as_ref().map_or(0, RecordBatch::num_rows)
    }

    /// About how much memory they hold.
    pub(crate) fn bytes(&self) -> usize {
        self.converted_bytes + if self.unconverted.is_some() { self.unconverted_bytes } else { 0 }
    }
}

/// Counts each allocation once, since the columns of a decoded batch may all be slices of one.
fn bytes_of_batch(batch: &RecordBatch) -> usize {
    let (mut arrays, mut allocations) = (Vec::from_iter(batch.columns().iter().map(Array::to_data)), HashMap::new());
    while let Some(array) = arrays.pop() {
        for buffer in array.buffers().iter().chain(array.nulls().map(|nulls| nulls.buffer())) {
            let bytes: &mut usize = allocations.entry(buffer.data_ptr()).or_default();
            *bytes = buffer.capacity().max(buffer.ptr_offset() + buffer.len()).max(*bytes);
        }
        arrays.extend_from_slice(array.child_data());
    }
    allocations.values().sum()
}

fn bytes_of_rows(rows: &[Vec<Value>]) -> usize {
    size_of_val(rows) + rows.iter().map(|row| bytes_of_values(row)).sum::<usize>()
}

fn bytes_of_values(values: &[Value]) -> usize {
    let on_heap = |value: &Value| match value {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        Value::List(items) => bytes_of_values(items),
        _ => 0,
    };
    size_of_val(values) + values.iter().map(on_heap).sum::<usize>()
}

fn rows_of(batch: &RecordBatch) -> Result<Vec<Vec<Value>>> {
    let mut rows: Vec<Vec<Value>> = (0..batch.num_rows()).map(|_| Vec::with_capacity(batch.num_columns())).collect();
    for (field, column) in batch.schema().fields().iter().zip(batch.columns()) {
        let pg_type = Type::of(&sql_type_name(column.data_type()));
        let values = values_of(column, pg_type).map_err(|error| {
            let message = format!("cannot send {} as {}: {error}; cast it", field.name(), pg_type.long_name());
            Error::new(code::DATA_EXCEPTION, message)
        })?;
        rows.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
    }
    Ok(rows)
}

fn values_of(column: &ArrayRef, pg_type: Type) -> Result<Vec<Value>, ArrowError> {
    if let Some(dictionary) = column.as_any_dictionary_opt() {
        return values_of(&cast(column, dictionary.values().data_type())?, pg_type);
    }
    if pg_type.is_array {
        return lists(column, pg_type.item());
    }
    match pg_type.entry.scalar {
        Scalar::Bool => each(cast(column, &DataType::Boolean)?.as_boolean(), |value| Some(Value::Bool(value))),
        Scalar::Int2 | Scalar::Int4 | Scalar::Int8 => {
            each(cast(column, &DataType::Int64)?.as_primitive::<Int64Type>(), |value| Some(Value::Integer(value)))
        }
        Scalar::Float4 | Scalar::Float8 => {
            each(cast(column, &DataType::Float64)?.as_primitive::<Float64Type>(), |value| Some(Value::Float(value)))
        }
        Scalar::Bytea => {
            each(cast(column, &DataType::Binary)?.as_binary::<i32>(), |bytes| Some(Value::Bytes(bytes.into())))
        }
        Scalar::Date => each(cast(column, &DataType::Date32)?.as_primitive::<Date32Type>(), |days| {
            NaiveDate::from_epoch_days(days).map(Value::Date)
        }),
        Scalar::Time => {
            let times = cast(column, &DataType::Time64(TimeUnit::Microsecond))?;
            each(times.as_primitive::<Time64MicrosecondType>(), |micros| Some(Value::TimeMicros(micros)))
        }
        Scalar::Timestamp | Scalar::Timestamptz => timestamps(column),
        Scalar::Interval => intervals(column),
        Scalar::Json => {
            let texts = json::values(column)?.into_iter().map(|json| (!json.is_null()).then(|| json.to_string()));
            each(texts, |text| Some(Value::Text(text)))
        }
        Scalar::Numeric if matches!(column.data_type(), DataType::Decimal256(76, 21..)) => without_padding(column),
        Scalar::Text | Scalar::Uuid | Scalar::Numeric => texts(column),
    }
}

/// The digits of very fine decimals, without trailing zeros. A float that is cast to `numeric` has 38 places, which is
/// more than some drivers accept.
fn without_padding(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    each(cast(column, &DataType::Utf8)?.as_string::<i32>(), |digits| {
        Some(Value::Text(digits.trim_end_matches('0').trim_end_matches('.').to_owned()))
    })
}

fn lists(column: &ArrayRef, item: Type) -> Result<Vec<Value>, ArrowError> {
    use DataType::*;
    let (List(field) | LargeList(field) | ListView(field) | LargeListView(field) | FixedSizeList(field, _)) =
        column.data_type()
    else {
        return Err(ArrowError::CastError(format!("{} is not a list", column.data_type())));
    };
    let lists = cast(column, &List(Arc::new(Field::new_list_field(field.data_type().clone(), true))))?;
    let list =
        |items: Option<ArrayRef>| items.map_or(Ok(Value::Null), |items| values_of(&items, item).map(Value::List));
    lists.as_list::<i32>().iter().map(list).collect()
}

/// Converts a column of timestamps. Arrow stores them in UTC, whatever zone their type names.
fn timestamps(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    let moment = |ticks| match column.data_type() {
        DataType::Timestamp(TimeUnit::Second, _) => DateTime::from_timestamp(ticks, 0),
        DataType::Timestamp(TimeUnit::Millisecond, _) => DateTime::from_timestamp_millis(ticks),
        DataType::Timestamp(TimeUnit::Microsecond, _) => DateTime::from_timestamp_micros(ticks),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(DateTime::from_timestamp_nanos(ticks).trunc_subsecs(6)),
        _ => None,
    };
    let ticks = cast(column, &DataType::Int64)?;
    each(ticks.as_primitive::<Int64Type>(), |ticks| Some(Value::Timestamp(moment(ticks)?.naive_utc())))
}

fn intervals(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    if let DataType::Duration(_) = column.data_type() {
        let lengths = cast(column, &DataType::Duration(TimeUnit::Microsecond))?;
        return each(lengths.as_primitive::<DurationMicrosecondType>(), |micros| {
            let days = (micros / DAY_MICROS).try_into().ok()?;
            Some(Value::Interval(Interval { months: 0, days, micros: micros % DAY_MICROS }))
        });
    }
    let intervals = cast(column, &DataType::Interval(IntervalUnit::MonthDayNano))?;
    each(intervals.as_primitive::<IntervalMonthDayNanoType>(), |it| {
        Some(Value::Interval(Interval { months: it.months, days: it.days, micros: it.nanoseconds / 1_000 }))
    })
}

/// Converts the columns that are sent as text: strings, numerics, and types such as maps.
fn texts(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    let texts = if column.data_type().is_nested() {
        Arc::new(json::values(column)?.iter().map(|json| json.as_str()).collect::<StringArray>())
    } else {
        cast(column, &DataType::Utf8)?
    };
    each(texts.as_string::<i32>(), |text| Some(text.into()))
}

/// Converts the values that are not null. `convert` gives `None` for one that is out of range.
fn each<T>(
    values: impl IntoIterator<Item = Option<T>>,
    convert: impl Fn(T) -> Option<Value>,
) -> Result<Vec<Value>, ArrowError> {
    let converted: Option<_> = values.into_iter().map(|value| value.map_or(Some(Value::Null), &convert)).collect();
    converted.ok_or_else(|| ArrowError::CastError("a value is out of range".to_owned()))
}

/// Arrow's cast, except that a value that does not fit is an error rather than a null.
fn cast(column: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(column, to, &CastOptions { safe: false, ..CastOptions::default() })
}
