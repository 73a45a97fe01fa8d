//! Gathering the answer at the current cut from the reducers' partial results.
//!
//! Invariant (rule 3): the partial results held here are all for the job state's cut, at most one for each partition.
//! The coordinator starts a new gathering whenever the cut advances.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::Partition;

use crate::health::peers::Peers;
use crate::health::stragglers::PartialResults;
use crate::{Commit, JobSpec, JobState, StageProgress, Time};

/// How far the answer at the job state's cut has got. `since` is when gathering began.
pub(super) enum AnswerState {
    /// Waiting for partial results. Each is held with the time at which it arrived.
    Gathering { since: Time, partial_results: PartialResults },
    /// The node is combining the partial results.
    Finishing { since: Time },
    /// Nothing is left to do for this cut, so the next may be made.
    Made,
}

impl AnswerState {
    pub(super) fn gathering(now: Time) -> AnswerState {
        AnswerState::Gathering { since: now, partial_results: BTreeMap::new() }
    }

    /// A gathering that already has `all` the partial results, in partition order.
    pub(super) fn complete(now: Time, all: Vec<Bytes>) -> AnswerState {
        let partial_results = (0..).zip(all).map(|(partition, bytes)| (partition, (now, bytes))).collect();
        AnswerState::Gathering { since: now, partial_results }
    }

    /// While partial results are awaited: since when, and those that have come.
    pub(super) fn gathered(&self) -> Option<(Time, &PartialResults)> {
        let AnswerState::Gathering { since, partial_results } = self else { return None };
        Some((*since, partial_results))
    }

    /// Takes a partial result for cut `seq`, if that is the `current` cut.
    pub(super) fn on_partial_result(
        &mut self,
        now: Time,
        current: &Commit,
        partition: Partition,
        seq: u64,
        bytes: Bytes,
    ) {
        // Rule 3. Which reducer of the partition sent it does not matter: all compute the same thing at one cut.
        if let AnswerState::Gathering { partial_results, .. } = self
            && seq == current.seq
        {
            partial_results.insert(partition, (now, bytes));
        }
    }

    /// Hands over the partial results in partition order, once every partition has sent one.
    pub(super) fn take_if_complete(&mut self, partitions: u32) -> Option<Vec<Bytes>> {
        let AnswerState::Gathering { since, partial_results } = self else { return None };
        if partial_results.len() != partitions as usize {
            return None;
        }
        let all = std::mem::take(partial_results).into_values().map(|(_, bytes)| bytes).collect();
        *self = AnswerState::Finishing { since: *since };
        Some(all)
    }

    /// The node has combined the partial results. Returns how long the answer took in all.
    pub(super) fn on_finished(&mut self, now: Time) -> Option<Duration> {
        let AnswerState::Finishing { since } = std::mem::replace(self, AnswerState::Made) else { return None };
        Some(now - since)
    }

    /// Stops waiting if a stage can give no output at this cut, since no partial result will come. Returns how long
    /// the wait took.
    pub(super) fn skip_if_a_stage_failed(
        &mut self,
        now: Time,
        spec: &JobSpec,
        state: &JobState,
        peers: &Peers,
    ) -> Option<Duration> {
        let AnswerState::Gathering { since, .. } = *self else { return None };
        let mut runs = peers.reports().flat_map(|(_, report)| report.current_stage_runs(state));
        if !(spec.runs_stages_at(&state.commit) && runs.any(|run| run.progress == StageProgress::NoAnswer)) {
            return None;
        }
        *self = AnswerState::Made;
        Some(now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, node};

    #[test]
    fn an_answer_needs_every_partition_at_the_current_cut() {
        let current = Commit { seq: 2, ..JobState::blank(&batch_spec(), node(0)).commit };
        let mut answer = AnswerState::gathering(at(0));
        for (partition, seq, bytes) in [(1, 2, "b"), (1, 2, "b"), (0, 1, "stale"), (0, 3, "early")] {
            answer.on_partial_result(at(1), &current, partition, seq, bytes.into());
        }
        assert_eq!(answer.take_if_complete(2), None);
        answer.on_partial_result(at(2), &current, 0, 2, "a".into());
        assert_eq!(answer.take_if_complete(2).unwrap(), ["a", "b"]);
        assert_eq!(answer.on_finished(at(7)), Some(at(7)));
    }
}
