//! Which node gets which task.
//!
//! Maps are placed by rendezvous hashing with bounded loads, so that a map returns to where its blocks are cached, and
//! a dead node's maps spread over all the others.

use firstlight_model::stream::StreamId;
use firstlight_model::{Label, NodeId, Span, mix};

use crate::ReduceTask;

/// The rendezvous weight of `node` for `key`. It ignores the incarnation, so a restarted node gets the same maps.
pub(super) fn affinity(key: u64, node: NodeId) -> u64 {
    mix(key, u64::from(node.seat))
}

/// Places reduce tasks round-robin. Partition 0 is on the coordinator's node, so that a small job's answer crosses no
/// network and waits for no other node.
pub(super) fn first_reduce_tasks(partitions: u32, coordinator: NodeId, nodes: &[NodeId]) -> Vec<ReduceTask> {
    let first = nodes.iter().position(|&node| node == coordinator).unwrap_or(0);
    let nodes = nodes.iter().cycle().skip(first);
    (0..partitions).zip(nodes).map(|(partition, &node)| ReduceTask::first(partition, node)).collect()
}

/// Gives each span to the node with the highest affinity for its map, among those that are below their quota.
pub(super) fn assign_by_affinity(label: &Label, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let mut by_node = vec![Vec::new(); nodes.len()];
    // Every node gets `quota` spans, and `extras` of the nodes get one more.
    let (quota, mut extras) = (label.spans().len() / nodes.len(), label.spans().len() % nodes.len());
    for &span in label.spans() {
        let room = quota + usize::from(extras > 0);
        let with_room = (0..nodes.len()).filter(|&at| by_node[at].len() < room);
        let chosen = with_room.max_by_key(|&at| affinity(u64::from(span.map), nodes[at])).expect("the quotas add up");
        by_node[chosen].push(span);
        extras -= usize::from(by_node[chosen].len() > quota);
    }
    labelled(nodes, by_node)
}

/// Places all of a job's `maps`, even those in which it has no chunks, and then keeps only `label`. Otherwise a query's
/// filter would change where the other maps go, and leave their caches cold.
pub(super) fn assign_first(label: &Label, maps: u32, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let all = whole_maps(maps);
    let by_node = assign_by_affinity(&all, nodes).into_iter().map(|(node, chunks)| (node, chunks.intersection(label)));
    by_node.filter(|(_, chunks)| !chunks.is_empty()).collect()
}

/// The node for each of the `lanes` of a sample's level: of those that hold the lane, the next from `coordinator` on.
///
/// So a job opens on its coordinator and a few neighbours, and jobs with different coordinators spread over the cluster.
pub(super) fn place_lanes(lanes: u32, coordinator: NodeId, nodes: &[NodeId]) -> Vec<NodeId> {
    let nearest =
        |holders: Vec<NodeId>| holders.into_iter().min_by_key(|node| node.seat.wrapping_sub(coordinator.seat));
    lane_holders(lanes, nodes).into_iter().map(|holders| nearest(holders).expect("every lane is held")).collect()
}

/// Which of the `lanes` of a sample's level `node` may be asked to map, and so should have in its cache. `members` must
/// be sorted.
pub fn lanes_held_by(node: NodeId, lanes: u32, members: &[NodeId]) -> Vec<u32> {
    (0..).zip(lane_holders(lanes, members)).filter(|(_, holders)| holders.contains(&node)).map(|it| it.0).collect()
}

/// The nodes that hold each lane. With more nodes than lanes each node holds one, and otherwise each lane has one node.
/// A change of members moves few lanes.
fn lane_holders(lanes: u32, nodes: &[NodeId]) -> Vec<Vec<NodeId>> {
    let mut holders = vec![Vec::new(); lanes as usize];
    if nodes.len() <= holders.len() {
        for (node, label) in assign_by_affinity(&whole_maps(lanes), nodes) {
            label.spans().iter().for_each(|span| holders[span.map as usize].push(node));
        }
        return holders;
    }
    // Widths are powers of two. So the nearest holder of a lane is also the nearest of one lane of the next level, and
    // a job that widens keeps the nodes that it has.
    nodes.iter().for_each(|&node| holders[(node.seat % lanes) as usize].push(node));
    while let Some(unheld) = holders.iter().position(Vec::is_empty) {
        let spare = holders.iter_mut().max_by_key(|holders| holders.len()).and_then(Vec::pop);
        holders[unheld].extend(spare);
    }
    holders
}

