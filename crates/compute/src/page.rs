//! Pages: the form in which state is merged, spilled and sent.
//!
//! Invariant: a page's first column is the key's hash, in ascending order. A *run* is a sequence of pages whose hashes
//! keep rising, with no hash in two pages. So a reducer's part of any run is contiguous, and runs of any size can be
//! merged a range of hashes at a time, by code that knows nothing of what the other columns mean.

use arrow::array::{Array, AsArray, MutableArrayData, RecordBatch, make_array};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::{DataType, UInt32Type};
use arrow::error::ArrowError;
use firstlight_model::{Failure, Partition};

use crate::error::Result;
use crate::ordering::hash_order;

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
        let batches = Vec::from_iter(pages.iter().map(Page::batch));
        let merged = match has_long_stretches(pages) {
            true => gather(&batches, &stretches_in_order(pages)),
            false => interleave_record_batch(&batches, &rows_in_order(pages)),
        };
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
        let is_inside = |hash: &u32| (range.start..range.end).contains(&u64::from(*hash));
        if range == HashRange::ALL || [self.hashes().first(), self.hashes().last()].into_iter().flatten().all(is_inside)
        {
            return self.clone();
        }
        let start = self.hashes().partition_point(|&hash| u64::from(hash) < range.start);
        let end = self.hashes().partition_point(|&hash| u64::from(hash) < range.end);
        Page(self.0.slice(start, end.saturating_sub(start)))
    }
}

/// The rows of one page that have the same hash.
struct Stretch {
    hash: u32,
    page: u32,
    start: u32,
    end: u32,
}

/// Whether so many neighbouring rows share a hash that it pays to copy them in one piece.
fn has_long_stretches(pages: &[Page]) -> bool {
    const LONG_STRETCH_ROWS: usize = 8;
    let is_flat = |it: &DataType| it.is_primitive() || matches!(it, DataType::Utf8 | DataType::Boolean);
    let stretches_of = |hashes: &[u32]| 1 + hashes.windows(2).map(|it| usize::from(it[0] != it[1])).sum::<usize>();
    let stretches: usize = pages.iter().map(|page| stretches_of(page.hashes())).sum();
    pages.iter().map(Page::rows).sum::<usize>() >= LONG_STRETCH_ROWS * stretches
        && pages[0].batch().schema_ref().fields().iter().all(|it| is_flat(it.data_type()))
}

/// Each row's page and its place there, in order of hash. Rows that share one are in the order of their pages.
fn rows_in_order(pages: &[Page]) -> Vec<(usize, usize)> {
    let hashes = Vec::from_iter(pages.iter().map(Page::hashes)).concat();
    let (mut page_of_row, mut first_rows) = (Vec::with_capacity(hashes.len()), Vec::with_capacity(pages.len()));
    for (page, place) in pages.iter().zip(0_u32..) {
        first_rows.push(page_of_row.len());
        page_of_row.resize(page_of_row.len() + page.rows(), place);
    }
    let place_of = |row: u32| {
        let page = page_of_row[row as usize] as usize;
        (page, row as usize - first_rows[page])
    };
    hash_order(&hashes).into_iter().map(place_of).collect()
}

/// The same order, by stretches.
fn stretches_in_order(pages: &[Page]) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    for (page, at) in pages.iter().zip(0..) {
        let mut start = 0;
        for equal in page.hashes().chunk_by(u32::eq) {
            let end = start + equal.len() as u32;
            stretches.push(Stretch { hash: equal[0], page: at, start, end });
            start = end;
        }
    }
    // The stable sort finds the parts that are already in order, and only merges them.
    stretches.sort_by_key(|stretch| stretch.hash);
    stretches
}

/// The rows of these `stretches` of `batches`, each copied in one piece.
fn gather(batches: &[&RecordBatch], stretches: &[Stretch]) -> std::result::Result<RecordBatch, ArrowError> {
    let (schema, rows) = (batches[0].schema(), batches.iter().map(|batch| batch.num_rows()).sum());
    let column = |index: usize| {
        let sources = Vec::from_iter(batches.iter().map(|batch| batch.column(index).to_data()));
        let mut copy = MutableArrayData::new(sources.iter().collect(), false, rows);
        stretches.iter().try_for_each(|it| copy.try_extend(it.page as usize, it.start as usize, it.end as usize))?;
        let mut copy = make_array(copy.freeze());
        copy.shrink_to_fit();
        Ok(copy)
    };
    let columns = (0..schema.fields().len()).map(column).collect::<std::result::Result<_, ArrowError>>()?;
    RecordBatch::try_new(schema, columns)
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
