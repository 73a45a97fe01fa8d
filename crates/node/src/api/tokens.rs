//! Requests about tokens.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::access::{Grant, NewToken, TokenSummary};

use super::Node;
use super::refusal::{Refused, parse};
use crate::access::Caller;

/// Whose token the request carries, and what it allows.
pub(super) async fn holder(Extension(caller): Extension<Caller>) -> Json<Grant> {
    Json(Grant { user: caller.user, role: caller.role })
}

pub(super) async fn create(State(context): Node, body: Bytes) -> Result<Json<NewToken>, Refused> {
    Ok(Json(context.access.create(parse(&body)?).await?))
}

pub(super) async fn list(State(context): Node) -> Result<Json<Vec<TokenSummary>>, Refused> {
    Ok(Json(context.access.list().await?))
}

pub(super) async fn revoke(State(context): Node, Path(id): Path<String>) -> Result<Json<TokenSummary>, Refused> {
    // The id is not repeated, in case it is the token itself.
    let unknown = || Refused::new(StatusCode::NOT_FOUND, "no token has that id; `firstlight token list` shows them");
    Ok(Json(context.access.revoke(&id).await?.ok_or_else(unknown)?))
}
