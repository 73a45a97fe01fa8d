//! A node's cache on its own disk, of byte ranges of objects and of packed columns.
//!
//! Invariant: a read returns exactly the bytes that were stored under its key, or nothing. Each range is one file,
//! named by its key and ending in a checksum seeded with that key. So nothing is ever synced, locked or repaired: a
//! file that is torn, corrupt, misplaced or missing is a miss. The in-memory index only decides what to evict.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use firstlight_model::profile::Tally;
use quick_cache::sync::{Cache, GuardResult};
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The digest of an object's address, its version, and a range of it.
pub(super) type RangeKey = u128;

const CHECKSUM_BYTES: usize = 8;
/// File sizes are rounded up to this, as the disk does. That also bounds the number of entries in the index.
const DISK_BLOCK_BYTES: u64 = 4 << 10;
const USUAL_FILE_BYTES: u64 = 1 << 20;

/// The share of the cache for ranges that were used more than once. The rest must hold prefetched ranges until they are
/// read.
const HOT_SHARE: f64 = 0.8;

/// A bounded, checksummed cache that survives restarts.
pub struct DiskCache {
    folder: Arc<Path>,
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
    /// Opens a cache of at most `capacity_bytes` in `folder`. Existing files are indexed on another thread.
    pub fn open(folder: &Path, capacity_bytes: u64) -> Arc<DiskCache> {
        let cache = DiskCache::with_empty_index(folder, capacity_bytes);
        let indexer = cache.clone();
        std::thread::spawn(move || indexer.index_existing_files());
        cache
    }

    fn with_empty_index(folder: &Path, capacity_bytes: u64) -> Arc<DiskCache> {
        let mut options = OptionsBuilder::new();
        options.shards(1).hot_allocation(HOT_SHARE).weight_capacity(capacity_bytes);
        options.estimated_items_capacity((capacity_bytes / USUAL_FILE_BYTES) as usize + 1);
        let (folder, options) = (Arc::<Path>::from(folder), options.build().expect("the options are complete"));
        let sizes =
            Cache::with_options(options, OnDisk, DefaultHashBuilder::default(), DeleteOnEviction(folder.clone()));
        Arc::new(DiskCache { folder, sizes, read_bytes: 0.into(), fetched_bytes: 0.into() })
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
        let disk = self.folder.ancestors().find_map(|folder| rustix::fs::statvfs(folder).ok());
        disk.is_some_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) / 4 > self.bytes())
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
        if self.sizes.peek(&key).is_some() && self.sizes.remove(&key).is_some() {
            delete(&self.folder, key);
        }
    }

    /// Claims a missing key. Returns `None` if it is cached, after waiting for any other claim on it. To avoid
    /// deadlock, claim several keys in a fixed order.
    pub(super) async fn claim(&self, key: RangeKey) -> Option<Claim<'_>> {
        self.sizes.get_value_or_guard_async(&key).await.err().map(|guard| Claim { key, guard })
    }

    /// Stores the bytes of a claimed key. If the disk write fails, the key stays missing and readers go to the object
    /// store.
    pub(super) async fn fill(self: &Arc<Self>, claim: Claim<'_>, bytes: Bytes) {
        let (this, key, size_bytes) = (self.clone(), claim.key, (bytes.len() + CHECKSUM_BYTES) as u64);
        self.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
        if size_bytes > self.sizes.capacity() {
            return;
        }
        let write = move || Ok(this.write(key, &bytes).then(|| Unindexed(Some((this.folder.clone(), key)))));
        if let Ok(Some(mut file)) = super::blocking(write).await
            && claim.guard.insert(size_bytes).is_ok()
        {
            file.0 = None;
        }
    }

    fn write(&self, key: RangeKey, bytes: &[u8]) -> bool {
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
    }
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
