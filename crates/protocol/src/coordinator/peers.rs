//! What a coordinator knows of the other nodes, and which of them it trusts with work.
//!
//! None of this affects correctness: if a node is wrongly given up on, its work is done twice, and labels make sure
//! that the work counts once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::NodeId;

use super::map_rate::MapRate;
use crate::spec::{HEARTBEAT, SILENCE};
use crate::{JobState, MapTask, MapTaskReport, Report, Time};

/// How long a node that failed or straggled is given no work in this job. It doubles with each exclusion.
const EXCLUSION: Duration = Duration::from_secs(30);

/// A node has missed a heartbeat after this long: the heartbeat's period, plus the tick by which it may be late.
const OVERDUE: Duration = Duration::from_millis(500);

/// The shorter silence timeout for a node that a third node cannot reach either. By then, all the nodes that failed at
/// the same moment are overdue.
const WITNESSED_SILENCE: Duration = Duration::from_secs(1);

/// This many departed nodes stay in the job state by name. Some were only frozen, and will report their costs again.
const DEPARTED_MAX: usize = 16;

/// The coordinator's failure detector, and the latest report of each node.
pub(super) struct Peers {
    me: NodeId,
    peers: BTreeMap<NodeId, Peer>,
    leaving: BTreeSet<NodeId>,
    started: Time,
    last_tick: Time,
}

#[derive(Default)]
struct Peer {
    /// Whether the node holds a lease.
    is_member: bool,
    /// Whether the node is to be sent assignments. Until then no reports are expected, and its lease is enough.
    is_enlisted: bool,
    /// When the node was last heard, or first expected to be. `None` if it is known to be absent.
    heard: Option<Time>,
    report: Option<Report>,
    map_rate: MapRate,
    /// The revision that the node was last sent, and when.
    last_sent: (u64, Time),
    /// The oldest revision that the node has been sent and has not confirmed.
    unconfirmed: Option<u64>,
    exclusions: u32,
    excluded_until: Time,
}

impl Peers {
    /// `predecessors` lost their leases or could not reach the others, so they are not waited for.
    pub(super) fn new(
        now: Time,
        me: NodeId,
        members: &[NodeId],
        task_nodes: impl Iterator<Item = NodeId>,
        predecessors: &[NodeId],
    ) -> Peers {
        let expected = |node| (node, Peer { heard: Some(now), ..Peer::default() });
        let peers = task_nodes.chain([me]).map(expected).collect();
        let mut peers = Peers { me, peers, leaving: BTreeSet::new(), started: now, last_tick: now };
        peers.on_members(now, members);
        predecessors.iter().for_each(|&node| peers.on_absent(node));
        peers
    }

    pub(super) fn me(&self) -> NodeId {
        self.me
    }

    pub(super) fn on_absent(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().heard = None;
    }

    pub(super) fn on_members(&mut self, now: Time, members: &[NodeId]) {
        self.peers.values_mut().for_each(|peer| peer.is_member = false);
        for &node in members {
            let newcomer = || Peer { heard: Some(now), ..Peer::default() };
            self.peers.entry(node).or_insert_with(newcomer).is_member = true;
        }
    }

    /// Whether `node` has lost its lease and fallen silent.
    fn is_gone(&self, now: Time, node: NodeId) -> bool {
        node != self.me && self.peers.get(&node).is_none_or(|peer| !peer.is_member && peer.is_silent(now))
    }

    /// Copies each node's reported costs into the job state.
    pub(super) fn record_costs(&mut self, now: Time, state: &mut JobState) {
        state.costs.extend(self.reports().map(|(node, report)| (node, report.costs)));
        // A continuous job outlives any number of nodes, so those that have gone are folded into one sum.
        let is_continuous = state.window_progress.is_some();
        if is_continuous && state.costs.keys().filter(|&&node| self.is_gone(now, node)).count() > DEPARTED_MAX {
            for (_, costs) in state.costs.extract_if(.., |&node, _| self.is_gone(now, node)) {
                state.departed_costs += costs;
            }
            // An unknown node is trusted no more than one that has gone, so forgetting them changes no decision.
            let gone: Vec<NodeId> = self.peers.keys().copied().filter(|&node| self.is_gone(now, node)).collect();
            gone.iter().for_each(|node| _ = self.peers.remove(node));
        }
    }

