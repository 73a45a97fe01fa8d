//! The job state: everything decided about a running job, in one record of the metadata store.
//!
//! Invariant: each stored job state replaces exactly the one before it, so revisions, epochs, map task ids and cuts
//! each form one history, whoever wrote them. A new coordinator needs nothing else, and no worker's progress is lost
//! with the old.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::AddAssign;

use firstlight_model::api::Stats;
use firstlight_model::profile::StoredProfile;
use firstlight_model::{Cut, Label, NodeId, Partition};
use serde::{Deserialize, Serialize};

use crate::{JobSpec, Phase, VerdictLog, WindowClose, WindowProgress};

/// A reducer that has lasted for this many cuts has shown that its partition is not too large for it.
const LASTING_CUTS: u64 = 8;

/// The stored state of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobState {
    /// Rises with every write.
    pub revision: u64,
    /// Rises whenever a coordinator takes the job.
    pub epoch: u32,
    /// The node that coordinates it, or that has been asked to.
    pub coordinator: NodeId,
    /// What is committed.
    pub commit: Commit,
    /// The progress of the job's windows, if it is continuous.
    pub window_progress: Option<WindowProgress>,
    /// Where each partition is reduced. Empty until first placed.
    pub reduce_tasks: Vec<ReduceTask>,
    /// The unfinished map tasks, in the order of their ids.
    #[serde(with = "crate::stored_map_tasks")]
    pub map_tasks: Vec<MapTask>,
    /// The id of the next map task.
    pub next_map_task: MapTaskId,
    /// Whether the latest estimate can be acted on.
    pub usable: bool,
    /// Whether the job's clients have gone, so that it gives way to all others.
    pub is_unwatched: bool,
    /// Whether the job is opening, queued or finishing.
    #[serde(deserialize_with = "firstlight_model::stored::since::<5, _, _>")]
    pub phase: Phase,
    /// During the job's ramp-up, the next answer is to rest on the chunks of a lower rank.
    pub horizon: Option<u32>,
    /// Whether the maps of the table's own blocks have been given out yet.
    pub is_table_placed: bool,
    /// The most transient failures of any one map or partition since the last answer.
    pub task_failures: u32,
    /// Coordinators that gave the job up since the last answer.
    pub resigned: Vec<NodeId>,
    /// Why work has been taken from nodes.
    pub verdicts: VerdictLog,
    /// Chunks that were mapped and never committed, because their node was lost or another run of them won.
    pub chunks_discarded: u64,
    /// What each node last reported having spent.
    pub costs: BTreeMap<NodeId, Costs>,
    /// The sum for nodes that have left a continuous job, and are no longer listed.
    pub departed_costs: Costs,
    /// Where the job's time has gone. The node fills it in as it stores the state, and no decision rests on it.
    #[serde(deserialize_with = "firstlight_model::stored::since::<7, _, _>")]
    pub profile: Option<Box<StoredProfile>>,
    /// How the job ended. No job state follows one that has this.
    pub ending: Option<Ending>,
    /// Whether a check has shown that the job's tables were current at its submit. A successor's own check would also see
    /// later changes, and fail the job for them. The node sets this in what it stores.
    #[serde(deserialize_with = "firstlight_model::stored::since::<7, _, _>")]
    pub were_tables_current: bool,
}

impl JobState {
    /// The job state of a job that has not begun.
    pub fn blank(spec: &JobSpec, coordinator: NodeId) -> JobState {
        let start = spec.continuous.as_ref().map(|continuous| &continuous.start);
        let complete = spec.scan.is_empty() && start.is_none();
        let cut = start.map_or_else(|| Cut::start(spec.scan.maps()), |start| start.end.clone());
        let totals = ChunkTotals::default();
        let window_close = start.map(WindowClose::starting_at);
        JobState {
            revision: 0,
            epoch: 0,
            coordinator,
            commit: Commit { seq: u64::from(complete), cut, totals, parcels: Vec::new(), complete, window_close },
            window_progress: start.map(WindowProgress::starting_at),
            reduce_tasks: Vec::new(),
            map_tasks: Vec::new(),
            next_map_task: 0,
            usable: spec.blocking || start.is_some(),
            is_unwatched: false,
            phase: Phase::default(),
            horizon: None,
            is_table_placed: false,
            task_failures: 0,
            resigned: Vec::new(),
            verdicts: VerdictLog::default(),
            chunks_discarded: 0,
            costs: BTreeMap::new(),
            departed_costs: Costs::default(),
            profile: None,
            ending: None,
            were_tables_current: false,
        }
    }

