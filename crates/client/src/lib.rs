//! Submits jobs, follows their answers, and fails over between nodes.
//!
//! Any node serves any request, and every request can be repeated safely. So failing over is one loop, in `nodes`,
//! that asks another node whenever one fails or is slow. A job's events are one unbroken stream, kept in order by
//! `floor`, however many connections they took.
//!
//! ```no_run
//! # async fn example() -> Result<(), firstlight_client::Error> {
//! use futures::TryStreamExt;
//!
//! let client = firstlight_client::Client::new(["http://127.0.0.1:7401"], "the token")?;
//! let mut events = client.submit("SELECT count(*) FROM scans", Default::default());
//! while let Some(line) = events.try_next().await? {
//!     println!("{}", line.json());
//! }
//! # Ok(()) }
//! ```

mod events;
mod floor;
mod lines;
mod nodes;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use firstlight_model::access::{Grant, NewToken, TokenSummary};
use firstlight_model::api::{Explanation, JobSummary, NodeSummary, Submission, TableDefinition, TableSummary};
use firstlight_model::progress::Progress;
use firstlight_model::stream::{Ingested, StreamDefinition, StreamStatus};
use firstlight_model::{Options, UserProgram};
use futures::future::ready;
use reqwest::{Method, Response};
use serde::de::DeserializeOwned;

pub use crate::events::Events;
use crate::events::Target;
pub use crate::lines::{Kind, Line};
use crate::nodes::{Nodes, Patience, Request};

/// Files to send with a program, by name.
pub type Files = BTreeMap<String, Vec<u8>>;

/// Why a request, or a job, did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The client was given something that it cannot use.
    #[error("{0}")]
    Invalid(String),
    /// A node understood the request and said no. Another would say the same.
    #[error("{0}")]
    Refused(String),
    /// The job failed.
    #[error("{0}")]
    Failed(String),
    /// No node could serve the request in time. This holds the last thing that went wrong.
    #[error("no node of the cluster could serve the request: {0}")]
    Unavailable(String),
}

/// A way in to one cluster. Clones share their connections, and what they know of its nodes.
#[derive(Clone)]
pub struct Client {
    nodes: Arc<Nodes>,
}

