//! Writes rows as one part file of a job's output, in Parquet, CSV or JSON lines.
//!
//! When a plan has an [`Output`], a program writes its exact answer there instead of sending it. At the last cut, each
//! call of `reduce` writes a part, and returns the [`Part`] that names it. `finish` then lists the parts, in order, in
//! [`ProgramAnswer::written`](crate::ProgramAnswer::written). The node does the rest: see
//! [`firstlight_storage::output`].

use std::error::Error;
use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::buffer::ScalarBuffer;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    ArrowNativeType, DataType, FieldRef, Float16Type, Float32Type, Float64Type, Schema, SchemaRef, TimeUnit,
};
use arrow::error::ArrowError;
use arrow::json;
use arrow::json::writer::{EncoderFactory, EncoderOptions, NullableEncoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use firstlight_model::{Failure, OutputFormat};
pub use firstlight_storage::output::{Output, Part, PartFile};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use serde::Serialize;

use crate::answer::json::{check_writable, float_value};
use crate::error::Result;

/// The rows in a Parquet row group, which becomes one block if the output is later read as a table.
const ROW_GROUP_ROWS: usize = 128 << 10;

/// Writes batches of one schema into one part. A part with no rows still records its columns, if the format can.
pub struct PartWriter {
    output: Output,
    encoder: Encoder,
}

enum Encoder {
    /// With the schema that is written.
    Parquet(Box<ArrowWriter<PartFile>>, SchemaRef),
    Csv(PartFile),
    JsonLines(Box<json::LineDelimitedWriter<PartFile>>),
}

impl PartWriter {
    /// Starts a part.
    pub fn new(output: &Output, format: OutputFormat, schema: SchemaRef) -> Result<PartWriter> {
        let encoder = match format {
            OutputFormat::Parquet => {
                if !output.is_saved_table() {
                    refuse_durations(&schema)?;
                }
                let properties = WriterProperties::builder()
                    .set_compression(Compression::SNAPPY)
                    .set_max_row_group_row_count(Some(ROW_GROUP_ROWS));
                let fields = Vec::from_iter(schema.fields().iter().map(in_parquet_units));
                let stored = Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()));
                let writer =
                    ArrowWriter::try_new(output.create_part(".parquet")?, stored.clone(), Some(properties.build()));
                Encoder::Parquet(Box::new(writer.map_err(|error| parquet_failure(output, error))?), stored)
            }
            OutputFormat::Csv => {
                let (mut file, mut header) = (output.create_part(".csv")?, Vec::new());
                for (position, field) in schema.fields().iter().enumerate() {
                    push_csv_field(&mut header, position, Some(field.name()));
                }
                header.push(b'\n');
                file.write_all(&header).map_err(|error| output.failure(&error))?;
                Encoder::Csv(file)
            }
            OutputFormat::Jsonl => Encoder::JsonLines(Box::new(json_lines(output.create_part(".jsonl")?))),
        };
        let mut writer = PartWriter { output: output.clone(), encoder };
        // An empty batch finds out whether the format can hold the columns.
        writer.write(&RecordBatch::new_empty(schema))?;
        Ok(writer)
    }

    /// Appends rows.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let output = &self.output;
        match &mut self.encoder {
            Encoder::Parquet(writer, stored) => {
                let batch = in_stored_types(batch, stored).map_err(|error| arrow_failure(output, error))?;
                writer.write(&batch).map_err(|error| parquet_failure(output, error))
            }
            Encoder::Csv(file) => write_csv(file, batch).map_err(|error| arrow_failure(output, error)),
            // Arrow would write its error message in place of a date that is beyond the calendar.
            Encoder::JsonLines(writer) => batch
                .columns()
                .iter()
                .try_for_each(check_writable)
                .and_then(|()| writer.write(batch))
                .map_err(|error| arrow_failure(output, error)),
        }
    }

    /// Makes the part durable.
    pub fn finish(self) -> Result<Part> {
        match self.encoder {
            Encoder::Parquet(writer, _) => writer.into_inner().map_err(|error| parquet_failure(&self.output, error))?,
            Encoder::Csv(file) => file,
            Encoder::JsonLines(writer) => writer.into_inner(),
        }
        .finish()
    }
}

/// Parquet has no type for a duration, so any reader that is not built on Arrow would take it for an integer.
fn refuse_durations(schema: &Schema) -> Result<()> {
    let has_duration = |field: &&FieldRef| {
        let alone = Schema::new([(*field).clone()]);
        alone.flattened_fields().iter().any(|it| matches!(it.data_type(), DataType::Duration(_)))
    };
    schema.fields().iter().find(has_duration).map_or(Ok(()), |field| {
        Err(Failure::Permanent(format!(
            "cannot write the output: the column {} has a length of time, which other readers of Parquet would take for an \
             integer. Write its seconds with epoch(), or try another --output-format",
            field.name()
        )))
    })
}

