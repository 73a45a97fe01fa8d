//! What a coordinator adds for a continuous job: it advances the target frontier, closes and publishes windows, and
//! advances the base.
//!
//! Invariant: no reducer drops a window before its rows are stored. The cut advances only once the last one has been
//! answered, and that answer's windows are published in the same job state as the next cut, or in an earlier one.

use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Cut, TargetFrontier, WindowId};

use super::action::CoordinatorAction;
use super::answer::AnswerState;
use super::writer::StateWriter;
use crate::{Base, Commit, EmittedWindows, JobState, Time};

/// Cuts are spaced by this multiple of the time that the last cut's windows took, so that open windows that are costly
/// to compute are shown less often.
const SPACING_PER_EFFORT: u32 = 4;
/// The limit on that spacing.
const SPACING_MAX: Duration = Duration::from_secs(5);

/// Publishes the windows that the node has saved, and keeps the cut supplied with a target frontier.
#[derive(Default)]
pub(super) struct WindowPublisher {
    search: FrontierSearch,
    /// The first window that the cut being emitted leaves open, and its partial results, in case it takes several steps.
    emitting: Option<(WindowId, Vec<Bytes>)>,
    /// Windows that are saved, and not yet published.
    emitted: Option<EmittedWindows>,
    /// How long the last cut's windows took to make.
    last_effort: Duration,
}

#[derive(Default)]
enum FrontierSearch {
    #[default]
    Idle,
    Asked,
    Found(TargetFrontier),
}

impl WindowPublisher {
    pub(super) fn on_frontier_found(&mut self, frontier: TargetFrontier) {
        self.search = FrontierSearch::Found(frontier);
    }

    pub(super) fn on_emitting(&mut self, commit: &Commit, partial_results: &[Bytes]) {
        self.emitting = commit.window_close.as_ref().map(|close| (close.closed.end, partial_results.to_vec()));
    }

    pub(super) fn on_emitted(&mut self, emitted: EmittedWindows) {
        self.emitted = Some(emitted);
    }

    /// Publishes the windows that were just saved, and returns how long they took. If the cut has closed more, the answer
    /// is made again for the rest, since there may never be another cut.
    pub(super) fn publish(
        &mut self,
        now: Time,
        writer: &mut StateWriter,
        answer: &mut AnswerState,
    ) -> Option<Duration> {
        let EmittedWindows { saved, until, last_held } = self.emitted.take()?;
        let effort = answer.on_finished(now)?;
        // If no window was saved, a successor would only repeat this step, so no write is needed for it.
        let JobState { commit, window_progress, epoch, .. } =
            if saved > 0 { writer.edit() } else { writer.edit_deferred() };
        let progress = window_progress.as_mut()?;
        progress.published.add(saved, *epoch);
        progress.first_unpublished = until;
        if let Some((_, partial_results)) =
            self.emitting.take().filter(|&(first_open, _)| saved > 0 && until < first_open)
        {
            *answer = AnswerState::complete(now, partial_results);
        }

        // This cut can become the base once every window that now has state is published. It replaces an earlier
        // candidate only if it will be ready no later, or else the base might be put off for ever.
        let needed_until = last_held.map_or(WindowId::MIN, |last| last + 1).max(progress.first_unpublished);
        let ready_at = |(_, until): &(Base, WindowId)| progress.first_unpublished.max(*until);
        if progress.next_base.as_ref().is_none_or(|next| needed_until <= ready_at(next)) {
            progress.next_base = Some((Base { cut: commit.cut.clone(), digest: commit.totals.digest }, needed_until));
        }
        self.last_effort = effort;
        Some(effort)
    }

    /// Once the cut has reached the target frontier, looks for the next. Returns its end when it has been set.
    pub(super) fn advance_frontier(
        &mut self,
        period: Duration,
        writer: &mut StateWriter,
        actions: &mut Vec<CoordinatorAction>,
    ) -> Option<Cut> {
        let state = writer.state();
        let reached = &state.window_progress.as_ref()?.target_frontier;
        if reached.end != state.commit.cut {
            return None;
        }
        match std::mem::replace(&mut self.search, FrontierSearch::Asked) {
            FrontierSearch::Idle => {
                let rest = (self.last_effort * SPACING_PER_EFFORT).min(SPACING_MAX).max(period);
                actions.push(CoordinatorAction::FindFrontier { from: reached.clone(), rest });
                None
            }
            FrontierSearch::Asked => None,
            FrontierSearch::Found(frontier) => {
                self.search = FrontierSearch::Idle;
                let end = frontier.end.clone();
                writer.edit().commit.cut.widen_to(&end);
                writer.edit().window_progress.as_mut()?.target_frontier = frontier;
                Some(end)
            }
        }
    }
}

/// The cut whose windows are to be emitted, and the number of the first. `None` for a batch job.
pub(super) fn unpublished(state: &JobState) -> Option<(Commit, u64)> {
    let progress = state.window_progress.as_ref()?;
    let mut commit = state.commit.clone();
    // A predecessor may have published this cut's windows already.
    commit.window_close.as_mut()?.closed.start = progress.first_unpublished;
    Some((commit, progress.published.count() + 1))
}

/// Records which windows the cut that has just been made closes, and advances the base if that is now safe.
pub(super) fn close_windows(state: &mut JobState) {
    let (Some(progress), Some(close)) = (&mut state.window_progress, &mut state.commit.window_close) else { return };
    let first = progress.first_unpublished;
    // Rule 2 for windows: the watermark that closes them is known to hold only at the target frontier.
    let is_at_frontier = state.commit.cut == progress.target_frontier.end;
    let end = if is_at_frontier { progress.target_frontier.first_open.max(first) } else { first };
    close.closed = first..end;

    if let Some((base, _)) = progress.next_base.take_if(|(_, until)| *until <= first) {
        // The log may now be trimmed of these chunks, and a recompute that then missed one would fail the job.
        let trimmable = base.cut.label();
        state.map_tasks.retain(|task| trimmable.intersection(&task.todo).is_empty());
        close.base = base;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, continuous_spec, stored_writer};

    #[test]
    fn windows_close_at_the_target_frontier_and_are_published_once() {
        let mut writer = stored_writer(&continuous_spec());
        let mut publisher = WindowPublisher::default();
        publisher.on_frontier_found(TargetFrontier { end: vec![4].into(), first_open: 2, is_behind: false });
        assert_eq!(publisher.advance_frontier(at(1000), &mut writer, &mut Vec::new()), Some(vec![4].into()));
        let to_emit = |writer: &StateWriter| {
            let (commit, first_seq) = unpublished(writer.state()).unwrap();
            (commit.window_close.unwrap().closed, first_seq)
        };
        for (chunks, closed) in [(3, 0..0), (4, 0..2)] {
            writer.edit().commit.cut = vec![chunks].into();
            close_windows(writer.edit());
            assert_eq!(to_emit(&writer), (closed, 1));
        }
        publisher.on_emitted(EmittedWindows { saved: 2, until: 2, last_held: Some(2) });
        publisher.publish(at(5), &mut writer, &mut AnswerState::Finishing { since: at(0) });
        assert_eq!(to_emit(&writer), (2..2, 3));
    }
}
