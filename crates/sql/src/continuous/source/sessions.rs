//! Cuts a source's rows into sessions.
//!
//! Invariant: a session ends one gap after its last row, and is published in the step that holds the moment before that. A
//! session that the end of the step has cut short would end after the step, so it is never taken for a whole one.

use std::sync::Arc;

use arrow::array::{AsArray, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::{SortColumn, lexsort_to_indices, partition};
use arrow::datatypes::TimestampMicrosecondType;

use super::time_bounds::Span;
use crate::error::Result;
use crate::operators::RowBatch;

/// A call of `SESSION`, with the places of its columns in the source.
pub(super) struct Sessions {
    pub gap: i64,
    pub cut_every: i64,
    pub keys: Vec<usize>,
}

impl Sessions {
    /// Where the last row lies, from the moment at which its session is published.
    pub(super) fn last_rows(&self) -> Span {
        Span::at(1 - self.gap)
    }

    /// Where the rows lie that tell which sessions end at a moment, and what they hold.
    pub(super) fn reach(&self) -> Span {
        Span { least: self.gap.saturating_add(self.cut_every).saturating_neg(), greatest: 0 }
    }

    /// Those of `rows` whose sessions end in `step`, with each one's start and end as two more columns.
    pub(super) fn ending_in(&self, step: Span, rows: &RowBatch, time: usize) -> Result<RowBatch> {
        let order = self.keys.iter().chain([&time]).map(|&place| rows.columns[place].clone());
        let order = Vec::from_iter(order.map(|values| SortColumn { values, options: None }));
        let rows = rows.take(&lexsort_to_indices(&order, None)?)?;
        let times = rows.columns[time].as_primitive::<TimestampMicrosecondType>().values();
        let goes_on = |last: &i64, next: &i64| {
            next - last < self.gap && last.div_euclid(self.cut_every) == next.div_euclid(self.cut_every)
        };
        let (mut taken, mut starts, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        for group in partition(&Vec::from_iter(self.keys.iter().map(|&key| rows.columns[key].clone())))?.ranges() {
            let mut next = group.start as u32;
            for session in times[group].chunk_by(goes_on) {
                let (places, end) = (next..next + session.len() as u32, session[session.len() - 1] + self.gap);
                next = places.end;
                if step.contains(end - 1) {
                    taken.extend(places);
                    starts.resize(taken.len(), session[0]);
                    ends.resize(taken.len(), end);
                }
            }
        }
        let mut ended = rows.take(&UInt32Array::from(taken))?;
        ended.columns.extend([starts, ends].map(|bounds| Arc::new(TimestampMicrosecondArray::from(bounds)) as _));
        Ok(ended)
    }
}
