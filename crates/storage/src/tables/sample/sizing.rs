//! The default share of a sample: the densest that keeps within a [`Budget`].
//!
//! A question that outruns the sample must read most of the table, so denser is better, as long as the other questions
//! can leave the higher levels out. `journal/171-a-deeper-sample.md` has the trade-off.

use firstlight_model::stream::TIMING_COLUMN;

use crate::tables::names::Suffix;
use crate::tables::{Format, Table};

/// The limits on a sample's size.
struct Budget {
    one_in_min: u32,
    /// So many bytes are allowed, or `bytes_share` of the table's if that is more.
    bytes: f64,
    bytes_share: f64,
}

/// A sampled row costs about twice what a plain one does, so half of the rows would take as long as the exact answer.
const DEEP: Budget = Budget { one_in_min: 4, bytes: 32e9, bytes_share: 0.06 };
/// For a sample that every job must read whole, that is rewritten all day, or whose table is quick to read anyway.
const SHALLOW: Budget = Budget { one_in_min: 9, bytes: 2e9, bytes_share: 0.06 };
/// For each of the ids that are sampled beside the rows. With their [block lists](super::block_lists), all of a large
/// table's samples then take at most 12% of its bytes.
const OF_AN_ID: Budget = Budget { one_in_min: 9, bytes: 4e9, bytes_share: 0.006 };
/// The whole of a table of fewer rows is no more than a large table's hardest questions read of its sample.
const DEEP_ROWS_MIN: u64 = 32 << 20;

/// Sampled rows lie far apart, so they compress worse than the table's own: by about this factor...
const COMPRESSED_GROWTH: f64 = 1.25;
/// ...and by this much more for each value, which matters where the table's order makes long runs of equal values.
const BYTES_PER_VALUE: f64 = 0.4;
/// The cost of `_file` and `_row`.
const ADDRESS_BYTES: f64 = 1.0;
/// Parquet takes at most this share of plain text's bytes, as it does for random base64. A fifth is usual.
const PLAIN_TEXT_GROWTH: f64 = 0.75;

/// The default sample of `table` holds one row in this many.
pub(super) fn default_one_in(table: &Table, is_by_key: bool) -> u32 {
    let is_divisible = table.format() == Format::Parquet && !is_by_key;
    let is_stream = table.schema().column_with_name(TIMING_COLUMN).is_some();
    let is_deep = is_divisible && !is_stream && table.total_weight() >= DEEP_ROWS_MIN;
    one_in_within(if is_deep { &DEEP } else { &SHALLOW }, table)
}

/// The same for a sample of one of the table's ids.
pub(super) fn one_in_for_an_id(table: &Table) -> u32 {
    one_in_within(&OF_AN_ID, table)
}

fn one_in_within(budget: &Budget, table: &Table) -> u32 {
    let (mut bytes, mut copy_bytes) = (0.0, 0.0);
    for file in table.index.layout.files.iter() {
        let is_compressed = table.format() == Format::Parquet || Suffix::of(&file.path).compression.is_some();
        bytes += file.size_bytes as f64;
        copy_bytes += file.size_bytes as f64 * if is_compressed { COMPRESSED_GROWTH } else { PLAIN_TEXT_GROWTH };
    }
    if table.format() == Format::Parquet {
        let values = table.schema().fields().len() as f64;
        copy_bytes += table.total_weight() as f64 * (ADDRESS_BYTES + BYTES_PER_VALUE * values);
    }
    one_in_for(budget, bytes, copy_bytes)
}

/// The share for a table of `bytes`, if a sample of all its rows would take `copy_bytes`.
fn one_in_for(budget: &Budget, bytes: f64, copy_bytes: f64) -> u32 {
    let needed = (copy_bytes / budget.bytes.max(budget.bytes_share * bytes)).ceil() as u32;
    if needed <= budget.one_in_min {
        return budget.one_in_min;
    }
    // Another share means another build, so there are only four to each doubling: 10, 12, 14, 16, 20, 24 and so on.
    needed.next_multiple_of(1 << needed.ilog2().saturating_sub(2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_is_nearly_the_densest_share_within_the_limit() {
        let gigabytes = [0.0, 9.2, 12.0, 20.0, 37.0, 55.0, 150.0, 30_000.0];
        let one_in = |budget| gigabytes.map(|gigabytes| one_in_for(budget, gigabytes * 1e9, gigabytes * 1.6e9));
        assert_eq!(one_in(&SHALLOW), [9, 9, 10, 16, 28, 28, 28, 28]);
        assert_eq!(one_in(&DEEP), [4, 4, 4, 4, 4, 4, 8, 28]);
        assert_eq!(one_in(&OF_AN_ID), [9, 9, 9, 9, 16, 24, 64, 320]);
    }
}
