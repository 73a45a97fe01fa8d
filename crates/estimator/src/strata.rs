//! Strata: the stretches of the table that a group is confined to, known from the index alone.
//!
//! In a log sorted by time, the bounds of a block say which day its rows belong to. A group of that day is then scaled
//! by the day's weight over the weight read *of that day*, which removes the largest error: whether the sample
//! happened to hold four of its blocks or five.
//!
//! Invariant: a block's shares are fixed before anything is read. So a wrong guess at them makes an estimate noisier,
//! which the observations then show, but does not bias it.

use std::ops::Range;

use arrow::array::ArrayRef;
use firstlight_model::BlockId;

use super::clue::ExpressionBounds;
use super::survey::{Names, is_telling};
use firstlight_compute::Result;

/// The most blocks that are probed one by one. A larger scan has strata only if most of its runs lie in one each.
const MAX_PROBED_BLOCKS: usize = 1 << 18;
/// A scan in order of time is first probed in about this many runs of neighbouring blocks.
const RUNS: usize = 1 << 13;
/// A block, or a run, is taken to lie in one stratum if it does at these fractions of the way between its bounds.
const ENDS_AND_MIDDLE: [f64; 3] = [0.0, 0.5, 1.0];
/// Any other block is shared out by this many probes.
const PROBES: usize = 64;
/// The variance of the fraction `f` of a block that lies in a stratum, over `f * (1 - f)`. It is the least if rows
/// come at a steady rate, and the most if they could nearly all be on either side.
const DISTRUST: Range<f64> = 0.0025..0.5;

/// The part of one block that is expected to lie in one stratum, and to pass the filter.
#[derive(Clone, Copy, Debug)]
pub(super) struct Share {
    pub(super) stratum: usize,
    pub(super) weight: f64,
    /// The variance of the error in `weight`.
    pub(super) doubt: f64,
}

impl Share {
    /// All of a block, in the scan as a whole.
    pub(super) fn whole(weight: u64) -> Share {
        Share { stratum: 0, weight: weight as f64, doubt: 0.0 }
    }
}

/// Some shares, added up.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Extent {
    pub(super) blocks: u32,
    pub(super) weight: f64,
    /// The sum of the squares of the weights.
    pub(super) squares: f64,
    pub(super) doubt: f64,
}

impl Extent {
    pub(super) fn add(&mut self, share: &Share) {
        self.blocks += 1;
        self.weight += share.weight;
        self.squares += share.weight * share.weight;
        self.doubt += share.doubt;
    }
}

/// The needed blocks, shared out by the values of some keys.
pub(super) struct Strata {
    names: Names,
    /// Each stretch of needed blocks that lie alike, by its first block, in order.
    stretches: Vec<(BlockId, Place)>,
    /// Those of the blocks that straddle strata.
    shares: Vec<Share>,
    extents: Vec<Extent>,
    /// Whether all the clues are of time. A group is then sure to have no rows outside its stratum.
    pub(super) is_by_time: bool,
}

/// Where a block's rows lie.
#[derive(Clone, PartialEq)]
enum Place {
    /// All in this stratum, or all filtered out.
    Whole(Option<usize>),
    /// In this range of [`Strata::shares`].
    Split(Range<usize>),
}

impl Strata {
    /// `None` if no clue tells the blocks apart.
    pub(super) fn new(
        clues: &[ExpressionBounds],
        needed: &[BlockId],
        weight: &dyn Fn(BlockId) -> u64,
    ) -> Result<Option<Strata>> {
        if needed.is_empty() {
            return Ok(None);
        }
        let clues: Vec<&ExpressionBounds> =
            clues.iter().filter(|clue| is_telling(clue, needed).unwrap_or(false)).collect();
        let is_by_time = clues.iter().all(|clue| clue.is_time());
        if clues.is_empty() || (!is_by_time && needed.len() > MAX_PROBED_BLOCKS) {
            return Ok(None);
        }
        let (mut names, mut stretches) = (Names::new(&clues)?, Vec::new());
        let mut unplaced = needed.to_vec();
        if is_by_time && needed.len() > RUNS {
            unplaced = place_whole(&mut names, &clues, &unplaced, needed.len().div_ceil(RUNS), &mut stretches)?;
        }
        if unplaced.len() > MAX_PROBED_BLOCKS {
            return Ok(None);
        }
        let split = place_whole(&mut names, &clues, &unplaced, 1, &mut stretches)?;

        let fractions: Vec<f64> = (0..PROBES).map(|probe| probe as f64 / (PROBES - 1) as f64).collect();
        let (mut probes, mut shares) = (names.probe(&clues, &split, 1, &fractions)?, Vec::new());
        let durations = is_by_time.then(|| clues[0].durations()).transpose()?;
        for (&block, probes) in split.iter().zip(probes.chunks_mut(PROBES)) {
            let distrust = durations.as_ref().map_or(DISTRUST.end, |duration| {
                unsteadiness(block, needed, |block| duration(block) / weight(block) as f64)
            });
            let first = shares.len();
            share_out(weight(block) as f64, probes, distrust, &mut shares);
            stretches.push((block, Place::Split(first..shares.len())));
        }
        stretches.sort_by_key(|(first, _)| *first);
        stretches.dedup_by(|later, earlier| later.1 == earlier.1);

        let mut extents = vec![Extent::default(); names.count()];
        let mut strata = Strata { names, stretches, shares, extents: Vec::new(), is_by_time };
        let mut stretch = 0;
        for &block in needed {
            stretch += usize::from(strata.stretches.get(stretch + 1).is_some_and(|(first, _)| *first == block));
            strata.shares_in(stretch, weight(block)).for_each(|share| extents[share.stratum].add(&share));
        }
        strata.extents = extents;
        Ok(Some(strata))
    }

