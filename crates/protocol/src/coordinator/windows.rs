//! What a coordinator adds for a continuous job: it moves the milestone, closes and publishes windows, and moves the base.
//!
//! The cut moves only once the last one has been answered, and that answer's windows are published in the same ledger
//! as the next cut or an earlier one. So no reducer forgets a window before its rows are stored.

use std::time::Duration;

use firstlight_model::{Failure, Milestone, WindowId};

use super::{Answer, Coordinator, CoordinatorAction, Verdict};
use crate::{Base, Commit, Ending, Harvest, Time};

/// Open windows that are costly to show are shown less often: this many times their cost passes before the next cut.
const REST_PER_EFFORT: u32 = 4;
const REST_MAX: Duration = Duration::from_secs(5);

/// So many nodes that are gone stay in the ledger by name. Some were only frozen, and will report all their costs again.
const GONE_MAX: usize = 16;

/// The search for the next milestone.
pub(super) enum Scouting {
    Idle,
    Asked,
    Found(Milestone),
}

impl Coordinator {
    /// The reply to [`CoordinatorAction::Scout`].
    pub fn on_scouted(&mut self, outcome: Result<Milestone, Failure>) {
        match outcome {
            Ok(milestone) => self.scouting = Scouting::Found(milestone),
            Err(failure) => self.end_with(Ending::Failed(failure.to_string())),
        }
    }

    /// The reply to [`CoordinatorAction::Harvest`].
    pub fn on_harvested(&mut self, outcome: Result<Harvest, Failure>) {
        match outcome {
            Ok(harvest) => self.harvest = Some(harvest),
            Err(failure) => self.end_with(Ending::Failed(failure.to_string())),
        }
    }

    /// The cut to make windows of, and the number of the first. A predecessor may have published them already.
    pub(super) fn unharvested(&self) -> Option<(Commit, u64)> {
        let (course, mut commit) = (self.ledger.course.as_ref()?, self.ledger.commit.clone());
        commit.closing.as_mut()?.closed.start = course.first_unpublished;
        Some((commit, course.published.count() + 1))
    }

    /// Commits the windows that were just saved. They are shown at the next poll, by when this has been stored.
    pub(super) fn publish(&mut self, now: Time) {
        let Some(Harvest { saved, last_held }) = self.harvest.take() else { return };
        let Answer::Finishing { since } = std::mem::replace(&mut self.answer, Answer::Made) else { return };
        let commit = &self.ledger.commit;
        let (Some(course), Some(closing)) = (&mut self.ledger.course, &commit.closing) else { return };
        course.published.add(saved, self.ledger.epoch);
        course.first_unpublished = closing.closed.end;
        self.changed |= saved > 0;

        // This cut is a better next base than an earlier one, unless it would have to wait longer.
        let needed_until = last_held.map_or(WindowId::MIN, |last| last + 1).max(course.first_unpublished);
        let ready_at = |(_, until): &(Base, WindowId)| course.first_unpublished.max(*until);
        if course.next_base.as_ref().is_none_or(|next| needed_until <= ready_at(next)) {
            course.next_base = Some((Base { cut: commit.cut.clone(), digest: commit.tally.digest }, needed_until));
        }
        self.harvest_effort = now - since;
        self.on_answered(now, now - since, Verdict::Settled);
    }

    /// Says what the cut that has just been made means for windows.
    pub(super) fn close_windows(&mut self) {
        let commit = &mut self.ledger.commit;
        let (Some(course), Some(closing)) = (&mut self.ledger.course, &mut commit.closing) else { return };
        let first = course.first_unpublished;
        let is_at_milestone = commit.cut == course.milestone.end;
        closing.closed = first..if is_at_milestone { course.milestone.first_open.max(first) } else { first };

        if let Some((base, _)) = course.next_base.take_if(|(_, until)| *until <= first) {
            // The log may now lose these chunks, and a refill that then missed one would fail the job.
            let forgotten = base.cut.label();
            self.ledger.shifts.retain(|shift| forgotten.intersection(&shift.todo).is_empty());
            closing.base = base;
        }
    }

    /// A job that never ends outlives any number of nodes.
    pub(super) fn forget_the_gone(&mut self, now: Time) {
        let Coordinator { ledger, peers, .. } = self;
        if ledger.course.is_some() && ledger.costs.keys().filter(|&&node| peers.is_gone(now, node)).count() > GONE_MAX {
            for (_, costs) in ledger.costs.extract_if(.., |&node, _| peers.is_gone(now, node)) {
                ledger.costs_of_the_gone += costs;
            }
            peers.forget_the_gone(now);
        }
    }

    /// Once the cut is at the milestone, looks for the next. Its chunks are then dealt as any that nobody has.
    pub(super) fn set_milestone(&mut self, actions: &mut Vec<CoordinatorAction>) {
        let cut = &self.ledger.commit.cut;
        let Some(course) = self.ledger.course.as_mut().filter(|course| course.milestone.end == *cut) else { return };
        match std::mem::replace(&mut self.scouting, Scouting::Asked) {
            Scouting::Idle => {
                let rest = (self.harvest_effort * REST_PER_EFFORT).min(REST_MAX).max(self.terms.every);
                actions.push(CoordinatorAction::Scout { from: course.milestone.clone(), rest });
            }
            Scouting::Asked => {}
            Scouting::Found(milestone) => {
                (self.end, self.scouting, self.changed) = (milestone.end.clone(), Scouting::Idle, true);
                course.milestone = milestone;
            }
        }
    }
}
