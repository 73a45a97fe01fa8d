//! Replies that are not a success.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use firstlight_model::Failure;
use firstlight_model::api::Refusal;
use firstlight_node::api::SubmitError;
use serde::de::DeserializeOwned;

use crate::auth::Forbidden;

pub(crate) struct Refused {
    pub(crate) status: StatusCode,
    pub(crate) message: String,
}

impl Refused {
    pub(crate) fn new(status: StatusCode, message: impl Into<String>) -> Refused {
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

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        (self.status, Json(Refusal { message: self.message })).into_response()
    }
}

/// Reads a body as JSON, whatever its `Content-Type` claims, since `curl -d` claims otherwise.
pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refused> {
    serde_json::from_slice(body)
        .map_err(|error| Refused::new(StatusCode::BAD_REQUEST, format!("cannot read the request: {error}")))
}
