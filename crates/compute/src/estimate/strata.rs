//! Strata: the stretches of the table that a group is confined to, known from the index alone.
//!
//! In a log sorted by time, the bounds of a block say which day its rows belong to. A group of that day is then scaled
//! by the day's weight over the weight read *of that day*, which removes the largest error: whether the sample
//! happened to hold four of its blocks or five.
//!
//! Invariant: a block's shares are fixed before anything is read. So a wrong guess at them makes an estimate noisier,
//! which the observations then show, but does not bias it.

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use firstlight_model::{BlockId, Scan, mix};

use super::clue::{Clue, Role};
use super::numbers::failure;
use crate::Result;

/// Strata take a pass over the index for each job and over the cut for each answer, so larger scans go without.
const MAX_BLOCKS: u32 = 1 << 18;
/// The blocks on which a clue is tried before it is applied to all.
const TRIAL_BLOCKS: usize = 256;
/// A block is taken to lie in one stratum if it does at these fractions of the way between its bounds.
const ENDS_AND_MIDDLE: [f64; 3] = [0.0, 0.5, 1.0];
/// Any other block is shared out by this many probes.
const PROBES: usize = 64;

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
    /// The needed blocks, in order, each with its range of `shares`.
    blocks: Vec<(BlockId, Range<usize>)>,
    shares: Vec<Share>,
    extents: Vec<Extent>,
}

/// Numbers the strata by the values of their keys.
struct Names {
    /// Each key's place in the aggregation, and its type. With none, there is one stratum.
    keys: Vec<(usize, DataType)>,
    converter: RowConverter,
    numbers: HashMap<Box<[u8]>, usize>,
}

impl Strata {
    /// `None` if no clue tells the blocks apart.
    pub(super) fn new(clues: &[Clue], scan: &Scan, weight: &dyn Fn(BlockId) -> u64) -> Result<Option<Strata>> {
        if clues.is_empty() || scan.is_empty() || scan.len() > MAX_BLOCKS {
            return Ok(None);
        }
        let needed: Vec<BlockId> = scan.needed().flatten().collect();
        let clues: Vec<&Clue> = clues.iter().filter(|clue| is_telling(clue, &needed).unwrap_or(false)).collect();
        if clues.is_empty() {
            return Ok(None);
        }
        let mut names = Names::new(&clues)?;
        let coarse = names.probe(&clues, &needed, &ENDS_AND_MIDDLE)?;
        let coarse = || needed.iter().copied().zip(coarse.chunks(ENDS_AND_MIDDLE.len()));
        let is_split = |probes: &[Option<usize>]| probes.iter().any(|probe| *probe != probes[0]);
        let split: Vec<BlockId> = coarse().filter(|(_, probes)| is_split(probes)).map(|(block, _)| block).collect();
        let fractions: Vec<f64> = (0..PROBES).map(|probe| probe as f64 / (PROBES - 1) as f64).collect();
        let mut fine = names.probe(&clues, &split, &fractions)?;
        let mut fine = fine.chunks_mut(PROBES);

        let is_even = clues.iter().all(|clue| clue.is_time());
        let (mut blocks, mut shares) = (Vec::with_capacity(needed.len()), Vec::with_capacity(needed.len()));
        for (block, probes) in coarse() {
            let (first, weight) = (shares.len(), weight(block) as f64);
            match is_split(probes).then(|| fine.next()).flatten() {
                Some(probes) => share_out(weight, probes, is_even, &mut shares),
                None => shares.extend(probes[0].map(|stratum| Share { stratum, weight, doubt: 0.0 })),
            }
            blocks.push((block, first..shares.len()));
        }
        let mut extents = vec![Extent::default(); names.numbers.len().max(1)];
        shares.iter().for_each(|share| extents[share.stratum].add(share));
        Ok(Some(Strata { names, blocks, shares, extents }))
    }

    /// Each stratum's part of the whole scan.
    pub(super) fn extents(&self) -> &[Extent] {
        &self.extents
    }

    pub(super) fn shares_of(&self, block: BlockId) -> &[Share] {
        let found = self.blocks.binary_search_by_key(&block, |(block, _)| *block);
        found.map_or(&[], |place| &self.shares[self.blocks[place].1.clone()])
    }

