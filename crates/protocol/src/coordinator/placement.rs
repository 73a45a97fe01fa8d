//! Which node gets which task.
//!
//! The plan says on which node each map's blocks are cached (see [`firstlight_model::Placement`]), and the map goes
//! there. What a job suspects of a node moves only that node's maps. They spread over all the others, by rendezvous
//! hashing with bounded loads.

use firstlight_model::stream::StreamId;
use firstlight_model::{Label, MapId, NodeId, Scan, Span, mix};

use crate::health::Load;
use crate::{JobSpec, ReduceTask, is_large_cluster};

const FEW_REDUCERS_ONE_IN: usize = 8;

/// The planner takes more of a sample than this mostly for queries that are forecast to need it.
const DEEP_SAMPLE_ONE_IN: u32 = 16;
const WIDE_LEVEL_LANES: usize = 256;

/// The rendezvous weight of `node` for `key`. It ignores the incarnation, so a restarted node gets the same maps.
pub(super) fn affinity(key: u64, node: NodeId) -> u64 {
    mix(key, u64::from(node.seat))
}

/// Whether the job needs so few of this many `nodes` as reducers that it can choose, and can spare them other work.
pub(super) fn has_few_reducers(spec: &JobSpec, nodes: usize) -> bool {
    is_large_cluster(nodes) && FEW_REDUCERS_ONE_IN * spec.reducers as usize <= nodes
}

/// Places reduce tasks round-robin, and on busy nodes last. Partition 0 is on the coordinator's node, so that a small job's
/// answer crosses no network and waits for no other node.
///
/// Each round of an opening waits twice for its slowest reducer. So if it has several, or expects hundreds of mappers, it takes
/// reserved or lightly loaded nodes if it can, and leaves the coordinator to its mappers' reports. Where nodes are reserved,
/// a job with many reducers takes those last, and spares its coordinator too.
pub(super) fn first_reduce_tasks(
    spec: &JobSpec,
    coordinator: NodeId,
    nodes: &[NodeId],
    load: impl Fn(NodeId) -> Load,
) -> Vec<ReduceTask> {
    let mut nodes = nodes.to_vec();
    let first = nodes.iter().position(|&node| node == coordinator).unwrap_or(0);
    nodes.rotate_left(first);
    let is_demanding = spec.reducers > 1 || expects_a_wide_round(&spec.scan);
    if is_demanding && spec.opens_with_sample() && has_few_reducers(spec, nodes.len()) {
        nodes.sort_by_cached_key(|&node| (node == coordinator, load(node)));
    } else if !has_few_reducers(spec, nodes.len()) && nodes.iter().any(|&node| load(node) == Load::Reserved) {
        nodes.sort_by_cached_key(|&node| {
            (load(node) == Load::Reserved, node == coordinator, load(node).max(Load::AboveMedian))
        });
    } else {
        nodes.sort_by_cached_key(|&node| node != coordinator && matches!(load(node), Load::Busy(_)));
    }
    (0..spec.reducers).zip(nodes.iter().cycle()).map(|(partition, &node)| ReduceTask::first(partition, node)).collect()
}

fn expects_a_wide_round(scan: &Scan) -> bool {
    let is_deep = scan.sample_len() > scan.len() / DEEP_SAMPLE_ONE_IN;
    is_deep && scan.levels().last().is_some_and(|level| level.maps.len() >= WIDE_LEVEL_LANES)
}

/// Gives each span to the node with the highest affinity for its map, among those that are below their quota.
pub(super) fn assign_by_affinity(label: &Label, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    assign_within_quotas(label, nodes, |_| None)
}

/// Divides maps that have been taken back evenly among `nodes`. Each stays with its blocks if there is room there.
pub(super) fn assign_again(label: &Label, scan: &Scan, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    assign_within_quotas(label, nodes, |map| planned_node(scan, map, nodes))
}

