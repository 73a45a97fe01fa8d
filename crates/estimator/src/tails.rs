//! The tails of a call's argument, from its greatest and least value in every block, read or not.
//!
//! A heavy tail cannot be judged from a sample: the samples with the smallest variance are those that missed the most.
//! But the statistics cover every block. These block maxima give the excesses over a threshold (as in the
//! peaks-over-threshold method) above which the sample is unlikely to hold any value.

use arrow::array::{Array, ArrayRef, AsArray};
use firstlight_compute::Result;
use firstlight_model::BlockId;

use super::block_statistics::ExpressionBounds;
use super::floats::to_floats;

/// A scan of more blocks than this is taken in this many stretches, as if each were one block. The first estimate waits
/// for the tails, and evaluating a query's expressions at every block's bounds would take time in proportion to the table.
const MAX_STRETCHES: usize = 1 << 13;
/// An unread extreme value adds to the ordinary sampling error, so an interval must reach somewhat past it.
pub(super) const SAFETY_FACTOR: f64 = 1.25;

/// Both tails of an argument.
pub(super) struct Tails {
    pub(super) upper: Tail,
    /// The lower tail, negated so that the least value comes first.
    pub(super) lower: Tail,
}

/// One tail: the maximum of each block, highest first.
pub(super) struct Tail {
    maxima: Vec<f64>,
    /// For each maximum, the sum of the higher ones' excesses over it, and the sum of their squares.
    excess: Vec<(f64, f64)>,
}

impl Tails {
    pub(super) fn new(expression: &ExpressionBounds, needed: &[BlockId]) -> Result<Tails> {
        let ends = to_floats(&expression.probe(&most_extreme(expression, needed)?, &[0.0, 1.0])?)?;
        let (mut upper, mut lower) = (Vec::new(), Vec::new());
        // An expression need not preserve order, so either end of a block may give its maximum.
        for first in (0..ends.len()).step_by(2) {
            let known = (first..first + 2).filter(|&end| ends.is_valid(end)).map(|end| ends.value(end));
            let known = known.filter(|value| value.is_finite());
            upper.extend(known.clone().reduce(f64::max));
            lower.extend(known.map(|value| -value).reduce(f64::max));
        }
        Ok(Tails { upper: Tail::new(upper), lower: Tail::new(lower) })
    }

    /// The range of a typical block: the median maximum less the median minimum.
    pub(super) fn span(&self) -> f64 {
        [&self.upper, &self.lower].iter().filter_map(|tail| tail.maxima.get(tail.maxima.len() / 2)).sum()
    }

    /// Whether no block is known to hold a value below zero or above one.
    pub(super) fn is_within_zero_and_one(&self) -> bool {
        self.upper.maxima.first().is_none_or(|&greatest| greatest <= 1.0)
            && self.lower.maxima.first().is_none_or(|&negated_least| negated_least <= 0.0)
    }

    /// The greatest size, of either sign, that any block is known to hold.
    pub(super) fn greatest_size(&self) -> f64 {
        [&self.upper, &self.lower].iter().filter_map(|tail| tail.maxima.first().copied()).fold(0.0, f64::max)
    }

    /// Whether the index had no bounds to give.
    pub(super) fn is_empty(&self) -> bool {
        self.upper.maxima.is_empty()
    }
}

/// In each stretch of the `needed` blocks, those with the least and the greatest value of each of the expression's columns.
fn most_extreme(expression: &ExpressionBounds, needed: &[BlockId]) -> Result<Vec<BlockId>> {
    let columns = |bounds: &ArrayRef| bounds.as_struct_opt().map_or(vec![bounds.clone()], |it| it.columns().to_vec());
    let (lower, upper) = (columns(&expression.min), columns(&expression.max));
    if needed.len() <= MAX_STRETCHES || !lower.iter().all(|column| column.data_type().is_numeric()) {
        return Ok(needed.to_vec());
    }
    let mut blocks = Vec::new();
    for (bounds, sign) in lower.iter().map(|it| (it, -1.0)).chain(upper.iter().map(|it| (it, 1.0))) {
        let bounds = to_floats(bounds)?;
        let reach = |block: &&BlockId| sign * bounds.value(**block as usize);
        for stretch in needed.chunks(needed.len().div_ceil(MAX_STRETCHES)) {
            let known = stretch.iter().filter(|block| bounds.is_valid(**block as usize) && reach(block).is_finite());
            blocks.extend(known.max_by(|a, b| reach(a).total_cmp(&reach(b))));
        }
    }
    blocks.sort_unstable();
    blocks.dedup();
    Ok(blocks)
}

