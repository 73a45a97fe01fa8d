//! Numbers the distinct byte strings of a chunk's column, in the order in which they come. They stay in their batches.

use arrow::array::{Array, BinaryArray};
use arrow::buffer::Buffer;
use firstlight_storage::simd;
use xxhash_rust::xxh3::xxh3_64;

use super::arrays::{SHORT_BYTES, first_short_bytes};

/// So many rows are hashed before any is looked up, so that their slots come from memory together.
const STRIP_ROWS: usize = 64;

/// While there are no more strings than this, short ones are found in a direct-mapped cache, with no branch on a length.
const CACHED_STRINGS_MAX: usize = 512;
const CACHE_BITS: u32 = 11;

/// The string and its length as one number. No string has this one.
const NO_STRING: u128 = u128::MAX;

#[derive(Default)]
pub(super) struct StringInterner {
    buffers: Vec<Buffer>,
    spans: Vec<Span>,
    digests: Vec<u64>,
    /// An open-addressing table, at most half full. A slot has the high half of a digest, and one more than its code.
    slots: Vec<[u32; 2]>,
    cache: Vec<(u128, u32)>,
}

#[derive(Clone, Copy)]
struct Span {
    buffer: u32,
    start: u32,
    end: u32,
}

impl StringInterner {
    #[inline]
    pub fn get(&self, code: usize) -> &[u8] {
        let Span { buffer, start, end } = self.spans[code];
        &self.buffers[buffer as usize][start as usize..end as usize]
    }

    /// Each string's XXH3-64.
    pub fn digests(&self) -> &[u64] {
        &self.digests
    }

    /// Appends the code of each of `strings` to `codes`. A NULL gets zero.
    pub fn extend(&mut self, strings: &BinaryArray, codes: &mut Vec<i64>) {
        let (offsets, bytes, known) = (strings.value_offsets(), strings.value_data(), self.spans.len());
        let buffer = self.buffers.len() as u32;
        let span = |row: usize| Span { buffer, start: offsets[row] as u32, end: offsets[row + 1] as u32 };
        self.buffers.push(strings.values().clone());
        // A dictionary's strings are mostly distinct.
        self.reserve(strings.len().min(CACHED_STRINGS_MAX));
        for first in (0..strings.len()).step_by(STRIP_ROWS) {
            let rows = first..strings.len().min(first + STRIP_ROWS);
            self.reserve(rows.len());
            let may_cache = self.spans.len() <= CACHED_STRINGS_MAX && codes.len() >= 1 << CACHE_BITS;
            if may_cache
                && rows.clone().fold(0, |bits, row| bits | (offsets[row + 1] - offsets[row])) < SHORT_BYTES as i32
            {
                self.cache.resize(1 << CACHE_BITS, (NO_STRING, 0));
                codes.extend(
                    rows.map(|row| if strings.is_null(row) { 0 } else { self.of_short(span(row), bytes).into() }),
                );
                continue;
            }
            let mut digests = [0; STRIP_ROWS];
            for (digest, row) in digests.iter_mut().zip(rows.clone()) {
                *digest = xxh3_64(strings.value(row));
                simd::prefetch(&self.slots[(*digest >> 32) as usize & (self.slots.len() - 1)]);
            }
            codes.extend(rows.zip(digests).map(|(row, digest)| match strings.is_null(row) {
                true => 0,
                false => i64::from(self.intern(span(row), strings.value(row), digest)),
            }));
        }
        if self.spans.len() == known {
            self.buffers.pop();
        }
    }

    /// Renumbers the strings in their order, and returns each one's new code. No more may be added.
    pub fn sort(&mut self) -> Vec<i64> {
        let Some(first) = self.spans.first().map(|_| self.get(0)) else { return Vec::new() };
        // Most comparisons are decided by the first bytes after those that all the strings share.
        let shared = (1..self.spans.len()).fold(first.len(), |shared, code| {
            first[..shared].iter().zip(self.get(code)).take_while(|(a, b)| a == b).count()
        });
        let head = |code: usize| (u128::from_be_bytes(first_short_bytes(&self.get(code)[shared..])) >> 64) as u64;
        let mut order = Vec::from_iter((0..self.spans.len()).map(|code| (head(code), code)));
        order.sort_unstable_by_key(|&(head, _)| head);
        order.chunk_by_mut(|a, b| a.0 == b.0).for_each(|ties| ties.sort_unstable_by_key(|&(_, code)| self.get(code)));

        let mut ranks = vec![0; order.len()];
        order.iter().zip(0..).for_each(|(&(_, code), rank)| ranks[code] = rank);
        (self.spans, self.digests) = order.iter().map(|&(_, code)| (self.spans[code], self.digests[code])).unzip();
        (self.slots, self.cache) = Default::default();
        ranks
    }

