//! A table's index, and its serialised form.
//!
//! The bytes are a header and one checksummed zstd frame. The frame holds the [`Layout`], as a stored record, and then an
//! Arrow stream of one batch of statistics. That batch has a row for each block, and four columns for each of the
//! table's: the loose min and max, the null count, and whether those bounds may miss a value. The table's schema is
//! that of the min columns.

use std::error::Error;
use std::io::Write;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use firstlight_model::api::{CsvQuoting, TableDefinition};
use firstlight_model::stored::{self, RecordReader};
use firstlight_model::{Failure, Numbering};
use serde::{Deserialize, Serialize};

use super::dialect::{CsvSyntax, Dialect, Dialects};
use super::files::{FileEntry, Folder};
use super::parquet::STATISTICS_RULES;
use super::source::Compaction;
use super::{ColumnStatistics, Format};

const MAGIC: &[u8] = b"FLTABLE";
const ENCODING_VERSION: u8 = 5;
/// Streams' tables cannot be added again, so the previous version is still read.
const PREVIOUS_VERSION: u8 = 4;

/// Everything that is known about a table without reading its files.
pub struct Index {
    pub layout: Layout,
    pub schema: SchemaRef,
    /// The block statistics of each column of `schema`.
    pub statistics: Vec<ColumnStatistics>,
}

/// Where a table's records are, and how they are written.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub definition: TableDefinition,
    pub format: Format,
    pub folder: Folder,
    pub files: Vec<FileEntry>,
    /// Empty unless the files are text.
    pub dialects: Dialects,
    pub blocks: Vec<Block>,
    pub refresh_info: RefreshInfo,
    /// Whether an earlier release judged the files in a way that must not be relied on, so they are inspected again.
    #[serde(skip)]
    pub is_outdated: bool,
    /// Whether the index is of the previous version, whose samples have a digest without CSV's options.
    #[serde(skip)]
    pub predates_csv_options: bool,
}

impl Layout {
    /// Whether the index may hold statistics of users' Parquet files that today's rules would drop.
    pub fn has_unchecked_statistics(&self) -> bool {
        let has_users_files = !self.folder.is_managed() && !self.files.is_empty();
        self.format == Format::Parquet && has_users_files && self.refresh_info.statistics_rules < STATISTICS_RULES
    }
}

/// A [`Layout`] as the previous version stored it, with no options for CSV.
#[derive(Deserialize)]
struct PreviousLayout {
    definition: (String, Option<String>, bool),
    format: Format,
    folder: Folder,
    files: Vec<FileEntry>,
    distinct_dialects: Vec<(Option<u8>, u64, Vec<String>)>,
    dialects_by_file: Vec<u32>,
    blocks: Vec<Block>,
    refresh_info: RefreshInfo,
}

impl From<PreviousLayout> for Layout {
    fn from(previous: PreviousLayout) -> Layout {
        let PreviousLayout { format, folder, files, blocks, refresh_info, .. } = previous;
        let (path, schema, skip_bad_records) = previous.definition;
        let definition = TableDefinition { path, schema, skip_bad_records, ..TableDefinition::default() };
        let dialects = previous.dialects_by_file.iter().map(|&position| {
            let (delimiter, header_bytes, columns) = previous.distinct_dialects[position as usize].clone();
            let csv = delimiter.map(|delimiter| CsvSyntax { delimiter, quoting: CsvQuoting::Doubled });
            Dialect { csv, header_bytes, columns, ..Dialect::default() }
        });
        let dialects = dialects.collect();
        Layout {
            definition,
            format,
            folder,
            files,
            dialects,
            blocks,
            refresh_info,
            is_outdated: true,
            predates_csv_options: true,
        }
    }
}

