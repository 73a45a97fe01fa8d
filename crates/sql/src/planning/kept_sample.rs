//! Decides whether a job starts with its table's kept sample, and adds the sample's blocks to its scan.
//!
//! Invariant: the choice affects only how soon estimates are usable. Either way, the chunks hold every row once.

use std::f64::consts::SQRT_2;

use firstlight_model::{BlockId, BlockSet, Level, Plan, SampleLevel};

use super::depth::USUAL_SHARE;
use crate::analysis::sample_key::KeyUse;
use crate::analysis::split::PlanSplit;
use crate::execution::sample_reader::over_sample;
use crate::execution::sampled_scan::SampledScan;
use crate::operators::ScanPath;

/// So few rows are read in milliseconds. A young stream's table nearly always has more outside its sample than in it.
const FEW_UNCOVERED_ROWS: u64 = 1 << 20;

/// A plan lists at most so many stretches of each level, and so many of the blocks that the sample does not cover.
pub(super) const LEVEL_RANGES_MAX: usize = 256;
pub(super) const UNCOVERED_RANGES_MAX: usize = 8192;

/// The part of a table's sample that a query needs.
pub(super) struct NeededSample<'a> {
    path: &'a ScanPath,
    scan: SampledScan,
    /// The levels, each with the blocks that statistics do not rule out.
    levels: Vec<SampleLevel>,
    /// The needed blocks of the table.
    own_blocks: BlockSet,
    /// Those of them that the sample does not cover. They are read first, and never scaled up.
    uncovered: BlockSet,
    /// Whether the levels also list some blocks that are not needed.
    is_coarse: bool,
}

impl<'a> NeededSample<'a> {
    /// The levels that hold about `share` of the table's rows, or all of them if they hold less. `plan` must scan just the
    /// table's own needed blocks.
    ///
    /// A filter may pick a stretch of the table that is shorter than the sample's blocks span. The highest levels are
    /// then dropped, until the query needs less of the sample than of the table. The result is `None` if even the lowest
    /// is too much, or the table has no sound sample.
    ///
    /// It is also `None` if the query needs many rows of the files that the sample lacks, and more than of the sample.
    /// Reading those first would then put estimates off for longer than sampling by block is likely to.
    pub(super) fn of(path: &'a ScanPath, plan: &Plan, share: f64) -> Option<NeededSample<'a>> {
        let sample = path.table.sample().filter(|_| !plan.planner.is_lookup)?;
        let design = (!sample.is_damaged() && !sample.is_out_of_reach(&path.table)).then(|| sample.design())?;
        // Levels double, so this picks the one that is nearest.
        let is_affordable = |level: &Level| design.share_through(*level) < share * SQRT_2;
        let most = (0..design.levels).take_while(is_affordable).count().max(1) as Level;
        // Uncovered files may be as large as the levels that a job usually takes, however few this one needs.
        let usual_share = design.share_through(design.levels - 1).min(USUAL_SHARE);
        (1..=most).rev().find_map(|levels| NeededSample::with_levels(path, plan, levels, usual_share))
    }

    fn with_levels(path: &'a ScanPath, plan: &Plan, levels: Level, usual_share: f64) -> Option<NeededSample<'a>> {
        let sample = path.table.sample_with_levels(levels)?;
        let own_blocks = BlockSet::from_iter(plan.scan.needed());
        let uncovered = own_blocks.intersection(sample.uncovered());
        // Uncovered blocks may hold more rows of a sampled key. Only a query that counts keys brings those together.
        let counts_keys = || KeyUse::of(&PlanSplit::along(path.clone())).is_some_and(|it| it.design.counts_keys());
        if !uncovered.is_empty() && sample.design().key.is_some() && !plan.planner.is_within_keys && !counts_keys() {
            return None;
        }
        let mut levels = sample.levels_from(path.table.block_count());
        let scan = SampledScan::new(&path.table, sample, &plan.scan);
        let needed = scan.sample_blocks().intersection(&over_sample(path, sample).needed_blocks());
        // A sample's block is read whole, however few of its rows are needed.
        let all_rows = sample.select(&std::iter::once(0..path.table.block_count()).collect());
        let weight = sample.selected_weight_of(&needed, &all_rows);
        let needed = needed.numbered_from(path.table.block_count());
        levels.iter_mut().for_each(|level| level.needed = needed.within(level.blocks.clone()).collect());
        let is_coarse = levels.iter_mut().fold(false, |any, level| level.needed.coarsen(LEVEL_RANGES_MAX) | any);
        let uncovered_weight = path.table.weight_of(&uncovered);
        let usual_weight = weight as f64 * (usual_share * f64::from(sample.design().one_in)).max(1.0);
        let is_quick = uncovered_weight as f64 <= usual_weight || path.rows_in(&uncovered) <= FEW_UNCOVERED_ROWS;
        let is_worthwhile =
            is_quick && uncovered.ranges().len() <= UNCOVERED_RANGES_MAX && weight + uncovered_weight < plan.weight;
        is_worthwhile.then_some(NeededSample { path, scan, levels, own_blocks, uncovered, is_coarse })
    }

    /// The table's needed blocks that are read after the sample. A tiny block may be wholly in the sample, and a chunk
    /// for it would add nothing to an answer's coverage.
    pub(super) fn later_blocks(&self) -> BlockSet {
        self.own_blocks.minus(&self.uncovered).minus(self.scan.sample.wholly_sampled(&self.path.table))
    }

    /// The needed blocks of the lowest level, and the share of the table's rows that it has.
    pub(super) fn lowest_level(&self) -> (Vec<BlockId>, f64) {
        let is_lowest = |block: &BlockId| self.scan.sample.level_of(block - self.path.table.block_count()) == 0;
        (self.levels[0].needed.iter().filter(is_lowest).collect(), self.scan.sample.design().share_through(0))
    }

    /// Puts the sample at the start of the plan's scan, whose order must otherwise be final.
    pub(super) fn start(&self, mut plan: Plan) -> Plan {
        let uncovered_rows = self.path.rows_in(&self.uncovered);
        plan.planner.mappers_prune |= self.is_coarse || !self.scan.sample.files().zones().is_per_block();
        plan.scan =
            plan.scan.starting_with_sample(&self.levels).starting_with_uncovered(&self.uncovered, uncovered_rows);
        let first = self.path.table.block_count();
        let listed =
            self.levels.iter().flat_map(|level| level.needed.ranges()).map(|it| it.start - first..it.end - first);
        plan.weight = self.scan.own_weight() + self.scan.sample_weight(&listed.collect());
        plan
    }
}
