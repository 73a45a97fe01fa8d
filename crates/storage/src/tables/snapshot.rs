//! One version of a table: its index, and what can be told from that without reading a file.

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_model::api::{BlockReceipt, Column, TableDefinition, TableSummary};
use firstlight_model::{BlockId, BlockSet, Failure, Numbering, TableVersion};
use parking_lot::Mutex;

use super::caches::Caches;
use super::index::{Index, IndexRoot, Part};
use super::zone_map::ZoneMap;
use super::{CopyReader, Format, Sample, sql_type_name};

/// An immutable snapshot of a table's index. It holds no file open.
///
/// Methods that take a block or a column panic if it is out of range.
#[derive(Clone)]
pub struct Table {
    pub(super) index: Arc<Index>,
    pub(super) zone_map: Arc<ZoneMap>,
    /// See [`Table::recipe`].
    pub(super) recipe: Option<Bytes>,
    pub(super) has_stored_parts: bool,
    pub(super) version: TableVersion,
    /// The version of the index without `sample`.
    pub(super) files_version: TableVersion,
    pub(super) sample: Option<Sample>,
    /// See [`Table::with_key_samples`].
    pub(super) key_samples: Vec<Arc<Table>>,
    /// See [`Table::known_bad_records`].
    pub(super) bad_records: Arc<Mutex<HashMap<BlockId, u64>>>,
    pub(super) caches: Caches,
    /// See [`Table::with_copy`].
    pub(super) copy: Option<Arc<CopyReader>>,
}

impl Table {
    /// The table of an index that has just been built.
    pub(super) fn of(index: Index) -> Table {
        let version = index.digest();
        Table::new(index, version)
    }

    pub(super) fn new(index: Index, version: TableVersion) -> Table {
        Table {
            zone_map: Arc::new(ZoneMap::new(&index)),
            index: Arc::new(index),
            recipe: None,
            has_stored_parts: false,
            version,
            files_version: version,
            sample: None,
            key_samples: Vec::new(),
            bad_records: Arc::default(),
            caches: Caches::default(),
            copy: None,
        }
    }

    /// The whole index in one piece. It does not include the sample.
    pub fn to_bytes(&self) -> Bytes {
        self.recipe.clone().unwrap_or_else(|| self.index.encode(self.files_version, self.index.layout.files.parts()))
    }

    /// The reverse of [`Table::to_bytes`]. It touches none of the table's files.
    pub fn from_bytes(bytes: &[u8]) -> Result<Table, Failure> {
        Table::from_parts(IndexRoot::from_bytes(bytes)?, Vec::new())
    }

    /// The index as a root, and the parts to store beside that. A table of one part needs only its root.
    pub fn to_parts(&self) -> (Bytes, &[Arc<Part>]) {
        match self.index.layout.files.parts() {
            parts @ [_, _, ..] if self.recipe.is_none() => (self.index.encode(self.files_version, &[]), parts),
            _ => (self.to_bytes(), &[]),
        }
    }

    /// The reverse of [`Table::to_parts`].
    pub fn from_parts(root: IndexRoot, parts: Vec<Arc<Part>>) -> Result<Table, Failure> {
        let has_stored_parts = !parts.is_empty();
        root.complete(parts).map(|(index, version)| Table { has_stored_parts, ..Table::new(index, version) })
    }

    /// The parts that were given to [`Table::from_parts`].
    pub fn stored_parts(&self) -> &[Arc<Part>] {
        if self.has_stored_parts { self.index.layout.files.parts() } else { &[] }
    }

    /// The `snapshot` that was given to [`Table::join`], if any.
    pub fn recipe(&self) -> Option<Bytes> {
        self.recipe.clone()
    }

    /// The digest of the index, and of the sample if there is one. Indexing unchanged files again gives the same version.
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
            blocks: self.block_count().into(),
            bytes: layout.files.bytes(),
            rows: (layout.format == Format::Parquet || self.block_count() == 0).then(|| self.total_weight()),
            sample: None,
            source: None,
            saved: None,
            id: None,
        }
    }

    /// The number of blocks. Their ids count up from zero.
    pub fn block_count(&self) -> u32 {
        self.index.layout.files.block_count()
    }

    /// The numbers by which blocks are placed on nodes. A file's blocks keep theirs while other files come and go.
    pub fn numbering(&self) -> &Numbering {
        &self.index.layout.refresh_info.numbering
    }

    /// The block's size: its rows for Parquet, and its stored bytes for text.
    #[inline]
    pub fn weight(&self, block: BlockId) -> u64 {
        self.index.layout.block(block).weight
    }

    /// The sum of these blocks' weights.
    pub fn weight_of(&self, blocks: &BlockSet) -> u64 {
        blocks.ranges().iter().map(|range| self.index.layout.files.weight_of(range.clone())).sum()
    }

    /// The sum of all the blocks' weights.
    pub fn total_weight(&self) -> u64 {
        self.index.layout.files.weight_of(0..self.block_count())
    }

    /// About how much memory the index takes.
    pub fn memory_bytes(&self) -> u64 {
        (self.index.layout.files.memory_bytes() + self.zone_map.memory_bytes()) as u64
    }

    /// The block's file and range. The path is relative to the table's folder; for a single-file table it is the file's
    /// name.
    pub fn receipt(&self, block: BlockId) -> BlockReceipt {
        let block = self.index.layout.block(block);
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
        layout.folder.path_of(layout.file_of(block))
    }
}

impl fmt::Debug for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Table({} at {})", self.definition().path, self.version)
    }
}
