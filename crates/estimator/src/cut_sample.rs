//! A cut, seen as a sample of the table's rows or as a cluster sample of its blocks, and the point estimates that follow.
//!
//! Invariant: each block in the cut counts either in the take-all stratum, at its own weight, or in a sampling frame,
//! where it is scaled up. It never counts in both.

use arrow::array::{Array, ArrayRef, Float64Array};
use firstlight_compute::aggregate::{
    Aggregation, Formula, GroupCensus, Observation, READ_WHOLE, RETIRED, independent_rows, is_level_totals,
    level_number,
};
use firstlight_compute::{Coverage, Page, Result};
use firstlight_model::{BlockId, Chunk, Cut, Level};

use super::block_statistics::{ArgumentRanges, RowBounds, ValueRange};
use super::cell::MIN_GROUP_SHARE;
use super::estimator::{Estimator, Population, RowDesign};
use super::floats::{from_floats, round_to_bits, to_floats};
use super::frame::SamplingFrame;
use super::key_sample::{KeyDesign, may_be_one_key};
use super::strata::{BlockTotals, Strata, StratumShare};
use super::unread_keys::UnreadKeys;

/// Stratifying takes a pass over the cut for each answer. Past this many blocks, one expansion factor is as good.
const MAX_STRATIFIED_BLOCKS: u32 = 1 << 18;

/// A level's totals are added up in the order in which pages arrive, so their last bits vary. Estimates keep this many,
/// so that one cut gives one answer.
pub(super) const ESTIMATE_BITS: u32 = 24;

/// One cut as a sample. It turns the state at that cut into estimates.
#[derive(Default)]
pub struct CutSample<'a> {
    /// If this is a sample of rows, how many of its levels are wholly in the cut. It then has no strata.
    pub(super) whole_levels: Option<Level>,
    /// Whether all its levels are whole, and the table's own blocks [retire](super::row_sample) their sampled rows.
    pub is_narrowing: bool,
    /// Present if the estimate is narrowing, and the index may show that a group has been read to its end.
    pub(super) unread_keys: Option<UnreadKeys<'a>>,
    /// Present if those levels hold whole keys.
    pub(super) keys: Option<&'a KeyDesign>,
    /// The range of each call's argument in the rows that are scaled up.
    ranges: Option<&'a ArgumentRanges>,
    pub(super) row_bounds: RowBounds,
    stratification: Option<&'a Strata>,
    pub(super) until_error: Option<f64>,
    /// The unstratified frame: all the blocks of the scan outside the take-all stratum.
    pub(super) scan: SamplingFrame,
    /// The observations that count only for themselves, sorted: the take-all blocks in the cut, and any rows that were
    /// read whole.
    pub(super) read_take_all: Vec<BlockId>,
    /// The weight of the take-all blocks that are not in the cut yet.
    pub(super) unread_take_all_weight: u64,
    strata: Vec<SamplingFrame>,
    /// How many observed blocks may hold rows of the answer.
    pub(super) informative_blocks: usize,
    /// One if the cut is a prefix of the planned order, and so a systematic sample. It nears zero as the maps' progress
    /// grows so uneven that the cut is no better than a simple random sample.
    pub(super) evenness: f64,
    /// The largest share of the weight that lies in one stratum of which nothing has been read.
    pub(super) largest_unread_stratum: f64,
    /// The weight of all the [loose blocks](super::loose_blocks) that are not in the cut.
    unread_loose_weight: u64,
    /// Whether the index shows a key that no block in the cut can hold.
    pub(super) lacks_outlying_key: bool,
    /// Whether the cut holds all of a [census](super::census).
    has_census: bool,
}

/// The additive measures of some groups, by measure and then by group.
pub(super) struct MeasureTotals {
    /// The totals over the sampled blocks, or the whole levels, in the cut.
    pub(super) sampled: Vec<Vec<f64>>,
    /// The totals over the take-all blocks and the rows that were read whole. They are divided by the group's expansion
    /// factor, so that scaling up counts them exactly once.
    pub(super) unscaled: Vec<Vec<f64>>,
    /// The estimated totals over the whole scan, divided by that factor.
    pub(super) weighted: Vec<Vec<f64>>,
    /// By group, whether all its sampled rows have been retired, so that its estimates are its values so far.
    pub(super) is_all_retired: Vec<bool>,
}