    /// Each stratum's part of the whole scan.
    pub(super) fn extents(&self) -> &[Extent] {
        &self.extents
    }

    /// The shares of a needed block that has this `weight`.
    pub(super) fn shares_of(&self, block: BlockId, weight: u64) -> impl Iterator<Item = Share> + '_ {
        self.shares_in(self.stretches.partition_point(|(first, _)| *first <= block) - 1, weight)
    }

    fn shares_in(&self, stretch: usize, weight: u64) -> impl Iterator<Item = Share> + '_ {
        let (whole, split) = match &self.stretches[stretch].1 {
            Place::Whole(stratum) => (stratum.map(|stratum| Share { stratum, ..Share::whole(weight) }), &[][..]),
            Place::Split(range) => (None, &self.shares[range.clone()]),
        };
        whole.into_iter().chain(split.iter().copied())
    }

    /// The stratum of each of `rows` groups, given all their keys.
    pub(super) fn of_groups(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Option<usize>>> {
        self.names.of_groups(keys, rows)
    }
}

/// Adds to `stretches` each run of `length` blocks that lies in one stratum, and returns the blocks of the others.
fn place_whole(
    names: &mut Names,
    clues: &[&ExpressionBounds],
    blocks: &[BlockId],
    length: usize,
    stretches: &mut Vec<(BlockId, Place)>,
) -> Result<Vec<BlockId>> {
    let (probes, mut unplaced) = (names.probe(clues, blocks, length, &ENDS_AND_MIDDLE)?, Vec::new());
    for (run, probes) in blocks.chunks(length).zip(probes.chunks(ENDS_AND_MIDDLE.len())) {
        // A narrow span of time may fall between the probes of a run, but then few of its blocks would be needed.
        if probes.iter().all(|probe| *probe == probes[0]) {
            stretches.push((run[0], Place::Whole(probes[0])));
        } else {
            unplaced.extend(run);
        }
    }
    Ok(unplaced)
}

/// How far to distrust that a block's rows came at a steady `pace`: by as much as that differs from its neighbours'.
fn unsteadiness(block: BlockId, needed: &[BlockId], pace: impl Fn(BlockId) -> f64) -> f64 {
    let place = needed.partition_point(|&other| other < block);
    let around = &needed[place.saturating_sub(2)..needed.len().min(place + 3)];
    let changes = around.iter().map(|&other| (pace(other) / pace(block)).ln().powi(2));
    changes.fold(DISTRUST.start, f64::max).min(DISTRUST.end)
}

/// Shares out a block that straddles strata, in proportion to its probes.
fn share_out(weight: f64, probes: &mut [Option<usize>], distrust: f64, shares: &mut Vec<Share>) {
    probes.sort_unstable();
    let parts = || probes.chunk_by(|a, b| a == b);
    // A block that crosses several boundaries is long enough for the pace to change within it.
    let distrust = if parts().count() > 2 { DISTRUST.end } else { distrust };
    for part in parts() {
        let fraction = part.len() as f64 / PROBES as f64;
        let doubt = (distrust * fraction * (1.0 - fraction) + (0.5 / PROBES as f64).powi(2)) * weight * weight;
        shares.extend(part[0].map(|stratum| Share { stratum, weight: fraction * weight, doubt }));
    }
}
