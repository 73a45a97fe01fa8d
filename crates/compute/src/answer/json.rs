//! Rows as the JSON that clients see. The API calls this, as the last step before it sends them.
//!
//! Invariant: no value loses a digit. Decimals are strings, as are the floats that JSON has no number for.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, OffsetSizeTrait, RecordBatch};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{
    DataType, FieldRef, Fields, Float64Type, Int64Type, Schema, TimeUnit, TimestampMicrosecondType, UInt64Type,
};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::{DateTime, SecondsFormat};
use firstlight_model::Failure;
use firstlight_model::api::{RowsKind, TimeShape};
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::ArrowRows;
use super::quoting::QuotedStrings;
use crate::error::Result;

/// Values are many times larger than their text, so only this many rows of them exist at a time.
pub const ROWS_AT_A_TIME: usize = 1024;

/// The [`working_bytes`] of a slice, unless it has only one row.
const SLICE_BYTES: usize = 1 << 20;

/// The [`working_bytes`] of the largest row that is sent to a client. A row is written in one piece.
const ROW_BYTES_MAX: usize = 256 << 20;

/// An array with an object for each row.
pub fn rows(rows: &ArrowRows) -> Result<Box<RawValue>> {
    array(&rows.decode()?, RowsKind::Values)
}

/// An array with an object for each row, which has `[low, high]` for each cell with an interval.
pub fn intervals(intervals: &ArrowRows) -> Result<Box<RawValue>> {
    array(&intervals.decode()?, RowsKind::Intervals)
}

/// As [`rows`] or [`intervals`], for rows that are decoded.
pub fn array(batch: &RecordBatch, kind: RowsKind) -> Result<Box<RawValue>> {
    if kind == RowsKind::Intervals {
        return array_of_intervals(batch);
    }
    let mut objects = Objects::new(batch.schema_ref());
    for slice in slices(batch.clone()) {
        let slice = slice?;
        let cells = slice.columns().iter().map(values).collect::<Result<Vec<_>, _>>().map_err(unwritable)?;
        for row in 0..slice.num_rows() {
            objects.push(cells.iter().map(|column| Some(&column[row])))?;
        }
    }
    objects.finish()
}

