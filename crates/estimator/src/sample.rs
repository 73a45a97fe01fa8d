//! A cut, seen as a sample of the table's blocks.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, Float64Array};
use firstlight_model::{BlockId, Cut};

use super::frame::Frame;
use super::incidents::Unseen;
use super::numbers::{from_floats, to_floats};
use super::peaks::Peaks;
use super::strata::{Extent, Share};
use super::{Estimator, Foresight};
use firstlight_compute::aggregate::Aggregation;
use firstlight_compute::{Coverage, Page, Result};

/// Strata take a pass over the cut for each answer. Past this many blocks, one scale serves every group as well.
const MAX_STRATIFIED_BLOCKS: u32 = 1 << 18;
/// Any incident that is large enough to matter has been met among this many blocks.
const INCIDENT_RANKS: u32 = 1 << 13;

/// Turns state at one cut into estimates.
pub struct BlockSample<'a> {
    foresight: &'a Foresight,
    pub(super) until_error: Option<f64>,
    /// All the blocks that are sampled, which those of the take-all stratum are not.
    pub(super) scan: Frame,
    /// The blocks of the take-all stratum that are in the cut, sorted.
    pub(super) taken: Vec<BlockId>,
    /// The weight of those that are not.
    pub(super) untaken_weight: u64,
    strata: Vec<Frame>,
    /// By call.
    incidents: BTreeMap<usize, Unseen>,
    /// The observed blocks that may hold rows of the answer.
    pub(super) telling_blocks: usize,
    /// One if the cut is a prefix of the planned order, and so is evenly spread. Toward zero, it is so ragged that it
    /// is no better than blocks drawn at random.
    pub(super) evenness: f64,
    /// The largest share of the weight that lies in one stratum of which nothing has been read.
    pub(super) largest_unread_stratum: f64,
}

/// The additive measures of some groups, by measure and then by group.
pub(super) struct Totals {
    /// Over the sampled blocks in the cut.
    pub(super) sampled: Vec<Vec<f64>>,
    /// Those, plus the take-all blocks' measures divided by the group's scale: scaling up then counts these just once.
    pub(super) weighted: Vec<Vec<f64>>,
}

