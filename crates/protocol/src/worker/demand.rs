//! What a worker asks of its node's [`RunQueue`](crate::RunQueue) and [`Detector`](crate::Detector).

use std::time::Duration;

use firstlight_model::NodeId;

use super::{AwaitedMapping, MapPriority, Worker};
use crate::health::peers::NARROW_NODES_MAX;
use crate::spec::STARVED_AFTER;
use crate::{Assignment, Class, Demand, Phase, Time, Urgency};

/// An answer is overdue once clients have waited this long. On a crowded node its remaining steps then still take seconds.
const OVERDUE_AFTER: Duration = Duration::from_millis(4500);

/// The wait for a job's next answer, carried forward by this node's clock from the latest assignment.
#[derive(Default)]
pub(super) struct AnswerWait {
    revision: u64,
    /// When the wait began, plus [`AnswerWait::OFFSET`].
    began: Time,
    waited: Duration,
}

impl AnswerWait {
    /// A wait may be older than the node's clock.
    const OFFSET: Duration = Duration::from_secs(3600);

    pub(super) fn advance(&mut self, now: Time, assignment: &Assignment) {
        if std::mem::replace(&mut self.revision, assignment.revision) != assignment.revision {
            self.began = (now + Self::OFFSET).saturating_sub(assignment.waited);
        }
        self.waited = (now + Self::OFFSET).saturating_sub(self.began);
    }
}

impl<D: Clone> Worker<D> {
    /// The job's demand, given whether its next chunk `can_start` at once, and whether it `has_stage` that waits for a
    /// thread. A stage is offered as a chunk that the next answer waits for.
    pub fn demand(&self, can_start: bool, has_stage: bool) -> Demand {
        let (spec, assignment) = (&self.spec, &self.assignment);
        let (next, awaited) = (self.map_priority(), self.awaited_mapping());
        let class = match assignment.phase {
            _ if spec.continuous.is_some() => Class::Continuous,
            _ if spec.is_upkeep => Class::Upkeep,
            // A user's code may block for minutes, and an opening does not yield its thread meanwhile.
            _ if next == Some(MapPriority::Rerun) && !spec.is_program => Class::Opening,
            _ if assignment.is_unwatched => Class::Background,
            Phase::Opening { .. } if !spec.is_program => Class::Opening,
            Phase::Opening { .. } | Phase::Finishing => Class::Finishing,
            Phase::Queued => Class::Background,
        };
        let chunk =
            next.filter(|_| can_start).map(|next| if next == MapPriority::Ahead { Class::Spare } else { class });
        Demand {
            class,
            chunk: if has_stage { Some(class) } else { chunk },
            has_stage,
            awaited: if has_stage { AwaitedMapping::Next } else { awaited },
            urgency: self.urgency(class, awaited),
            waiting_since: self.answer_wait.began,
            has_estimate: assignment.phase != Phase::Opening { goal: 0 },
            cut: assignment.seq,
            forecast: match assignment.phase {
                Phase::Opening { goal } => self.mapper.time_to_reach(assignment.horizon.unwrap_or(goal)),
                Phase::Finishing if class == Class::Finishing => self.mapper.time_to_reach(spec.scan.len()),
                Phase::Queued | Phase::Finishing => Duration::ZERO,
            },
            width: assignment.width,
            is_large: spec.is_large(),
            is_queued: assignment.phase == Phase::Queued,
            is_unwatched: assignment.is_unwatched,
        }
    }

    /// The nodes that the detector must watch. Stages need every link between two reducers, so one that is down should be
    /// known before the next cut. Among many reducers that would take too many pings, and only failed pulls show it.
    pub fn watched(&self) -> impl Iterator<Item = NodeId> {
        let Assignment { reduce_tasks, commit, width, .. } = &self.assignment;
        let are_few = reduce_tasks.len().min(*width as usize) <= NARROW_NODES_MAX;
        let is_watching = are_few && commit.as_ref().is_some_and(|commit| self.spec.runs_stages_at(commit));
        reduce_tasks.iter().take_while(move |_| is_watching).map(|task| task.node).filter(|&node| node != self.me)
    }

    /// A job that has a floor of its own leaves the refreshes' share to the others, until it is starved.
    fn urgency(&self, class: Class, awaited: AwaitedMapping) -> Urgency {
        let (assignment, waited) = (&self.assignment, self.answer_wait.waited);
        // A wide job's mappers are not told of each answer, and most answers do not wait for them.
        let is_on_the_way =
            assignment.commit.is_some() || assignment.phase == Phase::Queued || awaited != AwaitedMapping::Nothing;
        if waited >= OVERDUE_AFTER && is_on_the_way && !assignment.is_unwatched {
            Urgency::Overdue
        } else if waited >= STARVED_AFTER || matches!(class, Class::Background | Class::Continuous) {
            Urgency::Due
        } else {
            Urgency::OnTime
        }
    }
}
