//! Reads one block as Arrow batches of the requested columns: in the requested order, cast to the table's types, and
//! with constants for the columns that its partition folders set, and nulls for those that the file lacks.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, DictionaryArray, Int32Array, RecordBatch, new_null_array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type, UInt16Type};
use arrow::error::ArrowError;
use firstlight_model::profile::Tally;
use firstlight_model::{BlockId, Failure};

use super::conversion::{cast_strictly, check_integers_kept};
use super::decoded::{BlockKind, ColumnKey, DecodedColumns, Lookup};
use super::decoder::{BATCH_ROWS, Decoder};
use super::files::OpenFile;
use super::index::Block;
use super::packed::{dictionary_of, expand};
use super::scan_batch::{ScanBatch, ScanColumn};
use super::{Format, Table, fetching, parquet, partitions, seal, text};

/// The batch size for [`Form::Dictionary`], if every column has a small fixed width. Most blocks are then one batch.
const DICTIONARY_BATCH_ROWS: usize = 3 << 16;

/// How to return the columns that a file stores dictionary-encoded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// Only strings stay dictionary-encoded. See [`Table::batches`].
    Plain,
    /// Any flat column may stay dictionary-encoded. See [`Table::dictionary_batches`].
    Dictionary,
}

/// An iterator over the batches of one block. It keeps the block's file open.
///
/// The batches are valid only if the iterator ends without a failure, because its last step is to check that the file
/// did not change during the read.
pub struct BlockBatches {
    file: OpenFile,
    block: Block,
    decoder: Box<dyn Decoder>,
    columns: Vec<(FieldRef, ColumnSource)>,
    /// The cache of decoded columns, and the columns to insert into it once the read has succeeded.
    cache_fills: Option<(Arc<DecodedColumns>, Vec<CacheFill>)>,
    form: Form,
    /// Whether the user chose the columns' types.
    is_declared: bool,
    /// Which of the decoded rows a transaction log has not deleted, unless that is all of them.
    live_rows: Option<BooleanArray>,
    rows_read: usize,
    has_ended: bool,
}

/// A column that is being collected for the cache of decoded columns.
struct CacheFill {
    key: ColumnKey,
    kind: BlockKind,
    /// Whether it is for the memory too, and not only for the disk.
    is_admitted: bool,
    /// The column's position among the requested ones.
    place: usize,
    /// The batches decoded so far. Empty if the column was read in one piece.
    batches: Vec<ArrayRef>,
}

/// Where a requested column's values come from.
enum ColumnSource {
    /// All of the block's rows, from the cache or from the dictionary reader. It is packed only if the batches are large.
    Whole(ScanColumn),
    /// The decoder's column at this position.
    Decoded(usize),
    /// A full batch of one repeated value, for a column that the file lacks.
    Constant(ArrayRef),
}

impl BlockBatches {
    pub(super) fn open(table: &Table, id: BlockId, columns: &[usize], form: Form) -> Result<BlockBatches, Failure> {
        let layout = &table.index.layout;
        let kind = if layout.folder.is_managed() { BlockKind::Stream } else { BlockKind::Table };
        BlockBatches::open_verified(table, id, columns, form, kind, |file, columns| match layout.folder.is_managed() {
            true => seal::verify(file, layout.block(id), columns),
            false => Ok(()),
        })
    }

