//! What is stored about jobs.
//!
//! | Where | Key | Holds | Written |
//! | --- | --- | --- | --- |
//! | metadata | `plans/JOB` | the plan, with the build and a digest of the request that made it; in the end, a tombstone | once each |
//! | metadata | `job_states/JOB` | the job state | by the coordinator, each time in place of the version that it knows |
//! | metadata | `running/JOB` | who coordinates it | as a hint, so that orphans are found without reading job states |
//! | metadata | `ended/JOB` | what listings say of it | before its hint is deleted |
//! | metadata | `halts/…` | a [reason to stop](halts), such as a cancel | by any node |
//! | metadata | `outputs/RANDOM` | a plan that has an output | before its hidden folder is made; it stays until the job has ended |
//! | metadata | `names/NAME` | which continuous job is called that | before its plan, unless a running job has it |
//! | shared | `results/JOB/EPOCH-NONCE` | the last event, and then the rows of a large answer | before the job state that ends the job, which makes it the result |
//! | shared | `checkpoints/JOB/PARTITION-NONCE/SEQ` | a label and its state | by any reducer, unfenced: a label cannot go stale |
//! | shared | `checkpoints/JOB/result_spill/NONCE/NAME` | rows of a large exact answer | by its reducers, and by its coordinator |
//!
//! `NONCE` is the plan's, so what an earlier plan with the same job id left behind is never read.

mod halts;
mod remains;

use std::collections::BTreeMap;
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::{Failure, JobId, NodeId, Plan};
use firstlight_protocol::JobState;
use firstlight_storage::meta::{Listing, MetaStore, Put, Snapshot, Version};
use firstlight_storage::retry::retry_transient;
use firstlight_storage::shared::SharedStore;
use futures::{StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

pub(crate) use self::halts::{Halt, QUARANTINE};
pub(crate) use self::remains::Ended;
use crate::cluster::versions::BUILD;
use crate::cluster::wire::{decode, encode};

const READS_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Tells a submit that is repeated from another with the same key.
pub(crate) type RequestDigest = [u8; blake3::OUT_LEN];

/// A value, and the write that stored it.
pub(crate) struct Stored<T> {
    pub(crate) value: T,
    pub(crate) version: Version,
}

/// Says that a job may need a coordinator, and who was last known to be it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hint {
    pub(crate) coordinator: NodeId,
    pub(crate) written: DateTime<Utc>,
}

/// Who has a name. It outlives the job, so that the numbers of the name's windows never start again.
#[derive(Serialize, Deserialize)]
pub(crate) struct Holder {
    /// None once the job has been collected.
    pub(crate) job: Option<JobId>,
    pub(crate) since: DateTime<Utc>,
    /// How many windows earlier jobs published under the name.
    pub(crate) windows_before: u64,
}

/// What holds a job's id.
#[derive(Serialize, Deserialize)]
pub(crate) enum PlanRecord {
    Made { build: String, plan: Box<Plan>, request: RequestDigest },
    Tombstone(DateTime<Utc>),
}

pub(crate) struct Records {
    meta: MetaStore,
    store: SharedStore,
    running: watch::Receiver<Snapshot>,
    halts: watch::Receiver<Snapshot>,
}

impl Records {
    pub(crate) async fn open(meta: MetaStore, store: SharedStore) -> Result<Records, Failure> {
        let halts = retry_transient(|| meta.watch(halts::PREFIX)).await?;
        Ok(Records { halts, running: retry_transient(|| meta.watch("running/")).await?, meta, store })
    }

    pub(crate) fn store(&self) -> &SharedStore {
        &self.store
    }

    /// Says whether this call was the one that created the job.
    pub(crate) async fn create_plan(&self, job: JobId, plan: &Plan, request: RequestDigest) -> Result<bool, Failure> {
        let record = PlanRecord::Made { build: BUILD.to_owned(), plan: Box::new(plan.clone()), request };
        Ok(self.meta.put_if(&format!("plans/{job}"), None, encode(&record)).await? != Put::Conflict)
    }

    pub(crate) async fn plan(&self, job: JobId) -> Result<Option<Plan>, Failure> {
        Ok(self.plan_and_build(job).await?.map(|(_, plan)| plan))
    }

    pub(crate) async fn plan_and_build(&self, job: JobId) -> Result<Option<(String, Plan)>, Failure> {
        Ok(match self.get(&format!("plans/{job}")).await?.map(|stored| stored.value) {
            Some(PlanRecord::Made { build, plan, .. }) => Some((build, *plan)),
            Some(PlanRecord::Tombstone(_)) | None => None,
        })
    }

    pub(crate) async fn plan_and_request(&self, job: JobId) -> Result<Option<(Plan, RequestDigest)>, Failure> {
        match self.get(&format!("plans/{job}")).await?.map(|stored| stored.value) {
            Some(PlanRecord::Made { plan, request, .. }) => Ok(Some((*plan, request))),
            Some(PlanRecord::Tombstone(_)) => {
                Err(Failure::Permanent("that Idempotency-Key's job has been collected; send a new key".to_owned()))
            }
            None => Ok(None),
        }
    }

    pub(crate) async fn job_state(&self, job: JobId) -> Result<Option<Stored<JobState>>, Failure> {
        self.get(&format!("job_states/{job}")).await
    }

