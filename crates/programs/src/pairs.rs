//! The state of a MapReduce job: a multiset of pairs, and some counters, as pages.
//!
//! Invariant: a page has one row for each distinct entry, in the order of hash and then bytes. So equal multisets are
//! equal pages, however they were merged.
//!
//! A pair's *key* picks its partition, but its *whole line* picks its hash within that partition's range. A key with a
//! billion values is thus spread over as many pages as it needs, and one pair that is repeated is a single row.
//!
//! Counters are rows too, so the rules that count each chunk's pairs once count its counters once.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch, UInt32Array};
use arrow::datatypes::Int64Type;
use firstlight_compute::{HashRange, Page, Result};
use firstlight_model::api::Counters;
use firstlight_model::{Failure, Partition, mix};
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use super::process::LineSink;

/// A chunk's output is one page, which must fit in memory.
const CHUNK_BYTES_MAX: usize = 1 << 30;

/// The byte that starts a counter's entry, and ends its group's name. It cannot occur in a pair, which is one line.
const NEWLINE: u8 = b'\n';

/// A key and a value, and how many times they were emitted. Pairs sort in the order in which a reducer reads them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pair<Text> {
    pub(super) key: Text,
    pub(super) value: Text,
    pub(super) repeats: i64,
}

/// One row of a page.
pub(super) enum PageEntry<'a> {
    Pair(Pair<&'a [u8]>),
    Counter { group: &'a [u8], name: &'a [u8], amount: i64 },
}

impl<'a> PageEntry<'a> {
    fn parse(bytes: &'a [u8], amount: i64) -> PageEntry<'a> {
        if let [NEWLINE, counter @ ..] = bytes {
            let (group, name) = split(counter, NEWLINE);
            return PageEntry::Counter { group, name, amount };
        }
        let (key, value) = split(bytes, b'\t');
        PageEntry::Pair(Pair { key, value, repeats: amount })
    }
}

/// What comes before the first `separator`, and what comes after. Without one, all comes before.
pub(super) fn split(bytes: &[u8], separator: u8) -> (&[u8], &[u8]) {
    memchr::memchr(separator, bytes).map_or((bytes, &[]), |at| (&bytes[..at], &bytes[at + 1..]))
}

pub(super) fn entries(page: &Page) -> impl Iterator<Item = PageEntry<'_>> {
    rows(page).map(|(_, bytes, amount)| PageEntry::parse(bytes, amount))
}

/// Adds to one counter.
pub(super) fn count(counters: &mut Counters, group: &[u8], name: &[u8], amount: i64) {
    let [group, name] = [group, name].map(|text| String::from_utf8_lossy(text).into_owned());
    let total = counters.entry(group).or_default().entry(name).or_default();
    *total = total.wrapping_add(amount);
}

/// Adds every counter in `more`.
pub(super) fn count_all(counters: &mut Counters, more: &Counters) {
    for (group, names) in more {
        names.iter().for_each(|(name, &amount)| count(counters, group.as_bytes(), name.as_bytes(), amount));
    }
}

/// The multiset union of some pages.
pub(super) fn merge(pages: &[Page]) -> Result<Page> {
    page_of(pages.iter().flat_map(rows).collect())
}

/// A multiset hash of a page's pairs. Counters are left out, since programs count such things as elapsed time.
///
/// Digests add up as pages merge, so a sum of them does not depend on which page each pair was in.
pub(super) fn digest(page: &Page) -> u64 {
    let pairs = rows(page).filter(|(_, bytes, _)| bytes.first() != Some(&NEWLINE));
    pairs.fold(0, |sum, (_, bytes, repeats)| sum.wrapping_add((xxh3_64(bytes) | 1).wrapping_mul(repeats as u64)))
}

/// A page of counters, each for the partition given.
pub(super) fn page_of_counters<'a>(
    counters: impl Iterator<Item = (Partition, &'a Counters)>,
    partitions: u32,
) -> Result<Page> {
    let mut owned = Vec::new();
    for (partition, counters) in counters {
        let hash = HashRange::of(partition, partitions).start as u32;
        for (group, names) in counters {
            owned.extend(names.iter().map(|(name, &amount)| (hash, format!("\n{group}\n{name}"), amount)));
        }
    }
    page_of(owned.iter().map(|(hash, text, amount)| (*hash, text.as_bytes(), *amount)).collect())
}

