//! What a coordinator adds for a continuous job: it moves the target frontier, closes and publishes windows, and moves the base.
//!
//! The cut moves only once the last one has been answered, and that answer's windows are published in the same job state
//! as the next cut or an earlier one. So no reducer forgets a window before its rows are stored.

use std::time::Duration;

use firstlight_model::{Failure, TargetFrontier, WindowId};

use super::{Answer, Coordinator, CoordinatorAction, Verdict};
use crate::{Base, Commit, EmittedWindows, Ending, Time};

/// Open windows that are costly to show are shown less often: this many times their cost passes before the next cut.
const REST_PER_EFFORT: u32 = 4;
const REST_MAX: Duration = Duration::from_secs(5);

/// So many nodes that are gone stay in the job state by name. Some were only frozen, and will report all their costs again.
const GONE_MAX: usize = 16;

/// The search for the next target frontier.
pub(super) enum Scouting {
    Idle,
    Asked,
    Found(TargetFrontier),
}

impl Coordinator {
    /// The reply to [`CoordinatorAction::FindFrontier`].
    pub fn on_frontier_found(&mut self, outcome: Result<TargetFrontier, Failure>) {
        match outcome {
            Ok(target_frontier) => self.scouting = Scouting::Found(target_frontier),
            Err(failure) => self.end_with(Ending::Failed(failure.to_string())),
        }
    }

    /// The reply to [`CoordinatorAction::EmitWindows`].
    pub fn on_windows_emitted(&mut self, outcome: Result<EmittedWindows, Failure>) {
        match outcome {
            Ok(harvest) => self.harvest = Some(harvest),
            Err(failure) => self.end_with(Ending::Failed(failure.to_string())),
        }
    }

    /// The cut to make windows of, and the number of the first. A predecessor may have published them already.
    pub(super) fn unharvested(&self) -> Option<(Commit, u64)> {
        let (window_progress, mut commit) = (self.job_state.window_progress.as_ref()?, self.job_state.commit.clone());
        commit.window_close.as_mut()?.closed.start = window_progress.first_unpublished;
        Some((commit, window_progress.published.count() + 1))
    }

    /// Commits the windows that were just saved. They are shown at the next poll, by when this has been stored.
    pub(super) fn publish(&mut self, now: Time) {
        let Some(EmittedWindows { saved, last_held }) = self.harvest.take() else { return };
        let Answer::Finishing { since } = std::mem::replace(&mut self.answer, Answer::StageResult) else { return };
        let commit = &self.job_state.commit;
        let (Some(window_progress), Some(window_close)) = (&mut self.job_state.window_progress, &commit.window_close)
        else {
            return;
        };
        window_progress.published.add(saved, self.job_state.epoch);
        window_progress.first_unpublished = window_close.closed.end;
        self.changed |= saved > 0;

        // This cut is a better next base than an earlier one, unless it would have to wait longer.
        let needed_until = last_held.map_or(WindowId::MIN, |last| last + 1).max(window_progress.first_unpublished);
        let ready_at = |(_, until): &(Base, WindowId)| window_progress.first_unpublished.max(*until);
        if window_progress.next_base.as_ref().is_none_or(|next| needed_until <= ready_at(next)) {
            window_progress.next_base =
                Some((Base { cut: commit.cut.clone(), digest: commit.totals.digest }, needed_until));
        }
        self.harvest_effort = now - since;
        self.on_answered(now, now - since, Verdict::Usable);
    }

    /// Says what the cut that has just been made means for windows.
    pub(super) fn close_windows(&mut self) {
        let commit = &mut self.job_state.commit;
        let (Some(window_progress), Some(window_close)) =
            (&mut self.job_state.window_progress, &mut commit.window_close)
        else {
            return;
        };
        let first = window_progress.first_unpublished;
        let is_at_target_frontier = commit.cut == window_progress.target_frontier.end;
        window_close.closed =
            first..if is_at_target_frontier { window_progress.target_frontier.first_open.max(first) } else { first };

        if let Some((base, _)) = window_progress.next_base.take_if(|(_, until)| *until <= first) {
            // The log may now lose these chunks, and a recompute that then missed one would fail the job.
            let forgotten = base.cut.label();
            self.job_state.map_tasks.retain(|map_task| forgotten.intersection(&map_task.todo).is_empty());
            window_close.base = base;
        }
    }

    /// A job that never ends outlives any number of nodes.
    pub(super) fn forget_the_gone(&mut self, now: Time) {
        let Coordinator { job_state, peers, .. } = self;
        if job_state.window_progress.is_some()
            && job_state.costs.keys().filter(|&&node| peers.is_gone(now, node)).count() > GONE_MAX
        {
            for (_, costs) in job_state.costs.extract_if(.., |&node, _| peers.is_gone(now, node)) {
                job_state.departed_costs += costs;
            }
            peers.forget_the_gone(now);
        }
    }

    /// Once the cut is at the target frontier, looks for the next. Its chunks are then dealt as any that nobody has.
    pub(super) fn set_target_frontier(&mut self, actions: &mut Vec<CoordinatorAction>) {
        let cut = &self.job_state.commit.cut;
        let Some(window_progress) = self
            .job_state
            .window_progress
            .as_mut()
            .filter(|window_progress| window_progress.target_frontier.end == *cut)
        else {
            return;
        };
        match std::mem::replace(&mut self.scouting, Scouting::Asked) {
            Scouting::Idle => {
                let rest = (self.harvest_effort * REST_PER_EFFORT).min(REST_MAX).max(self.spec.every);
                actions.push(CoordinatorAction::FindFrontier { from: window_progress.target_frontier.clone(), rest });
            }
            Scouting::Asked => {}
            Scouting::Found(target_frontier) => {
                (self.end, self.scouting, self.changed) = (target_frontier.end.clone(), Scouting::Idle, true);
                window_progress.target_frontier = target_frontier;
            }
        }
    }
}
