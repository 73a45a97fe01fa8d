//! Runs, and how they are written and read.
//!
//! Invariant: a run's pages are not empty, their hashes keep rising, and no hash is in two of them. A run is charged to
//! its store from its first page until its last holder is dropped.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;
use serde::{Deserialize, Serialize};

use super::accounting::{Purpose, Usage};
use super::codec::{decode, encode, outline};
use super::page_table::{MemoryPage, PageMetadata, PageTable};
use super::sizing::{Pinned, hashes_of, owned, split, starts_its_parent, used_bytes};
use super::store::RunStore;
use crate::budget::{self, reserve_if_large};
use crate::error::Result;
use crate::page::{HashRange, Page, Pages};

/// How many of its first hashes a run remembers.
pub(super) const SAMPLED_HASHES: usize = 64;

/// A chunk's page may have hundreds of pieces to copy or spill. A task may yield after so many.
const PIECES_BETWEEN_CHECKS: usize = 16;

/// The pages that are cut from one larger page may share its allocations, if those are no more than this many pages.
const SHARED_PAGES_MAX: u64 = 64;

/// Immutable pages in hash order, in memory or on disk. A clone shares them.
#[derive(Clone)]
pub struct Run {
    holder: Arc<Holder>,
    statistics: Arc<RunStatistics>,
}

/// What is known of a run without reading it.
#[derive(Default)]
pub(super) struct RunStatistics {
    pub rows: u64,
    pub bytes: u64,
    pub largest_page_bytes: u64,
    /// The run's least distinct hashes: a bottom-k sample of its keys, which is comparable between runs.
    pub first_hashes: Vec<u32>,
    pub past_last_hash: u64,
}

/// What a page adds to its run's statistics. An encoded page carries this, so that it is decoded only when it is read.
#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    rows: u64,
    bytes: u64,
    first_hashes: Vec<u32>,
    past_last_hash: u64,
}

impl Outline {
    /// The outline of a page that takes so many `bytes` in memory.
    pub fn of(page: &Page, bytes: u64) -> Outline {
        let first_hashes = page.hashes().chunk_by(u32::eq).map(|equal| equal[0]).take(SAMPLED_HASHES).collect();
        Outline { rows: page.rows() as u64, bytes, first_hashes, past_last_hash: hashes_of(page).end }
    }
}

/// A counted reference to a run's pages, for one [`Purpose`].
struct Holder {
    page_table: Arc<PageTable>,
    purpose: Purpose,
}

impl Holder {
    fn new(page_table: Arc<PageTable>, purpose: Purpose) -> Holder {
        page_table.add_holder(purpose);
        Holder { page_table, purpose }
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.page_table.remove_holder(self.purpose);
    }
}

impl Run {
    /// Makes a run of `pages`, which must be in hash order.
    pub fn write(run_store: &RunStore, purpose: Purpose, pages: impl IntoIterator<Item = Result<Page>>) -> Result<Run> {
        let mut writer = RunWriter::new(run_store, purpose);
        for page in pages {
            writer.push(page?)?;
        }
        writer.finish()
    }

    /// How many rows the run holds.
    pub fn rows(&self) -> u64 {
        self.statistics.rows
    }

    /// The run's size in memory if all of it were read.
    pub fn bytes(&self) -> u64 {
        self.statistics.bytes
    }

    /// Whether the run has been evicted, which can happen only while it is merely retained.
    pub fn is_gone(&self) -> bool {
        self.holder.page_table.is_evicted()
    }

