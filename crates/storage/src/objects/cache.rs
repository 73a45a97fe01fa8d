//! A node's cache of ranges of objects, on its own disk.
//!
//! Invariant: a read gives the very bytes that were kept under its key, or nothing. Each range is one file, named by its
//! key and ended by a checksum that is seeded with that key. So nothing is ever synced, locked or repaired: a file that
//! is torn, rotten, misplaced or missing is a miss. The list of files in memory only decides which to evict.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use quick_cache::sync::{Cache, GuardResult};
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};
use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The digest of an object's address, its version, and a range of it.
pub(super) type Key = u128;

const CHECKSUM_BYTES: usize = 8;
/// What a file takes on disk is rounded up to this, which also bounds the memory that the list takes.
const GRAIN_BYTES: u64 = 4 << 10;
const USUAL_FILE_BYTES: u64 = 1 << 20;

/// For ranges that more than one scan has wanted. The rest must hold what was fetched ahead until it is read.
const PROVEN_SHARE: f64 = 0.8;

/// A bounded, checksummed cache, which a restart does not empty.
pub struct DiskCache {
    folder: Arc<Path>,
    sizes: Cache<Key, u64, OnDisk, DefaultHashBuilder, Deleting>,
    read_bytes: AtomicU64,
    fetched_bytes: AtomicU64,
}

/// The right to fill one key. Others who want it wait until this is used or dropped.
pub(super) struct Claim<'a> {
    key: Key,
    guard: quick_cache::sync::PlaceholderGuard<'a, Key, u64, OnDisk, DefaultHashBuilder, Deleting>,
}

impl DiskCache {
    /// A cache of at most this size in `folder`. What is already there is taken in on another thread.
    pub fn open(folder: &Path, most_bytes: u64) -> Arc<DiskCache> {
        let cache = DiskCache::unaware(folder, most_bytes);
        let adopter = cache.clone();
        std::thread::spawn(move || adopter.adopt());
        cache
    }

    fn unaware(folder: &Path, most_bytes: u64) -> Arc<DiskCache> {
        let mut options = OptionsBuilder::new();
        options.shards(1).hot_allocation(PROVEN_SHARE).weight_capacity(most_bytes);
        options.estimated_items_capacity((most_bytes / USUAL_FILE_BYTES) as usize + 1);
        let (folder, options) = (Arc::<Path>::from(folder), options.build().expect("the options are complete"));
        let sizes = Cache::with_options(options, OnDisk, DefaultHashBuilder::default(), Deleting(folder.clone()));
        Arc::new(DiskCache { folder, sizes, read_bytes: 0.into(), fetched_bytes: 0.into() })
    }

    /// How much of the disk it takes.
    pub fn bytes(&self) -> u64 {
        self.sizes.weight()
    }

