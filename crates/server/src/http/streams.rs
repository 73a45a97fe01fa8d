//! Handlers for `/v1/streams`: creating, altering, showing and dropping streams, and ingesting their records.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use firstlight_model::api::Column;
use firstlight_model::stream::{Alteration, Ingested, Micros, Resumed, StreamDefinition, StreamId, StreamStatus};
use firstlight_node::api::{Appended, BatchKey, BatchLimits, StreamsApi};
use futures::TryStreamExt;
use serde::Deserialize;

use crate::admission::bodies::{BodyBudget, BodyError, BodyLimits};
use crate::auth::Caller;
use crate::refusal::{Refused, parse};

/// The largest body of a batch of records.
const BATCH_BYTES_MAX: usize = 16 << 20;

const MICROS_PER_SECOND: Micros = 1_000_000;

/// A batch that has been arriving for this long is made known to its stream.
const SLOW_UPLOAD: Duration = Duration::from_millis(250);

const BATCH_LIMITS: BodyLimits = BodyLimits {
    bytes_max: BATCH_BYTES_MAX,
    exempt_bytes: 0,
    // Even a small batch may occupy a thread while it is appended, so this bounds how many are in flight.
    reserved_bytes_min: 256 << 10,
    deadline: Duration::from_secs(30),
};

/// The memory for batches of records that are being ingested.
#[derive(Clone)]
pub(super) struct IngestBudget(Arc<BodyBudget>);

impl IngestBudget {
    /// However small the node, the largest batch must fit, or it would be told to try again for ever.
    pub(super) fn new(capacity_bytes: u64) -> IngestBudget {
        IngestBudget(Arc::new(BodyBudget::new((capacity_bytes as usize).max(BATCH_BYTES_MAX))))
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.0.held_bytes()
    }
}

/// Creates a stream, unless the same one exists.
#[utoipa::path(
    put,
    path = "/v1/streams/{name}",
    operation_id = "create_stream",
    request_body = StreamDefinition,
    params(("name" = String, Path)),
    responses((status = OK, body = StreamStatus))
)]
pub(super) async fn create(
    State(streams): State<StreamsApi>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<StreamStatus>, Refused> {
    Ok(Json(streams.create(&name, parse(&body)?).await?))
}

/// Adds columns to a stream, or changes its lateness or its retention. It replies once that is in force.
#[utoipa::path(
    patch,
    path = "/v1/streams/{name}",
    operation_id = "alter_stream",
    request_body = Alteration,
    params(("name" = String, Path)),
    responses((status = OK, body = StreamStatus))
)]
pub(super) async fn alter(
    State(streams): State<StreamsApi>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<StreamStatus>, Refused> {
    Ok(Json(streams.alter(&name, &parse(&body)?).await?.ok_or_else(|| unknown(&name))?))
}

/// Lets a stream that has stopped go on, and says what it has lost.
#[utoipa::path(
    post,
    path = "/v1/streams/{name}/resumption",
    operation_id = "resume_stream",
    params(("name" = String, Path)),
    responses((status = OK, body = Resumed))
)]
pub(super) async fn resume(
    State(streams): State<StreamsApi>,
    Path(name): Path<String>,
) -> Result<Json<Resumed>, Refused> {
    Ok(Json(streams.resume(&name).await?.ok_or_else(|| unknown(&name))?))
}

/// Takes over a stream whose folder has been moved here from a cluster that lost its metadata store.
#[utoipa::path(
    put,
    path = "/v1/streams/{name}/recovery/{id}",
    operation_id = "recover_stream",
    params(("name" = String, Path), ("id" = String, Path)),
    responses((status = OK, body = StreamStatus))
)]
pub(super) async fn recover(
    State(streams): State<StreamsApi>,
    Path((name, id)): Path<(String, String)>,
) -> Result<Json<StreamStatus>, Refused> {
    Ok(Json(streams.recover(&name, &id).await?))
}

/// Every stream.
#[utoipa::path(
    get, path = "/v1/streams", operation_id = "list_streams", responses((status = OK, body = Vec<StreamStatus>))
)]
pub(super) async fn list(State(streams): State<StreamsApi>) -> Result<Json<Vec<StreamStatus>>, Refused> {
    Ok(Json(streams.list().await?))
}

/// A stream's counts, watermarks, lag and warnings.
#[utoipa::path(
    get,
    path = "/v1/streams/{name}",
    operation_id = "show_stream",
    params(("name" = String, Path)),
    responses((status = OK, body = StreamStatus))
)]
pub(super) async fn show(
    State(streams): State<StreamsApi>,
    Path(name): Path<String>,
) -> Result<Json<StreamStatus>, Refused> {
    Ok(Json(streams.status(&name).await?.ok_or_else(|| unknown(&name))?))
}

/// A stream's columns, by which a sender can tell how to write a value, and the time by which to date a batch.
#[utoipa::path(
    get,
    path = "/v1/streams/{name}/columns",
    operation_id = "stream_columns",
    params(("name" = String, Path)),
    responses((
        status = OK,
        body = Vec<Column>,
        headers(
            ("Firstlight-Time" = i64, description = "The cluster's time, in seconds since 1970."),
            ("Firstlight-Stream" = String, description = "The stream's id.")
        )
    ))
)]
pub(super) async fn columns(
    State(streams): State<StreamsApi>,
    Path(name): Path<String>,
) -> Result<impl IntoResponse, Refused> {
    let (id, columns) = streams.columns(&name).await?.ok_or_else(|| unknown(&name))?;
    let now_s = streams.now().await? / MICROS_PER_SECOND;
    // A time from a proxy's cache would make a new batch seem old.
    Ok((
        [
            ("Firstlight-Time", now_s.to_string()),
            ("Firstlight-Stream", id.to_string()),
            ("Cache-Control", "no-store".to_owned()),
        ],
        Json(columns),
    ))
}

