//! Which nodes cache each lane of a sample, and which of them maps it for a job.
//!
//! Who caches a lane depends on the [roster](crate::Roster) alone. Its *holders* are asked first. On a large cluster, a lane with few holders
//! also has *standbys*, so that no lane depends on one slow node.
//!
//! On a large cluster, one more node in a round costs more in messages and compiling than it saves in mapping, and is one more
//! that may be late. So there a node caches a *bundle* of several lanes of each level, and the nearest holders of all the
//! bundles are the coordinator's *cell* for that level. The low levels, of up to about 20 million rows in all, share one cell
//! of four nodes. Each further level's cell is twice as large, and contains the last. See `journal/800-cells.md`.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::{MapId, NodeId, Scan, ScanLevel, Span};

use super::placement::{affinity, assign_by_affinity, whole_maps};
use crate::is_large_cluster;

/// On a large cluster, at least this many nodes cache each lane. With two, among hundreds of lanes some have both late.
const COPIES_MIN: usize = 3;

/// A level with more blocks than this for each member may not fit in the caches several times over.
const SMALL_LEVEL_BLOCKS: usize = 32;

/// The smallest cell has this many nodes.
const CELL_NODES_MIN: u32 = 4;
/// In a larger one, each node has this many lanes of the level.
const BUNDLE_LANES: u32 = 4;
/// Most queries map a chunk in about a millisecond, or in under ten if it is cold.
const CELL_CHUNK_TIME_MAX: Duration = Duration::from_millis(20);
/// A job with large state takes ten times as long over a row. So it gives each lane a node, in levels of up to this many.
/// With more, each reducer would have too many slices to take in.
const LARGE_STATE_LANES_MAX: usize = 64;
/// Among at least this many nodes, a cell stops growing before a node would have to cache several bundles of a level.
const MANY_NODES: usize = 128;

/// How unwilling a job is to give a node a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reluctance {
    None,
    /// A large job's reducer may be flooding the node, and a hedge has no time for a second such node.
    Unreserved,
    /// The node has more to do than most.
    Busy,
    /// The round is waiting for the node already.
    Late,
    /// The node is late with this very lane.
    Raced,
}

/// Places the lanes of one round.
///
/// A job opens on its coordinator and a few neighbours, so jobs with different coordinators spread over the cluster. On a
/// large cluster, place the widest level first: the others are then spread evenly over its nodes, and add no more.
pub(super) struct LanePlacer<'a> {
    coordinator: NodeId,
    members: &'a [NodeId],
    trusted: &'a [NodeId],
    /// How many lanes each node has been given.
    loads: BTreeMap<NodeId, u32>,
    /// In levels of up to this many lanes, a bundle's are divided among its holders.
    split_lanes_max: usize,
}

impl<'a> LanePlacer<'a> {
    /// Both lists must be sorted.
    pub(super) fn new(coordinator: NodeId, members: &'a [NodeId], trusted: &'a [NodeId]) -> Self {
        LanePlacer { coordinator, members, trusted, loads: BTreeMap::new(), split_lanes_max: 0 }
    }

    /// Leaves the cell if mapping outweighs the further nodes: by the mean time of the job's chunks so far, or by its plan.
    pub(super) fn for_chunks_of(self, chunk_time: Duration, has_large_state: bool) -> Self {
        let by_plan = if has_large_state { LARGE_STATE_LANES_MAX } else { 0 };
        LanePlacer { split_lanes_max: if chunk_time > CELL_CHUNK_TIME_MAX { usize::MAX } else { by_plan }, ..self }
    }

    /// The node for each of these `lanes` of `level`. A lane that no trusted node caches goes where it would without them.
    pub(super) fn place(
        &mut self,
        scan: &Scan,
        level: &ScanLevel,
        lanes: impl IntoIterator<Item = Span>,
        reluctance: impl Fn(NodeId, MapId) -> Reluctance,
    ) -> Vec<(NodeId, Span)> {
        let LanePlacer { coordinator, members, trusted, ref mut loads, split_lanes_max } = *self;
        let splits_bundles = level.maps.len() <= split_lanes_max;
        let width = cell_size(scan, level, members);
        let (copies, substitutes) =
            (LazyCell::new(|| Copies::of(width, members)), LazyCell::new(|| lane_holders(width, trusted)));
        // A standby that may have to fetch the lane is no better than a busy holder.
        let of_a_standby = if is_small_level(level.ranks.len(), members) { Reluctance::None } else { Reluctance::Busy };
        let (mut chosen, mut lanes_of) = (BTreeMap::new(), BTreeMap::<NodeId, u32>::new());
        let place = |span: Span| {
            let bundle = ((span.map - level.maps.start) % width) as usize;
            let Copies { holders, standbys } = &copies[bundle];
            let cost = |node: &&NodeId| {
                let (is_standby, load) = (standbys.contains(node), loads.get(node).copied().unwrap_or(u32::MAX));
                let reluctance =
                    reluctance(**node, span.map).max(if is_standby { of_a_standby } else { Reluctance::None });
                let leaves_bundle = !splits_bundles && chosen.get(&bundle) != Some(*node);
                let own_lanes = lanes_of.get(*node).copied().filter(|_| splits_bundles);
                (reluctance, leaves_bundle, is_standby, own_lanes, load, node.seat.wrapping_sub(coordinator.seat))
            };
            let usable = holders.iter().chain(standbys).filter(|node| trusted.binary_search(node).is_ok());
            let best = usable.min_by_key(cost).or_else(|| substitutes[bundle].iter().min_by_key(cost));
            let node = *best.expect("every lane is held");
            chosen.insert(bundle, node);
            *lanes_of.entry(node).or_default() += 1;
            if is_large_cluster(members.len()) {
                *loads.entry(node).or_default() += 1;
            }
            (node, span)
        };
        lanes.into_iter().map(place).collect()
    }

