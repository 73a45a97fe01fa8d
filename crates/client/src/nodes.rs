//! The nodes that a client knows, and the failover loop that gets one of them to answer.
//!
//! Invariant: a node that fails or is slow moves to the back of the queue, so the front is the likeliest to answer.
//!
//! Slow requests are hedged rather than abandoned: another node is asked as well, and the first reply wins. A frozen
//! node therefore costs little, and a busy one does not have to start its work again.

use std::collections::HashMap;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::api::{NodeSummary, Refusal};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Certificate, Method, Response, StatusCode, Url};
use serde::Serialize;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{BatchKey, ClusterTime, Error};

/// How many nodes are asked at once whether they are up, while a sender gets no reply.
const NODES_CHECKED: usize = 16;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a node that is doing unhedged work is probed, and for how long it may fail to answer.
const PROBE_PERIOD: Duration = Duration::from_secs(2);
const PROBE_SILENCE: Duration = Duration::from_secs(10);

/// Back off after this many busy replies, even if some nodes are untried: a large cluster that is overloaded should not
/// be sent a full round. Failed connections do not count, since they put no load on anyone.
const BUSY_NODES_BEFORE_PAUSE: usize = 8;

/// How every node words the end of a 413. The body's form proves nothing, since gateways send `{"message": …}` too.
const TOO_LARGE_ENDING: &str = " at a time";

/// When to hedge a request, and when to give up on it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Timeouts {
    /// How long to wait for a reply before asking another node as well.
    hedge: Duration,
    /// How long to retry after the first failure, while no node has accepted a connection.
    unreachable: Duration,
    /// How long to retry after the first failure, once some node has accepted a connection.
    failing: Duration,
    /// The deadline for the whole request.
    pub(crate) total: Duration,
}

impl Timeouts {
    /// For requests that a node answers immediately.
    pub(crate) const BRIEF: Timeouts = Timeouts::seconds(1, 3, 15, 15);
    /// For requests that may need a query to be planned first.
    pub(crate) const PLANNING: Timeouts = Timeouts::seconds(2, 3, 60, 120);
    /// For a check of a table, which may index many files. One node does that, however many are asked.
    pub(crate) const CATCHING_UP: Timeouts = Timeouts::seconds(2, 3, 60, 3600);
    /// For work that is too expensive to hedge.
    pub(crate) const INDEXING: Timeouts = Timeouts::seconds(3600, 3, 15, 3600);
    /// For a change to whatever has a name. A frozen node would make a hedged copy of it when it woke, so each attempt
    /// goes alone, to a node that has just responded.
    pub(crate) const UNHEDGED: Timeouts = Timeouts::seconds(120, 3, 60, 120);
    /// Long enough for every node to restart. For following an existing job, and for records that would be lost.
    pub(crate) const RESTART: Timeouts = Timeouts::seconds(1, 150, 150, 150);

    const fn seconds(hedge: u64, unreachable: u64, failing: u64, total: u64) -> Timeouts {
        let seconds = Duration::from_secs;
        Timeouts {
            hedge: seconds(hedge),
            unreachable: seconds(unreachable),
            failing: seconds(failing),
            total: seconds(total),
        }
    }

    /// These timeouts, with the total capped at `limit`.
    pub(crate) fn at_most(self, limit: Duration) -> Timeouts {
        Timeouts { total: self.total.min(limit), ..self }
    }
}

/// A request that can be sent to any node, any number of times.
pub(crate) struct ApiRequest {
    method: Method,
    path: Vec<String>,
    query: Option<String>,
    idempotency_key: Option<String>,
    /// Present if the request may be sent only until this key expires.
    batch_key: Option<(BatchKey, ClusterTime)>,
    /// The content type and the bytes of the body.
    body: Option<(&'static str, Bytes)>,
}

impl ApiRequest {
    /// `path` is what follows `/v1`.
    pub(crate) fn new(method: Method, path: &[&str]) -> ApiRequest {
        let path = ["v1"].iter().chain(path).map(|segment| segment.to_string()).collect();
        ApiRequest { method, path, query: None, idempotency_key: None, batch_key: None, body: None }
    }

