//! Writes one of a stream's files, in memory.

use std::fmt::Display;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::parts::FULL_BYTES;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;

use crate::tables::finish_sealed;

/// Each row group becomes one block of the table.
const ROW_GROUP_ROWS: usize = 128 << 10;

/// A column whose dictionary outgrows this is stored without one.
const DICTIONARY_BYTES: usize = 64 << 10;

/// A Parquet file that is being written, in memory.
pub(super) struct ParquetBuffer {
    pub(super) writer: ArrowWriter<Vec<u8>>,
    pub(super) rows: u64,
}

impl ParquetBuffer {
    pub(super) fn new(schema: &SchemaRef) -> Result<ParquetBuffer, Failure> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
            .set_dictionary_page_size_limit(DICTIONARY_BYTES)
            .set_statistics_enabled(EnabledStatistics::Chunk);
        // Times in a log are nearly sorted and seldom repeat, so delta encoding is smaller and faster than a
        // dictionary.
        for time in schema.fields().iter().filter(|field| matches!(field.data_type(), DataType::Timestamp(..))) {
            let column = ColumnPath::new(vec![time.name().clone()]);
            properties = properties
                .set_column_dictionary_enabled(column.clone(), false)
                .set_column_encoding(column, Encoding::DELTA_BINARY_PACKED);
        }
        let options = ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
        let writer = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options).map_err(unwritable)?;
        Ok(ParquetBuffer { writer, rows: 0 })
    }

    pub(super) fn write(&mut self, batch: &RecordBatch) -> Result<(), Failure> {
        self.rows += batch.num_rows() as u64;
        self.writer.write(batch).map_err(unwritable)?;
        // Long records would otherwise make a row group of any size.
        if self.writer.in_progress_size() as u64 >= FULL_BYTES / 2 { self.writer.flush() } else { Ok(()) }
            .map_err(unwritable)
    }

    pub(super) fn finish(self) -> Result<Bytes, Failure> {
        finish_sealed(self.writer).map_err(unwritable)
    }
}

fn unwritable(error: impl Display) -> Failure {
    Failure::Permanent(format!("cannot write a stream's records as Parquet: {error}"))
}
