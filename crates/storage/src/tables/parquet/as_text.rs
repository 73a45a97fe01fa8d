//! Parquet stores a UUID or an `ENUM` as bytes, but people write and compare them as text, so tables expose them as
//! text, at any depth.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StringBuilder, make_array};
use arrow::datatypes::{DataType, FieldRef};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::errors::ParquetError;
use parquet::schema::types::Type;
use uuid::Uuid;

use crate::tables::types::counterpart;

/// The type that a table gives to `column`, which the `parquet` crate reads as `read`.
pub fn exposed_type(read: &DataType, column: &Type) -> DataType {
    with_text_leaves(read, &mut are_leaves_text(column).into_iter())
}

fn are_leaves_text(column: &Type) -> Vec<bool> {
    if column.is_group() {
        return column.get_fields().iter().flat_map(|field| are_leaves_text(field)).collect();
    }
    let info = column.get_basic_info();
    let is_text = matches!(info.logical_type_ref(), Some(LogicalType::Uuid | LogicalType::Enum));
    vec![is_text || info.converted_type() == ConvertedType::ENUM]
}

fn with_text_leaves(read: &DataType, are_text: &mut dyn Iterator<Item = bool>) -> DataType {
    use DataType::*;
    let mut inner = |field: &FieldRef| {
        Arc::new(field.as_ref().clone().with_data_type(with_text_leaves(field.data_type(), are_text)))
    };
    match read {
        List(item) => List(inner(item)),
        Map(entries, is_sorted) => Map(inner(entries), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(inner).collect()),
        _ if are_text.next() == Some(true) => Utf8,
        other => other.clone(),
    }
}

/// Whether `wanted` has bytes wherever `read` has. Their other leaves may differ, since types are widened between files.
pub fn keeps_bytes(wanted: &DataType, read: &DataType) -> bool {
    use DataType::*;
    let keeps = |(wanted, read): (&FieldRef, &FieldRef)| keeps_bytes(wanted.data_type(), read.data_type());
    match (wanted, read) {
        (List(wanted), List(read)) | (Map(wanted, _), Map(read, _)) => keeps((wanted, read)),
        (Struct(wanted), Struct(read)) => {
            wanted.iter().filter_map(|member| Some((member, &read[counterpart(member, wanted, read)?]))).all(keeps)
        }
        _ => wanted == read || !(read.is_nested() || matches!(read, Binary | FixedSizeBinary(_))),
    }
}

/// Converts a column that was just read to its [`exposed_type`].
pub fn convert(read: &ArrayRef, exposed: &DataType) -> Result<ArrayRef, ParquetError> {
    let fields = match exposed {
        _ if read.data_type() == exposed => return Ok(read.clone()),
        DataType::List(inner) | DataType::Map(inner, _) => std::slice::from_ref(inner),
        DataType::Struct(fields) => fields,
        _ => match read.as_binary_opt::<i32>() {
            Some(names) => return Ok(Arc::new(StringArray::try_from_binary(names.clone())?)),
            None => return uuids(read),
        },
    };
    let data = read.to_data();
    let children = data.child_data().iter().zip(fields);
    let children = children.map(|(child, field)| Ok(convert(&make_array(child.clone()), field.data_type())?.to_data()));
    let children = children.collect::<Result<_, ParquetError>>()?;
    Ok(make_array(data.into_builder().data_type(exposed.clone()).child_data(children).build()?))
}

fn uuids(read: &ArrayRef) -> Result<ArrayRef, ParquetError> {
    let mut texts = StringBuilder::new();
    let mut buffer = Uuid::encode_buffer();
    for bytes in read.as_fixed_size_binary() {
        let uuid = bytes.map(Uuid::from_slice).transpose().map_err(|error| ParquetError::General(error.to_string()))?;
        texts.append_option(uuid.map(|uuid| uuid.hyphenated().encode_lower(&mut buffer)));
    }
    Ok(Arc::new(texts.finish()))
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType::{FixedSizeBinary, Int32, Int64, Struct, Utf8};
    use arrow::datatypes::Field;

    use super::keeps_bytes;

    #[test]
    fn an_older_index_keeps_its_bytes_although_a_field_beside_them_was_widened() {
        let record = |id, count| Struct(vec![Field::new("id", id, true), Field::new("count", count, true)].into());
        let read = record(FixedSizeBinary(16), Int32);
        assert!(keeps_bytes(&record(FixedSizeBinary(16), Int64), &read));
        assert!(!keeps_bytes(&record(Utf8, Int64), &read));
        assert!(!keeps_bytes(&Utf8, &read));
    }
}
