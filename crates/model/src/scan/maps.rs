//! How the table's own blocks are dealt to maps.
//!
//! A block's node comes first, from the cluster's [`Placement`]. The maps are divided among the nodes, and each node's
//! blocks are dealt to its own maps: every *stripe* of as many of its blocks as it has maps gives one to each. So the
//! number of maps decides how finely a node's work is divided, and not which blocks the node reads.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::Scan;
use crate::placement::{SLOTS, SlotTable};
use crate::{BlockId, MapId, Numbering, Placement, mix};

/// With fewer, the work of a node that dies or straggles would fall on too few others.
const MAPS_FOR_A_NODE: u32 = 8;

/// A scan's [`Layout`], made when it is first needed. It follows from the scan's other fields, so it is neither stored
/// nor compared.
#[derive(Clone, Default)]
pub(super) struct LazyLayout(OnceLock<Arc<Layout>>);

impl PartialEq for LazyLayout {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LazyLayout {}

impl fmt::Debug for LazyLayout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

struct Layout {
    slots: Arc<SlotTable>,
    /// Each node's maps.
    maps: Vec<Range<MapId>>,
}

impl Layout {
    fn node_of(&self, map: MapId) -> usize {
        self.maps.partition_point(|maps| maps.end <= map)
    }

    /// The map of `node`'s block with this index.
    fn map_at(&self, node: usize, index: i64) -> MapId {
        let (maps, width) = (&self.maps[node], self.maps[node].len() as i64);
        maps.start + (index + rotation(index.div_euclid(width), width)).rem_euclid(width) as MapId
    }
}

/// Which of a node's maps gets the first block of a stripe. It varies, or a map might always get the short last block
/// of a file.
fn rotation(stripe: i64, width: i64) -> i64 {
    (mix(0, u64::from(stripe as u32)) % width as u64) as i64
}

impl Scan {
    /// How many maps suit a cluster and a table.
    pub fn maps_for(placement: &Placement, table_blocks: u32) -> u32 {
        let nodes = placement.node_count();
        (MAPS_FOR_A_NODE * nodes.max(8)).min(table_blocks).max(nodes)
    }

    /// The same scan, with each map holding only blocks that `placement` gives to one node. A map runs on one node at a
    /// time, so a scan with fewer maps than there are nodes is placed as if the cluster had only that many.
    pub fn placed_on(self, placement: &Placement) -> Scan {
        Scan { placement: placement.limited_to(self.maps), layout: LazyLayout::default(), ..self }
    }

    /// The same scan, with the table's blocks placed by these numbers, and not by their ids.
    pub fn numbered_by(self, numbering: &Numbering) -> Scan {
        Scan { numbering: numbering.clone(), layout: LazyLayout::default(), ..self }
    }

    /// The seat of the node that the blocks of `map` are placed on. `None` for a map of the sample, or if the scan has
    /// not been placed.
    pub fn seat_of(&self, map: MapId) -> Option<u32> {
        self.placement.seat(self.layout().node_of(map))
    }

    /// The map that reads one of the table's own blocks, if that is needed.
    pub fn map_reading(&self, block: BlockId) -> Option<MapId> {
        let earlier = &self.needed[..self.needed.partition_point(|needed| needed.blocks.start <= block)];
        earlier.last().filter(|needed| block < needed.blocks.end).map(|_| self.map_of(block))
    }

    /// The map of a needed block.
    pub(super) fn map_of(&self, block: BlockId) -> MapId {
        let layout = self.layout();
        let (node, index) = layout.slots.locate(self.numbering.number_of(block));
        layout.map_at(node, index)
    }

    /// The needed blocks of one of the table's own maps, in the table's order.
    pub(super) fn blocks_of(&self, map: MapId) -> impl Iterator<Item = BlockId> + '_ {
        let layout = self.layout();
        let node = layout.node_of(map);
        let (place, width) = (i64::from(map - layout.maps[node].start), layout.maps[node].len() as i64);
        self.stretches().flat_map(move |(blocks, offset)| {
            let indexes = self.indexes_of(node, &blocks, offset);
            let stripes = indexes.start.div_euclid(width)..=(indexes.end - 1).div_euclid(width);
            stripes
                .map(move |stripe| stripe * width + (place - rotation(stripe, width)).rem_euclid(width))
                .filter(move |index| indexes.contains(index))
                .map(move |index| (layout.slots.number_of(node, index) - offset) as BlockId)
        })
    }

