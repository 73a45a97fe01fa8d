//! Moves ended jobs from the metadata store to the archive in the shared store, a batch at a time.
//!
//! A continuous job stays, since queries read its windows, and so does one with an output or a change to the catalog,
//! whose line records whether that was made. All are rare beside queries.

use std::collections::HashSet;
use std::time::Duration;

use chrono::Utc;
use firstlight_model::{Failure, JobId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::cluster::catalog::{index_name, pinned_index_name};
use crate::cluster::records::{EndedJob, JobEntries, JobRecords, Pins, PlanRecord, Stored};
use crate::jobs::{history, hosting};

/// A batch's records are all in memory at once.
const BATCH_JOBS_MAX: usize = 512;
const JOBS_AT_ONCE: usize = 8;

/// Remembers the ended jobs that are never archived, so that their plans are read only once.
#[derive(Default)]
pub(super) struct Archiver {
    staying: HashSet<JobId>,
}

impl Archiver {
    /// Archives the jobs that ended more than `age` ago, once their rows are in the files of `system.jobs`.
    pub(super) async fn archive(&mut self, records: &JobRecords, age: Duration) -> Result<(), Failure> {
        let mut ended = history::write(records).await?;
        // A job that still has a hint is being cleaned up after.
        let hinted = records.hints().await?;
        self.staying.retain(|job| ended.contains_key(job));
        ended.retain(|job, it| {
            it.value.at + age < Utc::now() && !hinted.contains_key(job) && !self.staying.contains(job)
        });
        let mut due = Vec::from_iter(ended);
        due.sort_by_key(|(_, ended)| ended.value.at);
        for batch in due.chunks(BATCH_JOBS_MAX) {
            self.archive_batch(records, batch).await?;
        }
        Ok(())
    }

    async fn archive_batch(&mut self, records: &JobRecords, jobs: &[(JobId, Stored<EndedJob>)]) -> Result<(), Failure> {
        let Some(last_ended) = jobs.last().map(|(_, ended)| ended.value.at) else { return Ok(()) };
        let entries = run_all(jobs.iter().map(|(job, _)| records.entries_of(*job)).collect()).await?;
        let (mut copies, mut lines, mut pins, mut departures) = (Vec::new(), Vec::new(), Pins::default(), Vec::new());
        for ((job, ended), entries) in jobs.iter().zip(&entries) {
            let Some(entries @ JobEntries { record, .. }) = entries else { continue };
            match record {
                PlanRecord::Tombstone(_) => continue,
                // An earlier attempt got this far.
                PlanRecord::Archived(_) => {}
                PlanRecord::Planned { plan, .. } | PlanRecord::WithoutText { plan, .. } => {
                    if plan.continuous.is_some() || plan.options.output.is_some() || plan.change.is_some() {
                        self.staying.insert(*job);
                        continue;
                    }
                    copies.push(records.copy_to_archive(entries));
                    lines.push(&ended.value.summary);
                    add_pins(&mut pins, record, true);
                }
            }
            departures.push(records.leave_to_archive(entries, ended.version, last_ended));
        }
        run_all(copies).await?;
        records.store_batch(&lines, &pins, last_ended).await?;
        run_all(departures).await.map(drop)
    }
}

/// Adds what a job keeps alive. An ended job pins it too, since its receipt is worked out from it for whoever watches.
pub(super) fn add_pins(pins: &mut Pins, record: &PlanRecord, has_ended: bool) {
    let (PlanRecord::Planned { plan, .. } | PlanRecord::WithoutText { plan, .. }) = record else { return };
    if let PlanRecord::WithoutText { text, .. } = record {
        pins.blobs.insert(text.clone());
    }
    pins.blobs.extend(hosting::files_of(plan));
    for table in plan.tables() {
        pins.table_indexes.insert(index_name(table.version));
        pins.blobs.insert(index_name(table.version));
        pins.blobs.extend(table.sample.iter().flat_map(|it| [index_name(it.index), pinned_index_name(it.index)]));
        // A receipt names the sample's files. But a build that has ended has no more need of the segments that it merged.
        if !(plan.work.is_upkeep() && has_ended) {
            pins.builds.extend(table.sample.iter().map(|segment| segment.build));
        }
    }
}

/// Runs one step for each of many jobs, a few at a time.
pub(super) async fn run_all<T>(steps: Vec<impl Future<Output = Result<T, Failure>>>) -> Result<Vec<T>, Failure> {
    stream::iter(steps).buffered(JOBS_AT_ONCE).try_collect().await
}
