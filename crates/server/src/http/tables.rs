//! Handlers for `/v1/tables`: registering tables, and listing them.

use axum::Json;
use axum::extract::{Path, State};
use bytes::Bytes;
use firstlight_model::api::{TableDefinition, TableSummary};
use firstlight_node::api::CatalogApi;

use crate::refusal::{Refused, parse};

/// Indexes a table's files, and gives it a name.
#[utoipa::path(
    put,
    path = "/v1/tables/{name}",
    request_body = TableDefinition,
    params(("name" = String, Path)),
    responses((status = OK, body = TableSummary))
)]
pub(super) async fn add_table(
    State(catalog): State<CatalogApi>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<TableSummary>, Refused> {
    Ok(Json(catalog.add_table(&name, parse(&body)?).await?))
}

/// Every table, with its columns.
#[utoipa::path(get, path = "/v1/tables", responses((status = OK, body = Vec<TableSummary>)))]
pub(super) async fn list_tables(State(catalog): State<CatalogApi>) -> Result<Json<Vec<TableSummary>>, Refused> {
    Ok(Json(catalog.list_tables().await?))
}
