//! Reads and writes the records of running jobs: plans, job states and names.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use firstlight_model::saved::Draft;
use firstlight_model::stored::{RecordReader, decode, encode};
use firstlight_model::{Failure, JobId, NodeId, Plan, Work};
use firstlight_protocol::{JobSpec, JobState};
use firstlight_storage::meta::{Entry, Listing, MetaStore, Put, Snapshot, Version};
use firstlight_storage::shared::SharedStore;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::archive::CachedLines;
use super::format_4;
use super::halts::CRASHES_PREFIX;
use super::hints::{Hint, RunningCount, referrals_prefix};
use super::record_quota::RecordQuota;
use crate::cluster::blobs;
use crate::cluster::starting::retry_step;
use crate::cluster::versions::BUILD;

pub(super) const READS_AT_ONCE: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Where the texts of long queries are in the shared store.
pub(crate) const TEXTS: &str = "queries";

/// Stands in for a long query's text that is not at hand. No submit can have it, since it is not SQL.
const MISSING_TEXT: &str = "(the text of this query is missing from the shared store)";

/// etcd holds 2 GiB in all, so a plan must not hold texts of any length.
const INLINE_TEXT_BYTES_MAX: usize = 8 << 10;

/// A digest of a submit. It tells a true repeat from a different request with the same idempotency key.
pub(crate) type RequestDigest = [u8; blake3::OUT_LEN];

/// A stored value, and the version to give to a compare-and-swap that replaces it.
pub(crate) struct Stored<T> {
    pub(crate) value: T,
    pub(crate) version: Version,
}

/// Which continuous job has a name. The record outlives the job, so that the numbers of the windows that are published
/// under the name never start again.
#[derive(Serialize, Deserialize)]
pub(crate) struct NameRecord {
    /// `None` once the job has been garbage collected.
    pub(crate) job: Option<JobId>,
    pub(crate) since: DateTime<Utc>,
    /// How many windows earlier jobs published under the name.
    pub(crate) windows_before: u64,
    /// See [`firstlight_model::Continuous::recovered_at`].
    #[serde(deserialize_with = "firstlight_model::stored::since::<5, _, _>")]
    pub(crate) recovered_at: u64,
    /// The job that had the name before, and answers to it until `job` has a plan. It is stored after the record.
    #[serde(skip)]
    pub(crate) previous: Option<JobId>,
}

/// What is stored under a job's id: its plan, or a tombstone that keeps the id from being used.
#[derive(Serialize, Deserialize)]
pub(crate) enum PlanRecord {
    Planned {
        build: String,
        plan: Box<Plan>,
        request: RequestDigest,
    },
    Tombstone(DateTime<Utc>),
    /// The plan of a long query, without its `text`, which is a [blob](blobs) of that name in the shared store.
    WithoutText {
        build: String,
        plan: Box<Plan>,
        request: RequestDigest,
        text: String,
    },
    /// The job is in the [archive](super::archive), in a batch whose last job ended then.
    Archived(DateTime<Utc>),
}

impl PlanRecord {
    /// Decodes a stored record. Also gives the schema that follows it, which may be empty.
    pub(super) fn decode<'a>(stored: &'a [u8], store: &SharedStore) -> Result<(PlanRecord, &'a [u8]), Failure> {
        let mut reader = RecordReader::open(stored)?;
        let (mut record, schema) = match reader.format() {
            4 => format_4::plan_record(stored)?,
            _ => (reader.take()?, reader.rest()),
        };
        if let PlanRecord::Planned { build, plan, .. } | PlanRecord::WithoutText { build, plan, .. } = &mut record {
            // Another build may derive another logical plan from the same text.
            if build != BUILD {
                plan.digest = 0;
            }
            // The store may have been moved or copied since the job was planned.
            if let Some((id, Draft::Table { .. })) = plan.change.as_ref().and_then(|change| change.draft.as_ref()) {
                plan.options.output = Some(store.location_of(&id.rows_key()));
            }
        }
        Ok((record, schema))
    }
}

