//! A node's cache on its own disk, of byte ranges of objects and of packed columns.
//!
//! Invariant: a read returns exactly the bytes that were stored under its key, or nothing. Each range is one file,
//! named by its key and ending in a checksum seeded with that key. So nothing is ever synced, locked or repaired: a
//! file that is torn, corrupt, misplaced or missing is a miss. The in-memory index only decides what to evict.
//!
//! A range that the disk cannot take waits for its reader in memory. Otherwise reading ahead would only fetch it twice.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use firstlight_model::profile::Tally;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, GuardResult};
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The digest of an object's address, its version, and a range of it.
pub(crate) type RangeKey = u128;

const CHECKSUM_BYTES: usize = 8;
/// File sizes are rounded up to this, as the disk does. That also bounds the number of entries in the index.
const DISK_BLOCK_BYTES: u64 = 4 << 10;
const USUAL_FILE_BYTES: u64 = 1 << 20;

/// The share of the cache for ranges that were used more than once. The rest must hold prefetched ranges until they are
/// read.
const HOT_SHARE: f64 = 0.8;

/// The same in memory, which is for ranges that have not been read yet. It is also the largest share of one range.
const HOT_SHARE_IN_MEMORY: f64 = 0.125;

/// How much room a [`DiskCache`] may take.
#[derive(Clone, Copy, Default)]
pub struct CacheSize {
    /// What it may take in any case, unless the disk fills up.
    pub disk_bytes: u64,
    /// If given, it may grow to three quarters of the room that the disk has beyond this.
    pub spared_bytes: Option<u64>,
    /// For the ranges that the disk cannot take.
    pub memory_bytes: u64,
}

/// A bounded, checksummed cache that survives restarts.
pub struct DiskCache {
    folder: Arc<Path>,
    size: CacheSize,
    /// Whether the capacity follows the disk's free room: from when all files are indexed, until the disk is found full.
    follows_disk: AtomicBool,
    in_memory: Cache<RangeKey, Bytes, InMemory>,
    /// The ranges whose columns are also here in packed form, oldest first. They are the first to be evicted.
    superseded: Mutex<VecDeque<RangeKey>>,
    sizes: Cache<RangeKey, u64, OnDisk, DefaultHashBuilder, DeleteOnEviction>,
    read_bytes: AtomicU64,
    fetched_bytes: AtomicU64,
}

/// The exclusive right to fill one key. Others who want the key wait until this is used or dropped (single flight).
pub(super) struct Claim<'a> {
    key: RangeKey,
    guard: quick_cache::sync::PlaceholderGuard<'a, RangeKey, u64, OnDisk, DefaultHashBuilder, DeleteOnEviction>,
}

/// A file that is written and not yet in the index. Dropping this deletes it: a fetch ends with its job, perhaps during
/// the write, and a file that is not in the index would never be evicted.
struct Unindexed(Option<(Arc<Path>, RangeKey)>);

impl Drop for Unindexed {
    fn drop(&mut self) {
        if let Some((folder, key)) = &self.0 {
            delete(folder, *key);
        }
    }
}

impl DiskCache {
    /// Opens a cache in `folder`. Existing files are indexed on another thread.
    pub fn open(folder: &Path, size: impl Into<CacheSize>) -> Arc<DiskCache> {
        let cache = DiskCache::with_empty_index(folder, size);
        let indexer = cache.clone();
        std::thread::spawn(move || indexer.index_existing_files());
        cache
    }

    fn with_empty_index(folder: &Path, size: impl Into<CacheSize>) -> Arc<DiskCache> {
        let size = size.into();
        let options = |bytes: u64, hot_share| {
            let mut options = OptionsBuilder::new();
            options.shards(1).hot_allocation(hot_share).weight_capacity(bytes);
            options.estimated_items_capacity((bytes / USUAL_FILE_BYTES) as usize + 1);
            options.build().expect("the options are complete")
        };
        // Until the files are indexed, all that the disk holds may be the cache's own.
        let capacity_bytes =
            size.capacity_given(disk_of(folder).map_or(0, |it| it.f_blocks.saturating_mul(it.f_frsize)));
        let (folder, hasher) = (Arc::<Path>::from(folder), DefaultHashBuilder::default);
        let in_memory = options(size.memory_bytes, HOT_SHARE_IN_MEMORY);
        Arc::new(DiskCache {
            sizes: Cache::with_options(
                options(capacity_bytes, HOT_SHARE),
                OnDisk,
                hasher(),
                DeleteOnEviction(folder.clone()),
            ),
            in_memory: Cache::with_options(in_memory, InMemory, hasher(), Default::default()),
            folder,
            size,
            follows_disk: false.into(),
            superseded: Mutex::default(),
            read_bytes: 0.into(),
            fetched_bytes: 0.into(),
        })
    }

