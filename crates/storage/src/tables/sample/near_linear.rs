//! Integers that lie near a line, such as running totals, bit-packed as their distances from it.
//!
//! A segment has several numbers for each block of its table in each level, so these are most of a large table's index.

/// An immutable array with constant-time access. Any values fit; those far from a line just take more bits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct NearLinear {
    /// The line is below every value. All sums wrap, since it may start below zero.
    intercept: u64,
    /// In units of 2^-32.
    slope: u64,
    len: u32,
    bits: u32,
    words: Box<[u64]>,
}

impl NearLinear {
    pub(super) fn new(values: &[u64]) -> NearLinear {
        let (Some(&first), Some(&last)) = (values.first(), values.last()) else { return NearLinear::default() };
        let rise = if values.is_sorted() { last - first } else { 0 };
        let slope = u64::try_from((u128::from(rise) << 32) / (values.len() as u128 - 1).max(1)).unwrap_or(0);
        let residuals = || values.iter().enumerate().map(|(at, value)| value.wrapping_sub(line(slope, at)) as i64);
        let (least, most) = residuals().fold((i64::MAX, i64::MIN), |(least, most), it| (least.min(it), most.max(it)));
        let bits = u64::BITS - most.abs_diff(least).leading_zeros();
        // With two spare words, any value can be read from a pair.
        let mut words = vec![0; values.len() * bits as usize / 64 + 2];
        for (at, residual) in residuals().enumerate() {
            let start = at * bits as usize;
            let shifted = u128::from(residual.abs_diff(least)) << (start % 64);
            words[start / 64] |= shifted as u64;
            words[start / 64 + 1] |= (shifted >> 64) as u64;
        }
        NearLinear { intercept: least as u64, slope, len: values.len() as u32, bits, words: words.into() }
    }

    pub(super) fn len(&self) -> usize {
        self.len as usize
    }

    pub(super) fn get(&self, at: usize) -> u64 {
        assert!(at < self.len(), "there are only {} values", self.len);
        let start = at * self.bits as usize;
        let pair = u128::from(self.words[start / 64]) | u128::from(self.words[start / 64 + 1]) << 64;
        let residual = (pair >> (start % 64) & ((1 << self.bits) - 1)) as u64;
        self.intercept.wrapping_add(line(self.slope, at)).wrapping_add(residual)
    }

    /// How many of the values, which must be sorted, are below `limit`.
    pub(super) fn count_below(&self, limit: u64) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.get(middle) < limit { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// What it takes beyond its own size.
    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }
}

fn line(slope: u64, at: usize) -> u64 {
    ((u128::from(slope) * at as u128) >> 32) as u64
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    fn packed(values: &[u64]) -> NearLinear {
        let packed = NearLinear::new(values);
        assert_eq!(Vec::from_iter((0..packed.len()).map(|at| packed.get(at))), values);
        packed
    }

    #[test]
    fn any_values_come_back_and_sorted_ones_can_be_searched() {
        for edges in [&[][..], &[0], &[u64::MAX], &[0, u64::MAX], &[u64::MAX, 0, 1 << 63], &[0, 0, 0, 1 << 31]] {
            packed(edges);
        }
        for shift in 0..64 {
            let mut values = Vec::from_iter((0..7 * shift + 1).map(|at| mix(shift, at) >> shift));
            packed(&values);
            values.sort_unstable();
            let sorted = packed(&values);
            for limit in values.iter().flat_map(|&value| [value, value.saturating_add(1)]) {
                assert_eq!(sorted.count_below(limit), values.partition_point(|&value| value < limit));
            }
        }
    }

    #[test]
    fn only_the_distance_from_a_line_takes_room() {
        assert_eq!(packed(&Vec::from_iter(5_000..9_000)).heap_bytes(), 16);
        assert!(packed(&Vec::from_iter((0..4_000).map(|at| 4_400 * at + mix(1, at) % 100))).heap_bytes() <= 4_016);
    }
}
