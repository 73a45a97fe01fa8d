//! One column of a whole chunk, normalised to a *word*, a 64-bit integer, for each row.
//!
//! Invariant: two rows that are not NULL have the same word exactly when they have the same value. A byte string's word
//! is its place in a dictionary of the chunk's own, so no loop over the rows ever touches a string.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, DictionaryArray, Int32Array, Int64Array, NullBufferBuilder, UInt32Array, make_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use firstlight_storage::simd;

use super::arrays::{binary_of_scattered, binary_of_short};
use super::dictionary::{DictionaryEncoded, logical_nulls};
use super::encoding::{Encoding, cast};
use super::error::failure;
use super::interner::StringInterner;
use crate::error::Result;
use crate::ordering::ranking::rank;

pub(super) struct Column {
    /// A word for each row or, if there are `codes`, for each dictionary entry. The word under a NULL is arbitrary.
    pub words: Vec<i64>,
    codes: Option<ScalarBuffer<u16>>,
    pub nulls: Option<NullBuffer>,
    stored_type: DataType,
    strings: StringInterner,
}

impl Column {
    /// Makes a column with a word for each row.
    pub fn new(encoding: &Encoding, batches: &[ArrayRef]) -> Result<Column> {
        Ok(Column::of_entries(encoding, batches)?.into_rows(None))
    }

    /// The column of some `rows`, or of all, with a word for each.
    pub fn into_rows(mut self, rows: Option<&[u32]>) -> Column {
        let (words, nulls) = match rows {
            Some(rows) => self.words_of(rows),
            None => {
                let entries = std::mem::take(&mut self.words);
                (self.for_rows(entries), self.nulls.take())
            }
        };
        Column { words, nulls, codes: None, ..self }
    }

    /// Like [`new`](Self::new), but if the batches are [`DictionaryEncoded`] there is only a word for each dictionary
    /// entry.
    pub fn of_entries(encoding: &Encoding, batches: &[ArrayRef]) -> Result<Column> {
        let Some(DictionaryEncoded { entries, codes }) = DictionaryEncoded::of(batches) else {
            return Column::of_rows(encoding, batches);
        };
        Ok(Column { codes: Some(codes), nulls: nulls_of(batches), ..Column::of_rows(encoding, &[entries])? })
    }

    fn of_rows(encoding: &Encoding, batches: &[ArrayRef]) -> Result<Column> {
        let rows = batches.iter().map(|batch| batch.len()).sum();
        let batches = &batches.iter().map(|batch| trimmed(batch, rows)).collect::<Result<Vec<_>>>()?;
        let mut words = Vec::with_capacity(rows);
        let mut strings = StringInterner::default();
        // The batches of a block usually share one dictionary, which is then translated once.
        let mut translated: Option<&ArrayRef> = None;
        let mut translation = Vec::new();
        for batch in batches {
            let Some(dictionary) = batch.as_any_dictionary_opt() else {
                append(&encoding.encode(batch)?, &mut strings, &mut words);
                continue;
            };
            if !translated.is_some_and(|last| last.to_data().ptr_eq(&dictionary.values().to_data())) {
                translation.clear();
                append(&encoding.encode(dictionary.values())?, &mut strings, &mut translation);
                translated = Some(dictionary.values());
            }
            let codes = cast(&make_array(dictionary.keys().to_data()), &DataType::Int32)?;
            let codes = codes.as_primitive::<Int32Type>().values().iter();
            words.extend(codes.map(|&code| translation.get(code as usize).copied().unwrap_or(0)));
        }
        Ok(Column { words, codes: None, nulls: nulls_of(batches), stored_type: encoding.stored_type(), strings })
    }

    /// Each row's place among `words`, if those are a dictionary's.
    pub fn codes(&self) -> Option<&ScalarBuffer<u16>> {
        self.codes.as_ref()
    }

    /// Expands a value for each of `words` into a value for each row.
    pub fn for_rows<T: Copy + Default>(&self, for_words: Vec<T>) -> Vec<T> {
        match &self.codes {
            Some(codes) => simd::gathered(&for_words, codes),
            None => for_words,
        }
    }

    /// Renumbers the strings by rank, so that words sort as their values do. Words of other types already do.
    pub fn into_ordered(mut self) -> Column {
        if self.stored_type != DataType::Binary {
            return self;
        }
        let ranks = self.strings.sort();
        self.words.iter_mut().for_each(|word| *word = ranks.get(*word as usize).copied().unwrap_or(0));
        self
    }

    /// The least and the greatest that a word can be.
    pub fn bounds(&self) -> (i64, i64) {
        if self.stored_type == DataType::Binary {
            return (0, self.strings.digests().len().saturating_sub(1) as i64);
        }
        simd::bounds(&self.words).unwrap_or((i64::MAX, i64::MIN))
    }

    /// Each row's value, as 64 bits that do not depend on the chunk.
    pub fn digests(&self) -> Vec<u64> {
        if self.stored_type != DataType::Binary {
            return self.words.iter().map(|&word| word as u64).collect();
        }
        let digests = self.strings.digests();
        self.words.iter().map(|&code| digests.get(code as usize).copied().unwrap_or(0)).collect()
    }

