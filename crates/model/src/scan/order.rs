//! The reading order: the rank of each of a scan's chunks. Nothing else decides when a block is read.
//!
//! | Ranks | Chunks | Why |
//! | --- | --- | --- |
//! | first | the sample's, level by level | an estimate rests on whole levels |
//! | next | the *prioritized* blocks, as the plan lists them | rare strata and extreme values are needed early |
//! | last | all other needed blocks, in a [`StratifiedOrder`] | every prefix is a fair sample of the table |
//!
//! A scan of a few stretches of a table can follow the whole table's order, passing over what it does not need. Jobs
//! with one seed then start with the same blocks, whatever span of time each asks for, and can share the decoding.
//!
//! Invariant: a rank follows from the plan alone, and [`Scan::in_order`] and [`Scan::chunks_of`] agree on it.

use super::stratified::StratifiedOrder;
use super::{Chunk, Scan};
use crate::{BlockId, ChunkId, MapId};

/// A scan follows its table's order only if that is cheap: it has at most this many stretches,
const SHARING_STRETCHES_MAX: usize = 8;
/// and it passes over at most this many blocks for each that it needs.
const SHARING_SKIPS_MAX: u32 = 256;

impl Scan {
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

    /// Every chunk, lazily, in the planned order.
    pub fn in_order(&self) -> impl Iterator<Item = Chunk> + '_ {
        self.sample_chunks().chain(self.own_chunks())
    }

    /// The chunks that follow the sample's, in the planned order.
    pub(super) fn own_chunks(&self) -> impl Iterator<Item = Chunk> + '_ {
        let mut next_seq = vec![0; self.maps as usize];
        let order = self.order();
        let blocks = (0..order.len).filter_map(move |pick| self.block_at(order.position(pick)));
        let prioritized = self.prioritized_ranks();
        let others =
            blocks.zip(0..).filter(move |(_, usual)| prioritized.binary_search_by_key(usual, |it| it.0).is_err());
        let blocks = self.prioritized.iter().copied().chain(others).map(|(block, _)| block);
        (self.sample_len()..self.len()).zip(blocks).map(move |(rank, block)| {
            let map = self.map_of(block);
            let seq = next_seq[map as usize];
            next_seq[map as usize] += 1;
            Chunk { id: ChunkId { map, seq }, rank, block }
        })
    }

    /// One map's chunks, in order.
    pub fn chunks_of(&self, map: MapId) -> Vec<Chunk> {
        if let Some(level) = self.levels.iter().find(|level| level.maps.contains(&map)) {
            return level.chunks_of(map).collect();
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
