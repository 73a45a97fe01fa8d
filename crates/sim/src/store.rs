//! The metadata store and the shared store, and the unreliable way to them.
//!
//! Invariant: each request takes effect at one instant, or never. That may be after its sender has given up on it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use firstlight_model::{ChunkId, Label, NodeId};
use firstlight_protocol::{Digest, EpochStart, JobState, ReduceTask, Time, Timeouts};

use crate::checks::Answer;
use crate::rng::millis;
use crate::windows::Saved;
use crate::world::World;

/// How long a node waits for the store before it gives a request up.
const REQUEST_TIMEOUT: Duration = millis(1000);

/// Counts the writes of the job state. Zero is before the first.
pub(crate) type Version = u64;

#[derive(Default)]
pub(crate) struct Store {
    job_state: Option<Rc<JobState>>,
    version: Version,
    /// The node that was last known to coordinate the job, until the job is known to have ended.
    pub(crate) hint: Option<NodeId>,
    /// By seat, its latest life and when that loses its lease.
    leases: BTreeMap<u32, (NodeId, Time)>,
    /// The holders of leases, and the time until which none can lapse.
    members: (Rc<[NodeId]>, Time),
    /// By epoch, the answer that its coordinator meant to end the job with.
    pub(crate) results: BTreeMap<u32, Option<Rc<Answer>>>,
    /// The saved windows, by number and epoch.
    pub(crate) windows: BTreeMap<(u64, u32), Saved>,
    /// Where each epoch's windows start, sorted.
    pub(crate) epoch_starts: Vec<EpochStart>,
    /// For each reducer, its whole state at some cut, and then what it has gained since.
    pub(crate) checkpoints: BTreeMap<ReduceTask, Vec<Checkpoint>>,
}

#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub(crate) label: Label,
    pub(crate) digest: Digest,
    pub(crate) chunks: Vec<ChunkId>,
}

impl Store {
    pub(crate) fn job_state(&self) -> Option<&Rc<JobState>> {
        self.job_state.as_ref()
    }

    pub(crate) fn read(&self) -> (Version, Option<Rc<JobState>>) {
        (self.version, self.job_state.clone())
    }

    /// Rule 5: stores `job_state` only in place of `previous`. Says whether it did.
    pub(crate) fn replace(&mut self, previous: Version, job_state: Rc<JobState>) -> bool {
        if self.version != previous {
            return false;
        }
        self.version += 1;
        self.job_state = Some(job_state);
        true
    }

    pub(crate) fn renew_lease(&mut self, now: Time, node: NodeId) {
        let was_member = self.holds_lease(now, node);
        let lease = self.leases.entry(node.seat).or_insert((node, now));
        *lease = (*lease).max((node, now + Timeouts::default().lease));
        if !was_member {
            self.members.1 = Time::ZERO;
        }
    }

    pub(crate) fn holds_lease(&self, now: Time, node: NodeId) -> bool {
        self.leases.get(&node.seat).is_some_and(|&(holder, until)| holder == node && now < until)
    }

    pub(crate) fn members(&mut self, now: Time) -> Rc<[NodeId]> {
        if now >= self.members.1 {
            let held = self.leases.values().filter(|(_, until)| now < *until);
            let first_lapse = held.clone().map(|&(_, until)| until).min().unwrap_or(now);
            self.members = (held.map(|&(node, _)| node).collect(), first_lapse);
        }
        self.members.0.clone()
    }
}

impl World {
    /// Has the store run `request`, and then `node` run `on_end` with the result, or with none if it never learns it.
    pub(crate) fn ask_store<T: 'static>(
        &mut self,
        node: NodeId,
        request: impl FnOnce(&mut World) -> T + 'static,
        on_end: impl FnOnce(&mut World, Option<T>) + 'static,
    ) {
        if !self.reaches_store(node) {
            return self.on(node, REQUEST_TIMEOUT, |world| on_end(world, None));
        }
        // The request times out, and yet takes effect: before the timeout, or after it.
        if self.hazard(self.scenario.hazards.store_doubt_percent) {
            let delay = self.rng.up_to(2 * REQUEST_TIMEOUT);
            self.after(delay, |world| drop(request(world)));
            return self.on(node, REQUEST_TIMEOUT, |world| on_end(world, None));
        }
        let each_way = self.rng.about(self.scenario.store_latency / 2);
        self.after(each_way, move |world| {
            let result = request(world);
            match world.reaches_store(node) {
                true => world.on(node, each_way, |world| on_end(world, Some(result))),
                false => world.on(node, REQUEST_TIMEOUT, |world| on_end(world, None)),
            }
        });
    }

    fn reaches_store(&self, node: NodeId) -> bool {
        self.node(node).active_faults.no_store <= self.now
    }
}