    /// Like [`BlockBatches::open`], but `verify` is first shown the file and the columns that must be decoded from it.
    pub(super) fn open_verified(
        table: &Table,
        id: BlockId,
        columns: &[usize],
        form: Form,
        kind: BlockKind,
        verify: impl FnOnce(&OpenFile, &[usize]) -> Result<(), Failure>,
    ) -> Result<BlockBatches, Failure> {
        table.refuse_lost(id..id + 1)?;
        let (index, layout) = (&table.index, &table.index.layout);
        let block = layout.block(id);
        let entry = &layout.files[block.file as usize];
        let block = entry.stored_range(block);
        let is_in_folder =
            |field: &Field| layout.format != Format::Lines && partitions::is_constant(entry, field.name());

        // Take what the cache already has, and note which other columns it would now admit.
        let (mut wanted, mut fills) = (Vec::new(), Vec::new());
        let cache = table.caches.decoded.as_ref().map(|decoded| (decoded, table.block_name(id)));
        for (place, &column) in columns.iter().enumerate() {
            let (field, mut whole) = (table.field_to_decode(column), None);
            // A table that starts below a partition folder may have cached the file's own column of the same name.
            if let Some((decoded, name)) = cache.filter(|_| !is_in_folder(field)) {
                let key = (name, table.caches.column_digests[column]);
                let data_type = index.schema.field(column).data_type();
                let found = match table.caches.is_read_once {
                    true => decoded.peek(key, data_type),
                    false => decoded.look_up(key, kind, data_type),
                };
                let is_for_disk =
                    table.caches.disk.is_some() && !table.caches.is_read_once && decoded.packs_on_first_read(kind);
                let fill = |is_admitted| CacheFill { key, kind, is_admitted, place, batches: Vec::new() };
                match found {
                    Lookup::Hit(held) => whole = Some(ScanColumn::Packed(held)),
                    Lookup::Admitted => fills.push(fill(true)),
                    Lookup::NotAdmitted if is_for_disk => fills.push(fill(false)),
                    Lookup::NotAdmitted => {}
                }
            }
            wanted.push((field.clone(), whole));
        }
        let is_cached = cache.is_some() && wanted.iter().all(|(field, whole)| whole.is_some() || is_in_folder(field));
        let unopened = is_cached.then(|| layout.folder.unopened(entry)).flatten();
        let file = unopened.map_or_else(|| layout.folder.open_cached(entry, table.caches.disk.as_ref()), Ok)?;
        // In an object store, fetch all the remaining columns together, not one request at a time.
        fetching::buffer(&file, layout.format, block, &lacking(&wanted))?;
        let uncached = columns.iter().zip(&wanted).filter(|(_, (_, whole))| whole.is_none());
        verify(&file, &Vec::from_iter(uncached.map(|(&column, _)| column)))?;

        let mut batch_rows = BATCH_ROWS;
        let decoder = match layout.format {
            Format::Parquet => {
                // The dictionary reader is the fast path. The library decodes whatever that declines.
                for (field, whole) in wanted.iter_mut().filter(|(field, whole)| whole.is_none() && !is_in_folder(field))
                {
                    *whole = parquet::read_dictionary(&file, block, field)?.map(ScanColumn::Decoded);
                }
                if form == Form::Dictionary && wanted.iter().all(|(field, whole)| is_narrow(field, whole.as_ref())) {
                    batch_rows = DICTIONARY_BATCH_ROWS.min(block.weight as usize);
                }
                let wide = wanted.iter().filter(|(field, whole)| !is_narrow(field, whole.as_ref()));
                let wide = Vec::from_iter(wide.map(|(field, _)| field.clone()));
                let rows_max = parquet::batch_rows_max(&file, block, &wide, &lacking(&wanted))?;
                if rows_max < batch_rows {
                    // The cache would collect all the batches of these long values.
                    batch_rows = rows_max;
                    fills.clear();
                }
                let takes_wide = cache.is_some_and(|(decoded, _)| decoded.takes_wide_columns());
                fills.retain(|fill| {
                    takes_wide && fill.is_admitted || is_narrow(&wanted[fill.place].0, wanted[fill.place].1.as_ref())
                });
                let undecoded = columns.iter().zip(&wanted).filter(|(_, (_, whole))| whole.is_none());
                let fields = Vec::from_iter(undecoded.map(|(&column, _)| index.schema.fields()[column].clone()));
                parquet::open(&file, block, [&fields, &lacking(&wanted)], batch_rows)?
            }
            Format::Csv | Format::JsonLines => text::open(&file, index, block, columns)?,
            Format::Lines => text::lines::open(&file, block)?,
        };
        let has_small_batches = batch_rows < DICTIONARY_BATCH_ROWS.min(block.weight as usize);
        let with_source = |((_, whole), &column): ((FieldRef, Option<ScanColumn>), &usize)| {
            let field = index.schema.fields()[column].clone();
            let source = match (whole, decoder.position(field.name()).filter(|_| !is_in_folder(&field))) {
                (Some(whole), _) if form == Form::Dictionary && !has_small_batches => {
                    ColumnSource::Whole(match whole {
                        ScanColumn::Packed(all) if all.rows() > batch_rows => ScanColumn::Packed(Arc::new(
                            all.with_unpacked_entries().map_err(|error| file.failure(error))?,
                        )),
                        other => other,
                    })
                }
                (Some(whole), _) => {
                    ColumnSource::Whole(ScanColumn::Decoded(whole.unpack().map_err(|error| file.failure(error))?))
                }
                (None, Some(position)) => ColumnSource::Decoded(position),
                (None, None) => {
                    let value = partitions::constant(entry, &field)?;
                    ColumnSource::Constant(repeat(value, batch_rows, form).map_err(|error| file.failure(error))?)
                }
            };
            Ok((field, source))
        };
        let columns = wanted.into_iter().zip(columns).map(with_source).collect::<Result<_, Failure>>()?;
        let cache_fills = table.caches.decoded.clone().map(|decoded| (decoded, fills));
        let is_declared = layout.definition.schema.is_some();
        Ok(BlockBatches {
            file,
            block,
            decoder,
            columns,
            cache_fills,
            form,
            is_declared,
            live_rows: entry.live_rows(block),
            rows_read: 0,
            has_ended: false,
        })
    }

