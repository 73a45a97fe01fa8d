//! Keeping every partition and every uncommitted chunk with a node that can be trusted.
//!
//! Starting a job and mending one are the same act: compare the ledger with what should be, and fill the gaps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::{Failure, Label, NodeId};

use super::dealing::{affinity, deal_by_affinity, deal_first, deal_to_sequencers};
use super::{Answer, Coordinator};
use crate::terms::{HEARTBEAT, SILENCE, patience};
use crate::{Duty, Ending, Home, Report, Role, Setback, Shift, Time};

/// A job fails after this many transient failures with no answer between them. A continuous one outlives them.
const SETBACKS_MAX: u32 = 8;

/// Failures this close together count as one, as when a store's hiccup strikes every node.
const SETBACK_SPACING: Duration = Duration::from_secs(1);

/// If this many coordinators in a row could not reach a majority, nobody can, and the job goes on with whoever is left.
const HANDOVERS_MAX: usize = 2;

/// About how fast a partition is rebuilt, on nodes that get their processors.
const REBUILT_BYTES_PER_S: f64 = 100e6;

impl Coordinator {
    /// Takes back the roles that workers have given up, or fails the job if trying again is no use.
    pub(super) fn heed_setbacks(&mut self, now: Time) {
        let reported =
            self.peers.reports().flat_map(|(node, report)| report.setbacks.iter().map(move |it| (node, it.clone())));
        for (node, Setback { role, failure }) in reported.collect::<Vec<_>>() {
            let current = match role {
                Role::Shift(id) => self.ledger.shifts.iter().any(|shift| shift.id == id),
                Role::Home(home) => self.ledger.has_home(home),
            };
            if !current {
                continue;
            }
            if self.last_setback.is_none_or(|last| now - last >= SETBACK_SPACING) {
                self.last_setback = Some(now);
                self.ledger.setbacks += 1;
            }
            match failure {
                Failure::Permanent(why) => return self.end_with(Ending::Failed(why)),
                Failure::Transient(why) if self.ledger.setbacks >= SETBACKS_MAX && self.ledger.course.is_none() => {
                    return self.end_with(Ending::Failed(format!("gave up after {SETBACKS_MAX} tries: {why}")));
                }
                Failure::Transient(_) => self.peers.shun(now, node),
            }
            match role {
                Role::Shift(id) => self.withdraw(|shift| shift.id == id),
                Role::Home(home) => {
                    self.rehome(now, &self.peers.trusted(now), &BTreeSet::new(), |other| *other == home)
                }
            }
        }
    }

    pub(super) fn repair(&mut self, now: Time) {
        // A coordinator that hears from few is more likely cut off itself. It should not tear down the others' work.
        if self.ledger.resigned.len() < HANDOVERS_MAX && self.peers.silent_majority(now, SILENCE - HEARTBEAT).is_some()
        {
            return self.hand_over_if_isolated(now);
        }
        if self.hand_over_if_leaving(now) {
            return;
        }
        self.peers.give_up_on_the_unreached(now);
        let obstacles = self.obstacles(now);
        for &node in &obstacles {
            self.peers.shun(now, node);
        }
        let trusted = self.peers.trusted(now);
        let distrusted = |node: NodeId| trusted.binary_search(&node).is_err();
        if self.ledger.homes.is_empty() {
            self.place_homes(&trusted);
        }
        self.rehome(now, &trusted, &obstacles, |home| distrusted(home.node));
        self.withdraw(|shift| distrusted(shift.node));
        self.make_room_for_newcomers(now, &trusted);
        self.spread_homes(now, &trusted);
        self.deal_orphans(&trusted);
        self.refill(now, &trusted);
        self.race_stragglers(now, &trusted);
    }

    /// If the others are in fact dead, and their leases have yet to lapse, the job comes to an heir a moment later.
    fn hand_over_if_isolated(&mut self, now: Time) {
        let silent = self.peers.silent_majority(now, SILENCE).unwrap_or_default();
        if let Some(successor) = silent.into_iter().max_by_key(|&node| affinity(self.ledger.revision, node)) {
            self.ledger.coordinator = successor;
            self.ledger.resigned.push(self.me);
            self.changed = true;
        }
    }

