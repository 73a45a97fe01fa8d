//! Haste: the first blocks of each stratum are read before their turn.
//!
//! An answer by day is of no use until it has every day, and the sliver of one at the end of a time filter may be a
//! single block in a thousand.
//!
//! Invariant: a stratum's blocks keep their order, but for one that it shares with its neighbour. So what has been read
//! of it is as fair a sample as before, and its groups, which are scaled by that alone, gain no bias.

use firstlight_model::{BlockId, Chunk, Scan};

use super::clue::{BlockStatistics, Role};
use super::margin::MIN_BLOCKS;
use super::precision::MATTERS;
use super::strata::Strata;
use super::take_all::extreme_blocks;

/// The blocks that a stratum needs for intervals that are not mostly doubt about their own width.
const WANTED_BLOCKS: f64 = 5.0;
/// With more strata than this, the list would swell the plan.
const MAX_STRATA: usize = 256;

/// The scan in the order that suits a query with these clues. Estimate from it only with the same clues.
pub fn prioritize_scan(scan: Scan, weight: impl Fn(BlockId) -> u64, clues: &BlockStatistics) -> Scan {
    let is_by_time = clues.expressions.iter().any(|clue| matches!(clue.role, Role::Key(_)) && clue.is_time());
    if !is_by_time && clues.inputs.is_empty() {
        return scan;
    }
    let mut blocks = Vec::from_iter(scan.needed().flatten());
    let take_all = extreme_blocks(clues, &blocks);
    blocks.retain(|block| take_all.binary_search(block).is_err());
    let strata = is_by_time.then(|| Strata::new(&clues.expressions, &blocks, &weight).ok().flatten()).flatten();
    let first = strata.filter(|strata| strata.is_by_time).map(|strata| first_chunks(&scan, &take_all, &strata, weight));
    // No interval is given before there are enough sampled blocks, so those go first and give a rough value meanwhile.
    scan.prioritizing(&first.unwrap_or_default()).with_take_all(take_all, MIN_BLOCKS)
}

/// The strata take turns, and a large one also keeps half its usual pace.
fn first_chunks(scan: &Scan, take_all: &[BlockId], strata: &Strata, weight: impl Fn(BlockId) -> u64) -> Vec<Chunk> {
    let least = MATTERS / 2.0 * strata.extents().iter().map(|extent| extent.weight).sum::<f64>();
    let mut left: Vec<u32> = strata.extents().iter().map(|it| if it.weight >= least { it.blocks } else { 0 }).collect();
    let count = left.iter().filter(|&&blocks| blocks > 0).count();
    if !(2..=MAX_STRATA).contains(&count) {
        return Vec::new();
    }
    let (mut had, mut wanting, mut turns) = (vec![0.0; left.len()], count, Vec::new());
    for chunk in scan.in_order().filter(|chunk| take_all.binary_search(&chunk.block).is_err()) {
        let (whole, mut turn) = (weight(chunk.block), 2.0 * f64::from(chunk.rank));
        for share in strata.shares_of(chunk.block, whole) {
            let (had, left) = (&mut had[share.stratum], &mut left[share.stratum]);
            if *left > 0 {
                turn = turn.min(*had * count as f64);
                *had += share.weight / whole.max(1) as f64;
                *left = if *had < WANTED_BLOCKS { *left - 1 } else { 0 };
                wanting -= usize::from(*left == 0);
            }
        }
        turns.extend((turn < WANTED_BLOCKS * count as f64).then_some((turn as u32, chunk)));
        if wanting == 0 {
            break;
        }
    }
    turns.sort_by_key(|&(turn, _)| turn);
    turns.into_iter().map(|(_, chunk)| chunk).collect()
}
