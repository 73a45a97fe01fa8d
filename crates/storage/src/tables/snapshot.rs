//! One version of a table: its index, and what can be told from that without reading a file.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::UInt64Array;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_model::api::{BlockReceipt, Column, TableDefinition, TableSummary};
use firstlight_model::{BlockId, BlockSet, Failure, Numbering, TableVersion};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::caches::Caches;
use super::index::Index;
use super::{ColumnStatistics, CopyReader, Format, Sample, sql_type_name};

/// What the arrays of one column's statistics take in memory even if they are empty.
const COLUMN_OVERHEAD_BYTES: usize = 2 << 10;

/// An immutable snapshot of a table's index. It holds no file open.
///
/// Methods that take a block or a column panic if it is out of range.
#[derive(Clone)]
pub struct Table {
    pub(super) index: Arc<Index>,
    pub(super) encoded: Bytes,
    pub(super) version: TableVersion,
    /// The version of the index without `sample`.
    pub(super) files_version: TableVersion,
    pub(super) sample: Option<Sample>,
    pub(super) row_counts: UInt64Array,
    pub(super) total_weight: u64,
    /// See [`Table::known_bad_records`].
    pub(super) bad_records: Arc<Mutex<HashMap<BlockId, u64>>>,
    pub(super) caches: Caches,
    /// See [`Table::with_copy`].
    pub(super) copy: Option<Arc<CopyReader>>,
}

impl Table {
    /// The table of `index`, which can be loaded again from `encoded`.
    pub(super) fn new(index: Index, encoded: Bytes) -> Table {
        let (version, blocks) = (TableVersion(xxh3_128(&encoded)), &index.layout.blocks);
        let row_counts = match index.layout.format {
            Format::Parquet => UInt64Array::from_iter_values(blocks.iter().map(|block| block.weight)),
            Format::Csv | Format::JsonLines | Format::Lines => UInt64Array::new_null(blocks.len()),
        };
        Table {
            total_weight: blocks.iter().map(|block| block.weight).sum(),
            index: Arc::new(index),
            encoded,
            version,
            files_version: version,
            sample: None,
            row_counts,
            bad_records: Arc::default(),
            caches: Caches::default(),
            copy: None,
        }
    }

    /// The index, for storing and for sending to other nodes. It does not include the sample.
    pub fn to_bytes(&self) -> Bytes {
        self.encoded.clone()
    }

    /// The reverse of [`Table::to_bytes`]. It touches none of the table's files.
    pub fn from_bytes(bytes: &[u8]) -> Result<Table, Failure> {
        Ok(Table::new(Index::decode(bytes)?, Bytes::copy_from_slice(bytes)))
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
        let (path, format) = match &layout.folder.log_schema {
            // Outputs and programs are kept out of this path, which a name in a catalog would not do.
            Some(log) => (layout.folder.path.display().to_string(), format!("{:?}", log.format)),
            None => (layout.definition.path.clone(), layout.format.to_string()),
        };
        TableSummary {
            name: name.to_owned(),
            path,
            format,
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

    /// The numbers by which blocks are placed on nodes. A file's blocks keep theirs while other files come and go.
    pub fn numbering(&self) -> &Numbering {
        &self.index.layout.refresh_info.numbering
    }

    /// The block's size: its rows for Parquet, and its stored bytes for text.
    #[inline]
    pub fn weight(&self, block: BlockId) -> u64 {
        self.index.layout.blocks[block as usize].weight
    }

    /// The sum of these blocks' weights.
    pub fn weight_of(&self, blocks: &BlockSet) -> u64 {
        blocks.iter().map(|block| self.weight(block)).sum()
    }

    /// The sum of all the blocks' weights.
    pub fn total_weight(&self) -> u64 {
        self.total_weight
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
}

impl fmt::Debug for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Table({} at {})", self.definition().path, self.version)
    }
}
