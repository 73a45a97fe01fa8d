//! Handlers for `/v1/tokens` and `/v1/me`.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use bytes::Bytes;
use firstlight_model::access::{Grant, NewToken, TokenSummary};

use crate::auth::{Caller, Tokens};
use crate::refusal::{Refused, parse};

/// Whose token the request carries, and what it allows.
#[utoipa::path(get, path = "/v1/me", responses((status = OK, body = Grant)))]
pub(super) async fn holder(Extension(caller): Extension<Caller>) -> Json<Grant> {
    Json(Grant { user: caller.user, role: caller.role, until_error: caller.until_error, intervals: caller.intervals })
}

/// Makes a token. It is shown only this once.
#[utoipa::path(
    post,
    path = "/v1/tokens",
    operation_id = "create_token",
    request_body = Grant,
    responses((status = OK, body = NewToken))
)]
pub(super) async fn create(State(tokens): State<Arc<Tokens>>, body: Bytes) -> Result<Json<NewToken>, Refused> {
    Ok(Json(tokens.create(parse(&body)?).await?))
}

/// Every token, without its secret.
#[utoipa::path(
    get, path = "/v1/tokens", operation_id = "list_tokens", responses((status = OK, body = Vec<TokenSummary>))
)]
pub(super) async fn list(State(tokens): State<Arc<Tokens>>) -> Result<Json<Vec<TokenSummary>>, Refused> {
    Ok(Json(tokens.list().await?))
}

/// Revokes a token, for good.
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", params(("id" = String, Path)), responses((status = OK, body = TokenSummary))
)]
pub(super) async fn revoke(
    State(tokens): State<Arc<Tokens>>,
    Path(id): Path<String>,
) -> Result<Json<TokenSummary>, Refused> {
    // The error does not echo the id, in case the client sent the token itself by mistake.
    let unknown = || Refused::new(StatusCode::NOT_FOUND, "no token has that id; `firstlight token list` shows them");
    Ok(Json(tokens.revoke(&id).await?.ok_or_else(unknown)?))
}
