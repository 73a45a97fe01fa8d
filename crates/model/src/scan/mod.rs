//! How a table's blocks become chunks and maps.
//!
//! Two choices are made, and kept independent. *When* a block is read is its rank in a seeded, stratified order.
//! *Where* it is read is its node in the cluster's [`Placement`], whatever the seed and the number of maps, so caches
//! stay warm. A node's blocks are scattered over the table and dealt evenly to its maps. So every map is a sample of the
//! whole table, and a slow machine delays no particular day. See `journal/02-order-and-chunks.md`.
//!
//! A scan of a few stretches of a table can follow the whole table's order, passing over what it does not need. Jobs
//! with one seed then start with the same blocks, whatever span of time each asks for, and can share the decoding.

mod maps;
mod sample;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::maps::LazyLayout;
pub use self::sample::{SampleLevel, ScanLevel};
use crate::order::StratifiedOrder;
use crate::{BlockId, ChunkId, Cut, Label, MapId, Placement};

/// A scan follows its table's order only if that is cheap: it has at most this many stretches,
const SHARING_STRETCHES_MAX: usize = 8;
/// and it passes over at most this many blocks for each that it needs.
const SHARING_SKIPS_MAX: u32 = 256;

/// The unit of mapping. Its output depends on nothing but the plan and its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The chunk's map, and its place in that map.
    pub id: ChunkId,
    /// The chunk's place in the planned order of the whole scan. Within a map, ranks rise with `seq`.
    pub rank: u32,
    /// The block that the chunk reads.
    pub block: BlockId,
}

/// The part of a plan from which any node derives any chunk. Its size does not grow with the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    seed: u64,
    /// How many maps the table's own blocks have.
    maps: u32,
    /// The number by which the table's first block is placed. See [`Scan::numbered_from`].
    first_number: i64,
    /// The nodes that the maps are divided among. There are no more of them than maps.
    placement: Placement,
    #[serde(skip)]
    layout: LazyLayout,
    /// The blocks that the job must read, as sorted ranges.
    needed: Vec<Needed>,
    /// The size of the table, if the order is the table's. Otherwise it is an order of the needed blocks alone.
    table_blocks: Option<u32>,
    /// The blocks that are read before all others, in this order, each with the rank that it would otherwise have.
    prioritized: Vec<(BlockId, u32)>,
    /// The blocks that count only for themselves in an estimate, sorted. They are among the first to be read.
    take_all: Vec<BlockId>,
    /// The levels of the table's kept sample, which are read first. It is empty if the scan does without a sample.
    levels: Vec<ScanLevel>,
}

/// Neighbouring blocks that the job must read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Needed {
    blocks: Range<BlockId>,
    /// How many needed blocks come before these.
    position: u32,
}

impl Needed {
    /// Joins blocks, which must be given in rising order, into ranges.
    fn ranges(needed: impl IntoIterator<Item = BlockId>) -> Vec<Needed> {
        let mut ranges: Vec<Needed> = Vec::new();
        for (block, position) in needed.into_iter().zip(0..) {
            match ranges.last_mut() {
                Some(last) if last.blocks.end == block => last.blocks.end += 1,
                _ => ranges.push(Needed { blocks: block..block + 1, position }),
            }
        }
        ranges
    }
}

impl Scan {
    /// A scan of the `needed` blocks, which must be given in rising order.
    pub fn new(seed: u64, maps: u32, needed: impl IntoIterator<Item = BlockId>) -> Scan {
        Scan {
            seed,
            maps: maps.max(1),
            first_number: 0,
            placement: Placement::default(),
            layout: LazyLayout::default(),
            needed: Needed::ranges(needed),
            table_blocks: None,
            prioritized: Vec::new(),
            take_all: Vec::new(),
            levels: Vec::new(),
        }
    }

    /// The same scan in the order of its whole table, which has this many blocks, if that is cheap to follow.
    pub fn in_order_of_table(self, table_blocks: u32) -> Scan {
        let is_cheap = self.needed.len() <= SHARING_STRETCHES_MAX && table_blocks / SHARING_SKIPS_MAX < self.len();
        Scan { table_blocks: is_cheap.then_some(table_blocks), ..self }
    }

    /// The same scan with these distinct chunks moved to the front, in the order given. Only [`Scan::with_take_all`]
    /// may follow. The first chunks are then no fair sample of the whole, and whoever estimates must know why.
    pub fn prioritizing(self, chunks: &[Chunk]) -> Scan {
        Scan { prioritized: chunks.iter().map(|chunk| (chunk.block, chunk.rank)).collect(), ..self }
    }

