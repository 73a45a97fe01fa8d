//! How deep into its table's sample a job goes. Each level that it takes may make its estimate usable sooner, but the
//! level's rows are mapped twice: once from the sample, and once to retire them.
//!
//! Invariant: the depth decides only how soon intervals narrow, and never whether they hold.

use firstlight_estimator::{MIN_GROUP_SHARE, MIN_ROWS_FOR_ALL_GROUPS};

/// The share of the table's rows that a job takes if nothing says how many it needs.
pub(super) const USUAL_SHARE: f64 = 1.0 / 8.0;
/// A job takes at least this share, and this many of the table's rows, which cost it little and allow for a heavy tail.
const SHARE_MIN: f64 = 1.0 / 32.0;
const ROWS_MIN: f64 = 3e6;
/// With so many sampled rows a group's sum is within 5%, if its values' deviation is up to twice their mean.
const ROWS_FOR_A_GROUP: f64 = 8000.0;

/// With this many groups, the moments that each level records for each group cost several times the state itself.
const MANY_GROUPS: f64 = (1 << 18) as f64;
/// A query with that many starts with only enough levels to give it this many rows,
const ROWS_FOR_MANY_GROUPS: f64 = (8 << 20) as f64;
/// or this share of its rows if that is more. Its exact answer is then little slower than without a sample.
const SHARE_FOR_MANY_GROUPS: f64 = 1.0 / 64.0;

/// How many qualifying rows a usable estimate needs, given the sizes of the groups among some random ones.
pub(super) fn rows_for_usable(group_sizes: &[f64]) -> f64 {
    let rows: f64 = group_sizes.iter().sum();
    // A group that was seen once or twice suggests smaller ones.
    let smallest = group_sizes.iter().map(|size| (size - 2.0) / rows).reduce(f64::min).unwrap_or(0.0);
    (ROWS_FOR_A_GROUP / smallest.max(MIN_GROUP_SHARE)).max(2.0 * MIN_ROWS_FOR_ALL_GROUPS as f64)
}

/// The share of a table of so many rows that a job takes, given the share that it is forecast to have `needed`.
pub(crate) fn share_to_take(needed: Option<f64>, table_rows: u64) -> f64 {
    needed.unwrap_or(USUAL_SHARE).max(SHARE_MIN).max(ROWS_MIN / table_rows as f64)
}

/// The largest share of the table's rows that is worth reading from the sample, for a query that will aggregate about so
/// many `rows` into so many `groups`.
pub(super) fn affordable_share(groups: f64, rows: f64) -> f64 {
    if groups < MANY_GROUPS { 1.0 } else { (ROWS_FOR_MANY_GROUPS / rows).max(SHARE_FOR_MANY_GROUPS) }
}
