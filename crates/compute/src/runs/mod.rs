//! Labelled state, in memory and on disk, for mappers and reducers alike.
//!
//! Invariant: reading a [`Snapshot`] gives the combined state of exactly the chunks in its label, or an error. Merging,
//! spilling, eviction and damage change what a read costs and whether it succeeds, but never what it gives.
//!
//! - A [`RunStore`] is a node's memory and disk for runs. A writer that needs room makes it, by spilling any job's
//!   runs.
//! - A [`Run`] is immutable pages in hash order. A [`RunWriter`] makes one, a page at a time.
//! - A [`RunSet`] is a label and the runs that stand for it. It grows only by disjoint labels, and is compacted when
//!   that pays.
//! - A [`Snapshot`] is a run set at one moment, and is what gets read.
//! - [`encode`] and [`decode`] turn a page into checksummed bytes and back, for the wire, spills and checkpoints.
//!
//! | Caller | Calls |
//! | --- | --- |
//! | A map, for each chunk | [`RunSet::add_page`], then [`RunSet::compact`] |
//! | A sender | [`RunSet::take`], then [`Snapshot::read`] and [`RunSet::note_slice`] for each reducer's range |
//! | A reducer, for each slice | [`RunWriter::push_received`] for each page, then [`RunWriter::finish`] |
//! | A sender to its own node | [`RunWriter::push_to_keep`] for each page. The reducer shares that run. |
//! | A reducer, at a cut | [`RunSet::add`] for each slice, then [`RunSet::read_and_compact`] |
//! | A reducer, at a cut that adds little | [`Addition::before_and_after`], then [`RunSet::merge_smallest`] |
//! | A reducer, at a cut that cannot change its result | [`Snapshot::read_unmerged`] of the new slices, then [`RunSet::compact`] |
//! | A reducer, at the last cut | [`Snapshot::read`] of each of the [`Snapshot::buckets`], on any thread |
//! | A node that serves a recovery | [`Snapshot::join`] over its retained runs, then [`Snapshot::read`] |
//!
//! Every call is synchronous, and knows nothing of a page beyond its hashes and a [`Combine`]. A read never
//! returns an empty page, so state without rows is read as no pages at all.

mod accounting;
mod codec;
mod compaction;
mod merge;
mod page_table;
mod planes;
mod refresh;
mod run;
mod run_set;
mod sizing;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;

pub use accounting::{Limits, Purpose, Usage};
pub use codec::{decode, decoded_bytes, encode};
pub use merge::Combine;
pub use refresh::{Addition, is_small_change};
pub use run::{Run, RunWriter};
pub use run_set::RunSet;
pub(crate) use sizing::copy;
pub use sizing::{unshared, used_bytes};
pub use snapshot::Snapshot;
pub use store::RunStore;