impl Estimator {
    /// The sample that an incomplete cut amounts to: one of rows if the scan starts with that, and otherwise of blocks.
    pub fn at(&self, coverage: &Coverage) -> Result<CutSample<'_>> {
        Ok(match &self.rows {
            Some(rows) => CutSample::of_rows(self, rows, coverage),
            None => CutSample::of_blocks(self, self.population()?, coverage),
        })
    }
}

impl<'a> CutSample<'a> {
    fn of_rows(estimator: &'a Estimator, rows: &'a RowDesign, coverage: &Coverage) -> Self {
        let whole_levels = rows.whole_levels(&coverage.cut);
        // Extreme rows and uncovered files are not scaled up, so they are no part of the sampling frame.
        let weight_of = |chunk: &Chunk| (estimator.weight)(chunk.block);
        let whole = (rows.weight - rows.unscaled_chunks.iter().map(weight_of).sum::<u64>()) as f64;
        let unscaled_read: u64 =
            rows.unscaled_chunks.iter().filter(|it| coverage.cut.contains(it.id)).map(weight_of).sum();
        // Until a level is whole, the cut is no random sample. It is scaled by its weight, and gets no intervals.
        let read = match whole_levels.checked_sub(1) {
            Some(highest) => rows.shares[usize::from(highest)] * whole,
            None if estimator.keys.as_ref().is_none_or(KeyDesign::may_scale_partial_keys) => {
                (coverage.weight - unscaled_read) as f64
            }
            None => whole,
        };
        let frame = |weight| BlockTotals { blocks: 1, weight, ..BlockTotals::default() };
        let is_narrowing = rows.narrows_after(whole_levels);
        let unread_keys = || UnreadKeys::new(&estimator.scan, &coverage.cut, &estimator.statistics.expressions);
        CutSample {
            whole_levels: Some(whole_levels),
            is_narrowing,
            unread_keys: is_narrowing.then(unread_keys).flatten(),
            keys: estimator.keys.as_ref(),
            ranges: Some(estimator.row_ranges(rows)),
            row_bounds: estimator.statistics.rows,
            until_error: estimator.until_error,
            scan: SamplingFrame::new(frame(whole), frame(read)),
            read_take_all: Vec::from_iter(estimator.has_whole_rows.then_some(READ_WHOLE)),
            ..CutSample::default()
        }
    }

