//! Remembers how each partition's state of a continuous job is divided into panes, so that a cut need not read all of it.
//!
//! Invariant: panes are used only with the very run set that was made of them. Any other state is split again.

use std::sync::{Arc, Weak};

use firstlight_compute::runs::{Purpose, Run, RunSet, RunStore, Snapshot};
use firstlight_compute::{HeldPanes, Result};
use firstlight_model::Label;
use parking_lot::Mutex;

use super::data::Data;

/// The panes of one job's partitions on this node. Clones share them.
#[derive(Clone, Default)]
pub(super) struct LastPanes(Arc<Mutex<Vec<PanesOfState>>>);

struct PanesOfState {
    state: Weak<RunSet>,
    label: Label,
    panes: HeldPanes,
}

impl LastPanes {
    /// Takes the panes of the first of `pieces`, which is the old state, if they are known. Also returns what they lack.
    pub(super) fn take(&self, pieces: &[Data]) -> Result<(HeldPanes, Snapshot)> {
        let is_of =
            |old: &Data, last: &PanesOfState| last.state.as_ptr() == Arc::as_ptr(old) && last.label == old.label();
        let last = pieces.first().and_then(|old| self.0.lock().extract_if(.., |last| is_of(old, last)).next());
        let panes = last.and_then(|last| last.panes.unless_evicted());
        let mut added = pieces.iter().skip(panes.is_some().into()).rev();
        Ok((panes.unwrap_or_default(), added.try_fold(Snapshot::default(), |all, piece| all.join(&piece.snapshot()))?))
    }

    /// The state that `panes` make up, under `label`. They are remembered for as long as that lives.
    pub(super) fn state_of(&self, run_store: &RunStore, label: Label, panes: HeldPanes) -> Result<Data> {
        let state = Arc::new(RunSet::new(run_store, Purpose::Reducing));
        panes.runs().try_for_each(|run| state.add(&Label::default(), run.clone()))?;
        state.add(&label, Run::write(run_store, Purpose::Reducing, [])?)?;
        self.0.lock().push(PanesOfState { state: Arc::downgrade(&state), label, panes: panes.retained() });
        self.forget_dropped();
        Ok(state)
    }

    /// Frees the panes of the partitions that have left this node.
    pub(super) fn forget_dropped(&self) {
        let dropped = Vec::from_iter(self.0.lock().extract_if(.., |last| last.state.strong_count() == 0));
        drop(dropped);
    }
}
