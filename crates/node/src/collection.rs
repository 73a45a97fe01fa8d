//! Deleting what is no longer needed: old jobs, and what only they or failed submits kept alive.
//!
//! Invariant: once something has been found to be garbage, its name is never in use again. So a collector may freeze
//! between any two steps and carry on a day later, and two may run at once. A collected job leaves a tombstone that
//! keeps its id from being taken, and indexes and files are stored as [`copies`](crate::cluster::copies).
//!
//! A node's calendar may be wrong, so nothing goes until this collector has also watched it for a while itself.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::{Failure, JobId, Plan};
use tokio::time::{Instant, sleep};

use crate::cluster::records::{Ended, PlanRecord, Stored};
use crate::cluster::{catalog, copies};
use crate::jobs::{hosting, output};
use crate::node::Context;
use crate::streams::continuous;

/// The longest that a submit, or an addition of a table, may take between its writes and still be sure to succeed.
const GRACE_MAX: Duration = Duration::from_secs(60 * 60);

/// How long a collected job's id stays taken. No node that froze while the job ran is expected back after that.
const TOMBSTONE_LIFE: Duration = Duration::from_secs(7 * 24 * 60 * 60);

const PERIOD_MAX: Duration = Duration::from_secs(10 * 60);

/// Eighty jobs' job states can fill etcd's usual quota in a quarter of an hour.
const COMPACTION_PERIOD_MAX: Duration = Duration::from_secs(60);

/// The first member collects for all. It does no harm if, for a while, two believe that they are first.
pub(crate) async fn collect_garbage(context: Arc<Context>, retention: Duration) {
    let report = |outcome: Result<(), Failure>| {
        if let Err(failure) = outcome {
            context.metrics.collection_failures.inc();
            tracing::warn!(%failure, "cannot collect garbage; will try again");
        }
    };
    let compact = async {
        loop {
            sleep(COMPACTION_PERIOD_MAX.min(retention / 4)).await;
            if context.is_first_member() {
                report(context.records.compact().await);
            }
        }
    };
    let collect = async {
        let mut watched = HashMap::new();
        loop {
            sleep(PERIOD_MAX.min(retention / 4)).await;
            let mut pass = Pass { context: &context, retention, before: watched, watched: HashMap::new() };
            if context.is_first_member() {
                report(pass.run().await.inspect_err(|_| pass.watched.extend(pass.before.drain())));
            }
            watched = pass.watched;
        }
    };
    tokio::join!(compact, collect);
}

/// One look at everything.
struct Pass<'a> {
    context: &'a Context,
    retention: Duration,
    /// Since when each thing has seemed to be garbage at every look, up to the last pass and up to this one.
    before: HashMap<String, Instant>,
    watched: HashMap<String, Instant>,
}

impl Pass<'_> {
    async fn run(&mut self) -> Result<(), Failure> {
        let Context { records, catalog, metrics, .. } = self.context;
        // Copies are listed before their pins, so one that is made meanwhile is not taken to be unpinned.
        let mut stored = records.store().list(catalog::INDEXES).await?;
        stored.extend(records.store().list(hosting::FILES).await?);
        let mut pinned: HashSet<String> = catalog.indexes_in_use().await?.into_iter().collect();

        let ended = records.ended_jobs().await?;
        let running = records.running_plans().await?;
        for (&job, record) in &ended {
            let is_read = running.iter().any(|plan| continuous::reads_windows_of(plan, &record.value.summary));
            if self.is_ripe(format!("ended {job}")) && is_older(record.value.at, self.retention) && !is_read {
                records.release_name(job, &record.value.summary).await?;
                metrics.jobs_collected.inc_by(records.collect(job, record.version).await?.into());
            }
        }
        for first_digit in 0..16 {
            for (job, record) in records.plans_starting_with(first_digit).await? {
                match record.value {
                    PlanRecord::Made { plan, .. } => {
                        pinned.extend(pins_of(&plan));
                        // Its submit died between two writes. With a hint it is run, or cleared up after.
                        let is_lost = !ended.contains_key(&job) && !records.seems_running(job);
                        if is_lost && self.is_ripe(format!("lost {job}")) {
                            records.hint(job, None, self.context.id).await?;
                        }
                    }
                    PlanRecord::Tombstone(at) => {
                        if is_older(at, TOMBSTONE_LIFE) && self.is_ripe(format!("tombstone {job}")) {
                            records.remove_tombstone(job, record.version).await?;
                        }
                    }
                }
            }
        }
        for copy in copies::spare(&stored, &pinned) {
            if self.is_ripe(copy.clone()) {
                copies::delete(records.store(), copy).await?;
            }
        }
        self.remove_abandoned_outputs(&ended).await
    }

    async fn remove_abandoned_outputs(&mut self, ended: &BTreeMap<JobId, Stored<Ended>>) -> Result<(), Failure> {
        let records = &self.context.records;
        for (key, intent) in records.output_intents().await? {
            let (job, plan) = &intent.value;
            if !self.is_ripe(key.clone()) {
                continue;
            }
            // The submit may only be frozen. Once the id is taken, by a tombstone if need be, it cannot begin the job.
            if records.plan_or_bury(*job).await?.as_ref() != Some(plan) {
                output::remove_drafts(plan).await?;
            } else if !ended.contains_key(job) {
                // The intent keeps other jobs from writing inside or around this one's output.
                continue;
            }
            records.withdraw_output_intent(&key, intent.version).await?;
        }
        Ok(())
    }

    /// Notes that something seems to be garbage, and says whether it has for long enough.
    fn is_ripe(&mut self, name: String) -> bool {
        let since = self.before.get(&name).copied().unwrap_or_else(Instant::now);
        self.watched.insert(name, since);
        since.elapsed() >= self.retention.min(GRACE_MAX)
    }
}

fn is_older(moment: DateTime<Utc>, age: Duration) -> bool {
    (Utc::now() - moment).to_std().is_ok_and(|elapsed| elapsed > age)
}

/// An ended job pins these too, since its columns are worked out from them for whoever watches it.
fn pins_of(plan: &Plan) -> impl Iterator<Item = String> {
    let indexes = plan.sampled.iter().chain(&plan.whole).map(|table| catalog::index_name(table.version));
    indexes.chain(hosting::files_of(plan))
}
