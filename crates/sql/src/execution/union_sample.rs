//! The kept samples of a union's branches as one sample, so that a table's history and its stream are estimated together.
//!
//! The estimator needs every row to have had the same chance of being in a level, and each table has shares of its own.
//! So the union takes the levels of the branch whose lowest is thinnest, and the other branches' levels are
//! [divided](super::thinning) among those. Rows beyond the sparsest branch's share form a last level, which no estimate uses.
//!
//! In the scan, the parts of the samples' blocks are numbered after all the branches' own blocks: the extreme rows first,
//! and then level by level.
//!
//! Invariant: all of this follows from the pinned tables and the plan, so every node numbers the parts alike.

use std::collections::HashSet;
use std::ops::Range;

use firstlight_compute::aggregate::{Observe, READ_WHOLE};
use firstlight_model::{BlockId, BlockSet, Chunk, EXTREME_LEVEL, Level, Plan, SampleLevel, Scan};
use firstlight_storage::tables::{Sample, SampleDesign};

use super::sample_reader::over_sample;
use super::sampled_scan::SampledScan;
use super::thinning::WHOLE;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;
use crate::operators::ScanPath;

/// A job that is to run to its end takes no more of a sample than this, since sampled rows cost more than the tables' own.
const SHARE_MAX: f64 = 1.0 / 6.0;

/// Parts with no row are left out of a run of at most this many. A longer run is of a high level, whose parts are thick.
const WEIGHED_PARTS_MAX: usize = 512;

#[derive(Clone)]
pub(crate) struct UnionSample {
    union: UnionScan,
    /// For each branch, a scan that has its needed blocks and as many levels as it gives, and that scan's sample.
    pub branches: Vec<(Scan, SampledScan)>,
    /// The [rank limit](SampleDesign::rank_limit) of each level that estimates use.
    limits: Vec<u64>,
    /// In the order of their numbers.
    runs: Vec<Run>,
}

/// The same part of each block of one level of one branch's sample.
#[derive(Clone)]
struct Run {
    /// The numbers of the parts in the scan.
    numbers: Range<BlockId>,
    /// The union's level, which may be [`EXTREME_LEVEL`].
    level: Level,
    branch: usize,
    first_sample_block: BlockId,
    fractions: Range<f64>,
}

/// What one of the scan's numbers stands for.
pub(crate) struct BranchBlock {
    pub branch: usize,
    /// The block's number in a scan of that branch alone.
    pub block: BlockId,
    pub fractions: Range<f64>,
}

impl UnionSample {
    /// Whether a new job can start with the samples of these branches.
    pub(crate) fn is_possible(union: &UnionScan) -> bool {
        // Two branches with one seed may draw the same rows, as they do if they read one table. Those are not independent.
        let mut seeds = HashSet::new();
        let is_usable = |path: &ScanPath| {
            let sound = path.table.sample().filter(|it| !it.is_damaged() && !it.is_out_of_reach(&path.table));
            let of_rows = sound.map(Sample::design).filter(|design| design.key.is_none());
            path.is_weighed_in_rows() && of_rows.is_some_and(|design| seeds.insert(design.seed))
        };
        union.paths.iter().all(is_usable)
    }

    /// `None` unless the plan's scan starts with the samples.
    pub(crate) fn of(union: &UnionScan, plan: &Plan) -> Option<UnionSample> {
        plan.scan.has_sample().then(|| UnionSample::new(union, plan))?
    }

    /// The same for a scan that is about to be given them. `None` if a branch has no sample.
    pub(crate) fn new(union: &UnionScan, Plan { scan, options, .. }: &Plan) -> Option<UnionSample> {
        let limits_of = |design: &SampleDesign| {
            let is_taken = |&level: &Level| {
                level == 0 || options.until_error.is_some() || design.share_through(level) <= SHARE_MAX
            };
            Vec::from_iter((0..design.levels).take_while(is_taken).map(|level| design.rank_limit(level)))
        };
        let own_limits = union.paths.iter().map(|path| Some(limits_of(path.table.sample()?.design())));
        let own_limits = own_limits.collect::<Option<Vec<_>>>()?;
        let highest = *own_limits.iter().filter_map(|limits| limits.last()).min()?;
        let lower = own_limits.iter().min()?.iter().copied().filter(|&limit| limit < highest);
        let needed = BlockSet::from_iter(scan.needed());
        let mut branches = Vec::new();
        for (branch, (path, limits)) in union.paths.iter().zip(&own_limits).enumerate() {
            let sample = path.table.sample_with_levels(1 + limits.partition_point(|&it| it < highest) as Level)?;
            let alone = Scan::new(scan.seed(), 1, needed.relative_to(union.blocks_of(branch)));
            let alone = alone.starting_with_sample(&sample.levels_from(path.table.block_count()));
            branches.push((alone.clone(), SampledScan::new(&path.table, sample, &alone)));
        }
        let limits = lower.chain([highest]).collect();
        let mut united = UnionSample { union: union.clone(), branches, limits, runs: Vec::new() };
        united.runs = united.numbered_runs();
        Some(united)
    }

