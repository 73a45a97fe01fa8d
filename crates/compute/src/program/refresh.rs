//! What lets a refresh cost what has changed: a partial result that follows from the last one and the changed keys.
//!
//! Invariant: such a partial result gives the answer that reducing the whole state would have given.

use bytes::Bytes;

use super::coverage::Coverage;
use crate::page::Pages;

/// A partition's partial result at an incomplete cut.
#[derive(Clone)]
pub struct EarlyResult {
    /// The partial result.
    pub bytes: Bytes,
    /// The cut that it is for.
    pub coverage: Coverage,
    /// Present if the next can follow from this one: the hashes whose state that needs, even if they have not changed.
    pub watched: Option<Vec<u32>>,
    /// Whether it rests only on keys that are whole already, so that [it may hold](super::Program::still_holds) at later cuts.
    pub is_settled: bool,
}

impl EarlyResult {
    /// A result from which no later one can follow.
    pub fn alone(bytes: Bytes, coverage: &Coverage) -> EarlyResult {
        EarlyResult { bytes, coverage: coverage.clone(), watched: None, is_settled: false }
    }
}

/// The state of the watched hashes, and of all that have changed since an earlier cut. Nothing is read until it is asked for.
pub struct Changes<'a> {
    /// Their state at the earlier cut.
    pub before: Pages<'a>,
    /// Their state now.
    pub after: Pages<'a>,
}
