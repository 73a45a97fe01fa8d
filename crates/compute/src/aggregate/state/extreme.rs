//! Minima and maxima, of stored values. A group with no values has NULL.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, Int32Type, Int64Type};

use super::{Input, Rows};
use crate::Result;
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::binary_of_values;
use crate::aggregate::column::for_each_null;

pub(super) fn accumulate(input: &Input, greatest: bool, rows: &Rows) -> Result<ArrayRef> {
    let column = input.column(rows)?.ordered();
    let mut extremes = Extremes::new(rows.groups, greatest);
    extremes.offer(&rows.route(&input.selection), &column.words);
    let (words, nulls) = extremes.finish();
    column.store(words, nulls)
}

pub(super) fn merge(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> Result<ArrayRef> {
    match columns[0].data_type() {
        DataType::Int32 => Ok(merge_words::<Int32Type>(columns, greatest, alignment)),
        DataType::Int64 => Ok(merge_words::<Int64Type>(columns, greatest, alignment)),
        _ => merge_strings(columns, greatest, alignment),
    }
}

fn merge_words<T>(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> ArrayRef
where
    T: ArrowPrimitiveType<Native: Ord>,
{
    let mut extremes = Extremes::new(alignment.groups(), greatest);
    for (column, targets) in alignment.targets_of(columns) {
        let words = column.as_primitive::<T>().values();
        if column.null_count() == 0 {
            extremes.offer(targets, words);
        } else {
            let mut routes = targets.to_vec();
            for_each_null(column.nulls(), |row| routes[row] = alignment.groups() as u32);
            extremes.offer(&routes, words);
        }
    }
    let (words, nulls) = extremes.finish();
    Arc::new(PrimitiveArray::<T>::new(words.into(), nulls))
}

fn merge_strings(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> Result<ArrayRef> {
    let mut extremes: Vec<Option<&[u8]>> = vec![None; alignment.groups()];
    for (column, targets) in alignment.targets_of(columns) {
        for (&group, value) in targets.iter().zip(column.as_binary::<i32>()) {
            let extreme = &mut extremes[group as usize];
            if value.is_some() && (extreme.is_none() || (value > *extreme) == greatest) {
                *extreme = value;
            }
        }
    }
    binary_of_values(extremes.into_iter())
}

/// The best word so far for each group, and for the bin.
struct Extremes<T> {
    words: Vec<T>,
    seen: Vec<bool>,
    greatest: bool,
}

impl<T: ArrowNativeTypeOp + Ord> Extremes<T> {
    fn new(groups: usize, greatest: bool) -> Self {
        let worst = if greatest { T::MIN_TOTAL_ORDER } else { T::MAX_TOTAL_ORDER };
        Extremes { words: vec![worst; groups + 1], seen: vec![false; groups + 1], greatest }
    }

    fn offer(&mut self, routes: &[u32], words: &[T]) {
        let (extremes, seen, greatest) = (&mut self.words[..], &mut self.seen[..], self.greatest);
        for (&group, &word) in routes.iter().zip(words) {
            let extreme = &mut extremes[group as usize];
            *extreme = if greatest { word.max(*extreme) } else { word.min(*extreme) };
            seen[group as usize] = true;
        }
    }

    fn finish(mut self) -> (Vec<T>, Option<NullBuffer>) {
        self.words.pop();
        self.seen.pop();
        let nulls = self.seen.contains(&false).then(|| NullBuffer::new(BooleanBuffer::from(self.seen)));
        for_each_null(nulls.as_ref(), |group| self.words[group] = T::ZERO);
        (self.words, nulls)
    }
}