    /// The rows in `range`. Only the pages that hold some are read, each when it is asked for.
    pub fn read(&self, range: HashRange) -> Pages<'static> {
        Box::new(self.reader(range))
    }

    pub(super) fn reader(&self, range: HashRange) -> RunReader {
        RunReader { slots: self.holder.page_table.slots_overlapping(range), holder: Arc::clone(&self.holder), range }
    }

    /// The same pages, held only for recovery.
    pub fn retained(&self) -> Run {
        self.held_for(Purpose::Retained)
    }

    /// The same pages, held for another purpose. They can be evicted once every holder only retains them.
    pub(super) fn held_for(&self, purpose: Purpose) -> Run {
        let holder = Holder::new(Arc::clone(&self.holder.page_table), purpose);
        Run { holder: Arc::new(holder), statistics: Arc::clone(&self.statistics) }
    }

    /// Whether both came from one call of [`Run::held_for`] or [`RunWriter::finish`].
    pub(super) fn is(&self, other: &Run) -> bool {
        Arc::ptr_eq(&self.holder, &other.holder)
    }

    pub(super) fn usage(&self) -> Usage {
        self.holder.page_table.usage()
    }

    pub(super) fn is_spilled(&self) -> bool {
        self.holder.page_table.is_spilled()
    }

    pub(super) fn purpose(&self) -> Purpose {
        self.holder.purpose
    }

    pub(super) fn run_store(&self) -> &RunStore {
        self.holder.page_table.run_store()
    }

    pub(super) fn statistics(&self) -> &RunStatistics {
        &self.statistics
    }
}

/// Reads one range of one run. It ends at the first error.
pub(super) struct RunReader {
    holder: Arc<Holder>,
    slots: Range<usize>,
    range: HashRange,
}

impl RunReader {
    /// The metadata of the page that would be read next.
    pub fn peek(&self) -> Option<PageMetadata> {
        (!self.slots.is_empty()).then(|| self.holder.page_table.metadata(self.slots.start))
    }
}

impl Iterator for RunReader {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        loop {
            let (slot, page_table) = (self.slots.next()?, &self.holder.page_table);
            let decoding_bytes = if page_table.is_spilled() { 2 * page_table.metadata(slot).bytes } else { 0 };
            match reserve_if_large(decoding_bytes as usize)
                .and_then(|()| page_table.page(slot))
                .map(|page| page.within(self.range))
            {
                Ok(page) if page.rows() == 0 => {}
                Ok(page) => return Some(Ok(page)),
                Err(failure) => {
                    self.slots = 0..0;
                    return Some(Err(failure));
                }
            }
        }
    }
}

/// Makes a run, a page at a time. Its pages are charged and spilled like any run's, even while the writer is idle.
pub struct RunWriter {
    holder: Holder,
    statistics: RunStatistics,
    /// The allocations that the last page was left in, if it was cut from a larger one. They are charged already.
    shared: Option<Pinned>,
    failure: Option<Failure>,
}

impl RunWriter {
    /// Starts an empty run.
    pub fn new(run_store: &RunStore, purpose: Purpose) -> RunWriter {
        RunWriter {
            holder: Holder::new(run_store.register_run(), purpose),
            statistics: RunStatistics::default(),
            shared: None,
            failure: None,
        }
    }

