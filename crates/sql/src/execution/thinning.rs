//! Divides a block of a kept sample at random, so that one level of it can serve as several thinner ones.
//!
//! The block's needed rows are shuffled, and a part is a stretch of that order.
//!
//! Invariant: parts whose fractions tile `0..1` hold each needed row once, and a part's weight is its count of rows.

use std::ops::Range;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use firstlight_model::{BlockId, mix};

use super::sampled_scan::SampledScan;

/// The fractions of the part that is all of a block.
pub(crate) const WHOLE: Range<f64> = 0.0..1.0;

impl SampledScan {
    /// The places in the shuffled order that a part of one of the sample's blocks has. The table must be Parquet.
    pub(crate) fn places_of_part(&self, sample_block: BlockId, fractions: &Range<f64>) -> Range<usize> {
        let rows = self.weight(self.table.block_count() + sample_block) as f64;
        // Always rounding down would leave the thinnest parts too few rows on average.
        let rounding = f64::from(self.seed_of(sample_block) as u16) / 65_536.0;
        (rows * fractions.start + rounding) as usize..(rows * fractions.end + rounding) as usize
    }

    /// Narrows the `wanted` rows of one of the sample's blocks to a part of it. `None` stands for all its rows.
    pub(crate) fn rows_of_part(
        &self,
        sample_block: BlockId,
        fractions: &Range<f64>,
        wanted: Option<BooleanArray>,
    ) -> Option<BooleanArray> {
        if *fractions == WHOLE {
            return wanted;
        }
        let (rows, needed) =
            (self.sample.weight(sample_block) as usize, self.needed_rows(sample_block, &Default::default()));
        let has = |marked: &Option<BooleanArray>, row: usize| marked.as_ref().is_none_or(|it| it.value(row));
        let mut order = Vec::from_iter((0..rows).filter(|&row| has(&needed, row)));
        let (places, seed) = (self.places_of_part(sample_block, fractions), self.seed_of(sample_block));
        // A Fisher-Yates shuffle, as far as the part's end.
        for place in 0..places.end {
            let other = place + mix(seed, place as u64) as usize % (order.len() - place);
            order.swap(place, other);
        }
        let mut is_in_part = BooleanBufferBuilder::new(rows);
        is_in_part.append_n(rows, false);
        order[places].iter().for_each(|&row| is_in_part.set_bit(row, has(&wanted, row)));
        Some(is_in_part.finish().into())
    }

    fn seed_of(&self, sample_block: BlockId) -> u64 {
        mix(self.sample.design().seed, sample_block.into())
    }
}
