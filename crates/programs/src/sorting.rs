//! Sorts a partition's pages, which are in hash order, into what a reducer reads: lines in byte order of their keys,
//! and then of their values.
//!
//! This is an external merge sort. It holds one buffer of pages, or one blob of each spool, however the keys are
//! skewed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter;

use bytes::{Buf, Bytes};
use firstlight_compute::runs::RunStore;
use firstlight_compute::{Page, Pages, Result};
use firstlight_model::api::Counters;

use super::host::Pause;
use super::pairs::{self, PageEntry, Pair};
use super::spool::{BLOB_BYTES, Spool, SpoolWriter};

/// How much is sorted at a time, counting what the sort itself needs for each pair.
pub(super) const SORT_BUFFER_BYTES: usize = 16 << 20;

/// How many spools are merged at once.
const FAN_IN: usize = 128;

/// A partition's pairs, ready to be read any number of times.
pub(super) struct SortedPairs {
    spools: Vec<Spool>,
    pub(super) counters: Counters,
}

impl SortedPairs {
    pub(super) fn new(
        pages: Pages<'_>,
        buffer_bytes: usize,
        run_store: &RunStore,
        pause: Pause,
    ) -> Result<SortedPairs> {
        let mut sorted = SortedPairs { spools: Vec::new(), counters: Counters::new() };
        let (mut buffer, mut bytes) = (Vec::new(), 0);
        for page in pages {
            let page = page?;
            let used_bytes = page.batch().column(1).to_data().get_slice_memory_size().unwrap_or(buffer_bytes);
            bytes += used_bytes + page.rows() * size_of::<Pair<&[u8]>>();
            buffer.push(page);
            if bytes >= buffer_bytes {
                sorted.add(&std::mem::take(&mut buffer), run_store)?;
                bytes = 0;
            }
        }
        sorted.add(&buffer, run_store)?;

        // Merge spools in intermediate passes, until the final merge can take all that are left.
        while sorted.spools.len() > FAN_IN {
            let oldest: Vec<Spool> = sorted.spools.drain(..FAN_IN).collect();
            let mut writer = SpoolWriter::new(run_store);
            for (pair, number) in SpoolMerge::new(&oldest)?.zip(0u64..) {
                if number.is_multiple_of(1 << 14) {
                    pause()?;
                }
                write(&mut writer, &pair?)?;
            }
            sorted.spools.push(writer.finish()?);
        }
        Ok(sorted)
    }

    pub(super) fn lines(&self) -> Result<impl Iterator<Item = Result<Bytes>> + use<>> {
        SpoolMerge::new(&self.spools).map(lines)
    }

    /// Sorts one buffer of pages into a new spool, and adds up their counters.
    fn add(&mut self, buffer: &[Page], run_store: &RunStore) -> Result<()> {
        let mut pairs = Vec::with_capacity(buffer.iter().map(Page::rows).sum());
        for entry in buffer.iter().flat_map(pairs::entries) {
            match entry {
                PageEntry::Pair(pair) => pairs.push(pair),
                PageEntry::Counter { group, name, amount } => pairs::count(&mut self.counters, group, name, amount),
            }
        }
        pairs.sort_unstable();
        let mut writer = SpoolWriter::new(run_store);
        pairs.iter().try_for_each(|pair| write(&mut writer, pair))?;
        self.spools.push(writer.finish()?);
        Ok(())
    }
}

/// Pairs as blobs of whole lines. As in Hadoop, a line has its tab even if its value is empty.
pub(super) fn lines<Text: AsRef<[u8]>>(
    mut pairs: impl Iterator<Item = Result<Pair<Text>>>,
) -> impl Iterator<Item = Result<Bytes>> {
    let mut unfinished: Option<Pair<Text>> = None;
    let mut next_blob = move || {
        let mut blob = Vec::with_capacity(2 * BLOB_BYTES);
        while blob.len() < BLOB_BYTES {
            if unfinished.as_ref().is_none_or(|pair| pair.repeats == 0) {
                unfinished = pairs.next().transpose()?;
            }
            let Some(Pair { key, value, repeats }) = &mut unfinished else { break };
            [key.as_ref(), b"\t", value.as_ref(), b"\n"].iter().for_each(|piece| blob.extend_from_slice(piece));
            *repeats -= 1;
        }
        Ok((!blob.is_empty()).then(|| blob.into()))
    };
    iter::from_fn(move || next_blob().transpose())
}

/// Appends a pair to a spool: the lengths of its key and value, its repeats, and then the key and the value.
fn write(writer: &mut SpoolWriter, Pair { key, value, repeats }: &Pair<impl AsRef<[u8]>>) -> Result<()> {
    let (key, value) = (key.as_ref(), value.as_ref());
    let [key_bytes, value_bytes] = [key, value].map(|text| (text.len() as u32).to_le_bytes());
    writer.push(&[&key_bytes, &value_bytes, &repeats.to_le_bytes(), key, value])
}

/// The pairs of several spools, in order.
struct SpoolMerge {
    cursors: Vec<RunCursor>,
    /// The next pair of each cursor that has one.
    heads: BinaryHeap<Reverse<(Pair<Bytes>, usize)>>,
}

struct RunCursor {
    blobs: Box<dyn Iterator<Item = Result<Bytes>>>,
    unread: Bytes,
}

impl SpoolMerge {
    fn new(spools: &[Spool]) -> Result<SpoolMerge> {
        let cursor = |spool: &Spool| RunCursor { blobs: Box::new(spool.read(0, spool.len())), unread: Bytes::new() };
        let mut merge = SpoolMerge { cursors: spools.iter().map(cursor).collect(), heads: BinaryHeap::new() };
        (0..spools.len()).try_for_each(|cursor| merge.advance(cursor))?;
        Ok(merge)
    }

    fn advance(&mut self, cursor: usize) -> Result<()> {
        let RunCursor { blobs, unread } = &mut self.cursors[cursor];
        if unread.is_empty() {
            let Some(blob) = blobs.next() else { return Ok(()) };
            *unread = blob?;
        }
        let (key_bytes, value_bytes, repeats) = (unread.get_u32_le(), unread.get_u32_le(), unread.get_i64_le());
        let (key, value) = (unread.split_to(key_bytes as usize), unread.split_to(value_bytes as usize));
        self.heads.push(Reverse((Pair { key, value, repeats }, cursor)));
        Ok(())
    }
}

impl Iterator for SpoolMerge {
    type Item = Result<Pair<Bytes>>;

    fn next(&mut self) -> Option<Self::Item> {
        let Reverse((pair, cursor)) = self.heads.pop()?;
        Some(self.advance(cursor).map(|()| pair))
    }
}