    /// How many needed blocks each of the table's own maps has.
    pub(super) fn own_map_lengths(&self) -> Vec<u32> {
        let (layout, mut lengths) = (self.layout(), vec![0; self.maps as usize]);
        for (blocks, offset) in self.stretches() {
            if blocks.len() <= lengths.len() {
                blocks.for_each(|block| lengths[self.map_of(block) as usize] += 1);
                continue;
            }
            for (node, maps) in layout.maps.iter().enumerate() {
                // A whole stripe gives one block to each of the node's maps, so only the ragged ends are walked.
                let (Range { start, end }, width) = (self.indexes_of(node, &blocks, offset), maps.len() as i64);
                let first_whole = (start + (-start).rem_euclid(width)).min(end);
                let stripes = (end - first_whole) / width;
                maps.clone().for_each(|map| lengths[map as usize] += stripes as u32);
                for index in (start..first_whole).chain(first_whole + stripes * width..end) {
                    lengths[layout.map_at(node, index) as usize] += 1;
                }
            }
        }
        lengths
    }

    /// The needed blocks, as stretches with consecutive numbers, each with what is added to its ids to give those.
    fn stretches(&self) -> impl Iterator<Item = (Range<BlockId>, i64)> + '_ {
        self.needed().flat_map(|blocks| self.numbering.split(blocks))
    }

    /// The indexes of those of `blocks` that are placed on `node`.
    fn indexes_of(&self, node: usize, blocks: &Range<BlockId>, offset: i64) -> Range<i64> {
        let index = |block: BlockId| self.layout().slots.first_index_from(node, offset + i64::from(block));
        index(blocks.start)..index(blocks.end)
    }

    fn layout(&self) -> &Layout {
        self.layout.0.get_or_init(|| {
            // A table that ends within the first lap of the ring has no use for the later slots.
            let slots_for = |(blocks, offset): (Range<BlockId>, i64)| match offset + i64::from(blocks.start) {
                ..0 => SLOTS,
                _ => (offset + i64::from(blocks.end)).min(SLOTS.into()) as u32,
            };
            let slots = self.stretches().map(slots_for).max().unwrap_or(0);
            Arc::new(Layout { slots: self.placement.table(slots), maps: divide_maps(self.maps, &self.placement) })
        })
    }
}

/// Gives every node one map, and divides the rest by weight.
fn divide_maps(maps: u32, placement: &Placement) -> Vec<Range<MapId>> {
    let (spare, total_weight) = (u64::from(maps - placement.node_count()), placement.weights().sum::<u64>());
    let (mut weight_so_far, mut end) = (0, 0);
    let next = |(weight, nodes_so_far): (u64, u32)| {
        weight_so_far += weight;
        let start = end;
        end = nodes_so_far + (spare * weight_so_far / total_weight) as u32;
        start..end
    };
    placement.weights().zip(1..).map(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placement(nodes: u32) -> Placement {
        Placement::new((0..nodes).map(|it| (mix(1, it.into()) as u32, 4 + it % 3)))
    }

    #[test]
    fn a_block_keeps_its_node_whatever_the_maps_the_seed_or_the_filter() {
        for (nodes, blocks) in [(4, 3000), (64, 20_000), (400, 300_000)] {
            let placement = placement(nodes);
            let usual = Scan::new(1, Scan::maps_for(&placement, blocks), 0..blocks).placed_on(&placement);
            for maps in [nodes, nodes + 1, 777, 6000] {
                let scan = Scan::new(2, maps, crate::BlockSet::from_iter((0..blocks / 3).filter(|it| it % 500 > 20)))
                    .placed_on(&placement);
                assert_eq!(scan.end().prefixes().len(), maps as usize);
                for block in scan.needed().flatten() {
                    assert_eq!(scan.seat_of(scan.map_of(block)), usual.seat_of(usual.map_of(block)));
                }
            }
        }
    }

    #[test]
    fn every_map_is_spread_over_the_whole_table() {
        let (placement, blocks) = (placement(64), 200_000);
        let scan = Scan::new(1, Scan::maps_for(&placement, blocks), 0..blocks).placed_on(&placement);
        for map in 0..scan.maps() {
            let mut tenths = [0; 10];
            scan.blocks_of(map).for_each(|block| tenths[(10 * block / blocks) as usize] += 1);
            let even = tenths.iter().sum::<u32>() / 10;
            assert!(tenths.iter().all(|count| count.abs_diff(even) <= even / 3), "{tenths:?}");
        }
    }

    #[test]
    fn a_block_keeps_its_map_when_blocks_before_it_come_and_go() {
        let before = Scan::new(1, 7, 0..100).placed_on(&placement(3));
        for dropped in [-30, -1, 5, 14, 33] {
            let after = Scan::new(2, 7, 0..150).placed_on(&placement(3)).numbered_by(&Numbering::from(dropped));
            assert!((33..100).all(|block| before.map_of(block) == after.map_of((i64::from(block) - dropped) as u32)));
        }
    }
}
