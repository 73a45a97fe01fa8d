//! A segment's sources, with running totals, so that a question about a range of them takes a few searches.
//!
//! A *source* is one of the blocks that a segment was drawn from. Sources are numbered within their segment, so all of this
//! holds for every version of the table.
//!
//! Invariant: within a level, rows are in the order of their sources.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use firstlight_model::BlockSet;
use serde::{Deserialize, Serialize};

use super::extremes::ExtremeRows;
use super::writer::RowGroup;
use crate::tables::index::{Block, BlockRuns, FileBlocks};

/// A source as it is stored. Its file is numbered within the segment's source files.
#[derive(Serialize, Deserialize)]
pub(super) struct Source {
    pub(super) block: Block,
    /// How much of the block's weight the segment holds.
    pub(super) sampled_weight: u64,
    pub(super) extremes: ExtremeRows,
}

pub(super) struct Sources {
    pub(super) blocks: BlockRuns,
    pub(super) sampled_weights: RunningTotals,
    /// The sources that the segment holds all of.
    pub(super) wholly_sampled: BlockSet,
    pub(super) extremes: BTreeMap<u32, ExtremeRows>,
    /// The columns for which any row is extreme.
    pub(super) extreme_columns: BTreeSet<usize>,
}

impl Sources {
    pub(super) fn new(sources: Vec<Source>) -> Sources {
        let of_file =
            |sources: &[Source]| FileBlocks::from_iter(sources.iter().map(|it| it.block.start..it.block.end()));
        let whole = (0..).zip(&sources).filter(|(_, it)| it.sampled_weight == it.block.weight);
        Sources {
            blocks: Vec::from_iter(sources.chunk_by(|a, b| a.block.file == b.block.file).map(of_file)).into(),
            sampled_weights: RunningTotals::of(sources.iter().map(|source| source.sampled_weight)),
            wholly_sampled: whole.map(|(source, _): (u32, _)| source).collect(),
            extreme_columns: sources.iter().flat_map(|source| source.extremes.columns()).collect(),
            extremes: (0..).zip(sources).map(|(at, it)| (at, it.extremes)).filter(|(_, it)| !it.is_empty()).collect(),
        }
    }
}

/// Prefix sums.
pub(super) struct RunningTotals(Vec<u64>);

impl RunningTotals {
    pub(super) fn of(values: impl Iterator<Item = u64>) -> RunningTotals {
        let mut sum = 0;
        let add = |value| {
            sum += value;
            sum
        };
        RunningTotals([0].into_iter().chain(values.map(add)).collect())
    }

    pub(super) fn sum(&self, places: Range<u32>) -> u64 {
        self.0[places.end as usize] - self.0[places.start as usize]
    }

    pub(super) fn total(&self) -> u64 {
        self.0[self.0.len() - 1]
    }
}

/// The running totals of the row groups of one level of a segment.
pub(super) struct GroupTotals {
    pub(super) rows: RunningTotals,
    pub(super) weights: RunningTotals,
    /// The weight of a row in the table's unit: one for Parquet, and its average bytes for text.
    row_weight: f64,
}

impl GroupTotals {
    pub(super) fn new(groups: &[RowGroup], row_weight: f64) -> GroupTotals {
        let rows = Vec::from_iter(groups.iter().map(|group| group.rows_from(group.span())));
        let weights = RunningTotals::of(rows.iter().map(|&rows| weigh(rows, row_weight)));
        GroupTotals { rows: RunningTotals::of(rows.into_iter()), weights, row_weight }
    }

    pub(super) fn weigh(&self, rows: u64) -> u64 {
        weigh(rows, self.row_weight)
    }
}

fn weigh(rows: u64, row_weight: f64) -> u64 {
    ((rows as f64 * row_weight).round() as u64).max(rows.min(1))
}

/// The row groups of one level of a segment.
#[derive(Clone, Copy)]
pub(super) struct LevelGroups<'a> {
    pub(super) groups: &'a [RowGroup],
    pub(super) totals: &'a GroupTotals,
}

impl LevelGroups<'_> {
    /// The groups whose span overlaps `sources`, and those whose span lies within it.
    pub(super) fn around(self, sources: &Range<u32>) -> [Range<u32>; 2] {
        let first =
            |is_before: &dyn Fn(Range<u32>) -> bool| self.groups.partition_point(|it| is_before(it.span())) as u32;
        let overlapping = first(&|span| span.end <= sources.start)..first(&|span| span.start < sources.end);
        let start = first(&|span| span.start < sources.start);
        [overlapping, start..first(&|span| span.end <= sources.end).max(start)]
    }

    /// How many of the level's rows are from `sources`.
    pub(super) fn rows_from(self, sources: &Range<u32>) -> u64 {
        let [overlapping, inner] = self.around(sources);
        let edges = (overlapping.start..inner.start).chain(inner.end..overlapping.end);
        let in_edges: u64 = edges.map(|group| self.groups[group as usize].rows_from(sources.clone())).sum();
        in_edges + self.totals.rows.sum(inner)
    }

    /// How many of one group's rows are from `sources`.
    pub(super) fn rows_in(self, group: u32, sources: &BlockSet) -> u64 {
        let (all_rows, group) = (self.totals.rows.sum(group..group + 1), &self.groups[group as usize]);
        sources.within(group.span()).map(|it| if it == group.span() { all_rows } else { group.rows_from(it) }).sum()
    }
}

impl RowGroup {
    /// From its first source to its last.
    fn span(&self) -> Range<u32> {
        self.sources[0].0..self.sources[self.sources.len() - 1].0 + 1
    }

    fn rows_from(&self, sources: Range<u32>) -> u64 {
        let [start, end] = [sources.start, sources.end].map(|limit| self.sources.partition_point(|it| it.0 < limit));
        self.sources[start..end].iter().map(|&(_, rows)| u64::from(rows)).sum()
    }
}
