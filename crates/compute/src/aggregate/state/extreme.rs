//! Minima and maxima, of stored values. A group with no values has NULL.

use std::borrow::Cow;
use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, Int32Type, Int64Type};
use firstlight_storage::simd;

use super::{ComparedArgument, GroupedRows};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::{SHORT_BYTES, binary_of_short, binary_of_values, first_short_bytes};
use crate::aggregate::column::{Column, for_each_null};
use crate::error::Result;

pub(super) fn accumulate(input: &ComparedArgument, greatest: bool, rows: &GroupedRows) -> Result<ArrayRef> {
    if let Some(batches) = input.plain_strings(rows)? {
        let (routes, values) =
            (rows.route(&input.selection), batches.iter().flat_map(|batch| batch.as_binary::<i32>()));
        return extreme_strings(routes.iter().zip(values), rows.groups, greatest);
    }
    let (column, routes) = (
        Column::of_entries(&input.encoding, rows.batches(input.argument))?.into_ordered(),
        rows.routes(&input.selection),
    );
    // A word's merit is greater the more extreme it is, and zero for the least extreme of all.
    let flip = if greatest { i64::MIN } else { i64::MAX };
    let (words, merit) = (&column.words[..], move |word: i64| (word ^ flip) as u64);
    let merits = match column.codes() {
        Some(codes) => routes.sum(codes, move |code| merit(words[usize::from(code)]), u64::max),
        None => routes.sum(words, merit, u64::max),
    };
    let nulls = merits.contains(&0).then(|| simd::marked(&rows.counts(&input.selection), |count| count > 0).into());
    column.store(simd::mapped(&merits, move |merit| merit as i64 ^ flip), nulls)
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
    let mut extremes = Extremes::new(alignment.groups(), greatest, has_nulls(columns));
    for (column, targets) in alignment.targets_of(columns) {
        let words = column.as_primitive::<T>().values();
        extremes.offer(targets, words.iter().copied(), column.nulls());
    }
    let (words, nulls) = extremes.finish();
    Arc::new(PrimitiveArray::<T>::new(words.into(), nulls))
}

fn is_short(strings: &BinaryArray) -> bool {
    lengths(strings).fold(0, |bits, length| bits | length) < SHORT_BYTES as i32
}

fn lengths(strings: &BinaryArray) -> impl Iterator<Item = i32> {
    strings.value_offsets().iter().zip(&strings.value_offsets()[1..]).map(|(start, end)| end - start)
}

/// Merges strings of under 16 bytes, as most codes and names are. Packed into integers, they are compared and copied
/// without a call or a branch.
fn merge_short_strings(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> Result<ArrayRef> {
    let masks: [u128; SHORT_BYTES] = std::array::from_fn(|length| !(u128::MAX >> (8 * length)));
    let mut extremes = Extremes::new(alignment.groups(), greatest, has_nulls(columns));
    for (column, targets) in alignment.targets_of(columns) {
        let strings = column.as_binary::<i32>();
        let bytes = strings.value_data();
        // The string, then zeros, and last its length: a number that is ordered as the string is.
        let pack = |(&start, length): (&i32, i32)| {
            let head = u128::from_be_bytes(first_short_bytes(&bytes[start as usize..]));
            (head & masks[length as usize % SHORT_BYTES] | u128::from(length as u8)) as i128 ^ i128::MIN
        };
        extremes.offer(targets, strings.value_offsets().iter().zip(lengths(strings)).map(pack), column.nulls());
    }
    let (words, nulls) = extremes.finish();
    binary_of_short(words.iter().map(|&word| ((word ^ i128::MIN).to_be_bytes(), usize::from(word as u8))), nulls)
}

fn has_nulls(columns: &[&ArrayRef]) -> bool {
    columns.iter().any(|column| column.null_count() > 0)
}

fn merge_strings(columns: &[&ArrayRef], greatest: bool, alignment: &Alignment) -> Result<ArrayRef> {
    let values =
        alignment.targets_of(columns).flat_map(|(column, targets)| targets.iter().zip(column.as_binary::<i32>()));
    extreme_strings(values, alignment.groups(), greatest)
}

/// Each group's extreme, of `values` that each follow their group. That may be the discard group.
fn extreme_strings<'a>(
    values: impl Iterator<Item = (&'a u32, Option<&'a [u8]>)>,
    groups: usize,
    greatest: bool,
) -> Result<ArrayRef> {
    let mut extremes: Vec<Option<&[u8]>> = vec![None; groups + 1];
    values.for_each(|(&group, value)| {
        let extreme = &mut extremes[group as usize];
        if value.is_some() && (extreme.is_none() || (value > *extreme) == greatest) {
            *extreme = value;
        }
    });
    binary_of_values(extremes[..groups].iter().copied())
}

/// The least or greatest word so far for each group, and for the discard group.
struct Extremes<T> {
    words: Vec<T>,
    /// Which groups have been offered a word, unless all are sure to be.
    seen: Option<Vec<bool>>,
    greatest: bool,
}

impl<T: ArrowNativeTypeOp + Ord> Extremes<T> {
    fn new(groups: usize, greatest: bool, may_lack_values: bool) -> Self {
        let worst = if greatest { T::MIN_TOTAL_ORDER } else { T::MAX_TOTAL_ORDER };
        Extremes { words: vec![worst; groups + 1], seen: may_lack_values.then(|| vec![false; groups + 1]), greatest }
    }

    fn offer(&mut self, targets: &[u32], words: impl Iterator<Item = T>, nulls: Option<&NullBuffer>) {
        let (mut routes, discard_group) = (Cow::Borrowed(targets), self.words.len() as u32 - 1);
        for_each_null(nulls, |row| routes.to_mut()[row] = discard_group);
        match self.greatest {
            true => keep_best(&mut self.words, &routes, words, |word, best| word > best),
            false => keep_best(&mut self.words, &routes, words, |word, best| word < best),
        }
        if let Some(seen) = &mut self.seen {
            routes.iter().for_each(|&group| seen[group as usize] = true);
        }
    }

    fn finish(mut self) -> (Vec<T>, Option<NullBuffer>) {
        self.words.pop();
        let seen = self.seen.as_ref().map(|seen| &seen[..self.words.len()]);
        let nulls = seen.filter(|seen| seen.contains(&false)).map(|seen| NullBuffer::new(BooleanBuffer::from(seen)));
        for_each_null(nulls.as_ref(), |group| self.words[group] = T::ZERO);
        (self.words, nulls)
    }
}

fn keep_best<T: Copy>(best: &mut [T], routes: &[u32], words: impl Iterator<Item = T>, beats: impl Fn(T, T) -> bool) {
    for (&group, word) in routes.iter().zip(words) {
        let best = &mut best[group as usize];
        *best = select_unpredictable(beats(word, *best), word, *best);
    }
}
