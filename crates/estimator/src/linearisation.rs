//! Taylor linearisation of one aggregate call: each group's estimate, and its gradient with respect to the measures.
//!
//! The gradient turns a block's measures into one number, from which `residuals` estimates a variance.

use firstlight_compute::aggregate::{Formula, GroupCensus, Moments, Observations, Paired};

use super::block_statistics::{RowBounds, ValueRange};
use super::cut_sample::{CutSample, ESTIMATE_BITS};
use super::frame::SamplingFrame;
use super::paired::PairMoments;

/// The 97.5% upper confidence limit of a Poisson mean after no events: the two-sided form of the rule of three.
pub(super) const UNSEEN_ROWS: f64 = 3.7;

/// The relative error that is allowed for in a difference of two totals.
const ROUNDING: f64 = 1e-9;

/// Blocks that straddle strata are apportioned by guess, so a whole stratum may seem to have this share more or fewer rows.
const EVERY_ROW_ERROR: f64 = 0.05;

/// The groups that need intervals, one for each row of a page.
pub(super) struct Groups<'a> {
    pub(super) sample: &'a CutSample<'a>,
    /// Each group's sampling frame.
    pub(super) frames: Vec<&'a SamplingFrame>,
    /// [`MeasureTotals::weighted`](super::cut_sample::MeasureTotals::weighted), by measure and then by row. Measure 0
    /// counts a group's rows.
    pub(super) totals: Vec<Vec<f64>>,
    /// The same totals, over the sampled blocks only.
    pub(super) sampled_totals: Vec<Vec<f64>>,
    /// The part of `totals` that was read whole before the first interval.
    pub(super) unscaled_totals: Vec<Vec<f64>>,
    /// The same totals over all that has been read, unweighted.
    pub(super) totals_so_far: Vec<Vec<f64>>,
    /// Whether the index shows which groups there are: there are no keys, or they are all of the table's time.
    pub(super) are_known: bool,
    /// The observations of the sampled blocks, without those of the take-all stratum.
    pub(super) observations: Observations<'a>,
    /// Each group's moments, if the sample is of rows. Variances then come from these, and `observations` are of levels.
    pub(super) moments: Option<Vec<Moments<'a>>>,
    /// The same without the retired rows. It is empty unless the estimate is [narrowing](super::row_sample).
    pub(super) active: Vec<Moments<'a>>,
    /// What a [census](super::census) says of each group. It is empty without one.
    pub(super) census: Vec<GroupCensus>,
    /// Whether each group has no active row.
    pub(super) is_all_retired: Vec<bool>,
    /// Whether [no unread block](super::unread_keys) can hold each group. It may be empty.
    pub(super) is_ruled_out: Vec<bool>,
}

impl Groups<'_> {
    /// The expansion factor of a group's totals.
    pub(super) fn scale(&self, row: usize) -> f64 {
        self.census.get(row).map_or_else(|| self.frames[row].scale(), |group| group.rows / self.totals[0][row])
    }

    /// Whether all of a group's rows are known to have been read.
    pub(super) fn is_complete(&self, row: usize) -> bool {
        self.frames[row].is_complete || self.census.get(row).is_some_and(|it| it.rows == self.totals_so_far[0][row])
    }

    /// Whether the index and the sample agree that a group has no unread row.
    pub(super) fn has_no_unseen_row(&self, row: usize) -> bool {
        self.is_ruled_out.get(row) == Some(&true) && self.is_all_retired[row]
    }

    /// The share of a group's sampled rows that have not been retired.
    fn active_share(&self, row: usize) -> f64 {
        self.active.get(row).zip(self.moments.as_ref()).map_or(1.0, |(active, all)| active.total(0) / all[row].total(0))
    }

    /// Whether a group is known to have all the rows of its frame.
    pub(super) fn has_every_row(&self, row: usize) -> bool {
        let RowBounds { keeps_every_row, rows_per_weight, .. } = self.sample.row_bounds;
        let is_whole_frame = (self.sampled_totals[0][row] / self.frames[row].read.weight - 1.0).abs() < EVERY_ROW_ERROR;
        let is_placed = self.frames[row].unread_loose_weight == 0;
        self.are_known && is_placed && keeps_every_row && rows_per_weight == 1.0 && is_whole_frame
    }

    /// Whether a group's keys are not among those of a sample of keys, so that its totals are not scaled up.
    pub(super) fn is_outside_sample_of_keys(&self, row: usize) -> bool {
        self.sample.keys.is_some() && self.totals[0][row] == 0.0 && self.totals_so_far[0][row] > 0.0
    }
}

