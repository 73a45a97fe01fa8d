//! Turns exact integers into a result's type.
//!
//! Invariant: a number that does not fit is an error. It is never wrapped, clamped or made NULL.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, DecimalType, Int64Type, UInt64Type, i256};
use firstlight_model::Failure;

use super::encoding::cast;
use crate::error::Result;

/// How many of a type's decimal digits lie after the point.
pub(super) fn scale(data_type: &DataType) -> i8 {
    use DataType::*;
    match *data_type {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => scale,
        _ => 0,
    }
}

/// The conversion from 64 bits is one instruction. That from 128 is a call, which the compiler must not hoist.
#[inline]
pub(super) fn to_double(integer: i128) -> f64 {
    #[cold]
    #[inline(never)]
    fn from_wide(integer: i128) -> f64 {
        integer as f64
    }
    i64::try_from(integer).map_or_else(|_| from_wide(integer), |narrow| narrow as f64)
}

/// Divides by a positive number, rounding halves away from zero.
pub(super) fn divide_rounding(dividend: i256, divisor: i256) -> Option<i256> {
    let half = divisor >> 1;
    let nudged = if dividend.is_negative() { dividend.checked_sub(half) } else { dividend.checked_add(half) };
    nudged?.checked_div(divisor)
}

/// An array of unscaled integers. `value` is asked about each row that is not NULL, and gives `None` on overflow.
pub(super) fn from_integers(
    nulls: &NullBuffer,
    value: impl Fn(usize) -> Option<i256>,
    output: &DataType,
) -> Result<ArrayRef> {
    use DataType::*;
    let narrow = |row| value(row)?.to_i128();
    let array = match *output {
        Decimal256(digits, _) => collect::<Decimal256Type>(nulls, output, |row| {
            value(row).filter(|&value| Decimal256Type::is_valid_decimal_precision(value, digits))
        }),
        Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale) => {
            collect::<Decimal128Type>(nulls, &Decimal128(digits, scale), |row| {
                narrow(row).filter(|&value| Decimal128Type::is_valid_decimal_precision(value, digits))
            })
        }
        UInt64 => collect::<UInt64Type>(nulls, output, |row| narrow(row)?.try_into().ok()),
        _ => collect::<Int64Type>(nulls, &Int64, |row| narrow(row)?.try_into().ok()),
    };
    let overflow = || {
        Failure::Permanent(format!(
            "a sum or an average overflows its type, {output}; cast its argument to a wider decimal, or to DOUBLE"
        ))
    };
    cast(&array.ok_or_else(overflow)?, output)
}

fn collect<T: ArrowPrimitiveType>(
    nulls: &NullBuffer,
    data_type: &DataType,
    value: impl Fn(usize) -> Option<T::Native>,
) -> Option<ArrayRef> {
    let mut values = vec![T::Native::default(); nulls.len()];
    for row in nulls.valid_indices() {
        values[row] = value(row)?;
    }
    Some(Arc::new(PrimitiveArray::<T>::new(values.into(), Some(nulls.clone())).with_data_type(data_type.clone())))
}