    /// How much has been read from it.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    /// How much has been brought from stores for it.
    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes.load(Relaxed)
    }

    /// This does not count as a use. Nearly every read follows a [`DiskCache::claim`], and were both to count, one scan
    /// of a large table would push out all that is used often.
    pub(super) fn read(&self, key: Key) -> Option<Bytes> {
        let mut bytes = fs::read(path_of(&self.folder, key)).unwrap_or_default();
        match bytes.split_last_chunk() {
            Some((body, &found)) if found == checksum(key, body) => bytes.truncate(bytes.len() - CHECKSUM_BYTES),
            _ => {
                // A key that is being filled has no size yet, and its file is left alone.
                if self.sizes.peek(&key).is_some() && self.sizes.remove(&key).is_some() {
                    delete(&self.folder, key);
                }
                return None;
            }
        }
        self.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Some(bytes.into())
    }

    /// `None` if the key is held, if need be once another's claim has filled it. Claim several in a fixed order.
    pub(super) async fn claim(&self, key: Key) -> Option<Claim<'_>> {
        self.sizes.get_value_or_guard_async(&key).await.err().map(|guard| Claim { key, guard })
    }

    /// Keeps what was claimed, unless the disk will not take it. The reader then asks the store itself.
    pub(super) async fn fill(self: &Arc<Self>, claim: Claim<'_>, bytes: Bytes) {
        let (this, key, size_bytes) = (self.clone(), claim.key, (bytes.len() + CHECKSUM_BYTES) as u64);
        self.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
        if size_bytes > self.sizes.capacity() {
            return;
        }
        if super::blocking(move || Ok(this.write(key, &bytes))).await == Ok(true) {
            claim.guard.insert(size_bytes).unwrap_or_else(|_| delete(&self.folder, key));
        }
    }

    fn write(&self, key: Key, bytes: &[u8]) -> bool {
        let path = path_of(&self.folder, key);
        let write = || -> io::Result<()> {
            let create = || File::create(&path);
            let mut file = create().or_else(|_| fs::create_dir_all(path.with_file_name("")).and_then(|()| create()))?;
            file.write_all(bytes)?;
            file.write_all(&checksum(key, bytes))
        };
        let Err(error) = write() else { return true };
        tracing::debug!(%error, path = %path.display(), "cannot cache a range");
        delete(&self.folder, key);
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) && self.bytes() > 0 {
            // Spills need the room more.
            self.sizes.set_capacity(self.bytes() / 4 * 3);
            tracing::warn!(bytes = self.sizes.capacity(), "the disk is full, so the cache has shrunk; lower --cache");
        }
        false
    }

    fn adopt(&self) {
        for file in WalkDir::new(&self.folder).min_depth(2).into_iter().flatten() {
            let key = file.file_name().to_str().and_then(|name| Key::from_str_radix(name, 16).ok());
            if let (Some(key), Ok(metadata)) = (key, file.metadata())
                && let GuardResult::Guard(guard) = self.sizes.get_value_or_guard(&key, None)
            {
                guard.insert(metadata.len()).ok();
            }
        }
    }
}

fn path_of(folder: &Path, key: Key) -> PathBuf {
    folder.join(format!("{:02x}/{key:032x}", key as u8))
}

fn checksum(key: Key, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(bytes, (key >> 64) as u64).to_le_bytes()
}

fn delete(folder: &Path, key: Key) {
    fs::remove_file(path_of(folder, key)).ok();
}

#[derive(Clone)]
struct OnDisk;

impl Weighter<Key, u64> for OnDisk {
    fn weight(&self, _: &Key, size_bytes: &u64) -> u64 {
        size_bytes.max(&1).next_multiple_of(GRAIN_BYTES)
    }
}

/// Deletes the files of evicted keys, once the list is unlocked.
#[derive(Clone)]
struct Deleting(Arc<Path>);

impl Lifecycle<Key, u64> for Deleting {
    type RequestState = Vec<Key>;

    fn begin_request(&self) -> Vec<Key> {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Vec<Key>, key: Key, _: u64) {
        evicted.push(key);
    }

    fn end_request(&self, evicted: Vec<Key>) {
        evicted.into_iter().for_each(|key| delete(&self.0, key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn keep(cache: &Arc<DiskCache>, key: Key, bytes: Vec<u8>) {
        cache.fill(cache.claim(key).await.unwrap(), bytes.into()).await;
    }

    fn bytes_on_disk(folder: &Path) -> u64 {
        let files = WalkDir::new(folder).into_iter().flatten().filter(|found| found.file_type().is_file());
        files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
    }

    #[tokio::test]
    async fn a_file_that_is_torn_rotten_or_misplaced_is_a_miss_and_can_be_filled_again() {
        let folder = tempfile::tempdir().unwrap();
        let (cache, key, other) = (DiskCache::unaware(folder.path(), 1 << 20), 7 << 64, 8 << 64);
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
    async fn it_stays_within_its_bound_even_if_that_is_lowered_across_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let cache = DiskCache::unaware(folder.path(), 1 << 20);
        for key in 0..200 {
            keep(&cache, key << 64 | key, vec![key as u8; 30_000]).await;
            assert!(bytes_on_disk(folder.path()) <= 1 << 20);
        }
        assert!(bytes_on_disk(folder.path()) > 1 << 19);

        let cache = DiskCache::unaware(folder.path(), 1 << 18);
        cache.adopt();
        assert!(bytes_on_disk(folder.path()) <= 1 << 18);
        assert!((0..200).any(|key| cache.read(key << 64 | key).is_some_and(|bytes| bytes == vec![key as u8; 30_000])));
    }
}
