//! Expands an operand that is a dictionary a strip of rows at a time, which stays in the processor's nearest cache.

use std::ops::Range;

use arrow::array::{Array, AsArray, UInt16Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowNativeTypeOp, UInt16Type};
use datafusion::logical_expr::ColumnarValue;
use firstlight_storage::simd::Dictionary;

use super::operand::Operand;

pub(super) const STRIP_ROWS: usize = 512;

pub(super) trait Integer: ArrowNativeTypeOp + From<u16> {}
impl<T: ArrowNativeTypeOp + From<u16>> Integer for T {}

/// One side of an operator. With `codes`, its `values` are a dictionary's entries, none of which is NULL.
pub(super) struct Side {
    pub values: Operand,
    codes: Option<UInt16Array>,
}

impl Side {
    pub fn of(value: &ColumnarValue) -> Option<Side> {
        if let ColumnarValue::Array(array) = value
            && let Some(dictionary) = array.as_dictionary_opt::<UInt16Type>()
        {
            let entries = Some(dictionary.values().clone()).filter(|entries| entries.null_count() == 0)?;
            return Some(Side { values: Operand::of(&entries.into())?, codes: Some(dictionary.keys().clone()) });
        }
        Some(Side { values: Operand::of(value)?, codes: None })
    }

    pub fn nulls(&self, rows: usize) -> Option<NullBuffer> {
        self.codes.as_ref().map_or_else(|| self.values.nulls(rows), |codes| codes.nulls().cloned())
    }

    pub fn strips<T: Integer>(&self) -> Strips<'_, T> {
        match &self.codes {
            Some(codes) => Strips::Coded(Dictionary::new(self.values.values()), codes.values(), Vec::new()),
            None => Strips::Plain(self.values.values()),
        }
    }
}

/// Gives the values of a side that is not a constant.
pub(super) enum Strips<'a, T> {
    Plain(&'a [T]),
    /// The last strip is kept, to reuse its memory.
    Coded(Dictionary<'a, T>, &'a [u16], Vec<T>),
}

impl<T: Integer> Strips<'_, T> {
    pub fn get(&mut self, rows: Range<usize>) -> &[T] {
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
