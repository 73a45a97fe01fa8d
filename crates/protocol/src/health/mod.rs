//! The one owner of "dead" and "slow".
//!
//! Each node runs one [`Detector`] for all its jobs. That pings the peers on which something depends, and publishes a
//! [`Health`]: which of them do not respond, which are starved of processor time, and how busy each one is. Jobs add
//! only the evidence that is their own, such as a partial result that is late. Whatever is then done to a node is
//! recorded with its [`Reason`].
//!
//! A wrong verdict costs work that is done twice, and never a wrong answer. But that work lands on a cluster that is
//! already short of time, so every rule here waits longer when the cluster is slow:
//!
//! - An observer that is itself late doubts what it observes ([`Health::stretch`]).
//! - A node that is busy with other jobs has not failed ([`Health::allowance`]).
//! - A job leaves only a few nodes for slowness in any one period (`budget`).
//!
//! A crash or a freeze is still found promptly under load, by evidence that load does not produce: a refused
//! connection, or a lease that has expired.
//!
//! | Module | Scope | Decides |
//! | --- | --- | --- |
//! | `timeouts` | | how long everything here waits |
//! | `verdict` | | the reasons, and their record in the job state |
//! | `detector`, `witnesses` | a node | which peers are dead or starved |
//! | `isolation` | a node | whether it is itself cut off from most peers |
//! | `vitals` | a node | what it tells others of its own load |
//! | `loads` | a node | which members of a large cluster are busier than most |
//! | `roster` | a node | which lost members keep their places among a sample's holders |
//! | `peers` | a job | which nodes are trusted with its tasks |
//! | `map_rate`, `stragglers`, `budget` | a job | which nodes hold it up, and how many it may leave |

mod budget;
mod detector;
mod isolation;
mod loads;
pub(crate) mod map_rate;
pub(crate) mod peers;
mod roster;
pub(crate) mod stragglers;
#[cfg(test)]
mod tests;
mod timeouts;
mod verdict;
mod vitals;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firstlight_model::NodeId;

pub use self::detector::{Detector, Findings, HealthMessage, Watchlist};
pub(crate) use self::loads::Load;
pub use self::roster::Roster;
pub use self::timeouts::{TICK, Timeouts};
pub use self::verdict::{NodeVerdict, Reason, Remedy, VerdictLog};
pub use self::vitals::{CpuShare, Vitals};
use crate::Time;

/// However busy a node is, its work is waited for no more than this many times as long as usual.
const ALLOWANCE_MAX: u32 = 64;

/// However late nodes are, a message is waited for no more than this many times as long as usual.
const STRETCH_MAX: u32 = 8;

/// No node is starved of processor time unless its slowdown is at least this.
const STARVED_SLOWDOWN_MIN: u32 = 6;

/// Network threads mostly sleep, and the kernel favours such threads, so they are slowed this much less than the rest.
const SLOWDOWN_PER_STRETCH: u32 = 4;

/// A large cluster whose median member has work for this much of the time has jobs that compete.
const CONTENDED_PERCENT: u8 = 15;

/// How long a node has gone without responding. The order is that of rising doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// The node responds, or nothing depends on it.
    Alive,
    /// A reply is late. The node is the last choice for new work.
    Overdue,
    /// New jobs start without the node. A second node's evidence is enough to give up on it.
    Suspected,
    /// The node's tasks should move. It may yet return.
    Dead(Reason),
}

/// One node's verdicts on its peers at one moment, which all its jobs share.
#[derive(Clone, Debug, Default)]
pub struct Health {
    timeouts: Timeouts,
    /// The peers that are not [`Liveness::Alive`].
    doubts: BTreeMap<NodeId, Liveness>,
    /// The suspected peers that a witness cannot reach either.
    confirmed: BTreeSet<NodeId>,
    starved: BTreeSet<NodeId>,
    /// Zero on a small cluster, which has no survey.
    median_busy_percent: u8,
    is_saturated: bool,
    /// The members that are reserved, or have lately had more work than the median one.
    loads: BTreeMap<NodeId, Load>,
    roster: Arc<Roster>,
    /// The peers whose reply to a ping on behalf of this node's clients is late, with no allowance for load.
    unanswering: BTreeSet<NodeId>,
    /// Whether most peers are among those.
    is_isolated: bool,
    /// When each peer that is pinged on their behalf was last heard, rounded up to a tick.
    heard_at: BTreeMap<NodeId, Time>,
    own_vitals: Vitals,
    /// The latest that this node and the peers that it watches have said of themselves.
    vitals: BTreeMap<NodeId, Vitals>,
    median_slowdown: u32,
}

impl Health {
    /// The table of timeouts, as this node's operator has scaled it.
    pub fn timeouts(&self) -> &Timeouts {
        &self.timeouts
    }

