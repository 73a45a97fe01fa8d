//! How a node keeps one client's stream of events going through any change of coordinator.
//!
//! The stream has one *feed* at a time: a subscription to the updates of one epoch's coordinator. [`Failover`] decides
//! when to doubt a feed, where to subscribe next, and when to send the client to another node. Whatever it decides, the
//! stream's [`Floor`] keeps the answers in order.

mod floor;

use firstlight_model::{NodeId, mix};

pub use self::floor::Floor;
use crate::{Health, JobState, Liveness, Reason, Time};

/// A stream waits this many times longer for a node that is in reach, and has been handed the job but has yet to hear of
/// it. The client would do no better at another node.
const HANDOVER_FACTOR: u32 = 4;

/// The state of one stream's feed.
#[derive(Clone, Copy, Debug)]
pub struct Failover {
    epoch: u32,
    coordinator: NodeId,
    /// When the last update came, or the job state was read for lack of one.
    checked_at: Time,
    outage: Option<Outage>,
    unheard: Option<Unheard>,
    route: Route,
}

/// A period that began with a read of the job state, and in which nothing has come from the coordinator's node.
#[derive(Clone, Copy, Debug)]
struct Unheard {
    since: Time,
    /// What that read found.
    revision: u64,
    /// Whether the job is taken to be going on. A later revision shows that.
    goes_on: bool,
}

impl Unheard {
    fn new(now: Time, stored: &JobState) -> Unheard {
        Unheard { since: now, revision: stored.revision, goes_on: false }
    }
}

/// How a feed reaches its coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Route {
    Direct,
    /// Through another node, from which nothing has come yet.
    UntriedRelay,
    WorkingRelay,
}

/// A period in which the stream has had no update since it lost a feed.
#[derive(Clone, Copy, Debug)]
struct Outage {
    /// A change of coordinator does not reset this, since a node that is cut off reaches the new one no better.
    since: Time,
    /// The epoch of the last coordinator whose feed was lost.
    epoch: u32,
    /// Whether that coordinator has named a successor, which has yet to begin its own epoch.
    is_handover: bool,
}

/// How to replace a feed that was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reconnect {
    /// Whether to end the stream instead, if the coordinator holds a lease. This node is then the one that is cut off,
    /// and the client will do better at another.
    pub ends_if_leased: bool,
    /// Whether to tell the client that the job is recovering.
    pub announces_recovery: bool,
    /// Whether to pause first, because the same coordinator is being tried again.
    pub pauses: bool,
    /// The node through which to subscribe, in case only one link is down. `None` for the coordinator itself.
    pub relay: Option<NodeId>,
}

impl Failover {
    /// The state of a stream that has just subscribed to the coordinator of `epoch`.
    pub fn new(now: Time, epoch: u32, coordinator: NodeId) -> Failover {
        Failover { epoch, coordinator, checked_at: now, outage: None, unheard: None, route: Route::Direct }
    }

    /// The state of a stream that begins with the `stored` job state, and the node through which to subscribe, if any.
    /// A client that `resumes` after an answer has lost another stream, so this one ends without proof that the job goes on.
    pub fn attach(
        now: Time,
        stored: &JobState,
        resumes: bool,
        me: NodeId,
        members: &[NodeId],
        health: &Health,
    ) -> (Failover, Option<NodeId>) {
        // The client may have no other node, and this stream may end before a direct call has failed.
        let needs_relay = health.is_suspected(stored.coordinator);
        let relay = needs_relay.then(|| choose_relay(now, stored.coordinator, me, members, health)).flatten();
        let unheard = Unheard { goes_on: resumes, ..Unheard::new(now, stored) };
        (Failover::subscribed(now, stored, relay, unheard), relay)
    }

    fn subscribed(now: Time, stored: &JobState, relay: Option<NodeId>, unheard: Unheard) -> Failover {
        Failover {
            unheard: Some(unheard),
            route: if relay.is_some() { Route::UntriedRelay } else { Route::Direct },
            ..Failover::new(now, stored.epoch, stored.coordinator)
        }
    }

    /// The node whose updates the feed carries. The node's detector should watch it.
    pub fn coordinator(&self) -> NodeId {
        self.coordinator
    }

