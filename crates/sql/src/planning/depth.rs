//! How deep into its table's sample a job goes. Each level that it takes may make its estimate usable sooner, but the
//! level's rows are mapped twice: once from the sample, and once to retire them.
//!
//! Invariant: the depth decides only how soon intervals narrow, and never whether they hold.

use std::f64::consts::SQRT_2;

use firstlight_compute::Page;
use firstlight_compute::aggregate::{Aggregation, Formula, Moments};
use firstlight_estimator::{MIN_GROUP_SHARE, MIN_ROWS_FOR_ALL_GROUPS};

/// The share of the table's rows that a job takes if nothing says how many it needs.
pub(super) const USUAL_SHARE: f64 = 1.0 / 8.0;
/// A job takes at least this share, and this many of the table's rows, which cost it little and allow for a heavy tail.
const SHARE_MIN: f64 = 1.0 / 32.0;
const ROWS_MIN: f64 = 3e6;
/// With so many sampled rows, a group's count or rate is within 5%, with a little to spare.
const ROWS_FOR_A_GROUP: f64 = 2200.0;
/// A sum needs more. This many times as many are assumed if its variance is not known, and no more than that if it is.
const RELATIVE_VARIANCE_MAX: f64 = 8.0;

/// The room for unseen rows is at the bounds of all the groups. So a variance needs about this many times a count's rows,
/// for each time that it goes into the variance of them all.
const ROWS_FOR_A_NARROW_GROUP: f64 = 2.0;
/// Fewer rows of a group say too little of its variance.
const ROWS_FOR_A_VARIANCE: f64 = 20.0;
/// In a scan of more rows, a job that falls just short of its levels would read many millions more.
const LONG_SCAN_ROWS: u64 = 64 << 20;

/// With this many groups, the moments that each level records for each group cost several times the state itself.
const MANY_GROUPS: f64 = (1 << 18) as f64;
/// A query with that many starts with only enough levels to give it this many rows,
const ROWS_FOR_MANY_GROUPS: f64 = (8 << 20) as f64;
/// or this share of its rows if that is more. Its exact answer is then little slower than without a sample.
const SHARE_FOR_MANY_GROUPS: f64 = 1.0 / 64.0;

/// How many times as many rows as a count the neediest call needs, given a `page` of some rows of the lowest level.
pub(super) fn relative_variance(aggregation: &Aggregation, page: &Page) -> f64 {
    let Some(observations) = aggregation.observations(page) else { return 1.0 };
    let groups = Vec::from_iter((0..page.rows()).map(|row| aggregation.moments().sum(observations.of(row), 0..1)));
    let of_total = |measure: usize| {
        let total = |measure: usize| groups.iter().map(|it| it.total(measure)).sum::<f64>();
        total(0) * groups.iter().map(|it| it.product(measure, measure)).sum::<f64>() / total(measure).powi(2)
    };
    let of_call = |formula: &Formula| match *formula {
        Formula::Mean { count, sum } if groups.iter().all(|it| it.is_zero_or_one(count, sum)) => of_total(count),
        Formula::Mean { count, sum } => of_total(sum) - of_total(count),
        Formula::Count { count: measure }
        | Formula::Sum { sum: measure, .. }
        | Formula::Variance { squares: measure, .. } => of_total(measure),
        Formula::Paired(_) => RELATIVE_VARIANCE_MAX,
    };
    let formulas = aggregation.formulas().iter().flatten();
    formulas.map(|it| of_call(it).min(RELATIVE_VARIANCE_MAX).max(of_narrowest_group(it, &groups))).fold(1.0, f64::max)
}

/// The same for a variance, in the group whose values lie closest together.
fn of_narrowest_group(formula: &Formula, groups: &[Moments<'_>]) -> f64 {
    let &Formula::Variance { count, sum, squares, .. } = formula else { return 0.0 };
    let variance = |groups: &[Moments<'_>]| {
        let [count, sum, squares] =
            [count, sum, squares].map(|it| groups.iter().map(|group| group.total(it)).sum::<f64>());
        Some(squares / count - (sum / count).powi(2)).filter(|&it| count >= ROWS_FOR_A_VARIANCE && it > 0.0)
    };
    let least = groups.chunks(1).filter_map(variance).reduce(f64::min);
    variance(groups).zip(least).map_or(0.0, |(of_all, least)| ROWS_FOR_A_NARROW_GROUP * of_all / least)
}

/// The share to ask for, if `needed` is the forecast for a scan of so many rows. The nearest level is taken, so a long
/// scan asks for half a level more.
pub(super) fn with_slack(needed: f64, scanned_rows: u64) -> f64 {
    if scanned_rows > LONG_SCAN_ROWS { needed * SQRT_2 } else { needed }
}

/// How many qualifying rows a usable estimate needs, given the sizes of the groups among some random ones.
pub(super) fn rows_for_usable(group_sizes: &[f64], relative_variance: f64) -> f64 {
    let rows: f64 = group_sizes.iter().sum();
    // A group that was seen once or twice suggests smaller ones.
    let smallest = group_sizes.iter().map(|size| (size - 2.0) / rows).reduce(f64::min).unwrap_or(0.0);
    (ROWS_FOR_A_GROUP * relative_variance / smallest.max(MIN_GROUP_SHARE)).max(2.0 * MIN_ROWS_FOR_ALL_GROUPS as f64)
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
