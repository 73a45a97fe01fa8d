//! The hash that orders pages and divides keys among reducers. Its values must never change.
//!
//! Start from 0. For each key in turn, replace the state by [`mix`]`(state, digest)`. A key's digest is its stored
//! word, sign-extended; or the XXH3-64 of its stored bytes; or [`NULL_DIGEST`]. The hash is the state's top 32 bits.

use arrow::array::{Array, ArrayRef, AsArray};
use firstlight_model::mix;
use xxhash_rust::xxh3::xxh3_64;

use super::column::for_each_null;
use super::encoding::widen;

/// "NULL key", in ASCII.
const NULL_DIGEST: u64 = 0x4e55_4c4c_206b_6579;

/// The hash of each row of some stored keys.
pub(super) fn of_keys(keys: &[ArrayRef], rows: usize) -> Vec<u32> {
    let Some((first, others)) = keys.split_first() else { return vec![0; rows] };
    // Half of the first key's mixing is of a constant, which the compiler folds.
    let mut states = digests(first);
    states.iter_mut().for_each(|state| *state = mix(0, *state));
    for key in others {
        states.iter_mut().zip(digests(key)).for_each(|(state, digest)| *state = mix(*state, digest));
    }
    states.iter().map(|state| (state >> 32) as u32).collect()
}

fn digests(key: &ArrayRef) -> Vec<u64> {
    let mut digests: Vec<u64> = match key.as_binary_opt::<i32>() {
        Some(strings) => (0..key.len()).map(|row| xxh3_64(strings.value(row))).collect(),
        None => widen(key).into_iter().map(|word| word as u64).collect(),
    };
    for_each_null(key.nulls(), |row| digests[row] = NULL_DIGEST);
    digests
}
