//! `system.jobs`: a table of the jobs that have ended in the last 90 days.
//!
//! A job's row is first part of the record of its end, in the metadata store. Before the archiver removes those records,
//! it writes their rows in bulk to Parquet files in the shared store. A *manifest* lists the files, and the jobs whose
//! rows are in them while their records still exist. One key of the metadata store names the current manifest.
//!
//! Invariant: a query reads the files of one manifest, and the records that the manifest does not list. So it sees each
//! job once, whenever a writer dies, and however many write at once: all but one fail to replace the key.
//!
//! Private jobs' rows have files of their own. Only an administrator's table has those files, so no query can reach
//! a row that its user may not see.

mod row;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use chrono::{DateTime, TimeDelta, Utc};
use firstlight_model::access::Viewer;
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, JobId};
use firstlight_storage::tables::Table;
use serde::{Deserialize, Serialize};

use crate::cluster::catalog::Catalog;
use crate::cluster::records::{EndedJob, JobRecords, Stored};

/// The folder in the shared store.
pub(crate) const HISTORY: &str = "history";

const KEPT_FOR: TimeDelta = TimeDelta::days(90);

/// A day's latest file is rewritten with the new rows while it has fewer than this, so a quiet cluster has one a day.
const SMALL_FILE_ROWS: usize = 20_000;

type Ended = BTreeMap<JobId, Stored<EndedJob>>;

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    /// The oldest first.
    files: Vec<HistoryFile>,
    written: BTreeSet<JobId>,
}

#[derive(Serialize, Deserialize)]
struct HistoryFile {
    key: String,
    rows: usize,
    last_ended: DateTime<Utc>,
    /// The users whose private jobs it has. A file of other jobs has none.
    private_to: BTreeSet<String>,
}

/// The manifest with its key in the shared store, and the records of ended jobs as they were while it was current.
struct Snapshot {
    pointer: Option<Stored<String>>,
    manifest: Manifest,
    ended: Ended,
}

impl Snapshot {
    async fn read(records: &JobRecords) -> Result<Snapshot, Failure> {
        let mut pointer = records.history_manifest().await?;
        loop {
            let ended = records.ended_jobs().await?;
            let before = std::mem::replace(&mut pointer, records.history_manifest().await?);
            if before.map(|it| it.version) == pointer.as_ref().map(|it| it.version) {
                let manifest = read_manifest(records, pointer.as_ref()).await?;
                return Ok(Snapshot { pointer, manifest, ended });
            }
        }
    }

    /// The ended jobs that are in no file. Those of an earlier release have no row.
    fn unwritten(&self) -> impl Iterator<Item = &EndedJob> {
        let ended = self.ended.iter().filter(|(job, _)| !self.manifest.written.contains(job));
        ended.map(|(_, it)| &it.value).filter(|it| it.costs.is_some())
    }
}

/// A manifest that is lost or damaged loses the history, and must not stop the archiver for ever.
async fn read_manifest(records: &JobRecords, pointer: Option<&Stored<String>>) -> Result<Manifest, Failure> {
    let Some(Stored { value: key, .. }) = pointer else { return Ok(Manifest::default()) };
    match records.store().get(key).await {
        Ok(Some(bytes)) => decode(&bytes),
        Ok(None) | Err(Failure::Damaged(_)) => {
            tracing::warn!(key, "the list of the files of system.jobs is lost, so that table starts again");
            Ok(Manifest::default())
        }
        Err(failure) => Err(failure),
    }
}

