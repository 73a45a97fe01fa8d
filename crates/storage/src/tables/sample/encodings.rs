//! Chooses how a sample's file encodes each column, from the first rows that go into it.
//!
//! Sampled rows lie far apart, so values that repeat in the table's blocks may hardly repeat in the sample's. A
//! dictionary of distinct values is the slowest encoding to write, and among the largest.

use std::collections::HashSet;

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::DataType;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};

/// How many rows are examined. A writer's first batch should have as many.
pub const EXAMINED_ROWS: usize = 2048;
/// Integers and times are stored as deltas if more than this share of them are distinct.
const DISTINCT_FOR_DELTAS: f64 = 0.625;
/// Other numbers have no compact encoding but a dictionary, so they keep it unless nearly all are distinct.
const DISTINCT_FOR_PLAIN: f64 = 0.95;
/// The encoders pause to check their limits after this many rows.
const WRITE_BATCH_ROWS: usize = 8 << 10;

/// The properties of a file that starts with `rows`.
pub(super) fn properties_for(rows: &RecordBatch) -> WriterProperties {
    // A row group is always read whole, so it needs neither small pages nor their statistics.
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(None)
        .set_data_page_row_count_limit(usize::MAX)
        .set_write_batch_size(WRITE_BATCH_ROWS)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    for (field, values) in rows.schema().fields().iter().zip(rows.columns()) {
        let (name, distinct) = (field.name().as_str(), distinct_share(values).unwrap_or(0.0));
        let has_deltas = field.data_type().is_integer() || matches!(field.data_type(), DataType::Timestamp(..));
        if distinct > if has_deltas { DISTINCT_FOR_DELTAS } else { DISTINCT_FOR_PLAIN } {
            let encoding = if has_deltas { Encoding::DELTA_BINARY_PACKED } else { Encoding::PLAIN };
            properties =
                properties.set_column_dictionary_enabled(name.into(), false).set_column_encoding(name.into(), encoding);
        }
    }
    properties.build()
}

/// The share of the first rows that have distinct values, if the values have a fixed width.
fn distinct_share(values: &dyn Array) -> Option<f64> {
    let (width, rows) = (values.data_type().primitive_width()?, values.len().min(EXAMINED_ROWS));
    let data = values.to_data();
    let values = data.buffers().first()?.chunks_exact(width).skip(data.offset()).take(rows);
    Some(values.collect::<HashSet<_>>().len() as f64 / rows as f64)
}
