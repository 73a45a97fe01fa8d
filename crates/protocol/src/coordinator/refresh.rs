//! When the next refresh is due.
//!
//! A refresh is wanted once a period, but making an answer takes threads away from mapping. So the more an answer
//! costs (its *effort*: the time from its cut to its completion), the further apart answers are spaced.

use std::time::Duration;

use crate::Time;

/// Answers are spaced by this many times their effort,
const SPACING_PER_EFFORT: u32 = 8;
/// but by no more than this, nor more than four periods.
const SPACING_MAX: Duration = Duration::from_secs(4);

/// If answers would then take over a third of the job's time, they are spaced to keep to a third, up to this far apart.
const COSTLY_SPACING_MAX: Duration = Duration::from_secs(7);

/// An answer that takes longer than this cannot be on time anyway. The job then maps for as long before the next.
const OVERLONG_EFFORT: Duration = Duration::from_secs(10);

/// After running its stages, a job pauses for this many times as long, so estimates take at most a third of its time.
const PAUSE_PER_STAGED_EFFORT: u32 = 2;

/// The earliest times for the next cut.
pub(super) struct RefreshTimer {
    period: Duration,
    due: Time,
    /// Until then, only the final cut may be made.
    paused_until: Time,
}

impl RefreshTimer {
    pub(super) fn new(now: Time, period: Duration) -> RefreshTimer {
        RefreshTimer { period, due: now + period, paused_until: Time::ZERO }
    }

    pub(super) fn on_answered(&mut self, now: Time, effort: Duration, after_recovery: bool) {
        // After a recovery the client has waited long enough, and this answer's effort says nothing of the next one's.
        self.due = if after_recovery { now } else { now + self.spacing(effort).saturating_sub(effort) };
    }

    pub(super) fn pause_after_stages(&mut self, now: Time, effort: Duration) {
        self.paused_until = now + effort * PAUSE_PER_STAGED_EFFORT;
    }

    pub(super) fn on_cut(&mut self) {
        self.paused_until = Time::ZERO;
    }

    pub(super) fn is_due(&self, now: Time) -> bool {
        now >= self.due
    }

    pub(super) fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }

    pub(super) fn deadlines(&self) -> [Time; 2] {
        [self.due, self.paused_until]
    }

    /// The time from one cut to the next, if an answer takes `effort`.
    fn spacing(&self, effort: Duration) -> Duration {
        let usual = (effort * SPACING_PER_EFFORT).min(SPACING_MAX).min(4 * self.period);
        let costly = (effort * 3).min(COSTLY_SPACING_MAX).min(8 * self.period);
        // Whatever the caps, answers made back to back would take all the threads, and each would add few chunks.
        let least = match effort {
            _ if effort > OVERLONG_EFFORT => effort * 2,
            _ if effort > SPACING_MAX => effort * 5 / 4,
            _ => Duration::ZERO,
        };
        self.period.max(usual).max(costly).max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::at;

    #[test]
    fn costlier_answers_are_spaced_further_apart_except_after_a_recovery() {
        let mut timer = RefreshTimer::new(at(0), at(1000));
        let spacings = [10, 250, 1000, 2000, 6000, 11_000].map(|effort| timer.spacing(at(effort)).as_millis());
        assert_eq!(spacings, [1000, 2000, 4000, 6000, 7500, 22_000]);
        timer.on_answered(at(5000), at(2000), false);
        assert!(!timer.is_due(at(8999)) && timer.is_due(at(9000)));
        timer.on_answered(at(5000), at(2000), true);
        assert!(timer.is_due(at(5000)));
    }
}