    pub(super) fn on_leaving(&mut self, leaving: &[NodeId]) {
        self.leaving = leaving.iter().copied().collect();
    }

    pub(super) fn is_leaving(&self, node: NodeId) -> bool {
        self.leaving.contains(&node)
    }

    pub(super) fn hears_one_leaving(&self, now: Time) -> bool {
        self.leaving.iter().filter_map(|node| self.peers.get(node)).any(|peer| !peer.is_silent(now))
    }

    /// A node that sends but cannot receive is as useless as a silent one. So a report counts as a heartbeat only if it
    /// confirms the assignments that were sent.
    pub(super) fn on_report(&mut self, now: Time, from: NodeId, report: Report) {
        let peer = self.peers.entry(from).or_default();
        peer.is_enlisted = true;
        peer.unconfirmed.take_if(|revision| *revision <= report.revision);
        if peer.unconfirmed.is_none() {
            peer.heard = Some(now);
        }
        // Reports can be overtaken or repeated.
        if peer.report.as_ref().is_some_and(|last| last.number >= report.number) {
            return;
        }
        peer.map_rate.on_report(now, peer.report.as_ref(), &report);
        peer.report = Some(report);
    }

    pub(super) fn enlist(&mut self, is_wanted: impl Fn(NodeId) -> bool) {
        self.peers.iter_mut().for_each(|(&node, peer)| peer.is_enlisted |= is_wanted(node));
    }

    /// Keeps two kinds of time from counting as silence: a pause of this node itself, and the time before a member is
    /// enlisted.
    pub(super) fn on_tick(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        for peer in self.peers.values_mut().filter(|peer| gap > HEARTBEAT || peer.is_member && !peer.is_enlisted) {
            peer.heard = peer.heard.map(|heard| now.min(heard + gap));
        }
    }

    pub(super) fn report(&self, node: NodeId) -> Option<&Report> {
        self.peers.get(&node)?.report.as_ref()
    }

