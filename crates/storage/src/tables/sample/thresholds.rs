//! The second step in finding a table's extreme rows: thresholds, chosen from the tally of all the candidates.
//!
//! The rows that a sum needs are in proportion to the mean square of the values that are left to chance. Taking a row as
//! extreme removes its square from that, and costs every query one more row to read. Each column's threshold is where
//! the saving most exceeds the cost. A column with a light tail, such as an identifier, saves nothing and gets none.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};

use super::screen::{Screen, ScreenedColumn, Tally, Threshold};

/// A column has a threshold only if that divides its mean square by at least this.
const GAIN_MIN: f64 = 1.05;
/// While the columns want more rows than the budget allows, their savings are discounted by this factor.
const DISCOUNT: f64 = 0.8;
/// Greater distances count as this, so that sums of squares stay finite.
const DISTANCE_MAX: f64 = 1e140;

/// Which of one build's candidates are extreme: those that exceed any column's threshold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thresholds(pub(super) Vec<Threshold>);

impl Thresholds {
    /// The thresholds for a build whose rows have this tally. The extreme rows are then within the screen's budget.
    pub fn choose(screen: &Screen, tally: &Tally) -> Thresholds {
        let budget = screen.budget(tally);
        // A query is taken to read about as many rows by chance as the budget allows for the extreme ones.
        let mut query_rows = budget as f64;
        loop {
            let best = Vec::from_iter(screen.columns.iter().filter_map(|it| best_threshold(it, tally, query_rows)));
            if best.iter().map(|&(_, rows)| rows).sum::<u64>() <= budget {
                return Thresholds(best.into_iter().map(|(threshold, _)| threshold).collect());
            }
            query_rows *= DISCOUNT;
        }
    }

    /// Marks the rows that are extreme, given the table's columns and which rows are candidates.
    pub fn extremes(&self, columns: &[ArrayRef], is_candidate: &BooleanBuffer) -> Result<BooleanBuffer, ArrowError> {
        let mut is_beyond = BooleanBuffer::new_unset(is_candidate.len());
        if is_candidate.count_set_bits() > 0 {
            for threshold in &self.0 {
                is_beyond = &is_beyond | &threshold.is_exceeded(&columns[threshold.column])?;
            }
        }
        Ok(&is_beyond & is_candidate)
    }
}

/// The threshold that saves the most for a query that reads `query_rows` by chance, and how many rows exceed it.
fn best_threshold(column: &ScreenedColumn, tally: &Tally, query_rows: f64) -> Option<(Threshold, u64)> {
    let buckets = Vec::from_iter(tally.buckets(column.usual.column));
    let squares_of = |(distances, count): &(Range<f64>, u64)| *count as f64 * distances.start.min(DISTANCE_MAX).powi(2);
    let mut squares_within = column.usual_square * tally.rows as f64;
    let all_squares = squares_within + buckets.iter().map(squares_of).sum::<f64>();
    let mut rows_beyond: u64 = buckets.iter().map(|&(_, count)| count).sum();

    let (mut best, mut best_saving, mut within) = (None, 0.0, column.usual);
    for bucket @ (distances, count) in &buckets {
        // Once a sum is as certain as a count, a query gains no more. This also limits the gain where the rest are zeros.
        let squares_of_count = (rows_beyond as f64 * distances.start.min(DISTANCE_MAX)).powi(2) / tally.rows as f64;
        let gain = all_squares / (squares_within + squares_of_count);
        let saving = query_rows * gain.ln() - rows_beyond as f64;
        // A threshold serves as a bound, which it is only if every row beyond it can be taken.
        let is_bound = tally.has_all_candidates_from(column.usual.column, distances.start);
        if is_bound && gain >= GAIN_MIN && gain.is_finite() && saving > best_saving {
            (best, best_saving) = (Some((within, rows_beyond)), saving);
        }
        // The threshold hugs the rows that are left, however far away the next one is, since it serves as their bound.
        within.distance = distances.end.next_down();
        squares_within += squares_of(bucket);
        rows_beyond -= count;
    }
    best
}