/// A small result, which follows the job state that ends its job, in the same value. A reader that wants only the job
/// state stops before it.
#[derive(Serialize, Deserialize)]
struct InlineResult {
    event: Bytes,
    checksum: u64,
}

/// This node's access to every job's records.
pub(crate) struct JobRecords {
    pub(super) meta: MetaStore,
    pub(super) store: SharedStore,
    pub(super) me: NodeId,
    pub(crate) quota: RecordQuota,
    /// The jobs whose hints may name this node.
    pub(super) own_jobs: Mutex<BTreeSet<JobId>>,
    pub(super) running: RunningCount,
    routine_checks: Semaphore,
    /// When this node last stored the state of any job.
    stored_at: Mutex<Option<Instant>>,
    pub(super) cached_lines: CachedLines,
    pub(super) referrals: watch::Receiver<Snapshot>,
    pub(super) crashes: watch::Receiver<Snapshot>,
}

impl JobRecords {
    /// Starts watching node `me`'s referrals and the halts after crashes, and returns once both have been read.
    pub(crate) async fn open(
        meta: MetaStore,
        store: SharedStore,
        me: NodeId,
        quota: RecordQuota,
    ) -> Result<JobRecords, Failure> {
        let crashes = retry_step(&meta, || meta.watch(CRASHES_PREFIX)).await?;
        let prefix = referrals_prefix(me);
        let referrals = retry_step(&meta, || meta.watch(&prefix)).await?;
        Ok(JobRecords {
            meta,
            store,
            me,
            quota,
            own_jobs: Mutex::default(),
            running: RunningCount::default(),
            routine_checks: Semaphore::new(1),
            stored_at: Mutex::default(),
            cached_lines: CachedLines::default(),
            referrals,
            crashes,
        })
    }

