//! Variance estimation from residuals: what each observed block contributed to an estimate, less the contribution
//! expected for its weight.
//!
//! To first order an estimate's error is a sum of such residuals, so their variation gives its variance. An even cut is
//! a systematic sample, for which the successive-difference estimator applies; a ragged one is treated as a simple
//! random sample. Invariant: residuals are in the table's order, so adjacent slots are adjacent observed blocks.

use firstlight_compute::aggregate::Observation;

use super::frame::SamplingFrame;
use super::linearisation::Gradient;
use super::sampling_error::SamplingError;

/// With fewer observed blocks, adjacent ones are too far apart to be correlated, so successive differences are not
/// used.
const MIN_BLOCKS_FOR_NEIGHBOURS: usize = 16;
/// The fewest degrees of freedom that are assumed when a few blocks dominate. The widening for skew covers worse cases.
const MIN_EFFECTIVE_DEGREES_OF_FREEDOM: f64 = 6.0;
/// A group is sparse if it is in fewer than one of this many blocks.
const SPARSE_RATIO: usize = 16;

/// The layout of one group's residuals: a slot for each observed block. The buffers are reused from group to group.
#[derive(Default)]
pub(super) struct Slots {
    /// For each observation, its slot.
    places: Vec<usize>,
    /// For each slot, the block's weight, to which its expected contribution is proportional.
    weights: Vec<f64>,
    /// The weight of the frame's observed blocks, with or without a slot.
    observed_weight: f64,
    /// The weight of the successive-difference estimator in the variance, from zero to one.
    evenness: f64,
}

/// One call's residuals for one group.
#[derive(Clone, Default)]
pub(super) struct Residuals {
    residuals: Vec<f64>,
    /// The observed blocks' total contribution, less what the whole cut leads one to expect of them.
    excess: f64,
}

impl Slots {
    /// Gives a slot to each of the frame's blocks, and to any other in which the group turned up.
    ///
    /// For a sparse group, consecutive blocks without it share one slot. Their expected contribution is almost zero, so
    /// this changes little, and it keeps the work proportional to the number of observations.
    pub(super) fn arrange<'a>(
        &mut self,
        frame: &SamplingFrame,
        evenness: f64,
        observations: impl ExactSizeIterator<Item = Observation<'a>>,
    ) {
        self.places.clear();
        self.weights.clear();
        self.observed_weight = frame.observed_weight;
        self.evenness = if frame.blocks.len() < MIN_BLOCKS_FOR_NEIGHBOURS { 0.0 } else { evenness };
        let is_sparse = observations.len() * SPARSE_RATIO < frame.blocks.len();
        let skip = |weights: &mut Vec<f64>, without: &[f64]| match without {
            [] => {}
            _ if is_sparse => weights.push(0.0),
            _ => weights.extend(without),
        };
        // Merge the two sorted lists: the group's observations, and the frame's observed blocks.
        let mut next = 0;
        for Observation { block, .. } in observations {
            if frame.blocks.get(next) != Some(&block) {
                let without = frame.blocks[next..].partition_point(|&other| other < block);
                skip(&mut self.weights, &frame.weights[next..next + without]);
                next += without;
            }
            self.places.push(self.weights.len());
            let is_in_frame = frame.blocks.get(next) == Some(&block);
            self.weights.push(if is_in_frame { frame.weights[next] } else { 0.0 });
            next += usize::from(is_in_frame);
        }
        skip(&mut self.weights, &frame.weights[next..]);
    }

    /// The covariance of the sums of two sets of residuals, with differences taken between slots `lag` apart.
    ///
    /// An even cut has one block from each stretch of the table, so a slow trend causes no error, and only successive
    /// differences count. The sample is circular, so the last block is adjacent to the first.
    fn covariance(&self, a: &Residuals, b: &Residuals, lag: usize) -> f64 {
        let (mut plain, mut between_neighbours) = (0.0, 0.0);
        let pairs = || a.residuals.iter().zip(&b.residuals);
        for ((a, b), later) in pairs().zip(pairs().skip(lag).chain(pairs())) {
            plain += a * b;
            between_neighbours += (a - later.0) * (b - later.1);
        }
        let slots = self.weights.len() as f64;
        self.evenness * between_neighbours / 2.0 * (slots - 1.0) / slots + (1.0 - self.evenness) * plain
    }
}

