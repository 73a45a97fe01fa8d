//! The part of a scan that reads the table's kept sample.
//!
//! Each level has maps of its own, as many as its size calls for. So a level can be given out without any other, and a
//! low level goes to a few nodes however large the cluster is. A level's blocks take turns among its maps, whatever the
//! query, so that a node can keep the blocks of one such *lane* in its cache.
//!
//! Blocks of the table that the sample does not cover yet may be read as the start of the lowest level. No estimate then
//! comes without them, and so they need no scaling.
//!
//! Invariant: the sample's chunks have the lowest ranks, level by level, and its maps are numbered after the table's.
//! So the table's own blocks have the order and the maps that they would have without a sample.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Chunk, Needed, Scan};
use crate::{BlockId, BlockSet, ChunkId, Cut, Level, MapId};

/// A lane has at most about this many rows, which take a node some milliseconds. With fewer, compiling the query on one
/// more node would cost more than that node saves.
const LANE_ROWS: u64 = 600_000;
const LANES_MIN: u32 = 4;
const LANES_MAX: u32 = 1024;
const ROUND_LANES_FOR_A_NODE: u64 = 2;

/// The first estimate waits for this many rows. Fewer are seldom usable, and say little of how many would be.
const FIRST_ESTIMATE_ROWS: u64 = 500_000;
/// Among hundreds of nodes, a second round takes far longer than a cell needs for millions of rows, and processors are not
/// scarce. So the first estimate has those rows once for each so many nodes,
const NODES_FOR_FIRST_ESTIMATE_ROWS: u32 = 50;
/// up to this many times, which is enough for most questions.
const FIRST_ESTIMATE_FACTOR_MAX: u32 = 8;

/// A level with so many lanes fits a cell of eight nodes.
const NARROW_LEVEL_LANES: usize = 32;
/// A cheap level fits a cell of 16 nodes, each of which maps about a million rows of it at most.
const CHEAP_LEVEL_LANES: usize = 64;
const CHEAP_LEVEL_ROWS: u64 = 16 << 20;

/// One level of a table's sample, and what a query needs of it.
#[derive(Clone, Debug)]
pub struct SampleLevel {
    /// All the level's blocks, numbered as they are in a scan.
    pub blocks: Range<BlockId>,
    /// The rows in them.
    pub rows: u64,
    /// Those of the blocks that the query must read.
    pub needed: BlockSet,
}

impl SampleLevel {
    /// A level of which every block is needed.
    pub fn whole(blocks: Range<BlockId>, rows: u64) -> SampleLevel {
        SampleLevel { needed: blocks.clone().into(), blocks, rows }
    }

    /// How many lanes the level has. It is a power of two, and does not depend on the query.
    pub fn lanes(&self) -> u32 {
        let by_rows = self.rows.div_ceil(LANE_ROWS).clamp(LANES_MIN.into(), LANES_MAX.into()) as u32;
        by_rows.min(self.blocks.len() as u32).next_power_of_two()
    }

    /// The blocks of one lane.
    pub fn blocks_in(&self, lane: u32) -> impl Iterator<Item = BlockId> + use<> {
        self.blocks.clone().skip(lane as usize).step_by(self.lanes() as usize)
    }
}

/// A level's place in a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanLevel {
    /// The ranks of the level's chunks.
    pub ranks: Range<u32>,
    /// The level's maps, one for each lane. Some may be empty.
    pub maps: Range<MapId>,
    first_block: BlockId,
    needed: Vec<Needed>,
    /// How many of the first `needed` blocks are the table's own. See [`Scan::starting_with_uncovered`].
    uncovered: u32,
    /// About how many rows the needed blocks have.
    rows: u64,
}

impl ScanLevel {
    /// For each stretch of needed blocks, those that are in the lane of `map`, with their ranks.
    fn lane(&self, map: MapId) -> impl Iterator<Item = impl ExactSizeIterator<Item = (u32, BlockId)>> {
        let lanes = self.maps.len() as u32;
        self.needed.iter().map(move |Needed { blocks, position }| {
            let skipped = (self.first_block + map - self.maps.start).wrapping_sub(blocks.start) % lanes;
            let own = (blocks.start + skipped..blocks.end).step_by(lanes as usize);
            own.map(move |block| (self.ranks.start + position + (block - blocks.start), block))
        })
    }

