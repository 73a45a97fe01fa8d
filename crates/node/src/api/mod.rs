//! The node's public interface: all that a server in front of it can ask for, as one handle for each subject.
//!
//! Every node serves every request, for any job. Results leave here as Arrow, and callers are already authenticated: a
//! `user` is only a name under which jobs are recorded. Each handle is cheap to clone.

mod cluster;
mod jobs;
mod progress;
mod sinks;
mod streams;
mod tables;

use std::sync::Arc;

use firstlight_model::Failure;
pub use firstlight_storage::sinks::Sink;
pub use firstlight_storage::streams::BatchKey;
use firstlight_transport::Tls;
use tokio::net::TcpListener;

pub use self::cluster::ClusterApi;
pub use self::jobs::{AcceptedJob, JobHandle, JobOutcome, JobsApi};
pub use self::sinks::{SinkError, SinksApi};
pub use self::streams::StreamsApi;
pub use self::tables::CatalogApi;
pub use crate::cluster::catalog::AddAttempt;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::quarantine::Statement;
use crate::cluster::records::JobRecords;
pub use crate::jobs::event::{Delivery, EncodedEvent, MoreRows};
pub use crate::operations::submit::SubmitError;
use crate::scheduler::{Pool, Priority};
pub use crate::streams::ingest::{Appended, BatchLimits};

/// The handles to one running node.
#[derive(Clone)]
pub struct NodeApi {
    /// Submits, finds and lists jobs.
    pub jobs: JobsApi,
    /// Registers, lists and drops tables.
    pub catalog: CatalogApi,
    /// Manages streams, and ingests their records.
    pub streams: StreamsApi,
    /// Sends continuous jobs' windows on.
    pub sinks: SinksApi,
    /// Reports on nodes, and drains them.
    pub cluster: ClusterApi,
    /// Runs the server's own computations on the compute threads.
    pub compute: ComputeApi,
    /// Runs the server's tasks for as long as the node lives.
    pub tasks: Tasks,
}

/// The sockets on which clients reach a node. The node binds them, because it advertises its URL when it joins.
pub struct ClientListeners {
    /// For the HTTP API.
    pub http: TcpListener,
    /// For the PostgreSQL protocol.
    pub postgres: TcpListener,
    /// How connections to either must be secured.
    pub tls: Tls,
}

/// The compute threads, for short work that would otherwise stall the network runtime. It runs ahead of jobs' chunks.
#[derive(Clone)]
pub struct ComputeApi {
    pub(crate) pool: Pool,
    pub(crate) records: Arc<JobRecords>,
}

impl ComputeApi {
    /// Runs `work`, which must not block.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
        self.pool.run(Priority::Quick, async move { Ok(work()) }).await
    }

    /// Runs `work`, which evaluates a user's `sql` outside any job, and may block. As with a job, its memory is
    /// accounted for, and the statement is quarantined if it brings a node down.
    pub async fn run_statement<T: Send + 'static>(
        &self,
        user: &str,
        sql: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let statement = Statement::new(user, sql);
        let account = statement.account(&self.pool, None);
        let running = self.pool.run_reading(Priority::Quick, account, true, move || Ok(work()));
        statement.unless_quarantined(&self.records, running).await
    }
}

/// Spawns tasks that are dropped when the node stops.
#[derive(Clone)]
pub struct Tasks(pub(crate) Lifecycle);

impl Tasks {
    /// Runs `task` on the network runtime, until it ends or the node stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(task);
    }

    /// The same for a task that the node cannot do without. A panic in it ends the process.
    pub fn spawn_vital(&self, what: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn_vital(what, task);
    }
}
