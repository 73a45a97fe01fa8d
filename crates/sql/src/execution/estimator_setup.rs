//! Gives the estimator what a job knows before it reads a block: the scan's design, and the index's bounds.
//!
//! Invariant: all of that follows from the plan and its pinned tables, so every node builds the same estimator.

use firstlight_estimator::{BlockStatistics, Estimator};
use firstlight_model::{Level, Plan};

use super::sampled_scan::{SampledScan, sample_of};
use super::union_sample::UnionSample;
use super::units::LEVELS_FOR_LISTS;
use crate::analysis::block_statistics::{block_statistics_after, union_statistics};
use crate::analysis::joined_tables;
use crate::analysis::sample_key::KeyUse;
use crate::analysis::split::PlanSplit;
use crate::analysis::union_scan::UnionScan;
use crate::error::Result;

/// The estimator of a scan of one table. Joins make at most `copies` rows of each of its own.
pub(super) fn estimator_for(split: &PlanSplit, plan: &Plan, copies: f64) -> Result<Estimator> {
    let statistics = block_statistics_after(split, sample_of(&split.path.table, &plan.scan), copies)?;
    let estimator = estimator_with(split, plan, statistics);
    Ok(match KeyUse::of(split).filter(|_| plan.scan.has_sample()) {
        Some(key_use) => estimator.by_keys(key_use.design),
        None => estimator,
    })
}

/// The estimator of a scan of several branches of a union.
pub(super) fn union_estimator(scan: &UnionScan, plan: &Plan) -> Result<Estimator> {
    let of_branch = |it: &PlanSplit| {
        let sample = it.path.table.sample().filter(|_| plan.scan.has_sample());
        block_statistics_after(it, sample, joined_tables::most_copies(&it.path)?)
    };
    let (statistics, scan) = (union_statistics(scan, of_branch)?, scan.clone());
    let Some(sample) = UnionSample::of(&scan, plan) else {
        return Ok(Estimator::new(plan, move |block| scan.weight(block), statistics).with_whole_rows(true));
    };
    let (shares, end_of_extremes) = (sample.shares(), sample.end_of_extremes());
    let estimator = Estimator::new(plan, move |block| sample.weight(block), statistics).with_whole_rows(true);
    Ok(estimator.with_row_sample(plan, shares).with_extreme_rows(end_of_extremes))
}

/// An estimator that knows these `statistics`, and the levels of the table's sample if the scan starts with it.
pub(super) fn estimator_with(split: &PlanSplit, plan: &Plan, statistics: BlockStatistics) -> Estimator {
    let table = split.path.table.clone();
    let sampled = SampledScan::of(&table, &plan.scan);
    let design = sampled.as_ref().map(|it| (it.sample.design().clone(), it.sample.extreme_block_count()));
    let weight = move |block| sampled.as_ref().map_or_else(|| table.weight(block), |sampled| sampled.weight(block));
    let estimator = Estimator::new(plan, weight, statistics).with_whole_rows(split.has_whole_rows);
    // Only stages leave the higher levels out. One stage avoids long lists by grouping by the key, and sees every level.
    let is_sorted_in_stages = plan.planner.has_long_lists && !plan.stage_graph.is_empty();
    let most_levels = if is_sorted_in_stages { LEVELS_FOR_LISTS } else { Level::MAX };
    match design {
        Some((design, extreme_blocks)) => estimator
            .with_row_sample(
                plan,
                (0..design.levels.min(most_levels)).map(|level| design.share_through(level)).collect(),
            )
            .with_extreme_rows(split.path.table.block_count() + extreme_blocks),
        None => estimator,
    }
}
