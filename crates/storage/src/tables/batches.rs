//! Turns what a file holds into the columns that were asked for: in their order, in the table's types, and with the
//! columns that the file lacks filled in.

use std::sync::Arc;

use arrow::array::{ArrayRef, DictionaryArray, Int32Array, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, take};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use arrow::error::ArrowError;
use firstlight_model::{BlockId, Failure};

use super::decoded::{Column, DecodedColumns, Key, Lookup};
use super::files::OpenFile;
use super::{Format, Table, fetching, parquet, partitions, text};

/// The rows in every batch of a block but its last. A batch of text also ends early once it is 64 MiB long.
pub const BATCH_ROWS: usize = 8192;

/// Decodes some of the columns that a file holds, from one of its blocks.
pub trait Decoder: Send {
    /// Where this column is among those that are decoded, unless the file lacks it.
    fn position(&self, name: &str) -> Option<usize>;

    /// The next rows: how many, and their columns.
    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure>;

    fn skipped_records(&self) -> u64 {
        0
    }
}

/// The batches of one block. They count only if the iterator ends without a failure, since the last thing that it does
/// is to check that the file did not change meanwhile. It keeps that one file open.
pub struct Batches {
    file: OpenFile,
    decoder: Box<dyn Decoder>,
    columns: Vec<(FieldRef, Source)>,
    /// The cache, and the columns that it is to be given.
    to_keep: Option<(Arc<DecodedColumns>, Vec<Keeping>)>,
    batches_read: usize,
    has_ended: bool,
}

struct Keeping {
    key: Key,
    place: usize,
    batches: Vec<ArrayRef>,
}

enum Source {
    /// As an earlier read decoded it.
    Held(Column),
    /// At this position.
    Decoded(usize),
    /// A whole batch of one value.
    Constant(ArrayRef),
}

impl Batches {
    pub(super) fn open(table: &Table, id: BlockId, columns: &[usize]) -> Result<Batches, Failure> {
        let (index, layout) = (&table.index, &table.index.layout);
        let block = layout.blocks[id as usize];
        let entry = &layout.files[block.file as usize];
        let file = layout.folder.open_cached(entry, table.cache.as_ref())?;
        let key = |column: usize| (table.version, id, column);
        let look_up = |column| table.decoded.as_ref().map_or(Lookup::New, |decoded| decoded.look_up(key(column)));
        let wanted: Vec<_> =
            columns.iter().map(|&column| (index.schema.fields()[column].clone(), look_up(column))).collect();

        let to_decode = wanted.iter().filter(|(_, lookup)| !matches!(lookup, Lookup::Held(_)));
        let to_decode = Vec::from_iter(to_decode.map(|(field, _)| field.clone()));
        fetching::hold(&file, layout.format, block, &to_decode)?;
        let decoder = match layout.format {
            Format::Parquet => parquet::open(&file, block, &to_decode)?,
            Format::Csv | Format::JsonLines => text::open(&file, index, block, columns)?,
            Format::Lines => text::lines::open(&file, block)?,
        };
        let (mut sources, mut keeping) = (Vec::new(), Vec::new());
        for (place, (field, lookup)) in wanted.into_iter().enumerate() {
            let source = match (lookup, decoder.position(field.name())) {
                (Lookup::Held(column), _) => Source::Held(column),
                (Lookup::Wanted, Some(position)) => {
                    keeping.push(Keeping { key: key(columns[place]), place, batches: Vec::new() });
                    Source::Decoded(position)
                }
                (Lookup::New, Some(position)) => Source::Decoded(position),
                (_, None) => {
                    let value = partitions::constant(&entry.path, &field)?;
                    Source::Constant(repeat(value).map_err(|error| file.failure(error))?)
                }
            };
            sources.push((field, source));
        }
        let to_keep = table.decoded.clone().map(|decoded| (decoded, keeping));
        Ok(Batches { file, decoder, columns: sources, to_keep, batches_read: 0, has_ended: false })
    }

    /// How many bad records have been left out so far.
    pub fn skipped_records(&self) -> u64 {
        self.decoder.skipped_records()
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>, Failure> {
        let Some((rows, decoded)) = self.decoder.next_rows()? else {
            self.file.check_unchanged()?;
            if let Some((cache, keeping)) = self.to_keep.take() {
                keeping.into_iter().for_each(|column| cache.keep(column.key, column.batches));
            }
            return Ok(None);
        };
        let (mut fields, mut arrays) = (Vec::new(), Vec::new());
        for (field, source) in &self.columns {
            let array = match source {
                Source::Held(column) => column[self.batches_read].clone(),
                Source::Decoded(position) => self.conform(&decoded[*position], field)?,
                Source::Constant(values) => values.slice(0, rows),
            };
            fields.push(if array.data_type() == field.data_type() {
                field.clone()
            } else {
                Arc::new(Field::new(field.name(), array.data_type().clone(), true))
            });
            arrays.push(array);
        }
        self.batches_read += 1;
        for column in self.to_keep.iter_mut().flat_map(|(_, keeping)| keeping) {
            column.batches.push(arrays[column.place].clone());
        }
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options);
        batch.map(Some).map_err(|error| self.file.failure(error))
    }

    fn conform(&self, array: &ArrayRef, field: &Field) -> Result<ArrayRef, Failure> {
        let (found, wanted) = (array.data_type(), field.data_type());
        if found == wanted || matches!((found, wanted), (DataType::Dictionary(..), DataType::Utf8)) {
            return Ok(array.clone());
        }
        cast_with_options(array, wanted, &CastOptions { safe: false, ..CastOptions::default() }).map_err(|error| {
            Failure::Permanent(format!(
                "a value in {} does not fit the column {} ({error}): \
                 run `firstlight table add` again, and give the column another type with --schema",
                self.file.path(),
                field.name()
            ))
        })
    }
}

impl Iterator for Batches {
    type Item = Result<RecordBatch, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_ended {
            return None;
        }
        let next = self.next_batch().transpose();
        self.has_ended = !matches!(next, Some(Ok(_)));
        next
    }
}

fn repeat(value: ArrayRef) -> Result<ArrayRef, ArrowError> {
    let zeros = Int32Array::from_value(0, BATCH_ROWS);
    match value.data_type() {
        data_type if value.logical_null_count() > 0 => Ok(new_null_array(data_type, BATCH_ROWS)),
        DataType::Utf8 => Ok(Arc::new(DictionaryArray::try_new(zeros, value)?)),
        _ => take(&value, &zeros, None),
    }
}
