//! The HTTP API, as `docs/api.md` lists it. `guard` says which role may use each route.
//!
//! [`postgres`] is the other way in.

mod bodies;
mod connections;
mod description;
mod guard;
mod jobs;
mod json_lines;
mod load;
mod operations;
mod page;
pub(crate) mod postgres;
mod refusal;
mod result;
mod streams;
mod tokens;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::middleware;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::api::{TableDefinition, TableSummary};
use firstlight_transport::Tls;
use tokio::net::TcpListener;
use tower_http::timeout::RequestBodyDeadlineLayer;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::bodies::BodyBudget;
pub(crate) use self::load::Load;
use self::refusal::{Refused, parse};
use crate::metrics;
use crate::node::Context;

/// A request whose body takes longer is given up, however steadily it trickles.
const BODY_DEADLINE: Duration = Duration::from_secs(120);

type Node = State<Arc<Context>>;

pub(crate) async fn serve(context: Arc<Context>, listener: TcpListener, tls: Tls) {
    let (guarded, guarded_described) = OpenApiRouter::new()
        .routes(routes!(jobs::submit, jobs::list))
        .routes(routes!(jobs::cancel, operations::progress))
        .routes(routes!(jobs::events))
        .routes(routes!(result::as_arrow))
        .routes(routes!(jobs::log))
        .routes(routes!(jobs::explain))
        .routes(routes!(list_tables))
        .routes(routes!(add_table))
        .routes(routes!(streams::list))
        .routes(routes!(streams::create, streams::show, streams::remove))
        .routes(routes!(streams::ingest))
        .routes(routes!(operations::nodes))
        .routes(routes!(operations::drain))
        .routes(routes!(tokens::holder))
        .routes(routes!(tokens::create, tokens::list))
        .routes(routes!(tokens::revoke))
        .routes(routes!(report_metrics))
        .routes(routes!(description::describe))
        .split_for_parts();
    let (open, open_described) = OpenApiRouter::new()
        .routes(routes!(operations::health))
        .routes(routes!(operations::readiness))
        .split_for_parts();
    let routes = guarded
        .layer(Extension(Arc::new(description::complete(guarded_described, open_described))))
        .fallback(async || Refused::new(StatusCode::NOT_FOUND, "there is no such path; docs/api.md lists them"))
        .layer(middleware::from_fn_with_state(context.clone(), guard::admit))
        .merge(open)
        .merge(page::routes())
        .layer(middleware::from_fn(page::allow_other_origins))
        .layer(RequestBodyDeadlineLayer::new(BODY_DEADLINE))
        .with_state(context.clone());
    connections::accept(&context, listener, tls, routes).await;
}

/// Indexes a table's files, and gives it a name.
#[utoipa::path(
    put,
    path = "/v1/tables/{name}",
    request_body = TableDefinition,
    params(("name" = String, Path)),
    responses((status = OK, body = TableSummary))
)]
async fn add_table(State(context): Node, Path(name): Path<String>, body: Bytes) -> Result<Json<TableSummary>, Refused> {
    Ok(Json(context.catalog.add(&name, parse(&body)?).await?))
}

/// Every table, with its columns.
#[utoipa::path(get, path = "/v1/tables", responses((status = OK, body = Vec<TableSummary>)))]
async fn list_tables(State(context): Node) -> Result<Json<Vec<TableSummary>>, Refused> {
    Ok(Json(context.catalog.list().await?))
}

/// This node's metrics, for Prometheus.
#[utoipa::path(
    get, path = "/metrics", responses((status = OK, body = String, content_type = "application/openmetrics-text"))
)]
async fn report_metrics(State(context): Node) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], metrics::render(&context))
}
