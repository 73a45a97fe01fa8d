//! Exposes a continuous job's published windows as a table, called by the job's name or `windows_JOB`.
//!
//! The table's files, `windows/JOB/table/NONCE-LAYOUT/FIRST-LAST-RANDOM.parquet` in the shared store, are written by the first
//! query that needs them.
//!
//! Invariant: a file is derived only from published windows, which never change. Any node may write one, with no fence.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use firstlight_compute::windows::TableFile;
use firstlight_model::api::{Event, JobSummary};
use firstlight_model::stream::may_read_unknown_keys;
use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::Published;
use firstlight_sql::{Request, Tables};
use firstlight_storage::tables::Table;
use futures::{StreamExt, TryStreamExt};
use tokio::task::spawn_blocking;

use super::ContinuousPlanner;
use super::names::{job_behind, job_in};
use super::window_store::windows_after;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::Job;
use crate::scheduler::Priority;

/// The sizes of the table's files, in windows. A table uses as many of each size as fit, largest first, as in tiered
/// compaction. So a query reuses most of the files that earlier queries wrote.
const WINDOWS_IN_A_FILE: [u64; 3] = [256, 16, 1];

/// Raise this when the files' columns change, so that files of an earlier release are not mixed with new ones.
const LAYOUT: u32 = 2;

impl ContinuousPlanner {
    /// Adds to `tables` the windows published so far by each continuous job in `names`. An ordinary table of the same
    /// name takes precedence. Streams' tables gain their hidden column, if the query names it.
    pub(crate) async fn add_tables(
        &self,
        request: &Request,
        names: &[String],
        tables: &mut Tables,
    ) -> Result<(), Failure> {
        if may_read_unknown_keys(&request.sql) {
            self.catalog.add_unknown_keys(tables).await?;
        }
        for name in names.iter().filter(|name| !tables.contains_key(*name)).cloned().collect::<Vec<_>>() {
            if let Some(job) = job_behind(&self.records, &name).await?
                && let Some(table) = self.table_of(job, request).await?
            {
                tables.insert(name, table);
            }
        }
        Ok(())
    }

    /// The table of job `id`'s published windows, whose missing files, and those with damaged footers, are written now.
    async fn table_of(&self, id: JobId, request: &Request) -> Result<Option<Arc<Table>>, Failure> {
        let (plan, job_state) = tokio::try_join!(self.records.plan(id), self.records.job_state(id))?;
        // A program may read data that analysts cannot, so others see its windows only if its author gave them a name.
        let is_visible =
            |plan: &Plan| !plan.work.is_user_code() || plan.options.name.is_some() || plan.user == request.user;
        let Some(plan) = plan.filter(|plan| plan.continuous.is_some() && is_visible(plan)) else { return Ok(None) };
        let published = job_state
            .and_then(|job_state| job_state.value.window_progress)
            .map(|window_progress| window_progress.published)
            .unwrap_or_default();
        let job = self.jobs.share(id, Arc::new(plan));
        let schema = self.loader.schema(&job).await?;

        // The last column is for failed windows' errors. It is left out while it is empty, unless the query asks for it.
        let is_named = request.sql.to_lowercase().contains(&TableFile::error_column(&schema));
        let adjust = move |table: Table| if is_named { Ok(table) } else { table.without_last_column_if_null() };
        let store = self.records.store();
        let paths_of = |keys: &[String]| keys.iter().map(|key| store.location_of(key)).collect();
        let keys = self.stored_files(&job, &published, &schema).await?;
        match self.catalog.files(paths_of(&keys), adjust).await {
            Err(Failure::Permanent(_)) => {}
            outcome => return outcome.map(Some),
        }
        for key in keys {
            let path = store.location_of(&key);
            if let Ok(Err(Failure::Permanent(why))) = spawn_blocking(move || Table::index_file(path).map(drop)).await {
                tracing::warn!(why, "writing a file of a table of windows again");
                store.delete(&key).await?;
            }
        }
        self.catalog.files(paths_of(&self.stored_files(&job, &published, &schema).await?), adjust).await.map(Some)
    }

    /// The keys of the files that hold the `published` windows. Those that are missing are written now.
    async fn stored_files(&self, job: &Job, published: &Published, schema: &Schema) -> Result<Vec<String>, Failure> {
        let (store, folder) =
            (self.records.store(), format!("windows/{}/table/{:016x}-{LAYOUT}", job.id, job.plan.nonce));
        let (stored, mut keys) = (store.list(&folder).await?, Vec::new());
        for seqs in files_for(published.count()) {
            let prefix = format!("{folder}/{}-{}-", seqs.start(), seqs.end());
            // The listing is sorted, so a binary search finds an existing file for this range of windows.
            let mut key = stored.get(stored.partition_point(|key| *key < prefix)).cloned().unwrap_or_default();
            if !key.starts_with(&prefix) {
                // Jobs pin files by modification time, so concurrent writers must not overwrite each other's file.
                key = format!("{prefix}{:08x}.parquet", rand::random::<u32>());
                store.put_file(&key, self.file_of(job, published, seqs, schema).await?).await?;
            }
            keys.push(key);
        }
        Ok(keys)
    }

    /// Encodes the windows numbered `seqs` as one Parquet file.
    async fn file_of(
        &self,
        job: &Job,
        published: &Published,
        seqs: RangeInclusive<u64>,
        schema: &Schema,
    ) -> Result<Bytes, Failure> {
        let events = windows_after(self.records.store(), job, published, seqs.start() - 1).take(seqs.count());
        let add = |mut file: TableFile, event: EncodedEvent| {
            self.loader.pool.run(Priority::Quick, async move {
                let Event::Window(window) = event.decode()? else {
                    return Err(Failure::Permanent("a stored window is some other event".to_owned()));
                };
                file.add(&window).map(|()| file)
            })
        };
        events.try_fold(TableFile::new(schema)?, add).await?.finish()
    }
}

/// Whether `plan` may read the windows of the job in `summary`. A name that two jobs have held matches both.
pub(crate) fn reads_windows_of(plan: &Plan, summary: &JobSummary) -> bool {
    plan.sampled.iter().chain(&plan.whole).any(|table| {
        job_in(&table.name).is_some_and(|job| job.to_string() == summary.job)
            || summary.name.as_ref().is_some_and(|name| name.eq_ignore_ascii_case(&table.name))
    })
}

/// Splits `count` windows into files. With no windows there is one empty file, which carries the schema.
fn files_for(count: u64) -> Vec<RangeInclusive<u64>> {
    let (mut files, mut done) = (Vec::new(), 0);
    for size in WINDOWS_IN_A_FILE {
        while done + size <= count {
            files.push(done + 1..=done + size);
            done += size;
        }
    }
    if files.is_empty() { vec![done + 1..=done] } else { files }
}