    fn numbered_runs(&self) -> Vec<Run> {
        let mut runs = Vec::new();
        for (branch, (_, SampledScan { sample, .. })) in self.branches.iter().enumerate() {
            let mut add = |level, blocks: Range<BlockId>, fractions| {
                runs.push(Run { level, branch, first_sample_block: blocks.start, numbers: blocks, fractions });
            };
            add(EXTREME_LEVEL, 0..sample.extreme_block_count(), WHOLE);
            let mut ranks = 0..0;
            for (own_level, SampleLevel { blocks, .. }) in (0..).zip(sample.levels_from(0)) {
                ranks = ranks.end..sample.design().rank_limit(own_level);
                let mut fractions = 0.0..0.0;
                for (level, &limit) in (0..).zip(self.limits.iter().chain(&[u64::MAX])) {
                    let below = limit.clamp(ranks.start, ranks.end) - ranks.start;
                    fractions = fractions.end..below as f64 / (ranks.end - ranks.start) as f64;
                    add(level, blocks.start.max(sample.extreme_block_count())..blocks.end, fractions.clone());
                }
            }
        }
        runs.retain(|run| !run.numbers.is_empty() && !run.fractions.is_empty());
        runs.sort_by_key(|run| (run.level != EXTREME_LEVEL, run.level));
        let mut numbers = 0..self.union.block_count();
        for run in &mut runs {
            numbers = numbers.end..numbers.end + run.numbers.len() as BlockId;
            run.numbers = numbers.clone();
        }
        runs
    }

    /// For each branch, the blocks of its sample that statistics do not rule out.
    pub(crate) fn needed_blocks(&self) -> Result<Vec<BlockSet>> {
        let of_branch = |(path, (_, sampled)): (&ScanPath, &(Scan, SampledScan))| {
            let unpruned = over_sample(&PlanSplit::through_unions(path.clone())?.path, &sampled.sample).needed_blocks();
            Ok(sampled.sample_blocks().intersection(&unpruned))
        };
        self.union.paths.iter().zip(&self.branches).map(of_branch).collect()
    }

    /// The union's levels, with the parts of each branch's `listed` blocks. The extreme rows start the lowest.
    pub(crate) fn levels_with(&self, listed: &[BlockSet]) -> Vec<SampleLevel> {
        let (mut levels, mut end) = (Vec::new(), self.union.block_count());
        for number in 0..=self.limits.len() as Level {
            let mut level = SampleLevel::whole(end..end, 0);
            for run in self.runs.iter().filter(|run| run.level == number || (run.level, number) == (EXTREME_LEVEL, 0)) {
                let blocks = run.first_sample_block..run.sample_block(run.numbers.end);
                let rows = self.branches[run.branch].1.sample.files().weight_of(&blocks.clone().into());
                level.rows += (rows as f64 * (run.fractions.end - run.fractions.start)) as u64;
                let parts = listed[run.branch].relative_to(blocks).numbered_from(run.numbers.start);
                if parts.len() <= WEIGHED_PARTS_MAX {
                    parts
                        .iter()
                        .filter(|&part| self.weight(part) > 0)
                        .for_each(|part| level.needed.push(part..part + 1));
                } else {
                    parts.ranges().iter().for_each(|parts| level.needed.push(parts.clone()));
                }
                end = run.numbers.end;
            }
            level.blocks.end = end;
            levels.push(level);
        }
        levels.pop_if(|beyond| beyond.needed.is_empty());
        levels
    }

    /// For each level that estimates use, the chance that a row is in it or a lower one.
    pub(crate) fn shares(&self) -> Vec<f64> {
        self.limits.iter().map(|&limit| limit as f64 / u64::MAX as f64).collect()
    }

    /// The number after those of the extreme rows' blocks.
    pub(crate) fn end_of_extremes(&self) -> BlockId {
        let last = self.runs.iter().rfind(|run| run.level == EXTREME_LEVEL);
        last.map_or(self.union.block_count(), |run| run.numbers.end)
    }

    /// What any of the scan's numbers adds to a cut's coverage.
    pub(crate) fn weight(&self, number: BlockId) -> u64 {
        let BranchBlock { branch, block, fractions } = self.locate(number);
        let sampled = &self.branches[branch].1;
        let of_part = |sample_block| sampled.places_of_part(sample_block, &fractions).len() as u64;
        sampled.locate(block).map_or_else(|| sampled.weight(block), of_part)
    }

    pub(crate) fn locate(&self, number: BlockId) -> BranchBlock {
        let Some(run) = self.run_of(number) else { return BranchBlock::whole(self.union.locate(number)) };
        let block = self.union.paths[run.branch].table.block_count() + run.sample_block(number);
        BranchBlock { branch: run.branch, block, fractions: run.fractions.clone() }
    }

    /// What a chunk records for the estimator, if it is of a sample.
    pub(crate) fn observation(&self, chunk: &Chunk) -> Option<Observe> {
        self.run_of(chunk.block).map(|run| match run.level {
            EXTREME_LEVEL => Observe::Block(READ_WHOLE),
            level => Observe::Level(level),
        })
    }

    fn run_of(&self, number: BlockId) -> Option<&Run> {
        let run = self.runs.get(self.runs.partition_point(|run| run.numbers.end <= number));
        run.filter(|run| run.numbers.contains(&number))
    }
}

impl Run {
    fn sample_block(&self, number: BlockId) -> BlockId {
        self.first_sample_block + (number - self.numbers.start)
    }
}

impl BranchBlock {
    pub(crate) fn whole((branch, block): (usize, BlockId)) -> BranchBlock {
        BranchBlock { branch, block, fractions: WHOLE }
    }
}
