//! Taylor linearisation of one aggregate call: each group's estimate, and its gradient with respect to the measures.
//!
//! The gradient turns a block's measures into one number, from which `residuals` estimates a variance. A variance
//! cannot reflect what the sample does not contain, so this module also gives allowances for unseen rows, tails and
//! anomalies.

use firstlight_compute::aggregate::{Formula, Moments, Observations};

use super::anomalies::UnseenAnomalies;
use super::cut_sample::{CutSample, ESTIMATE_BITS};
use super::frame::SamplingFrame;
use super::tails::{SAFETY_FACTOR, Tails};

/// The 97.5% upper confidence limit of a Poisson mean after no events: the two-sided form of the rule of three.
const UNSEEN_ROWS: f64 = 3.7;

/// The relative error that is allowed for in a difference of two totals.
const ROUNDING: f64 = 1e-9;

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
    /// The observations of the sampled blocks, without those of the take-all stratum.
    pub(super) observations: Observations<'a>,
    /// Each group's moments, if the sample is of rows. Variances then come from these, and `observations` are of levels.
    pub(super) moments: Option<Vec<Moments<'a>>>,
}

/// One call's estimates for all the groups.
pub(super) struct CallEstimate<'a> {
    groups: &'a Groups<'a>,
    /// The call's position in the aggregation.
    pub(super) call: usize,
    pub(super) formula: Formula,
    /// Each group's point estimate, with NaN for NULL.
    values: Vec<f64>,
    pub(super) tails: Option<&'a Tails>,
    anomalies: UnseenAnomalies,
    /// The position of the measure that counts the call's rows.
    pub(super) count: usize,
    /// The position of the measure that sums its argument. For a count, this equals `count`.
    pub(super) sum: usize,
    /// Whether no observed block has a negative sum.
    is_positive: bool,
    /// Whether the argument appears to be an indicator variable: always zero or one.
    pub(super) is_indicator: bool,
    /// The argument's mean over all the groups, outside the take-all stratum.
    mean: f64,
}

