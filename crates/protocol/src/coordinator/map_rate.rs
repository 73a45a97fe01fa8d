//! How fast a node maps, as its reports show.
//!
//! Only the last few chunks count, and only the time in which the node had some to map. So a node that turns slow late
//! in a job is soon noticed, and an idle node is not taken for a slow one.

use std::time::Duration;

use crate::{Report, Time};

/// About this many of the latest chunks make up a node's rate.
const RECENT_CHUNKS: f64 = 32.0;

/// A decaying average of one node's time for a chunk.
#[derive(Default)]
pub(super) struct MapRate {
    reported: Time,
    /// When the node last mapped or sent anything, or was given a new map task.
    progressed: Time,
    busy: Duration,
    chunks: f64,
}

impl MapRate {
    pub(super) fn on_report(&mut self, now: Time, last: Option<&Report>, report: &Report) {
        let elapsed = now - std::mem::replace(&mut self.reported, now);
        let progress =
            |it: &Report| (it.chunks_mapped, it.costs.shuffle_bytes, it.map_tasks.last().map(|map_task| map_task.id));
        if last.is_none_or(|last| last.is_at_horizon || progress(last) != progress(report)) {
            self.progressed = now;
        }
        let had_work = |last: &&Report| !last.is_at_horizon && last.map_tasks.iter().any(|task| task.unmapped > 0);
        let Some(last) = last.filter(had_work) else { return };
        self.busy += elapsed;
        self.chunks += report.chunks_mapped.saturating_sub(last.chunks_mapped) as f64;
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
    pub(super) fn time_for(&self, chunks: u32) -> Duration {
        (self.per_chunk().unwrap_or(self.busy) * chunks).max(self.reported - self.progressed)
    }
}