fn assign_within_quotas(
    label: &Label,
    nodes: &[NodeId],
    preferred: impl Fn(MapId) -> Option<usize>,
) -> Vec<(NodeId, Label)> {
    let mut by_node = vec![Vec::new(); nodes.len()];
    // Every node gets `quota` spans, and `extras` of the nodes get one more.
    let (quota, mut extras) = (label.spans().len() / nodes.len(), label.spans().len() % nodes.len());
    let mut displaced = Vec::new();
    for &span in label.spans() {
        match preferred(span.map).filter(|&at| by_node[at].len() < quota) {
            Some(at) => by_node[at].push(span),
            None => displaced.push(span),
        }
    }
    for span in displaced {
        let room = quota + usize::from(extras > 0);
        let with_room = (0..nodes.len()).filter(|&at| by_node[at].len() < room);
        let chosen = with_room.max_by_key(|&at| affinity(u64::from(span.map), nodes[at])).expect("the quotas add up");
        by_node[chosen].push(span);
        extras -= usize::from(by_node[chosen].len() > quota);
    }
    labelled(nodes, by_node)
}

/// Gives each of the maps in `label` to the node that its blocks are placed on, if that is among the sorted `nodes`.
pub(super) fn assign_first(label: &Label, scan: &Scan, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let (mut by_node, mut displaced) = (vec![Vec::new(); nodes.len()], Vec::new());
    for &span in whole_maps(scan.own_maps()).spans() {
        planned_node(scan, span.map, nodes).map_or(&mut displaced, |at| &mut by_node[at]).push(span);
    }
    // Maps in which the job has no chunks are placed too. Otherwise a query's filter would change where the others go.
    for (node, maps) in assign_by_affinity(&displaced.into(), nodes) {
        by_node[nodes.partition_point(|&other| other < node)].extend(maps.spans());
    }
    let needed = |maps: Vec<Span>| Label::from(maps).intersection(label).spans().to_vec();
    labelled(nodes, by_node.into_iter().map(needed).collect())
}

