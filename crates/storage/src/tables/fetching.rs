//! Prefetches a block's bytes from an object store, so that no compute thread waits for the network.
//!
//! Invariant: prefetching affects only how soon a block can be read. The reader fetches whatever is still missing.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use firstlight_model::profile::Tally;
use firstlight_model::{BlockId, Failure};
use futures::future::BoxFuture;

use super::files::OpenFile;
use super::index::Block;
use super::{Format, Table, parquet};
use crate::objects::{self, Priority, outlasting_outages, with_urgency};

/// The most that is prefetched of a text block. A longer block is a whole compressed file, and the rest is streamed.
const TEXT_EXTENT_BYTES: u64 = 16 << 20;

/// How many blocks one reader prefetches at a time.
const READ_AHEAD_BLOCKS: usize = 16;

/// The prefetch of one block. It starts when it is first polled, stops when it is dropped, and waits out any outage.
pub type Fetch = BoxFuture<'static, Result<(), Failure>>;

impl Table {
    /// Whether the table's files are in an object store.
    pub fn is_remote(&self) -> bool {
        self.index.layout.folder.is_remote()
    }

    /// A future that brings these columns of a block into the disk cache. `None` if the table is local or has no cache.
    pub fn fetch(&self, block: BlockId, columns: &[usize]) -> Option<Fetch> {
        let (layout, cache) = (&self.index.layout, self.caches.disk.as_ref()?);
        let columns = self.uncached(block, columns);
        let (format, block) = (layout.format, layout.block(block));
        let block = layout.files[block.file as usize].stored_range(block);
        let file = layout.folder.open_cached(&layout.files[block.file as usize], Some(cache));
        // A warm opening maps a block in less time than it takes to wake the stores' threads.
        if format == Format::Parquet && columns.is_empty() {
            return Some(Box::pin(std::future::ready(file.map(drop))));
        }
        let fields: Vec<FieldRef> = columns.iter().map(|&column| self.field_to_decode(column).clone()).collect();
        let work = async move {
            let file = file?;
            let Some(remote) = file.remote() else { return Ok(0) };
            let address = Some(remote.version.address());
            let ranges = if format == Format::Parquet {
                // The footer says where the columns are. Most fit in the tail, and then no thread waits for the store.
                let tail = [remote.tail()];
                outlasting_outages(address, || remote.version.fetch(&tail)).await?;
                outlasting_outages(address, || parquet::ranges_to_prefetch(&file, block, &fields)).await?
            } else {
                ranges_of(&file, format, block, &fields)?
            };
            let extents = remote.extents(ranges);
            outlasting_outages(address, || remote.version.fetch(&extents)).await.map(|it| objects::bytes_in(&it))
        };
        let count = |bytes| Tally::add(|tally| tally.usage.store_bytes += bytes);
        Some(Box::pin(async move { objects::start(work).await.map(count) }))
    }

    /// Iterates over `blocks` in order, and prefetches those that are coming next, until the iterator is dropped.
    pub fn reading_ahead(
        self: &Arc<Self>,
        blocks: Vec<BlockId>,
        columns: &[usize],
    ) -> impl Iterator<Item = BlockId> + use<> {
        let table = self.clone();
        let columns = columns.to_vec();
        // The first block is read at once, so there is nothing to gain by prefetching it.
        let mut started = 1;
        let mut fetches = VecDeque::new();
        (0..blocks.len()).map(move |place| {
            while started < blocks.len().min(place + READ_AHEAD_BLOCKS) {
                let fetch = table.fetch(blocks[started], &columns);
                fetches.extend(fetch.map(|fetch| objects::start(with_urgency(Priority::FirstBlocks, fetch))));
                started += 1;
            }
            // What is left over is for blocks that have been read.
            fetches.drain(..fetches.len().saturating_sub(2 * READ_AHEAD_BLOCKS));
            blocks[place]
        })
    }
}

/// Loads into memory, in one round of requests, all that decoding these fields of a remote block will read.
pub(super) fn buffer(file: &OpenFile, format: Format, block: Block, fields: &[FieldRef]) -> Result<(), Failure> {
    file.remote().map_or(Ok(()), |remote| remote.buffer(ranges_of(file, format, block, fields)?))
}

fn ranges_of(file: &OpenFile, format: Format, block: Block, fields: &[FieldRef]) -> Result<Vec<Range<u64>>, Failure> {
    match format {
        Format::Parquet if fields.is_empty() => Ok(Vec::new()),
        Format::Parquet => parquet::ranges(file, block, fields),
        Format::Csv | Format::JsonLines | Format::Lines => {
            Ok(Vec::from_iter(Some(block.start..block.end().min(block.start + TEXT_EXTENT_BYTES))))
        }
    }
}
