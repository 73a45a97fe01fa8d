//! Making use of nodes that join, and letting go of those that leave.
//!
//! Neither needs a rule of its own. A leaving node is not trusted, so its tasks move as a dead node's do, while it still
//! serves what it retained. A newcomer gets its share when the map tasks are withdrawn and dealt again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::NodeId;

use super::Coordinator;
use super::dealing::affinity;
use crate::{MapTask, Time};

/// Dealing again is not worth it for less.
const GAIN_MIN: Duration = Duration::from_secs(2);

/// Nodes come back one after another, and a move delays windows. So reducers are spread only after this long without one.
const CALM: Duration = Duration::from_secs(10);

impl Coordinator {
    /// These members are about to leave, and should be relieved of all their tasks.
    pub fn on_leaving(&mut self, leaving: &[NodeId]) {
        self.peers.on_leaving(leaving);
    }

    /// A leaving coordinator names its successor, and leaves the rest to it. Says whether it did.
    pub(super) fn hand_over_if_leaving(&mut self, now: Time) -> bool {
        if !self.peers.is_leaving(self.me) {
            return false;
        }
        let staying = self.peers.trusted(now).into_iter().filter(|&node| !self.peers.is_leaving(node));
        let awake = staying.filter(|&node| !self.peers.is_overdue(now, node));
        let Some(successor) = awake.max_by_key(|&node| affinity(self.job_state.revision, node)) else { return false };
        (self.job_state.coordinator, self.changed) = (successor, true);
        true
    }

    /// Reducers leave nodes that fail, so those of a job that never ends would in time all gather on the luckiest node.
    pub(super) fn spread_reduce_tasks(&mut self, now: Time, trusted: &[NodeId]) {
        if self.spec.continuous.is_none() || self.recovering || now - self.last_rebuilding < CALM {
            return;
        }
        let awake: Vec<NodeId> = trusted.iter().copied().filter(|&node| !self.peers.is_overdue(now, node)).collect();
        if awake.is_empty() {
            return;
        }
        let (share, mut held) =
            (self.job_state.reduce_tasks.len().div_ceil(awake.len()), BTreeMap::<NodeId, usize>::new());
        let mut surplus = self.job_state.reduce_tasks.clone();
        surplus.retain(|reduce_task| {
            *held.entry(reduce_task.node).and_modify(|reduce_tasks| *reduce_tasks += 1).or_insert(1) > share
        });
        self.rehome(now, &awake, &BTreeSet::new(), |reduce_task| surplus.contains(reduce_task));
    }

    /// Withdraws the map tasks, if sharing them with nodes that have yet to map anything would save more than it wastes.
    pub(super) fn make_room_for_newcomers(&mut self, now: Time, trusted: &[NodeId]) {
        let busy: BTreeSet<NodeId> = self.job_state.map_tasks.iter().map(|map_task| map_task.node).collect();
        let is_new = |node: NodeId| self.peers.report(node).is_some_and(|report| report.chunks_mapped == 0);
        // A stream's maps go to their sequencers, so dealing them again would change nothing, time after time.
        if self.recovering
            || self.spec.continuous.is_some()
            || !trusted.iter().any(|&node| !busy.contains(&node) && is_new(node))
        {
            return;
        }
        let Some(usual) = self.usual_pace(now) else { return };
        let unmapped =
            |map_task: &MapTask| self.peers.map_task_report(map_task).map_or(0, |report| u64::from(report.unmapped));
        // A blocking job commits only whole maps, so those that are begun stay where they are.
        let movable: Vec<&MapTask> = self
            .unraced()
            .filter(|map_task| !self.spec.blocking || unmapped(map_task) == map_task.todo.len())
            .collect();
        // With a map for every node, no newcomer is left after the deal.
        if movable.iter().map(|map_task| map_task.todo.spans().len()).sum::<usize>() < trusted.len() {
            return;
        }
        let time = |chunks: u64, nodes: usize| usual.mul_f64(chunks as f64 / nodes as f64);
        let as_it_is = time(movable.iter().map(|map_task| unmapped(map_task)).sum(), busy.len());
        let afresh = time(movable.iter().map(|map_task| map_task.todo.len()).sum(), trusted.len());
        if as_it_is > afresh + GAIN_MIN {
            let ids: BTreeSet<_> = movable.iter().map(|map_task| map_task.id).collect();
            self.withdraw(|map_task| ids.contains(&map_task.id));
        }
    }
}