    /// The same, for those of the `spans` that are of any level of `scan`.
    pub(super) fn place_all(
        mut self,
        scan: &Scan,
        spans: &[Span],
        reluctance: impl Fn(NodeId, MapId) -> Reluctance,
    ) -> Vec<(NodeId, Span)> {
        let place = |level: &ScanLevel| {
            self.place(scan, level, spans.iter().copied().filter(|span| level.maps.contains(&span.map)), &reluctance)
        };
        scan.levels().iter().rev().flat_map(place).collect()
    }
}

/// Whether a level of so many `blocks` is small enough that its standbys should cache it before any larger level.
pub fn is_small_level(blocks: usize, members: &[NodeId]) -> bool {
    blocks <= SMALL_LEVEL_BLOCKS * members.len()
}

/// Which of the `lanes` of a sample's level `node` holds, and which it stands by for. `members` must be sorted.
pub fn lanes_cached_by(node: NodeId, lanes: u32, lanes_below: Option<u32>, members: &[NodeId]) -> (Vec<u32>, Vec<u32>) {
    let copies = Copies::of(bundles(lanes, lanes_below, members), members);
    let held = (0..lanes).filter(|&lane| copies[lane as usize % copies.len()].holders.contains(&node));
    let backed = (0..lanes).filter(|&lane| copies[lane as usize % copies.len()].standbys.contains(&node));
    (held.collect(), backed.collect())
}

/// How many bundles `level` has, and so on how many nodes it is mapped, at most.
pub(super) fn cell_size(scan: &Scan, level: &ScanLevel, members: &[NodeId]) -> u32 {
    let below = scan.levels().iter().find(|below| below.maps.end == level.maps.start);
    bundles(level.maps.len() as u32, below.map(|below| below.maps.len() as u32), members)
}

/// How many bundles so many `lanes` form. A level with no more lanes than the one below has reached the limit, so one lane
/// may be work enough for a node.
fn bundles(lanes: u32, lanes_below: Option<u32>, members: &[NodeId]) -> u32 {
    if lanes_below.is_none_or(|below| below >= lanes) || !is_large_cluster(members.len()) {
        return lanes;
    }
    let most = match members.len() {
        ..MANY_NODES => u32::MAX,
        count => (1 << (count / COPIES_MIN).ilog2()).max(MANY_NODES as u32 / 2),
    };
    (lanes / BUNDLE_LANES).clamp(CELL_NODES_MIN, most).min(lanes)
}

/// The nodes that cache one bundle.
struct Copies {
    holders: Vec<NodeId>,
    standbys: Vec<NodeId>,
}

impl Copies {
    fn of(lanes: u32, members: &[NodeId]) -> Vec<Copies> {
        // Neighbours by seat have the same jobs' reducers, and so are busy together. Standbys follow on a ring of their own.
        let mut ring = Vec::from_iter(members.iter().map(|&node| (affinity(0, node), node)));
        ring.sort_unstable();
        let wanted = if is_large_cluster(members.len()) { COPIES_MIN } else { 0 };
        let with_standbys = |holders: Vec<NodeId>| {
            let (before, after) = ring.split_at(ring.partition_point(|&(key, _)| key < affinity(0, holders[0])));
            let others = after.iter().chain(before).map(|&(_, node)| node).filter(|node| !holders.contains(node));
            Copies { standbys: others.take(wanted.saturating_sub(holders.len())).collect(), holders }
        };
        lane_holders(lanes, members).into_iter().map(with_standbys).collect()
    }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use firstlight_model::{SampleLevel, mix};

    use super::*;

    fn nodes(count: u64) -> Vec<NodeId> {
        Vec::from_iter(BTreeSet::from_iter((0..count).map(|it| NodeId { seat: mix(1, it) as u32, incarnation: 1 })))
    }