/// The parts of an index that serve only the next refresh and the placement of blocks.
#[derive(Default, Serialize, Deserialize)]
pub struct RefreshInfo {
    /// For Parquet, an id for each file's schema. Files with the same id have the same columns.
    pub schema_ids: Vec<u32>,
    /// See [`Table::numbering`](super::Table::numbering).
    #[serde(deserialize_with = "stored::changed::<5, i64, _, _>")]
    pub numbering: Numbering,
    /// The sorted positions of the files that were already gone when this version was made.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub lost_files: Vec<u32>,
    /// The compactions that were under way. The version has one side of each.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub compactions: Vec<Compaction>,
    /// The [`STATISTICS_RULES`] under which the index was built.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub statistics_rules: u32,
}

impl RefreshInfo {
    pub fn is_lost(&self, file: u32) -> bool {
        self.lost_files.binary_search(&file).is_ok()
    }
}

/// A range of one file: rows within one Parquet row group, or bytes of text that hold whole records.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The file's position in [`Layout::files`].
    pub file: u32,
    pub start: u64,
    /// The length of the range, in rows or bytes. Rows that a transaction log has deleted do not count.
    pub weight: u64,
}

impl Block {
    pub fn end(&self) -> u64 {
        self.start + self.weight
    }
}

impl Index {
    pub fn encode(&self) -> Result<Vec<u8>, Failure> {
        let path = &self.layout.definition.path;
        self.write().map_err(|error| Failure::Permanent(format!("cannot store the index of {path}: {error}")))
    }

    pub fn decode(bytes: &[u8]) -> Result<Index, Failure> {
        let damaged = |why| Failure::Transient(format!("a table's index is damaged ({why}): add the table again"));
        match bytes.strip_prefix(MAGIC) {
            Some([version @ (ENCODING_VERSION | PREVIOUS_VERSION), frame @ ..]) => {
                Index::read(*version, frame).map_err(|error| damaged(error.to_string()))
            }
            Some([version, ..]) => Err(Failure::Permanent(format!(
                "a table's index has version {version}, and this release reads version {ENCODING_VERSION}: \
                 run `firstlight table add` again"
            ))),
            _ => Err(damaged("it has no header".to_owned())),
        }
    }

    fn write(&self) -> Result<Vec<u8>, Box<dyn Error>> {
        let (mut fields, mut arrays) = (Vec::new(), Vec::<ArrayRef>::new());
        for (field, statistics) in self.schema.fields().iter().zip(&self.statistics) {
            fields.extend([field.clone(), field.clone(), Arc::new(Field::new("nulls", DataType::UInt64, true))]);
            fields.push(Arc::new(Field::new("may_hide_values", DataType::Boolean, false)));
            arrays.extend(statistics.loose_bounds.clone());
            arrays.push(Arc::new(statistics.null_counts.clone()));
            arrays.push(Arc::new(statistics.may_hide_values()?));
        }
        let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays)?;

        let mut frame = zstd::Encoder::new([MAGIC, &[ENCODING_VERSION]].concat(), 1)?;
        frame.include_checksum(true)?;
        frame.write_all(&stored::encode(&self.layout))?;
        let mut stream = StreamWriter::try_new(frame, &batch.schema())?;
        stream.write(&batch)?;
        Ok(stream.into_inner()?.finish()?)
    }

    fn read(version: u8, frame: &[u8]) -> Result<Index, Box<dyn Error>> {
        let bytes = zstd::decode_all(frame)?;
        let mut reader = RecordReader::open(&bytes)?;
        let mut layout: Layout =
            if version == PREVIOUS_VERSION { reader.take::<PreviousLayout>()?.into() } else { reader.take()? };
        let stream = reader.rest();
        let batch = StreamReader::try_new(stream, None)?.next().ok_or("it has no statistics")??;
        let schema = Schema::new(batch.schema().fields().iter().step_by(4).cloned().collect::<Vec<_>>());
        let statistics = batch.columns().as_chunks().0.iter().map(|[min, max, nulls, may_hide_values]| {
            let null_counts = nulls.as_primitive().clone();
            ColumnStatistics::new([min.clone(), max.clone()], may_hide_values.as_boolean(), null_counts)
        });
        layout.is_outdated |= layout.has_unchecked_statistics() || layout.dialects.lack_styles();
        Ok(Index { layout, schema: Arc::new(schema), statistics: statistics.collect::<Result<_, _>>()? })
    }
}