/// Collects the lines that a mapper or a combiner writes, storing each distinct line once with its count.
#[derive(Default)]
pub(super) struct Collector {
    text: Vec<u8>,
    lines: HashTable<Line>,
}

struct Line {
    hash: u64,
    start: u32,
    end: u32,
    repeats: i64,
}

impl Line {
    fn of<'a>(&self, text: &'a [u8]) -> &'a [u8] {
        &text[self.start as usize..self.end as usize]
    }
}

impl LineSink for Collector {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        // An empty value is the same with its tab and without.
        let line = match split(line, b'\t') {
            (key, []) => key,
            _ => line,
        };
        let (hash, Collector { text, lines }) = (xxh3_64(line), self);
        if let Some(known) = lines.find_mut(hash, |known| known.hash == hash && known.of(text) == line) {
            known.repeats += 1;
            return Ok(());
        }
        if text.len() + line.len() + lines.len() * size_of::<Line>() > CHUNK_BYTES_MAX {
            return Err(Failure::Permanent(
                "the mapper wrote over 1 GiB for one block; a compressed file is one block, so split or unpack large ones"
                    .to_owned(),
            ));
        }
        let start = text.len() as u32;
        text.extend_from_slice(line);
        lines.insert_unique(hash, Line { hash, start, end: text.len() as u32, repeats: 1 }, |line| line.hash);
        Ok(())
    }
}

impl Collector {
    pub(super) fn sorted(&self) -> Vec<Pair<&[u8]>> {
        let pair = |line: &Line| {
            let (key, value) = split(line.of(&self.text), b'\t');
            Pair { key, value, repeats: line.repeats }
        };
        let mut pairs: Vec<_> = self.lines.iter().map(pair).collect();
        pairs.sort_unstable();
        pairs
    }

    /// The collected lines as a page, for a job with this many `partitions`.
    pub(super) fn page(&self, partitions: u32) -> Result<Page> {
        // Maps a hash to `0..count` by multiplying and shifting.
        let scale = |hash: u64, count: u64| ((u128::from(hash) * u128::from(count)) >> u64::BITS) as u64;
        let row = |line: &Line| {
            let bytes = line.of(&self.text);
            let partition = scale(xxh3_64(split(bytes, b'\t').0), u64::from(partitions));
            let range = HashRange::of(partition as Partition, partitions);
            // A line with no value is its own key, so its hash is mixed again to reach all of the range.
            ((range.start + scale(mix(line.hash, 0), range.end - range.start)) as u32, bytes, line.repeats)
        };
        page_of(self.lines.iter().map(row).collect())
    }
}

type Row<'a> = (u32, &'a [u8], i64);

fn rows(page: &Page) -> impl Iterator<Item = Row<'_>> {
    let (entries, amounts) = (page.batch().column(1).as_binary::<i32>(), page.batch().column(2));
    let numbers = page.hashes().iter().zip(amounts.as_primitive::<Int64Type>().values());
    numbers.enumerate().map(|(row, (&hash, &amount))| (hash, entries.value(row), amount))
}

fn page_of(mut rows: Vec<Row>) -> Result<Page> {
    // The stable sort finds the stretches that are already in order, and only merges them.
    rows.sort_by_key(|&(hash, bytes, _)| (hash, bytes));
    rows.dedup_by(|later, kept| {
        let is_repeat = (later.0, later.1) == (kept.0, kept.1);
        if is_repeat {
            kept.2 = kept.2.wrapping_add(later.2);
        }
        is_repeat
    });
    let columns: [(&str, ArrayRef); 3] = [
        ("hash", Arc::new(UInt32Array::from_iter_values(rows.iter().map(|row| row.0)))),
        ("entry", Arc::new(BinaryArray::from_iter_values(rows.iter().map(|row| row.1)))),
        ("amount", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.2)))),
    ];
    let batch = RecordBatch::try_from_iter(columns);
    batch.map(Page::new).map_err(|error| Failure::Permanent(format!("cannot make a page of pairs: {error}")))
}
