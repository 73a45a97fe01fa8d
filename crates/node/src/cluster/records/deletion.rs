//! The records of jobs that have ended or never began, and the steps by which garbage collection deletes them.
//!
//! Invariant: whatever names a piece of garbage is deleted last, so a collector that dies leaves the rest to the next.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use firstlight_model::api::JobSummary;
use firstlight_model::stored::{RecordReader, encode};
use firstlight_model::{Failure, JobId, Plan, Work};
use firstlight_storage::meta::{Entry, Put, Version};
use serde::{Deserialize, Serialize};

use super::archive::archived_job_key;
use super::format_4;
use super::history::JobCosts;
use super::jobs::{
    JobRecords, NameRecord, PlanRecord, Stored, by_job, log_prefix, receipt_prefix, result_prefix, rows_prefix,
    sound_inputs_prefix,
};

/// The record of an ended job. It is small, so that jobs can be listed without reading their states.
#[derive(Serialize, Deserialize)]
pub(crate) struct EndedJob {
    pub(crate) at: DateTime<Utc>,
    pub(crate) summary: JobSummary,
    /// The rest of its row in `system.jobs`.
    #[serde(deserialize_with = "firstlight_model::stored::since::<7, _, _>")]
    pub(crate) costs: Option<JobCosts>,
}

impl JobRecords {
    /// Stores that a job has ended. If that is stored already, the first time stands.
    pub(crate) async fn store_ended(
        &self,
        job: JobId,
        at: DateTime<Utc>,
        summary: JobSummary,
        costs: JobCosts,
    ) -> Result<(), Failure> {
        self.meta
            .put_if(&format!("ended/{job}"), None, encode(&EndedJob { at, summary, costs: Some(costs) }))
            .await
            .map(drop)
    }

    pub(crate) async fn ended_job(&self, job: JobId) -> Result<Option<EndedJob>, Failure> {
        Ok(self.get(&format!("ended/{job}")).await?.map(|stored| stored.value))
    }

    /// The ended jobs that are not in the archive.
    pub(crate) async fn ended_jobs(&self) -> Result<BTreeMap<JobId, Stored<EndedJob>>, Failure> {
        Ok(by_job(&self.meta.list_in_pages("ended/").await?))
    }

    /// The plans of the jobs whose ids start with this hexadecimal digit, so that no one listing is too large. A plan
    /// that cannot be read is an error, since the indexes that it pins are then unknown.
    pub(crate) async fn plans_starting_with(&self, digit: u8) -> Result<BTreeMap<JobId, Stored<PlanRecord>>, Failure> {
        let listing = self.meta.list_in_pages(&format!("plans/{digit:x}")).await?;
        let read = |(key, entry): (&String, &Entry)| {
            let (value, _) = PlanRecord::decode(&entry.value, &self.store).ok()?;
            Some((key.rsplit('/').next()?.parse().ok()?, Stored { value, version: entry.version }))
        };
        let unreadable = || Failure::Transient(format!("a plan below plans/{digit:x} cannot be read"));
        listing.iter().map(read).collect::<Option<_>>().ok_or_else(unreadable)
    }

    /// Deletes an ended job, and leaves a tombstone in place of its plan. Says whether this call completed that.
    pub(crate) async fn collect(&self, job: JobId, ended: Version) -> Result<bool, Failure> {
        // The tombstone comes first: from then on no client finds the job, so none sees it half deleted.
        if let Some(plan) = self.meta.get(&format!("plans/{job}")).await?
            && !matches!(PlanRecord::decode(&plan.value, &self.store)?.0, PlanRecord::Tombstone(_))
        {
            let has_ended = self.job_state(job).await?.is_some_and(|job_state| job_state.value.ending.is_some());
            if !has_ended || self.store_tombstone(job, Some(plan.version)).await? == Put::Conflict {
                return Ok(false);
            }
        }
        self.delete_job_data(job).await?;
        self.meta.delete_if(&format!("ended/{job}"), ended).await
    }

    /// Like [`Self::collect`], for an archived job whose plan's key is at version `stub`. Such a job is no longer found
    /// once its copy has gone, so the tombstone can come last.
    pub(crate) async fn collect_archived(&self, job: JobId, stub: Version) -> Result<bool, Failure> {
        self.delete_job_data(job).await?;
        Ok(self.store_tombstone(job, Some(stub)).await? != Put::Conflict)
    }

