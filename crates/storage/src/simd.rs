//! Vector instructions beyond the build's baseline, which are chosen when the program runs.
//!
//! Invariant: the processor decides only how fast a function here is, and never what it gives. A float is computed by the
//! same operations in the same order at any width.

#![allow(unsafe_code, reason = "only a check at run time shows that an instruction exists")]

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

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::sync::LazyLock;

    #[derive(Clone, Copy, PartialEq, Eq)]
    pub enum Extensions {
        None,
        Avx2,
        /// With VBMI2. The earlier processors that lack it also slow their clocks for wide vectors.
        Avx512,
    }

    #[inline]
    pub fn extensions() -> Extensions {
        macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        static FOUND: LazyLock<Extensions> =
            LazyLock::new(|| match has!("avx2", "fma", "bmi1", "bmi2", "lzcnt", "popcnt") {
                true if has!("avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi2") => Extensions::Avx512,
                true => Extensions::Avx2,
                false => Extensions::None,
            });
        *FOUND
    }

    #[target_feature(enable = "avx2,fma,bmi1,bmi2,lzcnt,popcnt")]
    pub fn with_avx2<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,lzcnt,popcnt")]
    pub fn with_avx512<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }

    /// # Safety
    ///
    /// A `T` must be 2, 4 or 8 bytes of plain data.
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
    pub unsafe fn compress<T>(values: &mut [[T; 64]], mask: &[u64]) -> usize {
        let lanes = size_of::<__m512i>() / size_of::<T>();
        let (words, first, mut kept) = (values.len(), values.as_mut_ptr().cast::<T>(), 0);
        for (number, &word) in mask[..words].iter().enumerate() {
            for part in 0..64 / lanes {
                let bits = word >> (part * lanes) & u64::MAX >> (64 - lanes);
                // SAFETY: the load is within `values`, and the store starts no later than the load did.
                unsafe {
                    let vector = _mm512_loadu_si512(first.add(64 * number + part * lanes).cast());
                    let vector = match size_of::<T>() {
                        2 => _mm512_mask_compress_epi16(vector, bits as u32, vector),
                        4 => _mm512_mask_compress_epi32(vector, bits as u16, vector),
                        _ => _mm512_mask_compress_epi64(vector, bits as u8, vector),
                    };
                    _mm512_storeu_si512(first.add(kept).cast(), vector);
                }
                kept += bits.count_ones() as usize;
            }
        }
        kept
    }

    /// # Safety
    ///
    /// A `T` must be 2 or 4 bytes of plain data.
    #[target_feature(enable = "avx2")]
    pub unsafe fn fill<T: Copy>(values: &mut [[T; 64]], words: &[u64], flip: u64, filling: T) {
        let (lanes, fillings) = (size_of::<__m256i>() / size_of::<T>(), [filling; 16]);
        // Both halves of a 4-byte value test the same bit.
        let bits: [u16; 16] = std::array::from_fn(|half| 1 << (2 * half / size_of::<T>()));
        // SAFETY: each array has at least the 32 bytes that are read.
        let [fillings, bits] =
            [fillings.as_ptr().cast(), bits.as_ptr().cast()].map(|it| unsafe { _mm256_loadu_si256(it) });
        for (values, word) in values.iter_mut().zip(words) {
            for part in 0..64 / lanes {
                let own_bits = _mm256_and_si256(_mm256_set1_epi16(((word ^ flip) >> (part * lanes)) as i16), bits);
                let (vector, is_filled) =
                    (values[part * lanes..].as_mut_ptr().cast(), _mm256_cmpeq_epi16(own_bits, bits));
                // SAFETY: the vector's lanes lie within the 64 values.
                unsafe {
                    _mm256_storeu_si256(vector, _mm256_blendv_epi8(_mm256_loadu_si256(vector), fillings, is_filled))
                };
            }
        }
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn compress_bits(bits: impl Iterator<Item = u64>, mask: &[u64], count: usize) -> Vec<u64> {
        let (mut compressed, mut kept, mut open) = (vec![0; count / 64 + 1], 0, 0);
        for (word, &marked) in bits.zip(mask) {
            let shifted = u128::from(_pext_u64(word, marked)) << (kept % 64);
            // The word that is being filled stays in a register, so that no step waits for the last one's store.
            open |= shifted as u64;
            compressed[kept / 64] = open;
            let count = marked.count_ones() as usize;
            open = std::hint::select_unpredictable(kept % 64 + count >= 64, (shifted >> 64) as u64, open);
            kept += count;
        }
        compressed[kept / 64] = open;
        compressed
    }
}
