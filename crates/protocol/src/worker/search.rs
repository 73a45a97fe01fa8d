//! How long a reducer that is being rebuilt waits for saved state.

use std::collections::BTreeSet;
use std::time::Duration;

use super::FetchSource;
use crate::spec::REPORT_PERIOD;
use crate::{Assignment, Health, JobSpec, Time, is_large_cluster};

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
    /// Whether a wide opening's search has heard from three quarters of the holders, and has given the rest a moment. Other nodes
    /// cache their lanes, and map them again in far less time than it takes to find a holder dead.
    pub(super) fn is_over_in_sample(&self, now: Time, spec: &JobSpec, assignment: &Assignment) -> bool {
        let is_in_sample = assignment.horizon.is_some() && spec.opens_with_sample() && !spec.is_program;
        let most_replied_after = self.replies.get((self.replies.len() + self.awaited.len()) * 3 / 4);
        is_in_sample
            && is_large_cluster(assignment.width as usize)
            && most_replied_after.is_some_and(|&after| now - self.since > after + REPORT_PERIOD)
    }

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
