//! A node's failure detector, which all its jobs share.
//!
//! Any message from a peer shows that the peer is alive, whichever job it is for. So a peer is pinged only if something
//! depends on it and it has fallen quiet, and the cost of liveness does not grow with the number of jobs.
//!
//! Quiet is not counted by the clock. It accrues at each of this node's own ticks, and more slowly while either end is
//! running late. So a pause of this node is blamed on no peer, and an overloaded cluster both pings less often and
//! waits longer. A peer whose lease has expired gets no such benefit of the doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::NodeId;
use serde::{Deserialize, Serialize};

use super::isolation::Isolation;
use super::loads::LoadSurvey;
use super::vitals::Peaks;
use super::witnesses::Inquiry;
use super::{Health, Liveness, Reason, STARVED_SLOWDOWN_MIN, TICK, Timeouts, Vitals};
use crate::Time;

/// A longer gap between two ticks is a pause of this node, during which it could hear nobody.
const GAP_MAX: Duration = TICK.saturating_mul(3);

/// Witnesses are asked again after this much more quiet.
const INQUIRY_PERIOD: Duration = TICK.saturating_mul(2);

/// A starved node's slowdown is at least this many times the median.
const STARVED_TIMES_THE_MEDIAN: u32 = 4;

/// On a busy machine even a node that is mostly stopped is not that far from the median. So a node whose own timers have
/// this stretch, while most nodes' are on time,
const LATE_STRETCH: u32 = 5;
/// finds itself starved at only this many times the median.
const LATE_TIMES_THE_MEDIAN: u32 = 2;

/// After one pause, a stretch of [`LATE_STRETCH`] or more has fallen within this time.
const STRETCH_FALLS_WITHIN: Duration = Duration::from_millis(900);

/// A message between two nodes' detectors. It may be lost, and travels with its sender's [`Vitals`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HealthMessage {
    /// Asks for an [`HealthMessage::Ack`].
    Ping,
    /// Shows that the sender is alive.
    Ack,
    /// Asks the receiver to probe this node, and to reply with a [`HealthMessage::Testimony`].
    Inquiry(NodeId),
    /// Says whether the sender finds this node silent.
    Testimony(NodeId, bool),
}

/// The peers on which something on this node depends.
#[derive(Clone, Debug, Default)]
pub struct Watchlist {
    /// The nodes to probe.
    pub nodes: BTreeSet<NodeId>,
    /// Those of `nodes` whose jobs this node may have to take over, so that their silence needs witnesses.
    pub coordinators: BTreeSet<NodeId>,
    /// Those of `nodes` that coordinate jobs which this node's clients follow.
    pub followed: BTreeSet<NodeId>,
}

/// What a tick of the detector has produced.
#[derive(Debug, Default)]
pub struct Findings {
    /// The messages to send.
    pub messages: Vec<(NodeId, HealthMessage)>,
    /// The nodes that have just been found dead or starved.
    pub verdicts: Vec<(NodeId, Reason)>,
    /// Whether the suspects have changed, so that those who wait on a peer should look again at once.
    pub has_news: bool,
}

/// Finds the peers that are dead or starved.
pub struct Detector {
    me: NodeId,
    last_tick: Time,
    peaks: Peaks,
    /// The watched peers, and this node itself, which is never quiet but may be starved.
    probes: BTreeMap<NodeId, Probe>,
    isolation: Isolation,
    loads: LoadSurvey,
    health: Arc<Health>,
}

/// What is known of one node.
#[derive(Default)]
struct Probe {
    vitals: Option<Vitals>,
    /// For how long the node's slowdown has been far above the median.
    starved_for: Duration,
    /// Whether `vitals` came since the last tick.
    is_fresh: bool,
    /// When the node, being that slow, first said that its timers were late, and its stretch then.
    first_late: Option<(Time, u32)>,
    silence: Silence,
}

/// All that has happened since a node was last heard.
#[derive(Default)]
struct Silence {
    quiet: Duration,
    /// The values of `quiet` at the last ping, and when witnesses were last asked.
    pinged_at: Duration,
    inquired_at: Duration,
    has_refused: bool,
    inquiry: Inquiry,
}

impl Detector {
    /// The detector of node `me`, which has just started.
    pub fn new(now: Time, me: NodeId, timeouts: Timeouts) -> Detector {
        let health = Arc::new(Health { timeouts, ..Health::default() });
        let (peaks, probes, isolation, loads) = Default::default();
        Detector { me, last_tick: now, peaks, probes, isolation, loads, health }
    }

    /// The verdicts as of the last tick.
    pub fn health(&self) -> &Arc<Health> {
        &self.health
    }

    /// Something has arrived from a peer, perhaps with its vitals.
    pub fn on_heard(&mut self, from: NodeId, vitals: Option<Vitals>) {
        let probe = self.probes.entry(from).or_default();
        probe.silence = Silence::default();
        probe.vitals = vitals.or(probe.vitals);
        probe.is_fresh |= vitals.is_some();
        self.isolation.on_heard(from);
        vitals.inspect(|vitals| self.loads.on_heard(from, vitals.busy_percent));
    }

