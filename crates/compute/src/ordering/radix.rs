//! A least-significant-digit radix sort, for keys of few bits.

/// Below this many items, clearing the counters costs more than comparing.
const MIN_ITEMS: usize = 1024;
const MAX_DIGIT_BITS: u32 = 11;
const BUCKETS: usize = 1 << MAX_DIGIT_BITS;

/// The widest key that two passes sort.
pub(crate) const TWO_PASS_BITS: u32 = 2 * MAX_DIGIT_BITS;

/// A stable sort by a `key` of at most `bits`.
pub(crate) fn sort<T: Copy + Default>(items: &mut Vec<T>, bits: u32, key: impl Fn(T) -> u64) {
    if items.len() < MIN_ITEMS {
        return items.sort_by_key(|&item| key(item));
    }
    let passes = bits.div_ceil(MAX_DIGIT_BITS);
    let mut scattered = vec![T::default(); items.len()];
    for pass in 0..passes {
        let digit_bits = bits.div_ceil(passes);
        let (shift, mask) = (pass * digit_bits, (1 << digit_bits) - 1);
        scatter(items, &mut scattered, |item| (key(item) >> shift) as usize & mask & (BUCKETS - 1));
        std::mem::swap(items, &mut scattered);
    }
}

fn scatter<T: Copy>(from: &[T], to: &mut [T], digit: impl Fn(T) -> usize) {
    let mut places = [0u32; BUCKETS];
    for &item in from {
        places[digit(item)] += 1;
    }
    counts_to_starts(&mut places);
    for &item in from {
        let place = &mut places[digit(item)];
        to[*place as usize] = item;
        *place += 1;
    }
}

/// A counting sort of the positions in `group_of_row`. Also returns where each group starts, and where the last ends.
pub(crate) fn positions_by_group(group_of_row: &[u32], groups: usize) -> (Vec<u32>, Vec<u32>) {
    let (mut positions, mut starts) = (vec![0; group_of_row.len()], vec![0; groups + 1]);
    // Each group's cursor ends where the next group starts.
    let cursors = &mut starts[1..];
    group_of_row.iter().for_each(|&group| cursors[group as usize] += 1);
    counts_to_starts(cursors);
    for (&group, position) in group_of_row.iter().zip(0..) {
        positions[cursors[group as usize] as usize] = position;
        cursors[group as usize] += 1;
    }
    (positions, starts)
}

/// An exclusive prefix sum, in place.
pub(crate) fn counts_to_starts(counts: &mut [u32]) {
    counts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
}