    /// The disk space that the cache uses.
    pub fn bytes(&self) -> u64 {
        self.sizes.weight()
    }

    /// The most disk space that the cache may use.
    pub fn capacity_bytes(&self) -> u64 {
        self.sizes.capacity()
    }

    /// The total bytes read from the cache.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    /// The total bytes fetched from object stores to fill the cache.
    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes.load(Relaxed)
    }

    /// Whether the disk has four times as much free as the cache takes. What only saves CPU must not crowd out spills.
    pub(crate) fn has_room_to_spare(&self) -> bool {
        self.free_bytes() / 4 > self.bytes()
    }

    fn free_bytes(&self) -> u64 {
        disk_of(&self.folder).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Says that these ranges are not needed while some other entry is here. They stay for as long as there is room,
    /// since only they are of use to another build.
    pub(crate) fn supersede(&self, ranges: Vec<RangeKey>) {
        self.superseded.lock().extend(ranges);
    }

    /// Evicts superseded ranges, so that a new file of this size need not evict any other.
    fn make_room(&self, size_bytes: u64) {
        let fits_disk =
            self.follows_disk.load(Relaxed).then(|| self.size.capacity_given(self.free_bytes() + self.bytes()));
        let capacity_bytes = fits_disk.unwrap_or_else(|| self.sizes.capacity());
        // Files that are being written at the same time need room too.
        while self.bytes() + size_bytes > capacity_bytes - capacity_bytes / 32 {
            let Some(key) = self.superseded.lock().pop_front() else { break };
            self.remove(key);
        }
        fits_disk.into_iter().for_each(|bytes| self.sizes.set_capacity(bytes));
    }

    pub(crate) fn contains(&self, key: RangeKey) -> bool {
        self.sizes.contains_key(&key)
    }

    /// Reads what was [inserted](DiskCache::insert) under a key, which counts as a use.
    pub(crate) fn get(&self, key: RangeKey) -> Option<Bytes> {
        self.sizes.get(&key).and_then(|_| self.read(key))
    }

    /// Stores bytes that the node has made itself, unless the key is there already.
    pub(crate) fn insert(&self, key: RangeKey, bytes: &[u8]) {
        if let GuardResult::Guard(guard) = self.sizes.get_value_or_guard(&key, None)
            && self.write(key, bytes)
        {
            guard.insert((bytes.len() + CHECKSUM_BYTES) as u64).ok();
        }
    }

    /// Reads a range, and evicts it if it is damaged.
    ///
    /// This does not count as a use for eviction. Nearly every read follows a [`DiskCache::claim`], and if both
    /// counted, one scan of a large table would look like reuse and evict the hot ranges.
    pub(super) fn read(&self, key: RangeKey) -> Option<Bytes> {
        if let Some(bytes) = self.in_memory.peek(&key) {
            return Some(bytes);
        }
        let mut bytes = fs::read(path_of(&self.folder, key)).unwrap_or_default();
        match bytes.split_last_chunk() {
            Some((body, &found)) if found == checksum(key, body) => bytes.truncate(bytes.len() - CHECKSUM_BYTES),
            _ => {
                self.remove(key);
                return None;
            }
        }
        self.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Tally::add(|tally| tally.usage.disk_bytes += bytes.len() as u64);
        Some(bytes.into())
    }

    /// Evicts a key. One that is being filled has no size yet, and its file is left alone.
    pub(crate) fn remove(&self, key: RangeKey) {
        self.in_memory.remove(&key);
        if self.sizes.peek(&key).is_some() && self.sizes.remove(&key).is_some() {
            delete(&self.folder, key);
        }
    }

    /// Claims a missing key. Returns `None` if it is cached, after waiting for any other claim on it. To avoid
    /// deadlock, claim several keys in a fixed order.
    pub(super) async fn claim(&self, key: RangeKey) -> Option<Claim<'_>> {
        let guard = self.sizes.get_value_or_guard_async(&key).await.err()?;
        (!self.in_memory.contains_key(&key)).then_some(Claim { key, guard })
    }

    /// Stores the bytes of a claimed key. If the disk cannot take them, they are kept in memory for a while.
    pub(super) async fn fill(self: &Arc<Self>, claim: Claim<'_>, bytes: Bytes) {
        let (this, key, size_bytes) = (self.clone(), claim.key, (bytes.len() + CHECKSUM_BYTES) as u64);
        self.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let copy = bytes.clone();
        let write = move || Ok(this.write(key, &copy).then(|| Unindexed(Some((this.folder.clone(), key)))));
        match if size_bytes > self.sizes.capacity() { Ok(None) } else { super::blocking(write).await } {
            Ok(Some(mut file)) => {
                if claim.guard.insert(size_bytes).is_ok() {
                    file.0 = None;
                }
            }
            // The bytes are a slice of a reply, all of which they would keep in memory.
            _ => self.in_memory.insert(key, Bytes::copy_from_slice(&bytes)),
        }
    }

    fn write(&self, key: RangeKey, bytes: &[u8]) -> bool {
        self.make_room(bytes.len() as u64);
        let path = path_of(&self.folder, key);
        let write = || -> io::Result<()> {
            let mut file = crate::private::create_with_folders(
                File::options().write(true).create(true).truncate(true).mode(0o600),
                &path,
            )?;
            file.write_all(bytes)?;
            file.write_all(&checksum(key, bytes))
        };
        let Err(error) = write() else { return true };
        tracing::debug!(%error, path = %path.display(), "cannot cache a range");
        delete(&self.folder, key);
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) && self.bytes() > 0 {
            // Give a quarter of the space back. Spills need it more, because they cannot be fetched again.
            self.follows_disk.store(false, Relaxed);
            self.sizes.set_capacity(self.bytes() / 4 * 3);
            tracing::warn!(bytes = self.sizes.capacity(), "the disk is full, so the cache has shrunk; lower --cache");
        }
        false
    }

    /// Adds the files that an earlier process left to the index.
    fn index_existing_files(&self) {
        for file in WalkDir::new(&self.folder).min_depth(2).into_iter().flatten() {
            let key = file.file_name().to_str().and_then(|name| RangeKey::from_str_radix(name, 16).ok());
            if let (Some(key), Ok(metadata)) = (key, file.metadata())
                && let GuardResult::Guard(guard) = self.sizes.get_value_or_guard(&key, None)
            {
                guard.insert(metadata.len()).ok();
            }
        }
        self.follows_disk.store(self.size.spared_bytes.is_some(), Relaxed);
    }
}

