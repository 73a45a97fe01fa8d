//! Exact arithmetic with a Kulisch-style long accumulator, wide enough for any sum of doubles or of their products.
//!
//! Invariant: nothing here rounds, except [`ExactNumber::round`], and each number has one encoding. So a sum's bytes
//! depend only on what was added.
//!
//! A number is a sum of digits times powers of 2³². The digits are *balanced*: each is an `i32`, so that negative
//! numbers need no special case. Zero is encoded as no bytes. Any other finite number is the place of its lowest digit
//! in one byte, and then its digits, little-endian, with no zero at either end. An infinity or a NaN is one byte.
//! Ordinary data needs about three digits.

use std::ops::Range;

use arrow::datatypes::i256;

pub(super) const DIGIT_BITS: usize = 32;

/// The place of the units. The square of the least double, 2⁻²¹⁴⁸, is in place 0.
pub(super) const UNIT_PLACE: usize = 68;

/// Enough places for the square of a sum of 2⁶³ of the greatest double.
const PLACES: usize = 144;

/// The terms of a sum that are not finite, as flags that combine with `|`. Opposite infinities make a NaN.
pub(super) mod special {
    pub const NONE: u8 = 0;
    pub const INFINITY: u8 = 1;
    pub const NEGATIVE_INFINITY: u8 = 2;
    pub const NAN: u8 = INFINITY | NEGATIVE_INFINITY;

    pub fn of(value: f64) -> u8 {
        match value {
            f64::INFINITY => INFINITY,
            f64::NEG_INFINITY => NEGATIVE_INFINITY,
            _ if value.is_nan() => NAN,
            _ => NONE,
        }
    }
}

/// An encoded number.
#[derive(Clone, Copy)]
pub(super) struct ExactNumber<'a>(pub &'a [u8]);

impl<'a> ExactNumber<'a> {
    fn special(self) -> u8 {
        if let [flags] = self.0 { *flags } else { special::NONE }
    }

    /// The places from the lowest digit's to the highest's, or `None` if the number is not finite. Zero has none.
    pub fn places(self) -> Option<Range<usize>> {
        let lowest = self.0.first().map_or(0, |&lowest| usize::from(lowest));
        (self.special() == special::NONE).then_some(lowest..lowest + self.0.len() / size_of::<i32>())
    }

    /// Each digit with its place, from the lowest.
    pub fn digits(self) -> impl DoubleEndedIterator<Item = (usize, i128)> + ExactSizeIterator + 'a {
        let (&lowest, digits) = self.0.split_first().unwrap_or((&0, &[]));
        let digits = digits.as_chunks().0.iter().enumerate();
        digits.map(move |(above, &digit)| (usize::from(lowest) + above, i32::from_le_bytes(digit).into()))
    }

    /// The nearest number with a double's precision.
    pub fn round(self) -> Scaled {
        let unscaled = |significand| Scaled { significand, exponent: 0 };
        match self.special() {
            special::NONE => {}
            special::INFINITY => return unscaled(f64::INFINITY),
            special::NEGATIVE_INFINITY => return unscaled(f64::NEG_INFINITY),
            _ => return unscaled(f64::NAN),
        }
        // Three digits hold at least 62 bits. The rest can only break a tie, for which their sign is enough.
        let Some((&lowest, digits)) = self.0.split_first() else { return Scaled { significand: 0.0, exponent: -2 } };
        let digits = digits.as_chunks().0;
        let (rest, top) = digits.split_at(digits.len().saturating_sub(3));
        let top = top.iter().rfold(0, |top, &digit| (top << DIGIT_BITS) + i128::from(i32::from_le_bytes(digit)));
        let sign = rest.iter().map(|&digit| i32::from_le_bytes(digit).signum()).rfind(|&sign| sign != 0).unwrap_or(0);
        let exponent = (i32::from(lowest) + rest.len() as i32 - UNIT_PLACE as i32) * DIGIT_BITS as i32 - 2;
        // Each half is exact as a double, so only their sum is rounded. Converting 128 bits at once is a slow call.
        let (whole, half) = (4 * top + i128::from(sign), 1_i64 << 50);
        Scaled { significand: (whole >> 50) as i64 as f64 * half as f64 + (whole as i64 & (half - 1)) as f64, exponent }
    }

    /// A sum of integers as an integer, if it fits.
    pub fn to_integer(self) -> Option<i256> {
        let base = i256::from_i128(1 << DIGIT_BITS);
        let mut digits = self.digits().rev();
        let (place, top) = digits.try_fold((UNIT_PLACE, i256::ZERO), |(_, top), (place, digit)| {
            Some((place, top.checked_mul(base)?.checked_add(i256::from_i128(digit))?))
        })?;
        (UNIT_PLACE..place).try_fold(top, |top, _| top.checked_mul(base))
    }
}

