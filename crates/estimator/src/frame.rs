//! Sampling frames: the blocks that could hold a group, and how many of them have been read and observed.

use firstlight_model::BlockId;

use super::strata::{BlockTotals, StratumShare};

/// The whole scan, or one stratum of it, at a cut.
#[derive(Clone, Debug, Default)]
pub(super) struct SamplingFrame {
    /// Totals over all the frame's blocks.
    pub(super) whole: BlockTotals,
    /// Totals over those that are in the cut.
    pub(super) read: BlockTotals,
    /// Whether this is a time stratum whose blocks have all been read, so that its groups are exact.
    pub(super) is_complete: bool,
    /// The weight of the unread [loose blocks](super::loose_blocks) that may hold rows of this stratum.
    pub(super) unread_loose_weight: u64,
    /// The observed blocks in the cut, in the table's order.
    pub(super) blocks: Vec<BlockId>,
    /// For each of `blocks`, the part of its weight that lies in this frame.
    pub(super) weights: Vec<f64>,
    /// The sum of `weights`. The next two are the sums of their squares and fourth powers.
    pub(super) observed_weight: f64,
    observed_squares: f64,
    observed_fourths: f64,
}

impl SamplingFrame {
    pub(super) fn new(whole: BlockTotals, read: BlockTotals) -> SamplingFrame {
        SamplingFrame { whole, read, ..SamplingFrame::default() }
    }

    /// Adds an observed block. Blocks must be added in the table's order.
    pub(super) fn observe(&mut self, block: BlockId, share: &StratumShare) {
        self.blocks.push(block);
        self.weights.push(share.weight);
        self.observed_weight += share.weight;
        self.observed_squares += share.weight.powi(2);
        self.observed_fourths += share.weight.powi(4);
    }

    /// The expansion factor of the ratio estimator: a total over the cut times this estimates the total over the table.
    pub(super) fn scale(&self) -> f64 {
        if self.read.weight > 0.0 { self.whole.weight / self.read.weight } else { 1.0 }
    }

    /// The share that has not been read, by weight or by blocks, whichever is more.
    pub(super) fn unread(&self) -> f64 {
        let by_blocks = f64::from(self.read.blocks) / f64::from(self.whole.blocks);
        (1.0 - by_blocks.min(1.0 / self.scale())).max(0.0)
    }

    /// The factor by which a variance shrinks as the frame is read. It is [`unread`](Self::unread), or more if the
    /// sample has missed large blocks, each of which adds the square of its weight.
    pub(super) fn finite_population_correction(&self) -> f64 {
        let (scale, read_squares) = (self.scale(), self.observed_squares / self.observed());
        let unread_squares = (self.whole.squares - read_squares).max(0.0);
        self.unread().max(((scale - 1.0).powi(2) + unread_squares / read_squares) / (scale * scale))
    }

    /// The share of what was read that was also observed.
    pub(super) fn observed(&self) -> f64 {
        (self.observed_weight / self.read.weight).min(1.0)
    }

    /// Kish's effective sample size: how many equal blocks would be as informative as the observed ones.
    pub(super) fn effective_blocks(&self) -> f64 {
        self.observed_weight * self.observed_weight / self.observed_squares
    }

    /// Satterthwaite's degrees of freedom for a variance, which the largest blocks dominate far more than they do a
    /// total.
    pub(super) fn effective_degrees_of_freedom(&self) -> f64 {
        self.observed_squares * self.observed_squares / self.observed_fourths
    }

    /// The relative standard error of the frame's scale, owing to blocks that straddle its edge. Those that have been
    /// read count too, for there may be too few of them to show it.
    pub(super) fn scale_error(&self) -> f64 {
        let of_unread = (self.whole.weight_variance - self.read.weight_variance).max(0.0).sqrt() / self.whole.weight;
        of_unread.hypot(self.read.weight_variance.sqrt() * (1.0 / self.read.weight - 1.0 / self.whole.weight))
    }
}
