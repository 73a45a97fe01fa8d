//! Garbage collection: deletes old jobs, and whatever only they or failed submits kept alive.
//!
//! Invariant: once something has been found to be garbage, its name is never in use again. So a collector may freeze
//! between any two steps and carry on a day later, and two may run at once. A collected job leaves a tombstone that
//! keeps its id from being taken, and every write of an index or a file has a key of its own (see [`blobs`]).
//!
//! Ages are by the cluster's clock. Even that may be wrong, so nothing is deleted until this collector has also seen it
//! as garbage for a grace period, by its own monotonic clock.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::api::JobSummary;
use firstlight_model::saved::SavedId;
use firstlight_model::{Failure, JobId, Plan, TableVersion};
use firstlight_storage::objects::{Priority, with_urgency};
use firstlight_storage::sinks::SinkRecords;
use firstlight_storage::streams::Streams;
use tokio::time::{Instant, sleep};

use super::archiving::{Archiver, add_pins, run_all};
use crate::cluster::blobs;
use crate::cluster::catalog::{self, Catalog, SampledTable};
use crate::cluster::clock::ClusterClock;
use crate::cluster::membership::Membership;
use crate::cluster::records::{EndedJob, JobRecords, Pins, PlanRecord, Stored, TEXTS};
use crate::jobs::{history, hosting, joined, output};
use crate::metrics::Metrics;
use crate::streams::continuous;

/// The longest grace period, and so the longest that a submit, or the addition of a table, may take between its writes
/// and still be sure to succeed.
const GRACE_MAX: Duration = Duration::from_secs(60 * 60);

/// How long a collected job's id stays taken. No node that froze while the job ran is expected back after that.
const TOMBSTONE_LIFE: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// How long a temporary view or table lasts, or one that its transaction has not committed.
const DRAFT_LIFE: Duration = Duration::from_secs(24 * 60 * 60);

const PERIOD_MAX: Duration = Duration::from_secs(10 * 60);

/// An ended job stays in the metadata store for this long, in which most clients have read it for the last time.
const ARCHIVE_AGE_MAX: Duration = Duration::from_secs(3 * 60);

/// Compaction must be frequent: the states of eighty jobs can fill etcd's usual quota in a quarter of an hour.
const COMPACTION_PERIOD_MAX: Duration = Duration::from_secs(60);

/// Deletes garbage, and compacts the metadata store's history, for the whole cluster.
pub(crate) struct GarbageCollector {
    pub(crate) records: Arc<JobRecords>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) streams: Arc<Streams>,
    pub(crate) sinks: SinkRecords,
    pub(crate) membership: Membership,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) cluster_clock: ClusterClock,
    /// How long an ended job is kept.
    pub(crate) retention: Duration,
}

impl GarbageCollector {
    /// Runs on every node, but works only on the first member. It does no harm if two believe for a while that they
    /// are first.
    pub(crate) async fn run(self) {
        tokio::join!(self.compact_periodically(), self.archive_periodically(), self.collect_periodically());
    }

    async fn archive_periodically(&self) {
        let (mut archiver, age) = (Archiver::default(), ARCHIVE_AGE_MAX.min(self.retention / 4));
        loop {
            sleep(age).await;
            if self.membership.is_first_member()
                && let Err(failure) = with_urgency(Priority::Background, archiver.archive(&self.records, age)).await
            {
                self.report(&failure);
            }
        }
    }

    async fn compact_periodically(&self) {
        loop {
            sleep(COMPACTION_PERIOD_MAX.min(self.retention / 4)).await;
            if self.membership.is_first_member()
                && let Err(failure) = self.records.compact().await
            {
                self.report(&failure);
            }
        }
    }

    async fn collect_periodically(&self) {
        let mut candidates = HashMap::new();
        loop {
            sleep(PERIOD_MAX.min(self.retention / 4)).await;
            let mut pass = Pass { collector: self, earlier_candidates: candidates, candidates: HashMap::new() };
            if self.membership.is_first_member()
                && let Err(failure) = with_urgency(Priority::Background, pass.run()).await
            {
                // A pass that failed has not looked at everything, so no grace period starts again.
                pass.candidates.extend(pass.earlier_candidates.drain());
                self.report(&failure);
            }
            candidates = pass.candidates;
        }
    }

