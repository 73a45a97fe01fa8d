//! Takes over jobs that have lost their coordinator, and cleans up after jobs that have ended.
//!
//! [`Succession`] decides which jobs this node is responsible for, and what each needs. This module reads the hints,
//! job states and leases that it decides from, and carries its steps out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::{TimeDelta, Utc};
use firstlight_model::{Failure, JobId};
use firstlight_protocol::{JobState, Reason, Shard, Succession, TakeoverStep, Watchlist};
use firstlight_storage::meta::Version;
use firstlight_storage::output::Publication;
use firstlight_storage::streams::Streams;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::registry::{Claim, CoordinatorInput, CoordinatorRegistry};
use super::relief;
use super::runner::CoordinatorRunner;
use crate::cluster::clock::ClusterClock;
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::{Hint, HintWatch, JobCosts, JobRecords, Stored};
use crate::cluster::versions;
use crate::jobs::job::{Job, Jobs, short_summary};
use crate::jobs::output;
use crate::jobs::saving::Saver;
use crate::metrics::Metrics;
use crate::streams::continuous;

const PERIOD: Duration = Duration::from_millis(500);
const JOBS_AT_ONCE: usize = 16;

/// The nodes of a cluster take turns to list all the hints, about this long apart however many nodes there are.
const SWEEP_SPACING: Duration = Duration::from_secs(1);

/// A submit writes the hint and the plan concurrently. A hint that has had no plan for this long is from a failed
/// submit.
const PLAN_TIMEOUT: TimeDelta = TimeDelta::hours(1);

/// Starts a job again that has outlived its build.
pub(crate) type StartAgain = Box<dyn Fn(Arc<Job>, JobState) -> BoxFuture<'static, Result<(), Failure>> + Send + Sync>;

/// Finds jobs that have lost their coordinator, and starts one here if this node is the successor.
pub(crate) struct Takeover {
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) jobs: Arc<Jobs>,
    pub(crate) registry: Arc<CoordinatorRegistry>,
    pub(crate) runner: Arc<CoordinatorRunner>,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) start_again: StartAgain,
}

impl Takeover {
    /// Looks after the jobs that this node is responsible for, for as long as the node runs.
    pub(crate) async fn take_over_orphans(self: Arc<Self>) {
        tokio::join!(self.stand_by(), self.check_own_jobs(), self.sweep());
    }