    /// The node for each lane of a level of so many `lanes`.
    fn place(placer: &mut LanePlacer<'_>, lanes: u32, busy: &[NodeId]) -> Vec<NodeId> {
        let levels = [SampleLevel::whole(1..2, 1), SampleLevel::whole(2..2 + lanes, 1 << 40)];
        let scan = Scan::new(1, 1, 0..1).starting_with_sample(&levels);
        let (level, reluctance) =
            (&scan.levels()[1], |node, _| if busy.contains(&node) { Reluctance::Busy } else { Reluctance::None });
        let placed =
            placer.place(&scan, level, level.maps.clone().map(|map| Span { map, start: 0, end: 1 }), reluctance);
        placed.into_iter().map(|(node, _)| node).collect()
    }

    #[test]
    fn a_level_is_spread_evenly_over_its_coordinator_and_nodes_that_hold_its_lanes() {
        for (count, lanes, most) in
            [(1, 4, 4), (3, 4, 2), (4, 16, 4), (5, 4, 1), (17, 16, 4), (400, 4, 1), (400, 32, 4)]
        {
            let nodes = nodes(count);
            for &coordinator in nodes.iter().take(20) {
                let placed = place(&mut LanePlacer::new(coordinator, &nodes, &nodes), lanes, &[]);
                assert!(placed.contains(&coordinator));
                for (lane, &node) in (0..).zip(&placed) {
                    let (held, _) = lanes_cached_by(node, lanes, Some(1), &nodes);
                    assert!(held.contains(&lane) && held.len() <= most);
                }
            }
        }
    }

    #[test]
    fn on_a_large_cluster_a_second_and_a_third_run_of_any_lane_find_it_cached() {
        for (count, lanes, step) in [(100, 4, 5), (100, 64, 5), (100, 256, 5), (400, 1024, 101)] {
            let members = nodes(count);
            for lane in (0..lanes).step_by(step) {
                let mut tried = Vec::new();
                for _ in 0..3 {
                    let node =
                        place(&mut LanePlacer::new(members[0], &members, &members), lanes, &tried)[lane as usize];
                    let (held, backed) = lanes_cached_by(node, lanes, Some(1), &members);
                    assert!(!tried.contains(&node) && [held, backed].concat().contains(&lane), "{lane} of {lanes}");
                    tried.push(node);
                }
            }
        }
    }

    #[test]
    fn the_lower_levels_of_a_round_are_spread_over_the_nodes_of_its_widest() {
        let members = nodes(400);
        let mut placer = LanePlacer::new(members[7], &members, &members);
        [64, 32, 16, 8, 4].into_iter().for_each(|lanes| drop(place(&mut placer, lanes, &[])));
        assert_eq!((placer.loads.len(), placer.loads.values().max()), (16, Some(&8)));
    }

    #[test]
    fn a_cell_has_a_node_for_every_four_lanes_unless_they_may_be_long() {
        let members = nodes(400);
        let width =
            |lanes| BTreeSet::from_iter(place(&mut LanePlacer::new(members[7], &members, &members), lanes, &[])).len();
        assert_eq!([4, 16, 32, 128, 256, 512, 1024].map(width), [4, 4, 8, 32, 64, 128, 128]);
        assert_eq!([bundles(1024, Some(1024), &members), bundles(1024, Some(512), &nodes(16))], [1024; 2]);
    }

    #[test]
    fn costly_chunks_get_a_node_for_each_lane() {
        let members = nodes(400);
        let width = |millis| {
            let placer = LanePlacer::new(members[7], &members, &members);
            BTreeSet::from_iter(place(&mut placer.for_chunks_of(Duration::from_millis(millis), false), 32, &[])).len()
        };
        assert_eq!([5, 50].map(width), [8, 32]);
    }

    #[test]
    fn large_state_gets_a_node_for_each_lane_of_a_narrow_level() {
        let members = nodes(400);
        let width = |lanes| {
            let placer = LanePlacer::new(members[7], &members, &members);
            BTreeSet::from_iter(place(&mut placer.for_chunks_of(Duration::ZERO, true), lanes, &[])).len()
        };
        assert_eq!([8, 64, 256].map(width), [8, 64, 64]);
    }

    #[test]
    fn each_cell_contains_its_coordinator_and_the_cell_of_the_level_below() {
        let members = nodes(400);
        for &coordinator in members.iter().step_by(37) {
            let cell =
                |lanes| BTreeSet::from_iter(place(&mut LanePlacer::new(coordinator, &members, &members), lanes, &[]));
            let cells = [4, 8, 16, 32, 64, 128].map(cell);
            assert!(cells[0].contains(&coordinator) && cells.is_sorted_by(BTreeSet::is_subset));
        }
    }

    #[test]
    fn suspecting_a_node_moves_only_its_own_lanes() {
        let members = Vec::from_iter((0..64).map(|seat| NodeId { seat, incarnation: 1 }));
        let (suspect, trusted) = (members[0], &members[1..]);
        for lanes in [4, 32, 64, 1024] {
            let [before, after] =
                [&members[..], trusted].map(|it| place(&mut LanePlacer::new(members[5], &members, it), lanes, &[]));
            assert!(before.iter().zip(&after).all(|(&old, &new)| new != suspect && (old == new || old == suspect)));
        }
    }
}