    /// The turn for a read that only guards against a lost message. Every job makes those on each of its nodes, above all
    /// while the store is slow. One at a time, they cannot keep it so.
    pub(crate) async fn routine_check(&self) -> SemaphorePermit<'_> {
        self.routine_checks.acquire().await.expect("the semaphore is never closed")
    }

    pub(crate) fn store(&self) -> &SharedStore {
        &self.store
    }

    /// Fails permanently if `user`'s jobs keep all that they may in the metadata store.
    pub(crate) async fn check_room(&self, user: &str) -> Result<(), Failure> {
        self.quota.admit(&self.meta, user).await
    }

    /// Stores a plan unless the id is taken, and says whether this call created the job. The schema of the job's answer
    /// follows the plan, in the same value. It is empty if it is not known.
    pub(crate) async fn create_plan(
        &self,
        job: JobId,
        plan: &Plan,
        request: RequestDigest,
        answer_schema: &[u8],
    ) -> Result<bool, Failure> {
        let (build, mut stored) = (BUILD.to_owned(), Box::new(plan.clone()));
        let record = match &mut stored.work {
            Work::Sql(sql) if sql.len() > INLINE_TEXT_BYTES_MAX => {
                let text = format!("{TEXTS}/{}", blake3::hash(sql.as_bytes()));
                Box::pin(blobs::put(&self.store, &text, std::mem::take(sql).into())).await?;
                PlanRecord::WithoutText { build, plan: stored, request, text }
            }
            _ => PlanRecord::Planned { build, plan: stored, request },
        };
        let value = [&encode(&record), answer_schema].concat();
        let bytes = value.len() as u64 + RecordQuota::JOB_BYTES;
        let is_created = self.meta.create_promptly(&format!("plans/{job}"), value.into()).await? != Put::Conflict;
        if is_created {
            self.quota.note(plan, bytes);
        }
        Ok(is_created)
    }

    /// The encoded schema that was stored with a job's plan, if one was.
    pub(crate) async fn answer_schema(&self, job: JobId) -> Result<Option<Bytes>, Failure> {
        Ok(self.plan_and_schema(job).await?.map(|(_, schema)| schema).filter(|schema| !schema.is_empty()))
    }

    /// What is stored under a job's id, or has been moved from there to the archive.
    pub(super) async fn stored_plan(&self, job: JobId) -> Result<Option<PlanRecord>, Failure> {
        Ok(self.plan_and_schema(job).await?.map(|(record, _)| record))
    }

    async fn plan_and_schema(&self, job: JobId) -> Result<Option<(PlanRecord, Bytes)>, Failure> {
        let split = |value: Bytes| {
            PlanRecord::decode(&value, &self.store).map(|(record, schema)| (record, value.slice_ref(schema)))
        };
        let Some(entry) = self.meta.get(&format!("plans/{job}")).await? else { return Ok(None) };
        Ok(Some(match split(entry.value)? {
            (PlanRecord::Archived(at), _) => match self.archived_job(job).await? {
                Some(archived) => split(archived.plan)?,
                None => (PlanRecord::Tombstone(at), Bytes::new()),
            },
            stored => stored,
        }))
    }

    /// The entry of a job's state, with the value that it had if it has been moved to the archive.
    async fn job_state_entry(&self, job: JobId) -> Result<Option<Entry>, Failure> {
        Ok(match self.meta.get(&format!("job_states/{job}")).await? {
            Some(Entry { value, version }) if value.is_empty() => {
                self.archived_job(job).await?.map(|archived| Entry { value: archived.job_state, version })
            }
            entry => entry,
        })
    }

    /// A job's plan. `None` if it has none, or has been garbage collected.
    pub(crate) async fn plan(&self, job: JobId) -> Result<Option<Plan>, Failure> {
        Ok(self.plan_and_build(job).await?.map(|(_, plan)| plan))
    }

    /// A job's plan, and the build that made it.
    pub(crate) async fn plan_and_build(&self, job: JobId) -> Result<Option<(String, Plan)>, Failure> {
        Ok(match self.plan_record(job).await? {
            Some(PlanRecord::Planned { build, plan, .. }) => Some((build, *plan)),
            _ => None,
        })
    }

    /// A job's plan, with `MISSING_TEXT` for a long query's text. It needs no shared store, so it suits whatever looks
    /// at every job, which one job's text must not hold up.
    pub(crate) async fn plan_without_text(&self, job: JobId) -> Result<Option<Plan>, Failure> {
        Ok(match self.stored_plan(job).await? {
            Some(PlanRecord::Planned { plan, .. }) => Some(*plan),
            Some(PlanRecord::WithoutText { plan, .. }) => Some(Plan { work: Work::Sql(MISSING_TEXT.into()), ..*plan }),
            Some(PlanRecord::Tombstone(_) | PlanRecord::Archived(_)) | None => None,
        })
    }

    /// What is stored under a job's id, with a long query's text back in its plan. If the text is lost, the job can still
    /// be read, cancelled and collected, though not run.
    async fn plan_record(&self, job: JobId) -> Result<Option<PlanRecord>, Failure> {
        let record = self.stored_plan(job).await?;
        let Some(PlanRecord::WithoutText { build, mut plan, request, text }) = record else { return Ok(record) };
        // A second read tells damage in the store from damage on the way here.
        let read = || Box::pin(blobs::get(&self.store, &text));
        let outcome = match read().await {
            Err(Failure::Damaged(_)) => read().await,
            outcome => outcome,
        };
        let sql = match outcome {
            Err(Failure::Damaged(_)) => None,
            outcome => outcome?,
        };
        plan.work = Work::Sql(sql.map_or(MISSING_TEXT.into(), |sql| String::from_utf8_lossy(&sql).into_owned()));
        Ok(Some(PlanRecord::Planned { build, plan, request }))
    }

    /// A job's plan, and the digest of the submit that made it. Fails if the job has been garbage collected.
    pub(crate) async fn plan_and_request(&self, job: JobId) -> Result<Option<(Plan, RequestDigest)>, Failure> {
        match self.plan_record(job).await? {
            Some(PlanRecord::Planned { plan, request, .. }) => Ok(Some((*plan, request))),
            Some(_) => {
                let why = "that Idempotency-Key's job was refused, or has been collected; send a new key";
                Err(Failure::Permanent(why.to_owned()))
            }
            None => Ok(None),
        }
    }

    /// A job's state, read linearizably. `None` until its first coordinator has stored one.
    pub(crate) async fn job_state(&self, job: JobId) -> Result<Option<Stored<JobState>>, Failure> {
        let Some(entry) = self.job_state_entry(job).await? else { return Ok(None) };
        Ok(Some(Stored { value: RecordReader::open(&entry.value)?.take()?, version: entry.version }))
    }

    /// The encoded last event of an ended job, if it was stored with the job state.
    pub(crate) async fn inline_result(&self, job: JobId) -> Result<Option<Bytes>, Failure> {
        let Some(entry) = self.job_state_entry(job).await? else { return Ok(None) };
        let (_, Some(InlineResult { event, checksum })) = decode::<(JobState, _)>(&entry.value)? else {
            return Ok(None);
        };
        let damaged = || Failure::Transient(format!("the result of job {job} is damaged; run the query again"));
        (xxh3_64(&event) == checksum).then_some(Some(event)).ok_or_else(damaged)
    }

    /// Who has this lower-case name, if anyone ever had it.
    pub(crate) async fn name(&self, name: &str) -> Result<Option<Stored<NameRecord>>, Failure> {
        let Some(entry) = self.meta.get(&format!("names/{name}")).await? else { return Ok(None) };
        let mut reader = RecordReader::open(&entry.value)?;
        let (record, previous) = (reader.take()?, reader.take_appended()?.flatten());
        Ok(Some(Stored { value: reader.finish(NameRecord { previous, ..record })?, version: entry.version }))
    }

    /// Gives a name to `holder`, and says whether the name was still at version `previous`.
    pub(crate) async fn replace_name(
        &self,
        name: &str,
        previous: Option<Version>,
        holder: &NameRecord,
    ) -> Result<bool, Failure> {
        Ok(self.meta.put_if(&format!("names/{name}"), previous, encode(&(holder, holder.previous))).await?
            != Put::Conflict)
    }

    /// The jobs that have a hint and a plan: those that are running, or have only just ended. A submit is answered
    /// before the first job state is stored, so a job that has none yet is given a blank one.
    pub(crate) async fn current_jobs(&self) -> Result<Vec<(JobId, Plan, JobState)>, Failure> {
        let read = async |(job, hint): (JobId, Stored<Hint>)| {
            let (mut plan, job_state) = tokio::try_join!(self.plan_without_text(job), self.job_state(job))?;
            if plan.as_ref().is_some_and(lacks_text) {
                plan = Box::pin(self.store.unless_away(self.plan(job))).await.unwrap_or(plan);
            }
            Ok::<_, Failure>(plan.map(|plan| {
                let blank = || JobState::blank(&JobSpec::from(&plan), hint.value.coordinator);
                let job_state = job_state.map_or_else(blank, |stored| stored.value);
                (job, plan, job_state)
            }))
        };
        let jobs = self.hints().await?;
        let found: Vec<_> = futures::stream::iter(jobs).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// The plans of the jobs that may be running, [without their long texts](Self::plan_without_text).
    pub(crate) async fn running_plans(&self) -> Result<Vec<Plan>, Failure> {
        let jobs = self.hints().await?;
        let plans = futures::future::try_join_all(jobs.into_keys().map(|job| self.plan_without_text(job))).await?;
        Ok(plans.into_iter().flatten().collect())
    }

    /// Stores `job_state` only in place of `previous`, which fences off a deposed coordinator. `None` means that
    /// another coordinator has the job. An `inline_result` is committed by the same write.
    ///
    /// This waits out any outage, because a write that seemed to fail may have happened, and only the store can say.
    /// It fails only if the job state is too large for the store.
    pub(crate) async fn replace_job_state(
        &self,
        job: JobId,
        previous: Option<Version>,
        job_state: &JobState,
        inline_result: Option<Bytes>,
    ) -> Result<Option<Version>, Failure> {
        let inline_result = inline_result.map(|event| InlineResult { checksum: xxh3_64(&event), event });
        let (key, bytes) = (format!("job_states/{job}"), encode(&(job_state, inline_result)));
        let attempt = async || match self.write(&key, previous, bytes.clone()).await? {
            Put::Written(version) => Ok(Some(version)),
            // The conflict may be with an earlier try of this very write.
            Put::Conflict => {
                self.meta.get(&key).await.map(|found| found.filter(|it| it.value == bytes).map(|it| it.version))
            }
        };
        loop {
            match attempt().await {
                Ok(version) => {
                    *self.stored_at.lock() = Some(Instant::now());
                    return Ok(version);
                }
                Err(failure) if is_too_large(&failure) => {
                    // The job's failure is stored next, and might be refused too.
                    sleep(RETRY_PAUSE).await;
                    return Err(failure);
                }
                Err(failure) => tracing::warn!(%job, %failure, "cannot store the job state; the job waits"),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether the metadata store has taken a job state from this node within the last `period`.
    pub(crate) fn has_stored_within(&self, period: Duration) -> bool {
        self.stored_at.lock().is_some_and(|at| at.elapsed() < period)
    }

    /// Deletes the checkpoints that ended jobs still have. A reducer may write one before it hears of its job's end.
    pub(crate) async fn delete_late_checkpoints(&self) -> Result<(), Failure> {
        let jobs = self.store.list_prefixes("checkpoints").await?;
        let running = self.hints().await?;
        for job in jobs.iter().filter_map(|name| name.parse().ok()).filter(|job| !running.contains_key(job)) {
            if self.job_state(job).await?.is_some_and(|job_state| job_state.value.ending.is_some()) {
                self.delete_checkpoints(job).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn delete_checkpoints(&self, job: JobId) -> Result<(), Failure> {
        self.store.delete_prefix(&checkpoints_prefix(job)).await
    }

    /// Writes a record that a new job may be waiting for, in place of `previous`.
    pub(super) async fn write(&self, key: &str, previous: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        match previous {
            None => self.meta.create_promptly(key, value).await,
            Some(_) => self.meta.put_if(key, previous, value).await,
        }
    }

    pub(super) async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<Stored<T>>, Failure> {
        let entry = self.meta.get(key).await?;
        entry.map(|entry| Ok(Stored { value: decode(&entry.value)?, version: entry.version })).transpose()
    }
}

/// Whether this plan has `MISSING_TEXT` in place of its query.
pub(crate) fn lacks_text(plan: &Plan) -> bool {
    matches!(&plan.work, Work::Sql(sql) if sql == MISSING_TEXT)
}

/// etcd has one limit on a request, and its gRPC server has another, a little higher.
fn is_too_large(failure: &Failure) -> bool {
    ["request is too large", "larger than max"].iter().any(|sign| failure.to_string().contains(sign))
}

/// Where a job's checkpoints and result spills are in the shared store.
pub(crate) fn checkpoints_prefix(job: JobId) -> String {
    format!("checkpoints/{job}")
}

/// Where a job's final result is in the shared store.
pub(crate) fn result_prefix(job: JobId) -> String {
    format!("results/{job}")
}

/// Where the rows of a large result are in the shared store.
pub(crate) fn rows_prefix(job: JobId) -> String {
    format!("rows/{job}")
}

/// Where the copy of the plan of a job's receipts is in the shared store.
pub(crate) fn receipt_prefix(job: JobId) -> String {
    format!("receipts/{job}")
}

/// Where the log of a user's program is in the shared store.
pub(crate) fn log_prefix(job: JobId) -> String {
    format!("logs/{job}")
}

/// Where a continuous program keeps inputs on which its commands have succeeded.
pub(crate) fn sound_inputs_prefix(job: JobId) -> String {
    format!("sound-inputs/{job}")
}

/// Decodes a listing whose keys end in job ids. Entries that cannot be read are left out.
pub(super) fn by_job<T: DeserializeOwned>(listing: &Listing) -> BTreeMap<JobId, Stored<T>> {
    let parsed = listing.iter().filter_map(|(key, entry)| {
        let job = key.rsplit('/').next()?.parse().ok()?;
        Some((job, Stored { value: decode(&entry.value).ok()?, version: entry.version }))
    });
    parsed.collect()
}
