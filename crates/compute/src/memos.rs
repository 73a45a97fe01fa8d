//! Memos: the pages of chunks and the exact answers that a node has made, kept for later jobs that would make the same.
//!
//! Invariant: a memo is found only by a name that covers all that it depends on, so it is never out of date and is
//! never invalidated. Losing one costs only time. Names mean nothing outside this process.

use std::hash::Hash;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::profile::Tally;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::Xxh3Default;

use crate::answer::ArrowRows;
use crate::digest;
use crate::page::Page;

/// A larger page has so many groups that merging it costs much of what mapping did, and it would evict many that save more.
const PAGE_BYTES_MAX: u64 = 256 << 10;
const USUAL_PAGE_BYTES: u64 = 16 << 10;
/// What an entry takes for each of its columns, beyond what Arrow reports.
const COLUMN_OVERHEAD_BYTES: u64 = 192;

/// The capacity changes in this many steps, so that most calls to resize the cache do nothing.
const STEPS: u64 = 32;

/// What a node does with memos.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reuse {
    /// It keeps them, and uses them in place of mapping.
    On,
    /// It keeps none.
    Off,
    /// It keeps them and uses them, but maps all the same, and fails the job if a memo differs.
    Check,
}

impl FromStr for Reuse {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Reuse, &'static str> {
        match text {
            "on" => Ok(Reuse::On),
            "off" => Ok(Reuse::Off),
            "check" => Ok(Reuse::Check),
            _ => Err("choose on, off or check"),
        }
    }
}

/// A digest of all that a memo depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MemoName(u128);

impl MemoName {
    /// The name of what follows from these `inputs` alone.
    pub fn of(inputs: impl Hash) -> MemoName {
        let mut hasher = Xxh3Default::new();
        inputs.hash(&mut hasher);
        MemoName(hasher.digest128())
    }
}

/// What mapping one block gave.
#[derive(Clone, Debug, PartialEq)]
pub struct Memo {
    /// The state of the block's rows.
    pub page: Page,
    /// How many records could not be parsed.
    pub skipped_records: u64,
}

#[derive(Clone)]
enum Entry {
    Chunk(Memo),
    Answer(ArrowRows),
}

/// A node's memos. Those that have been used again are evicted last, so a query that nobody repeats displaces few.
pub struct Memos {
    memos: Cache<MemoName, Entry, Size>,
    reuse: Reuse,
    capacity_bytes: u64,
    /// What `memos` is now limited to.
    limit_bytes: AtomicU64,
    hits: AtomicU64,
    misses: AtomicU64,
}

impl Memos {
    /// An empty cache that takes at most this much memory.
    pub fn new(reuse: Reuse, capacity_bytes: u64) -> Memos {
        let capacity_bytes = if reuse == Reuse::Off { 0 } else { capacity_bytes };
        Memos {
            memos: Cache::with_weighter((capacity_bytes / USUAL_PAGE_BYTES) as usize + 1, capacity_bytes, Size),
            reuse,
            capacity_bytes,
            limit_bytes: AtomicU64::new(capacity_bytes),
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
        }
    }

    /// Whether this node ever keeps a memo.
    pub fn is_enabled(&self) -> bool {
        self.capacity_bytes > 0
    }

    /// Whether [`Memos::get_or_map`] would now do without mapping.
    pub fn spares_mapping(&self, name: MemoName) -> bool {
        self.reuse == Reuse::On && self.memos.contains_key(&name)
    }

    /// The memo with this name, if there is one and its input `is_intact`. Otherwise what `map` gives, which is then kept.
    pub fn get_or_map<E: From<Failure>>(
        &self,
        name: MemoName,
        is_intact: impl FnOnce() -> bool,
        map: impl FnOnce() -> Result<Memo, E>,
    ) -> Result<Memo, E> {
        let Some(Entry::Chunk(memo)) = self.memos.get(&name).filter(|_| is_intact()) else {
            self.misses.fetch_add(1, Relaxed);
            let memo = map()?;
            let entry = Entry::Chunk(memo.clone());
            if Size.weight(&name, &entry) <= PAGE_BYTES_MAX {
                self.memos.insert(name, entry);
            }
            return Ok(memo);
        };
        self.hits.fetch_add(1, Relaxed);
        if self.reuse != Reuse::Check {
            Tally::add(|tally| tally.usage.reused_chunks += 1);
        } else if map()? != memo {
            return Err(differs("a chunk").into());
        }
        Ok(memo)
    }

    /// The exact answer with this name, if a job may give it without computing it.
    pub fn answer(&self, name: MemoName) -> Option<ArrowRows> {
        match self.memos.get(&name) {
            Some(Entry::Answer(rows)) if self.reuse == Reuse::On => Some(rows),
            _ => None,
        }
    }

