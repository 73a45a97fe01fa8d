//! The part of a continuous job's state that tracks its windows.
//!
//! A continuous job is a batch job whose end keeps moving. Each time the cut reaches the [`TargetFrontier`], it closes
//! some windows, and the next frontier is set. Published windows and old chunks are dropped, which keeps state bounded:
//!
//! ```text
//! windows   ... published | closed by this cut | open ...       state holds only the last two
//! chunks    ... the base  | in the state       | to the target frontier | not yet looked at ...
//! ```
//!
//! Invariant: every window before `closed.start` of the stored cut is published, and no chunk in the cut's base adds to
//! a later window. So a reducer may add the base to its label without mapping it: the open windows are the same.

use std::ops::Range;

use firstlight_model::{Cut, TargetFrontier, WindowId};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// How far a continuous job has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowProgress {
    /// What the cut is being extended to.
    pub target_frontier: TargetFrontier,
    /// The windows that clients may see.
    pub published: Published,
    /// The first window that is neither published nor known to be empty.
    pub first_unpublished: WindowId,
    /// A cut that becomes the base once every window before the given one is published.
    pub next_base: Option<(Base, WindowId)>,
}

/// What one cut means for windows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowClose {
    /// The windows that are whole at this cut, and were not at the last. Reducers forget those before them.
    pub closed: Range<WindowId>,
    /// Where a reducer with no state starts from.
    pub base: Base,
}

/// An earlier cut whose chunks add only to published windows. The log may be trimmed up to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    /// The chunks.
    pub cut: Cut,
    /// The sum of their digests.
    pub digest: Digest,
}

/// The published windows. They are numbered from one in time order; a window that is passed over gets no number.
///
/// A window is saved under its number *and* its coordinator's epoch, and this says whose copy counts. So a deposed
/// coordinator, which may save whatever it likes, cannot replace a byte that anyone has seen.
///
/// Only the latest author is retained here, so a job state does not grow with takeovers. Every coordinator leaves its
/// [`EpochStart`] beside its windows, and those say who wrote the earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Published {
    count: u64,
    /// The start of the last epoch that published any window.
    latest: Option<EpochStart>,
}

/// Where one coordinator's windows begin. It is stored before any of them is published.
///
/// The record needs no fence, since it is true however late it lands: `epoch` took over when all windows before `seq`
/// were published, so no earlier epoch published any from `seq` on. A window's author is thus the last epoch that
/// starts at or before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochStart {
    /// The number of the first window that the coordinator saved.
    pub seq: u64,
    /// The coordinator's epoch.
    pub epoch: u32,
}

/// What came of finishing a cut of a continuous job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EmittedWindows {
    /// How many windows were saved.
    pub saved: u64,
    /// The first window that is neither saved nor passed over. It falls short of those that the cut closed if too many
    /// of them were empty, and the rest are then emitted in a further step.
    pub until: WindowId,
    /// The last window that any partition has state for.
    pub last_held: Option<WindowId>,
}

impl WindowProgress {
    pub(crate) fn starting_at(start: &TargetFrontier) -> WindowProgress {
        let target_frontier = start.clone();
        let published = Published::default();
        WindowProgress { target_frontier, published, first_unpublished: start.first_open, next_base: None }
    }
}

impl WindowClose {
    pub(crate) fn starting_at(start: &TargetFrontier) -> WindowClose {
        let base = Base { cut: start.end.clone(), digest: Digest::default() };
        WindowClose { closed: start.first_open..start.first_open, base }
    }
}

impl Published {
    /// How many windows are published, which is also the number of the last.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The epoch whose copy of the last window is the published one.
    pub fn last_author(&self) -> Option<u32> {
        self.latest.map(|latest| latest.epoch)
    }

    /// Whether [`Published::author`] needs the stored epoch starts for window `seq`. A reader that keeps up never does.
    pub fn needs_epoch_starts(&self, seq: u64) -> bool {
        self.latest.is_some_and(|latest| seq < latest.seq)
    }

    /// The epoch whose copy of window `seq` is the published one, if any is. `epoch_starts` are in order, and were
    /// listed after this was stored.
    pub fn author(&self, seq: u64, epoch_starts: &[EpochStart]) -> Option<u32> {
        let epoch_starts = if self.needs_epoch_starts(seq) { epoch_starts } else { self.latest.as_slice() };
        let earlier = &epoch_starts[..epoch_starts.partition_point(|epoch_start| epoch_start.seq <= seq)];
        earlier.last().filter(|_| seq <= self.count).map(|epoch_start| epoch_start.epoch)
    }

    pub(crate) fn add(&mut self, windows: u64, epoch: u32) {
        if windows > 0 && self.latest.is_none_or(|latest| latest.epoch != epoch) {
            self.latest = Some(EpochStart { seq: self.count + 1, epoch });
        }
        self.count += windows;
    }
}
