//! Assigns hashes, and so partitions, to rows that are not aggregate state.
//!
//! Invariant: rows with equal keys fall in one *bucket*, a small range of hashes within one partition. The position
//! within the bucket is a *salt*, which depends on arrival order and means nothing. So even a hot key's rows can be
//! split across pages, while a row's partition is the same in every attempt.

use arrow::array::UInt32Array;
use firstlight_compute::{HashRange, Page};
use firstlight_model::{Partition, mix};

use crate::error::Result;
use crate::operators::{RowBatch, page_of};

const HASHES_IN_A_BUCKET: u64 = 1 << 12;

/// Consecutive rows share a salt, which makes them cheaper to sort and merge.
const ROWS_WITH_ONE_SALT: usize = 64;

/// Assigns hashes to one batch of rows.
pub(super) struct Placement {
    pub partitions: u32,
    /// The hash range for rows that may go to any partition.
    pub own_range: HashRange,
    /// Seeds the salt, and differs from batch to batch.
    pub seed: u64,
}

impl Placement {
    /// The salted hash of row number `row`, whose key hashes to `key_hash`.
    pub(super) fn by_key(&self, row: usize, key_hash: u32) -> u32 {
        // Multiply-shift range reduction: the high half picks the partition, and the low half the bucket within it.
        let scaled = u64::from(key_hash) * u64::from(self.partitions);
        let start = HashRange::of((scaled >> 32) as Partition, self.partitions).start;
        let buckets = (1 << 32) / u64::from(self.partitions) / HASHES_IN_A_BUCKET;
        let bucket = (u64::from(scaled as u32) * buckets) >> 32;
        (start + bucket * HASHES_IN_A_BUCKET + self.salt(row) % HASHES_IN_A_BUCKET) as u32
    }

    pub(super) fn anywhere(&self, row: usize) -> u32 {
        (self.own_range.start + self.salt(row) % (self.own_range.end - self.own_range.start)) as u32
    }

    fn salt(&self, row: usize) -> u64 {
        mix(self.seed, (row / ROWS_WITH_ONE_SALT) as u64)
    }
}

/// The bucket that holds `hash`, within the partition that owns `hash_range`.
pub(super) fn bucket_of(hash: u32, hash_range: HashRange) -> HashRange {
    let start = u64::from(hash) - (u64::from(hash) - hash_range.start) % HASHES_IN_A_BUCKET;
    HashRange { start, end: (start + HASHES_IN_A_BUCKET).min(hash_range.end) }
}

/// Builds a page from decoded `rows`, sorted by `hash`. Rows for which that returns `None` are dropped.
pub(super) fn scatter(rows: &RowBatch, hash: impl Fn(usize) -> Option<u32>) -> Result<Page> {
    // Packing the hash above the row number makes this a plain integer sort, and a stable one.
    let placed = (0..rows.count).filter_map(|row| Some(u64::from(hash(row)?) << 32 | row as u64));
    let mut placed: Vec<u64> = placed.collect();
    placed.sort_unstable();
    let rows = rows.take(&UInt32Array::from_iter_values(placed.iter().map(|&both| both as u32)))?;
    Ok(page_of(placed.iter().map(|both| (both >> 32) as u32).collect(), rows)?)
}