    /// Keeps an exact answer. A node that checks its memos fails if it has one of that name with other rows.
    pub fn keep_answer(&self, name: MemoName, rows: &ArrowRows) -> Result<(), Failure> {
        // The order of rows that no `ORDER BY` fixes may follow the size of the cluster.
        let summary =
            |rows: &ArrowRows| rows.decode().map(|it| (it.schema(), digest::of_rows(it.columns(), it.num_rows())));
        match self.memos.peek(&name) {
            Some(Entry::Answer(kept)) if self.reuse == Reuse::Check && summary(&kept)? != summary(rows)? => {
                return Err(differs("the answer"));
            }
            Some(_) => {}
            // The rows may be in a far larger buffer.
            None => self.memos.insert(name, Entry::Answer(Bytes::copy_from_slice(rows.bytes()).into())),
        }
        Ok(())
    }

    /// Shrinks the cache to `room_bytes`, or lets it grow back.
    pub fn resize(&self, room_bytes: u64) {
        let step_bytes = (self.capacity_bytes / STEPS).max(1);
        let bytes = room_bytes.min(self.capacity_bytes) / step_bytes * step_bytes;
        if self.limit_bytes.swap(bytes, Relaxed) != bytes {
            self.memos.set_capacity(bytes);
        }
    }

    /// The memory that the cache now uses.
    pub fn bytes(&self) -> u64 {
        self.memos.weight()
    }

    /// How many chunks have had a memo.
    pub fn hits(&self) -> u64 {
        self.hits.load(Relaxed)
    }

    /// How many chunks could have had a memo, and had none.
    pub fn misses(&self) -> u64 {
        self.misses.load(Relaxed)
    }
}

fn differs(what: &str) -> Failure {
    Failure::Permanent(format!(
        "{what} differs from its memo; please report this bug, and run the query with --no-reuse"
    ))
}

#[derive(Clone)]
struct Size;

impl Weighter<MemoName, Entry> for Size {
    fn weight(&self, _: &MemoName, entry: &Entry) -> u64 {
        let (bytes, buffers) = match entry {
            Entry::Chunk(Memo { page, .. }) => (page.batch().get_array_memory_size(), page.batch().num_columns()),
            Entry::Answer(rows) => (rows.bytes().len(), 1),
        };
        bytes as u64 + COLUMN_OVERHEAD_BYTES * buffers as u64
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, RecordBatch, UInt32Array};

    use super::*;

    fn batch(rows: u32) -> RecordBatch {
        RecordBatch::try_from_iter([("hash", Arc::new(UInt32Array::from_iter_values(0..rows)) as ArrayRef)]).unwrap()
    }

    /// The rows of the page that a chunk gets, if mapping it would give so many.
    fn rows_given(memos: &Memos, name: u32, is_intact: bool, rows: u32) -> Result<usize, Failure> {
        let map = || Ok(Memo { page: Page::new(batch(rows)), skipped_records: 0 });
        memos.get_or_map(MemoName::of(name), || is_intact, map).map(|memo| memo.page.rows())
    }

    #[test]
    fn a_memo_serves_only_its_name_and_only_while_its_input_is_intact() {
        let memos = Memos::new(Reuse::On, 1 << 30);
        let given = [(1, true, 5), (1, true, 6), (2, true, 7), (1, false, 8)];
        assert_eq!(
            given.map(|(name, is_intact, rows)| rows_given(&memos, name, is_intact, rows).unwrap()),
            [5, 5, 7, 8]
        );
    }

    #[test]
    fn a_large_page_is_not_kept_and_the_others_give_way() {
        let memos = Memos::new(Reuse::On, 1 << 30);
        rows_given(&memos, 0, true, PAGE_BYTES_MAX as u32).unwrap();
        assert_eq!(memos.bytes(), 0);
        rows_given(&memos, 1, true, 100).unwrap();
        assert!(memos.bytes() > 400);
        memos.resize(0);
        assert_eq!(memos.bytes(), 0);
        memos.resize(u64::MAX);
        assert_eq!([5, 6].map(|rows| rows_given(&memos, 1, true, rows).unwrap()), [5, 5]);
    }

    #[test]
    fn a_node_that_checks_notices_a_chunk_or_an_answer_that_differs() {
        let memos = Memos::new(Reuse::Check, 1 << 30);
        assert_eq!([5, 5, 6].map(|rows| rows_given(&memos, 1, true, rows).is_ok()), [true, true, false]);
        let keep = |rows| memos.keep_answer(MemoName::of(2), &ArrowRows::encode(&batch(rows)).unwrap()).is_ok();
        assert_eq!([5, 5, 6].map(keep), [true, true, false]);
        assert!(memos.answer(MemoName::of(2)).is_none() && !memos.spares_mapping(MemoName::of(1_u32)));
    }
}
