//! How slowly etcd has lately answered this process, and the waits that follow from that.
//!
//! Invariant: the slower etcd is, the fewer hedges, retries and probes it is sent. One frozen member does not count as
//! slowness, because only the copy of a request that was answered is timed.

use std::time::Duration;

use tokio::time::Instant;

use crate::meta::DEADLINE;

const HEDGE_DELAY_MIN: Duration = Duration::from_millis(250);
/// Leaves a second member half of the deadline.
const HEDGE_DELAY_MAX: Duration = Duration::from_secs(1);

/// The mean is weighted by time, so that one election does not move it far however many requests it holds up.
const MEAN_SPAN: Duration = Duration::from_secs(8);

/// A reply this late shows that other nodes' renewals may have come too late.
const SLOW_REPLY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) struct Latency {
    mean: Duration,
    last: Duration,
    noted_at: Instant,
    /// When a request last ended that was slow, or was not answered.
    pub slow_at: Option<Instant>,
}

impl Latency {
    pub fn new(now: Instant) -> Latency {
        Latency { mean: Duration::ZERO, last: Duration::ZERO, noted_at: now, slow_at: None }
    }

    /// A request has been answered after `delay`. For one that no member answered, give [`DEADLINE`].
    pub fn note(&mut self, now: Instant, delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        let weight = elapsed.min(DEADLINE).div_duration_f64(MEAN_SPAN);
        self.last = delay.min(DEADLINE);
        self.mean = self.mean.mul_f64(1.0 - weight) + self.last.mul_f64(weight);
        if delay >= SLOW_REPLY {
            self.slow_at = Some(now);
        }
    }

    /// How long a request waits before it also goes to the next member.
    pub fn hedge_delay(&self) -> Duration {
        self.mean.mul_f64(1.5).clamp(HEDGE_DELAY_MIN, HEDGE_DELAY_MAX)
    }

    /// The pause before a request is sent again, when it had failed `earlier_errors` times before its last error.
    pub fn retry_pause(&self, earlier_errors: u32) -> Duration {
        self.hedge_delay().min(self.hedge_delay() / 5 * (1 << earlier_errors.min(3)))
    }

    /// How long etcd may go without a request while it has a watch. It is longer than the time between a lease's renewals.
    pub fn probe_period(&self) -> Duration {
        self.hedge_delay() * if self.hedge_delay() == HEDGE_DELAY_MIN { 5 } else { 10 }
    }

    /// How long one member has to show that it still answers.
    pub fn probe_timeout(&self) -> Duration {
        (8 * self.mean).clamp(HEDGE_DELAY_MIN, DEADLINE)
    }

    /// Whether the latest request found a member that was healthy.
    pub fn was_last_prompt(&self) -> bool {
        self.last < SLOW_REPLY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Notes `per_second` requests that each took `delay_ms`, for so many `seconds`.
    fn run(latency: &mut Latency, seconds: u32, per_second: u32, delay_ms: u64) {
        for _ in 0..seconds * per_second {
            latency.note(latency.noted_at + Duration::from_secs(1) / per_second, Duration::from_millis(delay_ms));
        }
    }

    #[test]
    fn waits_grow_with_a_lasting_overload_but_not_with_a_moments_and_then_shrink_again() {
        let mut latency = Latency::new(Instant::now());
        run(&mut latency, 1, 500, 1000);
        assert_eq!(latency.hedge_delay(), HEDGE_DELAY_MIN);
        assert!(latency.slow_at.is_some());

        run(&mut latency, 6, 1, 2000);
        assert_eq!((latency.hedge_delay(), latency.probe_period()), (HEDGE_DELAY_MAX, Duration::from_secs(10)));
        assert_eq!([0, 1, 9].map(|errors| latency.retry_pause(errors).as_millis()), [200, 400, 1000]);

        run(&mut latency, 20, 1, 5);
        assert_eq!((latency.hedge_delay(), latency.retry_pause(0).as_millis()), (HEDGE_DELAY_MIN, 50));
    }
}
