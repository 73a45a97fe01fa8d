//! The hash table of a join, which maps a key to the build side's rows that have it.
//!
//! Invariant: rows with equal keys form a *bucket*, in their input order. A bucket's number is one more than its first row's,
//! so threads can index different keys without agreeing on numbers. Bucket 0 is empty, and stands for every key that matches
//! nothing.

use std::hash::BuildHasher;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::UInt32Type;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::HashMap;
use datafusion::common::hash_utils::RandomState;
use firstlight_compute::budget;
use hashbrown::HashTable;

use super::batch::decode;
use super::integer_keys::{IntegerKeys, NO_CODE};
use crate::error::Result;

const NO_MATCH: u32 = 0;

/// How many rows are inserted between checks of the task's budget.
const ROWS_IN_A_STEP: usize = 1 << 16;

/// Codes index an array if it has no more slots than this, or than so many for each row.
const DIRECT_SLOTS: u64 = 1 << 17;
const DIRECT_SLOTS_PER_ROW: u64 = 8;

/// A hash table starts with room for every row, up to so many. More rows may well have few keys.
const INITIAL_KEYS_MAX: usize = 1 << 19;

/// A table of codes is built in shards of at least so many rows, by as many threads.
const ROWS_IN_A_SHARD: usize = 1 << 16;
const SHARDS_MAX: usize = 8;

pub(super) struct JoinIndex {
    buckets: Buckets,
    /// Bucket `b` has the rows `members[starts[b]..starts[b + 1]]`, as in a compressed sparse row matrix.
    /// `starts` is empty if each row is a bucket of its own.
    starts: Vec<u32>,
    members: Vec<u32>,
    most_matches: u32,
}

/// Maps a key to its bucket's number.
enum Buckets {
    Direct(IntegerKeys, Vec<u32>),
    Hashed(IntegerKeys, Vec<Shard>),
    /// Keys of any type, in Arrow's row format.
    Encoded(RowConverter, Rows, HashTable<u32>),
}

type Shard = HashMap<u64, u32>;

impl JoinIndex {
    /// Indexes `count` rows by their decoded `keys`. With no keys, every row matches every row.
    pub(super) fn new(keys: &[ArrayRef], count: usize, nulls_match: bool) -> Result<JoinIndex> {
        let nulls = any_null(keys).filter(|nulls| nulls.null_count() > 0);
        let integers = if nulls_match && nulls.is_some() { None } else { IntegerKeys::spanning(keys) };
        let (nulls, room) = (nulls.filter(|_| !nulls_match), count.min(INITIAL_KEYS_MAX));
        let (bucket_of_row, buckets) = match integers {
            Some(integers) if integers.span() <= DIRECT_SLOTS.max(DIRECT_SLOTS_PER_ROW * count as u64) => {
                let (codes, mut slots) = (integers.codes(keys, count)?, vec![NO_MATCH; integers.span() as usize]);
                let insert = |row: usize| {
                    let slot = &mut slots[codes[row] as usize];
                    *slot = if *slot == NO_MATCH { row as u32 + 1 } else { *slot };
                    *slot
                };
                (number(count, nulls, insert)?, Buckets::Direct(integers, slots))
            }
            Some(integers) => {
                let (bucket_of_row, shards) = hash_in_shards(integers.codes(keys, count)?)?;
                (bucket_of_row, Buckets::Hashed(integers, shards))
            }
            None => {
                let converter =
                    RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
                let (encoded, mut table) = (converter.convert_columns(keys)?, HashTable::with_capacity(room));
                let key_of = |bucket: &u32| encoded.row(*bucket as usize - 1).data();
                let insert = |row: usize| {
                    let key = encoded.row(row).data();
                    *table
                        .entry(hash(key), |it| key_of(it) == key, |it| hash(key_of(it)))
                        .or_insert(row as u32 + 1)
                        .get()
                };
                (number(count, nulls, insert)?, Buckets::Encoded(converter, encoded, table))
            }
        };

        if bucket_of_row.iter().copied().eq(1..=count as u32) {
            let (members, most_matches) = ((0..count as u32).collect(), count.min(1) as u32);
            return Ok(JoinIndex { buckets, starts: Vec::new(), members, most_matches });
        }
        // A counting sort, from the last row, leaves each bucket's offset at its first member.
        let matchable = || bucket_of_row.iter().enumerate().filter(|(_, bucket)| **bucket != NO_MATCH);
        let mut starts = vec![0; 2 + bucket_of_row.iter().copied().max().unwrap_or(0) as usize];
        matchable().for_each(|(_, &bucket)| starts[bucket as usize] += 1);
        let most_matches = starts.iter().copied().max().unwrap_or(0);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let mut members = vec![0; starts[starts.len() - 1] as usize];
        for (row, &bucket) in matchable().rev() {
            starts[bucket as usize] -= 1;
            members[starts[bucket as usize] as usize] = row as u32;
        }
        Ok(JoinIndex { buckets, starts, members, most_matches })
    }

