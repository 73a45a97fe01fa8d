//! Each group's distinct values, for `DISTINCT` aggregates. For percentiles, each value also has a count.
//!
//! Invariant: a group's list is in order, and has no repeats and no NULLs. The whole list lies in one row of one page.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowPrimitiveType, AsArray, Int64Array, ListArray, PrimitiveArray, StructArray};
use arrow::datatypes::{DataType, Field, Fields, Int32Type, Int64Type};

use super::pairs::{self, DistinctWords};
use super::union::{ListEntry, Merger, Value};
use super::{ComparedArgument, GroupedRows, Selection};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::{binary_of_values, binary_rows, list_field, list_of};
use crate::budget;
use crate::error::Result;

/// A view of a column of lists, without whatever lies outside a slice.
pub(in crate::aggregate) struct Lists {
    /// Where each group's entries start, and where the last's end.
    pub offsets: Vec<usize>,
    /// Every entry's stored value.
    pub values: ArrayRef,
    /// Every entry's count, in lists that have counts.
    pub counts: Option<Int64Array>,
}

impl Lists {
    pub fn new(column: &ArrayRef) -> Lists {
        let lists: &ListArray = column.as_list();
        let start = lists.value_offsets()[0];
        let offsets: Vec<usize> = lists.value_offsets().iter().map(|offset| (offset - start) as usize).collect();
        let entries = lists.values().slice(start as usize, offsets[offsets.len() - 1]);
        match entries.as_struct_opt() {
            Some(pairs) => {
                Lists { offsets, values: pairs.column(0).clone(), counts: Some(pairs.column(1).as_primitive().clone()) }
            }
            None => Lists { offsets, values: entries, counts: None },
        }
    }

    /// How many distinct values each group has.
    pub fn lengths(&self) -> Vec<i64> {
        self.offsets.windows(2).map(|span| (span[1] - span[0]) as i64).collect()
    }
}

pub(super) fn stored_type(value: DataType, counted: bool) -> DataType {
    DataType::List(list_field(if counted { DataType::Struct(pair_fields(value)) } else { value }))
}

pub(super) fn accumulate(input: &ComparedArgument, counted: bool, rows: &GroupedRows) -> Result<ArrayRef> {
    let column = input.column(rows)?.into_ordered();
    let packed = pairs::distinct(&rows.route(&input.selection), &column.words, column.bounds(), rows.groups, counted);
    let DistinctWords { ends, mut words, counts } =
        packed.unwrap_or_else(|| sort_each_group(&column.words, &input.selection, counted, rows));
    words.shrink_to_fit();
    assemble(&ends, column.store(words, None)?, counts)
}

fn sort_each_group(all: &[i64], selection: &Selection, counted: bool, rows: &GroupedRows) -> DistinctWords {
    let (mut words, mut counts) = (Vec::with_capacity(all.len()), Vec::new());
    let mut ends = Vec::with_capacity(rows.groups);
    rows.for_each_group(selection, all, |group| {
        group.sort_unstable();
        for repeats in group.chunk_by(PartialEq::eq) {
            words.push(repeats[0]);
            counts.extend(counted.then_some(repeats.len() as i64));
        }
        ends.push(words.len());
    });
    DistinctWords { ends, words, counts: counted.then_some(counts) }
}

pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment) -> Result<ArrayRef> {
    let lists: Vec<Lists> = columns.iter().map(|column| Lists::new(column)).collect();
    budget::reserve_if_large(merging_bytes(&lists))?;
    match lists[0].values.data_type() {
        DataType::Int32 => merge_words::<Int32Type>(&lists, alignment),
        DataType::Int64 => merge_words::<Int64Type>(&lists, alignment),
        _ => {
            let strings: Vec<Vec<&[u8]>> = lists.iter().map(|lists| binary_rows(&[&lists.values])).collect();
            let (ends, strings, counts) = merge_values(&lists, strings.iter().map(Vec::as_slice), alignment);
            assemble(&ends, binary_of_values(strings.into_iter().map(Some))?, counts)
        }
    }
}

