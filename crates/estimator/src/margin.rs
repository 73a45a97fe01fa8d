//! Margins of error: the joint error of several calls, split into uncorrelated components, each with its 95% limits.
//!
//! The errors of `sum(a)` and `count(b)` are correlated, so their ratio is better known than either. Each call's
//! residuals are therefore regressed on those of the calls before it (Gram-Schmidt orthogonalisation). An expression
//! can then be evaluated at the ends of each margin in turn, and the effects added in quadrature, without
//! differentiating it.

use super::cell::MIN_BLOCKS_FOR_INTERVALS;
use super::floats::round_to_bits;
use super::linearisation::{CallEstimate, Groups};
use super::reason::Reason;
use super::residuals::{Residuals, Slots};
use super::row_sample;
use super::sampling_error::{ErrorComponent, SamplingError};

/// A group, and what is counted in it, must have been seen in this many blocks, or in all of a smaller frame.
const MIN_NONZERO_BLOCKS: usize = 4;
/// With this many blocks, an event that has hardly been seen is taken to be rare, rather than to come in bursts.
const MIN_BLOCKS_FOR_RARITY: u32 = 64;
/// With fewer degrees of freedom, a variance estimate is too unstable to give an interval.
const MIN_DEGREES_OF_FREEDOM: f64 = 2.0;
/// The weight of the pooled variance in a small frame's variance. It is used if the pool has four times as many.
const PRIOR_DEGREES_OF_FREEDOM: f64 = 4.0;
/// The long side of a skewed interval gains this many standard errors for each unit of the group's own skew.
const OWN_SKEW_WIDENING: f64 = 1.5;
/// The long side also gains this many for the square of the column's typical skew: a group that shows no skew has
/// probably just missed its own large values.
const TYPICAL_SKEW_WIDENING: f64 = 12.0;

/// Observations are added up in the order in which they arrive, so their last bits vary. Margins keep this many, so that
/// one cut gives one answer.
const MARGIN_BITS: u32 = 16;

/// One independent source of error: for each call, how far it moves the estimate at its lower and upper 95% limits.
#[derive(Clone, Debug)]
pub(super) struct Margin {
    pub(super) down: Vec<f64>,
    pub(super) up: Vec<f64>,
}

/// For each group, one error component for each estimate. `allow_rare` admits events that few blocks have had.
pub(super) fn components(
    groups: &Groups<'_>,
    estimates: &[CallEstimate<'_>],
    allow_rare: bool,
) -> Vec<Result<Vec<ErrorComponent>, Reason>> {
    if let Some(moments) = &groups.moments {
        let of_row = |(row, moments)| row_sample::components(groups, moments, estimates, row);
        return moments.iter().enumerate().map(of_row).collect();
    }
    let allow_rare = allow_rare && groups.sample.scan.read.blocks >= MIN_BLOCKS_FOR_RARITY;
    let (mut slots, mut residuals) = (Slots::default(), vec![Residuals::default(); estimates.len()]);
    let of_row = |row: usize| {
        let (frame, observations) = (groups.frames[row], groups.observations.of(row));
        if estimates.iter().any(|estimate| !estimate.value(row).is_finite()) {
            return Err(Reason::NoValue);
        }
        if estimates.iter().all(|estimate| estimate.is_exact(row)) {
            return Ok(estimates
                .iter()
                .map(|_| ErrorComponent { error: SamplingError::NONE, slopes: vec![0.0; estimates.len()] })
                .collect());
        }
        let min_nonzero = MIN_NONZERO_BLOCKS.min(frame.blocks.len()).max(2);
        let is_seen = |measure: usize| {
            observations.clone().filter(|entry| entry.measures[measure] != 0.0).nth(min_nonzero - 1).is_some()
        };
        let is_known = |estimate: &CallEstimate<'_>| {
            is_seen(estimate.sum)
                || (allow_rare && estimate.is_indicator && (estimate.is_total() || is_seen(estimate.count)))
        };
        // Measure 0 is the group's row count.
        if !is_seen(0) || !estimates.iter().all(is_known) {
            return Err(Reason::RareGroup);
        }

        slots.arrange(frame, groups.sample.evenness, observations.clone());
        let mut components: Vec<ErrorComponent> = Vec::with_capacity(estimates.len());
        for (place, estimate) in estimates.iter().enumerate() {
            let (earlier, later) = residuals.split_at_mut(place);
            let own = &mut later[0];
            let gradient = estimate.gradient(row);
            let of_cut: f64 =
                gradient.iter().map(|&(measure, slope)| groups.sampled_totals[measure][row] * slope).sum();
            own.fill(&slots, &gradient, of_cut * frame.observed(), observations.clone());
            for (component, other) in components.iter_mut().zip(earlier) {
                component.slopes[place] = own.regress_out(&slots, other);
            }
            // A mean's effective sample is only the blocks that hold its rows. The same goes for an expression, which
            // could be a mean, and for a total that is scaled to a known size.
            let counts = observations.clone().map(|entry| entry.measures[estimate.count]);
            let blocks = match (estimate.is_total(), place) {
                (true, 0) if groups.census.is_empty() => frame.effective_blocks(),
                (true, _) => effective_count(observations.clone().map(|entry| entry.measures[0])),
                (false, _) => effective_count(counts),
            };
            let mut slopes = vec![0.0; estimates.len()];
            slopes[place] = 1.0;
            // Each regression uses up a degree of freedom. Otherwise two blocks would fit perfectly, and seem exact.
            components.push(ErrorComponent { error: own.error(&slots, frame, blocks - place as f64), slopes });
        }
        Ok(components)
    };
    let mut rows: Vec<_> = (0..groups.frames.len()).map(of_row).collect();
    estimates.iter().enumerate().for_each(|(place, estimate)| pool_variances(groups, estimate, place, &mut rows));
    let is_reliable = |component: &ErrorComponent| {
        component.error.degrees_of_freedom >= MIN_DEGREES_OF_FREEDOM && component.error.variance.is_finite()
    };
    let checked = |components: Vec<ErrorComponent>| {
        if components.iter().all(is_reliable) { Ok(components) } else { Err(Reason::RareGroup) }
    };
    rows.into_iter().map(|row| row.and_then(checked)).collect()
}