    /// Call this every [`TICK`], with the share of it for which the compute threads had work. Returns the members to ping for
    /// their loads. `members` must be sorted.
    pub fn survey_loads(&mut self, now: Time, members: &[NodeId], busy_share: f64) -> Vec<NodeId> {
        self.loads.on_tick(now, members, self.me, busy_share)
    }

    /// A peer's machine has refused a connection.
    pub fn on_refused(&mut self, node: NodeId) {
        self.probes.entry(node).or_default().silence.has_refused = true;
    }

    /// A message from another detector has arrived. Returns the reply, if it needs one.
    pub fn on_message(&mut self, from: NodeId, vitals: Vitals, message: HealthMessage) -> Option<HealthMessage> {
        self.on_heard(from, Some(vitals));
        let timeouts = self.health.timeouts;
        match message {
            HealthMessage::Ping => Some(HealthMessage::Ack),
            HealthMessage::Ack => None,
            HealthMessage::Inquiry(suspect) => {
                // A node that was not being watched is pinged at the next tick, and watched until it answers.
                let silence = Silence { quiet: timeouts.ping, ..Silence::default() };
                let Probe { silence, .. } = self.probes.entry(suspect).or_insert(Probe { silence, ..Probe::default() });
                let is_silent = silence.has_refused || silence.quiet >= timeouts.corroborated_silence;
                Some(HealthMessage::Testimony(suspect, is_silent))
            }
            HealthMessage::Testimony(suspect, is_silent) => {
                self.probes.entry(suspect).and_modify(|probe| probe.silence.inquiry.on_testimony(from, is_silent));
                None
            }
        }
    }

    /// Call this every [`TICK`]. `members` must be sorted. `slowdown` and `jobs` are this node's own readings, as
    /// [`Vitals`] describes them.
    pub fn on_tick(
        &mut self,
        now: Time,
        members: &[NodeId],
        watched: &Watchlist,
        slowdown: u32,
        jobs: u32,
    ) -> Findings {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        let own_vitals = self.peaks.on_tick(gap, slowdown, jobs, self.loads.own_percent());
        let timeouts = self.health.timeouts;
        let is_member = |node: NodeId| members.binary_search(&node).is_ok();

        // A member stays under watch until it answers, so that the next job need not find out afresh that it is dead.
        self.probes.retain(|&node, Probe { silence, .. }| {
            let is_unanswered = silence.has_refused || silence.quiet >= timeouts.ping;
            node == self.me || watched.nodes.contains(&node) || is_unanswered && is_member(node)
        });
        watched.nodes.iter().for_each(|&node| _ = self.probes.entry(node).or_default());
        self.on_heard(self.me, Some(own_vitals));

        let vitals = self.probes.iter().filter_map(|(&node, probe)| Some((node, probe.vitals?))).collect();
        let (median_slowdown, (median_busy_percent, loads)) = (self.median_slowdown(), self.loads.findings());
        let mut roster = self.health.roster.clone();
        if !roster.is_settled(members) {
            Arc::make_mut(&mut roster).on_tick(now, members);
        }
        let mut health = Health {
            timeouts,
            own_vitals,
            vitals,
            median_slowdown,
            median_busy_percent,
            loads,
            roster,
            ..Health::default()
        };
        health.is_saturated = self.loads.is_saturated();
        let on_time = health.vitals.values().filter(|vitals| vitals.stretch == 1).count();
        let most_are_on_time = 2 * on_time > health.vitals.len();
        let is_alone_late = own_vitals.stretch >= LATE_STRETCH && most_are_on_time;
        let mut findings = Findings::default();
        for (&node, probe) in &mut self.probes {
            let step = gap.min(GAP_MAX) / if is_member(node) { health.stretch(node) } else { 1 };
            // A starved node has few ticks, and to discount them for being late would keep it from ever finding out. The
            // first is discounted, since it may end a pause of every node, whose new vitals are still on their way.
            let is_own_streak = node == self.me && !probe.starved_for.is_zero();
            let times_the_median =
                if node == self.me && is_alone_late { LATE_TIMES_THE_MEDIAN } else { STARVED_TIMES_THE_MEDIAN };
            let counted = match probe.has_stood_still_again(now) && most_are_on_time {
                true => STRETCH_FALLS_WITHIN,
                false if is_own_streak => gap.min(GAP_MAX),
                false => step,
            };
            if probe.is_starved_after(counted, times_the_median, node == self.me, &health) {
                health.starved.insert(node);
            }
            if node == self.me {
                continue;
            }
            probe.silence.quiet += step;
            let liveness = probe.silence.liveness(is_member(node), &timeouts);
            // A node that is dead and has no lease will take one before it is of any use again.
            let may_answer = is_member(node) || !matches!(liveness, Liveness::Dead(_));
            if may_answer && probe.silence.take_ping(&timeouts) {
                findings.messages.push((node, HealthMessage::Ping));
            }
            if liveness != Liveness::Alive {
                health.doubts.insert(node, liveness);
            }
            if liveness >= Liveness::Suspected && probe.silence.inquiry.is_conclusive() {
                health.confirmed.insert(node);
            }
        }
        for &suspect in watched.coordinators.iter().filter(|&&node| is_member(node)) {
            self.ask_witnesses(suspect, members, &health, &mut findings);
        }
        for node in self.isolation.on_tick(now, gap.min(GAP_MAX), self.me, members, &watched.followed, &mut health) {
            if !findings.messages.contains(&(node, HealthMessage::Ping)) {
                findings.messages.push((node, HealthMessage::Ping));
            }
        }
        self.publish(health, findings)
    }

