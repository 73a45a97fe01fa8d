//! The take-all stratum: the blocks with the most extreme statistics, which are read early and never scaled up.
//!
//! Three blocks in two thousand whose values are a hundred times too large hold an eighth of a sum. A sample that
//! misses them has a small variance and is far too low, and one that holds them is far too high. The block statistics
//! show where they are. So, as in a business survey that visits every large firm, all of them are read, and only the
//! other blocks are sampled.
//!
//! Invariant: the blocks are chosen from the index alone, before anything is read. A poor choice costs some reading,
//! and biases nothing.

use std::collections::BTreeMap;

use firstlight_model::BlockId;

use super::block_statistics::{ArgumentBounds, BlockStatistics};

/// A block is extreme if one of its bounds lies this many typical ranges beyond the median of that bound.
const MIN_SCORE: f64 = 3.0;
/// A heavy tail has no natural end, so only this many of its blocks are taken.
const MAX_TAIL_BLOCKS: usize = 32;
/// More are taken, up to this many, if that reaches a gap in the scores: the blocks above a gap are a separate
/// population.
const MAX_BLOCKS: usize = 128;
/// A gap is where one score is this many times the next.
const GAP_RATIO: f64 = 2.0;
/// At most one block in this many is taken, or a small table would give no interval until most of it had been read.
const MIN_BLOCKS_PER_TAKEN: usize = 8;
/// The quartiles are computed from about this many evenly spaced blocks.
const QUARTILE_BLOCKS: usize = 1024;

/// Those of the `needed` blocks that are extreme in an aggregate's argument. Sorted.
pub(super) fn extreme_blocks(statistics: &BlockStatistics, needed: &[BlockId]) -> Vec<BlockId> {
    let scored = statistics.arguments.values().flat_map(|bounds| scores(bounds, needed));
    let mut highest = BTreeMap::<BlockId, f64>::new();
    for (block, score) in scored {
        highest.entry(block).and_modify(|other| *other = other.max(score)).or_insert(score);
    }
    let mut ranked = Vec::from_iter(highest);
    ranked.sort_by(|a, b| b.1.total_cmp(&a.1));

    // Take the blocks above the last gap within the limit, or else the head of the tail.
    let score_at = |place: usize| ranked.get(place).map_or(MIN_SCORE, |&(_, score)| score);
    let most = ranked.len().min(MAX_BLOCKS).min(needed.len() / MIN_BLOCKS_PER_TAKEN);
    let down_to_gap = (1..=most).rfind(|&count| score_at(count - 1) >= GAP_RATIO * score_at(count)).unwrap_or(0);
    let count = down_to_gap.max(most.min(MAX_TAIL_BLOCKS));
    let mut blocks = Vec::from_iter(ranked[..count].iter().map(|&(block, _)| block));
    blocks.sort_unstable();
    blocks
}

/// The extreme ones among `blocks`, with their scores. A block with no bound is as extreme as can be.
fn scores(bounds: &ArgumentBounds, blocks: &[BlockId]) -> Vec<(BlockId, f64)> {
    let spaced = blocks.iter().step_by(blocks.len().div_ceil(QUARTILE_BLOCKS).max(1)).map(|&block| bounds(block));
    let (lows, highs): (Vec<f64>, Vec<f64>) =
        spaced.filter(|range| (range.high - range.low).is_finite()).map(|range| (range.low, range.high)).unzip();
    let (Some(lows), Some(highs)) = (quartiles(lows), quartiles(highs)) else { return Vec::new() };

    // Quartiles, so that the range also covers the drift of a column that the table is sorted by. Where nearly every
    // block is constant the range is zero, and the value's own size stands in for it.
    let typical_range = [highs[2] - lows[0], highs[1].abs(), f64::MIN_POSITIVE].into_iter().find(|&range| range > 0.0);
    let score = |low: f64, high: f64| Some((high - highs[1]).max(lows[1] - low) / typical_range?);
    let ranges = blocks.iter().map(|&block| (block, bounds(block)));
    let scored = ranges.filter_map(|(block, range)| Some((block, score(range.low, range.high)?)));
    scored.filter(|&(_, score)| score > MIN_SCORE).collect()
}

fn quartiles(mut values: Vec<f64>) -> Option<[f64; 3]> {
    values.sort_unstable_by(f64::total_cmp);
    (!values.is_empty()).then(|| [1, 2, 3].map(|quarters| values[values.len() * quarters / 4]))
}
