//! Tables: files on disk or in an object store, indexed once and then read a block at a time.
//!
//! **A block of a [`Table`] yields the same batches on every node, every time, or it fails.** The index fixes each
//! file's size and fingerprint, each block's range, and each column's type. A read checks its file against the index
//! before it starts and after it ends, and depends on nothing else.
//!
//! Blocks are numbered in storage order: by path, with numbers compared numerically, and then by position in the file.
//! Together they hold every record once, and none has a weight of zero.
//!
//! To follow indexing, start at `build.rs`. To follow a read, start at `batches.rs`. Both call into `parquet/` or
//! `text/`, which do all their I/O through `files.rs`.

mod batches;
mod build;
mod column_names;
mod conversion;
mod decoded;
mod decoder;
mod dialect;
mod fetching;
mod files;
mod index;
mod inspection;
mod join;
mod listing;
mod names;
mod parquet;
mod partitions;
mod refresh;
mod remote;
mod sample;
mod seal;
mod source;
mod stamps;
mod statistics;
#[cfg(test)]
mod tests;
mod text;
mod transactional;
mod types;

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use arrow::array::{RecordBatch, UInt64Array};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use firstlight_model::api::{BlockReceipt, Column, TableDefinition, TableSummary};
use firstlight_model::{BlockId, Failure, TableVersion};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

pub use self::batches::BlockBatches;
use self::batches::Form;
pub use self::decoded::DecodedColumns;
pub use self::decoder::BATCH_ROWS;
pub use self::fetching::Fetch;
use self::files::Folder;
use self::index::Index;
use self::inspection::BlockSizes;
pub use self::names::Format;
pub use self::parquet::limit_cached_footers;
pub use self::sample::{
    Census, EXAMINED_ROWS, Ranks, Sample, SampleCoverage, SampleDesign, SampleFile, SampleWriter, SampledRow, Screen,
    Segment, SegmentCoverage, StoreFile, Tally, Thresholds, UnsampledRows, decoded_bytes,
};
pub use self::seal::finish_sealed;
pub(crate) use self::seal::{DETACHED_SEAL_SUFFIX, SealedFooter, make_detached_seal};
pub use self::source::{Occasion, Snapshot, SnapshotSource, SourceState, source_of};
pub use self::statistics::ColumnStatistics;
pub(crate) use self::text::JsonColumns;
pub use self::types::{TIMESTAMP, parse_schema, sql_type_name};
use crate::objects::DiskCache;

/// What the arrays of one column's statistics take in memory even if they are empty.
const COLUMN_OVERHEAD_BYTES: usize = 2 << 10;

/// Threads that index a table in an object store mostly wait for the network, so there are many.
const STORE_THREADS: usize = 128;

/// Indexing gets a pool of its own, which ends with it, because idle threads would hold on to the memory that they had used.
fn indexing_threads(definition: &TableDefinition) -> Result<rayon::ThreadPool, Failure> {
    // A count of zero means one thread for each core.
    let count = if definition.path.contains("://") { STORE_THREADS } else { 0 };
    let threads = rayon::ThreadPoolBuilder::new().num_threads(count).build();
    threads.map_err(|error| Failure::Transient(format!("cannot start threads to index: {error}")))
}

/// An immutable snapshot of a table's index. It holds no file open.
///
/// Methods that take a block or a column panic if it is out of range.
#[derive(Clone)]
pub struct Table {
    index: Arc<Index>,
    encoded: Bytes,
    version: TableVersion,
    /// The version of the index without `sample`.
    files_version: TableVersion,
    sample: Option<Sample>,
    row_counts: UInt64Array,
    total_weight: OnceLock<u64>,
    /// See [`Table::known_bad_records`].
    bad_records: Arc<Mutex<HashMap<BlockId, u64>>>,
    decoded: Option<Arc<DecodedColumns>>,
    /// See [`Table::for_one_pass`].
    is_read_once: bool,
    cache: Option<Arc<DiskCache>>,
    /// See [`Table::with_copy`].
    copy: Option<Arc<CopyReader>>,
}

/// Reads these columns of a block from a copy of it, or gives `None` if the copy lacks any of them.
pub type CopyReader = dyn Fn(BlockId, &[usize]) -> Result<Option<BlockRows>, Failure> + Send + Sync;

/// The decoded contents of one block.
#[derive(Debug)]
pub struct BlockRows {
    /// The block's rows, as [`Table::batches`] yields them.
    pub batches: Vec<RecordBatch>,
    /// How many bad records were left out. It does not depend on which columns were read.
    pub skipped_records: u64,
}

