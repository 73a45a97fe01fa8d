//! What operators see of a job's insides and of a node's, as JSON. Nodes go by their names.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::{JobSummary, Stats};
use crate::profile::Profile;

/// The reply to `GET /v1/jobs/JOB`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// What the list of jobs says of it.
    #[serde(flatten)]
    pub summary: JobSummary,
    /// Why the job failed, if it did.
    pub error: Option<String>,
    /// Why a running continuous query's windows may not be what its SQL would give now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// The number of its latest cut.
    pub seq: u64,
    /// Whether its estimate is good enough that it no longer goes first.
    pub usable: bool,
    /// How often the job has changed its coordinator.
    pub takeovers: u32,
    /// What the job has cost, recoveries included.
    pub stats: Stats,
    /// The progress of each map.
    pub maps: Vec<MapProgress>,
    /// The reducer of each partition.
    pub reducers: Vec<ReducerProgress>,
    /// The nodes that have worked on it.
    pub nodes: Vec<NodeProgress>,
    /// The latest times that work was taken from a node, oldest first.
    pub verdicts: Vec<VerdictSummary>,
    /// Where its time has gone, as of a few seconds ago. A job of an earlier release has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<Profile>,
}

/// Why a job took work from a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VerdictSummary {
    /// The node's name.
    pub node: String,
    /// The reason, by its name in logs and metrics, such as `silent`.
    pub reason: String,
    /// The reason in words.
    pub message: String,
    /// What was done: `reducers_moved`, `maps_moved`, `speculated` or `coordinator_replaced`.
    pub remedy: String,
    /// The number of the job's cut at the time.
    pub seq: u64,
}

/// How far one map has got.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MapProgress {
    /// How many chunks the map has.
    pub chunks: u32,
    /// How many are in the cut.
    pub committed: u32,
    /// The node that maps the rest.
    pub node: Option<String>,
}

/// Where one partition is reduced.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReducerProgress {
    /// The node that reduces the partition.
    pub node: String,
    /// How many times the partition has moved to another node.
    pub moves: u32,
}

/// One node's part in a job.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeProgress {
    /// The node's name.
    pub node: String,
    /// The chunks that it has been given, and that are not yet committed.
    pub chunks_left: u64,
    /// What the node has given to reducers.
    pub shuffle_bytes: u64,
    /// What the node now holds for the job, if it answered in time.
    pub held: Option<Held>,
}

/// The room that some state takes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Held {
    /// In memory.
    pub memory_bytes: u64,
    /// Spilled to disk.
    pub spilled_bytes: u64,
}

/// How busy a node is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// The node's compute threads that are at work.
    pub busy_threads: u32,
    /// The jobs that it coordinates.
    pub jobs_coordinated: u32,
    /// The jobs that it has a worker in.
    pub jobs_working: u32,
    /// The chunks that it has mapped since it started.
    pub chunks_mapped: u64,
    /// All jobs' state.
    pub held: Held,
}
