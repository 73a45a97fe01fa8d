//! Counts of rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;

use super::{GroupedRows, Selection};
use crate::aggregate::alignment::Alignment;

/// Counts each group's selected rows.
pub(super) fn accumulate(selection: &Selection, rows: &GroupedRows) -> ArrayRef {
    Arc::new(Int64Array::new(rows.counts(selection), None))
}

pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment) -> ArrayRef {
    let mut totals = vec![0; alignment.groups()];
    for (column, targets) in alignment.targets_of(columns) {
        let counts = column.as_primitive::<Int64Type>().values();
        targets.iter().zip(counts).for_each(|(&group, count)| totals[group as usize] += count);
    }
    Arc::new(Int64Array::from(totals))
}
