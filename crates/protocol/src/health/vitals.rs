//! What a node measures of its own load, and tells the nodes that wait for it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{STARVED_SLOWDOWN_MIN, STRETCH_MAX, TICK};

/// Each time that a node's timer has lately been late by this much adds one to its stretch.
const LATENESS_PER_STRETCH: Duration = Duration::from_millis(200);

/// A peak of lateness or of competing jobs is remembered with this half-life, because the waits that it caused are
/// still being judged after it has passed.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(2);

/// The time constant of the moving averages from which the slowdown is computed.
const RECENT_WORK: Duration = Duration::from_secs(1);

/// The kernel rounds processor time down, so this much is added, or a short sample would look like starvation.
const ROUNDING: Duration = Duration::from_millis(20);

/// Threads that stand still may be waiting for other threads that work for them. So they raise the slowdown by no more
/// than this factor, which alone is too little to single a node out.
const STANDSTILL_FACTOR_MAX: u32 = 3;

/// A node's load, as it travels with the node's reports, pings and replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// The ratio of elapsed time to processor time in the node's recent work, or zero before it has done any.
    pub slowdown: u32,
    /// How many jobs have lately had work queued there at once. It is at least one.
    pub jobs: u32,
    /// One if the node's timers fire on time, and more the later they are. Its messages are then as late.
    pub stretch: u32,
    /// For how much of about the last half minute its compute threads have had work.
    pub busy_percent: u8,
}

impl Default for Vitals {
    fn default() -> Vitals {
        Vitals { slowdown: 0, jobs: 1, stretch: 1, busy_percent: 0 }
    }
}

/// The decaying peaks from which a node's [`Vitals`] are made.
#[derive(Default)]
pub(super) struct Peaks {
    jobs: f64,
    lateness: Duration,
}

impl Peaks {
    /// Takes the readings of a tick that came `gap` after the one before.
    pub(super) fn on_tick(&mut self, gap: Duration, slowdown: u32, jobs: u32, busy_percent: u8) -> Vitals {
        let decay = 0.5f64.powf(gap.div_duration_f64(PEAK_HALF_LIFE));
        let lateness = gap.saturating_sub(TICK).min(LATENESS_PER_STRETCH * (STRETCH_MAX - 1));
        self.jobs = (self.jobs * decay).max(jobs.into());
        self.lateness = self.lateness.mul_f64(decay).max(lateness);
        let stretch = 1 + self.lateness.div_duration_f64(LATENESS_PER_STRETCH) as u32;
        Vitals { slowdown, jobs: (self.jobs as u32).max(1), stretch, busy_percent }
    }
}

/// Exponential moving averages of the processor time that recent work wanted, and of what it got. An idle node keeps
/// its last reading, so that a node which is still at work can be compared with those that have finished.
#[derive(Default)]
pub struct CpuShare {
    /// What the busy compute threads wanted, against what the whole process got.
    process: RecentRatio,
    /// For how long the compute threads had work, against how long they were running or ready to run.
    standstill: RecentRatio,
}

#[derive(Default)]
struct RecentRatio {
    wanted_s: f64,
    got_s: f64,
}

impl CpuShare {
    /// Adds one sample: in `elapsed`, which should be a [`TICK`], the process `got` this much processor time.
    pub fn add(&mut self, elapsed: Duration, busy_threads: u32, got: Duration) {
        // A sample that comes late shows that the whole process stood still, whether its threads were busy or not.
        let wanted = (elapsed * busy_threads).max(elapsed.saturating_sub(2 * TICK));
        self.process.add(elapsed, wanted, got);
    }

    /// Adds the same sample's sums over the compute threads: they had work for `busy`, and ran or waited for a core for
    /// `runnable`.
    pub fn add_work(&mut self, elapsed: Duration, busy: Duration, runnable: Duration) {
        self.standstill.add(elapsed, busy, runnable);
    }

    /// See [`Vitals::slowdown`].
    pub fn slowdown(&self) -> u32 {
        let (of_process, standstill) = (self.process.ratio(), self.standstill.ratio());
        // Whenever a process that is mostly stopped does run, its other threads catch up, all at once if there are cores
        // to spare. Their processor time hides how little the work gets.
        if standstill >= STARVED_SLOWDOWN_MIN {
            return standstill.clamp(of_process, of_process.saturating_mul(STANDSTILL_FACTOR_MAX));
        }
        of_process
    }
}

impl RecentRatio {
    fn add(&mut self, elapsed: Duration, wanted: Duration, got: Duration) {
        if !wanted.is_zero() {
            let decay = (-elapsed.div_duration_f64(RECENT_WORK)).exp();
            self.wanted_s = self.wanted_s * decay + wanted.as_secs_f64();
            self.got_s = self.got_s * decay + got.as_secs_f64();
        }
    }

    fn ratio(&self) -> u32 {
        let ratio = (self.wanted_s / (self.got_s + ROUNDING.as_secs_f64())) as u32;
        ratio.max(u32::from(self.wanted_s > 0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sample is: how many times it repeats, its length, the busy threads, and the CPU time that they got.
    fn slowdown_after(samples: &[(u32, u64, u32, u64)]) -> u32 {
        let mut cpu_share = CpuShare::default();
        for &(times, elapsed_ms, busy_threads, got_ms) in samples {
            (0..times).for_each(|_| {
                cpu_share.add(Duration::from_millis(elapsed_ms), busy_threads, Duration::from_millis(got_ms))
            });
        }
        cpu_share.slowdown()
    }

    #[test]
    fn a_starved_node_shows_a_slowdown_within_seconds_and_recovers_as_soon() {
        let (healthy, idle, stuttering) = ((100, 100, 4, 400), (100, 100, 0, 0), (7, 400, 4, 80));
        assert_eq!([slowdown_after(&[idle]), slowdown_after(&[healthy, idle])], [0, 1]);
        assert!(slowdown_after(&[healthy, stuttering]) >= 6);
        assert!(slowdown_after(&[healthy, stuttering, (10, 100, 4, 400)]) <= 2);
    }

    #[test]
    fn other_threads_do_not_hide_that_the_work_stands_still() {
        let after_a_second = |process_ms, runnable_ms| {
            let mut cpu_share = CpuShare::default();
            for _ in 0..10 {
                cpu_share.add(TICK, 1, Duration::from_millis(process_ms));
                cpu_share.add_work(TICK, TICK, Duration::from_millis(runnable_ms));
            }
            cpu_share.slowdown()
        };
        assert_eq!(after_a_second(20, 5), 12, "four threads run for a twentieth of the time");
        assert_eq!(after_a_second(20, 100), 4, "the work waits for a core");
        assert_eq!(after_a_second(95, 0), 3, "another thread does the work");
    }
}
