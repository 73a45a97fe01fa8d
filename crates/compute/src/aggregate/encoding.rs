//! How keys and values of any SQL type are stored: as 32-bit words, 64-bit words or byte strings.
//!
//! Invariant: two values are stored alike exactly when SQL groups them together, and stored values sort as SQL sorts
//! them. So the code that groups, orders and merges knows only three types.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Int64Array, make_array, new_empty_array, new_null_array};
use arrow::compute::{CastOptions, SortOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Decimal128Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNanoType, UInt64Type,
};
use arrow::row::{RowConverter, SortField};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use firstlight_model::Failure;
use firstlight_storage::simd;
use firstlight_storage::tables::expand;

use super::comparable;
use super::error::failure;
use crate::error::Result;

/// The most digits that always fit in 64 bits.
const WORD_DIGITS: u8 = 18;

/// The stored form of one SQL type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Encoding {
    data_type: DataType,
    scheme: Scheme,
    /// Whether floats inside lists and structs keep their bits, rather than being made canonical.
    is_verbatim: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Scheme {
    /// The same bits, reinterpreted as this integer type.
    Retype(DataType),
    /// Cast to this type, which loses nothing.
    Cast(DataType),
    /// A `u64` with its top bit flipped, so that it sorts as a signed word.
    Unsigned,
    /// A double's bits, with zeros and NaNs made canonical and the order of negatives reversed, so that words sort as
    /// floats.
    Float,
    /// The unscaled integer of a 128-bit decimal with few digits.
    ShortDecimal,
    /// Arrow's row format, for wide decimals, intervals and nested types.
    Row,
    /// The row format in Arrow's own order, which is not SQL's. It is only for keys.
    KeyRow,
}

impl Encoding {
    pub fn of(data_type: &DataType) -> Result<Encoding> {
        use DataType::*;
        let scheme = match plain(data_type) {
            Int32 | Date32 | Time32(_) | Decimal32(..) => Scheme::Retype(Int32),
            Int64 | Date64 | Time64(_) | Timestamp(..) | Duration(_) | Decimal64(..) => Scheme::Retype(Int64),
            Boolean | Int8 | Int16 | UInt8 | UInt16 => Scheme::Cast(Int32),
            UInt32 => Scheme::Cast(Int64),
            Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
                Scheme::Cast(Binary)
            }
            UInt64 => Scheme::Unsigned,
            Float16 | Float32 | Float64 => Scheme::Float,
            Decimal128(..=WORD_DIGITS, _) => Scheme::ShortDecimal,
            other if RowConverter::supports_fields(&[SortField::new(other.clone())]) => Scheme::Row,
            other => {
                return Err(Failure::Permanent(format!(
                    "values of type {other} cannot be grouped or compared; cast them to another type"
                )));
            }
        };
        Ok(Encoding { data_type: data_type.clone(), scheme, is_verbatim: false })
    }

    /// The encoding of a key, which is matched and hashed but never ranked. A key's bytes choose its reducer, so they
    /// must be the same in every version.
    pub fn of_key(data_type: &DataType) -> Result<Encoding> {
        let mut encoding = Encoding::of(data_type)?;
        if encoding.scheme == Scheme::Row {
            encoding.scheme = Scheme::KeyRow;
        }
        Ok(encoding)
    }

    /// An encoding that gives back every bit of a float, and so tells apart values that SQL groups together.
    pub fn verbatim(self) -> Encoding {
        let scheme = match plain(&self.data_type) {
            DataType::Float32 => Scheme::Retype(DataType::Int32),
            DataType::Float64 => Scheme::Retype(DataType::Int64),
            _ => self.scheme,
        };
        Encoding { data_type: self.data_type, scheme, is_verbatim: true }
    }

    /// `Int32`, `Int64` or `Binary`.
    pub fn stored_type(&self) -> DataType {
        match &self.scheme {
            Scheme::Retype(stored) | Scheme::Cast(stored) => stored.clone(),
            Scheme::Unsigned | Scheme::Float | Scheme::ShortDecimal => DataType::Int64,
            Scheme::Row | Scheme::KeyRow => DataType::Binary,
        }
    }

    /// Converts values to their stored form. What lies under the NULLs of the result is arbitrary.
    pub fn encode(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let typed = || cast(array, plain(&self.data_type));
        Ok(match &self.scheme {
            Scheme::Retype(stored) => retype(&typed()?, stored)?,
            Scheme::Cast(stored) => cast(array, stored)?,
            Scheme::Unsigned => {
                Arc::new(typed()?.as_primitive::<UInt64Type>().unary::<_, Int64Type>(|value| value as i64 ^ i64::MIN))
            }
            Scheme::Float => {
                let floats = cast(array, &DataType::Float64)?;
                let words = simd::mapped(floats.as_primitive::<Float64Type>().values(), float_to_word);
                Arc::new(Int64Array::new(words.into(), floats.nulls().cloned()))
            }
            Scheme::ShortDecimal => {
                let narrow = |value| i64::try_from(value).map_err(|_| self.too_many_digits());
                let decimals = typed()?.as_primitive::<Decimal128Type>().clone();
                Arc::new(match simd::all_fit_in_words(decimals.values()) {
                    true => decimals.unary::<_, Int64Type>(|value| value as i64),
                    false => decimals.try_unary(narrow)?,
                })
            }
            Scheme::Row | Scheme::KeyRow => {
                let values = if self.is_verbatim { typed()? } else { comparable(typed()?) };
                let rows = self.converter()?.convert_columns(&self.row_columns(values)).map_err(failure)?;
                let (offsets, bytes, _) = rows.try_into_binary().map_err(failure)?.into_parts();
                Arc::new(BinaryArray::new(offsets, bytes, array.logical_nulls()))
            }
        })
    }

    pub fn decode(&self, stored: &ArrayRef) -> Result<ArrayRef> {
        let plain_type = plain(&self.data_type);
        let words = || stored.as_primitive::<Int64Type>();
        let values: ArrayRef = match &self.scheme {
            Scheme::Retype(_) => retype(stored, plain_type)?,
            Scheme::Cast(_) => stored.clone(),
            Scheme::Unsigned => Arc::new(words().unary::<_, UInt64Type>(|word| (word ^ i64::MIN) as u64)),
            Scheme::Float => Arc::new(words().unary::<_, Float64Type>(word_to_float)),
            Scheme::ShortDecimal => {
                Arc::new(words().unary::<_, Decimal128Type>(i128::from).with_data_type(plain_type.clone()))
            }
            Scheme::Row | Scheme::KeyRow => {
                let converter = self.converter()?;
                let null =
                    converter.convert_columns(&self.row_columns(new_null_array(plain_type, 1))).map_err(failure)?;
                let parser = converter.parser();
                let rows = stored.as_binary::<i32>().iter().map(|row| row.map_or(null.row(0), |row| parser.parse(row)));
                let mut columns = converter.convert_rows(rows).map_err(failure)?;
                columns.swap_remove(columns.len() - 1)
            }
        };
        cast(&cast(&values, plain_type)?, &self.data_type)
    }

    fn converter(&self) -> Result<RowConverter> {
        // Where values are ranked, a NULL inside a list or a struct is above every value, as it is for `<`.
        let field = |column: &ArrayRef| {
            SortField::new_with_options(
                column.data_type().clone(),
                SortOptions::new(false, self.scheme == Scheme::KeyRow),
            )
        };
        let columns = self.row_columns(new_empty_array(plain(&self.data_type)));
        RowConverter::new(columns.iter().map(field).collect()).map_err(failure)
    }

    fn row_columns(&self, values: ArrayRef) -> Vec<ArrayRef> {
        if self.scheme == Scheme::KeyRow { vec![values] } else { sort_columns(values) }
    }

    fn too_many_digits(&self) -> Failure {
        Failure::Permanent(format!(
            "a value has more digits than its type, {}, allows; check the input",
            self.data_type
        ))
    }
}

