//! What a worker and its node say to each other: the worker's actions, and the outcomes that the node gives back.

use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Chunk, Failure, Label, NodeId};

use crate::{ChunkTotals, Commit, Digest, ParcelId, Pull, ReduceTask, Report, Slice, StageRun};
#[cfg(doc)]
use crate::{JobSpec, Worker};

/// What a worker requests its node to do. Each action that names a reply must get it, sooner or later.
#[derive(Debug)]
pub enum WorkerAction<D> {
    /// Send a report. It may be lost.
    Report {
        /// The coordinator.
        to: NodeId,
        /// The report.
        report: Report,
        /// Whether an answer may be waiting for it. If not, it may wait for the next tick, to travel with others.
        is_urgent: bool,
    },
    /// Give a reducer its slice of a parcel. Reply: [`Worker::on_delivered`].
    Deliver {
        /// The slice's header, which names its reducer.
        slice: Slice,
        /// The whole parcel.
        parcel: D,
    },
    /// This parcel has left its map task, and is retained only to speed up a rebuild. The node may evict it.
    Retain(D),
    /// Merge pieces that together are exactly the cut, and reduce them. Reply: [`Worker::on_evaluated`].
    ///
    /// If [`JobSpec::runs_stages_at`] this cut, only gather them, which must take no I/O: the stages do the rest.
    Evaluate {
        /// The reducer.
        reduce_task: ReduceTask,
        /// The cut.
        commit: Commit,
        /// The pieces of the reducer's state.
        pieces: Vec<D>,
    },
    /// Run a stage, for as long as [`Worker::wants`] it. Reply: [`Worker::on_stage_run`].
    RunStage {
        /// The stage, its cut and its reducer.
        run: StageRun,
        /// The cut, unless the stage is constant.
        commit: Option<Commit>,
        /// The stage's inputs, in the order of the stage graph.
        inputs: Vec<Gathered<D>>,
        /// What the last stage must [seal](crate::lineage::seal) its partial result with.
        lineage: Digest,
    },
    /// Get stages' output from a node: see [`Worker::output`]. Reply: [`Worker::on_pulled`].
    Pull {
        /// The node, which may be this one.
        from: NodeId,
        /// What to ask for.
        pull: Pull,
    },
    /// Give the coordinator a partition's partial result. Reply: [`Worker::on_partial_result_sent`].
    PartialResult {
        /// The coordinator.
        to: NodeId,
        /// The reducer.
        reduce_task: ReduceTask,
        /// The cut that it is for.
        seq: u64,
        /// What the partition adds to the answer.
        bytes: Bytes,
    },
    /// Save a partition's state where any node can find it. Reply: [`Worker::on_checkpointed`].
    Checkpoint {
        /// The reducer.
        reduce_task: ReduceTask,
        /// The state.
        state: Piece<D>,
        /// What the state has gained since this reducer's last checkpoint, if that was written. Saving only this makes
        /// an incremental checkpoint.
        gain: Option<Piece<Vec<D>>>,
    },
    /// Look for saved state that fits within `wanted`. Reply: [`Worker::on_fetched`].
    Fetch {
        /// The reducer.
        reduce_task: ReduceTask,
        /// Where to look.
        source: FetchSource,
        /// The chunks that the reducer is short of.
        wanted: Label,
    },
}

/// Some data, and the chunks that it stands for.
#[derive(Clone, Debug)]
pub struct Piece<D> {
    /// The chunks.
    pub label: Label,
    /// The sum of the digests of the attempts that made it.
    pub digest: Digest,
    /// The data.
    pub data: D,
}

/// Pieces that together are exactly `label`.
#[derive(Debug)]
pub struct Gathered<D> {
    /// The cut's chunks, or sources of a stage output.
    pub label: Label,
    /// The sum of the digests of the attempts that made them.
    pub digest: Digest,
    /// The data.
    pub pieces: Vec<D>,
}

/// Where a reducer that is being rebuilt looks for state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FetchSource {
    /// The partition's latest checkpoint.
    Checkpoint,
    /// The parcels that a node has retained: see [`Worker::retained`].
    Retained(NodeId),
}

/// A chunk to map now. Reply: [`Worker::on_mapped`].
#[derive(Debug)]
pub struct ChunkWork<D> {
    /// The chunk.
    pub chunk: Chunk,
    /// The parcel that it belongs to.
    pub parcel: ParcelId,
    /// That parcel's data, to which the chunk's output must be added.
    pub into: D,
    /// Whether the chunk is a recompute: a committed chunk that a reducer lacks.
    pub rerun: bool,
}

/// The outcome of mapping a chunk.
#[derive(Clone, Copy, Debug)]
pub struct ChunkOutcome {
    /// What was read.
    pub totals: ChunkTotals,
    /// The size of the chunk's output.
    pub bytes: u64,
    /// The processor time that the chunk took, or for a user's program the elapsed time.
    pub took: Duration,
    /// The parcel's repeated rows for each distinct key, once the parcel is large enough for that to matter.
    pub repeats: Option<f32>,
}

/// The outcome of delivering a slice.
#[derive(Clone, Debug)]
pub enum Delivery {
    /// The reducer holds the slice.
    Held,
    /// The slice may not have arrived, and will be sent again.
    Lost,
    /// The parcel could not be read here.
    Unreadable(Failure),
}

/// What a slice that is on its way is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockedOn {
    /// This node, which has other slices to merge first. That is no reason to move the reducer.
    Sender,
    /// The reducer, or the way there. This is assumed until the node says otherwise.
    Reducer,
}

/// The scheduling priority of a job's next chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MapPriority {
    /// The chunk is a recompute, for which a reducer waits, and with it every answer.
    Rerun,
    /// The chunk is part of the job's opening, of its turn to finish, or of a refresh.
    Due,
    /// The chunk lies past the job's horizon, or the job is queued. It is mapped only in spare time.
    Ahead,
}

/// What a job's next answer needs of one node's mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AwaitedMapping {
    /// No answer waits for this node's mapping in particular.
    Nothing,
    /// Only that the chunks which have started are finished.
    Running,
    /// The next chunk too.
    Next,
}
