//! Submits jobs, follows their answers, and fails over between nodes.
//!
//! Any node serves any request, and requests are safe to retry. Failover is therefore a single loop, in `nodes`, that
//! asks another node whenever one fails or is slow. A job's events form one stream however many connections they take,
//! and `monotonic` keeps that stream from repeating or going backward.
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

mod batch_key;
mod events;
mod lines;
mod monotonic;
mod nodes;
mod sinks;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use firstlight_model::access::{Grant, NewToken, TokenSummary};
use firstlight_model::api::{Explanation, JobSummary, NewTable, NodeSummary, Submission, TableSummary};
use firstlight_model::progress::Progress;
use firstlight_model::stream::{Alteration, Ingested, Resumed, StreamDefinition, StreamStatus};
use firstlight_model::upload::{NameHolder, Upload};
use firstlight_model::{Options, UserProgram};
use futures::future::ready;
use reqwest::{Method, Response};
use serde::de::DeserializeOwned;

pub use crate::batch_key::{BatchKey, ClusterTime};
pub use crate::events::Events;
use crate::events::JobTarget;
pub use crate::lines::{Kind, Line};
use crate::nodes::{ApiRequest, NodePool, Timeouts};

/// How often a client that follows a job or sends records asks who the members are.
const MEMBERS_PERIOD: Duration = Duration::from_secs(5);

/// Files to send with a program, by name.
pub type Files = BTreeMap<String, Vec<u8>>;

/// Why a request, or a job, did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The client was given something that it cannot use.
    #[error("{0}")]
    Invalid(String),
    /// A node understood the request and rejected it, as any other node would.
    #[error("{0}")]
    Refused(String),
    /// The request is larger than any node takes. A batch of records may be sent as smaller ones.
    #[error("{0}")]
    TooLarge(String),
    /// The stream may have forgotten the batch's key. An earlier attempt may have stored the batch.
    #[error("the batch was first sent too long ago to be sent again: it could count twice")]
    Expired,
    /// The job failed.
    #[error("{0}")]
    Failed(String),
    /// No node could serve the request in time. Holds the last error.
    #[error("no node of the cluster could serve the request: {0}")]
    Unavailable(String),
}

/// A client of one cluster. Clones share their connections and their list of nodes.
#[derive(Clone)]
pub struct Client {
    nodes: Arc<NodePool>,
}

