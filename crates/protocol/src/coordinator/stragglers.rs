//! Running a slow node's chunks elsewhere too.
//!
//! A straggler is raced, not replaced. From outside, a slow node looks the same as one very large block, and taking
//! that away from node after node would never finish it.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::NodeId;

use super::Coordinator;
use crate::{Duty, Shift, Time};

/// A race must promise to save at least this much. It quadruples each time that the same chunks are raced again.
const LEAST_SAVING: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) fn race_stragglers(&mut self, now: Time, trusted: &[NodeId]) {
        if now - self.began < LEAST_SAVING || self.ledger.commit.complete {
            return;
        }
        let all_offered = |shift: &Shift| {
            self.offers_of(shift).iter().map(|offer| offer.label.len()).sum::<u64>() == shift.todo.len()
        };
        let unfinished: Vec<&Shift> = self.advancing().filter(|shift| !all_offered(shift)).collect();
        let busy: BTreeSet<NodeId> = unfinished.iter().map(|shift| shift.node).collect();
        let idle: Vec<NodeId> = trusted.iter().copied().filter(|node| !busy.contains(node)).collect();
        let Some(straggler) = unfinished.into_iter().find(|shift| self.is_worth_racing(now, shift, &idle)) else {
            return;
        };

        let (id, todo) = (straggler.id, straggler.todo.clone());
        let shift = self.ledger.shifts.iter_mut().find(|shift| shift.id == id);
        if let Some(Shift { duty: Duty::Advance { attempt, raced }, .. }) = shift {
            *raced = true;
            let attempt = *attempt + 1;
            self.deal(&todo, &idle, attempt);
        }
    }

    /// Whether the `idle` nodes, starting afresh, would finish in well under the time that the shift's node still needs.
    fn is_worth_racing(&self, now: Time, shift: &Shift, idle: &[NodeId]) -> bool {
        let (Duty::Advance { attempt, raced: false }, Some(report)) = (&shift.duty, self.peers.report(shift.node))
        else {
            return false;
        };
        if idle.is_empty() {
            return false;
        }
        let usual_pace = self.peers.reports().map(|(node, _)| self.chunks_per_second(node)).fold(0.0, f64::max);
        let helpers = idle.len().min(shift.todo.spans().len());
        let afresh = shift.todo.len() as f64 / (usual_pace * helpers as f64);

        let unmapped: u32 =
            report.shifts.iter().take_while(|other| other.id <= shift.id).map(|other| other.unmapped).sum();
        let stalled = (now - self.peers.last_progress(shift.node)).as_secs_f64();
        let pace = self.chunks_per_second(shift.node);
        let remaining = if pace > 0.0 { stalled.max(f64::from(unmapped) / pace) } else { stalled };
        remaining > 2.0 * afresh + (LEAST_SAVING * 4u32.pow((*attempt).min(6))).as_secs_f64()
    }

    fn chunks_per_second(&self, node: NodeId) -> f64 {
        let mapped = self.peers.report(node).map_or(0, |report| report.chunks_mapped);
        mapped as f64 / (self.peers.last_progress(node).saturating_sub(self.began)).max(LEAST_SAVING / 10).as_secs_f64()
    }
}
