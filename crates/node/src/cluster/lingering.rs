//! Keeps a node among the members when its lease has lapsed only because the metadata store is overloaded.
//!
//! Such a store lets most leases lapse at once. If nodes believed that, they would all move their streams' partitions, take
//! each other's jobs over and open new watches, and so keep it overloaded.
//!
//! Invariant: this affects only speed. A node that really died meanwhile is still found by the failure detector, and its
//! sequencers are replaced by their standbys.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::NodeId;
use tokio::time::Instant;

/// How long after an overload a live node may need to take a new lease.
pub(super) const REJOIN_TIME: Duration = Duration::from_secs(15);

/// A store that is always a little slow must not keep the dead for ever.
const LINGER_MAX: Duration = Duration::from_secs(300);

/// The members' entries, each with the time at which its lease lapsed, if it has.
pub(super) struct Lingering<Entry>(BTreeMap<NodeId, (Entry, Option<Instant>)>);

impl<Entry> Lingering<Entry> {
    pub(super) fn new() -> Self {
        Lingering(BTreeMap::new())
    }

    /// Notes which nodes hold leases `now`, and when the store was last overloaded.
    pub(super) fn update(
        &mut self,
        now: Instant,
        leased: impl Iterator<Item = (NodeId, Entry)>,
        overloaded_at: Option<Instant>,
    ) {
        let is_in_doubt = overloaded_at.is_some_and(|at| now - at < REJOIN_TIME);
        self.0.retain(|_, (_, lapsed_at)| is_in_doubt && now - *lapsed_at.get_or_insert(now) < LINGER_MAX);
        self.0.extend(leased.map(|(id, entry)| (id, (entry, None))));
    }

    /// Lets a node go as soon as its lease does, since it has said that it is leaving.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// The entries of the nodes that have no lease, and are to count as members all the same.
    pub(super) fn lapsed(&self) -> impl Iterator<Item = &Entry> {
        self.0.values().filter_map(|(entry, lapsed_at)| lapsed_at.and(Some(entry)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lapse_is_believed_at_once_unless_the_store_is_overloaded() {
        let (start, mut lingering) = (Instant::now(), Lingering::new());
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut lapsed = |now, seats: &[u32], overloaded_at: Option<u64>| {
            let leased = seats.iter().map(|&seat| (NodeId { seat, incarnation: 1 }, seat));
            lingering.update(at(now), leased, overloaded_at.map(at));
            Vec::from_iter(lingering.lapsed().copied())
        };
        assert!(lapsed(0, &[1, 2, 3, 4], None).is_empty());
        assert!(lapsed(1, &[1, 2, 3], None).is_empty());
        assert_eq!(lapsed(10, &[], Some(9)), [1, 2, 3]);
        assert_eq!(lapsed(70, &[1, 2], Some(60)), [3]);
        assert!(lapsed(76, &[1, 2], Some(60)).is_empty());
        assert_eq!(lapsed(100, &[1], Some(100)), [2]);
        assert!(lapsed(400, &[1], Some(400)).is_empty());
    }
}
