//! Tells from a scan's latest blocks whether its filter leaves any row of most.
//!
//! If not, the filter's columns are read first, and the others only from a block that has a row. Such a block's filter
//! runs twice, so a scan starts by reading every column at once, and an ordinary one never changes.
//!
//! Invariant: this depends on the order in which blocks are read, so it may decide only how fast they are.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// A score that an empty block raises by one, and any other halves. It settles near twice the blocks between those others.
#[derive(Default)]
pub(super) struct EmptyBlocks(AtomicU32);

const MOST_SCORE: u32 = 8;
const NEARLY_ALL_SCORE: u32 = 32;
const SCORE_MAX: u32 = 128;

impl EmptyBlocks {
    pub(super) fn note(&self, is_empty: bool) {
        // Threads may lose each other's updates, which costs only time.
        let score = self.0.load(Relaxed);
        self.0.store(if is_empty { SCORE_MAX.min(score + 1) } else { score / 2 }, Relaxed);
    }

    pub(super) fn are_most(&self) -> bool {
        self.0.load(Relaxed) >= MOST_SCORE
    }

    /// Whether a block with a row is so rare that its other columns are better fetched late than every block's early.
    pub(super) fn are_nearly_all(&self) -> bool {
        self.0.load(Relaxed) >= NEARLY_ALL_SCORE
    }
}
