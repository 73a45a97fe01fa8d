//! Vector instructions beyond the build's baseline, which are chosen when the program runs.
//!
//! Invariant: the processor decides only how fast a function here is, and never what it gives. A float is computed by the
//! same operations in the same order at any width.

#![allow(unsafe_code, reason = "only a check at run time shows that an instruction exists")]

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::hint::select_unpredictable;
use std::mem::MaybeUninit;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

const CACHE_LINE_BYTES: usize = 64;

/// Runs `kernel`, compiled for the widest vectors that the processor has.
///
/// That holds only for code that is inlined here. So mark the closure `#[inline(always)]`, and give it plain loops.
#[inline(always)]
pub fn vectorised<T>(kernel: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the processor has the features that each function is compiled for.
    match x86::extensions() {
        x86::Extensions::Avx512 => return unsafe { x86::with_avx512(kernel) },
        x86::Extensions::Avx2 => return unsafe { x86::with_avx2(kernel) },
        x86::Extensions::None => {}
    }
    kernel()
}

/// `convert` of each of `values`, by a [`vectorised`] loop.
pub fn mapped<S: Copy, T>(values: &[S], convert: impl Fn(S) -> T) -> Vec<T> {
    let mut converted = Vec::with_capacity(values.len());
    extend_mapped(&mut converted, values, convert);
    converted
}

/// Like [`mapped`], onto the end of `converted`.
pub fn extend_mapped<S: Copy, T>(converted: &mut Vec<T>, values: &[S], convert: impl Fn(S) -> T) {
    #[inline(always)]
    fn write<S: Copy, T>(slots: &mut [MaybeUninit<T>], values: &[S], convert: impl Fn(S) -> T) {
        for row in 0..slots.len().min(values.len()) {
            slots[row].write(convert(values[row]));
        }
    }
    converted.reserve(values.len());
    let slots = &mut converted.spare_capacity_mut()[..values.len()];
    vectorised(
        #[inline(always)]
        move || write(slots, values, convert),
    );
    // SAFETY: a slot has been written for each value.
    unsafe { converted.set_len(converted.len() + values.len()) };
}

/// `combine` of each pair of `left` and `right`, by a [`vectorised`] loop.
pub fn zipped<L: Copy, R: Copy, T>(left: &[L], right: &[R], combine: impl Fn(L, R) -> T) -> Vec<T> {
    #[inline(always)]
    fn write<L: Copy, R: Copy, T>(slots: &mut [MaybeUninit<T>], left: &[L], right: &[R], combine: impl Fn(L, R) -> T) {
        for row in 0..slots.len().min(left.len()).min(right.len()) {
            slots[row].write(combine(left[row], right[row]));
        }
    }
    let (mut combined, right) = (Vec::with_capacity(left.len()), &right[..left.len()]);
    let slots = &mut combined.spare_capacity_mut()[..left.len()];
    vectorised(
        #[inline(always)]
        move || write(slots, left, right, combine),
    );
    // SAFETY: a slot has been written for each pair.
    unsafe { combined.set_len(left.len()) };
    combined
}

/// The entry of each of `codes`. A code past the last, as one under a NULL may be, gets any value.
pub fn gathered<T: Copy + Default>(entries: &[T], codes: &[u16]) -> Vec<T> {
    match entries.len().checked_sub(1) {
        Some(last) => codes.iter().map(|&code| entries[usize::from(code).min(last)]).collect(),
        None => vec![T::default(); codes.len()],
    }
}

/// Like [`gathered`], but a few entries are looked up in registers.
pub fn gathered_words(entries: &[u32], codes: &[u16]) -> Vec<u32> {
    #[cfg(target_arch = "x86_64")]
    if x86::extensions() == x86::Extensions::Avx512 && entries.len() <= 32 {
        let ((whole, rest), mut found) = (codes.as_chunks(), Vec::with_capacity(codes.len()));
        // SAFETY: the processor has the features.
        unsafe { x86::look_up(std::array::from_fn(|code| entries.get(code).copied().unwrap_or(0)), whole, &mut found) };
        found.extend(gathered(entries, rest));
        return found;
    }
    gathered(entries, codes)
}

/// The least and the greatest of `values`, unless there are none.
pub fn bounds<T: Copy + Ord>(values: &[T]) -> Option<(T, T)> {
    let &first = values.first()?;
    vectorised(
        #[inline(always)]
        move || {
            let (mut least, mut greatest) = (first, first);
            for &value in values {
                (least, greatest) = (least.min(value), greatest.max(value));
            }
            Some((least, greatest))
        },
    )
}

