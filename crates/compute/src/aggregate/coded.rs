//! Columns that come as their file has them: a few thousand entries, and a small code for each row.
//!
//! Whatever depends on the value alone is done for the entries, and a row then costs one look-up.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::UInt16Type;

/// A chunk's batches of one column, which all have the same entries.
pub(super) struct Coded {
    pub entries: ArrayRef,
    /// Each is less than the number of entries, even under a NULL.
    pub codes: ScalarBuffer<u16>,
}

impl Coded {
    /// `None` unless the batches are like that, and have more rows than entries.
    pub fn of(batches: &[ArrayRef]) -> Option<Coded> {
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
        let has_nulls = batches.iter().any(|batch| batch.keys().null_count() > 0);
        let is_sound = !has_nulls || usize::from(codes.iter().copied().fold(0, u16::max)) < entries.len();
        is_sound.then(|| Coded { entries: entries.clone(), codes })
    }
}

/// For each code, its entry.
pub(super) fn look_up<'a, T: Copy>(entries: &'a [T], codes: &'a [u16]) -> impl Iterator<Item = T> + Clone + 'a {
    codes.iter().map(|&code| entries[usize::from(code)])
}
