//! How and when a job ends.
//!
//! Invariant: a job never stops with an answer that is older than one that a client has seen, so a cancel cannot make
//! coverage go backward. A successor first answers the stored cut. If that has no answer, the job stops without rows.

use super::action::Verdict;
use crate::{Ending, JobSpec, JobState};

/// The requests to end a job that are not yet in its job state.
pub(super) struct Termination {
    /// Whether this coordinator has an answer to stop with, or needs none.
    can_stop: bool,
    /// The latest cut that turned out to have no answer. That says nothing of the next.
    unanswerable_seq: Option<u64>,
    is_stop_requested: bool,
    ending: Option<Ending>,
}

impl Termination {
    pub(super) fn new(spec: &JobSpec, state: &JobState) -> Termination {
        // A complete cut is shown only as the job ends. If it is also the first, as when there are no chunks, no client
        // has seen an estimate.
        let may_have_shown = state.commit.seq > u64::from(state.commit.complete);
        // Blocking and continuous jobs do not end with an estimate.
        let can_stop = !may_have_shown || spec.blocking || state.window_progress.is_some();
        Termination { can_stop, unanswerable_seq: None, is_stop_requested: false, ending: None }
    }

    /// The job is to fail, whatever was requested before.
    pub(super) fn failing(why: String) -> Termination {
        Termination {
            can_stop: true,
            unanswerable_seq: None,
            is_stop_requested: false,
            ending: Some(Ending::Failed(why)),
        }
    }

    pub(super) fn on_answered(&mut self, seq: u64, verdict: Verdict) {
        match verdict {
            Verdict::NoAnswer => self.unanswerable_seq = Some(seq),
            _ => self.can_stop = true,
        }
        self.is_stop_requested |= verdict == Verdict::Sufficient;
    }

    pub(super) fn request_stop(&mut self) {
        self.is_stop_requested = true;
    }

    /// The first ending wins.
    pub(super) fn end_with(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
    }

    /// The ending to store, if the job should end now, at the stored cut `seq`.
    pub(super) fn take_ending(&mut self, seq: u64) -> Option<Ending> {
        let has_tried = self.can_stop || self.unanswerable_seq == Some(seq);
        self.ending.take().or((self.is_stop_requested && has_tried).then_some(Ending::Stopped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{batch_spec, node};

    #[test]
    fn a_successor_stops_only_once_it_has_tried_to_answer_the_stored_cut() {
        let mut state = JobState::blank(&batch_spec(), node(0));
        state.commit.seq = 3;
        let mut termination = Termination::new(&batch_spec(), &state);
        termination.request_stop();
        assert_eq!(termination.take_ending(3), None);
        termination.on_answered(3, Verdict::NoAnswer);
        assert_eq!(termination.take_ending(3), Some(Ending::Stopped));
    }

    #[test]
    fn a_cut_with_no_answer_does_not_excuse_a_successor_from_trying_the_next() {
        let mut state = JobState::blank(&batch_spec(), node(0));
        state.commit.seq = 3;
        let mut termination = Termination::new(&batch_spec(), &state);
        termination.on_answered(3, Verdict::NoAnswer);
        termination.request_stop();
        assert_eq!(termination.take_ending(4), None);
        termination.on_answered(4, Verdict::Usable);
        assert_eq!(termination.take_ending(5), Some(Ending::Stopped));
    }
}
