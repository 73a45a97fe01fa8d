//! Pages: the form in which state is merged, spilled and sent.
//!
//! Invariant: a page's first column is the key's hash, in ascending order. A *run* is a sequence of pages whose hashes
//! keep rising, with no hash in two pages. So a reducer's part of any run is contiguous, and runs of any size can be
//! merged a range of hashes at a time, by code that knows nothing of what the other columns mean.

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::UInt32Type;
use firstlight_model::{Failure, Partition};

use crate::error::Result;

/// A run, read a page at a time, so that it need not fit in memory.
pub type Pages<'a> = Box<dyn Iterator<Item = Result<Page>> + Send + 'a>;

/// Rows of state, one for each key, sorted by the key's hash.
#[derive(Clone, Debug, PartialEq)]
pub struct Page(RecordBatch);

impl Page {
    /// Wraps a batch whose first column is a rising `UInt32` without nulls.
    pub fn new(batch: RecordBatch) -> Page {
        let page = Page(batch);
        debug_assert!(page.hashes().is_sorted());
        page
    }

    /// Every row of one or more pages of the same schema, as one page.
    pub fn interleave(pages: &[Page]) -> Result<Page> {
        let mut rows = Vec::with_capacity(pages.iter().map(Page::rows).sum());
        for (page, at) in pages.iter().zip(0u32..) {
            rows.extend(page.hashes().iter().zip(0u32..).map(|(&hash, row)| (hash, at, row)));
        }
        // The stable sort finds the stretches that are already in order, and only merges them.
        rows.sort_by_key(|&(hash, ..)| hash);
        let places: Vec<(usize, usize)> = rows.into_iter().map(|(_, at, row)| (at as usize, row as usize)).collect();
        let batches: Vec<&RecordBatch> = pages.iter().map(Page::batch).collect();
        let merged = interleave_record_batch(&batches, &places);
        merged.map(Page).map_err(|error| Failure::Permanent(format!("cannot merge a stage's pages: {error}")))
    }

    /// All the columns, the hash first.
    pub fn batch(&self) -> &RecordBatch {
        &self.0
    }

    /// Each row's hash.
    pub fn hashes(&self) -> &[u32] {
        self.0.column(0).as_primitive::<UInt32Type>().values()
    }

    /// How many rows the page has.
    pub fn rows(&self) -> usize {
        self.0.num_rows()
    }

    /// The rows whose hashes are in `range`. Nothing is copied.
    pub fn within(&self, range: HashRange) -> Page {
        let start = self.hashes().partition_point(|&hash| u64::from(hash) < range.start);
        let end = self.hashes().partition_point(|&hash| u64::from(hash) < range.end);
        Page(self.0.slice(start, end.saturating_sub(start)))
    }
}

/// The hashes from `start` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HashRange {
    /// The first hash.
    pub start: u64,
    /// One past the last.
    pub end: u64,
}

impl HashRange {
    /// Every hash.
    pub const ALL: HashRange = HashRange { start: 0, end: 1 << 32 };

    /// The hashes that belong to one partition out of `reducers`.
    pub fn of(partition: Partition, reducers: u32) -> HashRange {
        let boundary = |partition: Partition| (u64::from(partition) << 32) / u64::from(reducers);
        HashRange { start: boundary(partition), end: boundary(partition + 1) }
    }
}
