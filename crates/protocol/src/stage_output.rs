//! The names of what stages give, and what nodes say about it.
//!
//! A stage's output is labelled as chunks are: each stage output counts as a map, whose chunks are the partitions that it
//! ran on. So rule 1 refuses a source that comes twice, and rule 2 one that is missing or from another cut (rule 3).

use std::time::Duration;

use firstlight_model::{ChunkId, Label, Partition, StageId, mix};
use serde::{Deserialize, Serialize};

use crate::ReduceTask;

/// What one stage gives at one cut. It is the same wherever, and however often, it is made.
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

/// The making of a stage output at one reducer. It is asked for once: if it fails, the partition moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageRun {
    /// Where.
    pub reduce_task: ReduceTask,
    /// What.
    pub stage_output: StageOutputId,
}

impl StageRun {
    /// The label of its output.
    pub fn label(self) -> Label {
        self.stage_output.label([self.reduce_task.partition])
    }
}

/// As much of a stage output as one reader takes.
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
    /// Which slice.
    pub slice: StageSlice,
    /// Whose output: all of it, or none.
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
    /// It is under way, and for this long its node has finished no run. Runs share threads, so that backoff_exponent a queue.
    Stalled(Duration),
    /// It was done in this time.
    Took(Duration),
    /// It failed as it would anywhere, but at an early cut, where a divisor may still be zero. That cut has no answer.
    NoAnswer,
}
