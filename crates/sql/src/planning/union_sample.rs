//! Decides whether a scan of several branches of a union starts with their tables' kept samples.

use firstlight_model::{BlockSet, Plan, Scan};

use super::kept_sample::{LEVEL_RANGES_MAX, UNCOVERED_RANGES_MAX};
use crate::analysis::union_scan::{UnionScan, WHOLE_ROWS_MAX};
use crate::error::Result;
use crate::execution::union_sample::UnionSample;

/// The same plan, starting with the samples, unless they lack too many of the rows that it needs. `rescan` makes a scan
/// like the plan's, of fewer blocks.
pub(super) fn starting_with_samples(
    plan: &Plan,
    union: &UnionScan,
    rescan: impl FnOnce(BlockSet) -> Scan,
) -> Result<Option<Plan>> {
    // A receipt names stretches of rows, and a part of a sample's block is none.
    let is_possible = !plan.options.receipt && UnionSample::is_possible(union);
    let Some(sample) = is_possible.then(|| UnionSample::new(union, plan)).flatten() else { return Ok(None) };
    let needed = BlockSet::from_iter(plan.scan.needed());
    let sampled = |branch: usize| &sample.branches[branch].1;
    let uncovered = needed.intersection(&union.united(|branch| sampled(branch).sample.uncovered().clone()));
    let wholly_sampled = union.united(|branch| sampled(branch).sample.wholly_sampled(&sampled(branch).table).clone());
    let later = needed.minus(&uncovered).minus(&wholly_sampled);

    let (mut plan, mut listed, mut sampled_rows) = (plan.clone(), sample.needed_blocks()?, 0);
    for (branch, blocks) in listed.iter_mut().enumerate() {
        let of_branch = &sampled(branch).sample;
        let is_coarse = blocks.coarsen(LEVEL_RANGES_MAX * usize::from(of_branch.design().levels));
        plan.planner.mappers_prune |= is_coarse || !of_branch.files().zones().is_per_block();
        // Every part of a listed block is read, so their weights add up to the block's.
        sampled_rows += sampled(branch).sample_weight(blocks);
    }
    let (levels, uncovered_rows) = (sample.levels_with(&listed), union.weight_of(&uncovered));
    let is_quick =
        uncovered_rows <= sampled_rows.max(WHOLE_ROWS_MAX) && uncovered.ranges().len() <= UNCOVERED_RANGES_MAX;
    if !is_quick || later.is_empty() {
        return Ok(None);
    }
    plan.weight = sampled_rows + sample.branches.iter().map(|(_, sampled)| sampled.own_weight()).sum::<u64>();
    plan.scan = rescan(later).starting_with_sample(&levels).starting_with_uncovered(&uncovered, uncovered_rows);
    Ok(Some(plan))
}
