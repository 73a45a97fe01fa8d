//! The HTTP API, as `docs/api.md` lists it. `guard` says which role may use each route.

mod guard;
mod jobs;
mod operations;
mod refusal;
mod tokens;

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{StatusCode, header};
use axum::middleware;
use axum::response::IntoResponse;
use axum::routing::{delete, get, post, put};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bytes::Bytes;
use firstlight_model::api::TableSummary;
use tokio::net::TcpListener;

use self::refusal::{Refused, parse};
use crate::metrics;
use crate::node::Context;

/// A submit may carry a program's files.
const SUBMIT_BYTES_MAX: usize = 64 << 20;

type Node = State<Arc<Context>>;

pub(crate) async fn serve(context: Arc<Context>, listener: TcpListener) {
    let routes = Router::new()
        .route("/v1/jobs", post(jobs::submit).get(jobs::list).layer(DefaultBodyLimit::max(SUBMIT_BYTES_MAX)))
        .route("/v1/jobs/{job}", delete(jobs::cancel).get(operations::progress))
        .route("/v1/jobs/{job}/events", get(jobs::events))
        .route("/v1/jobs/{job}/log", get(jobs::log))
        .route("/v1/explain", post(jobs::explain))
        .route("/v1/tables", get(list_tables))
        .route("/v1/tables/{name}", put(add_table))
        .route("/v1/nodes", get(operations::nodes))
        .route("/v1/nodes/{name}/drain", post(operations::drain))
        .route("/v1/tokens", post(tokens::create).get(tokens::list))
        .route("/v1/tokens/{id}", delete(tokens::revoke))
        .route("/metrics", get(report_metrics))
        .fallback(async || Refused::new(StatusCode::NOT_FOUND, "there is no such path; docs/api.md lists them"))
        .layer(middleware::from_fn_with_state(context.clone(), guard::admit))
        .route("/healthz", get(operations::health))
        .route("/readyz", get(operations::readiness))
        .with_state(context);
    // An estimate is a small write, which must not wait for the acknowledgement of the last.
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    if let Err(error) = axum::serve(listener, routes).await {
        tracing::error!(%error, "stopped serving clients");
    }
}

async fn add_table(State(context): Node, Path(name): Path<String>, body: Bytes) -> Result<Json<TableSummary>, Refused> {
    Ok(Json(context.catalog.add(&name, parse(&body)?).await?))
}

async fn list_tables(State(context): Node) -> Result<Json<Vec<TableSummary>>, Refused> {
    Ok(Json(context.catalog.list().await?))
}

async fn report_metrics(State(context): Node) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], metrics::render(&context))
}
