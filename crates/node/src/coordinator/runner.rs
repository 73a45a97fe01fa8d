//! The slow work of a coordinator: storing job states, checking input files, and computing answers.
//!
//! Invariant: a job's result and output files are saved before, or with, the job state that ends it. That one conditional
//! write commits them, so a crash before it leaves only garbage, and a crash after it loses nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_compute::{Precision, ProgramAnswer};
use firstlight_model::profile::WorkPhase;
use firstlight_model::saved::Draft;
use firstlight_model::{Failure, SourceCheck};
use firstlight_protocol::{Commit, Ending, JobState, Verdict, lineage};
use firstlight_storage::meta::Version;
use firstlight_storage::objects::{outlasting_outages, unanswering_stores};
use firstlight_storage::output::{Part, Publication};
use firstlight_storage::retry::{retry_outages, retry_transient};
use firstlight_storage::streams::Streams;
use firstlight_transport::Exchange;
use futures::future::{BoxFuture, OptionFuture, Shared};
use tokio::time::{sleep, timeout};

use super::events::{self, ArrowAnswer};
use super::profile::JobLimits;
use super::relief::{Awaited, PendingWrite};
use super::waitlist::WaitlistDriver;
use crate::cluster::catalog::Catalog;
use crate::cluster::clock::{ClusterClock, MonotonicClock};
use crate::cluster::health::HealthMonitor;
use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::membership::Membership;
use crate::cluster::records::{AnswerQuota, JobRecords};
use crate::cluster::rollback::RollbackDetector;
use crate::cluster::versions::BUILD;
use crate::cluster::versions::has_outlived_build;
use crate::cluster::wire::encode;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, coverage_of, short_summary, state_of};
use crate::jobs::loader::ProgramLoader;
use crate::jobs::partial_results::{WITHHELD, too_large};
use crate::jobs::saving::Saver;
use crate::jobs::{analysis, output, report, result};
use crate::metrics::Metrics;
use crate::scheduler::Priority;

/// A cancelled job waits this long for a store to take its last answer, and then stops without it. A store that refuses
/// the answer, as a full one does, has failed the job by then.
const SAVE_GRACE: Duration = Duration::from_secs(25);

const CANCEL_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// Starts coordinators on this node, and holds the services that carry out their actions.
pub(crate) struct CoordinatorRunner {
    pub(crate) waitlist: Arc<WaitlistDriver>,
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) exchange: Exchange,
    pub(crate) loader: ProgramLoader,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) clock: MonotonicClock,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) rollback_detector: RollbackDetector,
    pub(crate) answer_quota: Arc<AnswerQuota>,
    /// The largest result that is stored with its job state.
    pub(crate) inline_result_bytes: u64,
    pub(crate) job_limits: JobLimits,
}

/// The check that the job's versions of its tables were current, which takes no time unless a store was silent at the
/// submit. It gives the warnings for the job's answers. The exact answer waits for it, and so does an estimate that meets
/// `until_error`, unless a store is away. Other estimates do not.
pub(super) type FileCheck = Shared<BoxFuture<'static, Result<Vec<String>, Failure>>>;

/// How often an estimate that waits for the check of its files looks whether a store is away.
const OUTAGE_POLL: Duration = Duration::from_millis(50);

/// A successful write of a job state.
pub(super) struct StoredJobState {
    pub(super) version: Version,
    /// The event to end the followers' streams with, if this write ended the job and the event can be sent as it is.
    pub(super) last_event: Option<EncodedEvent>,
}

/// The answer computed at a cut, if it has one, and how precise that answer is.
pub(super) struct FinishedCut {
    pub(super) answer: Option<ArrowAnswer>,
    pub(super) external_rows: ExternalRows,
    pub(super) verdict: Verdict,
}

/// Where an exact answer's rows are, if the answer does not carry them itself.
#[derive(Clone)]
pub(super) struct ExternalRows {
    /// The output files that the reducers wrote.
    parts: Vec<Part>,
    /// The location in the shared store of a result that was too large for memory.
    spilled: Option<String>,
}

impl ExternalRows {
    pub(super) const NONE: ExternalRows = ExternalRows { parts: Vec::new(), spilled: None };
}

impl FinishedCut {
    const NO_ANSWER: FinishedCut =
        FinishedCut { answer: None, external_rows: ExternalRows::NONE, verdict: Verdict::NoAnswer };
}

