//! What a node has lately decoded of its streams. All of it can be read again, so anything may be dropped.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use firstlight_model::stream::{Decision, StreamId};
use firstlight_model::{BlockId, TableVersion};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::ChunkRows;
use crate::tables::Table;

const CACHED_PAGES: usize = 256;
const CACHED_PARTS: usize = 4096;

/// Queries that keep up need a chunk for a moment only. So a slow stream takes little of the budget.
const CHUNKS_PER_PARTITION: u64 = 64;

/// A query passes through a block in far less. Without an end, each that was briefly behind would leave some for ever.
const BLOCK_LIFE: Duration = Duration::from_secs(20);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Chunk(StreamId, u32, u64),
    /// Some columns of a block of a table's file. One block holds many small chunks.
    Block(TableVersion, BlockId, Vec<usize>),
}

#[derive(Clone)]
enum Held {
    Chunk(Arc<ChunkRows>),
    Block(Arc<[RecordBatch]>, Instant),
}

/// First in, first out, since a stream is read in order.
#[derive(Default)]
struct Queue {
    held: HashMap<Key, (Held, usize)>,
    order: VecDeque<Key>,
    bytes: usize,
}

impl Queue {
    /// Blocks that have outlived their use go too.
    fn retain(&mut self, is_wanted: impl Fn(&Key) -> bool) {
        let now = Instant::now();
        let has_expired = |held: &Held| matches!(held, Held::Block(_, read) if now - *read > BLOCK_LIFE);
        let dropped = self.held.extract_if(|key, (held, _)| !is_wanted(key) || has_expired(held));
        self.bytes -= dropped.map(|(_, (_, bytes))| bytes).sum::<usize>();
        self.order.retain(|key| self.held.contains_key(key));
    }
}

pub(super) struct Recent {
    queue: Mutex<Queue>,
    bytes_max: usize,
    /// By their keys in the shared store.
    pub(super) pages: Cache<String, Arc<[Decision]>>,
    pub(super) parts: Cache<String, Arc<Table>>,
}

impl Recent {
    pub(super) fn new(bytes_max: u64) -> Recent {
        let (pages, parts) = (Cache::new(CACHED_PAGES), Cache::new(CACHED_PARTS));
        Recent { queue: Mutex::default(), bytes_max: bytes_max as usize, pages, parts }
    }

    pub(super) fn chunk(&self, stream: StreamId, partition: u32, seq: u64) -> Option<Arc<ChunkRows>> {
        let Held::Chunk(rows) = self.get(&Key::Chunk(stream, partition, seq))? else { return None };
        Some(rows)
    }

    pub(super) fn keep_chunk(&self, stream: StreamId, partition: u32, seq: u64, rows: Arc<ChunkRows>) {
        self.forget_before(stream, partition, seq.saturating_sub(CHUNKS_PER_PARTITION));
        let bytes = rows.bytes;
        self.keep(Key::Chunk(stream, partition, seq), Held::Chunk(rows), bytes);
    }

    pub(super) fn block<Why>(
        &self,
        (table, block, columns): (&Table, BlockId, &[usize]),
        read: impl FnOnce() -> Result<Vec<RecordBatch>, Why>,
    ) -> Result<Arc<[RecordBatch]>, Why> {
        let key = Key::Block(table.version(), block, columns.to_vec());
        if let Some(Held::Block(batches, _)) = self.get(&key) {
            return Ok(batches);
        }
        let batches: Arc<[RecordBatch]> = read()?.into();
        // Counting what is empty as something keeps the queue itself bounded.
        let bytes = batches.iter().map(RecordBatch::get_array_memory_size).sum::<usize>().max(1 << 16);
        self.queue.lock().retain(|_| true);
        self.keep(key, Held::Block(batches.clone(), Instant::now()), bytes);
        Ok(batches)
    }

    pub(super) fn forget_before(&self, stream: StreamId, partition: u32, seq: u64) {
        let is_old =
            |key: &Key| matches!(*key, Key::Chunk(id, at, old) if (id, at) == (stream, partition) && old < seq);
        self.queue.lock().retain(|key| !is_old(key));
    }

    pub(super) fn forget(&self, stream: StreamId) {
        self.queue.lock().retain(|key| !matches!(*key, Key::Chunk(id, ..) if id == stream));
    }

    fn get(&self, key: &Key) -> Option<Held> {
        self.queue.lock().held.get(key).map(|(held, _)| held.clone())
    }

    fn keep(&self, key: Key, held: Held, bytes: usize) {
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
