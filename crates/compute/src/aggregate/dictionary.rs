//! Dictionary-encoded columns, as Parquet files hold them: a few thousand entries, and a small code for each row.
//!
//! Work that depends only on the value is done once for each entry, and a row then costs one look-up.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::UInt16Type;
use firstlight_storage::simd;
use firstlight_storage::tables::gather_bits;

/// One column of a chunk, whose batches all share one dictionary.
pub(super) struct DictionaryEncoded {
    pub entries: ArrayRef,
    /// Each row's code. It is less than the number of entries, even under a NULL.
    pub codes: ScalarBuffer<u16>,
}

impl DictionaryEncoded {
    /// `None` unless the batches share one dictionary with 16-bit codes, and have more rows than it has entries.
    pub fn of(batches: &[ArrayRef]) -> Option<DictionaryEncoded> {
        let batches =
            batches.iter().map(|batch| batch.as_dictionary_opt::<UInt16Type>()).collect::<Option<Vec<_>>>()?;
        let (first, others) = batches.split_first()?;
        let entries = first.values();
        let is_shared = others.iter().all(|other| other.values().to_data().ptr_eq(&entries.to_data()));
        if !is_shared || entries.len() >= batches.iter().map(|batch| batch.len()).sum() {
            return None;
        }
        let codes: ScalarBuffer<u16> = match others {
            [] => first.keys().values().clone(),
            _ => batches.iter().map(|batch| &batch.keys().values()[..]).collect::<Vec<_>>().concat().into(),
        };
        // Arrow allows any code under a NULL, but the loops look every code up without testing for NULLs.
        let has_nulls = batches.iter().any(|batch| batch.keys().null_count() > 0);
        let are_codes_in_range = !has_nulls || simd::bounds(&codes).is_some_and(|it| usize::from(it.1) < entries.len());
        are_codes_in_range.then(|| DictionaryEncoded { entries: entries.clone(), codes })
    }
}

/// For each code, its entry.
pub(super) fn look_up<'a, T: Copy>(entries: &'a [T], codes: &'a [u16]) -> impl Iterator<Item = T> + Clone + 'a {
    codes.iter().map(|&code| entries[usize::from(code)])
}

/// [`Array::logical_nulls`], which visits every row of a dictionary whose entries have a bitmap, even one with no NULL.
pub(super) fn logical_nulls(array: &ArrayRef) -> Option<NullBuffer> {
    let Some(dictionary) = array.as_dictionary_opt::<UInt16Type>() else { return array.logical_nulls() };
    let of_entries = dictionary.values().logical_nulls().filter(|nulls| nulls.null_count() > 0);
    let of_entries = of_entries.map(|nulls| NullBuffer::new(gather_bits(nulls.inner(), dictionary.keys().values())));
    NullBuffer::union(of_entries.as_ref(), dictionary.keys().nulls())
}