/// Sets each word of `bits` to mark which of its 64 `values` pass.
pub fn test_each<T: Copy>(bits: &mut [u64], values: &[[T; 64]], passes: impl Fn(T) -> bool) {
    vectorised(
        #[inline(always)]
        move || {
            for (word, values) in bits.iter_mut().zip(values) {
                let mut bytes = [0; 64];
                for row in 0..64 {
                    bytes[row] = u8::from(passes(values[row])).wrapping_neg();
                }
                *word = top_bits(&bytes);
            }
        },
    );
}

/// Marks the `values` that pass.
pub fn marked<T: Copy + Default>(values: &[T], passes: impl Fn(T) -> bool + Copy) -> BooleanBuffer {
    let (whole, rest) = values.as_chunks::<64>();
    let last = std::array::from_fn(|row| rest.get(row).copied().unwrap_or_default());
    let mut words = vec![0; whole.len() + 1];
    test_each(&mut words, whole, passes);
    test_each(&mut words[whole.len()..], &[last], passes);
    BooleanBuffer::new(words.into(), 0, values.len())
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

/// Has the processor start to load `values` from memory, so that they are in its cache when they are read.
#[inline]
pub fn prefetch<T>(values: &[T]) {
    for offset in (0..size_of_val(values)).step_by(CACHE_LINE_BYTES) {
        let line = values.as_ptr().cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch has no effect on the program's memory.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(line)
        };
        let _ = line;
    }
}

/// Moves the `values` that `mask` marks to the front, and returns how many they are. It declines, and changes nothing,
/// unless the processor has an instruction for that.
pub(crate) fn compress<T: ArrowNativeType>(values: &mut [[T; 64]], mask: &[u64]) -> Option<usize> {
    #[cfg(target_arch = "x86_64")]
    if x86::extensions() == x86::Extensions::Avx512 && matches!(size_of::<T>(), 2 | 4 | 8) {
        // SAFETY: the processor has the features, and the size is one of those that the function takes.
        return Some(unsafe { x86::compress(values, mask) });
    }
    let _ = (values, mask);
    None
}

/// Like [`compress`], for a copy of `bits`, of which `mask` marks `count`.
pub(crate) fn compress_bits(bits: impl Iterator<Item = u64>, mask: &[u64], count: usize) -> Option<Vec<u64>> {
    // Some processors with only AVX2 take hundreds of cycles over the instruction.
    #[cfg(target_arch = "x86_64")]
    if x86::extensions() == x86::Extensions::Avx512 {
        // SAFETY: the processor has the features.
        return Some(unsafe { x86::compress_bits(bits, mask, count) });
    }
    let _ = (bits, mask, count);
    None
}

/// The inverse of [`compress`]: moves the first `values` to the rows that `mask` marks, and clears the others.
pub(crate) fn spread(values: &mut [u16], mask: &BooleanBuffer) {
    let mut source = mask.count_set_bits();
    // Working backwards, no value is written over before it has been moved.
    for (number, &word) in words_of(mask).iter().enumerate().rev() {
        source -= word.count_ones() as usize;
        #[cfg(target_arch = "x86_64")]
        if x86::extensions() == x86::Extensions::Avx512 && 64 * (number + 1) <= values.len() {
            // SAFETY: the processor has the features.
            unsafe { x86::spread_word(values, (source, 64 * number), word) };
            continue;
        }
        if word == u64::MAX {
            values.copy_within(source..source + 64, 64 * number);
            continue;
        }
        let mut next = source + word.count_ones() as usize;
        for row in (64 * number..values.len().min(64 * (number + 1))).rev() {
            let is_marked = word >> (row % 64) & 1 == 1;
            next -= usize::from(is_marked);
            values[row] = select_unpredictable(is_marked, values[next], 0);
        }
    }
}

/// Unpacks `groups` of eight numbers of `WIDTH` bits each, if the processor has a quick instruction for that. It may
/// leave the last few, or all, and returns how many it has done.
pub(crate) fn unpack_groups<const WIDTH: usize>(bytes: &[u8], groups: &mut [[u16; 8]]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if x86::extensions() == x86::Extensions::Avx512 {
        // SAFETY: the processor has the features.
        return unsafe { x86::unpack_groups::<WIDTH>(bytes, groups) };
    }
    let _ = (bytes, groups);
    0
}
