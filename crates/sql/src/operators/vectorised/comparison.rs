//! Compares integers, decimals, dates and times with the processor's widest vectors. Arrow's kernel is compiled
//! for the build's baseline, which has no comparison of 64-bit integers.

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use datafusion::logical_expr::{ColumnarValue, Operator as Op};
use firstlight_storage::simd;

use super::strips::{Integer, STRIP_ROWS, Side};

/// `None` unless the left side is an array or a dictionary of such a type, and the right has the same.
pub(super) fn compare(left: &ColumnarValue, op: Op, right: &ColumnarValue) -> Option<BooleanArray> {
    let ColumnarValue::Array(array) = left else { return None };
    let data_type = array.as_any_dictionary_opt().map_or(array, |it| it.values()).data_type();
    let outcomes_of = match data_type {
        DataType::Int32 | DataType::Date32 => outcomes::<i32>,
        DataType::Int64 | DataType::Timestamp(..) => outcomes::<i64>,
        DataType::Decimal128(..) => outcomes::<i128>,
        _ => return None,
    };
    let side = |value| Side::of(value).filter(|side| side.values.data_type() == data_type);
    let (left, right, rows) = (side(left)?, side(right)?, array.len());
    let nulls = NullBuffer::union(left.nulls(rows).as_ref(), right.nulls(rows).as_ref());
    Some(BooleanArray::new(outcomes_of([&left, &right], op, rows), nulls))
}

fn outcomes<T: Integer>(sides: [&Side; 2], op: Op, rows: usize) -> BooleanBuffer {
    let marked = match op {
        Op::Lt | Op::GtEq => mark(sides, rows, |left: T, right| left < right),
        Op::Gt | Op::LtEq => mark(sides, rows, |left: T, right| left > right),
        _ => mark(sides, rows, |left: T, right| left == right),
    };
    if matches!(op, Op::Lt | Op::Gt | Op::Eq) { marked } else { !&marked }
}

fn mark<T: Integer>([left, right]: [&Side; 2], rows: usize, holds: impl Fn(T, T) -> bool + Copy) -> BooleanBuffer {
    let (constant, mut words) = (right.values.constant(), vec![0; rows.div_ceil(64)]);
    let (mut left, mut right) = (left.strips(), right.strips());
    for (words, first) in words.chunks_mut(STRIP_ROWS / 64).zip((0..).step_by(STRIP_ROWS)) {
        let strip = first..rows.min(first + STRIP_ROWS);
        let left = left.get(strip.clone());
        match constant {
            Some(constant) => simd::mark_pairs(words, left, left, move |left, _| holds(left, constant)),
            None => simd::mark_pairs(words, left, right.get(strip), holds),
        }
    }
    BooleanBuffer::new(words.into(), 0, rows)
}
