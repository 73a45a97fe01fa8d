//! The estimator's view of a percentile: the distribution of each group's values in some levels of the table's sample.
//!
//! Once an estimate is *narrowing*, every value that has been read counts for itself, and only the sampled values that
//! are not retired stand for others. A group whose list of sampled values is full keeps the sample's distribution.

use arrow::array::{ArrayRef, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, take};
use arrow::datatypes::DataType;
use firstlight_model::Level;

use super::Aggregation;
use super::encoding::{Encoding, cast};
use super::error::failure;
use super::evaluation::{Evaluation, Finalizer};
use super::moments::{READ_WHOLE, is_level_totals, is_retired, level_number};
use super::percentile::Percentile;
use super::state::sampled_values;
use super::state::values::Lists;
use crate::error::Result;
use crate::page::Page;

/// The sampled values of one percentile call, for each row of a page.
pub struct Distributions<'a> {
    lists: Lists,
    /// The running total of the lists' counts, from zero.
    counts_before: Vec<i64>,
    /// For each narrowing group, the entries of `lists` that are sampled, each with a change to the count of active values.
    active: Vec<Option<Vec<(usize, i64)>>>,
    encoding: &'a Encoding,
    percentile: Percentile,
    output: &'a DataType,
    /// The measure that counts the call's values.
    pub count: usize,
    /// For each group, how many times as many values the levels hold as its list has kept.
    pub thinning: Vec<i64>,
}

impl Aggregation {
    /// The values of `call` in the first so many `levels`, or `None` if it is not a percentile. Each of those stands for
    /// `scale` rows, and each that was read whole only for itself.
    pub fn distributions(
        &self,
        page: &Page,
        call: usize,
        (levels, scale): (Level, i64),
        is_narrowing: bool,
    ) -> Result<Option<Distributions<'_>>> {
        let Evaluation { finalizer, output } = &self.layout.evaluations[call];
        let &Finalizer::Percentile { state, sampled, count, ref encoding, percentile } = finalizer else {
            return Ok(None);
        };
        let column = &self.states(page)[sampled];
        // Each level that a long list has left out halves its share of the sample.
        let left_out = |last| (0..levels).filter(|&level| level_number(level) > last).count();
        let last_levels = sampled_values::last_levels(column);
        let thinning = Vec::from_iter(last_levels.iter().map(|it| 1 << it.map_or(0, left_out)));
        let mut active = Vec::from_iter(last_levels.iter().map(|it| (is_narrowing && it.is_none()).then(Vec::new)));
        let mut lists = sampled_values::weighted(column, |row, level| match (active[row].is_some(), level) {
            (true, READ_WHOLE) => 0,
            (true, _) if is_retired(level) => -1,
            (true, _) => 1,
            (false, READ_WHOLE) => i64::from(levels > 0),
            (false, _) if is_level_totals(level, levels) => scale * thinning[row],
            (false, _) => 0,
        });
        if active.iter().any(Option::is_some) {
            lists = narrowed(Lists::new(&self.states(page)[state]), &lists, scale, &mut active)?;
        }
        let mut counts_before = vec![0];
        counts_before.extend(counts(&lists).iter().scan(0, |total, count| {
            *total += count;
            Some(*total)
        }));
        Ok(Some(Distributions { lists, counts_before, active, thinning, encoding, percentile, output, count }))
    }
}

/// The lists of `all` the values that were read, with what the `sampled` ones among them stand for. This fills `active`.
fn narrowed(all: Lists, sampled: &Lists, scale: i64, active: &mut [Option<Vec<(usize, i64)>>]) -> Result<Lists> {
    let compare = make_comparator(&all.values, &sampled.values, SortOptions::default()).map_err(failure)?;
    let mut weights = counts(&all).to_vec();
    for (row, active) in active.iter_mut().enumerate() {
        let mut entries = all.offsets[row]..all.offsets[row + 1];
        if active.is_none() {
            weights[entries.clone()].fill(0);
        }
        for own in sampled.offsets[row]..sampled.offsets[row + 1] {
            let Some(entry) = entries.clone().find(|&entry| compare(entry, own).is_eq()) else { continue };
            let count = counts(sampled)[own];
            weights[entry] += if active.is_some() { (scale - 1) * count } else { count };
            active.iter_mut().for_each(|active| active.push((entry, count)));
            entries.start = entry;
        }
    }
    Ok(Lists { counts: Some(weights.into()), ..all })
}

fn counts(lists: &Lists) -> &[i64] {
    lists.counts.as_ref().map_or(&[], |counts| counts.values())
}

impl Distributions<'_> {
    /// The share of a group's values that lie below the percentile.
    pub fn share_below(&self) -> f64 {
        self.percentile.share_below()
    }

    /// Whether a group has no sampled value.
    pub fn is_empty(&self, row: usize) -> bool {
        self.counts_before[self.lists.offsets[row]] == self.counts_before[self.lists.offsets[row + 1]]
    }

    /// Each group's percentile of its sampled values. It is arbitrary for a group that has none.
    pub fn percentiles(&self) -> Result<ArrayRef> {
        cast(&self.percentile.evaluate(&self.lists, self.encoding, self.output)?, self.output)
    }

    /// For each group, the value below which its `share` of the sampled values lie, in the type of the call's result.
    /// A share outside 0 to 1 gives the least or the greatest value, and a group with no values gives NULL.
    pub fn quantiles(&self, share: impl Fn(usize) -> f64) -> Result<ArrayRef> {
        let entry = |row: usize| (!self.is_empty(row)).then(|| self.entry_at(row, share(row)) as u32);
        let entries = UInt32Array::from_iter((0..self.lists.offsets.len() - 1).map(entry));
        cast(&self.encoding.decode(&take(&self.lists.values, &entries, None).map_err(failure)?)?, self.output)
    }

    /// If a group is narrowing, how many of its sampled values are not retired, from one of its quantiles to another.
    pub fn active_between(&self, row: usize, shares: [f64; 2]) -> Option<f64> {
        let active = self.active[row].as_ref().filter(|_| !self.is_empty(row))?;
        let [first, last] = shares.map(|share| self.entry_at(row, share));
        Some(active.iter().filter(|(entry, _)| (first..=last).contains(entry)).map(|it| it.1).sum::<i64>() as f64)
    }

    /// The entry below which this `share` of a group's values lie. The group must have some.
    fn entry_at(&self, row: usize, share: f64) -> usize {
        let [start, end] = [row, row + 1].map(|it| self.counts_before[self.lists.offsets[it]]);
        let place = (start + (share.clamp(0.0, 1.0) * (end - start) as f64) as i64).min(end - 1);
        self.counts_before.partition_point(|&before| before <= place) - 1
    }
}
