//! Mapping committed chunks again, for reducers that could find them nowhere else.
//!
//! A recompute is one parcel, so a reducer takes it whole or not at all. It is wanted for as long as some reducer lacks
//! all of it. A chunk that several reducers lack, as when they died together, is mapped once for all of them.

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::{Label, NodeId};

use super::Coordinator;
use super::dealing::deal_evenly;
use crate::spec::patience;
use crate::{MapPurpose, MapTask, ReduceTask, Time};

/// The nodes that were too slow with a recompute since the last answer.
#[derive(Default)]
pub(super) struct Dawdlers {
    nodes: BTreeSet<NodeId>,
    /// How many times recomputes were taken back. Each makes the next less likely, for the cause may be a large block.
    rounds: u32,
}

impl Dawdlers {
    /// The nodes to give a recompute to. There is always at least one.
    fn others_among(&self, trusted: &[NodeId]) -> Vec<NodeId> {
        let brisk: Vec<NodeId> = trusted.iter().copied().filter(|node| !self.nodes.contains(node)).collect();
        if brisk.is_empty() { trusted.to_vec() } else { brisk }
    }
}

impl Coordinator {
    pub(super) fn recompute(&mut self, now: Time, trusted: &[NodeId]) {
        self.withdraw_late_recomputes(now, trusted);
        let rebuilds = self.peers.reports().flat_map(|(_, report)| &report.rebuilds);
        let current: Vec<_> = rebuilds.filter(|rebuild| self.job_state.has_reduce_task(rebuild.reduce_task)).collect();
        if !current.is_empty() {
            (self.recovering, self.last_rebuilding) = (true, now);
        }
        let still_searching =
            current.iter().any(|rebuild| rebuild.lacking.is_none()) || self.awaits_a_new_reduce_task();
        // A report may be older than the base.
        let base = self
            .job_state
            .commit
            .window_close
            .as_ref()
            .map(|window_close| window_close.base.cut.label())
            .unwrap_or_default();
        let mut lacking: BTreeMap<ReduceTask, Label> = current
            .iter()
            .filter_map(|rebuild| Some((rebuild.reduce_task, rebuild.lacking.as_ref()?.minus(&base))))
            .collect();

        let reduce_tasks = &self.job_state.reduce_tasks;
        let unwanted = self.job_state.map_tasks.extract_if(.., |map_task| {
            let MapPurpose::Recompute(targets) = &map_task.purpose else { return false };
            let mut wanted = false;
            for target in targets.iter().filter(|&target| reduce_tasks[target.partition as usize] == *target) {
                match lacking.get_mut(target) {
                    Some(lacks) if lacks.covers(&map_task.todo) => {
                        (*lacks, wanted) = (lacks.minus(&map_task.todo), true)
                    }
                    // After a change of coordinator, a reducer that has yet to report may still be waiting for it.
                    _ => wanted |= self.peers.report(target.node).is_none(),
                }
            }
            !wanted
        });
        self.changed |= unwanted.count() > 0;
        if still_searching {
            return;
        }

        while let Some((shared, targets)) = take_shared(&mut lacking) {
            for (node, todo) in deal_evenly(&shared, &self.dawdlers.others_among(trusted)) {
                self.job_state.add_map_task(node, todo, MapPurpose::Recompute(targets.clone()));
            }
            self.changed = true;
        }
    }

    /// Whether some node has yet to confirm the orders that moved a partition to it. That reducer will lack much the same
    /// chunks as the others, so a recompute that began without it would be mapped twice.
    fn awaits_a_new_reduce_task(&self) -> bool {
        let is_behind = |node| self.peers.report(node).is_none_or(|report| report.revision < self.rehomed_in_revision);
        self.job_state.reduce_tasks.iter().any(|reduce_task| reduce_task.moves > 0 && is_behind(reduce_task.node))
    }

    /// Every answer waits for the slowest part of a recompute, and no node is idle to race it. So it is dealt again.
    fn withdraw_late_recomputes(&mut self, now: Time, trusted: &[NodeId]) {
        let is_recompute = |map_task: &MapTask| matches!(map_task.purpose, MapPurpose::Recompute(_));
        let chunks: u64 =
            self.job_state.map_tasks.iter().filter(|it| is_recompute(it)).map(|map_task| map_task.todo.len()).sum();
        if chunks == 0 {
            return;
        }
        let Some(usual) = self.usual_pace(now) else { return };
        let afresh = usual * chunks.div_ceil(self.dawdlers.others_among(trusted).len() as u64) as u32;
        let allowed = 2 * afresh + patience(usual, self.dawdlers.rounds);
        let is_late = |map_task: &&MapTask| {
            let unmapped = self.peers.map_task_report(map_task).map_or(0, |report| report.unmapped);
            is_recompute(map_task) && unmapped > 0 && self.peers.time_for(map_task.node, unmapped) > allowed
        };
        let late: BTreeSet<NodeId> =
            self.job_state.map_tasks.iter().filter(is_late).map(|map_task| map_task.node).collect();
        if !late.is_empty() {
            self.job_state.map_tasks.retain(|map_task| !(is_recompute(map_task) && late.contains(&map_task.node)));
            self.dawdlers.nodes.extend(late);
            (self.dawdlers.rounds, self.changed) = (self.dawdlers.rounds + 1, true);
        }
    }
}

/// Removes some chunks from everyone that lacks them, and says which chunks and who.
fn take_shared(lacking: &mut BTreeMap<ReduceTask, Label>) -> Option<(Label, Vec<ReduceTask>)> {
    let mut shared = lacking.values().find(|lacks| !lacks.is_empty())?.clone();
    for lacks in lacking.values() {
        let narrower = shared.intersection(lacks);
        if !narrower.is_empty() {
            shared = narrower;
        }
    }
    let mut targets = Vec::new();
    for (&reduce_task, lacks) in lacking.iter_mut().filter(|(_, lacks)| lacks.covers(&shared)) {
        *lacks = lacks.minus(&shared);
        targets.push(reduce_task);
    }
    Some((shared, targets))
}
