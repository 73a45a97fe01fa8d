//! The coordinator's copy of the job state, and the write-ahead rule (rule 4).
//!
//! Invariant: at most one write is in flight, and each has the next revision. [`StateWriter::is_stored`] holds only
//! while every decision made through [`StateWriter::edit`] is durable, and only then may workers be told of it.

use std::time::Duration;

use firstlight_model::NodeId;

use crate::{JobState, NodeVerdict, Reason, Remedy, Time};

/// The longest that a coordinator goes without a write. Only a refused write can tell it that it has been deposed, and
/// until it knows, its node cannot take the job on again.
const STORE_PERIOD: Duration = Duration::from_secs(3);

/// Owns the job state, and tracks how it differs from the stored one.
pub(super) struct StateWriter {
    state: JobState,
    /// Whether `state` has decisions that are in no write yet.
    is_dirty: bool,
    is_storing: bool,
    /// When the state is next stored, even if it is not dirty.
    store_due: Time,
    /// The verdicts that the node has yet to be told of. The job state keeps only the latest few.
    unannounced: Vec<NodeVerdict>,
}

impl StateWriter {
    /// The state starts dirty, because its new epoch must be stored before the coordinator acts on it.
    pub(super) fn new(now: Time, state: JobState) -> StateWriter {
        StateWriter { state, is_dirty: true, is_storing: false, store_due: now, unannounced: Vec::new() }
    }

    pub(super) fn state(&self) -> &JobState {
        &self.state
    }

    /// The state, for a decision. Nothing more is announced until it has been stored.
    pub(super) fn edit(&mut self) -> &mut JobState {
        self.mark_dirty();
        &mut self.state
    }

    /// The state, for bookkeeping that can wait for the next write. If the edit turns out to be a decision, the caller
    /// must also call [`StateWriter::mark_dirty`].
    pub(super) fn edit_deferred(&mut self) -> &mut JobState {
        &mut self.state
    }

    /// Records why work is being taken from `node`.
    pub(super) fn record_verdict(&mut self, node: NodeId, reason: Reason, remedy: Remedy) {
        let verdict = NodeVerdict { node, reason, remedy, seq: self.state.commit.seq };
        self.edit().verdicts.push(verdict);
        self.unannounced.push(verdict);
    }

    /// The verdicts that were recorded since the last call.
    pub(super) fn take_verdicts(&mut self) -> Vec<NodeVerdict> {
        std::mem::take(&mut self.unannounced)
    }

    /// Forces a write at the end of this poll, and so a new revision.
    pub(super) fn mark_dirty(&mut self) {
        self.is_dirty = true;
    }

    pub(super) fn is_storing(&self) -> bool {
        self.is_storing
    }

    /// Whether every decision so far is durable.
    pub(super) fn is_stored(&self) -> bool {
        !self.is_dirty && !self.is_storing
    }

    /// Returns the state to write, if a write is needed. `last_edit` adds what is worth computing only for a write.
    pub(super) fn begin_store(&mut self, now: Time, last_edit: impl FnOnce(&mut JobState)) -> Option<Box<JobState>> {
        if self.is_storing || !self.is_dirty && now < self.store_due {
            return None;
        }
        self.is_dirty = false;
        self.is_storing = true;
        self.store_due = now + STORE_PERIOD;
        self.state.revision += 1;
        last_edit(&mut self.state);
        Some(Box::new(self.state.clone()))
    }

    pub(super) fn on_stored(&mut self) {
        self.is_storing = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, stored_writer};

    #[test]
    fn a_decision_made_during_a_write_is_not_stored_by_that_write() {
        let mut writer = stored_writer(&batch_spec());
        writer.edit().usable = true;
        let first = writer.begin_store(at(1), |_| ()).unwrap();
        writer.edit().usable = false;
        assert_eq!(writer.begin_store(at(2), |_| ()), None, "one write at a time");
        writer.on_stored();
        assert!(!writer.is_stored());
        assert_eq!(writer.begin_store(at(3), |_| ()).unwrap().revision, first.revision + 1);
        assert!(!writer.is_stored());
        writer.on_stored();
        assert!(writer.is_stored());
    }

    #[test]
    fn an_idle_coordinator_still_writes_now_and_then() {
        let mut writer = stored_writer(&batch_spec());
        assert_eq!(writer.begin_store(STORE_PERIOD / 2, |_| ()), None);
        assert!(writer.begin_store(STORE_PERIOD, |_| ()).is_some());
    }
}
