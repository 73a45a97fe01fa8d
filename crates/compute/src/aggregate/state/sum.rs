//! Sums that neither wrap nor round.
//!
//! Integers of up to 64 bits are added in 128, which 2⁶³ rows cannot overflow. Everything else is added as
//! [`ExactNumber`] numbers.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowPrimitiveType, AsArray, Decimal128Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Float64Type, Int64Type, i256};
use firstlight_storage::simd;
use firstlight_storage::tables::gather_bits;

use super::{GroupedRows, Selection, short_sums, terms};
use crate::aggregate::alignment::Alignment;
use crate::aggregate::arrays::{binary_of, binary_rows};
use crate::aggregate::dictionary::DictionaryEncoded;
use crate::aggregate::encoding::{cast, plain};
use crate::aggregate::exact::{Adder, ExactNumber};
use crate::aggregate::numbers;
use crate::aggregate::routes::Routes;
use crate::error::Result;

/// 10¹⁹ × 2⁶³ is less than 2¹²⁷.
const NARROW_DIGITS: u8 = 19;
const NARROW_SUM: DataType = DataType::Decimal128(38, 0);

type Encoded<T> = (ScalarBuffer<T>, Option<ScalarBuffer<u16>>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::aggregate) struct Sum {
    pub argument: usize,
    pub addend: Addend,
    pub selection: Selection,
}

/// What each row adds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::aggregate) enum Addend {
    /// The argument, as an `Int64` or as a `Decimal128` of few digits.
    Narrow(DataType),
    /// The argument, as a `Decimal128` or a `Decimal256`.
    Wide(DataType),
    /// The argument, as a double.
    Float,
    /// The argument times the argument at this position, as doubles.
    Product(usize),
}

impl Addend {
    /// How values of some type are added, if they can be.
    pub fn of(data_type: &DataType) -> Option<Addend> {
        use DataType::*;
        Some(match *plain(data_type) {
            Null | Boolean | Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | Duration(_) => {
                Addend::Narrow(Int64)
            }
            Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits @ ..=NARROW_DIGITS, scale) => {
                Addend::Narrow(Decimal128(digits, scale))
            }
            UInt64 => Addend::Wide(Decimal128(20, 0)),
            ref wide @ (Decimal128(..) | Decimal256(..)) => Addend::Wide(wide.clone()),
            Float16 | Float32 | Float64 => Addend::Float,
            _ => return None,
        })
    }

    /// How many of the sum's decimal digits lie after the point.
    pub fn scale(&self) -> i8 {
        match self {
            Addend::Narrow(data_type) | Addend::Wide(data_type) => numbers::scale(data_type),
            Addend::Float | Addend::Product(_) => 0,
        }
    }

    /// Each group's sum in its natural units, divided by `divisor(group)`.
    pub fn to_floats(&self, column: &ArrayRef, divisor: impl Fn(usize) -> f64) -> Vec<f64> {
        let unit = libm::pow(10.0, self.scale().into());
        if let Addend::Narrow(_) = self {
            let sums = column.as_primitive::<Decimal128Type>().values().iter().enumerate();
            return sums.map(|(group, &sum)| numbers::to_double(sum) / (unit * divisor(group))).collect();
        }
        let sums = binary_rows(&[column]).into_iter().enumerate();
        let to_float = |(group, sum)| match self.without_padding(sum) {
            Some((digits, unit)) => digits / (unit * divisor(group)),
            None => ExactNumber(sum).round().divide(unit * divisor(group)).to_f64(),
        };
        sums.map(to_float).collect()
    }

    /// A sum of 256-bit decimals without its trailing zeros, and the power of ten that is then its unit. No float holds
    /// a unit such as 1e40, and the mean of 1 and 2 would be 1.4999999999999998.
    fn without_padding(&self, sum: &[u8]) -> Option<(f64, f64)> {
        let &Addend::Wide(DataType::Decimal256(_, mut scale)) = self else { return None };
        let (mut digits, ten) = (ExactNumber(sum).to_integer()?, i256::from(10));
        while scale > 0 && digits % ten == i256::ZERO {
            (digits, scale) = (digits / ten, scale - 1);
        }
        Some((digits.to_i128()? as f64, libm::pow(10.0, scale.into())))
    }

    /// One group's unscaled sum of integers or decimals, if it fits in 256 bits.
    pub fn integers(column: &ArrayRef) -> impl Fn(usize) -> Option<i256> {
        let (narrow, wide) = (column.as_primitive_opt::<Decimal128Type>(), column.as_binary_opt::<i32>());
        move |group| match narrow {
            Some(sums) => Some(i256::from_i128(sums.value(group))),
            None => ExactNumber(wide?.value(group)).to_integer(),
        }
    }
}

impl Sum {
    pub(super) fn stored_type(&self) -> DataType {
        if let Addend::Narrow(_) = self.addend { NARROW_SUM } else { DataType::Binary }
    }

