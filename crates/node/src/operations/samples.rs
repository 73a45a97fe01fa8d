//! Keeps tables' samples as the catalog wants them: starts builds, attaches their segments, repeats failed ones, and
//! cancels unwanted ones.
//!
//! This is a reconciliation loop. It remembers nothing that matters, and each step is idempotent and conditional, so it
//! does no harm if its node dies at any point, or if two nodes act as the first member for a while.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::Ending;
use firstlight_storage::retry::retry_transient;
use futures::StreamExt;
use futures::future::{OptionFuture, try_join_all};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use super::build_retries::BuildRetries;
use super::stream_samples::follow_streams;
use super::submit::Submitter;
use crate::cluster::catalog::{BuildInput, Catalog, SampleChange, SampledTable};
use crate::cluster::membership::Membership;
use crate::cluster::records::{Halt, HintWatch, JobRecords};
use crate::cluster::versions::BUILD;
use crate::jobs::sample_plan;

/// How often to look for what no watch reports: damage, a new first member, and builds that nobody wants.
const PERIOD: Duration = Duration::from_secs(1);

/// The least time between two looks at the builds, however often jobs come and go.
const PAUSE_MIN: Duration = Duration::from_millis(50);

const TABLES_AT_ONCE: usize = 16;

/// A build uses the whole cluster, so more at once would only hold more state, and make each of them end later.
const BUILDS_MAX: usize = 4;
/// Only this many of those may be large, so that an extension never waits for hours behind first builds.
const LARGE_BUILDS_MAX: usize = 2;
const LARGE_BUILD_BYTES: u64 = 1 << 30;
/// A build that has got no further for this long, as when its table's store is away, no longer keeps others waiting.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// Runs on every node. Each reports the damage that it has found, and the first member does the rest.
pub(crate) struct SampleKeeper {
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) records: Arc<JobRecords>,
    pub(crate) membership: Membership,
    pub(crate) submitter: Arc<Submitter>,
}

#[derive(Clone, Copy, PartialEq)]
enum BuildPhase {
    Queued,
    /// Its pilot is reading the table, or its job is being submitted.
    Starting,
    /// Its job has committed so much weight, or is in a step for which that is not known.
    Running(Option<u64>),
    /// Its job is writing the files.
    Finishing,
    Ended,
}

/// What the keeper remembers from one look at the builds to the next.
#[derive(Default)]
struct BuildQueue {
    /// The builds that wait for room, which need not be looked up again until it is their turn.
    queued: HashSet<JobId>,
    /// Starting a build reads its table, which may wait for a store, so each has a task of its own.
    starting: HashMap<JobId, JoinHandle<()>>,
    /// The weight that each build which was given room has committed, and since when.
    progress: HashMap<JobId, (Option<u64>, Instant)>,
}

impl BuildQueue {
    /// Notes how far a build has got, and says whether it has got no further for too long.
    fn is_stalled(&mut self, job: JobId, phase: BuildPhase) -> bool {
        let progress = self.progress.entry(job).or_insert((None, Instant::now()));
        if let BuildPhase::Running(weight @ Some(_)) = phase
            && weight != progress.0
        {
            *progress = (weight, Instant::now());
        }
        phase != BuildPhase::Finishing && progress.1.elapsed() > STALL_TIMEOUT
    }
}

impl SampleKeeper {
    pub(crate) async fn run(self) {
        let keeper = Arc::new(self);
        tokio::join!(
            keeper.follow_catalog(),
            keeper.survey_ids(),
            follow_streams(&keeper.catalog, &keeper.membership),
            keeper.cancel_periodically()
        );
    }

