//! `LIKE '%text%'`, as one search through all of a column's bytes. A row is too short for a search by vectors to get going.

use arrow::array::{Array, BooleanArray, StringArray};
use arrow::buffer::BooleanBuffer;
use memchr::memmem::Finder;

/// A match that runs over many short rows is found again from each of them.
const SOUGHT_BYTES_MAX: usize = 48;

/// The text that a `pattern` looks for anywhere, if that is all that it does.
pub(super) fn sought_by(pattern: &str) -> Option<&str> {
    pattern
        .strip_prefix('%')?
        .strip_suffix('%')
        .filter(|text| (1..=SOUGHT_BYTES_MAX).contains(&text.len()) && !text.contains(['%', '_', '\\']))
}

/// Whether each of `texts` has `sought` in it, or if `is_negated`, lacks it.
pub(super) fn contains(texts: &StringArray, sought: &str, is_negated: bool) -> BooleanArray {
    let (finder, offsets) = (Finder::new(sought), texts.value_offsets());
    let bytes = &texts.value_data()[..offsets[texts.len()] as usize];
    let (mut words, mut row) = (vec![0_u64; texts.len().div_ceil(64)], 0);
    while let Some(start) = finder.find(&bytes[offsets[row] as usize..]).map(|found| offsets[row] as usize + found) {
        while offsets[row + 1] as usize <= start {
            row += 1;
        }
        // If the first match in a row runs on into the next, so does any later one.
        words[row / 64] |= u64::from(start + sought.len() <= offsets[row + 1] as usize) << (row % 64);
        row += 1;
    }
    let found = BooleanBuffer::new(words.into(), 0, texts.len());
    BooleanArray::new(if is_negated { !&found } else { found }, texts.nulls().cloned())
}