    /// Nodes that are heard from, and yet hold the job up.
    fn obstacles(&self, now: Time) -> BTreeSet<NodeId> {
        let home_nodes: BTreeSet<NodeId> = self.ledger.homes.iter().map(|home| home.node).collect();
        let mut obstacles = BTreeSet::new();
        let pullers = home_nodes.iter().copied().filter(|_| !self.terms.wiring.is_empty());
        for sender in self.ledger.shifts.iter().map(|shift| shift.node).chain(pullers) {
            let Some(report) = self.peers.report(sender).filter(|it| !it.stuck_on.is_empty()) else { continue };
            let current = report.stuck_on.iter().filter(|&&home| self.ledger.has_home(home));
            let accused: BTreeSet<NodeId> = current.map(|home| home.node).collect();
            // A sender that cannot reach most homes is itself the one that is cut off. And where just one link is
            // down, it is far cheaper to give up the end that only maps.
            let is_link_down = |&node: &NodeId| self.peers.is_unreached_only_by(now, node, sender);
            if 2 * accused.len() > home_nodes.len().max(2)
                || !home_nodes.contains(&sender) && accused.iter().any(is_link_down)
            {
                obstacles.insert(sender);
            } else {
                obstacles.extend(accused);
            }
        }
        obstacles.extend(self.slow_at_stages());
        obstacles.extend(self.starved_homes(now).iter().map(|home| home.node));
        if !self.terms.runs_stages_at(&self.ledger.commit) {
            obstacles.extend(self.slow_homes(now).map(|home| home.node));
        }
        if !obstacles.is_empty() {
            let slowdown = self.peers.usual_slowdown(now).unwrap_or(1).max(1);
            obstacles.retain(|&node| self.is_worth_relieving(now, node, slowdown));
        }
        obstacles
    }

    /// Large state makes any node stall now and then, and to rebuild it would stall the others, until they looked slow
    /// too. So a node that can be reached keeps its homes until it has cost as much time as moving them would.
    fn is_worth_relieving(&self, now: Time, node: NodeId, slowdown: u32) -> bool {
        let bytes = self.peers.report(node).map_or(0, |report| report.state_bytes);
        let is_cut_off = |(sender, report): (NodeId, &Report)| {
            report.unreached.iter().any(|home| sender == node || home.node == node)
        };
        self.lateness(now) >= Duration::from_secs_f64(bytes as f64 / REBUILT_BYTES_PER_S).saturating_mul(slowdown)
            || self.peers.reports().any(is_cut_off)
    }

    /// How far past its period the next answer is.
    pub(super) fn lateness(&self, now: Time) -> Duration {
        (now - self.waiting_since).saturating_sub(self.terms.every)
    }

    /// A yield may stand for rows in the shared store, which can be lost there. Its reducer has no way to know, so each
    /// partition gets a new home, which yields afresh.
    pub(super) fn reduce_again(&mut self, now: Time) {
        self.rehome(now, &self.peers.trusted(now), &BTreeSet::new(), |_| true);
        self.answer = Answer::Gathering { since: now, yields: BTreeMap::new() };
    }

    /// Reducers that are taking far longer to yield than most did, with no rebuild to excuse them.
    fn slow_homes(&self, now: Time) -> impl Iterator<Item = &Home> {
        let gathering = match &self.answer {
            Answer::Gathering { since, yields } if now - *since > patience(Duration::ZERO, 0) => {
                let mut took: Vec<Duration> = yields.values().map(|(at, _)| *at - *since).collect();
                took.sort_unstable();
                took.get(self.ledger.homes.len() / 2)
                    .map(|&usual| (now - self.last_rebuilding.max(*since), usual, yields))
            }
            _ => None,
        };
        self.ledger.homes.iter().filter(move |home| {
            gathering.is_some_and(|(waited, usual, yields)| {
                !yields.contains_key(&home.partition) && waited > patience(usual, home.excuses())
            })
        })
    }

