//! The requests about streams.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use firstlight_model::stream::{Ingested, StreamDefinition, StreamStatus};
use futures::StreamExt;
use futures::future::try_join_all;
use serde::Deserialize;

use super::Node;
use super::refusal::{Refused, parse};
use crate::ingest::{self, BATCH_BYTES_MAX};
use crate::sequencing::status_of;

/// A sender that stalls in the middle of a batch does not keep its room for longer.
const BODY_DEADLINE: Duration = Duration::from_secs(30);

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
    Ok(Json(status_of(&context, &stream).await?))
}

/// Every stream.
#[utoipa::path(
    get, path = "/v1/streams", operation_id = "list_streams", responses((status = OK, body = Vec<StreamStatus>))
)]
pub(super) async fn list(State(context): Node) -> Result<Json<Vec<StreamStatus>>, Refused> {
    let streams = context.streams.list().await?;
    Ok(Json(try_join_all(streams.iter().map(|stream| status_of(&context, stream))).await?))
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
    Ok(Json(status_of(&context, &stream).await?))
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
        ("Idempotency-Key" = Option<String>, Header, description = "The same again, at any node, adds nothing.")
    ),
    responses((status = OK, body = Ingested))
)]
pub(super) async fn ingest(
    State(context): Node,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Ingested>, Refused> {
    let bytes_max = body.size_hint().exact().map_or(BATCH_BYTES_MAX, |bytes| BATCH_BYTES_MAX.min(bytes as usize));
    let room = context.intake.reserve(bytes_max);
    let lines = receive(body, if room.is_some() { bytes_max } else { 0 }).await?;
    let Some(room) = room else {
        context.metrics.streams.overloads.inc();
        let advice = "this node is taking in all the records that it can; send the batch again, with the same key";
        return Err(Refused::new(StatusCode::TOO_MANY_REQUESTS, advice));
    };
    let lines = lines.ok_or_else(|| {
        Refused::new(StatusCode::PAYLOAD_TOO_LARGE, format!("a batch may have {} MiB: split it", BATCH_BYTES_MAX >> 20))
    })?;
    let stream = context.streams.named(&name.to_lowercase()).await?.ok_or_else(|| unknown(&name))?;
    // With no key a resend counts again, but the log's own repeats must still be told.
    let key = headers.get("Idempotency-Key").filter(|key| !key.is_empty());
    let key = key.map_or_else(|| rand::random::<[u8; 16]>().to_vec(), |key| key.as_bytes().to_vec());
    Ok(Json(ingest::append(context, stream, key, lines, room).await?))
}

/// The body, unless it is longer than `bytes_max`. Even then it is read, or the sender might never see the reply.
async fn receive(body: Body, bytes_max: usize) -> Result<Option<Vec<u8>>, Refused> {
    let receiving = async {
        let (mut pieces, mut lines) = (body.into_data_stream(), Some(Vec::with_capacity(bytes_max)));
        while let Some(piece) = pieces.next().await {
            let piece = piece.ok()?;
            lines.take_if(|lines| lines.len() + piece.len() > bytes_max);
            lines.iter_mut().for_each(|lines| lines.extend_from_slice(&piece));
        }
        Some(lines)
    };
    let received = tokio::time::timeout(BODY_DEADLINE, receiving).await.ok().flatten();
    received
        .ok_or_else(|| Refused::new(StatusCode::SERVICE_UNAVAILABLE, "the batch did not arrive whole; send it again"))
}

fn unknown(name: &str) -> Refused {
    Refused::new(
        StatusCode::NOT_FOUND,
        format!("there is no stream {name}; `firstlight stream list` shows those there are"),
    )
}
