//! Series: what each observed block, in the table's order, added to an estimate beyond its due.
//!
//! The sum of a series is the estimate's error, so how the series varies says how large that error may be.

use super::frame::Frame;
use super::gauge::Slopes;
use firstlight_compute::aggregate::Observation;

/// With fewer blocks than this, neighbours are no more alike than others.
const MIN_BLOCKS_FOR_NEIGHBOURS: usize = 16;
/// The degrees of freedom left when a few blocks outweigh the rest. Skew, not freedom, answers for anything worse.
const FEW_LARGE_BLOCKS: f64 = 6.0;
/// A group is sparse if it is in fewer than one of this many blocks.
const SPARSE: usize = 16;

/// Where a group's observations go in a series. Reused from group to group.
#[derive(Default)]
pub(super) struct Slots {
    /// For each observation, its slot.
    places: Vec<usize>,
    /// For each slot, the weight that its due is in proportion to.
    weights: Vec<f64>,
    /// The weight of the frame's observed blocks, with or without a slot.
    observed_weight: f64,
    /// How far the variance rests on the differences between neighbours, from zero to one.
    evenness: f64,
}

/// One call's residuals for one group.
#[derive(Clone, Default)]
pub(super) struct Series {
    residuals: Vec<f64>,
    /// By how much the observed blocks together exceed their due, as judged by the whole cut.
    surplus: f64,
}

/// What is known of an estimate's error.
#[derive(Clone, Copy, Debug)]
pub(super) struct Spread {
    pub(super) variance: f64,
    /// The degrees of freedom in `variance`.
    pub(super) freedom: f64,
    /// The skewness of the error. Near one, a single block is behind it all.
    pub(super) skew: f64,
    /// The same, of the blocks that were read. It fades as more are read, unless the tail has no variance.
    pub(super) skew_so_far: f64,
}

impl Spread {
    /// Of a value that is exact.
    pub(super) const NONE: Spread = Spread { variance: 0.0, freedom: f64::MAX, skew: 0.0, skew_so_far: 0.0 };
}

impl Slots {
    /// Gives a slot to each of the frame's blocks, and to any other in which the group turned up.
    ///
    /// For a sparse group, a run of blocks without it has just one slot. They are due next to nothing, so this changes
    /// little, and keeps the work in proportion to the observations.
    pub(super) fn arrange<'a>(
        &mut self,
        frame: &Frame,
        evenness: f64,
        observations: impl ExactSizeIterator<Item = Observation<'a>>,
    ) {
        self.places.clear();
        self.weights.clear();
        self.observed_weight = frame.observed_weight;
        self.evenness = if frame.blocks.len() < MIN_BLOCKS_FOR_NEIGHBOURS { 0.0 } else { evenness };
        let is_sparse = observations.len() * SPARSE < frame.blocks.len();
        let skip = |weights: &mut Vec<f64>, without: &[f64]| match without {
            [] => {}
            _ if is_sparse => weights.push(0.0),
            _ => weights.extend(without),
        };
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

    /// The covariance of the sums of two series.
    ///
    /// Blocks count as neighbours if they are `lag` slots apart.
    ///
    /// An even cut has one block from each stretch of the table, so slow drifts cause no error, and only the
    /// differences between neighbours count. The order is a wheel, so the last block is the first one's neighbour.
    fn covariance(&self, a: &Series, b: &Series, lag: usize) -> f64 {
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

impl Series {
    /// `due` is what the observed blocks together would add if they were like the whole cut.
    pub(super) fn fill<'a>(
        &mut self,
        slots: &Slots,
        slopes: &Slopes,
        due: f64,
        observations: impl Iterator<Item = Observation<'a>>,
    ) {
        self.residuals.clear();
        self.residuals.resize(slots.weights.len(), 0.0);
        let mut total = 0.0;
        for (&place, Observation { measures, .. }) in slots.places.iter().zip(observations) {
            self.residuals[place] = slopes.iter().map(|&(measure, slope)| measures[measure] * slope).sum();
            total += self.residuals[place];
        }
        self.surplus = total - due;
        let per_weight = total / slots.observed_weight;
        self.residuals.iter_mut().zip(&slots.weights).for_each(|(residual, weight)| *residual -= per_weight * weight);
    }

    /// Takes out the part that moves with `other`, and returns how much of `other` that was.
    pub(super) fn remove(&mut self, slots: &Slots, other: &Series) -> f64 {
        let variance = slots.covariance(other, other, 1);
        let slope = if variance > 0.0 { slots.covariance(self, other, 1) / variance } else { 0.0 };
        self.residuals.iter_mut().zip(&other.residuals).for_each(|(residual, other)| *residual -= slope * other);
        self.surplus -= slope * other.surplus;
        slope
    }

    /// The error of the estimate from the whole cut. The series is worth as much as `blocks` equal ones.
    pub(super) fn spread(&self, slots: &Slots, frame: &Frame, blocks: f64) -> Spread {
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
        let mut freedom = (blocks - 1.0).min(frame.effective_freedom().max(FEW_LARGE_BLOCKS));
        if slots.evenness > 0.0 {
            // Steps overlap, which costs a third of the freedom, and a few large ones may outweigh the rest.
            let large_steps = 2.0 * step_squares * step_squares / step_fourths;
            freedom =
                (freedom * 2.0 / 3.0).min(if step_fourths > 0.0 { large_steps.max(FEW_LARGE_BLOCKS) } else { freedom });
        }

        let observed = frame.observed();
        let of_observed = self.variance(slots, frame) * blocks / (blocks - 1.0);
        // If the unobserved blocks disagree with the observed ones by over three standard errors, then they hold
        // something that the series does not show, and the interval must be as wide as the disagreement.
        let unexplained = (self.surplus * self.surplus - 9.0 * of_observed * (1.0 - observed)).max(0.0);
        let variance = frame.uncertain() * (of_observed / observed + unexplained / (4.0 * observed * observed));
        let skew_so_far = if squares > 0.0 { cubes / squares / squares.sqrt() } else { 0.0 };
        Spread { variance, freedom, skew: skew_so_far * frame.unread().sqrt(), skew_so_far }
    }

    /// The variance of the sum. Once much has been read, the error is that of the blocks left, which lie much further
    /// apart than those read.
    fn variance(&self, slots: &Slots, frame: &Frame) -> f64 {
        let lag = ((frame.observed() / frame.unread().powi(2)) as usize).min(self.residuals.len() / 8);
        let near = slots.covariance(self, self, 1);
        let far = if lag > 1 { slots.covariance(self, self, lag) } else { near };
        // What runs of like blocks add counts twice: it tends to be common to all groups, whose intervals miss together.
        let of_runs = (far - near * (1.0 + 2.0 / (self.residuals.len() as f64).sqrt())).max(0.0);
        near.max(far) + of_runs
    }

    fn last(&self) -> f64 {
        self.residuals.last().copied().unwrap_or(0.0)
    }
}
