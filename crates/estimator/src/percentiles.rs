//! Percentiles from a sample of rows, with Woodruff's intervals.
//!
//! The share of a group's sampled values that lie below its true percentile is binomial, whatever the values are. So an
//! interval for that share, read back through the sampled distribution, is an interval for the percentile. It assumes
//! nothing about tails, and holds for tied and discrete values.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, BooleanArray, Float64Array};
use arrow::compute::kernels::zip::zip;
use firstlight_compute::aggregate::{Aggregation, Distributions};
use firstlight_compute::{Page, Result};

use super::cell::{CellEstimate, OutputColumn};
use super::cut_sample::CutSample;
use super::floats::{failure, floats, from_floats};
use super::linearisation::{Groups, UNSEEN_ROWS};
use super::reason::{Reason, is_inner_percentile};
use super::trials::{TRIAL_SHARES, turns};

/// The standard errors on each side of a 95% interval.
const NORMAL_LIMIT: f64 = 1.96;
/// The further standard errors that make it a 99.9% interval.
const FAR_LIMIT: f64 = 1.35;

/// The sampled values of every percentile call that can be estimated, by the call's position.
pub(super) type Percentiles<'a> = BTreeMap<usize, Distributions<'a>>;

impl CutSample<'_> {
    /// What the whole levels hold of each percentile call. A sample of blocks has nothing.
    pub(super) fn percentiles<'a>(&self, aggregation: &'a Aggregation, page: &Page) -> Result<Percentiles<'a>> {
        let Some(levels) = self.whole_levels else { return Ok(Percentiles::new()) };
        let calls = aggregation.functions().iter().enumerate().filter(|(_, function)| is_inner_percentile(**function));
        // Of values that were drawn together, the active ones may be the largest clusters.
        let is_narrowing = self.is_narrowing && self.keys.is_none() && self.row_bounds.copies <= 1.0;
        let mut percentiles = Percentiles::new();
        for (call, _) in calls {
            let sampled =
                aggregation.distributions(page, call, (levels, self.scan.scale().round() as i64), is_narrowing)?;
            percentiles.extend(sampled.map(|sampled| (call, sampled)));
        }
        Ok(percentiles)
    }

    /// Replaces the percentiles so far, among the calls' `values`, with those of the whole levels. A group with no value
    /// in those keeps what it has.
    pub(super) fn estimate_percentiles(
        &self,
        aggregation: &Aggregation,
        page: &Page,
        values: &mut [ArrayRef],
    ) -> Result<()> {
        for (call, sampled) in self.percentiles(aggregation, page)? {
            let is_empty = BooleanArray::from_iter((0..page.rows()).map(|row| Some(sampled.is_empty(row))));
            values[call] = zip(&is_empty, &values[call], &sampled.percentiles()?).map_err(failure)?;
        }
        Ok(())
    }
}

/// One percentile call of the rows that are shown.
pub(super) struct PercentileEstimate<'a> {
    pub(super) sampled: &'a Distributions<'a>,
    pub(super) groups: &'a Groups<'a>,
    /// The aggregation's estimated result, and the call's position among its columns.
    pub(super) columns: &'a [ArrayRef],
    pub(super) column: usize,
}

