//! Follows one job's events as a single stream, reconnecting to other nodes as needed.
//!
//! Invariant: the stream ends only with the job's last answer, or with an error. A connection that closes early, times
//! out or sends an unreadable line is replaced by one to another node, which resumes after the last `seq` delivered.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::{RESUBMITS_MAX, RESUBMITTED, Submission};
use futures::StreamExt;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use reqwest::{Method, Response, Url};
use tokio::time::{Instant, sleep, timeout};

use crate::lines::{Kind, Line, LineSplitter};
use crate::monotonic::MonotonicFilter;
use crate::nodes::{self, ApiRequest, Timeouts};
use crate::{Client, Error};

/// An idle node sends a space twice a second as a heartbeat, so one that is silent for this long is frozen or cut off.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);

/// A job's events, from `started` to `final` or `stopped`. Dropping the stream leaves the job running.
///
/// While the client is reconnecting, it reports that in `status` events of its own. If a job that it has submitted
/// fails because a table has moved on, it submits the job again: a `status` of the state `resubmitted` is then followed
/// by the new job's `started`.
pub type Events = BoxStream<'static, Result<Line, Error>>;

/// The job to follow.
pub(crate) enum JobTarget {
    /// A job that may not exist yet. Every retry sends the same idempotency key, so at most one job is started.
    New { submission: Arc<Submission>, key: String },
    /// A job whose id or name is known.
    Known { job: String },
}

impl JobTarget {
    pub(crate) fn new_job(submission: Arc<Submission>) -> JobTarget {
        JobTarget::New { submission, key: format!("{:032x}", rand::random::<u128>()) }
    }
}

/// Returns the job's events, without the answers or windows numbered up to `after`.
pub(crate) fn follow(client: Client, target: JobTarget, after: u64) -> Events {
    let follower = JobFollower {
        client,
        submission: if let JobTarget::New { submission, .. } = &target { Some(submission.clone()) } else { None },
        resubmits: 0,
        target,
        filter: MonotonicFilter::after(after),
        connection: None,
        outage: None,
        tried: Vec::new(),
    };
    let lines = stream::try_unfold(Some(follower), |follower| async {
        let Some(mut follower) = follower else { return Ok(None) };
        let line = follower.next().await?;
        let goes_on = !matches!(line.kind(), Kind::Final | Kind::Stopped);
        Ok(Some((line, goes_on.then_some(follower))))
    });
    lines.boxed()
}

/// The state of one event stream, which outlives its connections.
struct JobFollower {
    client: Client,
    target: JobTarget,
    /// What this client submitted, unless it only watches.
    submission: Option<Arc<Submission>>,
    resubmits: u32,
    filter: MonotonicFilter,
    connection: Option<EventConnection>,
    outage: Option<Outage>,
    /// The nodes that have been lost, or turned to as the coordinator, since the last answer.
    tried: Vec<Url>,
}

/// The time from losing a connection until another delivers a heartbeat or an answer. Merely connecting does not end an
/// outage, because a node that cannot reach the job accepts connections too.
struct Outage {
    since: Instant,
    connections_lost: u32,
    last_error: String,
    /// Whether the caller's latest status is our own "reconnecting", which a "running" must then retract.
    announced: bool,
}

impl JobFollower {
    async fn next(&mut self) -> Result<Line, Error> {
        loop {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            let to_emit = match connection.receive().await {
                Ok(Received::Event(line)) if self.turns_to_coordinator(&line, &connection.node) => None,
                Ok(received) => {
                    self.connection = Some(connection);
                    self.on_received(received)?
                }
                Err(why) => self.on_lost(&connection.node, &why),
            };
            if let Some(line) = to_emit {
                return Ok(line);
            }
        }
    }

    /// A node that has failed the client may be one of many that are cut off from the job. So the client goes straight
    /// to the coordinator that `line` names, rather than wait for each of them in turn.
    fn turns_to_coordinator(&mut self, line: &Line, node: &Url) -> bool {
        let is_reconnect = line.kind() == Kind::Started && self.filter.has_started() && !self.tried.is_empty();
        let named = line.header.coordinator.as_deref().filter(|_| is_reconnect);
        let url = named.and_then(|name| self.client.nodes.url_of(name));
        let Some(url) = url.filter(|url| url != node && !self.tried.contains(url)) else { return false };
        self.client.nodes.promote(&url);
        self.tried.push(url);
        true
    }

