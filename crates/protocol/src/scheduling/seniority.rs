//! The share of the openings' time that goes to the oldest of them.
//!
//! By cost alone, the costliest opening would wait for a moment with no other, which on a busy node may never come. But
//! in a backlog, each second for one that is late already makes many cheaper ones late too. So the share shrinks as the
//! backlog grows. `journal/511-the-first-seconds-of-an-overload.md` has the measurements.

use std::time::Duration;

use firstlight_model::JobId;

/// An opening is *old* from this age on.
const OLD_AGE: Duration = Duration::from_millis(400);

/// The oldest opening has this share while no more than `FEW` are old, and less in proportion as more are.
const SHARE_MAX: f64 = 0.5;
const FEW: usize = 4;

/// The oldest opening saves up, or owes, at most this much of its share.
const BALANCE_MAX_S: f64 = 0.02;

#[derive(Clone, Copy, Default)]
pub(super) struct Seniority {
    oldest: Option<JobId>,
    /// How many old openings were last found waiting.
    old_openings: usize,
    owed_s: f64,
}

impl Seniority {
    /// The same balance, for the openings that wait now: each one's place in the order of submits, its id, and its age.
    pub(super) fn among(self, openings: impl Iterator<Item = (u64, JobId, Duration)> + Clone) -> Seniority {
        let old = openings.filter(|&(.., age)| age >= OLD_AGE);
        Seniority { old_openings: old.clone().count(), oldest: old.min().map(|(_, job, _)| job), ..self }
    }

    pub(super) fn owed_job(&self) -> Option<JobId> {
        self.oldest.filter(|_| self.owed_s > 0.0)
    }

    /// An opening has had so much `time`.
    pub(super) fn charge(&mut self, job: JobId, time: Duration) {
        let share = SHARE_MAX * FEW as f64 / self.old_openings.max(FEW) as f64;
        let owed_s = self.owed_s + time.as_secs_f64() * (share - f64::from(self.oldest == Some(job)));
        self.owed_s = owed_s.clamp(-BALANCE_MAX_S, BALANCE_MAX_S);
    }
}
