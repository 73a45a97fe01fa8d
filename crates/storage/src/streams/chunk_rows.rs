//! A chunk's rows in memory. A reader finds its columns by name, since it may have another revision of the stream.

use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use arrow::error::ArrowError;
use firstlight_model::Failure;
use firstlight_model::stream::UnknownKeys;

use super::{Stream, sparse};

/// The columns of `NAME_rejected`. `line` is the record's number in its batch.
pub(super) static REJECTED: LazyLock<SchemaRef> = LazyLock::new(|| {
    let columns = [
        ("arrived", DataType::Timestamp(TimeUnit::Microsecond, None)),
        ("log_offset", DataType::Int64),
        ("line", DataType::Int64),
        ("record", DataType::Utf8),
        ("why", DataType::Utf8),
    ];
    Arc::new(Schema::new(columns.map(|(name, data_type)| Field::new(name, data_type, true)).to_vec()))
});

/// The decoded contents of a chunk.
pub struct ChunkRows {
    /// The records, in the whole schema of their revision, with `_timing` dictionary-encoded. A batch may be [`sparse`].
    pub(super) batches: Vec<RecordBatch>,
    pub(super) rejected: RecordBatch,
    /// The memory that the rows take.
    pub bytes: usize,
    /// Whether the chunk reached its size limit, which is a sign of a backlog.
    pub is_full: bool,
    /// The records' keys that are no columns.
    pub unknown_keys: UnknownKeys,
    /// The ids that its Avro messages name, and that the schema registry does not know.
    pub unknown_schemas: Vec<u32>,
}

impl ChunkRows {
    /// The records, a batch at a time, with all the columns of `stream`.
    pub(super) fn batches(
        &self,
        stream: &Stream,
    ) -> Result<impl Iterator<Item = Result<RecordBatch, Failure>> + use<>, Failure> {
        self.select(stream.whole_schema().fields())
    }

    /// The records, with these columns of `stream`.
    pub(super) fn project(&self, stream: &Stream, columns: &[usize]) -> Result<Vec<RecordBatch>, Failure> {
        self.select(stream.whole_schema().project(columns).map_err(unreadable)?.fields())?.collect()
    }

    fn select(
        &self,
        fields: &[FieldRef],
    ) -> Result<impl Iterator<Item = Result<RecordBatch, Failure>> + use<>, Failure> {
        let selected: Result<Vec<_>, _> = self.batches.iter().map(|batch| sparse::select(batch, fields)).collect();
        Ok(selected.map_err(unreadable)?.into_iter().flat_map(sparse::expanded).map(|batch| batch.map_err(unreadable)))
    }
}

fn unreadable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot read a stream's chunk: {error}"))
}
