//! Indirect probes, as in SWIM: a node asks a few others whether they hear a peer that it cannot.
//!
//! Only a takeover needs them. A node that is cut off finds every peer silent, and must not depose them all.

use std::collections::BTreeMap;

use firstlight_model::{NodeId, mix};

/// How many nodes are asked.
const WITNESSES: usize = 7;

/// If most witnesses leave this many summonses unanswered, this node is probably cut off.
const UNANSWERED_MAX: u32 = 5;
/// Links then heal one by one, so it summons them this many more times before it trusts the suspect's silence.
const SUMMONSES_AFTER_HEALING: u32 = 10;

/// The testimony gathered about one quiet peer. It is dropped as soon as that peer is heard.
#[derive(Default)]
pub(super) struct Inquiry {
    /// The nodes that were last asked, and whether each finds the peer silent too, once it has replied.
    testimony: BTreeMap<NodeId, Option<bool>>,
    unanswered: u32,
    summonses_owed: u32,
}

impl Inquiry {
    /// Chooses whom to ask about `suspect`. The choice is stable, so that each witness has time to probe for itself.
    pub(super) fn summon(&mut self, suspect: NodeId, candidates: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut witnesses: Vec<NodeId> = candidates.collect();
        witnesses.sort_by_cached_key(|node| mix(suspect.seat.into(), node.seat.into()));
        witnesses.truncate(WITNESSES);
        self.testimony = witnesses.iter().map(|&node| (node, self.testimony.get(&node).copied().flatten())).collect();
        if self.has_quorum() {
            self.summonses_owed = self.summonses_owed.saturating_sub(1);
        } else if self.unanswered < UNANSWERED_MAX {
            self.unanswered += 1;
        } else {
            self.summonses_owed = SUMMONSES_AFTER_HEALING;
        }
        witnesses
    }

    pub(super) fn on_testimony(&mut self, witness: NodeId, is_silent: bool) {
        self.testimony.entry(witness).and_modify(|said| *said = Some(is_silent));
    }

    /// Whether most witnesses have replied, which shows that this node is not cut off, and one of them agrees.
    pub(super) fn is_conclusive(&self) -> bool {
        self.has_quorum() && self.summonses_owed == 0 && self.testimony.values().any(|&said| said == Some(true))
    }

    fn has_quorum(&self) -> bool {
        2 * self.testimony.values().flatten().count() > self.testimony.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::node;

    #[test]
    fn nodes_that_were_cut_off_together_give_the_suspect_time_after_the_healing() {
        let further_summonses = |while_cut_off: usize| {
            let mut inquiry = Inquiry::default();
            let summon = |inquiry: &mut Inquiry| drop(inquiry.summon(node(0), (1..4).map(node)));
            (0..=while_cut_off).for_each(|_| summon(&mut inquiry));
            inquiry.on_testimony(node(1), true);
            inquiry.on_testimony(node(2), false);
            std::iter::from_fn(|| (!inquiry.is_conclusive()).then(|| summon(&mut inquiry))).take(100).count()
        };
        assert_eq!([0, 2, 20].map(further_summonses), [0, 0, 10]);
    }
}
