//! What clients send and see, as JSON. `docs/api.md` lists the requests.

mod events;
mod receipts;
mod tables;

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::events::*;
pub use self::receipts::*;
pub use self::tables::*;
pub use crate::following::{
    AsOf, Continuation, ErrorCode, FollowOptions, Overlaps, RESUBMITS_MAX, RESUBMITTED, SourceSummary,
};
use crate::progress::Load;
pub use crate::sampling::{IdSampleSummary, SampleOptions, SampleShare, SampleState, SampleSummary};
use crate::saved::Session;
pub use crate::text_options::TextOptions;
use crate::{Options, UserProgram};

/// The body of `POST /v1/jobs` and `POST /v1/explain`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Submission {
    /// The query or other statement, unless the job is a program.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sql: Option<String>,
    /// The program, unless the job is a query.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub program: Option<UserProgram>,
    /// Files that the program's commands need, by name, in base64.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub files: BTreeMap<String, String>,
    /// The job's options, each by its own name.
    #[serde(flatten)]
    pub options: Options,
    /// The session that the server runs it in. No client can give this.
    #[serde(skip)]
    pub session: Session,
}

/// The reply to `POST /v1/jobs`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Submitted {
    /// The job's id.
    pub job: String,
}

/// The reply to `POST /v1/explain`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    /// How the query would run, for people to read.
    pub text: String,
}

/// The body of every reply that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    /// What happened, where, and what to do next.
    pub message: String,
}

/// The parameters of `GET /v1/jobs`. With none, it lists every job.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct JobPage {
    /// The most ended jobs to list. They are the latest to have been submitted.
    pub limit: Option<usize>,
    /// Only ended jobs that were submitted before this. Without it, every running job is listed too.
    pub before: Option<DateTime<Utc>>,
    /// Only jobs whose id, user, name or query has this text, in any case.
    pub matching: Option<String>,
}

/// One of the list that `GET /v1/jobs` returns.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JobSummary {
    /// The job's id.
    pub job: String,
    /// Who submitted it.
    pub user: String,
    /// When the job was submitted.
    pub submitted: DateTime<Utc>,
    /// `running`, `finished`, `stopped` or `failed`.
    pub state: String,
    /// The coverage of its latest cut.
    pub coverage: f64,
    /// The name of the node that coordinates it, while it runs.
    pub coordinator: Option<String>,
    /// The job's name, if it is continuous and was given one.
    pub name: Option<String>,
    /// How many windows the job has published, if it is continuous.
    pub windows: Option<u64>,
    /// The job's query, or a summary of its program.
    pub sql: String,
    /// Whether only its user and administrators may see it, because of a temporary or uncommitted relation.
    #[serde(default, deserialize_with = "crate::stored::since::<7, _, _>")]
    pub private: bool,
}

/// One of the list that `GET /v1/nodes` returns: a node that holds its lease.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeSummary {
    /// The node's name.
    pub id: String,
    /// How many times a node of this name has started.
    pub incarnation: u32,
    /// Where the node serves clients.
    pub url: String,
    /// The node's compute threads.
    pub threads: u32,
    /// The node's memory budget.
    pub memory_bytes: u64,
    /// Whether the node is handing its work over, to leave.
    #[serde(default)]
    pub draining: bool,
    /// The build that the node runs. Nodes differ in this only during a rolling upgrade.
    #[serde(default)]
    pub build: String,
    /// How busy the node is, if that was asked for and it answered in time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<Load>,
}
