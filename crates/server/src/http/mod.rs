//! The HTTP API, as `docs/api.md` lists it.
//!
//! Invariant: every route passes [`guard`], which checks its token and role, except the health checks and the web
//! page's files, which hold no data.

mod cluster;
mod confirming;
mod connection;
mod guard;
mod jobs;
mod json_lines;
mod openapi;
mod result;
mod sinks;
mod streams;
mod tables;
mod tokens;
mod web_page;

use std::sync::Arc;

use axum::extract::FromRef;
use axum::http::StatusCode;
use axum::{Extension, Router, middleware};
use firstlight_node::api::{CatalogApi, ClusterApi, JobsApi, NodeApi, SinksApi, StreamsApi};
use tower_http::timeout::RequestBodyDeadlineLayer;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::connection::serve;
use self::streams::IngestBudget;
use crate::admission::{BODY_DEADLINE, Quotas};
use crate::auth::Tokens;
use crate::refusal::Refused;

/// Declares the router's state, from which each handler extracts just the fields that it uses, by their types.
macro_rules! router_state {
    ($($field:ident: $type:ty),*) => {
        #[derive(Clone)]
        struct RouterState { $($field: $type),* }

        $(impl FromRef<RouterState> for $type {
            fn from_ref(state: &RouterState) -> $type {
                state.$field.clone()
            }
        })*
    };
}

router_state! {
    jobs: JobsApi,
    catalog: CatalogApi,
    streams: StreamsApi,
    sinks: SinksApi,
    cluster: ClusterApi,
    tokens: Arc<Tokens>,
    quotas: Arc<Quotas>,
    ingest_budget: IngestBudget
}

/// Every route. Batches of records that are being ingested may hold `ingest_bytes` of memory between them.
pub(crate) fn routes(api: &NodeApi, tokens: Arc<Tokens>, quotas: Arc<Quotas>, ingest_bytes: u64) -> Router {
    let NodeApi { jobs, catalog, streams, sinks, cluster, .. } = api.clone();
    let ingest_budget = IngestBudget::new(ingest_bytes);
    let state = RouterState { jobs, catalog, streams, sinks, cluster, tokens, quotas, ingest_budget };
    // Each `routes!` both routes its handlers and describes them in OpenAPI. Its handlers share one path.
    let (guarded, guarded_described) = OpenApiRouter::new()
        .routes(routes!(jobs::submit, jobs::list))
        .routes(routes!(jobs::cancel, jobs::progress))
        .routes(routes!(jobs::events))
        .routes(routes!(result::as_arrow))
        .routes(routes!(jobs::log))
        .routes(routes!(jobs::explain))
        .routes(routes!(tables::list_tables))
        .routes(routes!(tables::add_table, tables::show_table, tables::drop_table))
        .routes(routes!(tables::upload_table))
        .routes(routes!(tables::look_up_name))
        .routes(routes!(tables::update_sample))
        .routes(routes!(streams::list))
        .routes(routes!(streams::create, streams::alter, streams::show, streams::remove))
        .routes(routes!(streams::ingest))
        .routes(routes!(streams::columns))
        .routes(routes!(streams::recover))
        .routes(routes!(streams::resume))
        .routes(routes!(sinks::list))
        .routes(routes!(sinks::create, sinks::show, sinks::remove))
        .routes(routes!(sinks::destinations, sinks::allow, sinks::disallow))
        .routes(routes!(cluster::nodes))
        .routes(routes!(cluster::drain))
        .routes(routes!(tokens::holder))
        .routes(routes!(tokens::create, tokens::list))
        .routes(routes!(tokens::revoke))
        .routes(routes!(cluster::report_metrics))
        .routes(routes!(openapi::describe))
        .split_for_parts();
    let (open, open_described) =
        OpenApiRouter::new().routes(routes!(cluster::health)).routes(routes!(cluster::readiness)).split_for_parts();
    // A layer wraps only what was added before it, so the routes that are merged after the guard need no token.
    guarded
        .layer(Extension(Arc::new(openapi::complete(guarded_described, open_described))))
        .fallback(async || Refused::new(StatusCode::NOT_FOUND, "there is no such path; docs/api.md lists them"))
        .layer(middleware::from_fn_with_state(state.clone(), guard::admit))
        .merge(open)
        .merge(web_page::routes())
        .layer(middleware::from_fn(web_page::allow_other_origins))
        .layer(RequestBodyDeadlineLayer::new(BODY_DEADLINE))
        .with_state(state)
}
