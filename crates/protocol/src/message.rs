//! The messages between coordinators and workers. Each carries full state, so only the newest one matters.

use std::time::Duration;

use firstlight_model::profile::NodeUsage;
use firstlight_model::{Cut, Failure, Label, NodeId};
use serde::{Deserialize, Serialize};

use crate::spec::SENDERS_MAX;
use crate::{
    ChunkTotals, Commit, Costs, Digest, Health, JobState, MapTask, MapTaskId, ParcelId, Phase, ReduceTask, StageReport,
};

/// One node's view of a stored job state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// The job state's revision. A worker obeys only the highest that it has seen.
    pub revision: u64,
    /// The job state's epoch.
    pub epoch: u32,
    /// The node to which reports and partial results go.
    pub coordinator: NodeId,
    /// The reduce task of each partition, to which slices go.
    pub reduce_tasks: Vec<ReduceTask>,
    /// This node's map tasks.
    pub map_tasks: Vec<MapTask>,
    /// The latest cut's number.
    pub seq: u64,
    /// The cut to reach, if this node is a reducer.
    pub commit: Option<Commit>,
    /// The nodes to ask for retained parcels in a rebuild, if this node is a reducer.
    pub shuffle_holders: Vec<NodeId>,
    /// Those of them that the coordinator has found starved. A reducer may not be watching them itself.
    pub starved_holders: Vec<NodeId>,
    /// Whether the job has a good estimate.
    pub usable: bool,
    /// Whether the job's clients have gone.
    pub is_unwatched: bool,
    /// Whether there are so many map tasks that only some send for each refresh.
    pub has_many_senders: bool,
    /// The job state's horizon.
    pub horizon: Option<u32>,
    /// The chunks that a continuous job no longer needs.
    pub base: Option<Cut>,
    /// The job state's phase.
    pub phase: Phase,
    /// How many nodes take part in the job.
    pub width: u32,
    /// How long the job's clients had waited for its next answer when this was sent.
    pub waited: Duration,
    /// Whether the job is over, so that all its state can go.
    pub ended: bool,
}

impl Assignment {
    pub(crate) fn new(job_state: &JobState, node: NodeId, shuffle_holders: &[NodeId], health: &Health) -> Assignment {
        let is_reduce_task = job_state.reduce_tasks.iter().any(|reduce_task| reduce_task.node == node);
        let width = shuffle_holders.len() as u32;
        let shuffle_holders = if is_reduce_task { shuffle_holders } else { &[] };
        Assignment {
            revision: job_state.revision,
            epoch: job_state.epoch,
            coordinator: job_state.coordinator,
            reduce_tasks: job_state.reduce_tasks.clone(),
            map_tasks: job_state.map_tasks.iter().filter(|map_task| map_task.node == node).cloned().collect(),
            seq: job_state.commit.seq,
            commit: is_reduce_task.then(|| job_state.commit.clone()),
            shuffle_holders: shuffle_holders.to_vec(),
            starved_holders: shuffle_holders.iter().copied().filter(|&holder| health.is_starved(holder)).collect(),
            usable: job_state.usable,
            is_unwatched: job_state.is_unwatched,
            has_many_senders: job_state.map_tasks.len() > SENDERS_MAX,
            horizon: job_state.horizon,
            base: job_state.commit.window_close.as_ref().map(|window_close| window_close.base.cut.clone()),
            phase: job_state.phase,
            width,
            waited: Duration::ZERO,
            ended: job_state.ending.is_some(),
        }
    }
}

