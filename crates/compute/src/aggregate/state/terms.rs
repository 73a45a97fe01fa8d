//! Adds a chunk's floats, products and wide integers exactly, at close to the cost of adding integers.
//!
//! Invariant: a *term* has at most 96 bits, and is added to a 128-bit cell, so no carry is needed until the chunk ends.
//! A group has a cell only for the places that the chunk's values reach: one or two, for ordinary data.

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use arrow::datatypes::i256;
use firstlight_storage::simd;

use super::limbs::Limbs;
use crate::aggregate::arrays::binary_of;
use crate::aggregate::dictionary::look_up;
use crate::aggregate::exact::{self, DIGIT_BITS, UNIT_PLACE, special};
use crate::aggregate::routes::Routes;
use crate::error::Result;

/// Values of wildly different sizes, in very many groups, take several passes rather than more memory than this.
const MAX_CELLS_PER_ROW: usize = 4;
const MIN_CELLS: usize = 1 << 12;

pub(super) const FRACTION_BITS: u32 = 52;
/// A double is its significand times two to the power of its exponent field less this.
pub(super) const EXPONENT_BIAS: usize = 1075;
pub(super) const UNIT_BIT: usize = UNIT_PLACE * DIGIT_BITS;

/// Each group's exact sum of floats. With `codes`, `values` is a dictionary; without, it has a value for each row.
pub(super) fn add_floats(values: &[f64], codes: Option<&[u16]>, routes: &Routes) -> Result<ArrayRef> {
    let bit = |exponent| exponent + UNIT_BIT - EXPONENT_BIAS;
    let range = ExponentRange::of(values);
    if let Some(limbs) = Limbs::new(range.least..=range.greatest, routes.rows()).filter(|_| range.finite) {
        return limbs.add(values.as_chunks::<1>().0, codes, routes);
    }
    let (groups, routes) = (routes.groups(), &*routes.list());
    let specials = specials(range.finite, values.iter().map(|&value| special::of(value)), codes, routes, groups);
    let terms = values.iter().map(|&value| {
        let (significand, exponent) = split(value);
        let bit = bit(exponent);
        (bit / DIGIT_BITS, [i128::from(significand) * shift(bit)])
    });
    add_dictionary_encoded(
        terms,
        codes,
        bit(range.least) / DIGIT_BITS..=bit(range.greatest) / DIGIT_BITS,
        &specials,
        routes,
    )
}

pub(super) fn add_products(x: &[f64], y: &[f64], codes: Option<&[u16]>, routes: &Routes) -> Result<ArrayRef> {
    let bit = |x_exponent: usize, y_exponent: usize| x_exponent + y_exponent + UNIT_BIT - 2 * EXPONENT_BIAS;
    let x_range = ExponentRange::of(x);
    let y_range = if std::ptr::eq(x, y) { x_range } else { ExponentRange::of(y) };
    // A product is exactly its rounded value plus the error of that, unless its last bit is too small for a double.
    let least = (x_range.least + y_range.least).saturating_sub(EXPONENT_BIAS);
    let greatest = (x_range.greatest + y_range.greatest + f64::MANTISSA_DIGITS as usize).saturating_sub(EXPONENT_BIAS);
    let is_exact = x_range.finite && y_range.finite && least > 0;
    if let Some(limbs) = Limbs::new(least..=greatest, routes.rows()).filter(|_| is_exact) {
        return limbs.add(&simd::zipped(x, y, |x, y| [x * y, x.mul_add(y, -(x * y))]), codes, routes);
    }
    let (groups, routes) = (routes.groups(), &*routes.list());
    let flags =
        x.iter().zip(y).map(|(x, y)| if x.is_finite() && y.is_finite() { special::NONE } else { special::of(x * y) });
    let specials = specials(x_range.finite && y_range.finite, flags, codes, routes, groups);
    let terms = x.iter().zip(y).map(|(&x, &y)| {
        let ((x, x_exponent), (y, y_exponent)) = (split(x), split(y));
        let (product, bit) = (i128::from(x) * i128::from(y), bit(x_exponent, y_exponent));
        (bit / DIGIT_BITS, halves(product).map(|half| half * shift(bit)))
    });
    let places = bit(x_range.least, y_range.least) / DIGIT_BITS..=bit(x_range.greatest, y_range.greatest) / DIGIT_BITS;
    add_dictionary_encoded(terms, codes, places, &specials, routes)
}

/// The column of sums that have been added already.
pub(super) fn of_integers(sums: &[i128]) -> Result<ArrayRef> {
    let (mut bytes, mut ends) = (Vec::new(), Vec::with_capacity(sums.len()));
    for &sum in sums {
        exact::encode(UNIT_PLACE, &[sum], special::NONE, &mut bytes);
        ends.push(bytes.len());
    }
    binary_of(&ends, bytes)
}

pub(super) fn add_i128(values: &[i128], routes: &Routes) -> Result<ArrayRef> {
    let terms = values.iter().map(|&value| (UNIT_PLACE, halves(value)));
    add(terms, UNIT_PLACE..=UNIT_PLACE, &vec![special::NONE; routes.groups()], &routes.list())
}

pub(super) fn add_i256(values: &[i256], routes: &Routes) -> Result<ArrayRef> {
    let terms = values.iter().map(|value| {
        let (low, high) = value.to_parts();
        let [third, fourth] = halves(high);
        (UNIT_PLACE, [(low as u64).into(), (low >> 64) as i128, third, fourth])
    });
    add(terms, UNIT_PLACE..=UNIT_PLACE, &vec![special::NONE; routes.groups()], &routes.list())
}

