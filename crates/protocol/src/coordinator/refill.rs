//! Mapping committed chunks again, for reducers that could find them nowhere else.
//!
//! A refill is one parcel, so a reducer takes it whole or not at all. It is wanted for as long as some reducer lacks
//! all of it. A chunk that several reducers lack, as when they died together, is mapped once for all of them.

use std::collections::BTreeMap;

use firstlight_model::{Label, NodeId};

use super::Coordinator;
use super::dealing::deal_evenly;
use crate::{Duty, Home};

impl Coordinator {
    pub(super) fn refill(&mut self, trusted: &[NodeId]) {
        let rebuilds = self.peers.reports().flat_map(|(_, report)| &report.rebuilds);
        let current: Vec<_> = rebuilds.filter(|rebuild| self.ledger.homes.contains(&rebuild.home)).collect();
        self.recovering |= !current.is_empty();
        let still_searching = current.iter().any(|rebuild| rebuild.lacking.is_none());
        let mut lacking: BTreeMap<Home, Label> =
            current.iter().filter_map(|rebuild| Some((rebuild.home, rebuild.lacking.clone()?))).collect();

        let (homes, shifts_before) = (&self.ledger.homes, self.ledger.shifts.len());
        self.ledger.shifts.retain(|shift| {
            let Duty::Refill(targets) = &shift.duty else { return true };
            let mut wanted = false;
            for target in targets.iter().filter(|target| homes.contains(target)) {
                match lacking.get_mut(target) {
                    Some(lacks) if lacks.covers(&shift.todo) => (*lacks, wanted) = (lacks.minus(&shift.todo), true),
                    // After a change of coordinator, a reducer that has yet to report may still be waiting for it.
                    _ => wanted |= self.peers.report(target.node).is_none(),
                }
            }
            wanted
        });
        self.changed |= self.ledger.shifts.len() != shifts_before;
        if still_searching {
            return;
        }

        while let Some((shared, targets)) = take_shared(&mut lacking) {
            self.ledger.chunks_rerun += shared.len();
            for (node, todo) in deal_evenly(&shared, trusted) {
                self.ledger.add_shift(node, todo, Duty::Refill(targets.clone()));
            }
            self.changed = true;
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
