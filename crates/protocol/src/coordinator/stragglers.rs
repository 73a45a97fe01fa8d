//! Running a slow node's chunks elsewhere too.
//!
//! A straggler is raced, not replaced. From outside, a slow node looks the same as one very large block, and taking
//! that away from node after node would never finish it.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::{Label, NodeId};

use super::Coordinator;
use super::dealing::deal_by_affinity;
use crate::spec::{HEARTBEAT, patience};
use crate::{MapPurpose, MapTask, MapTaskId, Time};

/// The usual pace is that of warm caches, and a helper's is cold. Racing as if it were not floods the store.
const COLD_CACHE_SLOWDOWN: u32 = 16;

/// A node that is rebuilding partitions, or serving those that are, maps little and is no straggler. Its pace shows
/// that again within two reports.
const AFTER_REBUILDING: Duration = HEARTBEAT.saturating_mul(2);

/// A pace is that of a few quick chunks, so one hiccup can spoil it for a report or two. A straggler lags for longer.
const HICCUP: Duration = HEARTBEAT.saturating_mul(3);

impl Coordinator {
    pub(super) fn race_stragglers(&mut self, now: Time, trusted: &[NodeId]) {
        let has_moved = self.job_state.reduce_tasks.iter().any(|reduce_task| reduce_task.moves > 0);
        if self.opening.is_some() || has_moved && now - self.last_rebuilding < AFTER_REBUILDING {
            return;
        }
        let all_offered = |map_task: &MapTask| {
            self.offers_of(map_task).iter().map(|offer| offer.label.len()).sum::<u64>() == map_task.todo.len()
        };
        let unfinished: Vec<&MapTask> = self.advancing().filter(|map_task| !all_offered(map_task)).collect();
        let busy: BTreeSet<NodeId> = unfinished.iter().map(|map_task| map_task.node).collect();
        let mut idle: Vec<NodeId> = trusted.iter().copied().filter(|node| !busy.contains(node)).collect();
        if idle.is_empty() {
            return;
        }
        let Some(usual) = self.usual_pace(now) else { return };
        // A slow node is idle because it has lost a race. As a helper it would only have to be raced again.
        idle.retain(|&node| !self.peers.is_sluggish(node, usual));
        if idle.is_empty() {
            return;
        }
        let lagging = unfinished.into_iter().filter(|map_task| self.is_worth_racing(map_task, idle.len(), usual));
        let lagging: Vec<(MapTaskId, Label)> = lagging.map(|map_task| (map_task.id, map_task.todo.clone())).collect();
        let since = |id| self.lagging_since.get(id).copied().unwrap_or(now);
        self.lagging_since = lagging.iter().map(|(id, _)| (*id, since(id))).collect();
        let Some((id, todo)) = lagging.into_iter().find(|(id, _)| now - self.lagging_since[id] >= HICCUP) else {
            return;
        };

        let map_task = self.job_state.map_tasks.iter_mut().find(|map_task| map_task.id == id);
        if let Some(MapTask { purpose: MapPurpose::Advance { attempt, speculated }, .. }) = map_task {
            *speculated = true;
            let attempt = *attempt + 1;
            self.give_out(deal_by_affinity(&todo, &idle), attempt);
        }
    }

    /// A coordinator's first reports come too close together to show a pace.
    pub(super) fn usual_pace(&self, now: Time) -> Option<Duration> {
        self.peers.usual_pace().filter(|_| now - self.began > 2 * HEARTBEAT)
    }

    /// Whether `idle` nodes, starting afresh, would finish in well under the time that the map task's node still needs.
    fn is_worth_racing(&self, map_task: &MapTask, idle: usize, usual: Duration) -> bool {
        let MapPurpose::Advance { attempt, speculated: false } = map_task.purpose else { return false };
        let Some(report) = self.peers.map_task_report(map_task).and(self.peers.report(map_task.node)) else {
            return false;
        };
        let helpers = idle.min(map_task.todo.spans().len());
        let coldness = if report.reads_remotely { COLD_CACHE_SLOWDOWN } else { 1 };
        let afresh = usual * coldness * map_task.todo.len().div_ceil(helpers as u64) as u32;

        let unmapped =
            report.map_tasks.iter().take_while(|other| other.id <= map_task.id).map(|other| other.unmapped).sum();
        self.peers.time_for(map_task.node, unmapped) > 2 * afresh + patience(usual, attempt)
    }
}
