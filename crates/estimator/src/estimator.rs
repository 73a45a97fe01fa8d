//! What a job knows about its population of blocks before it has read any of them.
//!
//! Invariant: all of it follows from the plan and the block statistics, so every node arrives at the same values.

use std::sync::OnceLock;

use firstlight_compute::{Coverage, Result, budget};
use firstlight_model::{BlockId, BlockSet, Chunk, Cut, Level, Plan, Scan};

use super::block_statistics::{ArgumentRanges, BlockStatistics};
use super::cell::MIN_BLOCKS_FOR_INTERVALS;
use super::census::CensusDesign;
use super::key_sample::KeyDesign;
use super::loose_blocks::LooseBlocks;
use super::outlying_keys::OutlyingKeys;
use super::strata::{BlockTotals, Strata, StratumShare};

/// How many chunks should be observed, given about how many groups one block has.
///
/// Observations are shuffled and merged like any state, so their number is limited. Later blocks still narrow the
/// intervals, but add nothing to the estimate of the variance between blocks.
pub fn observed_ranks(groups_per_block: u64) -> u32 {
    const OBSERVATIONS: u64 = 1 << 18;
    (OBSERVATIONS / groups_per_block.max(1)).clamp(32, 8192) as u32
}

/// How many of a plan's first chunks must record their own totals. A scan may end before it has read enough blocks for an
/// interval. Then only take-all blocks would need that.
pub fn ranks_to_observe(plan: &Plan) -> u32 {
    let is_too_short = plan.scan.len() as usize <= MIN_BLOCKS_FOR_INTERVALS && plan.scan.take_all().is_empty();
    match plan.scan.has_sample() {
        true => plan.scan.sample_len(),
        false if is_too_short => 0,
        false => plan.observed_ranks,
    }
}

/// One job's sample design. [`Estimator::at`] applies it to a cut.
pub struct Estimator {
    /// The scan of the table's own blocks, without the sample that the plan's may start with.
    pub(super) scan: Scan,
    pub(super) rows: Option<RowDesign>,
    /// Present if the kept sample is of keys.
    pub(super) keys: Option<KeyDesign>,
    /// Present if mappers take a census.
    pub(super) census: Option<CensusDesign>,
    pub(super) observed_ranks: u32,
    pub(super) until_error: Option<f64>,
    /// Whether the state also has rows that were read whole, which count only for themselves.
    pub(super) has_whole_rows: bool,
    /// The rows (bytes, for text) of a block: the size measure of the ratio estimator.
    pub(super) weight: Box<dyn Fn(BlockId) -> u64 + Send + Sync>,
    pub(super) statistics: BlockStatistics,
    /// Computed on first use, because most nodes only map and never need it.
    population: OnceLock<Population>,
}

/// The kept sample that a job's scan starts with.
pub(super) struct RowDesign {
    /// The plan's whole scan.
    pub(super) scan: Scan,
    /// For each level, the chance that a row is in it or a lower one.
    pub(super) shares: Vec<f64>,
    /// Whether the table's own blocks retire their sampled rows.
    retires: bool,
    /// The weight of all the scan's chunks.
    pub(super) weight: u64,
    /// The first chunks of the scan, which hold the sample's extreme rows and the blocks that it does not cover.
    pub(super) unscaled_chunks: Vec<Chunk>,
    /// Unlike [`Population::ranges`], these are over all the needed blocks: a sample of rows takes no block whole.
    ranges: OnceLock<ArgumentRanges>,
}

impl RowDesign {
    /// How many levels an estimate at `cut` rests on.
    pub(super) fn whole_levels(&self, cut: &Cut) -> Level {
        self.scan.whole_levels(cut).min(self.shares.len() as Level)
    }

    /// Whether the table's own blocks improve an estimate that rests on so many `levels`. Rows are retired from all the
    /// levels at once, so all must be whole.
    pub(super) fn narrows_after(&self, levels: Level) -> bool {
        self.retires && usize::from(levels) == self.scan.levels().len()
    }
}

/// What the block statistics say about all the blocks of the scan, read or not.
pub(super) struct Population {
    /// Totals over the blocks that are sampled: all that the query needs, less the take-all stratum.
    pub(super) whole: BlockTotals,
    pub(super) strata: Option<Strata>,
    pub(super) loose_blocks: LooseBlocks,
    /// The range of each call's arguments in those blocks.
    pub(super) ranges: ArgumentRanges,
    pub(super) outlying_keys: OutlyingKeys,
}

impl Estimator {
    /// `weight` gives the rows (bytes, for text) of a block of the sampled table. Without `statistics`, only
    /// counts have intervals.
    pub fn new(
        plan: &Plan,
        weight: impl Fn(BlockId) -> u64 + Send + Sync + 'static,
        statistics: BlockStatistics,
    ) -> Estimator {
        Estimator {
            scan: plan.scan.without_sample(),
            rows: None,
            keys: None,
            census: None,
            observed_ranks: plan.observed_ranks,
            until_error: plan.options.until_error.map(|share| share.fraction()),
            has_whole_rows: false,
            weight: Box::new(weight),
            statistics,
            population: OnceLock::new(),
        }
    }

    /// The estimator for a plan whose scan starts with a kept sample. `shares` gives, for each level, the chance that a
    /// row is in it or a lower one. Levels past its end are never used.
    pub fn with_row_sample(self, plan: &Plan, shares: Vec<f64>) -> Estimator {
        let rows = RowDesign {
            scan: plan.scan.clone(),
            shares,
            retires: plan.planner.retires,
            weight: plan.weight,
            unscaled_chunks: Vec::new(),
            ranges: OnceLock::new(),
        };
        Estimator { rows: Some(rows), ..self }
    }