    pub(crate) fn query(self, query: impl Into<String>) -> ApiRequest {
        ApiRequest { query: Some(query.into()), ..self }
    }

    pub(crate) fn idempotency_key(self, key: &str) -> ApiRequest {
        ApiRequest { idempotency_key: Some(key.into()), ..self }
    }

    pub(crate) fn json(self, body: &impl Serialize) -> Result<ApiRequest, Error> {
        let json = serde_json::to_string(body).map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(ApiRequest { body: Some(("application/json", json.into())), ..self })
    }

    pub(crate) fn batch(self, key: BatchKey, time: ClusterTime, lines: Vec<u8>) -> ApiRequest {
        let body = Some(("application/jsonl", lines.into()));
        ApiRequest { body, batch_key: Some((key, time)), ..self.idempotency_key(&key.to_string()) }
    }

    /// Whether this is a batch, or the request for the time that comes before one.
    fn is_part_of_send(&self) -> bool {
        matches!(&self.path[..], [_, kind, _, last] if kind == "streams" && (last == "records" || last == "columns"))
    }
}

/// Why one attempt at one node failed.
enum AttemptError {
    /// The request was never sent.
    Unreachable(String),
    /// The node was busy, or the connection broke. The request may have taken effect.
    Interrupted(String),
    /// The node is overloaded, and asks not to be tried again for this long.
    Overloaded(String, Duration),
    /// The request was rejected, as it would be at any other node.
    Refused(Error),
}

/// The known nodes in order of preference, and the HTTP client that reaches them.
pub(crate) struct NodePool {
    http: reqwest::Client,
    token: String,
    queue: Mutex<Vec<Url>>,
    /// The URLs that the client was given. One may be a proxy's, which no list of members has.
    given: Vec<Url>,
    /// The task of [`crate::Client::follow_members`].
    pub(crate) refresher: Mutex<Option<JoinHandle<()>>>,
    /// The members' URLs by their names, as last learned.
    named: Mutex<HashMap<String, Url>>,
}

impl NodePool {
    pub(crate) fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        token: &str,
        authority: Option<&Path>,
    ) -> Result<NodePool, Error> {
        let mut queue = Vec::new();
        enqueue(&mut queue, urls.into_iter().map(|url| parse_url(url.as_ref())).collect::<Result<_, _>>()?);
        if queue.is_empty() {
            return Err(Error::Invalid("a client needs the URL of at least one node".into()));
        }
        if !token.trim().bytes().all(|byte| byte.is_ascii_graphic() || byte == b' ') {
            return Err(Error::Invalid("the token has characters that no token has; copy it again".into()));
        }
        let mut http = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
        // A proxy from the environment could not reach this machine's loopback addresses.
        if queue.iter().any(is_loopback) {
            http = http.no_proxy();
        }
        if let Some(path) = authority {
            http = http.tls_certs_only(read_authority(path)?);
        } else if !queue.iter().any(|url| url.scheme() == "https") {
            // Loading the system's root certificates would delay the first estimate, and plain HTTP needs none.
            http = http.tls_certs_only([]);
        }
        let http = http.build().map_err(|error| Error::Invalid(format!("could not set up HTTP: {}", cause(&error))))?;
        Ok(NodePool {
            http,
            token: token.trim().into(),
            given: queue.clone(),
            queue: Mutex::new(queue),
            refresher: Mutex::default(),
            named: Mutex::default(),
        })
    }

