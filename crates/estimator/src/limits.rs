//! Limits on an expression of the calls, for deciding whether a group could pass a `HAVING` or reach a top k.
//!
//! Invariant: unlike intervals, limits always exist. Where nothing is known, they are infinite.

use firstlight_compute::aggregate::{Aggregation, Formula};
use firstlight_compute::{Page, Result};

use super::cell::OutputColumn;
use super::cut_sample::CutSample;
use super::floats::floats;
use super::reason::Reason;
use super::selection_bias::Selection;

/// A total that was seen too seldom for an interval may be off by this many times its estimate. Ten expected rows give
/// one or none once in 2,000 samples.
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
        let total = match output.calls[..] {
            [call] if aggregation.formulas()[call].is_some_and(Formula::is_total) => floats(&calls[call])?,
            _ => Vec::new(),
        };
        let values = floats(&(output.evaluate)(&[keys, calls].concat())?)?;
        let intervals = self.intervals(aggregation, page, &[output], &Selection::default())?;
        let column = &intervals.columns[0];
        let of_row = |(row, &value): (usize, &f64)| {
            let is_rare_total = column.reason == Some(Reason::RareGroup) && total.get(row) == Some(&value);
            let margin = RARE_TOTAL_FACTOR * value.abs().max(intervals.scale);
            let (low, high, error_scale) = match column.cells[row] {
                Some(cell) => (cell.low, cell.high, cell.error_scale),
                None if is_rare_total => (value - margin, value + margin, 0.0),
                None => (f64::NEG_INFINITY, f64::INFINITY, 0.0),
            };
            let tolerance = self.until_error.unwrap_or(0.0) * error_scale;
            Limits { value, low, high, tolerance }
        };
        Ok(values.iter().enumerate().map(of_row).collect())
    }
}
