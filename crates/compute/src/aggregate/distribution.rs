//! The estimator's view of a percentile: the distribution of each group's values in some levels of the table's sample.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use firstlight_model::Level;

use super::Aggregation;
use super::encoding::{Encoding, cast};
use super::error::failure;
use super::evaluation::Finalizer;
use super::moments::{READ_WHOLE, is_level_totals, level_number};
use super::percentile::Percentile;
use super::state::sampled_values;
use super::state::values::Lists;
use crate::error::Result;
use crate::page::Page;

/// The sampled values of one percentile call, for each row of a page.
pub struct Distributions<'a> {
    lists: Lists,
    encoding: &'a Encoding,
    percentile: Percentile,
    output: &'a DataType,
    /// The measure that counts the call's values.
    pub count: usize,
    /// For each group, how many times as many values the levels hold as its list has kept.
    pub thinning: Vec<i64>,
}

impl Aggregation {
    /// The values of `call` in the first so many `levels`, or `None` if it is not a percentile. Each of those stands for
    /// `scale` rows, and each that was read whole only for itself.
    pub fn distributions(&self, page: &Page, call: usize, levels: Level, scale: i64) -> Option<Distributions<'_>> {
        let evaluation = &self.layout.evaluations[call];
        let Finalizer::Percentile { sampled, count, encoding, percentile, .. } = &evaluation.finalizer else {
            return None;
        };
        let column = &self.states(page)[*sampled];
        // Each level that a long list has left out halves its share of the sample.
        let left_out = |last| (0..levels).filter(|&level| level_number(level) > last).count();
        let thinning =
            Vec::from_iter(sampled_values::last_levels(column).into_iter().map(|it| 1 << it.map_or(0, left_out)));
        let lists = sampled_values::weighted(column, |row, level| match level {
            READ_WHOLE => i64::from(levels > 0),
            _ if is_level_totals(level, levels) => scale * thinning[row],
            _ => 0,
        });
        Some(Distributions {
            lists,
            thinning,
            encoding,
            percentile: *percentile,
            output: &evaluation.output,
            count: *count,
        })
    }
}

impl Distributions<'_> {
    /// The share of a group's values that lie below the percentile.
    pub fn share_below(&self) -> f64 {
        self.percentile.share_below()
    }

    /// Whether a group has no sampled value.
    pub fn is_empty(&self, row: usize) -> bool {
        self.counts(row).iter().all(|&count| count == 0)
    }

    /// Each group's percentile of its sampled values. It is arbitrary for a group that has none.
    pub fn percentiles(&self) -> Result<ArrayRef> {
        cast(&self.percentile.evaluate(&self.lists, self.encoding, self.output)?, self.output)
    }

    /// For each group, the value below which its `share` of the sampled values lie, in the type of the call's result.
    /// A share outside 0 to 1 gives the least or the greatest value, and a group with no values gives NULL.
    pub fn quantiles(&self, share: impl Fn(usize) -> f64) -> Result<ArrayRef> {
        let entry = |row: usize| {
            let counts = self.counts(row);
            let total: i64 = counts.iter().sum();
            let mut left = ((share(row) * total as f64) as i64).min(total - 1).max(0);
            let found = counts.iter().position(|count| {
                left -= count;
                left < 0
            });
            found.map(|entry| (self.lists.offsets[row] + entry) as u32)
        };
        let entries = UInt32Array::from_iter((0..self.lists.offsets.len() - 1).map(entry));
        cast(&self.encoding.decode(&take(&self.lists.values, &entries, None).map_err(failure)?)?, self.output)
    }

    fn counts(&self, row: usize) -> &[i64] {
        let span = self.lists.offsets[row]..self.lists.offsets[row + 1];
        self.lists.counts.as_ref().map_or(&[], |counts| &counts.values()[span])
    }
}
