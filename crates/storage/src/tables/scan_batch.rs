//! A batch whose columns may still be packed, so that a filter can run before any of them is unpacked.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Field, Fields, Schema};
use arrow::error::ArrowError;

use super::packed::{PackedColumn, Selection};

/// Some of a block's rows, as they come from its file or from the cache. Clones share the columns.
#[derive(Clone)]
pub struct ScanBatch {
    pub(super) fields: Fields,
    /// The requested columns, in order.
    pub columns: Vec<ScanColumn>,
    pub(super) rows: usize,
}

/// One column of a [`ScanBatch`].
#[derive(Clone)]
pub enum ScanColumn {
    /// An array that has just been decoded, or is a constant.
    Decoded(ArrayRef),
    /// An entry of the cache.
    Packed(Arc<PackedColumn>),
}

impl ScanBatch {
    /// How many rows the batch has.
    pub fn num_rows(&self) -> usize {
        self.rows
    }

    /// The rows that `mask` marks. No others are unpacked.
    pub fn filter(&self, mask: &BooleanBuffer) -> Result<ScanBatch, ArrowError> {
        let selection = Selection::new(mask);
        let select = |column: &ScanColumn| match column {
            ScanColumn::Decoded(array) => selection.filter(array).map(ScanColumn::Decoded),
            ScanColumn::Packed(column) => column.unpack(Some(&selection)).map(ScanColumn::Decoded),
        };
        let columns = self.columns.iter().map(select).collect::<Result<_, _>>()?;
        Ok(ScanBatch { fields: self.fields.clone(), columns, rows: selection.count() })
    }

    /// Unpacks every row of every column.
    pub fn unpack(&self) -> Result<RecordBatch, ArrowError> {
        let arrays = self.columns.iter().map(ScanColumn::unpack).collect::<Result<Vec<_>, _>>()?;
        // A dictionary-encoded array has a different Arrow type from the table's column.
        let fields =
            self.fields.iter().zip(&arrays).map(|(field, array)| match array.data_type() == field.data_type() {
                true => field.clone(),
                false => Arc::new(Field::new(field.name(), array.data_type().clone(), true)),
            });
        let schema = Arc::new(Schema::new(Fields::from_iter(fields)));
        RecordBatch::try_new_with_options(schema, arrays, &RecordBatchOptions::new().with_row_count(Some(self.rows)))
    }
}

impl ScanColumn {
    /// Every row, as an array.
    pub fn unpack(&self) -> Result<ArrayRef, ArrowError> {
        match self {
            ScanColumn::Decoded(array) => Ok(array.clone()),
            ScanColumn::Packed(column) => column.unpack(None),
        }
    }
}

impl From<RecordBatch> for ScanBatch {
    fn from(batch: RecordBatch) -> ScanBatch {
        let (schema, arrays, rows) = batch.into_parts();
        ScanBatch {
            fields: schema.fields().clone(),
            columns: arrays.into_iter().map(ScanColumn::Decoded).collect(),
            rows,
        }
    }
}
