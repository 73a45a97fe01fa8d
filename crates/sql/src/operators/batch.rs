//! The batch of rows that passes from one operator to the next.
//!
//! Invariant: each column has the type that the plan gives it, with three exceptions that only a
//! [`Pipeline`](super::Pipeline) meets. A string column may be a dictionary. Any column that [`may_be_dictionary`] may
//! be one with 16-bit codes, if the pipeline's input was. And a column that nothing later reads may be a `NullArray`,
//! which costs nothing.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, NullArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use datafusion::common::DFSchema;
use firstlight_compute::{Page, runs};
use firstlight_storage::tables::{Selection, expand};

use super::sizes::{bytes_in, concat, decoded_bytes, reserve, take};

type Result<T> = std::result::Result<T, ArrowError>;

/// The field name that marks a carried column in a page.
const CARRIED: &str = "carried";

/// Arrow columns without a schema, which is known from the batch's position in the plan.
#[derive(Clone, Debug)]
pub(crate) struct RowBatch {
    pub columns: Vec<ArrayRef>,
    /// Hidden columns that follow each row through the operators, such as its aggregate state or its intervals.
    pub carried: Vec<ArrayRef>,
    pub count: usize,
}

impl RowBatch {
    pub(crate) fn new(columns: Vec<ArrayRef>, count: usize) -> RowBatch {
        RowBatch { columns, carried: Vec::new(), count }
    }

    pub(crate) fn empty(schema: &DFSchema) -> RowBatch {
        RowBatch::new(schema.fields().iter().map(|field| arrow::array::new_empty_array(field.data_type())).collect(), 0)
    }

    /// The visible columns as a record batch with unnamed fields.
    pub(crate) fn batch(&self) -> Result<RecordBatch> {
        let fields = self.columns.iter().map(|column| Field::new("", column.data_type().clone(), true));
        let options = RecordBatchOptions::new().with_row_count(Some(self.count));
        RecordBatch::try_new_with_options(
            Arc::new(Schema::new(fields.collect::<Vec<_>>())),
            self.columns.clone(),
            &options,
        )
    }

    /// Replaces the columns that are not `live` with `NullArray`s, so that the others keep their indexes.
    pub(crate) fn keep(mut self, live: &[bool]) -> RowBatch {
        for (column, _) in self.columns.iter_mut().zip(live).filter(|(_, live)| !**live) {
            *column = Arc::new(NullArray::new(self.count));
        }
        self
    }

    /// The rows for which `mask` is true.
    pub(crate) fn filter(&self, mask: &BooleanArray) -> Result<RowBatch> {
        let is_true = mask.nulls().map_or_else(|| mask.values().clone(), |nulls| mask.values() & nulls.inner());
        self.select(&Selection::new(&is_true))
    }

    pub(crate) fn select(&self, selection: &Selection) -> Result<RowBatch> {
        self.rebuild(selection.count(), |column| selection.filter(column))
    }

    pub(crate) fn take(&self, indices: &UInt32Array) -> Result<RowBatch> {
        self.rebuild(indices.len(), |column| take(column, indices))
    }

    /// Up to `count` rows from `start`, without copying. Both are clamped to the batch.
    pub(crate) fn slice(&self, start: usize, count: usize) -> RowBatch {
        let (start, count) = (start.min(self.count), count.min(self.count.saturating_sub(start)));
        let slice = |columns: &[ArrayRef]| columns.iter().map(|column| column.slice(start, count)).collect();
        RowBatch { columns: slice(&self.columns), carried: slice(&self.carried), count }
    }

    /// Splits the batch into non-empty pieces of roughly `bytes` at most.
    pub(crate) fn pieces(&self, bytes: usize) -> impl Iterator<Item = RowBatch> {
        let step = self.count.div_ceil(self.bytes() / bytes + 1).max(1);
        (0..self.count).step_by(step).map(move |start| self.slice(start, step))
    }

