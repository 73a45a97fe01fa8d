//! Reducers on a node that gets far less of its processors than it asks for.
//!
//! Other slowness is judged by how long most reducers take, and a job with one or two has no such majority. Nor can time
//! alone tell a slow node from a large partition, which is why patience has to grow. A node's own
//! [slowdown](crate::Report::slowdown) says nothing of the work, so it needs neither.

use std::time::Duration;

use super::Coordinator;
use crate::{ReduceTask, Time};

/// A node is starved if its slowdown is at least this, and this many times the usual one.
const SLOWDOWN_MIN: u32 = 6;
const TIMES_THE_USUAL: u32 = 4;

/// It keeps its reducers until an answer is this late. A partition that spills much could slow any node, so each move
/// makes this four times as long.
const LATENESS: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) fn starved_reduce_tasks(&self, now: Time) -> Vec<ReduceTask> {
        let slowdown =
            |reduce_task: &ReduceTask| self.peers.report(reduce_task.node).map_or(0, |report| report.slowdown);
        let is_late =
            |reduce_task: &&ReduceTask| self.lateness(now) > LATENESS * 4u32.pow(reduce_task.slow_moves.min(6));
        let mut starved: Vec<ReduceTask> = self
            .job_state
            .reduce_tasks
            .iter()
            .filter(is_late)
            .filter(|reduce_task| slowdown(reduce_task) >= SLOWDOWN_MIN)
            .copied()
            .collect();
        if !starved.is_empty() {
            let usual = self.peers.usual_slowdown(now);
            starved.retain(|reduce_task| usual.is_some_and(|usual| slowdown(reduce_task) / TIMES_THE_USUAL >= usual));
        }
        starved
    }
}
