//! Reads a dictionary-encoded column without expanding it: a dictionary, and a 16-bit code for each row. For most
//! columns that is a quarter of the bytes, and an expression over the column can be evaluated once for each entry.
//!
//! Invariant: a column read here has exactly the values that the `parquet` crate would give. That crate still locates
//! and checks the pages, and reads every column that this module declines.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, AsArray, BinaryBuilder, BooleanBufferBuilder, Decimal128Array, PrimitiveArray, StringArray,
    make_array,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int32Type, Int64Type, UInt16Type, UInt32Type};
use bytes::Bytes;
use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;

use super::pages::Pages;
use super::rle::{self, Code, corrupt};
use crate::simd;
use crate::tables::files::OpenFile;
use crate::tables::packed::{dictionary_of, expand};

/// Numbers that repeat less often than this are expanded. Every query would work through all their entries, however few
/// rows it selects.
const ROWS_PER_ENTRY_MIN: usize = 8;

/// A dictionary of up to this many entries costs little, and is always kept.
const KEPT_ENTRIES_MIN: usize = 4096;

/// Reads `rows` of a flat column chunk, or returns `None` unless all of it is dictionary-encoded in a supported way.
/// `data_type` is the Arrow type that the `parquet` crate gives the column. With `page_locations`, no byte of a page
/// before `rows` is read, which in an object store would be a request for each.
pub(super) fn read(
    file: &OpenFile,
    chunk: &ColumnChunkMetaData,
    page_locations: Option<Vec<PageLocation>>,
    data_type: &DataType,
    rows: Range<usize>,
) -> Result<Option<ArrayRef>> {
    if !is_all_dictionary(chunk) || !is_stored_plainly(data_type, chunk.column_type()) {
        return Ok(None);
    }
    let mut pages = Pages::open(file, chunk, page_locations)?;
    // Only numbers are worth expanding here, and the `parquet` crate will decompress any other large dictionary itself.
    let entries_max = if data_type.is_primitive() { 1 << rle::WIDTH_MAX } else { usize::from(u16::MAX) };
    let Some((bytes, count)) = pages.dictionary(1..=entries_max)? else { return Ok(None) };
    let entries = entries(bytes, count, chunk.column_type(), data_type)?;
    if count > usize::from(u16::MAX) {
        let Some(codes) = read_codes::<UInt32Type>(pages, chunk, rows, rle::WIDTH_MAX)? else { return Ok(None) };
        if simd::bounds(codes.values()).is_some_and(|(_, greatest)| greatest as usize >= count) {
            return Err(corrupt("has a code that its dictionary lacks"));
        }
        return Ok(Some(take(&entries, &codes, None)?));
    }
    let Some(codes) = read_codes::<UInt16Type>(pages, chunk, rows.clone(), 16)? else { return Ok(None) };
    let dictionary = dictionary_of(codes, entries)?;
    if data_type.is_primitive() && count > KEPT_ENTRIES_MIN.max(rows.len() / ROWS_PER_ENTRY_MIN) {
        return Ok(Some(expand(&dictionary)?));
    }
    Ok(Some(Arc::new(dictionary)))
}

/// Reads the data pages. `None` if one has another encoding, or codes of over `width_max` bits.
fn read_codes<T: ArrowPrimitiveType<Native: Code>>(
    mut pages: Pages,
    chunk: &ColumnChunkMetaData,
    rows: Range<usize>,
    width_max: u8,
) -> Result<Option<PrimitiveArray<T>>> {
    let first_row = pages.skip_to(rows.start)?;
    let mut column = Codes { codes: Vec::with_capacity(rows.len() + 8), valid: BooleanBufferBuilder::new(rows.len()) };
    while first_row + column.codes.len() < rows.end {
        let page = pages.next()?.ok_or_else(|| corrupt("is missing"))?;
        let page_end = first_row + column.codes.len() + page.num_values() as usize;
        if page_end > usize::try_from(chunk.num_values())? {
            return Err(corrupt("has more rows than its group"));
        }
        let parts = parts_of(&page, chunk.column_descr().max_def_level() > 0)?;
        let Some((levels, codes)) = parts.filter(|(_, codes)| codes.first().is_none_or(|&it| it <= width_max)) else {
            return Ok(None);
        };
        column.append(levels, codes, page.num_values() as usize - page_end.saturating_sub(rows.end))?;
    }
    Ok(Some(column.without_first(rows.start - first_row)))
}

/// Whether every data page is dictionary-encoded. Writers fall back to plain pages when a dictionary grows too large.
/// Without page statistics this is only a guess, which [`parts_of`] checks page by page.
fn is_all_dictionary(chunk: &ColumnChunkMetaData) -> bool {
    match chunk.page_encoding_stats_mask() {
        Some(data_pages) => data_pages.encodings().all(is_dictionary),
        None => chunk.encodings().any(is_dictionary),
    }
}

fn is_dictionary(encoding: Encoding) -> bool {
    matches!(encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY)
}

