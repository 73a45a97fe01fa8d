//! The archive: ended jobs' records, moved to the shared store so that the metadata store holds only recent ones.
//!
//! Jobs move in *batches*. Each job's plan and last state become one object, and the batch's lines in listings another.
//! Both of a job's keys stay, with a few bytes each: they keep its id taken, and fence off a coordinator that was frozen.
//!
//! Invariant: a record is replaced only once its copy, and the batch that pins what it needs, are stored. An ended job's
//! records never change, so it does no harm if two nodes archive the same job, or one dies between any two steps.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_model::api::JobSummary;
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, JobId};
use firstlight_storage::meta::{Entry, Put, Version};
use quick_cache::sync::Cache;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::jobs::{JobRecords, PlanRecord, Stored};

const BATCHES: &str = "archive/batches";

/// A node keeps the lines of this many batches, since clients poll for the newest jobs.
const CACHED_BATCHES: usize = 32;

/// The lines of the batches that were listed lately, by their keys.
pub(super) struct CachedLines(Cache<String, Arc<Vec<JobSummary>>>);

impl Default for CachedLines {
    fn default() -> CachedLines {
        CachedLines(Cache::new(CACHED_BATCHES))
    }
}

/// What the metadata store says of one batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct ArchiveBatch {
    id: u128,
    pub(crate) first_submitted: DateTime<Utc>,
    pub(crate) last_submitted: DateTime<Utc>,
    /// The retention of all its jobs runs from then.
    pub(crate) last_ended: DateTime<Utc>,
}

impl ArchiveBatch {
    fn key(&self) -> String {
        format!("{BATCHES}/{:032x}", self.id)
    }
}

/// What some jobs keep from garbage collection.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pins {
    /// The names of their tables' indexes.
    pub(crate) table_indexes: BTreeSet<String>,
    /// The names of all their blobs, those included.
    pub(crate) blobs: BTreeSet<String>,
    /// The builds of their samples' segments.
    pub(crate) builds: BTreeSet<JobId>,
}

/// The values that a job's keys had.
#[derive(Serialize, Deserialize)]
pub(super) struct ArchivedJob {
    pub(super) plan: Bytes,
    pub(super) job_state: Bytes,
}

/// An ended job's keys, as they were read for archiving.
pub(crate) struct JobEntries {
    pub(crate) record: PlanRecord,
    job: JobId,
    plan: Entry,
    job_state: Entry,
}

impl JobRecords {
    /// `None` if the job has been garbage collected.
    pub(crate) async fn entries_of(&self, job: JobId) -> Result<Option<JobEntries>, Failure> {
        // The plan is replaced first, so in this order a whole plan never comes with an emptied state.
        let Some(job_state) = self.meta.get(&format!("job_states/{job}")).await? else { return Ok(None) };
        let Some(plan) = self.meta.get(&format!("plans/{job}")).await? else { return Ok(None) };
        Ok(Some(JobEntries { record: PlanRecord::decode(&plan.value, &self.store)?.0, job, plan, job_state }))
    }

    /// The first step: copies a job's records to the shared store.
    pub(crate) async fn copy_to_archive(&self, entries: &JobEntries) -> Result<(), Failure> {
        let copy = ArchivedJob { plan: entries.plan.value.clone(), job_state: entries.job_state.value.clone() };
        self.store.put(&archived_job_key(entries.job), encode(&copy)).await
    }

    /// The second step: stores the batch of the jobs that have these `lines`.
    pub(crate) async fn store_batch(
        &self,
        lines: &[&JobSummary],
        pins: &Pins,
        last_ended: DateTime<Utc>,
    ) -> Result<(), Failure> {
        let submitted = || lines.iter().map(|line| line.submitted);
        let Some((first_submitted, last_submitted)) = submitted().min().zip(submitted().max()) else { return Ok(()) };
        let batch = ArchiveBatch { id: rand::random(), first_submitted, last_submitted, last_ended };
        let key = batch.key();
        // The key comes first, so that the objects are collected whatever happens next.
        let _created = self.meta.put_if(&key, None, encode(&batch)).await?;
        self.store.put(&format!("{key}/lines"), encode(&lines)).await?;
        self.store.put(&format!("{key}/pins"), encode(pins)).await
    }

    /// The last step: empties a job's keys, and deletes its line, which is at version `ended`.
    pub(crate) async fn leave_to_archive(
        &self,
        entries: &JobEntries,
        ended: Version,
        last_ended: DateTime<Utc>,
    ) -> Result<(), Failure> {
        let JobEntries { record, job, plan, job_state } = entries;
        let stub = encode(&PlanRecord::Archived(last_ended));
        if (matches!(record, PlanRecord::Archived(_))
            || self.meta.put_if(&format!("plans/{job}"), Some(plan.version), stub).await? != Put::Conflict)
            && self.meta.put_if(&format!("job_states/{job}"), Some(job_state.version), Bytes::new()).await?
                != Put::Conflict
        {
            self.meta.delete_if(&format!("ended/{job}"), ended).await?;
        }
        Ok(())
    }

    /// `None` if the job has just been garbage collected.
    pub(super) async fn archived_job(&self, job: JobId) -> Result<Option<ArchivedJob>, Failure> {
        Box::pin(self.store.unless_away(self.read_archive(archived_job_key(job)))).await
    }

    pub(crate) async fn archive_batches(&self) -> Result<Vec<Stored<ArchiveBatch>>, Failure> {
        let listing = self.meta.list_in_pages(&format!("{BATCHES}/")).await?.into_values();
        listing.map(|entry| Ok(Stored { value: decode(&entry.value)?, version: entry.version })).collect()
    }

    /// A batch's lines in listings. One that is being written or deleted may have none.
    pub(crate) async fn lines_of(&self, batch: &ArchiveBatch) -> Result<Arc<Vec<JobSummary>>, Failure> {
        let key = format!("{}/lines", batch.key());
        if let Some(lines) = self.cached_lines.0.get(&key) {
            return Ok(lines);
        }
        let lines: Option<Vec<JobSummary>> = self.store.unless_away(self.read_archive(key.clone())).await?;
        Ok(lines.map(Arc::new).inspect(|lines| self.cached_lines.0.insert(key, lines.clone())).unwrap_or_default())
    }

    pub(crate) async fn pins_of(&self, batch: &ArchiveBatch) -> Result<Pins, Failure> {
        Ok(self.read_archive(format!("{}/pins", batch.key())).await?.unwrap_or_default())
    }

    pub(crate) async fn delete_batch(&self, batch: &Stored<ArchiveBatch>) -> Result<(), Failure> {
        self.store.delete_prefix(&batch.value.key()).await?;
        self.meta.delete_if(&batch.value.key(), batch.version).await.map(drop)
    }

    async fn read_archive<T: DeserializeOwned>(&self, key: String) -> Result<Option<T>, Failure> {
        self.store.get(&key).await?.map(|bytes| decode(&bytes)).transpose()
    }
}

pub(super) fn archived_job_key(job: JobId) -> String {
    format!("archive/jobs/{job}")
}