impl Tail {
    fn new(mut maxima: Vec<f64>) -> Tail {
        maxima.sort_unstable_by(|a, b| b.total_cmp(a));
        let mut excess = vec![(0.0, 0.0); maxima.len()];
        for place in 1..maxima.len() {
            // Lowering the threshold by `step` adds `step` to the excess of each of the `higher` maxima.
            let (step, higher) = (maxima[place - 1] - maxima[place], place as f64);
            let (sum, squares) = excess[place - 1];
            excess[place] = (sum + higher * step, squares + 2.0 * step * sum + higher * step * step);
        }
        Tail { maxima, excess }
    }

    /// How much of a group's sum may come from values higher than any that its sample can be expected to hold. The
    /// group has `share` of the table's values, and one in `scale` of them has been read.
    pub(super) fn unseen_sum(&self, share: f64, scale: f64) -> f64 {
        self.unseen(share, scale, |_, sum, _| sum)
    }

    /// Like [`unseen_sum`](Self::unseen_sum), for the group's sum of squared deviations from `mean`.
    pub(super) fn unseen_squares(&self, share: f64, scale: f64, mean: f64) -> f64 {
        self.unseen(share, scale, |threshold, sum, squares| squares + 2.0 * (threshold - mean).max(0.0) * sum)
    }

    /// The allowance for a statistic whose `effect` is a function of a threshold, the sum of the excesses over it, and
    /// the sum of their squares.
    fn unseen(&self, share: f64, scale: f64, effect: impl Fn(f64, f64, f64) -> f64) -> f64 {
        let Some(last) = self.maxima.len().checked_sub(1) else { return 0.0 };
        // The sample should hold two of the group's values at this threshold, and says little about any above it.
        let threshold_rank = ((2.0 * scale / share) as usize).min(last);
        let (threshold, (sum, squares)) = (self.maxima[threshold_rank], self.excess[threshold_rank]);
        // The group expects its share of all the excesses, and has a 2.5% chance of containing one as large as this.
        let own_excess = self.maxima[((0.025 / share) as usize).min(threshold_rank)] - threshold;
        let all = effect(threshold, sum, squares);
        SAFETY_FACTOR * all.min(share * all + effect(threshold, own_excess, own_excess * own_excess))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Float64Array;

    use super::*;
    use crate::Role;

    #[test]
    fn a_long_scan_keeps_its_outliers_but_not_every_block() {
        let bounds = |usual: f64, outlier: (usize, f64)| {
            let values = (0..200_000).map(|block| if block == outlier.0 { outlier.1 } else { usual });
            Arc::new(Float64Array::from_iter_values(values)) as ArrayRef
        };
        let (min, max) = (bounds(1.0, (77_777, -500.0)), bounds(9.0, (123_456, 900.0)));
        let evaluate = Box::new(|values: &ArrayRef| Ok(values.clone()));
        let expression = ExpressionBounds { role: Role::Argument(0), min, max, evaluate };
        let Tails { upper, lower } = Tails::new(&expression, &Vec::from_iter(0..200_000)).unwrap();
        assert_eq!([&upper.maxima[..2], &lower.maxima[..2]], [[900.0, 9.0], [500.0, -1.0]]);
        assert!(upper.maxima.len() <= 2 * MAX_STRETCHES);
    }
}