    fn of_blocks(estimator: &Estimator, population: &'a Population, coverage: &Coverage) -> CutSample<'a> {
        let chunks_read: u32 = coverage.cut.prefixes().iter().sum();
        let take_all = estimator.scan.take_all();
        let take_all_chunks =
            estimator.scan.in_order().filter(|it| !estimator.is_sampled(it.block)).take(take_all.len());
        let mut read_take_all =
            Vec::from_iter(take_all_chunks.filter(|it| coverage.cut.contains(it.id)).map(|it| it.block));
        read_take_all.sort_unstable();
        let weight_of = |blocks: &[BlockId]| blocks.iter().map(|&block| (estimator.weight)(block)).sum::<u64>();
        // The take-all stratum is not scaled up, so it is no part of any sampling frame.
        let blocks = chunks_read - read_take_all.len() as u32;
        let weight = coverage.weight - weight_of(&read_take_all);
        let read = BlockTotals { blocks, weight: weight as f64, ..BlockTotals::default() };
        let mut scan = SamplingFrame::new(population.whole, read);
        let known_strata = population.strata.as_ref().filter(|_| chunks_read <= MAX_STRATIFIED_BLOCKS);
        let block_totals = known_strata.into_iter().flat_map(|strata| strata.block_totals());
        let mut strata: Vec<SamplingFrame> =
            block_totals.map(|&whole| SamplingFrame::new(whole, BlockTotals::default())).collect();
        let shares_of =
            |block| known_strata.into_iter().flat_map(move |strata| strata.shares_of(block, (estimator.weight)(block)));

        // Only strata need to know which blocks were read past the observed ones.
        let ranks = if strata.is_empty() { estimator.observed_ranks } else { u32::MAX };
        let in_cut = estimator.scan.in_order().take(ranks as usize).filter(|chunk| coverage.cut.contains(chunk.id));
        let (mut observed, mut read_loose) = (Vec::<BlockId>::new(), Vec::new());
        // `in_sequence` counts the chunks that directly follow another of the cut in the planned order.
        let mut walked = 0;
        let mut in_sequence = 0;
        let mut next_rank = 0;
        for chunk in in_cut.take(chunks_read as usize) {
            walked += 1;
            in_sequence += u32::from(chunk.rank == next_rank);
            next_rank = chunk.rank + 1;
            if !estimator.is_sampled(chunk.block) {
                continue;
            }
            shares_of(chunk.block).for_each(|share| strata[share.stratum].read.add(&share));
            read_loose.extend(population.loose_blocks.contains(chunk.block).then_some(chunk.block));
            observed.extend((chunk.rank < estimator.observed_ranks).then_some(chunk.block));
        }
        observed.sort_unstable();
        // A block that a time filter is known to reject says nothing about the variance of the others.
        let is_informative = |&&block: &&BlockId| strata.is_empty() || shares_of(block).next().is_some();
        let informative_blocks = observed.iter().filter(is_informative).count();
        for block in observed {
            scan.observe(block, &StratumShare::whole((estimator.weight)(block)));
            shares_of(block).for_each(|share| strata[share.stratum].observe(block, &share));
        }
        // Only strata of time have these weights, and only they can be complete.
        let (unread_loose_weight, within_reach) = population.loose_blocks.unread_weights(read_loose);
        for (frame, weight) in strata.iter_mut().zip(within_reach) {
            frame.unread_loose_weight = weight;
            frame.is_complete = frame.read.blocks == frame.whole.blocks && weight == 0;
        }

        let mut evenness = f64::from(in_sequence) / f64::from(walked.max(1));
        // The walk stopped short of the cut's end, so judge the rest by the lengths of the maps' prefixes.
        if walked < chunks_read {
            evenness = evenness.min(prefix_evenness(&coverage.cut));
        }
        let total: f64 = strata.iter().map(|frame| frame.whole.weight).sum();
        let unread = strata.iter().filter(|frame| frame.read.blocks == 0);
        let largest_unread_stratum = unread.map(|frame| frame.whole.weight / total).fold(0.0, f64::max);
        CutSample {
            whole_levels: None,
            is_narrowing: false,
            unread_keys: None,
            keys: None,
            ranges: Some(&population.ranges),
            row_bounds: estimator.statistics.rows,
            stratification: population.strata.as_ref(),
            until_error: estimator.until_error,
            scan,
            unread_take_all_weight: weight_of(take_all) - weight_of(&read_take_all),
            read_take_all: read_take_all.into_iter().chain(estimator.has_whole_rows.then_some(READ_WHOLE)).collect(),
            strata,
            informative_blocks,
            evenness,
            largest_unread_stratum,
            unread_loose_weight,
            lacks_outlying_key: population.outlying_keys.is_any_unread(&coverage.cut),
            has_census: estimator.census.as_ref().is_some_and(|it| it.is_complete(&estimator.scan, &coverage.cut)),
        }
    }

    /// Like [`Aggregation::evaluate`], with sums and counts scaled up, and with the take-all stratum given no more than
    /// its own weight in means and variances. Percentiles are those of a sample of rows, if this is one. Every other
    /// call has its value so far.
    pub fn evaluate(&self, aggregation: &Aggregation, page: &Page) -> Result<(Vec<ArrayRef>, Vec<ArrayRef>)> {
        let (keys, mut values) = aggregation.evaluate(page)?;
        self.estimate_percentiles(aggregation, page, &mut values)?;
        let frames = self.frames(&keys, page.rows())?;
        let totals = self.is_reweighted().then(|| self.totals(aggregation, page, &frames));
        let (weighted, is_all_retired) = totals.map(|totals| (totals.weighted, totals.is_all_retired)).unzip();
        let census = self.census(aggregation, page);
        let rows_read = if self.has_census { aggregation.totals(page).swap_remove(0) } else { Vec::new() };
        // While some take-all blocks are unread, they are assumed to be like the sampled ones.
        let for_unread_take_all = 1.0 + self.unread_take_all_weight as f64 / self.scan.whole.weight;
        for (value, formula) in values.iter_mut().zip(aggregation.formulas()) {
            let Some(formula) = formula.filter(|formula| formula.is_total() || weighted.is_some()) else { continue };
            let so_far = to_floats(value)?;
            let estimates = frames.iter().enumerate().map(|(row, frame)| {
                let scale = match census.get(row).zip(weighted.as_ref()) {
                    _ if is_all_retired.as_ref().is_some_and(|it| it[row]) => return so_far.value(row),
                    Some((group, _)) if group.rows == rows_read[row] => return so_far.value(row),
                    Some((group, _)) if formula == (Formula::Count { count: 0 }) => return group.rows,
                    _ if !formula.is_total() => 1.0,
                    Some((group, totals)) => group.rows / totals[0][row],
                    None => frame.scale() * for_unread_take_all,
                };
                // The exact state serves unless some rows are to count for more than others. An infinity or a NaN is final.
                let is_estimated = !frame.is_complete && so_far.value(row).is_finite();
                let Some(totals) = weighted.as_ref().filter(|_| is_estimated) else {
                    return so_far.value(row) * scale;
                };
                let estimate = formula.value(|measure| totals[measure][row]);
                estimate.map_or(so_far.value(row), |estimate| round_to_bits(estimate * scale, ESTIMATE_BITS))
            });
            *value = from_floats(&Float64Array::new(estimates.collect(), so_far.nulls().cloned()), value.data_type())?;
        }
        Ok((keys, values))
    }

    /// A lower bound on the count so far of any group whose estimated count is at least `estimate`, if this is a sample
    /// of rows. It allows for the estimate's rounding.
    pub fn least_count_behind(&self, estimate: f64) -> Option<f64> {
        self.has_whole_level().then(|| (0.999 * estimate - 1.0) / self.scan.scale().max(1.0))
    }

    /// Whether a group with these `observations` is sure to be estimated by its values so far. It has no sampled row, or
    /// only those of one key.
    #[inline]
    pub fn shows_value_so_far<'o>(&self, observations: impl ExactSizeIterator<Item = Observation<'o>> + Clone) -> bool {
        let Some(levels) = self.whole_levels.filter(|&levels| levels > 0 && !self.is_narrowing) else { return false };
        observations.len() == 0
            || self.keys.is_some()
                && observations.clone().all(|it| it.block != READ_WHOLE)
                && may_be_one_key(observations, levels)
    }

