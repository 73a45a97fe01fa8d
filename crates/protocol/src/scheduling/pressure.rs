//! Whether a node has more work than it can keep up with, so that submits must be refused.
//!
//! Refusing is for a standing queue, and never for a rush. It starts with the *large* jobs, those planned with several
//! reducers: they are few, but take most of the time and the memory. Times are by the run queue's clock.
//! `journal/410-refusing-by-cost.md` has the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use super::classes::Class;

/// The time constant of the moving averages.
const RECENT: Duration = Duration::from_secs(10);

/// A node is crowded once it has had this many batch jobs,
pub(super) const CROWD: usize = 32;
/// for this long.
const CROWD_STANDS_AFTER: Duration = Duration::from_secs(5);
/// Refusals shrink the crowd while the overload goes on. So the node stays crowded until it has fewer jobs than this.
const CROWD_ENDS_BELOW: usize = 8;

/// With more of a crowded node than this, openings wait for each other, and add jobs to the queue faster than those finish.
const CROWDED_OPENING_SHARE_MAX: f64 = 0.4;

/// A swamped node takes no more large jobs while this many are opening,
const LARGE_OPENINGS_MAX: usize = 2;
/// or while it has this many in any phase.
const LARGE_JOBS_MAX: usize = 8;

/// A node that has had openings to do for [`CROWD_STANDS_AFTER`] without a break keeps the openings of this many users, or of
/// two for each thread. That leaves no thread idle, and bounds the wait of those that it takes.
const OPENING_USERS_MAX: usize = 16;
/// The openings of this many users for each thread are no rush, so the node does not wait to see whether their queue stands.
/// It would take hundreds more meanwhile. See `journal/902-a-flood-is-no-rush.md`.
const FLOOD_USERS: usize = 128;
/// With fewer openings than this, the node has caught up.
pub(super) const OPENINGS_CAUGHT_UP: usize = 2;

/// How a node's recent time was spent.
#[derive(Default)]
pub(super) struct Pressure {
    pub(super) queued_refresh_share: f64,
    opening_share: f64,
    crowded_for: Duration,
    behind_for: Duration,
}

impl Pressure {
    /// The node has spent `time` on one work item, while it had so many batch `jobs`.
    pub(super) fn charge(&mut self, time: Duration, jobs: usize, is_opening: bool, is_queued_refresh: bool) {
        let weight = time.div_duration_f64(RECENT).min(1.0);
        self.queued_refresh_share += (f64::from(is_queued_refresh) - self.queued_refresh_share) * weight;
        self.opening_share += (f64::from(is_opening) - self.opening_share) * weight;
        let is_crowded = jobs >= if self.has_standing_crowd() { CROWD_ENDS_BELOW } else { CROWD };
        self.crowded_for = if is_crowded { self.crowded_for + time } else { Duration::ZERO };
    }

    /// The node has spent `time` on one work item, while at least so many jobs were opening.
    pub(super) fn count_openings(&mut self, time: Duration, openings: usize) {
        self.behind_for = if openings >= OPENINGS_CAUGHT_UP { self.behind_for + time } else { Duration::ZERO };
    }

    /// A job has arrived. These are the users of the narrow jobs that are opening.
    pub(super) fn on_arrival(&mut self, threads: u32, opening_users: impl Iterator<Item = usize>) {
        if BTreeSet::from_iter(opening_users).len() >= FLOOD_USERS * threads as usize {
            (self.crowded_for, self.behind_for, self.opening_share) = (RECENT, RECENT, 1.0);
        }
    }

    /// Whether one more job must be refused, whoever asks, given the users of those that are opening. Users are counted,
    /// and not jobs, so that no one user can shut out the others.
    pub(super) fn refuses_everyone(&self, threads: u32, opening_users: impl Iterator<Item = usize>) -> bool {
        self.is_swamped()
            && self.behind_for > CROWD_STANDS_AFTER
            && BTreeSet::from_iter(opening_users).len() >= OPENING_USERS_MAX.max(2 * threads as usize)
    }

    /// Whether new jobs have kept arriving faster than the node can finish them.
    pub(super) fn is_swamped(&self) -> bool {
        self.has_standing_crowd() && self.opening_share > CROWDED_OPENING_SHARE_MAX
    }

    /// Whether one more large job must be refused, given the classes of those that the node has.
    pub(super) fn refuses_large_job(&self, large: impl Iterator<Item = Class> + Clone) -> bool {
        let openings = large.clone().filter(|&class| class == Class::Opening);
        self.is_swamped() && (openings.count() >= LARGE_OPENINGS_MAX || large.count() >= LARGE_JOBS_MAX)
    }

    fn has_standing_crowd(&self) -> bool {
        self.crowded_for > CROWD_STANDS_AFTER
    }
}