/// Pairs of a measure and the estimate's derivative by it. A block's linearised contribution is their dot product with
/// its measures.
pub(super) type Gradient = [(usize, f64); 3];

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
        };
        let entries = || (0..values.len()).flat_map(|row| groups.observations.of(row)).map(|entry| entry.measures);
        let total =
            |measure: usize| groups.sampled_totals[measure].iter().filter(|total| total.is_finite()).sum::<f64>();
        let is_count_like = |entry: &[f64]| entry[sum] == entry[sum] as u32 as f64 && entry[sum] <= entry[count];
        let is_zero_or_one = || match &groups.moments {
            Some(moments) => moments.iter().all(|it| it.is_zero_or_one(count, sum)),
            None => entries().all(is_count_like),
        };
        // The rows that count only for themselves were chosen for being unlike the sampled ones, so they are checked too.
        let unscaled = |measure: usize, row: usize| groups.totals[measure][row] - groups.sampled_totals[measure][row];
        let is_unscaled_below = |sign: f64, limit: &dyn Fn(usize) -> f64| {
            (0..values.len()).all(|row| sign * unscaled(sum, row) <= limit(row) + ROUNDING * groups.totals[count][row])
        };
        let has_no_negative = is_unscaled_below(-1.0, &|_| 0.0);
        let is_within_counts = has_no_negative && is_unscaled_below(1.0, &|row| unscaled(count, row));
        let is_indicator =
            count == sum || ((is_known_indicator || total(sum) > 0.0) && is_within_counts && is_zero_or_one());
        let is_positive = is_indicator || (has_no_negative && entries().all(|entry| entry[sum] >= 0.0));
        let mean = total(sum) / total(count);
        let tails = groups.sample.tails(call);
        let anomalies = groups.sample.anomalies(call);
        CallEstimate { groups, call, formula, values, tails, anomalies, count, sum, is_positive, is_indicator, mean }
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
        self.is_indicator && self.tails.is_none_or(Tails::is_within_zero_and_one)
    }

    /// Whether no bound is known on the call's argument, so that only the sample says how large it can be.
    pub(super) fn is_unbounded(&self) -> bool {
        self.tails.is_none() && !self.is_indicator
    }

    /// How many of a group's rows the call has aggregated so far.
    pub(super) fn rows(&self, row: usize) -> f64 {
        self.groups.totals[self.count][row]
    }

    /// The part of [`rows`](Self::rows) that counts only for itself, in units of sampled rows.
    pub(super) fn unscaled_rows(&self, row: usize) -> f64 {
        self.rows(row) - self.groups.sampled_totals[self.count][row]
    }

    /// How many of a group's rows stem from one sampled row, on average.
    fn cluster_size(&self, row: usize) -> f64 {
        self.groups.moments.as_ref().map_or(1.0, |moments| moments[row].cluster_size(self.count))
    }

    /// Whether a group's sum comes from its extreme rows alone, as it does if the column is nearly always zero.
    pub(super) fn is_all_extreme(&self, row: usize) -> bool {
        let is_sampled_zero = |moments: &Vec<Moments<'_>>| moments[row].product(self.sum, self.sum) == 0.0;
        self.groups.moments.as_ref().is_some_and(is_sampled_zero) && self.groups.totals[self.sum][row] != 0.0
    }

    fn mean_of(&self, row: usize) -> f64 {
        self.groups.totals[self.sum][row] / self.rows(row)
    }

    /// The estimate's derivatives by the measures.
    pub(super) fn gradient(&self, row: usize) -> Gradient {
        const NONE: (usize, f64) = (0, 0.0);
        let (rows, mean) = (self.rows(row), self.mean_of(row));
        match self.formula {
            Formula::Count { .. } | Formula::Sum { .. } => [(self.sum, self.groups.frames[row].scale()), NONE, NONE],
            Formula::Mean { count, sum } => [(sum, 1.0 / rows), (count, -mean / rows), NONE],
            Formula::Variance { count, sum, squares, sqrt, .. } => {
                let variance = self.groups.totals[squares][row] / rows - mean * mean;
                let factor = if sqrt { 0.5 / self.value(row) } else { 1.0 } / rows;
                [(squares, factor), (sum, -2.0 * mean * factor), (count, (mean * mean - variance) * factor)]
            }
        }
    }

    /// A model of the estimate's variance for independent rows, up to a factor common to all groups. Dividing by it
    /// makes the variances of different groups comparable.
    pub(super) fn unit_variance(&self, row: usize) -> f64 {
        let (value, unread) = (self.value(row), self.groups.frames[row].unread());
        match self.formula {
            Formula::Mean { .. } if self.is_indicator => unread * value * (1.0 - value) / self.rows(row),
            Formula::Sum { .. } if self.is_indicator => unread * value * value / self.groups.totals[self.sum][row],
            _ => unread * value * value / self.rows(row),
        }
    }

    /// How far a few rows unlike any seen would move the estimate. This keeps a rate of zero from seeming certain.
    pub(super) fn unseen_rows(&self, row: usize) -> f64 {
        let keys = self.groups.sample.keys.filter(|keys| !keys.key_counts.contains(&self.call));
        let in_large_key = keys.map_or(0.0, |keys| keys.rows_in_a_large_key(self.groups, row));
        let together = self.cluster_size(row).max(in_large_key);
        UNSEEN_ROWS * self.groups.frames[row].unread() * self.effect_of_one_row(row) * together
    }

    /// How far one more sampled row could move the estimate.
    pub(super) fn effect_of_one_row(&self, row: usize) -> f64 {
        let frame = self.groups.frames[row];
        let one_row = match self.formula {
            Formula::Count { .. } | Formula::Sum { .. } if self.is_indicator => frame.scale(),
            Formula::Mean { .. } if self.is_indicator => 1.0 / self.rows(row),
            // Any value that the sample has missed is taken to be like the only ones that are known, if bounds allow it.
            _ if self.is_all_extreme(row) => {
                let greatest = self.tails.map_or(f64::INFINITY, Tails::greatest_size);
                (self.value(row).abs() / self.unscaled_rows(row)).min(match self.formula {
                    Formula::Count { .. } | Formula::Sum { .. } => greatest * frame.scale(),
                    Formula::Mean { .. } => greatest / self.rows(row),
                    Formula::Variance { .. } => f64::INFINITY,
                })
            }
            _ => self.value(row).abs() / self.rows(row),
        };
        // If a group's rows were mostly read whole, they say nothing of its unread ones. The other groups' may.
        let typical_row = match self.formula {
            _ if 2.0 * self.unscaled_rows(row) < self.rows(row) => 0.0,
            Formula::Count { .. } | Formula::Sum { .. } => self.mean.abs() * frame.scale(),
            Formula::Mean { .. } => self.mean.abs() / self.rows(row),
            Formula::Variance { .. } => 0.0,
        };
        one_row.max(typical_row)
    }

    /// How far the estimate may have been rounded.
    pub(super) fn rounding(&self, row: usize) -> f64 {
        let is_rounded = self.groups.sample.is_reweighted() && !self.groups.frames[row].is_complete;
        if is_rounded { self.value(row).abs() / f64::from(1 << (ESTIMATE_BITS - 1)) } else { 0.0 }
    }

    /// How far the estimate could be moved by anomalous blocks of a kind that the sample does not yet contain.
    pub(super) fn unseen_anomalies(&self, row: usize) -> f64 {
        let (UnseenAnomalies { rows, possible, certain }, frame) = (self.anomalies, self.groups.frames[row]);
        if rows == 0.0 || frame.is_complete {
            return 0.0;
        }
        // For a uniform distribution from zero, the range is twice the mean, and its square is twelve times the
        // variance. A block's real range may be far more, owing to a few values in the tail. So the real range is used
        // only where rows have certainly moved, or where mixed signs make the mean no guide.
        let span = self.tails.map_or(0.0, Tails::span);
        let by_span = span * if self.is_positive { certain.spans } else { possible.spans };
        let shift = by_span.max(2.0 * self.mean_of(row).abs() * possible.spans);
        let grown = |variance: f64| variance + (12.0 * variance * possible.squares).max(span * span * certain.squares);
        let effect = match self.formula {
            Formula::Mean { .. } if self.is_indicator => rows,
            Formula::Mean { .. } => shift,
            Formula::Variance { sqrt: true, .. } => grown(self.value(row).powi(2)).sqrt() - self.value(row),
            Formula::Variance { .. } => grown(self.value(row)) - self.value(row),
            _ if self.is_indicator => rows * self.groups.totals[0][row] * frame.scale(),
            Formula::Count { .. } | Formula::Sum { .. } => shift * self.rows(row) * frame.scale(),
        };
        SAFETY_FACTOR * effect
    }

    /// How far down, and how far up, the extreme values that the block statistics show could move the estimate.
    pub(super) fn unseen_tails(&self, row: usize) -> (f64, f64) {
        let Some(Tails { upper, lower }) = self.tails.filter(|_| !self.groups.frames[row].is_complete) else {
            return (0.0, 0.0);
        };
        let (scale, mean) = (self.groups.frames[row].scale(), self.mean_of(row));
        let rows = self.rows(row) * scale;
        // A group whose values are small is less likely to contain an extreme one. Which groups happened to own the
        // take-all stratum's extremes says nothing about that.
        let sampled_mean = self.groups.sampled_totals[self.sum][row] / self.groups.sampled_totals[self.count][row];
        let size = if self.is_positive && self.mean > 0.0 && sampled_mean.is_finite() {
            sampled_mean / self.mean
        } else {
            1.0
        };
        // But where unseen values could rival the sum over all groups, a small mean so far is no guide either.
        let is_dominated = upper.unseen_sum(1.0, scale) > 0.25 * self.mean * self.groups.sample.scan.whole.weight;
        let size = if is_dominated { size.max(1.0) } else { size };
        // A join repeats an extreme row as often as any other.
        let copies = self.cluster_size(row);
        let share = (size * rows / copies / self.groups.sample.scan.whole.weight).clamp(f64::MIN_POSITIVE, 1.0);
        let (down, up) = (copies * lower.unseen_sum(share, scale), copies * upper.unseen_sum(share, scale));
        match self.formula {
            Formula::Count { .. } => (0.0, 0.0),
            Formula::Sum { .. } => (down, up),
            Formula::Mean { .. } => (down / rows, up / rows),
            Formula::Variance { sqrt, .. } => {
                let more = (upper.unseen_squares(share, scale, mean) + lower.unseen_squares(share, scale, -mean))
                    * copies
                    / rows;
                (0.0, if sqrt { self.value(row).hypot(more.sqrt()) - self.value(row) } else { more })
            }
        }
    }

    /// Clamps a limit to the values that the exact answer could have. A count, for example, is at least the count so
    /// far.
    pub(super) fn clamp_to_feasible(&self, row: usize, value: f64) -> f64 {
        match self.formula {
            Formula::Count { .. } => value.max(self.rows(row).min(self.value(row))),
            Formula::Variance { .. } => value.max(0.0),
            Formula::Mean { .. } if self.is_indicator && self.value(row) <= 1.0 => value.clamp(0.0, 1.0),
            _ if self.is_positive && self.value(row) >= 0.0 => value.max(0.0),
            _ => value,
        }
    }
}