    /// How many chunks each of the level's maps has.
    pub(super) fn map_lengths(&self) -> impl Iterator<Item = u32> {
        self.maps.clone().map(|map| self.lane(map).map(|blocks| blocks.len() as u32).sum())
    }

    /// The chunks of one of the level's maps, in order.
    pub(super) fn chunks_of(&self, map: MapId) -> impl Iterator<Item = Chunk> {
        let chunks = self.lane(map).flatten().zip(0..);
        chunks.map(move |((rank, block), seq)| Chunk { id: ChunkId { map, seq }, rank, block })
    }

    /// The level's chunks, in order.
    pub(super) fn chunks(&self) -> impl Iterator<Item = Chunk> + '_ {
        let mut next_seq = vec![0; self.maps.len()];
        let blocks = self.needed.iter().flat_map(|needed| needed.blocks.clone());
        blocks.zip(self.ranks.clone()).map(move |(block, rank)| {
            let lane = block.wrapping_sub(self.first_block) as usize % next_seq.len();
            let id = ChunkId { map: self.maps.start + lane as MapId, seq: next_seq[lane] };
            next_seq[lane] += 1;
            Chunk { id, rank, block }
        })
    }
}

impl Scan {
    /// The same scan, starting with the needed blocks of each level of a sample. Their numbers must lie above those of
    /// the table's own blocks. This must be the last change to a scan.
    pub fn starting_with_sample(self, levels: &[SampleLevel]) -> Scan {
        let (mut ranks, mut maps) = (0..0, self.maps..self.maps);
        let levels = levels.iter().map(|level| {
            ranks = ranks.end..ranks.end + level.needed.len() as u32;
            maps = maps.end..maps.end + level.lanes();
            ScanLevel {
                ranks: ranks.clone(),
                maps: maps.clone(),
                first_block: level.blocks.start,
                needed: Needed::ranges(level.needed.ranges()),
                uncovered: 0,
                rows: level.rows * level.needed.len() as u64 / level.blocks.len().max(1) as u64,
            }
        });
        Scan { levels: levels.collect(), ..self }
    }

    /// The same scan, which must start with a sample, with these of the table's own `blocks` at the start of the lowest
    /// level. They have about so many `rows`, and must not be among the needed blocks.
    pub fn starting_with_uncovered(mut self, blocks: &BlockSet, rows: u64) -> Scan {
        let Some((lowest, higher)) = self.levels.split_first_mut() else { return self };
        let count = blocks.len() as u32;
        let wanted_lanes = rows.div_ceil(LANE_ROWS).max(LANES_MIN.into()).min(count.min(LANES_MAX).into()) as u32;
        let more_lanes = wanted_lanes.next_power_of_two().saturating_sub(lowest.maps.len() as u32);
        let of_sample = lowest.needed.iter().map(|needed| needed.blocks.clone());
        lowest.needed = Needed::ranges(&Vec::from_iter(blocks.ranges().iter().cloned().chain(of_sample)));
        lowest.uncovered = count;
        lowest.ranks.end += count;
        lowest.maps.end += more_lanes;
        for level in higher {
            level.ranks = level.ranks.start + count..level.ranks.end + count;
            level.maps = level.maps.start + more_lanes..level.maps.end + more_lanes;
        }
        self
    }

    /// Whether the scan starts with a sample that covers all that it reads.
    pub fn is_covered_by_sample(&self) -> bool {
        self.levels.first().is_some_and(|lowest| lowest.uncovered == 0)
    }

    /// The scan of just the table's own blocks.
    pub fn without_sample(&self) -> Scan {
        Scan { levels: Vec::new(), ..self.clone() }
    }

    /// Whether the scan starts with a sample, and so leaves the sampled rows out of the table's own blocks. That is so
    /// even if statistics show that it needs none of the sample's blocks.
    pub fn has_sample(&self) -> bool {
        !self.levels.is_empty()
    }

    /// The levels of the sample, from the lowest.
    pub fn levels(&self) -> &[ScanLevel] {
        &self.levels
    }

