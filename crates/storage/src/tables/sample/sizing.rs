//! The default share of a sample: the densest that keeps within an eighth of the table's rows, and within 6% of its
//! bytes or 2 GB, whichever is more. A question that outruns the sample waits for the whole table, so denser is better.

use crate::tables::names::Suffix;
use crate::tables::{Format, Table};

const BYTES_SHARE_MAX: f64 = 0.06;
const BYTES_ALWAYS_ALLOWED: f64 = 2e9;
/// A draw of one row in eight would exceed an eighth half of the time, and leave no room for the extreme rows.
const ONE_IN_MIN: u32 = 9;

/// Sampled rows lie far apart, so they compress worse than the table's own: by about this factor...
const COMPRESSED_GROWTH: f64 = 1.25;
/// ...and by this much more for each value, which matters where the table's order makes long runs of equal values.
const BYTES_PER_VALUE: f64 = 0.4;
/// The cost of `_file` and `_row`.
const ADDRESS_BYTES: f64 = 1.0;
/// Parquet takes at most this share of plain text's bytes, as it does for random base64. A fifth is usual.
const PLAIN_TEXT_GROWTH: f64 = 0.75;

/// The default sample of `table` holds one row in this many.
pub(super) fn default_one_in(table: &Table) -> u32 {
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
    one_in_for(bytes, copy_bytes)
}

/// The share for a table of `bytes`, if a sample of all its rows would take `copy_bytes`.
fn one_in_for(bytes: f64, copy_bytes: f64) -> u32 {
    let needed = (copy_bytes / BYTES_ALWAYS_ALLOWED.max(BYTES_SHARE_MAX * bytes)).ceil() as u32;
    if needed <= ONE_IN_MIN {
        return ONE_IN_MIN;
    }
    // Another share means another build, so there are only four to each doubling: 10, 12, 14, 16, 20, 24 and so on.
    needed.next_multiple_of(1 << (needed.ilog2() - 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_is_nearly_the_densest_share_within_the_limit() {
        let one_in = |gigabytes: f64| one_in_for(gigabytes * 1e9, gigabytes * 1.6e9);
        assert_eq!([0.0, 0.1, 9.2, 12.0, 20.0, 37.0, 30_000.0].map(one_in), [9, 9, 9, 10, 16, 28, 28]);
    }
}
