//! Writes sampled rows as the Parquet files of a sample.
//!
//! Invariant: a file holds rows of one level, in the table's order, with none of a source block's left out between its
//! first and its last. So any row group can be made again from the table, given only its sources and where it starts.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, DictionaryArray, Int32Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, UInt32Type};
use bytes::Bytes;
use firstlight_model::{BlockId, EXTREME_LEVEL, Failure, Level};
use parquet::arrow::ArrowWriter;
use serde::{Deserialize, Serialize};

use super::checksums::Checksums;
use super::encodings::properties_for;
use super::{SampleDesign, Thresholds};
use crate::tables::Table;

/// The columns that name the row which was copied.
const FILE_COLUMN: &str = "_file";
pub(super) const ROW_COLUMN: &str = "_row";
pub(super) const ADDRESS_COLUMNS: [&str; 2] = [FILE_COLUMN, ROW_COLUMN];

/// A level is cut into at least this many row groups, so that a filter on time can skip most of even a low level.
const GROUPS_PER_LEVEL_MIN: u64 = 8;
/// Smaller row groups cost more in fixed overheads than in rows, and a larger one would be split into several blocks.
const GROUP_ROWS: Range<u64> = 8 << 10..128 << 10;
/// How many extreme rows there will be is not known until they have been written.
const EXTREME_GROUP_ROWS: u64 = 64 << 10;
/// A row group of wide rows ends early at this size, and a file ends with the row group that takes it past this size.
/// A node with little memory [stops sooner](SampleWriter::within).
const BUFFERED_BYTES_MAX: usize = 16 << 20;
const BUFFERED_BYTES_MIN: usize = 2 << 20;
/// A query decodes a row group whole, so one also ends at this size in memory, however well it compresses.
const DECODED_BYTES_MAX: usize = 32 << 20;
/// It affects only how much memory is reserved for a file.
const GUESSED_VALUE_BYTES: usize = 2;

/// What the sample's index needs to know of one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SampleFile {
    /// Its full path or URL.
    pub location: String,
    pub(super) level: Level,
    pub(super) groups: Vec<RowGroup>,
    /// In a file of extreme rows, each row's position in its file of the table, and the thresholds that chose them.
    pub(super) extreme_positions: Vec<u64>,
    pub(super) thresholds: Thresholds,
}

/// One row group of a sample's file, which is one block of the sample. A loaded segment holds its `Runs` packed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RowGroup<Runs = Vec<(BlockId, u32)>> {
    /// Where its rows are from, as run lengths: one of the table's blocks, and how many rows in a row it gave.
    pub(super) sources: Runs,
    /// How many rows of the first of those blocks and of this level are in earlier row groups.
    pub(super) rows_before: u64,
    pub(super) checksums: Checksums,
}

/// Stores a finished file under a name that was never used before, and gives its full path or URL.
pub type StoreFile<'a> = &'a mut dyn FnMut(Bytes) -> Result<String, Failure>;

/// Writes a stretch of a sample. Its rows must come level by level, and within a level in the table's order.
pub struct SampleWriter<'a> {
    table: &'a Table,
    design: &'a SampleDesign,
    thresholds: Thresholds,
    schema: SchemaRef,
    store: StoreFile<'a>,
    buffered_bytes_max: usize,
    open: Option<OpenFile>,
    /// The level and block of the last row, and how many rows of both have been written, in this file or an earlier one.
    last_source: Option<((Level, BlockId), u64)>,
    files: Vec<SampleFile>,
}

struct OpenFile {
    writer: ArrowWriter<Vec<u8>>,
    description: SampleFile,
    /// What the rows of the open row group take once they are decoded.
    decoded_bytes: usize,
}

