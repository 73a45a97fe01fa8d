//! What the ledger of a continuous job also holds.
//!
//! Such a job is a batch job whose end moves on. Each time the cut reaches the [`Milestone`], it closes some windows, and
//! the next milestone is set. Two things trail behind, and keep everything bounded:
//!
//! ```text
//! windows   ... published | closed by this cut | open ...       state holds only the last two
//! chunks    ... the base  | in the state       | to the milestone | not yet looked at ...
//! ```
//!
//! Invariant: every window before `closed.start` of the stored cut is published, and no chunk in its base adds to any
//! other. So data whose label has the base stands for the same open windows, whether or not the base was truly mapped.

use std::ops::Range;

use firstlight_model::{Cut, Milestone, WindowId};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// How far a continuous job has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Course {
    /// What the cut is being extended to.
    pub milestone: Milestone,
    /// The windows that clients may see.
    pub published: Published,
    /// The first window that is neither published nor known to be empty.
    pub first_unpublished: WindowId,
    /// A cut that becomes the base once every window before this one is published.
    pub next_base: Option<(Base, WindowId)>,
}

/// What one cut means for windows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Closing {
    /// The windows that are whole at this cut, and were not at the last. Reducers forget those before them.
    pub closed: Range<WindowId>,
    /// Where a reducer with no state starts from.
    pub base: Base,
}

/// An earlier cut, none of whose chunks matters any more. The log may be trimmed up to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    /// The chunks.
    pub cut: Cut,
    /// The sum of their digests.
    pub digest: Digest,
}

/// The windows that are committed. They are numbered from one, in the order of time; those with no records have none.
///
/// A window is saved under its number *and* its coordinator's epoch, and this says whose copy counts. So a deposed
/// coordinator, which may save whatever it likes, cannot replace a byte that anyone has seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Published {
    count: u64,
    /// The first window that each epoch published.
    authors: Vec<(u64, u32)>,
}

/// What came of finishing a cut of a continuous job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Harvest {
    /// How many windows were saved.
    pub saved: u64,
    /// The last window that any partition has state for.
    pub last_held: Option<WindowId>,
}

impl Course {
    pub(crate) fn starting_at(start: &Milestone) -> Course {
        let (milestone, published) = (start.clone(), Published::default());
        Course { milestone, published, first_unpublished: start.first_open, next_base: None }
    }
}

impl Closing {
    pub(crate) fn starting_at(start: &Milestone) -> Closing {
        let base = Base { cut: start.end.clone(), digest: Digest::default() };
        Closing { closed: start.first_open..start.first_open, base }
    }
}

impl Published {
    /// The number of the last.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The epoch whose copy of window `seq` is the published one, if any is.
    pub fn author(&self, seq: u64) -> Option<u32> {
        let earlier = &self.authors[..self.authors.partition_point(|&(first, _)| first <= seq)];
        earlier.last().filter(|_| seq <= self.count).map(|&(_, epoch)| epoch)
    }

    pub(crate) fn add(&mut self, windows: u64, epoch: u32) {
        if windows > 0 && self.author(self.count) != Some(epoch) {
            self.authors.push((self.count + 1, epoch));
        }
        self.count += windows;
    }
}
