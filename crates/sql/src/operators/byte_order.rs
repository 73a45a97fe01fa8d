//! Sorts byte strings by abbreviated keys. Each string's first distinguishing bytes and its index are packed into one
//! integer, so most comparisons neither follow a pointer nor call `memcmp`.
//!
//! Invariant: the order is that of the whole strings, and equal strings keep the order of their indexes.

/// Fewer strings than this are compared whole.
const ABBREVIATED_FROM: usize = 16;
/// How often strings are abbreviated, each time further along, before those that still tie are compared whole.
const ROUNDS: u32 = 4;

/// The indexes from 0 to `count`, in the order of their keys.
pub(super) fn sorted_indexes<'a>(count: usize, key: impl Fn(usize) -> &'a [u8]) -> impl Iterator<Item = usize> {
    let index_mask = (count as u64).next_power_of_two() - 1;
    let mut entries = Vec::from_iter(0..count as u64);
    sort(&mut entries, &|entry| key((entry & index_mask) as usize), index_mask, ROUNDS);
    entries.into_iter().map(move |entry| (entry & index_mask) as usize)
}

/// Sorts `entries`, which differ only in the bits of `index_mask`.
fn sort<'a>(entries: &mut [u64], key: &impl Fn(u64) -> &'a [u8], index_mask: u64, rounds: u32) {
    if entries.len() < ABBREVIATED_FROM || rounds == 0 {
        return entries.sort_unstable_by_key(|&entry| (key(entry), entry));
    }
    let first = key(entries[0]);
    let shared_bytes = entries.iter().fold(first.len(), |shared, &entry| {
        first[..shared].iter().zip(key(entry)).take_while(|(one, other)| one == other).count()
    });
    for entry in entries.iter_mut() {
        *entry = (first_word(&key(*entry)[shared_bytes..]) & !index_mask) | (*entry & index_mask);
    }
    entries.sort_unstable();
    for tied in entries.chunk_by_mut(|one, other| one ^ other <= index_mask).filter(|tied| tied.len() > 1) {
        sort(tied, key, index_mask, rounds - 1);
    }
}

/// The first eight bytes, padded with zeros.
fn first_word(bytes: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded))
}

#[cfg(test)]
mod tests {
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn the_order_is_that_of_a_stable_sort() {
        for (count, longest, one_in) in [(0, 1, 1), (15, 3, 2), (4096, 4, 1), (5000, 12, 3), (5000, 90, 40), (99, 1, 1)]
        {
            // Mostly zeros, so that keys share long prefixes, and a short key looks like a padded one.
            let byte = |seed: u64| if seed.is_multiple_of(one_in) { (seed >> 32) as u8 } else { 0 };
            let key = |row: u64| Vec::from_iter((0..mix(1, row) % longest).map(|at| byte(mix(mix(2, row), at))));
            let keys = Vec::from_iter((0..count).map(key));
            let mut expected = Vec::from_iter(0..keys.len());
            expected.sort_by_key(|&row| &keys[row]);
            assert_eq!(Vec::from_iter(sorted_indexes(keys.len(), |row| &keys[row])), expected);
        }
    }
}
