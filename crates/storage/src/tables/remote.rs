//! Random access to a table's file in an object store.
//!
//! A request costs as much time as a megabyte of transfer, so decoders' small reads are served from extents buffered in
//! memory. A block's reader declares its extents in advance. Any other read fetches the file's tail or a read-ahead
//! window.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use firstlight_model::Failure;
use parking_lot::Mutex;

use super::file_list::whole_pages;
use crate::objects::{ObjectVersion, RangeKey};

/// A tail of this size holds most Parquet footers, and all of a very small file.
const TAIL_BYTES: u64 = 64 << 10;
/// The read-ahead window grows over this range during a sequential read. It starts small because many readers want only
/// a header.
const WINDOW_BYTES: Range<u64> = 64 << 10..8 << 20;

pub struct RemoteFile {
    pub version: ObjectVersion,
    size_bytes: u64,
    /// A file that has a checksum for each page is read in whole pages. For any other, this is one.
    page_bytes: u64,
    held: Mutex<Buffers>,
}

#[derive(Default)]
struct Buffers {
    /// The extents that the reader declared in advance.
    extents: Vec<BufferedRange>,
    /// The result of the latest read that those did not cover.
    window: BufferedRange,
    /// Every range that was read through the cache.
    read: BTreeSet<(u64, u64)>,
}

#[derive(Default)]
struct BufferedRange {
    start: u64,
    bytes: Bytes,
}

impl RemoteFile {
    pub fn new(version: ObjectVersion, size_bytes: u64, page_bytes: u64) -> RemoteFile {
        RemoteFile { version, size_bytes, page_bytes, held: Mutex::default() }
    }

    pub fn tail(&self) -> Range<u64> {
        whole_pages(&(self.size_bytes.saturating_sub(TAIL_BYTES)..self.size_bytes), self.page_bytes, self.size_bytes)
    }

    /// The extents to fetch for `ranges`, in order. Ranges beyond the end of a corrupt file are dropped: its decoder
    /// reports them.
    pub fn extents(&self, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let tail = self.tail();
        ranges.retain(|range| !range.is_empty() && range.end <= self.size_bytes);
        ranges.iter_mut().for_each(|range| *range = whole_pages(range, self.page_bytes, self.size_bytes));
        // The tail has already been fetched for the footer, so asking for the same range hits the cache.
        ranges.iter_mut().filter(|range| range.start >= tail.start).for_each(|range| *range = tail.clone());
        ranges.sort_unstable_by_key(|range| (range.start, range.end));
        ranges.dedup();
        ranges
    }

    /// The keys under which `ranges` are cached. That of the tail is left out, since it has the footer too.
    pub fn cache_keys(&self, ranges: Vec<Range<u64>>) -> Vec<RangeKey> {
        self.extents(ranges).iter().filter(|&extent| *extent != self.tail()).map(|it| self.version.key_of(it)).collect()
    }

    /// Fetches these ranges concurrently, and buffers them for the reads that follow.
    pub fn buffer(&self, ranges: Vec<Range<u64>>) -> Result<(), Failure> {
        let extents = self.extents(ranges);
        let read = extents.iter().zip(self.version.read(&extents)?);
        let mut held = self.held.lock();
        held.read.extend(extents.iter().map(|range| (range.start, range.end)));
        held.extents = read.map(|(range, bytes)| BufferedRange { start: range.start, bytes }).collect();
        Ok(())
    }

    /// Returns the bytes from `wanted.start` on: all of `wanted`, which must lie in the file, and possibly more.
    pub fn read(&self, wanted: Range<u64>) -> Result<Bytes, Failure> {
        let mut held = self.held.lock();
        if let Some(bytes) = held.extents.iter().chain([&held.window]).find_map(|extent| extent.from(&wanted)) {
            return Ok(bytes);
        }
        let last_bytes = held.window.bytes.len() as u64;
        let reads_on = last_bytes > 0 && wanted.start == held.window.start + last_bytes;
        let length = if reads_on { 4 * last_bytes } else { 0 }.clamp(WINDOW_BYTES.start, WINDOW_BYTES.end);
        let window = match self.tail() {
            tail if wanted.start >= tail.start => tail,
            _ => wanted.start..wanted.end.max(wanted.start + length).min(self.size_bytes),
        };
        let bytes = self.version.read(std::slice::from_ref(&window))?.remove(0);
        held.read.insert((window.start, window.end));
        held.window = BufferedRange { start: window.start, bytes };
        Ok(held.window.from(&wanted).unwrap_or_default())
    }

    /// Drops the copies of a `damaged` range that were read, and fetches it again. The object may have been restored since.
    pub fn read_again(&self, damaged: Range<u64>) -> Result<Bytes, Failure> {
        let Buffers { extents, window, .. } = std::mem::take(&mut *self.held.lock());
        for copy in extents.iter().chain([&window]).filter(|copy| copy.from(&damaged).is_some()) {
            self.version.evict(&(copy.start..copy.start + copy.bytes.len() as u64));
        }
        self.version.read_uncached(damaged)
    }

    /// Evicts all that was read of a file that cannot be decoded, since the damage may have happened on the way here.
    pub fn evict(&self) {
        std::mem::take(&mut self.held.lock().read)
            .into_iter()
            .for_each(|(start, end)| self.version.evict(&(start..end)));
    }
}

impl BufferedRange {
    fn from(&self, wanted: &Range<u64>) -> Option<Bytes> {
        let holds = self.start <= wanted.start && wanted.end <= self.start + self.bytes.len() as u64;
        holds.then(|| self.bytes.slice((wanted.start - self.start) as usize..))
    }
}
