//! A cache of [packed](super::packed) columns that a node's jobs share, so that a block is decoded once for all of them.
//!
//! Invariant: an entry holds exactly what [`BlockBatches`](super::BlockBatches) would decode, or a mask or key bytes of
//! a sample. Only a successful read inserts one, and `caches.rs` says what its key covers. A read still checks that its
//! file is unchanged, even on a hit.
//!
//! | Part | Holds | Admits a column | Evicts for |
//! | --- | --- | --- | --- |
//! | Two protected tiers | samples' lowest levels, and their next few | on its first miss | others of the same tier |
//! | The rest of the memory | all else, and what a full tier cannot | on its second, or its first among many jobs | any column; a shortage of memory |
//! | [Shared reads](super::SharedRead) | the blocks that several jobs are now reading | on its first miss | nothing |
//! | The node's disk | whatever was admitted | also on its first miss, if it is from an object store | its own bound |
//!
//! Packing costs time and fresh memory, which a single scan would never earn back. `journal/151-the-packed-cache.md` and
//! `journal/41-fresh-memory.md` have what else was tried.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use firstlight_model::Level;
use firstlight_model::profile::Tally;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::BlockName;
use super::column_files::{ColumnFiles, Offered};
use super::packed::PackedColumn;
use crate::objects::{DiskCache, RangeKey};

/// The approximate overhead of an entry, without its column.
const ENTRY_BYTES: u64 = 128;
const USUAL_COLUMN_BYTES: u64 = 1 << 18;

/// With this many jobs, a column that one of them decodes is likely to be wanted by another.
const SHARING_JOBS_MIN: usize = 8;

/// The capacity changes in this many steps, so that most calls to resize the cache do nothing.
const STEPS: u64 = 32;

/// Each protected tier holds the levels below its bound: the first 2 to 4 million rows of a sample, and then up to 16
/// times as many. Every exact scan reads all the levels, so in one tier the higher would evict the lower.
const TIER_ENDS: [Level; 2] = [5, 9];

/// Each protected tier has one part in this many of the capacity.
const TIER_SHARE: u64 = 8;

/// The cache of a node with about three cores, whose columns one thread can pack and write as fast as they are decoded.
const BYTES_PER_WRITER: u64 = 4 << 30;
const WRITERS_MAX: u64 = 16;

/// How many first misses are remembered, at the least.
const MISSES_MIN: usize = 1 << 15;

/// A block, and a digest of which column is meant and of how it is decoded.
pub(super) type ColumnKey = (BlockName, u128);

type Columns = Cache<ColumnKey, Arc<PackedColumn>, Size>;

/// A bounded cache of decoded Parquet columns. Nothing in it depends on a query.
pub struct DecodedColumns {
    tiers: [Columns; TIER_ENDS.len()],
    unprotected: Columns,
    /// The columns of each block that is in a shared read, by their digests.
    pinned: Mutex<HashMap<BlockName, HashMap<u128, Arc<PackedColumn>>>>,
    files: Option<ColumnFiles>,
    /// Digests of the keys that have been missed lately.
    missed: Cache<u64, ()>,
    capacity_bytes: u64,
    heap_bytes_max: u64,
    /// What `unprotected` is now limited to.
    limit_bytes: AtomicU64,
    is_shared: AtomicBool,
    /// Whether the cache lacked room when it was last resized. Finding that out takes a lock on each of its shards.
    was_full: AtomicBool,
    hits: AtomicU64,
    misses: AtomicU64,
}

/// What a block is of, which decides where its columns are kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockKind {
    Table,
    /// A stream's files are soon compacted into others, so their columns are not worth writing to the disk.
    Stream,
    Sample(Level),
}

/// The outcome of a lookup.
pub(super) enum Lookup {
    Hit(Arc<PackedColumn>),
    /// The column is likely to be wanted again, so the caller should insert it once it is decoded.
    Admitted,
    NotAdmitted,
}

impl DecodedColumns {
    /// An empty cache that takes at most this much memory.
    pub fn new(capacity_bytes: u64) -> DecodedColumns {
        let columns_in = |bytes: u64| (bytes / USUAL_COLUMN_BYTES) as usize + 1;
        let part = |bytes: u64| Cache::with_weighter(columns_in(bytes), bytes, Size);
        let limit_bytes = capacity_bytes - DecodedColumns::protected_bytes(capacity_bytes);
        DecodedColumns {
            tiers: TIER_ENDS.map(|_| part(capacity_bytes / TIER_SHARE)),
            unprotected: part(limit_bytes),
            pinned: Mutex::default(),
            files: None,
            missed: Cache::new(MISSES_MIN.max(8 * columns_in(capacity_bytes))),
            capacity_bytes,
            heap_bytes_max: u64::MAX,
            limit_bytes: AtomicU64::new(limit_bytes),
            is_shared: AtomicBool::new(false),
            was_full: AtomicBool::new(capacity_bytes == 0),
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
        }
    }

