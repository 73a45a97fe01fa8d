//! Turns what a file holds into the columns that were asked for: in their order, in the table's types, and with the
//! columns that the file lacks filled in.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, DictionaryArray, Int32Array, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, concat, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type, Schema, UInt16Type};
use arrow::error::ArrowError;
use firstlight_model::{BlockId, Failure};

use super::decoded::{DecodedColumns, Key, Lookup};
use super::files::OpenFile;
use super::{Format, Table, fetching, parquet, partitions, text};

/// The rows in every batch of a block but its last. A batch of text also ends early once it is 64 MiB long.
pub const BATCH_ROWS: usize = 8192;

/// The same for [`Form::Coded`], if no column has values of unknown size. Most blocks are then one batch.
const CODED_BATCH_ROWS: usize = 1 << 17;

/// How the columns that a file keeps in dictionaries are to be given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// As [`Table::batches`] says.
    Plain,
    /// As [`Table::dictionary_batches`] says.
    Coded,
}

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
    form: Form,
    rows_read: usize,
    has_ended: bool,
}

struct Keeping {
    key: Key,
    place: usize,
    /// So far, unless the column is whole already.
    batches: Vec<ArrayRef>,
}

enum Source {
    /// All of the block's rows.
    Whole(ArrayRef),
    /// At this position.
    Decoded(usize),
    /// A whole batch of one value.
    Constant(ArrayRef),
}

impl Batches {
    pub(super) fn open(table: &Table, id: BlockId, columns: &[usize], form: Form) -> Result<Batches, Failure> {
        let (index, layout) = (&table.index, &table.index.layout);
        let block = layout.blocks[id as usize];
        let entry = &layout.files[block.file as usize];
        let file = layout.folder.open_cached(entry, table.cache.as_ref())?;

        let (mut wanted, mut keeping) = (Vec::new(), Vec::new());
        for (place, &column) in columns.iter().enumerate() {
            let (key, mut whole) = ((table.version, id, column), None);
            match table.decoded.as_ref().map(|decoded| decoded.look_up(key)) {
                Some(Lookup::Held(held)) => whole = Some(held),
                Some(Lookup::Wanted) => keeping.push(Keeping { key, place, batches: Vec::new() }),
                Some(Lookup::New) | None => {}
            }
            wanted.push((index.schema.fields()[column].clone(), whole));
        }
        fetching::hold(&file, layout.format, block, &lacking(&wanted))?;

        let mut batch_rows = BATCH_ROWS;
        let decoder = match layout.format {
            Format::Parquet => {
                for (field, whole) in wanted.iter_mut().filter(|(_, whole)| whole.is_none()) {
                    *whole = parquet::read_coded(&file, block, field)?;
                }
                if form == Form::Coded && wanted.iter().all(|(field, whole)| is_narrow(field, whole.as_ref())) {
                    batch_rows = CODED_BATCH_ROWS.min(block.weight as usize);
                }
                parquet::open(&file, block, &lacking(&wanted), batch_rows)?
            }
            Format::Csv | Format::JsonLines => text::open(&file, index, block, columns)?,
            Format::Lines => text::lines::open(&file, block)?,
        };
        let with_source = |(field, whole): (FieldRef, Option<ArrayRef>)| {
            let source = match (whole, decoder.position(field.name())) {
                (Some(whole), _) => Source::Whole(whole),
                (None, Some(position)) => Source::Decoded(position),
                (None, None) => {
                    let value = partitions::constant(&entry.path, &field)?;
                    Source::Constant(repeat(value, batch_rows).map_err(|error| file.failure(error))?)
                }
            };
            Ok((field, source))
        };
        let columns = wanted.into_iter().map(with_source).collect::<Result<_, Failure>>()?;
        let to_keep = table.decoded.clone().map(|decoded| (decoded, keeping));
        Ok(Batches { file, decoder, columns, to_keep, form, rows_read: 0, has_ended: false })
    }

    /// How many bad records have been left out so far.
    pub fn skipped_records(&self) -> u64 {
        self.decoder.skipped_records()
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>, Failure> {
        let Some((rows, decoded)) = self.decoder.next_rows()? else {
            self.file.check_unchanged()?;
            self.keep();
            return Ok(None);
        };
        let (mut fields, mut arrays) = (Vec::new(), Vec::new());
        for (field, source) in &self.columns {
            let array = match source {
                Source::Whole(column) if self.form == Form::Coded => column.slice(self.rows_read, rows),
                Source::Whole(column) => {
                    plain(column.slice(self.rows_read, rows)).map_err(|error| self.file.failure(error))?
                }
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
        self.rows_read += rows;
        for column in self.to_keep.iter_mut().flat_map(|(_, keeping)| keeping) {
            if let (_, Source::Decoded(_)) = self.columns[column.place] {
                column.batches.push(arrays[column.place].clone());
            }
        }
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options);
        batch.map(Some).map_err(|error| self.file.failure(error))
    }

    fn keep(&mut self) {
        let Some((cache, keeping)) = self.to_keep.take() else { return };
        for Keeping { key, place, batches } in keeping {
            let whole = match &self.columns[place].1 {
                Source::Whole(whole) => Some(whole.clone()),
                // One that is too large for an array is not kept.
                Source::Decoded(_) => concat(&Vec::from_iter(batches.iter().map(AsRef::as_ref))).ok(),
                Source::Constant(_) => None,
            };
            whole.into_iter().for_each(|whole| cache.keep(key, whole));
        }
    }

    fn conform(&self, array: &ArrayRef, field: &Field) -> Result<ArrayRef, Failure> {
        let wanted = field.data_type();
        if array.data_type() == wanted
            || matches!((array.data_type(), wanted), (DataType::Dictionary(..), DataType::Utf8))
        {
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

fn lacking(wanted: &[(FieldRef, Option<ArrayRef>)]) -> Vec<FieldRef> {
    wanted.iter().filter(|(_, whole)| whole.is_none()).map(|(field, _)| field.clone()).collect()
}

/// Whether a row takes only a few bytes. That does not depend on whether the column was found in the cache.
fn is_narrow(field: &Field, whole: Option<&ArrayRef>) -> bool {
    let is_coded = whole.is_some_and(|whole| whole.as_any_dictionary_opt().is_some());
    is_coded || field.data_type().is_primitive() || field.data_type() == &DataType::Boolean
}

fn plain(array: ArrayRef) -> Result<ArrayRef, ArrowError> {
    let Some(coded) = array.as_dictionary_opt::<UInt16Type>() else { return Ok(array) };
    match coded.values().data_type() {
        DataType::Utf8 => {
            Ok(Arc::new(DictionaryArray::<Int32Type>::try_new(coded.keys().unary(i32::from), coded.values().clone())?))
        }
        _ => take(coded.values(), coded.keys(), None),
    }
}

fn repeat(value: ArrayRef, rows: usize) -> Result<ArrayRef, ArrowError> {
    let zeros = Int32Array::from_value(0, rows);
    match value.data_type() {
        data_type if value.logical_null_count() > 0 => Ok(new_null_array(data_type, rows)),
        DataType::Utf8 => Ok(Arc::new(DictionaryArray::try_new(zeros, value)?)),
        _ => take(&value, &zeros, None),
    }
}
