//! Puts rows in order of hash without sorting them.
//!
//! A *bucket* is a narrow range of hashes, with one bit in a bitmap. Each row sets its bucket's bit, and the bucket's number
//! is then the count of set bits before it. There are so many more buckets than rows that few hold two keys.
//!
//! Invariant: the buckets that hold a row are numbered from zero, without gaps, in order of hash.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use firstlight_storage::simd;

use super::column::Column;
use super::ranking::rank;

/// With this many buckets for each row, one key in 64 finds its bucket taken.
const BUCKETS_PER_ROW: u64 = 32;

/// The bitmap has at most this many bits, which stay in the processor's second cache, unless that is too few for each row.
const CACHED_BUCKETS: u64 = 1 << 21;
const BUCKETS_PER_ROW_MIN: u64 = 8;

pub(super) struct Buckets {
    pub of_row: Vec<u32>,
    /// The last row of each bucket.
    pub last_rows: Vec<u32>,
}

impl Buckets {
    pub fn of(hashes: &[u32]) -> Buckets {
        let (least, greatest) = simd::bounds(hashes).unwrap_or_default();
        let (rows, span) = (hashes.len() as u64, u64::from(greatest - least) + 1);
        let buckets = (BUCKETS_PER_ROW * rows).min(CACHED_BUCKETS.max(BUCKETS_PER_ROW_MIN * rows));
        let scale = (buckets.min(span).min(1 << 31) << 32) / span;
        let bit_of = move |hash: u32| ((u64::from(hash - least) * scale) >> 32) as u32;
        let mut of_row = simd::mapped(hashes, bit_of);
        let last_rows = rank(&mut of_row, bit_of(greatest));
        Buckets { of_row, last_rows }
    }

    /// Each row whose keys differ from those of its bucket's last row, and each such last row. Some are named twice.
    pub fn contested_rows(&self, hashes: &[u32], keys: &[ArrayRef]) -> Vec<u32> {
        let mut rows = Vec::new();
        for key in keys {
            match key.data_type() {
                DataType::Int32 => self.find_differing(key.as_primitive::<Int32Type>().values(), &mut rows),
                DataType::Int64 => self.find_differing(key.as_primitive::<Int64Type>().values(), &mut rows),
                _ => {
                    let strings = key.as_binary::<i32>();
                    self.find(
                        |a, b| a != b && (hashes[a] != hashes[b] || strings.value(a) != strings.value(b)),
                        &mut rows,
                    );
                }
            }
            self.find_differing_nulls(key.nulls(), &mut rows);
        }
        rows
    }

    /// The same for keys that have a word for each row, and the same word under every NULL.
    pub fn contested_rows_of_columns(&self, keys: &[Column]) -> Vec<u32> {
        let mut rows = Vec::new();
        for key in keys {
            self.find_differing(&key.words, &mut rows);
            self.find_differing_nulls(key.nulls.as_ref(), &mut rows);
        }
        rows
    }

    fn find_differing_nulls(&self, nulls: Option<&NullBuffer>, found: &mut Vec<u32>) {
        nulls.into_iter().for_each(|nulls| self.find(|a, b| nulls.is_valid(a) != nulls.is_valid(b), found));
    }

    fn find_differing<T: Copy + Eq>(&self, words: &[T], found: &mut Vec<u32>) {
        if self.last_rows.len() == words.len() {
            return;
        }
        let of_bucket = Vec::from_iter(self.last_rows.iter().map(|&row| words[row as usize]));
        for (row, (&word, &bucket)) in words.iter().zip(&self.of_row).enumerate() {
            if word != of_bucket[bucket as usize] {
                found.extend([row as u32, self.last_rows[bucket as usize]]);
            }
        }
    }

    fn find(&self, differ: impl Fn(usize, usize) -> bool, found: &mut Vec<u32>) {
        for (row, &bucket) in self.of_row.iter().enumerate() {
            let last = self.last_rows[bucket as usize];
            if differ(row, last as usize) {
                found.extend([row as u32, last]);
            }
        }
    }
}