/// Whether the stored values are the Arrow values as they stand, or need only widening to a decimal.
fn is_stored_plainly(data_type: &DataType, stored: Type) -> bool {
    use DataType::*;
    matches!(
        (data_type, stored),
        (Int32 | Date32 | Time32(_) | Decimal128(..), Type::INT32)
            | (Int64 | Timestamp(..) | Time64(_) | Decimal128(..), Type::INT64)
            | (Float32, Type::FLOAT)
            | (Float64, Type::DOUBLE)
            | (Utf8, Type::BYTE_ARRAY)
    )
}

/// Decodes the `count` entries of a dictionary page.
fn entries(page: Bytes, count: usize, stored: Type, data_type: &DataType) -> Result<ArrayRef> {
    let mut bytes = &page[..];
    let as_stored = |data_type: &DataType| {
        // A large dictionary is dropped once it is expanded, so it may keep the buffer that its page is in.
        let buffer =
            if count > usize::from(u16::MAX) { page.clone().into() } else { Buffer::from_slice_ref(&page[..]) };
        let data = ArrayData::builder(data_type.clone()).len(count).add_buffer(buffer).align_buffers(true);
        data.build().map(make_array).map_err(ParquetError::from)
    };
    let decimals: Decimal128Array = match (data_type, stored) {
        (DataType::Utf8, _) => {
            let mut strings = BinaryBuilder::with_capacity(count, bytes.len());
            for _ in 0..count {
                strings.append_value(take_counted(&mut bytes)?);
            }
            return Ok(Arc::new(StringArray::try_from_binary(strings.finish())?));
        }
        (DataType::Decimal128(..), Type::INT32) => {
            as_stored(&DataType::Int32)?.as_primitive::<Int32Type>().unary(i128::from)
        }
        (DataType::Decimal128(..), _) => as_stored(&DataType::Int64)?.as_primitive::<Int64Type>().unary(i128::from),
        _ => return as_stored(data_type),
    };
    Ok(Arc::new(decimals.with_data_type(data_type.clone())))
}

/// Splits a length-prefixed byte string off the front of `bytes`.
fn take_counted<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = bytes.split_off(..4).and_then(<[u8]>::first_chunk).map(|&length| u32::from_le_bytes(length));
    length.and_then(|length| bytes.split_off(..length as usize)).ok_or_else(|| corrupt("ends too soon"))
}

/// A data page's encoded definition levels, if the column is nullable, and its encoded dictionary codes.
type Parts<'a> = (Option<&'a [u8]>, &'a [u8]);

/// Splits a data page into its parts. `None` if it has another encoding.
fn parts_of(page: &Page, is_nullable: bool) -> Result<Option<Parts<'_>>> {
    let mut bytes = &page.buffer()[..];
    let levels = match *page {
        _ if !is_dictionary(page.encoding()) => return Ok(None),
        Page::DataPage { .. } if !is_nullable => None,
        Page::DataPage { def_level_encoding: Encoding::RLE, .. } => Some(take_counted(&mut bytes)?),
        Page::DataPageV2 { rep_levels_byte_len: 0, def_levels_byte_len: length, .. } => {
            Some(bytes.split_off(..length as usize).ok_or_else(|| corrupt("ends too soon"))?)
        }
        _ => return Ok(None),
    };
    Ok(Some((levels.filter(|_| is_nullable), bytes)))
}

/// The dictionary codes decoded so far.
struct Codes<C> {
    /// One code for each row. A NULL has zero.
    codes: Vec<C>,
    /// Which rows are not NULL.
    valid: BooleanBufferBuilder,
}

impl<C: Code> Codes<C> {
    /// Appends the first `rows` rows of a page.
    fn append(&mut self, levels: Option<&[u8]>, codes: &[u8], rows: usize) -> Result<()> {
        let (first_row, mut valid) = (self.codes.len(), BooleanBufferBuilder::new(rows));
        match levels {
            Some(levels) => rle::decode_bits(levels, rows, &mut valid)?,
            None => valid.append_n(rows, true),
        }
        let ((&width, codes), valid) = (codes.split_first().unwrap_or((&0, &[])), valid.finish());
        rle::decode(codes, width, valid.count_set_bits(), &mut self.codes)?;
        // Parquet stores no code for a NULL.
        if self.codes.len() < first_row + rows {
            self.codes.resize(first_row + rows, C::default());
            C::spread(&mut self.codes[first_row..], &valid);
        }
        self.valid.append_buffer(&valid);
        Ok(())
    }

    /// Builds the keys, dropping the first `rows`, which shared a page with the block but precede it.
    fn without_first<T: ArrowPrimitiveType<Native = C>>(mut self, rows: usize) -> PrimitiveArray<T> {
        self.codes.drain(..rows);
        let nulls =
            Some(NullBuffer::new(self.valid.finish().slice(rows, self.codes.len()))).filter(|it| it.null_count() > 0);
        PrimitiveArray::new(self.codes.into(), nulls)
    }
}