/// Every chunk that the first `maps` could have.
pub(super) fn whole_maps(maps: u32) -> Label {
    (0..maps).map(|map| Span { map, start: 0, end: u32::MAX }).collect()
}

/// Gives each of a stream's `maps` to the node that sequences it, which has its chunks decoded already.
pub(super) fn assign_to_sequencers(
    label: &Label,
    maps: u32,
    nodes: &[NodeId],
    stream: StreamId,
) -> Vec<(NodeId, Label)> {
    let places = stream.place(maps, nodes);
    let chunks = |&node| label.spans().iter().filter(|span| places[span.map as usize] == node).copied().collect();
    labelled(nodes, nodes.iter().map(chunks).collect())
}

/// Splits `label` into equal parts, within maps too. Only for recomputes, whose parcels need not continue the cut.
pub(super) fn assign_evenly(label: &Label, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let mut by_node = vec![Vec::new(); nodes.len()];
    let quota = label.len().div_ceil(nodes.len() as u64) as u32;
    let mut assigned = 0;
    for &(mut rest) in label.spans() {
        while rest.start < rest.end {
            let taken = (rest.end - rest.start).min(quota - assigned % quota);
            by_node[(assigned / quota) as usize].push(Span { end: rest.start + taken, ..rest });
            rest.start += taken;
            assigned += taken;
        }
    }
    labelled(nodes, by_node)
}

fn labelled(nodes: &[NodeId], by_node: Vec<Vec<Span>>) -> Vec<(NodeId, Label)> {
    nodes
        .iter()
        .zip(by_node)
        .filter(|(_, chunks)| !chunks.is_empty())
        .map(|(&node, chunks)| (node, chunks.into()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(count: u32) -> Vec<NodeId> {
        (0..count).map(|seat| NodeId { seat, incarnation: 1 }).collect()
    }

    fn maps(count: u32) -> Label {
        (0..count).map(|map| Span { map, start: 0, end: 10 }).collect()
    }

    #[test]
    fn loads_are_even_and_mostly_survive_the_loss_of_a_node() {
        let (before, after) = (assign_by_affinity(&maps(240), &nodes(16)), assign_by_affinity(&maps(240), &nodes(15)));
        assert!(before.iter().all(|(_, chunks)| chunks.spans().len() == 15));
        assert!(after.iter().all(|(_, chunks)| chunks.spans().len() == 16));
        let stayed: usize =
            before.iter().zip(&after).map(|((_, old), (_, new))| old.intersection(new).spans().len()).sum();
        assert!(stayed > 190, "only {stayed} of 240 maps stayed");
    }

    #[test]
    fn a_level_is_spread_evenly_over_its_coordinator_and_nodes_that_hold_its_lanes() {
        for (count, lanes) in [(1, 4), (3, 4), (4, 16), (5, 4), (17, 16), (400, 4), (400, 32)] {
            let mut nodes = Vec::from_iter((0..count).map(|it| NodeId { seat: mix(1, it) as u32, incarnation: 1 }));
            nodes.sort_unstable();
            for &coordinator in nodes.iter().take(20) {
                let placed = place_lanes(lanes, coordinator, &nodes);
                assert!(placed.contains(&coordinator));
                for (lane, &node) in (0..).zip(&placed) {
                    let held = lanes_held_by(node, lanes, &nodes);
                    assert!(held.contains(&lane) && held.len() as u32 <= lanes.div_ceil(count as u32));
                }
            }
        }
    }

    #[test]
    fn a_rerun_of_one_map_is_spread_over_many_nodes() {
        let by_node = assign_evenly(&maps(1), &nodes(4));
        assert_eq!(by_node.iter().map(|(_, chunks)| chunks.len()).collect::<Vec<_>>(), [3, 3, 3, 1]);
        assert_eq!(by_node.iter().flat_map(|(_, chunks)| chunks.chunks()).collect::<Label>(), maps(1));
    }
}