    /// Every group's measures, given the group's frame.
    pub(super) fn totals(&self, aggregation: &Aggregation, page: &Page, frames: &[&SamplingFrame]) -> MeasureTotals {
        let observations = aggregation.observations(page);
        let is_scaled = |row: usize| match (self.keys, observations.zip(self.whole_levels)) {
            (Some(_), Some((observations, levels))) => !may_be_one_key(observations.of(row), levels),
            _ => true,
        };
        let zeros = vec![vec![0.0; page.rows()]; aggregation.measures().len()];
        let is_all_retired = vec![false; page.rows()];
        let mut totals =
            MeasureTotals { sampled: zeros.clone(), unscaled: zeros.clone(), weighted: zeros, is_all_retired };
        let so_far = if self.has_whole_level() && !self.is_narrowing { Vec::new() } else { aggregation.totals(page) };
        // By measure, one group's totals over the whole levels, the retired rows, and the rows that were read whole.
        let mut observed = vec![[0.0; 3]; aggregation.measures().len()];
        for (row, frame) in frames.iter().enumerate() {
            // Most groups of a large state have no sampled row, and so no totals to scale.
            if so_far.is_empty() && observations.is_some_and(|it| it.of(row).next().is_none()) {
                continue;
            }
            observed.fill([0.0; 3]);
            for observation in observations.iter().filter(|_| self.is_reweighted()).flat_map(|it| it.of(row)) {
                let kind = match observation.block {
                    number if is_level_totals(number, self.whole_levels.unwrap_or(0)) => 0,
                    number if number == level_number(RETIRED) => 1,
                    number if self.read_take_all.binary_search(&number).is_ok() => 2,
                    _ => continue,
                };
                observed.iter_mut().zip(observation.measures).for_each(|(sums, amount)| sums[kind] += amount);
            }
            let (scale, is_scaled) = (frame.scale(), is_scaled(row));
            // Measure 0 counts rows.
            let has_active_rows = observed.first().is_some_and(|rows| rows[0] > rows[1]);
            totals.is_all_retired[row] = self.is_narrowing && is_scaled && !has_active_rows;
            for (measure, &[in_levels, retired, read_whole]) in observed.iter().enumerate() {
                let sampled = match self.has_whole_level() {
                    true if is_scaled => in_levels,
                    true => 0.0,
                    false => so_far[measure][row] - read_whole,
                };
                totals.sampled[measure][row] = sampled;
                totals.unscaled[measure][row] = read_whole / scale;
                totals.weighted[measure][row] = if self.is_narrowing && is_scaled {
                    // With no active row, all that is left of a sum is its rounding.
                    let active = if has_active_rows { sampled - retired } else { 0.0 };
                    active + (so_far[measure][row] - active) / scale
                } else {
                    sampled + read_whole / scale
                };
            }
        }
        totals
    }