impl CoordinatorRunner {
    /// Stores a job state, on condition that the stored one is still at version `previous`. Returns `None` if it is
    /// not, which means that this coordinator has been fenced. If the job state ends the job, that commits its
    /// result. Fails if the metadata store will never take this job state.
    pub(super) async fn store(
        self: Arc<Self>,
        job: Arc<Job>,
        previous: Option<Version>,
        mut job_state: JobState,
        mut answer: Option<ArrowAnswer>,
        ExternalRows { parts, spilled }: ExternalRows,
    ) -> Result<Option<StoredJobState>, Failure> {
        let map_tasks = job_state.map_tasks.len();
        tracing::debug!(job = %job.id, job_state.revision, job_state.commit.seq, map_tasks, "storing a job state");
        let write = PendingWrite { membership: &self.membership, exchange: &self.exchange, job: job.id, previous };
        // If the output or the result cannot be saved, the job state that is stored says that the job failed instead.
        if job_state.ending == Some(Ending::Finished) {
            let assemble = write.run(Awaited::ObjectStore, async {
                self.keep_caveats(&job, answer.as_ref()).await?;
                output::assemble(&job.plan, job_state.epoch, parts).await
            });
            if let Err(ending) = self.save_unless_cancelled(&job, assemble).await {
                (job_state.ending, answer) = (Some(ending), None);
            }
        }
        if let Some(Ending::Failed(why)) = &mut job_state.ending {
            *why = Failure::Permanent(std::mem::take(why)).abridged().to_string();
        }
        let mut last_event = events::last_event(&job, &job_state, answer);
        let mut inline_result = None;
        if let (Some(Ending::Finished | Ending::Stopped), Some(event)) = (&job_state.ending, &last_event) {
            let saving = self.save_result(&job, job_state.epoch, event, spilled.as_deref());
            let bytes = event.size() as u64;
            if spilled.is_none()
                && bytes <= self.inline_result_bytes
                && self.records.quota.may_inline(&job.plan.user, bytes)
            {
                inline_result = Some(event.to_bytes());
            } else if let Err(ending) = self.save_unless_cancelled(&job, write.run(Awaited::ObjectStore, saving)).await
            {
                let is_stopped = ending == Ending::Stopped;
                job_state.ending = Some(ending);
                last_event = events::last_event(&job, &job_state, None);
                inline_result = last_event.as_ref().filter(|_| is_stopped).map(EncodedEvent::to_bytes);
            }
        }
        self.metrics.job_state_writes.inc();
        let (began, inline_bytes) = (self.clock.now(), inline_result.as_ref().map_or(0, Bytes::len));
        let storing = self.records.replace_job_state(job.id, previous, &job_state, inline_result);
        let stored = write.run(Awaited::MetadataStore, storing).await?;
        job.meter.count(|usage| usage.wait_us.metadata_store += (self.clock.now() - began).as_micros() as u64);
        let Some(version) = stored else { return Ok(None) };
        self.metrics.job_state_write_seconds.observe((self.clock.now() - began).as_secs_f64());
        if let Some(ending) = &job_state.ending {
            let summary = short_summary(job.id, &job.plan, &job_state, &self.membership.members());
            self.records.quota.note(&job.plan, (encode(&(&job_state, summary)).len() + inline_bytes) as u64);
            let why = if let Ending::Failed(why) = ending { Some(why) } else { None };
            let (state, digest) = (state_of(&job_state), job_state.commit.totals.digest.0);
            tracing::info!(job = %job.id, user = job.plan.user, state, why, digest, "a job has ended");
            self.metrics.jobs_ended.get_or_create(&[("state", state_of(&job_state))]).inc();
        }
        // A spilled result does not fit in an event, and `final` must not be sent before the output is in place.
        if spilled.is_some() || job_state.ending.is_some() && !self.finalize_output(&job, &job_state).await {
            // With no last event, each follower falls back to reading the job state and the result itself.
            last_event = None;
        }
        if has_outlived_build(&job_state) || report::may_be_corrected(&job.plan) {
            // Each follower goes on to the job that takes this one's place, or reads the corrected report.
            last_event = None;
        }
        if let Some(Ending::Failed(why)) = job_state.ending
            && Failure::Permanent(why).may_be_of_changed_source()
        {
            // Only a check of the tables can give this error its code, and each follower waits for that itself.
            last_event = None;
        }
        Ok(Some(StoredJobState { version, last_event }))
    }

    /// If the job saves a table, stores with that what its `answer` warns of.
    async fn keep_caveats(&self, job: &Job, answer: Option<&ArrowAnswer>) -> Result<(), Failure> {
        let draft = job.plan.change.as_ref().and_then(|change| change.draft.as_ref());
        let (Some((id, Draft::Table { .. })), Some(answer)) = (draft, answer) else { return Ok(()) };
        let skipped = answer.skipped_records.unwrap_or(0);
        self.with_shared_store(|| self.catalog.store_caveats(*id, &answer.warnings, skipped)).await
    }

