//! The dialects of a table's text files, as its index stores them. `text/syntax.rs` and `text/header.rs` detect them.

use std::collections::HashMap;

use firstlight_model::api::CsvQuoting;
use serde::{Deserialize, Serialize};

/// How one file's records are split into columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dialect {
    /// `None` for JSON.
    pub csv: Option<CsvSyntax>,
    /// The length of the header, in decompressed bytes. Zero if there is none.
    pub header_bytes: u64,
    /// For CSV, the column of each field. For JSON, the columns that keys may set.
    pub columns: Vec<String>,
}

/// How CSV is split into records and fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CsvSyntax {
    pub delimiter: u8,
    pub quoting: CsvQuoting,
}

/// The dialect of each of a table's files, deduplicated because most files share one.
#[derive(Default, Serialize, Deserialize)]
pub struct Dialects {
    distinct: Vec<Dialect>,
    by_file: Vec<u32>,
}

impl Dialects {
    pub fn has_quoting(&self, quoting: CsvQuoting) -> bool {
        self.distinct.iter().any(|dialect| dialect.csv.is_some_and(|csv| csv.quoting == quoting))
    }

    pub fn of(&self, file: u32) -> &Dialect {
        &self.distinct[self.by_file[file as usize] as usize]
    }
}

impl FromIterator<Dialect> for Dialects {
    fn from_iter<Files: IntoIterator<Item = Dialect>>(files: Files) -> Dialects {
        let (mut dialects, mut positions) = (Dialects::default(), HashMap::new());
        for dialect in files {
            let position = *positions.entry(dialect).or_insert_with_key(|dialect| {
                dialects.distinct.push(dialect.clone());
                dialects.distinct.len() as u32 - 1
            });
            dialects.by_file.push(position);
        }
        dialects
    }
}
