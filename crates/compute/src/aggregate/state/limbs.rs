//! Adds floats of ordinary sizes exactly, as fixed-point numbers of two to four 64-bit *limbs*.
//!
//! Adding `1.5 × 2⁵²` units to a double rounds it to a whole number of units, which the sum's low bits then hold.
//! Subtracting that rounded part leaves the rest, with no error. So a few additions split a value into its limbs.
//!
//! Invariant: the lowest limb's unit is the last bit of the least value, so nothing is left over. A limb has few enough
//! bits that all the chunk's rows cannot overflow it.

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use firstlight_storage::simd;

use super::terms::{EXPONENT_BIAS, FRACTION_BITS, UNIT_BIT};
use super::{short_sums, word_sums};
use crate::aggregate::exact::DIGIT_BITS;
use crate::aggregate::routes::Routes;
use crate::error::Result;

/// Rounding works for magnitudes below 2⁵¹ units.
const LIMB_BITS_MAX: usize = 50;

/// Below this exponent field, no constant that rounds overflows.
const EXPONENT_MAX: usize = 1900;

/// The fixed-point form of one chunk's sums.
#[derive(Clone, Copy)]
pub(super) struct Limbs {
    count: usize,
    least_exponent: usize,
    limb_bits: usize,
}

impl Limbs {
    /// The form for so many `rows` of doubles, none of which has a larger exponent field than `exponents`, or a lower bit
    /// than the last of a double with the least of them. `None` if that range is too wide.
    pub fn new(exponents: RangeInclusive<usize>, rows: usize) -> Option<Limbs> {
        let (least_exponent, greatest) = exponents.into_inner();
        let limb_bits = LIMB_BITS_MAX.min(62 - rows.next_power_of_two().ilog2() as usize);
        let count = (greatest - least_exponent + f64::MANTISSA_DIGITS as usize).div_ceil(limb_bits);
        (count <= 4 && greatest <= EXPONENT_MAX).then_some(Limbs { count, least_exponent, limb_bits })
    }

    /// Each group's sum of finite `values`, each of which is the sum of its parts. With `codes`, they are a dictionary.
    pub fn add<const P: usize>(self, values: &[[f64; P]], codes: Option<&[u16]>, routes: &Routes) -> Result<ArrayRef> {
        match self.count {
            ..=2 => add_limbs::<2, P>(self, values, codes, routes),
            3 if P == 1 => add_limbs::<3, P>(self, values, codes, routes),
            _ => add_limbs::<4, P>(self, values, codes, routes),
        }
    }
}

fn add_limbs<const N: usize, const P: usize>(
    Limbs { least_exponent, limb_bits, .. }: Limbs,
    values: &[[f64; P]],
    codes: Option<&[u16]>,
    routes: &Routes,
) -> Result<ArrayRef>
where
    [i64; N]: Default,
{
    let exponents: [usize; N] = std::array::from_fn(|limb| least_exponent + limb * limb_bits);
    let rounders = exponents.map(|exponent| 1.5 * f64::from_bits((exponent as u64) << FRACTION_BITS));
    let split = move |parts: [f64; P]| {
        let mut limbs = [0; N];
        for mut rest in parts {
            for limb in (0..N).rev() {
                let rounded = rest + rounders[limb];
                limbs[limb] += rounded.to_bits().wrapping_sub(rounders[limb].to_bits()) as i64;
                rest -= rounded - rounders[limb];
            }
        }
        limbs
    };
    let add = |a: [i64; N], b: [i64; N]| std::array::from_fn(|limb| a[limb] + b[limb]);
    let sums = match codes {
        Some(codes) => {
            let entries = &simd::mapped(values, split)[..];
            routes.sum(codes, move |code| entries[usize::from(code)], add)
        }
        None => routes.sum(values, split, add),
    };

    let bits = exponents.map(|exponent| exponent + UNIT_BIT - EXPONENT_BIAS);
    let lowest = bits[0] / DIGIT_BITS;
    // The usual two limbs, of a sum of not very many rows, are one 128-bit integer.
    let as_word = |group: usize| {
        let [low, high] = [0, 1].map(|limb| (i128::from(sums[group][limb]), bits[limb] - lowest * DIGIT_BITS));
        (high.0.unsigned_abs() < 1 << (126 - high.1)).then(|| (low.0 << low.1) + (high.0 << high.1))
    };
    if let Some(encoded) = (N == 2).then(|| word_sums::encode(lowest, routes.groups(), as_word)).flatten() {
        return Ok(encoded);
    }
    let of_group = |group: usize| {
        let mut cells = [0; short_sums::PLACES_MAX];
        for (bit, &limb) in bits.iter().zip(&sums[group]) {
            let (place, shifted) = (bit / DIGIT_BITS - lowest, i128::from(limb) << (bit % DIGIT_BITS));
            cells[place] += i64::from(shifted as u32);
            cells[place + 1] += (shifted >> DIGIT_BITS) as i64;
        }
        cells
    };
    short_sums::encode(lowest..bits[N - 1] / DIGIT_BITS + 2, routes.groups(), of_group)
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;
    use crate::aggregate::routes::RowGroups;
    use crate::aggregate::state::terms::{add_floats, add_products};

    /// Three groups' sums of the values, of their squares, and of their products with their neighbours.
    fn sums(values: &[f64], routes: &[u32]) -> [ArrayRef; 3] {
        let groups = RowGroups::listed(routes.to_vec(), vec![0; 3]);
        let (routes, others) = (groups.routes(None), Vec::from_iter((0..values.len()).map(|row| values[row / 2])));
        let products = |others| add_products(values, others, None, &routes).unwrap();
        [add_floats(values, None, &routes).unwrap(), products(values), products(&others)]
    }

    #[test]
    fn limbs_give_the_bytes_that_the_general_way_does() {
        let shapes = [0, 1, 537, 538, 1000, 1440, 1850]
            .into_iter()
            .flat_map(|least| [1, 22, 23, 24, 47, 48, 49, 96, 97, 98, 148, 149].map(|span| (least, span)));
        for ((least, span), is_full) in shapes.flat_map(|shape| [(shape, false), (shape, true)]) {
            // Full values are all positive, and nearly all as large as the range allows.
            let value = |row: u64| match is_full {
                true => f64::from_bits((if row == 0 { least } else { least + span - 1 }) << 52 | u64::MAX >> 12),
                false => f64::from_bits((least + mix(1, row) % span) << 52 | mix(2, row) & !(0x7ff << 52)),
            };
            let mut values = Vec::from_iter((0..4096).map(value));
            let mut routes = Vec::from_iter((0..4096).map(|row| if is_full { 0 } else { row % 3 }));
            let by_limbs = sums(&values, &routes);
            // A NaN in the discard group rules limbs out, and changes no sum.
            values.push(f64::NAN);
            routes.push(3);
            assert_eq!(by_limbs, sums(&values, &routes), "{least} + {span}");
        }
    }
}
