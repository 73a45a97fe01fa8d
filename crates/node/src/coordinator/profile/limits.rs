//! An operator's limits on a job's time and CPU.

use std::time::Duration;

use firstlight_model::Plan;
use firstlight_model::profile::Profile;
use humantime::format_duration;

/// The limits of the jobs that this node coordinates.
#[derive(Clone, Copy)]
pub(crate) struct JobLimits {
    pub(crate) time: Option<Duration>,
    pub(crate) cpu: Option<Duration>,
}

impl JobLimits {
    /// The error of a job that has passed a limit. Continuous jobs never end, and the builds of samples are no user's.
    pub(super) fn excess(self, plan: &Plan, profile: &Profile) -> Option<String> {
        if plan.continuous.is_some() || plan.work.is_upkeep() {
            return None;
        }
        let used = [(self.time, profile.elapsed_us, "time"), (self.cpu, profile.total.cpu_us.total(), "cpu")];
        used.into_iter().find_map(|(limit, used_us, what)| {
            let limit = format_duration(limit.filter(|&limit| Duration::from_micros(used_us) > limit)?);
            Some(format!(
                "the job passed the cluster's limit of {limit} (--max-job-{what}). `firstlight progress` shows where \
                 its time went. Read less, stop at an estimate with until_error, or ask an operator to raise the limit"
            ))
        })
    }
}
