//! Which node sends a sink's windows.
//!
//! Invariant: nodes that see the same members and the same cursor choose the same node.

use std::cmp::Reverse;

use firstlight_model::{NodeId, mix};
use firstlight_storage::sinks::{Cursor, Sink};

use crate::cluster::membership::Members;

const LINE_NODES_MAX: usize = 3;

/// The nodes that take turns at a sink, by rendezvous hashing. There is at least one.
pub(crate) struct Line(Vec<NodeId>);

impl Line {
    /// A machine's nodes are cut off together, so the stand-ins are on other machines than the first, if there are any.
    pub(crate) fn of(sink: &Sink, members: &Members) -> Line {
        let all_leave = members.of_all_builds().all(|member| member.is_leaving);
        let mut line = Vec::from_iter(members.of_all_builds().filter(|member| all_leave || !member.is_leaving));
        line.sort_by_key(|member| Reverse(mix(sink.id, member.id.seat.into())));
        let machine = line[0].machine;
        line[1..].sort_by_key(|member| member.machine == machine);
        Line(line.iter().take(LINE_NODES_MAX).map(|member| member.id).collect())
    }

    /// The node that has the sink unless it has been passed on.
    pub(super) fn first(&self) -> NodeId {
        self.0[0]
    }

    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.0.contains(&node)
    }

    /// The node whose turn it is.
    pub(crate) fn sender(&self, cursor: &Cursor) -> NodeId {
        cursor.stand_in.filter(|&node| self.contains(node)).unwrap_or(self.first())
    }

    /// The node whose turn is next, unless that is the first again.
    pub(super) fn stand_in_after(&self, cursor: &Cursor) -> Option<NodeId> {
        self.0.iter().copied().skip_while(|&node| node != self.sender(cursor)).nth(1)
    }
}
