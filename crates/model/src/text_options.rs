//! How a table's text files are written, where their bytes cannot tell.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::stored;

/// How the values and lines of text files are written. What is left out is settled by the files, or else is asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TextOptions {
    /// The order of a date's fields, as `dmy`, `mdy` or `ymd`, or else a `strftime` pattern such as `%d/%m/%Y`.
    pub date_format: Option<String>,
    /// Values that are NULL in every column, even one of text.
    pub null_markers: Option<Vec<String>>,
    /// Whether CSV's `1,234` is a little over one, and its `1.234` over a thousand.
    pub decimal_comma: Option<bool>,
    /// A label of the WHATWG Encoding Standard, such as `windows-1252` or `utf-16`. The default is UTF-8.
    pub encoding: Option<String>,
    /// How many lines of each CSV file come before its header, or before its first record if it has no header.
    pub skip_lines: Option<u32>,
    /// Whether a line of CSV that has nothing but delimiters is a record of NULLs. By default it is, except at a file's end.
    pub keep_empty_rows: Option<bool>,
    /// Whether a CSV file's last line is a record if it is called a total, and has the sums of the others.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub keep_totals: Option<bool>,
}

impl TextOptions {
    /// These options, with `earlier` ones for those that are not given.
    pub fn or(self, earlier: TextOptions) -> TextOptions {
        TextOptions {
            date_format: self.date_format.or(earlier.date_format),
            null_markers: self.null_markers.or(earlier.null_markers),
            decimal_comma: self.decimal_comma.or(earlier.decimal_comma),
            encoding: self.encoding.or(earlier.encoding),
            skip_lines: self.skip_lines.or(earlier.skip_lines),
            keep_empty_rows: self.keep_empty_rows.or(earlier.keep_empty_rows),
            keep_totals: self.keep_totals.or(earlier.keep_totals),
        }
    }
}
