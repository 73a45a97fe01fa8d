//! Assigns hashes, and so partitions, to rows that are not aggregate state.
//!
//! Invariant: rows with equal keys fall in one *bucket*, a range of hashes within one partition. The position within the
//! bucket is a *salt*, which depends on arrival order and means nothing. So even a hot key's rows can be split across
//! pages, while a row's partition is the same in every attempt.
//!
//! A *free* row may be in any partition: it is only stored, or its key is NULL. The order in which rows arrive depends on
//! their batches, which differ between attempts. So free rows all go to one partition, or are sorted before they are divided.

use std::ops::Range;

use arrow::array::UInt32Array;
use firstlight_compute::{HashRange, Page};
use firstlight_model::{Chunk, Partition, mix};

use crate::error::Result;
use crate::operators::{RowBatch, page_of, sorted_by_values};

/// A bucket should be small enough to sort in a processor's cache. But the fewer there are, the longer are the stretches of
/// rows that a merge of pages can copy in one piece.
const ROWS_IN_A_BUCKET: u64 = 1 << 13;
const BUCKETS_MIN: u64 = 1 << 10;
const BUCKETS_MAX: u64 = 1 << 20;

/// Consecutive rows share a salt, which makes them cheaper to merge.
const ROWS_WITH_ONE_SALT: usize = 64;

/// The most free rows that a chunk sends to one partition undivided. A join can make many of even a small chunk.
const UNDIVIDED_ROWS_MAX: usize = 1 << 20;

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
    buckets: Buckets,
    /// The partition that takes all the free rows, unless there are more than `home_rows_max`.
    home: Partition,
    home_rows_max: usize,
    /// Seeds the salt, and differs from batch to batch.
    seed: u64,
}

impl Placement {
    /// For the output of a stage's task, which has made so many `pages`. Free rows stay in its `partition`.
    pub(super) fn of_stage(buckets: Buckets, partition: Partition, pages: u64) -> Placement {
        Placement { buckets, home: partition, home_rows_max: usize::MAX, seed: mix(partition.into(), pages) }
    }

    /// For all the output of a chunk, which has `weight` of the scan's `total_weight`. Small chunks take turns among the
    /// partitions. That would spread a few large ones too unevenly.
    pub(super) fn of_chunk(buckets: Buckets, chunk: &Chunk, weight: u64, total_weight: u64) -> Placement {
        let is_small = weight <= total_weight / u64::from(buckets.partitions) / 2;
        Placement {
            buckets,
            home: chunk.rank % buckets.partitions,
            home_rows_max: if is_small { UNDIVIDED_ROWS_MAX } else { 0 },
            seed: mix(0, chunk.block.into()),
        }
    }

    /// Builds a page from decoded `rows` that are all free.
    pub(super) fn spread(&self, mut rows: RowBatch) -> Result<Page> {
        let partitions = self.partitions_for(rows.count);
        if partitions.len() > 1 {
            rows = rows.take(&sorted_by_values(&rows, (0..rows.count as u32).collect())?.into())?;
        }
        let [first, last] = [partitions.start, partitions.end - 1].map(|it| HashRange::of(it, self.buckets.partitions));
        let mut hashes = Vec::with_capacity(rows.count);
        self.salt(HashRange { start: first.start, end: last.end }, rows.count, &mut hashes);
        Ok(page_of(hashes, rows)?)
    }

    /// Builds a page from some of the decoded `rows`: the `keyed` ones, each after its key's hash, and the `free` ones.
    pub(super) fn scatter(
        &self,
        rows: &RowBatch,
        keyed: impl Iterator<Item = (u32, u32)>,
        mut free: Vec<u32>,
    ) -> Result<Page> {
        let mut placed = Vec::with_capacity(rows.count);
        let bucket_of = |hash: u32| ((u64::from(hash) * u64::from(self.buckets.count())) >> 32) as u32;
        placed.extend(keyed.map(|(hash, row)| (bucket_of(hash), row)));

        let partitions = self.partitions_for(free.len());
        if partitions.len() > 1 {
            free = sorted_by_values(rows, free)?;
        }
        let [first, end] = [partitions.start, partitions.end].map(|it| it * self.buckets.per_partition);
        for (together, number) in free.chunks(ROWS_WITH_ONE_SALT).zip(0..) {
            let bucket = first + mix(self.seed, number) as u32 % (end - first);
            placed.extend(together.iter().map(|&row| (bucket, row)));
        }

        let placed = by_bucket(placed, self.buckets.count() as usize);
        let mut hashes = Vec::with_capacity(placed.len());
        for together in placed.chunk_by(|one, other| one.0 == other.0) {
            self.salt(self.buckets.hashes_of(together[0].0), together.len(), &mut hashes);
        }
        Ok(page_of(hashes, rows.take(&UInt32Array::from_iter_values(placed.iter().map(|&(_, row)| row)))?)?)
    }

    fn partitions_for(&self, free_rows: usize) -> Range<Partition> {
        if free_rows <= self.home_rows_max { self.home..self.home + 1 } else { 0..self.buckets.partitions }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, AsArray};
    use arrow::datatypes::UInt32Type;
    use firstlight_model::ChunkId;

    use super::*;
    use crate::operators::rows_of;

    const PARTITIONS: u32 = 5;

    /// Each partition's numbers. A row has half of its number in a visible column, and half in a carried one.
    fn placed(numbers: &[u32], place: impl Fn(RowBatch) -> Result<Page>) -> Vec<Vec<u32>> {
        let column =
            |half: fn(&u32) -> u32| Arc::new(UInt32Array::from_iter_values(numbers.iter().map(half))) as ArrayRef;
        let (columns, carried) = (vec![column(|it| it / 100)], vec![column(|it| it % 100)]);
        let page = place(RowBatch { columns, carried, count: numbers.len() }).unwrap();
        let numbers_in = |partition| {
            let rows = rows_of(&page.within(HashRange::of(partition, PARTITIONS)));
            let [high, low] = [&rows.columns[0], &rows.carried[0]].map(|it| it.as_primitive::<UInt32Type>().values());
            let mut numbers = Vec::from_iter(high.iter().zip(low).map(|(high, low)| high * 100 + low));
            numbers.sort_unstable();
            numbers
        };
        (0..PARTITIONS).map(numbers_in).collect()
    }

    #[test]
    fn a_chunk_s_free_rows_go_to_the_same_partitions_in_any_order() {
        let chunk = Chunk { id: ChunkId { map: 0, seq: 0 }, rank: 7, block: 3 };
        let rising = Vec::from_iter(0..3333);
        let mut shuffled = rising.clone();
        shuffled.sort_by_key(|&number| mix(1, number.into()));
        for (total_weight, partitions_used) in [(1, 5), (100, 1)] {
            let placement = Placement::of_chunk(Buckets::new(PARTITIONS, 0), &chunk, 1, total_weight);
            for is_shuffled in [false, true] {
                let place = |rows| match is_shuffled {
                    true => placement.scatter(&rows, std::iter::empty(), rising.clone()),
                    false => placement.spread(rows),
                };
                let partitions = placed(&rising, place);
                assert_eq!(partitions, placed(&shuffled, place));
                assert_eq!(partitions.concat().len(), rising.len());
                assert_eq!(partitions.iter().filter(|it| !it.is_empty()).count(), partitions_used);
            }
        }
    }
}