impl Client {
    /// A client that tries `urls` in order, and later any other nodes that it discovers. It connects lazily.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, token: &str) -> Result<Client, Error> {
        Client::trusting(None, urls, token)
    }

    /// Like [`Client::new`], but trusts the certificates in the PEM file `authority`, if given, instead of the
    /// system's.
    pub fn trusting(
        authority: Option<&Path>,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        token: &str,
    ) -> Result<Client, Error> {
        Ok(Client { nodes: Arc::new(NodePool::new(urls, token, authority)?) })
    }

    /// Starts a job exactly once, despite retries, and follows it. Nothing is sent until the stream is polled.
    pub fn submit(&self, sql: impl Into<String>, options: Options) -> Events {
        self.start(Submission { sql: Some(sql.into()), options, ..Submission::default() })
    }

    /// As [`Client::submit`], for a user's own program and the files that its commands need.
    pub fn submit_program(&self, program: UserProgram, files: &Files, options: Options) -> Events {
        let files = files.iter().map(|(name, bytes)| (name.clone(), BASE64_STANDARD.encode(bytes))).collect();
        self.start(Submission { program: Some(program), files, options, ..Submission::default() })
    }

    fn start(&self, submission: Submission) -> Events {
        events::follow(self.clone(), JobTarget::new_job(Arc::new(submission)), 0)
    }

    /// Follows a job from its latest answer on, or a continuous one from its first window.
    pub fn watch(&self, job: &str) -> Events {
        self.watch_after(job, 0)
    }

    /// Like [`Client::watch`], but skips the answers or windows up to `seq`.
    pub fn watch_after(&self, job: &str, seq: u64) -> Events {
        events::follow(self.clone(), JobTarget::Known { job: job.into() }, seq)
    }

    /// Stops a job. Its followers receive its last estimate.
    pub async fn cancel(&self, job: &str) -> Result<(), Error> {
        let request = ApiRequest::new(Method::DELETE, &["jobs", job]);
        // An id means one job for ever, but a name passes to the next.
        let is_id = job.len() == 16 && job.bytes().all(|digit| digit.is_ascii_hexdigit());
        let timeouts = if is_id { Timeouts::BRIEF } else { Timeouts::UNHEDGED };
        self.nodes.send(&request, timeouts, |_| ready(Ok(()))).await.map(drop)
    }

    /// What a job's commands have written to standard error so far.
    pub async fn log(&self, job: &str) -> Result<String, Error> {
        let request = ApiRequest::new(Method::GET, &["jobs", job, "log"]);
        Ok(self.nodes.send(&request, Timeouts::PLANNING, Response::text).await?.1)
    }

    /// The running jobs, and at most `limit` of the newest that have ended.
    pub async fn jobs(&self, limit: usize) -> Result<Vec<JobSummary>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["jobs"]).query(format!("limit={limit}")), Timeouts::BRIEF).await
    }

    /// A job's progress, and which nodes run its maps and reducers.
    pub async fn progress(&self, job: &str) -> Result<Progress, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["jobs", job]), Timeouts::PLANNING).await
    }

    /// How a query would run.
    pub async fn explain(&self, sql: impl Into<String>, options: Options) -> Result<Explanation, Error> {
        let submission = Submission { sql: Some(sql.into()), options, ..Submission::default() };
        let request = ApiRequest::new(Method::POST, &["explain"]).json(&submission)?;
        self.fetch(request, Timeouts::PLANNING).await
    }

    /// Indexes a table's files, and gives it a name. A large table takes minutes.
    pub async fn add_table(&self, name: &str, table: &NewTable) -> Result<TableSummary, Error> {
        /// The attempt after these is waited for, in case it is the indexing itself that silences nodes.
        const ABANDONED_MAX: usize = 3;
        let mut abandoned: Vec<String> = Vec::new();
        loop {
            // Indexing is not hedged, so first move a responsive node to the front of the queue.
            self.nodes().await?;
            let attempt: u64 = rand::random();
            let request = ApiRequest::new(Method::PUT, &["tables", name]).json(table)?;
            let request = request.query(format!("attempt={attempt}{}", abandoned.concat()));
            tokio::select! {
                outcome = self.fetch(request, Timeouts::INDEXING) => return outcome,
                () = self.nodes.demote_first_when_silent(), if abandoned.len() < ABANDONED_MAX => {}
            }
            abandoned.push(format!("&replaces={attempt}"));
        }
    }

    /// Saves a small file as a table of this user's, in place of any that they have under this name. `reading` has the
    /// file's name, and its `content` is replaced.
    pub async fn upload_table(&self, name: &str, reading: Upload, file: &[u8]) -> Result<TableSummary, Error> {
        let upload = Upload { content: BASE64_STANDARD.encode(file), ..reading };
        let replaces = format!("replaces={}", self.id_of(name).await?.as_deref().unwrap_or("none"));
        let request = ApiRequest::new(Method::PUT, &["tables", name, "file"]).json(&upload)?.query(replaces);
        self.fetch(request.idempotency_key(&format!("{:032x}", rand::random::<u128>())), Timeouts::UNHEDGED).await
    }

    /// The id of the view or table that has this name. A request that gives it cannot touch a later one.
    async fn id_of(&self, name: &str) -> Result<Option<String>, Error> {
        Ok(self.fetch::<NameHolder>(ApiRequest::new(Method::GET, &["names", name]), Timeouts::BRIEF).await?.id)
    }

    /// The tables and views in the catalog.
    pub async fn tables(&self) -> Result<Vec<TableSummary>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["tables"]), Timeouts::BRIEF).await
    }

    /// One table, with the state of its sample.
    pub async fn table(&self, name: &str) -> Result<TableSummary, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["tables", name]), Timeouts::BRIEF).await
    }

    /// Like [`Client::table`], but first has the table take in what its source has now, and start to sample that.
    pub async fn update_sample(&self, name: &str) -> Result<TableSummary, Error> {
        self.fetch(ApiRequest::new(Method::POST, &["tables", name, "sample"]), Timeouts::CATCHING_UP).await
    }

    /// Drops a view or a table. An added table's own files are not touched.
    pub async fn drop_table(&self, name: &str) -> Result<(), Error> {
        let id = match self.id_of(name).await? {
            Some(id) => Some(id),
            // This fails if the name is free. A stream's table has no id, and its drop is refused.
            None => self.table(name).await?.id,
        };
        let request = ApiRequest::new(Method::DELETE, &["tables", name]);
        let request = id.into_iter().fold(request, |request, id| request.query(format!("id={id}")));
        self.nodes.send(&request, Timeouts::UNHEDGED, |_| ready(Ok(()))).await.map(drop)
    }

    /// Creates a stream, unless there is one of this name and definition already.
    pub async fn create_stream(&self, name: &str, definition: &StreamDefinition) -> Result<StreamStatus, Error> {
        self.fetch(ApiRequest::new(Method::PUT, &["streams", name]).json(definition)?, Timeouts::UNHEDGED).await
    }

    /// Alters a stream, and returns once every later record gets the new definition.
    pub async fn alter_stream(&self, name: &str, alteration: &Alteration) -> Result<StreamStatus, Error> {
        self.fetch(ApiRequest::new(Method::PATCH, &["streams", name]).json(alteration)?, Timeouts::UNHEDGED).await
    }

    /// Lets a stream that has stopped go on without what it has lost.
    pub async fn resume_stream(&self, name: &str) -> Result<Resumed, Error> {
        self.fetch(ApiRequest::new(Method::POST, &["streams", name, "resumption"]), Timeouts::UNHEDGED).await
    }

    /// Takes over a stream whose folder, `streams/ID`, has been moved from a cluster that lost its metadata store.
    pub async fn recover_stream(&self, name: &str, id: &str) -> Result<StreamStatus, Error> {
        self.fetch(ApiRequest::new(Method::PUT, &["streams", name, "recovery", id]), Timeouts::PLANNING).await
    }

    /// Appends a batch of JSON lines to a stream. An idempotency key makes it count once, despite retries.
    pub async fn send_records(&self, stream: &str, lines: Vec<u8>) -> Result<Ingested, Error> {
        let time = self.time(stream).await?;
        self.send_batch(stream, BatchKey::random(time), time, lines).await
    }

    /// Reads the clock by which a stream's keys expire.
    pub async fn time(&self, stream: &str) -> Result<ClusterTime, Error> {
        self.follow_members();
        let request = ApiRequest::new(Method::GET, &["streams", stream, "columns"]);
        let read = |reply: Response| async {
            let time = ClusterTime::of(&reply);
            // Reading the body frees the connection for the batch.
            reply.bytes().await.map(|_| time)
        };
        Ok(self.nodes.send(&request, Timeouts::RESTART, read).await?.1)
    }

    /// Like [`Client::send_records`], but a call that failed or was dropped can be repeated, with the same key and lines.
    pub async fn send_batch(
        &self,
        stream: &str,
        key: BatchKey,
        time: ClusterTime,
        lines: Vec<u8>,
    ) -> Result<Ingested, Error> {
        self.follow_members();
        let request = ApiRequest::new(Method::POST, &["streams", stream, "records"]).batch(key, time, lines);
        self.fetch(request, Timeouts::RESTART).await
    }

    /// The streams, and how far each has got.
    pub async fn streams(&self) -> Result<Vec<StreamStatus>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["streams"]), Timeouts::BRIEF).await
    }

    /// The status of one stream.
    pub async fn stream(&self, name: &str) -> Result<StreamStatus, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["streams", name]), Timeouts::BRIEF).await
    }

    /// Deletes a stream and its tables.
    pub async fn drop_stream(&self, name: &str) -> Result<(), Error> {
        // Naming the id makes the delete idempotent: a delayed retry cannot drop a new stream of the same name.
        let id = self.stream(name).await?.id;
        let request = ApiRequest::new(Method::DELETE, &["streams", name]).query(format!("id={id}"));
        self.nodes.send(&request, Timeouts::PLANNING, |_| ready(Ok(()))).await.map(drop)
    }

    /// Creates a token. An interrupted attempt may leave an extra token behind, whose secret nobody knows.
    pub async fn create_token(&self, grant: &Grant) -> Result<NewToken, Error> {
        self.fetch(ApiRequest::new(Method::POST, &["tokens"]).json(grant)?, Timeouts::PLANNING).await
    }

    /// Every token, revoked or not.
    pub async fn tokens(&self) -> Result<Vec<TokenSummary>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["tokens"]), Timeouts::BRIEF).await
    }

    /// Revokes the token with this id.
    pub async fn revoke_token(&self, id: &str) -> Result<TokenSummary, Error> {
        self.fetch(ApiRequest::new(Method::DELETE, &["tokens", id]), Timeouts::BRIEF).await
    }

    /// The cluster's current members. The client also remembers them, to fail over to.
    pub async fn nodes(&self) -> Result<Vec<NodeSummary>, Error> {
        let members: Vec<NodeSummary> = self.fetch(ApiRequest::new(Method::GET, &["nodes"]), Timeouts::BRIEF).await?;
        self.nodes.learn(&members);
        Ok(members)
    }

    /// The nodes, each with its load if it answers.
    pub async fn loads(&self) -> Result<Vec<NodeSummary>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["nodes"]).query("load=true"), Timeouts::PLANNING).await
    }

    /// Keeps the list of nodes current for as long as the client lives, so that it outlives the nodes that it first knew.
    /// Following a job or sending records does this by itself.
    pub fn follow_members(&self) {
        let mut refresher = self.nodes.refresher.lock();
        // A task also finishes with its runtime, which a client may outlive.
        if refresher.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let nodes = Arc::downgrade(&self.nodes);
        *refresher = Some(tokio::spawn(async move {
            loop {
                tokio::time::sleep(MEMBERS_PERIOD).await;
                let Some(nodes) = nodes.upgrade() else { return };
                // On failure, the nodes that are known stay in use.
                Client { nodes }.nodes().await.ok();
            }
        }));
    }

    /// Asks a node to hand over its work and exit. Returns once the node has accepted, not once it has left.
    pub async fn drain(&self, node: &str) -> Result<NodeSummary, Error> {
        // A copy of the request that arrives late must not stop the node's next process.
        let meant = self.nodes().await?.iter().find(|member| member.id == node).map_or(0, |member| member.incarnation);
        let request = ApiRequest::new(Method::POST, &["nodes", node, "drain"]).query(format!("incarnation={meant}"));
        self.fetch(request, Timeouts::BRIEF).await
    }

    /// The members as the node at `url` sees them. Makes one attempt, with no failover and no deadline.
    pub async fn nodes_seen_by(&self, url: &str) -> Result<Vec<NodeSummary>, Error> {
        self.nodes.send_once(url, &ApiRequest::new(Method::GET, &["nodes"]), Response::json).await
    }

    async fn fetch<T: DeserializeOwned>(&self, request: ApiRequest, timeouts: Timeouts) -> Result<T, Error> {
        Ok(self.nodes.send(&request, timeouts, Response::json).await?.1)
    }
}
