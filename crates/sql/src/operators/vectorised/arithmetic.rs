//! Products of decimals, times plus an interval, and `greatest` and `least`, for the values that cannot overflow.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, PrimitiveArray, make_array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type,
    IntervalMonthDayNano, TimeUnit, TimestampMicrosecondType,
};
use arrow::temporal_conversions::NANOSECONDS;
use datafusion::logical_expr::ColumnarValue;
use firstlight_storage::simd;

use super::strips::{STRIP_ROWS, Side};
use crate::operators::ticks::{DAY_S, ticks_of};

/// A time this far from 1970, moved twice by as much, still fits in nanoseconds.
const SAFE_SPAN_S: i64 = 96 * 365 * DAY_S;

/// The products of an array of decimals and other decimals, if all their digits fit in 64 bits.
pub(super) fn multiply(left: &ColumnarValue, right: &ColumnarValue, data_type: &DataType) -> Option<ArrayRef> {
    let ColumnarValue::Array(array) = left else { return None };
    let side = |value| Side::of(value).filter(|side| matches!(side.values.data_type(), DataType::Decimal128(..)));
    let (left, right, rows) = (side(left)?, side(right)?, array.len());
    let nulls = NullBuffer::union(left.nulls(rows).as_ref(), right.nulls(rows).as_ref());
    let constants = right.values.constant::<i128>().map(|constant| vec![constant; rows.min(STRIP_ROWS)]);
    let (mut left, mut right, mut products) = (left.strips(), right.strips(), Vec::with_capacity(rows));
    for strip in (0..rows).step_by(STRIP_ROWS).map(|first| first..rows.min(first + STRIP_ROWS)) {
        let (left, right) = (left.get(strip.clone()), constants.as_deref().unwrap_or_else(|| right.get(strip)));
        if !simd::all_fit_in_words(left) || !simd::all_fit_in_words(right) {
            return None;
        }
        products
            .extend(left.iter().zip(right).map(|(&left, &right)| i128::from(left as i64) * i128::from(right as i64)));
    }
    Some(Arc::new(Decimal128Array::new(products.into(), nulls).with_data_type(data_type.clone())))
}

/// Times in UTC plus `sign` times an `interval` of no months. Arrow takes each through the calendar and back.
pub(super) fn shift(times: &ArrayRef, sign: i64, interval: IntervalMonthDayNano) -> Option<ArrayRef> {
    let (per_second, _) = ticks_of(times.data_type()).filter(|&(_, seconds)| seconds == 1)?;
    let (data, tick_ns) = (times.to_data(), NANOSECONDS / per_second);
    let ticks = &data.buffer::<i64>(0)[..times.len()];
    let (least, greatest) = simd::bounds(ticks)?;
    let (of_days, of_rest) =
        (i64::from(interval.days).checked_mul(DAY_S * per_second)?, interval.nanoseconds / tick_ns);
    let is_safe = |ticks: i64| ticks.unsigned_abs() <= (SAFE_SPAN_S * per_second) as u64;
    let is_whole = interval.months == 0 && interval.nanoseconds % tick_ns == 0;
    if !is_whole || ![least, greatest, of_days, of_rest].into_iter().all(is_safe) {
        return None;
    }
    let step = sign * (of_days + of_rest);
    let shifted = simd::mapped(ticks, move |time| time + step);
    data.into_builder().offset(0).buffers(vec![shifted.into()]).build().ok().map(make_array)
}

/// For each of so many `rows`, the greatest or else the least of those `arguments` that are not NULL.
pub(super) fn extreme(arguments: &[ColumnarValue], is_greatest: bool, rows: usize) -> Option<ArrayRef> {
    let data_type = arguments.first()?.data_type();
    let of_type = match data_type {
        _ if arguments.iter().any(|argument| argument.data_type() != data_type) => return None,
        DataType::Int32 => extreme_of::<Int32Type>,
        DataType::Int64 => extreme_of::<Int64Type>,
        DataType::Float64 => extreme_of::<Float64Type>,
        DataType::Decimal128(..) => extreme_of::<Decimal128Type>,
        DataType::Date32 => extreme_of::<Date32Type>,
        DataType::Timestamp(TimeUnit::Microsecond, _) => extreme_of::<TimestampMicrosecondType>,
        _ => return None,
    };
    let mut arrays = arguments.iter().map(|argument| argument.to_array(rows).ok());
    let first = arrays.next()??;
    arrays.try_fold(first, |best, next| Some(of_type(&best, &next?, is_greatest)))
}

fn extreme_of<T: ArrowPrimitiveType>(left: &ArrayRef, right: &ArrayRef, is_greatest: bool) -> ArrayRef {
    let (left, right) = (left.as_primitive::<T>(), right.as_primitive::<T>());
    let pick = move |left: T::Native, right| if left.is_lt(right) == is_greatest { right } else { left };
    let mut values = simd::zipped(left.values(), right.values(), pick);
    for (side, other) in [(left, right), (right, left)] {
        side.nulls().iter().for_each(|nulls| simd::copy_where(&mut values, &!nulls.inner(), other.values()));
    }
    let nulls = left.nulls().zip(right.nulls()).map(|(left, right)| NullBuffer::new(left.inner() | right.inner()));
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(left.data_type().clone()))
}
