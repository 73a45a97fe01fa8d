//! Which rows each block stands for, in a scan that starts with the table's kept sample.
//!
//! A block of a low level spans days of the table, of which a query may need an hour. The rest of its rows come from blocks
//! that the query skips, so they are skipped too. Otherwise coverage would count them, and run far ahead of the share of
//! the query's own rows that has been read.
//!
//! Invariant: the planner, the mappers, the estimator and receipts all weigh a block here, so they agree.

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use firstlight_model::api::BlockReceipt;
use firstlight_model::{BlockId, BlockSet, Level, Scan};
use firstlight_storage::tables::{Sample, SampleSelection, Table};

/// A table, the levels of its sample that a scan starts with, and the table's own blocks that the scan needs.
#[derive(Clone)]
pub(crate) struct SampledScan {
    pub table: Arc<Table>,
    pub sample: Sample,
    /// It has every block that is wholly in the sample, since a scan leaves those out even if their rows are needed.
    needed: BlockSet,
    /// The sample's rows that are from `needed`.
    selection: SampleSelection,
}

impl SampledScan {
    /// `None` unless `scan` starts with the table's sample.
    pub(crate) fn of(table: &Arc<Table>, scan: &Scan) -> Option<SampledScan> {
        sample_of(table, scan).map(|sample| SampledScan::new(table, sample, scan))
    }

    /// The same for a `scan` that is about to be given this `sample`.
    pub(crate) fn new(table: &Arc<Table>, sample: &Sample, scan: &Scan) -> SampledScan {
        let needed = BlockSet::from_iter(scan.needed()).union(sample.wholly_sampled(table));
        SampledScan { table: table.clone(), sample: sample.clone(), selection: sample.select(&needed), needed }
    }

    /// The number of a scan's block within the sample, if it is one of the sample's.
    pub(crate) fn locate(&self, block: BlockId) -> Option<BlockId> {
        block.checked_sub(self.table.block_count())
    }

    /// What any of the scan's blocks adds to a cut's coverage.
    pub(crate) fn weight(&self, block: BlockId) -> u64 {
        match self.locate(block) {
            Some(sample_block) => self.sample.selected_weight(sample_block, &self.selection),
            None => self.sample.weight_in_scan(&self.table, block),
        }
    }

    /// The same for all the table's own needed blocks.
    pub(crate) fn own_weight(&self) -> u64 {
        self.table.weight_of(&self.needed) - self.sample.weight_taken_by(&self.selection)
    }

    /// The same for these blocks of the sample.
    pub(crate) fn sample_weight(&self, sample_blocks: &BlockSet) -> u64 {
        self.sample.selected_weight_of(sample_blocks, &self.selection)
    }

    /// Whether the sampled rows of one of the table's own blocks are needed.
    pub(crate) fn needs(&self, own_block: BlockId) -> bool {
        self.needed.contains(own_block)
    }

    /// The sample's blocks that have any weight.
    pub(crate) fn sample_blocks(&self) -> BlockSet {
        self.sample.selected_blocks(&self.selection)
    }

    /// Marks the rows of a sample's block that are not from skipped blocks, nor from the `pruned` ones, or
    /// gives `None` if that is all of them.
    pub(crate) fn needed_rows(&self, sample_block: BlockId, pruned: &BlockSet) -> Option<BooleanArray> {
        let is_partial = self.sample.selected_rows(sample_block, &self.selection) < self.sample.rows(sample_block);
        (is_partial || !pruned.is_empty()).then(|| {
            let mut needed = BooleanBufferBuilder::new(0);
            for (source, rows) in self.sample.sources(sample_block) {
                needed.append_n(rows as usize, self.needed.contains(source) && !pruned.contains(source));
            }
            needed.finish().into()
        })
    }

    /// The stretches of rows that make up a block, each with whether a chunk of that block would stand for it.
    pub(crate) fn receipts(&self, block: BlockId) -> Vec<(BlockReceipt, bool)> {
        match self.locate(block) {
            Some(sample_block) => self.sample.receipts(sample_block, |source| self.needed.contains(source)),
            None => vec![(self.table.receipt(block), true)],
        }
    }
}

/// The levels of the table's sample that `scan` starts with, if any.
pub(crate) fn sample_of<'a>(table: &'a Table, scan: &Scan) -> Option<&'a Sample> {
    table.sample_with_levels(scan.levels().len() as Level).filter(|_| scan.has_sample())
}