    /// Saves a result in the shared store, if its user's quota has room for it.
    async fn save_result(
        &self,
        job: &Job,
        epoch: u32,
        event: &EncodedEvent,
        spilled: Option<&str>,
    ) -> Result<(), Failure> {
        let (store, mut bytes) = (self.records.store(), event.size() as u64);
        if let Some(key) = spilled {
            bytes += self.with_shared_store(|| store.size_of(key)).await?;
        }
        match self.answer_quota.charge(&self.records, &job.plan.user, bytes).await {
            // The rows' key is this attempt's own, so no other coordinator's result names it.
            Err(refusal @ Failure::Permanent(_)) => {
                OptionFuture::from(spilled.map(|key| store.delete(key))).await;
                Err(refusal)
            }
            // An outage of the metadata store must fail no job, so the answer then goes uncharged.
            _ => self.with_shared_store(|| result::save(store, job, epoch, event, spilled)).await,
        }
    }

    /// Finalizes an ended job's output, if it has one, and says whether that is done.
    async fn finalize_output(&self, job: &Job, job_state: &JobState) -> bool {
        let saver = Saver { catalog: &self.catalog, records: &self.records };
        let is_done = output::finalize(saver, job.id, &job.plan, job_state).await == Ok(Publication::InPlace);
        if is_done {
            output::record_published(&self.records, &self.cluster_clock, &self.membership, job, job_state).await;
        }
        is_done
    }

