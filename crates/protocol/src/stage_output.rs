//! The identity of stages' output, and the messages about it.
//!
//! A stage's output is labelled as chunks are: each stage output counts as a map, whose chunks are the partitions that
//! it ran on. So rule 1 refuses a source that comes twice, and rule 2 one that is missing or from another cut (rule 3).

use std::time::Duration;

use firstlight_model::{ChunkId, Label, Partition, StageId, mix};
use serde::{Deserialize, Serialize};

use crate::ReduceTask;

/// Names the output of one stage at one cut, which is the same wherever and however often it is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageOutputId {
    /// The stage.
    pub stage: StageId,
    /// The cut. A constant stage has a single stage output, which has none.
    pub seq: Option<u64>,
}

impl StageOutputId {
    /// The label of what it gives on these partitions.
    pub fn label(self, sources: impl IntoIterator<Item = Partition>) -> Label {
        let map = mix(self.seq.unwrap_or(0), u64::from(self.stage)) as u32;
        sources.into_iter().map(|seq| ChunkId { map, seq }).collect()
    }
}

/// One reducer's computation of a stage output. It is tried once: if it fails, the partition moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageRun {
    /// The reducer that runs the stage.
    pub reduce_task: ReduceTask,
    /// The stage and the cut.
    pub stage_output: StageOutputId,
}

impl StageRun {
    /// The label of its output.
    pub fn label(self) -> Label {
        self.stage_output.label([self.reduce_task.partition])
    }
}

/// The part of a stage output that one reader takes: one partition's range of hashes, or all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageSlice {
    /// The stage output.
    pub stage_output: StageOutputId,
    /// The partition whose hashes are wanted, unless all are.
    pub partition: Option<Partition>,
}

/// Asks a node for a slice of what its reducers have given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pull {
    /// The slice that is wanted.
    pub slice: StageSlice,
    /// The partitions whose output is wanted. The reply has all of them, or none.
    pub wanted: Label,
}

/// How a run is getting on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    /// The run.
    pub run: StageRun,
    /// The size of what was pulled for it.
    pub input_bytes: u64,
    /// How far it has got.
    pub progress: StageProgress,
}

/// How far a run has got. Time spent waiting for its inputs is never counted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StageProgress {
    /// The run is under way, and its node has finished no run for this long. Runs share threads, so time in a queue
    /// that is moving does not count.
    Stalled(Duration),
    /// The run finished in this time.
    Took(Duration),
    /// The run failed permanently, but at an early cut, where a divisor may still be zero. That cut has no answer.
    NoAnswer,
}
