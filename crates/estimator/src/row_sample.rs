//! Estimates from a table's kept sample of rows.
//!
//! The sample's whole levels are a Bernoulli sample of rows, however the table is sorted. So totals are Horvitz-Thompson
//! estimates, and their variances are the textbook's. Part of a level is one stretch of the table, and is left out.
//!
//! Once every level is whole, the blocks that have been read count exactly, and their sampled rows are *retired*. The
//! other sampled rows are *active*: they are a Bernoulli sample of the unread blocks. With `f` the sample's share, and
//! `U` a sum over the active rows:
//!
//! ```text
//! total = state + (1 / f - 1) U(y)        variance = (1 - f) / f² U(y²)
//! ```
//!
//! Invariant: that holds in any order of blocks that does not depend on which of their own rows were sampled.

use firstlight_compute::aggregate::{Formula, Moments, Paired};

use super::linearisation::{CallEstimate, Gradient, Groups};
use super::reason::Reason;
use super::sampling_error::{ErrorComponent, SamplingError};

/// A group must have been seen in this many rows for a normal approximation, even one widened for skew.
pub(super) const MIN_GROUP_ROWS: f64 = 10.0;
/// Raw moments cancel where a mean dwarfs its spread. This share of their size is added to a variance for what is lost.
const ROUNDING_ERROR: f64 = 1e-13;

/// With this many qualifying rows sampled, the chance that any group with 0.1% of all rows is missing is under 5%, even
/// if there are a thousand such groups: 1000 * exp(-10).
pub const MIN_ROWS_FOR_ALL_GROUPS: u64 = 10_000;

/// The most, with 95% confidence, that a group can hold of the qualifying rows, if it is in none of those sampled.
pub fn unseen_share(sampled_rows: u64) -> f64 {
    1.0 - 0.05_f64.powf(1.0 / sampled_rows as f64)
}

/// One group's error components, if enough of it has been seen. `moments` are those of all its sampled rows.
pub(super) fn components(
    groups: &Groups<'_>,
    moments: &Moments<'_>,
    estimates: &[CallEstimate<'_>],
    row: usize,
) -> Result<Vec<ErrorComponent>, Reason> {
    if estimates.iter().any(|estimate| !estimate.value(row).is_finite()) {
        return Err(Reason::NoValue);
    }
    // The copies that a join makes of one sampled row say no more than that row does.
    let drawn = |rows: f64, measure: usize| rows / moments.cluster_size(measure);
    // However few rows are active, the room for unseen ones covers them. It does not cover a few keys of unknown size.
    let counts_all_rows = groups.sample.is_narrowing && groups.sample.keys.is_none();
    let seen = |measure: usize, sampled: f64| {
        drawn(if counts_all_rows { groups.totals_so_far[measure][row] } else { sampled }, measure)
    };
    let is_known = |estimate: &CallEstimate<'_>| {
        let has_rows = seen(estimate.count, estimate.rows(row)) >= MIN_GROUP_ROWS;
        match estimate.is_indicator {
            // The room for unseen rows covers a count of few events, or of none.
            true => estimate.is_total() || has_rows,
            false => has_rows && (moments.product(estimate.sum, estimate.sum) > 0.0 || estimate.is_all_extreme(row)),
        }
    };
    // A rare group is shown only if the sample overstates it, unless it is the only one.
    let is_group_fair = groups.are_known || seen(0, moments.total(0)) >= MIN_GROUP_ROWS;
    let is_sampled_enough = is_group_fair && estimates.iter().all(is_known);
    // Rows that are not scaled up are known exactly, however few were sampled beside them.
    let is_mostly_exact = |estimate: &CallEstimate<'_>| drawn(estimate.unscaled_rows(row), 0) >= MIN_GROUP_ROWS;
    if !is_sampled_enough && !estimates.iter().all(is_mostly_exact) {
        return Err(Reason::RareGroup);
    }
    factors(groups, moments, estimates, row)
}

/// The Cholesky factors of the covariance matrix of one group's estimates.
pub(super) fn factors(
    groups: &Groups<'_>,
    moments: &Moments<'_>,
    estimates: &[CallEstimate<'_>],
    row: usize,
) -> Result<Vec<ErrorComponent>, Reason> {
    let (unread, active) = (groups.frames[row].unread(), groups.active.get(row).unwrap_or(moments));
    let gradients = Vec::from_iter(estimates.iter().map(|estimate| estimate.gradient(row)));
    let mut components: Vec<ErrorComponent> = Vec::with_capacity(estimates.len());
    for (place, estimate) in estimates.iter().enumerate() {
        // What is left of the covariance with another call, once the earlier components have explained their part.
        let unexplained = |other: usize| {
            let explained = components.iter().map(|it| it.slopes[place] * it.slopes[other] * it.error.variance);
            unread * terms(active, &gradients[place], &gradients[other]).sum::<f64>() - explained.sum::<f64>()
        };
        let size: f64 = terms(moments, &gradients[place], &gradients[place]).map(f64::abs).sum();
        let variance = unexplained(place).max(0.0) + ROUNDING_ERROR * size;
        let slope = |other: usize| match other.cmp(&place) {
            std::cmp::Ordering::Equal => 1.0,
            std::cmp::Ordering::Greater if variance > 0.0 => unexplained(other) / variance,
            _ => 0.0,
        };
        let slopes = (0..estimates.len()).map(slope).collect();
        let [skew, skew_of_all] = [active, moments].map(|rows| skew(rows, moments, estimate.formula));
        // A few large rows decide a skewed variance, so it has about as many degrees of freedom as there are of those.
        let degrees_of_freedom = moments.degrees_of_freedom().min(2.0 / skew_of_all.powi(2)).max(2.0);
        if !variance.is_finite() {
            return Err(Reason::NoValue);
        }
        // The allowance for rounding has no skew.
        let of_sampling = if variance > 0.0 { unexplained(place).max(0.0) / variance } else { 0.0 };
        let [skew, sample_skew] = [skew, skew_of_all].map(|skew| skew * of_sampling.powf(1.5));
        let error = SamplingError { variance, degrees_of_freedom, skew, sample_skew };
        components.push(ErrorComponent { error, slopes });
    }
    Ok(components)
}

/// The terms of the sum, over a group's rows, of the product of two linearised estimates.
fn terms<'a>(moments: &'a Moments<'_>, one: &'a Gradient, other: &'a Gradient) -> impl Iterator<Item = f64> + 'a {
    one.iter().flat_map(move |&(a, by_a)| other.iter().map(move |&(b, by_b)| by_a * by_b * moments.product(a, b)))
}

/// The skewness of an estimate's error, which the `active` ones of `all` the sampled rows cause. For a variance, that of
/// its sum of squares stands in, and for a covariance or a correlation that of its sum of products.
fn skew(active: &Moments<'_>, all: &Moments<'_>, formula: Formula) -> f64 {
    let (squares, cubes) = match formula {
        Formula::Count { count: measure }
        | Formula::Sum { sum: measure, .. }
        | Formula::Paired(Paired { products: measure, .. })
        | Formula::Variance { squares: measure, .. } => (active.product(measure, measure), active.cube(measure)),
        Formula::Mean { count, sum } => {
            let (squares, cubes) = active.moments_about(all.total(sum) / all.total(count), count, sum);
            (squares.max(ROUNDING_ERROR.sqrt() * all.product(sum, sum)), cubes)
        }
    };
    let skew = cubes / squares.powf(1.5);
    if skew.is_finite() { skew.clamp(-1.0, 1.0) } else { 0.0 }
}
