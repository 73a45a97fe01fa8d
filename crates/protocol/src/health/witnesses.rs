//! Indirect probes, as in SWIM: a node asks a few others whether they hear a peer that it cannot.
//!
//! Only a takeover needs them. A node that is cut off finds every peer silent, and must not depose them all.

use std::collections::BTreeMap;

use firstlight_model::{NodeId, mix};

/// How many nodes are asked.
const WITNESSES: usize = 7;

/// The testimony gathered about one quiet peer. It is dropped as soon as that peer is heard.
#[derive(Default)]
pub(super) struct Inquiry {
    /// The nodes that were last asked, and whether each finds the peer silent too, once it has replied.
    testimony: BTreeMap<NodeId, Option<bool>>,
}

impl Inquiry {
    /// Chooses whom to ask about `suspect`. The choice is stable, so that each witness has time to probe for itself.
    pub(super) fn summon(&mut self, suspect: NodeId, candidates: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut witnesses: Vec<NodeId> = candidates.collect();
        witnesses.sort_by_cached_key(|node| mix(suspect.seat.into(), node.seat.into()));
        witnesses.truncate(WITNESSES);
        self.testimony = witnesses.iter().map(|&node| (node, self.testimony.get(&node).copied().flatten())).collect();
        witnesses
    }

    pub(super) fn on_testimony(&mut self, witness: NodeId, is_silent: bool) {
        self.testimony.entry(witness).and_modify(|said| *said = Some(is_silent));
    }

    /// Whether most witnesses have replied, which shows that this node is not cut off, and one of them agrees.
    pub(super) fn is_conclusive(&self) -> bool {
        let replies = || self.testimony.values().flatten();
        2 * replies().count() > self.testimony.len() && replies().any(|&is_silent| is_silent)
    }
}