    /// The order of two rows' values, with NULL first. The column must have a word for each row.
    pub fn compare(&self, a: usize, b: usize) -> Ordering {
        let word = |row: usize| self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)).then(|| self.words[row]);
        match (word(a), word(b)) {
            (Some(a), Some(b)) if a != b && self.stored_type == DataType::Binary => {
                self.strings.get(a as usize).cmp(self.strings.get(b as usize))
            }
            (a, b) => a.cmp(&b),
        }
    }

    /// Some of the rows, in their stored form.
    pub fn take(&self, rows: &[u32]) -> Result<ArrayRef> {
        let (words, nulls) = self.words_of(rows);
        self.store(words, nulls)
    }

    fn words_of(&self, rows: &[u32]) -> (Vec<i64>, Option<NullBuffer>) {
        let valid =
            |nulls: &NullBuffer| BooleanBuffer::collect_bool(rows.len(), |it| nulls.is_valid(rows[it] as usize));
        let word = |row: usize| self.words[self.codes.as_ref().map_or(row, |codes| codes[row].into())];
        (rows.iter().map(|&row| word(row as usize)).collect(), self.nulls.as_ref().map(|nulls| valid(nulls).into()))
    }

    /// Words of this column in their stored form, with zeros under the NULLs.
    pub fn store(&self, mut words: Vec<i64>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        if self.stored_type == DataType::Binary {
            if let Some(mut entries) = self.strings.padded_if_fewer_than(words.len()) {
                for_each_null(nulls.as_ref(), |row| words[row] = entries.len() as i64);
                entries.push(Default::default());
                return binary_of_short(words.iter().map(|&code| entries[code as usize]), nulls);
            }
            let valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
            let value = |(row, &code)| if valid(row) { self.strings.get(code as usize) } else { &[] };
            return binary_of_scattered(&Vec::from_iter(words.iter().enumerate().map(value)), nulls.clone());
        }
        for_each_null(nulls.as_ref(), |row| words[row] = 0);
        Ok(match self.stored_type {
            DataType::Int32 => Arc::new(Int32Array::new(simd::mapped(&words, |word| word as i32).into(), nulls)),
            _ => Arc::new(Int64Array::new(words.into(), nulls)),
        })
    }
}

/// Drops the entries that `batch` does not use, if its dictionary has more entries than the chunk has rows. A joined
/// table's column has all of that table in its dictionary. Decoding the batch would copy a long value for each row.
///
/// Arrow's own kernel would visit every entry, and a dimension may have a hundred for each row of the chunk.
fn trimmed(batch: &ArrayRef, chunk_rows: usize) -> Result<ArrayRef> {
    let Some(dictionary) = batch.as_any_dictionary_opt().filter(|it| it.values().len() > chunk_rows) else {
        return Ok(batch.clone());
    };
    let (codes, nulls) = (dictionary.normalized_keys(), dictionary.keys().nulls());
    let (mut ranks, unused) = (simd::mapped(&codes, |code| code as u32), dictionary.values().len() as u32);
    for_each_null(nulls, |row| ranks[row] = unused);
    let mut rows = rank(&mut ranks, unused);
    rows.truncate(rows.len() - dictionary.keys().null_count().min(1));
    let used = UInt32Array::from_iter_values(rows.iter().map(|&row| codes[row as usize] as u32));
    let entries = take(dictionary.values(), &used, None).map_err(failure)?;
    let ranks = Int32Array::new(simd::mapped(&ranks, |rank| rank as i32).into(), nulls.cloned());
    Ok(Arc::new(DictionaryArray::try_new(ranks, entries).map_err(failure)?))
}

/// The NULLs of several batches, end to end, if there are any.
pub(super) fn nulls_of(batches: &[ArrayRef]) -> Option<NullBuffer> {
    if let [only] = batches {
        return logical_nulls(only).filter(|nulls| nulls.null_count() > 0);
    }
    let mut nulls = NullBufferBuilder::new(batches.iter().map(|batch| batch.len()).sum());
    for batch in batches {
        match logical_nulls(batch) {
            Some(some) => nulls.append_buffer(&some),
            None => nulls.append_n_non_nulls(batch.len()),
        }
    }
    nulls.finish().filter(|nulls| nulls.null_count() > 0)
}

pub(super) fn for_each_null(nulls: Option<&NullBuffer>, visit: impl FnMut(usize)) {
    if let Some(nulls) = nulls {
        (!nulls.inner()).set_indices().for_each(visit);
    }
}

fn append(stored: &ArrayRef, strings: &mut StringInterner, words: &mut Vec<i64>) {
    match stored.data_type() {
        DataType::Int32 => simd::extend_mapped(words, stored.as_primitive::<Int32Type>().values(), i64::from),
        DataType::Int64 => words.extend_from_slice(stored.as_primitive::<Int64Type>().values()),
        _ => strings.extend(stored.as_binary(), words),
    }
}
