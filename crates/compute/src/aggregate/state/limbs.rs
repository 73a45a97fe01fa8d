//! Adds floats of ordinary sizes exactly, as fixed-point numbers of two or three 64-bit *limbs*.
//!
//! Adding `1.5 × 2⁵²` units to a double rounds it to a whole number of units, which the sum's low bits then hold.
//! Subtracting that rounded part leaves the rest, with no error. So a few additions split a value into its limbs.
//!
//! Invariant: the lowest limb's unit is the last bit of the least value, so nothing is left over. A limb has few enough
//! bits that all the chunk's rows cannot overflow it.

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;

use super::short_sums;
use super::terms::{EXPONENT_BIAS, FRACTION_BITS, UNIT_BIT};
use crate::aggregate::exact::DIGIT_BITS;
use crate::aggregate::scatter::sum_by_group;
use crate::error::Result;

/// Rounding works for magnitudes below 2⁵¹ units.
const LIMB_BITS_MAX: usize = 50;

/// Below this exponent field, no constant that rounds overflows.
const EXPONENT_MAX: usize = 1900;

/// With this many rows for each entry of a dictionary, it is the entries that are split.
const ROWS_PER_SPLIT_ENTRY: usize = 8;

/// Each group's sum of finite `values`, whose exponent fields lie in `exponents` unless they are zero. `None` if that
/// range is too wide. With `codes`, `values` is a dictionary.
pub(super) fn add(
    values: &[f64],
    codes: Option<&[u16]>,
    exponents: RangeInclusive<usize>,
    routes: &[u32],
    groups: usize,
) -> Option<Result<ArrayRef>> {
    let (least, greatest) = exponents.into_inner();
    let limb_bits = LIMB_BITS_MAX.min(62 - routes.len().next_power_of_two().ilog2() as usize);
    match (greatest - least + f64::MANTISSA_DIGITS as usize).div_ceil(limb_bits) {
        _ if greatest > EXPONENT_MAX => None,
        2 => Some(add_limbs::<2>(values, codes, least, limb_bits, routes, groups)),
        3 => Some(add_limbs::<3>(values, codes, least, limb_bits, routes, groups)),
        _ => None,
    }
}

fn add_limbs<const N: usize>(
    values: &[f64],
    codes: Option<&[u16]>,
    least_exponent: usize,
    limb_bits: usize,
    routes: &[u32],
    groups: usize,
) -> Result<ArrayRef>
where
    [i64; N]: Default,
{
    let exponents: [usize; N] = std::array::from_fn(|limb| least_exponent + limb * limb_bits);
    let rounders = exponents.map(|exponent| 1.5 * f64::from_bits((exponent as u64) << FRACTION_BITS));
    let split = |mut rest: f64| {
        let mut limbs = [0; N];
        for limb in (0..N).rev() {
            let rounded = rest + rounders[limb];
            limbs[limb] = rounded.to_bits().wrapping_sub(rounders[limb].to_bits()) as i64;
            rest -= rounded - rounders[limb];
        }
        limbs
    };
    let add = |a: [i64; N], b: [i64; N]| std::array::from_fn(|limb| a[limb] + b[limb]);
    let sums = match codes {
        Some(codes) if values.len() * ROWS_PER_SPLIT_ENTRY <= codes.len() => {
            let entries = Vec::from_iter(values.iter().map(|&value| split(value)));
            sum_by_group(routes, codes, groups + 1, |code| entries[usize::from(code)], add)
        }
        Some(codes) => sum_by_group(routes, codes, groups + 1, |code| split(values[usize::from(code)]), add),
        None => sum_by_group(routes, values, groups + 1, split, add),
    };

    let bits = exponents.map(|exponent| exponent + UNIT_BIT - EXPONENT_BIAS);
    let lowest = bits[0] / DIGIT_BITS;
    let of_group = |group: usize| {
        let mut cells = [0; short_sums::PLACES_MAX];
        for (bit, &limb) in bits.iter().zip(&sums[group]) {
            let (place, shifted) = (bit / DIGIT_BITS - lowest, i128::from(limb) << (bit % DIGIT_BITS));
            cells[place] += i64::from(shifted as u32);
            cells[place + 1] += (shifted >> DIGIT_BITS) as i64;
        }
        cells
    };
    short_sums::encode(lowest..bits[N - 1] / DIGIT_BITS + 2, groups, of_group)
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use crate::aggregate::state::terms::add_floats;

    #[test]
    fn limbs_give_the_bytes_that_the_general_way_does() {
        let shapes =
            [0, 1, 1000, 1850].into_iter().flat_map(|least| [1, 30, 47, 48, 49, 96, 97, 98].map(|span| (least, span)));
        for ((least, span), is_full) in shapes.flat_map(|shape| [(shape, false), (shape, true)]) {
            // Full values are all positive, and nearly all as large as the range allows.
            let value = |row: u64| match is_full {
                true => f64::from_bits((if row == 0 { least } else { least + span - 1 }) << 52 | u64::MAX >> 12),
                false => f64::from_bits((least + mix(1, row) % span) << 52 | mix(2, row) & !(0x7ff << 52)),
            };
            let mut values = Vec::from_iter((0..4096).map(value));
            let mut routes = Vec::from_iter((0..4096).map(|row| if is_full { 0 } else { row % 3 }));
            let by_limbs = add_floats(&values, None, &routes, 3).unwrap();
            // A NaN in the discard group rules limbs out, and changes no sum.
            values.push(f64::NAN);
            routes.push(3);
            assert_eq!(&by_limbs, &add_floats(&values, None, &routes, 3).unwrap(), "{least} + {span}");
        }
    }
}
