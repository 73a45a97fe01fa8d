//! Minima and maxima, of stored values. A group with no values has NULL.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, Int32Type, Int64Type};

use super::{ComparedArgument, GroupedRows};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::binary_of_values;
use crate::aggregate::column::for_each_null;
use crate::error::Result;

const PACKED_BYTES: usize = size_of::<i128>();

pub(super) fn accumulate(input: &ComparedArgument, greatest: bool, rows: &GroupedRows) -> Result<ArrayRef> {
    let column = input.column(rows)?.into_ordered();
    let mut extremes = Extremes::new(rows.groups, greatest);
    extremes.offer(&rows.route(&input.selection), &column.words);
    let (words, nulls) = extremes.finish();
    column.store(words, nulls)
}

pub(super) fn merge(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> Result<ArrayRef> {
    match columns[0].data_type() {
        DataType::Int32 => Ok(merge_words::<Int32Type>(columns, greatest, alignment)),
        DataType::Int64 => Ok(merge_words::<Int64Type>(columns, greatest, alignment)),
        _ if columns.iter().all(|column| is_short(column.as_binary())) => {
            merge_short_strings(columns, greatest, alignment)
        }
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
        extremes.offer_valid(targets, words, column.nulls());
    }
    let (words, nulls) = extremes.finish();
    Arc::new(PrimitiveArray::<T>::new(words.into(), nulls))
}

fn is_short(strings: &BinaryArray) -> bool {
    strings.value_offsets().windows(2).fold(0, |longest, span| longest.max(span[1] - span[0])) < PACKED_BYTES as i32
}

/// Merges strings of under 16 bytes, as most codes and names are. Packed into integers, they are compared and copied
/// without a call or a branch.
fn merge_short_strings(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> Result<ArrayRef> {
    let (mut extremes, mut words) = (Extremes::new(alignment.groups(), greatest), Vec::new());
    for (column, targets) in alignment.targets_of(columns) {
        let strings = column.as_binary::<i32>();
        let pack = |span: &[i32]| packed(&strings.value_data()[span[0] as usize..], (span[1] - span[0]) as u32);
        words.clear();
        words.extend(strings.value_offsets().windows(2).map(pack));
        extremes.offer_valid(targets, &words, column.nulls());
    }
    let (words, nulls) = extremes.finish();
    let length = |word: &i128| usize::from(*word as u8);
    let offsets = OffsetBuffer::<i32>::from_lengths(words.iter().map(length));
    let total = offsets[words.len()] as usize;
    let mut bytes = vec![0; total + PACKED_BYTES];
    for (word, &start) in words.iter().zip(offsets.iter()) {
        bytes[start as usize..][..PACKED_BYTES].copy_from_slice(&(word ^ i128::MIN).to_be_bytes());
    }
    bytes.truncate(total);
    Ok(Arc::new(BinaryArray::new(offsets, bytes.into(), nulls)))
}

/// The first `length` of `bytes`, then zeros, and last that length: a number that is ordered as the string is.
fn packed(bytes: &[u8], length: u32) -> i128 {
    let padded = || std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0));
    let head = u128::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded));
    (head & !(u128::MAX >> (8 * length)) | u128::from(length)) as i128 ^ i128::MIN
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

/// The least or greatest word so far for each group, and for the discard group.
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

    fn offer_valid(&mut self, targets: &[u32], words: &[T], nulls: Option<&NullBuffer>) {
        if nulls.is_none_or(|nulls| nulls.null_count() == 0) {
            return self.offer(targets, words);
        }
        let (mut routes, discard_group) = (targets.to_vec(), self.words.len() as u32 - 1);
        for_each_null(nulls, |row| routes[row] = discard_group);
        self.offer(&routes, words);
    }

    fn finish(mut self) -> (Vec<T>, Option<NullBuffer>) {
        self.words.pop();
        self.seen.pop();
        let nulls = self.seen.contains(&false).then(|| NullBuffer::new(BooleanBuffer::from(self.seen)));
        for_each_null(nulls.as_ref(), |group| self.words[group] = T::ZERO);
        (self.words, nulls)
    }
}