    async fn follow_catalog(self: &Arc<Self>) {
        let Ok([mut added, mut of_streams]) = retry_transient(|| self.catalog.watch_samples()).await else { return };
        let (mut hints, mut queue, mut retries) = (None, BuildQueue::default(), BuildRetries::default());
        loop {
            let listings = [added.borrow_and_update().clone(), of_streams.borrow_and_update().clone()];
            let tables = Vec::from_iter(listings.iter().flat_map(|listing| SampledTable::all_in(listing)).flatten());
            self.report_damage(&tables).await;
            for table in retries.take_due(&tables) {
                if self.membership.is_first_member() {
                    warn_of(&table.name, self.retry(table).await);
                }
            }
            let builds = tables.into_iter().filter_map(|table| Some((table.sample.running_build()?, table)));
            let builds = Vec::from_iter(builds.filter(|_| self.membership.is_first_member()));
            // Only the one node that sees to the builds watches every job's hint, and only while there are any builds.
            if builds.is_empty() {
                hints = None;
            } else if hints.is_none() {
                hints = self.records.watch_hints(None).await.ok();
            }
            self.advance_builds(builds, &mut queue).await;
            sleep(PAUSE_MIN).await;
            tokio::select! {
                Ok(()) = added.changed() => {}
                Ok(()) = of_streams.changed() => {}
                // A job's hint is deleted when the job ends.
                Some(()) = OptionFuture::from(hints.as_mut().map(HintWatch::changed)) => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    async fn survey_ids(&self) {
        let Ok([mut added, _]) = retry_transient(|| self.catalog.watch_samples()).await else { return };
        loop {
            let listing = added.borrow_and_update().clone();
            if self.membership.is_first_member() {
                for name in Catalog::tables_to_survey(&listing) {
                    warn_of(&name, self.catalog.survey_ids(&name).await);
                }
            }
            sleep(PAUSE_MIN).await;
            tokio::select! {
                Ok(()) = added.changed() => {}
                () = sleep(PERIOD) => {}
            }
        }
    }

    async fn report_damage(&self, tables: &[SampledTable]) {
        let damaged = self.catalog.damaged_segments();
        for table in tables {
            if table.sample.segments().any(|id| damaged.contains(&id)) {
                warn_of(&table.name, self.catalog.change_sample(table, &SampleChange::Damaged).await);
            }
        }
    }

    /// Asks for another build after one that failed. One that somebody cancelled is repeated only for a stream.
    async fn retry(&self, table: &SampledTable) -> Result<(), Failure> {
        if let Some(job) = table.sample.latest_build().filter(|_| table.stream.is_none())
            && self.records.job_state(job).await?.is_some_and(|it| it.value.ending == Some(Ending::Stopped))
        {
            return Ok(());
        }
        self.catalog.change_sample(table, &SampleChange::Wanted).await
    }

    /// Takes the next step of each build, and starts as many as there is room for: main samples first, and then
    /// the smallest.
    async fn advance_builds(self: &Arc<Self>, mut builds: Vec<(JobId, SampledTable)>, queue: &mut BuildQueue) {
        builds.sort_by_key(|(_, table)| (table.id.is_some(), table.sample.backlog_bytes));
        let wanted: HashSet<JobId> = builds.iter().map(|(job, _)| *job).collect();
        queue.progress.retain(|job, _| wanted.contains(job));
        queue.starting.retain(|_, task| !task.is_finished());
        let (queued, starting) = (&std::mem::take(&mut queue.queued), &queue.starting);
        let advance = |(job, table): (JobId, SampledTable)| async move {
            let outcome = match job {
                _ if starting.contains_key(&job) => Ok(BuildPhase::Starting),
                _ if queued.contains(&job) => Ok(BuildPhase::Queued),
                _ => self.advance(job, &table).await,
            };
            (self.phase_after(outcome, job, &table).await, job, table)
        };
        let builds: Vec<_> = futures::stream::iter(builds).map(advance).buffered(TABLES_AT_ONCE).collect().await;

        let is_large = |table: &SampledTable| table.sample.backlog_bytes > LARGE_BUILD_BYTES;
        let (mut running, mut large, mut counted) = (0, 0, HashSet::new());
        for (phase, job, table) in builds.iter().filter(|it| !matches!(it.0, BuildPhase::Queued | BuildPhase::Ended)) {
            if !counted.insert(*job) {
                continue;
            }
            let is_stalled = queue.is_stalled(*job, *phase);
            running += usize::from(!is_stalled);
            // A large job holds much state, and commits seldom even when all is well.
            large += usize::from(is_large(table) && !(is_stalled && *phase == BuildPhase::Starting));
        }
        let starting = builds.iter().filter(|it| it.0 == BuildPhase::Starting);
        let mut starting_tables = HashSet::<String>::from_iter(starting.map(|(.., table)| table.name.clone()));
        for (_, job, table) in builds.into_iter().filter(|it| it.0 == BuildPhase::Queued) {
            // A build that is starting may take on its table's other samples.
            if starting_tables.contains(&table.name) {
                continue;
            }
            // The samples of ids always leave room for a main one.
            let reserved = usize::from(table.id.is_some());
            if running + reserved >= BUILDS_MAX || (is_large(&table) && large + reserved >= LARGE_BUILDS_MAX) {
                queue.queued.insert(job);
                continue;
            }
            // A build that has failed to start, again and again, is tried without taking another's turn.
            if !queue.is_stalled(job, BuildPhase::Starting) {
                running += 1;
                large += usize::from(is_large(&table));
            }
            starting_tables.insert(table.name.clone());
            let keeper = self.clone();
            let start = async move {
                keeper.phase_after(keeper.submit(job, &table).await, job, &table).await;
            };
            queue.starting.insert(job, tokio::spawn(start));
        }
    }

    /// The phase of a build after one of its steps. A permanent failure of the step is the build's.
    async fn phase_after(&self, step: Result<BuildPhase, Failure>, job: JobId, table: &SampledTable) -> BuildPhase {
        match step {
            Ok(phase) => phase,
            Err(Failure::Permanent(why)) => {
                tracing::warn!(table = table.name, why, "the table's sample cannot be built");
                warn_of(&table.name, self.catalog.change_sample(table, &SampleChange::Failed { job, why }).await);
                BuildPhase::Ended
            }
            Err(failure) => {
                warn_of::<()>(&table.name, Err(failure));
                BuildPhase::Running(None)
            }
        }
    }

    async fn advance(&self, job: JobId, table: &SampledTable) -> Result<BuildPhase, Failure> {
        let Some(job_state) = self.records.job_state(job).await? else {
            return match self.records.plan(job).await? {
                // The submit may have died between its writes.
                Some(plan) => self.submitter.submit_planned(job, plan, &[]).await.map(|()| BuildPhase::Running(None)),
                None if self.records.is_collected(job).await? => self.start_again(job, table).await,
                None => Ok(BuildPhase::Queued),
            };
        };
        match job_state.value.ending {
            // With all its input in, a build no longer depends on its table's store, and is never taken for stalled.
            None if job_state.value.commit.complete => Ok(BuildPhase::Finishing),
            None => Ok(BuildPhase::Running(Some(job_state.value.commit.totals.weight))),
            Some(Ending::Finished) => self.attach(job, table).await,
            Some(Ending::Stopped) => Err(Failure::Permanent(format!("its job, {job}, was cancelled"))),
            Some(Ending::Failed(why)) => match self.records.plan_and_build(job).await? {
                // An upgrade fails every running job, which says nothing of the table.
                Some((planned_by, _)) if planned_by != BUILD => self.start_again(job, table).await,
                // Nor does the failure of a build whose input has changed since: it may have met a replaced file.
                Some((_, plan)) if self.catalog.has_moved_on(table, plan.sampled.as_ref()).await? => {
                    self.start_again(job, table).await
                }
                // The cause may lie with a sample that joined the build, so the first is tried once more, alone.
                Some((_, plan)) if leads_others(&plan, table) => self.start_again(job, table).await,
                _ => Err(Failure::Permanent(why)),
            },
        }
    }

    async fn submit(&self, job: JobId, table: &SampledTable) -> Result<BuildPhase, Failure> {
        let Some(input) = self.catalog.build_input(table, self.threads()).await? else { return Ok(BuildPhase::Ended) };
        let joining = self.joining(job, table, &input).await?;
        let mut designs = vec![table.sample.design.clone()];
        designs.extend(joining.iter().map(|(_, other)| other.sample.design.clone()));
        let segments = try_join_all(designs.into_iter().map(|design| sample_plan::pilot(&input, design))).await?;
        for (own_job, other) in &joining {
            self.catalog.change_sample(other, &SampleChange::Joined { job: *own_job, leader: job }).await?;
        }
        let plan = sample_plan::plan(&table.name, input, segments, &self.membership.members());
        self.submitter.submit_planned(job, plan, &[]).await.map(|()| BuildPhase::Running(None))
    }

    fn threads(&self) -> u32 {
        self.membership.members().iter().map(|member| member.threads).sum()
    }

    /// The table's other samples that wait for a build of the same `input` as `job`, each with the job that it names.
    async fn joining(
        &self,
        job: JobId,
        table: &SampledTable,
        input: &BuildInput,
    ) -> Result<Vec<(JobId, SampledTable)>, Failure> {
        let mut joining = Vec::new();
        for other in self.catalog.id_samples_beside(table).await? {
            if let Some(own_job) = other.sample.running_build()
                && (own_job == job || self.records.plan(own_job).await?.is_none())
                && self.catalog.build_input(&other, self.threads()).await?.is_some_and(|own| own.is_shared_with(input))
            {
                joining.push((own_job, other));
            }
        }
        Ok(joining)
    }

    async fn attach(&self, job: JobId, table: &SampledTable) -> Result<BuildPhase, Failure> {
        let Some(plan) = self.records.plan(job).await? else { return self.start_again(job, table).await };
        let files = sample_plan::files_of(self.records.store(), (job, &plan), &table.sample.design).await?;
        let (Some(pin), scan, Some(files)) = (plan.sampled, plan.scan, files) else {
            return self.start_again(job, table).await;
        };
        let input = match self.catalog.table(&pin).await {
            Err(Failure::Permanent(_)) => return self.start_again(job, table).await,
            input => input?,
        };
        let input = BuildInput { blocks: sample_plan::sources_of(&input, &scan), table: input };
        self.catalog.attach_segment(table, job, input, files).await.map(|()| BuildPhase::Ended)
    }

    async fn start_again(&self, job: JobId, table: &SampledTable) -> Result<BuildPhase, Failure> {
        self.catalog.change_sample(table, &SampleChange::Lost { job }).await.map(|()| BuildPhase::Ended)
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
        let running = self.records.hints().await?;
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
        // A record names its build before the job exists, so a build that this later read lacks is unwanted for good.
        let tables = self.catalog.sampled_tables().await?;
        let wanted: HashSet<JobId> = tables.iter().filter_map(|table| table.sample.running_build()).collect();
        for (&job, _) in is_build.iter().filter(|&(job, &is_build)| is_build && !wanted.contains(job)) {
            self.records.store_halt(Halt::Cancelled(job), "its table was replaced or dropped").await?;
        }
        Ok(())
    }
}

/// Whether other samples have joined the build of `plan`, which was started for that of `table`.
fn leads_others(plan: &Plan, table: &SampledTable) -> bool {
    let designs = sample_plan::designs_of(plan);
    designs.len() > 1 && designs[0] == table.sample.design
}

/// Logs the failure of a step that the next pass will take again.
fn warn_of<T>(table: &str, outcome: Result<T, Failure>) -> Option<T> {
    outcome
        .inspect_err(|failure| tracing::warn!(table, %failure, "cannot see to the table's sample; will try again"))
        .ok()
}