    /// The same scan with the sorted `blocks` as its take-all stratum, read right after the first `after` of the
    /// others. It must be the last change to a scan's order.
    pub fn with_take_all(self, blocks: Vec<BlockId>, after: usize) -> Scan {
        if blocks.is_empty() {
            return self;
        }
        let sampled = self.in_order().map(|chunk| chunk.block).filter(|block| blocks.binary_search(block).is_err());
        let mut front = Vec::from_iter(sampled.take(self.prioritized.len().max(after)));
        let place = after.min(front.len());
        front.splice(place..place, blocks.iter().copied());
        let prioritized = front.into_iter().map(|block| (block, self.rank_of(block))).collect();
        Scan { prioritized, take_all: blocks, ..self }
    }

    /// The blocks that are not sampled, but all read early and never scaled up. Sorted.
    pub fn take_all(&self) -> &[BlockId] {
        &self.take_all
    }

    /// The seed of the order.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// How many maps there are, the sample's included. Some may be empty.
    pub fn maps(&self) -> u32 {
        self.levels.last().map_or(self.maps, |level| level.maps.end)
    }

    /// How many maps read the table's own blocks. They have the lowest numbers.
    pub fn own_maps(&self) -> u32 {
        self.maps
    }

    /// How many chunks there are.
    pub fn len(&self) -> u32 {
        self.sample_len() + self.own_len()
    }

    /// How many chunks read the table's own blocks.
    fn own_len(&self) -> u32 {
        self.needed.last().map_or(0, |last| last.position + last.blocks.len() as u32)
    }