impl<'a> BlockSample<'a> {
    pub(super) fn new(estimator: &Estimator, foresight: &'a Foresight, coverage: &Coverage) -> Result<BlockSample<'a>> {
        let chunks_read: u32 = coverage.cut.prefixes().iter().sum();
        let take_all = estimator.scan.take_all();
        let take_all_chunks =
            estimator.scan.in_order().filter(|it| !estimator.is_sampled(it.block)).take(take_all.len());
        let mut taken = Vec::from_iter(take_all_chunks.filter(|it| coverage.cut.contains(it.id)).map(|it| it.block));
        taken.sort_unstable();
        let weight_of = |blocks: &[BlockId]| blocks.iter().map(|&block| (estimator.weight)(block)).sum::<u64>();
        let (blocks, weight) = (chunks_read - taken.len() as u32, coverage.weight - weight_of(&taken));
        let read = Extent { blocks, weight: weight as f64, ..Extent::default() };
        let mut scan = Frame::new(foresight.whole, read);
        let foreseen = foresight.strata.as_ref().filter(|_| chunks_read <= MAX_STRATIFIED_BLOCKS);
        let extents = foreseen.into_iter().flat_map(|strata| strata.extents());
        let mut strata: Vec<Frame> = extents.map(|&whole| Frame::new(whole, Extent::default())).collect();
        let shares_of =
            |block| foreseen.into_iter().flat_map(move |strata| strata.shares_of(block, (estimator.weight)(block)));

        // Only strata need to know which blocks were read past the observed ones.
        let ranks = if strata.is_empty() { estimator.observed_ranks } else { u32::MAX };
        let in_cut = estimator.scan.in_order().take(ranks as usize).filter(|chunk| coverage.cut.contains(chunk.id));
        let mut observed: Vec<BlockId> = Vec::new();
        let (mut walked, mut in_sequence, mut next_rank) = (0, 0, 0);
        for chunk in in_cut.take(chunks_read as usize) {
            walked += 1;
            in_sequence += u32::from(chunk.rank == next_rank);
            next_rank = chunk.rank + 1;
            if !estimator.is_sampled(chunk.block) {
                continue;
            }
            shares_of(chunk.block).for_each(|share| strata[share.stratum].read.add(&share));
            observed.extend((chunk.rank < estimator.observed_ranks).then_some(chunk.block));
        }
        observed.sort_unstable();
        // A block that a time filter is known to reject tells nothing of how the others differ.
        let is_telling = |&&block: &&BlockId| strata.is_empty() || shares_of(block).next().is_some();
        let telling_blocks = observed.iter().filter(is_telling).count();
        for block in observed {
            scan.observe(block, &Share::whole((estimator.weight)(block)));
            shares_of(block).for_each(|share| strata[share.stratum].observe(block, &share));
        }
        if foreseen.is_some_and(|strata| strata.is_by_time) {
            strata.iter_mut().for_each(|frame| frame.is_complete = frame.read.blocks == frame.whole.blocks);
        }

        let mut evenness = f64::from(in_sequence) / f64::from(walked.max(1));
        if walked < chunks_read {
            evenness = evenness.min(levelness(&coverage.cut));
        }
        let total: f64 = strata.iter().map(|frame| frame.whole.weight).sum();
        let unread = strata.iter().filter(|frame| frame.read.blocks == 0);
        let largest_unread_stratum = unread.map(|frame| frame.whole.weight / total).fold(0.0, f64::max);
        Ok(BlockSample {
            foresight,
            incidents: unseen_incidents(estimator, foresight, &coverage.cut)?,
            until_error: estimator.until_error,
            scan,
            untaken_weight: weight_of(take_all) - weight_of(&taken),
            taken,
            strata,
            telling_blocks,
            evenness,
            largest_unread_stratum,
        })
    }

    /// Like [`Aggregation::evaluate`], with sums and counts scaled up, and with the take-all stratum given no more than
    /// its own weight in means and variances. Every other call has its value so far.
    pub fn evaluate(&self, aggregation: &Aggregation, page: &Page) -> Result<(Vec<ArrayRef>, Vec<ArrayRef>)> {
        let (keys, mut values) = aggregation.evaluate(page)?;
        let frames = self.frames(&keys, page.rows())?;
        let weighted = (!self.taken.is_empty()).then(|| self.totals(aggregation, page, &frames).weighted);
        // For the moment that take-all blocks are still unread, they are supposed to be like the rest.
        let for_untaken = 1.0 + self.untaken_weight as f64 / self.scan.whole.weight;
        for (value, formula) in values.iter_mut().zip(aggregation.formulas()) {
            let Some(formula) = formula.filter(|formula| formula.is_total() || weighted.is_some()) else { continue };
            let so_far = to_floats(value)?;
            let estimates = frames.iter().enumerate().map(|(row, frame)| {
                let unscaled =
                    weighted.as_ref().map_or(so_far.value(row), |totals| formula.value(|it| totals[it][row]));
                if formula.is_total() { unscaled * frame.scale() * for_untaken } else { unscaled }
            });
            *value = from_floats(&Float64Array::new(estimates.collect(), so_far.nulls().cloned()), value.data_type())?;
        }
        Ok((keys, values))
    }

    /// Every group's measures, given the group's frame.
    pub(super) fn totals(&self, aggregation: &Aggregation, page: &Page, frames: &[&Frame]) -> Totals {
        let mut sampled = aggregation.totals(page);
        let mut weighted = sampled.clone();
        if let Some(observations) = aggregation.observations(page).filter(|_| !self.taken.is_empty()) {
            for (row, frame) in frames.iter().enumerate() {
                for taken in observations.of(row).filter(|it| self.taken.binary_search(&it.block).is_ok()) {
                    for (measure, amount) in taken.measures.iter().enumerate() {
                        sampled[measure][row] -= amount;
                        weighted[measure][row] -= amount * (1.0 - 1.0 / frame.scale());
                    }
                }
            }
        }
        Totals { sampled, weighted }
    }

    /// The narrowest frame of each group.
    pub(super) fn frames(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<&Frame>> {
        let Some(strata) = self.foresight.strata.as_ref().filter(|_| !self.strata.is_empty()) else {
            return Ok(vec![&self.scan; rows]);
        };
        let frame = |stratum: Option<usize>| {
            stratum.map(|stratum| &self.strata[stratum]).filter(|frame| frame.read.weight > 0.0).unwrap_or(&self.scan)
        };
        Ok(strata.of_groups(keys, rows)?.into_iter().map(frame).collect())
    }

    pub(super) fn peaks(&self, call: usize) -> Option<&'a Peaks> {
        self.foresight.peaks.get(&call).filter(|peaks| !peaks.is_empty())
    }

    pub(super) fn incidents(&self, call: usize) -> Unseen {
        self.incidents.get(&call).copied().unwrap_or_default()
    }
}

/// By call, the incidents in its inputs of which the cut holds no block.
fn unseen_incidents(estimator: &Estimator, foresight: &Foresight, cut: &Cut) -> Result<BTreeMap<usize, Unseen>> {
    let mut by_call = BTreeMap::<usize, Unseen>::new();
    if foresight.incidents.is_empty() {
        return Ok(by_call);
    }
    let in_cut = estimator.scan.in_order().take(INCIDENT_RANKS as usize).filter(|chunk| cut.contains(chunk.id));
    let read = in_cut.take(cut.prefixes().iter().sum::<u32>() as usize).map(|it| it.block);
    // A take-all block stands for no other, so having read one does not make its kind familiar.
    let read = Vec::from_iter(read.filter(|&block| estimator.is_sampled(block)));
    for (&place, incidents) in &foresight.incidents {
        let input = &estimator.clues.inputs[place];
        let unseen = incidents.unseen(input, &read, &estimator.weight)?;
        for &call in &input.calls {
            by_call.entry(call).and_modify(|other| *other = other.max(unseen)).or_insert(unseen);
        }
    }
    Ok(by_call)
}

/// For a chunk of the cut, the mean share of maps that have got as far. It is one if the maps are all level.
fn levelness(cut: &Cut) -> f64 {
    let mut prefixes = cut.prefixes().to_vec();
    prefixes.sort_unstable_by(|a, b| b.cmp(a));
    let pairs: f64 =
        prefixes.iter().zip(0..).map(|(&prefix, ahead)| f64::from(prefix) * f64::from(2 * ahead + 1)).sum();
    pairs / (prefixes.len() as f64 * prefixes.iter().copied().map(f64::from).sum::<f64>())
}
