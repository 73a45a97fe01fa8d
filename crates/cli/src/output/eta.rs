//! Estimates a job's remaining time, by extrapolating the recent growth of its coverage.

use std::collections::VecDeque;
use std::time::Duration;

/// Long enough to even out the refreshes, and short enough to notice other jobs coming and going.
const SAMPLE_WINDOW: Duration = Duration::from_secs(20);

/// Recent coverages, each with the time at which it was seen.
#[derive(Default)]
pub struct Eta {
    samples: VecDeque<(Duration, f64)>,
}

impl Eta {
    pub fn record(&mut self, now: Duration, coverage: f64) {
        self.samples.push_back((now, coverage));
        while self.samples.len() > 2 && now - self.samples[0].0 > SAMPLE_WINDOW {
            self.samples.pop_front();
        }
    }

    /// The estimated time left. `None` until two coverages have been recorded, and once the job is overdue.
    pub fn time_left(&self, now: Duration) -> Option<Duration> {
        let (&(first_time, first), &(last_time, last)) = (self.samples.front()?, self.samples.back()?);
        let seconds = (1.0 - last) * (last_time - first_time).as_secs_f64() / (last - first);
        Duration::try_from_secs_f64(seconds).ok()?.checked_sub(now - last_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_follows_the_recent_pace_and_counts_down() {
        let at = Duration::from_secs;
        let mut eta = Eta::default();
        eta.record(at(0), 0.0);
        assert_eq!(eta.time_left(at(1)), None);
        eta.record(at(100), 0.25);
        eta.record(at(110), 0.5);
        assert_eq!([110, 115, 131].map(|now| eta.time_left(at(now))), [Some(at(20)), Some(at(15)), None]);
    }
}