    /// Whether there is nothing to read.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The needed blocks, in the table's order.
    pub fn needed(&self) -> impl Iterator<Item = Range<BlockId>> + Clone + '_ {
        self.needed.iter().map(|needed| needed.blocks.clone())
    }

    /// Every chunk, lazily, in the planned order.
    pub fn in_order(&self) -> impl Iterator<Item = Chunk> + '_ {
        let mut next_seq = vec![0; self.maps as usize];
        let order = self.order();
        let blocks = (0..order.len).filter_map(move |pick| self.block_at(order.position(pick)));
        let prioritized = self.prioritized_ranks();
        let others =
            blocks.zip(0..).filter(move |(_, usual)| prioritized.binary_search_by_key(usual, |it| it.0).is_err());
        let blocks = self.prioritized.iter().copied().chain(others).map(|(block, _)| block);
        self.sample_chunks().chain((self.sample_len()..self.len()).zip(blocks).map(move |(rank, block)| {
            let map = self.map_of(block);
            let seq = next_seq[map as usize];
            next_seq[map as usize] += 1;
            Chunk { id: ChunkId { map, seq }, rank, block }
        }))
    }

    /// One map's chunks, in order.
    pub fn chunks_of(&self, map: MapId) -> Vec<Chunk> {
        if let Some(level) = self.levels.iter().find(|level| level.maps.contains(&map)) {
            return level.chunks().filter(|chunk| chunk.id.map == map).collect();
        }
        let prioritized = self.prioritized_ranks();
        // A block that is not prioritized moves back by one for each prioritized block that came after it.
        let actual_rank = |usual: u32| match prioritized.binary_search_by_key(&usual, |it| it.0) {
            Ok(place) => prioritized[place].1,
            Err(earlier) => usual + (prioritized.len() - earlier) as u32,
        };
        let with_rank = |block| (self.sample_len() + actual_rank(self.rank_of(block)), block);
        let mut ranked = Vec::from_iter(self.blocks_of(map).map(with_rank));
        ranked.sort_unstable();
        ranked
            .into_iter()
            .zip(0..)
            .map(|((rank, block), seq)| Chunk { id: ChunkId { map, seq }, rank, block })
            .collect()
    }

    /// The chunks that `label` names, in the planned order.
    pub fn chunks_in(&self, label: &Label) -> Vec<Chunk> {
        let mut chunks = Vec::new();
        for span in label.spans() {
            chunks.extend(self.chunks_of(span.map).into_iter().take(span.end as usize).skip(span.start as usize));
        }
        chunks.sort_unstable_by_key(|chunk| chunk.rank);
        chunks
    }

    /// The chunks of `label` that are among the first `ranks`. The cost does not grow with the scan.
    pub fn first_chunks_in(&self, label: &Label, ranks: u32) -> Vec<Chunk> {
        let spans = label.spans();
        let is_named = |&Chunk { id, .. }: &Chunk| {
            let earlier = &spans[..spans.partition_point(|span| (span.map, span.start) <= (id.map, id.seq))];
            earlier.last().is_some_and(|span| span.map == id.map && id.seq < span.end)
        };
        self.in_order().take(ranks as usize).filter(is_named).collect()
    }

    /// The last cut, which holds every chunk.
    pub fn end(&self) -> Cut {
        let mut lengths = self.own_map_lengths();
        lengths.resize(self.maps() as usize, 0);
        self.sample_chunks().for_each(|chunk| lengths[chunk.id.map as usize] += 1);
        lengths.into()
    }

    /// The usual and the actual rank of each prioritized block, sorted.
    fn prioritized_ranks(&self) -> Vec<(u32, u32)> {
        let mut ranks: Vec<(u32, u32)> = self.prioritized.iter().map(|&(_, usual)| usual).zip(0..).collect();
        ranks.sort_unstable();
        ranks
    }

    fn order(&self) -> StratifiedOrder {
        StratifiedOrder { seed: self.seed, len: self.table_blocks.unwrap_or(self.own_len()) }
    }

    /// The block at a position of the order, if it is needed.
    fn block_at(&self, position: u32) -> Option<BlockId> {
        if self.table_blocks.is_some() {
            return self.needed.iter().any(|needed| needed.blocks.contains(&position)).then_some(position);
        }
        let range = &self.needed[self.needed.partition_point(|needed| needed.position <= position) - 1];
        Some(range.blocks.start + position - range.position)
    }

    fn rank_of(&self, block: BlockId) -> u32 {
        let order = self.order();
        if self.table_blocks.is_none() {
            return order.rank(self.needed_before(block));
        }
        order.wanted_among(order.rank(block), &|blocks| {
            self.needed_before(blocks.end) - self.needed_before(blocks.start)
        })
    }

    fn needed_before(&self, block: BlockId) -> u32 {
        let earlier = &self.needed[..self.needed.partition_point(|needed| needed.blocks.start < block)];
        earlier.last().map_or(0, |last| last.position + block.min(last.blocks.end) - last.blocks.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn every_needed_block_is_in_exactly_one_chunk_however_it_is_derived() {
        for seed in 0..300 {
            let keeps = |block: &u32| !mix(seed, u64::from(block / (1 + seed as u32 % 40))).is_multiple_of(3);
            let needed: Vec<BlockId> = (0..seed as u32).filter(keeps).collect();
            let scan = Scan::new(seed, 1 + seed as u32 % 13, needed.iter().copied());
            let scan = scan.placed_on(&Placement::new((0..seed as u32 % 6).map(|seat| (seat, 1 + seat % 2))));
            let scan = scan.numbered_from(seed as i64 * 7 % 101 - 50);
            let scan = if seed % 3 == 0 { scan } else { scan.in_order_of_table(seed as u32) };
            let mut prioritized = Vec::from_iter(scan.in_order().filter(|it| mix(seed, it.rank.into()) % 8 < seed % 2));
            prioritized.reverse();
            let scan = scan.prioritizing(&prioritized);

            assert!(scan.in_order().zip(&prioritized).all(|(chunk, prioritized)| chunk.block == prioritized.block));
            let take_all = Vec::from_iter(needed.iter().copied().filter(|block| block % 7 < seed as u32 % 3));
            let others =
                |scan: &Scan| Vec::from_iter(scan.in_order().map(|it| it.block).filter(|it| !take_all.contains(it)));
            let others_before = others(&scan);
            let scan = scan.with_take_all(take_all.clone(), 4);
            assert_eq!(others(&scan), others_before);

            let chunks: Vec<Chunk> = scan.in_order().collect();
            assert!(chunks.iter().skip(4 + take_all.len()).all(|chunk| !take_all.contains(&chunk.block)));
            assert_eq!(scan.chunks_in(&scan.end().label()), chunks);
            assert_eq!(scan.end().label(), chunks.iter().map(|chunk| chunk.id).collect());
            let some = Vec::from_iter(chunks.iter().copied().filter(|it| !mix(1, it.block.into()).is_multiple_of(3)));
            let first = scan.first_chunks_in(&some.iter().map(|chunk| chunk.id).collect(), 40);
            assert_eq!(first, some[..some.partition_point(|chunk| chunk.rank < 40)]);
            let mut blocks: Vec<BlockId> = chunks.iter().map(|chunk| chunk.block).collect();
            blocks.sort_unstable();
            assert_eq!(blocks, needed);
        }
    }

    #[test]
    fn scans_with_one_seed_read_what_they_both_need_in_one_order() {
        let blocks =
            |needed| Vec::from_iter(Scan::new(5, 7, needed).in_order_of_table(900).in_order().map(|it| it.block));
        let (mut month, week) = (blocks(0..900), blocks(600..810));
        month.retain(|block| week.contains(block));
        assert_eq!(month, week);
    }

    #[test]
    fn a_block_keeps_its_map_whatever_the_seed_or_the_filter() {
        let (whole, part) = (Scan::new(1, 7, 0..100), Scan::new(2, 7, 33..71));
        for chunk in part.in_order() {
            assert!(whole.chunks_of(chunk.id.map).iter().any(|other| other.block == chunk.block));
        }
    }
}
