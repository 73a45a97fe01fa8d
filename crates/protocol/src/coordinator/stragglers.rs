//! Running a slow node's chunks elsewhere too.
//!
//! A straggler is raced, not replaced. From outside, a slow node looks the same as one very large block, and taking
//! that away from node after node would never finish it.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::{Label, NodeId};

use super::Coordinator;
use super::dealing::deal_by_affinity;
use crate::terms::{HEARTBEAT, patience};
use crate::{Duty, Shift, ShiftId, Time};

/// The usual pace is that of warm caches, and a helper's is cold. Racing as if it were not floods the store.
const COLD_CACHE_SLOWDOWN: u32 = 16;

/// A node that is rebuilding partitions, or serving those that are, maps little and is no straggler. Its pace shows
/// that again within two reports.
const AFTER_REBUILDING: Duration = HEARTBEAT.saturating_mul(2);

/// A pace is that of a few quick chunks, so one hiccup can spoil it for a report or two. A straggler lags for longer.
const HICCUP: Duration = HEARTBEAT.saturating_mul(3);

impl Coordinator {
    pub(super) fn race_stragglers(&mut self, now: Time, trusted: &[NodeId]) {
        let has_moved = self.ledger.homes.iter().any(|home| home.moves > 0);
        if self.opening.is_some() || has_moved && now - self.last_rebuilding < AFTER_REBUILDING {
            return;
        }
        let all_offered = |shift: &Shift| {
            self.offers_of(shift).iter().map(|offer| offer.label.len()).sum::<u64>() == shift.todo.len()
        };
        let unfinished: Vec<&Shift> = self.advancing().filter(|shift| !all_offered(shift)).collect();
        let busy: BTreeSet<NodeId> = unfinished.iter().map(|shift| shift.node).collect();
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
        let lagging = unfinished.into_iter().filter(|shift| self.is_worth_racing(shift, idle.len(), usual));
        let lagging: Vec<(ShiftId, Label)> = lagging.map(|shift| (shift.id, shift.todo.clone())).collect();
        let since = |id| self.lagging_since.get(id).copied().unwrap_or(now);
        self.lagging_since = lagging.iter().map(|(id, _)| (*id, since(id))).collect();
        let Some((id, todo)) = lagging.into_iter().find(|(id, _)| now - self.lagging_since[id] >= HICCUP) else {
            return;
        };

        let shift = self.ledger.shifts.iter_mut().find(|shift| shift.id == id);
        if let Some(Shift { duty: Duty::Advance { attempt, raced }, .. }) = shift {
            *raced = true;
            let attempt = *attempt + 1;
            self.give_out(deal_by_affinity(&todo, &idle), attempt);
        }
    }

    /// A coordinator's first reports come too close together to show a pace.
    pub(super) fn usual_pace(&self, now: Time) -> Option<Duration> {
        self.peers.usual_pace().filter(|_| now - self.began > 2 * HEARTBEAT)
    }

    /// Whether `idle` nodes, starting afresh, would finish in well under the time that the shift's node still needs.
    fn is_worth_racing(&self, shift: &Shift, idle: usize, usual: Duration) -> bool {
        let Duty::Advance { attempt, raced: false } = shift.duty else { return false };
        let Some(report) = self.peers.shift_report(shift).and(self.peers.report(shift.node)) else { return false };
        let helpers = idle.min(shift.todo.spans().len());
        let coldness = if report.reads_from_afar { COLD_CACHE_SLOWDOWN } else { 1 };
        let afresh = usual * coldness * shift.todo.len().div_ceil(helpers as u64) as u32;

        let unmapped = report.shifts.iter().take_while(|other| other.id <= shift.id).map(|other| other.unmapped).sum();
        self.peers.time_for(shift.node, unmapped) > 2 * afresh + patience(usual, attempt)
    }
}
