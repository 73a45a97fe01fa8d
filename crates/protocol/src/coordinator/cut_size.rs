//! How many chunks one cut may add.
//!
//! Reducers merge a cut's new slices before they answer. When map output is large, most of a job may be offered at once,
//! and merging it all would leave clients without a refresh. So a cut is sized by the pace of the last one, and the other
//! offers wait for the next. `journal/320-cuts-that-can-be-answered-in-time.md` has the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::health::peers::{NARROW_NODES_MAX, Peers};
use crate::{JobSpec, JobState};

/// A cut is sized to be answered in this time.
const PLANNED_EFFORT: Duration = Duration::from_secs(4);

/// Each answer also has a fixed cost, which smaller cuts would only repeat. So a cut may always add one chunk in this many,
const ALWAYS_ONE_IN: u64 = 8;
/// and as many as the reducers' nodes would map in this time. Only a narrow job's nodes count, since a wide one's shuffle
/// costs far more than its mapping.
const ALWAYS_MAPPED_IN: Duration = Duration::from_millis(500);
/// A wide job's answer waits for the slowest of hundreds of reducers to pass over its whole state. So its cut may always
/// double, by up to one chunk in this many. See `journal/501-heavy-jobs-on-hundreds-of-nodes.md`.
const DOUBLES_UP_TO_ONE_IN: u64 = 3;

/// The pace at which a job's cuts are answered.
#[derive(Default)]
pub(super) struct CutSize {
    /// The size of the cut that was answered last.
    answered_chunks: u64,
    /// What would be answered in [`PLANNED_EFFORT`] at that answer's pace.
    at_last_pace: u64,
}

impl CutSize {
    /// A cut of so many `chunks` in all has been answered, `effort` after it was made.
    pub(super) fn on_answered(&mut self, chunks: u64, effort: Duration) {
        let added = chunks.saturating_sub(std::mem::replace(&mut self.answered_chunks, chunks));
        let at_this_pace = (added as f64 * PLANNED_EFFORT.div_duration_f64(effort)) as u64;
        // A small cut that was on time shows only the fixed cost, and nothing against a larger one.
        self.at_last_pace = if effort < PLANNED_EFFORT { self.at_last_pace.max(at_this_pace) } else { at_this_pace };
    }

    /// How many chunks the next cut may add. Those of a cut whose answer is abandoned count against it.
    pub(super) fn allowance(&self, spec: &JobSpec, state: &JobState, peers: &Peers) -> u64 {
        let has_large_output = peers.reports().any(|(_, report)| report.has_large_output);
        if !has_large_output || spec.blocking || spec.continuous.is_some() || state.horizon.is_some() {
            return u64::MAX;
        }
        let mapped: u64 = peers.reports().map(|(_, report)| report.chunks_mapped).sum();
        let took: Duration = peers.reports().map(|(_, report)| report.chunk_time).sum();
        let nodes = BTreeSet::from_iter(state.reduce_tasks.iter().map(|task| task.node)).len();
        let counted_nodes = nodes.min(NARROW_NODES_MAX) as u64;
        let cheap = ((mapped * counted_nodes) as f64 * ALWAYS_MAPPED_IN.div_duration_f64(took)) as u64;
        let allowed = self.at_last_pace.max(cheap).max(self.least(spec.scan.len().into(), nodes));
        allowed.saturating_sub(state.commit.cut.chunk_count().saturating_sub(self.answered_chunks))
    }

    /// What any cut may add of a scan of so many `chunks`, whose reducers are on so many `nodes`.
    fn least(&self, chunks: u64, nodes: usize) -> u64 {
        let doubling = if nodes > NARROW_NODES_MAX { self.answered_chunks } else { 0 };
        doubling.min(chunks / DOUBLES_UP_TO_ONE_IN).max(chunks.div_ceil(ALWAYS_ONE_IN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::at;

    #[test]
    fn a_wide_jobs_cut_may_double_up_to_a_third_of_the_scan() {
        let least = |answered_chunks, nodes| CutSize { answered_chunks, at_last_pace: 0 }.least(2400, nodes);
        assert_eq!([least(10, 200), least(600, 200), least(1200, 200), least(1200, 16)], [300, 600, 800, 300]);
    }

    #[test]
    fn only_a_slow_answer_shrinks_the_next_cut() {
        let mut size = CutSize::default();
        let paces = [(100, 1000), (101, 500), (501, 8000)].map(|(chunks, effort)| {
            size.on_answered(chunks, at(effort));
            size.at_last_pace
        });
        assert_eq!(paces, [400, 400, 200]);
    }
}
