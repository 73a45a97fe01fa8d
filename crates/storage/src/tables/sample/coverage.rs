//! Which blocks of one version of a table a sample's segments cover, and which segments are due to be merged.
//!
//! Invariant: a block is covered by at most one segment, and only by one that was drawn from the very same bytes, read
//! in the same way. This alone keeps a record from being counted twice or not at all when the table's files change.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use firstlight_model::{BlockId, BlockSet, Failure};

use super::Segment;
use crate::tables::Table;

/// Segments are merged only when a merge would replace at least this many.
const FAN_IN: usize = 7;

/// How some segments relate to one version of their table.
#[derive(Default)]
pub struct SampleCoverage {
    /// One for each segment, in the order given.
    pub segments: Vec<SegmentCoverage>,
    /// Every segment's stretches, each with the place of its segment, in the table's order.
    stretches: Vec<(Stretch, usize)>,
    uncovered: BlockSet,
}

/// Neighbouring blocks of the table that are neighbouring sources of a segment.
#[derive(Clone)]
struct Stretch {
    blocks: Range<BlockId>,
    first_source: u32,
}

impl Stretch {
    fn source_of(&self, block: BlockId) -> u32 {
        self.first_source + (block - self.blocks.start)
    }

    fn sources_of(&self, blocks: Range<BlockId>) -> Range<u32> {
        self.source_of(blocks.start.max(self.blocks.start))..self.source_of(blocks.end.min(self.blocks.end))
    }
}

/// How one segment relates to one version of its table.
#[derive(Default)]
pub struct SegmentCoverage {
    /// In the order of their sources.
    stretches: Vec<Stretch>,
    /// The sources that are not gone.
    pub(super) sources: BlockSet,
    /// The weight of the blocks that it covers.
    pub weight: u64,
    gone_weight: u64,
    /// Whether one of its source files has been replaced by another of the same path. Its rows' addresses then name rows
    /// of the new file, so a receipt that listed its files would be false. It must be merged before queries use it.
    pub is_stale: bool,
}

impl SampleCoverage {
    /// Looks each segment's sources up in `table`.
    pub fn of(table: &Table, segments: &[Arc<Segment>]) -> Result<SampleCoverage, Failure> {
        let paths = || table.index.layout.files.iter().map(|file| file.path.as_str());
        let by_path = LazyCell::new(|| HashMap::<_, u32>::from_iter(paths().zip(0..)));
        let mut coverage = SampleCoverage { uncovered: (0..table.block_count()).into(), ..SampleCoverage::default() };
        for (place, segment) in segments.iter().enumerate() {
            let (found, is_stale) = find_sources(table, segment, |path| by_path.get(path).copied())?;
            let unclaimed = found.iter().flat_map(|it| {
                let blocks = coverage.uncovered.within(it.blocks.clone());
                blocks.map(|blocks| Stretch { first_source: it.source_of(blocks.start), blocks })
            });
            let stretches = Vec::from_iter(unclaimed);
            let claimed = BlockSet::from_unsorted(stretches.iter().map(|it| it.blocks.clone()).collect());
            let sources = stretches.iter().map(|it| it.sources_of(it.blocks.clone())).collect();
            let (weight, all) = (table.weight_of(&claimed), &segment.sources.blocks);
            let gone_weight = all.weight_before(all.len()) - weight;
            coverage.uncovered = coverage.uncovered.minus(&claimed);
            coverage.stretches.extend(stretches.iter().map(|stretch| (stretch.clone(), place)));
            coverage.segments.push(SegmentCoverage { stretches, sources, weight, gone_weight, is_stale });
        }
        coverage.stretches.sort_by_key(|(stretch, _)| stretch.blocks.start);
        Ok(coverage)
    }

    /// The table's blocks that no segment covers.
    pub fn uncovered(&self) -> &BlockSet {
        &self.uncovered
    }

    /// The covered ones among `blocks`, in order, as the place of a segment and a range of its sources.
    pub(super) fn sources_of(&self, blocks: Range<BlockId>) -> impl Iterator<Item = (usize, Range<u32>)> {
        let later = &self.stretches[self.stretches.partition_point(|(it, _)| it.blocks.end <= blocks.start)..];
        let overlapping = later.iter().take_while(move |(it, _)| it.blocks.start < blocks.end);
        overlapping.map(move |(stretch, segment)| (*segment, stretch.sources_of(blocks.clone())))
    }

