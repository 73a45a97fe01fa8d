//! Posts windows to a URL.
//!
//! Invariant: a request goes to that URL and nowhere else. No redirect is followed and no proxy is used. Neither the URL,
//! which may hold a secret, nor the reply's body appears in an error.

use std::error::Error;
use std::sync::LazyLock;
use std::time::Duration;

use firstlight_model::Failure;
use reqwest::Client;
use reqwest::header::CONTENT_TYPE;
use reqwest::redirect::Policy;

const TIMEOUT: Duration = Duration::from_secs(30);

static CLIENT: LazyLock<reqwest::Result<Client>> = LazyLock::new(|| {
    Client::builder().no_proxy().redirect(Policy::none()).user_agent("firstlight").timeout(TIMEOUT).build()
});

/// Posts `json`, with `key` as its `Idempotency-Key`. Any reply but a 2xx is a failure.
pub async fn post(url: &str, key: &str, json: Vec<u8>) -> Result<(), Failure> {
    let client = CLIENT.as_ref().map_err(|error| Failure::Transient(format!("cannot make an HTTP client: {error}")))?;
    let request = client.post(url).header(CONTENT_TYPE, "application/json").header("Idempotency-Key", key).body(json);
    let reply = request.send().await.map_err(|error| {
        let error = error.without_url();
        let cause = std::iter::successors(Some(&error as &dyn Error), |&error| error.source()).last();
        Failure::Transient(format!("cannot reach the webhook: {}", cause.unwrap_or(&error)))
    })?;
    match reply.status() {
        status if status.is_success() => Ok(()),
        status if status.is_redirection() => {
            Err(Failure::Transient(format!("the webhook answered {status}, and a sink follows no redirect")))
        }
        status => Err(Failure::Transient(format!("the webhook answered {status}"))),
    }
}
