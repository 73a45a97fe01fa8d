//! Rows as the JSON that clients see. The API calls this, as the last step before it sends them.
//!
//! Invariant: no value loses a digit. Decimals are strings, as are the floats that JSON has no number for.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, DurationMicrosecondType, Float64Type, Int64Type, TimeUnit, UInt64Type};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use firstlight_model::Failure;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::ArrowRows;
use crate::Result;

/// Values are many times larger than their text, so only this many rows of them exist at a time.
const ROWS_AT_A_TIME: usize = 1024;

/// An array with an object for each row.
pub fn rows(rows: &ArrowRows) -> Result<Box<RawValue>> {
    let batch = rows.decode()?;
    let labels: Vec<String> = batch.schema().fields().iter().map(|field| format!("{}:", json!(field.name()))).collect();
    let mut text = String::from("[");
    for start in (0..batch.num_rows()).step_by(ROWS_AT_A_TIME) {
        let slice = batch.slice(start, ROWS_AT_A_TIME.min(batch.num_rows() - start));
        let cells = slice.columns().iter().map(values).collect::<Result<Vec<_>, _>>().map_err(unwritable)?;
        for row in 0..slice.num_rows() {
            text.push_str(if start + row == 0 { "{" } else { ",{" });
            for (place, (label, column)) in labels.iter().zip(&cells).enumerate() {
                write!(text, "{}{label}{}", if place == 0 { "" } else { "," }, column[row]).map_err(unwritable)?;
            }
            text.push('}');
        }
    }
    text.push(']');
    RawValue::from_string(text).map_err(unwritable)
}

/// An array with an object for each row, which has `[low, high]` for each cell with an interval.
pub fn intervals(intervals: &ArrowRows) -> Result<Box<RawValue>> {
    let batch = intervals.decode()?;
    let mut rows = vec![Map::new(); batch.num_rows()];
    for (field, column) in batch.schema().fields().iter().zip(batch.columns()) {
        let ends = column.as_fixed_size_list_opt().and_then(|pairs| pairs.values().as_primitive_opt::<Float64Type>());
        let ends = ends.ok_or_else(|| unwritable("its intervals are not pairs of floats"))?;
        for (row, pair) in ends.values().chunks(2).enumerate().filter(|(row, _)| column.is_valid(*row)) {
            rows[row].insert(field.name().clone(), json!(pair));
        }
    }
    serde_json::value::to_raw_value(&rows).map_err(unwritable)
}

/// Fails if [`values`] would, which it does only for a date or a time that is beyond the calendar.
pub(super) fn check_writable(column: &ArrayRef) -> Result<(), ArrowError> {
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
        DataType::Duration(_) => {
            let lengths = cast(column, &DataType::Duration(TimeUnit::Microsecond))?;
            lengths
                .as_primitive::<DurationMicrosecondType>()
                .iter()
                .map(|length| length.map(length_of_time).into())
                .collect()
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
            let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"));
            let formatter = ArrayFormatter::try_new(column, &options)?;
            let text = |row| Ok(column.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose()?.into());
            (0..column.len()).map(text).collect::<Result<_, ArrowError>>()?
        }
    })
}

fn float_value(value: f64) -> Value {
    match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if value.is_nan() => "NaN".into(),
        _ => value.into(),
    }
}

/// As PostgreSQL and DuckDB write an interval: `2 days 03:04:05.6`.
fn length_of_time(micros: i64) -> String {
    const DAY: u64 = 86_400_000_000;
    let sign = if micros < 0 { "-" } else { "" };
    let (days, rest) = (micros.unsigned_abs() / DAY, micros.unsigned_abs() % DAY);
    let seconds = rest / 1_000_000;
    let fraction = format!(".{:06}", rest % 1_000_000);
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    let clock = format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    let whole_days = format!("{sign}{days} day{}", if days == 1 { "" } else { "s" });
    match (days, rest) {
        (0, _) => clock,
        (_, 0) => whole_days,
        _ => format!("{whole_days} {clock}"),
    }
}
