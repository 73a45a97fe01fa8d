//! Peaks: the greatest and least value of a call's argument in every block, read or not.
//!
//! A heavy tail cannot be judged from a sample: the samples that look tamest are the ones that missed the most. But
//! the index has seen every block, so it knows the values that the sample is unlikely to hold.

use arrow::array::Array;
use firstlight_model::BlockId;

use super::clue::ExpressionBounds;
use super::numbers::to_floats;
use firstlight_compute::Result;

/// Peaks past this many are ordinary values.
const MAX_PEAKS: usize = 1 << 16;
/// An unread peak comes on top of the usual error, so an interval must reach somewhat past it.
pub(super) const ROOM: f64 = 1.25;

/// Both tails of an argument.
pub(super) struct Peaks {
    pub(super) upper: Tail,
    /// Negated, so that the least value is the highest peak.
    pub(super) lower: Tail,
}

/// One value from each block, highest first.
pub(super) struct Tail {
    peaks: Vec<f64>,
    /// For each peak, by how much all the higher ones exceed it: the sum, and the sum of squares.
    excess: Vec<(f64, f64)>,
}

impl Peaks {
    pub(super) fn new(clue: &ExpressionBounds, needed: &[BlockId]) -> Result<Peaks> {
        let ends = to_floats(&clue.probe(needed, &[0.0, 1.0])?)?;
        let (mut upper, mut lower) = (Vec::new(), Vec::new());
        for first in (0..ends.len()).step_by(2) {
            let known = (first..first + 2).filter(|&end| ends.is_valid(end)).map(|end| ends.value(end));
            let known = known.filter(|value| value.is_finite());
            upper.extend(known.clone().reduce(f64::max));
            lower.extend(known.map(|value| -value).reduce(f64::max));
        }
        Ok(Peaks { upper: Tail::new(upper), lower: Tail::new(lower) })
    }

    /// From the least to the greatest value of a usual block.
    pub(super) fn span(&self) -> f64 {
        [&self.upper, &self.lower].iter().filter_map(|tail| tail.peaks.get(tail.peaks.len() / 2)).sum()
    }

    /// Whether the index had no bounds to give.
    pub(super) fn is_empty(&self) -> bool {
        self.upper.peaks.is_empty()
    }
}

impl Tail {
    fn new(mut peaks: Vec<f64>) -> Tail {
        let highest_first = |a: &f64, b: &f64| b.total_cmp(a);
        if peaks.len() > MAX_PEAKS {
            peaks.select_nth_unstable_by(MAX_PEAKS, highest_first);
            peaks.truncate(MAX_PEAKS);
        }
        peaks.sort_unstable_by(highest_first);
        let mut excess = vec![(0.0, 0.0); peaks.len()];
        for place in 1..peaks.len() {
            let (step, higher) = (peaks[place - 1] - peaks[place], place as f64);
            let (sum, squares) = excess[place - 1];
            excess[place] = (sum + higher * step, squares + 2.0 * step * sum + higher * step * step);
        }
        Tail { peaks, excess }
    }

    /// How much a group's sum may owe to peaks higher than any that its sample can be expected to hold. The group has
    /// a `share` of the table's values, and one in `scale` of them has been read.
    pub(super) fn hidden_sum(&self, share: f64, scale: f64) -> f64 {
        self.hidden(share, scale, |_, sum, _| sum)
    }

    /// The same for its sum of squared distances from `mean`.
    pub(super) fn hidden_squares(&self, share: f64, scale: f64, mean: f64) -> f64 {
        self.hidden(share, scale, |level, sum, squares| squares + 2.0 * (level - mean).max(0.0) * sum)
    }

    /// `worth` is given a level, and the sum and the sum of squares of some excesses over it.
    fn hidden(&self, share: f64, scale: f64, worth: impl Fn(f64, f64, f64) -> f64) -> f64 {
        let Some(last) = self.peaks.len().checked_sub(1) else { return 0.0 };
        // The sample should hold two of the group's values at this level, and says little about any above.
        let familiar = ((2.0 * scale / share) as usize).min(last);
        let (level, (sum, squares)) = (self.peaks[familiar], self.excess[familiar]);
        // The group is due its share of them all, and has a 2.5% chance of owning one as high as this.
        let unlucky = self.peaks[((0.025 / share) as usize).min(familiar)] - level;
        let all = worth(level, sum, squares);
        ROOM * all.min(share * all + worth(level, unlucky, unlucky * unlucky))
    }
}
