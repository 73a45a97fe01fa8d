//! Brings the bytes of a block from an object store before they are wanted, so that no compute thread waits for them.
//!
//! Invariant: this decides only how soon a block can be read. Its reader fetches whatever is missing.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::FieldRef;
use firstlight_model::{BlockId, Failure};
use futures::future::BoxFuture;

use super::files::OpenFile;
use super::index::Block;
use super::{Format, Table, parquet};
use crate::objects::{self, DiskCache};

/// A block of text that is longer than this is a whole compressed file, and is streamed from there on.
const TEXT_EXTENT_BYTES: u64 = 16 << 20;

/// How many blocks one reader has on their way.
const READ_AHEAD_BLOCKS: usize = 16;

/// The fetching of one block, which starts when it is first polled.
pub type Fetch = BoxFuture<'static, Result<(), Failure>>;

impl Table {
    /// The same table, keeping what it reads from an object store in `cache`.
    pub fn cached_in(self, cache: Arc<DiskCache>) -> Table {
        Table { cache: self.is_remote().then_some(cache), ..self }
    }

    /// Whether its files are in an object store.
    pub fn is_remote(&self) -> bool {
        self.index.layout.folder.is_remote()
    }

    /// What would put these columns of a block in the cache. `None` if the table needs or has none.
    pub fn fetch(&self, block: BlockId, columns: &[usize]) -> Option<Fetch> {
        let (layout, cache) = (&self.index.layout, self.cache.as_ref()?);
        let (format, block) = (layout.format, layout.blocks[block as usize]);
        let file = layout.folder.open_cached(&layout.files[block.file as usize], Some(cache));
        let fields: Vec<FieldRef> = columns.iter().map(|&column| self.schema().fields()[column].clone()).collect();
        let work = async move {
            let file = file?;
            let Some(remote) = file.remote() else { return Ok(()) };
            if format == Format::Parquet && !fields.is_empty() {
                remote.version.fetch(&[remote.tail()]).await?;
            }
            let parsing = file.clone();
            let ranges = objects::blocking(move || ranges_of(&parsing, format, block, &fields)).await?;
            remote.version.fetch(&remote.extents(ranges)).await.map(drop)
        };
        Some(Box::pin(async { objects::start(work).await }))
    }

    /// Gives `blocks` as they are, and starts to fetch each some time before it is given.
    pub fn reading_ahead(
        self: &Arc<Self>,
        blocks: Vec<BlockId>,
        columns: &[usize],
    ) -> impl Iterator<Item = BlockId> + use<> {
        let (table, columns, mut started) = (self.clone(), columns.to_vec(), 1);
        (0..blocks.len()).map(move |place| {
            while started < blocks.len().min(place + READ_AHEAD_BLOCKS) {
                drop(table.fetch(blocks[started], &columns).map(objects::start));
                started += 1;
            }
            blocks[place]
        })
    }
}

/// Reads at once all that decoding these fields of a block will ask of a file in a store.
pub(super) fn hold(file: &OpenFile, format: Format, block: Block, fields: &[FieldRef]) -> Result<(), Failure> {
    file.remote().map_or(Ok(()), |remote| remote.hold(ranges_of(file, format, block, fields)?))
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
