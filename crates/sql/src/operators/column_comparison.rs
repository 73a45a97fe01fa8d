//! Compares two columns of integers, dates or times with the processor's widest vectors. Arrow's kernel is compiled for
//! the build's baseline, which has no comparison of 64-bit integers.

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::logical_expr::Operator as Op;
use firstlight_storage::simd;

/// Whether [`compare`] takes two columns of these types.
pub(super) fn is_supported(left: &DataType, op: Op, right: &DataType) -> bool {
    left == right
        && matches!(left, DataType::Int32 | DataType::Int64 | DataType::Date32 | DataType::Timestamp(..))
        && matches!(op, Op::Lt | Op::LtEq | Op::Gt | Op::GtEq)
}

pub(super) fn compare(left: &ArrayRef, op: Op, right: &ArrayRef) -> BooleanArray {
    let is_less = if left.data_type().primitive_width() == Some(4) { is_less::<i32> } else { is_less::<i64> };
    let outcomes = match op {
        Op::Lt => is_less(left, right),
        Op::Gt => is_less(right, left),
        Op::GtEq => !&is_less(left, right),
        _ => !&is_less(right, left),
    };
    BooleanArray::new(outcomes, NullBuffer::union(left.nulls(), right.nulls()))
}

fn is_less<T: ArrowNativeType>(left: &ArrayRef, right: &ArrayRef) -> BooleanBuffer {
    let (rows, left, right) = (left.len(), left.to_data(), right.to_data());
    let outcomes = simd::zipped(&left.buffer::<T>(0)[..rows], right.buffer::<T>(0), |left, right| left < right);
    simd::marked(&outcomes, |is_less| is_less)
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::compute::cast;
    use arrow::compute::kernels::cmp;

    use super::*;

    #[test]
    fn every_pair_compares_as_in_arrow() {
        let values = [None, Some(i64::MIN), Some(i32::MIN.into()), Some(-1), Some(0), Some(1 << 32), Some(i64::MAX)];
        for data_type in [DataType::Int32, DataType::Int64] {
            let column = |step: usize| Int64Array::from_iter((0..200).map(|row| values[row / step % values.len()]));
            let [left, right] = [1, values.len()].map(|step| cast(&column(step), &data_type).unwrap().slice(3, 190));
            let expected = [cmp::lt, cmp::lt_eq, cmp::gt, cmp::gt_eq].map(|kernel| kernel(&left, &right).unwrap());
            assert_eq!([Op::Lt, Op::LtEq, Op::Gt, Op::GtEq].map(|op| compare(&left, op, &right)), expected);
        }
    }
}
