//! Writes rows as one part file of a job's output, in Parquet, CSV or JSON lines.
//!
//! When a plan has an [`Output`], a program writes its exact answer there instead of sending it. At the last cut, each
//! call of `reduce` writes a part, and returns the [`Part`] that names it. `finish` then lists the parts, in order, in
//! [`ProgramAnswer::written`](crate::ProgramAnswer::written). The node does the rest: see
//! [`firstlight_storage::output`].

use std::error::Error;
use std::io;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::{csv, json};
use firstlight_model::{Failure, OutputFormat};
pub use firstlight_storage::output::{Output, Part, PartFile};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;

use crate::error::Result;

/// The rows in a Parquet row group, which becomes one block if the output is later read as a table.
const ROW_GROUP_ROWS: usize = 128 << 10;

/// Writes batches of one schema into one part. A part with no rows still records its columns, if the format can.
pub struct PartWriter {
    output: Output,
    encoder: Encoder,
}

enum Encoder {
    Parquet(Box<ArrowWriter<PartFile>>),
    Csv(Box<csv::Writer<PartFile>>),
    JsonLines(Box<json::LineDelimitedWriter<PartFile>>),
}

impl PartWriter {
    /// Starts a part.
    pub fn new(output: &Output, format: OutputFormat, schema: SchemaRef) -> Result<PartWriter> {
        let encoder = match format {
            OutputFormat::Parquet => {
                let properties = WriterProperties::builder()
                    .set_compression(Compression::SNAPPY)
                    .set_max_row_group_row_count(Some(ROW_GROUP_ROWS));
                let writer =
                    ArrowWriter::try_new(output.create_part(".parquet")?, schema.clone(), Some(properties.build()));
                Encoder::Parquet(Box::new(writer.map_err(|error| parquet_failure(output, error))?))
            }
            OutputFormat::Csv => Encoder::Csv(Box::new(csv::Writer::new(output.create_part(".csv")?))),
            OutputFormat::Jsonl => {
                let builder = json::WriterBuilder::new().with_explicit_nulls(true);
                Encoder::JsonLines(Box::new(builder.build(output.create_part(".jsonl")?)))
            }
        };
        let mut writer = PartWriter { output: output.clone(), encoder };
        // An empty batch makes the CSV writer emit its header.
        writer.write(&RecordBatch::new_empty(schema))?;
        Ok(writer)
    }

    /// Appends rows.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let output = &self.output;
        match &mut self.encoder {
            Encoder::Parquet(writer) => writer.write(batch).map_err(|error| parquet_failure(output, error)),
            Encoder::Csv(writer) => writer.write(batch).map_err(|error| arrow_failure(output, error)),
            Encoder::JsonLines(writer) => writer.write(batch).map_err(|error| arrow_failure(output, error)),
        }
    }

    /// Makes the part durable.
    pub fn finish(self) -> Result<Part> {
        match self.encoder {
            Encoder::Parquet(writer) => writer.into_inner().map_err(|error| parquet_failure(&self.output, error))?,
            Encoder::Csv(writer) => writer.into_inner(),
            Encoder::JsonLines(writer) => writer.into_inner(),
        }
        .finish()
    }
}

fn arrow_failure(output: &Output, error: ArrowError) -> Failure {
    match error {
        ArrowError::IoError(_, error) => output.failure(&error),
        other => unwritable(&other),
    }
}

fn parquet_failure(output: &Output, error: ParquetError) -> Failure {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
    cause.map_or_else(|| unwritable(&error), |cause| output.failure(cause))
}

fn unwritable(error: &dyn Error) -> Failure {
    Failure::Permanent(format!("cannot write the output: {error}; try another --output-format, or cast the column"))
}
