//! Counts of rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Int64Type;

use super::{GroupedRows, Selection};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::column::for_each_null;
use crate::aggregate::scatter::count_by_group;

/// Counts each group's selected rows. If the others are few, it visits only those.
pub(super) fn accumulate(selection: &Selection, rows: &GroupedRows) -> ArrayRef {
    let group = |row: usize| rows.group_of_row[row] as usize;
    let counts = match rows.mask(selection) {
        None => rows.sizes.clone(),
        Some(mask) if 5 * mask.null_count() < mask.len() => {
            let mut counts = rows.sizes.to_vec();
            for_each_null(Some(&mask), |row| counts[group(row)] -= 1);
            counts.into()
        }
        Some(_) => ScalarBuffer::from(count_by_group(&rows.route(selection), rows.groups + 1)).slice(0, rows.groups),
    };
    Arc::new(Int64Array::new(counts, None))
}

pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment) -> ArrayRef {
    let mut totals = vec![0; alignment.groups()];
    for (column, targets) in alignment.targets_of(columns) {
        let counts = column.as_primitive::<Int64Type>().values();
        targets.iter().zip(counts).for_each(|(&group, count)| totals[group as usize] += count);
    }
    Arc::new(Int64Array::from(totals))
}