/// Writes the rows of all ended jobs to files. Returns the records that may now be removed.
pub(crate) async fn write(records: &JobRecords) -> Result<Ended, Failure> {
    let snapshot = Snapshot::read(records).await?;
    let (private, public): (Vec<_>, Vec<_>) = snapshot.unwritten().partition(|it| it.summary.private);
    let additions = [private, public].map(|jobs| {
        let private_to =
            BTreeSet::from_iter(jobs.iter().filter(|it| it.summary.private).map(|it| it.summary.user.clone()));
        Some((jobs.iter().map(|it| it.at).max()?, row::batch_of(&jobs), private_to))
    });
    let Snapshot { pointer, manifest: Manifest { mut files, .. }, ended } = snapshot;
    // Age is counted from the latest job, so only ending jobs expire others.
    let Some(latest) = additions.iter().flatten().map(|(at, ..)| *at).max() else { return Ok(ended) };
    files.retain(|file| file.last_ended + KEPT_FOR > latest.min(Utc::now()));
    for (last_ended, batch, mut private_to) in additions.into_iter().flatten() {
        let mut batches = vec![batch];
        let last = files.iter().rposition(|file| file.private_to.is_empty() == private_to.is_empty());
        if let Some(last) = last
            && files[last].rows < SMALL_FILE_ROWS
            && files[last].last_ended.date_naive() == last_ended.date_naive()
            // A file that cannot be read is left as it is.
            && let Ok(earlier) = read_file(records, &files[last].key).await
        {
            batches.splice(0..0, earlier);
            private_to.extend(files.remove(last).private_to);
        }
        let rows = batches.iter().map(RecordBatch::num_rows).sum();
        files.push(HistoryFile { key: write_file(records, batches).await?, rows, last_ended, private_to });
    }
    let key = new_key("manifest");
    records.store().put(&key, encode(&Manifest { files, written: ended.keys().copied().collect() })).await?;
    let is_current = records.replace_history_manifest(pointer.map(|it| it.version), &key).await?;
    // If another node got there first, these jobs wait for the next pass.
    Ok(if is_current { ended } else { Ended::new() })
}

/// The table as `viewer` may see it now.
pub(crate) async fn table(records: &JobRecords, catalog: &Catalog, viewer: Viewer<'_>) -> Result<Arc<Table>, Failure> {
    let snapshot = Snapshot::read(records).await?;
    let recent = snapshot.unwritten().filter(|it| viewer.may_see_job(&it.summary.user, it.summary.private));
    let (mut batches, mut keys) = (vec![row::batch_of(&Vec::from_iter(recent))], Vec::new());
    for file in &snapshot.manifest.files {
        let may_see = |owner: &String| viewer.may_see_job(owner, true);
        if file.private_to.iter().all(may_see) {
            keys.push(file.key.clone());
        } else if file.private_to.iter().any(may_see) {
            batches.extend(read_file(records, &file.key).await?.iter().map(|batch| row::only_of(viewer.user, batch)));
        }
    }
    // No manifest lists this file, so it is soon collected.
    keys.push(write_file(records, batches).await?);
    catalog.files(keys.iter().map(|key| records.store().location_of(key)).collect(), Ok).await
}

/// The keys below [`HISTORY`] that the current manifest needs. Any other is garbage, once no query reads it.
pub(crate) async fn keys_in_use(records: &JobRecords) -> Result<BTreeSet<String>, Failure> {
    let pointer = records.history_manifest().await?;
    let files = read_manifest(records, pointer.as_ref()).await?.files;
    Ok(files.into_iter().map(|file| file.key).chain(pointer.map(|it| it.value)).collect())
}

fn new_key(extension: &str) -> String {
    format!("{HISTORY}/{:032x}.{extension}", rand::random::<u128>())
}

async fn write_file(records: &JobRecords, batches: Vec<RecordBatch>) -> Result<String, Failure> {
    let key = new_key("parquet");
    records.store().put_file(&key, blocking(move || row::encode(&batches)).await?).await?;
    Ok(key)
}

async fn read_file(records: &JobRecords, key: &str) -> Result<Vec<RecordBatch>, Failure> {
    let bytes = records.store().get_file(key).await?;
    blocking(move || row::decode(bytes)).await
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> parquet::errors::Result<T> + Send + 'static,
) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(work).await.map_err(|error| error.to_string());
    let outcome = outcome.and_then(|outcome| outcome.map_err(|error| error.to_string()));
    outcome.map_err(|why| Failure::Transient(format!("cannot read or write a file of system.jobs: {why}")))
}