    /// Whether this is the first job state of the node that took the submit, and only gives out tasks. Workers may start
    /// on those while it is being stored, which takes a write off the way to the first estimate.
    pub(crate) fn is_first(&self) -> bool {
        self.revision == 1 && self.commit.seq == 0 && self.ending.is_none()
    }

    /// A blank job state for a successor that finds none stored. Workers may have heard of the first all the same, so
    /// its revision, its epoch and any id that its map tasks may have had are passed over.
    pub(crate) fn after_a_lost_first_write(self) -> JobState {
        JobState { revision: 1, epoch: 1, next_map_task: 1 << 32, ..self }
    }

    /// The same job in a new epoch. Once that is stored, every write of an earlier coordinator fails.
    pub fn taken_over_by(self, coordinator: NodeId) -> JobState {
        JobState { epoch: self.epoch + 1, coordinator, ..self }
    }

    /// Whether `reduce_task` is where its partition is now.
    pub(crate) fn has_reduce_task(&self, reduce_task: ReduceTask) -> bool {
        self.reduce_tasks.get(reduce_task.partition as usize) == Some(&reduce_task)
    }

    /// The map tasks that extend the cut, as opposed to recomputes.
    pub(crate) fn advancing(&self) -> impl Iterator<Item = &MapTask> {
        self.map_tasks.iter().filter(|task| !task.is_recompute())
    }

    /// The advancing map tasks, less the stragglers whose chunks others have too. These never overlap each other.
    pub(crate) fn unspeculated(&self) -> impl Iterator<Item = &MapTask> {
        self.advancing().filter(|task| !task.is_speculated())
    }

    /// How many chunks are still to be committed before the cut reaches `end`.
    pub(crate) fn chunks_before(&self, end: &Cut) -> u64 {
        let lengths = end.prefixes().iter().zip(self.commit.cut.prefixes());
        lengths.map(|(end, committed)| u64::from(end - committed)).sum()
    }

    pub(crate) fn add_map_task(&mut self, node: NodeId, todo: Label, purpose: MapPurpose) {
        self.map_tasks.push(MapTask { id: self.next_map_task, node, todo, committed_parcels: 0, purpose });
        self.next_map_task += 1;
    }

    /// What the job has cost so far.
    pub fn stats(&self) -> Stats {
        let sum = |cost: fn(&Costs) -> u64| self.costs.values().chain([&self.departed_costs]).map(cost).sum();
        Stats {
            shuffle_bytes: sum(|costs| costs.shuffle_bytes),
            shuffle_rows: sum(|costs| costs.shuffle_rows),
            chunks_rerun: self.chunks_discarded + sum(|costs| costs.chunks_recomputed),
            recovery_fetches: sum(|costs| costs.fetches),
            partitions_rebuilt: self.reduce_tasks.iter().map(|reduce_task| u64::from(reduce_task.moves)).sum(),
            cpu_ms: self.profile.as_ref().map(|stored| stored.profile.cpu_ms()),
        }
    }
}

/// A cut, with what reducers need to reach it and to answer for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// Counts the cuts. It is zero until there is one to answer for.
    pub seq: u64,
    /// The committed chunks.
    pub cut: Cut,
    /// The totals of the committed chunks.
    pub totals: ChunkTotals,
    /// The parcels that were added to the last cut to make this one.
    pub parcels: Vec<ParcelId>,
    /// Whether this is the last cut.
    pub complete: bool,
    /// The windows that this cut closes, if the job is continuous.
    pub window_close: Option<WindowClose>,
}

/// Totals over a set of chunks. They are added as chunks are committed, so each chunk counts once here too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkTotals {
    /// Rows read (bytes, for text).
    pub weight: u64,
    /// Records that could not be parsed.
    pub skipped_records: u64,
    /// The sum of the digests of their output. One number thus identifies the committed attempts, in any order.
    pub digest: Digest,
}

/// Tells one attempt's output from another's. Sums wrap around.
pub type Digest = Wrapping<u64>;

