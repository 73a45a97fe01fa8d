//! Compares integers, decimals, dates and times with the processor's widest vectors. Arrow's kernel is compiled
//! for the build's baseline, which has no comparison of 64-bit integers.
//!
//! A side that is a dictionary is expanded a strip of rows at a time, which stays in the processor's nearest cache.

use std::ops::Range;

use arrow::array::{Array, AsArray, BooleanArray, UInt16Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, UInt16Type};
use datafusion::logical_expr::{ColumnarValue, Operator as Op};
use firstlight_storage::simd::{self, Dictionary};

use super::operand::Operand;

const STRIP_ROWS: usize = 1024;

trait Integer: ArrowNativeTypeOp + From<u16> {}
impl<T: ArrowNativeTypeOp + From<u16>> Integer for T {}

/// One side of a comparison. With `codes`, its `values` are a dictionary's entries, none of which is NULL.
struct Side {
    values: Operand,
    codes: Option<UInt16Array>,
}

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

impl Side {
    fn of(value: &ColumnarValue) -> Option<Side> {
        if let ColumnarValue::Array(array) = value
            && let Some(dictionary) = array.as_dictionary_opt::<UInt16Type>()
        {
            let entries = Some(dictionary.values().clone()).filter(|entries| entries.null_count() == 0)?;
            return Some(Side { values: Operand::of(&entries.into())?, codes: Some(dictionary.keys().clone()) });
        }
        Some(Side { values: Operand::of(value)?, codes: None })
    }

    fn nulls(&self, rows: usize) -> Option<NullBuffer> {
        self.codes.as_ref().map_or_else(|| self.values.nulls(rows), |codes| codes.nulls().cloned())
    }

    fn strips<T: Integer>(&self) -> Strips<'_, T> {
        match &self.codes {
            Some(codes) => Strips::Coded(Dictionary::new(self.values.values()), codes.values(), Vec::new()),
            None => Strips::Plain(self.values.values()),
        }
    }
}

/// Gives the values of a side that is not a constant.
enum Strips<'a, T> {
    Plain(&'a [T]),
    /// The last strip is kept, to reuse its memory.
    Coded(Dictionary<'a, T>, &'a [u16], Vec<T>),
}

impl<T: Integer> Strips<'_, T> {
    fn get(&mut self, rows: Range<usize>) -> &[T] {
        match self {
            Strips::Plain(values) => &values[rows],
            Strips::Coded(dictionary, codes, strip) => {
                strip.clear();
                dictionary.expand_onto(strip, &codes[rows]);
                strip
            }
        }
    }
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
