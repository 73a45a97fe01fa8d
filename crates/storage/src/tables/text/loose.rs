//! JSON records that come one by one, and not from a file. They are read just as a table's are.

use arrow::array::ArrayRef;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;

use super::column::Column;
use super::decode::push_json;

/// Gathers records into columns.
pub struct JsonColumns {
    names: Vec<String>,
    columns: Vec<Option<Column>>,
    /// The column that no record may leave null.
    required: usize,
    rows: usize,
}

impl JsonColumns {
    pub fn new(schema: &Schema, required: usize) -> JsonColumns {
        let names = schema.fields().iter().map(|field| field.name().clone()).collect();
        let columns = schema.fields().iter().map(|field| Some(Column::new(field.data_type()))).collect();
        JsonColumns { names, columns, required, rows: 0 }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Adds a row, or says why the record is bad.
    pub fn push(&mut self, record: &[u8]) -> Result<(), String> {
        let pushed = push_json(record, &self.names, &mut self.columns, self.rows).and_then(|()| {
            let is_given = self.columns[self.required].as_ref().is_some_and(|column| column.is_valid(self.rows));
            if is_given { Ok(()) } else { Err(format!("it has no {}", self.names[self.required])) }
        });
        self.rows += usize::from(pushed.is_ok());
        let rows = self.rows;
        self.columns.iter_mut().flatten().filter(|column| column.len() != rows).for_each(|column| column.resize(rows));
        pushed
    }

    /// Takes all the rows out.
    pub fn finish(&mut self) -> Result<Vec<ArrayRef>, ArrowError> {
        self.rows = 0;
        self.columns.iter_mut().flatten().map(Column::finish).collect()
    }
}
