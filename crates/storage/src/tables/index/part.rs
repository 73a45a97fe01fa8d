//! A part of an index: some neighbouring files, with their blocks and their statistics.
//!
//! Invariant: a part is immutable, and says nothing of its position. So any version that has its files can share it.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{UInt64Array, new_null_array};
use arrow::datatypes::Field;
use bytes::Bytes;
use firstlight_model::{BlockId, Failure, stored};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::encoding::{compressed, decompressed};
use super::{BlockRuns, PAGE_BLOCKS, PagedStatistics};
use crate::tables::files::FileEntry;
use crate::tables::{ColumnStatistics, Format};

/// The digest of a part's contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartId(u128);

impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// A part of a table's index. Its files and blocks are numbered from zero.
#[derive(Serialize, Deserialize)]
pub struct Part {
    id: PartId,
    format: Format,
    pub(super) files: Vec<FileEntry>,
    pub(super) file_bytes: u64,
    pub(super) blocks: BlockRuns,
    /// By the column's name. A column that has no entry is null in all the part's files.
    pub(super) columns: Arc<BTreeMap<String, PagedStatistics>>,
    /// See [`Part::derived`].
    #[serde(skip)]
    derived: Mutex<HashMap<u128, ColumnStatistics>>,
}

impl Part {
    pub(super) fn new(
        format: Format,
        files: Vec<FileEntry>,
        blocks: BlockRuns,
        columns: BTreeMap<String, PagedStatistics>,
    ) -> Part {
        let (file_bytes, columns) = (files.iter().map(|file| file.size_bytes).sum(), Arc::new(columns));
        let part =
            Part { id: PartId::default(), format, files, file_bytes, blocks, columns, derived: Mutex::default() };
        Part { id: PartId(xxh3_128(&stored::encode(&part))), ..part }
    }

    /// The same part, with its files' paths below `folder`.
    pub(in crate::tables) fn in_folder(self: &Arc<Part>, folder: &Path) -> Arc<Part> {
        if folder.as_os_str().is_empty() {
            return self.clone();
        }
        let moved =
            |file: &FileEntry| FileEntry { path: folder.join(&file.path).display().to_string(), ..file.clone() };
        Arc::new(Part {
            id: PartId(xxh3_128(&stored::encode(&(self.id, folder.to_string_lossy())))),
            files: self.files.iter().map(moved).collect(),
            blocks: self.blocks.clone(),
            columns: self.columns.clone(),
            derived: Mutex::default(),
            ..**self
        })
    }

    /// The name by which versions list it.
    pub fn id(&self) -> PartId {
        self.id
    }

    /// Its stored form.
    pub fn to_bytes(&self) -> Bytes {
        compressed(Vec::new(), self)
    }

    /// The reverse of [`Part::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Part, Failure> {
        decompressed(bytes)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let file_bytes = self.files.first().map_or(0, |file| size_of_val(file) + file.path.len());
        let column_bytes: usize = self.columns.values().map(PagedStatistics::memory_bytes).sum();
        self.files.len() * file_bytes + self.blocks.memory_bytes() + column_bytes
    }

    /// The rows in each of these blocks; null for text.
    pub(in crate::tables) fn block_rows(&self, blocks: Range<BlockId>) -> UInt64Array {
        rows_weighing(self.format, self.blocks.weights(blocks))
    }

    /// The blocks of each page.
    pub(in crate::tables) fn pages(&self) -> impl Iterator<Item = Range<BlockId>> + use<> {
        let end = self.blocks.len();
        (0..end).step_by(PAGE_BLOCKS).map(move |first| first..end.min(first + PAGE_BLOCKS as BlockId))
    }

    /// A column's statistics, with an entry for each of these blocks.
    pub(in crate::tables) fn block_statistics(&self, field: &Field, blocks: Range<BlockId>) -> ColumnStatistics {
        match self.columns.get(field.name()) {
            Some(column) => column.of_blocks(blocks.start as usize..blocks.end as usize),
            None => all_null(field, self.block_rows(blocks)),
        }
    }

    /// A column's statistics, with an entry for each page.
    pub(in crate::tables) fn page_statistics(&self, field: &Field) -> ColumnStatistics {
        let weight = |page: Range<BlockId>| self.blocks.weight_before(page.end) - self.blocks.weight_before(page.start);
        match self.columns.get(field.name()) {
            Some(column) => column.of_pages(|| self.block_rows(0..self.blocks.len())).clone(),
            None => all_null(field, rows_weighing(self.format, self.pages().map(weight))),
        }
    }

    /// Statistics that follow from the part and from the inputs that have this `digest`. They are kept for later versions.
    pub(in crate::tables) fn derived(&self, digest: u128, make: impl FnOnce() -> ColumnStatistics) -> ColumnStatistics {
        let known = self.derived.lock().get(&digest).cloned();
        known.unwrap_or_else(|| {
            let made = make();
            self.derived.lock().insert(digest, made.clone());
            made
        })
    }
}

/// The rows in blocks of these weights. Text is weighed in bytes, so its rows are unknown.
pub(super) fn rows_weighing(format: Format, weights: impl Iterator<Item = u64>) -> UInt64Array {
    if format == Format::Parquet { Vec::from_iter(weights).into() } else { UInt64Array::new_null(weights.count()) }
}

fn all_null(field: &Field, rows: UInt64Array) -> ColumnStatistics {
    ColumnStatistics::alike(new_null_array(field.data_type(), rows.len()), rows)
}