impl Table {
    /// Lists and inspects the table's files, in parallel.
    pub fn index(definition: &TableDefinition) -> Result<Table, Failure> {
        Table::index_with(definition, None, BlockSizes::USUAL)
    }

    /// Indexes the files at or below `path` as plain text. The table has one `Binary` column, `line`.
    pub fn index_lines(path: &str) -> Result<Table, Failure> {
        let definition = TableDefinition { path: path.to_owned(), ..TableDefinition::default() };
        Table::index_with(&definition, Some(Format::Lines), BlockSizes::USUAL)
    }

    /// A table that has these columns and no files, to plan with.
    pub fn without_rows(schema: Schema) -> Result<Table, Failure> {
        Table::from_bytes(&build::without_rows(schema).encode()?)
    }

    fn index_with(definition: &TableDefinition, format: Option<Format>, sizes: BlockSizes) -> Result<Table, Failure> {
        let threads = indexing_threads(definition)?;
        let index = || build::index(None, definition, Folder::list(&definition.path)?, format, sizes);
        // Even the node that builds an index uses a decoded copy, so that all nodes hold exactly the same one.
        Table::from_bytes(&threads.install(index)?.encode()?)
    }

    /// The index, for storing and for sending to other nodes. It does not include the sample.
    pub fn to_bytes(&self) -> Bytes {
        self.encoded.clone()
    }

    /// The reverse of [`Table::to_bytes`]. It touches none of the table's files.
    pub fn from_bytes(bytes: &[u8]) -> Result<Table, Failure> {
        let index = Index::decode(bytes)?;
        let version = TableVersion(xxh3_128(bytes));
        let row_counts = match index.layout.format {
            Format::Parquet => index.layout.blocks.iter().map(|block| block.weight).collect(),
            Format::Csv | Format::JsonLines | Format::Lines => UInt64Array::new_null(index.layout.blocks.len()),
        };
        Ok(Table {
            index: Arc::new(index),
            encoded: Bytes::copy_from_slice(bytes),
            version,
            files_version: version,
            sample: None,
            row_counts,
            total_weight: OnceLock::new(),
            bad_records: Arc::default(),
            decoded: None,
            is_read_once: false,
            cache: None,
            copy: None,
        })
    }

    /// Makes the table share its decoded columns through the cache `decoded`.
    pub fn sharing(mut self, decoded: Arc<DecodedColumns>) -> Table {
        self.sample = self.sample.take().map(|sample| sample.equipped(|files| files.sharing(decoded.clone())));
        // Text is not cached: every column must be parsed to find the bad records, whichever ones are requested.
        Table { decoded: (self.format() == Format::Parquet).then_some(decoded), ..self }
    }

    /// The same table, for a pass over columns that no query has asked for. It uses the decoded columns that are cached,
    /// but adds none: they would cost fresh memory, and evict those that queries need.
    pub fn for_one_pass(&self) -> Table {
        Table { is_read_once: true, ..self.clone() }
    }

    /// The same table, for which [`Table::read`] tries `copy` before the files. Nothing is prefetched from the files.
    pub fn with_copy(&self, copy: Arc<CopyReader>) -> Table {
        Table { copy: Some(copy), cache: None, ..self.clone() }
    }

    /// The digest of [`Table::to_bytes`], and of the sample if there is one. Indexing unchanged files again gives the same version.
    pub fn version(&self) -> TableVersion {
        self.version
    }

    /// What the table was indexed from.
    pub fn definition(&self) -> &TableDefinition {
        &self.index.layout.definition
    }

    /// The columns, all nullable. Those that only partition folders name come last, unless a schema placed them.
    pub fn schema(&self) -> &SchemaRef {
        &self.index.schema
    }

    /// The format of the table's files.
    pub fn format(&self) -> Format {
        self.index.layout.format
    }

    /// What `firstlight table list` shows.
    pub fn summary(&self, name: &str) -> TableSummary {
        let layout = &self.index.layout;
        let columns = self.schema().fields().iter();
        TableSummary {
            name: name.to_owned(),
            path: layout.definition.path.clone(),
            format: layout.format.to_string(),
            columns: columns
                .map(|field| Column { name: field.name().clone(), sql_type: sql_type_name(field.data_type()) })
                .collect(),
            files: layout.files.len() as u64,
            blocks: layout.blocks.len() as u64,
            bytes: layout.files.iter().map(|file| file.size_bytes).sum(),
            rows: self.row_counts.iter().sum(),
            sample: None,
            source: None,
        }
    }