    /// How many bad records have been left out so far.
    pub fn skipped_records(&self) -> u64 {
        self.decoder.skipped_records()
    }

    /// The next batch, with its cached columns still packed.
    pub fn next_packed(&mut self) -> Option<Result<ScanBatch, Failure>> {
        while !self.has_ended {
            let next = self.next_batch().transpose();
            self.has_ended = !matches!(next, Some(Ok(_)));
            if let Some(Ok(batch)) = &next {
                Tally::add(|tally| tally.usage.rows += batch.num_rows() as u64);
            }
            if !matches!(&next, Some(Ok(batch)) if batch.num_rows() == 0) {
                return next;
            }
        }
        None
    }

    fn next_batch(&mut self) -> Result<Option<ScanBatch>, Failure> {
        let Some((rows, decoded)) = self.decoder.next_rows()? else {
            // Only a read of an unchanged file may fill the cache.
            self.file.check_unchanged()?;
            self.fill_cache();
            return Ok(None);
        };
        let (first_row, failure) = (self.rows_read, |error| self.file.failure(error));
        let column = |(field, source): &(FieldRef, ColumnSource)| {
            Ok(ScanColumn::Decoded(match source {
                ColumnSource::Whole(ScanColumn::Packed(all)) => {
                    let part = if rows == all.rows() { all.clone() } else { Arc::new(all.slice(first_row, rows)) };
                    return Ok(ScanColumn::Packed(part));
                }
                ColumnSource::Whole(ScanColumn::Decoded(all)) if self.form == Form::Dictionary => {
                    all.slice(first_row, rows)
                }
                ColumnSource::Whole(ScanColumn::Decoded(all)) => plain(all.slice(first_row, rows)).map_err(failure)?,
                ColumnSource::Decoded(position) => self.conform(&decoded[*position], field)?,
                ColumnSource::Constant(values) => values.slice(0, rows),
            }))
        };
        let columns = self.columns.iter().map(column).collect::<Result<Vec<_>, Failure>>()?;
        self.rows_read += rows;
        for fill in self.cache_fills.iter_mut().flat_map(|(_, fills)| fills) {
            if let (_, ColumnSource::Decoded(_)) = self.columns[fill.place] {
                fill.batches.push(columns[fill.place].unpack().map_err(failure)?);
            }
        }
        let batch = ScanBatch { fields: self.columns.iter().map(|(field, _)| field.clone()).collect(), columns, rows };
        let Some(live) = &self.live_rows else { return Ok(Some(batch)) };
        batch.filter(&live.values().slice(first_row, rows)).map(Some).map_err(failure)
    }