    /// Adds members to the queue, shuffled so that the clients of a dead node do not all turn to the same one.
    pub(crate) fn learn(&self, members: &[NodeSummary]) {
        let named = members.iter().filter_map(|member| Some((member.id.clone(), parse_url(&member.url).ok()?)));
        *self.named.lock() = named.clone().collect();
        let mut urls: Vec<Url> = named.map(|(_, url)| url).collect();
        urls.shuffle(&mut rand::rng());
        let mut queue = self.queue.lock();
        // Never downgrade: a token that was given for HTTPS must not be sent over plain HTTP.
        urls.retain(|url| queue.iter().any(|known| known.scheme() == url.scheme()));
        enqueue(&mut queue, urls.clone());
        // A node that has left may come back, but a long line of them must not hold up the members.
        queue.sort_by_cached_key(|url| !urls.contains(url) && !self.given.contains(url));
    }

    /// The URL of the member that has this name, if it is one that the client may use.
    pub(crate) fn url_of(&self, name: &str) -> Option<Url> {
        let url = self.named.lock().get(name).cloned();
        url.filter(|url| self.queue.lock().contains(url))
    }

    /// Brings a node to the front of the queue.
    pub(crate) fn promote(&self, node: &Url) {
        self.queue.lock().sort_by_key(|queued| queued != node);
    }

    /// Sends a node to the back of the queue.
    pub(crate) fn demote(&self, node: &Url) {
        self.queue.lock().sort_by_key(|queued| queued == node);
    }

    /// Tries nodes until one replies and `read` succeeds on the reply. Returns that node and what `read` returned.
    pub(crate) async fn send<T, Reading: Future<Output = reqwest::Result<T>>>(
        &self,
        request: &ApiRequest,
        timeouts: Timeouts,
        read: impl Fn(Response) -> Reading,
    ) -> Result<(Url, T), Error> {
        let began = Instant::now();
        let mut attempts = FuturesUnordered::new();
        let mut checks = FuturesUnordered::new();
        let mut in_flight: Vec<Url> = Vec::new();
        let (mut next_attempt, mut next_check) = (began, began);
        let (mut failures, mut interruptions) = (0, 0);
        let (mut first_failure, mut last_error) = (None, None);
        let mut asked_pause = Duration::ZERO;
        loop {
            // Checked here rather than left to the timer, which would round the first attempt up to the next
            // millisecond.
            if Instant::now() >= next_attempt {
                in_flight.iter().for_each(|slow| self.demote(slow));
                let idle = match timeouts == Timeouts::UNHEDGED && in_flight.is_empty() {
                    true => Some(self.responsive_node().await?),
                    false => self.queue.lock().iter().find(|node| !in_flight.contains(node)).cloned(),
                };
                if let Some(node) = idle {
                    in_flight.push(node.clone());
                    attempts.push(self.try_node(node.clone(), request, &read).map(|outcome| (outcome, node)));
                }
                if request.is_part_of_send() && in_flight.len() > 1 && Instant::now() >= next_check {
                    next_check = Instant::now() + timeouts.hedge;
                    checks = self.nodes_to_check(&in_flight).into_iter().map(|node| self.promote_if_up(node)).collect();
                }
                next_attempt = Instant::now() + timeouts.hedge;
            }
            let (outcome, node) = tokio::select! {
                biased;
                Some(tried) = attempts.next() => tried,
                () = sleep_until(began + timeouts.total) => break,
                Some(()) = checks.next() => continue,
                () = sleep_until(next_attempt) => continue,
            };
            let was_interrupted = matches!(outcome, Err(AttemptError::Interrupted(_) | AttemptError::Overloaded(..)));
            match outcome {
                Ok(reply) => return Ok((node, reply)),
                Err(AttemptError::Refused(error)) => return Err(error),
                Err(AttemptError::Unreachable(why) | AttemptError::Interrupted(why)) => last_error = Some(why),
                Err(AttemptError::Overloaded(why, pause)) => {
                    (last_error, asked_pause) = (Some(why), asked_pause.max(pause.min(timeouts.total)));
                }
            }
            in_flight.retain(|other| *other != node);
            self.demote(&node);
            failures += 1;
            interruptions += usize::from(was_interrupted);
            let known = self.queue.lock().len();
            let limit = if interruptions == 0 { timeouts.unreachable } else { timeouts.failing };
            let failing_for = first_failure.get_or_insert_with(Instant::now).elapsed();
            // Give up only once no attempt is outstanding, and there have been as many failures as there are nodes.
            if in_flight.is_empty() && failures >= known && failing_for >= limit {
                break;
            }
            // Fail over immediately within a round of the nodes, and back off between rounds.
            let round_is_over = failures % (known - in_flight.len()) == 0
                || (was_interrupted && interruptions % BUSY_NODES_BEFORE_PAUSE == 0);
            next_attempt = Instant::now()
                + match round_is_over {
                    true => jittered_delay() + std::mem::take(&mut asked_pause),
                    false => Duration::ZERO,
                };
        }
        let silent = in_flight.first().map(|node| format!("{} did not reply", name(node)));
        Err(Error::Unavailable(silent.or(last_error).unwrap_or_default()))
    }

