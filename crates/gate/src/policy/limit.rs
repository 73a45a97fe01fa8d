//! How many requests may be in flight: delay-based congestion control, after Swift (Kumar et al., SIGCOMM 2020).
//!
//! Once a round trip, the limit is scaled so as to bring the service's queueing delay to a target. Nodes do not
//! coordinate. They all see the same delay, and a node with a larger limit has a lower target, so they settle on equal
//! shares. A limit below one means a pause after each request, so a thousand nodes need not keep a thousand in flight.

use std::time::Duration;

use crate::{Priority, Settings, Time};

const LIMIT_MIN: f64 = 1.0 / 16.0;
const LIMIT_MAX: f64 = 512.0;
/// A round at most doubles or halves the limit.
const SCALE_MAX: f64 = 2.0;

/// The longest pause between requests, and so the longest that a node takes to notice that a service is back.
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// The base delay is the least that has been seen. It creeps up by this share of the time for which a delay holds
/// requests back, so that a service that has become slower for good is not taken to be overloaded for ever. The rate is
/// fixed because nodes must agree: one whose base is higher than the others' takes their shares.
const BASE_CREEP: f64 = 0.005;
/// The creep ends here, or an overload that never let up would have a queue that never stopped growing.
const BASE_CREEP_MAX: Duration = Duration::from_secs(2);

/// Occasional failures say nothing about load. Above this share of recent attempts, the service is shedding it.
const FAILURE_SHARE_MAX: f64 = 1.0 / 3.0;
const FAILURE_SHARE_GAIN: f64 = 1.0 / 8.0;

pub(super) struct Limit {
    settings: Settings,
    value: f64,
    paused_until: Time,
    /// The service's delay when it has no queue. Unknown until the first answer.
    base_delay: Option<Duration>,
    /// A moving average of the share of attempts that failed.
    failure_share: f64,
    round: Round,
}

/// A round lasts until an attempt that was sent in it has ended, and so has shown the effect of the last change.
#[derive(Default)]
struct Round {
    began: Time,
    /// A standing queue delays every request, so the least delay measures it, and ignores outliers.
    least_delay: Option<Duration>,
    has_failure: bool,
    /// Whether the limit held a request back. One that is not being used is not raised.
    was_reached: bool,
}

impl Limit {
    pub(super) fn new(settings: Settings) -> Limit {
        Limit {
            settings,
            value: settings.initial_limit,
            paused_until: Time::ZERO,
            base_delay: None,
            failure_share: 0.0,
            round: Round::default(),
        }
    }

    pub(super) fn value(&self) -> f64 {
        self.value
    }

    /// Whether a request that is waiting may be sent now.
    pub(super) fn admits(&mut self, now: Time, in_flight: usize) -> bool {
        let admits = now >= self.paused_until && in_flight < (self.value as usize).max(1);
        self.round.was_reached |= !admits;
        admits
    }

    /// Whether so many recent attempts have failed that the service seems to be shedding load.
    pub(super) fn is_shedding(&self) -> bool {
        self.failure_share > FAILURE_SHARE_MAX
    }

    /// The gate has been idle, so a high limit is out of date. Many nodes would otherwise start a job with a burst.
    pub(super) fn on_restart(&mut self) {
        self.value = self.value.min(self.settings.initial_limit);
    }

    /// An attempt was answered. Up to `transfer_time` of its delay is put down to its size.
    pub(super) fn on_answer(&mut self, now: Time, sent_at: Time, priority: Priority, transfer_time: Duration) {
        self.base_delay = Some(self.base_delay.unwrap_or(Duration::MAX).min(now - sent_at));
        let delay = (now - sent_at).saturating_sub(transfer_time);
        self.round.least_delay = Some(self.round.least_delay.map_or(delay, |least| least.min(delay)));
        self.failure_share -= FAILURE_SHARE_GAIN * self.failure_share;
        self.on_end(now, sent_at, priority, now - sent_at);
    }

    pub(super) fn on_failure(&mut self, now: Time, sent_at: Time, priority: Priority) {
        self.round.has_failure = true;
        self.failure_share += FAILURE_SHARE_GAIN * (1.0 - self.failure_share);
        // A refusal can take no time at all, and a pause in proportion to that would be none.
        self.on_end(now, sent_at, priority, self.settings.target_delay.max(now - sent_at));
    }

    fn on_end(&mut self, now: Time, sent_at: Time, priority: Priority, round_trip: Duration) {
        if sent_at >= self.round.began {
            let ceiling = if self.round.was_reached { LIMIT_MAX } else { self.value.max(self.settings.initial_limit) };
            let scale = self.scale();
            self.value = (self.value * scale).clamp(LIMIT_MIN, ceiling);
            if self.round.was_reached && !self.round.has_failure && scale < SCALE_MAX {
                let creep = (now - self.round.began).min(round_trip + PAUSE_MAX).mul_f64(BASE_CREEP);
                self.base_delay = self.base_delay.map(|base| (base + creep).min(BASE_CREEP_MAX.max(base)));
            }
            self.round = Round { began: now, ..Round::default() };
        }
        let pause_until = now + round_trip.mul_f64((1.0 / self.value - 1.0).max(0.0)).min(PAUSE_MAX);
        // Vital requests never pause. If each began a pause for the others, a steady run of them would shut those out.
        self.paused_until = if priority == Priority::Vital { pause_until.min(self.paused_until) } else { pause_until };
    }

    /// The factor by which the round that has just ended changes the limit.
    fn scale(&self) -> f64 {
        if self.round.has_failure && self.is_shedding() {
            return 1.0 / SCALE_MAX;
        }
        let Some((delay, base)) = self.round.least_delay.zip(self.base_delay) else { return 1.0 };
        let target = self.settings.target_delay.mul_f64(0.25 + 0.75 / self.value.sqrt());
        if delay < base + target / 2 { SCALE_MAX } else { (base + target).div_duration_f64(delay).max(1.0 / SCALE_MAX) }
    }
}
