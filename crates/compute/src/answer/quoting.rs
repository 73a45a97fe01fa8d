//! A map is sent as text. A string inside it is quoted where it could be taken for a NULL, or for the map's own syntax.

use std::fmt::Write;

use arrow::array::Array;
use arrow::datatypes::{DataType, Field};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, ArrayFormatterFactory, DisplayIndex, FormatOptions, FormatResult};

/// Formats the strings inside a nested value, so that different values are different text.
#[derive(Debug)]
pub(super) struct QuotedStrings;

impl ArrayFormatterFactory for QuotedStrings {
    fn create_array_formatter<'a>(
        &self,
        array: &'a dyn Array,
        options: &FormatOptions<'a>,
        _field: Option<&'a Field>,
    ) -> Result<Option<ArrayFormatter<'a>>, ArrowError> {
        if !matches!(array.data_type(), DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View) {
            return Ok(None);
        }
        let plain = ArrayFormatter::try_new(array, options)?;
        Ok(Some(ArrayFormatter::new(Box::new(Strings { array, plain }), options.safe())))
    }
}

struct Strings<'a> {
    array: &'a dyn Array,
    plain: ArrayFormatter<'a>,
}

impl DisplayIndex for Strings<'_> {
    fn write(&self, row: usize, out: &mut dyn Write) -> FormatResult {
        let text = self.plain.value(row).try_to_string()?;
        let is_ambiguous = matches!(&*text, "" | "NULL")
            || text.starts_with('\'')
            || text.contains(['{', '}', '[', ']'])
            || text.contains(", ")
            || text.contains(": ");
        if is_ambiguous && self.array.is_valid(row) {
            return Ok(write!(out, "'{}'", text.replace('\'', "''"))?);
        }
        Ok(out.write_str(&text)?)
    }
}
