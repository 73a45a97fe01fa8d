//! Finds a chunk's distinct (group, value) pairs without comparing, if a pair fits in a short integer.
//!
//! Invariant: a pair is its group, followed by its word's distance from the least. So pairs sort by group, and then as
//! their values do, and those of the discard group come last.

use std::hint::select_unpredictable;

use firstlight_storage::simd;

use crate::aggregate::arrays::close_empty_rows;
use crate::ordering::radix;

/// A radix sort of more bits is no quicker than a quicksort of each group.
const MAX_PAIR_BITS: u32 = 2 * radix::TWO_PASS_BITS;

/// A bitmap with this many bits for each row is still quicker to clear and scan than the rows are to sort.
const BITMAP_BITS_PER_ROW: u64 = 128;

/// So is an array with this many counters for each row.
const COUNTERS_PER_ROW: u64 = 3;

/// A cache of so many bits' worth of pairs stays in the processor's nearest one.
const CACHE_BITS: u32 = 13;

/// Each group's distinct words in order, end to end.
pub(super) struct DistinctWords {
    pub ends: Vec<usize>,
    pub words: Vec<i64>,
    /// How often each word occurred in its group, if that was asked for.
    pub counts: Option<Vec<i64>>,
}

/// The distinct `words` of each of so many `groups`, or `None` if their `bounds` are too far apart.
pub(super) fn distinct(
    routes: &[u32],
    words: &[i64],
    (least, greatest): (i64, i64),
    groups: usize,
    counted: bool,
) -> Option<DistinctWords> {
    let last_route = u64::from(simd::bounds(routes).map_or(0, |(_, last)| last));
    let word_bits = bits_of(greatest.abs_diff(least));
    let bits = bits_of(last_route) + word_bits;
    if bits > MAX_PAIR_BITS {
        return None;
    }
    let pack = move |(&group, word): (&u32, &i64)| u64::from(group) << word_bits | word.wrapping_sub(least) as u64;
    let (pairs, span) = (routes.iter().zip(words).map(pack), (last_route + 1) << word_bits);
    let (mut pairs, mut counts) = if !counted && span <= BITMAP_BITS_PER_ROW * words.len() as u64 {
        (by_bitmap(pairs, span), None)
    } else if span <= COUNTERS_PER_ROW * words.len() as u64 {
        by_counting(pairs, span)
    } else if bits <= u32::BITS {
        by_sorting(pairs.map(|pair| pair as u32).collect(), bits, counted)
    } else {
        by_sorting(pairs.collect(), bits, counted)
    };
    pairs.truncate(pairs.partition_point(|pair| pair >> word_bits < groups as u64));
    counts.iter_mut().for_each(|counts| counts.truncate(pairs.len()));

    let mut ends = vec![0; groups];
    pairs.iter().zip(1..).for_each(|(pair, end)| ends[(pair >> word_bits) as usize] = end);
    close_empty_rows(&mut ends);
    let words = pairs.into_iter().map(|pair| least.wrapping_add((pair & ((1 << word_bits) - 1)) as i64)).collect();
    Some(DistinctWords { ends, words, counts })
}

fn bits_of(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

fn by_bitmap(pairs: impl ExactSizeIterator<Item = u64>, span: u64) -> Vec<u64> {
    let mut bitmap = vec![0u64; span.div_ceil(64) as usize + 1];
    let mut places = vec![0u32; pairs.len().min(bitmap.len()) + 1];
    pairs.for_each(|pair| bitmap[(pair / 64) as usize] |= 1 << (pair % 64));
    // Whether a word has a bit, or one more, is unpredictable. So neither loop branches on it.
    let mut words = 0;
    for (place, &bits) in bitmap.iter().enumerate() {
        places[words] = place as u32;
        words += usize::from(bits != 0);
    }
    let words = Vec::from_iter(places[..=words].iter().map(|&place| bitmap[place as usize]));
    let (mut word, mut bits) = (0, words[0]);
    let next = |_| {
        let (pair, rest) = (u64::from(places[word]) * 64 + u64::from(bits.trailing_zeros()), bits & (bits - 1));
        bits = select_unpredictable(rest == 0, words[word + 1], rest);
        word += usize::from(rest == 0);
        pair
    };
    (0..words.iter().map(|bits| bits.count_ones()).sum::<u32>()).map(next).collect()
}

fn by_counting(pairs: impl Iterator<Item = u64>, span: u64) -> (Vec<u64>, Option<Vec<i64>>) {
    let mut counts = vec![0_u32; span as usize];
    pairs.for_each(|pair| counts[pair as usize] += 1);
    let occurs = simd::marked(&counts, |count| count > 0);
    let mut pairs = Vec::with_capacity(occurs.count_set_bits());
    pairs.extend(occurs.set_indices().map(|pair| pair as u64));
    let counts = pairs.iter().map(|&pair| counts[pair as usize].into()).collect();
    (pairs, Some(counts))
}

fn by_sorting<T>(mut pairs: Vec<T>, bits: u32, counted: bool) -> (Vec<u64>, Option<Vec<i64>>)
where
    T: Copy + Default + Eq + Into<u64>,
{
    if !counted {
        drop_recent_repeats(&mut pairs);
    }
    radix::sort(&mut pairs, bits, T::into);
    let counts = counted.then(|| pairs.chunk_by(T::eq).map(|repeats| repeats.len() as i64).collect());
    // Unlike `dedup`, this does not branch on whether a pair is new, which is unpredictable.
    let (mut kept, mut last) = (0, None);
    for place in 0..pairs.len() {
        let pair = pairs[place];
        pairs[kept] = pair;
        kept += usize::from(last.replace(pair) != Some(pair));
    }
    (pairs[..kept].iter().map(|&pair| pair.into()).collect(), counts)
}

/// Drops each pair that is still in a direct-mapped cache, which costs far less than sorting it.
fn drop_recent_repeats<T: Copy + Eq + Into<u64>>(pairs: &mut Vec<T>) {
    let Some(&first) = pairs.first().filter(|_| pairs.len() > 1 << CACHE_BITS) else { return };
    // Every slot starts with the first pair, so none is ever empty.
    let (mut recent, mut kept) = (vec![first; 1 << CACHE_BITS], 1);
    for place in 1..pairs.len() {
        let pair = pairs[place];
        let slot = pair.into().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CACHE_BITS);
        pairs[kept] = pair;
        kept += usize::from(std::mem::replace(&mut recent[slot as usize], pair) != pair);
    }
    pairs.truncate(kept);
}
