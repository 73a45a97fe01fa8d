//! Each group's values in the table's kept sample, level by level, from which its percentiles are estimated.
//!
//! The exact state cannot serve for that. It also holds parts of levels and the table's own blocks, which are stretches
//! of the table and not random samples of it, and merged counts cannot be told apart again.
//!
//! A level is named by the number under which its totals are observed. Rows that were read whole are one more level.
//!
//! Invariant: a group's list is in order of value and then of level, and has no such pair twice.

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
use crate::error::Result;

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

/// The lists of a column, in which each count is multiplied by the `weight` of its level.
pub(in crate::aggregate) fn weighted(column: &ArrayRef, weight: impl Fn(BlockId) -> i64) -> Lists {
    let lists = Lists::new(column);
    let counts = lists.counts.iter().flat_map(|counts| counts.values()).zip(levels(column));
    Lists { counts: Some(Int64Array::from_iter_values(counts.map(|(count, &level)| count * weight(level)))), ..lists }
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
    let (values, levels) = entries.into_iter().unzip();
    assemble(&ends, store(values)?, counts.unwrap_or_default().into(), levels)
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
