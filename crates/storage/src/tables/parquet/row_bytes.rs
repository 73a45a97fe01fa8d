//! Estimates what a row takes once it is decoded, so that a batch of long values has few rows.
//!
//! Invariant: the size of a block's batches does not depend on which of its columns are cached. So what is learnt from a
//! column's pages limits a batch by itself, and is never added up: a column that is cached had no such limit.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::new_null_array;
use arrow::datatypes::FieldRef;
use firstlight_model::Failure;
use parquet::basic::{Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use super::leaves::leaves_of;
use super::{footer, guarded};
use crate::tables::column_names::find_field;
use crate::tables::files::OpenFile;
use crate::tables::index::Block;

const BATCH_BYTES: u64 = 16 << 20;

/// How many rows are decoded to learn the length of strings that share their prefixes.
const MEASURED_ROWS: usize = 16;

/// How many rows of `fields` make a batch of bounded bytes, if they are as long as is usual in the block's row group.
/// Pages are read only for those that are also in `uncached`.
pub fn batch_rows_max(
    file: &OpenFile,
    block: Block,
    fields: &[FieldRef],
    uncached: &[FieldRef],
) -> Result<usize, Failure> {
    if fields.is_empty() {
        return Ok(usize::MAX);
    }
    guarded(file, || {
        let footer = footer::for_decoding(file, false)?;
        let group = footer.metadata().row_group(footer::group_of(footer.metadata(), block)?.0);
        // Members that are not read are filled with NULLs, so they count too.
        let (wanted, uncached) =
            (HashSet::<_>::from_iter(footer::roots_of(&footer, fields)), leaves_of(&footer, uncached));
        let (mut stated_bytes, mut hidden_bytes_max) = (0_u64, 0);
        for (leaf, chunk) in group.columns().iter().enumerate() {
            let root = footer.parquet_schema().get_column_root_idx(leaf);
            if !wanted.contains(&root) {
                continue;
            }
            // Values that repeat take almost nothing in the file, and a list may have any number of them.
            let values = chunk.num_values().max(0) as u64;
            let chunk_bytes = footer::decoded_bytes(chunk).max(values.saturating_mul(fixed_bytes(chunk)));
            stated_bytes = stated_bytes.saturating_add(chunk_bytes);
            if uncached.contains(&leaf) {
                hidden_bytes_max = hidden_bytes_max.max(values.saturating_mul(hidden_length(file, chunk)?));
            }
        }
        let row_bytes = stated_bytes.max(hidden_bytes_max) / group.num_rows().max(1) as u64;
        // A column that the file lacks is filled with NULLs, which take its full width.
        let missing = fields.iter().filter(|field| find_field(footer.schema().fields(), field.name()).is_none());
        let null_bytes = missing.map(|field| new_null_array(field.data_type(), 1).get_buffer_memory_size() as u64);
        let row_bytes = null_bytes.fold(row_bytes, u64::max);
        Ok((BATCH_BYTES / row_bytes.max(1)).max(1) as usize)
    })
}

/// What each value takes when decoded, even if it is NULL or empty.
fn fixed_bytes(chunk: &ColumnChunkMetaData) -> u64 {
    match chunk.column_type() {
        Type::FIXED_LEN_BYTE_ARRAY => chunk.column_descr().type_length().max(0) as u64,
        Type::INT64 | Type::INT96 | Type::DOUBLE => 8,
        Type::BOOLEAN | Type::INT32 | Type::FLOAT | Type::BYTE_ARRAY => 4,
    }
}

/// The usual length of a column's strings, if a dictionary or shared prefixes hide it and the footer does not give it.
fn hidden_length(file: &OpenFile, chunk: &ColumnChunkMetaData) -> Result<u64, ParquetError> {
    use Encoding::{DELTA_BYTE_ARRAY, PLAIN_DICTIONARY, RLE_DICTIONARY};
    if chunk.column_type() != Type::BYTE_ARRAY {
        return Ok(0);
    }
    let pages = || SerializedPageReader::new(Arc::new(file.clone()), chunk, chunk.num_values().max(0) as usize, None);
    let stated = chunk.unencoded_byte_array_data_bytes();
    if stated.is_none() && chunk.encodings().any(|it| matches!(it, PLAIN_DICTIONARY | RLE_DICTIONARY)) {
        return Ok(match pages()?.get_next_page()? {
            Some(Page::DictionaryPage { buf, num_values, .. }) => buf.len() as u64 / u64::from(num_values.max(1)),
            _ => 0,
        });
    }
    // Arrow's writer does not count the shared prefixes in the size that it states.
    if chunk.encodings().any(|it| it == DELTA_BYTE_ARRAY) {
        let mut reader = ColumnReaderImpl::<ByteArrayType>::new(chunk.column_descr_ptr(), Box::new(pages()?));
        let mut values = Vec::new();
        reader.read_records(MEASURED_ROWS, Some(&mut Vec::new()), Some(&mut Vec::new()), &mut values)?;
        return Ok((values.iter().map(ByteArray::len).sum::<usize>() / values.len().max(1)) as u64);
    }
    Ok(0)
}
