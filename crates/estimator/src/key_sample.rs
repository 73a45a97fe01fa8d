//! Estimates from a sample of keys, which holds all the rows of a key or none: `table add --sample-by`.
//!
//! It is read as a [sample of rows](super::row_sample) is, with each key as one cluster, so its variances come from random
//! groups of keys. Intervals leave room for a few [unseen](super::unseen) keys as large as the largest.
//!
//! Heavy hitters and NULL are not sampled whole. Their rows were drawn singly, and are scaled like any others. Where keys
//! themselves are counted, each heavy hitter counts only for itself, and intervals leave room for the ones not seen.

use firstlight_compute::aggregate::{Formula, Observation, independent_rows, is_level_totals, is_replicate_in};
use firstlight_model::Level;

use super::linearisation::{CallEstimate, Groups};

/// A group with fewer whole keys than this may be made of a few large ones, of which the sample has none.
const MIN_WHOLE_KEYS: usize = 10;
/// The chance of missing all of this many times as many keys as the expansion factor is 5%.
const RULE_OF_THREE: f64 = 3.0;

/// What the estimator must know of a sample of keys, and of how a query uses the key.
#[derive(Clone, Debug, Default)]
pub struct KeyDesign {
    /// Whether the key is one of the first aggregate's keys, so that no group mixes the rows of two.
    pub is_grouped_by_key: bool,
    /// About how many rows the largest whole key has.
    pub largest_key_rows: f64,
    /// About how many rows the table has.
    pub table_rows: f64,
    /// How many keys are heavy hitters.
    pub heavy_hitters: usize,
    /// The calls that are distinct counts of the key.
    pub key_counts: Vec<usize>,
    /// Present if what is aggregated is not the table's rows, but the groups of an inner aggregate by the key.
    pub inner_groups: Option<InnerGroups>,
}

/// The groups of an inner aggregate. Those of whole keys are complete, and those of heavy hitters are not.
#[derive(Clone, Copy, Debug)]
pub struct InnerGroups {
    /// Whether they have aggregates, which for a heavy hitter are only estimates.
    pub have_aggregates: bool,
    /// Whether a key has at most one of them in each outer group.
    pub are_one_for_a_key: bool,
}

/// Whether the first so many `levels` may hold just one key of a group. The group may then well be that key, which is
/// complete, so it is not scaled up.
pub(super) fn may_be_one_key<'a>(observations: impl Iterator<Item = Observation<'a>>, levels: Level) -> bool {
    observations.filter(|it| is_replicate_in(it.block, levels) && it.measures[0] > 0.0).nth(1).is_none()
}

impl KeyDesign {
    /// Whether the query counts keys. Its heavy hitters are then observed as rows that were read whole.
    pub fn counts_keys(&self) -> bool {
        self.inner_groups.is_some() || !self.key_counts.is_empty()
    }

    /// Whether the query's totals may be scaled up from keys of which only some rows have been read.
    pub(super) fn may_scale_partial_keys(&self) -> bool {
        !self.is_grouped_by_key && !self.counts_keys()
    }

    /// How many independent rows a group's observations are worth, as evidence that no other group is missing.
    pub(super) fn independent_rows<'a>(
        &self,
        observations: impl Iterator<Item = Observation<'a>> + Clone,
        levels: Level,
        scale: f64,
    ) -> f64 {
        let totals = observations.clone().filter(|it| is_level_totals(it.block, levels));
        // However many rows have been drawn, the largest whole key may be missing.
        let largest = if self.inner_groups.is_some() { 0.0 } else { self.largest_key_rows };
        let most = totals.map(|it| it.measures[0]).sum::<f64>() * RULE_OF_THREE * scale / largest;
        independent_rows(observations, levels).min(most)
    }

    /// How many of the values behind a group's percentile may be from one key.
    pub(super) fn rows_in_a_large_key(&self, groups: &Groups<'_>, row: usize) -> f64 {
        if self.is_grouped_by_key {
            return 0.0;
        }
        // Large keys are taken to be spread over the groups as all rows are, if the group has many keys.
        let has_many_keys = groups.moments.as_ref().is_some_and(|it| it[row].clusters_seen >= MIN_WHOLE_KEYS);
        let share = groups.totals[0][row] * groups.frames[row].scale() / self.table_rows;
        self.largest_key_rows * if has_many_keys { share.min(1.0) } else { 1.0 }
    }

    /// How much too high, and how much too low, heavy hitters may have made an estimate that counts keys.
    pub(super) fn bias(&self, groups: &Groups<'_>, estimate: &CallEstimate<'_>, row: usize) -> (f64, f64) {
        let scale = groups.frames[row].scale();
        let of_heavy = |measure: usize| (groups.totals[measure][row] - groups.sampled_totals[measure][row]) * scale;
        let Some(InnerGroups { have_aggregates, are_one_for_a_key }) = self.inner_groups else {
            let unseen = self.heavy_hitters as f64 - of_heavy(estimate.count);
            return (0.0, if self.key_counts.contains(&estimate.call) { unseen.max(0.0) } else { 0.0 });
        };
        // NULL makes a group too. If a key can have many groups, each one seen may stand for as many as a row does.
        let (keys, seen) = (self.heavy_hitters as f64 + 1.0, of_heavy(0));
        let unseen = if are_one_for_a_key { (keys - seen).max(0.0) } else { keys + seen * (scale - 1.0) };
        let one_group = estimate.effect_of_one_row(row) / scale;
        if !have_aggregates {
            let is_count = matches!(estimate.formula, Formula::Count { .. });
            return (if is_count { 0.0 } else { unseen * one_group }, unseen * one_group);
        }
        // Any expression may lie between the two aggregates, so nothing that estimated groups add is relied on.
        let added: f64 = estimate.gradient(row).iter().map(|&(measure, slope)| slope * of_heavy(measure)).sum();
        let bias = (added / scale).abs().max(seen * one_group) + unseen * one_group;
        (bias, bias)
    }
}