    /// Checks the other nodes' jobs that have fallen to this one, periodically and whenever the members, hints or
    /// suspects change.
    async fn stand_by(self: &Arc<Self>) {
        let (mut member_changes, mut health_changes) = (self.membership.changes(), self.health.changes());
        let (me, watch, mut shards) = (self.membership.id(), self.health.watch(), BTreeMap::new());
        loop {
            let (members, health) = (self.membership.members(), health_changes.borrow_and_update().clone());
            let succession = Succession {
                me,
                members: members.sorted_ids(),
                of_other_builds: members.of_other_builds(),
                health: &health,
            };
            self.watch_shards(succession, &mut shards).await;
            let mut hints = Vec::from_iter(shards.values_mut().flat_map(HintWatch::hints));
            let mut watchlist = Watchlist::default();
            hints.iter().for_each(|(job, hint)| succession.watch(*job, hint.value.coordinator, &mut watchlist));
            watch.set(watchlist);
            hints.retain(|(job, hint)| {
                hint.value.coordinator != me && succession.is_responsible(*job, hint.value.coordinator)
            });
            let check_job = async |(job, hint)| warn_of(job, self.check_job(job, hint).await);
            futures::stream::iter(hints).for_each_concurrent(JOBS_AT_ONCE, check_job).await;

            let mut hint_changes = FuturesUnordered::from_iter(shards.values_mut().map(HintWatch::changed));
            tokio::select! {
                Ok(()) = member_changes.changed() => {}
                Some(()) = hint_changes.next() => {}
                Ok(()) = health_changes.changed() => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    /// Makes `shards` the watches that this node should have. One that cannot be opened is tried at the next call.
    async fn watch_shards(&self, succession: Succession<'_>, shards: &mut BTreeMap<Shard, HintWatch>) {
        shards.retain(|&shard, _| succession.watches_hints(shard));
        let missing = Shard::all().filter(|&shard| !shards.contains_key(&shard) && succession.watches_hints(shard));
        let open = |shard| async move { Some((shard, self.records.watch_hints(Some(shard)).await.ok()?)) };
        let opened = join_all(Vec::from_iter(missing).into_iter().map(open)).await;
        shards.extend(opened.into_iter().flatten());
    }

    /// Checks the jobs that are referred to this node, and those whose hints name it while it does not coordinate them.
    /// Most of those have just ended.
    async fn check_own_jobs(self: &Arc<Self>) {
        let Takeover { records, registry, .. } = &**self;
        let mut referral_changes = records.referral_changes();
        loop {
            let accept = async |(job, referral): (JobId, Stored<()>)| {
                warn_of(job, self.accept_referral(job, referral.version).await);
            };
            futures::stream::iter(records.referrals()).for_each_concurrent(JOBS_AT_ONCE, accept).await;
            let check = async |job| {
                let outcome = if registry.is_claimed(job) { Ok(true) } else { self.check_own_job(job).await };
                if !matches!(outcome, Ok(false)) {
                    records.add_own_job(job);
                }
                warn_of(job, outcome.map(drop));
            };
            futures::stream::iter(records.take_own_jobs()).for_each_concurrent(JOBS_AT_ONCE, check).await;
            tokio::select! {
                Ok(()) = referral_changes.changed() => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    /// Checks a job if its hint names this node, and says whether it does.
    async fn check_own_job(self: &Arc<Self>, job: JobId) -> Result<bool, Failure> {
        match self.records.hint_of(job).await? {
            Some(hint) if hint.value.coordinator == self.membership.id() => {
                self.check_job(job, hint).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }

    async fn accept_referral(self: &Arc<Self>, job: JobId, referral: Version) -> Result<(), Failure> {
        self.check_handed_job(job).await?;
        self.records.delete_referral(job, referral).await
    }

    /// Finds any hint that names this node without its knowledge, such as one whose write took effect long after it had
    /// seemed to fail.
    async fn sweep(&self) {
        loop {
            let period = SWEEP_SPACING * self.membership.members().sorted_ids().len() as u32;
            sleep(period.mul_f64(0.5 + rand::random::<f64>())).await;
            for (job, hint) in self.records.hints().await.unwrap_or_default() {
                if hint.value.coordinator == self.membership.id() {
                    self.records.add_own_job(job);
                }
            }
        }
    }

    /// Takes over a job that its coordinator handed to this node. If this fails, the job's referral follows.
    pub(crate) async fn take_over(self: Arc<Self>, job: JobId) {
        warn_of(job, self.check_handed_job(job).await);
    }

    /// Takes over a job whose coordinator says that it cannot replace the state at `stuck_at`, if the fault is that node's.
    pub(crate) async fn relieve(self: Arc<Self>, job: JobId, stuck_at: Option<Version>) {
        let relieve = async {
            if relief::can_do_better(&self.records, &self.membership, job).await
                && let Some(hint) = self.records.hint_of(job).await?
                && let Some(claim) = Claim::new(&self.registry, job)
                && let job_state = self.records.job_state(job).await?
                && job_state.as_ref().map(|stored| stored.version) == stuck_at
            {
                self.coordinate(claim, job, hint, job_state, Some(Reason::CutOff)).await?;
            }
            Ok(())
        };
        warn_of(job, relieve.await);
    }

    /// Checks a job whose state may name this node before its hint does.
    async fn check_handed_job(self: &Arc<Self>, job: JobId) -> Result<(), Failure> {
        if let Some(hint) = self.records.hint_of(job).await? {
            self.check_job(job, hint).await?;
            self.records.add_own_job(job);
        }
        Ok(())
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
        let succession = Succession {
            me: id,
            members: members.sorted_ids(),
            of_other_builds: members.of_other_builds(),
            health: &health,
        };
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
        self.coordinate(claim, job, hint, job_state, reason).await
    }

    /// Starts a coordinator here, if the job has a plan that is this build's to run or to end.
    async fn coordinate(
        &self,
        claim: Claim,
        job: JobId,
        hint: Stored<Hint>,
        job_state: Option<Stored<JobState>>,
        reason: Option<Reason>,
    ) -> Result<(), Failure> {
        let (records, id, members) = (&self.records, self.membership.id(), self.membership.members());
        let (planned, is_cancelled) = tokio::try_join!(records.plan_and_build(job), records.is_cancelled(job))?;
        let Some((build, plan)) = planned else {
            return if Utc::now() - hint.value.written > PLAN_TIMEOUT {
                records.clean_up_ended(job, hint.version).await
            } else {
                Ok(())
            };
        };
        // A continuous job goes on here: every chunk of its unpublished windows is mapped again, by this build.
        let is_anothers = build != versions::BUILD && plan.continuous.is_none();
        if is_anothers && members.of_all_builds().any(|member| member.build == build) {
            return Ok(());
        }
        if is_cancelled {
            self.registry.tell(job, CoordinatorInput::Cancel);
        }
        tracing::info!(%job, reason = reason.map(Reason::name), "taking a job over");
        self.metrics.jobs_taken_over.inc();
        // This build cannot finish another's batch job. The coordinator only stores the failure, and the clean-up starts it again.
        if is_anothers {
            self.registry.tell(job, CoordinatorInput::Fail(versions::outlived_build(&build)));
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
            let mut summary = short_summary(job, &plan, ended, &membership.members());
            match output::finalize(Saver { catalog: &self.runner.catalog, records }, job, &plan, ended).await? {
                Publication::InPlace => {}
                // This node assembled the output, so it has the mount, and the user has already taken the output away.
                Publication::NotFound if ended.coordinator == membership.id() && plan.change.is_none() => {}
                Publication::NotFound | Publication::Taken(_) => "failed".clone_into(&mut summary.state),
            }
            if versions::has_outlived_build(ended) {
                (self.start_again)(self.jobs.share(job, Arc::new(plan.clone())), ended.clone()).await?;
            }
            continuous::release(&self.streams, job, &plan).await?;
            let ended_at = match self.cluster_clock.date().await {
                // An unchecked date could cut the retention of windows, which cannot be computed again.
                Err(failure) if plan.continuous.is_some() => return Err(failure),
                date => date.unwrap_or_else(|_| Utc::now()),
            };
            records.store_ended(job, ended_at, summary, JobCosts::of(&plan, ended)).await?;
        }
        // The hint goes last, so that a clean-up that is interrupted is tried again.
        records.clean_up_ended(job, hint).await
    }
}

/// Logs the failure of a check that will be made again.
fn warn_of(job: JobId, outcome: Result<(), Failure>) {
    if let Err(failure) = outcome {
        tracing::warn!(%job, %failure, "cannot check whether a job needs a coordinator; will try again");
    }
}
