//! A node's in-memory cache of recently decoded chunks, table blocks, decisions and indexes of its streams.
//!
//! Invariant: everything here can be read again from storage, so any entry may be evicted.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use firstlight_model::BlockId;
use firstlight_model::stream::{Decision, StreamId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::ChunkRows;
use crate::tables::{BlockName, Table};

const CACHED_PAGES: usize = 256;
const CACHED_PARTS: usize = 4096;

/// Queries that keep up need a chunk only briefly. This limit stops a slow stream from filling the cache with old ones.
const CHUNKS_PER_PARTITION: u64 = 64;

/// A query reads a block in far less time. Without an expiry, each query that fell behind would leave blocks cached for
/// ever.
const BLOCK_TTL: Duration = Duration::from_secs(20);

#[derive(Clone, PartialEq, Eq, Hash)]
enum CacheKey {
    Chunk(StreamId, u32, u64),
    /// Some columns of a block of a table's file. One block holds many small chunks.
    Block(BlockName, Vec<String>),
}

#[derive(Clone)]
enum Cached {
    Chunk(Arc<ChunkRows>),
    Block(Arc<[RecordBatch]>, Instant),
}

/// Entries in order of insertion. Eviction is first in, first out, because a stream is read in order.
#[derive(Default)]
struct Queue {
    held: HashMap<CacheKey, (Cached, usize)>,
    order: VecDeque<CacheKey>,
    bytes: usize,
}

impl Queue {
    /// Keeps the entries that `is_wanted`, and also evicts expired blocks.
    fn retain(&mut self, is_wanted: impl Fn(&CacheKey) -> bool) {
        let now = Instant::now();
        let has_expired = |held: &Cached| matches!(held, Cached::Block(_, read) if now - *read > BLOCK_TTL);
        let dropped = self.held.extract_if(|key, (held, _)| !is_wanted(key) || has_expired(held));
        self.bytes -= dropped.map(|(_, (_, bytes))| bytes).sum::<usize>();
        self.order.retain(|key| self.held.contains_key(key));
    }
}

pub(super) struct StreamCache {
    queue: Mutex<Queue>,
    bytes_max: usize,
    /// Pages of decisions and parts of tables, by their keys in the shared store.
    pub(super) pages: Cache<String, Arc<[Decision]>>,
    pub(super) parts: Cache<String, Arc<Table>>,
}

impl StreamCache {
    pub(super) fn new(bytes_max: u64) -> StreamCache {
        let (pages, parts) = (Cache::new(CACHED_PAGES), Cache::new(CACHED_PARTS));
        StreamCache { queue: Mutex::default(), bytes_max: bytes_max as usize, pages, parts }
    }

    pub(super) fn chunk(&self, stream: StreamId, partition: u32, seq: u64) -> Option<Arc<ChunkRows>> {
        let Cached::Chunk(rows) = self.get(&CacheKey::Chunk(stream, partition, seq))? else { return None };
        Some(rows)
    }

    pub(super) fn keep_chunk(&self, stream: StreamId, partition: u32, seq: u64, rows: Arc<ChunkRows>) {
        self.forget_before(stream, partition, seq.saturating_sub(CHUNKS_PER_PARTITION));
        let bytes = rows.bytes;
        self.keep(CacheKey::Chunk(stream, partition, seq), Cached::Chunk(rows), bytes);
    }

    pub(super) fn block<Why>(
        &self,
        (table, block, columns): (&Table, BlockId, &[usize]),
        read: impl FnOnce() -> Result<Vec<RecordBatch>, Why>,
    ) -> Result<Arc<[RecordBatch]>, Why> {
        // A column's position depends on the stream's revision, and its name does not.
        let names = columns.iter().map(|&column| table.schema().field(column).name().clone());
        let key = CacheKey::Block(table.block_name(block), names.collect());
        if let Some(Cached::Block(batches, _)) = self.get(&key) {
            return Ok(batches);
        }
        let batches: Arc<[RecordBatch]> = read()?.into();
        // A minimum size bounds the number of entries, even if they are empty.
        let bytes = batches.iter().map(RecordBatch::get_array_memory_size).sum::<usize>().max(1 << 16);
        // Evict the expired blocks.
        self.queue.lock().retain(|_| true);
        self.keep(key, Cached::Block(batches.clone(), Instant::now()), bytes);
        Ok(batches)
    }

    pub(super) fn forget_before(&self, stream: StreamId, partition: u32, seq: u64) {
        let is_old = |key: &CacheKey| match *key {
            CacheKey::Chunk(id, at, old) => (id, at) == (stream, partition) && old < seq,
            CacheKey::Block(..) => false,
        };
        self.queue.lock().retain(|key| !is_old(key));
    }

    pub(super) fn forget(&self, stream: StreamId) {
        self.queue.lock().retain(|key| !matches!(*key, CacheKey::Chunk(id, ..) if id == stream));
    }

    fn get(&self, key: &CacheKey) -> Option<Cached> {
        self.queue.lock().held.get(key).map(|(held, _)| held.clone())
    }

    fn keep(&self, key: CacheKey, held: Cached, bytes: usize) {
        let queue = &mut *self.queue.lock();
        if queue.held.contains_key(&key) {
            return;
        }
        while queue.bytes + bytes > self.bytes_max
            && let Some(oldest) = queue.order.pop_front()
        {
            queue.bytes -= queue.held.remove(&oldest).map_or(0, |(_, bytes)| bytes);
        }
        queue.bytes += bytes;
        queue.order.push_back(key.clone());
        queue.held.insert(key, (held, bytes));
    }
}
