//! Finds a member of the etcd cluster that answers.
//!
//! A frozen or cut-off member gives no error, only silence. So a request that is safe to repeat is *hedged*: each time
//! that it has waited a little, it also goes to the next member, and whichever answers is preferred from then on.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::header::AUTHORIZATION;
use reqwest::{Client, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::Instant;
use url::Url;

use super::login::{EtcdCredentials, Login};
use crate::meta::DEADLINE;

/// How long a request waits before it also goes to the next member.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// How long it waits after a refusal, so that an election is not met with a storm.
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// A little less than the caller's deadline, so that the error can say what etcd last answered.
const GIVE_UP_AFTER: Duration = DEADLINE.saturating_sub(Duration::from_millis(50));

/// How soon the kernel starts to probe a quiet connection, such as a watch's, whose other end may have vanished.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct Members {
    client: Client,
    urls: Vec<Url>,
    login: Option<Login>,
    /// By member, the token from our last login there. Each has its own, so that a frozen one holds up no other.
    sessions: Vec<tokio::sync::Mutex<Option<String>>>,
    preferred: watch::Sender<usize>,
    answered_at: Mutex<Instant>,
}

/// The reply that settled a hedged request.
pub(super) struct Answer<T> {
    pub reply: T,
    /// Whether another copy of the request may have taken effect, unseen.
    pub in_doubt: bool,
}

/// Why a request got no reply.
#[derive(Debug, thiserror::Error)]
pub(super) enum Trouble {
    /// It never reached a member.
    #[error("{0}")]
    Unsent(String),
    /// It may have taken effect.
    #[error("{0}")]
    Unknown(String),
    /// No member would take it.
    #[error("{0}")]
    Invalid(String),
    #[error("its lease has run out")]
    NoSuchLease,
    /// It had no effect.
    #[error("our login has expired")]
    LoggedOut,
}

impl From<reqwest::Error> for Trouble {
    fn from(error: reqwest::Error) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        if error.is_connect() { Self::Unsent(cause.to_string()) } else { Self::Unknown(cause.to_string()) }
    }
}

impl Members {
    /// There must be at least one URL.
    pub(super) fn new(urls: Vec<Url>, credentials: EtcdCredentials) -> Result<Self, Trouble> {
        let client =
            Client::builder().no_proxy().tcp_keepalive(KEEPALIVE_PERIOD).tcp_keepalive_interval(KEEPALIVE_PERIOD);
        // Nodes start at different members, to share the load.
        let preferred = watch::Sender::new(rand::random_range(0..urls.len()));
        let (client, sessions) =
            (credentials.secure(client).build()?, urls.iter().map(|_| Default::default()).collect());
        Ok(Self {
            client,
            login: credentials.login,
            sessions,
            urls,
            preferred,
            answered_at: Mutex::new(Instant::now()),
        })
    }

    /// Follows which member answered last.
    pub(super) fn preferred(&self) -> watch::Receiver<usize> {
        self.preferred.subscribe()
    }

    pub(super) fn since_last_answer(&self) -> Duration {
        self.answered_at.lock().elapsed()
    }

    /// Sends a request to the preferred member, exactly once.
    pub(super) async fn once<T: DeserializeOwned>(&self, method: &str, request: &Value) -> Result<T, Trouble> {
        let member = *self.preferred.borrow();
        self.ask(member, method, request).await
    }

    /// Hedges a request for which any member's reply will do.
    pub(super) async fn any<T: DeserializeOwned>(&self, method: &str, request: &Value) -> Result<T, Trouble> {
        Ok(self.hedge(method, request, |_| true).await?.reply)
    }

