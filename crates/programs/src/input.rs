//! The input of a user's program. Invariant: a chunk gives the same batches on any node.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use arrow::json::WriterBuilder;
use arrow::json::writer::LineDelimited;
use bytes::Bytes;
use firstlight_compute::{Fetch, MapOutput, Page, Result};
use firstlight_model::api::BlockReceipt;
use firstlight_model::{Chunk, Failure, Source};
use firstlight_storage::tables::{Format, Table};

/// Reads the chunks of one job.
pub struct Reader {
    table: Arc<Table>,
    columns: Vec<usize>,
}

/// The batches of one chunk. Lines come as one `Binary` column, `line`; a table's columns come in its own types.
pub struct Batches<'a> {
    reader: &'a Reader,
    decoded: firstlight_storage::tables::BlockBatches,
    weight: u64,
}

impl Reader {
    /// A reader of those of `table`'s columns that `source` names.
    pub fn new(table: Arc<Table>, source: &Source) -> Result<Reader> {
        let (Source::Table { name, columns: Some(columns) }
        | Source::Windows { stream: name, columns: Some(columns), .. }) = source
        else {
            return Ok(Reader { columns: (0..table.schema().fields().len()).collect(), table });
        };
        let find = |column: &String| {
            let unknown = |_| Failure::Permanent(format!("{name} has no column {column}; see `firstlight table list`"));
            table.schema().index_of(column).map_err(unknown)
        };
        Ok(Reader { columns: columns.iter().map(find).collect::<Result<_>>()?, table })
    }

    /// The prefetch that a program using this reader should return from
    /// [`Program::fetch`](firstlight_compute::Program::fetch).
    pub fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        self.table.fetch(chunk.block, &self.columns)
    }

    /// Starts to read a chunk.
    pub fn batches(&self, chunk: &Chunk) -> Result<Batches<'_>> {
        let decoded = self.table.batches(chunk.block, &self.columns)?;
        Ok(Batches { reader: self, decoded, weight: self.table.weight(chunk.block) })
    }

    pub(super) fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// Encodes a stream's records for a process: like a table's rows if it is `resident`, and otherwise as JSON lines.
    pub(super) fn encode_records(&self, batch: &RecordBatch, resident: bool) -> Result<Bytes> {
        let batch = self.in_table_types(batch).map_err(unreadable)?;
        if resident {
            return self.encode(&batch);
        }
        let mut lines = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(Vec::new());
        lines.write(&batch).and_then(|()| lines.finish()).map_err(unreadable)?;
        Ok(lines.into_inner().into())
    }

    pub(super) fn is_lines(&self) -> bool {
        self.table.format() == Format::Lines
    }

    /// Encodes a batch for a process: lines as they are, and anything else as an Arrow IPC stream.
    pub(super) fn encode(&self, batch: &RecordBatch) -> Result<Bytes> {
        if self.is_lines() {
            let lines = batch.column(0).as_binary::<i32>();
            let mut text = Vec::with_capacity(lines.value_data().len() + batch.num_rows());
            for line in lines.iter().flatten() {
                text.extend_from_slice(line);
                text.push(b'\n');
            }
            return Ok(text.into());
        }
        let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).map_err(unreadable)?;
        stream.write(batch).and_then(|()| stream.into_inner()).map(Bytes::from).map_err(unreadable)
    }

    /// The full path of a chunk's file, and where in it the chunk starts and how long it is, in rows or bytes.
    pub(super) fn location(&self, chunk: &Chunk) -> (String, u64, u64) {
        let (BlockReceipt::Rows { first_row: start, .. }
        | BlockReceipt::Sampled { first_row: start, .. }
        | BlockReceipt::Bytes { start, .. }) = self.table.receipt(chunk.block);
        (self.table.path(chunk.block).display().to_string(), start, self.table.weight(chunk.block))
    }

    /// Casts a batch to the table's declared types. Whether text comes dictionary-encoded depends on its file, which a
    /// user's code should not have to know.
    fn in_table_types(&self, batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
        if batch.num_columns() == 0 {
            return Ok(batch.clone());
        }
        let schema = Arc::new(self.table.schema().project(&self.columns)?);
        let columns =
            batch.columns().iter().zip(schema.fields()).map(|(column, field)| cast(column, field.data_type()));
        RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)
    }
}

impl Batches<'_> {
    /// Makes the chunk's output from its page, adding the block's weight and the count of skipped records.
    pub fn mapped(&self, page: Page) -> MapOutput {
        MapOutput { page, weight: self.weight, skipped_records: self.decoded.skipped_records() }
    }
}

impl Iterator for Batches<'_> {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        Some(self.decoded.next()?.and_then(|batch| self.reader.in_table_types(&batch).map_err(unreadable)))
    }
}

fn unreadable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot hand the input to the program: {error}; read fewer columns"))
}
