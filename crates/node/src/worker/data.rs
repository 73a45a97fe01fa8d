//! The data behind the protocol's handles, and the checks that it is what the protocol takes it for.
//!
//! The protocol tracks labels, and never looks at data. Each run set also carries a label of its own, and refuses to
//! take a chunk twice. The two labels are compared before data is sent, stored or reduced, so a bug in either fails the
//! job instead of giving a wrong answer.

use std::sync::Arc;

use firstlight_compute::runs::{Purpose, Run, RunSet, RunStore, Snapshot};
use firstlight_model::{Failure, Label};

/// The protocol's handle on a parcel, a slice, a partition's state or a stage's output.
pub(super) type Data = Arc<RunSet>;

/// A reducer's handle on one whole `run`, which holds the chunks in `label`.
pub(super) fn data_of(run_store: &RunStore, label: &Label, run: Run) -> Result<Data, Failure> {
    let run_set = RunSet::new(run_store, Purpose::Reducing);
    run_set.add(label, run)?;
    Ok(Arc::new(run_set))
}

/// The contents of `data`, which must hold exactly the chunks in `label`.
pub(super) fn snapshot_of(data: &RunSet, label: &Label) -> Result<Snapshot, Failure> {
    let snapshot = data.snapshot();
    if snapshot.label() != label {
        let found = snapshot.label();
        return Err(Failure::Permanent(format!(
            "state for {label:?} holds {found:?}; this is a bug, please report it"
        )));
    }
    Ok(snapshot)
}

/// The union of `pieces`, which between them must hold each chunk in `label` exactly once.
pub(super) fn snapshot_of_union(run_store: &RunStore, pieces: &[Data], label: &Label) -> Result<Snapshot, Failure> {
    let union = RunSet::new(run_store, Purpose::Reducing);
    pieces.iter().try_for_each(|piece| union.absorb(&piece.snapshot()))?;
    snapshot_of(&union, label)
}
