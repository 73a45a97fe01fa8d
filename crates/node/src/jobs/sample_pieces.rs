//! The bytes of a *piece*: the rows that one block gives to one level of a sample, on their way to a reducer.
//!
//! A piece is usually a compressed page. But a page has a fixed cost of about a kilobyte and a hundred microseconds, and a
//! small block, or a low level of a large table, gives only a few rows. Those go in Arrow's row format, which has no header.
//!
//! Invariant: both layouts give back exactly the values that they were given.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use bytes::{Buf, BufMut, Bytes};
use firstlight_compute::{Page, Result, runs};
use firstlight_model::Failure;

/// A piece's columns are the source block, the position in the file, whether the row is a candidate, and the table's own.
const LEADING_COLUMNS: [DataType; 3] = [DataType::UInt32, DataType::Int64, DataType::Boolean];
pub(super) const CANDIDATE_COLUMN: usize = 2;

/// Up to here the row format is quicker. It takes several times a page's bytes for each row, so it goes no further.
const ROW_WISE_ROWS_MAX: usize = 48;

/// Encodes and decodes the pieces of one table.
pub(super) struct PieceCodec {
    /// `None` if the table has a nested column, whose type the row format may not preserve.
    converter: Option<RowConverter>,
}

/// An encoded piece.
#[derive(Clone)]
pub(super) struct Piece {
    /// Whether `bytes` are rows, each after its length, rather than a page.
    pub(super) is_row_wise: bool,
    pub(super) bytes: Bytes,
}

impl PieceCodec {
    pub(super) fn new(table: &Schema) -> PieceCodec {
        let types = LEADING_COLUMNS.into_iter().chain(table.fields().iter().map(|field| field.data_type().clone()));
        let is_flat = table.fields().iter().all(|field| !field.data_type().is_nested());
        PieceCodec { converter: RowConverter::new(types.map(SortField::new).collect()).ok().filter(|_| is_flat) }
    }

    pub(super) fn encode(&self, rows: &RecordBatch) -> Result<Piece> {
        if let Some(converter) = self.converter.as_ref().filter(|_| rows.num_rows() <= ROW_WISE_ROWS_MAX) {
            let columns = rows.columns().iter().map(unpacked).collect::<Result<Vec<_>, _>>();
            let rows = columns.and_then(|columns| converter.convert_columns(&columns)).map_err(uncopyable)?;
            let mut bytes = Vec::with_capacity(rows.iter().map(|row| size_of::<u64>() + row.data().len()).sum());
            for row in &rows {
                bytes.put_u64_le(row.data().len() as u64);
                bytes.put_slice(row.data());
            }
            return Ok(Piece { is_row_wise: true, bytes: bytes.into() });
        }
        // A dictionary that is longer than its rows saves nothing.
        let columns = rows.columns().iter().map(|column| match column.as_any_dictionary_opt() {
            Some(dictionary) if dictionary.values().len() > column.len() => unpacked(column),
            _ => Ok(column.clone()),
        });
        let rows = columns.collect::<Result<_, _>>().and_then(batch_of).map_err(uncopyable)?;
        Ok(Piece { is_row_wise: false, bytes: runs::encode(&Page::new(rows))? })
    }

    /// The rows of some pieces, in order. Neighbouring row-wise pieces come as one batch.
    pub(super) fn decode<'a>(&'a self, pieces: &'a [Piece]) -> impl Iterator<Item = Result<RecordBatch>> + 'a {
        pieces.chunk_by(|a, b| a.is_row_wise && b.is_row_wise).map(|alike| {
            match self.converter.as_ref().filter(|_| alike[0].is_row_wise) {
                Some(converter) => decode_rows(converter, alike).map_err(uncopyable),
                None => Ok(runs::decode(alike[0].bytes.clone())?.batch().clone()),
            }
        })
    }
}

/// The shuffle has verified these bytes by its own checksums.
fn decode_rows(converter: &RowConverter, pieces: &[Piece]) -> Result<RecordBatch, ArrowError> {
    let (parser, mut rows) = (converter.parser(), Vec::new());
    for mut rest in pieces.iter().map(|piece| &piece.bytes[..]) {
        while !rest.is_empty() {
            let length = rest.get_u64_le() as usize;
            rows.push(parser.parse(&rest[..length]));
            rest = &rest[length..];
        }
    }
    batch_of(converter.convert_rows(rows)?)
}

/// The same values with no dictionary.
pub(super) fn unpacked(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match column.as_any_dictionary_opt() {
        Some(dictionary) => cast(column, dictionary.values().data_type()),
        None => Ok(Arc::clone(column)),
    }
}

/// A batch whose columns are known by their places. Their types vary, as some are dictionary-encoded in some blocks.
pub(super) fn batch_of(columns: Vec<ArrayRef>) -> Result<RecordBatch, ArrowError> {
    RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|column| ("", column, true)))
}

pub(super) fn uncopyable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot copy rows into the table's sample: {error}; add the table with --sample off"))
}
