//! Which node takes over a job whose coordinator is lost, and when.
//!
//! Each running job has a *hint* in the metadata store, which names its coordinator. One node is responsible for the
//! job: the one that the hint names, or if that is suspected or has lost its lease, the first responsive node in the
//! job's *line of succession*. Jobs are divided by id into a few [`Shard`]s, and each shard's line is a rendezvous hash
//! of the members. So every node derives the same line, and a dead node's jobs spread over the cluster. Only the first
//! few in line, the *standbys*, watch a shard's hints and its jobs' coordinators. As their leases expire others move up
//! and read the hints, so a job is found however many nodes fail.
//!
//! During a rolling upgrade each build has its own lines of succession, and leaves alone a job whose coordinator is a live
//! node of another.
//!
//! Invariant: all of this affects only speed. Two nodes may briefly both take a job over, and the conditional write of
//! the job state then fences one of them (rule 5).

use std::fmt;

use firstlight_model::{JobId, NodeId, mix};

use crate::{Health, JobState, Reason, Watchlist};

/// How many nodes watch a job's coordinator. If all of them fail with it, the job waits for the leases to expire.
const STANDBYS: usize = 3;

/// A job may be taken from a coordinator that holds a lease only up to this epoch. Each side of a network partition
/// finds the other silent, so without a limit they would take the job back and forth.
const EARLY_TAKEOVER_EPOCH_MAX: u32 = 2;

/// The jobs whose ids start with one hexadecimal digit, which is also how it is displayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shard(u8);

impl Shard {
    /// The shard that `job` is in.
    pub fn of(job: JobId) -> Shard {
        Shard((job.0 >> 60) as u8)
    }

    /// Every shard.
    pub fn all() -> impl Iterator<Item = Shard> {
        (0..16).map(Shard)
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

/// One node's view of the cluster, from which it works out its duties to a job.
#[derive(Clone, Copy)]
pub struct Succession<'a> {
    /// This node.
    pub me: NodeId,
    /// The nodes of this build that hold leases, sorted.
    pub members: &'a [NodeId],
    /// Those of other builds. No message passes between them and this node, so their silence means nothing.
    pub of_other_builds: &'a [NodeId],
    /// This node's verdicts on them.
    pub health: &'a Health,
}

/// What the responsible node must do about a job that it does not coordinate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TakeoverStep {
    /// The job has ended: clean up after it, and remove its hint.
    CleanUp,
    /// Start a coordinator here, in place of the one that was lost for this reason. There is no reason if the job was
    /// handed to this node.
    TakeOver(Option<Reason>),
    /// Read this coordinator's lease from the store itself, since the view of the members may be stale. Take over for
    /// [`Reason::LeaseExpired`] if it has none, and otherwise see that the hint names it.
    CheckLease(NodeId),
}

