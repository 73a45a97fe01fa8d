//! A table's links to its node's caches, and the names under which its blocks are found there.
//!
//! Invariant: a key covers all that decides the cached value, and nothing else. It never holds a table's version or a
//! block's id, so a change to a table invalidates only the entries of the files that changed.
//!
//! | Cache | Key |
//! | --- | --- |
//! | Decoded columns | the block's name; the column's name and type; the table's reading options; which of its members are read |
//! | A sample's masks and key bytes | the block's name; the sample's design; which rows are extreme, or gone |
//! | Footers (`parquet/footer.rs`) | the file's identity |
//! | Fetched bytes (`objects/version.rs`) | the file's identity; the range of bytes |

use std::hash::Hash;
use std::sync::Arc;

use arrow::datatypes::Fields;
use firstlight_model::BlockId;
use firstlight_model::api::TableDefinition;
use xxhash_rust::xxh3::Xxh3Default;

use super::decoded::{ColumnKey, DecodedColumns};
use super::{Format, Table};
use crate::objects::DiskCache;

/// Names a block in whichever table or version it is: a digest of its file's full path, size and fingerprint, and of
/// its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BlockName(pub(super) u128);

#[derive(Clone, Default)]
pub(super) struct Caches {
    pub decoded: Option<Arc<DecodedColumns>>,
    /// For each column, a digest of how it is decoded. It is empty without `decoded`.
    pub column_digests: Arc<[u128]>,
    /// See [`Table::for_one_pass`].
    pub is_read_once: bool,
    /// See [`Table::needing_only`], which also changes the digests of the columns that it narrows.
    pub fields_to_decode: Option<Fields>,
    pub disk: Option<Arc<DiskCache>>,
}

impl Table {
    /// Makes the table share its decoded columns through the cache `decoded`.
    pub fn sharing(mut self, decoded: Arc<DecodedColumns>) -> Table {
        self.sample = self.sample.take().map(|sample| sample.equipped(|files| files.sharing(decoded.clone())));
        // Text is not cached: every column must be parsed to find the bad records, whichever ones are requested.
        if self.format() == Format::Parquet {
            self.caches = Caches { decoded: Some(decoded), column_digests: self.column_digests(), ..self.caches };
        }
        self
    }

    /// Makes the table cache in `disk` what it reads from an object store.
    pub fn cached_in(mut self, disk: Arc<DiskCache>) -> Table {
        self.sample = self.sample.take().map(|sample| sample.equipped(|files| files.cached_in(disk.clone())));
        self.caches.disk = self.is_remote().then_some(disk);
        self
    }

    /// The same table, for a pass over columns that no query has asked for. It uses the decoded columns that are cached,
    /// but adds none: they would cost fresh memory, and evict those that queries need.
    pub fn for_one_pass(&self) -> Table {
        Table { caches: Caches { is_read_once: true, ..self.caches.clone() }, ..self.clone() }
    }

    pub(crate) fn block_name(&self, block: BlockId) -> BlockName {
        let layout = &self.index.layout;
        let block = layout.block(block);
        let file = &layout.files[block.file as usize];
        // A path's own hash leaves out its separators.
        let path = layout.folder.path_of(file).into_os_string();
        BlockName(digest((path, file.size_bytes, file.fingerprint, &file.logged, block.start, block.weight)))
    }

    /// The cache of decoded columns, and the key there of what follows from a block's rows and from `inputs` alone.
    pub(super) fn derived_entry(&self, block: BlockId, inputs: impl Hash) -> Option<(&DecodedColumns, ColumnKey)> {
        self.caches.decoded.as_deref().map(|cache| (cache, (self.block_name(block), digest(inputs))))
    }

    /// Those of a block's `columns` that a read would now have to decode.
    pub(super) fn uncached(&self, block: BlockId, columns: &[usize]) -> Vec<usize> {
        let Some(cache) = &self.caches.decoded else { return columns.to_vec() };
        let name = self.block_name(block);
        columns.iter().copied().filter(|&column| !cache.contains((name, self.caches.column_digests[column]))).collect()
    }

    fn column_digests(&self) -> Arc<[u128]> {
        // The whole definition is taken, so that a new reading option cannot be forgotten here.
        let options = format!("{:?}", TableDefinition { path: String::new(), ..self.definition().clone() });
        // Only these files are checked against their checksums.
        let options = digest((options, self.index.layout.folder.is_managed(), self.file_list().is_some()));
        self.schema().fields().iter().map(|field| digest((options, field.name(), field.data_type()))).collect()
    }
}

/// A digest for use by this build alone: [`Hash`] may differ between builds.
pub(super) fn digest(value: impl Hash) -> u128 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest128()
}
