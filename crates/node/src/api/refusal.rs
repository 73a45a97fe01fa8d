//! Replies that are not a success.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use firstlight_model::Failure;
use firstlight_model::api::Refusal;
use firstlight_postgres::code;
use serde::de::DeserializeOwned;

use crate::cluster::access::Forbidden;
use crate::jobs::submit::SubmitError;

pub(super) struct Refused {
    status: StatusCode,
    message: String,
}

impl Refused {
    pub(super) fn new(status: StatusCode, message: impl Into<String>) -> Refused {
        Refused { status, message: message.into() }
    }
}

impl From<Failure> for Refused {
    fn from(failure: Failure) -> Refused {
        match failure {
            Failure::Permanent(message) => Refused::new(StatusCode::BAD_REQUEST, message),
            Failure::Transient(message) => Refused::new(StatusCode::SERVICE_UNAVAILABLE, message),
        }
    }
}

impl From<SubmitError> for Refused {
    fn from(error: SubmitError) -> Refused {
        match error {
            SubmitError::KeyReused => {
                Refused::new(StatusCode::CONFLICT, "that Idempotency-Key was used for another request; send a new key")
            }
            SubmitError::Failed(failure) => failure.into(),
        }
    }
}

impl From<Forbidden> for Refused {
    fn from(forbidden: Forbidden) -> Refused {
        Refused::new(StatusCode::FORBIDDEN, forbidden.to_string())
    }
}

impl From<Refused> for firstlight_postgres::Error {
    fn from(Refused { status, message }: Refused) -> Self {
        match status {
            StatusCode::FORBIDDEN => Self::new(code::INSUFFICIENT_PRIVILEGE, message),
            StatusCode::TOO_MANY_REQUESTS => Self::new(code::CONFIGURATION_LIMIT_EXCEEDED, message),
            StatusCode::SERVICE_UNAVAILABLE => Failure::Transient(message).into(),
            _ => Failure::Permanent(message).into(),
        }
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        (self.status, Json(Refusal { message: self.message })).into_response()
    }
}

/// Reads a body as JSON, whatever its `Content-Type` claims, since `curl -d` claims otherwise.
pub(super) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refused> {
    serde_json::from_slice(body)
        .map_err(|error| Refused::new(StatusCode::BAD_REQUEST, format!("cannot read the request: {error}")))
}
