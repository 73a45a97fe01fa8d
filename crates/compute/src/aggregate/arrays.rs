//! Building and reading the variable-length columns of a page.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, ListArray, NullBufferBuilder};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, FieldRef};
use firstlight_model::Failure;

use crate::error::Result;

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

/// Every row of some list columns, end to end, given each column's items.
pub(super) fn list_rows<'a, T>(columns: &[&ArrayRef], items: impl Iterator<Item = &'a [T]>) -> Vec<&'a [T]> {
    let mut rows = Vec::with_capacity(columns.iter().map(|column| column.len()).sum());
    for (column, items) in columns.iter().zip(items) {
        let offsets = column.as_list::<i32>().value_offsets();
        rows.extend(offsets.windows(2).map(|span| &items[span[0] as usize..span[1] as usize]));
    }
    rows
}

/// Every row of some binary columns, end to end.
pub(super) fn binary_rows<'a>(columns: &[&'a ArrayRef]) -> Vec<&'a [u8]> {
    let mut rows = Vec::with_capacity(columns.iter().map(|column| column.len()).sum());
    for column in columns {
        let column = column.as_binary::<i32>();
        rows.extend(
            column.value_offsets().windows(2).map(|span| &column.value_data()[span[0] as usize..span[1] as usize]),
        );
    }
    rows
}

fn offsets(ends: &[usize]) -> Result<OffsetBuffer<i32>> {
    if ends.last().is_some_and(|&end| i32::try_from(end).is_err()) {
        return Err(Failure::Permanent(
            "a group's state has over 2 billion distinct values or 2 GiB of strings; \
             use approx_distinct, or group by more keys"
                .into(),
        ));
    }
    Ok(OffsetBuffer::new([0].into_iter().chain(ends.iter().map(|&end| end as i32)).collect::<Vec<_>>().into()))
}
