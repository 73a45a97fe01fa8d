//! An answer's rows, from the program that makes them to the API that sends them.
//!
//! Invariant: the rows stay Arrow, with their types, on the coordinator, between nodes and in the shared store. Only
//! the API turns them into what a client asked for, and nothing in the engine reads that back.

pub mod json;
mod quoting;

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeListArray, Float64Array, RecordBatch, RecordBatchOptions,
    TimestampMicrosecondArray,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Date32Type, Field, Schema, SchemaRef, TimeUnit, TimestampMicrosecondType};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow::ipc::{CompressionType, MetadataVersion};
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::ipc::lengths_are_possible;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::runs;

/// The least that Arrow allows. Most answers are small, and the default of 64 would make them mostly padding.
const ALIGNMENT_BYTES: usize = 8;

const END_OF_STREAM: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

/// Rows with named columns, as an Arrow IPC stream of one batch. A clone shares the bytes.
///
/// The default has no rows and no columns. It stands in an answer whose rows are elsewhere.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrowRows(Bytes);

impl ArrowRows {
    /// Fails if a value could not be written for clients. So the job fails, and not each reply halfway through.
    pub fn encode(batch: &RecordBatch) -> Result<ArrowRows> {
        ArrowRows::encode_with(batch, None)
    }

    /// As [`ArrowRows::encode`], for the rows of a large answer, which are stored for as long as their job.
    pub fn compress(batch: &RecordBatch) -> Result<ArrowRows> {
        ArrowRows::encode_with(batch, Some(CompressionType::LZ4_FRAME))
    }

    fn encode_with(batch: &RecordBatch, compression: Option<CompressionType>) -> Result<ArrowRows> {
        json::check_rows(batch)?;
        let encode = || {
            let columns = Vec::from_iter(batch.columns().iter().map(within_the_calendar));
            columns.iter().try_for_each(json::check_writable)?;
            // A slice of views or of a dictionary would otherwise bring along all the values of its original.
            let columns = columns.iter().map(runs::copy).collect::<Result<_, _>>()?;
            let options = IpcWriteOptions::try_new(ALIGNMENT_BYTES, false, MetadataVersion::V5)?
                .try_with_compression(compression)?;
            let mut writer = StreamWriter::try_new_with_options(Vec::new(), batch.schema_ref(), options)?;
            writer.write(&batch_of(batch.schema(), columns, batch.num_rows())?)?;
            writer.into_inner()
        };
        let stream = encode().map_err(|error| Failure::Permanent(format!("could not write the answer: {error}")))?;
        // Arrow writes a schema of any depth, but reads one only to about sixty levels.
        if !lengths_are_possible(&stream) {
            return Err(Failure::Permanent("the answer's types are nested too deeply; select their parts".to_owned()));
        }
        Ok(ArrowRows(stream.into()))
    }

    /// The intervals of `count` rows, given each estimated column's name with its low and high ends. Each becomes a
    /// column of `[low, high]`, which is null where a cell has no interval.
    pub fn intervals(bounds: &[(&str, [&Float64Array; 2])], count: usize) -> Result<ArrowRows> {
        let end = Arc::new(Field::new_list_field(DataType::Float64, false));
        let (mut fields, mut columns) = (Vec::new(), Vec::<ArrayRef>::new());
        for (name, [low, high]) in bounds {
            let ends = Float64Array::from_iter_values((0..count).flat_map(|row| [low.value(row), high.value(row)]));
            let known = NullBuffer::union(low.nulls(), high.nulls());
            fields.push(Field::new(*name, DataType::FixedSizeList(end.clone(), 2), true));
            columns.push(Arc::new(FixedSizeListArray::new(end.clone(), 2, Arc::new(ends), known)));
        }
        ArrowRows::encode(&batch_of(Arc::new(Schema::new(fields)), columns, count).map_err(unreadable)?)
    }

    /// The batch that was encoded.
    pub fn decode(&self) -> Result<RecordBatch> {
        if self.0.is_empty() {
            return Ok(RecordBatch::new_empty(Arc::new(Schema::empty())));
        }
        if !lengths_are_possible(&self.0) {
            return Err(unreadable("they claim to be longer than they are"));
        }
        let batch = StreamReader::try_new(&self.0[..], None).map_err(unreadable)?.next();
        batch.ok_or_else(|| unreadable("their batch is missing"))?.map_err(unreadable)
    }

