//! Compares integers, decimals, dates and times with the processor's widest vectors. Arrow's kernel is compiled
//! for the build's baseline, which has no comparison of 64-bit integers.

use arrow::array::BooleanArray;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::logical_expr::{ColumnarValue, Operator as Op};
use firstlight_storage::simd;

use super::operand::Operand;

/// `None` unless the left side is an array of such a type, and the right has the same.
pub(super) fn compare(left: &ColumnarValue, op: Op, right: &ColumnarValue) -> Option<BooleanArray> {
    let outcomes_of = match left.data_type() {
        other if other != right.data_type() || matches!(left, ColumnarValue::Scalar(_)) => return None,
        DataType::Int32 | DataType::Date32 => outcomes::<i32>,
        DataType::Int64 | DataType::Timestamp(..) => outcomes::<i64>,
        DataType::Decimal128(..) => outcomes::<i128>,
        _ => return None,
    };
    let (left, right) = (Operand::of(left)?, Operand::of(right)?);
    let nulls = NullBuffer::union(left.nulls(left.len()).as_ref(), right.nulls(left.len()).as_ref());
    Some(BooleanArray::new(outcomes_of(&left, op, &right), nulls))
}

fn outcomes<T: ArrowNativeType>(left: &Operand, op: Op, right: &Operand) -> BooleanBuffer {
    let marked = match op {
        Op::Lt | Op::GtEq => mark(left, right, |left: T, right| left < right),
        Op::Gt | Op::LtEq => mark(left, right, |left: T, right| left > right),
        _ => mark(left, right, |left: T, right| left == right),
    };
    if matches!(op, Op::Lt | Op::Gt | Op::Eq) { marked } else { !&marked }
}

fn mark<T: ArrowNativeType>(left: &Operand, right: &Operand, holds: impl Fn(T, T) -> bool + Copy) -> BooleanBuffer {
    match right.constant() {
        Some(constant) => simd::marked(left.values(), move |value| holds(value, constant)),
        None => simd::marked(&simd::zipped(left.values(), right.values(), holds), |holds| holds),
    }
}
