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

pub use self::decode::open;
pub use self::inference::InferredColumns;
pub use self::inspect::inspect;
pub use self::json_columns::JsonColumns;
