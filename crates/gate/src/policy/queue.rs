//! The order in which waiting requests are sent.

use std::collections::{BTreeMap, BTreeSet};

use super::RequestId;
use crate::{Priority, Urgency};

/// One turn in this many goes to the request that has waited longest, so that no priority is starved.
const TURNS_PER_OLDEST: u64 = 8;

#[derive(Default)]
pub(super) struct Queue {
    by_urgency: BTreeSet<(Urgency, RequestId)>,
    /// Ids rise with time, so the first is the oldest.
    by_age: BTreeMap<RequestId, Urgency>,
    /// The job that had the last turn at each priority.
    last_jobs: BTreeMap<Priority, u64>,
    turns: u64,
}

impl Queue {
    pub(super) fn push(&mut self, id: RequestId, urgency: Urgency) {
        self.by_urgency.insert((urgency, id));
        self.by_age.insert(id, urgency);
    }

    pub(super) fn remove(&mut self, id: RequestId) {
        if let Some(urgency) = self.by_age.remove(&id) {
            self.by_urgency.remove(&(urgency, id));
        }
    }

    pub(super) fn first_priority(&self) -> Option<Priority> {
        self.by_urgency.first().map(|(urgency, _)| urgency.priority)
    }

    pub(super) fn pop(&mut self) -> Option<RequestId> {
        let priority = self.first_priority()?;
        self.turns += u64::from(priority != Priority::Vital);
        if priority == Priority::Vital || !self.turns.is_multiple_of(TURNS_PER_OLDEST) {
            return self.pop_most_urgent();
        }
        let id = *self.by_age.first_key_value()?.0;
        self.remove(id);
        Some(id)
    }

    pub(super) fn pop_most_urgent(&mut self) -> Option<RequestId> {
        let priority = self.first_priority()?;
        let job = self.last_jobs.get(&priority).map_or(0, |last| last.wrapping_add(1));
        let next_job = self.by_urgency.range((Urgency { priority, job, rank: 0 }, RequestId(0))..).next();
        let &(urgency, id) = next_job.filter(|(it, _)| it.priority == priority).or(self.by_urgency.first())?;
        self.last_jobs.insert(priority, urgency.job);
        self.remove(id);
        Some(id)
    }
}
