//! Strata: the parts of the table to which groups are confined, known from the block statistics alone.
//!
//! In a log sorted by time, a block's bounds say which day its rows belong to. A group of that day is then scaled by
//! the day's weight over the weight read *of that day*. This is post-stratification, and it removes the largest error:
//! whether the sample happened to hold four of the day's blocks or five.
//!
//! Invariant: a block's shares are fixed before anything is read. So a wrong guess at them makes an estimate noisier,
//! which the observations then show, but does not bias it.

use std::ops::Range;

use arrow::array::ArrayRef;
use firstlight_compute::Result;
use firstlight_model::BlockId;

use super::block_statistics::{ExpressionBounds, ZonePieces};
use super::null_times::NullTimes;
use super::stratum_keys::{StratumKeys, escapes_its_bounds, is_clustered_by};

/// The most blocks that are probed one by one. A larger scan has strata only if most of it can be placed a range at a
/// time.
const MAX_PROBED_BLOCKS: usize = 1 << 18;
/// With fewer zones of many blocks than this, too many may be needed only in part for their bounds to place them.
const MIN_ZONES: usize = 64;
/// A scan stratified by time is first probed in about this many ranges of adjacent blocks.
const COARSE_RANGES: usize = 1 << 13;
/// A block or a range is taken to lie in one stratum if it does at these fractions of the way between its bounds.
const ENDS_AND_MIDDLE: [f64; 3] = [0.0, 0.5, 1.0];
/// A block that straddles strata is apportioned by this many evenly spaced probes.
const PROBES: usize = 64;
/// The variance of the fraction `f` of a block that lies in a stratum, over `f * (1 - f)`. It is the least if rows
/// come at a steady rate, and the most if they could nearly all be on either side.
const SPLIT_VARIANCE_FACTOR: Range<f64> = 0.0025..0.5;

/// The part of one block that is expected to lie in one stratum, and to pass the filter.
#[derive(Clone, Copy, Debug)]
pub(super) struct StratumShare {
    pub(super) stratum: usize,
    pub(super) weight: f64,
    /// The variance of the error in `weight`.
    pub(super) weight_variance: f64,
}

impl StratumShare {
    /// A whole block, as a share of the unstratified scan.
    pub(super) fn whole(weight: u64) -> StratumShare {
        StratumShare { stratum: 0, weight: weight as f64, weight_variance: 0.0 }
    }
}

/// Totals over a set of blocks, or over their shares in one stratum.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct BlockTotals {
    pub(super) blocks: u32,
    pub(super) weight: f64,
    /// The sum of the squares of the weights.
    pub(super) squares: f64,
    pub(super) weight_variance: f64,
}

impl BlockTotals {
    pub(super) fn add(&mut self, share: &StratumShare) {
        self.add_evenly(share, 1);
    }

    /// Adds a share that is spread over so many `blocks`, which are taken to be alike.
    pub(super) fn add_evenly(&mut self, share: &StratumShare, blocks: u32) {
        self.blocks += blocks;
        self.weight += share.weight;
        self.squares += share.weight * share.weight / f64::from(blocks);
        self.weight_variance += share.weight_variance / f64::from(blocks);
    }
}

/// The blocks that a query needs, apportioned to strata by the values of some of its keys.
pub(super) struct Strata {
    stratum_keys: StratumKeys,
    /// The blocks' placements, run-length encoded: the first block of each stretch with the same placement, in order.
    stretches: Vec<(BlockId, Placement)>,
    /// The shares of the blocks that straddle strata, for one unit of weight.
    shares: Vec<StratumShare>,
    /// For each of `shares`, how far through its block the first and the last probe that found it lie.
    probed: Vec<[f64; 2]>,
    null_times: NullTimes,
    block_totals: Vec<BlockTotals>,
    /// The places of the stratifying expressions among all the query's.
    pub(super) expressions: Vec<usize>,
    /// Whether those are all of time. A group then has no rows outside its stratum's blocks and the
    /// [loose](super::loose_blocks) ones.
    pub(super) is_by_time: bool,
}

/// Where a block's rows lie.
#[derive(Clone, PartialEq)]
enum Placement {
    /// All in this stratum, or all filtered out.
    Whole(Option<usize>),
    /// In this range of [`Strata::shares`].
    Split(Range<usize>),
}

