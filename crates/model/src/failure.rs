//! Why a piece of work could not be done.

use serde::{Deserialize, Serialize};

/// An error, sorted by the one thing that the engine must know about it: whether trying elsewhere can help.
///
/// The message is shown to the user as it is, so it says what happened, where, and what to do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The error would recur on any node: bad SQL, a corrupt input file, a sum that overflows.
    #[error("{0}")]
    Permanent(String),
    /// A retry may succeed elsewhere or later: a full disk, a damaged spill, a store that did not answer.
    #[error("{0}")]
    Transient(String),
}
