//! Remembers each partition's last early result, so that the next can follow from it and from what the cut adds.
//!
//! Invariant: a result is used only with the very run set that it was reduced from. Any other state is read whole.

use std::sync::{Arc, Weak};

use firstlight_compute::runs::{Addition, Purpose, RunSet, RunStore, Snapshot, is_small_change};
use firstlight_compute::{Changes, Coverage, EarlyResult, Program, Result};
use parking_lot::Mutex;

use super::data::{Data, snapshot_of};

/// The last early results of one job's partitions on this node. Clones share them.
#[derive(Clone, Default)]
pub(super) struct LastResults(Arc<Mutex<Vec<LastResult>>>);

struct LastResult {
    state: Weak<RunSet>,
    result: EarlyResult,
}

/// A partition's state at its last result, and the little that a cut adds to it.
pub(super) struct SmallChange {
    earlier: EarlyResult,
    old: Snapshot,
    added: Snapshot,
}

impl LastResults {
    pub(super) fn remember(&self, state: &Data, result: &EarlyResult) {
        let mut results = self.0.lock();
        results.retain(|last| last.state.strong_count() > 0);
        results.extend(
            result.watched.is_some().then(|| LastResult { state: Arc::downgrade(state), result: result.clone() }),
        );
    }

    /// Takes the result for the first of `pieces`, which is the old state. It is of use if the others add little.
    pub(super) fn small_change(&self, run_store: &RunStore, pieces: &[Data]) -> Result<Option<SmallChange>> {
        let Some((old, slices)) = pieces.split_first() else { return Ok(None) };
        let Some(last) = self.0.lock().extract_if(.., |last| last.state.as_ptr() == Arc::as_ptr(old)).next() else {
            return Ok(None);
        };
        let added = RunSet::new(run_store, Purpose::Reducing);
        slices.iter().try_for_each(|slice| added.absorb(&slice.snapshot()))?;
        let (old, added) = (snapshot_of(old, &last.result.coverage.cut.label())?, added.snapshot());
        let watched = last.result.watched.as_ref().map_or(0, Vec::len);
        let is_worthwhile = old.bytes() > run_store.page_bytes() && is_small_change(&old, &added, watched);
        Ok(is_worthwhile.then_some(SmallChange { earlier: last.result, old, added }))
    }
}

impl SmallChange {
    /// The state at the cut of `coverage`, and its result, unless `program` needs the whole state for that.
    pub(super) fn reduce(
        self,
        run_store: &RunStore,
        program: &dyn Program,
        coverage: &Coverage,
    ) -> Result<(Data, Option<EarlyResult>)> {
        let addition = Addition::new(run_store, self.old, self.added, program)?;
        let [before, after] = addition.before_and_after(self.earlier.watched.as_deref().unwrap_or_default());
        let result = program.reduce_changes(&self.earlier, Changes { before, after }, coverage)?;
        let state = addition.into_state();
        if result.is_some() {
            state.merge_smallest(program)?;
        }
        Ok((Arc::new(state), result))
    }
}
