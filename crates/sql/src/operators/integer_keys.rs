//! Packs a join's integer keys into one number, their *code*, which can index an array or a bitmap.
//!
//! Invariant: two rows have the same code only if they have the same keys, unless that code is [`NO_CODE`].

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, Int64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int32Type, Int64Type, UInt16Type};
use firstlight_storage::tables::gather_bits;

use super::batch::decode;
use crate::error::Result;

/// The code of a row with a key that is NULL or out of range.
pub(super) const NO_CODE: u64 = u64::MAX;

/// A [`KeySet`] may take this many bits, or so many for each row.
const SET_BITS: u64 = 1 << 25;
const SET_BITS_PER_ROW: u64 = 256;

/// Each key's least value, and how many values its range has. A code has one digit for each key, in that base.
pub(super) struct IntegerKeys(Vec<(i64, u64)>);

impl IntegerKeys {
    /// The packing for the ranges of these decoded `keys`, if they are all stored as integers and their codes fit.
    pub(super) fn spanning(keys: &[ArrayRef]) -> Option<IntegerKeys> {
        let range = |key: &ArrayRef| {
            let values = is_stored_as_integer(key.data_type()).then(|| integers(key).ok())??;
            let (least, greatest) = (min(&values).unwrap_or(0), max(&values).unwrap_or(0));
            Some((least, greatest.abs_diff(least).checked_add(1)?))
        };
        let ranges = keys.iter().map(range).collect::<Option<Vec<_>>>()?;
        ranges.iter().try_fold(1_u64, |span, range| span.checked_mul(range.1))?;
        Some(IntegerKeys(ranges))
    }

    /// One more than the greatest code.
    pub(super) fn span(&self) -> u64 {
        self.0.iter().map(|(_, span)| span).product()
    }

    pub(super) fn codes(&self, keys: &[ArrayRef], count: usize) -> Result<Vec<u64>> {
        let mut codes = vec![0_u64; count];
        for (key, &(least, span)) in keys.iter().zip(&self.0) {
            let values = integers(key)?;
            for (code, value) in codes.iter_mut().zip(values.values()) {
                let digit = value.wrapping_sub(least) as u64;
                let appended = code.wrapping_mul(span).wrapping_add(digit);
                *code = if (digit < span) & (*code != NO_CODE) { appended } else { NO_CODE };
            }
            if let Some(nulls) = values.nulls() {
                (!nulls.inner()).set_indices().for_each(|row| codes[row] = NO_CODE);
            }
        }
        Ok(codes)
    }
}

/// The values that one key has on a join's build side, as a bitmap.
pub(super) struct KeySet {
    least: i64,
    /// It ends with one unset bit, which stands for every value that is out of range.
    bits: BooleanBuffer,
}

impl KeySet {
    /// Returns `None` unless the decoded `key` is stored as integers that lie close enough together.
    pub(super) fn of(key: &ArrayRef) -> Option<KeySet> {
        let (least, span) = IntegerKeys::spanning(std::slice::from_ref(key))?.0[0];
        if span > SET_BITS.max(SET_BITS_PER_ROW * key.len() as u64) {
            return None;
        }
        let mut bits = BooleanBufferBuilder::new(span as usize + 1);
        bits.advance(span as usize + 1);
        integers(key).ok()?.iter().flatten().for_each(|value| bits.set_bit(value.abs_diff(least) as usize, true));
        Some(KeySet { least, bits: bits.finish() })
    }

    /// How many of its values are in `range`.
    pub(super) fn count_in(&self, range: RangeInclusive<i64>) -> usize {
        let place = |value: i128| (value - i128::from(self.least)).clamp(0, self.bits.len() as i128) as usize;
        let (start, end) = (place(i128::from(*range.start())), place(i128::from(*range.end()) + 1));
        self.bits.slice(start, end.saturating_sub(start)).count_set_bits()
    }

    /// Marks the rows of `column` whose value it has. It never has NULL.
    pub(super) fn contains(&self, column: &ArrayRef) -> Result<BooleanBuffer> {
        let found = match column.as_dictionary_opt::<UInt16Type>() {
            Some(coded) if (1..coded.len()).contains(&coded.values().len()) => {
                gather_bits(&self.contains(coded.values())?, coded.keys().values())
            }
            _ => {
                let (values, bytes, last) = (integers(column)?, self.bits.values(), self.bits.len() as u64 - 1);
                let values = &values.values()[..];
                BooleanBuffer::collect_bool(values.len(), |row| {
                    let place = (values[row].wrapping_sub(self.least) as u64).min(last) as usize;
                    bytes[place / 8] >> (place % 8) & 1 == 1
                })
            }
        };
        Ok(column.logical_nulls().map_or_else(|| found.clone(), |nulls| &found & nulls.inner()))
    }
}

/// Whether every value of this type is one signed 64-bit integer.
pub(super) fn is_stored_as_integer(data_type: &DataType) -> bool {
    let is_time = matches!(data_type, DataType::Date32 | DataType::Timestamp(..) | DataType::Duration(_));
    is_time || data_type.is_integer() && *data_type != DataType::UInt64
}

/// The values of a column that [is stored as integers](is_stored_as_integer).
pub(super) fn integers(column: &ArrayRef) -> Result<Int64Array> {
    let column = decode(column)?;
    // Arrow's cast tests each value, even when it widens.
    match column.as_primitive_opt::<Int32Type>() {
        Some(narrow) => Ok(narrow.unary(i64::from)),
        None => Ok(cast(&column, &DataType::Int64)?.as_primitive::<Int64Type>().clone()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    fn column<const N: usize>(values: [Option<i64>; N]) -> ArrayRef {
        Arc::new(Int64Array::from(values.to_vec()))
    }

    #[test]
    fn a_key_out_of_range_has_no_code_however_far_it_lies() {
        let top = column([Some(i64::MAX - 2), Some(i64::MAX)]);
        let probes = column([Some(i64::MIN), Some(i64::MAX), None, Some(i64::MAX - 1), Some(i64::MAX - 3)]);
        let keys = IntegerKeys::spanning(&[top.clone(), column([Some(0), Some(1)])]).unwrap();
        let codes = keys.codes(&[probes.clone(), column([Some(1); 5])], 5).unwrap();
        assert_eq!(codes, [NO_CODE, 5, NO_CODE, 3, NO_CODE]);
        assert_eq!(Vec::from_iter(KeySet::of(&top).unwrap().contains(&probes).unwrap().set_indices()), [1]);
    }

    #[test]
    fn keys_whose_codes_would_overflow_are_not_packed() {
        let wide = column([Some(0), Some(1 << 32)]);
        assert!(IntegerKeys::spanning(&[column([Some(i64::MIN), Some(i64::MAX)])]).is_none());
        assert!(IntegerKeys::spanning(&[wide.clone(), wide]).is_none());
    }
}