impl CacheSize {
    /// The capacity on a disk that has this much room, with what the cache itself takes.
    fn capacity_given(&self, room_bytes: u64) -> u64 {
        self.disk_bytes.max(self.spared_bytes.map_or(0, |spared| room_bytes.saturating_sub(spared) / 4 * 3))
    }
}

impl From<u64> for CacheSize {
    fn from(disk_bytes: u64) -> CacheSize {
        CacheSize { disk_bytes, ..CacheSize::default() }
    }
}

/// The disk that `folder` is on, or will be.
fn disk_of(folder: &Path) -> Option<rustix::fs::StatVfs> {
    folder.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok())
}

fn path_of(folder: &Path, key: RangeKey) -> PathBuf {
    folder.join(format!("{:02x}/{key:032x}", key as u8))
}

fn checksum(key: RangeKey, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(bytes, (key >> 64) as u64).to_le_bytes()
}

fn delete(folder: &Path, key: RangeKey) {
    fs::remove_file(path_of(folder, key)).ok();
}

#[derive(Clone)]
struct OnDisk;

impl Weighter<RangeKey, u64> for OnDisk {
    fn weight(&self, _: &RangeKey, size_bytes: &u64) -> u64 {
        size_bytes.max(&1).next_multiple_of(DISK_BLOCK_BYTES)
    }
}

#[derive(Clone)]
struct InMemory;

impl Weighter<RangeKey, Bytes> for InMemory {
    fn weight(&self, _: &RangeKey, bytes: &Bytes) -> u64 {
        (size_of::<(RangeKey, Bytes)>() + bytes.len()) as u64
    }
}

/// Deletes the files of evicted keys, after the index's lock has been released.
#[derive(Clone)]
struct DeleteOnEviction(Arc<Path>);

impl Lifecycle<RangeKey, u64> for DeleteOnEviction {
    type RequestState = Vec<RangeKey>;

    fn begin_request(&self) -> Vec<RangeKey> {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Vec<RangeKey>, key: RangeKey, _: u64) {
        evicted.push(key);
    }