    /// The bucket that each of `count` probe rows matches.
    pub(super) fn look_up(&self, keys: &[ArrayRef], count: usize) -> Result<Vec<u32>> {
        // For a dictionary-encoded key, look up each entry once rather than each row.
        if let [key] = keys
            && let Some(dictionary) = key.as_any_dictionary_opt()
            && dictionary.values().len() < count
            && dictionary.keys().null_count() == 0
        {
            let of_entry = self.look_up(std::slice::from_ref(dictionary.values()), dictionary.values().len())?;
            let of_row = take(&UInt32Array::from(of_entry), dictionary.keys(), None)?;
            return Ok(of_row.as_primitive::<UInt32Type>().values().to_vec());
        }
        Ok(match &self.buckets {
            Buckets::Direct(integers, slots) => {
                let bucket = |&code: &u64| *slots.get(code as usize).unwrap_or(&NO_MATCH);
                integers.codes(keys, count)?.iter().map(bucket).collect()
            }
            Buckets::Hashed(integers, shards) => {
                let bucket = |code: &u64| *shards[shard_of(*code, shards.len())].get(code).unwrap_or(&NO_MATCH);
                integers.codes(keys, count)?.iter().map(bucket).collect()
            }
            Buckets::Encoded(converter, own, table) => {
                let encoded = converter.convert_columns(&keys.iter().map(decode).collect::<Result<Vec<_>, _>>()?)?;
                let find = |key: &[u8]| table.find(hash(key), |&it| own.row(it as usize - 1).data() == key).copied();
                encoded.iter().map(|key| find(key.data()).unwrap_or(NO_MATCH)).collect()
            }
        })
    }

    /// The first row of each bucket.
    pub(super) fn first_rows(&self) -> UInt32Array {
        UInt32Array::from_iter_values(self.spans().filter_map(|span| self.members[span].first().copied()))
    }

    /// The rows that have a bucket, one bucket after another.
    pub(super) fn members(&self) -> &[u32] {
        &self.members
    }

    /// Where each bucket is among the [members](JoinIndex::members).
    pub(super) fn spans(&self) -> impl Iterator<Item = Range<usize>> {
        (1..=self.starts.len().checked_sub(2).unwrap_or(self.members.len()) as u32).map(|bucket| self.span_of(bucket))
    }

    /// The most rows that any key has.
    pub(super) fn most_matches(&self) -> u32 {
        self.most_matches
    }

    pub(super) fn rows_in(&self, bucket: u32) -> &[u32] {
        &self.members[self.span_of(bucket)]
    }

    pub(super) fn span_of(&self, bucket: u32) -> Range<usize> {
        if self.starts.is_empty() {
            return bucket.saturating_sub(1) as usize..bucket as usize;
        }
        self.starts[bucket as usize] as usize..self.starts[bucket as usize + 1] as usize
    }
}

