//! Keeps two attempts of a stage that differ out of one answer.
//!
//! A stage may be run twice on a partition, and each of its readers may have read either attempt. So every output has a
//! digest of the whole of it, which goes with each slice. A run's *lineage* is a digest of those of all the outputs that its
//! reducer read for it, and for the stages before it.
//!
//! Invariant: every partition reads from every source. So the last stage has one lineage on all partitions, unless two of them
//! rest on attempts that differ.

use bytes::Bytes;
use firstlight_model::Failure;

use crate::Digest;

const SEAL_BYTES: usize = size_of::<Digest>();

/// Appends the last stage's `lineage` to the partial result that it gave.
pub fn seal(partial_result: Bytes, lineage: Digest) -> Bytes {
    let mut sealed = Vec::from(partial_result);
    sealed.reserve_exact(SEAL_BYTES);
    sealed.extend(lineage.0.to_le_bytes());
    sealed.into()
}

/// Takes the lineages off all the partial results of one cut, and fails unless they agree.
pub fn unseal(partial_results: &mut [Bytes]) -> Result<(), Failure> {
    let seals = Vec::from_iter(partial_results.iter_mut().map(|it| it.split_off(it.len().saturating_sub(SEAL_BYTES))));
    if seals.iter().all(|seal| *seal == seals[0]) {
        return Ok(());
    }
    Err(Failure::Permanent(
        "the job is not deterministic: a stage that was run again, after a failure or a delay, gave other rows than the \
         first time. Run the job again. Unless its tables' files changed while it ran, please report this bug"
            .to_owned(),
    ))
}
