//! How a table's blocks become chunks and maps.
//!
//! Two choices are made, and kept independent. *When* a block is read is its rank, which `order.rs` decides.
//! *Where* it is read is its node in the cluster's [`Placement`], whatever the seed and the number of maps, so caches
//! stay warm. A node's blocks are scattered over the table and dealt evenly to its maps. So every map is a sample of the
//! whole table, and a slow machine delays no particular day. See `journal/02-order-and-chunks.md`.

mod maps;
mod order;
mod sample;
mod stratified;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::maps::LazyLayout;
pub use self::sample::{SampleLevel, ScanLevel};
use crate::{BlockId, BlockSet, ChunkId, Cut, Label, Numbering, Placement, stored};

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
    /// The numbers by which the table's blocks are placed.
    #[serde(deserialize_with = "stored::changed::<5, i64, _, _>")]
    numbering: Numbering,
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
    fn ranges(ranges: &[Range<BlockId>]) -> Vec<Needed> {
        let mut count = 0;
        let positioned = ranges.iter().map(|blocks| {
            let position = count;
            count += blocks.len() as u32;
            Needed { blocks: blocks.clone(), position }
        });
        positioned.collect()
    }
}

impl Scan {
    /// A scan of the `needed` blocks.
    pub fn new(seed: u64, maps: u32, needed: impl Into<BlockSet>) -> Scan {
        Scan {
            seed,
            maps: maps.max(1),
            numbering: Numbering::default(),
            placement: Placement::default(),
            layout: LazyLayout::default(),
            needed: Needed::ranges(needed.into().ranges()),
            table_blocks: None,
            prioritized: Vec::new(),
            take_all: Vec::new(),
            levels: Vec::new(),
        }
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
        let mut maps = Vec::from_iter(spans.iter().map(|span| span.map).filter(|&map| map >= self.maps));
        maps.dedup();
        let mut chunks = Vec::from_iter(maps.into_iter().flat_map(|map| self.chunks_of(map)));
        chunks.sort_unstable_by_key(|chunk| chunk.rank);
        chunks.into_iter().chain(self.own_chunks()).take_while(|chunk| chunk.rank < ranks).filter(is_named).collect()
    }

    /// The last cut, which holds every chunk.
    pub fn end(&self) -> Cut {
        let mut lengths = self.own_map_lengths();
        lengths.extend(self.levels.iter().flat_map(ScanLevel::map_lengths));
        lengths.into()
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
            let scan = Scan::new(seed, 1 + seed as u32 % 13, BlockSet::from_iter(needed.iter().copied()));
            let scan = scan.placed_on(&Placement::new((0..seed as u32 % 6).map(|seat| (seat, 1 + seat % 2))));
            let scan =
                scan.numbered_by(&Numbering::of((0..4).map(|run| (37, Some((mix(seed, run) % 101) as i64 - 50)))));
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