/// `significand × 2^exponent`, with an even exponent. It lets a quotient or a root be taken before anything overflows.
#[derive(Clone, Copy)]
pub(super) struct Scaled {
    significand: f64,
    exponent: i32,
}

impl Scaled {
    pub fn divide(self, divisor: f64) -> Scaled {
        Scaled { significand: self.significand / divisor, ..self }
    }

    pub fn to_f64(self) -> f64 {
        canonical_nan(match self.exponent {
            ordinary @ -1000..1000 => self.significand * f64::from_bits(((1023 + ordinary) as u64) << 52),
            extreme => libm::scalbn(self.significand, extreme),
        })
    }

    pub fn sqrt(self) -> f64 {
        canonical_nan(libm::scalbn(self.significand.sqrt(), self.exponent / 2))
    }

    /// `self / √(a × b)`.
    pub fn divide_by_geometric_mean(self, a: Scaled, b: Scaled) -> f64 {
        let significand = self.significand / (a.significand * b.significand).sqrt();
        canonical_nan(libm::scalbn(significand, self.exponent - (a.exponent + b.exponent) / 2))
    }
}

/// Replaces any NaN by the standard one, since processors differ in the sign that they give a NaN.
pub(super) fn canonical_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

/// Appends the encoding of a number given as one wide cell for each place from `lowest` up, not yet carried.
pub(super) fn encode(lowest: usize, cells: &[i128], special: u8, out: &mut Vec<u8>) {
    if special != special::NONE {
        return out.push(special);
    }
    let start = out.len();
    // The end of the last digit that is not zero. Zeros before the first are skipped, and those after it cut off.
    let mut end = start;
    let mut carry = 0;
    let mut place = 0;
    while place < cells.len() || carry != 0 {
        carry += cells.get(place).unwrap_or(&0);
        let digit = carry as i32;
        carry = (carry - i128::from(digit)) >> DIGIT_BITS;
        if digit != 0 && out.len() == start {
            out.push((lowest + place) as u8);
        }
        if out.len() > start {
            out.extend_from_slice(&digit.to_le_bytes());
        }
        if digit != 0 {
            end = out.len();
        }
        place += 1;
    }
    out.truncate(end);
}

/// An accumulator for encoded numbers. It is reused, since only the places that were touched need clearing.
pub(super) struct Adder {
    cells: [i128; PLACES],
    lowest: usize,
    end: usize,
    special: u8,
}

impl Adder {
    pub fn new() -> Adder {
        Adder { cells: [0; PLACES], lowest: PLACES, end: 0, special: special::NONE }
    }

    pub fn add(&mut self, number: ExactNumber) {
        self.special |= number.special();
        number.digits().for_each(|(place, digit)| self.add_at(place, digit));
    }

    /// Appends the encoding of the total, and starts again from zero.
    pub fn drain_into(&mut self, out: &mut Vec<u8>) {
        let cells = &mut self.cells[self.lowest.min(self.end)..self.end];
        encode(self.lowest, cells, self.special, out);
        cells.fill(0);
        self.lowest = PLACES;
        self.end = 0;
        self.special = special::NONE;
    }

    /// `count × Σxy − Σx × Σy`. In floats this formula suffers catastrophic cancellation, but here the subtraction is
    /// exact.
    pub fn co_moment(
        &mut self,
        count: i64,
        x: ExactNumber,
        y: ExactNumber,
        xy: ExactNumber,
        scratch: &mut Vec<u8>,
    ) -> Scaled {
        if x.special() | y.special() | xy.special() != special::NONE {
            return ExactNumber(&[special::NAN]).round();
        }
        xy.digits().for_each(|(place, digit)| self.add_at(place, digit * i128::from(count)));
        for (x_place, x_digit) in x.digits() {
            y.digits().for_each(|(y_place, y_digit)| self.add_at(x_place + y_place - UNIT_PLACE, -x_digit * y_digit));
        }
        scratch.clear();
        self.drain_into(scratch);
        ExactNumber(scratch).round()
    }

    pub fn add_at(&mut self, place: usize, amount: i128) {
        self.cells[place] += amount;
        self.lowest = self.lowest.min(place);
        self.end = self.end.max(place + 1);
    }
}
