//! What the parts of a running stage know about their task: its partition, its inputs and its limits.

use std::sync::Arc;

use firstlight_compute::{HashRange, Pages, StageInput, Task};
use firstlight_model::Input;

use super::placement::Buckets;
use crate::analysis::size_limits::SizeLimits;
use crate::error::{Error, Result};

/// One task of a stage. `inputs` names the task's inputs, in the same order.
pub(super) struct StageContext {
    pub task: Task,
    pub size_limits: SizeLimits,
    pub buckets: Buckets,
    pub inputs: Vec<Input>,
    /// Whether the maps' output also has what the estimator needs.
    pub observes: bool,
}

impl StageContext {
    pub(super) fn input(&self, input: Input) -> Result<Arc<dyn StageInput>> {
        let source = self.inputs.iter().position(|wired| *wired == input).and_then(|place| self.task.inputs.get(place));
        source
            .cloned()
            .ok_or_else(|| Error::refusal(format!("a stage lacks its input {input:?}; please report this bug")))
    }

    /// The range of hashes that this partition owns.
    pub(super) fn hash_range(&self) -> HashRange {
        HashRange::of(self.task.partition, self.task.partitions)
    }

    /// Reads this partition's pages of `input`.
    pub(super) fn read(&self, input: Input) -> Result<Pages<'static>> {
        Ok(self.input(input)?.read(self.hash_range()))
    }

    /// Whether the task runs for the exact answer alone. A constant stage's serves every answer.
    pub(super) fn is_exact(&self) -> bool {
        self.task.coverage.as_ref().is_some_and(|coverage| coverage.complete)
    }

    /// Whether the task runs for an early cut, rather than for the exact answer.
    pub(super) fn is_early(&self) -> bool {
        self.task.coverage.as_ref().is_some_and(|coverage| !coverage.complete)
    }
}
