//! Handlers for operators: health checks, the list of nodes, draining, and metrics.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use firstlight_model::api::NodeSummary;
use firstlight_node::api::ClusterApi;
use serde::Deserialize;

use super::streams::IngestBudget;
use crate::refusal::Refused;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct NodesParameters {
    // Adds how busy each node is; neither that gain nor its cost was measured, and no journal entry covers it. Off
    // because every member must then be asked. Turn it on to show a cluster's status, and not just to find its nodes.
    load: bool,
}

#[derive(Deserialize)]
pub(super) struct DrainParameters {
    incarnation: Option<u32>,
}

/// Liveness: whether the process answers at all. A restart would mend no other fault, so nothing else is checked.
#[utoipa::path(get, path = "/healthz", responses((status = OK, body = String)))]
pub(super) async fn health() -> &'static str {
    "ok\n"
}

/// Readiness: whether to send clients here. It needs no token, so the reply gives no details.
#[utoipa::path(get, path = "/readyz", responses((status = OK, body = String), (status = 503, body = String)))]
pub(super) async fn readiness(State(cluster): State<ClusterApi>) -> (StatusCode, &'static str) {
    if cluster.is_draining() {
        return (StatusCode::SERVICE_UNAVAILABLE, "draining\n");
    }
    match cluster.holds_lease().await {
        Ok(true) => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "holds no lease in the metadata store\n"),
    }
}

/// The members.
#[utoipa::path(
    get,
    path = "/v1/nodes",
    operation_id = "list_nodes",
    params(("load" = Option<bool>, Query, description = "Ask each how busy it is.")),
    responses((status = OK, body = Vec<NodeSummary>))
)]
/// The members of the cluster.
pub(super) async fn nodes(
    State(cluster): State<ClusterApi>,
    Query(parameters): Query<NodesParameters>,
) -> Json<Vec<NodeSummary>> {
    Json(cluster.nodes(parameters.load).await)
}

/// Has a node hand its work over, and leave.
#[utoipa::path(
    post,
    path = "/v1/nodes/{name}/drain",
    params(
        ("name" = String, Path),
        ("incarnation" = Option<u32>, Query, description = "Refuses the request if the node has started again since."),
    ),
    responses((status = OK, body = NodeSummary))
)]
/// Asks a node to hand its work over, and leave.
pub(super) async fn drain(
    State(cluster): State<ClusterApi>,
    Path(name): Path<String>,
    Query(parameters): Query<DrainParameters>,
) -> Result<Json<NodeSummary>, Refused> {
    let unknown =
        || Refused::new(StatusCode::NOT_FOUND, format!("there is no node {name}; `firstlight nodes` lists them"));
    Ok(Json(cluster.drain(&name, parameters.incarnation).await?.ok_or_else(unknown)?))
}

/// This node's metrics, for Prometheus.
#[utoipa::path(
    get, path = "/metrics", responses((status = OK, body = String, content_type = "application/openmetrics-text"))
)]
pub(super) async fn report_metrics(
    State(cluster): State<ClusterApi>,
    State(ingest): State<IngestBudget>,
) -> impl IntoResponse {
    let text = cluster.metrics(ingest.held_bytes());
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
