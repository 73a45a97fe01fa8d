//! How long a cancelled job waits for its last estimate, before it stops without one.
//!
//! A successor must compute that estimate again. On a busy cluster that is slow, but the job may also have been cancelled
//! precisely because the computation never ends.

use std::time::Duration;

use firstlight_protocol::Time;

/// The longest wait in which nothing is recomputed or fetched.
const STALL_MAX: Duration = Duration::from_secs(30);

/// The longest wait in all.
const WAIT_MAX: Duration = Duration::from_secs(120);

/// A coordinator stores its job state more often than this. A longer gap is an outage of the metadata store or a pause of
/// this node, in which no recovery can advance, and so the rest of it does not count.
const GAP_MAX: Duration = Duration::from_secs(5);

pub(super) struct StopTimer {
    stored_at: Time,
    waited: Duration,
    stalled: Duration,
    recovery_steps: u64,
}

impl StopTimer {
    pub(super) fn new(now: Time) -> StopTimer {
        StopTimer { stored_at: now, waited: Duration::ZERO, stalled: Duration::ZERO, recovery_steps: 0 }
    }

    /// Whether to give up, now that a job state with this count of recomputed chunks and fetches has been stored.
    pub(super) fn has_expired(&mut self, now: Time, recovery_steps: u64) -> bool {
        let gap = (now - std::mem::replace(&mut self.stored_at, now)).min(GAP_MAX);
        let has_advanced = std::mem::replace(&mut self.recovery_steps, recovery_steps) != recovery_steps;
        self.waited += gap;
        self.stalled = if has_advanced { Duration::ZERO } else { self.stalled + gap };
        self.stalled > STALL_MAX || self.waited > WAIT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_job_waits_while_its_recovery_advances_but_not_for_ever() {
        let expiry = |advances_until: u64| {
            let mut timer = StopTimer::new(Time::ZERO);
            (0..).find(|&second| timer.has_expired(Duration::from_secs(second), second.min(advances_until)))
        };
        assert_eq!([0, 40, 1000].map(expiry), [Some(31), Some(71), Some(121)]);
    }

    #[test]
    fn an_outage_of_the_metadata_store_does_not_use_up_the_wait() {
        let mut timer = StopTimer::new(Time::ZERO);
        let mut stored_at = (0..3).chain(600..);
        assert_eq!(stored_at.find(|&second| timer.has_expired(Duration::from_secs(second), 0)), Some(624));
    }
}
