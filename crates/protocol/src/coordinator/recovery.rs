//! Moving reduce tasks to other nodes, and knowing whether answers are waiting for their state to be rebuilt.
//!
//! The coordinator only names the new node. The reducer there rebuilds its own state (see `worker::reducer`), and
//! reports any chunks that it cannot find (see `recompute`). A recovery lasts until the next answer.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::NodeId;

use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::spec::REPORT_PERIOD;
use crate::{JobState, Reason, ReduceTask, Remedy, Time};

/// Nodes come back one after another, and a move delays windows. So reduce tasks are rebalanced only after this long
/// without a rebuild.
const QUIET_BEFORE_REBALANCE: Duration = Duration::from_secs(10);

/// A node that is rebuilding partitions, or serving those that are, maps little. Its rate recovers within two reports.
const RATES_RECOVER_AFTER: Duration = REPORT_PERIOD.saturating_mul(2);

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

    /// Moves each reduce task for which `why` gives a reason to the one of `candidates` that has the fewest. A move
    /// away from a straggler counts double toward the task's backoff.
    pub(super) fn move_reduce_tasks(
        &mut self,
        now: Time,
        writer: &mut StateWriter,
        peers: &Peers,
        candidates: &[NodeId],
        why: impl Fn(&ReduceTask) -> Option<Reason>,
    ) {
        let reduce_tasks = writer.state().reduce_tasks.iter();
        let verdicts: BTreeMap<NodeId, Reason> =
            reduce_tasks.filter_map(|task| Some((task.node, why(task)?))).collect();
        if verdicts.is_empty() {
            return;
        }
        verdicts.into_iter().for_each(|(node, reason)| writer.record_verdict(node, reason, Remedy::ReducersMoved));
        let state = writer.edit();
        let mut loads: BTreeMap<NodeId, u32> = candidates.iter().map(|&node| (node, 0)).collect();
        for task in &state.reduce_tasks {
            loads.entry(task.node).and_modify(|load| *load += 1);
        }
        for task in &mut state.reduce_tasks {
            let Some(reason) = why(task) else { continue };
            // Nodes often fail together, so one that is overdue is the last choice. Seats are hashes, and ties go to
            // the first on their ring from this node, so the jobs that lose one node spread as their coordinators do.
            let best = loads.iter_mut().min_by_key(|&(&node, &mut load)| {
                let is_doubtful = peers.is_overdue(now, node) || peers.health().is_starved(node);
                (is_doubtful, load, node.seat.wrapping_sub(peers.me().seat))
            });
            let (&node, load) = best.expect("some node is always trusted");
            *load += 1;
            *task = task.moved_to(node, reason.is_straggling(), &state.commit);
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
        let why = |task: &_| surplus.contains(task).then_some(Reason::Unbalanced);
        self.move_reduce_tasks(now, writer, peers, &responsive, why);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, node, peers, stored_writer};

    fn off_node_1(task: &ReduceTask) -> Option<Reason> {
        (task.node == node(1)).then_some(Reason::Silent)
    }

    #[test]
    fn the_jobs_that_lose_one_node_spread_over_the_others() {
        let nodes: Vec<NodeId> = (0..64).map(node).collect();
        let mut targets = Vec::new();
        for &coordinator in &nodes[2..] {
            let peers = Peers::new(at(0), coordinator, &nodes, Default::default(), std::iter::empty(), &[]);
            let mut writer = stored_writer(&batch_spec());
            writer.edit().reduce_tasks[0].node = coordinator;
            let others: Vec<NodeId> = nodes.iter().copied().filter(|&other| other != node(1)).collect();
            Recovery::new(at(0), false).move_reduce_tasks(at(1), &mut writer, &peers, &others, off_node_1);
            targets.push(writer.state().reduce_tasks[1].node);
        }
        targets.sort_unstable();
        targets.dedup();
        assert_eq!(targets.len(), nodes.len() - 2);
    }

    #[test]
    fn a_move_goes_to_the_emptiest_node_and_is_a_recovery_until_the_next_answer() {
        let mut writer = stored_writer(&batch_spec());
        let peers = peers();
        let mut recovery = Recovery::new(at(0), false);
        let candidates = [node(0), node(2)];
        recovery.move_reduce_tasks(at(1), &mut writer, &peers, &candidates, off_node_1);

        assert_eq!(writer.state().reduce_tasks[1].node, node(2));
        assert!(!writer.is_stored() && recovery.awaits_a_new_reducer(writer.state(), &peers));
        assert_eq!(recovery.take_status_change(at(1), &peers), Some(true));
        assert_eq!(recovery.take_status_change(at(2), &peers), None);
        recovery.on_answered(at(3));
        assert_eq!(recovery.take_status_change(at(3), &peers), Some(false));
    }
}