/// About what merging takes: a copy of each entry in the result, one if it is paired with a count, and two in the buffers of a
/// union of more than two lists. Strings are merged by reference, and then copied.
fn merging_bytes(lists: &[Lists]) -> usize {
    let bytes_of = |it: &Lists| {
        let is_counted = usize::from(it.counts.is_some());
        let value_bytes = it.values.data_type().primitive_width().unwrap_or(size_of::<&[u8]>());
        let copies = 1 + is_counted + 2 * usize::from(lists.len() > 2);
        let ends = it.values.as_binary_opt::<i32>().map_or(&[0][..], |strings| strings.value_offsets());
        it.values.len() * (value_bytes + is_counted * size_of::<i64>()) * copies
            + (ends[ends.len() - 1] - ends[0]) as usize
    };
    lists.iter().map(bytes_of).sum()
}

fn merge_words<T: ArrowPrimitiveType<Native: Value>>(lists: &[Lists], alignment: &Alignment) -> Result<ArrayRef> {
    let words = lists.iter().map(|lists| &lists.values.as_primitive::<T>().values()[..]);
    let (ends, words, counts) = merge_values(lists, words, alignment);
    assemble(&ends, Arc::new(PrimitiveArray::<T>::new(words.into(), None)), counts)
}

/// Returns where each group ends, the values, and their counts if the lists have any.
pub(super) fn merge_values<'a, V: Value + 'a>(
    lists: &[Lists],
    values: impl Iterator<Item = &'a [V]>,
    alignment: &Alignment,
) -> (Vec<usize>, Vec<V>, Option<Vec<i64>>) {
    let Some(counts) = lists.iter().map(|lists| lists.counts.as_ref()).collect::<Option<Vec<_>>>() else {
        let (ends, values) = merge_entries(lists, values, alignment);
        return (ends, values, None);
    };
    let pair_up = |(values, counts): (&[V], &Int64Array)| -> Vec<(V, i64)> {
        values.iter().copied().zip(counts.values().iter().copied()).collect()
    };
    let pairs: Vec<_> = values.zip(counts).map(pair_up).collect();
    let (ends, pairs) = merge_entries(lists, pairs.iter().map(Vec::as_slice), alignment);
    let (values, counts) = pairs.into_iter().unzip();
    (ends, values, Some(counts))
}

fn merge_entries<'a, E: ListEntry + 'a>(
    lists: &[Lists],
    entries: impl Iterator<Item = &'a [E]>,
    alignment: &Alignment,
) -> (Vec<usize>, Vec<E>) {
    let mut rows: Vec<&[E]> = Vec::with_capacity(alignment.targets().len());
    for (lists, entries) in lists.iter().zip(entries) {
        rows.extend(lists.offsets.windows(2).map(|span| &entries[span[0]..span[1]]));
    }
    let mut merged = Vec::with_capacity(lists.iter().map(|lists| lists.values.len()).sum());
    let mut ends = Vec::with_capacity(alignment.groups());
    let (mut merger, mut group) = (Merger::default(), Vec::new());
    for sources in alignment.sources() {
        group.clear();
        group.extend(sources.iter().map(|&source| rows[source as usize]));
        merger.union(&group, &mut merged);
        ends.push(merged.len());
    }
    merged.shrink_to_fit();
    (ends, merged)
}

fn assemble(ends: &[usize], values: ArrayRef, counts: Option<Vec<i64>>) -> Result<ArrayRef> {
    let Some(counts) = counts else {
        return list_of(ends, values);
    };
    let fields = pair_fields(values.data_type().clone());
    list_of(ends, Arc::new(StructArray::new(fields, vec![values, Arc::new(Int64Array::from(counts))], None)))
}

fn pair_fields(value: DataType) -> Fields {
    vec![Field::new("value", value, false), Field::new("count", DataType::Int64, false)].into()
}
