//! Gauges: one call's estimate for each group, and how each block's measures would move it.

use super::frame::Frame;
use super::incidents::Unseen;
use super::peaks::{Peaks, ROOM};
use super::sample::BlockSample;
use firstlight_compute::aggregate::{Formula, Observations};

/// Having seen none of a thing, one can be 97.5% sure that a sample like this holds fewer than this many on average.
const UNSEEN_ROWS: f64 = 3.7;

/// The rows of a page that are to have intervals.
pub(super) struct Groups<'a> {
    pub(super) sample: &'a BlockSample<'a>,
    pub(super) frames: Vec<&'a Frame>,
    /// By measure, then by row: see [`Totals`](super::sample::Totals) for these two.
    pub(super) totals: Vec<Vec<f64>>,
    pub(super) sampled_totals: Vec<Vec<f64>>,
    /// Those of the sampled blocks only.
    pub(super) observations: Observations<'a>,
}

/// One call, over all the groups.
pub(super) struct Gauge<'a> {
    groups: &'a Groups<'a>,
    formula: Formula,
    /// NaN for NULL.
    values: Vec<f64>,
    pub(super) peaks: Option<&'a Peaks>,
    incidents: Unseen,
    /// The places of the call's count, and of the total of its argument (for a count, the same).
    pub(super) count: usize,
    pub(super) sum: usize,
    /// No block has given a negative sum.
    is_positive: bool,
    /// The argument looks as if it is always zero or one.
    pub(super) is_indicator: bool,
    /// The argument's mean over all the groups.
    mean: f64,
}

/// A block adds the sum of these measures, each times its factor, to an estimate.
pub(super) type Slopes = [(usize, f64); 3];

impl<'a> Gauge<'a> {
    /// A column that calls itself a rate, `in_rate`, is believed even if all its values so far are zero.
    pub(super) fn new(groups: &'a Groups<'a>, call: usize, formula: Formula, values: Vec<f64>, in_rate: bool) -> Self {
        let (count, sum) = match formula {
            Formula::Count { count } => (count, count),
            Formula::Sum { count, sum } | Formula::Mean { count, sum } | Formula::Variance { count, sum, .. } => {
                (count, sum)
            }
        };
        let entries = || (0..values.len()).flat_map(|row| groups.observations.of(row)).map(|entry| entry.measures);
        let total = |measure: usize| groups.totals[measure].iter().filter(|total| total.is_finite()).sum::<f64>();
        let is_tally = |entry: &[f64]| entry[sum] == entry[sum] as u32 as f64 && entry[sum] <= entry[count];
        let is_indicator = count == sum || ((in_rate || total(sum) > 0.0) && entries().all(is_tally));
        let is_positive = is_indicator || entries().all(|entry| entry[sum] >= 0.0);
        let (peaks, mean) = (groups.sample.peaks(call), total(sum) / total(count));
        let incidents = groups.sample.incidents(call);
        Gauge { groups, formula, values, peaks, incidents, count, sum, is_positive, is_indicator, mean }
    }

    pub(super) fn value(&self, row: usize) -> f64 {
        self.values[row]
    }

    /// Whether it grows with the rows, as a count or a sum does.
    pub(super) fn is_total(&self) -> bool {
        self.formula.is_total()
    }

    /// Whether nothing but the sample says how large its argument can be.
    pub(super) fn is_blind(&self) -> bool {
        self.peaks.is_none() && !self.is_indicator
    }

    /// The rows of a group that have gone into it so far.
    pub(super) fn rows(&self, row: usize) -> f64 {
        self.groups.totals[self.count][row]
    }

    fn mean_of(&self, row: usize) -> f64 {
        self.groups.totals[self.sum][row] / self.rows(row)
    }