impl Residuals {
    /// Computes a group's residuals. `expected` is what the observed blocks would contribute in all if they were like
    /// the whole cut.
    pub(super) fn fill<'a>(
        &mut self,
        slots: &Slots,
        gradient: &Gradient,
        expected: f64,
        observations: impl Iterator<Item = Observation<'a>>,
    ) {
        self.residuals.clear();
        self.residuals.resize(slots.weights.len(), 0.0);
        let mut total = 0.0;
        for (&place, Observation { measures, .. }) in slots.places.iter().zip(observations) {
            self.residuals[place] = gradient.iter().map(|&(measure, slope)| measures[measure] * slope).sum();
            total += self.residuals[place];
        }
        self.excess = total - expected;
        // Subtract each block's share of the total, which leaves the residuals of a ratio estimator.
        let per_weight = total / slots.observed_weight;
        self.residuals.iter_mut().zip(&slots.weights).for_each(|(residual, weight)| *residual -= per_weight * weight);
    }

    /// Replaces these residuals with what is left after regressing them on `other`, and returns the regression's slope.
    pub(super) fn regress_out(&mut self, slots: &Slots, other: &Residuals) -> f64 {
        let variance = slots.covariance(other, other, 1);
        let slope = if variance > 0.0 { slots.covariance(self, other, 1) / variance } else { 0.0 };
        self.residuals.iter_mut().zip(&other.residuals).for_each(|(residual, other)| *residual -= slope * other);
        self.excess -= slope * other.excess;
        slope
    }

    /// The sampling error of the estimate from the whole cut. `blocks` is the residuals' effective sample size.
    pub(super) fn error(&self, slots: &Slots, frame: &SamplingFrame, blocks: f64) -> SamplingError {
        let (mut squares, mut cubes, mut step_squares, mut step_fourths) = (0.0, 0.0, 0.0, 0.0);
        let mut before = self.last();
        for &residual in &self.residuals {
            let step_square = (residual - before) * (residual - before);
            squares += residual * residual;
            cubes += residual * residual * residual;
            step_squares += step_square;
            step_fourths += step_square * step_square;
            before = residual;
        }
        let mut degrees_of_freedom =
            (blocks - 1.0).min(frame.effective_degrees_of_freedom().max(MIN_EFFECTIVE_DEGREES_OF_FREEDOM));
        if slots.evenness > 0.0 {
            // Successive differences overlap, which costs a third of the degrees of freedom. If a few large differences
            // dominate, Satterthwaite's approximation gives fewer still.
            let large_steps = 2.0 * step_squares * step_squares / step_fourths;
            degrees_of_freedom = (degrees_of_freedom * 2.0 / 3.0).min(if step_fourths > 0.0 {
                large_steps.max(MIN_EFFECTIVE_DEGREES_OF_FREEDOM)
            } else {
                degrees_of_freedom
            });
        }

        let observed = frame.observed();
        // Bessel's correction, since the residuals were centred on their own total.
        let of_observed = self.variance(slots, frame) * blocks / (blocks - 1.0);
        // If the unobserved blocks of the cut differ from the observed ones by over three standard errors, they hold
        // something that the residuals do not show, and the interval must be as wide as that difference.
        let unexplained = (self.excess * self.excess - 9.0 * of_observed * (1.0 - observed)).max(0.0);
        let variance =
            frame.finite_population_correction() * (of_observed / observed + unexplained / (4.0 * observed * observed));
        let skew_so_far = if squares > 0.0 { cubes / squares / squares.sqrt() } else { 0.0 };
        let skew = skew_so_far * frame.unread().sqrt();
        SamplingError { variance, degrees_of_freedom, skew, sample_skew: skew }
    }

    /// The variance of the residuals' sum. Once most blocks are read, the error comes from the unread ones, which lie
    /// much further apart, so differences are also taken at that longer lag.
    fn variance(&self, slots: &Slots, frame: &SamplingFrame) -> f64 {
        let lag = ((frame.observed() / frame.unread().powi(2)) as usize).min(self.residuals.len() / 8);
        let near = slots.covariance(self, self, 1);
        let far = if lag > 1 { slots.covariance(self, self, lag) } else { near };
        // Variance from autocorrelation counts twice: it tends to be common to all groups, whose intervals then miss
        // together.
        let of_autocorrelation = (far - near * (1.0 + 2.0 / (self.residuals.len() as f64).sqrt())).max(0.0);
        near.max(far) + of_autocorrelation
    }

    fn last(&self) -> f64 {
        self.residuals.last().copied().unwrap_or(0.0)
    }
}
