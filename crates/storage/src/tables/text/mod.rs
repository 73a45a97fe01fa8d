//! CSV and JSON lines. A block is a range of whole records of a plain file, or all of a compressed one.
//!
//! **Whether a record is bad depends on the table alone.** Every column is parsed, whichever ones a query reads, so all
//! queries see the same rows.
//!
//! To follow how a table is inspected, start at `inspect.rs`, and for how a block is read, at `decode.rs`.
//!
//! Lines end in LF or CRLF, and a byte order mark is ignored. Blank lines are not records, except in CSV of one column,
//! where they are nulls. In CSV, an empty field is null, but `""` in a text column is the empty string. In JSON, a
//! missing key is null, and objects and arrays are structs and lists. A key that is no column is ignored under a
//! declared schema, and otherwise makes its record bad, as does a value that its inferred type would alter.

mod column;
mod csv;
mod declared_header;
mod decode;
mod earlier_notations;
mod evidence;
mod file_start;
mod first_line;
mod flat_json;
mod footer;
mod header;
mod header_agreement;
mod header_doubts;
mod inference;
mod inferred_columns;
mod inspect;
mod json;
mod json_columns;
pub mod lines;
mod lookalikes;
mod number_forms;
mod records;
mod rereading;
mod spelling;
mod split;
mod sql_forms;
mod start_digests;
mod survey;
mod syntax;
mod time_forms;
mod time_patterns;
mod unknown_members;
mod unordered;

pub use self::column::cells_of;
pub use self::decode::open;
pub use self::inferred_columns::InferredColumns;
pub use self::inspect::inspect;
pub use self::json_columns::JsonColumns;
pub use self::rereading::reread_file;
pub use self::sql_forms::parse_integer;
pub use self::start_digests::{StartDigests, needs_start_digests, start_digests};
pub use self::time_patterns::TimeReading;
pub use self::unordered::UnorderedText;

/// The most columns that are inferred, which is as many as a spreadsheet has. It bounds the memory for indexing.
const COLUMNS_MAX: usize = 16_384;

/// How much of a name or a value is quoted in saying why a record is bad.
const SHOWN_CHARACTERS: usize = 60;