/// One call's estimates for all the groups.
pub(super) struct CallEstimate<'a> {
    pub(super) groups: &'a Groups<'a>,
    /// The call's position in the aggregation.
    pub(super) call: usize,
    pub(super) formula: Formula,
    /// Each group's point estimate, with NaN for NULL.
    values: Vec<f64>,
    /// The range of the call's argument in the rows that are scaled up. For a count, that is one.
    pub(super) range: ValueRange,
    /// The same for its last argument, which only a covariance or a correlation has apart from its first.
    pub(super) last_range: ValueRange,
    /// The position of the measure that counts the call's rows.
    pub(super) count: usize,
    /// The position of the measure that sums its argument, or the product of its two. For a count, this equals `count`.
    pub(super) sum: usize,
    /// Whether the argument is never negative.
    is_positive: bool,
    /// Whether the argument appears to be an indicator variable: always zero or one.
    pub(super) is_indicator: bool,
    /// The argument's mean over all the groups, outside the take-all stratum.
    mean: f64,
}

/// Pairs of a measure and the estimate's derivative by it. A block's linearised contribution is their dot product with
/// its measures.
pub(super) type Gradient = Vec<(usize, f64)>;

impl<'a> CallEstimate<'a> {
    /// `is_known_indicator` says that the plan shows the argument to be zero or one, so it is taken for an indicator
    /// even if it has only been zero.
    pub(super) fn new(
        groups: &'a Groups<'a>,
        call: usize,
        formula: Formula,
        values: Vec<f64>,
        is_known_indicator: bool,
    ) -> Self {
        let (count, sum) = match formula {
            Formula::Count { count } => (count, count),
            Formula::Sum { count, sum } | Formula::Mean { count, sum } | Formula::Variance { count, sum, .. } => {
                (count, sum)
            }
            Formula::Paired(Paired { count, products, .. }) => (count, products),
        };
        let is_paired = matches!(formula, Formula::Paired(_));
        let entries = || (0..values.len()).flat_map(|row| groups.observations.of(row)).map(|entry| entry.measures);
        let total =
            |measure: usize| groups.sampled_totals[measure].iter().filter(|total| total.is_finite()).sum::<f64>();
        let is_count_like = |entry: &[f64]| entry[sum] == entry[sum] as u32 as f64 && entry[sum] <= entry[count];
        let is_zero_or_one = || match &groups.moments {
            Some(moments) => moments.iter().all(|it| it.is_zero_or_one(count, sum)),
            None => entries().all(is_count_like),
        };
        // The rows that count only for themselves were chosen for being unlike the sampled ones, so they are checked too.
        let unscaled = |measure: usize, row: usize| groups.unscaled_totals[measure][row];
        let is_unscaled_below = |sign: f64, limit: &dyn Fn(usize) -> f64| {
            (0..values.len()).all(|row| sign * unscaled(sum, row) <= limit(row) + ROUNDING * groups.totals[count][row])
        };
        let has_no_negative = is_unscaled_below(-1.0, &|_| 0.0);
        let is_within_counts = has_no_negative && is_unscaled_below(1.0, &|row| unscaled(count, row));
        let is_indicator = count == sum
            || (!is_paired && (is_known_indicator || total(sum) > 0.0) && is_within_counts && is_zero_or_one());
        let [range, last_range] = [0, usize::from(is_paired)].map(|argument| {
            let range = if count == sum { ValueRange::of([1.0]) } else { groups.sample.range(call, argument) };
            // If only rows that were read whole have values, the others add nothing.
            if range.is_empty() { ValueRange::of([0.0]) } else { range }
        });
        let is_positive = has_no_negative && range.low >= 0.0;
        let mean = total(sum) / total(count);
        CallEstimate { groups, call, formula, values, range, last_range, count, sum, is_positive, is_indicator, mean }
    }

