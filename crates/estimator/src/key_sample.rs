//! Estimates from a sample of keys, which holds all the rows of a key or none: `table add --sample-by`.
//!
//! It is read as a [sample of rows](super::row_sample) is, with each key as one cluster, so its variances come from random
//! groups of keys. Intervals leave room for a few [unseen](super::unseen) keys as large as the largest.
//!
//! Heavy hitters and NULL are not sampled whole. Their rows were drawn singly, and are scaled like any others. Where keys
//! themselves are counted, each heavy hitter counts only for itself, and intervals leave room for the ones not seen.

use firstlight_compute::aggregate::{Observation, independent_rows, is_level_totals, is_replicate_in};
use firstlight_model::Level;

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

    /// Whether the inner groups are only distinct values, so that each is complete once any of its rows has been read.
    pub fn has_distinct_inner_groups(&self) -> bool {
        self.inner_groups.is_some_and(|inner| !inner.have_aggregates)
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
}
