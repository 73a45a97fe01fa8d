//! Marks: proof that a rare branch ran. A run that passes says little about a branch that it never took.
//!
//! The protocol has no counters for this. Each mark is inferred from what it stores, asks for or frees.

use firstlight_protocol::{Duty, Ledger, Shift};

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
    /// It was cancelled, or its estimate sufficed.
    Stopped,
    /// It ended with a permanent failure.
    FailedForGood,
    /// It ended after too many transient ones.
    GaveUp,
    /// Clients were told that it was recovering.
    Recovering,
    /// A new coordinator took it.
    Takeover,
    /// That happened after its last cut was stored.
    TakeoverAtLastCut,
    /// An heir did not wait for the lease of a coordinator that was gone or silent.
    EarlyTakeover,
    /// A coordinator that was cut off named its successor.
    Handover,
    /// A coordinator's write was refused by the fence.
    Deposed,
    /// A write of unknown outcome turned out to have happened.
    DoubtfulWriteFound,
    /// A partition was given a new home.
    ReducerMoved,
    /// Its old home was alive, but slow.
    SlowReducerMoved,
    /// A reducer was given its checkpoint.
    CheckpointRestored,
    /// A reducer was given runs that a node had kept.
    KeptRunFetched,
    /// A kept run was wanted, and had been evicted.
    KeptRunEvicted,
    /// Committed chunks were given out again.
    Refill,
    /// One refill served several reducers.
    SharedRefill,
    /// A straggler's chunks were given to other nodes too.
    Race,
    /// The straggler's work was committed.
    RaceWonByStraggler,
    /// The other nodes' was.
    RaceWonByHelpers,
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
    /// A constant stage was run at a home that had moved.
    ConstantStageRedone,
    /// The last cut was stored while the stages of the one before were still running.
    EstimateGivenUp,
    /// A stage failed for good at an early cut.
    BarrenCut,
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
        matches!(self, Mark::OutputAwaited | Mark::ConstantStageRedone | Mark::EstimateGivenUp | Mark::BarrenCut)
    }
}

impl World {
    /// Marks what was decided between two stored ledgers.
    pub(crate) fn mark_decisions(&mut self, before: &Ledger, after: &Ledger) {
        let mut moved = before.homes.iter().zip(&after.homes).filter(|(old, new)| old != new).map(|(old, _)| old.node);
        let is_slow = |node| self.is_alive(node) && self.now < self.node(node).ailments.slow_reducing;
        let refilled = || after.shifts.iter().filter(|shift| shift.id >= before.next_shift).map(|shift| &shift.duty);
        let is_raced = |shift: &&Shift| matches!(shift.duty, Duty::Advance { raced: true, .. });
        let raced = || before.shifts.iter().filter(is_raced);
        let is_new_cut = after.commit.seq > before.commit.seq;
        let is_committed = |shift: &Shift| after.commit.parcels.iter().any(|parcel| parcel.shift == shift.id);
        let is_overtaken = |shift: &Shift| shift.todo.chunks().any(|chunk| after.commit.cut.contains(chunk));

        let marks = [
            (Mark::Takeover, after.epoch > before.epoch),
            (Mark::TakeoverAtLastCut, after.epoch > before.epoch && before.commit.complete),
            (Mark::Handover, after.epoch == before.epoch && after.coordinator != before.coordinator),
            (
                Mark::EstimateGivenUp,
                is_new_cut
                    && !self.scenario.blocking
                    && self.scenario.barren_percent == 0
                    && self.last_shown < before.commit.seq,
            ),
            (Mark::ReducerMoved, moved.clone().next().is_some()),
            (Mark::SlowReducerMoved, moved.any(is_slow)),
            (Mark::Refill, refilled().any(|duty| matches!(duty, Duty::Refill(_)))),
            (Mark::SharedRefill, refilled().any(|duty| matches!(duty, Duty::Refill(homes) if homes.len() > 1))),
            (Mark::Race, after.shifts.iter().filter(is_raced).count() > raced().count()),
            (Mark::RaceWonByStraggler, is_new_cut && raced().any(is_committed)),
            (Mark::RaceWonByHelpers, is_new_cut && raced().any(|shift| !is_committed(shift) && is_overtaken(shift))),
        ];
        marks.into_iter().filter(|&(_, happened)| happened).for_each(|(mark, _)| self.mark(mark));
    }
}
