//! The nodes that a client knows of, and the loop that gets one of them to answer.
//!
//! Invariant: a node that fails or is slow goes to the back of the queue, so the front is the best guess there is.
//! A slow request is never abandoned for being slow: another node is asked as well, and the first reply wins. That
//! way a frozen node costs little, and a busy one is not made to start again.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::api::{NodeSummary, Refusal};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Certificate, Method, Response, StatusCode, Url};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::Error;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// In a large cluster, this many busy nodes in a row say as much as a round of all. Trying a dead one burdens no one.
const BUSY_NODES_BEFORE_PAUSE: usize = 8;

/// How long a request is worth trying.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// Before another node is asked as well.
    hedge: Duration,
    /// From the first failure, if no node has so much as accepted a connection.
    unreachable: Duration,
    /// From the first failure, if some node has.
    failing: Duration,
    /// In all.
    pub(crate) total: Duration,
}

impl Patience {
    /// For what a node answers at once.
    pub(crate) const BRIEF: Patience = Patience::seconds(1, 3, 15, 15);
    /// For what a node answers once it has planned a query.
    pub(crate) const PLANNING: Patience = Patience::seconds(2, 3, 60, 120);
    /// For work that is too heavy to start twice.
    pub(crate) const INDEXING: Patience = Patience::seconds(3600, 3, 15, 3600);
    /// For a job that is known to exist, or records that have nowhere else to go: long enough for every node to restart.
    pub(crate) const RESTART: Patience = Patience::seconds(1, 150, 150, 150);

    const fn seconds(hedge: u64, unreachable: u64, failing: u64, total: u64) -> Patience {
        let seconds = Duration::from_secs;
        Patience {
            hedge: seconds(hedge),
            unreachable: seconds(unreachable),
            failing: seconds(failing),
            total: seconds(total),
        }
    }

    /// The same, but no longer than `limit` in all.
    pub(crate) fn at_most(self, limit: Duration) -> Patience {
        Patience { total: self.total.min(limit), ..self }
    }
}

/// A request that can be sent to any node, any number of times.
pub(crate) struct Request {
    method: Method,
    path: Vec<String>,
    query: Option<String>,
    idempotency_key: Option<String>,
    /// Its content type, and its bytes.
    body: Option<(&'static str, Bytes)>,
}

impl Request {
    /// `path` is what follows `/v1`.
    pub(crate) fn new(method: Method, path: &[&str]) -> Request {
        let path = ["v1"].iter().chain(path).map(|segment| segment.to_string()).collect();
        Request { method, path, query: None, idempotency_key: None, body: None }
    }

    pub(crate) fn query(self, query: impl Into<String>) -> Request {
        Request { query: Some(query.into()), ..self }
    }

    pub(crate) fn idempotency_key(self, key: &str) -> Request {
        Request { idempotency_key: Some(key.into()), ..self }
    }

    pub(crate) fn json(self, body: &impl Serialize) -> Result<Request, Error> {
        let json = serde_json::to_string(body).map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Request { body: Some(("application/json", json.into())), ..self })
    }

    pub(crate) fn lines(self, lines: Vec<u8>) -> Request {
        Request { body: Some(("application/jsonl", lines.into())), ..self }
    }
}

/// Why one try at one node came to nothing.
enum Miss {
    /// The request never left.
    Unreachable(String),
    /// The node was busy, or the connection broke. The request may have taken effect.
    Interrupted(String),
    Refused(String),
}

pub(crate) struct Nodes {
    http: reqwest::Client,
    token: String,
    queue: Mutex<Vec<Url>>,
}

