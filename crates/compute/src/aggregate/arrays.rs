//! Building and reading the variable-length columns of a page.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, ListArray, NullBufferBuilder};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Int32Type, Int64Type};
use firstlight_model::Failure;
use firstlight_storage::simd;

use crate::error::Result;

/// The longest string that [`binary_of_short`] takes.
pub(super) const SHORT_BYTES: usize = size_of::<u128>();

pub(super) fn list_field(item: DataType) -> FieldRef {
    Arc::new(Field::new_list_field(item, false))
}

/// A list column whose rows end at `ends`.
pub(super) fn list_of(ends: &[usize], items: ArrayRef) -> Result<ArrayRef> {
    Ok(Arc::new(ListArray::new(list_field(items.data_type().clone()), offsets(ends)?, items, None)))
}

/// A binary column whose rows end at `ends`.
pub(super) fn binary_of(ends: &[usize], bytes: Vec<u8>) -> Result<ArrayRef> {
    Ok(Arc::new(BinaryArray::new(offsets(ends)?, bytes.into(), None)))
}

/// Unlike Arrow's builder, this does not panic when there are too many bytes.
pub(super) fn binary_of_values<'a>(values: impl ExactSizeIterator<Item = Option<&'a [u8]>>) -> Result<ArrayRef> {
    let mut nulls = NullBufferBuilder::new(values.len());
    let mut ends = Vec::with_capacity(values.len());
    let mut bytes = Vec::new();
    for value in values {
        nulls.append(value.is_some());
        bytes.extend_from_slice(value.unwrap_or_default());
        ends.push(bytes.len());
    }
    bytes.shrink_to_fit();
    Ok(Arc::new(BinaryArray::new(offsets(&ends)?, bytes.into(), nulls.finish())))
}

/// Like [`binary_of_values`], for values that lie all over memory.
pub(super) fn binary_of_scattered(values: &[&[u8]], nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    const PREFETCHED_AHEAD: usize = 16;
    let total: usize = values.iter().map(|value| value.len()).sum();
    check_length(total)?;
    let (mut bytes, mut offsets) = (Vec::with_capacity(total), vec![0; values.len() + 1]);
    for (row, (value, offset)) in values.iter().zip(&mut offsets[1..]).enumerate() {
        if let Some([first, .., last]) = values.get(row + PREFETCHED_AHEAD) {
            [first, last].into_iter().for_each(|byte| simd::prefetch(std::slice::from_ref(byte)));
        }
        bytes.extend_from_slice(value);
        *offset = bytes.len() as i32;
    }
    Ok(Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls)))
}

/// A binary column of strings that are each given as a padded array and a length. Copying all of the array takes one
/// instruction, where copying just the string would take a call.
pub(super) fn binary_of_short(
    strings: impl ExactSizeIterator<Item = ([u8; SHORT_BYTES], usize)> + Clone,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let total: usize = strings.clone().map(|(_, length)| length).sum();
    check_length(total)?;
    let (mut bytes, mut offsets, mut end) = (vec![0; total + SHORT_BYTES], vec![0; strings.len() + 1], 0);
    for ((padded, length), offset) in strings.zip(&mut offsets[1..]) {
        bytes[end..end + SHORT_BYTES].copy_from_slice(&padded);
        end += length;
        *offset = end as i32;
    }
    bytes.truncate(total);
    Ok(Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), nulls)))
}

/// The first [`SHORT_BYTES`] of `bytes`, with zeros for any that it lacks.
#[inline(always)]
pub(super) fn first_short_bytes(bytes: &[u8]) -> [u8; SHORT_BYTES] {
    #[cold]
    fn padded(bytes: &[u8]) -> [u8; SHORT_BYTES] {
        std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0))
    }
    bytes.first_chunk().copied().unwrap_or_else(|| padded(bytes))
}

/// Given the `ends` of the rows that have items, and zero for the others, has each of those end where it starts.
pub(super) fn close_empty_rows(ends: &mut [usize]) {
    let mut reached = 0;
    for end in ends {
        reached = reached.max(*end);
        *end = reached;
    }
}

/// Every row of some binary columns, end to end.
pub(super) fn binary_rows<'a>(columns: &[&'a ArrayRef]) -> Vec<&'a [u8]> {
    let mut rows = Vec::with_capacity(columns.iter().map(|column| column.len()).sum());
    for column in columns {
        prefetch_first_rows(column);
        let column = column.as_binary::<i32>();
        rows.extend(
            column.value_offsets().windows(2).map(|span| &column.value_data()[span[0] as usize..span[1] as usize]),
        );
    }
    rows
}

/// Starts to load the first rows of a column from memory. The processor foresees the rest, once it has seen those read.
pub(super) fn prefetch_first_rows(column: &ArrayRef) {
    const BYTES_MAX: usize = 4 << 10;
    fn prefetch<T>(values: &[T]) {
        simd::prefetch(&values[..values.len().min(BYTES_MAX / size_of::<T>())]);
    }
    match column.data_type() {
        DataType::Int32 => prefetch(column.as_primitive::<Int32Type>().values()),
        DataType::Int64 => prefetch(column.as_primitive::<Int64Type>().values()),
        DataType::Decimal128(..) => prefetch(column.as_primitive::<Decimal128Type>().values()),
        DataType::Binary => {
            let (offsets, bytes) = (column.as_binary::<i32>().value_offsets(), column.as_binary::<i32>().value_data());
            prefetch(&bytes[offsets[0] as usize..offsets[offsets.len() - 1] as usize]);
        }
        _ => {}
    }
}

fn offsets(ends: &[usize]) -> Result<OffsetBuffer<i32>> {
    check_length(ends.last().copied().unwrap_or(0))?;
    Ok(OffsetBuffer::new([0].into_iter().chain(ends.iter().map(|&end| end as i32)).collect::<Vec<_>>().into()))
}

fn check_length(items: usize) -> Result<()> {
    if i32::try_from(items).is_err() {
        return Err(Failure::Permanent(
            "a group's state has over 2 billion distinct values or 2 GiB of strings; \
             use approx_distinct, or group by more keys"
                .into(),
        ));
    }
    Ok(())
}
