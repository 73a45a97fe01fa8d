//! Room for what has not been read: the rule of three, at a true bound on what each row can add.
//!
//! A variance says nothing of units that the sample does not contain, and the samples with the least variance are those
//! that missed the most. But a random sample seldom misses many units of any one kind. So every interval leaves room for
//! as many rows, keys or blocks as could all have been missed, wholly in the cell's group and at the argument's bound.
//! After a [census](super::census), those blocks have only as many of the group's rows as any unread ones do.
//!
//! Invariant: the bound comes from the index and the plan, never from the values that were read. With no bound there is
//! no interval.

use firstlight_compute::aggregate::Formula;

use super::cut_sample::CutSample;
use super::frame::SamplingFrame;
use super::key_sample::KeyDesign;
use super::linearisation::{CallEstimate, UNSEEN_ROWS};
use super::row_sample::MIN_GROUP_ROWS;

/// The chance of missing all of [`unseen_blocks`].
const MISS_CHANCE: f64 = 0.05;

/// How many blocks of a frame could all be unread by chance. While little has been read, it is `3 / n` of them.
pub(super) fn unseen_blocks(frame: &SamplingFrame) -> f64 {
    let unread = f64::from(frame.whole.blocks.saturating_sub(frame.read.blocks));
    (MISS_CHANCE.ln() / (unread / f64::from(frame.whole.blocks)).ln()).abs().min(unread)
}

/// The weight of those blocks. They may be the larger ones, so their size is the mean weighted by size.
fn unseen_weight(frame: &SamplingFrame) -> f64 {
    let block_weight = frame.whole.squares / frame.whole.weight;
    (unseen_blocks(frame) * block_weight).min(frame.whole.weight - frame.read.weight).max(0.0)
}

impl CutSample<'_> {
    /// How many of the table's rows of one kind a sample of rows could all have missed.
    pub fn unseen_rows(&self) -> f64 {
        UNSEEN_ROWS * (self.scan.scale() - 1.0)
    }
}

impl CallEstimate<'_> {
    /// How far down, and how far up, units unlike any that were read could move a group's estimate.
    pub(super) fn room_for_unseen(&self, row: usize) -> (f64, f64) {
        if self.is_exact(row) {
            return (0.0, 0.0);
        }
        let (rows, value) = (self.most_rows(row) * self.groups.scale(row), self.value(row));
        let (unseen, expected) = self.unseen_and_expected_rows(row);
        let mean = if rows > 0.0 { self.mean_of(row) } else { 0.0 };
        // The share of the group that the unseen rows would be. They take the place of those that were expected.
        let share = (unseen / (rows + unseen - expected)).min(1.0);
        let (low, high) = (self.range.low, self.range.high);
        let (down, up) = match self.formula {
            Formula::Count { count: 0 } if self.groups.has_every_row(row) => (0.0, 0.0),
            Formula::Count { .. } => (expected, unseen - expected),
            Formula::Sum { .. } => (expected * mean - unseen * low.min(0.0), unseen * high.max(0.0) - expected * mean),
            Formula::Mean { .. } => (share * (mean - low), share * (high - mean)),
            Formula::Variance { sqrt, .. } => {
                let variance = if sqrt { value * value } else { value };
                let furthest = (mean - low).max(high - mean).max(0.0);
                let [least, most] = [0.0, furthest * furthest].map(|square| variance + share * (square - variance));
                if sqrt { (value - least.sqrt(), most.sqrt() - value) } else { (value - least, most - value) }
            }
            Formula::Paired(measures) => self.pair_moments(measures, row).room(share, [self.range, self.last_range]),
        };
        (down.max(0.0), up.max(0.0))
    }

    /// How many rows the unseen units could give the call in a group, and how many the estimate takes them to give.
    fn unseen_and_expected_rows(&self, row: usize) -> (f64, f64) {
        let (sample, frame) = (self.groups.sample, self.groups.frames[row]);
        if self.groups.moments.is_some() {
            return (sample.unseen_rows() * self.rows_in_a_unit(row), 0.0);
        }
        // Only a stratum of time is sure to hold all the rows of its groups.
        let population = if sample.is_stratified_by_time() { frame } else { &sample.scan };
        if let Some(group) = self.groups.census.get(row) {
            let unread = group.rows - self.groups.totals_so_far[0][row];
            let unseen = group.most_rows_in(unseen_blocks(population)).min(unread);
            return (unseen, unseen * self.rows(row) / self.groups.totals[0][row]);
        }
        let weight = unseen_weight(population);
        let expected = weight * self.groups.sampled_totals[self.count][row] * frame.scale() / population.whole.weight;
        // Loose blocks are not read with their strata, so only the whole scan says how many could have been missed.
        let weight = weight + (frame.unread_loose_weight as f64).min(unseen_weight(&sample.scan));
        ((weight * sample.row_bounds.rows_per_weight * sample.row_bounds.copies).max(expected), expected)
    }

    /// The most rows that one unit of a kept sample can give the call: the largest key's, times a join's copies of each.
    pub(super) fn rows_in_a_unit(&self, row: usize) -> f64 {
        let sample = self.groups.sample;
        // A few sampled keys do not show how many inner groups one key can have.
        let is_rare = self.groups.sampled_totals[self.sum][row] < MIN_GROUP_ROWS * self.cluster_size(row);
        let may_give_many = |keys: &&KeyDesign| match keys.inner_groups {
            Some(inner) if keys.is_grouped_by_key => !inner.are_one_for_a_key && self.is_indicator && is_rare,
            _ => !keys.is_grouped_by_key && !keys.key_counts.contains(&self.call),
        };
        let keys = sample.keys.filter(may_give_many);
        let key_rows = keys.map_or(1.0, |keys| keys.largest_key_rows.max(1.0));
        self.cluster_size(row).max(key_rows * sample.row_bounds.copies)
    }
}