impl Nodes {
    pub(crate) fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        token: &str,
        authority: Option<&Path>,
    ) -> Result<Nodes, Error> {
        let mut queue = Vec::new();
        enqueue(&mut queue, urls.into_iter().map(|url| parse_url(url.as_ref())).collect::<Result<_, _>>()?);
        if queue.is_empty() {
            return Err(Error::Invalid("a client needs the URL of at least one node".into()));
        }
        if !token.trim().bytes().all(|byte| byte.is_ascii_graphic() || byte == b' ') {
            return Err(Error::Invalid("the token has characters that no token has; copy it again".into()));
        }
        let mut http = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
        if queue.iter().any(is_loopback) {
            http = http.no_proxy();
        }
        if let Some(path) = authority {
            http = http.tls_certs_only(read_authority(path)?);
        } else if !queue.iter().any(|url| url.scheme() == "https") {
            // Reading the system's would be part of the wait for an estimate.
            http = http.tls_certs_only([]);
        }
        let http = http.build().map_err(|error| Error::Invalid(format!("could not set up HTTP: {}", cause(&error))))?;
        Ok(Nodes { http, token: token.trim().into(), queue: Mutex::new(queue) })
    }

    /// Adds members to the queue, shuffled so that the clients of a dead node do not all turn to the same one.
    pub(crate) fn learn(&self, members: &[NodeSummary]) {
        let mut urls: Vec<Url> = members.iter().filter_map(|member| parse_url(&member.url).ok()).collect();
        urls.shuffle(&mut rand::rng());
        let mut queue = self.queue.lock();
        // A token that was entrusted to TLS never travels without it.
        urls.retain(|url| queue.iter().any(|known| known.scheme() == url.scheme()));
        enqueue(&mut queue, urls);
    }

    /// Sends a node to the back of the queue.
    pub(crate) fn demote(&self, node: &Url) {
        self.queue.lock().sort_by_key(|queued| queued == node);
    }

    /// Tries nodes until one replies and `read` gets what it needs of the reply. Returns that, and which node it was.
    pub(crate) async fn send<T, Reading: Future<Output = reqwest::Result<T>>>(
        &self,
        request: &Request,
        patience: Patience,
        read: impl Fn(Response) -> Reading,
    ) -> Result<(Url, T), Error> {
        let began = Instant::now();
        let mut tries = FuturesUnordered::new();
        let mut awaited: Vec<Url> = Vec::new();
        let mut next_try = began;
        let (mut failures, mut interruptions) = (0, 0);
        let (mut first_failure, mut last_trouble) = (None, None);
        loop {
            // Checked here, not left to the timer, which would round the first try up to the next millisecond.
            if Instant::now() >= next_try {
                awaited.iter().for_each(|slow| self.demote(slow));
                let idle = self.queue.lock().iter().find(|node| !awaited.contains(node)).cloned();
                if let Some(node) = idle {
                    awaited.push(node.clone());
                    tries.push(self.try_node(node.clone(), request, &read).map(|outcome| (outcome, node)));
                }
                next_try = Instant::now() + patience.hedge;
            }
            let (outcome, node) = tokio::select! {
                biased;
                Some(tried) = tries.next() => tried,
                () = sleep_until(began + patience.total) => break,
                () = sleep_until(next_try) => continue,
            };
            let was_interrupted = matches!(outcome, Err(Miss::Interrupted(_)));
            match outcome {
                Ok(reply) => return Ok((node, reply)),
                Err(Miss::Refused(message)) => return Err(Error::Refused(message)),
                Err(Miss::Unreachable(why) | Miss::Interrupted(why)) => last_trouble = Some(why),
            }
            awaited.retain(|other| *other != node);
            self.demote(&node);
            failures += 1;
            interruptions += usize::from(was_interrupted);
            let known = self.queue.lock().len();
            let limit = if interruptions == 0 { patience.unreachable } else { patience.failing };
            let failing_for = first_failure.get_or_insert_with(Instant::now).elapsed();
            if awaited.is_empty() && failures >= known && failing_for >= limit {
                break;
            }
            let round_is_over = failures % (known - awaited.len()) == 0
                || (was_interrupted && interruptions % BUSY_NODES_BEFORE_PAUSE == 0);
            next_try = Instant::now() + if round_is_over { pause() } else { Duration::ZERO };
        }
        let silent = awaited.first().map(|node| format!("{} did not reply", name(node)));
        Err(Error::Unavailable(silent.or(last_trouble).unwrap_or_default()))
    }

    /// One try, at one node.
    pub(crate) async fn send_once<T, Reading: Future<Output = reqwest::Result<T>>>(
        &self,
        url: &str,
        request: &Request,
        read: impl Fn(Response) -> Reading,
    ) -> Result<T, Error> {
        self.try_node(parse_url(url)?, request, &read).await.map_err(|miss| match miss {
            Miss::Refused(message) => Error::Refused(message),
            Miss::Unreachable(why) | Miss::Interrupted(why) => Error::Unavailable(why),
        })
    }

    async fn try_node<T, Reading: Future<Output = reqwest::Result<T>>>(
        &self,
        node: Url,
        request: &Request,
        read: &impl Fn(Response) -> Reading,
    ) -> Result<T, Miss> {
        let mut url = node.clone();
        if let Ok(mut segments) = url.path_segments_mut() {
            segments.pop_if_empty().extend(&request.path);
        }
        url.set_query(request.query.as_deref());
        let mut builder = self.http.request(request.method.clone(), url).bearer_auth(&self.token);
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("Idempotency-Key", key);
        }
        if let Some((content_type, bytes)) = &request.body {
            builder = builder.header(CONTENT_TYPE, *content_type).body(bytes.clone());
        }

        let missed = |error: reqwest::Error| match format!("{}: {}", name(&node), cause(&error)) {
            why if error.is_builder() => Miss::Refused(why),
            why if why.contains("UnknownIssuer") => {
                Miss::Unreachable(format!("{why}; give --ca, or FIRSTLIGHT_CA, the cluster's secrets/ca.pem"))
            }
            why if error.is_connect() => {
                Miss::Unreachable(format!("{why}; check that the cluster is up, and that its URL is right"))
            }
            why => Miss::Interrupted(why),
        };
        let response = builder.send().await.map_err(missed)?;
        let status = response.status();
        if status.is_success() {
            return read(response).await.map_err(missed);
        }
        let refusal = response.json::<Refusal>().await.map(|refusal| refusal.message);
        let message =
            refusal.unwrap_or_else(|_| format!("{} replied {status}; is that the URL of a node?", name(&node)));
        Err(match status {
            StatusCode::TOO_MANY_REQUESTS
            | StatusCode::BAD_GATEWAY
            | StatusCode::SERVICE_UNAVAILABLE
            | StatusCode::GATEWAY_TIMEOUT => Miss::Interrupted(message),
            _ => Miss::Refused(message),
        })
    }
}

/// A wait between rounds of tries. It is random, so that clients that failed together do not return together.
pub(crate) fn pause() -> Duration {
    Duration::from_millis(rand::random_range(100..300))
}

/// A node's URL as people write it.
pub(crate) fn name(node: &Url) -> &str {
    node.as_str().trim_end_matches('/')
}

/// The innermost cause, which is the one that says something: "Connection refused".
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