    pub(crate) async fn name(&self, name: &str) -> Result<Option<Stored<Holder>>, Failure> {
        self.get(&format!("names/{name}")).await
    }

    /// Says whether the name was still as it had been read.
    pub(crate) async fn replace_name(
        &self,
        name: &str,
        previous: Option<Version>,
        holder: &Holder,
    ) -> Result<bool, Failure> {
        Ok(self.meta.put_if(&format!("names/{name}"), previous, encode(holder)).await? != Put::Conflict)
    }

    /// The jobs that have begun, and have not been cleared up after.
    pub(crate) async fn current_jobs(&self) -> Result<Vec<(JobId, Plan, JobState)>, Failure> {
        let read = async |job| {
            let (plan, job_state) = tokio::try_join!(self.plan(job), self.job_state(job))?;
            Ok::<_, Failure>(plan.zip(job_state).map(|(plan, job_state)| (job, plan, job_state.value)))
        };
        let jobs = by_job::<Hint>(&self.meta.list("running/").await?).into_keys();
        let found: Vec<_> = futures::stream::iter(jobs).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// The plans of the jobs that may be running, from the store itself.
    pub(crate) async fn running_plans(&self) -> Result<Vec<Plan>, Failure> {
        let jobs = by_job::<Hint>(&self.meta.list("running/").await?);
        Ok(futures::future::try_join_all(jobs.into_keys().map(|job| self.plan(job)))
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    /// Rule 5: stores `job_state` only in place of `previous`. `None` means that another coordinator has the job.
    ///
    /// It waits out any outage, because a write that seemed to fail may have happened, and only the store can say.
    pub(crate) async fn replace_job_state(
        &self,
        job: JobId,
        previous: Option<Version>,
        job_state: &JobState,
    ) -> Option<Version> {
        let (key, bytes) = (format!("job_states/{job}"), encode(job_state));
        let attempt = async || match self.meta.put_if(&key, previous, bytes.clone()).await? {
            Put::Written(version) => Ok(Some(version)),
            // The conflict may be with an earlier try of this very write.
            Put::Conflict => {
                self.meta.get(&key).await.map(|found| found.filter(|it| it.value == bytes).map(|it| it.version))
            }
        };
        loop {
            match attempt().await {
                Ok(version) => return version,
                Err(failure) => tracing::warn!(%job, %failure, "cannot store the job state; the job waits"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The hints, as of a moment ago.
    pub(crate) fn hints(&self) -> BTreeMap<JobId, Stored<Hint>> {
        by_job(&self.running.borrow())
    }

    pub(crate) fn hint_changes(&self) -> watch::Receiver<Snapshot> {
        self.running.clone()
    }

    pub(crate) fn running_count(&self) -> usize {
        self.running.borrow().len()
    }

    pub(crate) fn seems_running(&self, job: JobId) -> bool {
        self.running.borrow().contains_key(&hint_key(job))
    }

    /// Writes a hint in place of `previous`. A conflict is no error: someone else has just seen to the job.
    pub(crate) async fn hint(&self, job: JobId, previous: Option<Version>, coordinator: NodeId) -> Result<(), Failure> {
        let hint = Hint { coordinator, written: Utc::now() };
        self.meta.put_if(&hint_key(job), previous, encode(&hint)).await.map(drop)
    }

    /// Deletes what only a running job needs. The hint goes last, so that someone else finishes this if it fails.
    pub(crate) async fn tidy(&self, job: JobId, hint: Version) -> Result<(), Failure> {
        self.delete_checkpoints(job).await?;
        self.meta.delete_if(&hint_key(job), hint).await.map(drop)
    }

    /// Deletes checkpoints that were written after their job was tidied, by a reducer that had not heard of its end.
    pub(crate) async fn sweep(&self) -> Result<(), Failure> {
        let jobs = self.store.list_prefixes("checkpoints").await?;
        for job in jobs.iter().filter_map(|name| name.parse().ok()).filter(|&job| !self.seems_running(job)) {
            if self.job_state(job).await?.is_some_and(|job_state| job_state.value.ending.is_some()) {
                self.delete_checkpoints(job).await?;
            }
        }
        Ok(())
    }

    async fn delete_checkpoints(&self, job: JobId) -> Result<(), Failure> {
        self.store.delete_prefix(&checkpoints_prefix(job)).await
    }

    async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<Stored<T>>, Failure> {
        let entry = self.meta.get(key).await?;
        entry.map(|entry| Ok(Stored { value: decode(&entry.value)?, version: entry.version })).transpose()
    }
}

/// Where a job's checkpoints and result spills are in the shared store.
pub(crate) fn checkpoints_prefix(job: JobId) -> String {
    format!("checkpoints/{job}")
}

/// Where a job's final result is in the shared store.
pub(crate) fn result_prefix(job: JobId) -> String {
    format!("results/{job}")
}

/// Where the log of a user's program is in the shared store.
pub(crate) fn log_prefix(job: JobId) -> String {
    format!("logs/{job}")
}

fn hint_key(job: JobId) -> String {
    format!("running/{job}")
}

fn by_job<T: DeserializeOwned>(listing: &Listing) -> BTreeMap<JobId, Stored<T>> {
    let parsed = listing.iter().filter_map(|(key, entry)| {
        let job = key.rsplit('/').next()?.parse().ok()?;
        Some((job, Stored { value: decode(&entry.value).ok()?, version: entry.version }))
    });
    parsed.collect()
}
