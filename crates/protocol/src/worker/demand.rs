//! What a worker asks of its node's [`RunQueue`](crate::RunQueue).

use std::time::Duration;

use super::{AwaitedMapping, MapPriority, Worker};
use crate::{Class, Demand, Phase, Time};

/// An opening goes first anyway, so it leaves the refreshes' share to other jobs until its answers are this far apart.
const OPENING_STARVED_AFTER: Duration = Duration::from_secs(3);

/// When a worker heard of its job's last two cuts, to within a tick.
#[derive(Default)]
pub(super) struct CutTimes {
    latest: Option<(u64, [Time; 2])>,
    since_earlier_cut: Duration,
}

impl CutTimes {
    pub(super) fn on_tick(&mut self, now: Time, seq: u64) {
        let (last_seq, heard_at) = self.latest.get_or_insert((seq, [now; 2]));
        if std::mem::replace(last_seq, seq) != seq {
            *heard_at = [heard_at[1], now];
        }
        self.since_earlier_cut = now - heard_at[0];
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
            awaited: if has_stage { AwaitedMapping::Next } else { awaited },
            claims_refresh: class != Class::Opening || self.cut_times.since_earlier_cut > OPENING_STARVED_AFTER,
            cut: assignment.seq,
            forecast: match assignment.phase {
                Phase::Opening { goal } => self.mapper.time_to_reach(assignment.horizon.unwrap_or(goal)),
                Phase::Queued | Phase::Finishing => Duration::ZERO,
            },
            width: assignment.width,
            is_queued: assignment.phase == Phase::Queued,
            is_unwatched: assignment.is_unwatched,
        }
    }
}