    /// The median over the nodes that are heard and have done some work.
    fn median_slowdown(&self) -> u32 {
        let heard = self.probes.values().filter(|probe| probe.silence.quiet < self.health.timeouts.silence);
        let mut all: Vec<u32> = heard.filter_map(|probe| Some(probe.vitals?.slowdown)).collect();
        // A lone reading must not be its own median. The others' work may only have been too quick to measure.
        if all.iter().filter(|&&slowdown| slowdown > 0).count() > 1 {
            all.retain(|&slowdown| slowdown > 0);
        }
        let Some(last) = all.len().checked_sub(1) else { return 1 };
        *all.select_nth_unstable(last / 2).1
    }

    fn ask_witnesses(&mut self, suspect: NodeId, members: &[NodeId], health: &Health, findings: &mut Findings) {
        let Some(Probe { silence, .. }) = self.probes.get_mut(&suspect) else { return };
        let is_open = health.liveness(suspect) >= Liveness::Overdue && health.proof_of_loss(suspect).is_none();
        if !is_open || silence.quiet < silence.inquired_at + INQUIRY_PERIOD {
            return;
        }
        silence.inquired_at = silence.quiet;
        let may_reply = |&node: &NodeId| health.liveness(node) != Liveness::Dead(Reason::Exited);
        let candidates = members.iter().copied().filter(|&node| node != self.me && node != suspect).filter(may_reply);
        let witnesses = silence.inquiry.summon(suspect, candidates);
        findings.messages.extend(witnesses.into_iter().map(|witness| (witness, HealthMessage::Inquiry(suspect))));
    }

    /// Replaces the verdicts, and adds what is new in them to `findings`.
    fn publish(&mut self, health: Health, mut findings: Findings) -> Findings {
        for (node, liveness) in health.suspects() {
            if let Liveness::Dead(reason) = liveness
                && !matches!(self.health.liveness(node), Liveness::Dead(_))
            {
                findings.verdicts.push((node, reason));
            }
        }
        findings.verdicts.extend(health.starved.difference(&self.health.starved).map(|&node| (node, Reason::Starved)));
        findings.has_news = !health.suspects().eq(self.health.suspects()) || health.confirmed != self.health.confirmed;
        self.health = Arc::new(health);
        findings
    }
}

impl Probe {
    /// Whether the node, slow all along, is as late as it was a while ago. One pause cannot explain that, so the time
    /// between needs no discount for lateness.
    fn has_stood_still_again(&mut self, now: Time) -> bool {
        self.first_late.take_if(|_| self.starved_for.is_zero());
        let Some(Vitals { stretch, .. }) = self.vitals.filter(|_| std::mem::take(&mut self.is_fresh)) else {
            return false;
        };
        let earlier = self.first_late.take_if(|(at, _)| now - *at >= STRETCH_FALLS_WITHIN);
        self.first_late = self.first_late.or(Some((now, stretch))).filter(|_| stretch >= LATE_STRETCH);
        earlier.is_some_and(|(_, earlier)| stretch >= earlier)
    }

    /// The slowdown must stay high until every other peer has been heard again, or is overdue. When load rises
    /// everywhere, the median has then caught up with the first nodes to say so. A node knows its own slowdown at once,
    /// so it waits a little longer.
    fn is_starved_after(&mut self, step: Duration, times_the_median: u32, is_me: bool, health: &Health) -> bool {
        let threshold = STARVED_SLOWDOWN_MIN.max(health.median_slowdown().saturating_mul(times_the_median));
        let is_far_slower = self.vitals.is_some_and(|vitals| vitals.slowdown >= threshold);
        self.starved_for = if is_far_slower { self.starved_for + step } else { Duration::ZERO };
        self.starved_for >= if is_me { health.timeouts.corroborated_silence } else { health.timeouts.overdue }
    }
}

impl Silence {
    fn liveness(&self, is_member: bool, timeouts: &Timeouts) -> Liveness {
        match self.quiet {
            _ if self.has_refused => Liveness::Dead(Reason::Exited),
            quiet if !is_member && quiet >= timeouts.corroborated_silence => Liveness::Dead(Reason::LeaseExpired),
            quiet if quiet >= timeouts.silence => Liveness::Dead(Reason::Silent),
            quiet if quiet >= timeouts.suspicion => Liveness::Suspected,
            quiet if quiet >= timeouts.overdue => Liveness::Overdue,
            _ => Liveness::Alive,
        }
    }

    fn take_ping(&mut self, timeouts: &Timeouts) -> bool {
        let is_due = self.quiet >= self.pinged_at + timeouts.ping;
        if is_due {
            self.pinged_at = self.quiet;
        }
        is_due
    }
}
