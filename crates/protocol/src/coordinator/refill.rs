//! Mapping committed chunks again, for reducers that could find them nowhere else.
//!
//! A refill is one parcel, so a reducer takes it whole or not at all. It is wanted for as long as some reducer lacks
//! all of it. A chunk that several reducers lack, as when they died together, is mapped once for all of them.

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::{Label, NodeId};

use super::Coordinator;
use super::dealing::deal_evenly;
use crate::terms::patience;
use crate::{Duty, Home, Shift, Time};

/// The nodes that were too slow with a refill since the last answer.
#[derive(Default)]
pub(super) struct Dawdlers {
    nodes: BTreeSet<NodeId>,
    /// How many times refills were taken back. Each makes the next less likely, for the cause may be a large block.
    rounds: u32,
}

impl Dawdlers {
    /// The nodes to give a refill to. There is always at least one.
    fn others_among(&self, trusted: &[NodeId]) -> Vec<NodeId> {
        let brisk: Vec<NodeId> = trusted.iter().copied().filter(|node| !self.nodes.contains(node)).collect();
        if brisk.is_empty() { trusted.to_vec() } else { brisk }
    }
}

impl Coordinator {
    pub(super) fn refill(&mut self, now: Time, trusted: &[NodeId]) {
        self.withdraw_late_refills(now, trusted);
        let rebuilds = self.peers.reports().flat_map(|(_, report)| &report.rebuilds);
        let current: Vec<_> = rebuilds.filter(|rebuild| self.ledger.has_home(rebuild.home)).collect();
        if !current.is_empty() {
            (self.recovering, self.last_rebuilding) = (true, now);
        }
        let still_searching = current.iter().any(|rebuild| rebuild.lacking.is_none()) || self.awaits_a_new_home();
        // A report may be older than the base.
        let base = self.ledger.commit.closing.as_ref().map(|closing| closing.base.cut.label()).unwrap_or_default();
        let mut lacking: BTreeMap<Home, Label> =
            current.iter().filter_map(|rebuild| Some((rebuild.home, rebuild.lacking.as_ref()?.minus(&base)))).collect();

        let homes = &self.ledger.homes;
        let unwanted = self.ledger.shifts.extract_if(.., |shift| {
            let Duty::Refill(targets) = &shift.duty else { return false };
            let mut wanted = false;
            for target in targets.iter().filter(|&target| homes[target.partition as usize] == *target) {
                match lacking.get_mut(target) {
                    Some(lacks) if lacks.covers(&shift.todo) => (*lacks, wanted) = (lacks.minus(&shift.todo), true),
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
                self.ledger.add_shift(node, todo, Duty::Refill(targets.clone()));
            }
            self.changed = true;
        }
    }

    /// Whether some node has yet to confirm the orders that moved a partition to it. That reducer will lack much the same
    /// chunks as the others, so a refill that began without it would be mapped twice.
    fn awaits_a_new_home(&self) -> bool {
        let is_behind = |node| self.peers.report(node).is_none_or(|report| report.revision < self.rehomed_in_revision);
        self.ledger.homes.iter().any(|home| home.moves > 0 && is_behind(home.node))
    }

    /// Every answer waits for the slowest part of a refill, and no node is idle to race it. So it is dealt again.
    fn withdraw_late_refills(&mut self, now: Time, trusted: &[NodeId]) {
        let is_refill = |shift: &Shift| matches!(shift.duty, Duty::Refill(_));
        let chunks: u64 = self.ledger.shifts.iter().filter(|it| is_refill(it)).map(|shift| shift.todo.len()).sum();
        if chunks == 0 {
            return;
        }
        let Some(usual) = self.usual_pace(now) else { return };
        let afresh = usual * chunks.div_ceil(self.dawdlers.others_among(trusted).len() as u64) as u32;
        let allowed = 2 * afresh + patience(usual, self.dawdlers.rounds);
        let is_late = |shift: &&Shift| {
            let unmapped = self.peers.shift_report(shift).map_or(0, |report| report.unmapped);
            is_refill(shift) && unmapped > 0 && self.peers.time_for(shift.node, unmapped) > allowed
        };
        let late: BTreeSet<NodeId> = self.ledger.shifts.iter().filter(is_late).map(|shift| shift.node).collect();
        if !late.is_empty() {
            self.ledger.shifts.retain(|shift| !(is_refill(shift) && late.contains(&shift.node)));
            self.dawdlers.nodes.extend(late);
            (self.dawdlers.rounds, self.changed) = (self.dawdlers.rounds + 1, true);
        }
    }
}

/// Removes some chunks from everyone that lacks them, and says which chunks and who.
fn take_shared(lacking: &mut BTreeMap<Home, Label>) -> Option<(Label, Vec<Home>)> {
    let mut shared = lacking.values().find(|lacks| !lacks.is_empty())?.clone();
    for lacks in lacking.values() {
        let narrower = shared.intersection(lacks);
        if !narrower.is_empty() {
            shared = narrower;
        }
    }
    let mut targets = Vec::new();
    for (&home, lacks) in lacking.iter_mut().filter(|(_, lacks)| lacks.covers(&shared)) {
        *lacks = lacks.minus(&shared);
        targets.push(home);
    }
    Some((shared, targets))
}