/// The places in `buckets` that have a match, and the first match of each.
pub(super) fn first_matches(buckets: &[u32]) -> [Vec<u32>; 2] {
    // Writing every place and advancing past only some has no branch to mispredict.
    let (mut places, mut count) = (vec![0; buckets.len()], 0);
    for (&bucket, place) in buckets.iter().zip(0..) {
        places[count] = place;
        count += usize::from(bucket != NO_MATCH);
    }
    places.truncate(count);
    let partners = places.iter().map(|&place| buckets[place as usize] - 1).collect();
    [places, partners]
}

/// Whether a bucket that [`JoinIndex::look_up`] gave has any row.
pub(super) fn is_match(bucket: u32) -> bool {
    bucket != NO_MATCH
}

/// A validity mask in which a row is null if any of its keys is NULL.
pub(crate) fn any_null(keys: &[ArrayRef]) -> Option<NullBuffer> {
    keys.iter().fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.logical_nulls().as_ref()))
}

fn hash(key: &[u8]) -> u64 {
    RandomState::default().hash_one(key)
}

/// Each row's bucket, which `insert` gives, or [`NO_MATCH`] for the `nulls`.
fn number(count: usize, nulls: Option<NullBuffer>, mut insert: impl FnMut(usize) -> u32) -> Result<Vec<u32>> {
    let mut buckets = Vec::with_capacity(count);
    for first in (0..count).step_by(ROWS_IN_A_STEP) {
        budget::check()?;
        let rows = first..count.min(first + ROWS_IN_A_STEP);
        buckets.extend(
            rows.map(|row| if nulls.as_ref().is_some_and(|it| it.is_null(row)) { NO_MATCH } else { insert(row) }),
        );
    }
    Ok(buckets)
}

/// Each row's bucket, and the tables that map `codes` to buckets.
fn hash_in_shards(codes: Vec<u64>) -> Result<(Vec<u32>, Vec<Shard>)> {
    let own_bucket = |(&code, bucket)| if code == NO_CODE { NO_MATCH } else { bucket };
    let mut bucket_of_row = Vec::from_iter(codes.iter().zip(1..).map(own_bucket));
    let shards = (codes.len() / ROWS_IN_A_SHARD).clamp(1, SHARDS_MAX);
    let built = budget::in_parallel(0..shards, move |shard| -> Result<_> {
        let (mut table, mut repeats) = (Shard::with_capacity(INITIAL_KEYS_MAX.min(codes.len() / shards)), Vec::new());
        for (some, first) in codes.chunks(ROWS_IN_A_STEP).zip((0..).step_by(ROWS_IN_A_STEP)) {
            budget::check()?;
            let is_own = |place: usize| (shard_of(some[place], shards) == shard) & (some[place] != NO_CODE);
            for place in BooleanBuffer::collect_bool(some.len(), is_own).set_indices() {
                let row = first + place as u32;
                let bucket = *table.entry(some[place]).or_insert(row + 1);
                repeats.extend((bucket != row + 1).then_some((row, bucket)));
            }
        }
        Ok((table, repeats))
    })?;
    built.iter().flat_map(|(_, repeats)| repeats).for_each(|&(row, bucket)| bucket_of_row[row as usize] = bucket);
    Ok((bucket_of_row, built.into_iter().map(|(table, _)| table).collect()))
}

/// Fibonacci hashing, and then a multiply-shift range reduction.
fn shard_of(code: u64, shards: usize) -> usize {
    ((code.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize * shards) >> 32
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn each_key_has_one_first_row_whether_or_not_the_last_row_repeats_one() {
        for (keys, expected) in
            [(vec![7, 8, 7, 7], vec![0, 1]), (vec![7, 7, 8], vec![0, 2]), (vec![8, 7], vec![0, 1]), (vec![], vec![])]
        {
            let index = JoinIndex::new(&[Arc::new(Int64Array::from(keys.clone()))], keys.len(), true).unwrap();
            assert_eq!(index.first_rows().values().to_vec(), expected);
        }
    }
}
