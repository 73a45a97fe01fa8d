//! Each group's values in the table's kept sample, level by level, from which its percentiles are estimated.
//!
//! The exact state cannot serve for that. It also holds parts of levels and the table's own blocks, which are stretches
//! of the table and not random samples of it, and merged counts cannot be told apart again.
//!
//! A level is named by the number under which its totals are observed. Rows that were read whole are one more level,
//! and so are retired rows.
//!
//! Invariant: a group's list is in order of value and then of level, and has no such pair twice. It has nothing of a
//! level if the lower ones have [`ENOUGH_VALUES`]. Those only grow as pages merge, so the order of merges has no effect.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Int32Array, Int64Array, ListArray, StructArray, UInt32Array, new_empty_array,
};
use arrow::datatypes::{DataType, Field, Fields, Int32Type, Int64Type, UInt32Type};
use firstlight_model::BlockId;

use super::union::Value;
use super::values::{Lists, merge_values};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::{binary_of_values, binary_rows, list_field, list_of};
use crate::aggregate::moments::{is_level_number, is_retired};
use crate::error::Result;

/// This many values place a median within a fifth of a percentile. More would only add to the memory that the group's
/// exact list needs, and could fail a query that succeeds without a sample.
const ENOUGH_VALUES: usize = 250_000;

impl<V: Value> Value for (V, BlockId) {}

pub(super) fn stored_type(value: DataType) -> DataType {
    DataType::List(list_field(DataType::Struct(fields(value))))
}

/// The column for a chunk that is no part of the sample.
pub(super) fn none(value: DataType, groups: usize) -> Result<ArrayRef> {
    assemble(&vec![0; groups], new_empty_array(&value), Vec::<i64>::new().into(), Vec::new())
}

/// The column for a chunk of `level`, given the column of its counted values.
pub(in crate::aggregate) fn of_level(counted_values: &ArrayRef, level: BlockId) -> Result<ArrayRef> {
    let Lists { offsets, values, counts } = Lists::new(counted_values);
    let levels = vec![level; values.len()];
    assemble(&offsets[1..], values, counts.unwrap_or_else(|| vec![1; levels.len()].into()), levels)
}

/// For each group whose list has enough values, the level after which it has no more.
pub(in crate::aggregate) fn last_levels(column: &ArrayRef) -> Vec<Option<BlockId>> {
    let levels = levels(column);
    Lists::new(column).offsets.windows(2).map(|span| last_level(levels[span[0]..span[1]].iter().copied())).collect()
}

fn last_level(levels: impl ExactSizeIterator<Item = BlockId>) -> Option<BlockId> {
    if levels.len() < ENOUGH_VALUES {
        return None;
    }
    let mut sizes = BTreeMap::<BlockId, usize>::new();
    levels
        .filter(|&level| is_level_number(level) && !is_retired(level))
        .for_each(|level| *sizes.entry(level).or_default() += 1);
    let mut values = 0;
    sizes.into_iter().find_map(|(level, size)| {
        values += size;
        (values >= ENOUGH_VALUES).then_some(level)
    })
}

/// The lists of a column, in which each count is multiplied by the `weight` of its group and its level.
pub(in crate::aggregate) fn weighted(column: &ArrayRef, weight: impl Fn(usize, BlockId) -> i64) -> Lists {
    let (lists, levels) = (Lists::new(column), levels(column));
    let mut counts = lists.counts.as_ref().map_or(Vec::new(), |counts| counts.values().to_vec());
    for (group, span) in lists.offsets.windows(2).enumerate() {
        (span[0]..span[1]).for_each(|entry| counts[entry] *= weight(group, levels[entry]));
    }
    Lists { counts: Some(counts.into()), ..lists }
}

pub(super) fn merge(columns: &[&ArrayRef], alignment: &Alignment) -> Result<ArrayRef> {
    let lists: Vec<Lists> = columns.iter().map(|column| Lists::new(column)).collect();
    match lists[0].values.data_type() {
        DataType::Int32 => {
            let words = lists.iter().map(|lists| lists.values.as_primitive::<Int32Type>().values().to_vec());
            merge_as(columns, &lists, words, alignment, |words| Ok(Arc::new(Int32Array::from(words))))
        }
        DataType::Int64 => {
            let words = lists.iter().map(|lists| lists.values.as_primitive::<Int64Type>().values().to_vec());
            merge_as(columns, &lists, words, alignment, |words| Ok(Arc::new(Int64Array::from(words))))
        }
        _ => {
            let strings = lists.iter().map(|lists| binary_rows(&[&lists.values]));
            merge_as(columns, &lists, strings, alignment, |strings| binary_of_values(strings.into_iter().map(Some)))
        }
    }
}

/// Merges lists whose stored `values` are of one type, which `store` turns back into an array.
fn merge_as<V: Value>(
    columns: &[&ArrayRef],
    lists: &[Lists],
    values: impl Iterator<Item = Vec<V>>,
    alignment: &Alignment,
    store: impl FnOnce(Vec<V>) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let with_levels = |(values, column): (Vec<V>, &&ArrayRef)| -> Vec<(V, BlockId)> {
        values.into_iter().zip(levels(column).iter().copied()).collect()
    };
    let entries = Vec::from_iter(values.zip(columns).map(with_levels));
    let (ends, entries, counts) = merge_values(lists, entries.iter().map(Vec::as_slice), alignment);
    let counts = counts.unwrap_or_default();
    let (mut kept, mut kept_ends, mut start) = (Vec::with_capacity(entries.len()), Vec::with_capacity(ends.len()), 0);
    for end in ends {
        let last = last_level(entries[start..end].iter().map(|&(_, level)| level)).unwrap_or(BlockId::MAX);
        kept.extend((start..end).filter(|&entry| entries[entry].1 <= last));
        kept_ends.push(kept.len());
        start = end;
    }
    let (values, levels) = kept.iter().map(|&entry| entries[entry]).unzip();
    assemble(&kept_ends, store(values)?, kept.iter().map(|&entry| counts[entry]).collect(), levels)
}

/// The level of each entry of [`Lists::new`].
fn levels(column: &ArrayRef) -> &[BlockId] {
    let lists: &ListArray = column.as_list();
    let (start, end) = (lists.value_offsets()[0], lists.value_offsets()[lists.len()]);
    &lists.values().as_struct().column(2).as_primitive::<UInt32Type>().values()[start as usize..end as usize]
}

fn assemble(ends: &[usize], values: ArrayRef, counts: Int64Array, levels: Vec<BlockId>) -> Result<ArrayRef> {
    let fields = fields(values.data_type().clone());
    let columns = vec![values, Arc::new(counts) as ArrayRef, Arc::new(UInt32Array::from(levels))];
    list_of(ends, Arc::new(StructArray::new(fields, columns, None)))
}

fn fields(value: DataType) -> Fields {
    let types = [("value", value), ("count", DataType::Int64), ("level", DataType::UInt32)];
    types.into_iter().map(|(name, data_type)| Field::new(name, data_type, false)).collect()
}
