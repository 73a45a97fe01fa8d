//! Handlers for `/v1/tables`: registering, uploading, listing and dropping tables.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::access::Role;
use firstlight_model::api::{NewTable, TableSummary};
use firstlight_model::upload::{UPLOAD_BYTES_MAX, Upload};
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
    params(("name" = String, Path)),
    responses((status = OK, body = TableSummary))
)]
pub(super) async fn upload_table(
    State(catalog): State<CatalogApi>,
    State(quotas): State<Arc<Quotas>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    body: Body,
) -> Result<Json<TableSummary>, Refused> {
    let (body, _reservation) = quotas.read(&caller.user, body, UPLOAD_BYTES_MAX / 2 * 3).await?;
    Ok(Json(catalog.upload_table(&caller.user, &caller.session(), &name, parse(&body)?).await?))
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
#[utoipa::path(delete, path = "/v1/tables/{name}", params(("name" = String, Path)), responses((status = NO_CONTENT)))]
pub(super) async fn drop_table(
    State(catalog): State<CatalogApi>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Result<Response, Refused> {
    let is_administrator = caller.role == Role::Administrator;
    let is_dropped = match catalog.owner_of(&name).await? {
        Some(owner) if is_administrator || owner == caller.user => catalog.drop_saved(&owner, &name).await?,
        _ if is_administrator => catalog.drop_table(&name).await?,
        None if catalog.table(&name).await?.is_none() => false,
        _ => caller.require(Role::Administrator, "dropping a table that is not one's own").map(|()| false)?,
    };
    if is_dropped { Ok(StatusCode::NO_CONTENT.into_response()) } else { Err(unknown(&name)) }
}

fn unknown(name: &str) -> Refused {
    Refused::new(StatusCode::NOT_FOUND, format!("there is no table {name}; `firstlight table list` lists them"))
}
