//! How far a continuous job is behind its stream: for how long its oldest unpublished window has been complete there.
//!
//! It is elapsed time, and not a difference of event times, so a quiet stream or one of old records shows no lag.

use std::collections::VecDeque;
use std::time::Duration;

use firstlight_model::WindowId;
use firstlight_protocol::Time;

/// Sightings are at least this far apart, and more as the lag grows, so a week's lag takes about a thousand.
const SPACING_MIN: Duration = Duration::from_millis(250);
const SPACINGS_IN_LAG: u32 = 100;

#[derive(Default)]
pub(super) struct Lag {
    /// Since when, by the job's age, the stream has been known to have closed the windows before each of these.
    sightings: VecDeque<(Time, WindowId)>,
}

impl Lag {
    /// Carries on a predecessor's `lag` at the job's `age`, until the window that it was waiting for is published.
    pub(super) fn resuming(age: Time, lag: Duration, first_unpublished: WindowId) -> Lag {
        let sighting = (age.saturating_sub(lag), first_unpublished.saturating_add(1));
        Lag { sightings: VecDeque::from_iter((!lag.is_zero()).then_some(sighting)) }
    }

    /// The lag at the job's `age`, given the first window that is open in the stream, and the job's first unpublished one.
    pub(super) fn advance(&mut self, age: Time, first_open: WindowId, first_unpublished: WindowId) -> Duration {
        while self.sightings.pop_front_if(|(_, closed_before)| *closed_before <= first_unpublished).is_some() {}
        let lag = self.sightings.front().map_or(Duration::ZERO, |(since, _)| age.saturating_sub(*since));
        let spacing = SPACING_MIN.max(lag / SPACINGS_IN_LAG);
        let is_news = |&(since, closed_before): &(Time, WindowId)| first_open > closed_before && age >= since + spacing;
        if first_open > first_unpublished && self.sightings.back().is_none_or(is_news) {
            self.sightings.push_back((age, first_open));
        }
        lag
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_the_wait_of_the_oldest_complete_window() {
        let mut lag = Lag::default();
        let steps = [(0, 5, 5), (10, 6, 5), (20, 7, 5), (30, 7, 6), (40, 7, 7), (1000, 7, 7)];
        let lags = steps.map(|(second, open, unpublished)| lag.advance(Time::from_secs(second), open, unpublished));
        assert_eq!(lags.map(|lag| lag.as_secs()), [0, 0, 10, 10, 0, 0]);
    }

    #[test]
    fn a_job_that_is_stuck_for_a_week_keeps_few_sightings() {
        let mut lag = Lag::default();
        (0..604_800).for_each(|second| _ = lag.advance(Time::from_secs(second), second as WindowId, 0));
        assert!(lag.sightings.len() < 2000);
    }
}