/// Parquet has no times in seconds and no dates in milliseconds, so every reader would take those for integers.
fn in_parquet_units(field: &FieldRef) -> FieldRef {
    use DataType::*;
    let data_type = match field.data_type() {
        Timestamp(TimeUnit::Second, zone) => Timestamp(TimeUnit::Millisecond, zone.clone()),
        Time32(TimeUnit::Second) => Time32(TimeUnit::Millisecond),
        Date64 => Date32,
        Dictionary(_, values) if values.is_temporal() => {
            return in_parquet_units(&field.as_ref().clone().with_data_type((**values).clone()).into());
        }
        List(item) => List(in_parquet_units(item)),
        LargeList(item) => LargeList(in_parquet_units(item)),
        FixedSizeList(item, length) => FixedSizeList(in_parquet_units(item), *length),
        Map(entries, is_sorted) => Map(in_parquet_units(entries), *is_sorted),
        Struct(members) => Struct(members.iter().map(in_parquet_units).collect()),
        _ => return field.clone(),
    };
    field.as_ref().clone().with_data_type(data_type).into()
}

/// Casts just the columns that [`in_parquet_units`] changes.
fn in_stored_types(batch: &RecordBatch, stored: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    if batch.schema_ref().fields().iter().all(|field| &in_parquet_units(field) == field) {
        return Ok(batch.clone());
    }
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let columns = batch.columns().iter().zip(stored.fields());
    let columns = columns.map(|(column, field)| cast_with_options(column, field.data_type(), &strictly));
    RecordBatch::try_new(stored.clone(), columns.collect::<Result<_, _>>()?)
}

/// A writer of JSON lines that leaves out no NULL, and turns no other value into one.
pub fn json_lines<Sink: Write>(sink: Sink) -> json::LineDelimitedWriter<Sink> {
    json::WriterBuilder::new().with_explicit_nulls(true).with_encoder_factory(Arc::new(Floats)).build(sink)
}

/// Writes RFC 4180. Unlike Arrow's writer, this tells NULL, an empty field, from the empty string, `""`.
fn write_csv(file: &mut PartFile, batch: &RecordBatch) -> Result<(), ArrowError> {
    if let Some(field) = batch.schema_ref().fields().iter().find(|field| field.data_type().is_nested()) {
        return Err(ArrowError::CsvError(format!("CSV cannot hold the nested column {}", field.name())));
    }
    let options = FormatOptions::new();
    let columns = batch.columns().iter().map(|it| Ok((ArrayFormatter::try_new(it, &options)?, it.logical_nulls())));
    let columns = columns.collect::<Result<Vec<_>, ArrowError>>()?;
    let (mut record, mut text) = (Vec::new(), String::new());
    for row in 0..batch.num_rows() {
        record.clear();
        for (position, (formatter, nulls)) in columns.iter().enumerate() {
            text.clear();
            formatter.value(row).write(&mut text)?;
            push_csv_field(&mut record, position, nulls.as_ref().is_none_or(|it| it.is_valid(row)).then_some(&text));
        }
        record.push(b'\n');
        file.write_all(&record)?;
    }
    Ok(())
}

fn push_csv_field(record: &mut Vec<u8>, position: usize, text: Option<&str>) {
    if position > 0 {
        record.push(b',');
    }
    match text {
        Some(text) if text.is_empty() || text.starts_with(' ') || text.contains(['"', ',', '\n', '\r']) => {
            record.extend(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
        }
        text => record.extend(text.unwrap_or_default().as_bytes()),
    }
}

/// Writes the floats that JSON has no number for as an answer does, as strings. Arrow would write null.
#[derive(Debug)]
struct Floats;

impl EncoderFactory for Floats {
    fn make_default_encoder<'a>(
        &self,
        _field: &'a FieldRef,
        array: &'a dyn Array,
        _options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn json::Encoder> = match array.data_type() {
            DataType::Float16 => {
                let floats = array.as_primitive::<Float16Type>().values();
                Box::new(FloatEncoder(floats.iter().map(|value| value.to_f32()).collect::<Vec<_>>().into()))
            }
            DataType::Float32 => Box::new(FloatEncoder(array.as_primitive::<Float32Type>().values().clone())),
            DataType::Float64 => Box::new(FloatEncoder(array.as_primitive::<Float64Type>().values().clone())),
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

struct FloatEncoder<Float: ArrowNativeType>(ScalarBuffer<Float>);

impl<Float: ArrowNativeType + Into<f64> + Serialize> json::Encoder for FloatEncoder<Float> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let (value, wide) = (self.0[row], self.0[row].into());
        let written = match wide.is_finite() {
            true => serde_json::to_writer(out, &value),
            false => serde_json::to_writer(out, &float_value(wide)),
        };
        written.expect("a number can be written to memory");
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