    /// Hedges a request until a reply is `conclusive`. After any other reply, only waits a little for the other copies.
    pub(super) async fn hedge<T: DeserializeOwned>(
        &self,
        method: &str,
        request: &Value,
        conclusive: fn(&T) -> bool,
    ) -> Result<Answer<T>, Trouble> {
        let mut turn = *self.preferred.borrow();
        let mut copies = FuturesUnordered::new();
        let (mut next_copy_at, give_up_at) = (Instant::now(), Instant::now() + GIVE_UP_AFTER);
        let (mut answer, mut in_doubt) = (None, false);
        let mut last_trouble = Trouble::Unknown("no member answered".to_owned());
        while answer.is_none() || !copies.is_empty() {
            if Instant::now() >= next_copy_at {
                if answer.is_some() || Instant::now() >= give_up_at {
                    break;
                }
                let member = turn % self.urls.len();
                copies.push(async move { (member, self.ask(member, method, request).await) });
                turn += 1;
                next_copy_at = give_up_at.min(Instant::now() + HEDGE_AFTER);
            }
            let (member, outcome) = tokio::select! {
                biased;
                Some(finished) = copies.next() => finished,
                () = tokio::time::sleep_until(next_copy_at) => continue,
            };
            match outcome {
                Ok(reply) => {
                    *self.answered_at.lock() = Instant::now();
                    self.preferred.send_if_modified(|preferred| std::mem::replace(preferred, member) != member);
                    if conclusive(&reply) {
                        return Ok(Answer { reply, in_doubt: false });
                    }
                    answer = Some(reply);
                }
                Err(trouble @ (Trouble::Invalid(_) | Trouble::NoSuchLease)) => return Err(trouble),
                Err(trouble) => {
                    in_doubt |= matches!(trouble, Trouble::Unknown(_));
                    last_trouble = trouble;
                    next_copy_at = next_copy_at.min(Instant::now() + RETRY_AFTER);
                }
            }
        }
        answer.map(|reply| Answer { reply, in_doubt: in_doubt || !copies.is_empty() }).ok_or(last_trouble)
    }

    /// Sends a request to one member, and returns once the reply starts.
    pub(super) async fn post(&self, member: usize, method: &str, request: &Value) -> Result<Response, Trouble> {
        let Some(login) = &self.login else { return self.send(member, method, request, None).await };
        let token = self.session(member, login, None).await?;
        match self.send(member, method, request, Some(&token)).await {
            Err(Trouble::LoggedOut) => {
                self.send(member, method, request, Some(&self.session(member, login, Some(&token)).await?)).await
            }
            outcome => outcome,
        }
    }

    /// A token for a member, other than `stale`. A login costs etcd a tenth of a second, so requests share one.
    async fn session(&self, member: usize, login: &Login, stale: Option<&str>) -> Result<String, Trouble> {
        let mut session = self.sessions[member].lock().await;
        if let Some(token) = session.as_deref().filter(|&token| Some(token) != stale) {
            return Ok(token.to_owned());
        }
        let reply = async { Ok(self.send(member, "auth/authenticate", login, None).await?.json::<Value>().await?) };
        let reply = reply.await.map_err(|trouble| match trouble {
            Trouble::Unknown(why) => Trouble::Unsent(why),
            other => other,
        })?;
        Ok(session.insert(reply["token"].as_str().unwrap_or_default().to_owned()).clone())
    }

    async fn send(
        &self,
        member: usize,
        method: &str,
        request: &impl Serialize,
        token: Option<&str>,
    ) -> Result<Response, Trouble> {
        let post = self.client.post(format!("{}v3/{method}", self.urls[member])).json(request);
        let post = token.iter().fold(post, |post, token| post.header(AUTHORIZATION, *token));
        // This asks a member without a leader to refuse at once, and to end its watches, rather than wait.
        let response = post.header("Grpc-Metadata-hasleader", "true").send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body: Value = response.json().await.unwrap_or_default();
        Err(match (status, body["message"].as_str()) {
            (StatusCode::UNAUTHORIZED, _) => Trouble::LoggedOut,
            (_, Some(message)) if message.contains("revision of auth store is old") => Trouble::LoggedOut,
            (_, Some(message))
                if ["user name is empty", "authentication", "permission"].iter().any(|it| message.contains(it)) =>
            {
                Trouble::Invalid(format!("{message}; check `etcd-login`, in the --secrets folder"))
            }
            (StatusCode::BAD_REQUEST, Some(message)) => Trouble::Invalid(message.to_owned()),
            (StatusCode::NOT_FOUND, Some(_)) => Trouble::NoSuchLease,
            (_, message) => Trouble::Unknown(message.map_or_else(|| status.to_string(), str::to_owned)),
        })
    }

    async fn ask<T: DeserializeOwned>(&self, member: usize, method: &str, request: &Value) -> Result<T, Trouble> {
        Ok(self.post(member, method, request).await?.json().await?)
    }
}
