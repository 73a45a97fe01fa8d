//! Published windows as Parquet. The rows are read from the very events that clients were given, so the two agree.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::json::ReaderBuilder;
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::api::{Column, Window};
use firstlight_storage::tables::parse_schema;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use serde_json::json;
use serde_json::value::RawValue;

use crate::Result;

/// What every row gets from its window, unless the job has a column of that name.
const ADDED: [(&str, &str); 3] = [("window_seq", "BIGINT"), ("window_start", "TIMESTAMP"), ("window_end", "TIMESTAMP")];

/// One file of a table of windows.
pub struct TableFile {
    schema: SchemaRef,
    writer: ArrowWriter<Vec<u8>>,
}

impl TableFile {
    /// For a job with these columns. One whose type no table can declare, such as a list, is kept as text.
    pub fn new(columns: &[Column]) -> Result<TableFile> {
        let is_free = |(name, _): &(&str, &str)| !columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
        let own = columns.iter().map(|column| (column.name.as_str(), column.sql_type.as_str()));
        let field = |(name, sql_type): (&str, &str)| {
            let declared = parse_schema(&format!("it {sql_type}")).map(|schema| schema.field(0).data_type().clone());
            Field::new(name, declared.unwrap_or(DataType::Utf8), true)
        };
        let schema = Arc::new(Schema::new(Vec::from_iter(ADDED.into_iter().filter(is_free).chain(own).map(field))));
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        Ok(TableFile {
            writer: ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties)).map_err(failure)?,
            schema,
        })
    }

    /// Adds the rows of a `window` event.
    pub fn add(&mut self, event: &[u8]) -> Result<()> {
        let window: Window<Vec<BTreeMap<String, &RawValue>>> = serde_json::from_slice(event).map_err(failure)?;
        let added = [json!(window.seq), json!(window.start), json!(window.end)].map(|value| value.to_string());
        let added: BTreeMap<&str, String> = ADDED.iter().map(|(name, _)| *name).zip(added).collect();
        let mut text = String::new();
        for row in &window.rows {
            let member = |field: &Arc<Field>| {
                let name = field.name().as_str();
                let value = row.get(name).map(|value| value.get()).or(added.get(name).map(String::as_str));
                match value.unwrap_or("null") {
                    nested if nested.starts_with(['[', '{']) => format!("{}:{}", json!(name), json!(nested)),
                    plain => format!("{}:{plain}", json!(name)),
                }
            };
            text += &format!("{{{}}}\n", Vec::from_iter(self.schema.fields().iter().map(member)).join(","));
        }
        let mut batches = ReaderBuilder::new(self.schema.clone()).build(text.as_bytes()).map_err(failure)?;
        batches.try_for_each(|batch| self.writer.write(&batch.map_err(failure)?).map_err(failure))
    }

    /// The file.
    pub fn finish(self) -> Result<Bytes> {
        self.writer.into_inner().map(Bytes::from).map_err(failure)
    }
}

fn failure(error: impl Display) -> Failure {
    Failure::Permanent(format!("cannot make a table of the job's windows: {error}; read them with `firstlight watch`"))
}
