//! Rows as the JSON that clients see.
//!
//! Invariant: no value loses a digit. Decimals are strings, as are the floats that JSON has no number for.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, DurationMicrosecondType, Float64Type, Int64Type, TimeUnit, UInt64Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use firstlight_model::api::Column;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::error::{Error, Result};
use super::operators::{Rows, reserve};

/// Values are many times larger than their text, so only this many rows of them exist at a time.
const ROWS_AT_A_TIME: usize = 1024;

/// About how many times larger a value is while it is written, as a [`Value`] and then as text.
const JSON_GROWTH: usize = 10;

/// An array with an object for each row.
pub(super) fn rows(columns: &[Column], rows: &Rows) -> Result<Box<RawValue>> {
    use std::fmt::Write;
    let labels: Vec<String> = columns.iter().map(|column| format!("{}:", json!(column.name))).collect();
    let mut text = String::from("[");
    for start in (0..rows.count).step_by(ROWS_AT_A_TIME) {
        let slice = rows.slice(start, ROWS_AT_A_TIME).decoded()?;
        reserve(slice.copied_bytes() * JSON_GROWTH)?;
        let cells = slice.columns.iter().map(values).collect::<Result<Vec<_>>>()?;
        for row in 0..slice.count {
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

/// An array with an object for each of `count` rows, which has `[low, high]` for each cell with an interval.
pub(super) fn intervals(bounds: &[(&str, [&Float64Array; 2])], count: usize) -> Result<Box<RawValue>> {
    let of_row = |row| {
        let known = bounds.iter().filter(|(_, [low, high])| low.is_valid(row) && high.is_valid(row));
        known.map(|(name, [low, high])| ((*name).to_owned(), json!([low.value(row), high.value(row)]))).collect()
    };
    serde_json::value::to_raw_value(&(0..count).map(of_row).collect::<Vec<Map<_, _>>>()).map_err(unwritable)
}

fn unwritable(error: impl std::fmt::Display) -> Error {
    Error::refusal(format!("could not write the answer as JSON: {error}"))
}

fn values(column: &ArrayRef) -> Result<Vec<Value>> {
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
            column.as_list::<i32>().iter().map(list).collect::<Result<_>>()?
        }
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            values(&cast(column, &DataType::List(Arc::clone(item)))?)?
        }
        DataType::Struct(fields) => {
            let members = column.as_struct().columns().iter().map(values).collect::<Result<Vec<_>>>()?;
            let object = |row: usize| {
                fields.iter().zip(&members).map(|(field, member)| (field.name(), member[row].clone())).collect()
            };
            (0..column.len()).map(|row| if column.is_valid(row) { object(row) } else { Value::Null }).collect()
        }
        _ => {
            let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"));
            let formatter = ArrayFormatter::try_new(column, &options)?;
            let text = |row| Ok(column.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose()?.into());
            (0..column.len()).map(text).collect::<Result<_>>()?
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
