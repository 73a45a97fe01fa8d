//! Whether this node is cut off from most of the cluster, so that its clients would do better at another.
//!
//! Invariant: this verdict moves no work. It only ends streams of events, which costs each client a reconnect. So unlike
//! the other verdicts it is hardly stretched under load, though a pause of this node still counts against no peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::{NodeId, mix};

use super::{Health, Liveness, Reason};
use crate::Time;

/// How many peers stand for the cluster. They are pinged only while a followed coordinator does not answer.
const CANVASSED_MAX: usize = 16;

/// Probes the coordinators that this node's clients follow, and other peers if one of those falls quiet.
#[derive(Default)]
pub(super) struct Isolation {
    probes: BTreeMap<NodeId, Probe>,
}

struct Probe {
    quiet: Duration,
    /// The value of `quiet` at which the peer is next pinged.
    ping_at: Duration,
    /// Whether anything has come since the last tick.
    is_heard: bool,
    /// The last tick at which something had.
    heard_at: Option<Time>,
}

impl Isolation {
    pub(super) fn on_heard(&mut self, from: NodeId) {
        self.probes.entry(from).and_modify(|probe| probe.is_heard = true);
    }

    /// Adds the verdicts to `health`, once this node has run for another `step`. Returns the peers to ping.
    pub(super) fn on_tick(
        &mut self,
        now: Time,
        step: Duration,
        me: NodeId,
        members: &[NodeId],
        followed: &BTreeSet<NodeId>,
        health: &mut Health,
    ) -> Vec<NodeId> {
        let timeouts = health.timeouts;
        for probe in self.probes.values_mut() {
            probe.quiet += step;
            if probe.is_heard {
                *probe = Probe { heard_at: Some(now), ..Probe::due_after(timeouts.ping) };
            }
        }
        let is_quiet_for = |node: NodeId, wait: Duration| {
            health.is_suspected(node) || self.probes.get(&node).is_some_and(|probe| probe.quiet >= wait)
        };
        let followed = followed.iter().copied().filter(|&node| node != me && members.binary_search(&node).is_ok());
        let is_in_doubt = followed.clone().any(|node| is_quiet_for(node, timeouts.overdue));
        let canvassed = if is_in_doubt { canvassed_by(me, members) } else { Vec::new() };
        let wait = (timeouts.overdue * health.stretch(me)).min(timeouts.suspicion);
        // A machine that refuses connections is within reach.
        let is_silent =
            |&&node: &&NodeId| is_quiet_for(node, wait) && health.liveness(node) != Liveness::Dead(Reason::Exited);
        let silent = canvassed.iter().filter(is_silent).count();
        let probed = BTreeSet::from_iter(followed.clone().chain(canvassed.iter().copied()));
        health.unanswering = probed.iter().copied().filter(|&node| is_quiet_for(node, timeouts.overdue)).collect();
        // A lone peer may only be slow.
        health.is_isolated = 2 * silent > canvassed.len().max(2);
        health.heard_at = self.probes.iter().filter_map(|(&node, probe)| Some((node, probe.heard_at?))).collect();

        self.probes.retain(|node, _| probed.contains(node));
        // A coordinator has just been called, and its reply will do for a ping's.
        followed.for_each(|node| _ = self.probes.entry(node).or_insert(Probe::due_after(timeouts.ping)));
        let mut to_ping = Vec::new();
        for node in probed {
            let probe = self.probes.entry(node).or_insert(Probe::due_after(Duration::ZERO));
            if probe.quiet >= probe.ping_at {
                probe.ping_at = probe.quiet + timeouts.ping;
                to_ping.push(node);
            }
        }
        to_ping
    }
}

impl Probe {
    fn due_after(ping_at: Duration) -> Probe {
        Probe { quiet: Duration::ZERO, ping_at, is_heard: false, heard_at: None }
    }
}

/// The same peers each time, and different ones for each node.
fn canvassed_by(me: NodeId, members: &[NodeId]) -> Vec<NodeId> {
    let mut peers = Vec::from_iter(members.iter().copied().filter(|&node| node != me));
    peers.sort_by_cached_key(|node| mix(me.seat.into(), node.seat.into()));
    peers.truncate(CANVASSED_MAX);
    peers
}
