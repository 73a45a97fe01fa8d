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

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use firstlight_compute::Result;
use firstlight_model::BlockId;

use super::block_statistics::{BlockStatistics, Role};
use super::floats::{failure, to_floats};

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

/// Those of the `needed` blocks that are extreme in an aggregate's argument, or in a column that it depends on. Sorted.
pub(super) fn extreme_blocks(statistics: &BlockStatistics, needed: &[BlockId]) -> Vec<BlockId> {
    let places = UInt32Array::from(needed.to_vec());
    let of_needed = |bounds: &ArrayRef| take(bounds, &places, None).map_err(failure);
    let columns =
        statistics.inputs.iter().map(|input| Ok([of_needed(&input.bounds[0])?, of_needed(&input.bounds[1])?]));
    let arguments = statistics.expressions.iter().filter(|expression| matches!(expression.role, Role::Argument(_)));
    let arguments =
        arguments.map(|expression| Ok([expression.probe(needed, &[0.0])?, expression.probe(needed, &[1.0])?]));

    // An expression may fail on bounds and still be valid for every row, so one that fails is skipped.
    let scored = columns.chain(arguments).flat_map(|bounds: Result<_>| scores(&bounds?, needed)).flatten();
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

/// The extreme ones among `blocks`, with their scores, given the value at each one's two bounds.
fn scores(bounds: &[ArrayRef; 2], blocks: &[BlockId]) -> Result<Vec<(BlockId, f64)>> {
    let (one, other) = (to_floats(&bounds[0])?, to_floats(&bounds[1])?);
    // An expression may reverse a column's order, and is NULL at a bound that the query filters out.
    let ranges = || {
        one.iter().zip(&other).zip(blocks).filter_map(|((one, other), &block)| {
            let (one, other) = (one.or(other)?, other.or(one)?);
            (one.is_finite() && other.is_finite()).then_some((block, one.min(other), one.max(other)))
        })
    };
    let (lows, highs): (Vec<f64>, Vec<f64>) =
        ranges().step_by(blocks.len().div_ceil(QUARTILE_BLOCKS).max(1)).map(|(_, low, high)| (low, high)).unzip();
    let (Some(lows), Some(highs)) = (quartiles(lows), quartiles(highs)) else { return Ok(Vec::new()) };

    // Quartiles, so that the range also covers the drift of a column that the table is sorted by. Where nearly every
    // block is constant the range is zero, and the value's own size stands in for it.
    let typical_range = [highs[2] - lows[0], highs[1].abs(), f64::MIN_POSITIVE].into_iter().find(|&range| range > 0.0);
    let score = |low: f64, high: f64| Some((high - highs[1]).max(lows[1] - low) / typical_range?);
    let scored = ranges().filter_map(|(block, low, high)| Some((block, score(low, high)?)));
    Ok(scored.filter(|&(_, score)| score > MIN_SCORE).collect())
}

fn quartiles(mut values: Vec<f64>) -> Option<[f64; 3]> {
    values.sort_unstable_by(f64::total_cmp);
    (!values.is_empty()).then(|| [1, 2, 3].map(|quarters| values[values.len() * quarters / 4]))
}
