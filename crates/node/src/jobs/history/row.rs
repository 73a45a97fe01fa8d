//! The columns of `system.jobs`, and its files. `docs/profiles.md` describes them.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Float64Array, Int64Array, ListBuilder, RecordBatch, StringArray, StringBuilder,
    TimestampMicrosecondArray,
};
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_storage::tables::{TIMESTAMP, finish_sealed};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Compression;
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;

use crate::cluster::records::{EndedJob, JobCosts};

const USER: &str = "user_name";

/// A row for each of `jobs` that has its costs.
pub(super) fn batch_of(jobs: &[&EndedJob]) -> RecordBatch {
    let rows = Vec::from_iter(jobs.iter().filter_map(|&job| Some((job, job.costs.as_ref()?))));
    let text = |of: for<'a> fn(&'a EndedJob, &'a JobCosts) -> Option<&'a String>| -> ArrayRef {
        Arc::new(StringArray::from_iter(rows.iter().map(|(job, costs)| of(job, costs))))
    };
    let time = |of: fn(&EndedJob) -> DateTime<Utc>| -> ArrayRef {
        let micros = rows.iter().map(|(job, _)| of(job).timestamp_micros());
        Arc::new(TimestampMicrosecondArray::from_iter_values(micros).with_data_type(TIMESTAMP))
    };
    let millis = |of: fn(&JobCosts) -> Option<u64>| -> ArrayRef {
        Arc::new(Float64Array::from_iter(rows.iter().map(|(_, costs)| of(costs).map(|micros| micros as f64 / 1e3))))
    };
    let count = |of: fn(&JobCosts) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(rows.iter().map(|(_, costs)| of(costs) as i64)))
    };
    let mut tables = ListBuilder::new(StringBuilder::new());
    rows.iter().for_each(|(_, costs)| tables.append_value(costs.tables.iter().map(Some)));
    let columns = [
        ("job", text(|job, _| Some(&job.summary.job))),
        (USER, text(|job, _| Some(&job.summary.user))),
        ("submitted", time(|job| job.summary.submitted)),
        ("ended", time(|job| job.at)),
        ("state", text(|job, _| Some(&job.summary.state))),
        ("error", text(|_, costs| costs.error.as_ref())),
        ("sql", text(|job, _| Some(&job.summary.sql))),
        ("tables", Arc::new(tables.finish())),
        ("private", Arc::new(BooleanArray::from_iter(rows.iter().map(|(job, _)| Some(job.summary.private))))),
        ("coverage", Arc::new(Float64Array::from_iter_values(rows.iter().map(|(job, _)| job.summary.coverage)))),
        ("elapsed_ms", millis(|it| Some(it.elapsed_us))),
        ("first_estimate_ms", millis(|it| it.first_estimate_us)),
        ("usable_ms", millis(|it| it.usable_us)),
        ("cpu_ms", millis(|it| Some(it.total.cpu_us.total()))),
        ("thread_wait_ms", millis(|it| Some(it.total.wait_us.thread))),
        ("turn_wait_ms", millis(|it| Some(it.total.wait_us.turn))),
        ("reducer_wait_ms", millis(|it| Some(it.total.wait_us.reducer))),
        ("object_store_wait_ms", millis(|it| Some(it.total.wait_us.object_store))),
        ("metadata_store_wait_ms", millis(|it| Some(it.total.wait_us.metadata_store))),
        ("nodes", count(|it| it.node_count.into())),
        ("rows_read", count(|it| it.total.rows)),
        ("memory_bytes", count(|it| it.total.memory_bytes)),
        ("disk_bytes", count(|it| it.total.disk_bytes)),
        ("store_bytes", count(|it| it.total.store_bytes)),
        ("sent_bytes", count(|it| it.total.sent_bytes)),
        ("spilled_bytes", count(|it| it.total.spilled_bytes)),
        ("peak_memory_bytes", count(|it| it.peak_memory_bytes)),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))
        .expect("each column has a value for each job")
}

/// The rows of one user's jobs.
pub(super) fn only_of(user: &str, batch: &RecordBatch) -> RecordBatch {
    let is_theirs = BooleanArray::from_unary(batch[USER].as_string::<i32>(), |owner| owner == user);
    filter_record_batch(batch, &is_theirs).expect("the mask has a value for each row")
}

pub(super) fn encode(batches: &[RecordBatch]) -> Result<Bytes> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch_of(&[]).schema(), Some(properties))?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    finish_sealed(writer)
}

pub(super) fn decode(file: Bytes) -> Result<Vec<RecordBatch>> {
    Ok(ParquetRecordBatchReaderBuilder::try_new(file)?.build()?.collect::<Result<_, _>>()?)
}
