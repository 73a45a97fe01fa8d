//! Finds queries that show a group for each of many small keys, such as each parcel.
//!
//! A sample of rows has one or two rows of those groups that it shows at all, so scaling them up overstates every one. The
//! sample of that id shows whole groups, which need no scaling.

use std::collections::HashMap;

use firstlight_compute::budget;

use crate::analysis::sample_key::KeyUse;
use crate::analysis::split::PlanSplit;
use crate::language::Query;

/// No sample of rows gives a key with so few rows an interval worth having.
const KEY_ROWS_MAX: u32 = 100;

/// Whether the query's only aggregate is grouped by the key that its table is sampled by, and all those keys are small.
pub(super) fn groups_by_small_keys(query: &Query) -> bool {
    let Some(split) = PlanSplit::of(&query.plan).filter(PlanSplit::is_estimated) else { return false };
    let Some(KeyUse { design, .. }) = KeyUse::of(&split) else { return false };
    design.is_grouped_by_key
        && design.heavy_hitters == 0
        && design.largest_key_rows <= f64::from(KEY_ROWS_MAX)
        // The survey of a large table can take even keys of any size for small ones.
        && largest_in_lowest_level(&split).is_some_and(|rows| rows <= KEY_ROWS_MAX)
}

/// `None` if that level has no key, or cannot be read.
fn largest_in_lowest_level(split: &PlanSplit) -> Option<u32> {
    let (table, mut rows_by_key) = (&split.path.table, HashMap::<u64, u32>::new());
    let sample = table.sample()?;
    let column = sample.design().key.as_ref()?.column;
    for block in (0..sample.block_count()).filter(|&block| sample.level_of(block) == 0) {
        for batch in sample.read(table, block, &[column], &budget::check).ok()? {
            let ranks = sample.design().ranks_of_keys(batch.column(0)).ok()?;
            ranks.into_iter().flatten().for_each(|rank| *rows_by_key.entry(rank).or_default() += 1);
        }
    }
    rows_by_key.into_values().max()
}