impl<'a> SampleWriter<'a> {
    /// A writer for the sample of `table` that has this design.
    pub fn new(table: &'a Table, design: &'a SampleDesign, store: StoreFile<'a>) -> Result<SampleWriter<'a>, Failure> {
        let is_taken = |name: &&str| table.schema().fields().iter().any(|it| it.name().eq_ignore_ascii_case(name));
        if let Some(name) = ADDRESS_COLUMNS.into_iter().find(is_taken) {
            return Err(Failure::Permanent(format!(
                "a table with a column called {name} cannot be sampled; rename it"
            )));
        }
        let thresholds = Thresholds::default();
        Ok(SampleWriter {
            table,
            design,
            thresholds,
            schema: stored_schema(table),
            store,
            buffered_bytes_max: BUFFERED_BYTES_MAX,
            open: None,
            last_source: None,
            files: Vec::new(),
        })
    }

    /// Sizes the files for a node that has this much memory. One takes three times its size while it is built and stored.
    pub fn within(self, memory_bytes: u64) -> SampleWriter<'a> {
        let buffered_bytes_max = ((memory_bytes / 64) as usize).clamp(BUFFERED_BYTES_MIN, BUFFERED_BYTES_MAX);
        SampleWriter { buffered_bytes_max, ..self }
    }

    /// Notes the thresholds that chose the extreme rows, before any of those is written.
    pub fn set_thresholds(&mut self, thresholds: Thresholds) {
        self.thresholds = thresholds;
    }

    /// Appends rows of one level. Their columns are the source block (`UInt32`), the position in the file (`Int64`), and
    /// then the table's own, in the table's types or as dictionaries of strings. All the rows of one level and block
    /// must go to one writer.
    pub fn write(&mut self, level: Level, rows: &RecordBatch) -> Result<(), Failure> {
        let wanted_rows = match level {
            EXTREME_LEVEL => EXTREME_GROUP_ROWS,
            _ => self.design.expected_rows(self.table, level) / GROUPS_PER_LEVEL_MIN,
        };
        let group_rows = wanted_rows.clamp(GROUP_ROWS.start, GROUP_ROWS.end) as usize;
        if self.open.as_ref().is_some_and(|open| open.description.level != level) {
            self.close_file()?;
        }
        let (mut written, row_bytes) = (0, decoded_bytes(rows).div_ceil(rows.num_rows().max(1)).max(1));
        while written < rows.num_rows() {
            let mut open = self.open.take().map_or_else(|| self.open_file(level, rows), Ok)?;
            let count = (group_rows - open.writer.in_progress_rows()).min(rows.num_rows() - written);
            let count = count.min((DECODED_BYTES_MAX - open.decoded_bytes).div_ceil(row_bytes));
            open.decoded_bytes += count * row_bytes;
            self.append(&mut open, &rows.slice(written, count))?;
            written += count;
            let is_large =
                open.writer.in_progress_size() >= self.buffered_bytes_max || open.decoded_bytes >= DECODED_BYTES_MAX;
            if open.writer.in_progress_rows() >= group_rows || is_large {
                open.decoded_bytes = 0;
                open.writer.flush().map_err(unwritable)?;
            }
            let is_full = open.writer.bytes_written() >= self.buffered_bytes_max;
            self.open = Some(open);
            if is_full {
                self.close_file()?;
            }
        }
        Ok(())
    }

    /// Stores the last file, and describes them all.
    pub fn finish(mut self) -> Result<Vec<SampleFile>, Failure> {
        self.close_file()?;
        Ok(self.files)
    }

    fn open_file(&self, level: Level, first_rows: &RecordBatch) -> Result<OpenFile, Failure> {
        let properties = properties_for(&self.as_stored(first_rows)?);
        // Growing the buffer would copy it, and touch twice as much fresh memory.
        let expected_rows = if level == EXTREME_LEVEL { 0 } else { self.design.expected_rows(self.table, level) };
        let row_bytes = first_rows.num_columns() * GUESSED_VALUE_BYTES;
        let expected_bytes = (expected_rows as usize * row_bytes).min(self.buffered_bytes_max * 5 / 4);
        let writer = ArrowWriter::try_new(Vec::with_capacity(expected_bytes), self.schema.clone(), Some(properties))
            .map_err(unwritable)?;
        let description = SampleFile {
            location: String::new(),
            level,
            groups: Vec::new(),
            extreme_positions: Vec::new(),
            thresholds: if level == EXTREME_LEVEL { self.thresholds.clone() } else { Thresholds::default() },
        };
        Ok(OpenFile { writer, description, decoded_bytes: 0 })
    }

