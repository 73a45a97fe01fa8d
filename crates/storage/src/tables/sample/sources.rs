//! A segment's sources, with running totals, so that a question about a range of them takes a few searches.
//!
//! A *source* is one of the blocks that a segment was drawn from. Sources are numbered within their segment, so all of this
//! holds for every version of the table.
//!
//! Invariant: within a level, rows are in the order of their sources.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use firstlight_model::BlockSet;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::extremes::ExtremeRows;
use super::near_linear::NearLinear;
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

#[derive(Default)]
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
    pub(super) fn memory_bytes(&self) -> usize {
        let extremes: usize = self.extremes.values().map(ExtremeRows::memory_bytes).sum();
        self.blocks.memory_bytes() + self.sampled_weights.0.heap_bytes() + extremes
    }
}

/// Reads a stored list of [`Source`]s, and never holds it: that would take over a gigabyte for a table of 30 TB.
impl<'de> Deserialize<'de> for Sources {
    fn deserialize<D: Deserializer<'de>>(list: D) -> Result<Sources, D::Error> {
        list.deserialize_seq(SourcesVisitor)
    }
}

struct SourcesVisitor;

impl<'de> Visitor<'de> for SourcesVisitor {
    type Value = Sources;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of sources")
    }

    fn visit_seq<List: SeqAccess<'de>>(self, mut list: List) -> Result<Sources, List::Error> {
        let (mut files, mut totals) = (Vec::<FileBlocks>::new(), vec![0]);
        let (mut wholly_sampled, mut all_extremes) = (BlockSet::default(), Vec::new());
        while let Some(Source { block, sampled_weight, extremes }) = list.next_element()? {
            let source = totals.len() as u32 - 1;
            totals.push(totals[source as usize] + sampled_weight);
            if block.file as usize == files.len() {
                files.push(FileBlocks::default());
            }
            let file =
                files.last_mut().ok_or_else(|| List::Error::custom("the first source is not of the first file"))?;
            file.push(block.start..block.end());
            if sampled_weight == block.weight {
                wholly_sampled.push(source..source + 1);
            }
            all_extremes.extend((!extremes.is_empty()).then_some((source, extremes)));
        }
        Ok(Sources {
            blocks: files.into(),
            sampled_weights: RunningTotals(NearLinear::new(&totals)),
            wholly_sampled,
            extreme_columns: all_extremes.iter().flat_map(|(_, extremes)| extremes.columns()).collect(),
            extremes: all_extremes.into_iter().collect(),
        })
    }
}

/// Prefix sums.
#[derive(Default)]
pub(super) struct RunningTotals(NearLinear);

impl RunningTotals {
    pub(super) fn of(values: impl Iterator<Item = u64>) -> RunningTotals {
        let mut sum = 0;
        let add = |value| {
            sum += value;
            sum
        };
        RunningTotals(NearLinear::new(&Vec::from_iter([0].into_iter().chain(values.map(add)))))
    }

    pub(super) fn sum(&self, places: Range<u32>) -> u64 {
        self.0.get(places.end as usize) - self.0.get(places.start as usize)
    }

    pub(super) fn total(&self) -> u64 {
        self.0.get(self.0.len() - 1)
    }
}

/// The packed form of [`RowGroup::sources`]. It is stored as the plain one is.
#[derive(Clone, Deserialize)]
#[serde(from = "Vec<(u32, u32)>")]
pub(super) struct SourceRuns {
    sources: NearLinear,
    rows: NearLinear,
    /// From the first source to the last.
    span: Range<u32>,
    is_sorted: bool,
}

impl From<Vec<(u32, u32)>> for SourceRuns {
    fn from(runs: Vec<(u32, u32)>) -> SourceRuns {
        let span = runs.first().zip(runs.last()).map_or(0..0, |(first, last)| first.0..last.0 + 1);
        let (sources, rows): (Vec<_>, Vec<_>) = runs.iter().map(|run| (u64::from(run.0), u64::from(run.1))).unzip();
        let is_sorted = sources.is_sorted();
        SourceRuns { sources: NearLinear::new(&sources), rows: NearLinear::new(&rows), span, is_sorted }
    }
}

impl SourceRuns {
    /// Each run's source, and its rows.
    pub(super) fn iter(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        (0..self.rows.len()).map(|run| (self.sources.get(run) as u32, self.rows.get(run) as u32))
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
    pub(super) fn new(groups: &[RowGroup<SourceRuns>], row_weight: f64) -> GroupTotals {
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
    pub(super) groups: &'a [RowGroup<SourceRuns>],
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

impl RowGroup<SourceRuns> {
    pub(super) fn memory_bytes(&self) -> usize {
        let SourceRuns { sources, rows, .. } = &self.sources;
        size_of::<Self>() + sources.heap_bytes() + rows.heap_bytes() + self.checksums.heap_bytes()
    }

    /// Whether a level's groups have their rows in the order of their sources.
    pub(super) fn are_in_order(groups: &[Self]) -> bool {
        groups.iter().all(|group| group.sources.is_sorted)
            && groups.is_sorted_by(|earlier, later| earlier.span().end <= later.span().start + 1)
    }

    fn span(&self) -> Range<u32> {
        self.sources.span.clone()
    }

    fn rows_from(&self, sources: Range<u32>) -> u64 {
        let [start, end] = [sources.start, sources.end].map(|limit| self.sources.sources.count_below(limit.into()));
        (start..end).map(|run| self.sources.rows.get(run)).sum()
    }
}