/// Cuts a batch into slices that each take little memory to write. It fails at a row that would take too much.
pub fn slices(mut rest: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> + Send {
    std::iter::from_fn(move || {
        let mut slice = (rest.num_rows() > 0).then(|| rest.slice(0, rest.num_rows().min(ROWS_AT_A_TIME)))?;
        while slice.num_rows() > 1 && working_bytes(&slice) > SLICE_BYTES {
            slice = slice.slice(0, slice.num_rows() / 2);
        }
        rest = rest.slice(slice.num_rows(), rest.num_rows() - slice.num_rows());
        if slice.num_rows() > 1 || working_bytes(&slice) <= ROW_BYTES_MAX {
            return Some(Ok(slice));
        }
        Some(Err(Failure::Permanent(
            "a row of the answer is too large to send; select less of it, or write it to a file with --output"
                .to_owned(),
        )))
    })
}

/// Fails if [`slices`] would.
pub fn check_rows(batch: &RecordBatch) -> Result<()> {
    if working_bytes(batch) <= ROW_BYTES_MAX {
        return Ok(());
    }
    slices(batch.clone()).try_for_each(|slice| slice.map(drop))
}

/// Roughly the memory that writing these rows takes. It may be any multiple of their size as Arrow, since each row and
/// each struct repeats its names, and a null or a Boolean takes a bit at most.
pub fn working_bytes(batch: &RecordBatch) -> usize {
    let rows = 0..batch.num_rows();
    let column_bytes = |(field, column): (&FieldRef, &ArrayRef)| {
        rows.len().saturating_mul(field.name().len()).saturating_add(value_bytes(column, rows.clone()))
    };
    batch.schema_ref().fields().iter().zip(batch.columns()).map(column_bytes).fold(rows.len(), usize::saturating_add)
}

fn value_bytes(column: &dyn Array, rows: Range<usize>) -> usize {
    /// A text exists as a [`Value`], in a buffer that grows by doubling, and in the reply.
    const COPIES: usize = 4;
    const OBJECT_BYTES: usize = 256;
    fn span<O: OffsetSizeTrait>(offsets: &[O], rows: &Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let viewed = |views: &[u128]| views[rows.clone()].iter().map(|&view| view as u32 as usize).sum::<usize>();
    let inner_bytes = match column.data_type() {
        DataType::Utf8 => COPIES * span(column.as_string::<i32>().offsets(), &rows).len(),
        DataType::LargeUtf8 => COPIES * span(column.as_string::<i64>().offsets(), &rows).len(),
        DataType::Utf8View => COPIES * viewed(column.as_string_view().views()),
        DataType::Binary => 2 * COPIES * span(column.as_binary::<i32>().offsets(), &rows).len(),
        DataType::LargeBinary => 2 * COPIES * span(column.as_binary::<i64>().offsets(), &rows).len(),
        DataType::BinaryView => 2 * COPIES * viewed(column.as_binary_view().views()),
        DataType::List(_) => {
            value_bytes(column.as_list::<i32>().values(), span(column.as_list::<i32>().offsets(), &rows))
        }
        DataType::LargeList(_) => {
            value_bytes(column.as_list::<i64>().values(), span(column.as_list::<i64>().offsets(), &rows))
        }
        DataType::Map(..) => value_bytes(column.as_map().entries(), span(column.as_map().offsets(), &rows)),
        &DataType::FixedSizeList(_, length) => {
            value_bytes(column.as_fixed_size_list().values(), rows.start * length as usize..rows.end * length as usize)
        }
        DataType::Struct(fields) => {
            let name_bytes: usize = fields.iter().map(|field| COPIES * field.name().len()).sum();
            let members = column.as_struct().columns().iter().map(|member| value_bytes(member, rows.clone()));
            members.fold(rows.len().saturating_mul(OBJECT_BYTES + name_bytes), usize::saturating_add)
        }
        _ => 0,
    };
    rows.len().saturating_mul(size_of::<Value>()).saturating_add(inner_bytes)
}

fn array_of_intervals(batch: &RecordBatch) -> Result<Box<RawValue>> {
    let columns = batch.columns().iter().map(|column| {
        let pairs = column.as_fixed_size_list_opt().filter(|pairs| pairs.value_length() == 2)?;
        Some((pairs, pairs.values().as_primitive_opt::<Float64Type>()?.values()))
    });
    let columns: Vec<_> = columns.collect::<Option<_>>().ok_or_else(|| unwritable("an interval is not two floats"))?;
    let mut objects = Objects::new(batch.schema_ref());
    for row in 0..batch.num_rows() {
        objects.push(columns.iter().map(|(pairs, ends)| pairs.is_valid(row).then(|| &ends[2 * row..][..2])))?;
    }
    objects.finish()
}

/// Writes an array of objects that are keyed by the columns' names.
struct Objects {
    labels: Vec<String>,
    text: Vec<u8>,
}

impl Objects {
    fn new(schema: &Schema) -> Objects {
        let labels = schema.fields().iter().map(|field| format!("{}:", json!(field.name())));
        Objects { labels: labels.collect(), text: vec![b'['] }
    }

    /// Adds an object, given each column's value, or `None` to leave that column out.
    fn push(&mut self, cells: impl Iterator<Item = Option<impl Serialize>>) -> Result<()> {
        self.text.extend(if self.text.len() == 1 { "{" } else { ",{" }.as_bytes());
        let members = self.labels.iter().zip(cells).filter_map(|(label, cell)| Some((label, cell?)));
        for (place, (label, cell)) in members.enumerate() {
            if place > 0 {
                self.text.push(b',');
            }
            self.text.extend(label.as_bytes());
            serde_json::to_writer(&mut self.text, &cell).map_err(unwritable)?;
        }
        self.text.push(b'}');
        Ok(())
    }

    fn finish(mut self) -> Result<Box<RawValue>> {
        self.text.push(b']');
        RawValue::from_string(String::from_utf8(self.text).map_err(unwritable)?).map_err(unwritable)
    }
}

/// Fails if [`values`] would, which it does only for a date or a time that is beyond the calendar, or for a struct
/// that repeats a name.
pub(crate) fn check_writable(column: &ArrayRef) -> Result<(), ArrowError> {
    let integer = match column.data_type() {
        DataType::Date32 | DataType::Time32(_) => DataType::Int32,
        DataType::Date64 | DataType::Time64(_) | DataType::Timestamp(..) => DataType::Int64,
        // The cheap test below would also see items that a null or a slice hides, so all are written if it fails.
        other => {
            if let DataType::Struct(fields) = other {
                check_distinct_names(fields)?;
            }
            let data = column.to_data();
            let mut children = data.child_data().iter().cloned().map(arrow::array::make_array);
            return children.try_for_each(|child| check_writable(&child)).or_else(|_| values(column).map(drop));
        }
    };
    // If the least and the greatest can be written, so can all.
    let numbers = cast(&cast(column, &integer)?, &DataType::Int64)?;
    let numbers = numbers.as_primitive::<Int64Type>();
    let extremes = cast(&Int64Array::from(vec![min(numbers), max(numbers)]), &integer)?;
    values(&cast(&extremes, column.data_type())?).map(drop)
}

/// An object would keep only the last of the fields that have one name.
fn check_distinct_names(fields: &Fields) -> Result<(), ArrowError> {
    let mut names = HashSet::new();
    match fields.iter().find(|field| !names.insert(field.name())) {
        Some(field) => Err(ArrowError::JsonError(format!("a struct has two fields called {}", field.name()))),
        None => Ok(()),
    }
}

fn unwritable(error: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("could not write the answer as JSON: {error}"))
}

/// Each of a column's values.
pub fn values(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    Ok(match column.data_type() {
        DataType::Null => vec![Value::Null; column.len()],
        DataType::Boolean => column.as_boolean().iter().map(Value::from).collect(),
        DataType::UInt64 => column.as_primitive::<UInt64Type>().iter().map(Value::from).collect(),
        integer if integer.is_integer() => {
            cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().iter().map(Value::from).collect()
        }
        float if float.is_floating() => {
            let floats = cast(column, &DataType::Float64)?;
            floats.as_primitive::<Float64Type>().iter().map(|value| value.map(float_value).into()).collect()
        }
        DataType::Timestamp(unit, Some(_)) => {
            // The stored numbers are in UTC whatever the zone.
            values(&cast(&cast(column, &DataType::Int64)?, &DataType::Timestamp(*unit, None))?)?
        }
        // The usual timestamps and texts go without a formatter, which would parse its format again for each value.
        DataType::Timestamp(TimeUnit::Microsecond, None) => {
            let text = |micros| match DateTime::from_timestamp_micros(micros) {
                Some(time) => Ok(time.to_rfc3339_opts(SecondsFormat::AutoSi, true).into()),
                None => Err(ArrowError::CastError(format!("Failed to convert {micros} to datetime"))),
            };
            let times = column.as_primitive::<TimestampMicrosecondType>().iter();
            times.map(|micros| micros.map_or(Ok(Value::Null), text)).collect::<Result<_, _>>()?
        }
        DataType::Utf8 => column.as_string::<i32>().iter().map(Value::from).collect(),
        DataType::Utf8View => column.as_string_view().iter().map(Value::from).collect(),
        DataType::Date64 => values(&cast(column, &DataType::Date32)?)?,
        DataType::Duration(unit) => {
            let nanos_per_unit = match unit {
                TimeUnit::Second => 1_000_000_000,
                TimeUnit::Millisecond => 1_000_000,
                TimeUnit::Microsecond => 1_000,
                TimeUnit::Nanosecond => 1,
            };
            let text = |length: i64| length_of_time(i128::from(length) * nanos_per_unit);
            cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().iter().map(|it| it.map(text).into()).collect()
        }
        DataType::List(_) => {
            let list = |items: Option<ArrayRef>| Ok(items.as_ref().map(values).transpose()?.into());
            column.as_list::<i32>().iter().map(list).collect::<Result<_, ArrowError>>()?
        }
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            values(&cast(column, &DataType::List(Arc::clone(item)))?)?
        }
        DataType::Struct(fields) => {
            check_distinct_names(fields)?;
            let members = column.as_struct().columns().iter().map(values).collect::<Result<Vec<_>, _>>()?;
            let object = |row: usize| {
                fields.iter().zip(&members).map(|(field, member)| (field.name(), member[row].clone())).collect()
            };
            (0..column.len()).map(|row| if column.is_valid(row) { object(row) } else { Value::Null }).collect()
        }
        _ => {
            let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ")).with_null("NULL");
            let options = options.with_formatter_factory(column.data_type().is_nested().then_some(&QuotedStrings));
            let formatter = ArrayFormatter::try_new(column, &options)?;
            let text = |row| Ok(column.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose()?.into());
            (0..column.len()).map(text).collect::<Result<_, ArrowError>>()?
        }
    })
}

