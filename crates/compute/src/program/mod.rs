//! The interface between the engine and a job's code: [`Program`], its optional [`Stage`]s, and their inputs and
//! outputs.
//!
//! SQL, users' commands and Rust programs all implement it, so the engine shuffles, checkpoints and recovers them
//! alike.

mod coverage;
mod held_panes;
mod job_answer;
pub mod output;
mod refresh;
mod request;
mod result_spill;
mod stage;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_model::{BlockId, Chunk, Failure};
use firstlight_storage::tables::{Fetch, Table};

pub use self::coverage::Coverage;
pub use self::held_panes::HeldPanes;
pub use self::job_answer::{Carried, Precision, ProgramAnswer, WindowAnswers};
pub use self::refresh::{Changes, EarlyResult};
pub use self::request::Request;
pub use self::result_spill::ResultSpill;
pub use self::stage::{Repeatable, Stage, StageInput, Task};
use crate::error::Result;
use crate::page::{Page, Pages};
use crate::runs::{self, Combine};

/// A job's code. Every method runs to its end on the calling thread, and may be called from many threads at once.
///
/// The engine retries, repeats and regroups these calls freely. That is safe because of two laws:
///
/// 1. `map` gives each partition the same rows for the same chunk, on any node. `digest` checks that.
/// 2. `combine` is associative and commutative, to the bit, in all that an exact answer is made from.
pub trait Program: Send + Sync {
    /// The columns of the answer.
    fn schema(&self) -> SchemaRef;

    /// A prefetch of a chunk's input, if `map` would otherwise wait for a remote store. This must not block, and must
    /// be `None` for all of a job's chunks or for none.
    fn fetch(&self, _chunk: &Chunk) -> Option<Fetch> {
        None
    }

    /// The table whose blocks the chunks read, if other jobs may share those reads.
    fn scanned_table(&self) -> Option<&Table> {
        None
    }

    /// The columns that `map` reads of a block of the [scanned table](Program::scanned_table).
    fn columns_read(&self, _block: BlockId) -> Vec<usize> {
        Vec::new()
    }

    /// Reads one chunk, and combines its rows into one page.
    fn map(&self, chunk: &Chunk) -> Result<MapOutput>;

    /// A digest of a chunk's output, for detecting that two attempts differed.
    fn digest(&self, page: &Page) -> Result<u64> {
        runs::encode(page).map(|bytes| xxhash_rust::xxh3::xxh3_64(&bytes))
    }

    /// [`map`](Self::map), with the digest by which that attempt is told from another.
    fn map_and_digest(&self, chunk: &Chunk) -> Result<(MapOutput, u64)> {
        let output = self.map(chunk)?;
        self.digest(&output.page).map(|digest| (output, digest))
    }

    /// Merges pages that stand for different chunks into one, with a single row for each key.
    fn combine(&self, pages: &[Page]) -> Result<Page>;

    /// Like [`combine`](Self::combine), for a reducer. It may leave out what no answer needs at `coverage` or any later cut.
    fn combine_at(&self, pages: &[Page], _coverage: &Coverage) -> Result<Page> {
        self.combine(pages)
    }

    /// The size of the largest group in a page of one hash. Only a continuous job has several there, one for each pane.
    fn largest_group_bytes(&self, page: &Page) -> Result<u64> {
        Ok(runs::used_bytes(page))
    }

    /// The code of each stage in the plan's stage graph, in order. Most programs have none.
    fn stages(&self) -> &[Arc<dyn Stage>] {
        &[]
    }

    /// One partition's partial result at a cut, from its whole state, or from its last stage's output if there are
    /// stages.
    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes>;

    /// [`reduce`](Self::reduce) at an incomplete cut, which also says whether a later result can follow from this one.
    fn reduce_early(&self, state: Pages<'_>, coverage: &Coverage) -> Result<EarlyResult> {
        Ok(EarlyResult::alone(self.reduce(state, coverage)?, coverage))
    }

    /// Whether an `earlier` result that [is settled](EarlyResult::is_settled) gives the answer at a later cut too. `added` is
    /// all that the state has gained since, unmerged: a key may be in any number of those pages.
    fn still_holds(&self, _earlier: &EarlyResult, _added: Pages<'_>) -> Result<bool> {
        Ok(false)
    }

    /// [`reduce_early`](Self::reduce_early), from an `earlier` result and the `changes` since. `None` if the whole state is needed after all.
    fn reduce_changes(
        &self,
        _earlier: &EarlyResult,
        _changes: Changes<'_>,
        _coverage: &Coverage,
    ) -> Result<Option<EarlyResult>> {
        Ok(None)
    }

    /// Makes the answer from every partition's partial result, in order, at the same cut.
    ///
    /// At an incomplete cut, a permanent failure means only that this cut has no answer. A partial sum may overflow, or
    /// a partial count be a zero divisor, in a query whose exact answer is sound.
    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer>;

    /// What a continuous job does in place of `reduce`. It first brings the partition's `panes` up to the cut, which has `added`
    /// these pages to them.
    fn reduce_windows(&self, _panes: &mut HeldPanes, _added: Pages<'_>, _coverage: &Coverage) -> Result<Bytes> {
        Err(Failure::Permanent("this job has no windows".to_owned()))
    }

    /// What a continuous job does in place of `finish`, given what the windows before those of `coverage` left to them.
    /// Unless the stream `has_begun` by the first of those windows, the empty ones before its first record are left out.
    fn finish_windows(
        &self,
        _partitions: &[Bytes],
        _coverage: &Coverage,
        _carried: Carried,
        _has_begun: bool,
    ) -> Result<WindowAnswers> {
        Err(Failure::Permanent("this job has no windows".to_owned()))
    }
}

/// Lets runs be merged by a program, although they know nothing of programs.
impl<P: Program + ?Sized> Combine for &P {
    fn merge(&self, pages: &[Page]) -> Result<Page> {
        self.combine(pages)
    }

    fn group_bytes(&self, page: &Page) -> Result<u64> {
        self.largest_group_bytes(page)
    }
}

/// A chunk's output.
#[derive(Debug)]
pub struct MapOutput {
    /// The chunk's state.
    pub page: Page,
    /// The rows (bytes, for text) in the chunk's block, whether or not they passed the filter.
    pub weight: u64,
    /// How many records could not be parsed, in a table that allows that.
    pub skipped_records: u64,
}
