//! Whether a node has more work than it can keep up with, so that submits must be refused.
//!
//! Refusing is for a standing queue, and never for a rush. Times are by the run queue's clock.

use std::time::Duration;

/// The time constant of the moving averages.
const RECENT: Duration = Duration::from_secs(10);

/// A node is crowded once it has had this many batch jobs,
pub(super) const CROWD: usize = 32;
/// for this long.
const CROWD_STANDS_AFTER: Duration = Duration::from_secs(5);

/// With more of a crowded node than this, openings wait for each other, and add jobs to the queue faster than those finish.
const CROWDED_OPENING_SHARE_MAX: f64 = 0.4;

/// How a node's recent time was spent.
#[derive(Default)]
pub(super) struct Pressure {
    pub(super) queued_refresh_share: f64,
    opening_share: f64,
    crowded_for: Duration,
}

impl Pressure {
    /// The node has spent `time` on one work item.
    pub(super) fn charge(&mut self, time: Duration, is_crowded: bool, is_opening: bool, is_queued_refresh: bool) {
        let weight = time.div_duration_f64(RECENT).min(1.0);
        self.queued_refresh_share += (f64::from(is_queued_refresh) - self.queued_refresh_share) * weight;
        self.opening_share += (f64::from(is_opening) - self.opening_share) * weight;
        self.crowded_for = if is_crowded { self.crowded_for + time } else { Duration::ZERO };
    }

    /// Whether new jobs have kept arriving faster than the node can finish them.
    pub(super) fn is_swamped(&self) -> bool {
        self.crowded_for > CROWD_STANDS_AFTER && self.opening_share > CROWDED_OPENING_SHARE_MAX
    }
}
