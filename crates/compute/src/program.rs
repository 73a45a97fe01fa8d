//! What the engine asks of a job's code.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_model::api::Counters;
use firstlight_model::{Chunk, Cut, Failure, WindowId};
use firstlight_storage::tables::Fetch;

use crate::output::Part;
use crate::{ArrowRows, Page, Stage, windows};

/// The result of any computation.
pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// A run, read a page at a time, so that it need not fit in memory.
pub type Pages<'a> = Box<dyn Iterator<Item = Result<Page>> + Send + 'a>;

/// A job's code. Every method runs to its end on the calling thread, and may be called from many threads at once.
///
/// The engine retries, repeats and regroups these calls freely. That is safe because of two laws:
///
/// 1. `map` gives identical bytes for the same chunk, on any node.
/// 2. `combine` is associative and commutative, to the bit.
pub trait Program: Send + Sync {
    /// The columns of the answer.
    fn schema(&self) -> SchemaRef;

    /// What would bring a chunk's input near, if `map` would otherwise wait for it. It must not block, and must be `None`
    /// for all of a job's chunks or for none.
    fn fetch(&self, _chunk: &Chunk) -> Option<Fetch> {
        None
    }

    /// Reads one chunk, and combines it.
    fn map(&self, chunk: &Chunk) -> Result<MapOutput>;

    /// Tells one attempt's output for a chunk from another's that differs. Only users' programs are asked.
    fn digest(&self, page: &Page) -> Result<u64> {
        crate::runs::encode(page).map(|bytes| xxhash_rust::xxh3::xxh3_64(&bytes))
    }

    /// Merges pages that stand for different chunks into one, with a single row for each key.
    fn combine(&self, pages: &[Page]) -> Result<Page>;

    /// The code of each stage in the plan's stage_graph, in order. Most programs have none.
    fn stages(&self) -> &[Arc<dyn Stage>] {
        &[]
    }

    /// What one partition adds to the answer at a cut, given its whole state, or else what its last stage gives.
    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes>;

    /// Makes the answer from what `reduce` gave for every partition, in order, at the same cut.
    ///
    /// At an incomplete cut, a permanent failure means only that this cut has no answer. A partial sum may overflow, or
    /// a partial count be a zero divisor, in a query whose exact answer is sound.
    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer>;
}

/// A chunk's output.
#[derive(Debug)]
pub struct MapOutput {
    /// Its state.
    pub page: Page,
    /// The rows (bytes, for text) in its block, whether or not they passed the filter.
    pub weight: u64,
    /// How many of its records could not be parsed, in a table that allows that.
    pub skipped_records: u64,
}

/// How much of the input some state stands for.
#[derive(Clone, Debug)]
pub struct Coverage {
    /// Which chunks.
    pub cut: Cut,
    /// The sum of their weights.
    pub weight: u64,
    /// Whether that is every chunk, so that the answer is exact.
    pub complete: bool,
    /// For a continuous job, the windows that are closed by the cut. For the program within, the one to answer for.
    pub windows: Range<WindowId>,
}

/// An answer, ready to be sent.
#[derive(Debug)]
pub struct ProgramAnswer {
    /// How many rows there are, shown or not.
    pub row_count: u64,
    /// All the rows of an exact answer, or the first 10,000 of an estimate.
    pub rows: ArrowRows,
    /// An estimate's 95% intervals: for each estimated column, `[low, high]` or null in each row.
    pub intervals: Option<ArrowRows>,
    /// By column, why some or all of its cells have no interval.
    pub no_interval: BTreeMap<String, String>,
    /// An estimate's plain, unscaled result, if the plan asks for receipts.
    pub unscaled_rows: Option<ArrowRows>,
    /// How good an estimate is.
    pub precision: Precision,
    /// The files that hold an exact answer's rows, in order, if the plan has an output: see [`crate::output`].
    pub written: Option<Vec<Part>>,
    /// Where on the [`ResultSpill`](crate::Result spill) an exact answer's rows are, if they are too many for `rows`. Each frame is
    /// an [`ArrowRows`].
    pub spilled: Option<String>,
    /// What the program has counted.
    pub counters: Counters,
    /// A continuous job's answers, which it has in place of rows.
    pub windows: windows::Answers,
}

impl ProgramAnswer {
    /// An answer with no intervals, which more time will not make more precise.
    pub fn plain(row_count: u64, rows: ArrowRows) -> ProgramAnswer {
        ProgramAnswer {
            row_count,
            rows,
            intervals: None,
            no_interval: BTreeMap::new(),
            unscaled_rows: None,
            precision: Precision::Usable,
            written: None,
            spilled: None,
            counters: Counters::new(),
            windows: windows::Answers::default(),
        }
    }

    /// An answer with no rows.
    pub fn empty() -> ProgramAnswer {
        ProgramAnswer::plain(0, ArrowRows::default())
    }

    /// An exact answer whose rows are in these parts.
    pub fn written(row_count: u64, parts: Vec<Part>) -> ProgramAnswer {
        ProgramAnswer { row_count, written: Some(parts), ..ProgramAnswer::empty() }
    }

    /// An exact answer whose rows were spilled to the shared store, under `key`.
    pub fn spilled(row_count: u64, key: String) -> ProgramAnswer {
        ProgramAnswer { row_count, spilled: Some(key), ..ProgramAnswer::empty() }
    }
}

/// What the engine needs to know of an estimate's quality. Each level implies those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precision {
    /// More data would soon make it more useful, so the job goes ahead of settled ones.
    Imprecise,
    /// An analyst could act on it, or no estimate of this query will ever have intervals.
    Usable,
    /// It meets the job's `until_error`.
    Sufficient,
}