impl Client {
    /// A client that tries `urls` in order, and later the other nodes that it learns of. It does not connect yet.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, token: &str) -> Result<Client, Error> {
        Client::trusting(None, urls, token)
    }

    /// As [`Client::new`]. With an `authority`, a file in PEM, it trusts that in place of the system's authorities.
    pub fn trusting(
        authority: Option<&Path>,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        token: &str,
    ) -> Result<Client, Error> {
        Ok(Client { nodes: Arc::new(Nodes::new(urls, token, authority)?) })
    }

    /// Starts one job, however many tries that takes, and follows it. Nothing is sent until the stream is polled.
    pub fn submit(&self, sql: impl Into<String>, options: Options) -> Events {
        self.start(Submission { sql: Some(sql.into()), options, ..Submission::default() })
    }

    /// As [`Client::submit`], for a user's own program and the files that its commands need.
    pub fn submit_program(&self, program: UserProgram, files: &Files, options: Options) -> Events {
        let files = files.iter().map(|(name, bytes)| (name.clone(), BASE64_STANDARD.encode(bytes))).collect();
        self.start(Submission { sql: None, program: Some(program), files, options })
    }

    fn start(&self, submission: Submission) -> Events {
        let key = format!("{:032x}", rand::random::<u128>());
        events::follow(self.clone(), Target::New { submission: Box::new(submission), key }, 0)
    }

    /// Follows a job from its latest answer on, or a continuous one from its first window.
    pub fn watch(&self, job: &str) -> Events {
        self.watch_after(job, 0)
    }

    /// The same, leaving out the answers or windows up to this `seq`.
    pub fn watch_after(&self, job: &str, seq: u64) -> Events {
        events::follow(self.clone(), Target::Known { job: job.into() }, seq)
    }

    /// Stops a job. Those who follow it get its last estimate.
    pub async fn cancel(&self, job: &str) -> Result<(), Error> {
        let request = Request::new(Method::DELETE, &["jobs", job]);
        self.nodes.send(&request, Patience::BRIEF, |_| ready(Ok(()))).await.map(drop)
    }

    /// What a job's commands have written to standard error so far.
    pub async fn log(&self, job: &str) -> Result<String, Error> {
        let request = Request::new(Method::GET, &["jobs", job, "log"]);
        Ok(self.nodes.send(&request, Patience::PLANNING, Response::text).await?.1)
    }

    /// The jobs that run, and those that ended lately.
    pub async fn jobs(&self) -> Result<Vec<JobSummary>, Error> {
        self.fetch(Request::new(Method::GET, &["jobs"]), Patience::BRIEF).await
    }

    /// How far a job has got, and where its parts are.
    pub async fn progress(&self, job: &str) -> Result<Progress, Error> {
        self.fetch(Request::new(Method::GET, &["jobs", job]), Patience::PLANNING).await
    }

    /// How a query would run.
    pub async fn explain(&self, sql: impl Into<String>, options: Options) -> Result<Explanation, Error> {
        let submission = Submission { sql: Some(sql.into()), options, ..Submission::default() };
        let request = Request::new(Method::POST, &["explain"]).json(&submission)?;
        self.fetch(request, Patience::PLANNING).await
    }

    /// Indexes a table's files, and gives it a name. A large table takes minutes.
    pub async fn add_table(&self, name: &str, definition: &TableDefinition) -> Result<TableSummary, Error> {
        // Slow work cannot be told from a frozen node, so first find one that is awake.
        self.nodes().await?;
        self.fetch(Request::new(Method::PUT, &["tables", name]).json(definition)?, Patience::INDEXING).await
    }

    /// The catalog.
    pub async fn tables(&self) -> Result<Vec<TableSummary>, Error> {
        self.fetch(Request::new(Method::GET, &["tables"]), Patience::BRIEF).await
    }

    /// Creates a stream, unless there is one of this name and definition already.
    pub async fn create_stream(&self, name: &str, definition: &StreamDefinition) -> Result<StreamStatus, Error> {
        self.fetch(Request::new(Method::PUT, &["streams", name]).json(definition)?, Patience::PLANNING).await
    }

    /// Stores a batch of JSON lines in a stream, once, however many tries that takes.
    pub async fn send_records(&self, stream: &str, lines: Vec<u8>) -> Result<Ingested, Error> {
        let key = format!("{:032x}", rand::random::<u128>());
        let request = Request::new(Method::POST, &["streams", stream, "records"]).idempotency_key(&key).lines(lines);
        self.fetch(request, Patience::RESTART).await
    }

    /// The streams, and how far each has got.
    pub async fn streams(&self) -> Result<Vec<StreamStatus>, Error> {
        self.fetch(Request::new(Method::GET, &["streams"]), Patience::BRIEF).await
    }

    /// One of them.
    pub async fn stream(&self, name: &str) -> Result<StreamStatus, Error> {
        self.fetch(Request::new(Method::GET, &["streams", name]), Patience::BRIEF).await
    }

    /// Deletes a stream and its tables.
    pub async fn drop_stream(&self, name: &str) -> Result<(), Error> {
        // With the id, a second try finds its work done, and one that comes late spares a new stream of the name.
        let id = self.stream(name).await?.id;
        let request = Request::new(Method::DELETE, &["streams", name]).query(format!("id={id}"));
        self.nodes.send(&request, Patience::PLANNING, |_| ready(Ok(()))).await.map(drop)
    }

    /// Makes a token. A try that is cut short may leave another behind, whose secret no one knows.
    pub async fn create_token(&self, grant: &Grant) -> Result<NewToken, Error> {
        self.fetch(Request::new(Method::POST, &["tokens"]).json(grant)?, Patience::PLANNING).await
    }

    /// Every token, revoked or not.
    pub async fn tokens(&self) -> Result<Vec<TokenSummary>, Error> {
        self.fetch(Request::new(Method::GET, &["tokens"]), Patience::BRIEF).await
    }

    /// Revokes the token with this id.
    pub async fn revoke_token(&self, id: &str) -> Result<TokenSummary, Error> {
        self.fetch(Request::new(Method::DELETE, &["tokens", id]), Patience::BRIEF).await
    }

    /// The nodes that hold their leases. From now on the client can fail over to them.
    pub async fn nodes(&self) -> Result<Vec<NodeSummary>, Error> {
        let members: Vec<NodeSummary> = self.fetch(Request::new(Method::GET, &["nodes"]), Patience::BRIEF).await?;
        self.nodes.learn(&members);
        Ok(members)
    }

    /// The nodes, each with its load if it answers.
    pub async fn loads(&self) -> Result<Vec<NodeSummary>, Error> {
        self.fetch(Request::new(Method::GET, &["nodes"]).query("load=true"), Patience::PLANNING).await
    }

    /// Asks a node to hand its work over and exit. It returns as soon as the node has heard.
    pub async fn drain(&self, node: &str) -> Result<NodeSummary, Error> {
        self.fetch(Request::new(Method::POST, &["nodes", node, "drain"]), Patience::BRIEF).await
    }

    /// The members as the node at `url` sees them. It asks once, asks no other node, and waits for as long as it takes.
    pub async fn nodes_seen_by(&self, url: &str) -> Result<Vec<NodeSummary>, Error> {
        self.nodes.send_once(url, &Request::new(Method::GET, &["nodes"]), Response::json).await
    }

    async fn fetch<T: DeserializeOwned>(&self, request: Request, patience: Patience) -> Result<T, Error> {
        Ok(self.nodes.send(&request, patience, Response::json).await?.1)
    }
}
