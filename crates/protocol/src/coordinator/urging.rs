//! Keeps a job's refreshes coming while it gets no threads, because it is queued or others go first.
//!
//! Such a job has nothing to send when it is asked. So a few of its map tasks are *urged*: each maps one chunk, in the
//! refreshes' share of its node. Invariant: what that costs does not grow with the cluster.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::action::CoordinatorAction;
use crate::health::peers::Peers;
use crate::{JobSpec, JobState, MapTaskId, Phase, Time};

/// A queued job is refreshed this long after its last answer. The rest of the promised time is for waiting, and faults.
const QUEUED_PERIOD: Duration = Duration::from_secs(5);

/// Any other job should have mapped something by itself within this time.
const STARVED_PERIOD: Duration = Duration::from_secs(3);

/// This many tasks are urged at once, so that one slow node does not delay the refresh,
const TASKS_URGED: usize = 2;
/// and as many others after each such wait.
const RETRY_PERIOD: Duration = Duration::from_secs(2);

/// The urging for one refresh.
pub(super) struct Urging {
    answered_at: Time,
    /// Whether the last answer only ended a recovery, so that clients have waited long enough already.
    is_overdue: bool,
    urged: BTreeSet<MapTaskId>,
    retry_at: Time,
}

impl Urging {
    pub(super) fn new(answered_at: Time, is_overdue: bool) -> Urging {
        Urging { answered_at, is_overdue, urged: BTreeSet::new(), retry_at: answered_at }
    }

    pub(super) fn is_due(&self, now: Time, state: &JobState) -> bool {
        self.is_overdue
            || now - self.answered_at >= if state.phase == Phase::Queued { QUEUED_PERIOD } else { STARVED_PERIOD }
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
            self.retry_at = now + RETRY_PERIOD;
            actions.push(CoordinatorAction::Collect { to: task.node, map_task: task.id, must_map: true });
        }
    }
}