    fn end_request(&self, evicted: Vec<RangeKey>) {
        evicted.into_iter().for_each(|key| delete(&self.0, key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn keep(cache: &Arc<DiskCache>, key: RangeKey, bytes: Vec<u8>) {
        cache.fill(cache.claim(key).await.unwrap(), bytes.into()).await;
    }

    fn bytes_on_disk(folder: &Path) -> u64 {
        let files = WalkDir::new(folder).into_iter().flatten().filter(|found| found.file_type().is_file());
        files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
    }

    #[tokio::test]
    async fn a_file_that_is_torn_corrupt_or_misplaced_is_a_miss_and_can_be_filled_again() {
        let folder = tempfile::tempdir().unwrap();
        let (cache, key, other) = (DiskCache::with_empty_index(folder.path(), 1 << 20), 7 << 64, 8 << 64);
        keep(&cache, other, vec![2; 100]).await;
        let path = path_of(folder.path(), key);
        let misplaced = fs::read(path_of(folder.path(), other)).unwrap();
        for damage in 0..4 {
            keep(&cache, key, vec![1; 100]).await;
            assert_eq!(cache.read(key).unwrap(), vec![1; 100]);
            let whole = fs::read(&path).unwrap();
            let damaged = [&whole[..50], &[], &[&[0], &whole[1..]].concat(), &misplaced][damage].to_vec();
            fs::write(&path, damaged).unwrap();
            assert_eq!(cache.read(key), None);
        }
    }

    #[tokio::test]
    async fn a_fill_that_is_abandoned_leaves_no_file_outside_the_index() {
        let folder = tempfile::tempdir().unwrap();
        let cache = DiskCache::with_empty_index(folder.path(), 1 << 30);
        for key in 0..8 {
            futures::FutureExt::now_or_never(keep(&cache, key, vec![1; 1 << 20]));
        }
        let is_settled = async {
            while Arc::strong_count(&cache) > 1 || bytes_on_disk(folder.path()) > cache.bytes() {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), is_settled).await.expect("files were left behind");
    }

    #[tokio::test]
    async fn superseded_ranges_stay_while_there_is_room_and_are_then_the_first_to_go() {
        let folder = tempfile::tempdir().unwrap();
        let cache = DiskCache::with_empty_index(folder.path(), 1 << 20);
        for key in 0..50 {
            keep(&cache, key, vec![1; 30_000]).await;
            cache.insert(1000 + key, &[2; 16_000]);
            cache.supersede(vec![key]);
            assert!(key > 15 || (0..=key).all(|range| cache.contains(range)));
        }
        assert!((1000..1050).all(|column| cache.get(column).is_some()) && !cache.contains(0));
    }

    #[tokio::test]
    async fn a_range_that_the_disk_cannot_take_waits_in_memory() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("file"), "").unwrap();
        for (name, disk_bytes) in [("none", 0), ("file", 1 << 20)] {
            let size = CacheSize { disk_bytes, spared_bytes: None, memory_bytes: 1 << 20 };
            let cache = DiskCache::with_empty_index(&folder.path().join(name), size);
            for key in 0..200 {
                keep(&cache, key, vec![key as u8; 30_000]).await;
                let earlier = key.saturating_sub(20);
                assert!(cache.claim(earlier).await.is_none());
                assert_eq!(cache.read(earlier).unwrap(), vec![earlier as u8; 30_000]);
            }
            assert!(cache.in_memory.weight() <= 1 << 20 && cache.bytes() == 0);
        }
    }

    #[test]
    fn it_grows_with_a_large_disk_and_leaves_room_for_spills() {
        let size = CacheSize { disk_bytes: 32, spared_bytes: Some(64), memory_bytes: 0 };
        assert_eq!([10, 100, 464].map(|room| size.capacity_given(room)), [32, 32, 300]);
        assert_eq!(CacheSize::from(32).capacity_given(464), 32);
    }

    #[tokio::test]
    async fn it_stays_within_its_bound_even_if_that_is_lowered_across_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let cache = DiskCache::with_empty_index(folder.path(), 1 << 20);
        for key in 0..200 {
            keep(&cache, key << 64 | key, vec![key as u8; 30_000]).await;
            assert!(bytes_on_disk(folder.path()) <= 1 << 20);
        }
        assert!(bytes_on_disk(folder.path()) > 1 << 19);

        let cache = DiskCache::with_empty_index(folder.path(), 1 << 18);
        cache.index_existing_files();
        assert!(bytes_on_disk(folder.path()) <= 1 << 18);
        assert!((0..200).any(|key| cache.read(key << 64 | key).is_some_and(|bytes| bytes == vec![key as u8; 30_000])));
    }
}
