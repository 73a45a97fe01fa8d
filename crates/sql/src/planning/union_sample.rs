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
    let weight_of = |blocks: &BlockSet| blocks.iter().map(|block| sample.weight(block)).sum::<u64>();
    let own_blocks = plan.scan.needed().flatten();
    let uncovered = BlockSet::from_iter(own_blocks.clone().filter(|&block| !sample.covers(block)));
    let later = BlockSet::from_iter(own_blocks.filter(|&block| sample.covers(block) && sample.weight(block) > 0));

    let (mut plan, mut levels) = (plan.clone(), sample.needed_levels()?);
    for level in &mut levels {
        plan.planner.mappers_prune |= level.needed.coarsen(LEVEL_RANGES_MAX);
    }
    let sampled_rows: u64 = levels.iter().map(|level| weight_of(&level.needed)).sum();
    let uncovered_rows = weight_of(&uncovered);
    let is_quick =
        uncovered_rows <= sampled_rows.max(WHOLE_ROWS_MAX) && uncovered.ranges().len() <= UNCOVERED_RANGES_MAX;
    if !is_quick || later.is_empty() {
        return Ok(None);
    }
    plan.weight = sampled_rows + uncovered_rows + weight_of(&later);
    plan.scan = rescan(later).starting_with_sample(&levels).starting_with_uncovered(&uncovered, uncovered_rows);
    Ok(Some(plan))
}
