//! Estimates of the exact answer from the state at a cut, with 95% intervals where honest ones exist.
//!
//! Invariant: an estimate is a function of the plan, the table's index and the cut. Blocks, not rows, are what was
//! sampled, so every interval comes from how the observed blocks differ. `docs/estimates.md` has the method, and
//! `journal/08-estimator.md` the measurements behind its constants.
//!
//! ```text
//! Estimator --at a cut--> Sample --evaluate--> scaled values --HAVING, ORDER BY, LIMIT--> the rows that are shown
//!                            `------intervals(those rows)--> bounds, reasons and grades --> precision
//! ```

mod clue;
mod frame;
mod gauge;
mod haste;
mod incidents;
mod intervals;
mod luck;
mod margin;
mod numbers;
mod peaks;
mod precision;
mod reason;
mod sample;
mod series;
mod strata;
mod survey;
mod take_all;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use firstlight_model::{BlockId, Plan, Scan};

pub use self::clue::{BlockStatistics, ExpressionBounds, Role};
pub use self::haste::prioritize_scan;
use self::incidents::Incidents;
pub use self::incidents::InputColumn;
pub use self::intervals::{ColumnIntervals, Intervals, OutputColumn};
pub use self::luck::Selection;
use self::peaks::Peaks;
pub use self::precision::precision;
pub use self::reason::Reason;
pub use self::sample::BlockSample;
use self::strata::{Extent, Share, Strata};
use firstlight_compute::{Coverage, Result, budget};

/// How many chunks should be observed, given about how many groups one block yields.
///
/// Observations are shuffled and merged like any state, so there is a budget for them. Later blocks still narrow the
/// intervals; they only add no more to what is known of how blocks differ.
pub fn observed_ranks(groups_per_block: u64) -> u32 {
    const OBSERVATIONS: u64 = 1 << 18;
    (OBSERVATIONS / groups_per_block.max(1)).clamp(32, 8192) as u32
}

/// What one job knows before it has read anything.
pub struct Estimator {
    scan: Scan,
    observed_ranks: u32,
    until_error: Option<f64>,
    weight: Box<dyn Fn(BlockId) -> u64 + Send + Sync>,
    clues: BlockStatistics,
    /// Worked out on first use, because most nodes only map.
    foresight: OnceLock<Foresight>,
}

/// What the index tells of blocks that have not been read.
struct Foresight {
    /// The blocks that are sampled: those that are needed, less the take-all stratum.
    whole: Extent,
    strata: Option<Strata>,
    /// By call.
    peaks: BTreeMap<usize, Peaks>,
    /// By input.
    incidents: BTreeMap<usize, Incidents>,
}

impl Estimator {
    /// `weight` gives the rows (bytes, for text) of a block of the sampled table. Estimates are valid without `clues`,
    /// but with them are tighter for groups tied to time, and safer on heavy tails.
    pub fn new(
        plan: &Plan,
        weight: impl Fn(BlockId) -> u64 + Send + Sync + 'static,
        clues: BlockStatistics,
    ) -> Estimator {
        Estimator {
            scan: plan.scan.clone(),
            observed_ranks: plan.observed_ranks,
            until_error: plan.options.until_error.map(|share| share.fraction()),
            weight: Box::new(weight),
            clues,
            foresight: OnceLock::new(),
        }
    }

    /// The sample that an incomplete cut amounts to.
    pub fn at(&self, coverage: &Coverage) -> Result<BlockSample<'_>> {
        BlockSample::new(self, self.foresight()?, coverage)
    }

    /// Computed outside the cell's lock, because it evaluates the query's expressions and so may be preempted.
    fn foresight(&self) -> Result<&Foresight> {
        if let Some(foresight) = self.foresight.get() {
            return Ok(foresight);
        }
        let foresight = self.foresee();
        // A task that was stopped has dropped clues that are sound, and other tasks must not inherit that.
        budget::check()?;
        Ok(self.foresight.get_or_init(|| foresight))
    }

    fn is_sampled(&self, block: BlockId) -> bool {
        self.scan.take_all().binary_search(&block).is_err()
    }

    /// A clue that cannot be evaluated is dropped: bounds, and values between them, need not occur in any row, so an
    /// expression may fail on them and still be right for the query.
    fn foresee(&self) -> Foresight {
        let all_needed: Vec<BlockId> = self.scan.needed().flatten().collect();
        let needed: Vec<BlockId> = all_needed.iter().copied().filter(|&block| self.is_sampled(block)).collect();
        let peaks = self.clues.expressions.iter().filter_map(|clue| match clue.role {
            Role::Argument(call) => Some((call, Peaks::new(clue, &needed).ok()?)),
            Role::Key(_) | Role::Filter => None,
        });
        let inputs = self.clues.inputs.iter().enumerate();
        let incidents = inputs.filter_map(|(place, input)| {
            Some((place, Incidents::new(input, &all_needed, self.scan.take_all(), &self.weight).ok()??))
        });
        let mut whole = Extent::default();
        needed.iter().for_each(|&block| whole.add(&Share::whole((self.weight)(block))));
        let strata = Strata::new(&self.clues.expressions, &needed, &self.weight).ok().flatten();
        Foresight { whole, strata, peaks: peaks.collect(), incidents: incidents.collect() }
    }
}