    /// Each string as [`binary_of_short`](super::arrays::binary_of_short) takes it, if all are short, and fewer than `count`.
    pub fn padded_if_fewer_than(&self, count: usize) -> Option<Vec<([u8; SHORT_BYTES], usize)>> {
        let pad = |code| {
            let (string, mut padded) = (self.get(code), [0; SHORT_BYTES]);
            padded.get_mut(..string.len())?.copy_from_slice(string);
            Some((padded, string.len()))
        };
        (self.spans.len() < count).then(|| (0..self.spans.len()).map(pad).collect())?
    }

    /// Makes room in the table for so many `more` strings.
    fn reserve(&mut self, more: usize) {
        let needed = 2 * (self.spans.len() + more);
        if needed <= self.slots.len() {
            return;
        }
        let mut slots = vec![[0; 2]; needed.next_power_of_two().max(4 * self.slots.len().min(1 << 16))];
        let mask = slots.len() - 1;
        for (&digest, next_code) in self.digests.iter().zip(1..) {
            let mut place = (digest >> 32) as usize & mask;
            while slots[place][1] != 0 {
                place = (place + 1) & mask;
            }
            slots[place] = [(digest >> 32) as u32, next_code];
        }
        self.spans.reserve(slots.len() / 2 - self.spans.len());
        self.digests.reserve(slots.len() / 2 - self.digests.len());
        self.slots = slots;
    }

    #[inline(always)]
    fn of_short(&mut self, span: Span, bytes: &[u8]) -> u32 {
        static MASKS: [u128; SHORT_BYTES] = {
            let (mut masks, mut length) = ([0; SHORT_BYTES], 0);
            while length < SHORT_BYTES {
                masks[length] = (1 << (8 * length)) - 1;
                length += 1;
            }
            masks
        };
        let (rest, length) = (&bytes[span.start as usize..], (span.end - span.start) as usize % SHORT_BYTES);
        let number = u128::from_le_bytes(first_short_bytes(rest)) & MASKS[length] | (length as u128) << 120;
        let folded = number as u64 ^ ((number >> 64) as u64).rotate_left(29);
        let place = (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CACHE_BITS)) as usize;
        if self.cache[place].0 != number {
            self.cache[place] = (number, self.intern(span, &rest[..length], xxh3_64(&rest[..length])));
        }
        self.cache[place].1
    }

    #[inline(always)]
    fn intern(&mut self, span: Span, string: &[u8], digest: u64) -> u32 {
        let (high, mask) = ((digest >> 32) as u32, self.slots.len() - 1);
        let mut place = high as usize & mask;
        while let [other_high, next_code @ 1..=u32::MAX] = self.slots[place] {
            if other_high == high && self.get(next_code as usize - 1) == string {
                return next_code - 1;
            }
            place = (place + 1) & mask;
        }
        self.spans.push(span);
        self.digests.push(digest);
        self.slots[place] = [high, self.spans.len() as u32];
        self.spans.len() as u32 - 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use firstlight_model::mix;

    use super::*;

    #[test]
    fn strings_of_any_number_and_length_get_their_ranks() {
        for (prefix, length_max) in [(0, 4), (3, 6), (13, 2), (13, 4), (0, 15), (40, 20)] {
            // Many differ only in how many zeros they end with.
            let string = |row: u64| {
                let tail = (0..mix(1, row) % (length_max + 1)).map(move |place| (mix(place, row) % 2) as u8 * 255);
                (!row.is_multiple_of(7)).then(|| Vec::from_iter(std::iter::repeat_n(b'x', prefix).chain(tail)))
            };
            let (mut interner, mut codes) = (StringInterner::default(), Vec::new());
            for (first, count) in [(1, 0), (1, 5), (6, 3000), (3006, 6994)] {
                interner.extend(
                    &BinaryArray::from_iter((first - 1..first + count).map(string)).slice(1, count as usize),
                    &mut codes,
                );
            }
            let (ranks, sorted) = (interner.sort(), BTreeSet::from_iter((1..10_000).filter_map(string)));
            assert!(sorted.iter().map(|string| xxh3_64(string)).eq(interner.digests().iter().copied()));
            for (code, string) in codes.into_iter().zip(1..).filter_map(|(code, row)| Some((code, string(row)?))) {
                assert_eq!(interner.get(ranks[code as usize] as usize), string);
            }
        }
    }
}
