//! Marks: proof that a rare branch ran. A run that passes says little about a branch that it never took.
//!
//! The protocol has no counters for this. Each mark is inferred from what it stores, asks for or frees.

use firstlight_protocol::{JobState, MapPurpose, MapTask};

use crate::world::World;

macro_rules! marks {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Something that happened in a run.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Mark {
            $($(#[$doc])* $name,)*
        }

        impl Mark {
            /// Every mark.
            pub const ALL: &[Mark] = &[$(Mark::$name),*];
        }
    };
}

marks! {
    /// The job ended with its exact answer.
    Finished,
    /// The job was cancelled, or its estimate sufficed.
    Stopped,
    /// The job ended with a permanent failure.
    FailedForGood,
    /// The job ended after too many transient failures.
    GaveUp,
    /// Clients were told that it was recovering.
    Recovering,
    /// A new coordinator took it.
    Takeover,
    /// A takeover happened after the last cut was stored.
    TakeoverAtLastCut,
    /// A successor did not wait for the lease of a coordinator that was gone or silent.
    EarlyTakeover,
    /// A coordinator that was cut off named its successor.
    Handover,
    /// A coordinator's write was refused by the fence.
    Deposed,
    /// A write of unknown outcome turned out to have happened.
    DoubtfulWriteFound,
    /// A partition was given a new reducer.
    ReducerMoved,
    /// A partition's old reducer was alive, but slow.
    SlowReducerMoved,
    /// A reducer was given its checkpoint.
    CheckpointRestored,
    /// A reducer was given runs that a node had retained.
    RetainedRunFetched,
    /// A retained run was wanted, and had been evicted.
    RetainedRunEvicted,
    /// Committed chunks were given out again.
    Recompute,
    /// One recompute served several reducers.
    SharedRecompute,
    /// A straggler's chunks were given to other nodes too.
    SpeculativeRun,
    /// The straggler's work was committed.
    StragglerWon,
    /// The speculative run's work was committed.
    SpeculativeRunWon,
    /// A reducer freed a slice without folding it.
    OverlapDropped,
    /// Mapping waited for room.
    PausedForRoom,
    /// Mapping, sending, storing or evaluating failed on one node.
    TransientFailure,
    /// A message or a call was sent twice.
    MessageRepeated,
    /// A client went to another node.
    ClientReattached,
    /// A floor held back an answer older than the client's last.
    StaleAnswerRefused,
    /// A pull was held for as long as it could be, and the output was still not made.
    OutputAwaited,
    /// A constant stage was run at a reducer that had moved.
    ConstantStageRedone,
    /// The last cut was stored while the stages of the one before were still running.
    EstimateGivenUp,
    /// A stage failed for good at an early cut.
    CutWithoutAnswer,
    /// Two coordinators saved one window.
    WindowSavedTwice,
    /// The log was trimmed under a chunk that was being mapped.
    TrimmedChunkMissed,
}

impl Mark {
    /// Whether it can happen only to a continuous job.
    pub fn needs_stream(self) -> bool {
        matches!(self, Mark::WindowSavedTwice | Mark::TrimmedChunkMissed)
    }

    /// Whether it can happen only to a job that has stages.
    pub fn needs_stages(self) -> bool {
        matches!(self, Mark::OutputAwaited | Mark::ConstantStageRedone | Mark::EstimateGivenUp | Mark::CutWithoutAnswer)
    }
}

impl World {
    /// Marks what was decided between two stored job states.
    pub(crate) fn mark_decisions(&mut self, before: &JobState, after: &JobState) {
        let mut moved = before
            .reduce_tasks
            .iter()
            .zip(&after.reduce_tasks)
            .filter(|(old, new)| old != new)
            .map(|(old, _)| old.node);
        let is_slow = |node| self.is_alive(node) && self.now < self.node(node).active_faults.slow_reducing;
        let recomputed = || {
            after
                .map_tasks
                .iter()
                .filter(|map_task| map_task.id >= before.next_map_task)
                .map(|map_task| &map_task.purpose)
        };
        let is_speculated =
            |map_task: &&MapTask| matches!(map_task.purpose, MapPurpose::Advance { speculated: true, .. });
        let speculated = || before.map_tasks.iter().filter(is_speculated);
        let is_new_cut = after.commit.seq > before.commit.seq;
        let is_committed =
            |map_task: &MapTask| after.commit.parcels.iter().any(|parcel| parcel.map_task == map_task.id);
        let is_overtaken = |map_task: &MapTask| map_task.todo.chunks().any(|chunk| after.commit.cut.contains(chunk));

        let marks = [
            (Mark::Takeover, after.epoch > before.epoch),
            (Mark::TakeoverAtLastCut, after.epoch > before.epoch && before.commit.complete),
            (Mark::Handover, after.epoch == before.epoch && after.coordinator != before.coordinator),
            (
                Mark::EstimateGivenUp,
                is_new_cut
                    && !self.scenario.blocking
                    && self.scenario.no_answer_percent == 0
                    && self.last_shown < before.commit.seq,
            ),
            (Mark::ReducerMoved, moved.clone().next().is_some()),
            (Mark::SlowReducerMoved, moved.any(is_slow)),
            (Mark::Recompute, recomputed().any(|purpose| matches!(purpose, MapPurpose::Recompute(_)))),
            (
                Mark::SharedRecompute,
                recomputed()
                    .any(|purpose| matches!(purpose, MapPurpose::Recompute(reduce_tasks) if reduce_tasks.len() > 1)),
            ),
            (Mark::SpeculativeRun, after.map_tasks.iter().filter(is_speculated).count() > speculated().count()),
            (Mark::StragglerWon, is_new_cut && speculated().any(is_committed)),
            (
                Mark::SpeculativeRunWon,
                is_new_cut && speculated().any(|map_task| !is_committed(map_task) && is_overtaken(map_task)),
            ),
        ];
        marks.into_iter().filter(|&(_, happened)| happened).for_each(|(mark, _)| self.mark(mark));
    }
}