#[derive(Deserialize)]
pub(super) struct DropParameters {
    id: Option<String>,
}

/// Drops a stream.
#[utoipa::path(
    delete,
    path = "/v1/streams/{name}",
    operation_id = "drop_stream",
    params(
        ("name" = String, Path),
        ("id" = Option<String>, Query, description = "Only the stream with this id. It is then safe to repeat.")
    ),
    responses((status = NO_CONTENT))
)]
pub(super) async fn remove(
    State(streams): State<StreamsApi>,
    Path(name): Path<String>,
    Query(DropParameters { id }): Query<DropParameters>,
) -> Result<StatusCode, Refused> {
    let existed = streams.drop_stream(&name, id.as_deref()).await?;
    // With an id, a stream that is already gone counts as dropped, so that the request can be retried.
    if existed || id.is_some() { Ok(StatusCode::NO_CONTENT) } else { Err(unknown(&name)) }
}

/// Appends records, one JSON object a line. It replies once they are durable.
#[utoipa::path(
    post,
    path = "/v1/streams/{name}/records",
    request_body(content = Object, content_type = "application/x-ndjson"),
    params(
        ("name" = String, Path),
        (
            "Idempotency-Key" = Option<String>,
            Header,
            description = "A repeat with this key, at any node, adds nothing. With another body, it gets 409."
        ),
        (
            "Firstlight-Expires" = Option<i64>,
            Header,
            description = "A batch that arrives after this `Firstlight-Time` gets 410, and is not stored."
        ),
        ("Firstlight-Stream" = Option<String>, Header, description = "If the stream has another id, the batch gets 404.")
    ),
    responses((status = OK, body = Ingested))
)]
pub(super) async fn ingest(
    State(streams): State<StreamsApi>,
    State(IngestBudget(budget)): State<IngestBudget>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Ingested>, Refused> {
    let received = SystemTime::now();
    let read = budget.read(&caller.user, noting_progress(body, streams.clone(), name.clone()), BATCH_LIMITS).await;
    if matches!(read, Err(BodyError::NoRoom)) {
        streams.count_overload();
        streams.note_held_up_sender(&name);
    }
    let (lines, reservation) = read?;
    let key = headers
        .get("Idempotency-Key")
        .filter(|key| !key.is_empty())
        .map(|key| BatchKey::new(&caller.user, key.as_bytes()));
    let limits = BatchLimits { expires: expiry(&headers)?, stream: stream_id(&headers)? };
    match streams.append(&name, key, limits, lines, received, reservation).await? {
        Appended::Accepted(reply) => Ok(Json(reply)),
        Appended::NoSuchStream => Err(unknown(&name)),
        Appended::Expired => Err(Refused::new(
            StatusCode::GONE,
            "the batch was first sent too long ago to be sent again: it could count twice. See if it is stored",
        )),
        Appended::TooLarge(why) => {
            Err(Refused::new(StatusCode::PAYLOAD_TOO_LARGE, format!("{why}; send fewer lines at a time")))
        }
        Appended::KeyReused => Err(Refused::new(
            StatusCode::CONFLICT,
            "that Idempotency-Key was used for another batch, so this one does not count; send it with a new key",
        )),
    }
}

/// Keeps a stream from seeming silent while a slow `body` arrives. Only bytes count, so a connection that has stalled
/// holds no window open.
fn noting_progress(body: Body, streams: StreamsApi, name: String) -> Body {
    let began = Instant::now();
    Body::from_stream(body.into_data_stream().inspect_ok(move |_| {
        if began.elapsed() > SLOW_UPLOAD {
            streams.note_held_up_sender(&name);
        }
    }))
}

/// The cluster's time after which the sender wants its batch refused, since the batch's key may be forgotten.
fn expiry(headers: &HeaderMap) -> Result<Option<Micros>, Refused> {
    let Some(given) = headers.get("Firstlight-Expires") else { return Ok(None) };
    let seconds = given.to_str().ok().and_then(|text| text.parse::<i64>().ok()).ok_or_else(|| {
        Refused::new(StatusCode::BAD_REQUEST, "give Firstlight-Expires as a whole number of seconds since 1970")
    })?;
    Ok(Some(seconds.saturating_mul(MICROS_PER_SECOND)))
}

fn stream_id(headers: &HeaderMap) -> Result<Option<StreamId>, Refused> {
    let Some(given) = headers.get("Firstlight-Stream") else { return Ok(None) };
    let id = given.to_str().ok().and_then(|text| u64::from_str_radix(text, 16).ok());
    let malformed = || Refused::new(StatusCode::BAD_REQUEST, "give Firstlight-Stream as the stream's id");
    Ok(Some(StreamId(id.ok_or_else(malformed)?)))
}

fn unknown(name: &str) -> Refused {
    Refused::new(
        StatusCode::NOT_FOUND,
        format!("there is no stream {name}; `firstlight stream list` shows those there are"),
    )
}
