//! Connects one coordinator's event loop to its job's profile.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::Stats;
use firstlight_model::profile::NodeUsage;
use firstlight_model::{NodeId, WindowId};
use firstlight_protocol::{Coordinator, JobState};

use super::lag::Lag;
use super::limits::JobLimits;
use super::profiler::Profiler;
use crate::cluster::clock::MonotonicClock;
use crate::cluster::membership::Membership;
use crate::coordinator::registry::Claim;
use crate::jobs::job::Job;

/// The profile of a job that this node coordinates.
pub(in crate::coordinator) struct ProfileKeeper {
    job: Arc<Job>,
    clock: MonotonicClock,
    membership: Membership,
    limits: JobLimits,
    profiler: Profiler,
    lag: Lag,
}

impl ProfileKeeper {
    /// Takes the profile out of the `stored` job state, if there is one, since the state machine has no use for it.
    pub(in crate::coordinator) fn new(
        job: &Arc<Job>,
        (clock, membership, limits): (MonotonicClock, &Membership, JobLimits),
        mut stored: Option<&mut JobState>,
    ) -> ProfileKeeper {
        let profile = stored.as_mut().and_then(|it| it.profile.take());
        let windows = stored.and_then(|it| it.window_progress.as_ref());
        let lag = profile.as_ref().zip(windows).map_or_else(Lag::default, |(stored, windows)| {
            let [age, lag] = [stored.profile.elapsed_us, stored.profile.lag_us.unwrap_or(0)].map(Duration::from_micros);
            Lag::resuming(age, lag, windows.first_unpublished)
        });
        let profiler = Profiler::new(clock.now(), &job.plan, profile);
        ProfileKeeper { job: job.clone(), clock, membership: membership.clone(), limits, profiler, lag }
    }

    pub(in crate::coordinator) fn on_usage(&mut self, from: NodeId, used: Option<Box<NodeUsage>>) {
        used.into_iter().for_each(|used| self.profiler.on_usage(self.clock.now(), from, *used));
    }

    /// Enforces the operator's limits, and follows a continuous job's lag. `first_open` is that window of its stream.
    pub(in crate::coordinator) fn tick(&mut self, job: &mut Coordinator, claim: &Claim, first_open: Option<WindowId>) {
        let totals = self.profiler.totals(self.clock.now());
        if let Some(why) = self.limits.excess(&self.job.plan, totals) {
            job.fail(why);
        }
        if let Some(windows) = &job.job_state().window_progress {
            let (age, first_open) = (Duration::from_micros(totals.elapsed_us), first_open.unwrap_or(WindowId::MIN));
            let lag = self.lag.advance(age, first_open, windows.first_unpublished);
            if self.profiler.set_lag(lag) {
                claim.set_lag(lag);
            }
        }
    }

    /// Notes that an estimate is being shown, and completes its `stats`.
    pub(in crate::coordinator) fn on_estimate(&mut self, is_usable: bool, stats: Stats) -> Stats {
        self.profiler.on_estimate(self.clock.now(), is_usable);
        Stats { cpu_ms: Some(self.profiler.totals(self.clock.now()).cpu_ms()), ..stats }
    }

    /// Puts the profile into a job state that is about to be stored.
    pub(in crate::coordinator) fn fill_in(&mut self, job_state: &mut JobState) {
        let (now, me) = (self.clock.now(), self.membership.id());
        let is_last = job_state.ending.is_some() || job_state.coordinator != me;
        self.profiler.on_usage(now, me, self.job.meter.read());
        job_state.profile = Some(self.profiler.for_job_state(now, &self.membership.members(), is_last));
    }
}
