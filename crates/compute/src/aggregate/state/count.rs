//! Counts of rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;

use super::{GroupedRows, Selection};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::column::for_each_null;

/// Counts each group's selected rows. It visits only the selected rows or only the others, whichever are fewer.
pub(super) fn accumulate(selection: &Selection, rows: &GroupedRows) -> ArrayRef {
    let group = |row: usize| rows.group_of_row[row] as usize;
    let counts = match rows.mask(selection) {
        None => rows.sizes.clone(),
        Some(mask) if 2 * mask.null_count() < mask.len() => {
            let mut counts = rows.sizes.to_vec();
            for_each_null(Some(&mask), |row| counts[group(row)] -= 1);
            counts.into()
        }
        Some(mask) => {
            let mut counts = vec![0; rows.groups];
            mask.valid_indices().for_each(|row| counts[group(row)] += 1);
            counts.into()
        }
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
