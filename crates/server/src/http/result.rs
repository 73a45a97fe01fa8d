//! The handler that serves an ended job's rows as an Arrow IPC stream.
//!
//! Invariant: a response that lacks any row is aborted, and does not end as a complete HTTP body does. Arrow's readers
//! take a stream that stops between two batches for a complete one, so they could not tell by themselves.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use firstlight_compute::ArrowRows;
use firstlight_compute::answer::conform;
use firstlight_model::Failure;
use firstlight_model::api::Event;
use firstlight_node::api::{Delivery, JobHandle, JobOutcome, JobsApi, MoreRows};
use futures::{StreamExt, stream};

use super::guard::ARROW_STREAM;
use super::jobs::find_to_read;
use crate::admission::Quotas;
use crate::auth::Caller;
use crate::refusal::Refused;

/// An ended job's rows, as an Arrow IPC stream. Its schema's metadata has `exact`, `coverage` and `row_count`.
#[utoipa::path(
    get,
    path = "/v1/jobs/{job}/result",
    operation_id = "result",
    params(("job" = String, Path)),
    responses((status = OK, content_type = "application/vnd.apache.arrow.stream"))
)]
pub(super) async fn as_arrow(
    State(jobs): State<JobsApi>,
    State(quotas): State<Arc<Quotas>>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Response, Refused> {
    let job = find_to_read(&jobs, &caller, &id).await?;
    if !accepts_arrow(&headers) {
        let advice = format!("a result is served as {ARROW_STREAM}; /v1/jobs/{id}/events has it as JSON");
        return Err(Refused::new(StatusCode::NOT_ACCEPTABLE, advice));
    }
    let Delivery { event, more_rows } = stored_result(&job).await?;
    let slot = more_rows.as_ref().map(|_| quotas.admit_download(&caller.user)).transpose()?;
    let (answer, is_exact) = match event.decode()? {
        Event::Final(answer) => (answer, true),
        Event::Stopped(answer) => (answer, false),
        _ => return Err(Failure::Permanent(format!("the stored result of job {id} is not an answer")).into()),
    };
    if let Some(output) = &answer.output {
        return Err(Refused::new(
            StatusCode::CONFLICT,
            format!("job {id} wrote its rows to {output}; read them there"),
        ));
    }

    let own_rows = answer.rows.decode()?;
    // A large result's rows are stored after its event, which may then not even name the columns.
    let schema = if own_rows.num_columns() > 0 { own_rows.schema() } else { job.schema().await? };
    let mut metadata = HashMap::from([
        ("exact".to_owned(), is_exact.to_string()),
        ("coverage".to_owned(), answer.coverage.to_string()),
        ("row_count".to_owned(), answer.row_count.to_string()),
    ]);
    for (key, columns) in [("so_far", &answer.so_far), ("withheld", &answer.withheld)] {
        if !columns.is_empty() {
            metadata.insert(key.to_owned(), serde_json::json!(columns).to_string());
        }
    }
    if !answer.warnings.is_empty() {
        metadata.insert("warnings".to_owned(), answer.warnings.join("\n"));
    }
    let schema = Arc::new(Schema::new_with_metadata(schema.fields().clone(), metadata));
    let mut encoder = Encoder::new(schema, accepts_lz4(&headers))?;
    let first = encoder.write(&own_rows)?;
    let pieces = stream::iter([Ok(first)]).chain(stream::try_unfold(Some((encoder, more_rows)), next_piece));
    let pieces = pieces.map(move |piece| (piece, &slot).0);
    Ok(([(header::CONTENT_TYPE, ARROW_STREAM)], Body::from_stream(pieces)).into_response())
}

/// Whether the `Accept` header allows an Arrow stream. A request without the header accepts anything.
fn accepts_arrow(headers: &HeaderMap) -> bool {
    let mut ranges =
        accepted(headers).flat_map(|list| list.split(',')).filter_map(|range| range.split(';').next()).peekable();
    ranges.peek().is_none() || ranges.any(|range| [ARROW_STREAM, "application/*", "*/*"].contains(&range.trim()))
}

/// Whether the `Accept` header has a parameter such as `codecs="zstd, lz4"`. Many of Arrow's readers have no codec.
fn accepts_lz4(headers: &HeaderMap) -> bool {
    let lists = accepted(headers).flat_map(|list| list.split(';')).filter_map(|it| it.trim().strip_prefix("codecs="));
    lists.flat_map(|list| list.split([',', '"'])).any(|codec| codec.trim() == "lz4")
}

fn accepted(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    headers.get_all(header::ACCEPT).iter().filter_map(|value| value.to_str().ok())
}

/// The job's last event, or a 409 that says why it has no result.
async fn stored_result(job: &JobHandle) -> Result<Delivery, Refused> {
    let id = job.id();
    let why_not = match job.outcome().await? {
        JobOutcome::Continuous => format!("job {id} is continuous; query its table, windows_{id}"),
        JobOutcome::Running => format!("job {id} is still running; follow /v1/jobs/{id}/events until it ends"),
        JobOutcome::Failed(why) => format!("job {id} failed: {why}"),
        JobOutcome::Answered(result) => return Ok(result),
    };
    Err(Refused::new(StatusCode::CONFLICT, why_not))
}

/// The encoder, and the stored rows that it has yet to write. `None` once the end-of-stream marker has been sent.
type Unsent = Option<(Encoder, Option<MoreRows>)>;

async fn next_piece(unsent: Unsent) -> Result<Option<(Bytes, Unsent)>, Failure> {
    let Some((mut encoder, mut more_rows)) = unsent else { return Ok(None) };
    if let Some(more) = &mut more_rows
        && let Some(rows) = more.next().await?
    {
        return Ok(Some((encoder.write_stored(&rows)?, Some((encoder, more_rows)))));
    }
    Ok(Some((encoder.finish()?, None)))
}

/// Writes one Arrow IPC stream, and hands over its bytes batch by batch so that they do not accumulate.
struct Encoder {
    schema: SchemaRef,
    writer: StreamWriter<Vec<u8>>,
    may_compress: bool,
}

impl Encoder {
    fn new(schema: SchemaRef, may_compress: bool) -> Result<Encoder, Failure> {
        Ok(Encoder { writer: StreamWriter::try_new(Vec::new(), &schema).map_err(unwritable)?, schema, may_compress })
    }

    fn write_stored(&mut self, rows: &ArrowRows) -> Result<Bytes, Failure> {
        let as_stored = self.may_compress.then(|| rows.message_for(&self.schema)).flatten();
        as_stored.map_or_else(|| self.write(&rows.decode()?), Ok)
    }

    fn write(&mut self, batch: &RecordBatch) -> Result<Bytes, Failure> {
        if batch.num_rows() > 0 {
            conform(batch.columns(), &self.schema).and_then(|batch| self.writer.write(&batch)).map_err(unwritable)?;
        }
        Ok(std::mem::take(self.writer.get_mut()).into())
    }

    fn finish(self) -> Result<Bytes, Failure> {
        self.writer.into_inner().map(Bytes::from).map_err(unwritable)
    }
}

fn unwritable(error: ArrowError) -> Failure {
    Failure::Permanent(format!("cannot write the result as Arrow: {error}; read it from the job's events"))
}
