//! Frames: the blocks that could hold a group, and how many of them have been read and observed.

use firstlight_model::BlockId;

use super::strata::{Extent, Share};

/// The whole scan, or one stratum of it, at a cut.
#[derive(Clone, Debug, Default)]
pub(super) struct Frame {
    pub(super) whole: Extent,
    pub(super) read: Extent,
    /// It is a stretch of time, and every block of it has been read.
    pub(super) is_complete: bool,
    /// The observed blocks in the cut, in the table's order.
    pub(super) blocks: Vec<BlockId>,
    /// The weight of each that lies in this frame.
    pub(super) weights: Vec<f64>,
    pub(super) observed_weight: f64,
    observed_squares: f64,
    observed_fourths: f64,
}

impl Frame {
    pub(super) fn new(whole: Extent, read: Extent) -> Frame {
        Frame { whole, read, ..Frame::default() }
    }

    /// Blocks must be given in the table's order.
    pub(super) fn observe(&mut self, block: BlockId, share: &Share) {
        self.blocks.push(block);
        self.weights.push(share.weight);
        self.observed_weight += share.weight;
        self.observed_squares += share.weight.powi(2);
        self.observed_fourths += share.weight.powi(4);
    }

    /// What a total over the cut is multiplied by, to estimate the total over the table.
    pub(super) fn scale(&self) -> f64 {
        if self.read.weight > 0.0 { self.whole.weight / self.read.weight } else { 1.0 }
    }

    /// The share that has not been read, by weight or by blocks, whichever is more.
    pub(super) fn unread(&self) -> f64 {
        let by_blocks = f64::from(self.read.blocks) / f64::from(self.whole.blocks);
        (1.0 - by_blocks.min(1.0 / self.scale())).max(0.0)
    }

    /// Like [`unread`](Self::unread), as the factor of a variance. It is more if the sample has missed large blocks,
    /// each of which adds the square of its weight.
    pub(super) fn uncertain(&self) -> f64 {
        let (scale, read_squares) = (self.scale(), self.observed_squares / self.observed());
        let unread_squares = (self.whole.squares - read_squares).max(0.0);
        self.unread().max(((scale - 1.0).powi(2) + unread_squares / read_squares) / (scale * scale))
    }

    /// The share of what was read that was also observed.
    pub(super) fn observed(&self) -> f64 {
        (self.observed_weight / self.read.weight).min(1.0)
    }

    /// How many equal blocks would tell as much as the observed ones.
    pub(super) fn effective_blocks(&self) -> f64 {
        self.observed_weight * self.observed_weight / self.observed_squares
    }

    /// The same for a variance, which the largest blocks dominate far more than they do a total.
    pub(super) fn effective_freedom(&self) -> f64 {
        self.observed_squares * self.observed_squares / self.observed_fourths
    }

    /// The relative standard error of the frame's scale, owing to blocks that straddle its edge. Those that have been
    /// read count too, for there may be too few of them to show it.
    pub(super) fn doubt(&self) -> f64 {
        let of_unread = (self.whole.doubt - self.read.doubt).max(0.0).sqrt() / self.whole.weight;
        of_unread.hypot(self.read.doubt.sqrt() * (1.0 / self.read.weight - 1.0 / self.whole.weight))
    }
}
