//! Two ways to divide time: equally among many parties, and in a fixed ratio between two.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Start-time fair queueing: the next to be served is the waiting party that has been charged the least.
pub(crate) struct FairQueue<K> {
    /// Each party's virtual time, whether or not it is waiting.
    charged: BTreeMap<K, Duration>,
    waiting: BTreeSet<(Duration, K)>,
    /// The virtual time of the party that was last served. One that starts to wait is moved up to this, so idleness
    /// earns no credit.
    clock: Duration,
}

impl<K: Ord + Clone> FairQueue<K> {
    pub(crate) fn new() -> Self {
        FairQueue { charged: BTreeMap::new(), waiting: BTreeSet::new(), clock: Duration::ZERO }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Adds a party to those that wait, unless it is among them.
    pub(crate) fn join(&mut self, party: &K) {
        let charged = self.charged.entry(party.clone()).or_default();
        *charged = self.clock.max(*charged);
        self.waiting.insert((*charged, party.clone()));
    }

    /// Returns whether the party was waiting. What it has been charged is remembered.
    pub(crate) fn leave(&mut self, party: &K) -> bool {
        self.charged.get(party).is_some_and(|&charged| self.waiting.remove(&(charged, party.clone())))
    }

    /// The party to serve. It goes on waiting until it leaves.
    pub(crate) fn next(&mut self) -> Option<K> {
        let (charged, party) = self.waiting.first()?;
        self.clock = *charged;
        Some(party.clone())
    }

    pub(crate) fn charge(&mut self, party: &K, time: Duration) {
        let was_waiting = self.leave(party);
        if let Some(charged) = self.charged.get_mut(party) {
            *charged += time;
        }
        if was_waiting {
            self.join(party);
        }
    }
}

/// A deficit counter: the time that one kind of work has earned while another ran, less what it has then used. It goes
/// negative when a work item takes longer than what was earned, so the ratio holds however long the items are.
#[derive(Default)]
pub(crate) struct Credit {
    seconds: f64,
}

impl Credit {
    pub(crate) fn earn(&mut self, time: Duration) {
        self.seconds += time.as_secs_f64();
    }

    pub(crate) fn spend(&mut self, time: Duration) {
        self.seconds -= time.as_secs_f64();
    }

    pub(crate) fn is_positive(&self) -> bool {
        self.seconds > 0.0
    }
}