    /// The same rows, with every dictionary decoded.
    pub(crate) fn decoded(&self) -> Result<RowBatch> {
        self.rebuild(self.count, decode)
    }

    /// The same rows, no longer pinning the text of the rows from among which they were picked.
    pub(crate) fn unshared(&self) -> Result<RowBatch> {
        self.rebuild(self.count, runs::unshared)
    }

    /// Concatenates decoded batches, or returns `None` if there are none.
    pub(crate) fn concat(batches: &[RowBatch]) -> Result<Option<RowBatch>> {
        let Some(first) = batches.first() else { return Ok(None) };
        let join = |part: fn(&RowBatch) -> &[ArrayRef]| {
            let column =
                |index: usize| concat(&batches.iter().map(|rows| &*part(rows)[index]).collect::<Vec<&dyn Array>>());
            (0..part(first).len()).map(column).collect::<Result<Vec<_>>>()
        };
        let count = batches.iter().map(|rows| rows.count).sum();
        Ok(Some(RowBatch { columns: join(|rows| &rows.columns)?, carried: join(|rows| &rows.carried)?, count }))
    }

    /// About how much memory the visible columns take.
    pub(crate) fn bytes(&self) -> usize {
        let size =
            |column: &ArrayRef| column.to_data().get_slice_memory_size().unwrap_or(column.get_array_memory_size());
        self.columns.iter().map(size).sum()
    }

    /// How much memory a copy of the visible columns would take. Unlike `bytes`, this excludes the unused parts of
    /// shared buffers.
    pub(crate) fn copied_bytes(&self) -> usize {
        self.columns.iter().map(|column| bytes_in(column, 0..self.count)).sum()
    }

    fn rebuild(&self, count: usize, kernel: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<RowBatch> {
        let apply = |column: &ArrayRef| match column.data_type() {
            DataType::Null => Ok(Arc::new(NullArray::new(count)) as ArrayRef),
            _ => kernel(column),
        };
        let columns = self.columns.iter().map(apply).collect::<Result<_>>()?;
        Ok(RowBatch { columns, carried: self.carried.iter().map(apply).collect::<Result<_>>()?, count })
    }
}

impl From<RecordBatch> for RowBatch {
    fn from(batch: RecordBatch) -> RowBatch {
        let (_, columns, count) = batch.into_parts();
        RowBatch::new(columns, count)
    }
}

/// Whether a column of this type may arrive dictionary-encoded.
pub(super) fn may_be_dictionary(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Utf8 | DataType::Boolean)
}

/// Decodes a column if it is a dictionary, reserving the memory first.
pub(super) fn decode(column: &ArrayRef) -> Result<ArrayRef> {
    match column.as_any_dictionary_opt() {
        Some(dictionary) => {
            reserve(decoded_bytes(column))?;
            expand(dictionary)
        }
        None => Ok(column.clone()),
    }
}

/// Builds a page from decoded `rows` and their `hashes`, which must already be sorted.
pub(crate) fn page_of(hashes: Vec<u32>, rows: RowBatch) -> Result<Page> {
    let mut columns = vec![("hash", Arc::new(UInt32Array::from(hashes)) as ArrayRef, false)];
    columns.extend(rows.columns.into_iter().map(|column| ("", column, true)));
    columns.extend(rows.carried.into_iter().map(|column| (CARRIED, column, true)));
    Ok(Page::new(RecordBatch::try_from_iter_with_nullable(columns)?))
}

/// The inverse of [`page_of`]: a page's rows, without their hashes.
pub(crate) fn rows_of(page: &Page) -> RowBatch {
    let visible = page.batch().schema_ref().fields().iter().filter(|field| field.name() != CARRIED).count();
    let (columns, carried) = page.batch().columns().split_at(visible);
    RowBatch { columns: columns[1..].to_vec(), carried: carried.to_vec(), count: page.rows() }
}
