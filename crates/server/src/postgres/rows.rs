//! An answer's rows on their way out: those that wait, and the messages into which they are written.
//!
//! Invariant: a batch goes from Arrow straight into the connection's buffer, with no allocation for a row or a plain cell.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, StringArray};
use bytes::BufMut;
use firstlight_compute::answer::json;

use super::cells::{Cells, Value};
use super::copy::CopyFormat;
use super::error::{Error, Result, code};
use super::types::{Field, WireFormat};
use super::values::{put_value, put_value_text};

/// What a binary `COPY` starts with: a signature, no flags, and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

const DATA_ROW: u8 = b'D';
const COPY_DATA: u8 = b'd';

/// The rows of one batch that have yet to be sent.
#[derive(Default)]
pub(crate) struct PendingRows {
    rest: Option<RecordBatch>,
    /// The memory that the batch held when it was new.
    bytes: usize,
}

impl From<RecordBatch> for PendingRows {
    fn from(batch: RecordBatch) -> PendingRows {
        PendingRows { bytes: bytes_of_batch(&batch), rest: Some(batch) }
    }
}

impl PendingRows {
    /// Rows of text, given as columns of one length.
    pub(crate) fn of_texts<const N: usize>(columns: [Vec<String>; N]) -> PendingRows {
        let columns = columns.map(|texts| ("", Arc::new(StringArray::from(texts)) as ArrayRef));
        RecordBatch::try_from_iter(columns).expect("the columns are of one length").into()
    }

    /// The next few rows, and `rows_max` at most. They take little memory to write.
    pub(crate) fn next_slice(&mut self, rows_max: usize) -> Result<Option<RecordBatch>> {
        let Some(batch) = self.rest.take() else { return Ok(None) };
        let slice = json::slices(batch.slice(0, rows_max.min(batch.num_rows()))).next().transpose()?;
        let count = slice.as_ref().map_or(0, RecordBatch::num_rows);
        self.rest = (count < batch.num_rows()).then(|| batch.slice(count, batch.num_rows() - count));
        Ok(slice)
    }

    /// How many rows are left.
    pub(crate) fn count(&self) -> usize {
        self.rest.as_ref().map_or(0, RecordBatch::num_rows)
    }

    /// About how much memory they hold.
    pub(crate) fn bytes(&self) -> usize {
        if self.rest.is_some() { self.bytes } else { 0 }
    }
}

/// Counts each allocation once, since the columns of a decoded batch may all be slices of one.
fn bytes_of_batch(batch: &RecordBatch) -> usize {
    let (mut arrays, mut allocations) = (Vec::from_iter(batch.columns().iter().map(Array::to_data)), HashMap::new());
    while let Some(array) = arrays.pop() {
        for buffer in array.buffers().iter().chain(array.nulls().map(|nulls| nulls.buffer())) {
            let bytes: &mut usize = allocations.entry(buffer.data_ptr()).or_default();
            *bytes = buffer.capacity().max(buffer.ptr_offset() + buffer.len()).max(*bytes);
        }
        arrays.extend_from_slice(array.child_data());
    }
    allocations.values().sum()
}

/// Writes each row as one message: a `DataRow`, or the `CopyData` of a `COPY`.
pub(crate) struct RowWriter {
    fields: Vec<Field>,
    formats: Vec<WireFormat>,
    copy: Option<CopyFormat>,
    /// What goes before the next row. Drivers expect a binary header in the same message as the first row.
    prefix: &'static [u8],
}

impl RowWriter {
    /// `codes` are the client's format codes, which a `COPY` ignores.
    pub(crate) fn new(fields: Vec<Field>, codes: &[i16], copy: Option<CopyFormat>) -> Result<RowWriter> {
        let formats = match &copy {
            Some(copy) => vec![copy.wire_format(); fields.len()],
            None => WireFormat::each(codes, fields.len())?,
        };
        let prefix = if copy == Some(CopyFormat::Binary) { BINARY_HEADER } else { &[] };
        Ok(RowWriter { fields, formats, copy, prefix })
    }

    /// Writes the columns' names, if a `COPY` asks for them.
    pub(crate) fn put_header(&self, out: &mut Vec<u8>) -> Result<()> {
        match &self.copy {
            Some(CopyFormat::Lines(lines)) if lines.has_header => put_message(out, COPY_DATA, |out| {
                lines.put_line(out, &self.fields, |out, field| {
                    out.put_slice(field.name.as_bytes());
                    Ok(true)
                })
            }),
            _ => Ok(()),
        }
    }

    pub(crate) fn put_rows(&mut self, out: &mut Vec<u8>, rows: &RecordBatch) -> Result<()> {
        let cells = self.fields.iter().zip(rows.columns()).map(|(Field { name, pg_type, .. }, column)| {
            Cells::new(column, *pg_type).map(|cells| (cells, *pg_type)).map_err(|error| {
                let message = format!("cannot send {name} as {}: {error}; cast it", pg_type.long_name());
                Error::new(code::DATA_EXCEPTION, message)
            })
        });
        let columns = cells.collect::<Result<Vec<_>>>()?;
        let tag = if self.copy.is_some() { COPY_DATA } else { DATA_ROW };
        (0..rows.num_rows()).try_for_each(|row| {
            put_message(out, tag, |out| {
                if let Some(CopyFormat::Lines(lines)) = &self.copy {
                    return lines.put_line(out, &columns, |out, (cells, pg_type)| match cells.get(row) {
                        Value::Null => Ok(false),
                        value => put_value_text(out, &value, *pg_type).map(|()| true),
                    });
                }
                out.put_slice(std::mem::take(&mut self.prefix));
                out.put_i16(columns.len() as i16);
                let mut cells = columns.iter().zip(&self.formats);
                cells.try_for_each(|((cells, pg_type), format)| put_value(out, &cells.get(row), *pg_type, *format))
            })
        })
    }

    /// Writes the end of a binary `COPY`.
    pub(crate) fn put_trailer(&self, out: &mut Vec<u8>) -> Result<()> {
        if self.copy != Some(CopyFormat::Binary) {
            return Ok(());
        }
        put_message(out, COPY_DATA, |out| {
            out.put_slice(self.prefix);
            out.put_i16(-1);
            Ok(())
        })
    }
}

/// Writes a whole message, or on an error none of it.
fn put_message(out: &mut Vec<u8>, tag: u8, put_body: impl FnOnce(&mut Vec<u8>) -> Result<()>) -> Result<()> {
    let start = out.len();
    out.put_slice(&[tag, 0, 0, 0, 0]);
    put_body(out).inspect_err(|_| out.truncate(start))?;
    // The engine refuses a row of anything near 2 GiB.
    let length = (out.len() - start - 1) as i32;
    out[start + 1..][..size_of::<i32>()].copy_from_slice(&length.to_be_bytes());
    Ok(())
}
