//! How long a reducer that is being rebuilt waits for saved state.

use std::collections::BTreeSet;
use std::time::Duration;

use super::FetchSource;
use crate::spec::REPORT_PERIOD;
use crate::{Assignment, Health, Time};

/// One round of fetches.
pub(super) struct Search {
    pub(super) since: Time,
    /// Whether the search has gone past the checkpoint, to the holders of shuffle data.
    pub(super) among_shuffle_holders: bool,
    pub(super) awaited: BTreeSet<FetchSource>,
    /// How long each reply took.
    pub(super) replies: Vec<Duration>,
}

impl Search {
    /// Whether to stop waiting, and have what is still missing mapped again.
    ///
    /// A holder that is merely late is waited for, like any other slow node: to map its chunks again would add load
    /// just when the cluster is short of time. But if most of the cut is still missing when three quarters of the
    /// holders have replied, the rest cannot avert a long recomputation, and it had better start.
    ///
    /// A starved holder has no allowance, and holds a refresh up only briefly. What it sends later is still folded. A
    /// search that `is_patient` waits for it too: a blocking job has no refresh to be late for, and a program that is not
    /// deterministic would fail.
    pub(super) fn is_over(
        &self,
        now: Time,
        is_patient: bool,
        assignment: &Assignment,
        health: &Health,
        is_most_missing: bool,
    ) -> bool {
        let waits_for_starved = is_patient || now - self.since <= health.timeouts().starvation;
        let is_worth_waiting_for = |source: &FetchSource| match source {
            FetchSource::Checkpoint => true,
            FetchSource::Retained(node) if !waits_for_starved && assignment.starved_holders.contains(node) => false,
            FetchSource::Retained(node) => assignment.shuffle_holders.contains(node),
        };
        // The holders' load is not known here, so it is taken to be like this node's.
        let waited = (now - self.since) / health.own_allowance();
        let median = self.replies.get((self.replies.len() + self.awaited.len()) / 2);
        let is_futile = is_most_missing && self.replies.len() >= 3 * self.awaited.len();
        !self.awaited.iter().any(is_worth_waiting_for)
            || median.is_some_and(|&median| waited > health.timeouts().for_straggler(median, 0))
            || is_futile && self.replies.last().is_some_and(|&slowest| waited > REPORT_PERIOD.max(slowest * 5))
    }
}
