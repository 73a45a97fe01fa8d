//! Requests from those who run the cluster: how jobs and nodes are doing, and draining.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use firstlight_model::access::Role;
use firstlight_model::api::NodeSummary;
use firstlight_model::progress::{MapProgress, NodeProgress, Progress, ReducerProgress};
use firstlight_model::{Failure, NodeId, Plan};
use firstlight_protocol::{Ending, JobState, MapPurpose};
use futures::future::join_all;
use serde::Deserialize;
use tokio::time::timeout;

use super::Node;
use super::jobs::find;
use super::refusal::Refused;
use crate::cluster::access::Caller;
use crate::cluster::load::{self, NO_JOB};
use crate::cluster::membership::{Member, Members};
use crate::cluster::wire::{Request, encode};
use crate::jobs::follow::current_job_state;
use crate::jobs::job::summary;

const DRAIN_REPLY_WAIT: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Wanted {
    load: bool,
}

/// Whether the process answers at all. Restarting it would mend nothing else.
#[utoipa::path(get, path = "/healthz", responses((status = OK, body = String)))]
pub(super) async fn health() -> &'static str {
    "ok\n"
}

/// Whether to send clients here. Anyone may ask, so the reply gives no particulars.
#[utoipa::path(get, path = "/readyz", responses((status = OK, body = String), (status = 503, body = String)))]
pub(super) async fn readiness(State(context): Node) -> (StatusCode, &'static str) {
    if context.lifecycle.draining.is_cancelled() {
        return (StatusCode::SERVICE_UNAVAILABLE, "draining\n");
    }
    match context.membership.is_alive(context.id).await {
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
pub(super) async fn nodes(State(context): Node, Query(wanted): Query<Wanted>) -> Json<Vec<NodeSummary>> {
    let members = context.membership.members();
    let summaries = members.iter().map(async |member: &Member| {
        let reply = if wanted.load { load::ask(&context, member.id, NO_JOB).await } else { None };
        NodeSummary { load: reply.map(|(load, _)| load), ..member.summary() }
    });
    Json(join_all(summaries.collect::<Vec<_>>()).await)
}

/// Has a node hand its work over, and leave.
#[utoipa::path(
    post,
    path = "/v1/nodes/{name}/drain",
    params(("name" = String, Path)),
    responses((status = OK, body = NodeSummary))
)]
pub(super) async fn drain(State(context): Node, Path(name): Path<String>) -> Result<Json<NodeSummary>, Refused> {
    let members = context.membership.members();
    let unknown =
        || Refused::new(StatusCode::NOT_FOUND, format!("there is no node {name}; `firstlight nodes` lists them"));
    let member = members.iter().find(|member| member.name == name).ok_or_else(unknown)?;
    let mut call = context.exchange.call(member.id, NO_JOB, encode(&Request::Drain));
    let silent = |_| Failure::Transient(format!("node {name} does not answer; if it is frozen, kill it"));
    timeout(DRAIN_REPLY_WAIT, call.recv()).await.map_err(silent)??;
    Ok(Json(member.summary()))
}

/// How far a job has got, and where it runs.
#[utoipa::path(get, path = "/v1/jobs/{job}", params(("job" = String, Path)), responses((status = OK, body = Progress)))]
pub(super) async fn progress(
    State(context): Node,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Json<Progress>, Refused> {
    let job = find(&context, &id).await?;
    if job.plan.work.is_user_code() {
        // Its error may quote files that are in no table.
        caller.require(Role::Programmer, "looking into a program")?;
    }
    let (job_state, members) = (current_job_state(&context, &job).await?, context.membership.members());
    let holders = job_state
        .reduce_tasks
        .iter()
        .map(|reduce_task| reduce_task.node)
        .chain(job_state.map_tasks.iter().map(|map_task| map_task.node));
    let nodes: BTreeSet<NodeId> = holders.chain(job_state.costs.keys().copied()).collect();
    let nodes = nodes.into_iter().map(async |node| {
        let reply = if job_state.ending.is_none() { load::ask(&context, node, job.id).await } else { None };
        NodeProgress {
            node: members.name_of(node),
            chunks_left: job_state
                .map_tasks
                .iter()
                .filter(|map_task| map_task.node == node)
                .map(|map_task| map_task.todo.len())
                .sum(),
            shuffle_bytes: job_state.costs.get(&node).map_or(0, |costs| costs.shuffle_bytes),
            held: reply.map(|(_, held)| held),
        }
    });
    let nodes = join_all(nodes.collect::<Vec<_>>()).await;
    let reducers = job_state
        .reduce_tasks
        .iter()
        .map(|reduce_task| ReducerProgress { node: members.name_of(reduce_task.node), moves: reduce_task.moves });
    Ok(Json(Progress {
        summary: summary(job.id, &job.plan, &job_state, &members),
        error: if let Some(Ending::Failed(why)) = &job_state.ending { Some(why.clone()) } else { None },
        seq: job_state.commit.seq,
        usable: job_state.usable,
        takeovers: job_state.epoch.saturating_sub(1),
        stats: job_state.stats(),
        maps: maps(&job.plan, &job_state, &members),
        reducers: reducers.collect(),
        nodes,
    }))
}

fn maps(plan: &Plan, job_state: &JobState, members: &Members) -> Vec<MapProgress> {
    let end = job_state
        .window_progress
        .as_ref()
        .map_or_else(|| plan.scan.end(), |window_progress| window_progress.target_frontier.end.clone());
    let counts = end.prefixes().iter().zip(job_state.commit.cut.prefixes());
    let mut maps: Vec<_> = counts.map(|(&chunks, &committed)| MapProgress { chunks, committed, node: None }).collect();
    for map_task in job_state.map_tasks.iter().filter(|map_task| matches!(map_task.purpose, MapPurpose::Advance { .. }))
    {
        let name = members.name_of(map_task.node);
        for span in map_task.todo.spans() {
            maps[span.map as usize].node = Some(name.clone());
        }
    }
    maps
}
