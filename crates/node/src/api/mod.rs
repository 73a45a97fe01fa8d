//! The HTTP API, as `docs/api.md` lists it. `guard` says which role may use each route. [`postgres`] is the other way in.

mod connections;
mod guard;
mod jobs;
mod load;
mod operations;
mod page;
pub(crate) mod postgres;
mod refusal;
mod streams;
mod tokens;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::middleware;
use axum::response::IntoResponse;
use axum::routing::{delete, get, post, put};
use axum::{Json, Router};
use bytes::Bytes;
use firstlight_model::api::TableSummary;
use tokio::net::TcpListener;
use tower_http::timeout::RequestBodyDeadlineLayer;

pub(crate) use self::load::Load;
use self::refusal::{Refused, parse};
use crate::metrics;
use crate::node::Context;
use crate::tls::Tls;

/// A request whose body takes longer is given up, however steadily it trickles.
const BODY_DEADLINE: Duration = Duration::from_secs(120);

type Node = State<Arc<Context>>;

pub(crate) async fn serve(context: Arc<Context>, listener: TcpListener, tls: Tls) {
    let routes = Router::new()
        .route("/v1/jobs", post(jobs::submit).get(jobs::list))
        .route("/v1/jobs/{job}", delete(jobs::cancel).get(operations::progress))
        .route("/v1/jobs/{job}/events", get(jobs::events))
        .route("/v1/jobs/{job}/log", get(jobs::log))
        .route("/v1/explain", post(jobs::explain))
        .route("/v1/tables", get(list_tables))
        .route("/v1/tables/{name}", put(add_table))
        .route("/v1/streams", get(streams::list))
        .route("/v1/streams/{name}", put(streams::create).get(streams::show).delete(streams::remove))
        .route("/v1/streams/{name}/records", post(streams::ingest))
        .route("/v1/nodes", get(operations::nodes))
        .route("/v1/nodes/{name}/drain", post(operations::drain))
        .route("/v1/me", get(tokens::holder))
        .route("/v1/tokens", post(tokens::create).get(tokens::list))
        .route("/v1/tokens/{id}", delete(tokens::revoke))
        .route("/metrics", get(report_metrics))
        .fallback(async || Refused::new(StatusCode::NOT_FOUND, "there is no such path; docs/api.md lists them"))
        .layer(middleware::from_fn_with_state(context.clone(), guard::admit))
        .route("/healthz", get(operations::health))
        .route("/readyz", get(operations::readiness))
        .merge(page::routes())
        .layer(middleware::from_fn(page::allow_other_origins))
        .layer(RequestBodyDeadlineLayer::new(BODY_DEADLINE))
        .with_state(context.clone());
    connections::accept(&context, listener, tls, routes).await;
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
