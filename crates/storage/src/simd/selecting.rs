//! Closes up the rows that a mask marks, and spreads them out again.

use std::hint::select_unpredictable;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;

use super::masks::words_of;
#[cfg(target_arch = "x86_64")]
use super::x86;

/// [`extend_selected`] stores whole vectors, so it needs room for this many values after the last.
pub(crate) const SLACK: usize = 32;

/// Appends the values that `mask` marks. `values_of` gives the 64 for the word of each number, in order.
///
/// Mark it `#[inline(always)]`: values that it computes then pass through no memory on their way.
#[inline(always)]
pub(crate) fn extend_selected<T: ArrowNativeType>(
    selected: &mut Vec<T>,
    mask: &[u64],
    values_of: impl Fn(usize) -> [T; 64],
) {
    #[cfg(target_arch = "x86_64")]
    if matches!(size_of::<T>(), 2 | 4 | 8) {
        // SAFETY: the processor has the features, and the size is one of those that the functions take.
        match x86::extensions() {
            x86::Extensions::Avx512 => return unsafe { x86::select_with_avx512(selected, mask, values_of) },
            x86::Extensions::Avx2 => return unsafe { x86::select_with_avx2(selected, mask, values_of) },
            x86::Extensions::None => {}
        }
    }
    for (number, &word) in mask.iter().enumerate() {
        let (values, mut rest) = (values_of(number), word);
        if word == u64::MAX {
            selected.extend_from_slice(&values);
            continue;
        }
        selected.extend((0..word.count_ones()).map(|_| {
            let row = rest.trailing_zeros() as usize;
            rest &= rest - 1;
            values[row % 64]
        }));
    }
}

/// The `count` of `bits` that `mask` marks. It declines unless the processor has a quick instruction for that.
pub(crate) fn compress_bits(bits: &BooleanBuffer, mask: &[u64], count: usize) -> Option<BooleanBuffer> {
    #[cfg(target_arch = "x86_64")]
    if x86::has_quick_bit_moves() {
        // SAFETY: the processor has the features.
        return Some(BooleanBuffer::new(unsafe { x86::compress_bits(&words_of(bits), mask, count) }.into(), 0, count));
    }
    let _ = (bits, mask, count);
    None
}

/// Moves the first `values` to the rows that `mask` marks, and clears the others.
pub(crate) fn spread(values: &mut [u16], mask: &BooleanBuffer) {
    let mut source = mask.count_set_bits();
    // Working backwards, no value is written over before it has been moved.
    for (number, &word) in words_of(mask).iter().enumerate().rev() {
        source -= word.count_ones() as usize;
        #[cfg(target_arch = "x86_64")]
        if x86::extensions() != x86::Extensions::None && 64 * (number + 1) <= values.len() {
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
