//! The *roster*: the nodes over which a large cluster spreads its samples' lanes.
//!
//! Other members would give many lanes other holders, which would have to fetch them just when a fault has made the store
//! busiest. So a member that goes keeps its place on the roster for a while, and its lanes fall to their standbys.
//!
//! Invariant: the roster has every member, and one node for each seat. Nodes need not agree on it: it affects only speed.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::NodeId;

use super::peers::is_large_cluster;
use crate::Time;

/// Once a member has been gone for this long, the others preload the lanes that they will have without it.
const PRELOAD_AFTER: Duration = Duration::from_secs(60);
/// After this long, jobs use those lanes.
const FORGET_AFTER: Duration = Duration::from_secs(300);

/// The nodes that are members, or have lately been.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    now: Time,
    /// By seat, with the time at which each was first missed.
    nodes: BTreeMap<u32, (NodeId, Option<Time>)>,
}

impl Roster {
    /// Whether it has just these sorted `members`, so that a tick would change nothing.
    pub(super) fn is_settled(&self, members: &[NodeId]) -> bool {
        self.nodes.values().copied().eq(members.iter().map(|&node| (node, None)))
    }

    pub(super) fn on_tick(&mut self, now: Time, members: &[NodeId]) {
        self.now = now;
        self.nodes.retain(|_, (_, missed_at)| now - *missed_at.get_or_insert(now) < FORGET_AFTER);
        self.nodes.extend(members.iter().map(|&node| (node.seat, (node, None))));
    }

    /// The sorted nodes by which jobs place lanes, given the latest `members`.
    pub fn current(&self, members: &[NodeId]) -> Vec<NodeId> {
        self.within(FORGET_AFTER, members)
    }

    /// What [`Roster::current`] will become, unless members return.
    pub fn coming(&self, members: &[NodeId]) -> Vec<NodeId> {
        self.within(PRELOAD_AFTER, members)
    }

    fn within(&self, absence_max: Duration, members: &[NodeId]) -> Vec<NodeId> {
        let by_seat = |node: &NodeId| (node.seat, *node);
        let kept = self.nodes.values().filter(|(_, missed_at)| missed_at.is_none_or(|at| self.now - at < absence_max));
        let mut nodes = BTreeMap::from_iter(kept.map(|(node, _)| by_seat(node)));
        // A small cluster has no standbys.
        if !is_large_cluster(nodes.len()) {
            nodes.clear();
        }
        nodes.extend(members.iter().map(by_seat));
        nodes.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_are_preloaded_without_a_lost_member_long_before_jobs_do_without_it() {
        let sizes_on = |count: u32| {
            let all = Vec::from_iter((0..count).map(|seat| NodeId { seat, incarnation: 1 }));
            let (mut roster, left) = (Roster::default(), &all[4..]);
            roster.on_tick(Time::ZERO, &all);
            [1, 62, 302].map(|seconds| {
                assert!(!roster.is_settled(left));
                roster.on_tick(Time::from_secs(seconds), left);
                (roster.current(left).len(), roster.coming(left).len())
            })
        };
        assert_eq!(sizes_on(40), [(40, 40), (40, 36), (36, 36)]);
        assert_eq!(sizes_on(16), [(12, 12); 3]);
    }
}
