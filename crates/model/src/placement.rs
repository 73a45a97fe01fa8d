//! Which node reads which block: one placement for the whole cluster, which depends on nothing but its members.
//!
//! A block's number picks one of a fixed ring of *slots*, and the slots are given to nodes by rendezvous hashing with
//! bounded loads. Each node draws slots from a pseudo-random sequence of its own, once for each of its threads in every
//! round, and a slot goes to the first node that draws it. So a node that leaves frees only its own slots, and one
//! that returns under the same name draws them again.
//!
//! Chance alone would give some node a fifth more than its share, and every exact answer would wait for that node. So a
//! node stops drawing when it is 3% over. The price is that a change of members also moves some slots between nodes
//! that stay. Slots are drawn in ranges that double in length, with the bound applied at the end of each, so that a
//! table with fewer blocks than there are slots is balanced too. See `journal/96-one-placement.md`.

use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};

use crate::mix;

/// Enough that one slot is under 1% of a node's share on a thousand nodes.
pub(crate) const SLOTS: u32 = 1 << 17;

/// The most that a node gets, as a multiple of its share, apart from rounding.
const LOAD_MAX: f64 = 1.03;

/// Drawing all the slots takes about 10 ms, and nearly all jobs have the same members, so the latest tables are kept.
const TABLES_KEPT: usize = 4;
static RECENT_TABLES: Mutex<Vec<Arc<SlotTable>>> = Mutex::new(Vec::new());

/// The nodes that blocks are placed on. The default names none, and stands for one node that may be any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Each node's seat and number of threads, sorted.
    nodes: Vec<(u32, u16)>,
}

impl Placement {
    /// The placement on nodes with these [seats](crate::NodeId::seat) and numbers of threads.
    pub fn new(nodes: impl IntoIterator<Item = (u32, u32)>) -> Placement {
        let narrow = |(seat, threads): (u32, u32)| (seat, threads.try_into().unwrap_or(u16::MAX));
        let mut nodes = Vec::from_iter(nodes.into_iter().map(narrow));
        nodes.sort_unstable();
        Placement { nodes }
    }

    /// How many nodes there are.
    pub fn node_count(&self) -> u32 {
        self.nodes.len().max(1) as u32
    }

    /// The placement on no more than `count` of the nodes.
    pub(crate) fn limited_to(&self, count: u32) -> Placement {
        Placement { nodes: self.nodes.iter().copied().take(count as usize).collect() }
    }

    /// The seat of the node at this position.
    pub(crate) fn seat(&self, node: usize) -> Option<u32> {
        self.nodes.get(node).map(|&(seat, _)| seat)
    }

    /// Each node's weight, which is its number of threads.
    pub(crate) fn weights(&self) -> impl Iterator<Item = u64> + '_ {
        let unnamed = self.nodes.is_empty().then_some(1);
        self.nodes.iter().map(|&(_, threads)| u64::from(threads.max(1))).chain(unnamed)
    }

    /// A table of at least the first `slots`. A longer table starts with a shorter one, so either gives the same nodes.
    pub(crate) fn table(&self, slots: u32) -> Arc<SlotTable> {
        if self.nodes.len() <= 1 {
            return Arc::new(SlotTable::new(self.clone(), &[0]));
        }
        // The lock is held while drawing, so that a rush of jobs draws once.
        let mut recent = RECENT_TABLES.lock().unwrap_or_else(PoisonError::into_inner);
        let found = recent.iter().position(|table| table.placement == *self && table.owners.len() >= slots as usize);
        let table = match found {
            Some(at) => recent.remove(at),
            None => Arc::new(SlotTable::new(self.clone(), &self.draw(slots))),
        };
        recent.insert(0, table.clone());
        recent.truncate(TABLES_KEPT);
        table
    }

    /// The position of each slot's node, for at least the first `slots`.
    fn draw(&self, slots: u32) -> Vec<usize> {
        let weights = Vec::from_iter(self.weights());
        let (total_weight, weight_max) = (weights.iter().sum::<u64>(), weights.iter().copied().max().unwrap_or(1));
        let (mut owners, mut loads) = (Vec::new(), vec![0; weights.len()]);
        while owners.len() < slots.max(1) as usize {
            let (start, len) = (owners.len() as u64, owners.len().max(1) as u64);
            let share = |node: usize| ((start + len) * weights[node]) as f64 / total_weight as f64;
            let limits = Vec::from_iter((0..weights.len()).map(|node| load_limit(share(node), self.nodes[node].0)));
            let (mut range, mut unclaimed) = (vec![None; len as usize], len);
            let mut turns = (0..).flat_map(|round| (0..weight_max).map(move |thread| (round, thread)));
            while unclaimed > 0
                && let Some((round, thread)) = turns.next()
            {
                for (node, &(seat, _)) in self.nodes.iter().enumerate() {
                    if thread >= weights[node] || loads[node] >= limits[node] {
                        continue;
                    }
                    let slot = mix(thread << 32 | u64::from(seat), start << 32 | round) % len;
                    if let owner @ None = &mut range[slot as usize] {
                        *owner = Some(node);
                        loads[node] += 1;
                        unclaimed -= 1;
                    }
                }
            }
            owners.extend(range.into_iter().flatten());
        }
        owners
    }
}

