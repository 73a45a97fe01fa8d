//! Puts rows in order of hash without sorting them.
//!
//! A *bucket* is a narrow range of hashes, with one bit in a bitmap. Each row sets its bucket's bit, and the bucket's number
//! is then the count of set bits before it. There are so many more buckets than rows that few hold two keys.
//!
//! Invariant: the buckets that hold a row are numbered from zero, without gaps, in order of hash.

pub(crate) mod radix;
pub(crate) mod ranking;

use firstlight_storage::simd;

use self::radix::positions_by_group;
use self::ranking::rank;

/// With this many buckets for each row, one key in 64 finds its bucket taken.
const BUCKETS_PER_ROW: u64 = 32;

/// The bitmap has at most this many bits, which stay in the processor's second cache, unless that is too few for each row.
const CACHED_BUCKETS: u64 = 1 << 21;
const BUCKETS_PER_ROW_MIN: u64 = 8;

pub(crate) struct Buckets {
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
}

/// The positions in `hashes`, as a stable sort would order them.
pub fn hash_order(hashes: &[u32]) -> Vec<u32> {
    let Buckets { of_row, last_rows } = Buckets::of(hashes);
    let (mut order, starts) = positions_by_group(&of_row, last_rows.len());
    let of_bucket = Vec::from_iter(last_rows.iter().map(|&row| hashes[row as usize]));
    let others = hashes.iter().zip(&of_row).filter(|&(&hash, &bucket)| hash != of_bucket[bucket as usize]);
    let mut contested = Vec::from_iter(others.map(|(_, &bucket)| bucket as usize));
    contested.sort_unstable();
    contested.dedup();
    for bucket in contested {
        order[starts[bucket] as usize..starts[bucket + 1] as usize].sort_by_key(|&row| hashes[row as usize]);
    }
    order
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn the_order_is_that_of_a_stable_sort_however_the_hashes_are_spread() {
        let spreads: [fn(u64) -> u32; 4] = [
            |draw| draw as u32,
            |draw| mix(0, draw % 500) as u32,
            |_| 7,
            // One outlier crowds all the others into a single bucket.
            |draw| if draw % 1000 == 0 { u32::MAX } else { draw as u32 % 100 },
        ];
        for spread in spreads {
            for rows in [0, 1, 2, 77, 20_000] {
                let hashes = Vec::from_iter((0..rows).map(|row| spread(mix(rows, row))));
                let mut expected = Vec::from_iter(0..rows as u32);
                expected.sort_by_key(|&row| hashes[row as usize]);
                assert_eq!(hash_order(&hashes), expected);
            }
        }
    }
}