impl Strata {
    /// Builds the strata, or returns `None` if the table is clustered by none of the expressions or is too large to
    /// probe.
    pub(super) fn new(expressions: &[ExpressionBounds], pieces: &ZonePieces) -> Result<Option<Strata>> {
        let (needed, weight) = (&pieces.first_blocks[..], |block| pieces.size_of(block).1);
        let is_coarse = expressions.iter().any(|expression| !expression.zones.is_per_block());
        if needed.is_empty() || is_coarse && needed.len() < MIN_ZONES {
            return Ok(None);
        }
        let escapes = |expression: &ExpressionBounds, length| {
            expression.is_time() && escapes_its_bounds(expression, needed, length).unwrap_or(true)
        };
        let stratifies = |it: &ExpressionBounds| is_clustered_by(it, needed).unwrap_or(false) && !escapes(it, 1);
        let places = Vec::from_iter((0..expressions.len()).filter(|&place| stratifies(&expressions[place])));
        let expressions = Vec::from_iter(places.iter().map(|&place| &expressions[place]));
        let is_by_time = expressions.iter().all(|expression| expression.is_time());
        if expressions.is_empty() || (!is_by_time && needed.len() > MAX_PROBED_BLOCKS) {
            return Ok(None);
        }
        let mut stratum_keys = StratumKeys::new(&expressions)?;
        let mut stretches = Vec::new();
        // Place whole ranges of blocks first, and then single blocks. Those left over straddle a boundary.
        let mut unplaced = needed.to_vec();
        let length = needed.len().div_ceil(COARSE_RANGES);
        if is_by_time && length > 1 && !expressions.iter().any(|expression| escapes(expression, length)) {
            unplaced = place_whole(&mut stratum_keys, &expressions, &unplaced, length, &mut stretches)?;
        }
        if unplaced.len() > MAX_PROBED_BLOCKS {
            return Ok(None);
        }
        let split = place_whole(&mut stratum_keys, &expressions, &unplaced, 1, &mut stretches)?;

        let fractions: Vec<f64> = (0..PROBES).map(|probe| probe as f64 / (PROBES - 1) as f64).collect();
        let probes = stratum_keys.probe(&expressions, &split, 1, &fractions)?;
        if stratum_keys.has_null_time {
            return Ok(None);
        }
        let null_times = NullTimes::new(&expressions, needed, &mut stratum_keys)?;
        let (mut shares, mut probed) = (Vec::new(), Vec::new());
        let times = is_by_time.then(|| expressions[0].times()).transpose()?;
        let durations = times.map(|time| move |block| time(block, 1.0).saturating_sub(time(block, 0.0)) as f64);
        for (&block, probes) in split.iter().zip(probes.chunks(PROBES)) {
            let is_one_block = pieces.size_of(block).0 == 1;
            let variance_factor =
                durations.as_ref().filter(|_| is_one_block).map_or(SPLIT_VARIANCE_FACTOR.end, |duration| {
                    split_variance_factor(block, needed, |block| duration(block) / weight(block) as f64)
                });
            let first = shares.len();
            apportion(probes, variance_factor, &mut shares, &mut probed);
            stretches.push((block, Placement::Split(first..shares.len())));
        }
        stretches.sort_by_key(|(first, _)| *first);
        stretches.dedup_by(|later, earlier| later.1 == earlier.1);

        // Total each stratum in one pass. Blocks and stretches are both sorted, so no search is needed.
        let mut block_totals = vec![BlockTotals::default(); stratum_keys.count()];
        let mut strata = Strata {
            stratum_keys,
            stretches,
            shares,
            probed,
            null_times,
            block_totals: Vec::new(),
            expressions: places,
            is_by_time,
        };
        let mut stretch = 0;
        for (&block, &(blocks, weight)) in needed.iter().zip(&pieces.sizes) {
            stretch += usize::from(strata.stretches.get(stretch + 1).is_some_and(|(first, _)| *first == block));
            strata
                .shares_in(stretch, block, weight)
                .for_each(|share| block_totals[share.stratum].add_evenly(&share, blocks));
        }
        strata.block_totals = block_totals;
        Ok(Some(strata))
    }

    /// Whether each stratum is a span of time that holds just one group, given how many `keys` the aggregation has.
    pub(super) fn are_groups(&self, keys: usize) -> bool {
        self.is_by_time && self.stratum_keys.key_count() == keys && !matches!(self.null_times, NullTimes::Uncounted)
    }

    /// Each stratum's totals over the whole scan.
    pub(super) fn block_totals(&self) -> &[BlockTotals] {
        &self.block_totals
    }

