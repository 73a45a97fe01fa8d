//! How fast a node maps for one job.
//!
//! Only the last few chunks count, and only the job's [map time](Report::map_time) there. So a node that turns slow
//! late in a job is soon noticed, and neither an idle node nor one that is busy with other jobs is taken for a slow
//! one.

use std::time::Duration;

use crate::{Report, Time};

/// About this many of the latest chunks make up a node's rate.
const RECENT_CHUNKS: f64 = 32.0;

/// The worker's side: a clock that runs while the job has map work on the node, at the share of the node's threads
/// that other work leaves for it.
#[derive(Default)]
pub(crate) struct MapClock {
    reading: Duration,
    read_at: Time,
    speed: f64,
}

impl MapClock {
    /// Returns the reading at `now`, and runs at `speed` from then on.
    pub(crate) fn advance(&mut self, now: Time, speed: f64) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        self.reading += elapsed.mul_f64(std::mem::replace(&mut self.speed, speed));
        self.reading
    }
}

/// The coordinator's side: a decaying average of one node's time for a chunk.
#[derive(Default)]
pub(super) struct MapRate {
    /// When the node last mapped or sent anything, or was given a new map task.
    progressed_at: Time,
    /// The map time since then.
    stuck: Duration,
    busy: Duration,
    chunks: f64,
}

impl MapRate {
    pub(super) fn on_report(&mut self, now: Time, last: Option<&Report>, report: &Report) {
        let elapsed = last.map_or(Duration::ZERO, |last| report.map_time.saturating_sub(last.map_time));
        let progress =
            |it: &Report| (it.chunks_mapped, it.costs.shuffle_bytes, it.map_tasks.last().map(|map_task| map_task.id));
        if last.is_some_and(|last| !last.is_at_horizon && progress(last) == progress(report)) {
            self.stuck += elapsed;
        } else {
            (self.progressed_at, self.stuck) = (now, Duration::ZERO);
        }
        let had_work = |last: &Report| !last.is_at_horizon && last.map_tasks.iter().any(|task| task.unmapped > 0);
        let (time, chunks) = match last {
            // A brief scan's first report may be its only one.
            None if report.chunks_mapped > 0 && !report.is_at_horizon => (report.map_time, report.chunks_mapped),
            Some(last) if had_work(last) => (elapsed, report.chunks_mapped.saturating_sub(last.chunks_mapped)),
            _ => return,
        };
        self.busy += time;
        self.chunks += chunks as f64;
        if self.chunks > RECENT_CHUNKS {
            // Scaling both down keeps the rate, and lets older chunks decay.
            self.busy = self.busy.mul_f64(RECENT_CHUNKS / self.chunks);
            self.chunks = RECENT_CHUNKS;
        }
    }

    /// The time from one chunk to the next, once the node has been seen to map any.
    pub(super) fn per_chunk(&self) -> Option<Duration> {
        (self.chunks > 0.0).then(|| self.busy.div_f64(self.chunks))
    }

    /// How long the node will take over `chunks` more. One that has been stuck is expected to be so for as long again.
    /// On a starved node, time in the queue counts as stuck too, since the queue is long because the node is slow.
    pub(super) fn time_for(&self, now: Time, chunks: u32, is_starved: bool) -> Duration {
        let stuck = if is_starved { now - self.progressed_at } else { self.stuck };
        (self.per_chunk().unwrap_or(self.busy) * chunks).max(stuck)
    }
}