    /// The batch's own message, still compressed, if it can stand as it is in a stream of `schema`.
    pub fn message_for(&self, schema: &Schema) -> Option<Bytes> {
        let mut rest = lengths_are_possible(&self.0).then_some(&self.0[..])?;
        let own = StreamReader::try_new(&mut rest, None).ok()?.schema();
        // A dictionary would need messages of its own, which the stream's writer must know of.
        let is_plain = |it: &DataType| !it.is_nested() && !matches!(it, DataType::Dictionary(..));
        let types = own.fields().iter().map(|field| field.data_type());
        let fits = types.clone().all(is_plain) && types.eq(schema.fields().iter().map(|field| field.data_type()));
        Some(self.0.slice_ref(rest.strip_suffix(&END_OF_STREAM).filter(|_| fits)?))
    }

    /// The encoded rows.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

impl From<Bytes> for ArrowRows {
    /// The inverse of [`ArrowRows::bytes`].
    fn from(stream: Bytes) -> ArrowRows {
        ArrowRows(stream)
    }
}

/// `columns` under the names and types of `schema`. A value that its new type cannot hold is an error, never a null.
pub fn conform(columns: &[ArrayRef], schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let typed = columns.iter().zip(schema.fields());
    let typed = typed.map(|(column, field)| cast_with_options(column, field.data_type(), &strict));
    RecordBatch::try_new(schema.clone(), typed.collect::<Result<_, _>>()?)
}

/// The count is given because there may be no columns.
fn batch_of(schema: SchemaRef, columns: Vec<ArrayRef>, count: usize) -> Result<RecordBatch, ArrowError> {
    RecordBatch::try_new_with_options(schema, columns, &RecordBatchOptions::new().with_row_count(Some(count)))
}

fn unreadable(why: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("cannot read an answer's rows: {why}; check that all nodes run the same build"))
}

/// Replaces the numbers that DuckDB stores for infinite dates and timestamps by the ends of the years 1 to 9999, as
/// DuckDB's own Python client does. No client could be sent them as they are.
fn within_the_calendar(column: &ArrayRef) -> ArrayRef {
    const FIRST_DAY: i32 = -719_162;
    const LAST_DAY: i32 = 2_932_896;
    const DAY_MICROS: i64 = 86_400_000_000;
    match column.data_type() {
        DataType::Date32 => Arc::new(column.as_primitive::<Date32Type>().unary::<_, Date32Type>(|day| match day {
            i32::MAX => LAST_DAY,
            _ if day == -i32::MAX => FIRST_DAY,
            _ => day,
        })),
        DataType::Timestamp(TimeUnit::Microsecond, zone) => {
            let finite = column.as_primitive::<TimestampMicrosecondType>().unary(|micros| match micros {
                i64::MAX => i64::from(LAST_DAY + 1) * DAY_MICROS - 1,
                _ if micros == -i64::MAX => i64::from(FIRST_DAY) * DAY_MICROS,
                _ => micros,
            });
            Arc::new(TimestampMicrosecondArray::with_timezone_opt(finite, zone.clone()))
        }
        _ => column.clone(),
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{StringViewArray, TimestampSecondArray, new_null_array};

    use super::*;

    fn encode(column: ArrayRef) -> Result<ArrowRows> {
        ArrowRows::encode(&RecordBatch::try_from_iter([("x", column)]).unwrap())
    }

    #[test]
    fn a_slice_is_encoded_without_the_rest_of_its_original() {
        let texts = StringViewArray::from_iter_values((0..10_000).map(|row| format!("{row:020}")));
        let rows = encode(Arc::new(texts.slice(7, 1))).unwrap();
        assert!(rows.bytes().len() < 1_000);
        assert_eq!(json::rows(&rows).unwrap().get(), r#"[{"x":"00000000000000000007"}]"#);
    }

    #[test]
    fn a_time_that_no_client_could_be_sent_is_refused_at_once() {
        for extreme in [i64::MIN, i64::MAX] {
            assert!(encode(Arc::new(TimestampSecondArray::from(vec![Some(0), None, Some(extreme)]))).is_err());
        }
        assert!(encode(Arc::new(TimestampSecondArray::from(vec![None, None]))).is_ok());
    }

    #[test]
    fn a_type_that_could_not_be_read_back_is_refused_at_once() {
        let nested = |depth| (0..depth).fold(DataType::Int64, |item, _| DataType::new_list(item, true));
        assert!(encode(new_null_array(&nested(30), 1)).unwrap().decode().is_ok());
        assert!(encode(new_null_array(&nested(70), 1)).is_err());
    }

    #[test]
    fn a_cell_has_an_interval_only_if_it_has_both_ends() {
        let (low, high) = (Float64Array::from(vec![Some(1.0), None]), Float64Array::from(vec![2.5, 3.0]));
        let written = |bounds: &[_]| json::intervals(&ArrowRows::intervals(bounds, 2).unwrap()).unwrap().to_string();
        assert_eq!(written(&[("n", [&low, &high])]), r#"[{"n":[1.0,2.5]},{}]"#);
        assert_eq!(written(&[]), "[{},{}]");
    }
}
