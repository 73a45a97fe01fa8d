//! The options that say how text files are written, which `table add` and `sql --table` share.

use firstlight_model::api::{CsvHeader, CsvOptions, CsvQuoting, TextOptions};

/// How text files are written, for when that cannot be detected.
#[derive(Clone, Default, clap::Args)]
pub struct TextFlags {
    /// Which CSV files start with a header [default: detected]
    #[arg(long, value_name = "all|first|none", value_parser = parse_word::<CsvHeader>)]
    header: Option<CsvHeader>,
    /// The character between CSV fields, or \t for a tab [default: detected]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<char>,
    /// Whether CSV has "" or \" for a quote inside quotes, or quotes no field [default: detected]
    #[arg(long, value_name = "doubled|backslash|none", value_parser = parse_word::<CsvQuoting>)]
    quoting: Option<CsvQuoting>,
    /// The order of a date's fields, or a pattern such as %d/%m/%Y [default: what each column shows]
    #[arg(long, value_name = "dmy|mdy|ymd|PATTERN")]
    date_format: Option<String>,
    /// A value that is NULL in every column. May be repeated [default: NA, NULL, \N and the like, except in text]
    #[arg(long = "null", value_name = "TEXT", allow_hyphen_values = true)]
    null_markers: Option<Vec<String>>,
    /// Whether CSV's numbers are like 1.234,5 and not 1,234.5 [default: what each column shows]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    decimal_comma: Option<bool>,
    /// The encoding of text files, such as windows-1252 or utf-16 [default: utf-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    /// How many lines to leave out at the top of each CSV file [default: the titles and comments above a header]
    #[arg(long, value_name = "N")]
    skip_lines: Option<u32>,
    /// Count a line of CSV that has only delimiters as a record of NULLs [default: except at a file's end]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    keep_empty_rows: Option<bool>,
    /// Whether a CSV file's last line is a record if it is called a total, and has the sums [default: refused]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    keep_totals: Option<bool>,
}

impl TextFlags {
    /// The ids of these arguments.
    pub const IDS: [&str; 10] = [
        "header",
        "delimiter",
        "quoting",
        "date_format",
        "null_markers",
        "decimal_comma",
        "encoding",
        "skip_lines",
        "keep_empty_rows",
        "keep_totals",
    ];

    pub fn into_options(self) -> (CsvOptions, TextOptions) {
        let TextFlags {
            date_format,
            null_markers,
            decimal_comma,
            encoding,
            skip_lines,
            keep_empty_rows,
            keep_totals,
            ..
        } = self;
        let csv = CsvOptions { header: self.header, delimiter: self.delimiter, quoting: self.quoting };
        (
            csv,
            TextOptions {
                date_format,
                null_markers,
                decimal_comma,
                encoding,
                skip_lines,
                keep_empty_rows,
                keep_totals,
            },
        )
    }
}

pub fn parse_word<Word: serde::de::DeserializeOwned>(text: &str) -> Result<Word, serde_json::Error> {
    serde_json::from_value(text.into())
}

fn parse_delimiter(text: &str) -> Result<char, std::char::ParseCharError> {
    if text == "\\t" { Ok('\t') } else { text.parse() }
}
