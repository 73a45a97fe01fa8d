//! Limits on an expression of the calls, for deciding whether a group could pass a `HAVING` or reach a top k.
//!
//! Invariant: unlike intervals, limits always exist. Where nothing is known, they are infinite.

use firstlight_compute::aggregate::Aggregation;
use firstlight_compute::{Page, Result};

use super::cell::OutputColumn;
use super::cut_sample::CutSample;
use super::floats::floats;
use super::linearisation::CallEstimate;
use super::margin::Margin;

/// A total that was seen too seldom for an interval may be off by this many times its estimate, or times the most that
/// one sampled unit could add. Ten expected rows give one or none once in 2,000 samples.
const RARE_TOTAL_FACTOR: f64 = 10.0;

/// What is known of an expression's exact value in one group.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The estimate, or NaN for NULL.
    pub value: f64,
    /// The lower 95% limit.
    pub low: f64,
    /// The upper 95% limit.
    pub high: f64,
    /// The error that the job's `until_error` allows in it.
    pub tolerance: f64,
}

impl CutSample<'_> {
    /// The estimated rows of each group of `page`. They are zero if the aggregation has no measures.
    pub fn group_sizes(&self, aggregation: &Aggregation, page: &Page) -> Result<Vec<f64>> {
        if let census @ [_, ..] = &self.census(aggregation, page)[..] {
            return Ok(census.iter().map(|group| group.rows).collect());
        }
        let frames = self.frames(&aggregation.evaluate(page)?.0, page.rows())?;
        let totals = self.totals(aggregation, page, &frames).weighted;
        Ok(frames
            .iter()
            .enumerate()
            .map(|(row, it)| totals.first().map_or(0.0, |rows| rows[row] * it.scale()))
            .collect())
    }

    /// The limits of `output` in each row of `page`.
    pub fn limits(&self, aggregation: &Aggregation, page: &Page, output: OutputColumn<'_>) -> Result<Vec<Limits>> {
        let (keys, calls) = self.evaluate(aggregation, page)?;
        let values = floats(&(output.evaluate)(&[keys, calls].concat())?)?;
        let cells = self.cells_with_rare_totals(aggregation, page, &output)?;
        let of_row = |(row, &value): (usize, &f64)| {
            let (low, high, error_scale) = match cells[row] {
                Ok(cell) => (cell.low, cell.high, cell.error_scale),
                Err(_) => (f64::NEG_INFINITY, f64::INFINITY, 0.0),
            };
            let tolerance = self.until_error.unwrap_or(0.0) * error_scale;
            Limits { value, low, high, tolerance }
        };
        Ok(values.iter().enumerate().map(of_row).collect())
    }
}

impl CallEstimate<'_> {
    /// The margin of a total that has no usable variance. It rests on the argument's bounds, as the values that were
    /// read may all be zero.
    pub(super) fn margin_of_rare_total(&self, row: usize) -> Margin {
        let rows_behind_a_unit = self.groups.scale(row) * self.rows_in_a_unit(row);
        let reach = |bound: f64| RARE_TOTAL_FACTOR * self.value(row).abs().max(rows_behind_a_unit * bound);
        let (down, up) = self.room_for_unseen(row);
        Margin { down: vec![-reach(-self.range.low).max(down)], up: vec![reach(self.range.high).max(up)] }
    }
}
