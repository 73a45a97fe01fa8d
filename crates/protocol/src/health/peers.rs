//! What one job's coordinator knows of the other nodes, and which of them it trusts with work.
//!
//! Whether a node responds at all is the verdict of this node's detector. The job adds what only it can see: a node
//! that does not confirm its assignments, or that has been excluded for failing or straggling.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::NodeId;

use super::budget::MoveBudget;
use super::map_rate::MapRate;
use super::{Health, Liveness, Reason};
use crate::spec::REPORT_PERIOD;
use crate::{JobState, MapTask, MapTaskReport, Report, Time};

/// This many departed nodes stay in the job state by name. Some were only frozen, and will report their costs again.
const DEPARTED_MAX: usize = 16;

/// A job on more nodes than this is wide.
pub(crate) const NARROW_NODES_MAX: usize = 16;

/// Whether a cluster of so many `members` has room for a wide job, and so many nodes that one is nearly always late.
pub fn is_large_cluster(members: usize) -> bool {
    members > NARROW_NODES_MAX
}

/// The latest report of each node, and the job's trust in it.
pub(crate) struct Peers {
    me: NodeId,
    health: Arc<Health>,
    peers: BTreeMap<NodeId, Peer>,
    leaving: BTreeSet<NodeId>,
    budget: MoveBudget,
    started: Time,
    last_tick: Time,
}

#[derive(Default)]
struct Peer {
    /// Whether the node holds a lease.
    is_member: bool,
    /// Whether the node is to be sent assignments. Until then no reports are expected, and its lease is enough.
    is_enlisted: bool,
    /// Why this coordinator started without the node. It is trusted once it confirms an assignment.
    absence: Option<Reason>,
    report: Option<Report>,
    map_rate: MapRate,
    /// The revision that the node was last sent, and when.
    last_sent: (u64, Time),
    /// The oldest revision that the node has been sent and has not confirmed, and when that was.
    unconfirmed: Option<(u64, Time)>,
    /// Whether the node has nothing to map or reduce, by the last revision that it was due.
    is_without_tasks: bool,
    has_lost_a_race: bool,
    exclusions: u32,
    /// Until when the node is given no work, and why.
    exclusion: Option<(Time, Reason)>,
    /// Whether that exclusion is only from mapping.
    keeps_reducers: bool,
}

impl Peers {
    /// Starts without the nodes that are suspected, which costs nothing yet. Nor are the `predecessors` waited for.
    pub(crate) fn new(
        now: Time,
        me: NodeId,
        members: &[NodeId],
        health: Arc<Health>,
        task_nodes: impl Iterator<Item = NodeId>,
        predecessors: &[(NodeId, Reason)],
    ) -> Peers {
        let mut peers: BTreeMap<_, _> = task_nodes.chain([me]).map(|node| (node, Peer::default())).collect();
        let suspects = health.suspects().map(|(node, liveness)| match liveness {
            Liveness::Dead(reason) => (node, reason),
            _ => (node, Reason::Silent),
        });
        for (node, reason) in suspects.chain(predecessors.iter().copied()) {
            peers.entry(node).or_default().absence = Some(reason);
        }
        let (leaving, budget) = Default::default();
        let mut peers = Peers { me, health, peers, leaving, budget, started: now, last_tick: now };
        peers.on_members(members);
        peers
    }

    pub(crate) fn me(&self) -> NodeId {
        self.me
    }

    pub(crate) fn health(&self) -> &Health {
        &self.health
    }

    pub(crate) fn on_health(&mut self, health: Arc<Health>) {
        self.health = health;
    }

    pub(crate) fn on_members(&mut self, members: &[NodeId]) {
        self.peers.values_mut().for_each(|peer| peer.is_member = false);
        members.iter().for_each(|&node| self.peers.entry(node).or_default().is_member = true);
    }

    /// The nodes by which lanes are placed, sorted, whatever this job thinks of them.
    pub(crate) fn roster(&self) -> Vec<NodeId> {
        let members = self.peers.iter().filter(|&(&node, peer)| peer.is_member || node == self.me);
        self.health.roster().current(&Vec::from_iter(members.map(|(&node, _)| node)))
    }

