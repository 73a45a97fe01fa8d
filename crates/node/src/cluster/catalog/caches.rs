//! What a node caches of tables: their indexes, their decoded columns, their memos, and the bytes that it has fetched.

use std::hash::Hash;
use std::sync::Arc;

use firstlight_compute::memos::Memos;
use firstlight_model::{SegmentId, TableVersion};
use firstlight_storage::tables::{DecodedColumns, Sample, Segment, Table};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

use super::Catalog;

const CACHED_INDEXES: usize = 256;

pub(super) type IndexKey = (TableVersion, Vec<SegmentId>);

impl Catalog {
    /// The cache of tables' decoded columns.
    pub(crate) fn decoded(&self) -> &DecodedColumns {
        &self.decoded
    }

    /// What queries have mapped of tables' blocks.
    pub(crate) fn memos(&self) -> &Arc<Memos> {
        &self.memos
    }

    /// Has the caches make room for jobs' state, or grow back, given that the heap now has `heap_bytes`. Columns give way
    /// first, since a memo saves more for its size.
    pub(crate) fn resize_caches_for(&self, heap_bytes: u64) {
        self.memos.resize(self.decoded.room_in(heap_bytes.saturating_sub(self.memos.bytes())));
        self.decoded.resize_for(heap_bytes);
    }

    pub(super) fn attach_caches(&self, table: Table) -> Arc<Table> {
        Arc::new(table.sharing(self.decoded.clone()).cached_in(self.cache.clone()))
    }
}

/// Weighs indexes for a cache of so many bytes. Every query of a stream, and every extension of its sample, makes new
/// ones that are larger than the last, so a bound on their number would not do.
#[derive(Clone)]
pub(super) struct IndexSize(pub(super) u64);

impl IndexSize {
    pub(super) fn cache<Key: Eq + Hash, Index: Clone>(self) -> Cache<Key, Index, IndexSize>
    where
        IndexSize: Weighter<Key, Index>,
    {
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(CACHED_INDEXES).weight_capacity(self.0);
        let options = options.build().expect("the options are complete");
        Cache::with_options(options, self, Default::default(), Default::default())
    }

    /// The weight is capped, so that even a huge index is cached: loading it for every job would cost more.
    fn capped(&self, bytes: u64) -> u64 {
        bytes.clamp(self.0 / CACHED_INDEXES as u64, self.0 / 3)
    }
}

impl Weighter<IndexKey, Arc<Table>> for IndexSize {
    fn weight(&self, _: &IndexKey, table: &Arc<Table>) -> u64 {
        self.capped(table.memory_bytes() + table.sample().map_or(0, Sample::memory_bytes))
    }
}

impl Weighter<SegmentId, Arc<Segment>> for IndexSize {
    fn weight(&self, _: &SegmentId, segment: &Arc<Segment>) -> u64 {
        self.capped(segment.memory_bytes())
    }
}
