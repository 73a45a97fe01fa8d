//! Reads the blocks of a table that is not sampled, for a stage or for a plan that one node evaluates.

use std::sync::Arc;

use firstlight_model::BlockId;
use firstlight_storage::tables::Table;

use super::key_filter::KeyFilter;
use super::scan_filter::{ScanFilter, send};
use super::{ScanPath, Sink, work};
use crate::error::Result;

pub(crate) struct BlockScan {
    table: Arc<Table>,
    filter: ScanFilter,
    is_packed: bool,
}

impl BlockScan {
    /// Applies the filter directly above the scan of `path`, and leaves [`ScanFilter::operators_after`] to the caller.
    /// `live` marks the columns that those read.
    pub(crate) fn new(path: &ScanPath, live: &[bool], key_filters: Vec<KeyFilter>) -> Result<BlockScan> {
        let (all, is_packed) = (vec![true; live.len()], path.table.can_be_read_packed() && !work::is_limited());
        let filter = ScanFilter::new(path, if is_packed { live } else { &all })?;
        Ok(BlockScan { table: path.table.clone(), filter: filter.with_key_filters(key_filters, path), is_packed })
    }

    /// Those of the `blocks` that may have a row for the later joins. Their `columns` are fetched ahead of the reader.
    pub(crate) fn reading_ahead(
        &self,
        mut blocks: Vec<BlockId>,
        columns: &[usize],
    ) -> impl Iterator<Item = BlockId> + use<> {
        blocks.retain(|&block| !self.filter.lacks_keys(block));
        if self.is_packed { &self.filter.table } else { &self.table }.reading_ahead(blocks, columns)
    }

    pub(crate) fn read(&self, block: BlockId, sink: Sink<'_>) -> Result<()> {
        if !self.is_packed {
            let batches = self.table.read(block, &self.filter.full.columns)?.batches;
            return batches.into_iter().try_for_each(|batch| sink(self.filter.full.apply(batch, None)?));
        }
        self.filter.read(block, |batch, filter| send(filter.apply(batch, None)?, sink)).map(drop)
    }
}
