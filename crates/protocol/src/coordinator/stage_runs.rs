//! What a coordinator makes of a job's stages: above all, which node holds them up.
//!
//! Yields cannot show it: every reducer waits for the slowest at each stage, so they all yield late together. Instead each
//! run is timed from when its inputs were there, and compared with the same stage's runs at the other reducers. Stages are
//! often lopsided by design, so only runs that had about as much to read count as a comparison.

use std::time::Duration;

use firstlight_model::NodeId;

use super::{Answer, Coordinator, Verdict};
use crate::spec::stage_timeout;
use crate::{Report, StageProgress, StageReport, Time};

/// Inputs that differ by less than this take about as long.
const NEGLIGIBLE_BYTES: u64 = 1 << 20;

impl Coordinator {
    /// Stops waiting for a cut at which some stage can give nothing. The job goes on, as after an estimate.
    pub(super) fn pass_over_barren_cut(&mut self, now: Time) {
        let Answer::Gathering { since, .. } = self.answer else { return };
        let stage_runs = || self.peers.reports().flat_map(|(_, report)| self.current_laps(report));
        if self.spec.runs_stages_at(&self.job_state.commit)
            && stage_runs().any(|lap| lap.progress == StageProgress::NoAnswer)
        {
            self.answer = Answer::StageResult;
            self.on_answered(now, now - since, Verdict::NoAnswer);
        }
    }

    /// The nodes at which every run that is under way is overdue. One that is rightly long may be keeping the others
    /// from a thread.
    pub(super) fn slow_at_stages(&self) -> impl Iterator<Item = NodeId> {
        let is_slow = |report| {
            let mut running = self.current_laps(report).filter(|lap| matches!(lap.progress, StageProgress::Stalled(_)));
            running.next().is_some_and(|lap| self.is_overdue(lap)) && running.all(|lap| self.is_overdue(lap))
        };
        self.peers.reports().filter(move |(_, report)| is_slow(report)).map(|(node, _)| node)
    }

    fn is_overdue(&self, lap: &StageReport) -> bool {
        let is_past = |usual| matches!(lap.progress, StageProgress::Stalled(time) if time > stage_timeout(usual, lap.run.reduce_task.excuses()));
        is_past(Duration::ZERO) && self.usual_time(lap).is_some_and(is_past)
    }

    /// The time within which most reducers did the like of `lap`, if they have.
    fn usual_time(&self, lap: &StageReport) -> Option<Duration> {
        let is_like = |other: &&StageReport| {
            other.run.stage_output == lap.run.stage_output
                && 2 * other.input_bytes + NEGLIGIBLE_BYTES >= lap.input_bytes
        };
        let took = |other: &StageReport| match other.progress {
            StageProgress::Took(time) => Some(time),
            StageProgress::Stalled(_) | StageProgress::NoAnswer => None,
        };
        let stage_runs = self.peers.reports().flat_map(|(_, report)| self.current_laps(report));
        let mut times: Vec<Duration> = stage_runs.filter(is_like).filter_map(took).collect();
        times.sort_unstable();
        times.get(self.job_state.reduce_tasks.len() / 2).copied()
    }

    fn current_laps<'a>(&'a self, report: &'a Report) -> impl Iterator<Item = &'a StageReport> {
        report.stage_runs.iter().filter(|StageReport { run, .. }| {
            self.job_state.has_reduce_task(run.reduce_task)
                && run.stage_output.seq.is_none_or(|seq| seq == self.job_state.commit.seq)
        })
    }
}
