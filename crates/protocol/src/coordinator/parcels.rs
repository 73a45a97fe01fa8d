//! Which of the offered parcels a cut takes.
//!
//! Invariant: a parcel is committed only if every current reducer holds its slice, it is the next of its map task, and
//! it starts exactly where the cut ends. So no chunk is committed twice, even if two map tasks have it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::NodeId;

use super::map_tasks::offers_of;
use crate::health::peers::Peers;
use crate::spec::RESERVE_PARCELS;
use crate::{JobSpec, JobState, MapPurpose, MapTask, MapTaskId, Offer, ParcelId, SMALL_PARCEL_CHUNKS};

/// How many of each map task's offered parcels to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Parcels {
    First,
    /// All those of the tasks that have chunks below the horizon, and none of the others.
    Due,
    All,
}

/// Extends the cut by the offered parcels that continue it, until it has gained its `allowance` of chunks. Returns those.
pub(super) fn extend_cut(
    state: &mut JobState,
    which: Parcels,
    allowance: u64,
    is_due: impl Fn(&MapTask) -> bool,
    peers: &Peers,
) -> Vec<ParcelId> {
    let limit = if which == Parcels::First { 1 } else { usize::MAX };
    let tasks = state.advancing().filter(|task| which == Parcels::All || is_due(task));
    let mut offers: BTreeMap<MapTaskId, &[Offer]> =
        tasks.map(|task| (task.id, offers_of(task, state, peers))).collect();
    let mut tasks = Vec::from_iter(&mut state.map_tasks);
    if offers.values().copied().flatten().map(|offer| offer.label.len()).sum::<u64>() > allowance {
        // Nodes that need the room go first, and then the maps that the cut has least of.
        tasks.sort_by_cached_key(|task| (has_room(task, peers), Reverse(task.todo.len())));
    }
    let (mut parcels, mut gained) = (Vec::new(), 0);
    for task in tasks {
        // A straggler's work is committed only whole.
        let is_divisible = !task.is_speculated();
        for (nth, offer) in offers.remove(&task.id).unwrap_or_default().iter().take(limit).enumerate() {
            let is_full = gained >= allowance.max(1) && (is_divisible || nth == 0);
            // `Cut::extend` refuses a parcel whose chunks another map task has just committed.
            if is_full || offer.index != task.committed_parcels || !state.commit.cut.extend(&offer.label) {
                break;
            }
            gained += offer.label.len();
            state.commit.totals += offer.totals;
            parcels.push(ParcelId { map_task: task.id, index: offer.index });
            task.committed_parcels += 1;
            task.todo = task.todo.minus(&offer.label);
        }
    }
    parcels
}

/// The tasks whose offers a refresh leaves out. One that `is_late` takes helpers' parcels, and one from the reserve.
pub(super) fn tasks_put_off(spec: &JobSpec, state: &JobState, peers: &Peers, is_late: bool) -> BTreeSet<MapTaskId> {
    if state.horizon.is_some() || state.window_progress.is_some() || state.commit.seq == 0 {
        return BTreeSet::new();
    }
    let nodes = nodes_put_off(state, peers);
    let mut tasks = BTreeSet::from_iter(state.advancing().filter(|it| nodes.contains(&it.node)).map(|it| it.id));
    // A straggler loses all its maps once a helper's is committed. The last helper may well be slower than the straggler.
    if !is_late && peers.is_wide() && state.map_tasks.iter().any(MapTask::is_speculated) {
        let is_helper = |task: &&MapTask| matches!(task.purpose, MapPurpose::Advance { attempt: 1.., .. });
        tasks.extend(state.advancing().filter(is_helper).map(|task| task.id));
    }
    if spec.keeps_a_reserve(state.phase) && peers.is_wide() {
        let is_small = |task: &&MapTask| match offers_of(task, state, peers) {
            [offer] => offer.label.len() <= SMALL_PARCEL_CHUNKS && offer.label.len() < task.todo.len(),
            _ => false,
        };
        let reserve = state.advancing().filter(is_small).filter(|task| has_room(task, peers));
        tasks.extend(reserve.take(RESERVE_PARCELS as usize).skip(is_late.into()).map(|task| task.id));
    }
    tasks
}

fn has_room(task: &MapTask, peers: &Peers) -> bool {
    peers.report(task.node).is_none_or(|report| !report.lacks_room)
}

/// The starved nodes whose large parcels a refresh leaves out, so long as other nodes map. Such a node is about to lose
/// its reducers, and their rebuild would have to map again what it had committed.
fn nodes_put_off(state: &JobState, peers: &Peers) -> BTreeSet<NodeId> {
    let is_put_off = |&node: &NodeId| {
        peers.health().is_starved(node) && peers.report(node).is_some_and(|it| it.has_large_output && !it.lacks_room)
    };
    let nodes = BTreeSet::from_iter(state.reduce_tasks.iter().map(|task| task.node).filter(is_put_off));
    if state.unspeculated().any(|task| !nodes.contains(&task.node)) { nodes } else { BTreeSet::new() }
}
