//! A set of blocks, held as ranges, so that working with it costs no more for a long stretch than for a short one.
//!
//! Invariant: the ranges are sorted, none is empty, and no two touch.

use std::cmp::Reverse;
use std::ops::Range;

use crate::BlockId;

/// A set of a table's blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockSet(Vec<Range<BlockId>>);

impl BlockSet {
    /// Adds blocks that start no earlier than any that were added before.
    pub fn push(&mut self, blocks: Range<BlockId>) {
        match self.0.last_mut() {
            _ if blocks.is_empty() => {}
            Some(last) if blocks.start <= last.end => {
                assert!(last.start <= blocks.start, "blocks are added in rising order");
                last.end = last.end.max(blocks.end);
            }
            _ => self.0.push(blocks),
        }
    }

    /// The stretches of neighbouring blocks, in order.
    pub fn ranges(&self) -> &[Range<BlockId>] {
        &self.0
    }

    /// The blocks, in order.
    pub fn iter(&self) -> impl Iterator<Item = BlockId> + Clone + '_ {
        self.0.iter().cloned().flatten()
    }

    /// How many blocks there are.
    pub fn len(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    /// Whether there is no block.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the set has this block.
    pub fn contains(&self, block: BlockId) -> bool {
        self.within(block..block + 1).next().is_some()
    }

    /// The parts of the set's ranges that lie within `bounds`.
    pub fn within(&self, bounds: Range<BlockId>) -> impl Iterator<Item = Range<BlockId>> + '_ {
        let later = &self.0[self.0.partition_point(|range| range.end <= bounds.start)..];
        let clipped = later.iter().map(move |range| range.start.max(bounds.start)..range.end.min(bounds.end));
        clipped.take_while(|range| !range.is_empty())
    }

    /// The blocks that are in both sets.
    pub fn intersection(&self, other: &BlockSet) -> BlockSet {
        self.0.iter().flat_map(|range| other.within(range.clone())).collect()
    }

    /// The blocks that are not in `other`.
    pub fn minus(&self, other: &BlockSet) -> BlockSet {
        let mut rest = BlockSet::default();
        for range in &self.0 {
            let mut start = range.start;
            for removed in other.within(range.clone()) {
                rest.push(start..removed.start);
                start = removed.end;
            }
            rest.push(start..range.end);
        }
        rest
    }

    /// The blocks that are in either set.
    pub fn union(&self, other: &BlockSet) -> BlockSet {
        BlockSet::from_unsorted([self.ranges(), other.ranges()].concat())
    }

    /// The blocks of `ranges`, which may be in any order, and may overlap.
    pub fn from_unsorted(mut ranges: Vec<Range<BlockId>>) -> BlockSet {
        ranges.sort_by_key(|range| range.start);
        ranges.into_iter().collect()
    }

    /// The same blocks, if the one that is now numbered zero is numbered `first`.
    pub fn numbered_from(&self, first: BlockId) -> BlockSet {
        self.0.iter().map(|range| first + range.start..first + range.end).collect()
    }

    /// The blocks within `bounds`, numbered from its start.
    pub fn relative_to(&self, bounds: Range<BlockId>) -> BlockSet {
        self.within(bounds.clone()).map(|range| range.start - bounds.start..range.end - bounds.start).collect()
    }

    /// Fills the shortest gaps, until there are at most `ranges_max` ranges. Says whether it has filled any.
    pub fn coarsen(&mut self, ranges_max: usize) -> bool {
        let ranges = &self.0;
        if ranges.len() <= ranges_max {
            return false;
        }
        // Each gap is named by the range that follows it.
        let mut gaps = Vec::from_iter(1..ranges.len());
        gaps.sort_by_key(|&gap| Reverse(ranges[gap].start - ranges[gap - 1].end));
        gaps.truncate(ranges_max - 1);
        gaps.extend([0, ranges.len()]);
        gaps.sort_unstable();
        self.0 = gaps.windows(2).map(|pair| ranges[pair[0]].start..ranges[pair[1] - 1].end).collect();
        true
    }
}

impl FromIterator<Range<BlockId>> for BlockSet {
    fn from_iter<Ranges: IntoIterator<Item = Range<BlockId>>>(rising: Ranges) -> BlockSet {
        let mut set = BlockSet::default();
        rising.into_iter().for_each(|range| set.push(range));
        set
    }
}

impl FromIterator<BlockId> for BlockSet {
    fn from_iter<Blocks: IntoIterator<Item = BlockId>>(rising: Blocks) -> BlockSet {
        rising.into_iter().map(|block| block..block + 1).collect()
    }
}

impl From<Range<BlockId>> for BlockSet {
    fn from(blocks: Range<BlockId>) -> BlockSet {
        std::iter::once(blocks).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    fn scattered(seed: u64) -> BlockSet {
        (0..200).filter(|&block: &BlockId| mix(seed, u64::from(block) / (1 + seed % 5)).is_multiple_of(2)).collect()
    }

    #[test]
    fn operations_on_ranges_agree_with_those_on_blocks() {
        for (a, b) in (0..50).map(|seed| (scattered(seed), scattered(seed + 7))) {
            let has = |set: &BlockSet, block| set.iter().any(|it| it == block);
            let select = |rule: fn(bool, bool) -> bool| {
                BlockSet::from_iter((0..200).filter(|&it| rule(has(&a, it), has(&b, it))))
            };
            assert_eq!(a.intersection(&b), select(|a, b| a && b));
            assert_eq!(a.minus(&b), select(|a, b| a && !b));
            assert_eq!(a.union(&b), select(|a, b| a || b));
            assert!((0..201).all(|block| a.contains(block) == has(&a, block)));
        }
    }

    #[test]
    fn coarsening_fills_the_shortest_gaps() {
        let mut set = BlockSet::from_iter([0..2, 3..4, 20..21, 23..30, 40..41]);
        assert!(!set.coarsen(5) && set.coarsen(3));
        assert_eq!(set.ranges(), [0..4, 20..30, 40..41]);
    }
}