    /// How many chunks read the sample.
    pub fn sample_len(&self) -> u32 {
        self.levels.last().map_or(0, |level| level.ranks.end)
    }

    /// The needed blocks of the sample, in the planned order, after any of the table's that are read with them.
    pub fn sample_blocks(&self) -> impl Iterator<Item = BlockId> + '_ {
        self.levels.iter().flat_map(|level| &level.needed).flat_map(|needed| needed.blocks.clone())
    }

    pub(super) fn sample_chunks(&self) -> impl Iterator<Item = Chunk> + '_ {
        self.levels.iter().flat_map(ScanLevel::chunks)
    }

    /// The rank at the end of the levels that a first estimate should rest on.
    pub fn first_levels_end(&self) -> u32 {
        self.end_of_levels_with(FIRST_ESTIMATE_ROWS)
    }

    /// The same for a query, whose rows are cheap. It is further among hundreds of nodes, but needs no wide round.
    pub fn first_levels_end_of_query(&self) -> u32 {
        let factor = (self.node_count() / NODES_FOR_FIRST_ESTIMATE_ROWS).clamp(1, FIRST_ESTIMATE_FACTOR_MAX);
        let narrow = self.levels.iter().take_while(|level| level.maps.len() <= NARROW_LEVEL_LANES);
        let narrow_end = narrow.last().map_or(0, |level| level.ranks.end);
        self.end_of_levels_with(FIRST_ESTIMATE_ROWS * u64::from(factor)).min(narrow_end).max(self.first_levels_end())
    }

    fn end_of_levels_with(&self, wanted_rows: u64) -> u32 {
        let mut rows = 0;
        let last = self.levels.iter().find(|level| {
            rows += level.rows;
            rows >= wanted_rows
        });
        last.map_or(self.sample_len(), |level| level.ranks.end)
    }

    /// How many levels, from the lowest, are so cheap that a round had better take one too many than risk another round.
    pub fn cheap_levels(&self) -> Level {
        let is_cheap = |level: &&ScanLevel| level.maps.len() <= CHEAP_LEVEL_LANES && level.rows <= CHEAP_LEVEL_ROWS;
        let has_spare_nodes = self.node_count() >= 2 * NODES_FOR_FIRST_ESTIMATE_ROWS;
        self.levels.iter().filter(|_| has_spare_nodes).take_while(is_cheap).count() as Level
    }

    /// How many levels, from the lowest, have so few rows that spreading them over the cluster leaves each node about one
    /// round trip's worth of mapping.
    pub fn levels_in_one_round(&self) -> Level {
        let mut rows_left = ROUND_LANES_FOR_A_NODE * LANE_ROWS * u64::from(self.placement.node_count());
        let fits = |level: &&ScanLevel| rows_left.checked_sub(level.rows).inspect(|&left| rows_left = left).is_some();
        self.levels.iter().take_while(fits).count() as Level
    }

    /// How many nodes the scan was planned for.
    pub fn node_count(&self) -> u32 {
        self.placement.node_count()
    }

    /// How many of the sample's levels end at or before this rank.
    pub fn levels_before(&self, rank: u32) -> Level {
        self.levels.partition_point(|level| level.ranks.end <= rank) as Level
    }

    /// How many levels, from the lowest, are wholly in `cut`.
    pub fn whole_levels(&self, cut: &Cut) -> Level {
        let is_whole =
            |level: &&ScanLevel| level.maps.clone().map(|map| cut.prefix(map)).sum::<u32>() == level.ranks.len() as u32;
        self.levels.iter().take_while(is_whole).count() as Level
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scan() -> Scan {
        let level =
            |blocks, needed: Vec<BlockId>| SampleLevel { blocks, rows: 400_000, needed: BlockSet::from_iter(needed) };
        let levels = [
            level(100..104, vec![100, 101, 103]),
            level(104..110, vec![]),
            level(110..121, vec![110, 111, 112, 114, 120]),
        ];
        Scan::new(9, 7, 20..90).in_order_of_table(100).with_take_all(vec![33], 4).starting_with_sample(&levels)
    }

    #[test]
    fn uncovered_blocks_are_part_of_the_lowest_level() {
        let (plain, uncovered) = (scan(), BlockSet::from_iter([0..9, 95..100]));
        let scan = plain.clone().starting_with_uncovered(&uncovered, 4_000_000);
        let blocks = |scan: &Scan| Vec::from_iter(scan.in_order().map(|chunk| chunk.block));
        assert_eq!(blocks(&scan), [uncovered.iter().collect(), blocks(&plain)].concat());
        assert_eq!(scan.chunks_in(&scan.end().label()), Vec::from_iter(scan.in_order()));
        assert_eq!([16, 17].map(|rank| scan.levels_before(rank)), [0, 2]);
        assert_eq!(scan.levels()[0].maps.len(), 8);
        assert!(plain.is_covered_by_sample() && !scan.is_covered_by_sample());
    }

    #[test]
    fn the_sample_comes_first_and_changes_nothing_of_the_rest() {
        let scan = scan();
        let chunks = Vec::from_iter(scan.in_order());
        assert_eq!(Vec::from_iter(chunks[..8].iter().map(|it| it.block)), [100, 101, 103, 110, 111, 112, 114, 120]);
        let own = scan.without_sample();
        assert_eq!(chunks[8..], Vec::from_iter(own.in_order().map(|it| Chunk { rank: it.rank + 8, ..it })));
        assert_eq!(scan.chunks_in(&scan.end().label()), chunks);
    }

    #[test]
    fn a_level_is_whole_only_with_all_the_lower_ones() {
        let scan = scan();
        let after = |chunks: usize| {
            let mut prefixes = vec![0; scan.maps() as usize];
            scan.in_order().take(chunks).for_each(|Chunk { id, .. }| prefixes[id.map as usize] += 1);
            scan.whole_levels(&prefixes.into())
        };
        assert_eq!([0, 2, 3, 7, 8, 50].map(after), [0, 0, 2, 2, 3, 3]);
    }

    #[test]
    fn a_block_keeps_its_lane_whatever_the_filter() {
        let level = SampleLevel::whole(100..140, 4_000_000);
        assert_eq!(level.lanes(), 8);
        let scan = Scan::new(1, 3, 0..100)
            .starting_with_sample(&[SampleLevel { needed: BlockSet::from_iter([105, 113, 122]), ..level.clone() }]);
        for chunk in scan.sample_chunks() {
            assert!(level.blocks_in(chunk.id.map - 3).any(|block| block == chunk.block));
        }
    }

    #[test]
    fn a_first_estimate_has_more_rows_among_hundreds_of_nodes_but_not_at_the_price_of_a_wide_round() {
        let levels_in_first = |nodes: u32, needed: u32| {
            let levels = (0..10).map(|number: u32| SampleLevel {
                needed: (100 + 128 * number..).take(needed as usize).collect(),
                ..SampleLevel::whole(100 + 128 * number..228 + 128 * number, 1 << (18 + number.max(1) - 1))
            });
            let scan = Scan::new(1, nodes, 0..100).placed_on(&crate::Placement::new((0..nodes).map(|seat| (seat, 1))));
            let scan = scan.starting_with_sample(&Vec::from_iter(levels));
            scan.levels_before(scan.first_levels_end_of_query())
        };
        assert_eq!([4, 64, 400].map(|nodes| levels_in_first(nodes, 128)), [2, 2, 5]);
        assert_eq!([4, 400].map(|nodes| levels_in_first(nodes, 4)), [7, 8]);
    }

    #[test]
    fn a_narrow_filter_puts_more_levels_into_the_first_estimate() {
        let levels_in_first = |needed: u32| {
            let levels = (0..8).map(|number: u32| SampleLevel {
                needed: (100 + 16 * number..).take(needed as usize).collect(),
                ..SampleLevel::whole(100 + 16 * number..116 + 16 * number, 150_000 << number.saturating_sub(1))
            });
            let scan = Scan::new(1, 3, 0..100).starting_with_sample(&Vec::from_iter(levels));
            scan.levels_before(scan.first_levels_end())
        };
        assert_eq!([16, 4, 1].map(levels_in_first), [3, 5, 7]);
    }
}
