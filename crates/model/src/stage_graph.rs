//! The stages that a job has between its committed state and its partial results, and what each of them reads.
//!
//! Invariant: a stage reads only stages before it. So the stages form a DAG, and can always be run in their order.

use serde::{Deserialize, Serialize};

/// One of a job's stages, counted from zero.
pub type StageId = u32;

/// Something that a stage reads, on each partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// This partition's committed state: what the chunks of the cut add up to.
    State,
    /// This partition's range of hashes, out of all that an earlier stage gave on every partition.
    Partitioned(StageId),
    /// All that an earlier stage gave on every partition. Each node gets a copy, so it should be small.
    Broadcast(StageId),
}

impl Input {
    /// The stage that it comes from, if any.
    pub fn stage(self) -> Option<StageId> {
        match self {
            Input::State => None,
            Input::Partitioned(stage) | Input::Broadcast(stage) => Some(stage),
        }
    }
}

/// A job's stages. Most jobs have none: their state is reduced as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageGraph(Vec<Stage>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stage {
    inputs: Vec<Input>,
    /// Whether the stage reads the state, by way of other stages or not.
    follows_cut: bool,
}

impl StageGraph {
    /// Adds a stage. What the last one gives is reduced where it is made.
    ///
    /// # Panics
    ///
    /// If an input names a stage that has not been added.
    pub fn add(&mut self, inputs: impl Into<Vec<Input>>) -> StageId {
        let inputs = inputs.into();
        let varying = inputs.iter().filter(|input| input.stage().is_none_or(|stage| self.stage(stage).follows_cut));
        let follows_cut = varying.count() > 0;
        self.0.push(Stage { inputs, follows_cut });
        self.0.len() as StageId - 1
    }

    /// Whether there are no stages.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The stages, in order.
    pub fn stages(&self) -> std::ops::Range<StageId> {
        0..self.0.len() as StageId
    }

    /// What `stage` reads.
    pub fn inputs(&self, stage: StageId) -> &[Input] {
        &self.stage(stage).inputs
    }

    /// Whether `stage` is the one whose output is reduced.
    pub fn is_last(&self, stage: StageId) -> bool {
        stage + 1 == self.stages().end
    }

    /// Whether `stage` gives the same output at every cut, and so is run only once. The last stage is never constant,
    /// since it makes each cut's partial result.
    pub fn is_constant(&self, stage: StageId) -> bool {
        !self.stage(stage).follows_cut && !self.is_last(stage)
    }

    fn stage(&self, stage: StageId) -> &Stage {
        &self.0[stage as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stage_is_constant_unless_the_state_reaches_it_or_it_is_last() {
        let mut stage_graph = StageGraph::default();
        let table = stage_graph.add([]);
        let grouped = stage_graph.add([Input::Partitioned(table)]);
        let sampled = stage_graph.add([Input::Broadcast(grouped), Input::State]);
        stage_graph.add([Input::Partitioned(table), Input::Partitioned(sampled)]);
        stage_graph.add([Input::Partitioned(grouped)]);
        let constant: Vec<bool> = stage_graph.stages().map(|stage| stage_graph.is_constant(stage)).collect();
        assert_eq!(constant, [true, true, false, false, false]);
    }
}
