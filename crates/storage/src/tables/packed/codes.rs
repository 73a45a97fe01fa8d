//! Kernels over dictionary codes, where Arrow's own take a branch for each row.

use std::ops::Range;

use arrow::array::{AnyDictionaryArray, Array, ArrayRef, AsArray, DictionaryArray, UInt16Array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::compute::{sort_to_indices, take};
use arrow::datatypes::{ArrowNativeType, DataType, UInt16Type};
use arrow::error::ArrowError;

use super::selection::Selection;
use super::tiles::Tiles;
use crate::simd::{self, Dictionary};

/// [`DictionaryArray::try_new`], with a check of the codes that the compiler vectorises.
pub fn dictionary_of(codes: UInt16Array, entries: ArrayRef) -> Result<DictionaryArray<UInt16Type>, ArrowError> {
    let bounds = simd::bounds(codes.values());
    dictionary_within(bounds, codes, entries)
}

/// The same for the selected rows of packed codes, whose tiles know their bounds. `nulls` are those of the selected rows.
pub(super) fn unpack_dictionary(
    (codes, selection): (&Tiles<u16>, Option<&Selection>),
    nulls: Option<NullBuffer>,
    entries: ArrayRef,
) -> Result<DictionaryArray<UInt16Type>, ArrowError> {
    dictionary_within(simd::bounds(&codes.maxima), UInt16Array::new(codes.unpack(selection).into(), nulls), entries)
}

#[expect(unsafe_code, reason = "Arrow's own check takes longer than unpacking the codes")]
fn dictionary_within(
    bounds: Option<(u16, u16)>,
    codes: UInt16Array,
    entries: ArrayRef,
) -> Result<DictionaryArray<UInt16Type>, ArrowError> {
    if bounds.is_some_and(|(_, greatest)| usize::from(greatest) >= entries.len()) {
        return DictionaryArray::try_new(codes, entries);
    }
    // SAFETY: every code names an entry.
    Ok(unsafe { DictionaryArray::new_unchecked(codes, entries) })
}

/// A dictionary's values for its rows, as Arrow's `take` gives them.
pub fn expand(dictionary: &dyn AnyDictionaryArray) -> Result<ArrayRef, ArrowError> {
    let (entries, data) = (dictionary.values(), dictionary.values().to_data());
    let is_plain = entries.null_count() == 0 && !matches!(entries.data_type(), DataType::Interval(_));
    let codes = dictionary.keys().as_primitive_opt::<UInt16Type>().filter(|_| is_plain);
    let values: Buffer = match (codes, entries.data_type().primitive_width()) {
        (Some(codes), Some(4)) => {
            Dictionary::new(&data.buffer::<u32>(0)[..entries.len()]).expand(codes.values()).into()
        }
        (Some(codes), Some(8)) => {
            Dictionary::new(&data.buffer::<u64>(0)[..entries.len()]).expand(codes.values()).into()
        }
        (Some(codes), Some(16)) => simd::gathered(&data.buffer::<i128>(0)[..entries.len()], codes.values()).into(),
        _ => return take(entries, dictionary.keys(), None),
    };
    let rows = data.into_builder().offset(0).len(dictionary.len()).nulls(dictionary.keys().nulls().cloned());
    rows.buffers(vec![values]).build().map(make_array)
}

/// The same column with its entries in order, so that those which pass a comparison are a range of codes.
pub(super) fn with_sorted_entries(codes: &[u16], entries: &ArrayRef) -> Result<(Vec<u16>, ArrayRef), ArrowError> {
    let (order, mut ranks) = (sort_to_indices(entries, None, None)?, vec![0; entries.len()]);
    order.values().iter().enumerate().for_each(|(rank, &entry)| ranks[entry as usize] = rank as u16);
    Ok((Dictionary::new(&ranks).expand(codes), take(entries, &order, None)?))
}

/// A column's codes, packed or not.
pub(super) trait Codes {
    /// Marks the rows whose code `passes`.
    fn passing(&self, passes: impl Fn(u32) -> bool + Copy) -> BooleanBuffer;

    /// Marks the rows whose code is in `range`.
    fn in_range(&self, range: Range<usize>) -> BooleanBuffer;

    /// Marks the rows whose code's bit is set in `chosen`. Comparing and shifting are vectorised, and looking up is not.
    fn chosen_by(&self, chosen: &BooleanBuffer) -> BooleanBuffer {
        let as_range = |bits: &BooleanBuffer| {
            let mut runs = bits.set_slices();
            let (start, end) = runs.next().unwrap_or_default();
            runs.next().is_none().then(|| self.in_range(start..end))
        };
        as_range(chosen).or_else(|| as_range(&!chosen).map(|others| !&others)).unwrap_or_else(|| {
            if chosen.len() <= u32::BITS as usize {
                let bits = simd::words_of(chosen)[0] as u32;
                return self.passing(move |code| bits.wrapping_shr(code) & 1 == 1);
            }
            let table = &Vec::from_iter(chosen)[..];
            self.passing(move |code| table.get(code as usize).copied().unwrap_or(false))
        })
    }
}

impl<Code: ArrowNativeType> Codes for [Code] {
    fn passing(&self, passes: impl Fn(u32) -> bool + Copy) -> BooleanBuffer {
        simd::marked(self, move |code| passes(code.as_usize() as u32))
    }

    fn in_range(&self, range: Range<usize>) -> BooleanBuffer {
        let (start, count) = (range.start as u32, range.len() as u32);
        self.passing(move |code| code.wrapping_sub(start) < count)
    }
}

impl Codes for Tiles<u16> {
    fn passing(&self, passes: impl Fn(u32) -> bool + Copy) -> BooleanBuffer {
        self.test(|_, _| None, move |code| passes(code.into()))
    }

    fn in_range(&self, range: Range<usize>) -> BooleanBuffer {
        self.within(range.start as i128..=range.end as i128 - 1)
    }
}

/// Looks up each code's bit in `bits`.
pub fn gather_bits<Code: ArrowNativeType>(bits: &BooleanBuffer, codes: &[Code]) -> BooleanBuffer {
    match bits.count_set_bits() {
        0 => BooleanBuffer::new_unset(codes.len()),
        count if count == bits.len() => BooleanBuffer::new_set(codes.len()),
        _ => codes.chosen_by(bits),
    }
}

/// For each of `rows` rows, how many of the `masks` mark it. Each must mark only rows that the one before it does.
pub fn count_marks(masks: &[BooleanBuffer], rows: usize) -> UInt16Array {
    let mut counts = vec![0_u16; rows];
    masks.iter().zip(1..).for_each(|(mask, count)| simd::fill_where(&mut counts, mask, true, count));
    counts.into()
}
