//! Which nodes are sent each revision of the job state.
//!
//! A narrow job tells all its nodes, whose confirmations soon show one that no longer hears. In a wide job that would be
//! hundreds of messages for a revision that concerns a few nodes. So there, a node that reduces nothing is told only when
//! its own part has changed, and now and then to show that the job is alive. That its part is done is no news to it.
//!
//! What hundreds of mappers must hear goes down a tree of two levels. A node that has not confirmed its last assignment is told
//! directly, so a relay that fails costs the others one repeat, and is never held against them.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::NodeId;

use super::action::CoordinatorAction;
use super::placement::affinity;
use crate::health::peers::{NARROW_NODES_MAX, Peers};
use crate::{Assignment, JobState, Report, Time};

/// A node is sent the latest revision after this long without any. A second later, it would ask the metadata store.
const KEEPALIVE: Duration = Duration::from_secs(3);

/// What each node of a wide job was last sent, and when.
#[derive(Default)]
pub(super) struct Announcer(BTreeMap<NodeId, Sent>);

struct Sent {
    at: Time,
    assignment: Assignment,
    /// The latest revision that was found to hold nothing new for the node.
    passed_over: u64,
}

impl Announcer {
    /// Sends the stored `state` to the nodes that are due it. The next answer has been `waited` for so long.
    pub(super) fn announce(
        &mut self,
        now: Time,
        state: &JobState,
        waited: Duration,
        peers: &mut Peers,
        actions: &mut Vec<CoordinatorAction>,
    ) {
        let mut behind = peers.due_for_assignment(now, state.revision);
        let is_recent = |sent: &Sent| now - sent.at < KEEPALIVE;
        behind.retain(|node| {
            !self.0.get(node).is_some_and(|it| {
                is_recent(it) && it.passed_over == state.revision && !peers.is_confirmation_late(now, *node)
            })
        });
        if behind.is_empty() {
            return;
        }
        let (shuffle_holders, is_wide) = (peers.shuffle_holders(now), peers.is_wide());
        let mut relayed = Vec::new();
        for to in behind {
            let assignment = Assignment::new(state, to, &shuffle_holders, peers.health());
            // What has been sent may have been lost, but its confirmation is given the usual time.
            if let Some(sent) = self.0.get_mut(&to).filter(|it| is_recent(it) && !peers.is_confirmation_late(now, to))
                && !has_news(&assignment, &sent.assignment, peers.report(to))
            {
                sent.passed_over = state.revision;
                peers.on_passed_over(to, !assignment.map_tasks.is_empty());
                continue;
            }
            if is_wide || self.0.contains_key(&to) {
                self.0.insert(to, Sent { at: now, assignment: assignment.clone(), passed_over: 0 });
            }
            let assignment = Assignment { waited, ..assignment };
            // An opening and a reducer have no time for a slow relay.
            let may_relay = state.horizon.is_none() && assignment.commit.is_none() && peers.is_responsive(now, to);
            peers.on_assigned(now, to, state.revision, assignment.commit.is_some() || !assignment.map_tasks.is_empty());
            match may_relay {
                true => relayed.push((to, assignment)),
                false => actions.push(directly(to, assignment, peers)),
            }
        }
        fan_out(relayed, peers, actions);
    }
}

fn directly(to: NodeId, assignment: Assignment, peers: &Peers) -> CoordinatorAction {
    CoordinatorAction::Assign { to, assignment, with_plan: peers.report(to).is_none() }
}

/// Sends many assignments in about as many groups as each group has nodes, each through its least loaded node.
fn fan_out(mut all: Vec<(NodeId, Assignment)>, peers: &Peers, actions: &mut Vec<CoordinatorAction>) {
    if all.len() <= NARROW_NODES_MAX {
        return actions.extend(all.into_iter().map(|(to, assignment)| directly(to, assignment, peers)));
    }
    for groups_left in (1..=all.len().isqrt()).rev() {
        let assignments = Vec::from_iter(all.drain(..all.len() / groups_left));
        let nodes = || assignments.iter().map(|&(node, _)| node);
        let via = nodes().min_by_key(|&node| (peers.health().load(node), affinity(peers.me().seat.into(), node)));
        let with_plan = nodes().any(|node| peers.report(node).is_none());
        actions.extend(via.map(|via| CoordinatorAction::Relay { via, assignments, with_plan }));
    }
}

/// Whether a node that was last `sent` another assignment, and gave this `report`, needs the `latest` one.
fn has_news(latest: &Assignment, sent: &Assignment, report: Option<&Report>) -> bool {
    let mut known = Assignment { revision: latest.revision, seq: latest.seq, ..sent.clone() };
    // A commit lets the node free its parcels, which matters only if they are large.
    let is_done = |report: &Report| {
        let has_mapped_all = report.revision >= sent.revision && report.map_tasks.iter().all(|task| task.unmapped == 0);
        has_mapped_all && !report.has_large_output && !report.lacks_room
    };
    if latest.map_tasks.is_empty() && report.is_some_and(is_done) {
        known.map_tasks.clear();
        known.has_many_senders = latest.has_many_senders;
    }
    latest.commit.is_some() || known != *latest
}