    /// What this node says of itself in its messages.
    pub fn own_vitals(&self) -> Vitals {
        self.own_vitals
    }

    /// Whether `node` responds.
    pub fn liveness(&self, node: NodeId) -> Liveness {
        self.doubts.get(&node).copied().unwrap_or(Liveness::Alive)
    }

    /// Whether `node` is suspected, or worse.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.liveness(node) >= Liveness::Suspected
    }

    /// The peers that are suspected, or worse.
    pub fn suspects(&self) -> impl Iterator<Item = (NodeId, Liveness)> {
        self.doubts.iter().map(|(&node, &liveness)| (node, liveness)).filter(|&(_, it)| it >= Liveness::Suspected)
    }

    /// Why `node` can be presumed lost although it may hold a lease. Silence alone is not enough for that, since this
    /// node may be the one that is cut off.
    pub(crate) fn proof_of_loss(&self, node: NodeId) -> Option<Reason> {
        match self.liveness(node) {
            Liveness::Dead(Reason::Exited) => Some(Reason::Exited),
            _ => self.confirmed.contains(&node).then_some(Reason::Silent),
        }
    }

    /// Whether `node` is suspected, or has been pinged for the sake of a client's stream and is late to reply.
    pub(crate) fn is_unanswering(&self, node: NodeId) -> bool {
        self.unanswering.contains(&node) || self.is_suspected(node)
    }

    /// Whether no peer is suspected, or late to reply to a ping for the sake of a client's stream.
    pub fn hears_all(&self) -> bool {
        self.unanswering.is_empty() && self.suspects().next().is_none()
    }

    /// Whether anything has come since `time` from `coordinator`, which one of this node's clients follows.
    pub(crate) fn has_heard_since(&self, coordinator: NodeId, time: Time) -> bool {
        self.heard_at.get(&coordinator).is_some_and(|&heard_at| heard_at >= time)
    }

    /// Whether this node hears neither `coordinator`, which one of its clients follows, nor most other nodes.
    pub(crate) fn is_isolated_from(&self, coordinator: NodeId) -> bool {
        self.is_isolated && self.unanswering.contains(&coordinator)
    }

    /// Whether `node` gets far less of the processor time that it asks for than most nodes do.
    pub fn is_starved(&self, node: NodeId) -> bool {
        self.starved.contains(&node)
    }

    /// Whether `node` has lately had far more work than most members of a large cluster.
    pub fn is_busy(&self, node: NodeId) -> bool {
        matches!(self.load(node), Load::Busy(_))
    }

    /// The nodes that are reserved for openings, if this one is saturated just now and so had better leave a new job to them.
    pub fn relieving_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.loads.iter().filter(|&(_, &load)| self.is_saturated && load == Load::Reserved).map(|(&node, _)| node)
    }

    /// Whether jobs compete on this node, or most members of a large cluster have lately had work.
    pub(crate) fn is_contended(&self) -> bool {
        self.own_vitals.jobs > 1 || self.median_busy_percent >= CONTENDED_PERCENT
    }

    pub(crate) fn load(&self, node: NodeId) -> Load {
        self.loads.get(&node).copied().unwrap_or(Load::Light)
    }

    /// The nodes that are members, or have lately been.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// How many times longer than usual a message to or from `node` may take, because one of the two ends is running
    /// late, or most nodes are short of processor time. This is the local health multiplier of Lifeguard (Dadgar,
    /// Phillips and Currey, 2018).
    pub fn stretch(&self, node: NodeId) -> u32 {
        let peer_stretch = self.vitals.get(&node).map_or(1, |vitals| vitals.stretch);
        let cluster_stretch = (self.median_slowdown / SLOWDOWN_PER_STRETCH).min(STRETCH_MAX);
        self.own_vitals.stretch.max(peer_stretch).max(cluster_stretch)
    }

    /// How many times longer than usual work may take on `node` before that counts against it. Its threads are shared
    /// among the jobs that have work there, and slowed as most nodes' threads are. A starved node has no such excuse.
    pub(crate) fn allowance(&self, node: NodeId) -> u32 {
        if self.is_starved(node) {
            return 1;
        }
        let jobs = self.vitals.get(&node).map_or(1, |vitals| vitals.jobs);
        jobs.saturating_mul(self.median_slowdown()).max(self.stretch(node)).min(ALLOWANCE_MAX)
    }

    /// The allowance of a node that is as busy as this one.
    pub(crate) fn own_allowance(&self) -> u32 {
        self.own_vitals.jobs.saturating_mul(self.median_slowdown()).min(ALLOWANCE_MAX)
    }

    /// The median [slowdown](Vitals::slowdown) of the nodes that are heard from.
    pub(crate) fn median_slowdown(&self) -> u32 {
        self.median_slowdown.max(1)
    }
}