    /// The shares of a needed block that has this `weight`.
    pub(super) fn shares_of(&self, block: BlockId, weight: u64) -> impl Iterator<Item = StratumShare> + '_ {
        self.shares_in(self.stretch_of(block), block, weight)
    }

    /// The strata that probes found in a needed block, in order, each with how far through it the first and last lie.
    pub(super) fn probed_in(&self, block: BlockId) -> impl Iterator<Item = (usize, [f64; 2])> + '_ {
        let (whole, split) = self.placement(self.stretch_of(block));
        let of_split = split.map(|share| (self.shares[share].stratum, self.probed[share]));
        whole.map(|stratum| (stratum, [0.0, 1.0])).into_iter().chain(of_split)
    }

    fn stretch_of(&self, block: BlockId) -> usize {
        self.stretches.partition_point(|(first, _)| *first <= block) - 1
    }

    fn placement(&self, stretch: usize) -> (Option<usize>, Range<usize>) {
        match &self.stretches[stretch].1 {
            Placement::Whole(stratum) => (*stratum, 0..0),
            Placement::Split(range) => (None, range.clone()),
        }
    }

    fn shares_in(&self, stretch: usize, block: BlockId, weight: u64) -> impl Iterator<Item = StratumShare> + '_ {
        let ((whole, split), (null_share, null_stratum)) = (self.placement(stretch), self.null_times.of(block));
        let scale = weight as f64 * (1.0 - null_share);
        let scaled = move |it: &StratumShare| StratumShare {
            weight: it.weight * scale,
            weight_variance: it.weight_variance * scale * scale,
            ..*it
        };
        let known = [(whole, scale), (null_stratum, weight as f64 * null_share)].into_iter();
        let known = known
            .filter_map(|(stratum, weight)| Some(StratumShare { stratum: stratum?, weight, weight_variance: 0.0 }));
        known.chain(self.shares[split].iter().map(scaled))
    }

    /// The stratum of each of `rows` groups, given all their keys.
    pub(super) fn of_groups(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Option<usize>>> {
        self.stratum_keys.of_groups(keys, rows)
    }
}

/// Adds to `stretches` each range of `length` blocks that lies in one stratum, and returns the blocks of the others.
fn place_whole(
    stratum_keys: &mut StratumKeys,
    expressions: &[&ExpressionBounds],
    blocks: &[BlockId],
    length: usize,
    stretches: &mut Vec<(BlockId, Placement)>,
) -> Result<Vec<BlockId>> {
    let probes = stratum_keys.probe(expressions, blocks, length, &ENDS_AND_MIDDLE)?;
    let mut unplaced = Vec::new();
    for (range, probes) in blocks.chunks(length).zip(probes.chunks(ENDS_AND_MIDDLE.len())) {
        // A narrow time filter may fall between the probes of a range, but then few of the range's blocks would be
        // needed.
        if probes.iter().all(|probe| *probe == probes[0]) {
            stretches.push((range[0], Placement::Whole(probes[0])));
        } else {
            unplaced.extend(range);
        }
    }
    Ok(unplaced)
}

/// A block's [`SPLIT_VARIANCE_FACTOR`]: the more its arrival rate differs from its neighbours', the less likely that
/// rate was steady within the block.
fn split_variance_factor(block: BlockId, needed: &[BlockId], time_per_row: impl Fn(BlockId) -> f64) -> f64 {
    let place = needed.partition_point(|&other| other < block);
    let around = &needed[place.saturating_sub(2)..needed.len().min(place + 3)];
    let changes = around.iter().map(|&other| (time_per_row(other) / time_per_row(block)).ln().powi(2));
    changes.fold(SPLIT_VARIANCE_FACTOR.start, f64::max).min(SPLIT_VARIANCE_FACTOR.end)
}

/// Apportions a block that straddles strata, in proportion to its probes in each.
fn apportion(
    probes: &[Option<usize>],
    variance_factor: f64,
    shares: &mut Vec<StratumShare>,
    probed: &mut Vec<[f64; 2]>,
) {
    let mut probes: [_; PROBES] = std::array::from_fn(|place| (probes[place], place));
    probes.sort_unstable();
    let parts = || probes.chunk_by(|a, b| a.0 == b.0);
    // A block that crosses several boundaries is long enough for the arrival rate to change within it.
    let variance_factor = if parts().count() > 2 { SPLIT_VARIANCE_FACTOR.end } else { variance_factor };
    for part in parts() {
        let fraction = part.len() as f64 / PROBES as f64;
        // The second term is the rounding error of a finite number of probes.
        let weight_variance = variance_factor * fraction * (1.0 - fraction) + (0.5 / PROBES as f64).powi(2);
        if let (Some(stratum), first) = part[0] {
            shares.push(StratumShare { stratum, weight: fraction, weight_variance });
            probed.push([first, part[part.len() - 1].1].map(|place| place as f64 / (PROBES - 1) as f64));
        }
    }
}