    /// The stratum of each of `rows` groups, given all their keys. A value that the index did not foresee has none.
    pub(super) fn of_groups(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Option<usize>>> {
        let Names { keys: telling, converter, numbers } = &self.names;
        if telling.is_empty() {
            return Ok(vec![Some(0); rows]);
        }
        let keys = telling.iter().map(|(place, data_type)| cast(&keys[*place], data_type).map_err(failure));
        let names = converter.convert_columns(&keys.collect::<Result<Vec<_>>>()?).map_err(failure)?;
        Ok(names.iter().map(|name| numbers.get(name.as_ref()).copied()).collect())
    }
}

impl Names {
    fn new(clues: &[&Clue]) -> Result<Names> {
        let mut keys = Vec::new();
        for clue in clues {
            if let Role::Key(place) = clue.role {
                keys.push((place, clue.probe(&[], &[])?.data_type().clone()));
            }
        }
        let fields = keys.iter().map(|(_, data_type)| SortField::new(data_type.clone())).collect();
        Ok(Names { keys, converter: RowConverter::new(fields).map_err(failure)?, numbers: HashMap::new() })
    }

    /// The stratum at each fraction of each block, or `None` where a filter fails.
    fn probe(&mut self, clues: &[&Clue], blocks: &[BlockId], fractions: &[f64]) -> Result<Vec<Option<usize>>> {
        let mut strata = vec![Some(0); blocks.len() * fractions.len()];
        let mut keys = Vec::new();
        for clue in clues {
            let values = clue.probe(blocks, fractions)?;
            match values.as_boolean_opt().filter(|_| clue.role == Role::Filter) {
                Some(passes) => {
                    let failing = strata.iter_mut().zip(passes).filter(|(_, passes)| *passes != Some(true));
                    failing.for_each(|(stratum, _)| *stratum = None);
                }
                None => keys.push(values),
            }
        }
        if keys.is_empty() {
            return Ok(strata);
        }
        let names = self.converter.convert_columns(&keys).map_err(failure)?;
        let mut last = None;
        for (stratum, name) in strata.iter_mut().zip(&names).filter(|(stratum, _)| stratum.is_some()) {
            // Neighbouring probes mostly agree, which saves nearly all the hashing.
            if last.is_none_or(|(last_name, _)| last_name != name) {
                let next = self.numbers.len();
                last = Some((name, *self.numbers.entry(name.as_ref().into()).or_insert(next)));
            }
            *stratum = last.map(|(_, number)| number);
        }
        Ok(strata)
    }
}

/// Whether the table is clustered by a clue: it varies much less within a block than between two blocks.
///
/// That also rules out expressions that bounds say nothing about. `id % 10` differs as often within blocks as between
/// them, and `depot = 'D007'` is false at all bounds alike.
fn is_telling(clue: &Clue, needed: &[BlockId]) -> Result<bool> {
    let is_unknown = |&block: &BlockId| clue.min.is_null(block as usize) || clue.max.is_null(block as usize);
    if matches!(clue.role, Role::Argument(_)) || needed.iter().any(is_unknown) {
        return Ok(false);
    }
    let draw = |salt: u64| -> Vec<BlockId> {
        (0..TRIAL_BLOCKS as u64).map(|n| needed[(mix(salt, n) % needed.len() as u64) as usize]).collect()
    };
    let (blocks, others) = (draw(0), draw(1));
    let start = clue.probe(&blocks, &[0.0])?;
    let differs = |blocks: &[BlockId], fraction: f64| -> Result<_> {
        Ok(distinct(&start, &clue.probe(blocks, &[fraction])?).map_err(failure)?.values().clone())
    };
    let within = (&differs(&blocks, 0.5)? | &differs(&blocks, 1.0)?).count_set_bits();
    let between = differs(&others, 1.0)?.count_set_bits();
    // A span of time tells only its two edge blocks from the rest, but unless it does they look like wild outliers.
    let mostly_passes = start.as_boolean_opt().is_some_and(|passes| 2 * passes.true_count() > TRIAL_BLOCKS);
    let marks_edges = clue.is_time() && 4 * within <= TRIAL_BLOCKS && (mostly_passes || clue.role != Role::Filter);
    Ok(marks_edges || between >= TRIAL_BLOCKS / 16 && 2 * within < between)
}

/// Shares out a block that straddles strata, in proportion to its probes.
fn share_out(weight: f64, probes: &mut [Option<usize>], is_even: bool, shares: &mut Vec<Share>) {
    probes.sort_unstable();
    let parts = || probes.chunk_by(|a, b| a == b);
    // Time passes about evenly across one boundary. Anywhere else, the rows could nearly all be on either side.
    let distrust = if is_even && parts().count() == 2 { 1.0 / 16.0 } else { 0.5 };
    for part in parts() {
        let fraction = part.len() as f64 / probes.len() as f64;
        let doubt = distrust * fraction * (1.0 - fraction) * weight * weight;
        shares.extend(part[0].map(|stratum| Share { stratum, weight: fraction * weight, doubt }));
    }
}
