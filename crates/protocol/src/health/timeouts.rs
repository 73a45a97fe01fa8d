//! The one table of how long a node waits before it takes another to be dead or slow.
//!
//! These are the waits on a calm cluster. Under load they are multiplied, by [`Health::stretch`] for messages and by
//! `Health::allowance` for work. `docs/operations.md` has the same table for operators.

use std::time::Duration;

#[cfg(doc)]
use super::Health;

/// How often a node's state machines are given the time, if no event comes first. It is not scaled.
pub const TICK: Duration = Duration::from_millis(100);

/// The timeouts of failure detection. Every node of a cluster should have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// A peer that has been quiet for this long is pinged, and again after each such period.
    pub ping: Duration,
    /// After this much quiet a peer is overdue.
    pub overdue: Duration,
    /// This much quiet is enough if there is other evidence: an expired lease, or another node's suspicion.
    pub corroborated_silence: Duration,
    /// After this much quiet a peer is suspected.
    pub suspicion: Duration,
    /// After this much quiet a peer is dead, and calls to it fail. It also has this long to confirm an assignment.
    pub silence: Duration,
    /// How long a node's lease outlives the node.
    pub lease: Duration,
    /// A reducer to which every send or pull has failed for this long is unreachable.
    pub unreachable: Duration,
    /// A starved node keeps its reducers until an answer is this late, and a rebuild waits this long for its parcels.
    pub starvation: Duration,
    /// No chunk, slice, fetch or partial result counts as slow before this.
    pub straggler: Duration,
    /// Once half of the nodes have mapped their lanes of a sample, the rest have half this long before others race them, or a
    /// sixth of it in a narrow round.
    pub lane: Duration,
    /// No run of a stage counts as slow before this.
    pub stage: Duration,
    /// One stall can spoil a node's map rate for a report or two, so a map task must lag for this long.
    pub lag: Duration,
    /// Once the other nodes have finished their parts of a scan, the rest may wait this long for one that is only busy.
    pub last_maps: Duration,
    /// Nodes that have finished take the last chunks of a wide scan if that should save this much.
    pub tail: Duration,
    /// How long a node that failed or straggled is given no work in that job. It doubles with each exclusion.
    pub exclusion: Duration,
    /// The period in which a job may leave only a few nodes for slowness.
    pub move_budget: Duration,
    /// A follower that has had no update for this long reads the job state: its coordinator may be deposed unawares.
    pub recheck: Duration,
    /// The same, if the coordinator is suspected, so that a successor is probably on its way.
    pub suspect_recheck: Duration,
    /// A follower that cannot reach a live coordinator for this long is itself cut off. It is longer than a lease.
    pub follower_outage: Duration,
    /// A stream's sequencer that stores nothing for this long is replaced. A healthy one does every 1.5 s.
    pub sequencer_stall: Duration,
    /// A node gives up its roles if an object store does not answer it in this time, and answers a peer in half of it.
    pub store_probe: Duration,
}

impl Timeouts {
    /// The table, with every entry multiplied by `scale`.
    pub fn scaled(scale: f64) -> Timeouts {
        let millis = |millis: u32| Duration::from_millis((f64::from(millis) * scale) as u64);
        Timeouts {
            ping: millis(500),
            overdue: millis(700),
            corroborated_silence: millis(900),
            suspicion: millis(1250),
            silence: millis(2000),
            lease: millis(3000),
            unreachable: millis(4000),
            starvation: millis(1000),
            straggler: millis(3000),
            lane: millis(200),
            stage: millis(2000),
            lag: millis(1200),
            last_maps: millis(30_000),
            tail: millis(300),
            exclusion: millis(30_000),
            move_budget: millis(10_000),
            recheck: millis(1500),
            suspect_recheck: millis(250),
            follower_outage: millis(3500),
            sequencer_stall: millis(4000),
            store_probe: millis(1500),
        }
    }

    /// How long to wait for one of several similar operations, when the median one took `usual`.
    ///
    /// Each step of `backoff_exponent`, such as having been as slow elsewhere, multiplies the timeout by four.
    pub(crate) fn for_straggler(&self, usual: Duration, backoff_exponent: u32) -> Duration {
        self.straggler.max(usual * 5) * backoff(backoff_exponent)
    }

    /// How long a scan's last map tasks may wait in a busy node's queue, when a chunk takes `usual` elsewhere.
    pub(crate) fn for_last_maps(&self, usual: Duration, backoff_exponent: u32) -> Duration {
        self.last_maps.max(usual * 5) * backoff(backoff_exponent)
    }

    /// What a speculative run in a scan's tail must save. Chunks that have straggled before are probably just large.
    pub(crate) fn for_tail(&self, backoff_exponent: u32) -> Duration {
        self.tail * backoff(backoff_exponent)
    }

    /// How long a run of a stage may stall, when half of the runs with as much to read took only `usual`.
    ///
    /// This is shorter than [`Self::for_straggler`], which must allow for partitions of unequal size. Also, a job with
    /// stages has already paused for twice the length of an answer.
    pub(crate) fn for_stage(&self, usual: Duration, backoff_exponent: u32) -> Duration {
        self.stage.max(usual * 3) * backoff(backoff_exponent)
    }

    /// How late an answer may be before a reducer leaves a starved node. A partition that spills much could slow any
    /// node, so this backs off with each of its `slow_moves`.
    pub(crate) fn for_starved_node(&self, slow_moves: u32) -> Duration {
        self.starvation * backoff(slow_moves)
    }
}

impl Default for Timeouts {
    fn default() -> Timeouts {
        Timeouts::scaled(1.0)
    }
}

fn backoff(exponent: u32) -> u32 {
    4u32.pow(exponent.min(6))
}
