//! CSV and JSON lines. A block is a range of whole records of a plain file, or all of a compressed one.
//!
//! **Whether a record is bad depends on the table alone.** Every column is parsed, whichever ones a query reads, so all
//! queries see the same rows.
//!
//! Lines end in LF or CRLF, and a byte order mark is ignored. Blank lines are not records, except in CSV of one column,
//! where they are nulls. In CSV, an empty field is null, but `""` in a text column is the empty string. In JSON, a
//! missing key is null, and an object or an array can be read as `VARCHAR`. A key that is no column is ignored under a
//! declared schema, and otherwise makes its record bad, as does a value that its inferred type would alter.

mod column;
mod csv;
mod decode;
mod flat_json;
mod header;
mod header_agreement;
mod inference;
mod inspect;
mod json;
mod json_columns;
pub mod lines;
mod records;
mod split;
mod syntax;
mod time_forms;
mod unknown_members;

pub use self::column::parse_integer;
pub use self::decode::open;
pub use self::inference::InferredColumns;
pub use self::inspect::inspect;
pub use self::json_columns::JsonColumns;

/// The most columns that are inferred, which is as many as a spreadsheet has. It bounds the memory for indexing.
const COLUMNS_MAX: usize = 16_384;
