//! Reads one version of an object, through a node's cache.
//!
//! Invariant: bytes are returned or cached only if the store said that they belong to that version. Cache keys include
//! the version, so an entry is never wrong: at worst it is a faithful copy of a version that has since been replaced.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::profile::Tally;
use futures::future::try_join_all;
use object_store::{GetOptions, ObjectMeta};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::cache::{DiskCache, RangeKey};
use super::name_node::OPEN;
use super::tasks::wait;
use super::{Address, Priority, Stamp, with_urgency};

/// Ranges that are this close are coalesced, because the gap costs less than a second request.
const GAP_BYTES: u64 = 32 << 10;
/// One connection is slow, so a longer range is fetched in concurrent pieces.
const REQUEST_BYTES: u64 = 8 << 20;

/// An object as it was listed.
#[derive(Clone)]
pub(crate) struct ObjectVersion {
    address: Address,
    size_bytes: u64,
    fingerprint: i128,
    /// See [`ObjectVersion::immutable`].
    is_immutable: bool,
    /// See [`ObjectVersion::saved`].
    is_saved: bool,
    key: RangeKey,
    cache: Option<Arc<DiskCache>>,
}

/// A value that changes whenever the object's contents do. Quotes are stripped from the ETag because listings and
/// headers differ in them.
pub(crate) fn fingerprint_of(object: &ObjectMeta) -> i128 {
    let by_tag = object.e_tag.as_ref().map(|tag| xxh3_64(tag.trim_matches('"').as_bytes()).into());
    by_tag.unwrap_or(object.last_modified.timestamp().into())
}

/// A fingerprint whose upper half is the stamp of a file on HDFS.
pub(crate) fn with_stamp(fingerprint: i128, stamp: Stamp) -> i128 {
    (i128::from(stamp) << u64::BITS) | i128::from(fingerprint as u64)
}

/// The stamp in the fingerprint of a file on HDFS. Files that Firstlight wrote itself are listed without one.
fn stamp_in(fingerprint: i128) -> Option<Stamp> {
    Some((fingerprint >> u64::BITS) as Stamp).filter(|&stamp| stamp != 0)
}

/// Whether a file on HDFS that has this fingerprint was open for writing when it was listed.
pub(crate) fn is_open_on_hdfs(fingerprint: i128) -> bool {
    stamp_in(fingerprint) == Some(OPEN)
}

thread_local! {
    /// A thread-local, because it must pass through the Parquet decoder.
    static IS_OPTIONAL: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Runs `read`, whose requests fail as soon as their store is known to be away, since its caller has another way.
pub(crate) fn without_waiting_for_outages<T>(read: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_OPTIONAL.set(self.0);
        }
    }
    let _restore = Restore(IS_OPTIONAL.replace(true));
    read()
}

/// How much a [fetch](ObjectVersion::fetch) took from the store.
pub(crate) fn bytes_in(fetched: &[Option<Bytes>]) -> u64 {
    fetched.iter().flatten().map(|bytes| bytes.len() as u64).sum()
}

impl ObjectVersion {
    pub fn new(address: Address, size_bytes: u64, fingerprint: i128, cache: Option<Arc<DiskCache>>) -> ObjectVersion {
        let key = xxh3_128(format!("{size_bytes} {fingerprint} {address}").as_bytes());
        ObjectVersion { address, size_bytes, fingerprint, is_immutable: false, is_saved: false, key, cache }
    }

    /// Says whether the object's name is never used for other bytes. If so, a new ETag, as after a restore or a repeated
    /// write, is no change.
    pub fn immutable(self, is_immutable: bool) -> ObjectVersion {
        ObjectVersion { is_immutable, ..self }
    }

    /// Says whether it is a saved table's file, whose removal or change no later version of the table will take in.
    pub fn saved(self, is_saved: bool) -> ObjectVersion {
        ObjectVersion { is_saved, ..self }
    }

    /// The bytes of these ranges, which must be in order. It blocks if some are not in the cache.
    pub fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>, Failure> {
        let cached = |range: &Range<u64>| self.cache.as_ref()?.read(self.key_of(range));
        let mut found: Vec<Option<Bytes>> = ranges.iter().map(cached).collect();
        let missing = ranges.iter().zip(&found).filter(|(_, found)| found.is_none());
        let (this, missing) = (self.clone(), Vec::from_iter(missing.map(|(range, _)| range.clone())));
        if !missing.is_empty() {
            let fetched = self.wait(async move { this.fetch(&missing).await })?;
            Tally::add(|tally| tally.usage.store_bytes += bytes_in(&fetched));
            found.iter_mut().filter(|found| found.is_none()).zip(fetched).for_each(|(slot, bytes)| *slot = bytes);
        }
        let get = |(range, found): (&Range<u64>, Option<Bytes>)| {
            // `fetch` skipped this range because another reader had cached it, but it may have been evicted since.
            let (this, range) = (self.clone(), range.clone());
            found.or_else(|| cached(&range)).map_or_else(|| self.wait(async move { this.get(range).await }), Ok)
        };
        ranges.iter().zip(found).map(get).collect()
    }

    /// Evicts a range that has proved to be damaged.
    pub fn evict(&self, range: &Range<u64>) {
        if let Some(cache) = &self.cache {
            cache.remove(self.key_of(range));
        }
    }

    /// Reads a range from the store itself, whatever the cache has. It blocks.
    pub fn read_uncached(&self, range: Range<u64>) -> Result<Bytes, Failure> {
        let this = self.clone();
        self.wait(async move { this.get(range).await })
    }

