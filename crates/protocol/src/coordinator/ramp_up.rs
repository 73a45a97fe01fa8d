//! How a job starts on a large cluster: on only the nodes that hold its first blocks.
//!
//! An estimate needs a hundred or so blocks, however large the table. So at first only the chunks whose rank is below a
//! *horizon* are mapped, and a node that has none of those does not hear of the job. The horizon moves out until the
//! estimate is usable, or nearly every node has a part. `journal/35-the-opening.md` has the measurements.
//!
//! All map tasks are in the job state from the start. The horizon decides only when their nodes are told.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::{Label, NodeId};

use super::peers::Peers;
use super::writer::StateWriter;
use crate::{JobSpec, JobState, MapTask, Time};

/// Most estimates are usable after this many blocks, and on a large cluster they take no longer than one block.
const FIRST_HORIZON: u32 = 128;

/// Each move multiplies the horizon by this.
const GROWTH: u32 = 4;

/// With this many chunks for each node below the horizon, hardly any node would be spared.
const CHUNKS_FOR_A_NODE_MAX: u32 = 4;

/// Chunks that take longer than this are not worth keeping most of the cluster idle for.
const HORIZON_TIMEOUT: Duration = Duration::from_secs(2);

/// The job state's horizon, in the form that the coordinator needs.
pub(super) struct RampUp {
    /// The chunks below the horizon. `None` once there is no horizon.
    within: Option<Label>,
    /// When the horizon moves out, unless an answer moves it first.
    moves_at: Time,
}

impl RampUp {
    pub(super) fn new(now: Time, spec: &JobSpec, horizon: Option<u32>) -> RampUp {
        let below = |horizon: u32| spec.scan.in_order().take(horizon as usize).map(|chunk| chunk.id).collect();
        RampUp { within: horizon.map(below), moves_at: now + HORIZON_TIMEOUT }
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.within.is_some()
    }

    /// Whether `task` has anything to do yet.
    pub(super) fn is_due(&self, task: &MapTask) -> bool {
        task.is_recompute() || self.within.as_ref().is_none_or(|within| !task.todo.intersection(within).is_empty())
    }

    /// Brings in the nodes that have something to do. After the ramp-up that is all nodes, since any may be needed.
    pub(super) fn enlist(&self, state: &JobState, peers: &mut Peers) {
        if !self.is_under_way() {
            return peers.enlist(|_| true);
        }
        let mappers = state.map_tasks.iter().filter(|task| self.is_due(task)).map(|task| task.node);
        let reducers = state.reduce_tasks.iter().map(|task| task.node);
        let wanted: BTreeSet<NodeId> = mappers.chain(reducers).chain([peers.me()]).collect();
        peers.enlist(|node| wanted.contains(&node));
    }

    /// Moves the horizon out after each answer or timeout, and removes it after a usable answer.
    pub(super) fn move_horizon(&mut self, now: Time, spec: &JobSpec, writer: &mut StateWriter, was_answered: bool) {
        if !self.is_under_way() || now < self.moves_at && !was_answered {
            return;
        }
        let state = writer.edit();
        let further = state.horizon.map(|horizon| horizon * GROWTH).filter(|_| !state.usable);
        state.horizon = further.filter(|&horizon| spares_nodes(horizon, spec, state.map_tasks.len()));
        *self = RampUp::new(now, spec, state.horizon);
    }
}

/// The horizon that a new job starts with, if it gives estimates and the cluster is large enough to gain from one.
pub(super) fn first_horizon(spec: &JobSpec, nodes: usize) -> Option<u32> {
    let is_estimated = !spec.blocking && spec.continuous.is_none();
    Some(FIRST_HORIZON).filter(|&horizon| is_estimated && spares_nodes(horizon, spec, nodes))
}

fn spares_nodes(horizon: u32, spec: &JobSpec, nodes: usize) -> bool {
    horizon < spec.scan.len().min(CHUNKS_FOR_A_NODE_MAX * nodes as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MapPurpose;
    use crate::coordinator::fixtures::{at, batch_spec, chunks, node, stored_writer};

    #[test]
    fn a_map_task_past_the_horizon_waits_until_the_horizon_times_out() {
        let spec = batch_spec();
        let mut writer = stored_writer(&spec);
        writer.edit().horizon = Some(4);
        writer.edit().add_map_task(node(1), chunks(4..10), MapPurpose::Advance { attempt: 0, speculated: false });
        let mut ramp_up = RampUp::new(at(0), &spec, Some(4));
        for (now, is_due) in [(HORIZON_TIMEOUT / 2, false), (HORIZON_TIMEOUT, true)] {
            ramp_up.move_horizon(now, &spec, &mut writer, false);
            assert_eq!(ramp_up.is_due(&writer.state().map_tasks[0]), is_due);
        }
    }
}
