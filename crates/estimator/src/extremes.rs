//! The certain interval of a minimum or a maximum: from its value so far to the index's bound on the unread rows.
//!
//! The sample's extreme rows are read first, and the bounds leave them out. So the maximum of a heavy tail is often exact.

use arrow::array::ArrayRef;
use firstlight_compute::Result;
use firstlight_compute::aggregate::Function;

use super::cell::CellEstimate;
use super::cut_sample::CutSample;
use super::floats::floats;
use super::reason::Reason;

impl CutSample<'_> {
    /// The intervals of `call`, given its values `so_far`, if it is a minimum or a maximum of numbers and this is a sample
    /// of rows.
    pub(super) fn extreme_cells(
        &self,
        (call, function): (usize, Function),
        so_far: &ArrayRef,
    ) -> Result<Option<Vec<Result<CellEstimate, Reason>>>> {
        let is_extreme = matches!(function, Function::Min | Function::Max) && so_far.data_type().is_numeric();
        if !is_extreme || !self.has_whole_level() || self.keys.is_some() {
            return Ok(None);
        }
        let range = self.range(call, 0);
        let cell = |value: f64| {
            let (low, high) =
                if function == Function::Max { (value, value.max(range.high)) } else { (value.min(range.low), value) };
            let cell = CellEstimate { value, low, high, error_scale: value.abs() };
            if (high - low).is_finite() { Ok(cell) } else { Err(Reason::Extreme) }
        };
        Ok(Some(floats(so_far)?.into_iter().map(cell).collect()))
    }
}