impl PercentileEstimate<'_> {
    /// Widens the `cells` of `output` by what this call's error does to it, with `extra` standard errors to spare.
    ///
    /// How the error is correlated with those of other calls is not known, so the effects add up in full.
    pub(super) fn widen(&self, output: &OutputColumn<'_>, extra: f64, cells: &mut [Result<CellEstimate, Reason>]) {
        let errors = NORMAL_LIMIT + extra;
        // An expression that fails at a trial value must not fail the query.
        let with = |call: Result<ArrayRef>| {
            let mut columns = self.columns.to_vec();
            columns[self.column] = call?;
            floats(&(output.evaluate)(&columns)?)
        };
        let at = |errors| with(self.limits(errors)).unwrap_or_else(|_| vec![f64::NAN; self.groups.frames.len()]);
        let ends = [-errors, errors, -errors - FAR_LIMIT, errors + FAR_LIMIT].map(at);
        let trials = Vec::from_iter(self.trial_values(errors).into_iter().flatten().filter_map(|it| with(Ok(it)).ok()));
        for (row, cell) in cells.iter_mut().enumerate() {
            *cell = cell.and_then(|cell| {
                if !(0.0 <= self.share_at(row, -errors) && self.share_at(row, errors) < 1.0) {
                    return Err(Reason::RareGroup);
                }
                let (below, above) = reach(ends.each_ref().map(|end| end[row] - cell.value)).ok_or(Reason::Erratic)?;
                if turns(&trials, row, below + above) > 0 {
                    return Err(Reason::Erratic);
                }
                Ok(CellEstimate { low: cell.low - below, high: cell.high + above, ..cell })
            });
        }
    }

    /// Values of the call from its lower limit to its upper. Those of a number need not have been sampled, since a small
    /// group has too few between its limits.
    fn trial_values(&self, errors: f64) -> Result<Vec<ArrayRef>> {
        let data_type = self.columns[self.column].data_type();
        if !data_type.is_numeric() {
            return TRIAL_SHARES.into_iter().map(|share| self.limits(share * errors)).collect();
        }
        let [low, high] = [floats(&self.limits(-errors)?)?, floats(&self.limits(errors)?)?];
        let at = |share: f64| {
            let points = low.iter().zip(&high).map(|(low, high)| low + (high - low) * (share + 1.0) / 2.0);
            from_floats(&Float64Array::from_iter(points.map(|it| it.is_finite().then_some(it))), data_type)
        };
        TRIAL_SHARES.into_iter().map(at).collect()
    }

    /// Each group's value and variance, as if its errors were normal.
    pub(super) fn values_and_variances(&self) -> Result<(Vec<f64>, Vec<f64>)> {
        let [low, high] = [floats(&self.limits(-NORMAL_LIMIT)?)?, floats(&self.limits(NORMAL_LIMIT)?)?];
        let variances = low.iter().zip(high).map(|(low, high)| ((high - low) / (2.0 * NORMAL_LIMIT)).powi(2));
        let pairs = floats(&self.columns[self.column])?.into_iter().zip(variances);
        Ok(pairs.filter(|(value, variance)| value.is_finite() && variance.is_finite()).unzip())
    }

    /// Each group's sampled value that is so many standard `errors` above its percentile.
    fn limits(&self, errors: f64) -> Result<ArrayRef> {
        self.sampled.quantiles(|row| self.share_at(row, errors))
    }

    /// The share of a group's sampled values below that limit. It is not from 0 to 1 if the group has too few.
    fn share_at(&self, row: usize, errors: f64) -> f64 {
        let Some(moments) = self.groups.moments.as_ref().map(|moments| &moments[row]) else { return f64::NAN };
        let (count, share) = (self.sampled.count, self.sampled.share_below());
        // Rows that were read whole have no error, so counting them as if they had been sampled errs on the safe side.
        // That does not hold for the groups of heavy hitters, which are not scaled up but are themselves estimates.
        let is_of_inner_groups = self.groups.sample.keys.is_some_and(|keys| keys.inner_groups.is_some());
        let values =
            moments.total(count) + if is_of_inner_groups { 0.0 } else { self.groups.unscaled_totals[count][row] };
        // Values that were drawn together may all be alike, so they count as one.
        let in_large_key = self.groups.sample.keys.map_or(0.0, |keys| keys.rows_in_a_large_key(self.groups, row));
        let thinning = self.sampled.thinning[row] as f64;
        let size = values / moments.cluster_size(count).max(in_large_key) / thinning;
        let unread = 1.0 - (1.0 - self.groups.frames[row].unread()) / thinning;
        let standard_error = (share * (1.0 - share) * unread / size).sqrt();
        // One more value on each side makes up for the binomial's being discrete, and skewed in a tail.
        // A join may also make many copies of a few rows that were not drawn.
        let copies = self.groups.sample.row_bounds.copies;
        let of_unseen = if copies > 1.0 { UNSEEN_ROWS * unread * copies / values } else { 0.0 };
        let reach = errors.abs() * standard_error + of_unseen.max(1.0 / size);
        let narrowed = self
            .active_variance(row, reach)
            .map(|variance| (errors.abs() * (variance * unread).sqrt() + UNSEEN_ROWS) / self.groups.totals[count][row]);
        share + narrowed.filter(|&narrowed| narrowed < reach).unwrap_or(reach).copysign(errors)
    }

    /// The variance of the count of a narrowing group's active values that lie below its percentile. Any within `reach` of
    /// the estimate are taken to be on the rarer side, where they add more.
    fn active_variance(&self, row: usize, reach: f64) -> Option<f64> {
        let share = self.sampled.share_below();
        let (tail, rarer_side) =
            if share < 0.5 { (share, [0.0, share + reach]) } else { (1.0 - share, [share - reach, 1.0]) };
        let (all, rarer) =
            self.sampled.active_between(row, [0.0, 1.0]).zip(self.sampled.active_between(row, rarer_side))?;
        Some(rarer * (1.0 - tail).powi(2) + (all - rarer) * tail.powi(2))
    }
}

/// How far below and above its value a cell's interval reaches, given how the cell moves at the call's 95% limits and
/// then at its 99.9% limits. There is no interval if the expression turns or is undefined between them.
fn reach(moves @ [down, up, far_down, far_up]: [f64; 4]) -> Option<(f64, f64)> {
    if !moves.iter().all(|by| by.is_finite()) || down * up > 0.0 {
        return None;
    }
    let (below, above) = (-down.min(up), down.max(up));
    // Among tied values, an interval such as "5 to 5" that misses at all misses by many times its width. So where the
    // next value is that far off and still plausible, the interval takes it in.
    let or_further = |near: f64, far: f64| if far > near + below + above { far } else { near };
    Some((or_further(below, -far_down.min(far_up)), or_further(above, far_down.max(far_up))))
}
