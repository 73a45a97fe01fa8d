//! Handlers for `/v1/jobs` and `/v1/explain`: starting, following, inspecting and cancelling jobs.
//!
//! Invariant: a program can read files that are in no table, so only a programmer may run one or see what it produced.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::access::Role;
use firstlight_model::api::{Event, Explanation, JobPage, JobSummary, Submission, Submitted};
use firstlight_model::progress::Progress;
use firstlight_node::api::{JobHandle, JobsApi};
use futures::StreamExt;
use futures::stream::BoxStream;
use serde::Deserialize;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::json_lines;
use super::openapi::Rows;
use crate::admission::Quotas;
use crate::auth::Caller;
use crate::refusal::{Refused, parse};

/// While there is no event, a space is sent this often. JSON parsers skip it, and it tells the client that the node is
/// not frozen.
const KEEPALIVE: Duration = Duration::from_millis(500);

const QUERY_BYTES_MAX: usize = 2 << 20;

/// A program's submit includes its files, so it may be larger than a query's.
const PROGRAM_BYTES_MAX: usize = 64 << 20;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct EventParameters {
    // Saves the second request, for a new job's events; the gain was not measured, and no journal entry covers it. Off
    // because a plain submit replies with just the id. Turn it on in a client that reads the events at once.
    follow: bool,
    after: u64,
    // Lets a client fetch a large result as Arrow: a million rows became a Python table in 0.5 s, against 2.1 to 2.3
    // from JSON (journal/65-results-stay-arrow.md). Off because the rows then need a second request. Turn it on in a
    // client that reads Arrow.
    omit_large: bool,
}

/// Starts a job: a query, another statement, or a program.
#[utoipa::path(
    post,
    path = "/v1/jobs",
    request_body = Submission,
    params(
        ("follow" = Option<bool>, Query, description = "Reply with its events, one a line, instead of its id."),
        ("omit_large" = Option<bool>, Query, description = "As for a job's events."),
        (
            "Idempotency-Key" = Option<String>,
            Header,
            description = "A repeat with this key, at any node, adds nothing. With another body, it gets 409."
        )
    ),
    responses((status = OK, content((Submitted = "application/json"), (Event<Rows> = "application/x-ndjson"))))
)]
pub(super) async fn submit(
    State(jobs): State<JobsApi>,
    State(quotas): State<Arc<Quotas>>,
    Extension(caller): Extension<Caller>,
    Query(parameters): Query<EventParameters>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Refused> {
    let key = headers.get("idempotency-key").map(|key| key.as_bytes().to_vec());
    // The body must be read before it is known to be a program, so the limit goes by the caller's role.
    let bytes_max = if caller.role.includes(Role::Programmer) { PROGRAM_BYTES_MAX } else { QUERY_BYTES_MAX };
    let (body, reservation) = quotas.read(&caller.user, body, bytes_max).await?;
    let submission: Submission = parse(&body)?;
    if submission.program.is_some() {
        caller.require(Role::Programmer, "running a program")?;
    }
    let jobs = jobs.in_session(caller.session());
    // If the client hangs up, this future is dropped. That must stop the planning, but not a submit that has begun to
    // store its job, which would then have no coordinator until a takeover.
    let abandoned = CancellationToken::new();
    let _abandon_on_drop = abandoned.clone().drop_guard();
    let (shared_quotas, user) = (quotas.clone(), caller.user.clone());
    let submitting = tokio::spawn(async move {
        let _reservation = reservation;
        shared_quotas.submit(&jobs, &user, key.as_deref(), submission, &abandoned).await
    });
    let stopping = |_| Refused::new(StatusCode::SERVICE_UNAVAILABLE, "this node is stopping; submit to another");
    let accepted = submitting.await.map_err(stopping)??;
    let job = accepted.job().clone();
    if !parameters.follow {
        return Ok(Json(Submitted { job: job.id().to_string() }).into_response());
    }
    // A repeated submit finds its job already running, and joins it as any other follower would.
    let events = match accepted.follow_from_start() {
        Some(events) => events,
        None => job.follow_after(0).await?,
    };
    Ok(event_stream(json_lines::write(events, parameters.omit_large, quotas, caller.user)))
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
    State(jobs): State<JobsApi>,
    State(quotas): State<Arc<Quotas>>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(parameters): Query<EventParameters>,
) -> Result<Response, Refused> {
    let job = find_to_read(&jobs, &caller, &id).await?;
    // Under a name, window numbers continue from one job to the next, while each job counts its own from one. A reader
    // that resumes by name may have left off among the windows of an earlier job.
    let (before, recovered_at) =
        job.plan().continuous.as_ref().map_or((0, 0), |it| (it.windows_before, it.recovered_at));
    let is_by_name = job.plan().options.name.as_ref().is_some_and(|name| name.eq_ignore_ascii_case(&id));
    if is_by_name && (1..recovered_at).contains(&parameters.after) {
        let why = format!(
            "since its stream was recovered, {id} has had only the windows after {recovered_at}. Window {} was the lost \
             cluster's. Follow the query from its start",
            parameters.after
        );
        return Err(Refused::new(StatusCode::CONFLICT, why));
    }
    if is_by_name && (1..before).contains(&parameters.after) {
        let why = format!(
            "windows {} to {before} of {id} were published by earlier jobs of that name. Follow those by their ids, \
             which `firstlight jobs` lists, or resume after {before}",
            parameters.after + 1
        );
        return Err(Refused::new(StatusCode::CONFLICT, why));
    }
    if is_by_name && parameters.after > before {
        let last = before + job.windows_published().await?;
        if parameters.after > last {
            let why = format!(
                "{id} has had only {last} windows, so window {} was another cluster's, or one of a cluster that has \
                 been recovered since. Follow the query from its start",
                parameters.after
            );
            return Err(Refused::new(StatusCode::CONFLICT, why));
        }
    }
    let events = job.follow_after(parameters.after.saturating_sub(before)).await?;
    Ok(event_stream(json_lines::write(events, parameters.omit_large, quotas, caller.user)))
}

/// What a job's programs have written to standard error.
#[utoipa::path(
    get, path = "/v1/jobs/{job}/log", params(("job" = String, Path)), responses((status = OK, body = String))
)]
pub(super) async fn log(
    State(jobs): State<JobsApi>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Response, Refused> {
    let entries = find(&jobs, &caller, &id).await?.log().await?;
    Ok(([(header::CONTENT_TYPE, "text/plain; charset=utf-8")], Body::from_stream(entries)).into_response())
}

/// Stops a job at its last estimate.
#[utoipa::path(
    delete, path = "/v1/jobs/{job}", params(("job" = String, Path)), responses((status = OK, body = Submitted))
)]
pub(super) async fn cancel(
    State(jobs): State<JobsApi>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Response, Refused> {
    let job = find(&jobs, &caller, &id).await?;
    caller.require_owner(&job.plan().user)?;
    job.cancel().await?;
    Ok(Json(Submitted { job: id }).into_response())
}

/// How a query would run.
#[utoipa::path(post, path = "/v1/explain", request_body = Submission, responses((status = OK, body = Explanation)))]
pub(super) async fn explain(
    State(jobs): State<JobsApi>,
    State(quotas): State<Arc<Quotas>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Explanation>, Refused> {
    let (body, _reservation) = quotas.read(&caller.user, body, QUERY_BYTES_MAX).await?;
    Ok(Json(Explanation { text: jobs.explain(&caller.user, parse(&body)?).await? }))
}

/// Every job, or a page of them, the oldest first.
#[utoipa::path(
    get,
    path = "/v1/jobs",
    operation_id = "list_jobs",
    params(
        ("limit" = Option<usize>, Query, description = "Of the ended jobs, list only so many of the newest."),
        ("before" = Option<String>, Query, description = "List only ended jobs that were `submitted` before this."),
        ("matching" = Option<String>, Query, description = "List only jobs whose id, user, name or query has this text.")
    ),
    responses((status = OK, body = Vec<JobSummary>))
)]
pub(super) async fn list(
    State(jobs): State<JobsApi>,
    Extension(caller): Extension<Caller>,
    Query(page): Query<JobPage>,
) -> Result<Json<Vec<JobSummary>>, Refused> {
    Ok(Json(jobs.list(&page, caller.viewer()).await?))
}

