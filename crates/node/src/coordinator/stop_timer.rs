//! How long a cancelled job waits for its last estimate, before it stops without one.
//!
//! A successor must compute that estimate again. On a busy cluster that is slow, but the job may also have been cancelled
//! precisely because the computation never ends.

use std::time::Duration;

use firstlight_protocol::{REFRESH_MAX, Time};

/// The longest wait. A recovery that shows no progress gets as long, since one step of it can take most of that.
const WAIT_MAX: Duration = Duration::from_secs(120);

/// A job that has shuffled this much holds memory that others need, and rebuilding its state would keep many nodes busy.
/// So it gets only as long as any refresh.
const HEAVY_SHUFFLE_BYTES: u64 = 2 << 30;

/// A coordinator stores its job state more often than this. A longer gap is an outage of the metadata store or a pause of
/// this node, in which no recovery can advance, and so the rest of it does not count.
const GAP_MAX: Duration = Duration::from_secs(5);

pub(super) struct StopTimer {
    stored_at: Time,
    waited: Duration,
}

impl StopTimer {
    pub(super) fn new(now: Time) -> StopTimer {
        StopTimer { stored_at: now, waited: Duration::ZERO }
    }

    /// Whether to give up, now that a job state has been stored.
    pub(super) fn has_expired(&mut self, now: Time, shuffle_bytes: u64) -> bool {
        self.waited += (now - std::mem::replace(&mut self.stored_at, now)).min(GAP_MAX);
        self.waited > if shuffle_bytes < HEAVY_SHUFFLE_BYTES { WAIT_MAX } else { REFRESH_MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_job_waits_for_a_slow_recovery_but_not_for_ever() {
        let mut timer = StopTimer::new(Time::ZERO);
        assert_eq!((0..).find(|&second| timer.has_expired(Duration::from_secs(second), 0)), Some(121));
    }

    #[test]
    fn a_cancelled_job_with_large_state_waits_only_as_long_as_for_a_refresh() {
        let mut timer = StopTimer::new(Time::ZERO);
        assert_eq!((0..).find(|&second| timer.has_expired(Duration::from_secs(second), 10 << 30)), Some(11));
    }

    #[test]
    fn an_outage_of_the_metadata_store_does_not_use_up_the_wait() {
        let mut timer = StopTimer::new(Time::ZERO);
        let mut stored_at = (0..3).chain(600..);
        assert_eq!(stored_at.find(|&second| timer.has_expired(Duration::from_secs(second), 0)), Some(714));
    }
}