    fn report(&self, failure: &Failure) {
        self.metrics.collection_failures.inc();
        tracing::warn!(%failure, "cannot collect garbage; will try again");
    }
}

/// One mark-and-sweep pass over everything that is stored.
struct Pass<'a> {
    collector: &'a GarbageCollector,
    /// What looked like garbage at the previous pass, and since when it has at every pass.
    earlier_candidates: HashMap<String, Instant>,
    /// The same for this pass. Whatever is not seen again is dropped, and its grace period starts afresh.
    candidates: HashMap<String, Instant>,
}

impl Pass<'_> {
    async fn run(&mut self) -> Result<(), Failure> {
        let GarbageCollector { records, catalog, membership, metrics, cluster_clock, retention, .. } = self.collector;
        let now = cluster_clock.date().await?;
        let is_older = |moment: DateTime<Utc>, age| (now - moment).to_std().is_ok_and(|elapsed| elapsed > age);
        // Blobs are listed before what pins them, so one that is stored meanwhile is not taken to be unpinned.
        let mut stored = records.store().list(catalog::INDEXES).await?;
        stored.extend(records.store().list(catalog::PINNED_INDEXES).await?);
        let parts = records.store().list(catalog::INDEX_PARTS).await?;
        stored.extend(records.store().list(hosting::FILES).await?);
        stored.extend(records.store().list(TEXTS).await?);
        let sample_folders = records.store().list_prefixes(catalog::SAMPLES).await?;
        let mut unneeded_copies = HashSet::<_>::from_iter(records.store().list_prefixes(joined::JOINED).await?);
        let mut pinned: HashSet<String> = catalog.indexes_in_use().await?.into_iter().collect();
        let (mut roots, mut needed_builds) = (pinned.clone(), HashSet::new());
        for SampledTable { sample, .. } in catalog.sampled_tables().await? {
            pinned.extend(sample.segments().map(|segment| catalog::index_name(segment.index)));
            pinned.extend(sample.segments().map(|segment| catalog::pinned_index_name(segment.index)));
            needed_builds.extend(sample.segments().map(|segment| segment.build).chain(sample.running_build()));
        }

        let saved = catalog.stored_relations().await?;
        let ended = records.ended_jobs().await?;
        let running = records.running_plans().await?;
        let hinted = records.hints().await?;
        for (&job, record) in &ended {
            if self.keeps_windows_of(job, &record.value.summary).await?
                || self.is_awaited_by_a_sink(job, &record.value.summary).await?
            {
                continue;
            }
            // A running query may be reading this job's windows as a table.
            let is_read = running.iter().any(|plan| continuous::reads_windows_of(plan, &record.value.summary));
            if self.has_outlived_grace(format!("ended {job}")) && is_older(record.value.at, *retention) && !is_read {
                records.release_name(job, &record.value.summary).await?;
                metrics.jobs_collected.inc_by(records.collect(job, record.version).await?.into());
            }
        }
        // An archived job goes after its batch, so that no job is listed that cannot be found.
        let mut kept_batches = HashSet::new();
        for batch in records.archive_batches().await? {
            let at = batch.value.last_ended;
            if self.has_outlived_grace(format!("archived {at}")) && is_older(at, *retention) {
                records.delete_batch(&batch).await?;
            } else {
                kept_batches.insert(at);
            }
        }
        let mut pins = vec![Pins::default()];
        for first_digit in 0..16 {
            let (mut collections, mut removals) = (Vec::new(), Vec::new());
            for (job, record) in records.plans_starting_with(first_digit).await? {
                add_pins(&mut pins[0], &record.value, ended.contains_key(&job));
                match record.value {
                    PlanRecord::Archived(at) => {
                        let is_expired = self.has_outlived_grace(format!("archived {at}")) && is_older(at, *retention);
                        if is_expired && !kept_batches.contains(&at) {
                            collections.push(records.collect_archived(job, record.version));
                        }
                    }
                    PlanRecord::Planned { plan, .. } | PlanRecord::WithoutText { plan, .. } => {
                        unneeded_copies.remove(&joined::folder_of(&plan));
                        // A plan with no hint is from a submit that died between its two writes. A hint gets the job
                        // run, or cleaned up after.
                        let is_lost = !ended.contains_key(&job) && !hinted.contains_key(&job);
                        if is_lost && self.has_outlived_grace(format!("lost {job}")) {
                            records.hint(job, None, membership.id()).await?;
                        }
                    }
                    PlanRecord::Tombstone(at) => {
                        if is_older(at, TOMBSTONE_LIFE) && self.has_outlived_grace(format!("tombstone {job}")) {
                            removals.push(records.remove_tombstone(job, record.version));
                        }
                    }
                }
            }
            metrics.jobs_collected.inc_by(run_all(collections).await?.into_iter().map(u64::from).sum());
            run_all(removals).await?;
        }
        // Batches are listed after the plans, so the pins of a job that is archived meanwhile are seen in one or the other.
        for batch in records.archive_batches().await? {
            pins.push(records.pins_of(&batch.value).await?);
        }
        for pins in pins {
            pinned.extend(pins.blobs);
            roots.extend(pins.table_indexes);
            needed_builds.extend(pins.builds);
        }
        if !parts.is_empty() {
            pinned.extend(catalog.index_parts.listed_by(roots.into_iter().collect()).await?);
            stored.extend(parts);
        }
        for copy in blobs::unneeded(&stored, &pinned) {
            if self.has_outlived_grace(copy.clone()) {
                blobs::delete(records.store(), copy).await?;
            }
        }
        for prefix in unneeded_copies.iter().map(|folder| format!("{}/{folder}", joined::JOINED)) {
            if self.has_outlived_grace(prefix.clone()) {
                records.store().delete_prefix(&prefix).await?;
            }
        }
        self.remove_unneeded_history(&running).await?;
        self.remove_unneeded_relations(saved, &running, now).await?;
        self.remove_unneeded_samples(sample_folders, needed_builds).await?;
        self.remove_abandoned_outputs(&ended).await
    }

    /// Whether this is a continuous job that failed, and whose windows must stay. Nobody chose to end it, so its
    /// retention begins only once it is cancelled, or its stream is dropped.
    async fn keeps_windows_of(&mut self, job: JobId, summary: &JobSummary) -> Result<bool, Failure> {
        let GarbageCollector { records, streams, retention, .. } = self.collector;
        if summary.state != "failed" || summary.windows.unwrap_or(0) == 0 {
            return Ok(false);
        }
        let Some(continuous) = records.plan(job).await?.and_then(|plan| plan.continuous) else { return Ok(false) };
        let has_stream = streams.list().await?.iter().any(|stream| stream.id() == continuous.stream);
        let is_wanted = has_stream && !records.is_cancelled(job).await?;
        Ok(is_wanted || self.time_as_garbage(format!("windows {job}")) < *retention)
    }

    /// Whether this is a continuous job, and some sink has yet to get past its windows.
    async fn is_awaited_by_a_sink(&self, job: JobId, summary: &JobSummary) -> Result<bool, Failure> {
        let GarbageCollector { records, sinks, .. } = self.collector;
        let Some(count) = summary.windows else { return Ok(false) };
        let names_job =
            |query: &str| summary.name.iter().chain([&summary.job]).any(|it| it.eq_ignore_ascii_case(query));
        for sink in sinks.list().await?.iter().filter(|sink| names_job(&sink.definition.query)) {
            let continuous = records.plan_without_text(job).await?.and_then(|plan| plan.continuous);
            let last = continuous.map_or(0, |continuous| continuous.windows_before + count);
            if sinks.cursor(sink).await?.is_some_and(|(cursor, _)| cursor.delivered < last) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Deletes those of the `stored` views and tables that have left the directory, or never reached it, unless a running
    /// job makes or reads them. The directory is read last, since a job's change is made before the job stops running.
    async fn remove_unneeded_relations(
        &mut self,
        stored: BTreeMap<SavedId, Option<TableVersion>>,
        running: &[Plan],
        now: DateTime<Utc>,
    ) -> Result<(), Failure> {
        let catalog = &self.collector.catalog;
        catalog.copy_names().await;
        let (version, mut directory) = catalog.directory().await?;
        let made = running.iter().filter_map(|plan| Some(plan.change.as_ref()?.draft.as_ref()?.0));
        let needed = HashSet::<_>::from_iter(directory.relations().map(|saved| saved.id).chain(made));
        let read = HashSet::<_>::from_iter(running.iter().flat_map(Plan::tables).map(|table| Some(table.version)));
        for (id, _) in stored.into_iter().filter(|(id, version)| !needed.contains(id) && !read.contains(version)) {
            if self.has_outlived_grace(format!("saved {id}")) {
                catalog.delete_saved(id).await?;
            }
        }
        // A session discards its own drafts, unless its node dies.
        let drafts = directory.drafts.len();
        directory
            .drafts
            .retain(|id, (_, made)| !self.has_outlived_grace(format!("draft {id}")) || now < *made + DRAFT_LIFE);
        if directory.drafts.len() < drafts {
            catalog.swap_directory(version, &directory).await?;
        }
        Ok(())
    }

    /// Deletes the files of `system.jobs` that have been replaced or have expired, or were made for one query.
    async fn remove_unneeded_history(&mut self, running: &[Plan]) -> Result<(), Failure> {
        let records = &self.collector.records;
        let stored = records.store().list(history::HISTORY).await?;
        let needed = history::keys_in_use(records).await?;
        // A query reads only files that were in use when it was submitted.
        let readers = running.iter().filter(|plan| plan.continuous.is_none());
        let readers = readers.filter(|plan| plan.tables().any(|table| table.name == firstlight_sql::SYSTEM_JOBS));
        let read_for = readers.filter_map(|plan| (Utc::now() - plan.submitted).to_std().ok()).max().unwrap_or_default();
        for key in stored.into_iter().filter(|key| !needed.contains(key)) {
            if self.time_as_garbage(key.clone()) >= self.collector.retention.min(GRACE_MAX) + read_for {
                records.store().delete(&key).await?;
            }
        }
        Ok(())
    }

    /// Deletes those of the segments' `folders` that are not of `needed` builds, and that no running job writes to.
    async fn remove_unneeded_samples(&mut self, folders: Vec<String>, needed: HashSet<JobId>) -> Result<(), Failure> {
        let records = &self.collector.records;
        let needed: HashSet<String> =
            needed.into_iter().chain(records.hints().await?.into_keys()).map(|job| job.to_string()).collect();
        for folder in folders.iter().filter(|folder| !needed.contains(*folder)) {
            let prefix = format!("{}/{folder}", catalog::SAMPLES);
            if self.has_outlived_grace(prefix.clone()) {
                records.store().delete_prefix(&prefix).await?;
            }
        }
        Ok(())
    }

    /// Removes the hidden folders of submits that never became jobs, and withdraws the intents that are no longer
    /// needed.
    async fn remove_abandoned_outputs(&mut self, ended: &BTreeMap<JobId, Stored<EndedJob>>) -> Result<(), Failure> {
        let records = &self.collector.records;
        for (key, intent) in records.output_intents().await? {
            let (job, plan) = &intent.value;
            if !self.has_outlived_grace(key.clone()) {
                continue;
            }
            // The submit may only be frozen. Once the id is taken, by a tombstone if need be, it cannot begin the job.
            if records.plan_or_tombstone(*job).await?.is_none_or(|stored| stored.nonce != plan.nonce) {
                output::remove_drafts(plan).await?;
            } else if !ended.contains_key(job) {
                // The intent keeps other jobs from writing inside or around this one's output.
                continue;
            }
            records.withdraw_output_intent(&key, intent.version).await?;
        }
        Ok(())
    }

    /// Notes that something seems to be garbage, and says whether it has at every pass for the whole grace period.
    fn has_outlived_grace(&mut self, name: String) -> bool {
        self.time_as_garbage(name) >= self.collector.retention.min(GRACE_MAX)
    }

    fn time_as_garbage(&mut self, name: String) -> Duration {
        let since = self.earlier_candidates.get(&name).copied().unwrap_or_else(Instant::now);
        self.candidates.insert(name, since);
        since.elapsed()
    }
}
