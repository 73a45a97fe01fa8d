//! The requests about streams.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use firstlight_model::stream::{Ingested, StreamDefinition, StreamStatus};
use futures::future::try_join_all;
use serde::Deserialize;

use super::Node;
use super::bodies::{Limits, Unread};
use super::refusal::{Refused, parse};
use crate::cluster::access::Caller;
use crate::streams::ingest::{Appended, BATCH_BYTES_MAX};
use crate::streams::status::status_of;

const BATCH_LIMITS: Limits = Limits {
    bytes_max: BATCH_BYTES_MAX,
    free_bytes: 0,
    // Even a small batch may hold a thread while it is appended.
    charge_bytes_min: 256 << 10,
    deadline: Duration::from_secs(30),
};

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
    State(context): Node,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<StreamStatus>, Refused> {
    let stream = context.catalog.add_stream(&name, parse(&body)?).await?;
    Ok(Json(status_of(&context.membership, &stream).await?))
}

/// Every stream.
#[utoipa::path(
    get, path = "/v1/streams", operation_id = "list_streams", responses((status = OK, body = Vec<StreamStatus>))
)]
pub(super) async fn list(State(context): Node) -> Result<Json<Vec<StreamStatus>>, Refused> {
    let streams = context.streams.list().await?;
    Ok(Json(try_join_all(streams.iter().map(|stream| status_of(&context.membership, stream))).await?))
}

/// A stream's counts, watermarks, lag and warnings.
#[utoipa::path(
    get,
    path = "/v1/streams/{name}",
    operation_id = "show_stream",
    params(("name" = String, Path)),
    responses((status = OK, body = StreamStatus))
)]
pub(super) async fn show(State(context): Node, Path(name): Path<String>) -> Result<Json<StreamStatus>, Refused> {
    let stream = context.streams.named(&name.to_lowercase()).await?.ok_or_else(|| unknown(&name))?;
    Ok(Json(status_of(&context.membership, &stream).await?))
}

#[derive(Deserialize)]
pub(super) struct Which {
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
    State(context): Node,
    Path(name): Path<String>,
    Query(Which { id }): Query<Which>,
) -> Result<StatusCode, Refused> {
    let existed = context.streams.drop_stream(&name.to_lowercase(), id.as_deref()).await?;
    if existed || id.is_some() { Ok(StatusCode::NO_CONTENT) } else { Err(unknown(&name)) }
}

/// Appends records, one JSON object a line. It replies once they are durable.
#[utoipa::path(
    post,
    path = "/v1/streams/{name}/records",
    request_body(content = Object, content_type = "application/x-ndjson"),
    params(("name" = String, Path), 
        ("Idempotency-Key" = Option<String>, Header, description = "The same again, at any node, adds nothing. With another body: 409.")
    ),
    responses((status = OK, body = Ingested))
)]
pub(super) async fn ingest(
    State(context): Node,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Ingested>, Refused> {
    let read = context.ingest_bodies.read(&caller.user, body, BATCH_LIMITS).await;
    if matches!(read, Err(Unread::NoRoom)) {
        context.metrics.streams.overloads.inc();
    }
    let (lines, room) = read?;
    let key = headers.get("Idempotency-Key").filter(|key| !key.is_empty()).map(|key| key.as_bytes().to_vec());
    match context.ingest.clone().append(name.to_lowercase(), key, lines, room).await? {
        Appended::Accepted(reply) => Ok(Json(reply)),
        Appended::NoSuchStream => Err(unknown(&name)),
        Appended::KeyReused => Err(Refused::new(
            StatusCode::CONFLICT,
            "that Idempotency-Key was used for another batch, so this one does not count; send it with a new key",
        )),
    }
}

fn unknown(name: &str) -> Refused {
    Refused::new(
        StatusCode::NOT_FOUND,
        format!("there is no stream {name}; `firstlight stream list` shows those there are"),
    )
}
