//! Finds a file that a refresh would split into other records or columns, although the file has not changed.

use std::collections::HashMap;

use crate::tables::Format;
use crate::tables::files::FileEntry;
use crate::tables::index::Index;

use super::header_agreement::letters;

/// A CSV file's header, delimiter and quoting are decided with the other files, so a new one can change them.
pub fn reread_file<'a>(previous: &Index, index: &'a Index) -> Option<&'a FileEntry> {
    let (earlier, layout) = (&previous.layout, &index.layout);
    if (earlier.format, layout.format) != (Format::Csv, Format::Csv) {
        return None;
    }
    let places: HashMap<_, u32> = earlier.files.iter().zip(0..).collect();
    layout.files.iter().zip(0..).find_map(|(entry, file)| {
        let (before, now) = (earlier.dialects.of(*places.get(entry)?), layout.dialects.of(file));
        let has_same_columns = before.columns.len() == now.columns.len()
            && before.columns.iter().zip(&now.columns).all(|(a, b)| a == b || letters(a) == letters(b));
        let is_same = has_same_columns && before.has_lines_of(now);
        (!is_same && !before.columns.is_empty()).then_some(entry)
    })
}
