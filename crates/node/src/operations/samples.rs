//! Keeps tables' samples as the catalog wants them: starts builds, attaches their files, and cancels unwanted ones.
//!
//! This is a reconciliation loop. It remembers nothing that matters, and each step is idempotent and conditional, so it
//! does no harm if its node dies at any point, or if two nodes act as the first member for a while.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{Failure, JobId};
use firstlight_protocol::Ending;
use firstlight_storage::retry::retry_transient;
use futures::StreamExt;
use tokio::time::sleep;

use super::submit::Submitter;
use crate::cluster::catalog::{BuildStatus, Catalog, SampledTable};
use crate::cluster::membership::Membership;
use crate::cluster::records::{Halt, JobRecords};
use crate::cluster::versions::BUILD;
use crate::jobs::sample_build;

/// How often to look for what no watch reports: damage, a new first member, and builds that nobody wants.
const PERIOD: Duration = Duration::from_secs(1);

/// The least time between two looks at the builds, however often jobs come and go.
const PAUSE_MIN: Duration = Duration::from_millis(50);

const TABLES_AT_ONCE: usize = 16;

/// Runs on every node. Each reports the damage that it has found, and the first member does the rest.
pub(crate) struct SampleKeeper {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) membership: Membership,
    pub(crate) submitter: Arc<Submitter>,
}

impl SampleKeeper {
    pub(crate) async fn run(self) {
        tokio::join!(self.follow_catalog(), self.cancel_periodically());
    }

    async fn follow_catalog(&self) {
        let Ok(mut listings) = retry_transient(|| self.catalog.watch()).await else { return };
        let mut hints = self.records.hint_changes();
        loop {
            hints.mark_unchanged();
            let tables = SampledTable::all_in(&listings.borrow_and_update());
            let awaits_build = self.membership.is_first_member()
                && tables.iter().any(|table| table.sample.status == BuildStatus::Building);
            futures::stream::iter(tables).for_each_concurrent(TABLES_AT_ONCE, |table| self.reconcile(table)).await;
            sleep(PAUSE_MIN).await;
            tokio::select! {
                Ok(()) = listings.changed() => {}
                // A job's hint is deleted when the job ends.
                Ok(()) = hints.changed(), if awaits_build => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    async fn reconcile(&self, table: SampledTable) {
        let outcome = match table.sample.status {
            BuildStatus::Building if self.membership.is_first_member() => match self.advance_build(&table).await {
                Err(Failure::Permanent(why)) => {
                    tracing::warn!(table = table.pin.name, why, "the table's sample cannot be built");
                    self.catalog.fail_sample(&table, why).await
                }
                outcome => outcome,
            },
            BuildStatus::Ready { .. } if self.catalog.has_found_damage(&table) => {
                self.catalog.rebuild_sample(&table).await
            }
            _ => Ok(()),
        };
        if let Err(failure) = outcome {
            tracing::warn!(table = table.pin.name, %failure, "cannot see to the table's sample; will try again");
        }
    }

    /// Takes the next step of a build. A permanent failure is the build's.
    async fn advance_build(&self, table: &SampledTable) -> Result<(), Failure> {
        let job = table.sample.job;
        let Some(job_state) = self.records.job_state(job).await? else {
            if self.records.is_collected(job).await? {
                return self.catalog.rebuild_sample(table).await;
            }
            let indexed = self.catalog.table(&table.pin).await?;
            let plan = sample_build::plan(&table.pin.name, &indexed, &table.sample, &self.membership.members());
            return self.submitter.submit_planned(job, plan).await;
        };
        match job_state.value.ending {
            None => Ok(()),
            Some(Ending::Finished) => self.attach(table).await,
            Some(Ending::Stopped) => Err(Failure::Permanent(format!("its job, {job}, was cancelled"))),
            Some(Ending::Failed(why)) => match self.records.plan_and_build(job).await? {
                // An upgrade fails every running job, which says nothing of the table.
                Some((planned_by, _)) if planned_by != BUILD => self.catalog.rebuild_sample(table).await,
                _ => Err(Failure::Permanent(why)),
            },
        }
    }

    async fn attach(&self, table: &SampledTable) -> Result<(), Failure> {
        let Some(files) = sample_build::files_of(self.records.store(), &table.sample).await? else {
            return self.catalog.rebuild_sample(table).await;
        };
        match self.catalog.attach_sample(table, files).await {
            // A file of the sample that was extended may have been lost long ago.
            Err(Failure::Permanent(_)) if !table.sample.base.builds.is_empty() => {
                self.catalog.rebuild_sample(table).await
            }
            outcome => outcome,
        }
    }

    async fn cancel_periodically(&self) {
        let mut is_build = HashMap::new();
        loop {
            sleep(PERIOD).await;
            if self.membership.is_first_member()
                && let Err(failure) = self.cancel_unwanted(&mut is_build).await
            {
                tracing::warn!(%failure, "cannot cancel the builds of unwanted samples; will try again");
            }
        }
    }

    /// Cancels the builds whose tables have been replaced or dropped. `is_build` saves reading a running job's plan twice.
    async fn cancel_unwanted(&self, is_build: &mut HashMap<JobId, bool>) -> Result<(), Failure> {
        let running = self.records.hints();
        is_build.retain(|job, _| running.contains_key(job));
        for &job in running.keys() {
            if !is_build.contains_key(&job)
                && let Some(plan) = self.records.plan(job).await?
            {
                is_build.insert(job, plan.work.is_upkeep());
            }
        }
        if !is_build.values().any(|&is_build| is_build) {
            return Ok(());
        }
        // An entry names its build before the job exists, so a build that this later read lacks is unwanted for good.
        let wanted: HashSet<JobId> = self.catalog.sampled_tables().await?.iter().map(|it| it.sample.job).collect();
        for (&job, _) in is_build.iter().filter(|&(job, &is_build)| is_build && !wanted.contains(job)) {
            self.records.store_halt(Halt::Cancelled(job), "its table was replaced or dropped").await?;
        }
        Ok(())
    }
}