    /// Partition 0 is at the coordinator, so a small job's answer crosses no network, and waits for no other node.
    fn place_homes(&mut self, trusted: &[NodeId]) {
        let first = trusted.iter().position(|&node| node == self.me).unwrap_or(0);
        let nodes = trusted.iter().cycle().skip(first);
        self.ledger.homes =
            (0..self.terms.reducers).zip(nodes).map(|(partition, &node)| Home::first(partition, node)).collect();
        self.changed = true;
    }

    /// Moves each home that `must_move` to the trusted node that has the fewest. Nodes often fail together, so one that
    /// has missed a heartbeat is the last choice.
    pub(super) fn rehome(
        &mut self,
        now: Time,
        trusted: &[NodeId],
        slow: &BTreeSet<NodeId>,
        must_move: impl Fn(&Home) -> bool,
    ) {
        if !self.ledger.homes.iter().any(&must_move) {
            return;
        }
        let mut load: BTreeMap<NodeId, u32> = trusted.iter().map(|&node| (node, 0)).collect();
        for home in &self.ledger.homes {
            load.entry(home.node).and_modify(|homes| *homes += 1);
        }
        for home in self.ledger.homes.iter_mut().filter(|home| must_move(home)) {
            let lightest = load
                .iter_mut()
                .min_by_key(|(node, homes)| (self.peers.is_overdue(now, **node), **homes, **node != self.me));
            let (&node, homes) = lightest.expect("some node is always trusted");
            *homes += 1;
            *home = home.moved_to(node, slow.contains(&home.node), &self.ledger.commit);
        }
        self.rehomed_in_revision = self.ledger.revision + 1;
        (self.recovering, self.last_rebuilding, self.waiting_since, self.changed) = (true, now, now, true);
    }

    /// Takes shifts back. What they had mapped and not committed is mapped again, or in a race already has been.
    pub(super) fn withdraw(&mut self, must_go: impl Fn(&Shift) -> bool) {
        for shift in self.ledger.shifts.extract_if(.., |shift| must_go(shift)) {
            // A refill's chunks are counted by the node that maps them.
            if let (Duty::Advance { .. }, Some(report)) = (&shift.duty, self.peers.shift_report(&shift)) {
                self.ledger.chunks_discarded += shift.todo.len().saturating_sub(report.unmapped.into());
            }
            self.changed = true;
        }
    }

    /// Gives out the chunks that are neither committed nor in a shift, other than a straggler's.
    fn deal_orphans(&mut self, trusted: &[NodeId]) {
        // These shifts overlap neither the cut nor each other, so counting tells whether anything is left out.
        if self.unraced().map(|shift| shift.todo.len()).sum::<u64>() == self.uncommitted_chunks() {
            return;
        }
        let given: Label = self.unraced().flat_map(|shift| shift.todo.spans()).copied().collect();
        let orphans = self.end.label().minus(&self.ledger.commit.cut.label()).minus(&given);
        let hands = match (&self.terms.continuous, self.ledger.next_shift) {
            (Some(continuous), _) => deal_to_sequencers(&orphans, self.terms.scan.maps(), trusted, continuous.stream),
            (None, 0) => deal_first(&orphans, self.terms.scan.maps(), trusted),
            (None, _) => deal_by_affinity(&orphans, trusted),
        };
        self.give_out(hands, 0);
    }

    pub(super) fn give_out(&mut self, hands: Vec<(NodeId, Label)>, attempt: u32) {
        let duty = Duty::Advance { attempt, raced: false };
        for (node, hand) in hands {
            if self.terms.blocking {
                hand.spans().iter().for_each(|&map| self.ledger.add_shift(node, vec![map].into(), duty.clone()));
            } else {
                self.ledger.add_shift(node, hand, duty.clone());
            }
            self.changed = true;
        }
    }
}