    /// Some of the nodes that a batch could go to next, if there is a choice. A sender that spent a second on each
    /// frozen node would seem silent to its stream, and to send the batch to many at once would swamp a slow link.
    fn nodes_to_check(&self, in_flight: &[Url]) -> Vec<Url> {
        let mut idle: Vec<Url> = self.queue.lock().iter().filter(|node| !in_flight.contains(node)).cloned().collect();
        idle.shuffle(&mut rand::rng());
        idle.truncate(if idle.len() > 1 { NODES_CHECKED } else { 0 });
        idle
    }

    async fn promote_if_up(&self, node: Url) {
        let request = ApiRequest { path: vec!["healthz".to_owned()], ..ApiRequest::new(Method::GET, &[]) };
        if self.try_node(node.clone(), &request, &Response::bytes).await.is_ok() {
            self.promote(&node);
        }
    }

    fn responsive_node(&self) -> BoxFuture<'_, Result<Url, Error>> {
        Box::pin(async {
            let request = ApiRequest::new(Method::GET, &["nodes"]);
            Ok(self.send(&request, Timeouts::BRIEF, Response::bytes).await?.0)
        })
    }

    /// Probes the node at the front of the queue, which is the one that has an unhedged request. Completes once that
    /// node has fallen silent, if there is another to turn to.
    pub(crate) async fn demote_first_when_silent(&self) {
        let probe = ApiRequest::new(Method::GET, &["nodes"]);
        let mut heard = Instant::now();
        loop {
            sleep(PROBE_PERIOD).await;
            let node = self.queue.lock()[0].clone();
            match timeout(PROBE_SILENCE, self.try_node(node.clone(), &probe, &Response::bytes)).await {
                Ok(Ok(_) | Err(AttemptError::Refused(_))) => heard = Instant::now(),
                _ if heard.elapsed() > PROBE_SILENCE && self.queue.lock().len() > 1 => return self.demote(&node),
                _ => {}
            }
        }
    }

    /// Makes a single attempt at the node at `url`, with no failover and no deadline.
    pub(crate) async fn send_once<T, Reading: Future<Output = reqwest::Result<T>>>(
        &self,
        url: &str,
        request: &ApiRequest,
        read: impl Fn(Response) -> Reading,
    ) -> Result<T, Error> {
        self.try_node(parse_url(url)?, request, &read).await.map_err(|miss| match miss {
            AttemptError::Refused(error) => error,
            AttemptError::Unreachable(why) | AttemptError::Interrupted(why) | AttemptError::Overloaded(why, _) => {
                Error::Unavailable(why)
            }
        })
    }

    async fn try_node<T, Reading: Future<Output = reqwest::Result<T>>>(
        &self,
        node: Url,
        request: &ApiRequest,
        read: &impl Fn(Response) -> Reading,
    ) -> Result<T, AttemptError> {
        if request.batch_key.is_some_and(|(key, time)| key.has_expired(time)) {
            return Err(AttemptError::Refused(Error::Expired));
        }
        let mut url = node.clone();
        if let Ok(mut segments) = url.path_segments_mut() {
            segments.pop_if_empty().extend(&request.path);
        }
        url.set_query(request.query.as_deref());
        let mut builder = self.http.request(request.method.clone(), url).bearer_auth(&self.token);
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("Idempotency-Key", key);
        }
        if let Some((key, time)) = request.batch_key {
            builder = builder.header("Firstlight-Expires", key.expires_s());
            if let Some(stream) = time.stream {
                builder = builder.header("Firstlight-Stream", format!("{stream:016x}"));
            }
        }
        if let Some((content_type, bytes)) = &request.body {
            builder = builder.header(CONTENT_TYPE, *content_type).body(bytes.clone());
        }

        let classify = |error: reqwest::Error| match format!("{}: {}", name(&node), cause(&error)) {
            why if error.is_builder() => AttemptError::Refused(Error::Refused(why)),
            why if why.contains("UnknownIssuer") => {
                AttemptError::Unreachable(format!("{why}; give --ca, or FIRSTLIGHT_CA, the cluster's secrets/ca.pem"))
            }
            why if error.is_connect() => {
                AttemptError::Unreachable(format!("{why}; check that the cluster is up, and that its URL is right"))
            }
            why => AttemptError::Interrupted(why),
        };
        let response = builder.send().await.map_err(classify)?;
        let status = response.status();
        if status.is_success() {
            return read(response).await.map_err(classify);
        }
        let retry_after_s = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        let refusal = response.json::<Refusal>().await.map(|refusal| refusal.message);
        // A proxy's limit says nothing of another attempt, which may have gone straight to a node and been stored.
        let is_nodes_limit = refusal.as_ref().is_ok_and(|message| message.ends_with(TOO_LARGE_ENDING));
        let message =
            refusal.unwrap_or_else(|_| format!("{} replied {status}; is that the URL of a node?", name(&node)));
        // These statuses describe the node or a proxy, not the request, so another node may succeed.
        Err(match status {
            // A sender that paused for long would seem silent to its stream.
            StatusCode::TOO_MANY_REQUESTS if !request.is_part_of_send() => {
                AttemptError::Overloaded(message, Duration::from_secs(retry_after_s.unwrap_or(0)))
            }
            StatusCode::TOO_MANY_REQUESTS
            | StatusCode::BAD_GATEWAY
            | StatusCode::SERVICE_UNAVAILABLE
            | StatusCode::GATEWAY_TIMEOUT => AttemptError::Interrupted(message),
            StatusCode::PAYLOAD_TOO_LARGE if is_nodes_limit => AttemptError::Refused(Error::TooLarge(message)),
            StatusCode::GONE if request.batch_key.is_some() => AttemptError::Refused(Error::Expired),
            _ => AttemptError::Refused(Error::Refused(message)),
        })
    }
}

/// The backoff between rounds of attempts. Jitter keeps clients that failed together from retrying together.
pub(crate) fn jittered_delay() -> Duration {
    Duration::from_millis(rand::random_range(100..300))
}

/// A node's URL as people write it.
pub(crate) fn name(node: &Url) -> &str {
    node.as_str().trim_end_matches('/')
}

/// The innermost cause of an error, which is the informative one, such as "Connection refused".
fn cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), cause)
}

fn enqueue(queue: &mut Vec<Url>, urls: Vec<Url>) {
    for url in urls {
        if !queue.contains(&url) {
            queue.push(url);
        }
    }
}

fn parse_url(text: &str) -> Result<Url, Error> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| Error::Invalid(format!("{text:?} is not a node's URL: write it like http://127.0.0.1:7401")))
}

fn read_authority(path: &Path) -> Result<Vec<Certificate>, Error> {
    let unusable = |why: String| Error::Invalid(format!("cannot trust {}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|error| unusable(error.to_string()))?;
    let found = Certificate::from_pem_bundle(&pem).ok().filter(|found| !found.is_empty());
    found.ok_or_else(|| unusable("it holds no certificate in PEM".into()))
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
