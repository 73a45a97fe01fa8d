//! Limits on what a single node may read or hold in memory for one query.

use crate::error::Error;

/// The most rows that one node is asked to process by itself, such as a result without a `LIMIT`.
pub(crate) const MAX_ROWS: u64 = 50_000_000;

/// The most that one operator's input may take in memory.
pub(crate) const MAX_BYTES: usize = 1 << 30;

pub(crate) fn too_many_rows() -> Error {
    Error::refusal("The result is too large to return; aggregate it further, or add a LIMIT")
}
