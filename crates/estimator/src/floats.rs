//! Conversions between SQL's numeric types and the floats in which estimates are computed.

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use firstlight_compute::Result;
use firstlight_model::Failure;

pub(super) fn to_floats(array: &ArrayRef) -> Result<Float64Array> {
    Ok(cast(array, &DataType::Float64).map_err(failure)?.as_primitive::<Float64Type>().clone())
}

/// An array's values as floats, with NaN for NULL.
pub(super) fn floats(array: &ArrayRef) -> Result<Vec<f64>> {
    Ok(to_floats(array)?.iter().map(|value| value.unwrap_or(f64::NAN)).collect())
}

/// Converts floats to the nearest values of `data_type`. A value that does not fit becomes NULL.
pub(super) fn from_floats(floats: &Float64Array, data_type: &DataType) -> Result<ArrayRef> {
    if data_type.is_integer() {
        return cast(&floats.unary::<_, Float64Type>(f64::round), data_type).map_err(failure);
    }
    cast(floats, data_type).map_err(failure)
}

/// The nearest double that has only this many significant `bits`.
pub(super) fn round_to_bits(value: f64, bits: u32) -> f64 {
    let dropped = f64::MANTISSA_DIGITS - bits;
    let rounded = value.to_bits().saturating_add(1 << (dropped - 1)) >> dropped << dropped;
    if value.is_finite() { f64::from_bits(rounded) } else { value }
}

/// Arrow's kernels do no I/O, so their errors would recur on any node, and are permanent.
pub(super) fn failure(error: ArrowError) -> Failure {
    Failure::Permanent(format!("could not estimate: {error}"))
}