    pub(super) fn value(&self, row: usize) -> f64 {
        self.values[row]
    }

    /// Whether the call's value grows with the number of rows, as a count or a sum does.
    pub(super) fn is_total(&self) -> bool {
        self.formula.is_total()
    }

    /// Whether the argument appears to be an indicator, and the block statistics do not contradict that. Blocks' totals
    /// alone cannot tell an indicator from a small count that is usually zero.
    pub(super) fn is_zero_or_one(&self) -> bool {
        self.is_indicator && self.range.low >= 0.0 && self.range.high <= 1.0
    }

    /// Whether a group's value is known exactly.
    pub(super) fn is_exact(&self, row: usize) -> bool {
        self.groups.is_complete(row) || !self.groups.census.is_empty() && self.formula == Formula::Count { count: 0 }
    }

    /// Whether no bound is known on what one of the table's rows can add to the call.
    pub(super) fn is_unbounded(&self) -> bool {
        !(self.range.hull(self.last_range).greatest_size().is_finite()
            && self.groups.sample.row_bounds.copies.is_finite())
    }

    /// How many of a group's rows the call has aggregated so far.
    pub(super) fn rows(&self, row: usize) -> f64 {
        self.groups.totals[self.count][row]
    }

    /// The part of [`rows`](Self::rows) that counts only for itself, in units of sampled rows.
    pub(super) fn unscaled_rows(&self, row: usize) -> f64 {
        self.groups.unscaled_totals[self.count][row]
    }

    /// How many of a group's rows stem from one sampled row, on average.
    pub(super) fn cluster_size(&self, row: usize) -> f64 {
        self.groups.moments.as_ref().map_or(1.0, |moments| moments[row].cluster_size(self.count))
    }

    /// Whether a group's sum comes from its extreme rows alone, as it does if the column is nearly always zero.
    pub(super) fn is_all_extreme(&self, row: usize) -> bool {
        let is_sampled_zero = |moments: &Vec<Moments<'_>>| moments[row].product(self.sum, self.sum) == 0.0;
        self.groups.moments.as_ref().is_some_and(is_sampled_zero) && self.groups.totals[self.sum][row] != 0.0
    }

    pub(super) fn mean_of(&self, row: usize) -> f64 {
        self.groups.totals[self.sum][row] / self.rows(row)
    }

    pub(super) fn pair_moments(&self, measures: Paired, row: usize) -> PairMoments {
        PairMoments::new(measures, |measure| self.groups.totals[measure][row])
    }

    /// The estimate's derivatives by the measures.
    pub(super) fn gradient(&self, row: usize) -> Gradient {
        let (rows, mean) = (self.rows(row), self.mean_of(row));
        match self.formula {
            Formula::Count { .. } | Formula::Sum { .. } => {
                let (scale, totals) = (self.groups.scale(row), &self.groups.totals);
                // Scaled to a known size, a total errs only as its mean over the group's rows does.
                let by_rows =
                    self.groups.census.get(row).map(|_| (0, -scale * (totals[self.sum][row] / totals[0][row])));
                [(self.sum, scale)].into_iter().chain(by_rows).collect()
            }
            Formula::Mean { count, sum } => vec![(sum, 1.0 / rows), (count, -mean / rows)],
            Formula::Variance { count, sum, squares, sqrt, .. } => {
                let variance = self.groups.totals[squares][row] / rows - mean * mean;
                let factor = if sqrt { 0.5 / self.value(row) } else { 1.0 } / self.most_rows(row);
                vec![(squares, factor), (sum, -2.0 * mean * factor), (count, (mean * mean - variance) * factor)]
            }
            Formula::Paired(measures) => self.pair_moments(measures, row).gradient(self.most_rows(row)),
        }
    }

    /// A model of the estimate's variance for independent rows, up to a factor common to all groups. Dividing by it
    /// makes the variances of different groups comparable.
    pub(super) fn unit_variance(&self, row: usize) -> f64 {
        let (value, unread) = (self.value(row), self.groups.frames[row].unread() * self.groups.active_share(row));
        match self.formula {
            Formula::Mean { .. } if self.is_indicator => unread * value * (1.0 - value) / self.rows(row),
            Formula::Sum { .. } if self.is_indicator => unread * value * value / self.groups.totals[self.sum][row],
            _ => unread * value * value / self.rows(row),
        }
    }

