//! What limits retries and hedges: their budget, and the time after which an attempt counts as slow.

use std::time::Duration;

use crate::Time;

const REPEATS_PER_ANSWER: f64 = 0.1;
const SAVED_REPEATS_MAX: f64 = 20.0;

/// A token bucket, which retries and hedges share.
pub(super) struct RepeatBudget {
    tokens: f64,
    spare_per_second: f64,
    refilled_at: Time,
}

impl RepeatBudget {
    pub(super) fn new(spare_per_second: f64) -> RepeatBudget {
        RepeatBudget { tokens: SAVED_REPEATS_MAX, spare_per_second, refilled_at: Time::ZERO }
    }

    pub(super) fn on_answer(&mut self) {
        self.tokens = SAVED_REPEATS_MAX.min(self.tokens + REPEATS_PER_ANSWER);
    }

    /// Takes a token, if there is one.
    pub(super) fn spend(&mut self, now: Time) -> bool {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.tokens = SAVED_REPEATS_MAX.min(self.tokens + self.spare_per_second * elapsed.as_secs_f64());
        let has_token = self.tokens >= 1.0;
        self.tokens -= f64::from(has_token);
        has_token
    }
}

/// The mean and deviation of the service's delay, kept as TCP keeps them for its retransmission timer (RFC 6298).
pub(super) struct UsualDelay {
    mean: Duration,
    deviation: Duration,
}

impl UsualDelay {
    pub(super) const UNKNOWN: UsualDelay =
        UsualDelay { mean: Duration::from_millis(100), deviation: Duration::from_millis(25) };

    pub(super) fn observe(&mut self, delay: Duration) {
        self.deviation = (3 * self.deviation + self.mean.abs_diff(delay)) / 4;
        self.mean = (7 * self.mean + delay) / 8;
    }

    /// A delay that few attempts exceed.
    pub(super) fn bound(&self) -> Duration {
        const BOUND_MIN: Duration = Duration::from_millis(20);
        (self.mean + 4 * self.deviation).max(2 * self.mean).max(BOUND_MIN)
    }
}