/// Splitting a value into terms costs more than adding them, so with codes it is done once for each entry.
fn add_dictionary_encoded<const N: usize>(
    terms: impl Iterator<Item = (usize, [i128; N])> + Clone,
    codes: Option<&[u16]>,
    places: RangeInclusive<usize>,
    specials: &[u8],
    routes: &[u32],
) -> Result<ArrayRef> {
    match codes {
        Some(codes) => add(look_up(&Vec::from_iter(terms), codes), places, specials, routes),
        None => add(terms, places, specials, routes),
    }
}

/// Adds up each group's rows. A row is a place and `N` terms, which go to that place and to every second one above it.
///
/// A row's place may be outside `places` only if its terms are zero, or its group's sum is not finite.
fn add<const N: usize>(
    terms: impl Iterator<Item = (usize, [i128; N])> + Clone,
    places: RangeInclusive<usize>,
    specials: &[u8],
    routes: &[u32],
) -> Result<ArrayRef> {
    let (lowest, highest_offset) = (*places.start(), places.end() - places.start());
    let width = highest_offset + 2 * N - 1;
    let groups_per_pass = (MAX_CELLS_PER_ROW * routes.len()).max(MIN_CELLS) / width;
    let mut bytes = Vec::new();
    let mut ends = Vec::with_capacity(specials.len());
    for specials in specials.chunks(groups_per_pass) {
        let (first_group, discard_group) = (ends.len(), specials.len());
        let mut cells = vec![0i128; (discard_group + 1) * width];
        for (&group, (place, terms)) in routes.iter().zip(terms.clone()) {
            // Groups outside this pass go to the discard group, so the loop needs no branch.
            let group = (group as usize).wrapping_sub(first_group).min(discard_group);
            let cell = group * width + place.wrapping_sub(lowest).min(highest_offset);
            let cells = &mut cells[cell..cell + 2 * N - 1];
            (0..N).for_each(|term| cells[2 * term] += terms[term]);
        }
        for (cells, &special) in cells.chunks_exact(width).zip(specials) {
            exact::encode(lowest, cells, special, &mut bytes);
            ends.push(bytes.len());
        }
    }
    binary_of(&ends, bytes)
}

/// Each group's infinities and NaNs. The rows are not read if all are known to be finite.
fn specials(
    finite: bool,
    flags: impl Iterator<Item = u8>,
    codes: Option<&[u16]>,
    routes: &[u32],
    groups: usize,
) -> Vec<u8> {
    let mut specials = vec![special::NONE; groups + 1];
    if !finite {
        let flags = Vec::from_iter(flags);
        let flags = codes.map(|codes| look_up(&flags, codes).collect()).unwrap_or(flags);
        routes.iter().zip(flags).for_each(|(&group, flags)| specials[group as usize] |= flags);
    }
    specials.pop();
    specials
}

/// The exponents of the least and the greatest magnitudes in a column, of those that are finite and not zero.
#[derive(Clone, Copy)]
struct ExponentRange {
    least: usize,
    greatest: usize,
    finite: bool,
}

impl ExponentRange {
    fn of(values: &[f64]) -> ExponentRange {
        // Magnitudes are ordered as their bits are. Subtracting one makes a zero the greatest, and so leaves it out.
        let (below_least, greatest, greatest_finite) = simd::vectorised(
            #[inline(always)]
            move || {
                let (mut below_least, mut greatest, mut greatest_finite) = (u64::MAX, 0, 0);
                for value in values {
                    let bits = value.abs().to_bits();
                    below_least = below_least.min(bits.wrapping_sub(1));
                    greatest = greatest.max(bits);
                    greatest_finite = greatest_finite.max(if bits < f64::INFINITY.to_bits() { bits } else { 0 });
                }
                (below_least, greatest, greatest_finite)
            },
        );
        let exponent = |bits: u64| split(f64::from_bits(bits)).1;
        let least = exponent(below_least.saturating_add(1).min(greatest_finite));
        ExponentRange { least, greatest: exponent(greatest_finite), finite: greatest == greatest_finite }
    }
}

/// A double's signed significand and exponent field. For an infinity or a NaN both are meaningless, but in range.
fn split(value: f64) -> (i64, usize) {
    let bits = value.abs().to_bits();
    // A subnormal has the exponent of the least normal number, but no leading one.
    let exponent = (bits >> FRACTION_BITS).max(1);
    let magnitude = (bits - ((exponent - 1) << FRACTION_BITS)) as i64;
    let sign = value.to_bits() as i64 >> 63;
    ((magnitude ^ sign) - sign, exponent as usize)
}

/// Two to the power of a bit's position within its digit. Multiplying by it is quicker than a 128-bit shift, which is
/// what the compiler would make of it if it were not looked up.
fn shift(bit: usize) -> i128 {
    static POWERS: [u32; DIGIT_BITS] = {
        let (mut powers, mut bit) = ([0; DIGIT_BITS], 0);
        while bit < DIGIT_BITS {
            powers[bit] = 1 << bit;
            bit += 1;
        }
        powers
    };
    POWERS[bit % DIGIT_BITS].into()
}

/// The low 64 bits, unsigned, and the high 64, signed.
fn halves(value: i128) -> [i128; 2] {
    [(value as u64).into(), value >> 64]
}