    async fn store_tombstone(&self, job: JobId, previous: Option<Version>) -> Result<Put, Failure> {
        self.meta.put_if(&format!("plans/{job}"), previous, encode(&PlanRecord::Tombstone(Utc::now()))).await
    }

    /// Whether a tombstone has taken the place of the job's plan.
    pub(crate) async fn is_collected(&self, job: JobId) -> Result<bool, Failure> {
        Ok(matches!(self.stored_plan(job).await?, Some(PlanRecord::Tombstone(_))))
    }

    /// Frees a job's id. Its data is deleted again first, since a node that was frozen may have written more.
    pub(crate) async fn remove_tombstone(&self, job: JobId, tombstone: Version) -> Result<(), Failure> {
        self.delete_job_data(job).await?;
        self.meta.delete_if(&format!("plans/{job}"), tombstone).await.map(drop)
    }

    async fn delete_job_data(&self, job: JobId) -> Result<(), Failure> {
        self.store.delete(&archived_job_key(job)).await?;
        self.store.delete_prefix(&result_prefix(job)).await?;
        self.store.delete_prefix(&rows_prefix(job)).await?;
        self.store.delete_prefix(&receipt_prefix(job)).await?;
        // The windows go before the records of where each epoch starts. Without those, a reader could take a deposed
        // coordinator's copy of a window.
        self.store.delete_prefix(&format!("windows/{job}/events")).await?;
        self.store.delete_prefix(&format!("windows/{job}")).await?;
        self.store.delete_prefix(&log_prefix(job)).await?;
        self.store.delete_prefix(&sound_inputs_prefix(job)).await?;
        self.delete_checkpoints(job).await?;
        let key = format!("job_states/{job}");
        match self.meta.get(&key).await? {
            Some(job_state) => self.meta.delete_if(&key, job_state.version).await.map(drop),
            None => Ok(()),
        }
    }

    /// Frees an ended job's name, but keeps the count of the windows that were published under it. Call it before
    /// [`Self::collect`].
    pub(crate) async fn release_name(&self, job: JobId, summary: &JobSummary) -> Result<(), Failure> {
        let Some(name) = summary.name.as_deref().map(str::to_lowercase) else { return Ok(()) };
        while let Some(Stored { value, version }) = self.name(&name).await?.filter(|it| it.value.job == Some(job)) {
            let windows_before = value.windows_before + summary.windows.unwrap_or(0);
            self.replace_name(&name, Some(version), &NameRecord { job: None, windows_before, ..value }).await?;
        }
        Ok(())
    }

    /// A job's plan. If it has none, this stores a tombstone, so that a submit which is only slow can never store one.
    pub(crate) async fn plan_or_tombstone(&self, job: JobId) -> Result<Option<Plan>, Failure> {
        match self.store_tombstone(job, None).await? {
            Put::Written(_) => Ok(None),
            Put::Conflict => self.plan(job).await,
        }
    }

    /// Stores that a submit is about to make an output's hidden folder. Returns the intent's key and version, by which
    /// it can be withdrawn.
    pub(crate) async fn declare_output_intent(
        &self,
        job: JobId,
        plan: &Plan,
    ) -> Result<Option<(String, Version)>, Failure> {
        let key = format!("outputs/{:032x}", rand::random::<u128>());
        // An intent is about the output's place, and a query's text may be long.
        let plan = Plan { work: Work::Sql(String::new()), ..plan.clone() };
        Ok(match self.meta.put_if(&key, None, encode(&(job, plan))).await? {
            Put::Written(version) => Some((key, version)),
            Put::Conflict => None,
        })
    }

    /// Every declared output, with its key, its job and the plan that would write it.
    pub(crate) async fn output_intents(&self) -> Result<Vec<(String, Stored<(JobId, Plan)>)>, Failure> {
        let decode = |bytes: &[u8]| match RecordReader::open(bytes)? {
            reader if reader.format() == 4 => format_4::output_intent(reader),
            reader => reader.take_last(),
        };
        let listing = self.meta.list("outputs/").await?.into_iter();
        listing.map(|(key, it)| Ok((key, Stored { value: decode(&it.value)?, version: it.version }))).collect()
    }

    pub(crate) async fn withdraw_output_intent(&self, key: &str, version: Version) -> Result<(), Failure> {
        self.meta.delete_if(key, version).await.map(drop)
    }

    /// Discards the metadata store's old revisions.
    pub(crate) async fn compact(&self) -> Result<(), Failure> {
        self.meta.compact().await
    }
}