    /// Has the cache give way once the process's heap, of which it is a part, is larger than this.
    pub fn within_heap_of(self, heap_bytes_max: u64) -> DecodedColumns {
        DecodedColumns { heap_bytes_max, ..self }
    }

    /// Keeps columns on `disk` too, where they serve this `build` after a restart as well.
    pub fn backed_by(self, disk: Arc<DiskCache>, build: &'static str) -> DecodedColumns {
        let writers = (self.capacity_bytes / BYTES_PER_WRITER).clamp(1, WRITERS_MAX) as usize;
        let has_room = disk.capacity_bytes() >= USUAL_COLUMN_BYTES;
        DecodedColumns { files: has_room.then(|| ColumnFiles::start(disk, build, writers)), ..self }
    }

    /// How much of a cache of this size is never given up for jobs' state.
    pub fn protected_bytes(capacity_bytes: u64) -> u64 {
        capacity_bytes / TIER_SHARE * TIER_ENDS.len() as u64
    }

    /// Tells the admission policy how many jobs the node works on.
    pub fn set_running_jobs(&self, jobs: usize) {
        self.is_shared.store(jobs >= SHARING_JOBS_MIN, Relaxed);
    }

    /// How much caches may add to a heap that now has `heap_bytes`, once the columns that can be evicted are.
    pub fn room_in(&self, heap_bytes: u64) -> u64 {
        self.heap_bytes_max.saturating_sub(heap_bytes.saturating_sub(self.unprotected.weight()))
    }

    /// Shrinks the cache, or lets it grow back, given that the heap now has `heap_bytes`.
    /// State that does not fit must be spilled, while an evicted column is only read again.
    pub fn resize_for(&self, heap_bytes: u64) {
        let room_bytes = self.room_in(heap_bytes);
        let unprotected_bytes = self.capacity_bytes.saturating_sub(self.tiers.iter().map(Cache::weight).sum());
        let step_bytes = (self.capacity_bytes / STEPS).max(1);
        let bytes = room_bytes.min(unprotected_bytes) / step_bytes * step_bytes;
        if self.limit_bytes.swap(bytes, Relaxed) != bytes {
            self.unprotected.set_capacity(bytes);
        }
        self.was_full.store(!self.has_room(), Relaxed);
    }

    /// The memory that the cache now uses.
    pub fn bytes(&self) -> u64 {
        self.tiers.iter().chain([&self.unprotected]).map(Cache::weight).sum()
    }

    /// How many lookups have found their column, in memory or on the disk.
    pub fn hits(&self) -> u64 {
        self.hits.load(Relaxed)
    }

    /// How many lookups have not found their column.
    pub fn misses(&self) -> u64 {
        self.misses.load(Relaxed)
    }

    pub(super) fn look_up(&self, key: ColumnKey, kind: BlockKind, data_type: &DataType) -> Lookup {
        let from_disk = || {
            let column = self.files_for(kind)?.read(key, data_type)?;
            self.hold(key, kind, column.clone());
            Some(column)
        };
        match self.counted(self.in_memory(key, kind).or_else(from_disk)) {
            Some(column) => Lookup::Hit(column),
            None if self.admits(key, kind) => Lookup::Admitted,
            None => Lookup::NotAdmitted,
        }
    }

    /// Like [`DecodedColumns::look_up`], but it adds nothing to the memory, and never asks for an insert.
    pub(super) fn peek(&self, key: ColumnKey, data_type: &DataType) -> Lookup {
        let from_disk = || self.files.as_ref()?.read(key, data_type);
        self.unprotected.peek(&key).or_else(from_disk).map_or(Lookup::NotAdmitted, Lookup::Hit)
    }

    /// Whether a lookup would now find the column.
    pub(super) fn contains(&self, key: ColumnKey) -> bool {
        self.is_in_memory(key) || self.files.as_ref().is_some_and(|files| files.contains(key))
    }

    pub(super) fn is_in_memory(&self, key: ColumnKey) -> bool {
        self.tiers.iter().chain([&self.unprotected]).any(|part| part.contains_key(&key))
    }