    /// Inserts the collected columns into the cache of decoded columns.
    fn fill_cache(&mut self) {
        let Some((cache, fills)) = self.cache_fills.take() else { return };
        for CacheFill { key, kind, is_admitted, place, batches } in fills {
            let whole = match &self.columns[place].1 {
                ColumnSource::Whole(whole) => whole.unpack().ok(),
                // A column that is too large for one array is not cached.
                ColumnSource::Decoded(_) => concat(&Vec::from_iter(batches.iter().map(AsRef::as_ref))).ok(),
                ColumnSource::Constant(_) => None,
            };
            let Some(whole) = whole else { continue };
            let ranges = self.file.remote().and_then(|remote| {
                Some(remote.cache_keys(parquet::own_ranges(&self.file, self.block, &self.columns[place].0).ok()?))
            });
            match is_admitted {
                true => cache.insert(key, kind, &whole, ranges.unwrap_or_default()),
                false => cache.insert_on_disk(key, whole, ranges.unwrap_or_default()),
            }
        }
    }

    /// Casts a decoded array to the table's type. A value that does not fit is an error, never a silent null.
    fn conform(&self, array: &ArrayRef, field: &Field) -> Result<ArrayRef, Failure> {
        let wanted = field.data_type();
        if array.data_type() == wanted
            || matches!((array.data_type(), wanted), (DataType::Dictionary(..), DataType::Utf8))
        {
            return Ok(array.clone());
        }
        let checked = if self.is_declared { Ok(()) } else { check_integers_kept(array, wanted) };
        checked.and_then(|()| cast_strictly(array, wanted)).map_err(|error| {
            Failure::Permanent(format!(
                "a value in {} does not fit the column {} ({error}): \
                 run `firstlight table add` again, and give the column another type with --schema",
                self.file.path(),
                field.name()
            ))
        })
    }
}

impl Iterator for BlockBatches {
    type Item = Result<RecordBatch, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_packed()?.and_then(|batch| batch.unpack().map_err(|error| self.file.failure(error))))
    }
}

/// The requested columns that still have to be decoded.
fn lacking(wanted: &[(FieldRef, Option<ScanColumn>)]) -> Vec<FieldRef> {
    wanted.iter().filter(|(_, whole)| whole.is_none()).map(|(field, _)| field.clone()).collect()
}

/// Whether a row of this column takes only a few bytes. The result is the same whether or not the column came from the
/// cache, so batch boundaries are the same on every node.
fn is_narrow(field: &Field, whole: Option<&ScanColumn>) -> bool {
    let is_dictionary = whole.is_some_and(|whole| match whole {
        ScanColumn::Decoded(array) => array.as_any_dictionary_opt().is_some(),
        ScanColumn::Packed(column) => column.is_dictionary(),
    });
    is_dictionary || field.data_type().is_primitive() || field.data_type() == &DataType::Boolean
}

/// Converts a `UInt16` dictionary to the form that [`Table::batches`] promises.
fn plain(array: ArrayRef) -> Result<ArrayRef, ArrowError> {
    let Some(dictionary) = array.as_dictionary_opt::<UInt16Type>() else { return Ok(array) };
    match dictionary.values().data_type() {
        DataType::Utf8 => Ok(Arc::new(DictionaryArray::<Int32Type>::try_new(
            dictionary.keys().unary(i32::from),
            dictionary.values().clone(),
        )?)),
        _ => expand(dictionary),
    }
}

/// An array of `rows` copies of `value`. It is dictionary-encoded if the `form` allows.
fn repeat(value: ArrayRef, rows: usize, form: Form) -> Result<ArrayRef, ArrowError> {
    let zeros = || Int32Array::from_value(0, rows);
    match value.data_type() {
        data_type if value.logical_null_count() > 0 => Ok(new_null_array(data_type, rows)),
        flat if form == Form::Dictionary && (flat.is_primitive() || flat == &DataType::Utf8) => {
            Ok(Arc::new(dictionary_of(vec![0; rows].into(), value)?))
        }
        DataType::Utf8 => Ok(Arc::new(DictionaryArray::try_new(zeros(), value)?)),
        _ => take(&value, &zeros(), None),
    }
}
