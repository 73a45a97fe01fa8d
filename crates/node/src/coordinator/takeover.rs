//! Takes over jobs that have lost their coordinator, and cleans up after jobs that have ended.
//!
//! [`Succession`] decides which jobs this node is responsible for, and what each needs. This module reads the hints,
//! job states and leases that it decides from, and carries its steps out.

use std::sync::Arc;
use std::time::Duration;

use chrono::{TimeDelta, Utc};
use firstlight_model::{Failure, JobId};
use firstlight_protocol::{JobState, Reason, Succession, TakeoverStep, Watchlist};
use firstlight_storage::meta::Version;
use firstlight_storage::streams::Streams;
use futures::StreamExt;
use tokio::time::sleep;

use super::registry::{Claim, CoordinatorInput, CoordinatorRegistry};
use super::runner::CoordinatorRunner;
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::{Hint, JobRecords, Stored};
use crate::cluster::versions;
use crate::jobs::job::{Jobs, summary};
use crate::jobs::output;
use crate::metrics::Metrics;
use crate::streams::continuous;

const PERIOD: Duration = Duration::from_millis(500);
const JOBS_AT_ONCE: usize = 16;

/// A submit writes the hint and the plan concurrently. A hint that has had no plan for this long is from a failed
/// submit.
const PLAN_TIMEOUT: TimeDelta = TimeDelta::hours(1);

/// Finds jobs that have lost their coordinator, and starts one here if this node is the successor.
pub(crate) struct Takeover {
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) registry: Arc<CoordinatorRegistry>,
    pub(crate) runner: Arc<CoordinatorRunner>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) lifecycle: Lifecycle,
}

impl Takeover {
    /// Checks each job that this node is responsible for, periodically and whenever the members, hints or suspects
    /// change.
    pub(crate) async fn take_over_orphans(self: Arc<Self>) {
        let (mut member_changes, mut hint_changes) = (self.membership.changes(), self.records.hint_changes());
        let (mut health_changes, watch) = (self.health.changes(), self.health.watch());
        loop {
            let (members, health) = (self.membership.members(), health_changes.borrow_and_update().clone());
            let succession = Succession { me: self.membership.id(), members: members.sorted_ids(), health: &health };
            let (mut mine, mut watchlist) = (self.records.hints(), Watchlist::default());
            mine.iter().for_each(|(&job, hint)| succession.watch(job, hint.value.coordinator, &mut watchlist));
            watch.set(watchlist);
            mine.retain(|&job, hint| succession.is_responsible(job, hint.value.coordinator));
            let check_job = async |(job, hint)| {
                if let Err(failure) = self.check_job(job, hint).await {
                    tracing::warn!(%job, %failure, "cannot check whether a job needs a coordinator; will try again");
                }
            };
            futures::stream::iter(mine).for_each_concurrent(JOBS_AT_ONCE, check_job).await;

            tokio::select! {
                Ok(()) = member_changes.changed() => {}
                Ok(()) = hint_changes.changed() => {}
                Ok(()) = health_changes.changed() => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    /// Takes over a job that its coordinator handed to this node. If this fails, the periodic check tries again.
    pub(crate) async fn take_over(self: Arc<Self>, job: JobId) {
        if let Some(hint) = self.records.hints().remove(&job)
            && let Err(failure) = self.check_job(job, hint).await
        {
            tracing::warn!(%job, %failure, "cannot take a job over; will try again");
        }
    }

    /// Does whatever a job needs: nothing, a corrected hint, a new coordinator here, or a clean-up.
    async fn check_job(self: &Arc<Self>, job: JobId, hint: Stored<Hint>) -> Result<(), Failure> {
        let Takeover { records, membership, .. } = &**self;
        let id = membership.id();
        let Some(claim) = Claim::new(&self.registry, job) else {
            // The job is already claimed here, so at most its hint needs correcting.
            return if hint.value.coordinator == id { Ok(()) } else { records.hint(job, Some(hint.version), id).await };
        };
        let job_state = records.job_state(job).await?;
        let (members, health) = (membership.members(), self.health.current());
        let succession = Succession { me: id, members: members.sorted_ids(), health: &health };
        let reason = match succession.next_step(hint.value.coordinator, job_state.as_ref().map(|it| &it.value)) {
            TakeoverStep::CleanUp => {
                if let Some(ended) = job_state {
                    self.start_clean_up(claim, job, ended.value, hint.version);
                }
                return Ok(());
            }
            TakeoverStep::CheckLease(coordinator) if membership.is_alive(coordinator).await? => {
                let hint_is_current = coordinator == hint.value.coordinator;
                return if hint_is_current { Ok(()) } else { records.hint(job, Some(hint.version), coordinator).await };
            }
            TakeoverStep::CheckLease(_) => Some(Reason::LeaseExpired),
            TakeoverStep::TakeOver(reason) => reason,
        };
        let Some((build, plan)) = records.plan_and_build(job).await? else {
            return if Utc::now() - hint.value.written > PLAN_TIMEOUT {
                records.clean_up_ended(job, hint.version).await
            } else {
                Ok(())
            };
        };
        tracing::info!(%job, reason = reason.map(Reason::name), "taking a job over");
        self.metrics.jobs_taken_over.inc();
        // This build cannot run the job. The coordinator still starts, in order to store the failure.
        if let Some(why) = versions::build_mismatch(&build) {
            self.registry.tell(job, CoordinatorInput::Fail(why));
        }
        self.runner.take_over(claim, self.jobs.share(job, Arc::new(plan)), job_state, reason);
        records.hint(job, Some(hint.version), id).await
    }

    /// A bad disk can stall a clean-up, so it runs in the background, where it delays no takeover. It holds the claim,
    /// so only one runs at a time.
    fn start_clean_up(self: &Arc<Self>, claim: Claim, job: JobId, ended: JobState, hint: Version) {
        let takeover = self.clone();
        self.lifecycle.spawn(async move {
            if let Err(failure) = takeover.clean_up(job, &ended, hint).await {
                tracing::warn!(%job, %failure, "cannot clean up after a job; will try again");
            }
            drop(claim);
        });
    }

    /// Completes an ended job: puts its output in place, unpins its stream, records its end and removes its hint.
    async fn clean_up(&self, job: JobId, ended: &JobState, hint: Version) -> Result<(), Failure> {
        let Takeover { records, membership, .. } = self;
        if let Some(plan) = records.plan(job).await? {
            // The coordinator may have died between its commit and its rename, with no client there to finish that.
            if let Err(failure @ Failure::Transient(_)) = output::finalize(&plan, ended).await {
                return Err(failure);
            }
            continuous::release(&self.streams, job, &plan).await?;
            records.store_ended(job, summary(job, &plan, ended, &membership.members())).await?;
        }
        // The hint goes last, so that a clean-up that is interrupted is tried again.
        records.clean_up_ended(job, hint).await
    }
}