    /// An update has come.
    pub fn on_update(&mut self, now: Time) {
        self.checked_at = now;
        self.outage = None;
        self.unheard = None;
        if self.route == Route::UntriedRelay {
            self.route = Route::WorkingRelay;
        }
    }

    /// Whether the feed has been quiet for so long that the job state should be read now.
    pub fn take_recheck(&mut self, now: Time, health: &Health) -> bool {
        let timeouts = health.timeouts();
        let period = if health.is_unanswering(self.coordinator) { timeouts.suspect_recheck } else { timeouts.recheck };
        let is_due = now - self.checked_at >= period;
        if is_due {
            self.checked_at = now;
        }
        is_due
    }

    /// Whether the stream should end at once, given the job state that a recheck has read: the job goes on, and this node
    /// hears neither its coordinator nor most others. Silence alone would not show that, since they may all be frozen.
    pub fn is_left_behind(&mut self, now: Time, stored: &JobState, health: &Health) -> bool {
        if self.route == Route::WorkingRelay || stored.coordinator != self.coordinator || stored.ending.is_some() {
            return false;
        }
        self.unheard.take_if(|unheard| health.has_heard_since(self.coordinator, unheard.since));
        let unheard = self.unheard.get_or_insert(Unheard::new(now, stored));
        // A write counts only from the next read on, since nodes that have just woken may write before they are heard.
        let is_left_behind = unheard.goes_on && health.is_isolated_from(self.coordinator);
        unheard.goes_on |= stored.revision > unheard.revision;
        is_left_behind
    }

    /// Whether `stored` shows that the feed has nothing more to give, so that it should be treated as lost.
    pub fn is_superseded(&self, stored: &JobState) -> bool {
        stored.epoch != self.epoch || stored.ending.is_some()
    }

    /// The feed has ended or broken, and `stored` has been read since. From now on the feed is that of its coordinator.
    pub fn on_feed_lost(
        &mut self,
        now: Time,
        stored: &JobState,
        me: NodeId,
        members: &[NodeId],
        health: &Health,
    ) -> Reconnect {
        let is_retry = !self.is_superseded(stored);
        let is_repeated = self.outage.is_some_and(|outage| outage.epoch == self.epoch);
        // A coordinator that has named its successor did not fail.
        let announces_recovery = is_retry && !is_repeated && stored.coordinator == self.coordinator;
        // A feed that broke for silence had been out for that long already.
        let was_silent = health.is_suspected(self.coordinator)
            && health.liveness(self.coordinator) != Liveness::Dead(Reason::Exited);
        let began = if was_silent { now.saturating_sub(health.timeouts().silence) } else { now };
        let since = self.outage.map_or(began, |outage| outage.since);
        let is_handover = stored.epoch == self.epoch
            && (stored.coordinator != self.coordinator || self.outage.is_some_and(|outage| outage.is_handover));
        let outage = Some(Outage { since, epoch: self.epoch, is_handover });
        let relay = is_retry.then(|| choose_relay(now, stored.coordinator, me, members, health)).flatten();
        let unheard = self.unheard.filter(|_| stored.coordinator == self.coordinator);
        *self = Failover {
            outage,
            ..Failover::subscribed(now, stored, relay, unheard.unwrap_or(Unheard::new(now, stored)))
        };

        let outage_max = health.timeouts().follower_outage * health.stretch(self.coordinator);
        let awaits_successor = self.coordinator == me || is_handover && !health.is_unanswering(self.coordinator);
        let outage_max = if awaits_successor { outage_max * HANDOVER_FACTOR } else { outage_max };
        Reconnect {
            ends_if_leased: is_retry && now - since > outage_max,
            announces_recovery,
            pauses: is_retry && !announces_recovery,
            relay,
        }
    }
}

/// A node through which to reach `coordinator`. The time makes each try go through another.
fn choose_relay(now: Time, coordinator: NodeId, me: NodeId, members: &[NodeId], health: &Health) -> Option<NodeId> {
    let others = members.iter().copied().filter(|&node| node != me && node != coordinator);
    others.max_by_key(|&node| (!health.is_unanswering(node), mix(now.as_nanos() as u64, node.seat.into())))
}
