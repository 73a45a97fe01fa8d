//! Which of the offered parcels a cut takes.
//!
//! Invariant: a parcel is committed only if every current reducer holds its slice, it is the next of its map task, and
//! it starts exactly where the cut ends. So no chunk is committed twice, even if two map tasks have it.

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::NodeId;

use super::map_tasks::offers_of;
use super::ramp_up::RampUp;
use crate::health::peers::Peers;
use crate::{JobState, MapTask, MapTaskId, Offer, ParcelId};

/// How many of each map task's offered parcels to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Parcels {
    First,
    /// All those of the tasks that have chunks below the horizon, and none of the others.
    Due,
    All,
}

/// Extends the cut by the offered parcels that continue it, and returns those.
pub(super) fn extend_cut(state: &mut JobState, which: Parcels, ramp_up: &RampUp, peers: &Peers) -> Vec<ParcelId> {
    let limit = if which == Parcels::First { 1 } else { usize::MAX };
    let put_off = nodes_put_off(state, peers, ramp_up);
    let is_due = |task: &MapTask| ramp_up.is_due(task) && !put_off.contains(&task.node);
    let tasks = state.advancing().filter(|task| which == Parcels::All || is_due(task));
    let mut offers: BTreeMap<MapTaskId, &[Offer]> =
        tasks.map(|task| (task.id, offers_of(task, state, peers))).collect();
    let mut parcels = Vec::new();
    for task in &mut state.map_tasks {
        for offer in offers.remove(&task.id).unwrap_or_default().iter().take(limit) {
            // `Cut::extend` refuses a parcel whose chunks another map task has just committed.
            if offer.index != task.committed_parcels || !state.commit.cut.extend(&offer.label) {
                break;
            }
            state.commit.totals += offer.totals;
            parcels.push(ParcelId { map_task: task.id, index: offer.index });
            task.committed_parcels += 1;
            task.todo = task.todo.minus(&offer.label);
        }
    }
    parcels
}

/// The starved nodes whose large parcels a refresh leaves out, so long as other nodes map. Such a node is about to lose
/// its reducers, and their rebuild would have to map again what it had committed.
pub(super) fn nodes_put_off(state: &JobState, peers: &Peers, ramp_up: &RampUp) -> BTreeSet<NodeId> {
    if ramp_up.is_under_way() || state.window_progress.is_some() || state.commit.seq == 0 {
        return BTreeSet::new();
    }
    let is_put_off = |&node: &NodeId| {
        peers.health().is_starved(node) && peers.report(node).is_some_and(|it| it.has_large_output && !it.lacks_room)
    };
    let nodes = BTreeSet::from_iter(state.reduce_tasks.iter().map(|task| task.node).filter(is_put_off));
    if state.unspeculated().any(|task| !nodes.contains(&task.node)) { nodes } else { BTreeSet::new() }
}