    /// How many nodes the job knows of.
    pub(crate) fn count(&self) -> usize {
        self.peers.len()
    }

    /// How many members take no part in the job.
    pub(crate) fn outsiders(&self) -> usize {
        self.peers.values().filter(|peer| peer.is_member && !peer.is_enlisted).count()
    }

    pub(crate) fn is_enlisted(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_enlisted)
    }

    /// The nodes that the detector should watch: those that take part in the job, and those that no lease vouches for.
    /// A wide job spares itself the pings to nodes that have finished their parts.
    pub(crate) fn watched(&self) -> impl Iterator<Item = NodeId> {
        let is_wide = self.is_wide();
        let has_finished = move |peer: &Peer| is_wide && peer.is_without_tasks && peer.unconfirmed.is_none();
        self.peers
            .iter()
            .filter(move |(_, peer)| peer.is_enlisted && !has_finished(peer) || !peer.is_member)
            .map(|(&node, _)| node)
    }

    /// The detector's verdict, unless the job has more reason for doubt. A node that sends but cannot receive is as
    /// useless as a silent one, and is told by its not confirming assignments.
    fn liveness(&self, now: Time, node: NodeId, peer: &Peer) -> Liveness {
        let shared = self.health.liveness(node);
        let timeouts = self.health.timeouts();
        let has_waited = |timeout: Duration| {
            let waited = peer.unconfirmed.map_or(Duration::ZERO, |(_, since)| now - since);
            // The first test only saves computing the allowance.
            waited > timeout && waited > timeout * self.health.allowance(node).max(self.health.stretch(node))
        };
        match peer.absence {
            _ if node == self.me => Liveness::Alive,
            Some(reason) => Liveness::Dead(reason),
            None if matches!(shared, Liveness::Dead(_)) => shared,
            None if shared == Liveness::Suspected && (has_waited(timeouts.silence) || self.has_witness(node)) => {
                Liveness::Dead(Reason::Silent)
            }
            None if has_waited(timeouts.silence) => Liveness::Dead(Reason::Unconfirmed),
            // The node's own word that its calls to this one fail is the second piece of evidence.
            None if has_waited(timeouts.suspicion) && peer.fails_to_reach(self.me) => {
                Liveness::Dead(Reason::Unconfirmed)
            }
            None if has_waited(timeouts.suspicion) => Liveness::Suspected,
            None => shared,
        }
    }

    /// Whether a third node cannot reach `node` either. The witness must itself be heard, or this node could be the one
    /// that is cut off.
    fn has_witness(&self, node: NodeId) -> bool {
        let is_heard = |witness| witness != self.me && self.health.liveness(witness) == Liveness::Alive;
        self.reports()
            .any(|(witness, report)| report.unreached.iter().any(|task| task.node == node) && is_heard(witness))
    }

    fn is_dead(&self, now: Time, node: NodeId, peer: &Peer) -> bool {
        matches!(self.liveness(now, node, peer), Liveness::Dead(_))
    }

    /// Whether `node` has lost its lease and fallen silent.
    fn is_gone(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| !peer.is_member && self.is_dead(now, node, peer))
    }

    /// Copies each node's reported costs into the job state.
    pub(crate) fn record_costs(&mut self, now: Time, state: &mut JobState) {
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

    /// A node that has withdrawn its lease is still leaving, though it answers pings until it exits.
    pub(crate) fn on_leaving(&mut self, leaving: &[NodeId]) {
        self.leaving.retain(|node| self.peers.get(node).is_some_and(|peer| !peer.is_member));
        self.leaving.extend(leaving);
    }

    pub(crate) fn is_leaving(&self, node: NodeId) -> bool {
        self.leaving.contains(&node)
    }

    pub(crate) fn hears_one_leaving(&self, now: Time) -> bool {
        self.leaving.iter().any(|&node| self.peers.get(&node).is_some_and(|peer| !self.is_dead(now, node, peer)))
    }

    pub(crate) fn on_report(&mut self, now: Time, from: NodeId, report: Report) {
        let peer = self.peers.entry(from).or_default();
        peer.is_enlisted = true;
        peer.unconfirmed.take_if(|(revision, _)| *revision <= report.revision);
        // A node that has been sent nothing yet has confirmed nothing: it may be reporting by an assignment of its own.
        if peer.unconfirmed.is_none() && peer.last_sent.0 > 0 {
            peer.absence = None;
        }
        // Reports can be overtaken or repeated.
        if peer.report.as_ref().is_some_and(|last| last.number >= report.number) {
            return;
        }
        peer.map_rate.on_report(now, peer.report.as_ref(), &report);
        peer.report = Some(report);
    }

    /// A job that has all the other members also calls on those that it started without, so that they can come back.
    pub(crate) fn enlist(&mut self, is_wanted: impl Fn(NodeId) -> bool) {
        self.peers.iter_mut().for_each(|(&node, peer)| peer.is_enlisted |= is_wanted(node));
        if self.peers.values().all(|peer| peer.is_enlisted || peer.absence.is_some() || !peer.is_member) {
            self.peers.values_mut().for_each(|peer| peer.is_enlisted |= peer.is_member);
        }
    }

    /// Keeps a pause of this node itself from counting against those that have an assignment to confirm.
    pub(crate) fn on_tick(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        if gap > REPORT_PERIOD {
            for (_, since) in self.peers.values_mut().filter_map(|peer| peer.unconfirmed.as_mut()) {
                *since = now.min(*since + gap);
            }
        }
    }

    pub(crate) fn report(&self, node: NodeId) -> Option<&Report> {
        self.peers.get(&node)?.report.as_ref()
    }

    pub(crate) fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        self.peers.iter().filter_map(|(&node, peer)| Some((node, peer.report.as_ref()?)))
    }

    pub(crate) fn map_task_report(&self, map_task: &MapTask) -> Option<&MapTaskReport> {
        let reports = &self.report(map_task.node)?.map_tasks;
        reports.binary_search_by_key(&map_task.id, |report| report.id).ok().map(|at| &reports[at])
    }

    /// Whether `node` will take far longer over `chunks` more than other nodes would, which need `afresh` for them.
    /// `per_chunk` is the median time for a chunk.
    pub(crate) fn lags(
        &self,
        now: Time,
        node: NodeId,
        chunks: u32,
        afresh: Duration,
        per_chunk: Duration,
        backoff_exponent: u32,
    ) -> bool {
        let timeout = self.health.timeouts().for_straggler(per_chunk, backoff_exponent) * self.health.allowance(node);
        self.time_for(now, node, chunks) > 2 * afresh + timeout
    }

    /// How long `node` will take over `chunks` more.
    pub(crate) fn time_for(&self, now: Time, node: NodeId, chunks: u32) -> Duration {
        self.peers
            .get(&node)
            .map_or(Duration::ZERO, |it| it.map_rate.time_for(now, chunks, self.health.is_starved(node)))
    }

    /// Whether `node` has lately taken many times the `median` time for a chunk.
    pub(crate) fn maps_slowly(&self, node: NodeId, median: Duration) -> bool {
        self.peers.get(&node).and_then(|peer| peer.map_rate.per_chunk()).is_some_and(|time| time > median * 5)
    }

    /// The median of the nodes' times for a chunk, once any has mapped one.
    pub(crate) fn median_chunk_time(&self, now: Time) -> Option<Duration> {
        // A coordinator's first reports come too close together to show a rate.
        if now - self.started <= 2 * REPORT_PERIOD {
            return None;
        }
        let mut times: Vec<Duration> = self.peers.values().filter_map(|peer| peer.map_rate.per_chunk()).collect();
        let middle = times.len().checked_sub(1)? / 2;
        Some(*times.select_nth_unstable(middle).1)
    }

    /// The nodes that should be sent `revision` now: for the first time, or because they have not confirmed it.
    pub(crate) fn due_for_assignment(&self, now: Time, revision: u64) -> Vec<NodeId> {
        let is_due = |&(&node, peer): &(&NodeId, &Peer)| {
            let is_confirmed = peer.report.as_ref().is_some_and(|report| report.revision >= revision);
            let is_unsent = || peer.last_sent.0 < revision || now - peer.last_sent.1 > self.time_to_confirm(node);
            peer.is_enlisted && !is_confirmed && is_unsent() && (peer.is_member || !self.is_dead(now, node, peer))
        };
        self.peers.iter().filter(is_due).map(|(&node, _)| node).collect()
    }

    /// Whether the last assignment that `node` was sent has probably been lost.
    pub(crate) fn is_confirmation_late(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| {
            peer.report.as_ref().is_none_or(|report| report.revision < peer.last_sent.0)
                && now - peer.last_sent.1 > self.time_to_confirm(node)
        })
    }

    fn time_to_confirm(&self, node: NodeId) -> Duration {
        REPORT_PERIOD * self.health.stretch(node) * 3 / 2
    }

    /// `node` is being sent its assignment at `revision`.
    pub(crate) fn on_assigned(&mut self, now: Time, node: NodeId, revision: u64, has_tasks: bool) {
        let peer = self.peers.entry(node).or_default();
        peer.last_sent = (revision, now);
        peer.is_without_tasks = !has_tasks;
        peer.unconfirmed.get_or_insert((revision, now));
    }

    /// `node` is not sent a revision that holds no news for it.
    pub(crate) fn on_passed_over(&mut self, node: NodeId, has_tasks: bool) {
        self.peers.entry(node).and_modify(|peer| peer.is_without_tasks = !has_tasks);
    }

    /// Whether the job has so many nodes that a message for each is a burden on its coordinator.
    pub(crate) fn is_wide(&self) -> bool {
        self.peers.values().filter(|peer| peer.is_enlisted).count() > NARROW_NODES_MAX
    }

    pub(crate) fn is_in_large_cluster(&self) -> bool {
        is_large_cluster(self.peers.values().filter(|peer| peer.is_member).count())
    }

    /// Other nodes have mapped the lanes of `node` before it did.
    pub(crate) fn on_race_lost(&mut self, node: NodeId) {
        self.peers.entry(node).and_modify(|peer| peer.has_lost_a_race = true);
    }

    /// Whether work that an answer waits for had better go to another node.
    pub(crate) fn is_busy(&self, node: NodeId) -> bool {
        self.health.is_busy(node) || self.peers.get(&node).is_some_and(|peer| peer.has_lost_a_race)
    }

    /// The nodes that are heard from, and may have retained parcels for a rebuild.
    pub(crate) fn shuffle_holders(&self, now: Time) -> Vec<NodeId> {
        self.heard(now).filter(|(_, peer)| peer.is_enlisted).map(|(&node, _)| node).collect()
    }

    fn heard(&self, now: Time) -> impl Iterator<Item = (&NodeId, &Peer)> {
        self.peers.iter().filter(move |&(&node, peer)| !self.is_dead(now, node, peer))
    }

    /// Whether a reply from `node` is late, so that it may be about to be given up on.
    pub(crate) fn is_overdue(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).is_none_or(|peer| self.liveness(now, node, peer) >= Liveness::Overdue)
    }

    /// Whether `node` is heard from, and `sender` alone has lost a slice on the way there.
    pub(super) fn is_unreached_only_by(&self, now: Time, node: NodeId, sender: NodeId) -> bool {
        let losers =
            self.reports().filter(|(_, report)| report.unreached.iter().any(|reduce_task| reduce_task.node == node));
        !self.is_overdue(now, node) && losers.map(|(loser, _)| loser).eq([sender])
    }

    /// The nodes to give work to, sorted. Draining and excluded nodes are among them only if there are no others, so
    /// the list is never empty.
    pub(crate) fn trusted(&self, now: Time) -> Vec<NodeId> {
        let flaws = |node: NodeId, peer: &Peer| (self.is_leaving(node), peer.is_excluded(now));
        let least = self.heard(now).map(|(&node, peer)| flaws(node, peer)).min();
        self.heard(now).filter(|&(&node, peer)| Some(flaws(node, peer)) == least).map(|(&node, _)| node).collect()
    }

    /// Why `node` is not among the trusted.
    pub(crate) fn reason_against(&self, now: Time, node: NodeId) -> Reason {
        let Some(peer) = self.peers.get(&node) else { return Reason::LeaseExpired };
        match (self.liveness(now, node, peer), peer.exclusion) {
            _ if self.is_leaving(node) => Reason::Draining,
            (Liveness::Dead(reason), _) | (_, Some((_, reason))) => reason,
            _ => Reason::Draining,
        }
    }

    /// Excludes a node that holds the job up, unless the job has left too many such nodes lately.
    pub(crate) fn exclude_straggler(&mut self, now: Time, node: NodeId, reason: Reason) {
        let is_out = self.peers.get(&node).is_none_or(|peer| peer.is_excluded(now) || self.is_dead(now, node, peer));
        if is_out || self.budget.try_spend(now, self.health.timeouts().move_budget, self.peers.len()) {
            self.exclude(now, node, reason);
        }
    }

    /// Gives `node` no work for a while.
    pub(crate) fn exclude(&mut self, now: Time, node: NodeId, reason: Reason) {
        // Excluding everyone would steer no work away from the latest culprit, so the others are let back in.
        if self.heard(now).all(|(&other, peer)| other == node || peer.is_excluded(now)) {
            self.peers.values_mut().for_each(|peer| peer.exclusion = None);
        }
        self.peers.entry(node).and_modify(|peer| peer.keeps_reducers = false);
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.is_excluded(now)) {
            let length = self.health.timeouts().exclusion * 2u32.pow(peer.exclusions.min(8));
            peer.exclusion = Some((now + length, reason));
            peer.exclusions += 1;
        }
    }

    /// Like [`Peers::exclude`], for a cause that is probably not the node's. It does not lengthen the next exclusion.
    ///
    /// If `only_mapping` has failed, the node keeps its reducers. Rebuilding them would ask more of a store that is already slow.
    pub(crate) fn exclude_briefly(&mut self, now: Time, node: NodeId, reason: Reason, only_mapping: bool) {
        let Some(peer) = self.peers.get(&node) else { return };
        let kept = (peer.exclusions, only_mapping && (peer.keeps_reducers || !peer.is_excluded(now)));
        self.exclude(now, node, reason);
        self.peers.entry(node).and_modify(|peer| (peer.exclusions, peer.keeps_reducers) = kept);
    }

    /// Whether all that is held against `node` is that it could not read its chunks.
    pub(crate) fn keeps_reducers(&self, now: Time, node: NodeId) -> bool {
        let keeps = |peer: &Peer| peer.keeps_reducers && !self.is_dead(now, node, peer);
        self.peers.get(&node).is_some_and(keeps) && !self.is_leaving(node)
    }

    /// The nodes that hold leases and yet are doubted as `is_silent` says, if they are most of those in the job.
    pub(crate) fn silent_majority(&self, now: Time, is_silent: impl Fn(Liveness) -> bool) -> Option<Vec<NodeId>> {
        // A machine that refuses a connection has been reached, so it is no sign that this node is cut off.
        let has_exited = |node| self.health.liveness(node) == Liveness::Dead(Reason::Exited);
        let members =
            self.peers.iter().filter(|&(&node, peer)| peer.is_member && peer.is_enlisted && !has_exited(node));
        let silent = members.clone().filter(|&(&node, peer)| is_silent(self.liveness(now, node, peer)));
        let silent: Vec<NodeId> = silent.map(|(&node, _)| node).collect();
        (2 * silent.len() > members.count()).then_some(silent)
    }
}

impl Peer {
    fn fails_to_reach(&self, node: NodeId) -> bool {
        self.report.as_ref().is_some_and(|report| report.unreached.iter().any(|task| task.node == node))
    }

    fn is_excluded(&self, now: Time) -> bool {
        self.exclusion.is_some_and(|(until, _)| until > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::node;

    #[test]
    fn a_drained_node_is_not_trusted_between_withdrawing_its_lease_and_exiting() {
        let mut peers =
            Peers::new(Time::ZERO, node(0), &[node(0), node(1)], Default::default(), std::iter::empty(), &[]);
        peers.on_leaving(&[node(1)]);
        peers.on_members(&[node(0)]);
        peers.on_leaving(&[]);
        assert_eq!(peers.trusted(Time::ZERO), [node(0)]);

        peers.on_members(&[node(0), node(1)]);
        peers.on_leaving(&[]);
        assert_eq!(peers.trusted(Time::ZERO), [node(0), node(1)], "a member with no notice is not leaving");
    }
}