/// Each group's margins. Every component reaches `extra` standard errors further than its 95% limits.
pub(super) fn margins(
    groups: &Groups<'_>,
    estimates: &[CallEstimate<'_>],
    components: &[Result<Vec<ErrorComponent>, Reason>],
    extra: f64,
) -> Vec<Result<Vec<Margin>, Reason>> {
    let typical_skew = |(place, estimate): (usize, _)| typical_skew(estimate, components, place);
    let typical: Vec<f64> = estimates.iter().enumerate().map(typical_skew).collect();
    // Optional stopping: a job that stops at its first narrow interval selects samples that underestimate their
    // variance.
    let stopping_penalty: f64 = if groups.sample.until_error.is_some() { 2.0 } else { 1.0 };

    let of_row = |(row, components): (usize, &Result<Vec<ErrorComponent>, Reason>)| {
        if groups.is_outside_sample_of_keys(row) {
            return Err(Reason::PartialKey);
        }
        if !groups.is_complete(row) && estimates.iter().any(CallEstimate::is_unbounded) {
            return Err(Reason::Unbounded);
        }
        let components = components.as_ref().map_err(|reason| *reason)?;
        let mut margins = Vec::with_capacity(2 * estimates.len() + 1);
        for (place, (estimate, component)) in estimates.iter().zip(components).enumerate() {
            let error = SamplingError {
                degrees_of_freedom: (component.error.degrees_of_freedom / stopping_penalty).max(MIN_DEGREES_OF_FREEDOM),
                ..component.error
            };
            let (down, up) = limits(error, typical[place], extra);
            // Two margins for each call: its sampling error, which also moves the calls correlated with it, and the
            // allowance for what the sample has missed, which moves this call alone.
            // A bias is not an independent error, so it is added in full.
            let bias = groups.sample.keys.map_or((0.0, 0.0), |keys| keys.bias(groups, estimate, row));
            margins.push(Margin::along(component.slopes.iter().copied(), down + bias.0, up + bias.1));
            let alone = (0..estimates.len()).map(|other| f64::from(other == place));
            let (at_bounds, typical) = (estimate.room_for_unseen(row), estimate.unseen_rows(row));
            let rooms = match groups.has_no_unseen_row(row) {
                true => [0.0; 2],
                false => [at_bounds.0.max(typical.0), at_bounds.1.max(typical.1)],
            };
            let [down, up] = rooms.map(|room| room.hypot(estimate.rounding(row)));
            margins.push(Margin::along(alone, down, up));
        }
        // The last margin is the error of the expansion factor, which moves all totals in proportion.
        let scale_error = if groups.census.is_empty() { 2.0 * groups.frames[row].scale_error() } else { 0.0 };
        let totals = estimates.iter().map(|estimate| if estimate.is_total() { estimate.value(row) } else { 0.0 });
        margins.push(Margin::along(totals, scale_error, scale_error));
        let [estimate] = estimates else { return Ok(margins) };
        let mut margin = Margin::joined(&margins);
        // Blocks that retire no rows do not improve an estimate, but they may already have added up to more.
        let excess = estimate.least_possible(row).map_or(0.0, |least| least - estimate.value(row));
        if excess > margin.up[0] {
            margin.up[0] = round_to_bits(margin.up[0] + excess, MARGIN_BITS);
        }
        Ok(vec![margin])
    };
    components.iter().enumerate().map(of_row).collect()
}

impl Margin {
    fn along(slopes: impl Iterator<Item = f64>, down: f64, up: f64) -> Margin {
        let (down, up) = slopes
            .map(|slope| (round_to_bits(-down * slope, MARGIN_BITS), round_to_bits(up * slope, MARGIN_BITS)))
            .unzip();
        Margin { down, up }
    }

    /// Joins a single call's margins into one, so that a step function such as `round(x)` is evaluated at the true
    /// limits.
    fn joined(margins: &[Margin]) -> Margin {
        let moves = || margins.iter().flat_map(|margin| [margin.down[0], margin.up[0]]);
        let length = |sign: f64| moves().map(|by| (by * sign).max(0.0).powi(2)).sum::<f64>().sqrt();
        Margin { down: vec![-length(-1.0)], up: vec![length(1.0)] }
    }
}

/// How far below and above an estimate its 95% limits lie.
fn limits(error: SamplingError, typical_skew: f64, extra: f64) -> (f64, f64) {
    let standard_error = error.variance.sqrt();
    let skew = if error.skew.abs() > typical_skew.abs() { error.skew } else { typical_skew };
    let short = student_t_quantile(error.degrees_of_freedom) + extra;
    let long = short + OWN_SKEW_WIDENING * skew.abs() + TYPICAL_SKEW_WIDENING * typical_skew.powi(2);
    if skew < 0.0 {
        (long * standard_error, short * standard_error)
    } else {
        (short * standard_error, long * standard_error)
    }
}

/// The mean of the skew of the component at `place` over the groups, weighted by their rows. Weights are capped so that one outlier cannot widen
/// every interval.
fn typical_skew(estimate: &CallEstimate<'_>, rows: &[Result<Vec<ErrorComponent>, Reason>], place: usize) -> f64 {
    let known = || {
        rows.iter().enumerate().filter_map(|(row, components)| Some((estimate.rows(row), components.as_ref().ok()?)))
    };
    let most = known().map(|(rows, _)| rows).sum::<f64>() / 50.0;
    let weight: f64 = known().map(|(rows, _)| rows.min(most)).sum();
    let skew: f64 = known().map(|(rows, components)| rows.min(most) * components[place].error.sample_skew).sum();
    if weight > 0.0 { skew / weight } else { 0.0 }
}

/// Shrinks the variances of groups in small frames toward their pooled value, as in a moderated t statistic. A stratum
/// of three blocks says little about its own variance, but thirty such strata say a lot together.
fn pool_variances(
    groups: &Groups<'_>,
    estimate: &CallEstimate<'_>,
    place: usize,
    rows: &mut [Result<Vec<ErrorComponent>, Reason>],
) {
    let is_small = |row: usize| groups.frames[row].blocks.len() < MIN_BLOCKS_FOR_INTERVALS && !estimate.is_exact(row);
    let mut pooled: Vec<(f64, &mut SamplingError)> = Vec::new();
    for (row, components) in rows.iter_mut().enumerate().filter(|&(row, _)| is_small(row)) {
        let (Ok(components), unit) = (components, estimate.unit_variance(row)) else { continue };
        let error = &mut components[place].error;
        if error.degrees_of_freedom >= 0.5 && (error.variance / unit).is_finite() {
            pooled.push((unit, error));
        }
    }
    let degrees_of_freedom: f64 = pooled.iter().map(|(_, error)| error.degrees_of_freedom).sum();
    if degrees_of_freedom < 4.0 * PRIOR_DEGREES_OF_FREEDOM {
        return;
    }
    let typical = pooled.iter().map(|(unit, error)| error.degrees_of_freedom * error.variance / unit).sum::<f64>()
        / degrees_of_freedom;
    for (unit, error) in pooled {
        let degrees_of_freedom = error.degrees_of_freedom + PRIOR_DEGREES_OF_FREEDOM;
        error.variance = (error.degrees_of_freedom * error.variance + PRIOR_DEGREES_OF_FREEDOM * typical * unit)
            / degrees_of_freedom;
        error.degrees_of_freedom = degrees_of_freedom;
    }
}

/// Kish's effective sample size for these weights.
fn effective_count(weights: impl Iterator<Item = f64>) -> f64 {
    let (sum, squares) = weights.fold((0.0, 0.0), |(sum, squares), weight| (sum + weight, squares + weight * weight));
    sum * sum / squares
}

/// The 97.5th percentile of Student's t, by Fisher's series: within 1% from two degrees of freedom up.
fn student_t_quantile(degrees_of_freedom: f64) -> f64 {
    [1.5895, 2.5558, 2.8225, 2.3723, 1.96].into_iter().fold(0.0, |sum, term| sum / degrees_of_freedom + term)
}

#[cfg(test)]
mod tests {
    use super::Margin;

    #[test]
    fn a_margin_does_not_show_the_order_in_which_pieces_were_added() {
        let lengths: [f64; 2] = [(0.1 + 0.2) + 0.3, 0.1 + (0.2 + 0.3)];
        assert_ne!(lengths[0], lengths[1]);
        let [one, other] = lengths.map(|length| Margin::along([1.0, -3e9].into_iter(), length, length));
        assert_eq!((&one.down, &one.up), (&other.down, &other.up));
        assert!((one.up[0] / 0.6 - 1.0).abs() < 2e-5 && (one.down[1] / 1.8e9 - 1.0).abs() < 2e-5);
    }

    #[test]
    fn student_agrees_with_the_tables() {
        for (degrees_of_freedom, expected) in [(2.0, 4.303), (3.0, 3.182), (10.0, 2.228), (1000.0, 1.962)] {
            assert!((super::student_t_quantile(degrees_of_freedom) / expected - 1.0).abs() < 0.01);
        }
    }
}
