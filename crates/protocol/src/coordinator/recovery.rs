//! Moving reduce tasks to other nodes, and knowing whether answers are waiting for their state to be rebuilt.
//!
//! The coordinator only names the new node. The reducer there rebuilds its own state (see `worker::reducer`), and
//! reports any chunks that it cannot find (see `recompute`). A recovery lasts until the next answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::NodeId;

use super::peers::Peers;
use super::writer::StateWriter;
use crate::spec::HEARTBEAT;
use crate::{JobState, ReduceTask, Time};

/// Nodes come back one after another, and a move delays windows. So reduce tasks are rebalanced only after this long
/// without a rebuild.
const QUIET_BEFORE_REBALANCE: Duration = Duration::from_secs(10);

/// A node that is rebuilding partitions, or serving those that are, maps little. Its rate recovers within two reports.
const RATES_RECOVER_AFTER: Duration = HEARTBEAT.saturating_mul(2);

/// The state of the current recovery, if any.
pub(super) struct Recovery {
    is_under_way: bool,
    /// What clients were last told of `is_under_way`.
    is_announced: bool,
    /// When a reduce task was last moved, or seen to be rebuilding.
    last_rebuilding: Time,
    /// The revision of the job state in which a reduce task was last moved.
    moved_in_revision: u64,
    /// When the last answer was made, or a reduce task was moved since.
    waiting_since: Time,
}

impl Recovery {
    /// A takeover from another node counts as a recovery.
    pub(super) fn new(now: Time, is_takeover: bool) -> Recovery {
        Recovery {
            is_under_way: is_takeover,
            is_announced: false,
            last_rebuilding: now,
            moved_in_revision: 0,
            waiting_since: now,
        }
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    pub(super) fn last_rebuilding(&self) -> Time {
        self.last_rebuilding
    }

    /// How far past its `period` the next answer is. A move restarts the count, to give the new reducer its chance.
    pub(super) fn lateness(&self, now: Time, period: Duration) -> Duration {
        (now - self.waiting_since).saturating_sub(period)
    }

    /// Whether a rebuild was so recent that slow mapping shows nothing about a node.
    pub(super) fn distorts_map_rates(&self, now: Time, state: &JobState) -> bool {
        state.reduce_tasks.iter().any(|task| task.moves > 0) && now - self.last_rebuilding < RATES_RECOVER_AFTER
    }

    /// Whether some node has yet to confirm the assignment that moved a reduce task to it.
    pub(super) fn awaits_a_new_reducer(&self, state: &JobState, peers: &Peers) -> bool {
        let is_behind = |node| peers.report(node).is_none_or(|report| report.revision < self.moved_in_revision);
        state.reduce_tasks.iter().any(|task| task.moves > 0 && is_behind(task.node))
    }

    pub(super) fn on_rebuilding(&mut self, now: Time) {
        self.is_under_way = true;
        self.last_rebuilding = now;
    }

    pub(super) fn on_answered(&mut self, now: Time) {
        self.is_under_way = false;
        self.waiting_since = now;
    }

    /// Whether clients should now be told that a recovery has begun (`true`) or ended (`false`).
    pub(super) fn take_status_change(&mut self, now: Time, peers: &Peers) -> Option<bool> {
        // Taking over from a node that is draining is routine, so clients are not told.
        let is_recovering = self.is_under_way && (self.is_announced || !peers.hears_one_leaving(now));
        (std::mem::replace(&mut self.is_announced, is_recovering) != is_recovering).then_some(is_recovering)
    }

    /// Moves each reduce task that `must_move` to the one of `candidates` that has the fewest. A move away from one of
    /// the `stragglers` counts double toward the task's backoff.
    pub(super) fn move_reduce_tasks(
        &mut self,
        now: Time,
        writer: &mut StateWriter,
        peers: &Peers,
        candidates: &[NodeId],
        stragglers: &BTreeSet<NodeId>,
        must_move: impl Fn(&ReduceTask) -> bool,
    ) {
        if !writer.state().reduce_tasks.iter().any(&must_move) {
            return;
        }
        let state = writer.edit();
        let mut loads: BTreeMap<NodeId, u32> = candidates.iter().map(|&node| (node, 0)).collect();
        for task in &state.reduce_tasks {
            loads.entry(task.node).and_modify(|load| *load += 1);
        }
        for task in state.reduce_tasks.iter_mut().filter(|task| must_move(task)) {
            // Nodes often fail together, so one that has missed a heartbeat is the last choice. Ties go to this node.
            let best = loads
                .iter_mut()
                .min_by_key(|(node, load)| (peers.is_overdue(now, **node), **load, **node != peers.me()));
            let (&node, load) = best.expect("some node is always trusted");
            *load += 1;
            *task = task.moved_to(node, stragglers.contains(&task.node), &state.commit);
        }
        self.moved_in_revision = state.revision + 1;
        self.waiting_since = now;
        self.on_rebuilding(now);
    }

    /// Evens out a continuous job's reduce tasks. They leave nodes that fail and never return by themselves, so in time
    /// they would all gather on the node that has lived longest.
    pub(super) fn rebalance_reduce_tasks(
        &mut self,
        now: Time,
        writer: &mut StateWriter,
        peers: &Peers,
        trusted: &[NodeId],
    ) {
        if self.is_under_way || now - self.last_rebuilding < QUIET_BEFORE_REBALANCE {
            return;
        }
        let responsive: Vec<NodeId> = trusted.iter().copied().filter(|&node| !peers.is_overdue(now, node)).collect();
        if responsive.is_empty() {
            return;
        }
        let mut surplus = writer.state().reduce_tasks.clone();
        let fair_load = surplus.len().div_ceil(responsive.len());
        let mut loads = BTreeMap::<NodeId, usize>::new();
        surplus.retain(|task| *loads.entry(task.node).and_modify(|load| *load += 1).or_insert(1) > fair_load);
        self.move_reduce_tasks(now, writer, peers, &responsive, &BTreeSet::new(), |task| surplus.contains(task));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, node, peers, stored_writer};

    #[test]
    fn a_move_goes_to_the_emptiest_node_and_is_a_recovery_until_the_next_answer() {
        let mut writer = stored_writer(&batch_spec());
        let peers = peers();
        let mut recovery = Recovery::new(at(0), false);
        let candidates = [node(0), node(2)];
        recovery
            .move_reduce_tasks(at(1), &mut writer, &peers, &candidates, &BTreeSet::new(), |task| task.node == node(1));

        assert_eq!(writer.state().reduce_tasks[1].node, node(2));
        assert!(!writer.is_stored() && recovery.awaits_a_new_reducer(writer.state(), &peers));
        assert_eq!(recovery.take_status_change(at(1), &peers), Some(true));
        assert_eq!(recovery.take_status_change(at(2), &peers), None);
        recovery.on_answered(at(3));
        assert_eq!(recovery.take_status_change(at(3), &peers), Some(false));
    }
}