    /// Adds rows to the open row group, and notes where they came from.
    fn append(&mut self, open: &mut OpenFile, rows: &RecordBatch) -> Result<(), Failure> {
        let OpenFile { writer, description, .. } = open;
        let sources = rows.column(0).as_primitive::<UInt32Type>().values();
        let mut starts_group = writer.in_progress_rows() == 0;
        for of_block in sources.chunk_by(|a, b| a == b) {
            let (source, count) = ((description.level, of_block[0]), of_block.len() as u64);
            let rows_before = self.last_source.filter(|&(last, _)| last == source).map_or(0, |(_, rows)| rows);
            if std::mem::take(&mut starts_group) {
                description.groups.push(RowGroup { sources: Vec::new(), rows_before, checksums: Checksums::default() });
            }
            if let Some(group) = description.groups.last_mut() {
                group.sources.push((of_block[0], count as u32));
            }
            self.last_source = Some((source, rows_before + count));
        }
        if description.level == EXTREME_LEVEL {
            let positions = rows.column(1).as_primitive::<Int64Type>().values();
            description.extreme_positions.extend(positions.iter().map(|&position| position as u64));
        }
        writer.write(&self.as_stored(rows)?).map_err(unwritable)
    }

    /// The same rows with the columns of a sample's file.
    fn as_stored(&self, rows: &RecordBatch) -> Result<RecordBatch, Failure> {
        let layout = &self.table.index.layout;
        let (mut paths, mut keys) = (Vec::new(), Vec::with_capacity(rows.num_rows()));
        for of_block in rows.column(0).as_primitive::<UInt32Type>().values().chunk_by(|a, b| a == b) {
            keys.resize(keys.len() + of_block.len(), paths.len() as i32);
            paths.push(layout.file_of(of_block[0]).path.as_str());
        }
        let files: ArrayRef =
            Arc::new(DictionaryArray::new(Int32Array::from(keys), Arc::new(StringArray::from(paths))));
        let columns = [&rows.columns()[2..], &[files, rows.column(1).clone()]].concat();
        let fields = self.schema.fields().iter().zip(&columns);
        let fields = fields.map(|(field, column)| Field::clone(field).with_data_type(column.data_type().clone()));
        RecordBatch::try_new(Arc::new(Schema::new(Vec::from_iter(fields))), columns).map_err(unwritable)
    }

    fn close_file(&mut self) -> Result<(), Failure> {
        let Some(OpenFile { mut writer, mut description, .. }) = self.open.take() else { return Ok(()) };
        writer.flush().map_err(unwritable)?;
        let written = writer.flushed_row_groups().to_vec();
        let bytes = Bytes::from(writer.into_inner().map_err(unwritable)?);
        for (group, metadata) in description.groups.iter_mut().zip(&written) {
            group.checksums = Checksums::of(metadata, &bytes);
        }
        description.location = (self.store)(bytes)?;
        self.files.push(description);
        Ok(())
    }
}

/// The columns of the files of a sample of `table`.
pub(super) fn stored_schema(table: &Table) -> SchemaRef {
    let addresses = [Field::new(FILE_COLUMN, DataType::Utf8, true), Field::new(ROW_COLUMN, DataType::Int64, true)];
    let fields = table.schema().fields().iter().cloned().chain(addresses.map(Arc::new));
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

/// About how much memory `rows` take with no dictionaries. The rows of a slice count only for themselves.
pub fn decoded_bytes(rows: &RecordBatch) -> usize {
    let plain = |array: &ArrayRef| array.to_data().get_slice_memory_size().unwrap_or(array.get_array_memory_size());
    let of_column = |column: &ArrayRef| match column.as_any_dictionary_opt() {
        Some(dictionary) => plain(dictionary.values()) / dictionary.values().len().max(1) * column.len(),
        None => plain(column),
    };
    rows.columns().iter().map(of_column).sum()
}

/// The file is built in memory, so a failure comes from the data, and would recur.
fn unwritable(error: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("cannot write the table's sample as Parquet: {error}"))
}
