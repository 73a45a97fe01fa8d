//! Multiset hashes of rows, by which the engine detects that two attempts at the same work differed.
//!
//! Invariant: a digest depends only on the rows' values, and not on their order, their batches, their encodings or what
//! lies under a NULL. The digest of some rows is the wrapping sum of those of their parts.

use arrow::array::{Array, ArrayRef, AsArray, GenericByteArray, OffsetSizeTrait};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{ByteArrayType, DataType, Float32Type, Float64Type};
use firstlight_model::mix;
use firstlight_storage::simd;
use xxhash_rust::xxh3::xxh3_64;

use crate::budget;
use crate::error::Result;
use crate::page::{HashRange, Page};

/// The column of aggregate state that serves only the estimator. Its floats are rounded in the order of their rows.
pub(crate) const OBSERVATIONS_FIELD: &str = "observations";

/// So many rows take a few milliseconds.
const ROWS_IN_A_STEP: usize = 1 << 18;

const NULL_WORD: u64 = 0x4e55_4c4c_2072_6f77;

/// A digest of which rows each of so many `partitions` gets of `page`. Where a row lies within its partition is left out.
pub fn of_slices(page: &Page, partitions: u32) -> u64 {
    let mut states = Vec::with_capacity(page.rows());
    for partition in 0..partitions {
        let end = HashRange::of(partition, partitions).end;
        states.resize(page.hashes().partition_point(|&hash| u64::from(hash) < end), mix(0, partition.into()));
    }
    let columns = page.batch().schema_ref().fields().iter().zip(page.batch().columns()).skip(1);
    let states = absorb(states, columns.filter(|(field, _)| field.name() != OBSERVATIONS_FIELD).map(|it| it.1));
    simd::vectorised(
        #[inline(always)]
        || sum(&states),
    )
}

/// [`of_slices`], for a chunk's page. A join can make that of any size, so the task may yield between steps.
pub fn in_steps(page: &Page, partitions: u32) -> Result<u64> {
    let mut digest = 0_u64;
    for first in (0..page.rows()).step_by(ROWS_IN_A_STEP) {
        if page.rows() > ROWS_IN_A_STEP {
            budget::check()?;
        }
        let rows = page.batch().slice(first, ROWS_IN_A_STEP.min(page.rows() - first));
        digest = digest.wrapping_add(of_slices(&Page::new(rows), partitions));
    }
    Ok(digest)
}

/// A digest of so many `rows` of `columns`.
pub(crate) fn of_rows(columns: &[ArrayRef], rows: usize) -> u64 {
    sum(&absorb(vec![mix(0, 0); rows], columns))
}

#[inline(always)]
fn sum(words: &[u64]) -> u64 {
    let mut sum = 0_u64;
    // A fold might not be inlined, and would then not be vectorised.
    for &word in words {
        sum = sum.wrapping_add(mix(0, word));
    }
    sum
}

/// Adds each row's values to its state. For any one value, a step is a bijection of the states.
fn absorb<'a>(mut states: Vec<u64>, columns: impl IntoIterator<Item = &'a ArrayRef>) -> Vec<u64> {
    let step = |state: u64, word: u64| {
        let product = (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ product >> 29
    };
    for column in columns.into_iter().filter(|column| !column.data_type().is_null()) {
        states = match words_in_place(column) {
            Some(words) => simd::zipped(&states, &words, step),
            None => simd::zipped(&states, &words(column), step),
        };
    }
    states
}

/// What [`words`] would give, if the column's own buffer holds that already.
fn words_in_place(column: &dyn Array) -> Option<ScalarBuffer<u64>> {
    let is_plain = matches!(column.data_type(), DataType::Int64 | DataType::Timestamp(..)) && column.null_count() == 0;
    let data = is_plain.then(|| column.to_data())?;
    Some(ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len()))
}

/// A word for each value.
fn words(column: &dyn Array) -> Vec<u64> {
    let mut words = match column.data_type() {
        DataType::Boolean => column.as_boolean().values().iter().map(u64::from).collect(),
        DataType::Float32 => column.as_primitive::<Float32Type>().values().iter().map(|&it| float(it.into())).collect(),
        DataType::Float64 => column.as_primitive::<Float64Type>().values().iter().map(|&it| float(it)).collect(),
        DataType::Utf8 => plain_strings(column.as_string::<i32>()),
        DataType::LargeUtf8 => strings(column.as_string::<i64>()),
        DataType::Utf8View => strings(column.as_string_view()),
        DataType::Binary => plain_strings(column.as_binary::<i32>()),
        DataType::LargeBinary => strings(column.as_binary::<i64>()),
        DataType::BinaryView => strings(column.as_binary_view()),
        DataType::FixedSizeBinary(_) => strings(column.as_fixed_size_binary()),
        DataType::Dictionary(..) if !column.as_any_dictionary().values().is_empty() => {
            let (dictionary, values) = (column.as_any_dictionary(), words(column.as_any_dictionary().values()));
            dictionary.normalized_keys().into_iter().map(|key| values[key]).collect()
        }
        DataType::Struct(_) => absorb(vec![mix(0, 0); column.len()], column.as_struct().columns()),
        DataType::List(_) => lists(column.as_list::<i32>().value_offsets(), column.as_list::<i32>().values()),
        DataType::LargeList(_) => lists(column.as_list::<i64>().value_offsets(), column.as_list::<i64>().values()),
        DataType::Map(..) => lists(column.as_map().value_offsets(), column.as_map().entries()),
        &DataType::FixedSizeList(_, size) => {
            let offsets = Vec::from_iter((0..=column.len() as i64).map(|row| row * i64::from(size)));
            lists(&offsets, column.as_fixed_size_list().values())
        }
        other => other.primitive_width().map_or_else(|| vec![0; column.len()], |width| numbers(column, width)),
    };
    if let Some(nulls) = column.logical_nulls() {
        (!nulls.inner()).set_indices().for_each(|row| words[row] = NULL_WORD);
    }
    words
}

