//! Which blocks of one version of a table a sample's segments cover, and which segments are due to be merged.
//!
//! Invariant: a block is covered by at most one segment, and only by one that was drawn from the very same bytes, read
//! in the same way. This alone keeps a record from being counted twice or not at all when the table's files change.

use std::collections::HashMap;
use std::sync::Arc;

use firstlight_model::{BlockId, Failure};

use super::Segment;
use crate::tables::Table;

/// Segments are merged only when a merge would replace at least this many.
const FAN_IN: usize = 7;

/// How some segments relate to one version of their table.
pub struct SampleCoverage {
    /// One for each segment, in the order given.
    pub segments: Vec<SegmentCoverage>,
    pub(super) is_covered: Vec<bool>,
}

/// How one segment relates to one version of its table.
pub struct SegmentCoverage {
    /// For each of the segment's sources, its number in this version. `None` if it is gone.
    pub(super) blocks: Vec<Option<BlockId>>,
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
        let (layout, reading_digest) = (&table.index.layout, table.reading_digest()?);
        let by_path: HashMap<&str, u32> = layout.files.iter().map(|file| file.path.as_str()).zip(0..).collect();
        let mut is_covered = vec![false; layout.blocks.len()];
        let mut cover = |segment: &Arc<Segment>| {
            let stored = &segment.stored;
            let files = Vec::from_iter(stored.source_files.iter().map(|file| by_path.get(file.path.as_str())));
            let mut is_read_alike = vec![segment.is_read_like(table, reading_digest); files.len()];
            for ((is_alike, file), &digest) in is_read_alike.iter_mut().zip(&files).zip(&segment.dialect_digests) {
                *is_alike &= file.map(|&file| table.dialect_digest(file)).transpose()? == Some(digest);
            }
            let mut coverage = SegmentCoverage { blocks: Vec::new(), weight: 0, gone_weight: 0, is_stale: false };
            for source in stored.sources.iter().map(|source| source.block) {
                let namesake = files[source.file as usize];
                let found = namesake.and_then(|&file| {
                    let is_same = layout.files[file as usize] == stored.source_files[source.file as usize]
                        && is_read_alike[source.file as usize];
                    let block = layout.blocks.binary_search_by_key(&(file, source.start), |it| (it.file, it.start));
                    block.ok().filter(|&block| is_same && layout.blocks[block].weight == source.weight)
                });
                // A table with deleted rows gives no receipts, so a delete need not take the whole segment out of use.
                coverage.is_stale |=
                    found.is_none() && namesake.is_some_and(|&it| !layout.files[it as usize].has_deleted_rows());
                let claimed = found.filter(|&block| !std::mem::replace(&mut is_covered[block], true));
                *if claimed.is_some() { &mut coverage.weight } else { &mut coverage.gone_weight } += source.weight;
                coverage.blocks.push(claimed.map(|block| block as BlockId));
            }
            Ok(coverage)
        };
        Ok(SampleCoverage { segments: segments.iter().map(&mut cover).collect::<Result<_, Failure>>()?, is_covered })
    }

    /// The table's blocks that no segment covers, in order.
    pub fn uncovered(&self) -> impl Iterator<Item = BlockId> + '_ {
        (0..).zip(&self.is_covered).filter(|(_, is_covered)| !**is_covered).map(|(block, _)| block)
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
    /// Whether it is stale, or most of its rows are of files that are gone.
    pub fn needs_rewriting(&self) -> bool {
        self.is_stale || self.gone_weight > self.weight
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_stay_few_and_a_row_is_rewritten_few_times() {
        let sound = |weight| SegmentCoverage { blocks: Vec::new(), weight, gone_weight: 0, is_stale: false };
        for (first, period) in [(1, 1), (1_000_000, 1), (1, 97)] {
            let mut coverage = SampleCoverage { segments: vec![sound(first)], is_covered: Vec::new() };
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