    pub(super) fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        self.peers.iter().filter_map(|(&node, peer)| Some((node, peer.report.as_ref()?)))
    }

    pub(super) fn map_task_report(&self, map_task: &MapTask) -> Option<&MapTaskReport> {
        let reports = &self.report(map_task.node)?.map_tasks;
        reports.binary_search_by_key(&map_task.id, |report| report.id).ok().map(|at| &reports[at])
    }

    /// How long `node` will take over `chunks` more.
    pub(super) fn time_for(&self, node: NodeId, chunks: u32) -> Duration {
        self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.map_rate.time_for(chunks))
    }

    /// Whether `node` has lately taken many times the `median` time for a chunk.
    pub(super) fn maps_slowly(&self, node: NodeId, median: Duration) -> bool {
        self.peers.get(&node).and_then(|peer| peer.map_rate.per_chunk()).is_some_and(|time| time > median * 5)
    }

    /// The median of the nodes' times for a chunk, once any has mapped one.
    pub(super) fn median_chunk_time(&self, now: Time) -> Option<Duration> {
        // A coordinator's first reports come too close together to show a rate.
        if now - self.started <= 2 * HEARTBEAT {
            return None;
        }
        let mut times: Vec<Duration> = self.peers.values().filter_map(|peer| peer.map_rate.per_chunk()).collect();
        let middle = times.len().checked_sub(1)? / 2;
        Some(*times.select_nth_unstable(middle).1)
    }

    /// The median [slowdown](Report::slowdown) of the trusted nodes.
    pub(super) fn median_slowdown(&self, now: Time) -> Option<u32> {
        let mut all: Vec<u32> =
            self.trusted(now).iter().filter_map(|&node| Some(self.report(node)?.slowdown)).collect();
        let middle = all.len().checked_sub(1)? / 2;
        Some(*all.select_nth_unstable(middle).1)
    }

    /// The nodes that should be sent `revision` now: for the first time, or because they have not confirmed it.
    pub(super) fn take_due_for_assignment(&mut self, now: Time, revision: u64) -> Vec<NodeId> {
        let mut due = Vec::new();
        for (&node, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_enlisted) {
            let confirmed = peer.report.as_ref().is_some_and(|report| report.revision >= revision);
            let unsent = peer.last_sent.0 < revision || now - peer.last_sent.1 > HEARTBEAT * 3 / 2;
            if !confirmed && unsent && (node == self.me || peer.is_member || !peer.is_silent(now)) {
                peer.last_sent = (revision, now);
                peer.unconfirmed.get_or_insert(revision);
                due.push(node);
            }
        }
        due
    }

    /// The nodes that are heard from, and may have retained parcels for a rebuild.
    pub(super) fn shuffle_holders(&self, now: Time) -> Vec<NodeId> {
        self.heard(now).filter(|(_, peer)| peer.is_enlisted).map(|(&node, _)| node).collect()
    }

    fn heard(&self, now: Time) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.peers.iter().filter(move |(node, peer)| **node == self.me || !peer.is_silent(now))
    }

    /// Whether `node` has missed a heartbeat, and so may be about to fall silent.
    pub(super) fn is_overdue(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).and_then(|peer| peer.heard).is_none_or(|heard| now - heard > OVERDUE)
    }

    /// Whether `node` is heard from, and `sender` alone has lost a slice on the way there.
    pub(super) fn is_unreached_only_by(&self, now: Time, node: NodeId, sender: NodeId) -> bool {
        let losers =
            self.reports().filter(|(_, report)| report.unreached.iter().any(|reduce_task| reduce_task.node == node));
        !self.is_overdue(now, node) && losers.map(|(loser, _)| loser).eq([sender])
    }

    /// Gives up sooner on a quiet node that a third node cannot reach either. The witness must itself be heard, or this
    /// node could be the one that is cut off.
    pub(super) fn give_up_on_the_unreached(&mut self, now: Time) {
        let witnesses = self.reports().filter(|&(node, _)| node != self.me && !self.is_overdue(now, node));
        let unreached = witnesses.flat_map(|(_, report)| &report.unreached).map(|reduce_task| reduce_task.node);
        for node in unreached.collect::<BTreeSet<_>>() {
            self.peers
                .entry(node)
                .and_modify(|peer| peer.heard = peer.heard.filter(|&at| now - at <= WITNESSED_SILENCE));
        }
    }

    /// The nodes to give work to, sorted. Draining and excluded nodes are among them only if there are no others, so
    /// the list is never empty.
    pub(super) fn trusted(&self, now: Time) -> Vec<NodeId> {
        let flaws = |node: NodeId, peer: &Peer| (self.is_leaving(node), peer.excluded_until > now);
        let least = self.heard(now).map(|(&node, peer)| flaws(node, peer)).min();
        self.heard(now).filter(|&(&node, peer)| Some(flaws(node, peer)) == least).map(|(&node, _)| node).collect()
    }

    /// Gives `node` no work for a while.
    pub(super) fn exclude(&mut self, now: Time, node: NodeId) {
        // Excluding everyone would steer no work away from the latest culprit, so the others are let back in.
        if self.heard(now).all(|(&other, peer)| other == node || peer.excluded_until > now) {
            self.peers.values_mut().for_each(|peer| peer.excluded_until = now);
        }
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.excluded_until <= now) {
            peer.excluded_until = now + EXCLUSION * 2u32.pow(peer.exclusions.min(8));
            peer.exclusions += 1;
        }
    }

    /// The nodes that hold leases and yet have been silent for `long`, if they are most of those in the job.
    pub(super) fn silent_majority(&self, now: Time, long: Duration) -> Option<Vec<NodeId>> {
        let members = self.peers.iter().filter(|(_, peer)| peer.is_member && peer.is_enlisted);
        let is_silent =
            |(node, peer): &(&NodeId, &Peer)| **node != self.me && peer.heard.is_none_or(|heard| now - heard > long);
        let silent: Vec<NodeId> = members.clone().filter(is_silent).map(|(&node, _)| node).collect();
        (2 * silent.len() > members.count()).then_some(silent)
    }
}

impl Peer {
    /// The timeout is shorter for a node that has also lost its lease.
    fn is_silent(&self, now: Time) -> bool {
        let allowed = if self.is_member { SILENCE } else { 2 * HEARTBEAT };
        self.heard.is_none_or(|heard| now - heard > allowed)
    }
}
