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

/// A partition's state at its last result, and what a cut adds to it.
pub(super) struct Change {
    earlier: EarlyResult,
    old: Snapshot,
    added: Snapshot,
}

impl LastResults {
    pub(super) fn remember(&self, state: &Data, result: &EarlyResult) {
        let mut results = self.0.lock();
        results.retain(|last| last.state.strong_count() > 0);
        let is_of_use = result.watched.is_some() || result.is_settled;
        results.extend(is_of_use.then(|| LastResult { state: Arc::downgrade(state), result: result.clone() }));
    }

    /// Takes the result for the first of `pieces`, which is the old state. The others are added to it.
    pub(super) fn change(&self, run_store: &RunStore, pieces: &[Data]) -> Result<Option<Change>> {
        let Some((old, slices)) = pieces.split_first() else { return Ok(None) };
        let Some(last) = self.0.lock().extract_if(.., |last| last.state.as_ptr() == Arc::as_ptr(old)).next() else {
            return Ok(None);
        };
        let added = RunSet::new(run_store, Purpose::Reducing);
        slices.iter().try_for_each(|slice| added.absorb(&slice.snapshot()))?;
        let (old, added) = (snapshot_of(old, &last.result.coverage.cut.label())?, added.snapshot());
        Ok(Some(Change { earlier: last.result, old, added }))
    }
}

impl Change {
    /// The result at the cut of `coverage`, unless `program` needs a pass over all the `state` for that. Also returns that state,
    /// whose runs may have been merged.
    pub(super) fn reduce(
        self,
        state: Data,
        run_store: &RunStore,
        program: &dyn Program,
        coverage: &Coverage,
    ) -> Result<(Data, Option<EarlyResult>)> {
        let Change { earlier, old, added } = self;
        if earlier.is_settled && program.still_holds(&earlier, added.read_unmerged())? {
            drop((old, added));
            // As in a blocking job, the runs are merged once, at the end, unless that pays sooner.
            state.compact(program)?;
            // The result has not counted the added rows, so no later one can be had by taking them back.
            return Ok((state, Some(EarlyResult { coverage: coverage.clone(), watched: None, ..earlier })));
        }
        let is_small =
            |watched: &&[u32]| old.bytes() > run_store.page_bytes() && is_small_change(&old, &added, watched.len());
        let Some(watched) = earlier.watched.as_deref().filter(is_small) else { return Ok((state, None)) };
        drop(state);
        let addition = Addition::new(run_store, old, added, program)?;
        let [before, after] = addition.before_and_after(watched);
        let result = program.reduce_changes(&earlier, Changes { before, after }, coverage)?;
        let state = addition.into_state();
        if result.is_some() {
            state.merge_smallest(program)?;
        }
        Ok((Arc::new(state), result))
    }
}
