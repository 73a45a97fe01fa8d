//! Handlers for `/v1/sinks` and `/v1/destinations`.

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::access::Role;
use firstlight_model::sink::{Destination, SinkDefinition, SinkStatus};
use firstlight_node::api::{JobsApi, Sink, SinkError, SinksApi};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::jobs::find_to_read;
use crate::auth::Caller;
use crate::refusal::{Refused, parse};

const STATUSES_AT_ONCE: usize = 16;

#[derive(Deserialize)]
pub(super) struct DropParameters {
    id: Option<String>,
}

/// Creates a sink, unless the caller has one of this name and definition already.
#[utoipa::path(
    put,
    path = "/v1/sinks/{name}",
    operation_id = "create_sink",
    params(("name" = String, Path)),
    request_body = SinkDefinition,
    responses((status = OK, body = SinkStatus))
)]
pub(super) async fn create(
    State(sinks): State<SinksApi>,
    State(jobs): State<JobsApi>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<SinkStatus>, Refused> {
    let definition: SinkDefinition = parse(&body)?;
    let job = find_to_read(&jobs, &caller, &definition.query).await?;
    let creator = (caller.user.as_str(), caller.require(Role::Programmer, "following a program").is_ok());
    let sink = sinks.create(&name, creator, definition, job.plan()).await.map_err(|error| match error {
        SinkError::NotAllowed => Refused::new(
            StatusCode::FORBIDDEN,
            "sinks may not send there; an administrator can allow it with `firstlight sink allow`",
        ),
        SinkError::NameTaken => Refused::new(
            StatusCode::CONFLICT,
            format!("another sink is called {name}: choose another name, or run `firstlight sink drop {name}` first"),
        ),
        SinkError::Failed(failure) => failure.into(),
    })?;
    status_for(&sinks, &caller, sink).await.map(Json)
}

/// Every sink, and how far it has got.
#[utoipa::path(get, path = "/v1/sinks", operation_id = "list_sinks", responses((status = OK, body = Vec<SinkStatus>)))]
pub(super) async fn list(
    State(sinks): State<SinksApi>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Vec<SinkStatus>>, Refused> {
    let statuses = Vec::from_iter(sinks.list().await?.into_iter().map(|sink| status_for(&sinks, &caller, sink)));
    stream::iter(statuses).buffered(STATUSES_AT_ONCE).try_collect().await.map(Json)
}

/// One sink, and how far it has got.
#[utoipa::path(
    get,
    path = "/v1/sinks/{name}",
    operation_id = "show_sink",
    params(("name" = String, Path)),
    responses((status = OK, body = SinkStatus))
)]
pub(super) async fn show(
    State(sinks): State<SinksApi>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Result<Json<SinkStatus>, Refused> {
    let sink = sinks.find(&name).await?.ok_or_else(|| unknown(&name))?;
    status_for(&sinks, &caller, sink).await.map(Json)
}

/// Drops a sink. Its query goes on.
#[utoipa::path(
    delete,
    path = "/v1/sinks/{name}",
    operation_id = "drop_sink",
    params(
        ("name" = String, Path),
        ("id" = Option<String>, Query, description = "Drop only the sink with this id, and succeed if it is gone.")
    ),
    responses((status = NO_CONTENT))
)]
pub(super) async fn remove(
    State(sinks): State<SinksApi>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(DropParameters { id }): Query<DropParameters>,
) -> Result<StatusCode, Refused> {
    match sinks.find(&name).await?.filter(|sink| id.as_ref().is_none_or(|id| *id == format!("{:016x}", sink.id))) {
        Some(sink) => {
            if caller.user != sink.user {
                caller.require(Role::Administrator, "dropping another user's sink")?;
            }
            sinks.remove(&sink).await?;
        }
        None if id.is_some() => {}
        None => return Err(unknown(&name)),
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Where sinks may send.
#[utoipa::path(get, path = "/v1/destinations", responses((status = OK, body = Vec<Destination>)))]
pub(super) async fn destinations(State(sinks): State<SinksApi>) -> Result<Json<Vec<Destination>>, Refused> {
    Ok(Json(sinks.destinations().await?))
}

/// Lets sinks send to a topic or a URL.
#[utoipa::path(post, path = "/v1/destinations", request_body = Destination, responses((status = OK, body = Vec<Destination>)))]
pub(super) async fn allow(State(sinks): State<SinksApi>, body: Bytes) -> Result<Json<Vec<Destination>>, Refused> {
    Ok(Json(sinks.set_allowed(&parse(&body)?, true).await?))
}

/// Takes an entry off the list. The sinks that only it allowed then wait.
#[utoipa::path(delete, path = "/v1/destinations", request_body = Destination, responses((status = OK, body = Vec<Destination>)))]
pub(super) async fn disallow(State(sinks): State<SinksApi>, body: Bytes) -> Result<Json<Vec<Destination>>, Refused> {
    Ok(Json(sinks.set_allowed(&parse(&body)?, false).await?))
}

async fn status_for(sinks: &SinksApi, caller: &Caller, sink: Sink) -> Result<SinkStatus, Refused> {
    let may_see_secrets = caller.require_owner(&sink.user).is_ok();
    Ok(sinks.status(sink, may_see_secrets).await?)
}

fn unknown(name: &str) -> Refused {
    Refused::new(StatusCode::NOT_FOUND, format!("there is no sink named {name}; `firstlight sink list` shows them"))
}