/// Where [`values`] puts the timestamps that have no zone, to which it gives a `Z` as to any other.
pub fn time_shape(data_type: &DataType) -> TimeShape {
    let of = |field: &FieldRef| time_shape(field.data_type());
    match data_type {
        DataType::Timestamp(_, None) => TimeShape::Local,
        DataType::Dictionary(_, values) => time_shape(values),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            TimeShape::List(of(item).into())
        }
        DataType::Struct(members) => TimeShape::Struct(members.iter().map(|it| (it.name().clone(), of(it))).collect()),
        DataType::Map(entry, _) if let DataType::Struct(pair) = entry.data_type() => {
            TimeShape::Map(pair.iter().map(of).collect())
        }
        _ => TimeShape::Other,
    }
}

pub(crate) fn float_value(value: f64) -> Value {
    match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if value.is_nan() => "NaN".into(),
        _ => value.into(),
    }
}

/// As PostgreSQL and DuckDB write an interval: `2 days 03:04:05.6`.
fn length_of_time(nanos: i128) -> String {
    const DAY: u128 = 86_400_000_000_000;
    let sign = if nanos < 0 { "-" } else { "" };
    let (days, rest) = (nanos.unsigned_abs() / DAY, nanos.unsigned_abs() % DAY);
    let seconds = rest / 1_000_000_000;
    let fraction = format!(".{:09}", rest % 1_000_000_000);
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    let clock = format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    let whole_days = format!("{sign}{days} day{}", if days == 1 { "" } else { "s" });
    match (days, rest) {
        (0, _) => clock,
        (_, 0) => whole_days,
        _ => format!("{whole_days} {clock}"),
    }
}
