//! CSV and JSON lines. A block is a range of whole records of a plain file, or all of a compressed one.
//!
//! **Whether a record is bad depends on the table alone.** Every column is parsed, whichever ones a query reads, so all
//! queries see the same rows.
//!
//! Lines end in LF or CRLF, and a byte order mark is ignored. Blank lines are not records, except in CSV of one column,
//! where they are nulls. In CSV, an empty field is null. In JSON, so is a missing key; a key that is no column is
//! ignored; and an object or an array can be read as `VARCHAR`.

mod column;
mod csv;
mod decode;
mod flat_json;
mod header;
mod inference;
mod inspect;
mod json;
mod json_columns;
pub mod lines;
mod records;
mod split;

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

pub use self::decode::open;
pub use self::inference::InferredColumns;
pub use self::inspect::inspect;
pub use self::json_columns::JsonColumns;

/// How one file's records are split into columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dialect {
    /// The CSV delimiter, or `None` for JSON.
    delimiter: Option<u8>,
    /// The length of the header, in decompressed bytes. Zero if there is none.
    header_bytes: u64,
    /// For CSV, the column of each field. For JSON, the columns that keys may set.
    columns: Vec<String>,
}

/// The dialect of each of a table's files, deduplicated because most files share one.
#[derive(Default, Serialize, Deserialize)]
pub struct Dialects {
    distinct: Vec<Dialect>,
    by_file: Vec<u32>,
}

impl Dialects {
    fn of(&self, file: u32) -> &Dialect {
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
