//! The input of a user's program: the blocks of a table or of some lines, which may start with the table's kept sample.
//!
//! Invariant: a chunk gives the same batches on any node, even if its block of the sample is lost and is drawn from the
//! table again. Over all of a job's chunks, each record is given once.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use firstlight_compute::output::json_lines;
use firstlight_compute::{Coverage, Fetch, MapOutput, Page, Result, budget};
use firstlight_model::api::BlockReceipt;
use firstlight_model::{BlockId, Chunk, Failure, Scan, Source};
use firstlight_storage::tables::{BlockBatches, Format, Sample, Table, UnsampledRows};

/// The most records in one of the batches that a continuous job's mapper gets.
const STREAM_BATCH_ROWS: usize = 8192;

/// Reads the chunks of one job.
#[derive(Clone)]
pub struct Reader {
    table: Arc<Table>,
    columns: Vec<usize>,
    /// The table's sample and the job's scan, if that starts with the sample.
    sampled: Option<(Sample, Scan)>,
}

/// The batches of one chunk. Lines come as one `Binary` column, `line`; a table's columns come in its own types.
pub struct Batches<'a> {
    reader: &'a Reader,
    rows: Rows,
    weight: u64,
}

enum Rows {
    /// One of the table's own blocks, less any rows that the job's sample has.
    Own(Box<BlockBatches>, Option<UnsampledRows>),
    /// A block of the sample.
    Sampled(std::vec::IntoIter<(Split, RecordBatch)>),
}

/// The stretch of one file that some records are from, as in Hadoop. It is measured in rows for Parquet, and otherwise
/// in bytes.
pub(super) struct Split {
    pub(super) path: String,
    pub(super) start: u64,
    pub(super) length: u64,
}

impl Reader {
    /// A reader of those of `table`'s columns that `source` names.
    pub fn new(table: Arc<Table>, source: &Source) -> Result<Reader> {
        let (Source::Table { name, columns: Some(columns) }
        | Source::Windows { stream: name, columns: Some(columns), .. }) = source
        else {
            return Ok(Reader { columns: (0..table.schema().fields().len()).collect(), table, sampled: None });
        };
        let find = |column: &String| {
            let unknown = |_| Failure::Permanent(format!("{name} has no column {column}; see `firstlight table list`"));
            table.schema().index_of(column).map_err(unknown)
        };
        Ok(Reader { columns: columns.iter().map(find).collect::<Result<_>>()?, table, sampled: None })
    }

    /// The reader for a job with this scan, which may start with the table's sample.
    pub fn scanning(self, scan: &Scan) -> Reader {
        let table = self.table.without_extreme_level();
        let sample = table.sample().filter(|_| scan.has_sample());
        Reader { sampled: sample.map(|sample| (sample.clone(), scan.clone())), ..self }
    }

    /// The prefetch that a program using this reader should return from
    /// [`Program::fetch`](firstlight_compute::Program::fetch).
    pub fn fetch(&self, chunk: &Chunk) -> Option<Fetch> {
        match &self.sampled {
            Some((sample, _)) => sample.fetch_in_scan(&self.table, chunk.block, &self.columns),
            None => self.table.fetch(chunk.block, &self.columns),
        }
    }