    /// Appends a page of any size, whose hashes are above all those before. This may spill other runs, or this one.
    ///
    /// After a failure the run may lack rows, so every later call fails too.
    pub fn push(&mut self, page: Page) -> Result<()> {
        if self.failure.is_none() {
            let page_bytes = self.holder.page_table.run_store().budget().page_bytes;
            let append = |(piece, count): (Page, usize)| {
                self.append_plain(piece)?;
                if count.is_multiple_of(PIECES_BETWEEN_CHECKS) { budget::check() } else { Ok(()) }
            };
            self.failure = split(page, page_bytes).into_iter().zip(1..).try_for_each(append).err();
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Like [`push`](Self::push), for a page that has been [encoded](super::encode) anyway. Unless it is small or
    /// oversized, it is held as that `record`, which takes under half the memory and can be spilled as it is.
    pub fn push_encoded(&mut self, page: Page, record: &[u8]) -> Result<()> {
        self.push_either(outline(record)?, record, || Ok(page))?
    }

    /// Like [`push_encoded`](Self::push_encoded), given only the `record`. The outer failure is that it is damaged.
    pub fn push_received(&mut self, record: &Bytes) -> Result<Result<()>> {
        self.push_either(outline(record)?, record, || decode(record.clone()))
    }

    fn push_either(
        &mut self,
        outline: Outline,
        record: &[u8],
        page: impl FnOnce() -> Result<Page>,
    ) -> Result<Result<()>> {
        if self.failure.is_some() || !self.is_worth_encoding(outline.bytes) {
            return Ok(self.push(page()?));
        }
        // The record may be part of a larger buffer, which must not be pinned.
        let appended = self.append(outline, MemoryPage::Encoded(Bytes::copy_from_slice(record)), record.len() as u64);
        Ok(appended.inspect_err(|failure| self.failure = Some(failure.clone())))
    }

    /// Like [`push`](Self::push), for a page that may be held for long. It is encoded if memory is getting short.
    pub fn push_to_keep(&mut self, page: Page) -> Result<()> {
        let run_store = self.holder.page_table.run_store();
        if run_store.has_memory_to_spare() || !self.is_worth_encoding(used_bytes(&page)) {
            return self.push(page);
        }
        let record = encode(&page).inspect_err(|failure| self.failure = Some(failure.clone()))?;
        self.push_encoded(page, &record)
    }

    /// Ends the run.
    pub fn finish(self) -> Result<Run> {
        match self.failure {
            Some(failure) => Err(failure),
            None => Ok(Run { holder: Arc::new(self.holder), statistics: Arc::new(self.statistics) }),
        }
    }

    fn is_worth_encoding(&self, bytes: u64) -> bool {
        let page_bytes = self.holder.page_table.run_store().budget().page_bytes;
        (page_bytes / 4..=page_bytes).contains(&bytes)
    }

    /// A piece of a larger page is copied, so that spilling it frees its memory. But while there is memory to spare, the
    /// pieces stay where they are, and the first is charged for all of them.
    fn append_plain(&mut self, piece: Page) -> Result<()> {
        let (page_table, used) = (&self.holder.page_table, used_bytes(&piece));
        let page_bytes = page_table.run_store().budget().page_bytes;
        let is_first = (page_bytes / 2..=page_bytes).contains(&used) && starts_its_parent(&piece);
        let shared = self.shared.take();
        if (is_first || shared.is_some()) && page_table.run_store().has_memory_to_spare() && !page_table.is_spilled() {
            let pinned = Pinned::by(&piece);
            let is_charged = shared.as_ref() == Some(&pinned);
            if is_charged || is_first && pinned.bytes() <= SHARED_PAGES_MAX * page_bytes {
                let charge = if is_charged { pinned.overhead_bytes } else { pinned.bytes() };
                let bytes = used + pinned.overhead_bytes;
                self.shared = Some(pinned);
                return self.append(Outline::of(&piece, bytes), MemoryPage::Plain(piece), charge);
            }
        }
        let (piece, bytes) = owned(piece)?;
        self.append(Outline::of(&piece, bytes), MemoryPage::Plain(piece), bytes)
    }

    fn append(&mut self, outline: Outline, form: MemoryPage, memory_bytes: u64) -> Result<()> {
        let Outline { rows, bytes, first_hashes, past_last_hash } = outline;
        let hashes = HashRange { start: first_hashes.first().map_or(0, |&first| first.into()), end: past_last_hash };
        if hashes.start < self.statistics.past_last_hash {
            return Err(Failure::Transient(format!(
                "a page came out of order: it starts at hash {}, but its run has reached {}; send the run again",
                hashes.start, self.statistics.past_last_hash
            )));
        }
        self.statistics.past_last_hash = hashes.end;

        let statistics = &mut self.statistics;
        statistics.rows += rows;
        statistics.bytes += bytes;
        statistics.largest_page_bytes = statistics.largest_page_bytes.max(bytes);
        statistics.first_hashes.extend(first_hashes.iter().take(SAMPLED_HASHES - statistics.first_hashes.len()));

        self.holder.page_table.push(form, PageMetadata { hashes, bytes }, memory_bytes)?;
        self.holder.page_table.run_store().make_room(memory_bytes)
    }
}