/// Kernels differ in which NaN they give, and the two zeros tie in a sort.
fn float(value: f64) -> u64 {
    if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() }
}

fn numbers(column: &dyn Array, width: usize) -> Vec<u64> {
    let data = column.to_data();
    let bytes = &data.buffers()[0][data.offset() * width..][..data.len() * width];
    match width {
        4 => bytes.as_chunks().0.iter().map(|&value| u32::from_le_bytes(value).into()).collect(),
        8 => bytes.as_chunks().0.iter().map(|&value| u64::from_le_bytes(value)).collect(),
        _ => bytes.chunks_exact(width).map(xxh3_64).collect(),
    }
}

fn strings(values: impl IntoIterator<Item = Option<impl AsRef<[u8]>>>) -> Vec<u64> {
    values.into_iter().map(|value| value.map_or(NULL_WORD, |value| xxh3_64(value.as_ref()))).collect()
}

/// [`strings`] for the common layout, with no test for NULL.
fn plain_strings<T: ByteArrayType<Offset = i32>>(values: &GenericByteArray<T>) -> Vec<u64> {
    let bytes = values.value_data();
    values.value_offsets().windows(2).map(|ends| xxh3_64(&bytes[ends[0] as usize..ends[1] as usize])).collect()
}

fn lists<Offset: OffsetSizeTrait>(offsets: &[Offset], items: &dyn Array) -> Vec<u64> {
    let first = offsets[0].as_usize();
    let items = words(&items.slice(first, offsets[offsets.len() - 1].as_usize() - first));
    let of_list = |ends: &[Offset]| &items[ends[0].as_usize() - first..ends[1].as_usize() - first];
    offsets.windows(2).map(|ends| sum(of_list(ends))).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, RecordBatch, StringArray, UInt32Array};
    use arrow::compute::cast;

    use super::*;

    fn digest(rows: &[(u32, i64, i64)]) -> u64 {
        let columns: [(_, ArrayRef); _] = [
            ("hash", Arc::new(UInt32Array::from_iter_values(rows.iter().map(|row| row.0)))),
            ("", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.1)))),
            ("", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.2)))),
        ];
        of_slices(&Page::new(RecordBatch::try_from_iter(columns).unwrap()), 2)
    }

    #[test]
    fn a_digest_sees_each_partitions_rows_but_not_their_order_or_salts() {
        let first = digest(&[(0, 1, 2), (5, 3, 4), (u32::MAX, 0, 0)]);
        assert_eq!(first, digest(&[(7, 3, 4), (9, 1, 2), (1 << 31, 0, 0)]));
        assert_ne!(first, digest(&[(0, 1, 2), (5, 0, 0), (u32::MAX, 3, 4)]), "two rows swapped partitions");
        assert_ne!(first, digest(&[(0, 1, 4), (5, 3, 2), (u32::MAX, 0, 0)]), "two rows swapped values");
        assert_ne!(first, digest(&[(0, 1, 2), (5, 3, 4)]), "a row of zeros is missing");
    }

    #[test]
    fn a_column_that_is_read_in_place_has_the_same_words() {
        let numbers = Int64Array::from_iter_values(-3..9).slice(2, 5);
        assert_eq!(words_in_place(&numbers).unwrap().to_vec(), words(&numbers));
    }

    #[test]
    fn a_digest_in_steps_is_that_of_the_whole_page() {
        let rows = 0..2 * ROWS_IN_A_STEP as u32 + 5;
        let columns: [(_, ArrayRef); _] = [
            ("hash", Arc::new(UInt32Array::from_iter_values(rows.clone().map(|row| row << 12)))),
            ("", Arc::new(Int64Array::from_iter_values(rows.map(i64::from)))),
        ];
        let page = Page::new(RecordBatch::try_from_iter(columns).unwrap());
        assert_eq!(in_steps(&page, 7).unwrap(), of_slices(&page, 7));
    }

    #[test]
    fn a_digest_sees_neither_encodings_nor_what_a_null_hides() {
        let hiding = |hidden| Arc::new(Int64Array::new(vec![1, hidden].into(), Some(vec![true, false].into()))) as _;
        assert_eq!(of_rows(&[hiding(2)], 2), of_rows(&[hiding(3)], 2));

        let plain: ArrayRef = Arc::new(StringArray::from(vec![Some("a"), None, Some(""), Some("a")]));
        for encoding in [DataType::Utf8View, DataType::Dictionary(DataType::UInt16.into(), DataType::Utf8.into())] {
            assert_eq!(words(&cast(&plain, &encoding).unwrap().slice(1, 3)), words(&plain)[1..]);
        }
    }
}
