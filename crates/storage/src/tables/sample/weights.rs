//! How a table's weight is divided between its own blocks and its sample's, for single blocks and for sets of them.
//!
//! Invariant: the weight of a set is the sum of its blocks' weights, although it is worked out a range at a time.

use std::ops::Range;

use firstlight_model::{BlockId, BlockSet, EXTREME_LEVEL};

use super::{LevelRun, Sample, Segment};
use crate::tables::Table;

/// The rows of a sample that are from some of its table's own blocks.
#[derive(Clone)]
pub struct SampleSelection {
    /// Those blocks, as sources of each segment.
    sources: Vec<BlockSet>,
}

impl Sample {
    /// The weight of a block, in the sampled table's unit. It is zero if all its rows are of files that are gone.
    pub fn weight(&self, block: BlockId) -> u64 {
        let run = self.run_of(block);
        if self.is_unused(run) { 0 } else { self.groups_of(run).totals.weigh(self.rows(block)) }
    }

    /// How many rows [`Sample::read`] gives of a block.
    pub fn rows(&self, block: BlockId) -> u64 {
        let run = self.run_of(block);
        self.groups_of(run).rows_in(block - run.blocks.start, &self.index.coverage.segments[run.segment].sources)
    }

    /// The weight of any block of a scan that starts with this sample of `table`, numbered as it is in that scan.
    pub fn weight_in_scan(&self, table: &Table, block: BlockId) -> u64 {
        match block.checked_sub(table.block_count()) {
            None => table.weight(block) - self.weight_taken_from(block),
            Some(sample_block) => self.weight(sample_block),
        }
    }

    /// How much of the weight of one of the table's own blocks is in the sample.
    pub fn weight_taken_from(&self, own_block: BlockId) -> u64 {
        self.source_of(own_block).map_or(0, |(segment, source)| self.weight_of_sources(segment, source..source + 1))
    }

    /// The table's own blocks that have no row outside the sample.
    pub fn wholly_sampled(&self, table: &Table) -> &BlockSet {
        self.wholly_sampled.get_or_make(|| {
            let segments = self.index.segments.iter().zip(&self.index.coverage.segments);
            let blocks = segments.flat_map(|(segment, covered)| {
                segment.sources.wholly_sampled.iter().filter_map(|source| covered.block_of(source))
            });
            let whole = blocks.filter(|&block| self.weight_in_scan(table, block) == 0);
            BlockSet::from_unsorted(whole.map(|block| block..block + 1).collect())
        })
    }

    /// Selects the rows that are from these of the table's own blocks.
    pub fn select(&self, own_blocks: &BlockSet) -> SampleSelection {
        SampleSelection { sources: self.index.coverage.segments.iter().map(|it| it.sources_of(own_blocks)).collect() }
    }

    /// The sum of [`Sample::weight_taken_from`] over the blocks that were selected.
    pub fn weight_taken_by(&self, selection: &SampleSelection) -> u64 {
        let segments = self.index.segments.iter().zip(&selection.sources);
        segments
            .flat_map(|(segment, it)| it.ranges().iter().map(|it| self.weight_of_sources(segment, it.clone())))
            .sum()
    }

    /// How many of a block's rows are selected.
    pub fn selected_rows(&self, block: BlockId, selection: &SampleSelection) -> u64 {
        let run = self.run_of(block);
        self.groups_of(run).rows_in(block - run.blocks.start, &selection.sources[run.segment])
    }

    /// The weight of those rows.
    pub fn selected_weight(&self, block: BlockId, selection: &SampleSelection) -> u64 {
        (self.weight(block) * self.selected_rows(block, selection)).div_ceil(self.rows(block).max(1))
    }

    /// The blocks that have any selected weight.
    pub fn selected_blocks(&self, selection: &SampleSelection) -> BlockSet {
        let [overlapping, inner] = self.blocks_around(selection);
        let edges = overlapping.minus(&inner);
        inner.union(&edges.iter().filter(|&block| self.selected_rows(block, selection) > 0).collect())
    }

    /// The sum of [`Sample::selected_weight`] over `blocks`.
    pub fn selected_weight_of(&self, blocks: &BlockSet, selection: &SampleSelection) -> u64 {
        let [overlapping, inner] = self.blocks_around(selection).map(|around| around.intersection(blocks));
        let whole = self.index.runs.iter().flat_map(|run| {
            let (weights, first) = (&self.groups_of(run).totals.weights, run.blocks.start);
            inner.within(run.blocks.clone()).map(move |blocks| weights.sum(blocks.start - first..blocks.end - first))
        });
        whole.chain(overlapping.minus(&inner).iter().map(|block| self.selected_weight(block, selection))).sum()
    }

    /// The blocks that may have selected rows, and those that have no others.
    fn blocks_around(&self, selection: &SampleSelection) -> [BlockSet; 2] {
        let mut sets = <[BlockSet; 2]>::default();
        for run @ LevelRun { blocks, segment, .. } in self.index.runs.iter().filter(|run| !self.is_unused(run)) {
            for sources in selection.sources[*segment].ranges() {
                for (set, groups) in sets.iter_mut().zip(self.groups_of(run).around(sources)) {
                    set.push(blocks.start + groups.start..blocks.start + groups.end);
                }
            }
        }
        sets
    }

    /// What `segment` has taken from `sources`, less the levels and the extreme rows that this sample leaves in the table.
    fn weight_of_sources(&self, segment: &Segment, sources: Range<u32>) -> u64 {
        let with_extremes = |sources: Range<u32>| {
            let levels = segment.stored.levels.iter().enumerate();
            let dropped = levels.filter(|(_, it)| it.level != EXTREME_LEVEL && it.level >= self.design().levels);
            let left: u64 = dropped.map(|(place, _)| segment.groups(place).rows_from(&sources)).sum();
            segment.sources.sampled_weights.sum(sources) - left
        };
        if !self.leaves_extremes_in_table {
            return with_extremes(sources);
        }
        let extremes = segment.sources.extremes.range(sources.clone());
        with_extremes(sources) - extremes.map(|(&at, rows)| rows.count().min(with_extremes(at..at + 1))).sum::<u64>()
    }
}
