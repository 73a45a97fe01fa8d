//! Hedged requests for an opening on a large cluster: once half of a round's nodes have finished, the lanes of those that
//! take much longer also go to other nodes that cache them. The first to finish wins.
//!
//! Unlike `speculation`, this does not ask why a node is slow. A race seldom needs the store, and an analyst is waiting.
//!
//! Invariant: at most half of a round's nodes are raced, and no lane is raced more than twice. Each racing task
//! lies within one older task, so whenever the offers cover a level, a cut can take all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firstlight_model::{Label, NodeId, Span};

use super::lanes::{LanePlacer, Reluctance};
use super::map_tasks::{self, offers_of};
use super::ramp_up::RampUp;
use super::writer::StateWriter;
use crate::health::Load;
use crate::health::peers::{NARROW_NODES_MAX, Peers};
use crate::{JobSpec, MapPurpose, MapTask, MapTaskId, Reason, Remedy, Time};

/// The second wave is for the racers that turn out to be late too.
const WAVES_MAX: u32 = 2;

/// Once only one node in this many is left, the others show that it is late, and it gets far less time.
const LAST_ONE_IN: usize = 8;

/// A narrow round's hedge costs a few milliseconds on nodes that have the lanes decoded, so its first wave has this many times
/// less patience than the second, which may have to fetch them.
const FIRST_WAVE_HASTE: u32 = 3;

/// The wait for all the chunks below one horizon.
#[derive(Default)]
pub(super) struct LaneRaces {
    horizon: Option<u32>,
    began: Time,
    nodes: usize,
    /// How long the median node took.
    usual: Option<Duration>,
    waves: u32,
    next_wave: Option<Time>,
}

impl LaneRaces {
    pub(super) fn deadline(&self) -> Option<Time> {
        self.next_wave
    }

    /// Call this only while the job is opening on its sample.
    pub(super) fn poll(
        &mut self,
        now: Time,
        spec: &JobSpec,
        writer: &mut StateWriter,
        peers: &Peers,
        trusted: &[NodeId],
        ramp_up: &RampUp,
    ) {
        let state = writer.state();
        let due = || state.advancing().filter(|task| ramp_up.is_due(task));
        if self.horizon != state.horizon {
            let nodes = BTreeSet::from_iter(due().map(|task| task.node)).len();
            *self = LaneRaces { horizon: state.horizon, began: now, nodes, ..LaneRaces::default() };
        }
        if self.waves == WAVES_MAX || self.waves > 0 && self.next_wave.is_some_and(|at| now < at) {
            return;
        }
        let offers = due().flat_map(|task| offers_of(task, state, peers));
        let offered: Label = offers.flat_map(|offer| offer.label.spans()).copied().collect();
        let unfinished = Vec::from_iter(due().filter(|task| !offered.covers(&task.todo)));
        let late = BTreeSet::from_iter(unfinished.iter().map(|task| task.node));
        if self.usual.is_none() && 2 * late.len() > self.nodes {
            return;
        }
        let usual = *self.usual.get_or_insert(now - self.began);
        let haste = if self.nodes <= NARROW_NODES_MAX { FIRST_WAVE_HASTE } else { 1 };
        let wave_at = self.next_wave.get_or_insert(now + usual.max(least_patience(peers) / haste) / 2);
        if LAST_ONE_IN * late.len() <= self.nodes {
            *wave_at = (now + (usual / 2).max(least_patience(peers)) / 4).min(*wave_at);
        }
        if now < *wave_at {
            return;
        }
        self.waves += 1;
        self.next_wave = Some(now + usual.max(least_patience(peers)));
        let chosen = BTreeSet::from_iter(unfinished.iter().filter(|task| !task.is_speculated()).map(|task| task.id));
        if !chosen.is_empty() {
            race(spec, writer, peers, trusted, &chosen, &late, self.waves == WAVES_MAX);
        }
    }
}

fn least_patience(peers: &Peers) -> Duration {
    peers.health().timeouts().lane * peers.health().median_slowdown()
}

/// Gives the lanes of the `chosen` tasks to other nodes too, and if it can, to none that is `late` itself.
///
/// Among hundreds of lanes, a few have all their copies on late nodes. The last wave gives those to nodes that must fetch
/// them, one lane to each.
fn race(
    spec: &JobSpec,
    writer: &mut StateWriter,
    peers: &Peers,
    trusted: &[NodeId],
    chosen: &BTreeSet<MapTaskId>,
    late: &BTreeSet<NodeId>,
    is_last_wave: bool,
) {
    let (mut lanes, mut owners, mut losers, mut next_attempt) = (Vec::new(), BTreeMap::new(), BTreeSet::new(), 0);
    for task in writer.edit().map_tasks.iter_mut().filter(|task| chosen.contains(&task.id)) {
        if let MapTask { id, node, todo, purpose: MapPurpose::Advance { attempt, speculated }, .. } = task {
            *speculated = true;
            next_attempt = next_attempt.max(*attempt + 1);
            lanes.extend_from_slice(todo.spans());
            owners.extend(todo.spans().iter().map(|lane| (lane.map, *id)));
            losers.insert(*node);
        }
    }
    losers.into_iter().for_each(|node| writer.record_verdict(node, Reason::SlowMapping, Remedy::Speculated));

    let tasks = writer.state().map_tasks.iter().filter(|task| task.is_speculated());
    let raced = BTreeSet::from_iter(tasks.flat_map(|task| task.todo.spans().iter().map(|lane| (task.node, lane.map))));
    // A node whose racers have won is no longer awaited, and yet is as late as it was.
    let late = BTreeSet::from_iter(raced.iter().map(|&(node, _)| node).chain(late.iter().copied()));
    let reluctance = |node, map| match node {
        _ if raced.contains(&(node, map)) => Reluctance::Raced,
        _ if late.contains(&node) => Reluctance::Late,
        _ if peers.is_busy(node) => Reluctance::Busy,
        _ if peers.health().load(node) != Load::Reserved => Reluctance::Unreserved,
        _ => Reluctance::None,
    };
    let is_spare = |node: &NodeId| !late.contains(node) && !peers.is_busy(*node) && peers.is_enlisted(*node);
    let (mut spare, mut racers) = (trusted.iter().copied().filter(is_spare), BTreeMap::<_, Vec<Span>>::new());
    for (node, lane) in LanePlacer::new(peers.me(), &peers.roster(), trusted).place_all(&spec.scan, &lanes, reluctance)
    {
        let is_hopeless = is_last_wave && reluctance(node, lane.map) >= Reluctance::Late;
        let node = if is_hopeless { spare.next().unwrap_or(node) } else { node };
        racers.entry((node, owners[&lane.map])).or_default().push(lane);
    }
    let tasks = racers.into_iter().map(|((node, _), lanes)| (node, lanes.into()));
    map_tasks::add(spec, writer, tasks.collect(), next_attempt);
}
