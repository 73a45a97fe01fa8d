//! Converts Iceberg's schemas and partition values to ours.

use arrow::datatypes::{DataType, TimeUnit};
use iceberg::spec::{Literal, MappedField, NestedFieldRef, PrimitiveLiteral, PrimitiveType, Type};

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
pub(super) fn value_of(literal: Option<&Literal>, of_type: &Type) -> iceberg::Result<PartitionValue> {
    Ok(PartitionValue::Text(match literal {
        None => return Ok(PartitionValue::Null),
        Some(Literal::Primitive(PrimitiveLiteral::Binary(bytes))) => return Ok(PartitionValue::Bytes(bytes.clone())),
        // JSON has no NaN.
        Some(Literal::Primitive(PrimitiveLiteral::Float(float))) => f64::from(float.0).to_string(),
        Some(Literal::Primitive(PrimitiveLiteral::Double(float))) => float.to_string(),
        Some(other) => match other.clone().try_into_json(of_type)? {
            serde_json::Value::String(text) => text,
            json => json.to_string(),
        },
    }))
}
