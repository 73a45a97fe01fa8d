//! How long a cancelled job waits for its last estimate, before it stops without one.
//!
//! A successor must compute that estimate again. On a busy cluster that is slow, but the job may also have been cancelled
//! precisely because the computation never ends.

use std::time::Duration;

use firstlight_protocol::Time;

/// The longest wait in which no chunk is recomputed.
const STALL_MAX: Duration = Duration::from_secs(30);

/// The longest wait in all.
const WAIT_MAX: Duration = Duration::from_secs(120);

pub(super) struct StopTimer {
    began: Time,
    advanced: Time,
    chunks_recomputed: u64,
}

impl StopTimer {
    pub(super) fn new(now: Time) -> StopTimer {
        StopTimer { began: now, advanced: now, chunks_recomputed: 0 }
    }

    /// Whether to give up, given the job's count of recomputed chunks.
    pub(super) fn has_expired(&mut self, now: Time, chunks_recomputed: u64) -> bool {
        if std::mem::replace(&mut self.chunks_recomputed, chunks_recomputed) != chunks_recomputed {
            self.advanced = now;
        }
        now - self.advanced > STALL_MAX || now - self.began > WAIT_MAX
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
}
