//! Rows as the JSON that clients see. The API calls this, as the last step before it sends them.
//!
//! Invariant: no value loses a digit. Decimals are strings, as are the floats that JSON has no number for.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Float64Type, Int64Type, Schema, TimeUnit, UInt64Type};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use firstlight_model::Failure;
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::ArrowRows;
use crate::error::Result;

/// Values are many times larger than their text, so only this many rows of them exist at a time.
pub const ROWS_AT_A_TIME: usize = 1024;

/// An array with an object for each row.
pub fn rows(rows: &ArrowRows) -> Result<Box<RawValue>> {
    let batch = rows.decode()?;
    let mut objects = Objects::new(batch.schema_ref());
    for start in (0..batch.num_rows()).step_by(ROWS_AT_A_TIME) {
        let slice = batch.slice(start, ROWS_AT_A_TIME.min(batch.num_rows() - start));
        let cells = slice.columns().iter().map(values).collect::<Result<Vec<_>, _>>().map_err(unwritable)?;
        for row in 0..slice.num_rows() {
            objects.push(cells.iter().map(|column| Some(&column[row])))?;
        }
    }
    objects.finish()
}

/// An array with an object for each row, which has `[low, high]` for each cell with an interval.
pub fn intervals(intervals: &ArrowRows) -> Result<Box<RawValue>> {
    let batch = intervals.decode()?;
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

/// Fails if [`values`] would, which it does only for a date or a time that is beyond the calendar.
pub(crate) fn check_writable(column: &ArrayRef) -> Result<(), ArrowError> {
    let integer = match column.data_type() {
        DataType::Date32 | DataType::Time32(_) => DataType::Int32,
        DataType::Date64 | DataType::Time64(_) | DataType::Timestamp(..) => DataType::Int64,
        // The cheap test below would also see items that a null or a slice hides, so all are written if it fails.
        _ => {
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
            let members = column.as_struct().columns().iter().map(values).collect::<Result<Vec<_>, _>>()?;
            let object = |row: usize| {
                fields.iter().zip(&members).map(|(field, member)| (field.name(), member[row].clone())).collect()
            };
            (0..column.len()).map(|row| if column.is_valid(row) { object(row) } else { Value::Null }).collect()
        }
        _ => {
            let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ")).with_null("NULL");
            let formatter = ArrayFormatter::try_new(column, &options)?;
            let text = |row| Ok(column.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose()?.into());
            (0..column.len()).map(text).collect::<Result<_, ArrowError>>()?
        }
    })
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
