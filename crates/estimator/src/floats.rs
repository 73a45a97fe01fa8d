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

/// The part of a step that rounding adds before it truncates. It is near a half but irrational, since a scaled sum of
/// cents often lies exactly half-way between two steps, and the sum's last bit would then decide.
const ROUNDING_OFFSET: f64 = std::f64::consts::FRAC_PI_6;

/// A double within about half a step of `value` that has only this many significant `bits`.
pub(super) fn round_to_bits(value: f64, bits: u32) -> f64 {
    let dropped = f64::MANTISSA_DIGITS - bits;
    let offset = (ROUNDING_OFFSET * (1u64 << dropped) as f64) as u64;
    let rounded = value.to_bits().saturating_add(offset) >> dropped << dropped;
    if value.is_finite() { f64::from_bits(rounded) } else { value }
}

/// Arrow's kernels do no I/O, so their errors would recur on any node, and are permanent.
pub(super) fn failure(error: ArrowError) -> Failure {
    Failure::Permanent(format!("could not estimate: {error}"))
}

#[cfg(test)]
mod tests {
    use super::round_to_bits;

    #[test]
    fn the_last_bits_of_a_sum_of_cents_do_not_show() {
        for cents in 547_168_000..547_268_000 {
            let sum = f64::from(cents) / 100.0;
            let rounded = round_to_bits(sum, 24);
            assert!((rounded - sum).abs() < 0.27, "{sum} became {rounded}");
            for noisy in [sum.to_bits() - 100, sum.to_bits() + 100].map(f64::from_bits) {
                assert_eq!(round_to_bits(noisy, 24), rounded, "for {sum}");
            }
        }
    }
}
