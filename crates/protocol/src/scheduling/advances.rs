//! The share of the finishing jobs' time that goes to the briefest of them, ahead of its turn.
//!
//! With equal turns, a rush of brief scans would all end together, as late as the last. One after another, in an order that
//! every node sees alike, the median one ends in half that time, and none waits for a long job's chunks.
//!
//! Invariant: the rest of the time goes by equal turns, so no job starves.

use std::time::Duration;

use firstlight_model::JobId;

const SHARE: f64 = 0.75;

/// Brief jobs save up, or owe, at most this much of their share.
const BALANCE_MAX_S: f64 = 0.05;

#[derive(Default)]
pub(super) struct Advances {
    /// The job whose work item was started last, if that was ahead of its turn.
    granted: Option<JobId>,
    owed_s: f64,
}

impl Advances {
    /// The `briefest` job, if it may run now.
    pub(super) fn grant(&mut self, briefest: Option<JobId>) -> Option<JobId> {
        self.granted = briefest.filter(|_| self.owed_s >= 0.0);
        self.granted
    }

    /// A finishing job has had so much `time`. On a node of several threads this is approximate.
    pub(super) fn charge(&mut self, job: JobId, time: Duration) {
        let owed_s = self.owed_s + time.as_secs_f64() * (SHARE - f64::from(self.granted == Some(job)));
        self.owed_s = owed_s.clamp(-BALANCE_MAX_S, BALANCE_MAX_S);
    }
}
