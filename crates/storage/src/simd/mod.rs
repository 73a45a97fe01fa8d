//! Vector instructions beyond the build's baseline, which are chosen when the program runs.
//!
//! Invariant: the processor decides only how fast a function here is, and never what it gives. A float is computed by the
//! same operations in the same order at any width.

#![allow(unsafe_code, reason = "only a check at run time shows that an instruction exists")]

mod dictionary;
mod masks;
mod selecting;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::mem::MaybeUninit;

pub use self::dictionary::{Dictionary, gathered};
pub use self::masks::{bits_of, copy_where, fill_by_words, fill_where, mark_pairs, marked, words_of};
pub(crate) use self::selecting::{SLACK, compress_bits, extend_selected, spread};
#[cfg(test)]
pub(crate) use self::tests::at_every_width;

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

/// Whether each of the `integers` fits in 64 bits.
pub fn all_fit_in_words(integers: &[i128]) -> bool {
    vectorised(
        #[inline(always)]
        move || {
            let mut excess = 0;
            for &integer in integers {
                excess |= (integer >> 64) as i64 ^ (integer as i64 >> 63);
            }
            excess == 0
        },
    )
}

/// Has the processor start to load `values` from memory, so that they are in its cache when they are read.
#[inline]
pub fn prefetch<T>(values: &[T]) {
    prefetch_bytes(values.as_ptr(), size_of_val(values));
}

/// The same for so many `bytes` from `start`, which may be any address.
#[inline(always)]
pub(crate) fn prefetch_bytes<T>(start: *const T, bytes: usize) {
    for number in 0..bytes.div_ceil(CACHE_LINE_BYTES) {
        let line = start.cast::<i8>().wrapping_add(number * CACHE_LINE_BYTES);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch has no effect on the program's memory.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(line)
        };
        let _ = line;
    }
}

/// Unpacks `groups` of eight numbers of `WIDTH` bits each, if the processor has a quick instruction for that. It may
/// leave the last few, or all, and returns how many it has done.
pub(crate) fn unpack_groups<const WIDTH: usize>(bytes: &[u8], groups: &mut [[u16; 8]]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if x86::has_quick_bit_moves() {
        // SAFETY: the processor has the features.
        return unsafe { x86::unpack_groups::<WIDTH>(bytes, groups) };
    }
    let _ = (bytes, groups);
    0
}
