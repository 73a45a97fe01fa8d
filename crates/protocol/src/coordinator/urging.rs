//! Keeps a job's refreshes coming while it gets no threads, because it is queued or others go first.
//!
//! Such a job has nothing to send when it is asked. So a few of its map tasks are *urged*: each maps one chunk, in the
//! refreshes' share of its node. Invariant: what that costs does not grow with the cluster.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::action::CoordinatorAction;
use crate::health::peers::Peers;
use crate::spec::STARVED_AFTER;
use crate::{JobSpec, JobState, MapTaskId, Phase, Time};

/// The job at the head of the queue is refreshed this often, which leaves most of the promised time for faults.
const QUEUED_GAP_MIN: Duration = Duration::from_secs(2);
/// Each place adds this much, so that a long queue's refreshes fit their share,
const GAP_PER_PLACE: Duration = Duration::from_millis(100);
/// up to this.
const QUEUED_GAP_MAX: Duration = Duration::from_secs(4);

/// However long its refreshes take, a queued job rests for this long between them.
const REST_MIN: Duration = Duration::from_secs(1);

/// This many tasks are urged at once, so that one slow node does not delay the refresh,
const TASKS_URGED: usize = 2;
/// and as many others after each such wait.
const RETRY_PERIOD: Duration = Duration::from_secs(2);

/// The urging for the next refresh.
pub(super) struct Urging {
    answered_at: Time,
    /// Whether the last answer only ended a recovery, so that clients have waited long enough already.
    follows_a_recovery: bool,
    place: u32,
    /// How long an answer has lately taken from the first urging for it.
    turnaround: Duration,
    first_urged_at: Option<Time>,
    urged: BTreeSet<MapTaskId>,
    retry_at: Time,
}

impl Urging {
    pub(super) fn new(now: Time) -> Urging {
        let (follows_a_recovery, place, turnaround, first_urged_at, urged) = Default::default();
        Urging { answered_at: now, follows_a_recovery, place, turnaround, first_urged_at, urged, retry_at: now }
    }

    /// An answer has been made, `effort` after its cut.
    pub(super) fn on_answered(&mut self, now: Time, effort: Duration, after_recovery: bool) {
        // An answer that needed no urging does not show how long the next would wait for a chunk.
        let turnaround = self.first_urged_at.map_or(self.turnaround.max(effort), |urged_at| now - urged_at);
        *self = Urging { follows_a_recovery: after_recovery, place: self.place, turnaround, ..Urging::new(now) };
    }

    pub(super) fn on_place(&mut self, place: u32) {
        self.place = place;
    }

    pub(super) fn follows_a_recovery(&self) -> bool {
        self.follows_a_recovery
    }

    /// A queued job's urging is timed backwards from when its answer is wanted.
    pub(super) fn is_due(&self, now: Time, state: &JobState) -> bool {
        let gap = (QUEUED_GAP_MIN + GAP_PER_PLACE * self.place).min(QUEUED_GAP_MAX);
        let rest = match state.phase {
            Phase::Queued => gap.saturating_sub(self.turnaround).max(REST_MIN),
            Phase::Opening { .. } | Phase::Finishing => STARVED_AFTER,
        };
        self.follows_a_recovery || self.first_urged_at.is_some() || now - self.answered_at >= rest
    }

    /// Urges some of the `awaited` tasks, if it is time to. Call it while a refresh is due and lacks offers.
    pub(super) fn poll(
        &mut self,
        now: Time,
        spec: &JobSpec,
        state: &JobState,
        peers: &Peers,
        awaited: &BTreeSet<MapTaskId>,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        if !self.is_due(now, state) || now < self.retry_at || state.is_unwatched {
            return;
        }
        let awaited = state.unspeculated().filter(|task| awaited.contains(&task.id));
        let mut tasks = Vec::from_iter(awaited.filter_map(|task| Some((task, peers.map_task_report(task)?.unsent))));
        // What is mapped already comes first. Then the sample is read, and then the table, as evenly as can be.
        tasks.sort_by_cached_key(|&(task, unsent)| {
            (self.urged.contains(&task.id), Reverse((unsent, spec.is_in_sample(&task.todo), task.todo.len())))
        });
        for (task, _) in tasks.into_iter().take(TASKS_URGED) {
            self.urged.insert(task.id);
            self.first_urged_at.get_or_insert(now);
            self.retry_at = now + RETRY_PERIOD;
            actions.push(CoordinatorAction::Collect { to: task.node, map_task: task.id, must_map: true });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, stored_writer};

    #[test]
    fn a_queued_job_is_urged_earlier_by_what_its_answers_take_even_if_the_last_needed_no_urging() {
        let mut writer = stored_writer(&Arc::new(batch_spec()));
        writer.edit().phase = Phase::Queued;
        let mut urging = Urging::new(at(0));
        urging.on_place(100);
        urging.on_answered(at(10_000), at(1500), false);
        assert_eq!([12_499, 12_500].map(|now| urging.is_due(at(now), writer.state())), [false, true]);
    }
}
