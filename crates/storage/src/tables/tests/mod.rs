//! End-to-end tests of tables: files are written, indexed and read back.

mod folders;
mod parquet;
mod refreshing;
mod samples;
mod splitting;
mod text;

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use ::parquet::arrow::ArrowWriter;
use ::parquet::file::properties::WriterProperties;
use arrow::array::{Array, ArrayRef, Int64Array, RecordBatch};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use firstlight_model::Failure;
use firstlight_model::api::{Column, TableDefinition};
use tempfile::TempDir;

use super::Table;
use super::inspection::BlockSizes;

/// A folder to write a table in, and the table's definition.
struct Fixture {
    folder: TempDir,
    definition: TableDefinition,
    sizes: BlockSizes,
}

impl Fixture {
    fn new() -> Fixture {
        let folder = TempDir::new().unwrap();
        let definition = TableDefinition { path: folder.path().to_str().unwrap().to_owned(), ..Default::default() };
        Fixture { folder, definition, sizes: BlockSizes::USUAL }
    }

    fn with_schema(schema: &str) -> Fixture {
        let mut fixture = Fixture::new();
        fixture.definition.schema = Some(schema.to_owned());
        fixture
    }

    /// Compresses the bytes if the name says so.
    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        let mut bytes = bytes.as_ref().to_vec();
        if name.ends_with(".gz") {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(&bytes).unwrap();
            bytes = encoder.finish().unwrap();
        } else if name.ends_with(".zst") {
            bytes = zstd::encode_all(&bytes[..], 1).unwrap();
        }
        let path = self.folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, bytes).unwrap();
        path
    }

    fn write_parquet(&self, name: &str, columns: Vec<(&str, ArrayRef)>) -> PathBuf {
        self.write_parquet_with(name, columns, WriterProperties::default())
    }

    fn write_parquet_with(&self, name: &str, columns: Vec<(&str, ArrayRef)>, properties: WriterProperties) -> PathBuf {
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
        writer.write(&batch).unwrap();
        self.write(name, writer.into_inner().unwrap())
    }

    fn try_index(&self) -> Result<Table, Failure> {
        Table::index_with(&self.definition, None, self.sizes)
    }

    fn index(&self) -> Table {
        self.try_index().unwrap()
    }
}

fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn shown(array: &dyn Array) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let formatter = ArrayFormatter::try_new(array, &options).unwrap();
    (0..array.len()).map(|row| formatter.value(row).to_string()).collect()
}

/// These columns of every row, joined with `|`, and the count of skipped records.
fn try_read(table: &Table, columns: &[usize]) -> Result<(Vec<String>, u64), Failure> {
    let (mut rows, mut skipped) = (Vec::new(), 0);
    for block in 0..table.block_count() {
        let read = table.read(block, columns)?;
        skipped += read.skipped_records;
        for batch in read.batches {
            let columns: Vec<_> = batch.columns().iter().map(|column| shown(column)).collect();
            let row = |row: usize| columns.iter().map(|column| column[row].as_str()).collect::<Vec<_>>().join("|");
            rows.extend((0..batch.num_rows()).map(row));
        }
    }
    Ok((rows, skipped))
}

fn rows(table: &Table) -> Vec<String> {
    try_read(table, &(0..table.schema().fields().len()).collect::<Vec<_>>()).unwrap().0
}

fn columns(table: &Table) -> String {
    let columns = table.summary("t").columns.into_iter();
    columns.map(|Column { name, sql_type }| format!("{name} {sql_type}")).collect::<Vec<_>>().join(", ")
}

/// For each block, `min..max/nulls`.
fn statistics(table: &Table, column: usize) -> Vec<String> {
    let statistics = table.zone_statistics(column);
    assert_eq!(statistics.min.data_type(), table.schema().field(column).data_type());
    let (min, max, nulls) = (shown(&statistics.min), shown(&statistics.max), shown(&statistics.null_counts));
    (0..table.block_count() as usize).map(|block| format!("{}..{}/{}", min[block], max[block], nulls[block])).collect()
}

#[track_caller]
fn assert_permanent<T: std::fmt::Debug>(result: Result<T, Failure>, phrases: &[&str]) {
    match result {
        Err(Failure::Permanent(message)) => {
            assert!(phrases.iter().all(|phrase| message.contains(phrase)), "{message:?} lacks one of {phrases:?}");
        }
        other => panic!("expected a permanent failure, and got {other:?}"),
    }
}
