//! Assigns hashes, and so partitions, to rows that are not aggregate state.
//!
//! Invariant: rows with equal keys fall in one *bucket*, a range of hashes within one partition. The position within the
//! bucket is a *salt*, which depends on arrival order and means nothing. So even a hot key's rows can be split across
//! pages, while a row's partition is the same in every attempt.

use std::ops::Range;

use arrow::array::UInt32Array;
use firstlight_compute::{HashRange, Page};
use firstlight_model::{Partition, mix};

use crate::error::Result;
use crate::operators::{RowBatch, page_of};

/// A bucket should be small enough to sort in a processor's cache. But the fewer there are, the longer are the stretches of
/// rows that a merge of pages can copy in one piece.
const ROWS_IN_A_BUCKET: u64 = 1 << 13;
const BUCKETS_MIN: u64 = 1 << 10;
const BUCKETS_MAX: u64 = 1 << 20;

/// Consecutive rows share a salt, which makes them cheaper to merge.
const ROWS_WITH_ONE_SALT: usize = 64;

/// The buckets of one job.
#[derive(Clone, Copy)]
pub(super) struct Buckets {
    partitions: u32,
    per_partition: u32,
}

impl Buckets {
    /// The buckets for a job whose largest table has so many `rows`.
    pub(super) fn new(partitions: u32, rows: u64) -> Buckets {
        let wanted = (rows / ROWS_IN_A_BUCKET).clamp(BUCKETS_MIN, BUCKETS_MAX) as u32;
        Buckets { partitions, per_partition: wanted.div_ceil(partitions) }
    }

    /// The bucket that holds `hash`, within the partition that owns `hash_range`.
    pub(super) fn around(self, hash: u32, hash_range: HashRange) -> HashRange {
        let start = u64::from(hash) - (u64::from(hash) - hash_range.start) % self.width();
        HashRange { start, end: (start + self.width()).min(hash_range.end) }
    }

    fn hashes_of(self, bucket: u32) -> HashRange {
        let partition = HashRange::of(bucket / self.per_partition, self.partitions);
        let start = partition.start + u64::from(bucket % self.per_partition) * self.width();
        HashRange { start, end: start + self.width() }
    }

    fn count(self) -> u32 {
        self.partitions * self.per_partition
    }

    fn width(self) -> u64 {
        (1 << 32) / u64::from(self.count())
    }
}

/// Assigns hashes to one batch of rows.
pub(super) struct Placement {
    pub buckets: Buckets,
    /// The partitions for rows that may go to any.
    pub own: Range<Partition>,
    /// Seeds the salt, and differs from batch to batch.
    pub seed: u64,
}

impl Placement {
    /// The number of the bucket for a key with this hash.
    pub(super) fn by_key(&self, key_hash: u32) -> u32 {
        ((u64::from(key_hash) * u64::from(self.buckets.count())) >> 32) as u32
    }

    /// The number of a bucket for a row that may be in any.
    pub(super) fn anywhere(&self, row: usize) -> u32 {
        let [first, end] = [self.own.start, self.own.end].map(|partition| partition * self.buckets.per_partition);
        first + mix(self.seed, (row / ROWS_WITH_ONE_SALT) as u64) as u32 % (end - first)
    }

    /// Builds a page from decoded `rows` that may go anywhere. They keep their order, so none is copied.
    pub(super) fn spread(&self, rows: RowBatch) -> Result<Page> {
        let [first, last] = [self.own.start, self.own.end - 1].map(|it| HashRange::of(it, self.buckets.partitions));
        let mut hashes = Vec::with_capacity(rows.count);
        self.salt(HashRange { start: first.start, end: last.end }, rows.count, &mut hashes);
        Ok(page_of(hashes, rows)?)
    }

    /// Builds a page from decoded `rows`, each in its `bucket`. Rows for which that returns `None` are dropped.
    pub(super) fn scatter(&self, rows: &RowBatch, bucket: impl Fn(usize) -> Option<u32>) -> Result<Page> {
        let mut placed = Vec::with_capacity(rows.count);
        placed.extend((0..rows.count).filter_map(|row| Some((bucket(row)?, row as u32))));
        let placed = by_bucket(placed, self.buckets.count() as usize);
        let mut hashes = Vec::with_capacity(placed.len());
        for together in placed.chunk_by(|one, other| one.0 == other.0) {
            self.salt(self.buckets.hashes_of(together[0].0), together.len(), &mut hashes);
        }
        Ok(page_of(hashes, rows.take(&UInt32Array::from_iter_values(placed.iter().map(|&(_, row)| row)))?)?)
    }

    /// Appends rising hashes for so many `rows`, evenly spaced over `range` from a random start.
    fn salt(&self, range: HashRange, rows: usize, hashes: &mut Vec<u32>) {
        let (width, salts) = (range.end - range.start, rows.div_ceil(ROWS_WITH_ONE_SALT));
        let offset = mix(self.seed, range.start) % width;
        for salt in 0..salts {
            let hash = range.start + (salt as u64 * width + offset) / salts as u64;
            hashes.extend(std::iter::repeat_n(hash as u32, ROWS_WITH_ONE_SALT.min(rows - salt * ROWS_WITH_ONE_SALT)));
        }
    }
}

/// Sorts pairs of a bucket and a row: by counting, unless the `buckets` outnumber them.
fn by_bucket(mut placed: Vec<(u32, u32)>, buckets: usize) -> Vec<(u32, u32)> {
    if buckets > placed.len() {
        placed.sort_unstable_by_key(|&(bucket, row)| u64::from(bucket) << 32 | u64::from(row));
        return placed;
    }
    let (mut next, mut sorted) = (vec![0_u32; buckets + 1], vec![(0, 0); placed.len()]);
    placed.iter().for_each(|&(bucket, _)| next[bucket as usize + 1] += 1);
    (1..buckets).for_each(|bucket| next[bucket] += next[bucket - 1]);
    for pair in placed {
        sorted[next[pair.0 as usize] as usize] = pair;
        next[pair.0 as usize] += 1;
    }
    sorted
}