    pub(super) fn was_full(&self) -> bool {
        self.was_full.load(Relaxed)
    }

    /// Whether a new column would evict none for some time.
    fn has_room(&self) -> bool {
        self.unprotected.weight() < self.unprotected.capacity() / 4 * 3
    }

    /// Holds each column of a block that is read from now until it is unpinned. Returns false if it is pinned already.
    pub(super) fn pin(&self, block: BlockName) -> bool {
        let mut pinned = self.pinned.lock();
        !pinned.contains_key(&block) && pinned.insert(block, HashMap::new()).is_none()
    }

    pub(super) fn unpin(&self, block: BlockName) {
        // The columns are freed after the lock.
        let _columns = self.pinned.lock().remove(&block);
    }

    /// Evicts all that is held of these blocks. Each comes with the digests of its columns, by which the disk knows them.
    pub(super) fn evict(&self, blocks: &HashMap<BlockName, &[u128]>) {
        self.tiers
            .iter()
            .chain([&self.unprotected])
            .for_each(|part| part.retain(|key, _| !blocks.contains_key(&key.0)));
        let Some(files) = &self.files else { return };
        for (&block, columns) in blocks {
            columns.iter().for_each(|&column| files.remove((block, column)));
        }
    }

    /// Whether the node can spare the memory to collect a column whose values may be long.
    pub(super) fn takes_wide_columns(&self) -> bool {
        self.capacity_bytes > 0
    }

    /// `ranges` are the cached bytes of an object store that the column was decoded from, if any.
    pub(super) fn insert(&self, key: ColumnKey, kind: BlockKind, column: &ArrayRef, mut ranges: Vec<RangeKey>) {
        let column = Arc::new(PackedColumn::pack(column));
        // Nodes fetch a sample's ranges once, before any query, and count on keeping them.
        ranges.retain(|_| kind == BlockKind::Table);
        if let Some(files) = self.files_for(kind) {
            files.offer(key, Offered::Packed(column.clone()), ranges);
        }
        self.hold(key, kind, column);
    }

    /// Whether a column of an object store that was not admitted should be [given to the disk](Self::insert_on_disk). A
    /// node with no memory for columns has none for those that wait to be packed.
    pub(super) fn packs_on_first_read(&self, kind: BlockKind) -> bool {
        kind == BlockKind::Table && self.files.is_some() && self.capacity_bytes > 0
    }

    pub(super) fn insert_on_disk(&self, key: ColumnKey, column: ArrayRef, ranges: Vec<RangeKey>) {
        if let Some(files) = &self.files {
            files.offer(key, Offered::Decoded(column), ranges);
        }
    }

    /// A mask or key bytes. Those are quick to work out again, so they are kept only in memory.
    pub(super) fn derived(&self, key: ColumnKey, kind: BlockKind) -> Option<ArrayRef> {
        self.counted(self.in_memory(key, kind))?.unpack(None).ok()
    }

    pub(super) fn insert_derived(&self, key: ColumnKey, kind: BlockKind, column: ArrayRef) {
        self.hold(key, kind, Arc::new(PackedColumn::pack(&column)));
    }

    fn counted(&self, found: Option<Arc<PackedColumn>>) -> Option<Arc<PackedColumn>> {
        let counter = if found.is_some() { &self.hits } else { &self.misses };
        counter.fetch_add(1, Relaxed);
        found
    }

    fn admits(&self, key: ColumnKey, kind: BlockKind) -> bool {
        let has_disk = self.files_for(kind).is_some();
        if self.pinned.lock().contains_key(&key.0) {
            return true;
        }
        if self.capacity_bytes == 0 && !has_disk {
            return false;
        }
        // A full cache would evict a column that has proved itself for one that has not.
        if self.tier_of(kind).is_some() || self.is_shared.load(Relaxed) && self.has_room() {
            return true;
        }
        let digest = (key.0.0 ^ key.1) as u64;
        let was_missed = self.missed.remove(&digest).is_some();
        if !was_missed {
            self.missed.insert(digest, ());
        }
        was_missed
    }

    fn in_memory(&self, key: ColumnKey, kind: BlockKind) -> Option<Arc<PackedColumn>> {
        let cached = self.tier_of(kind).and_then(|tier| tier.get(&key)).or_else(|| self.unprotected.get(&key));
        let found = cached.or_else(|| self.pinned.lock().get(&key.0)?.get(&key.1).cloned());
        found.inspect(|column| Tally::add(|tally| tally.usage.memory_bytes += column.bytes() as u64))
    }

