//! Handlers for `/v1/tables`: registering, listing and dropping tables.

use axum::Json;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use bytes::Bytes;
use firstlight_model::api::{NewTable, TableSummary};
use firstlight_node::api::{AddAttempt, CatalogApi};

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

/// Every table, with its columns.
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

/// Forgets a table and its sample. The table's own files are not touched.
#[utoipa::path(delete, path = "/v1/tables/{name}", params(("name" = String, Path)), responses((status = NO_CONTENT)))]
pub(super) async fn drop_table(
    State(catalog): State<CatalogApi>,
    Path(name): Path<String>,
) -> Result<StatusCode, Refused> {
    if catalog.drop_table(&name).await? { Ok(StatusCode::NO_CONTENT) } else { Err(unknown(&name)) }
}

fn unknown(name: &str) -> Refused {
    Refused::new(StatusCode::NOT_FOUND, format!("there is no table {name}; `firstlight table list` lists them"))
}