/// The position among the sorted `nodes` of the one that `map`'s blocks are placed on, in its latest incarnation.
fn planned_node(scan: &Scan, map: MapId, nodes: &[NodeId]) -> Option<usize> {
    let seat = scan.seat_of(map)?;
    nodes.partition_point(|node| node.seat <= seat).checked_sub(1).filter(|&at| nodes[at].seat == seat)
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

/// The part of a recompute that each of the sorted `nodes` has the blocks for, up to twice an even share.
pub(super) fn assign_where_cached(label: &Label, scan: &Scan, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let mut by_node = vec![Vec::new(); nodes.len()];
    let mut room = vec![2 * (label.len() / nodes.len() as u64) as u32; nodes.len()];
    for &span in label.spans() {
        if let Some(at) = planned_node(scan, span.map, nodes).filter(|&at| room[at] > 0) {
            let taken = (span.end - span.start).min(room[at]);
            room[at] -= taken;
            by_node[at].push(Span { end: span.start + taken, ..span });
        }
    }
    labelled(nodes, by_node)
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
    use firstlight_model::{Placement, SampleLevel};

    use super::*;
    use crate::coordinator::fixtures::batch_spec;

    fn nodes(count: u32) -> Vec<NodeId> {
        (0..count).map(|seat| NodeId { seat, incarnation: 1 }).collect()
    }

    fn maps(count: u32) -> Label {
        (0..count).map(|map| Span { map, start: 0, end: 10 }).collect()
    }

    #[test]
    fn an_opening_with_a_few_reducers_has_them_on_lightly_loaded_nodes() {
        let seats = |reducers, count| {
            let scan = Scan::new(1, 4, 0..100).starting_with_sample(&[SampleLevel::whole(100..104, 1000)]);
            let load = |node: NodeId| [Load::Light, Load::AboveMedian, Load::Busy(90)][node.seat as usize % 3];
            let (spec, nodes) = (JobSpec { scan, reducers, ..batch_spec() }, nodes(count));
            Vec::from_iter(first_reduce_tasks(&spec, nodes[3], &nodes, load).iter().map(|task| task.node.seat))
        };
        assert_eq!([seats(3, 64), seats(1, 64), seats(3, 20)], [vec![6, 9, 12], vec![3], vec![3, 4, 6]]);
    }

    #[test]
    fn reserved_nodes_get_the_reducers_of_openings_and_not_those_of_large_jobs() {
        let seats = |reducers| {
            let scan = Scan::new(1, 4, 0..100).starting_with_sample(&[SampleLevel::whole(100..104, 1000)]);
            let load = |node: NodeId| match node.seat {
                seat if seat % 5 == 0 => Load::Reserved,
                seat @ 80.. => Load::Busy(seat as u8),
                _ => Load::Light,
            };
            let (spec, nodes) = (JobSpec { scan, reducers, ..batch_spec() }, nodes(100));
            Vec::from_iter(first_reduce_tasks(&spec, nodes[3], &nodes, load).iter().map(|task| task.node.seat))
        };
        assert_eq!(seats(3), [5, 10, 15]);
        let left_out = (0..100).filter(|seat| seat % 5 != 0 && !seats(77).contains(seat));
        assert_eq!(Vec::from_iter(left_out), [3, 98, 99], "the coordinator, and the busiest");
    }

    #[test]
    fn a_large_rerun_stays_with_its_blocks_unless_that_is_far_from_even() {
        let members = nodes(20);
        let scan = Scan::new(1, 160, 0..4000).placed_on(&Placement::new(members.iter().map(|node| (node.seat, 1))));
        let first = assign_first(&scan.end().label(), &scan, &members);
        assert_eq!(assign_where_cached(&scan.end().label(), &scan, &members[1..]), first[1..]);
        let (_, of_one_node) = &first[0];
        let kept = assign_where_cached(of_one_node, &scan, &members);
        assert_eq!(Vec::from_iter(kept.iter().map(|(_, chunks)| chunks.len())), [of_one_node.len() / 20 * 2]);
    }

    #[test]
    fn a_lone_reducer_leaves_its_coordinator_only_if_the_sample_is_deep_and_wide() {
        let seat = |blocks: u32| {
            let level = SampleLevel::whole(blocks..blocks + 1000, 1 << 28);
            let spec = JobSpec {
                scan: Scan::new(1, 4, 0..blocks).starting_with_sample(&[level]),
                reducers: 1,
                ..batch_spec()
            };
            first_reduce_tasks(&spec, nodes(1)[0], &nodes(400), |_| Load::Light)[0].node.seat
        };
        assert_eq!([seat(4000), seat(32_000)], [1, 0]);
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
    fn suspecting_a_node_moves_only_its_own_maps() {
        let members = nodes(64);
        let trusted = &members[1..];
        let scan = Scan::new(1, 512, 0..50_000).placed_on(&Placement::new(members.iter().map(|node| (node.seat, 4))));
        let all = scan.end().label();
        let (before, after) = (assign_first(&all, &scan, &members), assign_first(&all, &scan, trusted));
        assert!(before[1..].iter().zip(&after).all(|((_, old), (_, new))| old.minus(new).is_empty()));
        assert_eq!(after.iter().map(|(_, chunks)| chunks.len()).sum::<u64>(), 50_000);
    }

    #[test]
    fn a_node_that_joins_a_running_job_takes_its_share_and_no_other_map_moves() {
        let scan = Scan::new(1, 60, 0..6000).placed_on(&Placement::new((0..4).map(|seat| (seat, 4))));
        for (node, chunks) in assign_again(&scan.end().label(), &scan, &nodes(5)) {
            assert_eq!(chunks.spans().len(), 12);
            assert!(node.seat == 4 || chunks.spans().iter().all(|span| scan.seat_of(span.map) == Some(node.seat)));
        }
    }

    #[test]
    fn a_rerun_of_one_map_is_spread_over_many_nodes() {
        let by_node = assign_evenly(&maps(1), &nodes(4));
        assert_eq!(by_node.iter().map(|(_, chunks)| chunks.len()).collect::<Vec<_>>(), [3, 3, 3, 1]);
        assert_eq!(by_node.iter().flat_map(|(_, chunks)| chunks.chunks()).collect::<Label>(), maps(1));
    }
}
