//! Limits on what a single node may read or hold in memory for one query.

use crate::error::Error;

/// The most rows that are read whole. Every node reads them, on one thread, before the job's first chunk.
pub(crate) const MAX_ROWS: u64 = 50_000_000;

/// The most that one operator's input may take in memory.
pub(crate) const MAX_BYTES: usize = 1 << 30;

pub(crate) fn too_many_rows() -> Error {
    Error::refusal("The result is too large to return; aggregate it further, or add a LIMIT")
}
