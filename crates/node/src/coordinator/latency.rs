//! Measures the time from a job's submit to its first estimate, and to its first usable estimate.

use chrono::Utc;
use firstlight_model::Plan;
use firstlight_protocol::JobState;

use super::events::ArrowAnswer;
use crate::metrics::Metrics;

/// The latencies that have yet to be recorded. They are measured from the submit time in the plan, so a successor can
/// record those that its predecessor did not.
pub(super) struct LatencyTimers {
    first_pending: bool,
    usable_pending: bool,
}

impl LatencyTimers {
    /// The timers for a coordinator that starts from the job state `stored`.
    pub(super) fn of(plan: &Plan, stored: Option<&JobState>) -> LatencyTimers {
        let gives_estimates = !plan.options.blocking;
        LatencyTimers {
            first_pending: gives_estimates && stored.is_none_or(|job_state| job_state.commit.seq == 0),
            usable_pending: gives_estimates && stored.is_none_or(|job_state| !job_state.usable),
        }
    }

    /// Records the latencies that this answer ends.
    pub(super) fn on_answer(&mut self, answer: &ArrowAnswer, plan: &Plan, metrics: &Metrics) {
        // The submit time may come from another node's clock, so the difference can be negative.
        let waited_seconds = (Utc::now() - plan.submitted).as_seconds_f64().max(0.0);
        if std::mem::take(&mut self.first_pending) {
            metrics.first_estimate_seconds.observe(waited_seconds);
        }
        // The exact answer has no `usable`, and ends the wait if no estimate has.
        if answer.usable != Some(false) && std::mem::take(&mut self.usable_pending) {
            metrics.usable_estimate_seconds.observe(waited_seconds);
        }
    }
}
