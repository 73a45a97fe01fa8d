//! Takes over jobs that have lost their coordinator, and cleans up after jobs that have ended.
//!
//! Each running job has a hint in the metadata store, which names its coordinator. One node is responsible for the job:
//! the node that the hint names, or its successor if that node is suspected or has lost its lease. A lease takes
//! seconds to expire, so the successor acts sooner if the coordinator's process is dead, or if two nodes find it
//! silent.
//!
//! Invariant: hints affect only speed. Two nodes may briefly both take a job over, and the conditional write of the job
//! state then fences one of them.

use std::sync::Arc;
use std::time::Duration;

use chrono::{TimeDelta, Utc};
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::{JobState, successor};
use firstlight_storage::meta::Version;
use firstlight_storage::streams::Streams;
use firstlight_transport::{Exchange, PeerFailure};
use futures::StreamExt;
use tokio::time::sleep;

use super::registry::{Claim, CoordinatorInput, CoordinatorRegistry};
use super::runner::CoordinatorRunner;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::{Hint, JobRecords, Stored};
use crate::cluster::suspicion::Suspicion;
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
    pub(crate) suspicion: Arc<Suspicion>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) exchange: Exchange,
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
        let mut suspect_changes = self.suspicion.suspects();
        loop {
            let suspects = suspect_changes.borrow_and_update().clone();
            let members = self.membership.members().ids();
            let responsive: Vec<NodeId> = members.iter().copied().filter(|node| !suspects.contains_key(node)).collect();
            let responsible_node = |job, named| match responsive.contains(&named) {
                true => Some(named),
                false => successor(job, &responsive),
            };
            let mut mine = Vec::new();
            for (job, hint) in self.records.hints() {
                match responsible_node(job, hint.value.coordinator) {
                    Some(node) if node == self.membership.id() => mine.push((job, hint)),
                    // Failures are often correlated. Probe the successor: if it is dead too, the job may fall to this
                    // node.
                    Some(node) if node != hint.value.coordinator => self.exchange.probe(node),
                    _ => {}
                }
            }
            let check_job = async |(job, hint)| {
                if let Err(failure) = self.check_job(job, hint).await {
                    tracing::warn!(%job, %failure, "cannot check whether a job needs a coordinator; will try again");
                }
            };
            futures::stream::iter(mine).for_each_concurrent(JOBS_AT_ONCE, check_job).await;

            tokio::select! {
                Ok(()) = member_changes.changed() => {}
                Ok(()) = hint_changes.changed() => {}
                Ok(()) = suspect_changes.changed() => {}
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
        let mut job_state = records.job_state(job).await?;
        if let Some(ended) = job_state.take_if(|job_state| job_state.value.ending.is_some()) {
            // A bad disk can stall a clean-up, so it runs in the background, where it delays no takeover. It holds the
            // claim, so only one runs at a time.
            let takeover = self.clone();
            self.lifecycle.spawn(async move {
                if let Err(failure) = takeover.clean_up(job, &ended.value, hint.version).await {
                    tracing::warn!(%job, %failure, "cannot clean up after a job; will try again");
                }
                drop(claim);
            });
            return Ok(());
        }
        // The job state is authoritative. The hint counts only until a first job state is stored.
        let coordinator = job_state.as_ref().map_or(hint.value.coordinator, |job_state| job_state.value.coordinator);
        let is_early = job_state.as_ref().is_some_and(|job_state| job_state.value.may_be_taken_early())
            && self.is_absent(job, coordinator).await;
        // The cached membership may be stale, so read the coordinator's lease from the store before replacing it.
        if coordinator != id && !is_early && membership.is_alive(coordinator).await? {
            let hint_is_current = coordinator == hint.value.coordinator;
            return if hint_is_current { Ok(()) } else { records.hint(job, Some(hint.version), coordinator).await };
        }
        let Some((build, plan)) = records.plan_and_build(job).await? else {
            return if Utc::now() - hint.value.written > PLAN_TIMEOUT {
                records.clean_up_ended(job, hint.version).await
            } else {
                Ok(())
            };
        };
        tracing::info!(%job, from = %coordinator, "taking a job over");
        self.metrics.jobs_taken_over.inc();
        // This build cannot run the job. The coordinator still starts, in order to store the failure.
        if let Some(why) = versions::build_mismatch(&build) {
            self.registry.tell(job, CoordinatorInput::Fail(why));
        }
        self.runner.start(claim, self.jobs.share(job, Arc::new(plan)), job_state);
        records.hint(job, Some(hint.version), id).await
    }

    /// Whether the coordinator can be presumed lost before its lease expires. Silence needs another node's
    /// confirmation, since this node may be the one that is cut off.
    async fn is_absent(&self, job: JobId, coordinator: NodeId) -> bool {
        let peer_failure = self.suspicion.suspects().borrow().get(&coordinator).copied();
        match peer_failure {
            Some(PeerFailure::Gone) => true,
            Some(PeerFailure::Silent) => self.suspicion.is_confirmed_by_peers(job, coordinator).await,
            None => false,
        }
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
