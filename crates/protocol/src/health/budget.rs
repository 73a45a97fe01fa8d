//! Bounds how many nodes a job may leave for being slow.
//!
//! A rebuild slows the nodes that take part in it, so that they look like stragglers in turn. Without a bound, one
//! move can set off hundreds. Leaving a dead node draws on no budget, since waiting for it cannot help.

use std::time::Duration;

use crate::Time;

/// In one period a job may leave one node in this many,
const ONE_IN: usize = 8;
/// or this many, however small the cluster is.
const NODES_MIN: usize = 2;

/// A sliding window of the times at which a job left a straggler.
#[derive(Default)]
pub(super) struct MoveBudget {
    spent_at: Vec<Time>,
}

impl MoveBudget {
    /// Spends one move, if a job on this many `nodes` has any left in the current `period`.
    pub(super) fn try_spend(&mut self, now: Time, period: Duration, nodes: usize) -> bool {
        self.spent_at.retain(|&at| now - at < period);
        let has_room = self.spent_at.len() < (nodes / ONE_IN).max(NODES_MIN);
        if has_room {
            self.spent_at.push(now);
        }
        has_room
    }
}