    fn hold(&self, key: ColumnKey, kind: BlockKind, column: Arc<PackedColumn>) {
        self.pinned.lock().entry(key.0).and_modify(|columns| _ = columns.insert(key.1, column.clone()));
        let tier = self.tier_of(kind);
        tier.into_iter().for_each(|tier| tier.insert(key, column.clone()));
        if tier.is_none_or(|tier| tier.weight() >= tier.capacity() / 8 * 7 || !tier.contains_key(&key)) {
            self.unprotected.insert(key, column);
        }
    }

    fn tier_of(&self, kind: BlockKind) -> Option<&Columns> {
        let BlockKind::Sample(level) = kind else { return None };
        self.tiers
            .iter()
            .zip(TIER_ENDS)
            .find_map(|(tier, end)| (level < end && self.capacity_bytes > 0).then_some(tier))
    }

    fn files_for(&self, kind: BlockKind) -> Option<&ColumnFiles> {
        self.files.as_ref().filter(|_| kind != BlockKind::Stream)
    }
}

#[derive(Clone)]
struct Size;

impl Weighter<ColumnKey, Arc<PackedColumn>> for Size {
    fn weight(&self, _: &ColumnKey, column: &Arc<PackedColumn>) -> u64 {
        ENTRY_BYTES + column.bytes() as u64
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use firstlight_model::mix;

    use super::BlockKind::{Sample, Table};
    use super::*;

    /// About 8 KiB, even when packed.
    fn column() -> ArrayRef {
        Arc::new(Int64Array::from_iter_values((0..1024).map(|row| mix(1, row) as i64)))
    }

    /// Looks a block's column up as a reader would, and inserts it if it is admitted.
    fn read(cache: &DecodedColumns, block: u128, kind: BlockKind) -> &'static str {
        match cache.look_up((BlockName(block), 0), kind, &DataType::Int64) {
            Lookup::Hit(found) => {
                assert_eq!(&found.unpack(None).unwrap(), &column());
                "hit"
            }
            Lookup::Admitted => {
                cache.insert((BlockName(block), 0), kind, &column(), Vec::new());
                "admitted"
            }
            Lookup::NotAdmitted => "missed",
        }
    }

    #[test]
    fn a_column_is_admitted_on_its_second_miss_and_evicted_only_when_memory_is_short() {
        let cache = DecodedColumns::new(1 << 30).within_heap_of(8 << 30);
        assert_eq!([1, 1, 2, 1].map(|block| read(&cache, block, Table)), ["missed", "admitted", "missed", "hit"]);
        cache.resize_for(7 << 30);
        assert_eq!(read(&cache, 1, Table), "hit");
        cache.resize_for(9 << 30);
        assert_eq!(cache.bytes(), 0);
    }

    #[test]
    fn among_many_jobs_the_first_miss_is_enough_while_there_is_room() {
        let cache = DecodedColumns::new(1 << 22);
        cache.set_running_jobs(SHARING_JOBS_MIN);
        assert!((200..350).contains(&(0..1000).take_while(|&block| read(&cache, block, Table) == "admitted").count()));
    }

    #[test]
    fn neither_scans_nor_higher_levels_nor_state_evict_a_samples_lowest_levels() {
        let cache = DecodedColumns::new(1 << 22).within_heap_of(1 << 30);
        assert!((0..20).all(|block| read(&cache, block, Sample(2)) == "admitted"));
        for (kind, first) in [(Table, 1000), (Sample(6), 2000), (Sample(12), 3000)] {
            (3 * first..3 * first + 3000).for_each(|thrice| _ = read(&cache, thrice / 3, kind));
        }
        cache.resize_for(2 << 30);
        assert!((0..20).all(|block| read(&cache, block, Sample(2)) == "hit"));
    }

    #[test]
    fn a_node_with_no_memory_to_spare_reads_its_own_builds_columns_from_its_disk() {
        let folder = tempfile::tempdir().unwrap();
        let disk = DiskCache::open(folder.path(), 1 << 20);
        let cache = DecodedColumns::new(0).backed_by(disk.clone(), "this");
        assert_eq!([1, 1].map(|block| read(&cache, block, Table)), ["missed", "admitted"]);
        while !cache.contains((BlockName(1), 0)) {
            std::thread::yield_now();
        }
        assert_eq!((read(&cache, 1, Table), cache.bytes()), ("hit", 0));
        assert_eq!(read(&DecodedColumns::new(0).backed_by(disk, "another"), 1, Table), "missed");
    }
}
