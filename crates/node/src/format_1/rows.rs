//! Turns the rows of format 1's events, which were stored as JSON and without their types, into Arrow.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, ListArray, RecordBatch, StringArray, StructArray, new_null_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::error::ArrowError;
use firstlight_compute::ArrowRows;
use firstlight_model::Failure;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

/// The text of each row.
pub(super) type JsonRows = Vec<Box<RawValue>>;

/// Fails if a row has other columns than `schema`, or a value that its column cannot hold.
pub(super) fn values(rows: &[Box<RawValue>], schema: &SchemaRef) -> Result<ArrowRows, Failure> {
    let rows = rows.iter().map(|row| parse(row)).collect::<Result<Vec<_>, _>>()?;
    if let Some(name) = rows.iter().flat_map(Map::keys).find(|name| schema.column_with_name(name).is_none()) {
        return Err(unconvertible(format!("the query no longer has a column {name}")));
    }
    let columns = schema.fields().iter().map(|field| {
        array(&Vec::from_iter(rows.iter().map(|row| row.get(field.name()).unwrap_or(&Value::Null))), field.data_type())
    });
    let columns = columns.collect::<Result<Vec<_>, _>>().map_err(unconvertible)?;
    if columns.is_empty() {
        return Ok(ArrowRows::default());
    }
    ArrowRows::encode(&RecordBatch::try_new(schema.clone(), columns).map_err(unconvertible)?)
}

/// The same for the intervals of an estimate whose values have this `schema`.
pub(super) fn intervals(rows: &[Box<RawValue>], schema: &Schema) -> Result<ArrowRows, Failure> {
    let pair = DataType::new_fixed_size_list(DataType::Float64, 2, true);
    let fields = schema.fields().iter().map(|field| Field::new(field.name(), pair.clone(), true));
    values(rows, &Arc::new(Schema::new(Vec::from_iter(fields))))
}

/// The columns of rows whose query can no longer say what they were. Whatever is not a number or a Boolean is text.
#[derive(Default)]
pub(super) struct InferredColumns(Vec<Field>);

impl InferredColumns {
    pub(super) fn observe(&mut self, rows: &[Box<RawValue>]) -> Result<(), Failure> {
        for row in rows {
            for (name, value) in parse(row)? {
                let own = match value {
                    Value::Null => DataType::Null,
                    Value::Bool(_) => DataType::Boolean,
                    Value::Number(number) if number.is_i64() => DataType::Int64,
                    Value::Number(number) if number.is_f64() => DataType::Float64,
                    _ => DataType::Utf8,
                };
                match self.0.iter_mut().find(|field| *field.name() == name) {
                    None => self.0.push(Field::new(name, own, true)),
                    Some(field) if field.data_type().is_null() => field.set_data_type(own),
                    Some(field) if !own.is_null() && *field.data_type() != own => field.set_data_type(DataType::Utf8),
                    Some(_) => {}
                }
            }
        }
        Ok(())
    }

    pub(super) fn schema(self) -> SchemaRef {
        Arc::new(Schema::new(self.0))
    }
}

fn parse(row: &RawValue) -> Result<Map<String, Value>, Failure> {
    serde_json::from_str(row.get()).map_err(unconvertible)
}

fn array(values: &[&Value], data_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let nulls = || Some(NullBuffer::from_iter(values.iter().map(|value| !value.is_null())));
    let unfit = || ArrowError::CastError(format!("a value is no {data_type}"));
    let all_are = |is_kind: fn(&Value) -> bool| values.iter().all(|value| value.is_null() || is_kind(value));
    let uncast: ArrayRef = match data_type {
        _ if all_are(|_| false) => return Ok(new_null_array(data_type, values.len())),
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)
            if all_are(Value::is_array) =>
        {
            let lists = values.iter().map(|value| value.as_array().map_or(&[][..], Vec::as_slice));
            let items = array(&Vec::from_iter(lists.clone().flatten()), item.data_type())?;
            Arc::new(ListArray::try_new(
                item.clone(),
                OffsetBuffer::from_lengths(lists.map(<[_]>::len)),
                items,
                nulls(),
            )?)
        }
        DataType::Struct(fields) if all_are(Value::is_object) => {
            let members = fields
                .iter()
                .map(|it| array(&Vec::from_iter(values.iter().map(|value| &value[it.name()])), it.data_type()));
            Arc::new(StructArray::try_new(fields.clone(), members.collect::<Result<_, _>>()?, nulls())?)
        }
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView | DataType::FixedSizeBinary(_) => {
            let blobs =
                values.iter().map(|value| value.as_str().map(|hex| from_hex(hex).ok_or_else(unfit)).transpose());
            Arc::new(blobs.collect::<Result<BinaryArray, _>>()?)
        }
        _ if data_type.is_nested() || data_type.is_null() => return Err(unfit()),
        _ => Arc::new(StringArray::from_iter(values.iter().map(|value| match value {
            Value::Null => None,
            Value::String(text) => Some(text.clone()),
            other => Some(other.to_string()),
        }))),
    };
    cast_with_options(&uncast, data_type, &CastOptions { safe: false, ..CastOptions::default() })
}

fn from_hex(text: &str) -> Option<Vec<u8>> {
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok()).collect()
}

pub(super) fn unconvertible(why: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("cannot convert the rows that format 1 stored: {why}"))
}