    /// How many of the query's rows `page` has in the whole levels, if this is a sample of rows. A join's copies of one
    /// row count once, as do the rows of one key in a sample of keys.
    pub fn sampled_rows(&self, aggregation: &Aggregation, page: &Page) -> Option<u64> {
        let (levels, observations) = (self.whole_levels?, aggregation.observations(page)?);
        let of_group = |row: usize| match self.keys {
            Some(keys) => keys.independent_rows(observations.of(row), levels, self.scan.scale()),
            None => independent_rows(observations.of(row), levels),
        };
        let observed = (0..page.rows()).filter(|&row| observations.of(row).next().is_some());
        Some(observed.map(|row| (of_group(row) + 0.5) as u64).sum())
    }

    /// What the census says of each group of `page`. It is empty unless the cut holds all of a census.
    pub fn census(&self, aggregation: &Aggregation, page: &Page) -> Vec<GroupCensus> {
        if self.has_census { aggregation.census(page) } else { Vec::new() }
    }

    /// Whether some of the cut's rows count for more than others, so that estimates come from sums of doubles.
    pub(super) fn is_reweighted(&self) -> bool {
        self.has_whole_level() || self.has_census || !self.read_take_all.is_empty()
    }

    /// Whether this is a random sample of rows or of keys.
    pub fn has_whole_level(&self) -> bool {
        self.whole_levels.is_some_and(|levels| levels > 0)
    }

    /// Each group's sampling frame: its stratum if it has one of which something has been read, or else the whole scan.
    pub(super) fn frames(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<&SamplingFrame>> {
        let Some(strata) = self.stratification.filter(|_| !self.strata.is_empty()) else {
            return Ok(vec![&self.scan; rows]);
        };
        let frame = |stratum: Option<usize>| {
            stratum.map(|stratum| &self.strata[stratum]).filter(|frame| frame.read.weight > 0.0).unwrap_or(&self.scan)
        };
        Ok(strata.of_groups(keys, rows)?.into_iter().map(frame).collect())
    }

    /// The range of a call's argument in the rows that are scaled up.
    pub(super) fn range(&self, call: usize, argument: usize) -> ValueRange {
        self.ranges.and_then(|ranges| ranges.get(&(call, argument))).copied().unwrap_or(ValueRange::ANY)
    }

    pub(super) fn is_stratified_by_time(&self) -> bool {
        !self.strata.is_empty() && self.stratification.is_some_and(|strata| strata.is_by_time)
    }

    /// Whether the index shows which groups there are, for an aggregation with so many `keys`.
    pub(super) fn knows_groups(&self, keys: usize) -> bool {
        let is_placed =
            !self.strata.is_empty() && (self.unread_loose_weight as f64) < MIN_GROUP_SHARE * self.scan.whole.weight;
        keys == 0 || (is_placed && self.stratification.is_some_and(|strata| strata.are_groups(keys)))
    }
}

/// The share of maps that have got as far as a chunk of the cut, averaged over its chunks. It is one if all the maps'
/// prefixes are equally long.
fn prefix_evenness(cut: &Cut) -> f64 {
    let mut prefixes = cut.prefixes().to_vec();
    prefixes.sort_unstable_by(|a, b| b.cmp(a));
    let pairs: f64 =
        prefixes.iter().zip(0..).map(|(&prefix, ahead)| f64::from(prefix) * f64::from(2 * ahead + 1)).sum();
    pairs / (prefixes.len() as f64 * prefixes.iter().copied().map(f64::from).sum::<f64>())
}
