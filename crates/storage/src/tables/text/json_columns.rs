//! Parses JSON records that arrive one at a time, as a stream's do, by the same rules as a table's files.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringBuilder};
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use firstlight_model::stream::{EpochUnit, UnknownKeys};

use super::SHOWN_CHARACTERS;
use super::column::ColumnBuilder;
use super::decode::{JsonKeys, OtherKeys, push_json};
use super::unknown_members::unknown_members;

/// Accumulates JSON records into columns. One more column, the last, keeps the members that the others do not take.
pub struct JsonColumns {
    keys: JsonKeys,
    columns: Vec<Option<ColumnBuilder>>,
    /// The positions of the lists and structs.
    nested: Vec<usize>,
    /// The column that no record may leave null.
    required: usize,
    rows: usize,
    unknown_members: StringBuilder,
    unknown_keys: UnknownKeys,
}

impl JsonColumns {
    pub fn new(schema: &Schema, required: usize, epoch: Option<EpochUnit>) -> JsonColumns {
        let names = schema.fields().iter().map(|field| field.name().clone()).collect();
        let columns =
            schema.fields().iter().map(|field| Some(ColumnBuilder::of_stream(field.data_type(), epoch))).collect();
        let nested = (0..schema.fields().len()).filter(|&at| schema.field(at).data_type().is_nested()).collect();
        JsonColumns {
            keys: JsonKeys::new(names),
            columns,
            nested,
            required,
            rows: 0,
            unknown_members: StringBuilder::new(),
            unknown_keys: UnknownKeys::default(),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// About how much memory the lists and structs take, apart from their text. A missing member takes its full width.
    pub fn nested_bytes(&mut self) -> usize {
        let cells = self.nested.iter().filter_map(|&at| self.columns[at].as_mut().map(ColumnBuilder::cells));
        cells.sum::<usize>() * size_of::<i64>()
    }

    /// Whether a number has been read as a time.
    pub fn has_used_epoch(&mut self) -> bool {
        self.columns.iter_mut().flatten().any(ColumnBuilder::has_used_epoch)
    }

    /// The keys of all the members that have gone into the last column.
    pub fn unknown_keys(&self) -> &UnknownKeys {
        &self.unknown_keys
    }

    /// Adds a row, or says why the record is bad.
    pub fn push(&mut self, record: &[u8]) -> Result<(), String> {
        let pushed =
            push_json(record, &self.keys, &mut self.columns, self.rows, OtherKeys::Ignored).and_then(|has_left_out| {
                let is_given = self.columns[self.required].as_ref().is_some_and(|column| column.is_valid(self.rows));
                if is_given {
                    Ok(has_left_out)
                } else {
                    Err(format!("it has no {:.SHOWN_CHARACTERS$}", self.keys.names[self.required]))
                }
            });
        self.rows += usize::from(pushed.is_ok());
        // Roll back a bad record's values, and fill a good one's missing keys with nulls.
        let rows = self.rows;
        self.columns.iter_mut().flatten().filter(|column| column.len() != rows).for_each(|column| column.resize(rows));
        let mut incomplete = Vec::new();
        for &at in &self.nested {
            let left_out = self.columns[at].as_mut().and_then(ColumnBuilder::take_left_out);
            if let Some(path) = left_out.filter(|_| pushed.is_ok()) {
                self.unknown_keys.note(&format!("{}{path}", self.keys.names[at]));
                incomplete.push(at);
            }
        }
        let has_unknown = pushed? || !incomplete.is_empty();
        let unknown =
            has_unknown.then(|| unknown_members(record, &self.keys.names, &incomplete, &mut self.unknown_keys));
        // The record has been parsed once, so this cannot fail. If it did, keeping all of the record would lose nothing.
        let whole = |_| Some(String::from_utf8_lossy(record).into_owned());
        self.unknown_members.append_option(unknown.and_then(|members| members.unwrap_or_else(whole)));
        Ok(())
    }

    /// Returns the columns, and leaves the builder empty.
    pub fn finish(&mut self) -> Result<Vec<ArrayRef>, ArrowError> {
        self.rows = 0;
        let unknown_members: ArrayRef = Arc::new(self.unknown_members.finish());
        self.columns.iter_mut().flatten().map(ColumnBuilder::finish).chain([Ok(unknown_members)]).collect()
    }
}
