//! How a job begins on a large cluster: with only the nodes that hold its first blocks.
//!
//! An estimate needs a hundred or so blocks, however large the table. So at first only the chunks below a *horizon* in
//! the planned order are mapped, and a node that has none of those does not hear of the job. The horizon moves out until
//! the estimate is good, or nearly every node has a part. `journal/35-the-opening.md` has the measurements.
//!
//! All map tasks are dealt from the start. The horizon decides only when their nodes are told.

use std::collections::BTreeSet;
use std::time::Duration;

use firstlight_model::{Label, NodeId};

use super::Coordinator;
use crate::{JobSpec, MapPurpose, MapTask, Time};

/// Most estimates are usable after this many blocks, and on a large cluster they take no longer than one.
const FIRST_HORIZON: u32 = 128;

const GROWTH: u32 = 4;

/// With this many chunks for each node, hardly any node would be spared.
const CHUNKS_FOR_A_NODE_MAX: u32 = 4;

/// Chunks that take longer than this are not worth keeping most of the cluster idle for.
const HORIZON_LIFE: Duration = Duration::from_secs(2);

/// The job state's horizon, as the coordinator works with it.
pub(super) struct Opening {
    /// The chunks below it.
    within: Label,
    /// When it moves out, unless an answer moves it first.
    ends_at: Time,
}

impl Opening {
    pub(super) fn new(now: Time, spec: &JobSpec, horizon: u32) -> Opening {
        let within = spec.scan.in_order().take(horizon as usize).map(|chunk| chunk.id).collect();
        Opening { within, ends_at: now + HORIZON_LIFE }
    }
}

pub(super) fn first_horizon(spec: &JobSpec, nodes: usize) -> Option<u32> {
    let is_estimated = !spec.blocking && spec.continuous.is_none();
    Some(FIRST_HORIZON).filter(|&horizon| is_estimated && spares_nodes(horizon, spec, nodes))
}

fn spares_nodes(horizon: u32, spec: &JobSpec, nodes: usize) -> bool {
    horizon < spec.scan.len().min(CHUNKS_FOR_A_NODE_MAX * nodes as u32)
}

impl Coordinator {
    /// Whether `map_task` has anything to do yet.
    pub(super) fn is_due(&self, map_task: &MapTask) -> bool {
        matches!(map_task.purpose, MapPurpose::Recompute(_))
            || self.opening.as_ref().is_none_or(|opening| !map_task.todo.intersection(&opening.within).is_empty())
    }

    /// Brings in the nodes that have something to do. Once the job has opened, that is all: any may be needed.
    pub(super) fn enlist(&mut self) {
        if self.opening.is_none() {
            return self.peers.enlist(|_| true);
        }
        let mappers =
            self.job_state.map_tasks.iter().filter(|map_task| self.is_due(map_task)).map(|map_task| map_task.node);
        let wanted: BTreeSet<NodeId> =
            mappers.chain(self.job_state.reduce_tasks.iter().map(|reduce_task| reduce_task.node)).collect();
        self.peers.enlist(|node| node == self.me || wanted.contains(&node));
    }

    /// Moves the horizon out after each answer, and lifts it after a good one.
    pub(super) fn move_horizon(&mut self, now: Time, was_answered: bool) {
        if self.opening.as_ref().is_none_or(|opening| now < opening.ends_at && !was_answered) {
            return;
        }
        let further = self.job_state.horizon.map(|horizon| horizon * GROWTH).filter(|_| !self.job_state.usable);
        self.job_state.horizon =
            further.filter(|&horizon| spares_nodes(horizon, &self.spec, self.job_state.map_tasks.len()));
        self.opening = self.job_state.horizon.map(|horizon| Opening::new(now, &self.spec, horizon));
        self.changed = true;
    }
}
