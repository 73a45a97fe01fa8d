//! The middleware that every request passes before its handler: authentication, authorisation, and the user's quota.
//!
//! Invariant: a route that [`needed_role`] does not name is for administrators only, so a forgotten route is closed.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::Response;
use firstlight_model::access::Role;
use futures::StreamExt;

use super::confirming::run_confirmed;
use crate::admission::Quotas;
use crate::admission::connections::Connection;
use crate::auth::Tokens;
use crate::refusal::Refused;

/// The media type of an Arrow IPC stream, which [`until_revoked`] must abort rather than end.
pub(super) const ARROW_STREAM: &str = "application/vnd.apache.arrow.stream";

/// The least role that may use a route, or `None` if any token may. Checks that depend on the body or on the job are
/// left to the handlers.
pub(super) fn needed_role(method: &Method, route: &str) -> Option<Role> {
    match (method.as_str(), route) {
        ("GET", "/v1/me" | "/v1/nodes" | "/v1/openapi.json" | "/metrics") => None,
        ("POST", "/v1/streams/{name}/records") | ("GET", "/v1/streams/{name}/columns") => Some(Role::Ingest),
        (
            "GET",
            "/v1/jobs"
            | "/v1/jobs/{job}"
            | "/v1/jobs/{job}/events"
            | "/v1/jobs/{job}/result"
            | "/v1/names/{name}"
            | "/v1/tables"
            | "/v1/tables/{name}"
            | "/v1/streams"
            | "/v1/streams/{name}",
        )
        | ("POST", "/v1/jobs" | "/v1/explain" | "/v1/tables/{name}/sample")
        | ("PUT", "/v1/tables/{name}/file")
        | ("DELETE", "/v1/jobs/{job}" | "/v1/tables/{name}") => Some(Role::Analyst),
        ("GET", "/v1/sinks") | (_, "/v1/sinks/{name}") => Some(Role::Analyst),
        ("GET", "/v1/jobs/{job}/log") => Some(Role::Programmer),
        _ => Some(Role::Administrator),
    }
}

/// Runs the request's handler if its token, role and quota allow, and gives the handler the `Caller`.
pub(super) async fn admit(
    State(tokens): State<Arc<Tokens>>,
    State(quotas): State<Arc<Quotas>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refused> {
    let caller = match bearer_token(&request) {
        Some(token) => tokens.authenticate(token).await?,
        None => None,
    };
    let Some(caller) = caller else { return Err(Refused::unauthorized()) };
    // An operator needs an isolated node's metrics most of all.
    if request.uri().path() != "/metrics" {
        caller.check_in_touch()?;
    }
    if let Some(connection) = request.extensions().get::<Arc<Connection>>() {
        connection.authenticated_as(&quotas, &caller.user)?;
    }
    if let Some(route) = request.extensions().get::<MatchedPath>()
        && let Some(role) = needed_role(request.method(), route.as_str())
    {
        caller.require(role, &format!("{} {}", request.method(), route.as_str()))?;
    }
    let slot = quotas.admit_request(&caller.user)?;
    request.extensions_mut().insert(caller.clone());
    // A revocation also ends a request whose body is still arriving.
    let has_body = !request.body().is_end_stream();
    let response = tokio::select! {
        biased;
        () = caller.clone().revoked(), if has_body => return Err(Refused::unauthorized()),
        response = run_confirmed(caller.clone(), request, next) => response?,
    };
    let is_arrow = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == ARROW_STREAM);
    // A body of unknown length is a stream that outlives its handler. It keeps the request's slot, and ends if the
    // token is revoked.
    Ok(response.map(|body| match body.size_hint().exact() {
        Some(_) => body,
        None => until_revoked(body, is_arrow, async move {
            let _slot = slot;
            caller.revoked().await;
        }),
    }))
}

/// Cuts a streamed body short once its token is `revoked`. The client then reconnects, and is told why.
///
/// A truncated Arrow stream looks complete to its readers, so it needs `must_abort`, which breaks the connection
/// instead of ending the body.
fn until_revoked(body: Body, must_abort: bool, revoked: impl Future<Output = ()> + Send + 'static) -> Body {
    let unsent = (body.into_data_stream(), Box::pin(revoked));
    Body::from_stream(futures::stream::try_unfold(unsent, move |(mut pieces, mut revoked)| async move {
        let piece = tokio::select! {
            biased;
            () = &mut revoked => if must_abort { Some(Err(axum::Error::new("the token was revoked"))) } else { None },
            piece = pieces.next() => piece,
        };
        Ok::<_, axum::Error>(piece.transpose()?.map(|piece| (piece, (pieces, revoked))))
    }))
}

fn bearer_token(request: &Request) -> Option<&[u8]> {
    let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.as_bytes().split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then_some(token)
}
