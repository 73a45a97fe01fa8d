//! Reorders a scan so that the take-all stratum, and the first few blocks of every stratum, are read early.
//!
//! An answer by day is of no use until it has every day, and the partial day at the end of a time filter may be a
//! single block in a thousand.
//!
//! Invariant: a stratum's blocks keep their relative order, except for one that straddles two strata. So the blocks
//! read of a stratum are still a fair sample of it, and its groups, which are scaled by that sample alone, gain no
//! bias.

use firstlight_model::{BlockId, BlockSet, Chunk, Scan};

use super::block_statistics::{BlockStatistics, Role};
use super::cell::{MIN_BLOCKS_FOR_INTERVALS, MIN_GROUP_SHARE};
use super::loose_blocks::LooseBlocks;
use super::strata::Strata;
use super::take_all::extreme_blocks;

/// The blocks that a stratum needs before its variance estimate is stable enough for a useful interval.
const WANTED_BLOCKS: f64 = 5.0;
/// With more strata than this, the list of early chunks would make the plan too large.
const MAX_STRATA: usize = 256;

/// Reorders a scan to suit a query. The [`Estimator`](crate::Estimator) must later be given the same `statistics`.
pub fn prioritize_scan(scan: Scan, weight: impl Fn(BlockId) -> u64, statistics: &BlockStatistics) -> Scan {
    let is_by_time =
        statistics.expressions.iter().any(|expression| matches!(expression.role, Role::Key(_)) && expression.is_time());
    if !is_by_time && statistics.arguments.is_empty() {
        return scan;
    }
    let blocks = BlockSet::from_iter(scan.needed());
    // A zone of many blocks is too large to be taken whole.
    let take_all = match statistics.zones.is_per_block() {
        true => extreme_blocks(statistics, &Vec::from_iter(blocks.iter())),
        false => Vec::new(),
    };
    let pieces = is_by_time.then(|| statistics.pieces(&blocks.minus(&take_all.iter().copied().collect()), &weight));
    let first = pieces.and_then(|pieces| {
        let strata = Strata::new(&statistics.expressions, &pieces).ok()?.filter(|strata| strata.is_by_time)?;
        let loose = LooseBlocks::new(&strata, &statistics.expressions, &pieces).ok()?;
        Some(first_chunks(&scan, &take_all, &strata, &loose, &weight))
    });
    // No interval is given before there are enough sampled blocks, so those go ahead of the take-all stratum and give a
    // point estimate meanwhile.
    scan.prioritizing(&first.unwrap_or_default()).with_take_all(take_all, MIN_BLOCKS_FOR_INTERVALS)
}

/// The chunks to read first: round-robin over the strata, except that no chunk comes later than twice its original
/// rank, so that a large stratum keeps at least half its usual rate. A `loose` block is brought forward for no stratum, since its
/// rows may be in another, whose sample would then have too many such blocks.
fn first_chunks(
    scan: &Scan,
    take_all: &[BlockId],
    strata: &Strata,
    loose: &LooseBlocks,
    weight: impl Fn(BlockId) -> u64,
) -> Vec<Chunk> {
    // A stratum too small to hold a group that affects precision gets no early blocks.
    let min_weight = MIN_GROUP_SHARE / 2.0 * strata.block_totals().iter().map(|totals| totals.weight).sum::<f64>();
    let mut blocks_left: Vec<u32> =
        strata.block_totals().iter().map(|it| if it.weight >= min_weight { it.blocks } else { 0 }).collect();
    let count = blocks_left.iter().filter(|&&blocks| blocks > 0).count();
    if !(2..=MAX_STRATA).contains(&count) {
        return Vec::new();
    }
    // How many blocks' worth of each stratum have been given an early position.
    let mut scheduled = vec![0.0; blocks_left.len()];
    let mut unfilled_strata = count;
    let mut positions = Vec::new();
    for chunk in scan.in_order().filter(|chunk| take_all.binary_search(&chunk.block).is_err()) {
        let whole = weight(chunk.block);
        let mut position = 2.0 * f64::from(chunk.rank);
        for share in strata.shares_of(chunk.block, whole) {
            let (scheduled, blocks_left) = (&mut scheduled[share.stratum], &mut blocks_left[share.stratum]);
            if *blocks_left > 0 {
                if !loose.contains(chunk.block) {
                    position = position.min(*scheduled * count as f64);
                    *scheduled += share.weight / whole.max(1) as f64;
                }
                *blocks_left = if *scheduled < WANTED_BLOCKS { *blocks_left - 1 } else { 0 };
                unfilled_strata -= usize::from(*blocks_left == 0);
            }
        }
        positions.extend((position < WANTED_BLOCKS * count as f64).then_some((position as u32, chunk)));
        if unfilled_strata == 0 {
            break;
        }
    }
    positions.sort_by_key(|&(position, _)| position);
    positions.into_iter().map(|(_, chunk)| chunk).collect()
}
