//! Parses JSON records that arrive one at a time, as a stream's do, by the same rules as a table's files.

use arrow::array::ArrayRef;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;

use super::SHOWN_CHARACTERS;
use super::column::ColumnBuilder;
use super::decode::{OtherKeys, push_json};

/// Accumulates JSON records into columns.
pub struct JsonColumns {
    names: Vec<String>,
    columns: Vec<Option<ColumnBuilder>>,
    /// The column that no record may leave null.
    required: usize,
    rows: usize,
}

impl JsonColumns {
    pub fn new(schema: &Schema, required: usize) -> JsonColumns {
        let names = schema.fields().iter().map(|field| field.name().clone()).collect();
        let columns = schema.fields().iter().map(|field| Some(ColumnBuilder::new(field.data_type()))).collect();
        JsonColumns { names, columns, required, rows: 0 }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Adds a row, or says why the record is bad.
    pub fn push(&mut self, record: &[u8]) -> Result<(), String> {
        let pushed = push_json(record, &self.names, &mut self.columns, self.rows, OtherKeys::Ignored).and_then(|()| {
            let is_given = self.columns[self.required].as_ref().is_some_and(|column| column.is_valid(self.rows));
            if is_given { Ok(()) } else { Err(format!("it has no {:.SHOWN_CHARACTERS$}", self.names[self.required])) }
        });
        self.rows += usize::from(pushed.is_ok());
        // Roll back a bad record's values, and fill a good one's missing keys with nulls.
        let rows = self.rows;
        self.columns.iter_mut().flatten().filter(|column| column.len() != rows).for_each(|column| column.resize(rows));
        pushed
    }

    /// Returns the columns, and leaves the builder empty.
    pub fn finish(&mut self) -> Result<Vec<ArrayRef>, ArrowError> {
        self.rows = 0;
        self.columns.iter_mut().flatten().map(ColumnBuilder::finish).collect()
    }
}
