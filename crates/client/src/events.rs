//! One job's events, as one stream over as many connections as it takes.
//!
//! Invariant: the stream ends only with the job's last answer, or with an error. A connection that ends sooner, falls
//! silent or sends nonsense is replaced by one to another node, which is asked for what comes after the floor.

use std::collections::VecDeque;
use std::time::Duration;

use firstlight_model::api::Submission;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use reqwest::{Method, Response, Url};
use tokio::time::{Instant, sleep, timeout};

use crate::floor::Floor;
use crate::lines::{Kind, Line, LineCutter};
use crate::nodes::{self, Patience, Request};
use crate::{Client, Error};

/// A node that has nothing to say still sends a space twice a second. After this long, it is frozen or cut off.
const LONGEST_SILENCE: Duration = Duration::from_millis(1500);

/// A job's events, from `started` to `final` or `stopped`. Dropping it leaves the job running.
///
/// While the client looks for another node, it says so in `status` events of its own.
pub type Events = BoxStream<'static, Result<Line, Error>>;

/// The job to follow.
pub(crate) enum Target {
    /// It may not exist yet. Sending the same key again names the same job.
    New {
        submission: Box<Submission>,
        key: String,
    },
    Known {
        job: String,
    },
}

pub(crate) fn follow(client: Client, target: Target, after: u64) -> Events {
    let follower = Follower { client, target, floor: Floor::after(after), connection: None, outage: None };
    let lines = stream::try_unfold(Some(follower), |follower| async {
        let Some(mut follower) = follower else { return Ok(None) };
        let line = follower.next().await?;
        let goes_on = !matches!(line.kind(), Kind::Final | Kind::Stopped);
        Ok(Some((line, goes_on.then_some(follower))))
    });
    lines.boxed()
}

struct Follower {
    client: Client,
    target: Target,
    floor: Floor,
    connection: Option<Connection>,
    outage: Option<Outage>,
}

/// Lasts from the loss of a connection until another has shown that it works. Accepting one shows too little.
struct Outage {
    since: Instant,
    connections_lost: u32,
    last_trouble: String,
    announced: bool,
}

impl Follower {
    async fn next(&mut self) -> Result<Line, Error> {
        loop {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            let news = match connection.hear().await {
                Ok(heard) => {
                    self.connection = Some(connection);
                    self.on_heard(heard)?
                }
                Err(why) => self.on_lost(&connection.node, &why),
            };
            if let Some(line) = news {
                return Ok(line);
            }
        }
    }

    fn on_heard(&mut self, heard: Heard) -> Result<Option<Line>, Error> {
        let Heard::Event(line) = heard else {
            let announced = self.outage.take().is_some_and(|outage| outage.announced);
            return Ok(announced.then(|| Line::status("running", "connected again".into())).flatten());
        };
        if line.kind() == Kind::Error {
            return Err(Error::Failed(line.head.message.unwrap_or_default()));
        }
        if !self.floor.admit(&line.head) {
            return Ok(None);
        }
        match (line.kind(), line.job()) {
            (Kind::Started, Some(job)) => self.target = Target::Known { job: job.into() },
            // A new answer says well enough that the outage is over.
            (Kind::Estimate | Kind::Window | Kind::Provisional, _) => self.outage = None,
            // The node's news replaces the client's, which must not then say that all is well.
            (Kind::Status, _) => self.outage.iter_mut().for_each(|outage| outage.announced = false),
            _ => {}
        }
        Ok(Some(line))
    }

    fn on_lost(&mut self, node: &Url, why: &str) -> Option<Line> {
        self.client.nodes.demote(node);
        let begun =
            || Outage { since: Instant::now(), connections_lost: 0, last_trouble: String::new(), announced: false };
        let outage = self.outage.get_or_insert_with(begun);
        outage.connections_lost += 1;
        outage.last_trouble = format!("lost {}: {why}", nodes::name(node));
        if outage.announced || !self.floor.has_started() {
            return None;
        }
        outage.announced = true;
        Line::status("reconnecting", outage.last_trouble.clone())
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let (request, mut patience) = match &self.target {
            Target::New { submission, key } => {
                let request = Request::new(Method::POST, &["jobs"]).query("follow=true").idempotency_key(key);
                (request.json(submission)?, Patience::PLANNING)
            }
            Target::Known { job } => {
                let request = Request::new(Method::GET, &["jobs", job, "events"]);
                (request.query(format!("after={}", self.floor.seq())), Patience::BRIEF)
            }
        };
        if let Some(outage) = &self.outage {
            let left = Patience::RESTART.total.checked_sub(outage.since.elapsed());
            patience = Patience::RESTART.at_most(left.ok_or_else(|| Error::Unavailable(outage.last_trouble.clone()))?);
            if outage.connections_lost > 1 {
                sleep(nodes::pause()).await;
            }
        }

        // Learn of the other nodes on the side, so that the first estimate does not wait for it. If this fails, the
        // client still has the nodes that it had.
        let client = self.client.clone();
        tokio::spawn(async move { client.nodes().await });

        let (node, response) = self.client.nodes.send(&request, patience, |response| ready(Ok(response))).await?;
        Ok(Connection { node, response, cutter: LineCutter::default(), lines: VecDeque::new() })
    }
}

struct Connection {
    node: Url,
    response: Response,
    cutter: LineCutter,
    lines: VecDeque<Vec<u8>>,
}

enum Heard {
    Event(Line),
    Heartbeat,
}

impl Connection {
    /// The next thing that the node says, or why it will say no more.
    async fn hear(&mut self) -> Result<Heard, String> {
        loop {
            if let Some(line) = self.lines.pop_front() {
                return Line::parse(line).map(Heard::Event);
            }
            let received = timeout(LONGEST_SILENCE, self.response.chunk()).await.map_err(|_| "it fell silent")?;
            let bytes = received.ok().flatten().ok_or("the connection closed")?;
            self.lines.extend(self.cutter.push(&bytes));
            if self.lines.is_empty() && bytes.trim_ascii().is_empty() {
                return Ok(Heard::Heartbeat);
            }
        }
    }
}
