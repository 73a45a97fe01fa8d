//! The hash table of a join, which maps a key to the build side's rows that have it.
//!
//! Invariant: rows with equal keys form a *bucket*, in their input order. Bucket 0 is empty, and stands for every key
//! that matches nothing.

use std::hash::Hash;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Int64Type, UInt32Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::HashMap;
use firstlight_compute::budget;

use super::batch::decode;
use crate::error::Result;

const NO_MATCH: u32 = 0;

/// How many distinct keys are inserted between checks of the task's budget.
const KEYS_IN_A_STEP: usize = 1 << 16;

pub(super) struct JoinIndex {
    buckets: Buckets,
    /// Bucket `b` has the rows `members[starts[b]..starts[b + 1]]`, as in a compressed sparse row matrix.
    starts: Vec<u32>,
    members: Vec<u32>,
}

/// Maps a key to its bucket's number.
enum Buckets {
    /// With no keys, every row matches every row.
    One,
    Integers(HashMap<i64, u32>),
    Encoded(RowConverter, HashMap<Box<[u8]>, u32>),
}

impl JoinIndex {
    /// Indexes `count` rows by their decoded `keys`.
    pub(super) fn new(keys: &[ArrayRef], count: usize, nulls_match: bool) -> Result<JoinIndex> {
        let (buckets, bucket_of_row) = match keys {
            [] => (Buckets::One, vec![1; count]),
            [key] if key.data_type().is_signed_integer() && !nulls_match => {
                let (table, numbers) = number(cast(key, &DataType::Int64)?.as_primitive::<Int64Type>().iter());
                (Buckets::Integers(table), numbers)
            }
            _ => {
                let converter =
                    RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
                let nulls = any_null(keys).filter(|_| !nulls_match);
                let encoded = converter.convert_columns(keys)?;
                let can_match = |row: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
                let (table, numbers) =
                    number((0..count).map(|row| can_match(row).then(|| encoded.row(row).data().into())));
                (Buckets::Encoded(converter, table), numbers)
            }
        };

        let mut members: Vec<u32> = (0..count as u32).filter(|&row| bucket_of_row[row as usize] != NO_MATCH).collect();
        members.sort_by_key(|&row| bucket_of_row[row as usize]);
        // Count each bucket's rows, and turn the counts into offsets by a prefix sum.
        let mut starts = vec![0; 2 + bucket_of_row.iter().copied().max().unwrap_or(0).max(1) as usize];
        members.iter().for_each(|&row| starts[bucket_of_row[row as usize] as usize + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        Ok(JoinIndex { buckets, starts, members })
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
            Buckets::One => vec![1; count],
            Buckets::Integers(table) => {
                let bucket = |key: Option<i64>| key.and_then(|key| table.get(&key).copied()).unwrap_or(NO_MATCH);
                cast(&keys[0], &DataType::Int64)?.as_primitive::<Int64Type>().iter().map(bucket).collect()
            }
            Buckets::Encoded(converter, table) => {
                let encoded = converter.convert_columns(&keys.iter().map(decode).collect::<Result<Vec<_>, _>>()?)?;
                encoded.iter().map(|key| table.get(key.data()).copied().unwrap_or(NO_MATCH)).collect()
            }
        })
    }

    /// The first row of each bucket.
    pub(super) fn first_rows(&self) -> UInt32Array {
        let buckets = 0..self.starts.len() as u32 - 1;
        UInt32Array::from_iter_values(buckets.filter_map(|bucket| self.rows_in(bucket).first().copied()))
    }

    /// The most rows that any key has.
    pub(super) fn most_matches(&self) -> u32 {
        self.starts.windows(2).map(|bucket| bucket[1] - bucket[0]).max().unwrap_or(0)
    }

    pub(super) fn rows_in(&self, bucket: u32) -> &[u32] {
        &self.members[self.starts[bucket as usize] as usize..self.starts[bucket as usize + 1] as usize]
    }
}

/// A validity mask in which a row is null if any of its keys is NULL.
pub(crate) fn any_null(keys: &[ArrayRef]) -> Option<NullBuffer> {
    keys.iter().fold(None, |nulls, key| NullBuffer::union(nulls.as_ref(), key.logical_nulls().as_ref()))
}

/// Numbers the distinct keys from 1. Returns that mapping and each row's number, which is [`NO_MATCH`] for `None`.
fn number<K: Eq + Hash>(keys: impl Iterator<Item = Option<K>>) -> (HashMap<K, u32>, Vec<u32>) {
    let (mut table, mut checked_at) = (HashMap::new(), 0);
    let mut bucket = |key| {
        if table.len() % KEYS_IN_A_STEP == KEYS_IN_A_STEP - 1 && table.len() != checked_at {
            checked_at = table.len();
            budget::check_or_unwind();
        }
        let next = table.len() as u32 + 1;
        *table.entry(key).or_insert(next)
    };
    let numbers = keys.map(|key| key.map_or(NO_MATCH, &mut bucket)).collect();
    (table, numbers)
}
