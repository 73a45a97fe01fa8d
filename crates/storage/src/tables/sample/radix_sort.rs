//! Sorts hashes, which are spread evenly, several times as fast as comparing them does.
//!
//! Invariant: the result is sorted whatever the values are. Uneven ones only take longer.

const DIGIT_BITS: u32 = 11;
/// Fewer values than this do not repay the counting.
const VALUES_MIN: usize = 1 << 10;

/// Sorts by the first two digits of each value's distance from the least, and then the few values that share both.
pub(super) fn sort_hashes(values: &mut [u64]) {
    if values.len() < VALUES_MIN {
        return values.sort_unstable();
    }
    let (least, most) = values.iter().fold((u64::MAX, 0), |(least, most), &it| (least.min(it), most.max(it)));
    let shift = (u64::BITS - (most - least).leading_zeros()).saturating_sub(2 * DIGIT_BITS);
    let prefix = move |value: u64| ((value - least) >> shift) as usize;
    let mut scratch = vec![0; values.len()];
    scatter(values, &mut scratch, prefix);
    scatter(&scratch, values, |value| prefix(value) >> DIGIT_BITS);
    values.chunk_by_mut(|&a, &b| prefix(a) == prefix(b)).filter(|tied| tied.len() > 1).for_each(<[u64]>::sort_unstable);
}

/// A stable counting sort by the last digit of `key`.
fn scatter(from: &[u64], to: &mut [u64], key: impl Fn(u64) -> usize) {
    let (mut places, mut end) = ([0; 1 << DIGIT_BITS], 0);
    let digit = |value: u64| key(value) % (1 << DIGIT_BITS);
    from.iter().for_each(|&value| places[digit(value)] += 1);
    for place in &mut places {
        (*place, end) = (end, end + *place);
    }
    for &value in from {
        let place = &mut places[digit(value)];
        to[*place] = value;
        *place += 1;
    }
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn even_uneven_and_repeated_values_are_sorted() {
        let shapes: [fn(u64) -> u64; 6] =
            [|it| it, |it| it % 7, |it| it >> (it % 64), |it| u64::MAX - it % 5000, |_| 3, |it| mix(2, it % 300)];
        for (shape, count) in shapes.into_iter().flat_map(|shape| [0, 1023, 1024, 50_000].map(|count| (shape, count))) {
            let mut values = Vec::from_iter((0..count).map(|place| shape(mix(1, place))));
            let mut expected = values.clone();
            expected.sort_unstable();
            sort_hashes(&mut values);
            assert_eq!(values, expected);
        }
    }
}
