//! Packs numbers of a fixed width by way of 64-bit integers.
//!
//! Invariant: every value that is not NULL comes back bit for bit. A float is scaled to an integer only if dividing gives
//! it back, and is otherwise stored as its bits.

use std::ops::RangeInclusive;

use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use serde::{Deserialize, Serialize};

use super::TILE_ROWS;
use super::divisor::{Divisor, common_step};
use super::selection::Selection;
use super::tiles::Tiles;
use crate::simd;

/// The scales at which floats that people wrote as decimals are whole.
const FLOAT_SCALES: [f64; 6] = [1.0, 1e1, 1e2, 1e3, 1e4, 1e6];

pub(super) struct Numbers {
    pub frame: Frame,
    pub offsets: Offsets,
}

/// An offset stands for the integer `base + step * offset`. Times in whole seconds have a step of a million.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Frame {
    base: i64,
    step: u32,
    native: Native,
}

/// How an integer becomes the bytes of an Arrow value.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Native {
    Bits32,
    Bits64,
    Bits128,
    Float { scale: f64 },
}

/// Narrow lanes unpack twice as fast as wide ones.
pub(super) enum Offsets {
    Narrow(Tiles<u32>),
    Wide(Tiles<u64>),
}

impl Numbers {
    /// `None` unless every value of the array fits in 64 bits.
    pub fn pack(array: &ArrayRef) -> Option<Numbers> {
        let (integers, native) = to_integers(array)?;
        let (base, greatest) = simd::bounds(&integers)?;
        let step = u32::try_from(common_step(&integers, base)).unwrap_or(1).max(1);
        let divisor = Divisor::new(step.into());
        let offset = move |integer: i64| divisor.divide_exactly(integer.wrapping_sub(base) as u64);
        let offsets = match offset(greatest) >> 32 {
            0 => Offsets::Narrow(Tiles::pack(&simd::mapped(&integers, move |integer| offset(integer) as u32))),
            _ => Offsets::Wide(Tiles::pack(&simd::mapped(&integers, offset))),
        };
        Some(Numbers { frame: Frame { base, step, native }, offsets })
    }

    pub fn bytes(&self) -> usize {
        match &self.offsets {
            Offsets::Narrow(tiles) => tiles.bytes(),
            Offsets::Wide(tiles) => tiles.bytes(),
        }
    }

    /// The buffer of an Arrow array of the selected rows, or of every row.
    pub fn unpack(&self, selection: Option<&Selection>) -> Buffer {
        match self.frame.native {
            Native::Bits32 => self.unpack_as(selection, |integer| integer as i32).into(),
            Native::Bits64 => self.unpack_as(selection, |integer| integer).into(),
            Native::Bits128 => self.unpack_as(selection, i128::from).into(),
            Native::Float { scale } => self.unpack_as(selection, move |integer| integer as f64 / scale).into(),
        }
    }

    pub fn slice(&self, first_row: usize, rows: usize) -> Numbers {
        let offsets = match &self.offsets {
            Offsets::Narrow(tiles) => Offsets::Narrow(tiles.slice(first_row, rows)),
            Offsets::Wide(tiles) => Offsets::Wide(tiles.slice(first_row, rows)),
        };
        Numbers { frame: self.frame, offsets }
    }

    /// Marks the rows whose integer is in `range`.
    pub fn within(&self, range: RangeInclusive<i64>) -> BooleanBuffer {
        let (base, step) = (i128::from(self.frame.base), i128::from(self.frame.step));
        let (low, high) = (i128::from(*range.start()) - base, i128::from(*range.end()) - base);
        let offsets = (low + step - 1).div_euclid(step)..=high.div_euclid(step);
        match &self.offsets {
            Offsets::Narrow(tiles) => tiles.within(offsets),
            Offsets::Wide(tiles) => tiles.within(offsets),
        }
    }

    /// Marks the rows whose double is less than `limit`.
    pub fn doubles_below(&self, limit: f64) -> BooleanBuffer {
        match self.frame.native {
            Native::Float { scale } => self.test(move |integer| integer as f64 / scale < limit),
            _ => self.test(move |bits| f64::from_bits(bits as u64) < limit),
        }
    }

    /// The offsets of the selected rows as codes, and the decimal of every code up to the greatest, if those are fewer
    /// than `entries_max`.
    pub fn as_coded_decimals(&self, selection: Option<&Selection>, entries_max: u16) -> Option<(Vec<u16>, Vec<i128>)> {
        let (Native::Bits128, Offsets::Narrow(tiles)) = (self.frame.native, &self.offsets) else { return None };
        let &greatest = tiles.maxima.iter().max().filter(|&&greatest| greatest < entries_max.into())?;
        let Frame { base, step, .. } = self.frame;
        let entries = (0..greatest + 1).map(|offset| i128::from(base + i64::from(step) * i64::from(offset)));
        Some((tiles.unpack_as(selection, |offset| offset as u16), entries.collect()))
    }

