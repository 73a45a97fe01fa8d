//! Which rows each block stands for, in a scan that starts with the table's kept sample.
//!
//! A block of a low level spans days of the table, of which a query may need an hour. The rest of its rows come from blocks
//! that the query skips, so they are skipped too. Otherwise coverage would count them, and run far ahead of the share of
//! the query's own rows that has been read.
//!
//! Invariant: the planner, the mappers, the estimator and receipts all weigh a block here, so they agree.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use firstlight_model::api::BlockReceipt;
use firstlight_model::{BlockId, Level, Scan};
use firstlight_storage::tables::{Sample, Table};

/// A table, the levels of its sample that a scan starts with, and the table's own blocks that the scan needs.
#[derive(Clone)]
pub(crate) struct SampledScan {
    pub table: Arc<Table>,
    pub sample: Sample,
    needed: Vec<Range<BlockId>>,
}

impl SampledScan {
    /// `None` unless `scan` starts with the table's sample.
    pub(crate) fn of(table: &Arc<Table>, scan: &Scan) -> Option<SampledScan> {
        sample_of(table, scan).map(|sample| SampledScan::new(table, sample, scan))
    }

    /// The same for a `scan` that is about to be given this `sample`.
    pub(crate) fn new(table: &Arc<Table>, sample: &Sample, scan: &Scan) -> SampledScan {
        SampledScan { table: table.clone(), sample: sample.clone(), needed: scan.needed().collect() }
    }

    /// The number of a scan's block within the sample, if it is one of the sample's.
    pub(crate) fn locate(&self, block: BlockId) -> Option<BlockId> {
        block.checked_sub(self.table.block_count())
    }

    /// What any of the scan's blocks adds to a cut's coverage.
    pub(crate) fn weight(&self, block: BlockId) -> u64 {
        let whole = self.sample.weight_in_scan(&self.table, block);
        let Some(sample_block) = self.locate(block).filter(|&it| self.may_skip_rows(it)) else { return whole };
        let (mut rows, mut needed_rows) = (0, 0);
        for (source, count) in self.sample.sources(sample_block) {
            rows += u64::from(count);
            needed_rows += if self.is_skipped(source) { 0 } else { u64::from(count) };
        }
        // For Parquet, whose weights are rows, this is just `needed_rows`.
        (whole * needed_rows).div_ceil(rows.max(1))
    }

    /// Marks the rows of a sample's block that are not from skipped blocks, nor from the sorted `pruned` ones, or
    /// gives `None` if that is all of them.
    pub(crate) fn needed_rows(&self, sample_block: BlockId, pruned: &[BlockId]) -> Option<BooleanArray> {
        self.may_skip_rows(sample_block).then(|| {
            let mut needed = BooleanBufferBuilder::new(0);
            for (source, rows) in self.sample.sources(sample_block) {
                needed.append_n(rows as usize, !self.is_skipped(source) && pruned.binary_search(&source).is_err());
            }
            needed.finish().into()
        })
    }

    /// The stretches of rows that make up a block, each with whether a chunk of that block would stand for it.
    pub(crate) fn receipts(&self, block: BlockId) -> Vec<(BlockReceipt, bool)> {
        match self.locate(block) {
            Some(sample_block) => self.sample.receipts(sample_block, |source| !self.is_skipped(source)),
            None => vec![(self.table.receipt(block), true)],
        }
    }

    /// A quick test that is false for most blocks of a long scan, whose sources all lie in one range of needed blocks.
    fn may_skip_rows(&self, sample_block: BlockId) -> bool {
        let sources = self.sample.source_span(sample_block);
        self.needed_range(sources.start).is_none_or(|range| range.end < sources.end)
    }

    /// Whether the statistics of one of the table's own blocks show that the query needs none of its rows.
    fn is_skipped(&self, own_block: BlockId) -> bool {
        // A block that is wholly in the sample is left out of the scan even if its rows are needed.
        self.needed_range(own_block).is_none() && self.sample.weight_in_scan(&self.table, own_block) > 0
    }

    fn needed_range(&self, own_block: BlockId) -> Option<&Range<BlockId>> {
        let place = self.needed.partition_point(|range| range.end <= own_block);
        self.needed.get(place).filter(|range| range.contains(&own_block))
    }
}

/// The levels of the table's sample that `scan` starts with, if any.
pub(crate) fn sample_of<'a>(table: &'a Table, scan: &Scan) -> Option<&'a Sample> {
    table.sample_with_levels(scan.levels().len() as Level).filter(|_| scan.has_sample())
}
