//! Predicts the size of a kernel's output, so that memory can be reserved before the kernel runs.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, PrimitiveArray};
use arrow::datatypes::{ArrowNativeType, ArrowPrimitiveType, DataType};
use arrow::downcast_dictionary_array;
use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, ScalarValue};
use firstlight_compute::budget;

use super::work;

/// An upper bound below this is good enough, and spares a pass over the rows.
const NEGLIGIBLE_BYTES: usize = 8 << 20;

/// [`budget::reserve`], for code that returns Arrow's or DataFusion's errors. The bytes also count as work.
pub(crate) fn reserve(bytes: usize) -> Result<(), ArrowError> {
    spend(|| bytes)?;
    budget::reserve(bytes).map_err(|stop| DataFusionError::External(Box::new(stop)).into())
}

/// The same for [`work::spend`].
pub(super) fn spend(units: impl FnOnce() -> usize) -> Result<(), ArrowError> {
    work::spend(units).map_err(|stop| DataFusionError::External(Box::new(stop)).into())
}

/// The bytes that a copy of some of `array`'s rows would take.
pub(super) fn bytes_in(array: &dyn Array, rows: Range<usize>) -> usize {
    fn span<O: OffsetSizeTrait>(offsets: &[O], rows: &Range<usize>) -> Range<usize> {
        offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
    }
    let count = rows.len();
    let views = |views: &[u128]| views[rows.clone()].iter().map(|&view| 16 + view as u32 as usize).sum();
    match array.data_type() {
        DataType::Utf8 => 4 * count + span(array.as_string::<i32>().offsets(), &rows).len(),
        DataType::LargeUtf8 => 8 * count + span(array.as_string::<i64>().offsets(), &rows).len(),
        DataType::Binary => 4 * count + span(array.as_binary::<i32>().offsets(), &rows).len(),
        DataType::LargeBinary => 8 * count + span(array.as_binary::<i64>().offsets(), &rows).len(),
        DataType::Utf8View => views(array.as_string_view().views()),
        DataType::BinaryView => views(array.as_binary_view().views()),
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            4 * count + bytes_in(list.values(), span(list.offsets(), &rows))
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            8 * count + bytes_in(list.values(), span(list.offsets(), &rows))
        }
        DataType::Map(..) => 4 * count + bytes_in(array.as_map().entries(), span(array.as_map().offsets(), &rows)),
        DataType::FixedSizeList(_, length) => {
            bytes_in(array.as_fixed_size_list().values(), rows.start * *length as usize..rows.end * *length as usize)
        }
        DataType::Struct(_) => array.as_struct().columns().iter().map(|member| bytes_in(member, rows.clone())).sum(),
        other => count * fixed_width(other).unwrap_or_else(|| array.get_array_memory_size() / array.len().max(1)),
    }
}

/// The width of a type, if it is fixed. A dictionary's entries are shared, so only its codes count.
pub(super) fn fixed_width(data_type: &DataType) -> Option<usize> {
    match data_type {
        DataType::Null | DataType::Boolean => Some(1),
        DataType::FixedSizeBinary(width) => Some(*width as usize),
        DataType::Dictionary(codes, _) => codes.primitive_width(),
        other => other.primitive_width(),
    }
}

/// The bytes of the largest row.
pub(super) fn widest(array: &dyn Array) -> usize {
    let widest = || match array.as_string_opt::<i32>() {
        Some(text) => text.offsets().lengths().max().map(|length| 4 + length),
        None => (0..array.len()).map(|row| bytes_in(array, row..row + 1)).max(),
    };
    fixed_width(array.data_type()).or_else(widest).unwrap_or(0)
}

/// The bytes that each copy of `value` takes in an array.
pub(super) fn scalar_bytes(value: &ScalarValue) -> usize {
    match value {
        ScalarValue::List(_) | ScalarValue::LargeList(_) | ScalarValue::Struct(_) | ScalarValue::Map(_) => {
            value.to_array().map_or(0, |array| bytes_in(&array, 0..1))
        }
        other => other.size() - size_of::<ScalarValue>() + 8,
    }
}

/// An upper bound on the bytes of the rows at `indices`, which may repeat.
pub(super) fn taken_bytes<I: ArrowPrimitiveType>(array: &dyn Array, indices: &PrimitiveArray<I>) -> usize {
    if let Some(width) = fixed_width(array.data_type()) {
        return width * indices.len();
    }
    if array.len() <= indices.len()
        && let bound @ ..NEGLIGIBLE_BYTES = widest(array) * indices.len()
    {
        return bound;
    }
    let rows = indices.iter().flatten().map(ArrowNativeType::as_usize);
    match array.as_string_opt::<i32>() {
        Some(text) => rows.map(|row| 4 + text.value_length(row) as usize).sum(),
        None => rows.map(|row| bytes_in(array, row..row + 1)).sum(),
    }
}

/// An upper bound on the bytes of a column once it is decoded.
pub(super) fn decoded_bytes(column: &dyn Array) -> usize {
    downcast_dictionary_array! {
        column => taken_bytes(column.values(), column.keys()),
        _ => bytes_in(column, 0..column.len())
    }
}

/// Arrow's `take`, after reserving memory for its result.
pub(super) fn take<I: ArrowPrimitiveType>(
    array: &dyn Array,
    indices: &PrimitiveArray<I>,
) -> Result<ArrayRef, ArrowError> {
    reserve(taken_bytes(array, indices))?;
    arrow::compute::take(array, indices, None)
}

/// Arrow's `concat`, after reserving memory for its result.
pub(super) fn concat(arrays: &[&dyn Array]) -> Result<ArrayRef, ArrowError> {
    if arrays.len() > 1 {
        reserve(arrays.iter().map(|array| bytes_in(*array, 0..array.len())).sum())?;
    }
    arrow::compute::concat(arrays)
}
