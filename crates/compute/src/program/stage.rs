//! Stages: what a job computes between its committed state and `reduce`.
//!
//! ```text
//! chunks ─► map ─► state ─► stage 1 ══► stage 2 ─► reduce ─► finish
//!                  a table ─► stage 0 ══╝                  ══ crosses the exchange
//! ```
//!
//! The plan's [`StageGraph`](firstlight_model::StageGraph) says what each stage reads. Every stage runs once on each of
//! the job's partitions, on one thread, so a job with large stages needs about as many partitions as the cluster has
//! threads. A *constant* stage, which does not depend on the state, runs once, as soon as the job starts. The others
//! run at every cut, and their output replaces that of the previous cut.

use std::sync::Arc;

use firstlight_model::Partition;

use super::coverage::Coverage;
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};
use crate::runs::RunStore;

/// The code of one stage. Its methods may be called from many threads at once.
///
/// When a node is lost its partitions are run again, and some readers will have had one attempt and some the other. So
/// there is a third law: **given the same rows, `run` gives the same rows under the same hashes**, on any node, however
/// its inputs are cut into pages, and in whatever order [`Stage::combine`] leaves rows that share a hash.
/// A reader takes all of its input from one attempt, so hashes may differ between attempts as long as each row stays in
/// its partition and the reader's result does not depend on them.
pub trait Stage: Send + Sync {
    /// One partition's output, in any number of pages. It is best to do the work as the pages are asked for.
    ///
    /// Each page is sorted by hash and combined within itself, and all have one schema. Pages may overlap in their
    /// hashes: the engine merges and spills them. That is cheapest when they are a few megabytes each, and free when
    /// each starts above the one before. The hash decides which partition gets a row: see [`HashRange::of`]. All the
    /// rows of one hash end up in one page, in memory, so a hot key should be combined, or spread over many hashes.
    ///
    /// The last stage's pages go straight to [`reduce`](crate::Program::reduce) on the same partition, in the order in
    /// which they are given. Their hashes mean nothing to the engine.
    ///
    /// At an incomplete cut, a permanent failure means only that this cut has no answer.
    fn run(&self, task: Task) -> Result<Pages<'_>>;

    /// Merges pages of this stage's output. It must be associative and commutative. By default it keeps every row.
    fn combine(&self, pages: &[Page]) -> Result<Page> {
        Page::interleave(pages)
    }

    /// What the engine compares between two attempts, to check the third law.
    fn repeatable(&self) -> Repeatable {
        Repeatable::Unchecked
    }
}

/// What each partition gets alike from every attempt at one [`Task`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeatable {
    /// The rows of the pages as they are given.
    Rows,
    /// The rows of the pages once they are all combined.
    CombinedRows,
    /// The engine compares nothing.
    Unchecked,
}

/// One run of a stage, on one partition.
#[derive(Clone)]
pub struct Task {
    /// The partition that this task computes.
    pub partition: Partition,
    /// How many partitions the job has.
    pub partitions: u32,
    /// The cut that the inputs stand for. A constant stage has none.
    pub coverage: Option<Coverage>,
    /// The stage's inputs, in the order in which the stage graph lists them.
    pub inputs: Vec<Arc<dyn StageInput>>,
    /// The node's memory and disk, for runs of the stage's own.
    pub run_store: RunStore,
    /// Yields the thread to more urgent work, and fails if the task was cancelled. The engine calls it for each page
    /// that is read or returned. A stage calls it during other long work, such as between a table's blocks, holding no
    /// lock.
    pub pause: Arc<dyn Fn() -> Result<()> + Send + Sync>,
}

/// One input of a [`Task`]. It is all on this node, in memory or on disk, and can be read any number of times.
pub trait StageInput: Send + Sync {
    /// The input's rows in `range`, as a run: fully combined, in hash order, and with no hash in two pages.
    fn read(&self, range: HashRange) -> Pages<'static>;

    /// An upper bound on the input's rows. It may differ between attempts, so it may affect only how the work is done.
    fn rows(&self) -> u64;

    /// The size of those rows in memory.
    fn bytes(&self) -> u64;
}
