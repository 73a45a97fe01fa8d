//! The hash that orders pages and divides keys among reducers. Its values must never change.
//!
//! Start from 0. For each key in turn, replace the state by [`mix`]`(state, digest)`. A key's digest is its stored
//! word, sign-extended; or the XXH3-64 of its stored bytes; or [`NULL_DIGEST`]. The hash is the state's top 32 bits.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use firstlight_model::mix;
use firstlight_storage::simd;
use xxhash_rust::xxh3::xxh3_64;

use super::column::{Column, for_each_null};
use super::encoding::widen;
use crate::page::Page;

/// "NULL key", in ASCII.
const NULL_DIGEST: u64 = 0x4e55_4c4c_206b_6579;

/// The name of a page's first column, and how those of its keys start.
pub(crate) const HASH_FIELD: &str = "hash";
pub(super) const KEY_FIELD: &str = "key";

/// The columns that are named as the keys of an aggregation's page are. Any other page has none.
pub(crate) fn key_columns(page: &Page) -> &[ArrayRef] {
    let fields = page.batch().schema_ref().fields();
    let is_ours = fields[0].name() == HASH_FIELD && !fields[0].is_nullable();
    let keys = fields[1..].iter().take_while(|field| is_ours && field.name().starts_with(KEY_FIELD));
    &page.batch().columns()[1..=keys.count()]
}

/// The hash of each row of some stored `keys`, if there are any and all are words, which take a nanosecond to hash.
pub(crate) fn hash_of_words(keys: &[ArrayRef]) -> Option<Vec<u32>> {
    let (rows, is_word) =
        (keys.first()?.len(), |key: &ArrayRef| matches!(key.data_type(), DataType::Int32 | DataType::Int64));
    keys.iter().all(is_word).then(|| of_keys(keys, rows))
}

/// The hash of each row of some stored keys.
pub(super) fn of_keys(keys: &[ArrayRef], rows: usize) -> Vec<u32> {
    let Some((first, others)) = keys.split_first() else { return vec![0; rows] };
    // Half of the first key's mixing is of a constant, which the compiler folds.
    let of_word = |word: i64| (mix(0, word as u64) >> 32) as u32;
    if others.is_empty() && first.null_count() == 0 {
        if let Some(words) = first.as_primitive_opt::<Int32Type>() {
            return simd::mapped(words.values(), move |word| of_word(word.into()));
        }
        if let Some(words) = first.as_primitive_opt::<Int64Type>() {
            return simd::mapped(words.values(), of_word);
        }
    }
    of_digests(keys.iter().map(digests))
}

/// The same for keys that have a word for each row. A string is hashed once, however many rows have it.
pub(super) fn of_columns(keys: &[Column]) -> Vec<u32> {
    of_digests(keys.iter().map(|key| {
        let mut digests = key.digests();
        for_each_null(key.nulls.as_ref(), |row| digests[row] = NULL_DIGEST);
        digests
    }))
}

fn of_digests(mut keys: impl Iterator<Item = Vec<u64>>) -> Vec<u32> {
    let first = simd::mapped(&keys.next().unwrap_or_default(), |digest| mix(0, digest));
    let states = keys.fold(first, |states, digests| simd::zipped(&states, &digests, mix));
    simd::mapped(&states, |state| (state >> 32) as u32)
}

pub(super) fn digests(key: &ArrayRef) -> Vec<u64> {
    let mut digests: Vec<u64> = match key.as_binary_opt::<i32>() {
        Some(strings) => (0..key.len()).map(|row| xxh3_64(strings.value(row))).collect(),
        None => widen(key).into_iter().map(|word| word as u64).collect(),
    };
    for_each_null(key.nulls(), |row| digests[row] = NULL_DIGEST);
    digests
}
