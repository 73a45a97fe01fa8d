//! Hedged requests for an opening: when a level of the sample waits for one slow node, its lanes also go to their next
//! holders. The first to finish wins.
//!
//! Unlike `speculation`, this does not ask why the node is slow. Another holder has the lane in memory, so a race is cheap,
//! and an analyst is waiting. Among many nodes one is nearly always late, so a wide job races sooner, and in every round.
//!
//! Invariant: at most a quarter of a round's nodes are raced, and a narrow job starts only a few races in all.

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::{NodeId, Span};

use super::map_tasks::{self, offers_of};
use super::placement::place_lanes_again;
use super::ramp_up::RampUp;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::{JobSpec, MapPurpose, MapTask, Reason, Remedy, Time};

/// At most one of a round's nodes in this many is raced. A narrow job also needs a cluster that is this many times as large.
const RACED_ONE_IN: usize = 4;
const NARROW_RACES_MAX: usize = 4;

/// The same for a round on many nodes, of which those that have finished are free to race.
const WIDELY_RACED_ONE_IN: usize = 8;

#[derive(Default)]
pub(super) struct LaneRaces {
    round: Round,
    narrow_races: usize,
}

/// The wait for all the chunks below one horizon.
#[derive(Default)]
struct Round {
    horizon: Option<u32>,
    began: Time,
    nodes: usize,
    /// When all but a few of those nodes had finished.
    nearly_done_at: Option<Time>,
}

impl LaneRaces {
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
        if self.round.horizon != state.horizon {
            let nodes = BTreeSet::from_iter(due().map(|task| task.node)).len();
            self.round = Round { horizon: state.horizon, began: now, nodes, nearly_done_at: None };
        }
        let offered = |task| offers_of(task, state, peers).iter().map(|offer| offer.label.len()).sum::<u64>();
        let mut slow = BTreeSet::from_iter(due().filter(|&task| offered(task) < task.todo.len()).map(|task| task.node));
        let Round { began, nodes, nearly_done_at, .. } = &mut self.round;
        let is_wide = peers.is_wide();
        let raced_max = if is_wide {
            (*nodes / WIDELY_RACED_ONE_IN).max((*nodes / RACED_ONE_IN).min(2))
        } else {
            *nodes / RACED_ONE_IN
        };
        if slow.len() > raced_max || !is_wide && *nodes * RACED_ONE_IN > trusted.len() {
            return;
        }
        let (nearly_done_at, health) = (*nearly_done_at.get_or_insert(now), peers.health());
        slow.retain(|&node| {
            let timeout = health.timeouts().lane * health.stretch(node) * health.median_slowdown();
            let patience = timeout.max(nearly_done_at - *began) / if is_wide { 2 } else { 1 };
            // A narrow job leaves a node that loses for a while, and a reducer's would then have to be rebuilt.
            now - nearly_done_at > patience
                && due().all(|task| task.node != node || task.purpose == FIRST_ATTEMPT)
                && (is_wide || state.reduce_tasks.iter().all(|task| task.node != node))
        });
        let others = Vec::from_iter(trusted.iter().copied().filter(|node| !slow.contains(node)));
        if others.is_empty() {
            return;
        }
        for node in slow.into_iter().take(if is_wide { raced_max } else { NARROW_RACES_MAX - self.narrow_races }) {
            self.narrow_races += usize::from(!is_wide);
            writer.record_verdict(node, Reason::SlowMapping, Remedy::Speculated);
            race(spec, writer, peers, &others, |task| task.node == node && ramp_up.is_due(task));
        }
    }
}

const FIRST_ATTEMPT: MapPurpose = MapPurpose::Advance { attempt: 0, speculated: false };

/// Gives the lanes of the chosen tasks to their nearest holders among the `others` too.
fn race(
    spec: &JobSpec,
    writer: &mut StateWriter,
    peers: &Peers,
    others: &[NodeId],
    is_chosen: impl Fn(&MapTask) -> bool,
) {
    let mut lanes = Vec::new();
    for task in writer.edit().map_tasks.iter_mut().filter(|task| task.purpose == FIRST_ATTEMPT && is_chosen(task)) {
        task.purpose = MapPurpose::Advance { attempt: 0, speculated: true };
        lanes.extend_from_slice(task.todo.spans());
    }
    let mut by_node = BTreeMap::<NodeId, Vec<Span>>::new();
    for level in spec.scan.levels().iter().filter(|level| lanes.iter().any(|lane| level.maps.contains(&lane.map))) {
        let holders = place_lanes_again(level.maps.len() as u32, peers.me(), &peers.members(), others);
        for &lane in lanes.iter().filter(|lane| level.maps.contains(&lane.map)) {
            by_node.entry(holders[(lane.map - level.maps.start) as usize]).or_default().push(lane);
        }
    }
    map_tasks::add(spec, writer, by_node.into_iter().map(|(node, lanes)| (node, lanes.into())).collect(), 1);
}
