//! Runs, and how they are written and read.
//!
//! Invariant: a run's pages are not empty, their hashes keep rising, and no hash is in two of them. A run is charged to
//! its space from its first page until its last holder lets go.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::Failure;

use super::ledger::{Purpose, Usage};
use super::residence::{Form, Outline, Residence};
use super::sizing::{hashes_of, owned, split, used_bytes};
use super::space::RunStore;
use crate::{HashRange, Page, Pages, Result};

/// How many of its first hashes a run remembers.
pub(super) const SAMPLED_HASHES: usize = 64;

/// Immutable pages in hash order, in memory or on disk. A clone shares them.
#[derive(Clone)]
pub struct Run {
    hold: Arc<Hold>,
    summary: Arc<Summary>,
}

/// What is known of a run without reading it.
#[derive(Default)]
pub(super) struct Summary {
    pub rows: u64,
    pub bytes: u64,
    pub largest_page_bytes: u64,
    /// Its least distinct hashes: a random sample of its keys, drawn alike in every run.
    pub first_hashes: Vec<u32>,
    pub past_last_hash: u64,
}

/// One reason for some pages to stay.
struct Hold {
    residence: Arc<Residence>,
    purpose: Purpose,
}

impl Hold {
    fn new(residence: Arc<Residence>, purpose: Purpose) -> Hold {
        residence.add_holder(purpose);
        Hold { residence, purpose }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.residence.remove_holder(self.purpose);
    }
}

impl Run {
    /// Holds some pages, which must be in hash order.
    pub fn write(space: &RunStore, purpose: Purpose, pages: impl IntoIterator<Item = Result<Page>>) -> Result<Run> {
        let mut writer = RunWriter::new(space, purpose);
        for page in pages {
            writer.push(page?)?;
        }
        writer.finish()
    }

    /// How many keys it holds.
    pub fn rows(&self) -> u64 {
        self.summary.rows
    }

    /// Its size if all of it were read.
    pub fn bytes(&self) -> u64 {
        self.summary.bytes
    }

    /// Whether it was only kept, and has been evicted.
    pub fn is_gone(&self) -> bool {
        self.hold.residence.is_evicted()
    }

    /// The rows in `range`. Only the pages that hold some are read, each when it is asked for.
    pub fn read(&self, range: HashRange) -> Pages<'static> {
        Box::new(self.reader(range))
    }

    pub(super) fn reader(&self, range: HashRange) -> Reader {
        Reader { slots: self.hold.residence.slots_meeting(range), hold: Arc::clone(&self.hold), range }
    }

    /// The same pages, held for another purpose. They can be evicted once every holder only keeps them.
    pub(super) fn held_for(&self, purpose: Purpose) -> Run {
        let hold = Hold::new(Arc::clone(&self.hold.residence), purpose);
        Run { hold: Arc::new(hold), summary: Arc::clone(&self.summary) }
    }

    /// Whether both came from one call of [`Run::held_for`] or [`RunWriter::finish`].
    pub(super) fn is(&self, other: &Run) -> bool {
        Arc::ptr_eq(&self.hold, &other.hold)
    }

    pub(super) fn usage(&self) -> Usage {
        self.hold.residence.usage()
    }

    pub(super) fn is_spilled(&self) -> bool {
        self.hold.residence.is_spilled()
    }

    pub(super) fn purpose(&self) -> Purpose {
        self.hold.purpose
    }

    pub(super) fn space(&self) -> &RunStore {
        self.hold.residence.space()
    }

    pub(super) fn summary(&self) -> &Summary {
        &self.summary
    }
}

/// Reads one range of one run. It ends at the first error.
pub(super) struct Reader {
    hold: Arc<Hold>,
    slots: Range<usize>,
    range: HashRange,
}

impl Reader {
    /// The page that would be read next.
    pub fn upcoming(&self) -> Option<Outline> {
        (!self.slots.is_empty()).then(|| self.hold.residence.outline(self.slots.start))
    }
}

impl Iterator for Reader {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        loop {
            match self.hold.residence.page(self.slots.next()?).map(|page| page.within(self.range)) {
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

/// Makes a run, a page at a time. What it holds is charged and spilled like any run, even while it stands idle.
pub struct RunWriter {
    hold: Hold,
    summary: Summary,
    failure: Option<Failure>,
}

impl RunWriter {
    /// Starts an empty run.
    pub fn new(space: &RunStore, purpose: Purpose) -> RunWriter {
        RunWriter { hold: Hold::new(space.admit(), purpose), summary: Summary::default(), failure: None }
    }

    /// Appends a page of any size, whose hashes are above all those before. This may spill other runs, or this one.
    ///
    /// After a failure the run may lack rows, so every later call fails too.
    pub fn push(&mut self, page: Page) -> Result<()> {
        if self.failure.is_none() {
            let page_bytes = self.hold.residence.space().budget().page_bytes;
            let append = |piece| {
                let (piece, bytes) = owned(piece)?;
                self.append(&piece, bytes, Form::Plain(piece.clone()))
            };
            self.failure = split(page, page_bytes).into_iter().try_for_each(append).err();
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// The same, for a page that has been [encoded](super::encode) anyway. Unless it is small, it is held as that
    /// `record`, which takes under half of the memory, and can be spilled as it is.
    pub fn push_encoded(&mut self, page: Page, record: &[u8]) -> Result<()> {
        let (bytes, page_bytes) = (used_bytes(&page), self.hold.residence.space().budget().page_bytes);
        if self.failure.is_some() || !(page_bytes / 4..=page_bytes).contains(&bytes) {
            return self.push(page);
        }
        // The record may be part of a larger buffer, which must not be pinned.
        let appended = self.append(&page, bytes, Form::Encoded(Bytes::copy_from_slice(record)));
        appended.inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    /// Ends the run.
    pub fn finish(self) -> Result<Run> {
        match self.failure {
            Some(failure) => Err(failure),
            None => Ok(Run { hold: Arc::new(self.hold), summary: Arc::new(self.summary) }),
        }
    }

    fn append(&mut self, page: &Page, bytes: u64, form: Form) -> Result<()> {
        let hashes = hashes_of(page);
        if hashes.start < self.summary.past_last_hash {
            return Err(Failure::Transient(format!(
                "a page came out of order: it starts at hash {}, but its run has reached {}; send the run again",
                hashes.start, self.summary.past_last_hash
            )));
        }
        self.summary.past_last_hash = hashes.end;

        let summary = &mut self.summary;
        summary.rows += page.rows() as u64;
        summary.bytes += bytes;
        summary.largest_page_bytes = summary.largest_page_bytes.max(bytes);
        let distinct_hashes = page.hashes().chunk_by(u32::eq).map(|equal| equal[0]);
        summary.first_hashes.extend(distinct_hashes.take(SAMPLED_HASHES - summary.first_hashes.len()));

        let memory_bytes = self.hold.residence.push(form, Outline { hashes, bytes })?;
        self.hold.residence.space().make_room(memory_bytes)
    }
}
