//! Estimates from a table's kept sample of rows, and the handover to the table's own blocks.
//!
//! The sample's whole levels are a Bernoulli sample of rows, however the table is sorted. So totals are Horvitz-Thompson
//! estimates, and their variances are the textbook's. Part of a level is one stretch of the table, and is left out.
//!
//! Once the table's own blocks are being read, they are a second and independent sample. It is larger, but may be badly
//! clustered. It takes over only where its intervals are narrower and agree with the rows', so that an estimate never
//! gets worse for having read more. A single cell that the rows plainly contradict prevents the handover.

use firstlight_compute::aggregate::{Formula, Moments};

use super::cell::CellEstimate;
use super::intervals::Intervals;
use super::linearisation::{CallEstimate, Gradient, Groups};
use super::margin::ErrorComponent;
use super::precision::Grade;
use super::reason::Reason;
use super::residuals::SamplingError;

/// A group must have this many sampled rows for a normal approximation, even one widened for skew.
const MIN_GROUP_ROWS: f64 = 10.0;
/// A lone count of events needs this many of them. A rate has an interval even with none.
const MIN_EVENTS: f64 = 4.0;
/// Raw moments cancel where a mean dwarfs its spread. This share of their size is added to a variance for what is lost.
const ROUNDING_ERROR: f64 = 1e-13;

/// With this many qualifying rows sampled, the chance that any group with 0.1% of all rows is missing is under 5%, even
/// if there are a thousand such groups: 1000 * exp(-10).
pub const MIN_ROWS_FOR_ALL_GROUPS: u64 = 10_000;

/// The blocks take over if they narrow at least this share of the cells, by count and weighted by the groups' rows...
const MIN_NARROWED_SHARE: f64 = 0.9;
/// ...and contradict the rows in at most this share.
const MAX_CONTRADICTED_SHARE: f64 = 0.02;
/// Two estimates contradict each other if they differ by this many times their joint 95% margin: three standard errors.
const CONTRADICTION: f64 = 1.5;
/// Chance gives a few contradictions among many cells, but one of this many margins only once in 100,000.
const PLAIN_CONTRADICTION: f64 = 2.25;

/// The most, with 95% confidence, that a group can hold of the qualifying rows, if it is in none of those sampled.
pub fn unseen_share(sampled_rows: u64) -> f64 {
    1.0 - 0.05_f64.powf(1.0 / sampled_rows as f64)
}

/// One group's error components: the Cholesky factors of the covariance matrix of its estimates.
pub(super) fn components(
    groups: &Groups<'_>,
    moments: &Moments<'_>,
    estimates: &[CallEstimate<'_>],
    row: usize,
    allow_rare: bool,
) -> Result<Vec<ErrorComponent>, Reason> {
    if estimates.iter().any(|estimate| !estimate.value(row).is_finite()) {
        return Err(Reason::NoValue);
    }
    // The copies that a join makes of one sampled row say no more than that row does.
    let drawn = |rows: f64, measure: usize| rows / moments.cluster_size(measure);
    let is_known = |estimate: &CallEstimate<'_>| {
        let has_rows = drawn(estimate.rows(row), estimate.count) >= MIN_GROUP_ROWS;
        match estimate.is_indicator {
            true if allow_rare => estimate.is_total() || has_rows,
            true => drawn(groups.totals[estimate.sum][row], estimate.sum) >= MIN_EVENTS,
            false => has_rows && (moments.product(estimate.sum, estimate.sum) > 0.0 || estimate.is_all_extreme(row)),
        }
    };
    let is_sampled_enough = drawn(moments.total(0), 0) >= MIN_GROUP_ROWS && estimates.iter().all(is_known);
    // Rows that are not scaled up are known exactly, however few were sampled beside them.
    let is_mostly_exact = |estimate: &CallEstimate<'_>| drawn(estimate.unscaled_rows(row), 0) >= MIN_GROUP_ROWS;
    if !is_sampled_enough && !estimates.iter().all(is_mostly_exact) {
        return Err(Reason::RareGroup);
    }

    let unread = groups.frames[row].unread();
    let gradients = Vec::from_iter(estimates.iter().map(|estimate| estimate.gradient(row)));
    let mut components: Vec<ErrorComponent> = Vec::with_capacity(estimates.len());
    for (place, estimate) in estimates.iter().enumerate() {
        // What is left of the covariance with another call, once the earlier components have explained their part.
        let unexplained = |other: usize| {
            let explained = components.iter().map(|it| it.slopes[place] * it.slopes[other] * it.error.variance);
            unread * terms(moments, &gradients[place], &gradients[other]).sum::<f64>() - explained.sum::<f64>()
        };
        let size: f64 = terms(moments, &gradients[place], &gradients[place]).map(f64::abs).sum();
        let variance = unexplained(place).max(0.0) + ROUNDING_ERROR * size;
        let slope = |other: usize| match other.cmp(&place) {
            std::cmp::Ordering::Equal => 1.0,
            std::cmp::Ordering::Greater if variance > 0.0 => unexplained(other) / variance,
            _ => 0.0,
        };
        let slopes = (0..estimates.len()).map(slope).collect();
        let skew = skew(moments, estimate.formula);
        // A few large rows decide a skewed variance, so it has about as many degrees of freedom as there are of those.
        let degrees_of_freedom = moments.degrees_of_freedom().min(2.0 / (skew * skew)).max(2.0);
        if !variance.is_finite() {
            return Err(Reason::NoValue);
        }
        let error = SamplingError { variance, degrees_of_freedom, skew };
        components.push(ErrorComponent { error, slopes });
    }
    Ok(components)
}