    /// The estimate's derivatives by the measures.
    pub(super) fn slopes(&self, row: usize) -> Slopes {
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

    /// A variance that the estimate's is about proportional to, from group to group, if rows are independent.
    pub(super) fn unit_variance(&self, row: usize) -> f64 {
        let (value, unread) = (self.value(row), self.groups.frames[row].unread());
        match self.formula {
            Formula::Mean { .. } if self.is_indicator => unread * value * (1.0 - value) / self.rows(row),
            Formula::Sum { .. } if self.is_indicator => unread * value * value / self.groups.totals[self.sum][row],
            _ => unread * value * value / self.rows(row),
        }
    }

    /// How far a few rows unlike any seen would move the estimate. It keeps a rate of zero from seeming certain.
    pub(super) fn unseen_rows(&self, row: usize) -> f64 {
        let frame = self.groups.frames[row];
        let one_row = match self.formula {
            Formula::Count { .. } | Formula::Sum { .. } if self.is_indicator => frame.scale(),
            Formula::Mean { .. } if self.is_indicator => 1.0 / self.rows(row),
            _ => self.value(row).abs() / self.rows(row),
        };
        UNSEEN_ROWS * frame.unread() * one_row
    }

    /// How far the odd blocks that the index shows, and of which none has been read, could move the estimate.
    pub(super) fn unseen_incidents(&self, row: usize) -> f64 {
        let (Unseen { rows, possible, lift }, frame) = (self.incidents, self.groups.frames[row]);
        if rows == 0.0 || frame.is_complete {
            return 0.0;
        }
        // Evenly spread values have a span of twice their mean, and its square is twelve times their variance. The true
        // span may be far more, owing to a thin tail. It counts where rows surely moved, or have no mean to go by.
        let span = self.peaks.map_or(0.0, Peaks::span);
        let by_span = span * if self.is_positive { lift.spans } else { possible.spans };
        let shift = by_span.max(2.0 * self.mean_of(row).abs() * possible.spans);
        let grown = |variance: f64| variance + (12.0 * variance * possible.squares).max(span * span * lift.squares);
        let effect = match self.formula {
            Formula::Mean { .. } if self.is_indicator => rows,
            Formula::Mean { .. } => shift,
            Formula::Variance { sqrt: true, .. } => grown(self.value(row).powi(2)).sqrt() - self.value(row),
            Formula::Variance { .. } => grown(self.value(row)) - self.value(row),
            _ if self.is_indicator => rows * self.groups.totals[0][row] * frame.scale(),
            Formula::Count { .. } | Formula::Sum { .. } => shift * self.rows(row) * frame.scale(),
        };
        ROOM * effect
    }

    /// How far down, and up, the peaks that the index shows in other blocks could move the estimate.
    pub(super) fn unseen_peaks(&self, row: usize) -> (f64, f64) {
        let Some(Peaks { upper, lower }) = self.peaks.filter(|_| !self.groups.frames[row].is_complete) else {
            return (0.0, 0.0);
        };
        let (scale, mean) = (self.groups.frames[row].scale(), self.mean_of(row));
        let rows = self.rows(row) * scale;
        // A group of small values is the less likely to own a peak.
        let size = if self.is_positive && self.mean > 0.0 { mean / self.mean } else { 1.0 };
        let share = (size * rows / self.groups.sample.scan.whole.weight).clamp(f64::MIN_POSITIVE, 1.0);
        let (down, up) = (lower.hidden_sum(share, scale), upper.hidden_sum(share, scale));
        match self.formula {
            Formula::Count { .. } => (0.0, 0.0),
            Formula::Sum { .. } => (down, up),
            Formula::Mean { .. } => (down / rows, up / rows),
            Formula::Variance { sqrt, .. } => {
                let more =
                    (upper.hidden_squares(share, scale, mean) + lower.hidden_squares(share, scale, -mean)) / rows;
                (0.0, if sqrt { self.value(row).hypot(more.sqrt()) - self.value(row) } else { more })
            }
        }
    }

    /// The nearest value that the exact answer could have.
    pub(super) fn possible(&self, row: usize, value: f64) -> f64 {
        match self.formula {
            Formula::Count { .. } => value.max(self.rows(row).min(self.value(row))),
            Formula::Variance { .. } => value.max(0.0),
            Formula::Mean { .. } if self.is_indicator && self.value(row) <= 1.0 => value.clamp(0.0, 1.0),
            _ if self.is_positive && self.value(row) >= 0.0 => value.max(0.0),
            _ => value,
        }
    }
}