/// All that a worker has to tell its coordinator. It is sent only when it has changed, or has been asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Rises with each report, so that a late one is ignored.
    pub number: u64,
    /// The revision of the assignment that the worker follows.
    pub revision: u64,
    /// The worker's map tasks, by id.
    pub map_tasks: Vec<MapTaskReport>,
    /// The worker's reducers that are short of the cut.
    pub rebuilds: Vec<RebuildReport>,
    /// The worker's stage runs: those for the current cut, and those of constant stages.
    pub stage_runs: Vec<StageReport>,
    /// Reducers that do not take its slices or give their stages' output, or do so far more slowly than the others.
    pub stuck_on: Vec<Stall>,
    /// Reducers to which the last attempt to send a slice failed. One such failure may mean nothing.
    pub unreached: Vec<ReduceTask>,
    /// The other reducers' nodes that this node's detector finds dead, if its stages need their output.
    pub unheard: Vec<NodeId>,
    /// Tasks that the worker has had to give up, and that are still in its assignment.
    pub task_failures: Vec<TaskFailure>,
    /// How many chunks the worker has mapped in all.
    pub chunks_mapped: u64,
    /// The processor time that they took, divided by the node's threads.
    pub chunk_time: Duration,
    /// Whether it has mapped all its chunks below the horizon. Its pace then says nothing of its speed.
    pub is_at_horizon: bool,
    /// Whether its mapping waits for room, which a commit would free.
    pub lacks_room: bool,
    /// Whether its chunks' output is so large that each extra send loses much of the benefit of combining.
    pub has_large_output: bool,
    /// For how long in all the worker has had chunks to map or to send, less the time that they were queued behind the
    /// node's other work. It stands still on a node that is busy, and runs on one that is slow.
    pub map_time: Duration,
    /// Whether its blocks are in an object store, so that any other node would first have to fetch them.
    pub reads_remotely: bool,
    /// The size of its reducers' state, which would have to be rebuilt if they moved.
    pub state_bytes: u64,
    /// What the worker has spent on the job so far.
    pub costs: Costs,
    /// What its node has metered. The node adds that to a report on its way, so it is never the reason for one.
    pub used: Option<Box<NodeUsage>>,
}

impl Report {
    /// The stage runs that still matter: those of a current reduce task, at the current cut or constant.
    pub(crate) fn current_stage_runs<'a>(&'a self, state: &'a JobState) -> impl Iterator<Item = &'a StageReport> {
        self.stage_runs.iter().filter(|StageReport { run, .. }| {
            state.has_reduce_task(run.reduce_task) && run.stage_output.seq.is_none_or(|seq| seq == state.commit.seq)
        })
    }
}

/// A reducer for which a worker has waited too long, by the timeouts of a calm cluster. Only the coordinator knows how
/// busy that reducer's node is, and so whether to blame it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stall {
    /// The reducer.
    pub reduce_task: ReduceTask,
    /// Whether the attempts fail, as opposed to being slow.
    pub is_failing: bool,
    /// How many whole timeouts have passed.
    pub timeouts: u32,
}

impl Stall {
    /// The stall, if a whole `timeout` has been `waited`.
    pub(crate) fn after(
        waited: Duration,
        timeout: Duration,
        reduce_task: ReduceTask,
        is_failing: bool,
    ) -> Option<Stall> {
        let timeouts = waited.div_duration_f64(timeout) as u32;
        (timeouts > 0).then_some(Stall { reduce_task, is_failing, timeouts })
    }
}

/// How one map task is getting on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapTaskReport {
    /// The map task's id.
    pub id: MapTaskId,
    /// The task's chunks that are not yet mapped.
    pub unmapped: u32,
    /// The task's chunks in the open parcel, which would be sent if the coordinator collected now.
    pub unsent: u32,
    /// The task's uncommitted parcels that every reducer holds, in order.
    pub offers: Vec<Offer>,
}

/// A parcel that can be committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// The parcel's index within its map task.
    pub index: u32,
    /// The parcel's chunks.
    pub label: Label,
    /// The totals of those chunks.
    pub totals: ChunkTotals,
    /// The version of the placement whose reducers hold the parcel. If one has moved since, the offer is void.
    pub placement: u32,
}

/// A version number for the placement of reduce tasks: it rises whenever one moves.
pub(crate) fn placement(reduce_tasks: &[ReduceTask]) -> u32 {
    reduce_tasks.iter().map(|reduce_task| reduce_task.moves).sum()
}

/// A reducer that is rebuilding its state, because it lacks some of the cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RebuildReport {
    /// The reducer.
    pub reduce_task: ReduceTask,
    /// The chunks to recompute for the reducer. `None` while it still searches checkpoints and retained parcels.
    pub lacking: Option<Label>,
}

/// A task that a worker could not carry out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskFailure {
    /// The task that failed.
    pub task: Task,
    /// The error, which says whether a retry can help.
    pub failure: Failure,
}

/// One of the things that a worker does for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Mapping a map task.
    MapTask(MapTaskId),
    /// Reducing a partition.
    ReduceTask(ReduceTask),
}

/// The header of one reducer's slice of a parcel. The data follows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    /// The reducer that it is for.
    pub reduce_task: ReduceTask,
    /// The parcel.
    pub parcel: ParcelId,
    /// The parcel's chunks.
    pub label: Label,
    /// The sum of their digests.
    pub digest: Digest,
    /// The revision of the sender's assignment. A node with an older one may not yet know that it is this reducer.
    pub revision: u64,
}