    /// Says whether the aggregate also gets rows that are not from the scan, such as the other branches of a `UNION ALL`.
    /// They must be observed as [`READ_WHOLE`](firstlight_compute::aggregate::READ_WHOLE).
    pub fn with_whole_rows(self, has_whole_rows: bool) -> Estimator {
        Estimator { has_whole_rows: self.has_whole_rows || has_whole_rows, ..self }
    }

    /// Says whether the mappers take a census.
    pub fn with_census(self, census: Option<CensusDesign>) -> Estimator {
        Estimator { census, ..self }
    }

    /// The same estimator, for a kept sample that holds all the rows of a key or none.
    pub fn by_keys(self, keys: KeyDesign) -> Estimator {
        Estimator { has_whole_rows: self.has_whole_rows || keys.counts_keys(), keys: Some(keys), ..self }
    }

    /// The estimator for a scan that starts with blocks numbered below `end`: extreme rows, and files that the sample lacks.
    /// They too must be observed as rows that were read whole. Call this after [`Estimator::with_row_sample`].
    pub fn with_extreme_rows(mut self, end: BlockId) -> Estimator {
        if let Some(rows) = &mut self.rows {
            let of_sample = rows.scan.in_order().take(rows.scan.sample_len() as usize);
            rows.unscaled_chunks = of_sample.take_while(|chunk| chunk.block < end).collect();
            self.has_whole_rows |= !rows.unscaled_chunks.is_empty();
        }
        self
    }

    /// How many times as many rows as `coverage` has must be read to divide an estimate's variance by `excess_variance`,
    /// and to multiply its sampled rows by `more_sampled_rows`. With a kept sample, that is at most the whole scan.
    pub fn rows_needed(&self, coverage: &Coverage, excess_variance: f64, more_sampled_rows: f64) -> f64 {
        let levels = self.rows.as_ref().map(|rows| (rows, rows.whole_levels(&coverage.cut)));
        let Some((rows, levels @ 1..)) = levels else { return excess_variance.max(more_sampled_rows) };
        let (sampled, deepest) = (rows.shares[usize::from(levels) - 1], rows.shares[rows.shares.len() - 1]);
        let read = if rows.narrows_after(levels) { coverage.weight as f64 / rows.weight as f64 } else { sampled };
        // A variance is proportional to the share that is unread, over the share that is sampled.
        let wanted = (1.0 - read) / sampled / excess_variance;
        let needed = match (1.0 / (1.0 + wanted)).max(sampled * more_sampled_rows) {
            in_sample if in_sample <= deepest => in_sample,
            _ if rows.retires && sampled * more_sampled_rows <= deepest => 1.0 - wanted * deepest,
            _ => 1.0,
        };
        (needed / read).max(1.0)
    }

    /// Whether a group has the same point estimates at two cuts, if it has the same state.
    pub fn scales_alike(&self, one: &Coverage, other: &Coverage) -> bool {
        self.whole_levels(one) > 0 && self.whole_levels(one) == self.whole_levels(other)
    }

    /// How many levels of the kept sample the estimate at `coverage` rests on.
    pub fn whole_levels(&self, coverage: &Coverage) -> Level {
        self.rows.as_ref().map_or(0, |rows| rows.whole_levels(&coverage.cut))
    }

    /// The range of each call's argument, for a sample of rows.
    pub(super) fn row_ranges<'a>(&self, rows: &'a RowDesign) -> &'a ArgumentRanges {
        // They are computed outside the `OnceLock`, as the population is.
        rows.ranges.get().unwrap_or_else(|| {
            let needed = BlockSet::from_iter(self.scan.needed()).union(&self.statistics.wholly_sampled);
            let ranges = self.statistics.ranges_in(&needed);
            rows.ranges.get_or_init(|| ranges)
        })
    }

    /// The population, computed outside the `OnceLock` because that evaluates the query's expressions, and a task must
    /// hold no lock when it is preempted.
    pub(super) fn population(&self) -> Result<&Population> {
        if let Some(population) = self.population.get() {
            return Ok(population);
        }
        let population = self.describe_population();
        // In a task that was stopped, valid statistics failed to evaluate and were dropped. Do not cache that result.
        budget::check()?;
        Ok(self.population.get_or_init(|| population))
    }

    /// Whether a block is outside the take-all stratum.
    pub(super) fn is_sampled(&self, block: BlockId) -> bool {
        self.scan.take_all().binary_search(&block).is_err()
    }

    /// Statistics that cannot be evaluated are dropped. Bounds, and the values between them, need not occur in any row,
    /// so an expression may fail on them and still be valid for the query.
    fn describe_population(&self) -> Population {
        let all_needed = BlockSet::from_iter(self.scan.needed());
        let needed = all_needed.minus(&self.scan.take_all().iter().copied().collect());
        let [pieces, all_pieces] = [&needed, &all_needed].map(|blocks| self.statistics.pieces(blocks, &self.weight));
        let mut whole = BlockTotals::default();
        pieces.sizes.iter().for_each(|&(blocks, weight)| whole.add_evenly(&StratumShare::whole(weight), blocks));
        let strata = Strata::new(&self.statistics.expressions, &pieces).ok().flatten();
        let loose_blocks = match strata.as_ref().filter(|strata| strata.is_by_time) {
            Some(strata) => LooseBlocks::new(strata, &self.statistics.expressions, &pieces).ok(),
            None => Some(LooseBlocks::default()),
        };
        let (strata, loose_blocks) = (strata.filter(|_| loose_blocks.is_some()), loose_blocks.unwrap_or_default());
        let outlying_keys = OutlyingKeys::new(&self.statistics, &self.scan, &all_pieces);
        Population { whole, strata, loose_blocks, ranges: self.statistics.ranges_in(&needed), outlying_keys }
    }
}