    fn test(&self, passes: impl Fn(i64) -> bool + Copy) -> BooleanBuffer {
        let (base, step) = (self.frame.base, u64::from(self.frame.step));
        let passes = move |offset: u64| passes(base.wrapping_add_unsigned(step * offset));
        match &self.offsets {
            Offsets::Narrow(tiles) => tiles.test(|_, _| None, move |offset| passes(offset.into())),
            Offsets::Wide(tiles) => tiles.test(|_, _| None, passes),
        }
    }

    fn unpack_as<T>(&self, selection: Option<&Selection>, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        let (base, step) = (self.frame.base, u64::from(self.frame.step));
        let above_base = move |distance: u64| convert(base.wrapping_add_unsigned(distance));
        match &self.offsets {
            Offsets::Narrow(tiles) if step == 1 => tiles.unpack_as(selection, move |offset| above_base(offset.into())),
            Offsets::Narrow(tiles) => tiles.unpack_as(selection, move |offset| above_base(step * u64::from(offset))),
            Offsets::Wide(tiles) if step == 1 => tiles.unpack_as(selection, above_base),
            Offsets::Wide(tiles) => tiles.unpack_as(selection, move |offset| above_base(step * offset)),
        }
    }
}

fn to_integers(array: &ArrayRef) -> Option<(Vec<i64>, Native)> {
    let (data, nulls) = (array.to_data(), array.nulls());
    Some(match (array.data_type(), array.data_type().primitive_width()?) {
        (DataType::Float64, _) => {
            let floats = without_nulls(array.as_primitive::<Float64Type>().values(), nulls);
            let bits = || (floats.iter().map(|float| float.to_bits() as i64).collect(), Native::Bits64);
            as_decimals(&floats).map_or_else(bits, |(integers, scale)| (integers, Native::Float { scale }))
        }
        (DataType::Decimal128(..), _) => {
            let decimals = array.as_primitive::<Decimal128Type>();
            let fits = |decimal: i128| i64::try_from(decimal).is_ok();
            if !decimals.values().iter().copied().all(fits) && !decimals.iter().flatten().all(fits) {
                return None;
            }
            (without_nulls(&simd::mapped(decimals.values(), |decimal| decimal as i64), nulls), Native::Bits128)
        }
        (DataType::Interval(_), _) => return None,
        (_, 8) => (without_nulls(&data.buffer::<i64>(0)[..array.len()], nulls), Native::Bits64),
        (_, 4) => {
            let narrow = without_nulls(&data.buffer::<i32>(0)[..array.len()], nulls);
            (narrow.into_iter().map(i64::from).collect(), Native::Bits32)
        }
        _ => return None,
    })
}

/// About how many bits each of these numbers takes once packed.
pub fn packed_bits(array: &ArrayRef) -> usize {
    match to_integers(array).and_then(|(integers, _)| simd::bounds(&integers)) {
        Some((least, greatest)) => (u64::BITS - greatest.abs_diff(least).leading_zeros()) as usize,
        None => array.data_type().primitive_width().map_or(1, |bytes| 8 * bytes),
    }
}

/// Integers and a power of ten, by which dividing them gives `floats` back to the bit, if there are such.
pub fn as_decimals(floats: &[f64]) -> Option<(Vec<i64>, f64)> {
    FLOAT_SCALES.into_iter().find_map(|scale| Some((scaled(floats, scale)?, scale)))
}

fn scaled(floats: &[f64], scale: f64) -> Option<Vec<i64>> {
    let whole = move |float: f64| (float * scale + 0.5_f64.copysign(float)) as i64;
    let mut integers = Vec::with_capacity(floats.len());
    // A scale that does not serve nearly always fails on the first values.
    for floats in floats.chunks(TILE_ROWS) {
        let first = integers.len();
        simd::extend_mapped(&mut integers, floats, whole);
        let comes_back = move |integer: i64, float: f64| (integer as f64 / scale).to_bits() == float.to_bits();
        if !simd::zipped(&integers[first..], floats, comes_back).iter().fold(true, |all, one| all & one) {
            return None;
        }
    }
    Some(integers)
}

/// A copy with a neighbour's value under each NULL, so that no NULL widens its tile.
pub(super) fn without_nulls<T: Copy + Default>(values: &[T], nulls: Option<&NullBuffer>) -> Vec<T> {
    let mut filled = values.to_vec();
    if let Some(nulls) = nulls {
        let first = nulls.valid_indices().next().map_or_else(T::default, |row| values[row]);
        (!nulls.inner()).set_indices().for_each(|row| filled[row] = if row == 0 { first } else { filled[row - 1] });
    }
    filled
}