/// The columns to convert to the row format: the values, preceded by their total lengths if they are intervals, so that
/// `25 hours` sorts above `1 day`. A month counts as 30 days.
fn sort_columns(values: ArrayRef) -> Vec<ArrayRef> {
    let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() else { return vec![values] };
    let lengths = intervals.unary::<_, Decimal128Type>(|interval| {
        let days = i128::from(interval.months) * 30 + i128::from(interval.days);
        days * i128::from(NANOSECONDS_IN_DAY) + i128::from(interval.nanoseconds)
    });
    vec![Arc::new(lengths), values]
}

/// The type of the values, whether or not they are in a dictionary.
pub(super) fn plain(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => plain(values),
        other => other,
    }
}

/// A cast that fails where Arrow's default would give NULL.
pub(super) fn cast(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    if array.data_type() == to {
        return Ok(array.clone());
    }
    if let Some(dictionary) = array.as_any_dictionary_opt().filter(|it| it.values().data_type() == to) {
        return expand(dictionary).map_err(failure);
    }
    cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() }).map_err(failure)
}

/// Words as 64 bits each, whichever way they are stored.
pub(super) fn widen(stored: &ArrayRef) -> Vec<i64> {
    match stored.as_primitive_opt::<Int32Type>() {
        Some(narrow) => narrow.values().iter().map(|&word| word.into()).collect(),
        None => stored.as_primitive::<Int64Type>().values().to_vec(),
    }
}

fn retype(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    array.to_data().into_builder().data_type(to.clone()).build().map(make_array).map_err(failure)
}

fn float_to_word(value: f64) -> i64 {
    const QUIET_NAN: i64 = 0x7ff8 << 48;
    // Adding zero turns -0.0 into 0.0.
    reverse_negatives(if value.is_nan() { QUIET_NAN } else { (value + 0.0).to_bits() as i64 })
}

fn word_to_float(word: i64) -> f64 {
    f64::from_bits(reverse_negatives(word) as u64)
}

/// Flips all but the sign bit of a negative number, which maps IEEE 754 order to two's complement order and back.
fn reverse_negatives(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}