    /// Returns the line to hand to the caller, if there is one.
    fn on_received(&mut self, received: Received) -> Result<Option<Line>, Error> {
        let Received::Event(line) = received else {
            let announced = self.outage.take().is_some_and(|outage| outage.announced);
            return Ok(announced.then(|| Line::status("running", "connected again".into())).flatten());
        };
        if line.kind() == Kind::Error {
            return self.on_failed(line);
        }
        if !self.filter.admit(&line.header) {
            return Ok(None);
        }
        match (line.kind(), line.job()) {
            // From here on, a reconnect resumes the job by its id instead of submitting it again.
            (Kind::Started, Some(job)) => self.target = JobTarget::Known { job: job.into() },
            // A new answer shows the caller that the outage is over, so no status is needed.
            (Kind::Estimate | Kind::Window | Kind::Provisional, _) => {
                self.outage = None;
                self.tried.clear();
            }
            // The node's status supersedes ours. A later "running" from us would hide that the job is recovering.
            (Kind::Status, _) => self.outage.iter_mut().for_each(|outage| outage.announced = false),
            _ => {}
        }
        Ok(Some(line))
    }

    /// Turns to a new job if the `error` says to, and returns the status that tells the caller.
    fn on_failed(&mut self, error: Line) -> Result<Option<Line>, Error> {
        let message = error.header.message.unwrap_or_default();
        let may_resubmit = error.header.resubmit && self.resubmits < RESUBMITS_MAX;
        let Some(submission) = self.submission.clone().filter(|_| may_resubmit) else {
            return Err(Error::Failed(message));
        };
        self.resubmits += 1;
        self.target = JobTarget::new_job(submission);
        self.filter = MonotonicFilter::default();
        self.connection = None;
        self.outage = None;
        self.tried.clear();
        Ok(Line::status("resubmitted", RESUBMITTED.to_owned()))
    }

    /// Records a lost connection. Returns a "reconnecting" status once per outage, but never before `started`.
    fn on_lost(&mut self, node: &Url, why: &str) -> Option<Line> {
        self.client.nodes.demote(node);
        if !self.tried.contains(node) {
            self.tried.push(node.clone());
        }
        let begun =
            || Outage { since: Instant::now(), connections_lost: 0, last_error: String::new(), announced: false };
        let outage = self.outage.get_or_insert_with(begun);
        outage.connections_lost += 1;
        outage.last_error = format!("lost {}: {why}", nodes::name(node));
        if outage.announced || !self.filter.has_started() {
            return None;
        }
        outage.announced = true;
        Line::status("reconnecting", outage.last_error.clone())
    }

    async fn connect(&self) -> Result<EventConnection, Error> {
        let (request, mut timeouts) = match &self.target {
            JobTarget::New { submission, key } => {
                let request = ApiRequest::new(Method::POST, &["jobs"]).query("follow=true").idempotency_key(key);
                (request.json(&**submission)?, Timeouts::PLANNING)
            }
            JobTarget::Known { job } => {
                let request = ApiRequest::new(Method::GET, &["jobs", job, "events"]);
                (request.query(format!("after={}", self.filter.seq())), Timeouts::BRIEF)
            }
        };
        // All the reconnects of one outage share a deadline, which is long enough for the whole cluster to restart.
        if let Some(outage) = &self.outage {
            let left = Timeouts::RESTART.total.checked_sub(outage.since.elapsed());
            timeouts = Timeouts::RESTART.at_most(left.ok_or_else(|| Error::Unavailable(outage.last_error.clone()))?);
            if outage.connections_lost > 1 {
                sleep(nodes::jittered_delay()).await;
            }
        }

        // Discover the other nodes in the background, so that the first estimate does not wait. If discovery fails, the
        // client keeps the nodes that it already knows.
        self.client.follow_members();
        let client = self.client.clone();
        tokio::spawn(async move { client.nodes().await });

        let (node, response) = self.client.nodes.send(&request, timeouts, |response| ready(Ok(response))).await?;
        Ok(EventConnection { node, response, splitter: LineSplitter::default(), lines: VecDeque::new() })
    }
}

/// An open response from one node, with the complete lines that have not been consumed yet.
struct EventConnection {
    node: Url,
    response: Response,
    splitter: LineSplitter,
    lines: VecDeque<Vec<u8>>,
}

enum Received {
    Event(Line),
    Heartbeat,
}

impl EventConnection {
    /// Returns the next event or heartbeat, or the reason why the connection is unusable.
    async fn receive(&mut self) -> Result<Received, String> {
        loop {
            if let Some(line) = self.lines.pop_front() {
                return Line::parse(line).map(Received::Event);
            }
            let received = timeout(READ_TIMEOUT, self.response.chunk()).await.map_err(|_| "it fell silent")?;
            let bytes = received.ok().flatten().ok_or("the connection closed")?;
            self.lines.extend(self.splitter.push(&bytes));
            if self.lines.is_empty() && bytes.trim_ascii().is_empty() {
                return Ok(Received::Heartbeat);
            }
        }
    }
}
