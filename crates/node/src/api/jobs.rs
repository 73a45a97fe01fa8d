//! Requests about jobs.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::JobId;
use firstlight_model::access::Role;
use firstlight_model::api::{Event, Explanation, JobSummary, Submission, Submitted};
use futures::StreamExt;
use serde::Deserialize;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::description::Rows;
use super::load::check_room;
use super::refusal::{Refused, parse};
use super::{Node, json_lines};
use crate::cluster::access::Caller;
use crate::jobs::follow::{Start, current_job_state, follow};
use crate::jobs::hosting;
use crate::jobs::job::{Job, summary};
use crate::jobs::submit::{self, Accepted};
use crate::node::Context;
use crate::streams::continuous;

/// While there is no event, a space is sent this often. JSON ignores it, and a client can tell that the node is not frozen.
const KEEPALIVE: Duration = Duration::from_millis(500);

const QUERY_BYTES_MAX: usize = 2 << 20;

/// A program may bring its files.
const PROGRAM_BYTES_MAX: usize = 64 << 20;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Parameters {
    follow: bool,
    after: u64,
    omit_large: bool,
}

/// Starts a job: a query, or a program.
#[utoipa::path(
    post,
    path = "/v1/jobs",
    request_body = Submission,
    params(
        ("follow" = Option<bool>, Query, description = "Reply with its events, one a line, instead of its id."),
        ("omit_large" = Option<bool>, Query, description = "As for a job's events."),
        ("Idempotency-Key" = Option<String>, Header, description = "The same again, at any node, adds nothing. With another body: 409.")
    ),
    responses((status = OK, content((Submitted = "application/json"), (Event<Rows> = "application/x-ndjson"))))
)]
pub(super) async fn submit(
    State(context): Node,
    Extension(caller): Extension<Caller>,
    Query(parameters): Query<Parameters>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refused> {
    let key = headers.get("idempotency-key").map(|key| key.as_bytes());
    let bytes_max = if caller.role.includes(Role::Programmer) { PROGRAM_BYTES_MAX } else { QUERY_BYTES_MAX };
    let (body, _room) = context.load.read(&caller.user, body, bytes_max).await?;
    let submission: Submission = parse(&body)?;
    if submission.program.is_some() {
        caller.require(Role::Programmer, "running a program")?;
    }
    // If the client hangs up, this future is dropped, and that stops the planning.
    match start(&context, &caller, key, submission, &CancellationToken::new()).await? {
        Accepted { job, .. } if !parameters.follow => Ok(Json(Submitted { job: job.id.to_string() }).into_response()),
        Accepted { job, news: Some(news) } => {
            Ok(stream(context.clone(), job, Start::Birth(news), parameters.omit_large))
        }
        Accepted { job, news: None } => attach(context.clone(), job, 0, parameters.omit_large).await,
    }
}

/// Submits a job, if there is room for it.
pub(super) async fn start(
    context: &Arc<Context>,
    caller: &Caller,
    key: Option<&[u8]>,
    submission: Submission,
    abandoned: &CancellationToken,
) -> Result<Accepted, Refused> {
    let _turn = context.load.turn_to_submit().await;
    let (theirs, all) = (context.jobs.running_for(&caller.user), context.records.running_count());
    check_room("jobs running", &caller.user, theirs, all, context.max_jobs)?;
    Ok(submit::submit(context, &caller.user, key, submission, abandoned).await?)
}

/// A job's events, one a line, until it ends.
#[utoipa::path(
    get,
    path = "/v1/jobs/{job}/events",
    params(
        ("job" = String, Path),
        ("after" = Option<u64>, Query, description = "The last `seq` that was seen."),
        ("omit_large" = Option<bool>, Query, description = "Leave out a large `final`'s rows, to get them as Arrow.")
    ),
    responses((status = OK, body = Event<Rows>, content_type = "application/x-ndjson"))
)]
pub(super) async fn events(
    State(context): Node,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(parameters): Query<Parameters>,
) -> Result<Response, Refused> {
    let job = find_to_read(&context, &caller, &id).await?;
    // A reader that resumes by name may have left off in the windows of an earlier job.
    let before = job.plan.continuous.as_ref().map_or(0, |continuous| continuous.windows_before);
    if id != job.id.to_string() && (1..before).contains(&parameters.after) {
        let why = format!(
            "windows {} to {before} of {id} were published by earlier jobs of that name. Follow those by their ids, \
             which `firstlight jobs` lists, or resume after {before}",
            parameters.after + 1
        );
        return Err(Refused::new(StatusCode::CONFLICT, why));
    }
    attach(context, job, parameters.after.saturating_sub(before), parameters.omit_large).await
}

