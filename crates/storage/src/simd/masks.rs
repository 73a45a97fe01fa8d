//! Makes bitmaps from values, and changes values by bitmaps.

use std::hint::select_unpredictable;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

use super::vectorised;
#[cfg(target_arch = "x86_64")]
use super::x86;

/// A word that marks which of 64 rows pass. Call it inside a [`vectorised`] kernel.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "an iterator may not be inlined")]
pub fn bits_of(passes: impl Fn(usize) -> bool) -> u64 {
    let mut bytes = [0; 64];
    for row in 0..64 {
        bytes[row] = u8::from(passes(row)).wrapping_neg();
    }
    top_bits(&bytes)
}

/// Marks the `values` that pass.
pub fn marked<T: Copy>(values: &[T], passes: impl Fn(T) -> bool + Copy) -> BooleanBuffer {
    let mut words = vec![0; values.len().div_ceil(64)];
    mark_pairs(&mut words, values, values, move |value, _| passes(value));
    BooleanBuffer::new(words.into(), 0, values.len())
}

/// Sets the first of `words` to mark the pairs of `left` and `right` for which a test `holds`.
pub fn mark_pairs<T: Copy>(words: &mut [u64], left: &[T], right: &[T], holds: impl Fn(T, T) -> bool + Copy) {
    let ((left, left_rest), (right, right_rest)) = (left.as_chunks::<64>(), right.as_chunks::<64>());
    if !left_rest.is_empty() {
        let pairs = left_rest.iter().zip(right_rest);
        words[left.len()] = pairs.rfold(0, |word, (&left, &right)| word << 1 | u64::from(holds(left, right)));
    }
    vectorised(
        #[inline(always)]
        move || {
            for number in 0..left.len() {
                let (left, right) = (&left[number], &right[number]);
                words[number] = bits_of(move |row| holds(left[row], right[row]));
            }
        },
    );
}

/// The bits of `mask`, padded with zeros to whole words.
pub fn words_of(mask: &BooleanBuffer) -> Vec<u64> {
    let (chunks, mut words) = (mask.bit_chunks(), Vec::with_capacity(mask.len() / 64 + 16));
    match mask.offset() {
        0 => words.extend(mask.values().as_chunks().0[..chunks.chunk_len()].iter().map(|&it| u64::from_le_bytes(it))),
        _ => words.extend(chunks.iter()),
    }
    words.extend((chunks.remainder_len() > 0).then(|| chunks.remainder_bits()));
    words
}

/// Sets to `filling` those of `values` whose bit of `mask` is `bit`. Unlike a walk over the set bits, it never branches.
pub fn fill_where<T: ArrowNativeType>(values: &mut [T], mask: &BooleanBuffer, bit: bool, filling: T) {
    fill_by_words(&mut values[..mask.len()], &words_of(mask), bit, filling);
}

/// Copies those of `others` that `mask` marks over the same rows of `values`.
pub fn copy_where<T: Copy>(values: &mut [T], mask: &BooleanBuffer, others: &[T]) {
    let words = words_of(mask);
    vectorised(
        #[inline(always)]
        || {
            for ((values, others), word) in values.chunks_mut(64).zip(others.chunks(64)).zip(words) {
                for row in 0..values.len().min(others.len()) {
                    values[row] = select_unpredictable(word >> row & 1 == 1, others[row], values[row]);
                }
            }
        },
    );
}

/// Like [`fill_where`], with the mask's [words](words_of).
pub fn fill_by_words<T: ArrowNativeType>(values: &mut [T], words: &[u64], bit: bool, filling: T) {
    let (flip, (whole, rest)) = (if bit { 0 } else { u64::MAX }, values.as_chunks_mut::<64>());
    for (row, value) in rest.iter_mut().enumerate() {
        *value = select_unpredictable((words[whole.len()] ^ flip) >> row & 1 == 1, filling, *value);
    }
    #[cfg(target_arch = "x86_64")]
    if x86::extensions() != x86::Extensions::None && matches!(size_of::<T>(), 2 | 4) {
        // SAFETY: the processor has the features, and the size is one of those that the function takes.
        return unsafe { x86::fill(whole, words, flip, filling) };
    }
    for (values, word) in whole.iter_mut().zip(words) {
        for (row, value) in values.iter_mut().enumerate() {
            *value = select_unpredictable((word ^ flip) >> row & 1 == 1, filling, *value);
        }
    }
}

/// The top bit of each byte.
#[inline(always)]
fn top_bits(bytes: &[u8; 64]) -> u64 {
    let mut word = 0;
    #[cfg(target_arch = "x86_64")]
    for (part, sixteen) in bytes.as_chunks::<16>().0.iter().enumerate() {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
        // SAFETY: this reads 16 bytes, and every x86-64 has SSE2.
        word |= (unsafe { _mm_movemask_epi8(_mm_loadu_si128(sixteen.as_ptr().cast())) } as u64) << (16 * part);
    }
    #[cfg(not(target_arch = "x86_64"))]
    for (part, &eight) in bytes.as_chunks::<8>().0.iter().enumerate() {
        let ones = u64::from_le_bytes(eight) >> 7 & 0x0101_0101_0101_0101;
        word |= ones.wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * part);
    }
    word
}
