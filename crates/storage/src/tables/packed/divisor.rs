//! Exact division by a multiplication, as Granlund and Montgomery describe it. A division for each row would take as long
//! as all the rest of packing a column.

/// An odd number times a power of two.
#[derive(Clone, Copy)]
pub(super) struct Divisor {
    /// The odd number's inverse, modulo 2⁶⁴.
    inverse: u64,
    exponent: u32,
    quotient_max: u64,
}

impl Divisor {
    /// `divisor` must not be zero.
    pub fn new(divisor: u64) -> Divisor {
        let exponent = divisor.trailing_zeros();
        let odd = divisor >> exponent;
        // An odd number is its own inverse to three bits, and each of Newton's steps doubles those.
        let refine = |inverse: u64, _| inverse.wrapping_mul(2_u64.wrapping_sub(odd.wrapping_mul(inverse)));
        Divisor { inverse: (0..5).fold(odd, refine), exponent, quotient_max: u64::MAX / divisor }
    }

    /// The quotient of a `multiple` of the divisor. Any other number gives more than the greatest quotient.
    #[inline(always)]
    pub fn divide_exactly(self, multiple: u64) -> u64 {
        multiple.wrapping_mul(self.inverse).rotate_right(self.exponent)
    }

    fn divides(self, number: u64) -> bool {
        self.divide_exactly(number) <= self.quotient_max
    }
}

/// The greatest common divisor of the distances of `integers` from their `least`. It is zero if they are all equal.
pub(super) fn common_step(integers: &[i64], least: i64) -> u64 {
    let mut distances = integers.iter().map(|integer| integer.wrapping_sub(least) as u64);
    let mut step = distances.find(|&distance| distance > 0).unwrap_or(0);
    while step > 1 {
        let divisor = Divisor::new(step);
        let Some(mut other) = distances.find(|&distance| !divisor.divides(distance)) else { break };
        while other > 0 {
            (step, other) = (other, step % other);
        }
    }
    step
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn multiplying_gives_what_dividing_does() {
        for divisor in (0..64).map(|shift| (mix(1, shift) >> shift).max(1)).chain([1, 2, 1_000_000, 1 << 63, u64::MAX])
        {
            let multiples = [0, divisor, mix(2, divisor) / divisor * divisor, u64::MAX / divisor * divisor];
            for number in multiples.into_iter().flat_map(|it| [it, it.wrapping_add(1), it.wrapping_add(divisor / 2)]) {
                let quotient =
                    Some(Divisor::new(divisor)).filter(|it| it.divides(number)).map(|it| it.divide_exactly(number));
                assert_eq!(quotient, number.is_multiple_of(divisor).then(|| number / divisor));
            }
        }
    }

    #[test]
    fn the_last_value_can_still_shorten_the_step() {
        assert_eq!([&[-5, -5][..], &[-5, 55, 115], &[55, -5, 115, 40]].map(|it| common_step(it, -5)), [0, 60, 15]);
    }
}