/// How far a job has got, and where it runs.
#[utoipa::path(get, path = "/v1/jobs/{job}", params(("job" = String, Path)), responses((status = OK, body = Progress)))]
pub(super) async fn progress(
    State(jobs): State<JobsApi>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Json<Progress>, Refused> {
    let job = find(&jobs, &caller, &id).await?;
    if job.plan().work.is_user_code() {
        // A program's error may quote files that are in no table.
        caller.require(Role::Programmer, "looking into a program")?;
    }
    Ok(Json(job.progress().await?))
}

/// The job with this id or name, or else a 404. Another's private job is as good as none.
async fn find(jobs: &JobsApi, caller: &Caller, id: &str) -> Result<JobHandle, Refused> {
    let unknown = || {
        Refused::new(
            StatusCode::NOT_FOUND,
            format!("there is no job {id}, or it has been collected; `firstlight jobs` lists them"),
        )
    };
    let is_visible = |job: &JobHandle| caller.viewer().may_see_job(&job.plan().user, job.plan().is_private);
    jobs.find(id).await?.filter(is_visible).ok_or_else(unknown)
}

/// Like [`find`], for a caller who is about to read the job's answers.
pub(super) async fn find_to_read(jobs: &JobsApi, caller: &Caller, id: &str) -> Result<JobHandle, Refused> {
    let job = find(jobs, caller, id).await?;
    if job.plan().work.is_user_code() {
        // A program may have read files that are in no table.
        caller.require(Role::Programmer, "following a program")?;
    }
    Ok(job)
}

/// A streaming response of one JSON line for each event, with keepalives in between.
fn event_stream(lines: BoxStream<'static, Bytes>) -> Response {
    let lines = futures::stream::unfold(lines, async |mut lines| {
        let line = timeout(KEEPALIVE, lines.next()).await.unwrap_or(Some(Bytes::from_static(b" ")))?;
        Some((Ok::<_, Infallible>(line), lines))
    });
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}