impl Succession<'_> {
    /// Whether this node must look after the job whose hint names `named`.
    pub fn is_responsible(&self, job: JobId, named: NodeId) -> bool {
        self.responsible_node(job, named) == Some(self.me)
    }

    /// Whether this node must watch the hints of `shard`. One more does than a job has standbys, since any of them may
    /// be the job's own coordinator.
    pub fn watches_hints(&self, shard: Shard) -> bool {
        let own_weight = weight(shard, self.me);
        self.members.iter().filter(|&&node| weight(shard, node) > own_weight).nth(STANDBYS).is_none()
    }

    /// Whether this node is one of the first few in line for the job.
    pub fn is_standby(&self, job: JobId, named: NodeId) -> bool {
        let (shard, own_weight) = (Shard::of(job), weight(Shard::of(job), self.me));
        let mut ahead = self.members.iter().filter(|&&node| node != named && weight(shard, node) > own_weight);
        named != self.me && ahead.nth(STANDBYS - 1).is_none()
    }

    /// Adds the nodes that this one must watch for the job's sake.
    pub fn watch(&self, job: JobId, named: NodeId, watchlist: &mut Watchlist) {
        let Some(responsible) = self.responsible_node(job, named) else { return };
        // Failures are often correlated. If the successor is dead too, the job may fall to this node.
        if responsible != named || self.is_standby(job, named) {
            watchlist.nodes.extend([named, responsible]);
        }
        if self.is_standby(job, named) || responsible == self.me {
            watchlist.coordinators.insert(named);
        }
    }

    /// Decides from the `stored` job state, which is authoritative. The hint counts only until there is one.
    pub fn next_step(&self, named: NodeId, stored: Option<&JobState>) -> TakeoverStep {
        let coordinator = stored.map_or(named, |state| state.coordinator);
        let may_be_early = stored.is_some_and(|state| state.epoch <= EARLY_TAKEOVER_EPOCH_MAX);
        match self.health.proof_of_loss(coordinator) {
            _ if stored.is_some_and(|state| state.ending.is_some()) => TakeoverStep::CleanUp,
            _ if coordinator == self.me => TakeoverStep::TakeOver(None),
            Some(reason) if may_be_early && !self.of_other_builds.contains(&coordinator) => {
                TakeoverStep::TakeOver(Some(reason))
            }
            _ => TakeoverStep::CheckLease(coordinator),
        }
    }

    fn responsible_node(&self, job: JobId, named: NodeId) -> Option<NodeId> {
        if self.of_other_builds.contains(&named) {
            return None;
        }
        if self.members.binary_search(&named).is_ok() && !self.health.is_suspected(named) {
            return Some(named);
        }
        let responsive = self.members.iter().copied().filter(|&node| !self.health.is_suspected(node));
        responsive.max_by_key(|&node| weight(Shard::of(job), node))
    }
}

/// The node of another build to which a continuous job should move, once that build has more nodes than its own. Both
/// lists hold only nodes that are staying. Left alone, all such jobs would gather on the last node of the old build.
pub fn successor_in_larger_build(job: JobId, own: &[NodeId], other: &[NodeId]) -> Option<NodeId> {
    other.iter().copied().filter(|_| other.len() > own.len()).max_by_key(|node| mix(job.0, node.seat.into()))
}

fn weight(shard: Shard, node: NodeId) -> u64 {
    mix(shard.0.into(), node.seat.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_nodes_of_a_thousand_watch_a_coordinator_and_one_of_them_succeeds_it() {
        let members: Vec<NodeId> = (0..1000).map(|seat| NodeId { seat, incarnation: 1 }).collect();
        let (job, named, health) = (JobId(7), members[0], &Health::default());
        let watches = |&me: &NodeId| {
            let mut watchlist = Watchlist::default();
            Succession { me, members: &members, of_other_builds: &[], health }.watch(job, named, &mut watchlist);
            watchlist.nodes.contains(&named)
        };
        let standbys: Vec<NodeId> = members.iter().copied().filter(watches).collect();
        assert_eq!(standbys.len(), STANDBYS);

        let succeeds = |&me: &NodeId| {
            Succession { me, members: &members[1..], of_other_builds: &[], health }.is_responsible(job, named)
        };
        let successors: Vec<NodeId> = members[1..].iter().copied().filter(succeeds).collect();
        assert!(successors.len() == 1 && standbys.contains(&successors[0]));
    }

    #[test]
    fn four_nodes_hear_of_a_job_and_they_include_every_standby() {
        let health = &Health::default();
        for count in [4, 8, 1000] {
            let members: Vec<NodeId> = (0..count).map(|seat| NodeId { seat, incarnation: 1 }).collect();
            let views = Vec::from_iter(members.iter().map(|&me| Succession {
                me,
                members: &members,
                of_other_builds: &[],
                health,
            }));
            for job in (0..40).map(|it| JobId(mix(1, it))) {
                let (watchers, others): (Vec<Succession>, Vec<_>) =
                    views.iter().partition(|it| it.watches_hints(Shard::of(job)));
                assert_eq!(watchers.len(), STANDBYS + 1);
                assert!(watchers.iter().all(|named| others.iter().all(|it| !it.is_standby(job, named.me))));
            }
        }
    }
}
