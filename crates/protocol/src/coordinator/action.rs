//! The coordinator's interface to its node: what it asks for, and how an answer is rated in reply.

use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{NodeId, TargetFrontier};

#[cfg(doc)]
use super::Coordinator;
use crate::{Assignment, Commit, JobState, MapTaskId, NodeVerdict};

/// What a coordinator asks its node to do. An action that names a reply must get it, sooner or later.
#[derive(Debug)]
pub enum CoordinatorAction {
    /// Store this job state with a compare-and-swap against the revision before it (rule 5).
    ///
    /// If the state has an ending, the job's last event must be made durable first. Reply: [`Coordinator::on_stored`].
    /// If the comparison fails, another coordinator has taken over: drop this one.
    Store(Box<JobState>),
    /// Send a worker its assignment. The message may be lost.
    Assign {
        /// The worker's node.
        to: NodeId,
        /// The worker's view of the stored job state.
        assignment: Assignment,
        /// Whether to send the plan too, because the worker has never reported and may not have it.
        with_plan: bool,
    },
    /// Send several workers their assignments in one message, to a node that passes them on. It may be lost.
    Relay {
        /// That node. It is one of the workers.
        via: NodeId,
        /// Each worker's node and assignment.
        assignments: Vec<(NodeId, Assignment)>,
        /// Whether to send the plan too.
        with_plan: bool,
    },
    /// Ask a map task to close its open parcel and send it. The message may be lost.
    Collect {
        /// The worker's node.
        to: NodeId,
        /// The map task to flush.
        map_task: MapTaskId,
        /// Whether a task that has nothing to send must map a chunk for the purpose, even out of its job's turn.
        must_map: bool,
    },
    /// Combine every partition's partial result into the answer at one cut. Reply: [`Coordinator::on_finished`].
    Finish {
        /// The cut that the answer stands for.
        commit: Commit,
        /// The partial results, in partition order.
        partial_results: Vec<Bytes>,
    },
    /// `Finish` for a continuous job: compute the windows that the cut closes, and save them under their numbers and
    /// the job state's epoch. Show nothing yet. Retry through any outage, then reply:
    /// [`Coordinator::on_windows_emitted`].
    EmitWindows {
        /// The cut, with the range of windows to emit.
        commit: Commit,
        /// The partial results, in partition order.
        partial_results: Vec<Bytes>,
        /// The number to give the first window.
        first_seq: u64,
    },
    /// Wait until the stream has chunks past a target frontier. Reply: [`Coordinator::on_frontier_found`].
    FindFrontier {
        /// The target frontier that the cut has reached.
        from: TargetFrontier,
        /// How long to let chunks accumulate, unless they close a window or are already many.
        rest: Duration,
    },
    /// Show clients the estimate that was just finished, and the windows that the job state lists as published.
    Show,
    /// Tell clients that answers are waiting for a recovery (`true`), or no longer are (`false`).
    Recovering(bool),
    /// Tell clients the job's place in the queue, where 1 is next, and 0 says that its turn has come.
    Queued(u32),
    /// Log and count a verdict, which is now stored in the job state.
    Record(NodeVerdict),
    /// Drop the coordinator: the stored job state has an ending, or names another node.
    Retire,
}

impl CoordinatorAction {
    /// Whether the action gives any worker its assignment.
    pub fn assigns(&self) -> bool {
        matches!(self, CoordinatorAction::Assign { .. } | CoordinatorAction::Relay { .. })
    }
}

/// How good an early answer is, which decides the job's priority and whether it goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The intervals are too wide to act on, so the next estimate is urgent.
    Imprecise {
        /// How many times the rows read must probably double for the estimate to be usable.
        doublings: u8,
    },
    /// The estimate can be acted on, so the job can refresh at its normal period.
    Usable,
    /// The estimate meets the error that the user asked for, so the job can stop.
    Sufficient,
    /// This cut has no answer (a partial count may be a zero divisor), though a later cut may.
    NoAnswer,
}