    /// How far down and up a few more or fewer typical rows would move the estimate. This keeps a count of few rows from
    /// seeming certain.
    pub(super) fn unseen_rows(&self, row: usize) -> (f64, f64) {
        if self.is_exact(row) {
            return (0.0, 0.0);
        }
        // Events that have been counted exactly cannot turn out to be fewer.
        let active = self.groups.active.get(row).filter(|_| self.is_zero_or_one() && self.mean_of(row) < 0.5);
        let fewer = active.map_or(UNSEEN_ROWS, |active| active.total(self.sum).min(UNSEEN_ROWS));
        let one_row = self.groups.frames[row].unread() * self.effect_of_one_row(row) * self.cluster_size(row);
        (fewer * one_row, UNSEEN_ROWS * one_row)
    }

    /// [`rows`](Self::rows), or what the sample alone made of them if that is more. Allowances that are a share of the
    /// group use this, so that reading on never widens them.
    pub(super) fn most_rows(&self, row: usize) -> f64 {
        self.rows(row).max(self.groups.sampled_totals[self.count][row] + self.unscaled_rows(row))
    }

    /// How far one more sampled row could move the estimate.
    pub(super) fn effect_of_one_row(&self, row: usize) -> f64 {
        let frame = self.groups.frames[row];
        let one_row = match self.formula {
            Formula::Count { .. } | Formula::Sum { .. } if self.is_indicator => frame.scale(),
            Formula::Mean { .. } if self.is_indicator => 1.0 / self.most_rows(row),
            // Any value that the sample has missed is taken to be like the only ones that are known, if bounds allow it.
            _ if self.is_all_extreme(row) => {
                let greatest = self.range.greatest_size();
                (self.value(row).abs() / self.unscaled_rows(row)).min(match self.formula {
                    Formula::Count { .. } | Formula::Sum { .. } => greatest * frame.scale(),
                    Formula::Mean { .. } => greatest / self.rows(row),
                    Formula::Variance { .. } | Formula::Paired(_) => f64::INFINITY,
                })
            }
            _ => self.value(row).abs() / self.most_rows(row),
        };
        // If a group's rows were mostly read whole, they say nothing of its unread ones. The other groups' may.
        let typical_row = match self.formula {
            _ if 2.0 * self.unscaled_rows(row) < self.rows(row) => 0.0,
            Formula::Count { .. } | Formula::Sum { .. } => self.mean.abs() * frame.scale(),
            Formula::Mean { .. } => self.mean.abs() / self.rows(row),
            Formula::Variance { .. } | Formula::Paired(_) => 0.0,
        };
        one_row.max(typical_row)
    }

    /// How far the estimate may have been rounded.
    pub(super) fn rounding(&self, row: usize) -> f64 {
        let is_rounded = self.groups.sample.is_reweighted() && !self.is_exact(row);
        if is_rounded { self.value(row).abs() / f64::from(1 << (ESTIMATE_BITS - 1)) } else { 0.0 }
    }

    /// What has already been added up, if the exact value cannot be less.
    pub(super) fn least_possible(&self, row: usize) -> Option<f64> {
        (self.is_total() && self.range.low >= 0.0).then(|| self.groups.totals_so_far[self.sum][row])
    }

    /// Clamps a limit to the values that the exact answer could have. A count, for example, is at least the count so
    /// far.
    pub(super) fn clamp_to_feasible(&self, row: usize, value: f64) -> f64 {
        if let Some(least) = self.least_possible(row).filter(|_| self.groups.sample.is_narrowing) {
            return value.max(least.min(self.value(row)));
        }
        match self.formula {
            Formula::Count { .. } => value.max(self.rows(row).min(self.value(row))),
            Formula::Variance { .. } => value.max(0.0),
            Formula::Paired(Paired { squares: Some(_), .. }) => value.clamp(-1.0, 1.0),
            Formula::Paired(_) => value,
            Formula::Mean { .. } if self.is_zero_or_one() && self.value(row) <= 1.0 => value.clamp(0.0, 1.0),
            _ if self.is_positive && self.value(row) >= 0.0 => value.max(0.0),
            _ => value,
        }
    }
}