/// How many slots the node in `seat` may have, when `share` would be fair. It is never less, so every slot finds a node.
fn load_limit(share: f64, seat: u32) -> u32 {
    // Each node rounds at a point of its own. Otherwise one member fewer could raise every node's limit at once.
    let dither = (mix(7, seat.into()) % 1024) as f64 / 1024.0;
    (share * LOAD_MAX + dither).floor().max(share.ceil()) as u32
}

/// Converts between a block's number in its table, and its node and its *index* among that node's blocks.
pub(crate) struct SlotTable {
    placement: Placement,
    /// Each slot's node, and its position among that node's slots.
    owners: Vec<(u32, u32)>,
    /// Each node's slots, in rising order.
    slots: Vec<Vec<u32>>,
}

impl SlotTable {
    fn new(placement: Placement, nodes: &[usize]) -> SlotTable {
        let (mut owners, mut slots) = (Vec::new(), vec![Vec::new(); placement.node_count() as usize]);
        for (slot, &node) in (0..).zip(nodes) {
            owners.push((node as u32, slots[node].len() as u32));
            slots[node].push(slot);
        }
        SlotTable { placement, owners, slots }
    }

    /// The node and the index of the block with this number.
    pub(crate) fn locate(&self, number: i64) -> (usize, i64) {
        let (lap, slot) = self.lap_and_slot(number);
        let (node, position) = self.owners[slot as usize];
        (node as usize, lap * self.slots[node as usize].len() as i64 + i64::from(position))
    }

    /// The index of the first of `node`'s blocks that has this number or a higher one.
    pub(crate) fn first_index_from(&self, node: usize, number: i64) -> i64 {
        let ((lap, slot), own) = (self.lap_and_slot(number), &self.slots[node]);
        lap * own.len() as i64 + own.partition_point(|&own| own < slot) as i64
    }

    /// The number of `node`'s block with this index.
    pub(crate) fn number_of(&self, node: usize, index: i64) -> i64 {
        let (own, count) = (&self.slots[node], self.slots[node].len() as i64);
        index.div_euclid(count) * self.owners.len() as i64 + i64::from(own[index.rem_euclid(count) as usize])
    }

    fn lap_and_slot(&self, number: i64) -> (i64, u32) {
        let slots = self.owners.len() as i64;
        (number.div_euclid(slots), number.rem_euclid(slots) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(count: u32, threads: impl Fn(u32) -> u32) -> Vec<(u32, u32)> {
        (0..count).map(|it| (mix(1, it.into()) as u32, threads(it))).collect()
    }

    /// The seat of each of a table's blocks.
    fn seats(members: &[(u32, u32)], blocks: u32) -> Vec<u32> {
        let placement = Placement::new(members.iter().copied());
        let table = placement.table(blocks.min(SLOTS));
        (0..blocks).map(|block| placement.seat(table.locate(block.into()).0).unwrap()).collect()
    }

    #[test]
    fn no_node_has_much_more_than_its_threads_share() {
        for count in [4, 64, 400, 1000] {
            for members in [members(count, |_| 16), members(count, |it| 8 << (it % 2))] {
                let (blocks, mut loads) = (2000 * count, std::collections::HashMap::<u32, u32>::new());
                seats(&members, blocks).into_iter().for_each(|seat| *loads.entry(seat).or_default() += 1);
                let per_thread = f64::from(blocks) / f64::from(members.iter().map(|it| it.1).sum::<u32>());
                let load = |&(seat, threads): &(u32, u32)| f64::from(loads[&seat]) / f64::from(threads) / per_thread;
                let heaviest = members.iter().map(load).fold(0.0, f64::max);
                println!("{count} nodes: the heaviest has {heaviest:.3} of its share");
                assert!(heaviest < 1.06, "{heaviest} on {count} nodes");
            }
        }
    }

    #[test]
    fn a_missing_node_moves_little_more_than_its_own_blocks() {
        for (count, shares_max) in [(4, 1.1), (64, 1.4), (400, 3.0), (1000, 4.0)] {
            let (members, blocks) = (members(count, |_| 16), 2000 * count);
            let (before, after) = (seats(&members, blocks), seats(&members[1..], blocks));
            let shares = before.iter().zip(&after).filter(|(old, new)| old != new).count() as f64 / 2000.0;
            println!("{count} nodes: {shares:.2} nodes' shares moved");
            assert!(shares < shares_max, "{shares} shares moved on {count} nodes");
        }
    }

    #[test]
    fn a_cluster_that_doubles_keeps_half_its_blocks_where_they_were() {
        let members = members(128, |_| 4);
        let (before, after) = (seats(&members[..64], 100_000), seats(&members, 100_000));
        assert!(before.iter().zip(&after).filter(|(old, new)| old == new).count() > 48_000);
    }

    #[test]
    fn a_longer_table_starts_with_a_shorter_one() {
        let placement = Placement::new(members(7, |it| 1 + it));
        assert_eq!(placement.draw(100), placement.draw(5000)[..128]);
    }
}
