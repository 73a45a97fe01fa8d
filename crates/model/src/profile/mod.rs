//! A job's profile: where its time went, by phase and by node.
//!
//! Each node meters its own part, and sends a [`NodeUsage`] along with messages that go to the coordinator anyway. The
//! coordinator stores a [`Profile`] of bounded size in the job state, and clients see that same value as JSON. So these
//! types are [stored](crate::stored). Times are in microseconds, and moments count from the job's submit.

mod text;
mod usage;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::usage::{Counters, PhaseTimes, Tally, Usage, Waits, WorkPhase};
use crate::NodeId;

/// Where a job's time has gone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The time from the submit until this profile was made. Once the job has ended, it is how long the job took.
    pub elapsed_us: u64,
    /// When the job had been planned and stored.
    pub planned_us: u64,
    /// When its first estimate was shown.
    pub first_estimate_us: Option<u64>,
    /// When its first usable estimate was shown.
    pub usable_us: Option<u64>,
    /// For a continuous job, how long its oldest unpublished window has been complete in the stream.
    pub lag_us: Option<u64>,
    /// The sum over all nodes.
    pub total: Usage,
    /// The most working memory that the job has had on any one node.
    pub peak_memory_bytes: u64,
    /// How many nodes have worked on the job.
    pub node_count: u32,
    /// When the nodes finished each phase. While the job runs, this is when they last worked on it.
    pub phases: Vec<PhaseProfile>,
    /// What held the job up, if anything stands out.
    pub findings: Vec<Finding>,
    /// Up to 16 nodes: those that are named above, and others from the first to finish to the last.
    pub nodes: Vec<NodeProfile>,
}

/// When the nodes finished one phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PhaseProfile {
    /// The phase.
    pub phase: WorkPhase,
    /// How many nodes took part in it.
    pub node_count: u32,
    /// When half of them had finished.
    pub half_us: u64,
    /// When 90% had.
    pub most_us: u64,
    /// When all had.
    pub all_us: u64,
    /// The last node to finish.
    pub last: String,
    /// Why it was last, unless it was hardly later than the others.
    pub why_last: Option<Cause>,
}

/// Something that held a job up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// What it was.
    pub cause: Cause,
    /// The node, unless the finding is about all of them.
    pub node: Option<String>,
    /// The finding in words, with its figures.
    pub message: String,
}

/// A reason for which a node or a job was slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The node took longer than others over the same amount of work.
    SlowNode,
    /// One partition had far more data than the others.
    HotKey,
    /// The node was given more to do.
    MoreWork,
    /// The node began late, as it does when it takes over from one that has failed.
    LateStart,
    /// Other work had the compute threads.
    BusyThreads,
    /// The object store was slow.
    SlowStore,
    /// The metadata store was slow.
    SlowMetadata,
    /// Reducers were slow to take the node's output.
    SlowReducer,
    /// The node waited for the coordinator, or for other nodes' output.
    OtherNodes,
}

/// One node's part in a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeProfile {
    /// The node's name.
    pub node: String,
    /// When the node first heard of the job.
    pub joined_us: u64,
    /// What it has used.
    pub used: NodeUsage,
}

/// All that a node has metered of a job. Each replaces the last, so none needs to arrive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeUsage {
    /// For how long the node had known of the job. The coordinator dates the spans by this, and trusts no node's clock.
    pub age_us: u64,
    /// The counters.
    pub usage: Usage,
    /// The most working memory that the job has had here, in whole MiB.
    pub peak_memory_bytes: u64,
    /// For each phase that the node has worked on, from when to when, counted from when it first heard of the job.
    pub spans: Vec<PhaseSpan>,
    /// The sizes of the partitions that it has reduced.
    pub partitions: PartitionSizes,
}

/// The time from a node's first work on a phase to its last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PhaseSpan {
    /// The phase.
    pub phase: WorkPhase,
    /// When the first work began.
    pub start_us: u64,
    /// When the last ended.
    pub end_us: u64,
}

/// A partition's size is the most that it has had as its state, or as the input of one stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PartitionSizes {
    /// How many partitions there are.
    pub count: u32,
    /// The sum of their sizes.
    pub bytes: u64,
    /// The size of the largest.
    pub largest_bytes: u64,
}

/// A profile, with what a successor needs to carry it on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredProfile {
    /// What clients see.
    pub profile: Profile,
    /// The id of each of its `nodes`.
    pub node_ids: Vec<NodeId>,
}

impl Profile {
    /// The job's processor time, rounded up.
    pub fn cpu_ms(&self) -> u64 {
        self.total.cpu_us.total().div_ceil(1000)
    }
}

impl NodeProfile {
    /// When the node began and ended a phase, counted from the submit.
    pub fn span(&self, phase: WorkPhase) -> Option<(u64, u64)> {
        let span = self.used.spans.iter().find(|span| span.phase == phase)?;
        Some((self.joined_us + span.start_us, self.joined_us + span.end_us))
    }
}