    /// The places of the segments that a build should merge into its own, if it also samples blocks of `new_weight`.
    ///
    /// This is size-tiered compaction. A sound segment is merged only into one at least twice its size, so a row is
    /// rewritten a logarithmic number of times, and there are never more than logarithmically many segments.
    pub fn to_merge(&self, new_weight: u64) -> Vec<usize> {
        let (mut merged, mut sound): (Vec<usize>, Vec<usize>) =
            (0..self.segments.len()).partition(|&place| self.segments[place].needs_rewriting());
        sound.sort_by_key(|&place| self.segments[place].weight);
        let (mut others_weight, mut count) = (new_weight, 0);
        for (&place, so_far) in sound.iter().zip(1..) {
            if so_far >= FAN_IN && self.segments[place].weight <= others_weight {
                count = so_far;
            }
            others_weight += self.segments[place].weight;
        }
        merged.extend(&sound[..count]);
        merged
    }
}

impl SegmentCoverage {
    /// The id of a source in this version. `None` if it is gone.
    pub(super) fn block_of(&self, source: u32) -> Option<BlockId> {
        let stretch = self.stretches[..self.stretches.partition_point(|it| it.first_source <= source)].last()?;
        Some(stretch.blocks.start + (source - stretch.first_source)).filter(|&block| block < stretch.blocks.end)
    }

    /// The blocks that it covers.
    pub(super) fn blocks(&self) -> impl Iterator<Item = Range<BlockId>> {
        self.stretches.iter().map(|stretch| stretch.blocks.clone())
    }

    /// Those of `blocks` that the segment covers, as its sources.
    pub(super) fn sources_of(&self, blocks: &BlockSet) -> BlockSet {
        let stretches = self.stretches.iter();
        BlockSet::from_unsorted(
            stretches.flat_map(|it| blocks.within(it.blocks.clone()).map(|own| it.sources_of(own))).collect(),
        )
    }

    /// Whether it is stale, or most of its rows are of files that are gone.
    pub fn needs_rewriting(&self) -> bool {
        self.is_stale || self.gone_weight > self.weight
    }
}

/// The sources of `segment` that `table` still has, in order, and whether the segment [is stale](SegmentCoverage::is_stale).
fn find_sources(
    table: &Table,
    segment: &Segment,
    file_named: impl Fn(&str) -> Option<u32>,
) -> Result<(Vec<Stretch>, bool), Failure> {
    let (files, is_read_alike) = (&table.index.layout.files, segment.is_read_like(table)?);
    let (mut stretches, mut is_stale, mut next_file) = (Vec::<Stretch>::new(), false, 0);
    let mut add = |block: BlockId, source: u32, count: u32| match stretches.last_mut() {
        Some(last) if last.blocks.end == block && last.source_of(block) == source => last.blocks.end += count,
        _ => stretches.push(Stretch { blocks: block..block + count, first_source: source }),
    };
    for (place, entry) in segment.stored.source_files.iter().enumerate() {
        let is_next = (next_file as usize) < files.len() && files[next_file as usize].path == entry.path;
        let Some(file) = is_next.then_some(next_file).or_else(|| file_named(&entry.path)) else { continue };
        next_file = file + 1;
        let dialect_digest = table.dialect_digest(file)?;
        let has_dialect = segment.dialect_digests.get(place).is_none_or(|&digest| digest == dialect_digest);
        if !(is_read_alike && has_dialect && files[file as usize] == *entry) {
            // A table with deleted rows gives no receipts, so a delete need not take the whole segment out of use.
            is_stale |= !files[file as usize].has_deleted_rows();
            continue;
        }
        let ((first_block, blocks), (first_source, sources)) =
            (files.blocks_of(file), segment.sources.blocks.of_file(place as u32));
        if blocks == sources {
            add(first_block, first_source, blocks.len() as u32);
            continue;
        }
        let by_range: HashMap<_, _> = blocks.iter().zip(first_block..).collect();
        for (range, source) in sources.iter().zip(first_source..) {
            match by_range.get(&range) {
                Some(&block) => add(block, source, 1),
                None => is_stale = true,
            }
        }
    }
    Ok((stretches, is_stale))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_stay_few_and_a_row_is_rewritten_few_times() {
        let sound = |weight| SegmentCoverage { weight, ..SegmentCoverage::default() };
        for (first, period) in [(1, 1), (1_000_000, 1), (1, 97)] {
            let mut coverage = SampleCoverage { segments: vec![sound(first)], ..SampleCoverage::default() };
            let (mut appended, mut rewritten) = (0, 0);
            for weight in (0..20_000).map(|build| 1 + build % period) {
                let mut merged = coverage.to_merge(weight);
                merged.sort_unstable();
                let copied: u64 = merged.iter().rev().map(|&place| coverage.segments.remove(place).weight).sum();
                coverage.segments.push(sound(weight + copied));
                (appended, rewritten) = (appended + weight, rewritten + copied);
                assert!(coverage.segments.len() <= 20, "{} segments", coverage.segments.len());
            }
            assert!(rewritten <= 10 * appended, "{rewritten} rewritten for {appended}");
        }
    }
}