impl AddAssign for ChunkTotals {
    fn add_assign(&mut self, other: ChunkTotals) {
        self.weight += other.weight;
        self.skipped_records += other.skipped_records;
        self.digest += other.digest;
    }
}

/// One placement of a partition's reducer. Every move makes a new task with empty state, even on the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReduceTask {
    /// The partition.
    pub partition: Partition,
    /// The node.
    pub node: NodeId,
    /// How many reducers the partition had before this one.
    pub moves: u32,
    /// How many of those moves still count toward its backoff.
    pub recent_moves: u32,
    /// How many of the recent moves were away from a straggler, as opposed to a dead node.
    pub slow_moves: u32,
    /// The number of the cut at which the partition moved here.
    pub since: u64,
}

impl ReduceTask {
    pub(crate) fn first(partition: Partition, node: NodeId) -> ReduceTask {
        ReduceTask { partition, node, moves: 0, recent_moves: 0, slow_moves: 0, since: 0 }
    }

    /// The partition's next reduce task. A continuous job sees moves without end, so there the backoff is reset once a
    /// reducer has lasted.
    pub(crate) fn moved_to(self, node: NodeId, was_slow: bool, commit: &Commit) -> ReduceTask {
        let has_lasted = commit.window_close.is_some() && commit.seq >= self.since + LASTING_CUTS;
        let (recent_moves, slow_moves) = if has_lasted { (0, 0) } else { (self.recent_moves, self.slow_moves) };
        let recent_moves = recent_moves + 1;
        let slow_moves = slow_moves + u32::from(was_slow);
        ReduceTask { node, moves: self.moves + 1, recent_moves, slow_moves, since: commit.seq, ..self }
    }

    /// Each step multiplies the task's straggler timeout by four. A new reducer has a rebuild to do, and a partition
    /// that was also slow on its last node is probably just large, and must not be moved for ever.
    pub(crate) fn backoff_exponent(&self) -> u32 {
        self.recent_moves + self.slow_moves
    }
}

/// Names a map task. Ids are never reused within a job.
pub type MapTaskId = u64;

/// Chunks given to one node, to be sent as one chain of parcels.
///
/// A map task is never edited, only committed or withdrawn. To rewind a map or move it, the coordinator withdraws its
/// map task and gives out a new one, from the committed prefix.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapTask {
    /// The task's id.
    pub id: MapTaskId,
    /// The node that runs the task.
    pub node: NodeId,
    /// The task's chunks that are not yet committed.
    pub todo: Label,
    /// How many of the task's parcels are committed, and so the index of the next.
    pub committed_parcels: u32,
    /// Whether the task extends the cut or serves a rebuild.
    pub purpose: MapPurpose,
}

impl MapTask {
    pub(crate) fn is_recompute(&self) -> bool {
        matches!(self.purpose, MapPurpose::Recompute(_))
    }

    pub(crate) fn is_speculated(&self) -> bool {
        matches!(self.purpose, MapPurpose::Advance { speculated: true, .. })
    }
}

/// What a map task is for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapPurpose {
    /// Extending the cut.
    Advance {
        /// How many stragglers had these chunks before.
        attempt: u32,
        /// Whether this map task straggles, so that others have been given its chunks too. The first to finish wins.
        speculated: bool,
    },
    /// Running committed chunks again, as a single parcel, for these reducers that lack them.
    Recompute(Vec<ReduceTask>),
}

/// Names a parcel: the `index`-th of its map task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParcelId {
    /// The parcel's map task.
    pub map_task: MapTaskId,
    /// The parcel's place there, from zero.
    pub index: u32,
}

/// What one node has spent on a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs {
    /// Bytes given to reducers.
    pub shuffle_bytes: u64,
    /// The rows in them.
    pub shuffle_rows: u64,
    /// Requests made for retained runs.
    pub fetches: u64,
    /// Committed chunks that it mapped again, for reducers that were being rebuilt.
    pub chunks_recomputed: u64,
}

impl AddAssign for Costs {
    fn add_assign(&mut self, other: Costs) {
        self.shuffle_bytes += other.shuffle_bytes;
        self.shuffle_rows += other.shuffle_rows;
        self.fetches += other.fetches;
        self.chunks_recomputed += other.chunks_recomputed;
    }
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With its exact answer.
    Finished,
    /// With its last estimate.
    Stopped,
    /// With this error.
    Failed(String),
}
