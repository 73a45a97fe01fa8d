//! Haste: the first blocks of each stratum are read before their turn.
//!
//! An answer by day is of no use until it has every day, and the sliver of one at the end of a time filter may be a
//! single block in a thousand.
//!
//! Invariant: a stratum's blocks keep their order, but for one that it shares with its neighbour. So what has been read
//! of it is as fair a sample as before, and its groups, which are scaled by that alone, gain no bias.

use firstlight_model::{BlockId, Chunk, Scan};

use super::clue::{Clue, Role};
use super::precision::MATTERS;
use super::strata::Strata;

/// The blocks that a stratum needs for intervals that are not mostly doubt about their own width.
const WANTED_BLOCKS: f64 = 5.0;
/// With more strata than this, the list would swell the plan.
const MAX_STRATA: usize = 256;

/// The scan in the order that suits a query with these clues. Estimate from it only with the same clues.
pub fn hasten(scan: Scan, weight: impl Fn(BlockId) -> u64, clues: &[Clue]) -> Scan {
    if !clues.iter().any(|clue| matches!(clue.role, Role::Key(_)) && clue.is_time()) {
        return scan;
    }
    let strata = Strata::new(clues, &Vec::from_iter(scan.needed().flatten()), &weight).ok().flatten();
    match strata.filter(|strata| strata.is_by_time) {
        Some(strata) => {
            let first = first_chunks(&scan, &strata, weight);
            scan.hastening(&first)
        }
        None => scan,
    }
}

/// The strata take turns, and a large one also keeps half its usual pace.
fn first_chunks(scan: &Scan, strata: &Strata, weight: impl Fn(BlockId) -> u64) -> Vec<Chunk> {
    let least = MATTERS / 2.0 * strata.extents().iter().map(|extent| extent.weight).sum::<f64>();
    let mut left: Vec<u32> = strata.extents().iter().map(|it| if it.weight >= least { it.blocks } else { 0 }).collect();
    let count = left.iter().filter(|&&blocks| blocks > 0).count();
    if !(2..=MAX_STRATA).contains(&count) {
        return Vec::new();
    }
    let (mut had, mut wanting, mut turns) = (vec![0.0; left.len()], count, Vec::new());
    for chunk in scan.in_order() {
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