/// The terms of the sum, over a group's rows, of the product of two linearised estimates.
fn terms<'a>(moments: &'a Moments<'_>, one: &'a Gradient, other: &'a Gradient) -> impl Iterator<Item = f64> + 'a {
    one.iter().flat_map(move |&(a, by_a)| other.iter().map(move |&(b, by_b)| by_a * by_b * moments.product(a, b)))
}

/// The skewness of an estimate's error. For a variance, that of its sum of squares stands in.
fn skew(moments: &Moments<'_>, formula: Formula) -> f64 {
    let (squares, cubes) = match formula {
        Formula::Count { count: measure }
        | Formula::Sum { sum: measure, .. }
        | Formula::Variance { squares: measure, .. } => (moments.product(measure, measure), moments.cube(measure)),
        Formula::Mean { count, sum } => {
            let (squares, cubes) = moments.central_moments(count, sum);
            (squares.max(ROUNDING_ERROR.sqrt() * moments.product(sum, sum)), cubes)
        }
    };
    let skew = cubes / squares.powf(1.5);
    if skew.is_finite() { skew.clamp(-1.0, 1.0) } else { 0.0 }
}

/// Whether the estimate from the table's own blocks should be shown in place of that from the sample's rows. Both
/// intervals must be of the same groups and columns.
pub fn blocks_take_over(by_rows: &Intervals, by_blocks: &Intervals) -> bool {
    let mut cells = Vec::new();
    for (rows, blocks) in by_rows.columns.iter().zip(&by_blocks.columns) {
        let mut deviations = Vec::new();
        for (row, &grade) in by_rows.grades.values().iter().enumerate() {
            let mut cell = Comparison { rows: Grade::from(grade).rows(), is_narrowed: false, is_contradicted: false };
            match (rows.cells[row], blocks.cells[row]) {
                (None, None) => continue,
                (Some(by_rows), Some(by_blocks)) => {
                    let (width, blocks_width) = (by_rows.high - by_rows.low, by_blocks.high - by_blocks.low);
                    let margin = margin_toward(by_rows, by_blocks.value).hypot(margin_toward(by_blocks, by_rows.value));
                    let deviation = (by_blocks.value - by_rows.value) / margin;
                    if deviation.abs() > PLAIN_CONTRADICTION {
                        return false;
                    }
                    cell.is_narrowed = blocks_width < width;
                    cell.is_contradicted = deviation.abs() > CONTRADICTION;
                    deviations.extend(deviation.is_finite().then_some(deviation));
                }
                (_, by_blocks) => cell.is_narrowed = by_blocks.is_some(),
            }
            cells.push(cell);
        }
        // An incident that the blocks have missed moves every group the same way, perhaps by too little to show in one.
        if deviations.iter().sum::<f64>().abs() > CONTRADICTION * (deviations.len() as f64).sqrt() {
            return false;
        }
    }
    let holds_by = |weight: fn(&Comparison) -> f64| {
        let total = |counts: fn(&Comparison) -> bool| cells.iter().filter(|it| counts(it)).map(weight).sum::<f64>();
        total(|it| it.is_narrowed) >= MIN_NARROWED_SHARE * total(|_| true)
            && total(|it| it.is_contradicted) <= MAX_CONTRADICTED_SHARE * total(|_| true)
    };
    !cells.is_empty() && holds_by(|_| 1.0) && holds_by(|it| it.rows)
}

/// What the blocks' interval for one cell does to the rows'.
struct Comparison {
    /// The estimated rows of the cell's group.
    rows: f64,
    is_narrowed: bool,
    is_contradicted: bool,
}

/// How far a cell's interval reaches from its estimate, on the side where `other` lies.
fn margin_toward(cell: CellEstimate, other: f64) -> f64 {
    if other > cell.value { cell.high - cell.value } else { cell.value - cell.low }
}
