//! Finding jobs that have no coordinator, and giving them one; and clearing up after those that have ended.
//!
//! Each hint is one node's to look after: the node that it names, or that node's successor once it has lost its lease.
//! A lease takes seconds to run out, so the successor steps in sooner if the node is gone, or if two nodes find it silent.
//! Two nodes may for a moment both believe that it is theirs. The fence on the job state lets only one of them act.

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
use crate::cluster::records::{Hint, Records, Stored};
use crate::cluster::suspicion::Suspicion;
use crate::cluster::versions;
use crate::jobs::job::{Jobs, summary};
use crate::jobs::output;
use crate::metrics::Metrics;
use crate::streams::continuous;

const PERIOD: Duration = Duration::from_millis(500);
const JOBS_AT_ONCE: usize = 16;

/// A hint is written beside its plan, not after it. One that has had no plan for this long will never get one.
const PLAN_WAIT: TimeDelta = TimeDelta::hours(1);

/// Finds jobs that have lost their coordinator, and starts one here if this node is the successor.
pub(crate) struct Takeover {
    pub(crate) membership: Membership,
    pub(crate) suspicion: Arc<Suspicion>,
    pub(crate) records: Arc<Records>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) exchange: Exchange,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) registry: Arc<CoordinatorRegistry>,
    pub(crate) runner: Arc<CoordinatorRunner>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) lifecycle: Lifecycle,
}

impl Takeover {
    pub(crate) async fn take_over_orphans(self: Arc<Self>) {
        let (mut member_changes, mut hint_changes) = (self.membership.changes(), self.records.hint_changes());
        let mut suspect_changes = self.suspicion.suspects();
        loop {
            let suspects = suspect_changes.borrow_and_update().clone();
            let members = self.membership.members().ids();
            let responsive: Vec<NodeId> = members.iter().copied().filter(|node| !suspects.contains_key(node)).collect();
            let guardian = |job, named| match responsive.contains(&named) {
                true => Some(named),
                false => successor(job, &responsive),
            };
            let mut mine = Vec::new();
            for (job, hint) in self.records.hints() {
                match guardian(job, hint.value.coordinator) {
                    Some(node) if node == self.membership.id() => mine.push((job, hint)),
                    // Nodes often fail together, and then the job is the next successor's.
                    Some(node) if node != hint.value.coordinator => self.exchange.probe(node),
                    _ => {}
                }
            }
            let look_after = async |(job, hint)| {
                if let Err(failure) = self.look_after(job, hint).await {
                    tracing::warn!(%job, %failure, "cannot look after a job; will try again");
                }
            };
            futures::stream::iter(mine).for_each_concurrent(JOBS_AT_ONCE, look_after).await;

            tokio::select! {
                Ok(()) = member_changes.changed() => {}
                Ok(()) = hint_changes.changed() => {}
                Ok(()) = suspect_changes.changed() => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    /// Takes a job that was handed to this node, without waiting for its hint to say so. If this fails, the hint will.
    pub(crate) async fn take_over(self: Arc<Self>, job: JobId) {
        if let Some(hint) = self.records.hints().remove(&job)
            && let Err(failure) = self.look_after(job, hint).await
        {
            tracing::warn!(%job, %failure, "cannot take a job over; will try again");
        }
    }

    async fn look_after(self: &Arc<Self>, job: JobId, hint: Stored<Hint>) -> Result<(), Failure> {
        let Takeover { records, membership, .. } = &**self;
        let id = membership.id();
        let Some(claim) = Claim::new(&self.registry, job) else {
            // This node coordinates it already, or is clearing up after it.
            return if hint.value.coordinator == id { Ok(()) } else { records.hint(job, Some(hint.version), id).await };
        };
        let mut job_state = records.job_state(job).await?;
        if let Some(ended) = job_state.take_if(|job_state| job_state.value.ending.is_some()) {
            // A bad disk can hold this up for long, and orphans must not wait for it. The claim keeps it to one try at a time.
            let takeover = self.clone();
            self.lifecycle.spawn(async move {
                if let Err(failure) = takeover.clear_up(job, &ended.value, hint.version).await {
                    tracing::warn!(%job, %failure, "cannot clear up after a job; will try again");
                }
                drop(claim);
            });
            return Ok(());
        }
        let coordinator = job_state.as_ref().map_or(hint.value.coordinator, |job_state| job_state.value.coordinator);
        let is_early = job_state.as_ref().is_some_and(|job_state| job_state.value.may_be_taken_early())
            && self.is_absent(job, coordinator).await;
        if coordinator != id && !is_early && membership.is_alive(coordinator).await? {
            let is_right = coordinator == hint.value.coordinator;
            return if is_right { Ok(()) } else { records.hint(job, Some(hint.version), coordinator).await };
        }
        let Some((build, plan)) = records.plan_and_build(job).await? else {
            return if Utc::now() - hint.value.written > PLAN_WAIT {
                records.tidy(job, hint.version).await
            } else {
                Ok(())
            };
        };
        tracing::info!(%job, from = %coordinator, "taking a job over");
        self.metrics.jobs_taken_over.inc();
        if let Some(why) = versions::objection(&build) {
            self.registry.tell(job, CoordinatorInput::Fail(why));
        }
        self.runner.start(claim, self.jobs.share(job, Arc::new(plan)), job_state);
        records.hint(job, Some(hint.version), id).await
    }

    async fn is_absent(&self, job: JobId, coordinator: NodeId) -> bool {
        let trouble = self.suspicion.suspects().borrow().get(&coordinator).copied();
        match trouble {
            Some(PeerFailure::Gone) => true,
            Some(PeerFailure::Silent) => self.suspicion.is_confirmed_by_peers(job, coordinator).await,
            None => false,
        }
    }

    async fn clear_up(&self, job: JobId, ended: &JobState, hint: Version) -> Result<(), Failure> {
        let Takeover { records, membership, .. } = self;
        if let Some(plan) = records.plan(job).await? {
            // The coordinator may have died between its commit and its rename, with no client there to finish that.
            if let Err(failure @ Failure::Transient(_)) = output::settle(&plan, ended).await {
                return Err(failure);
            }
            continuous::release(&self.streams, job, &plan).await?;
            records.note_end(job, summary(job, &plan, ended, &membership.members())).await?;
        }
        records.tidy(job, hint).await
    }
}
