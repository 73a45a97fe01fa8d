//! The allowances that a [sample of keys](super::key_sample) makes for its largest keys and its heavy hitters.

use firstlight_compute::aggregate::Formula;

use super::key_sample::{InnerGroups, KeyDesign};
use super::linearisation::{CallEstimate, Groups};

/// A group with fewer whole keys than this may be made of a few large ones, of which the sample has none.
const MIN_WHOLE_KEYS: usize = 10;

impl KeyDesign {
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
        let of_heavy = |measure: usize| groups.unscaled_totals[measure][row] * scale;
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
