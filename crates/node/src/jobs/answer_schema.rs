//! The columns of a job's answer, which are stored with its plan.
//!
//! Invariant: what a job has published can be served whatever has become of its tables, their samples and its stream.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::ArrowRows;
use firstlight_model::api::Event;
use firstlight_model::{Failure, Plan, Work};

use super::job::Job;
use super::loader::ProgramLoader;
use super::{result, sample_build};

/// A larger schema would crowd the metadata store. A batch job's stored rows have its columns too.
const BATCH_BYTES_MAX: usize = 8 << 10;
const CONTINUOUS_BYTES_MAX: usize = 256 << 10;

/// What to store with `plan`. It is empty if the schema is not known, or cannot be stored.
pub(crate) fn encode(plan: &Plan, schema: Option<&SchemaRef>) -> Bytes {
    let bytes_max = if plan.continuous.is_some() { CONTINUOUS_BYTES_MAX } else { BATCH_BYTES_MAX };
    let no_rows = schema.and_then(|schema| ArrowRows::encode(&RecordBatch::new_empty(schema.clone())).ok());
    no_rows.map(|rows| rows.bytes().clone()).filter(|bytes| bytes.len() <= bytes_max).unwrap_or_default()
}

pub(crate) fn decode(encoded: Bytes) -> Result<SchemaRef, Failure> {
    Ok(ArrowRows::from(encoded).decode()?.schema())
}

impl ProgramLoader {
    /// The columns of the job's answer. The job's inputs are opened only if nothing that is stored has them.
    pub(crate) async fn schema(&self, job: &Job) -> Result<SchemaRef, Failure> {
        let find = async || {
            if let Work::Sample { .. } = job.plan.work {
                return Ok(sample_build::answer_schema());
            }
            // A query's program does not mark its key columns, and every node must name the same ones.
            if let Some(program) = job.loaded().program().filter(|_| !matches!(job.plan.work, Work::Sql(_))) {
                return Ok(program.schema());
            }
            if let Some(stored) = self.records.answer_schema(job.id).await? {
                return decode(stored);
            }
            match self.derive_schema(job).await {
                Err(failure) => self.schema_of_result(job).await.ok_or(failure),
                derived => derived,
            }
        };
        job.answer_schema.get_or_try_init(find).await.cloned()
    }

    /// The columns of the job's stored result, if it has one with any.
    async fn schema_of_result(&self, job: &Job) -> Option<SchemaRef> {
        let job_state = self.records.job_state(job.id).await.ok()??.value;
        let result = result::load(&self.records, job, job_state.ending.map(|_| job_state.epoch)?).await.ok()?;
        let rows = match (result.more_rows, result.event.decode().ok()?) {
            (Some(mut more_rows), _) => more_rows.next().await.ok()??,
            (None, Event::Final(answer) | Event::Stopped(answer)) => answer.rows,
            _ => return None,
        };
        Some(rows.decode().ok()?.schema()).filter(|schema| !schema.fields().is_empty())
    }
}
