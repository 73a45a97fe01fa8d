//! Converts Iceberg's schemas and partition values to ours.

use apache_avro::types::Value;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, TimeUnit};
use arrow::temporal_conversions::{date32_to_datetime, time64us_to_time};
use chrono::{DateTime, Utc};
use iceberg::spec::{MappedField, NestedFieldRef, PrimitiveType, Type};

use super::manifest_file::integer_of;
use crate::tables::logged::{LogColumn, LogType, PartitionValue};

/// `mapping` names these fields in the files that were imported without field ids.
pub(super) fn columns_of(fields: &[NestedFieldRef], mapping: &[&MappedField]) -> Result<Vec<LogColumn>, String> {
    fields.iter().map(|field| column_of(field, mapping)).collect()
}

fn column_of(field: &NestedFieldRef, mapping: &[&MappedField]) -> Result<LogColumn, String> {
    let unsupported = |what| Err(format!("the column {} has {what}, which is not supported", field.name));
    if field.initial_default.is_some() {
        return unsupported("an initial default".to_owned());
    }
    let mapped = mapping.iter().find(|mapped| mapped.field_id() == Some(field.id));
    let below = Vec::from_iter(mapped.iter().flat_map(|mapped| mapped.fields()).map(AsRef::as_ref));
    let inner = |field| column_of(field, &below).map(|column| column.log_type);
    let log_type = match &*field.field_type {
        Type::Primitive(primitive) => LogType::flat(type_of(primitive)),
        Type::Struct(members) => LogType::Struct(columns_of(members.fields(), &below)?),
        Type::List(list) => LogType::List(inner(&list.element_field)?.into()),
        Type::Map(map) => LogType::Map([inner(&map.key_field)?, inner(&map.value_field)?].into()),
        other => return unsupported(format!("the type {other}")),
    };
    let stored_names = mapped.map(|mapped| mapped.names().to_vec()).unwrap_or_default();
    Ok(LogColumn { name: field.name.clone(), id: Some(field.id), stored_names, log_type })
}

fn type_of(primitive: &PrimitiveType) -> DataType {
    match *primitive {
        PrimitiveType::Boolean => DataType::Boolean,
        PrimitiveType::Int => DataType::Int32,
        PrimitiveType::Long => DataType::Int64,
        PrimitiveType::Float => DataType::Float32,
        PrimitiveType::Double => DataType::Float64,
        PrimitiveType::Decimal { precision, scale } => DataType::Decimal128(precision as u8, scale as i8),
        PrimitiveType::Date => DataType::Date32,
        PrimitiveType::Time => DataType::Time64(TimeUnit::Microsecond),
        PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        PrimitiveType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        PrimitiveType::TimestampNs => DataType::Timestamp(TimeUnit::Nanosecond, None),
        PrimitiveType::TimestamptzNs => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
        PrimitiveType::String | PrimitiveType::Uuid => DataType::Utf8,
        PrimitiveType::Fixed(_) | PrimitiveType::Binary => DataType::Binary,
    }
}

/// A value keeps its form when its type is promoted, so that partitions of different ages can be compared.
/// `None` if it is not of its type.
pub(super) fn value_of(stored: &Value, of_type: Option<&PrimitiveType>) -> Option<PartitionValue> {
    Some(PartitionValue::Text(match stored {
        Value::Null => return Some(PartitionValue::Null),
        Value::Boolean(boolean) => boolean.to_string(),
        Value::Float(float) => f64::from(*float).to_string(),
        Value::Double(float) => float.to_string(),
        Value::String(text) => text.clone(),
        Value::Bytes(bytes) | Value::Fixed(_, bytes) => match of_type {
            Some(PrimitiveType::Uuid) => uuid::Uuid::from_slice(bytes).ok()?.to_string(),
            Some(&PrimitiveType::Decimal { scale, .. }) => {
                let mut extended = [if *bytes.first()? < 0x80 { 0 } else { 0xff }; 16];
                extended[16_usize.checked_sub(bytes.len())?..].copy_from_slice(bytes);
                Decimal128Type::format_decimal(
                    i128::from_be_bytes(extended),
                    Decimal128Type::MAX_PRECISION,
                    scale as i8,
                )
            }
            _ => return Some(PartitionValue::Bytes(bytes.clone())),
        },
        other => text_of_integer(integer_of(other)?, of_type)?,
    }))
}

fn text_of_integer(integer: i64, of_type: Option<&PrimitiveType>) -> Option<String> {
    // A column of instants is in UTC, so its values need no offset.
    let in_utc = |time: DateTime<Utc>| time.naive_utc().to_string();
    Some(match of_type {
        Some(PrimitiveType::Date) => date32_to_datetime(integer.try_into().ok()?)?.date().to_string(),
        Some(PrimitiveType::Time) => time64us_to_time(integer)?.to_string(),
        Some(PrimitiveType::Timestamp | PrimitiveType::Timestamptz) => {
            in_utc(DateTime::from_timestamp_micros(integer)?)
        }
        Some(PrimitiveType::TimestampNs | PrimitiveType::TimestamptzNs) => {
            in_utc(DateTime::from_timestamp_nanos(integer))
        }
        _ => integer.to_string(),
    })
}