    /// Starts to read a chunk.
    pub fn batches(&self, chunk: &Chunk) -> Result<Batches<'_>> {
        let rows = match self.sampled_splits(chunk)? {
            Some(splits) => Rows::Sampled(splits.into_iter()),
            None => {
                let unsampled = self.sampled.as_ref().map(|(it, _)| it.unsampled_rows(&self.table, chunk.block));
                Rows::Own(Box::new(self.table.batches(chunk.block, &self.columns)?), unsampled.transpose()?)
            }
        };
        Ok(Batches { reader: self, rows, weight: self.weight(chunk) })
    }

    /// If a chunk is of the sample, its records as one batch for each file that they are from.
    pub(super) fn sampled_splits(&self, chunk: &Chunk) -> Result<Option<Vec<(Split, RecordBatch)>>> {
        let Some((sample, block)) = self.in_sample(chunk) else { return Ok(None) };
        let read = sample.read(&self.table, block, &self.columns, &budget::check)?;
        let (records, mut first) = (self.joined(&read).map_err(unreadable)?, 0);
        let sources = Vec::from_iter(sample.sources(block).map(|(block, rows)| (self.split_of(block), rows as usize)));
        let splits = sources.chunk_by(|a, b| a.0.path == b.0.path).map(|of_file| {
            let (from, to) = (&of_file[0].0, &of_file[of_file.len() - 1].0);
            let rows = of_file.iter().map(|(_, rows)| rows).sum();
            first += rows;
            let split = Split { path: from.path.clone(), start: from.start, length: to.start + to.length - from.start };
            (split, records.slice(first - rows, rows))
        });
        Ok(Some(splits.collect()))
    }

    /// What a chunk adds to a cut's coverage.
    pub(super) fn weight(&self, chunk: &Chunk) -> u64 {
        match &self.sampled {
            Some((sample, _)) => sample.weight_in_scan(&self.table, chunk.block),
            None => self.table.weight(chunk.block),
        }
    }

    /// For an early answer that rests on the sample, the largest share of the records that could have a key which it
    /// lacks. Only whole levels count, since part of a level is no random sample.
    pub(super) fn unseen_share(&self, coverage: &Coverage) -> Option<f64> {
        let (sample, scan) = self.sampled.as_ref().filter(|_| !coverage.complete)?;
        let (levels, blocks) = (scan.whole_levels(&coverage.cut), 0..sample.files().block_count());
        let sources = blocks.filter(|&block| sample.level_of(block) < levels).flat_map(|block| sample.sources(block));
        Some(firstlight_estimator::unseen_share(sources.map(|(_, rows)| u64::from(rows)).sum()))
    }

    /// The sample, and a chunk's block within it, if the chunk is one of the sample's.
    fn in_sample(&self, chunk: &Chunk) -> Option<(&Sample, BlockId)> {
        Some((&self.sampled.as_ref()?.0, chunk.block.checked_sub(self.table.block_count())?))
    }

    pub(super) fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// A stream's records in the table's types, in batches that depend only on the records. Those in which they were read
    /// depend on whether that was from memory, the log or the table.
    pub(super) fn in_even_batches(&self, batches: &[RecordBatch]) -> Result<Vec<RecordBatch>> {
        let all = self.joined(batches).map_err(unreadable)?;
        let starts = (0..all.num_rows()).step_by(STREAM_BATCH_ROWS);
        Ok(starts.map(|start| all.slice(start, STREAM_BATCH_ROWS.min(all.num_rows() - start))).collect())
    }

    fn joined(&self, batches: &[RecordBatch]) -> Result<RecordBatch, ArrowError> {
        let typed = batches.iter().map(|batch| self.in_table_types(batch)).collect::<Result<Vec<_>, _>>()?;
        concat_batches(&Arc::new(self.table.schema().project(&self.columns)?), &typed)
    }

    /// Encodes a stream's records for a process: like a table's rows if it is `resident`, and otherwise as JSON lines.
    pub(super) fn encode_records(&self, batch: &RecordBatch, resident: bool) -> Result<Bytes> {
        if resident {
            return self.encode(batch);
        }
        let mut lines = json_lines(Vec::new());
        lines.write(batch).and_then(|()| lines.finish()).map_err(unreadable)?;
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

    /// Where one of the table's own blocks is.
    pub(super) fn split_of(&self, block: BlockId) -> Split {
        let (BlockReceipt::Rows { first_row: start, .. }
        | BlockReceipt::Sampled { first_row: start, .. }
        | BlockReceipt::Bytes { start, .. }) = self.table.receipt(block);
        Split { path: self.table.path(block).display().to_string(), start, length: self.table.weight(block) }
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
        let skipped_records = if let Rows::Own(decoded, _) = &self.rows { decoded.skipped_records() } else { 0 };
        MapOutput { page, weight: self.weight, skipped_records }
    }
}

impl Iterator for Batches<'_> {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        let (decoded, unsampled) = match &mut self.rows {
            Rows::Own(decoded, unsampled) => (decoded, unsampled),
            Rows::Sampled(splits) => return splits.next().map(|(_, batch)| Ok(batch)),
        };
        let mut batches = decoded.map(|batch| {
            let mut batch = batch?;
            if let Some(unsampled) = unsampled {
                batch = filter_record_batch(&batch, &unsampled.next_rows(batch.num_rows())?).map_err(unreadable)?;
            }
            self.reader.in_table_types(&batch).map_err(unreadable)
        });
        // A mapper may take for granted that a batch has a first row.
        batches.find(|batch| !batch.as_ref().is_ok_and(|batch| batch.num_rows() == 0))
    }
}

fn unreadable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot hand the input to the program: {error}; read fewer columns"))
}
