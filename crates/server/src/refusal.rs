//! The error that a refused request gets: an HTTP status, and a message that says what to do next.
//!
//! Invariant: 429 and 503 mean that the same request may succeed later, or at another node, so clients retry them.
//! The PostgreSQL port translates the status into a SQLSTATE.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use firstlight_model::api::Refusal;
use firstlight_model::{Failure, JobId};
use firstlight_node::api::SubmitError;
use serde::de::DeserializeOwned;

use crate::auth::{Forbidden, Unconfirmed};

/// A submit that is refused for overload should come back after about one round of the queued jobs' refreshes.
const OVERLOAD_RETRY_S: u32 = 5;

/// A refusal. Over HTTP, its body is the JSON of [`Refusal`].
pub(crate) struct Refused {
    pub(crate) status: StatusCode,
    pub(crate) message: String,
    /// The `Retry-After` of a 429.
    retry_after_s: u32,
    /// The job that a refused submit may have started nonetheless.
    pub(crate) unconfirmed_job: Option<JobId>,
}

impl Refused {
    pub(crate) fn new(status: StatusCode, message: impl Into<String>) -> Refused {
        Refused { status, message: message.into(), retry_after_s: 1, unconfirmed_job: None }
    }

    pub(crate) fn unauthorized() -> Refused {
        let advice = "the token is missing, wrong or revoked; set FIRSTLIGHT_TOKEN to one from \
                      `firstlight token create`, or to the one in the cluster's cluster.json";
        Refused::new(StatusCode::UNAUTHORIZED, advice)
    }
}

impl From<Failure> for Refused {
    fn from(failure: Failure) -> Refused {
        match failure {
            Failure::Permanent(message) => Refused::new(StatusCode::BAD_REQUEST, message),
            Failure::Transient(message) | Failure::Outage(message) | Failure::Damaged(message) => {
                Refused::new(StatusCode::SERVICE_UNAVAILABLE, message)
            }
        }
    }
}

impl From<SubmitError> for Refused {
    fn from(error: SubmitError) -> Refused {
        match error {
            SubmitError::KeyReused => {
                Refused::new(StatusCode::CONFLICT, "that Idempotency-Key was used for another request; send a new key")
            }
            SubmitError::Overloaded => {
                let message = format!(
                    "the cluster has as many running and queued jobs as it can keep up with; try again in \
                     {OVERLOAD_RETRY_S} s, or cancel some of yours"
                );
                Refused { retry_after_s: OVERLOAD_RETRY_S, ..Refused::new(StatusCode::TOO_MANY_REQUESTS, message) }
            }
            SubmitError::Failed(failure) => failure.into(),
            SubmitError::Unconfirmed(job, failure) => Refused { unconfirmed_job: Some(job), ..failure.into() },
        }
    }
}

impl From<Forbidden> for Refused {
    fn from(forbidden: Forbidden) -> Refused {
        Refused::new(StatusCode::FORBIDDEN, forbidden.to_string())
    }
}

impl From<Unconfirmed> for Refused {
    fn from(unconfirmed: Unconfirmed) -> Refused {
        match unconfirmed {
            Unconfirmed::Revoked => Refused::unauthorized(),
            Unconfirmed::Unreachable(failure) => failure.into(),
        }
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let retry_after = (self.status == StatusCode::TOO_MANY_REQUESTS).then_some([(RETRY_AFTER, self.retry_after_s)]);
        let challenge = (self.status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (self.status, retry_after, challenge, Json(Refusal { message: self.message })).into_response()
    }
}

/// Parses a body as JSON whatever its `Content-Type` says, since `curl -d` sends that of a form.
pub(crate) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refused> {
    serde_json::from_slice(body)
        .map_err(|error| Refused::new(StatusCode::BAD_REQUEST, format!("cannot read the request: {error}")))
}
