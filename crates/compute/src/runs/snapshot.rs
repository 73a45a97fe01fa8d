//! Snapshots: an immutable view of a run set. Invariant: the runs stand for exactly the label.

use firstlight_model::{Failure, Label};

use super::accounting::{Purpose, Usage};
use super::compaction::{buckets, total_bytes};
use super::merge::{Combine, merge};
use super::run::Run;
use crate::error::Result;
use crate::page::{HashRange, Pages};

/// Some state at one moment. It holds its runs, so they stay charged until it is dropped. A clone shares them.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub(super) label: Label,
    pub(super) runs: Vec<Run>,
}

impl Snapshot {
    /// The state that one run stands for.
    pub fn new(label: Label, run: Run) -> Snapshot {
        Snapshot { label, runs: vec![run] }
    }

    /// The chunks that the snapshot stands for.
    pub fn label(&self) -> &Label {
        &self.label
    }

    /// How many rows the runs hold. Reading combines them, so it may give fewer.
    pub fn rows(&self) -> u64 {
        self.runs.iter().map(Run::rows).sum()
    }

    /// The size of those rows, if all were read.
    pub fn bytes(&self) -> u64 {
        total_bytes(&self.runs)
    }

    /// The memory and disk that each run now takes.
    pub fn usage(&self) -> Vec<Usage> {
        self.runs.iter().map(Run::usage).collect()
    }

    /// Whether every run is held as an open or in-flight parcel.
    pub fn is_parcel(&self) -> bool {
        self.runs.iter().all(|run| run.purpose() == Purpose::Mapping)
    }

    /// Whether any run has pages on disk.
    pub fn is_spilled(&self) -> bool {
        self.runs.iter().any(Run::is_spilled)
    }

    /// Whether any run has been evicted, so that the snapshot can no longer be read.
    pub fn is_gone(&self) -> bool {
        self.runs.iter().any(Run::is_gone)
    }

    /// Joins two snapshots, or fails if their labels overlap. Nothing is read or copied.
    pub fn join(mut self, other: &Snapshot) -> Result<Snapshot> {
        self.label = disjoint_union(&self.label, &other.label)?;
        self.runs.extend_from_slice(&other.runs);
        Ok(self)
    }

    /// The same state, held only for recovery. It can be evicted once nothing holds it for another purpose.
    pub fn retained(self) -> Snapshot {
        Snapshot { runs: self.runs.iter().map(|run| run.held_for(Purpose::Retained)).collect(), label: self.label }
    }

    /// The fully combined rows in `range`, as pages of bounded size. The pages end at the first error.
    pub fn read<'a>(&self, range: HashRange, combiner: impl Combine + 'a) -> Pages<'a> {
        merge(self.runs.clone(), range, combiner)
    }

    /// Divides all hashes into at `most` so many ranges, which hold about equal parts of the state, and are worth reading apart.
    pub fn buckets(&self, most: usize) -> Vec<HashRange> {
        buckets(&self.runs, most)
    }

    /// The pages of each run in turn. A key may be in several, and the hashes start again with each run.
    pub fn read_unmerged(&self) -> Pages<'_> {
        Box::new(self.runs.iter().flat_map(|run| run.read(HashRange::ALL)))
    }
}

/// The union of two labels, which must be disjoint or a chunk would count twice. The protocol should never ask for an
/// overlap, so the failure is permanent.
pub(super) fn disjoint_union(left: &Label, right: &Label) -> Result<Label> {
    left.join(right).map_err(|overlap| Failure::Permanent(format!("{overlap}; this is a bug, please report it")))
}