    /// Waits for a store to take what a job has made, or else gives the ending that the job gets instead. A cancel ends
    /// the wait, once the store has had ample time.
    async fn save_unless_cancelled(
        &self,
        job: &Job,
        saving: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Ending> {
        let cancelled = async {
            sleep(SAVE_GRACE).await;
            while !self.records.is_cancelled(job.id).await.unwrap_or(false) {
                sleep(CANCEL_CHECK_PERIOD).await;
            }
        };
        tokio::select! {
            saved = saving => saved.map_err(|failure| Ending::Failed(failure.to_string())),
            () = cancelled => Err(Ending::Stopped),
        }
    }

    /// Retries a step that a job's answer needs: for as long as the shared store is away, and otherwise for a while.
    async fn with_shared_store<T, Attempt: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> Result<T, Failure> {
        retry_outages(|| outlasting_outages(self.records.store().address(), || retry_transient(&attempt))).await
    }

    /// Verifies that a batch job's tables were current, or that a continuous job can run.
    pub(super) async fn check_files(
        self: Arc<Self>,
        job: Arc<Job>,
        has_published: bool,
        were_current: bool,
    ) -> Result<Vec<String>, Failure> {
        let check = || async {
            if job.plan.continuous.is_none() {
                if !were_current {
                    self.catalog.confirm(&job.plan, SourceCheck::Pending).await?;
                }
                return self.catalog.warnings(&job.plan).await;
            }
            // A continuous job has its own copy of its tables. A published window proves that its build can load it.
            let is_proven = has_published
                && self.records.plan_and_build(job.id).await?.is_some_and(|(planned_by, _)| planned_by == BUILD);
            if is_proven { Ok(Vec::new()) } else { self.loader.try_program(&job).await.map(|_| Vec::new()) }
        };
        until_checked(&job, check).await
    }

    /// Adds to the `file_check` what only an exact answer waits for: the check of the job's large tables.
    pub(super) async fn check_large_tables(
        self: Arc<Self>,
        job: Arc<Job>,
        file_check: FileCheck,
    ) -> Result<Vec<String>, Failure> {
        let warnings = file_check.await?;
        until_checked(&job, || self.catalog.confirm(&job.plan, SourceCheck::BesideScan)).await.map(|()| warnings)
    }

    /// Combines the reducers' partial results at `commit` into one answer, on the compute pool.
    pub(super) async fn finish(
        self: Arc<Self>,
        job: Arc<Job>,
        commit: Commit,
        mut partial_results: Vec<Bytes>,
        file_check: FileCheck,
    ) -> Result<FinishedCut, Failure> {
        if !job.answers_at(&commit) {
            return Ok(FinishedCut::NO_ANSWER);
        }
        if partial_results.contains(&WITHHELD) {
            tracing::info!(job = %job.id, "this cut has no answer: there is no memory for its partial results");
            return if commit.complete { Err(too_large()) } else { Ok(FinishedCut::NO_ANSWER) };
        }
        if job.spec.runs_stages_at(&commit)
            && let Err(failure) = lineage::unseal(&mut partial_results)
        {
            tracing::warn!(job = %job.id, %failure, "this cut has no answer");
            return if commit.complete { Err(failure) } else { Ok(FinishedCut::NO_ANSWER) };
        }
        // A failure to load is the job's, at any cut. But the program is not held between attempts, so it can be unloaded.
        self.with_shared_store(|| self.loader.program(&job)).await?;
        // Finishing may write the job's output, so retry it: a transient disk error must not fail the whole job.
        let attempt = || async {
            let (program, partial_results, coverage) =
                (self.loader.program(&job).await?, partial_results.clone(), coverage_of(&commit));
            let account = self.loader.account(&job, WorkPhase::Coordinate);
            let account = if commit.complete { account } else { account.for_early_answer() };
            self.loader
                .pool_for(&job)
                .run_task(Priority::QuickOf(job.id), account, move || program.finish(&partial_results, &coverage))
                .await
        };
        let mut finished = match self.with_shared_store(attempt).await {
            // An error on part of the data, such as a division by zero, may not occur on all of it. Skip this estimate.
            Err(Failure::Permanent(why)) if !commit.complete => {
                tracing::info!(job = %job.id, why, "this cut has no answer");
                return Ok(FinishedCut::NO_ANSWER);
            }
            outcome => outcome?,
        };
        // A job that would have stopped with an estimate need not wait for a store just because it has read every row.
        let options = &job.plan.options;
        let may_stop = options.until_error.is_some() && options.output.is_none() && finished.spilled.is_none();
        if commit.complete && !may_stop {
            file_check.await?;
        } else if commit.complete || finished.precision == Precision::Sufficient {
            await_unless_a_store_is_away(file_check).await?;
        }
        let verdict = match finished.precision {
            Precision::Imprecise => Verdict::Imprecise { doublings: finished.shortfall.log2().ceil() as u8 },
            Precision::Usable => Verdict::Usable,
            Precision::Sufficient => Verdict::Sufficient,
        };
        if commit.complete && job.plan.options.output.is_some() && finished.written.is_none() {
            return Err(Failure::Permanent("this program writes no files; run it without an output".to_owned()));
        }
        if commit.complete {
            self.keep_answer(&job, &finished)?;
        }
        if job.plan.explanation.is_some() {
            // Nobody will read these rows. If they stay, they are collected with the job.
            OptionFuture::from(finished.spilled.take().as_deref().map(|key| self.records.store().delete(key))).await;
        }
        let external_rows =
            ExternalRows { parts: finished.written.take().unwrap_or_default(), spilled: finished.spilled.take() };
        let mut answer = events::answer(&job, &commit, finished);
        if job.plan.explanation.is_some() {
            answer = analysis::counted(answer);
        }
        let skipped = self.with_shared_store(|| self.skipped_in_whole_tables(&job, commit.complete)).await?;
        answer.skipped_records = Some(answer.skipped_records.unwrap_or(0) + skipped).filter(|&skipped| skipped > 0);
        Ok(FinishedCut { answer: Some(answer), external_rows, verdict })
    }

    /// Keeps an exact answer for later jobs. Their plans will hold it, so it must be fit for the metadata store.
    fn keep_answer(&self, job: &Job, finished: &ProgramAnswer) -> Result<(), Failure> {
        let is_small = finished.spilled.is_none()
            && (1..=self.inline_result_bytes).contains(&(finished.rows.bytes().len() as u64));
        let name = job.answer_name.lock().filter(|_| is_small);
        name.map_or(Ok(()), |name| self.catalog.memos().keep_answer(name, &finished.rows))
    }

    /// How many bad records a query skips outside its chunks, whose own are counted in the commit.
    async fn skipped_in_whole_tables(&self, job: &Arc<Job>, is_exact: bool) -> Result<u64, Failure> {
        if job.plan.whole.is_empty() || job.plan.continuous.is_some() {
            return Ok(0);
        }
        let tables = self.catalog.pinned(job.plan.sampled.iter().chain(&job.plan.whole).cloned().collect()).await?;
        if !tables.values().any(|table| table.definition().skip_bad_records) {
            return Ok(0);
        }
        let plan = job.plan.clone();
        let count = move || firstlight_sql::skipped_in_whole_tables(&plan, &tables, is_exact);
        self.loader
            .pool_for(job)
            .run_task(Priority::QuickOf(job.id), self.loader.account(job, WorkPhase::Coordinate), count)
            .await
    }
}

/// Waits for the check however slow the store is, but not through an outage, so that a warm cluster still answers.
async fn await_unless_a_store_is_away(mut file_check: FileCheck) -> Result<(), Failure> {
    loop {
        match timeout(OUTAGE_POLL, &mut file_check).await {
            Ok(outcome) => return outcome.map(drop),
            Err(_) if unanswering_stores().is_empty() => {}
            Err(_) => return Ok(()),
        }
    }
}

/// An outage says nothing about the files, so this retries without limit. The driver drops it when the job ends.
async fn until_checked<T, Check: Future<Output = Result<T, Failure>>>(
    job: &Job,
    check: impl Fn() -> Check,
) -> Result<T, Failure> {
    loop {
        match retry_transient(&check).await {
            Err(why) if why.is_retryable() => tracing::warn!(job = %job.id, %why, "cannot check the tables' files yet"),
            outcome => return outcome,
        }
    }
}