    /// Blocks on a read. Only indexing, which reads every file, has no cache.
    fn wait<T: Send + 'static>(
        &self,
        read: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let priority = if self.cache.is_some() { Priority::FirstBlocks } else { Priority::Bulk };
        let (address, is_optional) = (self.address.clone(), IS_OPTIONAL.get());
        wait(with_urgency(priority, async move {
            match if is_optional { address.unless_away(read).await } else { read.await } {
                Err(failure) if !is_optional => Err(address.diagnose(failure).await),
                outcome => outcome,
            }
        }))
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Brings these ranges, which must be in order, into the cache. Returns the bytes of those that it had to fetch.
    pub async fn fetch(&self, ranges: &[Range<u64>]) -> Result<Vec<Option<Bytes>>, Failure> {
        let mut requests: Vec<(Range<u64>, Vec<_>)> = Vec::new();
        for (place, range) in ranges.iter().enumerate() {
            let claim = match &self.cache {
                Some(cache) => match cache.claim(self.key_of(range)).await {
                    None => continue,
                    claim => claim,
                },
                None => None,
            };
            // Coalesce nearby ranges into one request.
            match requests.last_mut() {
                Some((span, wanted)) if range.start <= span.end + GAP_BYTES => {
                    span.end = span.end.max(range.end);
                    wanted.push((place, claim));
                }
                _ => requests.push((range.clone(), vec![(place, claim)])),
            }
        }
        let requests = requests.into_iter().map(|(span, wanted)| async move {
            let (whole, mut pieces) = (self.get(span.clone()).await?, Vec::new());
            for (place, claim) in wanted {
                let Range { start, end } = ranges[place];
                let bytes = whole.slice((start - span.start) as usize..(end - span.start) as usize);
                if let Some((cache, claim)) = self.cache.as_ref().zip(claim) {
                    cache.fill(claim, bytes.clone()).await;
                }
                pieces.push((place, bytes));
            }
            Ok::<_, Failure>(pieces)
        });
        let mut fetched = vec![None; ranges.len()];
        for (place, bytes) in try_join_all(Vec::from_iter(requests)).await?.into_iter().flatten() {
            fetched[place] = Some(bytes);
        }
        Ok(fetched)
    }

    async fn get(&self, range: Range<u64>) -> Result<Bytes, Failure> {
        let starts = range.clone().step_by(REQUEST_BYTES as usize);
        let pieces = starts.map(|start| self.request(start..range.end.min(start + REQUEST_BYTES)));
        let mut pieces = try_join_all(Vec::from_iter(pieces)).await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    async fn request(&self, range: Range<u64>) -> Result<Bytes, Failure> {
        if self.address.has_folders() && is_open_on_hdfs(self.fingerprint) {
            return Err(Failure::Permanent(format!(
                "{} is still being written: wait until it is closed, or have its writer use a name that starts with . or _",
                self.address
            )));
        }
        self.address.read_request(range.end - range.start, || self.attempt(range.clone())).await
    }

    async fn attempt(&self, range: Range<u64>) -> Result<Bytes, Failure> {
        let (address, length) = (&self.address, range.end - range.start);
        let failure = |error| address.failure("read", error);
        let reply = match address.store().get_opts(address.key(), GetOptions::new().with_range(Some(range))).await {
            Ok(reply) => reply,
            Err(error) if address.is_away() => return Err(failure(error)),
            // Report a deleted or truncated object as such, in preference to the store's own error.
            Err(error) => {
                // A refused HEAD has no body, so only the first error can say why.
                if let Ok(now) = self.current_metadata().await {
                    self.compare(now.as_ref())?;
                }
                return Err(failure(error));
            }
        };
        self.compare(Some(&reply.meta))?;
        let bytes = reply.bytes().await.map_err(failure);
        if address.has_folders() {
            // HDFS returns the metadata and the bytes in separate calls, and the file may have been replaced in
            // between.
            match stamp_in(self.fingerprint) {
                Some(listed) => match address.stamps_once().await.map_err(failure)?.get("") {
                    Some(&now) if now == listed => {}
                    Some(_) => return Err(self.changed()),
                    None => self.compare(None)?,
                },
                None => self.compare(self.current_metadata().await?.as_ref())?,
            }
        }
        match bytes? {
            bytes if bytes.len() as u64 == length => Ok(bytes),
            _ => Err(Failure::Transient(format!("cannot read {address}: the store's reply was cut short"))),
        }
    }

    async fn current_metadata(&self) -> Result<Option<ObjectMeta>, Failure> {
        let (address, options) = (&self.address, GetOptions::new().with_head(true));
        let reply = super::found(address.store().get_opts(address.key(), options).await);
        Ok(reply.map_err(|error| address.failure("read", error))?.map(|reply| reply.meta))
    }

    /// Fails unless `now`, the object's current metadata, matches this version.
    pub fn compare(&self, now: Option<&ObjectMeta>) -> Result<(), Failure> {
        if self.is_saved && now.is_none_or(|now| now.size != self.size_bytes) {
            let symptom = if now.is_some() { "has changed in size" } else { "is missing" };
            return Err(Failure::Permanent(format!("{} {symptom}: restore it from a backup", self.address)));
        }
        let Some(now) = now else { return Err(Failure::file_gone(&self.address)) };
        // The upper half of a fingerprint is not from the metadata.
        let has_same_tag = self.is_immutable || fingerprint_of(now) as u64 == self.fingerprint as u64;
        if has_same_tag && now.size == self.size_bytes { Ok(()) } else { Err(self.changed()) }
    }

    fn changed(&self) -> Failure {
        Failure::source_changed(&self.address)
    }

    pub fn key_of(&self, range: &Range<u64>) -> RangeKey {
        xxh3_128([self.key, range.start.into(), range.end.into()].map(u128::to_le_bytes).as_flattened())
    }
}
