//! One partition's state of a continuous job, by pane, as a reducer keeps it from one cut to the next.
//!
//! Invariant: the panes' runs together are the partition's state. All else here follows from them, and may be forgotten.

use std::collections::BTreeMap;

use firstlight_model::Pane;

use crate::runs::Run;

/// A partition's panes. The runs are in the format of the job's state, and each has the rows of just one pane.
#[derive(Default)]
pub struct HeldPanes {
    pub(crate) runs: BTreeMap<Pane, Vec<Run>>,
    /// Why some panes have no result.
    pub(crate) errors: BTreeMap<Pane, String>,
    /// The panes from a first up to an end, merged. `None` if that was tried, and saved too little to be worth keeping.
    pub(crate) merged: BTreeMap<(Pane, Pane), Option<Run>>,
}

impl HeldPanes {
    /// The runs that make up the state.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.values().flatten()
    }

    /// The same panes, but that their runs can be evicted, unless something else holds them.
    pub fn retained(mut self) -> HeldPanes {
        for run in self.runs.values_mut().flatten().chain(self.merged.values_mut().flatten()) {
            *run = run.retained();
        }
        self
    }

    /// The same panes, unless some of their state has been evicted.
    pub fn unless_evicted(mut self) -> Option<HeldPanes> {
        self.merged.retain(|_, run| !run.as_ref().is_some_and(Run::is_gone));
        let is_whole = !self.runs().any(Run::is_gone);
        is_whole.then_some(self)
    }
}
