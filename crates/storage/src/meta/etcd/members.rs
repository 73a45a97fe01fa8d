//! Sends requests to the members of an etcd cluster, with failover.
//!
//! A frozen or partitioned member gives no error; it just never replies. So a request that is safe to repeat is
//! *hedged*: after each short wait it is also sent to the next member, and whichever replies is preferred from then on.
//!
//! Every request passes a [gate](firstlight_gate), which makes reads wait while etcd is slow, and whose budget pays for
//! the copies. Commits and leases never wait. The hedging itself is done here, because a write's caller must learn
//! whether a copy may have taken effect unseen. Its waits grow with etcd's [`Latency`].

use std::time::Duration;

use firstlight_gate::{Gate, Outcome, Priority, Repeat, Request, Settings};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::header::AUTHORIZATION;
use reqwest::{Client, Response, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use url::Url;

use super::latency::Latency;
use super::login::{EtcdCredentials, Login};
use super::wire;
use crate::meta::DEADLINE;

/// A little less than the caller's deadline, so that the error can say what etcd last answered.
const GIVE_UP_AFTER: Duration = DEADLINE.saturating_sub(Duration::from_millis(50));

/// How soon the kernel starts to probe a quiet connection, such as a watch's, whose other end may have vanished.
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(2);

const GATE: Settings = Settings {
    servers: 1,
    target_delay: Duration::from_millis(500),
    initial_limit: 32.0,
    spare_repeats_per_second: 0.25,
    patience: DEADLINE.saturating_mul(2),
};

pub(super) struct EtcdMembers {
    gate: Gate,
    client: Client,
    urls: Vec<Url>,
    login: Option<Login>,
    /// Each member's token from our last login. Each has its own lock, so that a frozen member blocks no other.
    sessions: Vec<tokio::sync::Mutex<Option<String>>>,
    preferred: watch::Sender<usize>,
    answered_at: watch::Sender<Instant>,
    latency: Mutex<Latency>,
}

/// The reply that ended a hedged request.
pub(super) struct HedgedReply<T> {
    pub reply: T,
    /// Whether another copy of the request may have taken effect without our seeing its reply.
    pub in_doubt: bool,
}

/// Why a request failed, classified by whether it may have taken effect.
#[derive(Debug, thiserror::Error)]
pub(super) enum RequestError {
    /// The request never reached a member, so it had no effect.
    #[error("{0}")]
    Unsent(String),
    /// The request may have taken effect.
    #[error("{0}")]
    Unknown(String),
    /// The request is wrong or forbidden, and every member would reject it.
    #[error("{0}")]
    Invalid(String),
    #[error("its lease has run out")]
    NoSuchLease,
    /// The token was rejected, so the request had no effect.
    #[error("our login has expired")]
    LoggedOut,
}

impl From<reqwest::Error> for RequestError {
    fn from(error: reqwest::Error) -> Self {
        let mut cause: &dyn std::error::Error = &error;
        while let Some(deeper) = cause.source() {
            cause = deeper;
        }
        // Only a failure to connect proves that nothing was sent.
        if error.is_connect() { Self::Unsent(cause.to_string()) } else { Self::Unknown(cause.to_string()) }
    }
}

impl EtcdMembers {
    /// There must be at least one URL.
    pub(super) fn new(urls: Vec<Url>, credentials: EtcdCredentials) -> Result<Self, RequestError> {
        let client =
            Client::builder().no_proxy().tcp_keepalive(KEEPALIVE_PERIOD).tcp_keepalive_interval(KEEPALIVE_PERIOD);
        // Nodes start at different members, to share the load.
        let preferred = watch::Sender::new(rand::random_range(0..urls.len()));
        let sessions = urls.iter().map(|_| Default::default()).collect();
        let client = credentials.secure(client).build()?;
        Ok(Self {
            gate: Gate::new(GATE),
            client,
            login: credentials.login,
            sessions,
            urls,
            preferred,
            answered_at: watch::Sender::new(Instant::now()),
            latency: Mutex::new(Latency::new(Instant::now())),
        })
    }

    /// Watches which member is asked first.
    pub(super) fn preferred(&self) -> watch::Receiver<usize> {
        self.preferred.subscribe()
    }

    pub(super) fn since_last_answer(&self) -> Duration {
        self.answered_at.borrow().elapsed()
    }

    /// Completes when some hedged request is next answered.
    pub(super) async fn next_answer(&self) {
        _ = self.answered_at.subscribe().changed().await;
    }

    pub(super) fn latency(&self) -> Latency {
        *self.latency.lock()
    }

    /// Whether `member` answers a read in time. If so, it is preferred from now on.
    pub(super) async fn probe(&self, member: usize, read: &Value) -> bool {
        let reply = timeout(self.latency().probe_timeout(), self.ask::<wire::Range>(member, wire::RANGE, read)).await;
        reply.is_ok_and(|reply| reply.inspect(|_| self.prefer(member)).is_ok())
    }

    fn prefer(&self, member: usize) {
        self.preferred.send_if_modified(|preferred| std::mem::replace(preferred, member) != member);
    }

    /// Sends a request to the preferred member, exactly once.
    pub(super) async fn once<T: DeserializeOwned>(
        &self,
        priority: Priority,
        method: &str,
        request: &Value,
    ) -> Result<T, RequestError> {
        let preferred = || *self.preferred.borrow();
        self.admitted(priority, || self.ask(preferred(), method, request)).await
    }

    /// Hedges a request for which any member's reply will do.
    pub(super) async fn any<T: DeserializeOwned>(
        &self,
        priority: Priority,
        method: &str,
        request: &Value,
    ) -> Result<T, RequestError> {
        Ok(self.hedge(priority, method, request, |_| true).await?.reply)
    }

    /// Hedges a request until a reply is `conclusive`. After an inconclusive reply no more copies are sent, and those
    /// in flight get one more hedging delay to finish.
    pub(super) async fn hedge<T: DeserializeOwned>(
        &self,
        priority: Priority,
        method: &str,
        request: &Value,
        conclusive: fn(&T) -> bool,
    ) -> Result<HedgedReply<T>, RequestError> {
        self.admitted(priority, || self.send_copies(priority, method, request, conclusive)).await
    }

    /// Runs `exchange` once, when the gate admits it.
    async fn admitted<T, Exchange: Future<Output = Result<T, RequestError>>>(
        &self,
        priority: Priority,
        exchange: impl Fn() -> Exchange,
    ) -> Result<T, RequestError> {
        let attempt = |_| async {
            match exchange().await {
                Err(error @ (RequestError::Unsent(_) | RequestError::Unknown(_))) => Outcome::Failed(error),
                answer => Outcome::Answered(answer),
            }
        };
        let outcome = self.gate.run(Request { urgency: priority.into(), bytes: 0, repeat: Repeat::Never }, attempt);
        let silent = || RequestError::Unknown("no member answered".to_owned());
        outcome.await.unwrap_or_else(|last| Err(last.unwrap_or_else(silent)))
    }

    async fn send_copies<T: DeserializeOwned>(
        &self,
        priority: Priority,
        method: &str,
        request: &Value,
        conclusive: fn(&T) -> bool,
    ) -> Result<HedgedReply<T>, RequestError> {
        let first = *self.preferred.borrow();
        let (latency, count, mut turn, mut errors) = (self.latency(), self.urls.len(), first, 0);
        let mut copies = FuturesUnordered::new();
        // The members that have a copy, and whether the last copy to end had reached its member.
        let mut asked = Vec::new();
        let mut has_burdened_etcd = false;
        let mut next_copy_at = Instant::now();
        let give_up_at = next_copy_at + GIVE_UP_AFTER;
        let mut answer = None;
        let mut in_doubt = false;
        let mut last_error = RequestError::Unknown("no member answered".to_owned());
        while answer.is_none() || !copies.is_empty() {
            if Instant::now() >= next_copy_at {
                if answer.is_some() || Instant::now() >= give_up_at {
                    break;
                }
                let preferred = *self.preferred.borrow();
                let is_free = if asked.is_empty() {
                    // A commit or a lease keeps trying through an election, one copy at a time.
                    !has_burdened_etcd || priority == Priority::Vital
                } else {
                    // Another request may have found that our member is frozen. And a lease must not lapse for want of
                    // a token.
                    !asked.contains(&preferred) || method == wire::LEASE_KEEP_ALIVE
                };
                let in_turn = (turn..turn + count).map(|it| it % count).find(|member| !asked.contains(member));
                let mut pause = latency.retry_pause(0);
                // Once every member has a copy, the budget pays for another, in case it is the connection that is stuck.
                if is_free && in_turn.is_some() || self.gate.may_repeat() {
                    let member = in_turn.unwrap_or(turn % count);
                    copies.push(async move { (member, Instant::now(), self.ask(member, method, request).await) });
                    asked.push(member);
                    (turn, pause) = (member + 1, latency.hedge_delay());
                }
                next_copy_at = give_up_at.min(Instant::now() + pause);
            }
            let (member, sent_at, outcome) = tokio::select! {
                biased;
                Some(finished) = copies.next() => finished,
                () = tokio::time::sleep_until(next_copy_at) => continue,
            };
            asked.retain(|&other| other != member);
            match outcome {
                Ok(reply) => {
                    self.latency.lock().note(Instant::now(), sent_at.elapsed());
                    self.prefer(member);
                    self.answered_at.send_replace(Instant::now());
                    if conclusive(&reply) {
                        return Ok(HedgedReply { reply, in_doubt: false });
                    }
                    answer = Some(reply);
                }
                Err(error @ (RequestError::Invalid(_) | RequestError::NoSuchLease)) => return Err(error),
                Err(error) => {
                    has_burdened_etcd = matches!(error, RequestError::Unknown(_));
                    in_doubt |= has_burdened_etcd;
                    last_error = error;
                    next_copy_at = next_copy_at.min(Instant::now() + latency.retry_pause(errors));
                    errors += 1;
                }
            }
        }
        if answer.is_none() {
            self.latency.lock().note(Instant::now(), DEADLINE);
            // Slow hedges do not reach every member, so the next request goes on where this one ended.
            if *self.preferred.borrow() == first {
                self.prefer(turn % count);
            }
        }
        answer.map(|reply| HedgedReply { reply, in_doubt: in_doubt || !copies.is_empty() }).ok_or(last_error)
    }

    /// Sends a request to one member, logging in again once if the token has expired. Returns when the response starts.
    pub(super) async fn post(&self, member: usize, method: &str, request: &Value) -> Result<Response, RequestError> {
        let Some(login) = &self.login else { return self.send(member, method, request, None).await };
        let token = self.session(member, login, None).await?;
        match self.send(member, method, request, Some(&token)).await {
            Err(RequestError::LoggedOut) => {
                self.send(member, method, request, Some(&self.session(member, login, Some(&token)).await?)).await
            }
            outcome => outcome,
        }
    }

    /// A token for a member that is not the `stale` one. A login costs etcd a tenth of a second, so requests share it.
    async fn session(&self, member: usize, login: &Login, stale: Option<&str>) -> Result<String, RequestError> {
        let mut session = self.sessions[member].lock().await;
        if let Some(token) = session.as_deref().filter(|&token| Some(token) != stale) {
            return Ok(token.to_owned());
        }
        let reply = async { Ok(self.send(member, "auth/authenticate", login, None).await?.json::<Value>().await?) };
        // Whatever became of the login, the caller's own request has not been sent.
        let reply = reply.await.map_err(|error| match error {
            RequestError::Unknown(why) => RequestError::Unsent(why),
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
    ) -> Result<Response, RequestError> {
        let post = self.client.post(format!("{}v3/{method}", self.urls[member])).json(request);
        let post = token.iter().fold(post, |post, token| post.header(AUTHORIZATION, *token));
        // This header asks a member that has no leader to fail at once. A watch does without it, or a long election would
        // end every watch of every node.
        let post = if method == wire::WATCH { post } else { post.header("Grpc-Metadata-hasleader", "true") };
        let response = post.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body: Value = response.json().await.unwrap_or_default();
        Err(match (status, body["message"].as_str()) {
            (StatusCode::UNAUTHORIZED, _) => RequestError::LoggedOut,
            (_, Some(message)) if message.contains("revision of auth store is old") => RequestError::LoggedOut,
            (_, Some(message))
                if ["user name is empty", "authentication", "permission"].iter().any(|it| message.contains(it)) =>
            {
                RequestError::Invalid(format!("{message}; check `etcd-login`, in the --secrets folder"))
            }
            (StatusCode::BAD_REQUEST, Some(message)) => RequestError::Invalid(message.to_owned()),
            (StatusCode::NOT_FOUND, Some(_)) => RequestError::NoSuchLease,
            (_, message) => RequestError::Unknown(message.map_or_else(|| status.to_string(), str::to_owned)),
        })
    }

    async fn ask<T: DeserializeOwned>(&self, member: usize, method: &str, request: &Value) -> Result<T, RequestError> {
        Ok(self.post(member, method, request).await?.json().await?)
    }
}