    pub fn accumulate(&self, rows: &GroupedRows) -> Result<ArrayRef> {
        let routes = rows.routes(&self.selection);
        let floats = |argument| rows.whole(argument, &DataType::Float64).map(|floats| values_of(&floats));
        let own_floats = || self.encoded::<Float64Type>(&DataType::Float64, rows);
        match &self.addend {
            Addend::Narrow(data_type @ DataType::Int64) => self.add_narrow::<Int64Type>(data_type, &routes, rows),
            Addend::Narrow(data_type) => self.add_narrow::<Decimal128Type>(data_type, &routes, rows),
            Addend::Wide(data_type @ DataType::Decimal128(..)) => {
                let (values, codes) = self.encoded::<Decimal128Type>(data_type, rows)?;
                // A product or a `CASE` has a wide type, but seldom a wide value.
                match (simd::all_fit_in_words(&values), codes) {
                    (true, codes) => terms::of_integers(&add_integers(&values, codes.as_deref(), &routes)),
                    (false, Some(codes)) => terms::add_i128(&simd::gathered(&values, &codes), &routes),
                    (false, None) => terms::add_i128(&values, &routes),
                }
            }
            Addend::Wide(data_type) => terms::add_i256(
                rows.whole(self.argument, data_type)?.as_primitive::<Decimal256Type>().values(),
                &routes,
            ),
            Addend::Float => {
                let (x, codes) = own_floats()?;
                terms::add_floats(&x, codes.as_deref(), &routes)
            }
            Addend::Product(other) if *other == self.argument => {
                let (x, codes) = own_floats()?;
                terms::add_products(&x, &x, codes.as_deref(), &routes)
            }
            Addend::Product(other) => terms::add_products(&floats(self.argument)?, &floats(*other)?, None, &routes),
        }
    }

    fn add_narrow<T>(&self, data_type: &DataType, routes: &Routes, rows: &GroupedRows) -> Result<ArrayRef>
    where
        T: ArrowPrimitiveType<Native: Into<i128>>,
    {
        let (values, codes) = self.encoded::<T>(data_type, rows)?;
        Ok(narrow_column(add_integers(&values, codes.as_deref(), routes)))
    }

    /// The argument as some type: a dictionary with its codes if it has one, and otherwise a value for each row.
    fn encoded<T: ArrowPrimitiveType>(&self, data_type: &DataType, rows: &GroupedRows) -> Result<Encoded<T::Native>> {
        let (values, codes) = match DictionaryEncoded::of(rows.batches(self.argument)) {
            Some(DictionaryEncoded { entries, codes }) => (cast(&entries, data_type)?, Some(codes)),
            None => (rows.whole(self.argument, data_type)?, None),
        };
        Ok((values.as_primitive::<T>().values().clone(), codes))
    }

    pub(super) fn merge(&self, columns: &[&ArrayRef], alignment: &Alignment) -> Result<ArrayRef> {
        if let Addend::Narrow(_) = self.addend {
            let mut totals = vec![0; alignment.groups()];
            for (column, targets) in alignment.targets_of(columns) {
                let sums = column.as_primitive::<Decimal128Type>().values();
                targets.iter().zip(sums).for_each(|(&group, sum)| totals[group as usize] += sum);
            }
            return Ok(narrow_column(totals));
        }
        if let Some(merged) = short_sums::merge(columns, alignment) {
            return merged;
        }
        let sums = binary_rows(columns);
        let mut adder = Adder::new();
        let mut bytes = Vec::new();
        let mut ends = Vec::with_capacity(alignment.groups());
        for sources in alignment.sources() {
            if let [only] = sources {
                bytes.extend_from_slice(sums[*only as usize]);
            } else {
                sources.iter().for_each(|&source| adder.add(ExactNumber(sums[source as usize])));
                adder.drain_into(&mut bytes);
            }
            ends.push(bytes.len());
        }
        binary_of(&ends, bytes)
    }
}

/// The negative of each exact sum, if all are finite.
pub(super) fn negated_exactly(column: &ArrayRef) -> Option<ArrayRef> {
    let (mut adder, mut bytes, mut ends) = (Adder::new(), Vec::new(), Vec::new());
    for sum in binary_rows(&[column]).into_iter().map(ExactNumber) {
        sum.places()?;
        sum.digits().for_each(|(place, digit)| adder.add_at(place, -digit));
        adder.drain_into(&mut bytes);
        ends.push(bytes.len());
    }
    binary_of(&ends, bytes).ok()
}

/// Each group's sum. With `codes`, `values` is a dictionary; without, it has a value for each row.
fn add_integers<V: Copy + Into<i128>>(values: &[V], codes: Option<&[u16]>, routes: &Routes) -> Vec<i128> {
    // Only the discard group's sum can wrap, since any value may lie under a NULL.
    let Some(codes) = codes else { return routes.sum(values, V::into, i128::wrapping_add) };
    let mut nonzero = values.iter().map(|&value| value.into()).enumerate().filter(|&(_, value)| value != 0);
    // The sum behind a rate is a count.
    if let (Some((only, value)), None) = (nonzero.next(), nonzero.next()) {
        let mask = gather_bits(&BooleanBuffer::collect_bool(values.len(), |entry| entry == only), codes);
        return routes.only(&mask).count().iter().map(|&count| value.wrapping_mul(count.into())).collect();
    }
    if !values.iter().fold(true, |fit, &value| fit & (value.into() == i128::from(value.into() as i32))) {
        return routes.sum(codes, move |code| values[usize::from(code)].into(), i128::wrapping_add);
    }
    // A chunk has under 2³¹ rows, so these cannot overflow 64 bits.
    let small = &simd::mapped(values, |value| value.into() as i32)[..];
    let sums = routes.sum(codes, move |code| i64::from(small[usize::from(code)]), |a, b| a + b);
    sums.into_iter().map(i128::from).collect()
}

fn values_of(floats: &ArrayRef) -> ScalarBuffer<f64> {
    floats.as_primitive::<Float64Type>().values().clone()
}

fn narrow_column(sums: Vec<i128>) -> ArrayRef {
    Arc::new(Decimal128Array::from(sums).with_data_type(NARROW_SUM))
}