/// What a job's programs have written to standard error.
#[utoipa::path(
    get, path = "/v1/jobs/{job}/log", params(("job" = String, Path)), responses((status = OK, body = String))
)]
pub(super) async fn log(State(context): Node, Path(id): Path<String>) -> Result<Response, Refused> {
    let entries = hosting::log(context.records.store().clone(), find(&context, &id).await?.id).await?;
    Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], Body::from_stream(entries)).into_response())
}

/// Stops a job at its last estimate.
#[utoipa::path(
    delete, path = "/v1/jobs/{job}", params(("job" = String, Path)), responses((status = OK, body = Submitted))
)]
pub(super) async fn cancel(
    State(context): Node,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Json<Submitted>, Refused> {
    let job = find(&context, &id).await?;
    caller.require_owner(&job.plan.user)?;
    submit::cancel(&context, job.id).await?;
    Ok(Json(Submitted { job: id }))
}

/// How a query would run.
#[utoipa::path(post, path = "/v1/explain", request_body = Submission, responses((status = OK, body = Explanation)))]
pub(super) async fn explain(
    State(context): Node,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Explanation>, Refused> {
    let (body, _room) = context.load.read(&caller.user, body, QUERY_BYTES_MAX).await?;
    Ok(Json(Explanation { text: submit::explain(&context, &caller.user, parse(&body)?).await? }))
}

/// Every job, the oldest first.
#[utoipa::path(get, path = "/v1/jobs", operation_id = "list_jobs", responses((status = OK, body = Vec<JobSummary>)))]
pub(super) async fn list(State(context): Node) -> Result<Json<Vec<JobSummary>>, Refused> {
    let members = context.membership.members();
    // In this order, a job that ends meanwhile is in both lists rather than in neither.
    let (current, ended) = (context.records.current_jobs().await?, context.records.ended_jobs().await?);
    let current = current.iter().filter(|(job, ..)| !ended.contains_key(job));
    let mut jobs: Vec<_> = current.map(|(job, plan, job_state)| summary(*job, plan, job_state, &members)).collect();
    jobs.extend(ended.into_values().map(|ended| ended.value.summary));
    jobs.sort_by_key(|job| job.submitted);
    Ok(Json(jobs))
}

pub(super) async fn find(context: &Context, id: &str) -> Result<Arc<Job>, Refused> {
    let unknown = || {
        Refused::new(
            StatusCode::NOT_FOUND,
            format!("there is no job {id}, or it has been collected; `firstlight jobs` lists them"),
        )
    };
    let id: JobId = match id.parse().ok().filter(|_| id.len() == 16) {
        Some(id) => id,
        None => continuous::job_named(&context.records, id).await?.ok_or_else(unknown)?,
    };
    let plan = context.records.plan(id).await?.ok_or_else(unknown)?;
    Ok(context.jobs.share(id, Arc::new(plan)))
}

/// A job whose answers `caller` may see.
pub(super) async fn find_to_read(context: &Context, caller: &Caller, id: &str) -> Result<Arc<Job>, Refused> {
    let job = find(context, id).await?;
    if job.plan.work.is_user_code() {
        // It may have read files that are in no table.
        caller.require(Role::Programmer, "following a program")?;
    }
    Ok(job)
}

async fn attach(context: Arc<Context>, job: Arc<Job>, after: u64, omit_large: bool) -> Result<Response, Refused> {
    let job_state = current_job_state(&context, &job).await?;
    Ok(stream(context, job, Start::After(after, Box::new(job_state)), omit_large))
}

fn stream(context: Arc<Context>, job: Arc<Job>, start: Start, omit_large: bool) -> Response {
    let lines = json_lines::write(follow(context, job, start), omit_large);
    let lines = futures::stream::unfold(lines, async |mut lines| {
        let line = timeout(KEEPALIVE, lines.next()).await.unwrap_or(Some(Bytes::from_static(b" ")))?;
        Some((Ok::<_, Infallible>(line), lines))
    });
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}
