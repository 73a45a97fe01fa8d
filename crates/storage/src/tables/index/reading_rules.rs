//! Tells which indexes an earlier release built under rules that could give wrong values.
//!
//! Invariant: such an index answers no new query, and its successor takes over none of its samples. A job that has pinned
//! an index of text goes on under that index's rules.

use arrow::datatypes::DataType;

use super::Index;
use crate::tables::Format;
use crate::tables::logged::LogFormat;

/// The edition of the rules that say which values a file has. Edition 1 finds Iceberg's partition values and columns by
/// id, lets no value of text overrule an option, and reads a mixture of local times and instants only in UTC.
pub const READING_RULES: u32 = 1;

impl Index {
    /// The edition that the index was built under, if the table is of a kind whose values depend on that.
    pub fn reading_rules(&self) -> Option<u32> {
        let (layout, definition) = (&self.layout, &self.layout.definition);
        let depends_on_them = match layout.format {
            Format::Csv | Format::JsonLines if definition.schema.is_some() => definition.text.date_format.is_some(),
            Format::Csv | Format::JsonLines => {
                let mut types = self.schema.flattened_fields().into_iter().map(|field| field.data_type());
                definition.text.date_format.is_some()
                    || definition.text.decimal_comma.is_some()
                    || types.any(|it| matches!(it, DataType::Timestamp(_, Some(_))))
            }
            _ => layout.folder.log_schema.as_ref().is_some_and(|log| log.format == LogFormat::Iceberg),
        };
        depends_on_them.then_some(layout.refresh_info.reading_rules)
    }
}