    /// The number of blocks. Their ids count up from zero.
    pub fn block_count(&self) -> u32 {
        self.index.layout.blocks.len() as u32
    }

    /// The offset that is added to block ids when blocks are assigned to maps. When files are added or removed, a
    /// refresh chooses it so that most blocks keep their numbers, and so stay on the nodes that have cached them.
    pub fn first_number(&self) -> i64 {
        self.index.layout.refresh_info.first_number
    }

    /// The block's size: its rows for Parquet, and its stored bytes for text.
    #[inline]
    pub fn weight(&self, block: BlockId) -> u64 {
        self.index.layout.blocks[block as usize].weight
    }

    /// The sum of all the blocks' weights.
    pub fn total_weight(&self) -> u64 {
        *self.total_weight.get_or_init(|| self.index.layout.blocks.iter().map(|block| block.weight).sum())
    }

    /// About how much memory the index takes.
    pub fn memory_bytes(&self) -> u64 {
        let Index { layout, statistics, .. } = &*self.index;
        let files = layout.files.iter().map(|file| size_of_val(file) + file.path.len());
        let columns = statistics
            .iter()
            .map(|column| COLUMN_OVERHEAD_BYTES + 3 * column.min.to_data().get_slice_memory_size().unwrap_or(0));
        (self.encoded.len() + size_of_val(&layout.blocks[..]) + files.chain(columns).sum::<usize>()) as u64
    }

    /// The block's file and range. The path is relative to the table's folder; for a single-file table it is the file's
    /// name.
    pub fn receipt(&self, block: BlockId) -> BlockReceipt {
        let block = &self.index.layout.blocks[block as usize];
        let file = self.index.layout.files[block.file as usize].path.clone();
        match self.format() {
            Format::Parquet => BlockReceipt::Rows { file, first_row: block.start, rows: block.weight },
            Format::Csv | Format::JsonLines | Format::Lines => {
                BlockReceipt::Bytes { file, start: block.start, end: block.end() }
            }
        }
    }

    /// The full path of the block's file.
    pub fn path(&self, block: BlockId) -> PathBuf {
        let layout = &self.index.layout;
        layout.folder.path_of(&layout.files[layout.blocks[block as usize].file as usize])
    }

    /// A column's block statistics.
    pub fn statistics(&self, column: usize) -> &ColumnStatistics {
        &self.index.statistics[column]
    }

    /// The rows in each block; null for text.
    pub fn row_counts(&self) -> &UInt64Array {
        &self.row_counts
    }

    /// Decodes these columns of a block, in the order given, one batch at a time.
    ///
    /// **A `Utf8` column may come as `Dictionary(Int32, Utf8)`**, in some blocks and not in others. Every other column
    /// has its type in [`Table::schema`]. Batches of a block share their dictionary's values where the file does.
    /// The key under a null is not a valid code. With no columns, the batches carry only their row counts.
    pub fn batches(&self, block: BlockId, columns: &[usize]) -> Result<BlockBatches, Failure> {
        BlockBatches::open(self, block, columns, Form::Plain)
    }

    /// Like [`Table::batches`], but the batches are larger, and **any flat column may come as `Dictionary(UInt16,
    /// _)`**. Whether it does depends only on the file. Such a dictionary has no NULL entry, and every key is valid,
    /// even under a null.
    pub fn dictionary_batches(&self, block: BlockId, columns: &[usize]) -> Result<BlockBatches, Failure> {
        BlockBatches::open(self, block, columns, Form::Dictionary)
    }

    /// Collects [`Table::batches`]. Prefer that where a block may be large: a compressed text file is one block.
    pub fn read(&self, block: BlockId, columns: &[usize]) -> Result<BlockRows, Failure> {
        if let Some(rows) = self.copy.as_ref().map_or(Ok(None), |copy| copy(block, columns))? {
            return Ok(rows);
        }
        let mut reader = self.batches(block, columns)?;
        let batches = reader.by_ref().collect::<Result<_, _>>()?;
        if self.definition().skip_bad_records {
            self.bad_records.lock().insert(block, reader.skipped_records());
        }
        Ok(BlockRows { batches, skipped_records: reader.skipped_records() })
    }

    /// How many records the block skips, if that is known without reading it again: [`Table::read`] remembers.
    pub fn known_bad_records(&self, block: BlockId) -> Option<u64> {
        let may_skip = self.definition().skip_bad_records && self.format() != Format::Parquet;
        if may_skip { self.bad_records.lock().get(&block).copied() } else { Some(0) }
    }
}

impl fmt::Debug for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Table({} at {})", self.definition().path, self.version)
    }
}
