//! Parquet stores a UUID as 16 bytes, but people write and compare it as text, so tables expose it as text.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use parquet::basic::{LogicalType, Repetition};
use parquet::errors::ParquetError;
use parquet::schema::types::Type;
use uuid::Uuid;

pub fn is_uuid(column: &Type) -> bool {
    let info = column.get_basic_info();
    info.logical_type_ref() == Some(&LogicalType::Uuid) && info.repetition() != Repetition::REPEATED
}

pub fn to_text(uuids: &ArrayRef) -> Result<ArrayRef, ParquetError> {
    let mut texts = StringBuilder::new();
    let mut buffer = Uuid::encode_buffer();
    for bytes in uuids.as_fixed_size_binary() {
        let uuid = bytes.map(Uuid::from_slice).transpose().map_err(|error| ParquetError::General(error.to_string()))?;
        texts.append_option(uuid.map(|uuid| uuid.hyphenated().encode_lower(&mut buffer)));
    }
    Ok(Arc::new(texts.finish()))
}
