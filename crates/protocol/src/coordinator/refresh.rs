//! When the next refresh is due.
//!
//! A refresh is wanted once a period, but making an answer takes threads away from mapping. So the more an answer
//! costs (its *effort*: the time from its cut to its completion), the further apart answers are spaced. That spacing
//! gives way to the deadline: the next cut is timed backwards from it, by what collecting and answering last took.

use std::time::Duration;

use crate::spec::PLANNED_GAP;
use crate::{REFRESH_MAX, Time};

/// Answers are spaced by this many times their effort,
const SPACING_PER_EFFORT: u32 = 8;
/// but by no more than this, nor more than four periods.
const SPACING_MAX: Duration = Duration::from_secs(4);

/// Answers that would then take over a third of the job's time are spaced to keep to a third, if the deadline allows.
const COSTLY_SPACING_PER_EFFORT: u32 = 3;

/// An answer that takes most of [`PLANNED_GAP`] may use this much, so that the job can map between answers.
const STRETCHED_GAP: Duration = Duration::from_secs(8);

/// The earliest times for the next cut.
pub(super) struct RefreshTimer {
    period: Duration,
    due: Time,
    /// Until then, only the final cut may be made.
    paused_until: Time,
    /// How long after it was due the last cut was made.
    collecting: Duration,
    last_effort: Duration,
}

impl RefreshTimer {
    pub(super) fn new(now: Time, period: Duration) -> RefreshTimer {
        let (collecting, last_effort) = Default::default();
        RefreshTimer { period, due: now + period, paused_until: Time::ZERO, collecting, last_effort }
    }

    /// Times the next cut. If the job `pauses`, as it does after its stages, none is made early either.
    pub(super) fn on_answered(&mut self, now: Time, effort: Duration, after_recovery: bool, pauses: bool) {
        // After a recovery the client has waited long enough, and this answer's effort says nothing of the next one's.
        if after_recovery {
            self.due = now;
            return;
        }
        let usual = (effort * SPACING_PER_EFFORT).min(SPACING_MAX).min(4 * self.period);
        let costly = (effort * COSTLY_SPACING_PER_EFFORT).min(8 * self.period);
        self.due = now + self.rest(self.period.max(usual).max(costly), effort);
        if pauses {
            self.paused_until = now + self.rest(effort * COSTLY_SPACING_PER_EFFORT, effort);
        }
        self.last_effort = effort;
    }

    pub(super) fn on_cut(&mut self, now: Time) {
        self.collecting = now.saturating_sub(self.due.max(self.paused_until));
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

    /// The time from an answer that took `effort` until the next cut is due, if cuts are wanted `spacing` apart.
    fn rest(&self, spacing: Duration, effort: Duration) -> Duration {
        let left_of = |gap: Duration| gap.saturating_sub(self.collecting + effort);
        // One long answer may have waited for a fault to pass. Only two in a row show what answers cost.
        let cost = effort.min(self.last_effort);
        // Answers made back to back would take all the threads, and each would add few chunks.
        let least = match cost {
            // Such an answer cannot be on time anyway.
            _ if cost > REFRESH_MAX => cost,
            _ if cost > SPACING_MAX => left_of(STRETCHED_GAP).clamp(cost / 8, cost / 4),
            _ => Duration::ZERO,
        };
        spacing.saturating_sub(effort).min(left_of(PLANNED_GAP.max(self.period))).max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::at;

    /// The milliseconds from the last of these answers until the next cut may be made.
    fn rest_after(efforts: &[u64], collecting: u64, pauses: bool) -> u128 {
        let (mut timer, mut now) = (RefreshTimer::new(at(0), at(1000)), at(0));
        for &effort in efforts {
            let cut_at = timer.due.max(timer.paused_until) + at(collecting);
            timer.on_cut(cut_at);
            now = cut_at + at(effort);
            timer.on_answered(now, at(effort), false, pauses);
        }
        (timer.due.max(timer.paused_until) - now).as_millis()
    }

    #[test]
    fn costlier_answers_are_spaced_further_apart_except_after_a_recovery() {
        let efforts = [10, 250, 1000, 2000, 6000, 11_000];
        let spacings = efforts.map(|effort| u128::from(effort) + rest_after(&[effort; 2], 0, false));
        assert_eq!(spacings, [1000, 2000, 4000, 6000, 7500, 22_000]);
        let mut timer = RefreshTimer::new(at(0), at(1000));
        timer.on_answered(at(5000), at(2000), false, false);
        assert!(!timer.is_due(at(8999)) && timer.is_due(at(9000)));
        timer.on_answered(at(5000), at(2000), true, false);
        assert!(timer.is_due(at(5000)));
    }

    #[test]
    fn the_next_cut_is_timed_backwards_from_the_deadline() {
        assert_eq!(rest_after(&[2000; 2], 3000, false), 1000);
        for effort in (0..8800).step_by(100) {
            assert!(u128::from(effort) + rest_after(&[effort; 2], 0, true) < REFRESH_MAX.as_millis(), "{effort}");
        }
    }

    #[test]
    fn an_answer_that_waited_for_an_outage_is_not_followed_by_as_long_a_silence() {
        assert_eq!([false, true].map(|pauses| rest_after(&[100, 600_000], 0, pauses)), [0, 0]);
    }
}
