//! Handlers for `/v1/tables`: registering, uploading, listing and dropping tables.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::access::Role;
use firstlight_model::api::{NewTable, TableSummary};
use firstlight_model::saved::{Found, SavedId};
use firstlight_model::upload::{NameHolder, UPLOAD_BYTES_MAX, Upload};
use firstlight_node::api::{AddAttempt, CatalogApi};

use crate::admission::Quotas;
use crate::auth::Caller;
use crate::refusal::{Refused, parse};

/// How many abandoned attempts one request may name.
const REPLACED_MAX: usize = 3;

/// Indexes a table's files, and gives it a name. Its sample is built afterwards.
#[utoipa::path(
    put,
    path = "/v1/tables/{name}",
    request_body = NewTable,
    params(("name" = String, Path)),
    responses((status = OK, body = TableSummary))
)]
pub(super) async fn add_table(
    State(catalog): State<CatalogApi>,
    Path(name): Path<String>,
    RawQuery(query): RawQuery,
    body: Bytes,
) -> Result<Json<TableSummary>, Refused> {
    let query = query.unwrap_or_default();
    let numbers = |key| query.split('&').filter_map(move |pair| pair.strip_prefix(key)?.parse().ok());
    let attempt =
        AddAttempt { id: numbers("attempt=").next(), replaces: numbers("replaces=").take(REPLACED_MAX).collect() };
    Ok(Json(catalog.add_table(&name, parse(&body)?, &attempt).await?))
}

/// Saves a small file as a table of the caller's, in place of any that they have under this name.
#[utoipa::path(
    put,
    path = "/v1/tables/{name}/file",
    request_body = Upload,
    params(
        ("name" = String, Path),
        ("replaces" = Option<String>, Query, description = "Refuses the upload unless the table of this id, or `none`, has the name."),
        ("Idempotency-Key" = Option<String>, Header, description = "A repeat with the same key changes nothing."),
    ),
    responses((status = OK, body = TableSummary))
)]
pub(super) async fn upload_table(
    State(catalog): State<CatalogApi>,
    State(quotas): State<Arc<Quotas>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<TableSummary>, Refused> {
    let found = match parameter(query.as_deref(), "replaces=") {
        None => Found::Unknown,
        Some("none") => Found::Nothing,
        Some(id) => Found::Relation(SavedId(parse_id(id)?)),
    };
    let key = headers.get("Idempotency-Key").filter(|key| !key.is_empty()).map(|key| key.as_bytes());
    let (body, _reservation) = quotas.read(&caller.user, body, UPLOAD_BYTES_MAX / 2 * 3).await?;
    Ok(Json(catalog.upload_table(&caller.user, &caller.session(), (&name, found), key, parse(&body)?).await?))
}

/// What has a name now. A drop or an upload that gives this id cannot touch a later table, however late it arrives.
#[utoipa::path(get, path = "/v1/names/{name}", params(("name" = String, Path)), responses((status = OK, body = NameHolder)))]
pub(super) async fn look_up_name(
    State(catalog): State<CatalogApi>,
    Path(name): Path<String>,
) -> Result<Json<NameHolder>, Refused> {
    Ok(Json(NameHolder { id: catalog.id_of(&name).await?.map(|id| format!("{id:016x}")) }))
}

/// Every table and view, with its columns.
#[utoipa::path(get, path = "/v1/tables", responses((status = OK, body = Vec<TableSummary>)))]
pub(super) async fn list_tables(State(catalog): State<CatalogApi>) -> Result<Json<Vec<TableSummary>>, Refused> {
    Ok(Json(catalog.list_tables().await?))
}

/// One table, with its columns and the state of its sample.
#[utoipa::path(
    get,
    path = "/v1/tables/{name}",
    params(("name" = String, Path)),
    responses((status = OK, body = TableSummary))
)]
pub(super) async fn show_table(
    State(catalog): State<CatalogApi>,
    Path(name): Path<String>,
) -> Result<Json<TableSummary>, Refused> {
    catalog.table(&name).await?.map(Json).ok_or_else(|| unknown(&name))
}

/// Waits until a table has taken in what its source has now, and has its sample extended to that, without waiting for
/// the sample.
#[utoipa::path(
    post,
    path = "/v1/tables/{name}/sample",
    params(("name" = String, Path)),
    responses((status = OK, body = TableSummary))
)]
pub(super) async fn update_sample(
    State(catalog): State<CatalogApi>,
    Path(name): Path<String>,
) -> Result<Json<TableSummary>, Refused> {
    catalog.update_sample(&name).await?.map(Json).ok_or_else(|| unknown(&name))
}

/// Drops a view or a table. An analyst may drop only their own. An added table's files are not touched.
#[utoipa::path(
    delete,
    path = "/v1/tables/{name}",
    params(
        ("name" = String, Path),
        ("id" = Option<String>, Query, description = "Drops only the table of this id, and succeeds if that is gone."),
    ),
    responses((status = NO_CONTENT))
)]
pub(super) async fn drop_table(
    State(catalog): State<CatalogApi>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Response, Refused> {
    let is_administrator = caller.role == Role::Administrator;
    let id = parameter(query.as_deref(), "id=").map(parse_id).transpose()?;
    let is_dropped = match catalog.find_saved(&name, id).await? {
        Some((id, owner)) if is_administrator || owner == caller.user => {
            catalog.drop_saved(&name, id).await.map(|()| true)?
        }
        _ if is_administrator => catalog.drop_table(&name, id).await?,
        None if id.is_some() && catalog.id_of(&name).await? != id => false,
        None if catalog.table(&name).await?.is_none() => false,
        _ => caller.require(Role::Administrator, "dropping a table that is not one's own").map(|()| false)?,
    };
    if is_dropped || id.is_some() { Ok(StatusCode::NO_CONTENT.into_response()) } else { Err(unknown(&name)) }
}

fn parameter<'a>(query: Option<&'a str>, prefix: &str) -> Option<&'a str> {
    query?.split('&').find_map(|pair| pair.strip_prefix(prefix))
}

fn parse_id(text: &str) -> Result<u64, Refused> {
    let refusal = |_| {
        Refused::new(StatusCode::BAD_REQUEST, format!("{text:?} is not a table's id; GET /v1/names/NAME gives that"))
    };
    u64::from_str_radix(text, 16).map_err(refusal)
}

fn unknown(name: &str) -> Refused {
    Refused::new(StatusCode::NOT_FOUND, format!("there is no table {name}; `firstlight table list` lists them"))
}
