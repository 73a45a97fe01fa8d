//! How long a job's clients waited for its first answers, for the metrics.

use chrono::Utc;
use firstlight_model::Plan;
use firstlight_protocol::{JobState, Verdict};

use crate::metrics::Metrics;

/// Which waits are still to be counted. Each is counted by whichever coordinator ends it, from the job's submit.
pub(super) struct Waits {
    for_first: bool,
    for_settled: bool,
}

impl Waits {
    pub(super) fn of(plan: &Plan, stored: Option<&JobState>) -> Waits {
        let is_early = !plan.options.blocking;
        Waits {
            for_first: is_early && stored.is_none_or(|job_state| job_state.commit.seq == 0),
            for_settled: is_early && stored.is_none_or(|job_state| !job_state.usable),
        }
    }

    pub(super) fn on_answer(&mut self, verdict: Verdict, is_exact: bool, plan: &Plan, metrics: &Metrics) {
        let waited_seconds = (Utc::now() - plan.submitted).as_seconds_f64().max(0.0);
        if verdict != Verdict::NoAnswer && std::mem::take(&mut self.for_first) {
            metrics.first_estimate_seconds.observe(waited_seconds);
        }
        let is_good = is_exact || matches!(verdict, Verdict::Usable | Verdict::Sufficient);
        if is_good && std::mem::take(&mut self.for_settled) {
            metrics.usable_estimate_seconds.observe(waited_seconds);
        }
    }
}
