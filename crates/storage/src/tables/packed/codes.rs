//! Kernels over dictionary codes, where Arrow's own take a branch for each row.

use arrow::array::{Array, ArrayRef, DictionaryArray, UInt16Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{ArrowNativeType, UInt16Type};
use arrow::error::ArrowError;

use crate::simd;

/// [`DictionaryArray::try_new`], with a check of the codes that the compiler vectorises.
#[expect(unsafe_code, reason = "Arrow's own check takes longer than unpacking the codes")]
pub fn dictionary_of(codes: UInt16Array, entries: ArrayRef) -> Result<DictionaryArray<UInt16Type>, ArrowError> {
    if simd::bounds(codes.values()).is_some_and(|(_, greatest)| usize::from(greatest) >= entries.len()) {
        return DictionaryArray::try_new(codes, entries);
    }
    // SAFETY: every code names an entry.
    Ok(unsafe { DictionaryArray::new_unchecked(codes, entries) })
}

/// Looks up each code's bit in `bits`, with shortcuts for when none, all or just one of them is set.
pub fn gather_bits<Code: ArrowNativeType>(bits: &BooleanBuffer, codes: &[Code]) -> BooleanBuffer {
    let mut chosen = bits.set_indices();
    match (chosen.next().and_then(Code::from_usize), chosen.next()) {
        (None, _) => BooleanBuffer::new_unset(codes.len()),
        _ if bits.count_set_bits() == bits.len() => BooleanBuffer::new_set(codes.len()),
        (Some(only), None) => test_each(codes, move |code| code == only),
        _ => {
            let table = Vec::from_iter(bits);
            test_each(codes, |code| table.get(code.as_usize()).copied().unwrap_or(false))
        }
    }
}

fn test_each<Code: Copy + Default>(codes: &[Code], passes: impl Fn(Code) -> bool + Copy) -> BooleanBuffer {
    let (whole, rest) = codes.as_chunks::<64>();
    let last = std::array::from_fn(|row| rest.get(row).copied().unwrap_or_default());
    let mut words = vec![0; whole.len() + 1];
    simd::test_each(&mut words, whole, passes);
    simd::test_each(&mut words[whole.len()..], &[last], passes);
    BooleanBuffer::new(words.into(), 0, codes.len())
}

/// For each of `rows` rows, how many of the `masks` mark it.
pub fn count_marks(masks: &[BooleanBuffer], rows: usize) -> UInt16Array {
    let mut counts = vec![0_u16; rows];
    for mask in masks {
        simd::update_by_mask(&mut counts, mask, |count, is_marked| *count += u16::from(is_marked));
    }
    counts.into()
}
