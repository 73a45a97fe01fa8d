//! Windows in the shared store.
//!
//! | Key | Holds | Written |
//! | --- | --- | --- |
//! | `windows/JOB/events/SEQ-EPOCH-NONCE` | a window's event, with its rows as Arrow | by that epoch's coordinator, before the job state that publishes it |
//! | `windows/JOB/epoch_starts/SEQ-EPOCH-NONCE` | nothing: the key says where that epoch's windows begin | likewise, once |
//! | `windows/JOB/table/NONCE/FIRST-LAST-RANDOM.parquet` | published windows' rows | by the first query that needs them |
//!
//! Invariant: an event is read only under the epoch that published it. Every reader, live or late, is
//! served from here, so all get the same bytes. The table's files are derived from those, and need no fence.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use firstlight_compute::windows::TableFile;
use firstlight_model::api::{Event, JobSummary};
use firstlight_model::{Failure, JobId, Plan};
use firstlight_protocol::{EpochStart, Published};
use firstlight_sql::Tables;
use firstlight_storage::tables::Table;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};

use super::named;
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::Job;
use crate::node::Context;
use crate::scheduler::Priority;

const READS_AT_ONCE: usize = 8;

/// How many windows a file of the table holds. A table is as many of each size as fit, so few files are ever new.
const WINDOWS_IN_A_FILE: [u64; 3] = [256, 16, 1];

pub(super) async fn save(
    context: &Context,
    job: &Job,
    (seq, epoch): (u64, u32),
    event: &EncodedEvent,
) -> Result<(), Failure> {
    context.records.store().put(&event_key(job, seq, epoch), event.to_bytes()).await
}

pub(super) async fn save_epoch_start(
    context: &Context,
    job: &Job,
    EpochStart { seq, epoch }: EpochStart,
) -> Result<(), Failure> {
    let key = format!("windows/{}/epoch_starts/{seq}-{epoch}-{:016x}", job.id, job.plan.nonce);
    context.records.store().put(&key, Bytes::new()).await
}

async fn epoch_starts(context: &Context, job: &Job) -> Result<Vec<EpochStart>, Failure> {
    let own_suffix = format!("-{:016x}", job.plan.nonce);
    let parse = |key: &String| {
        let (seq, epoch) = key.strip_suffix(&own_suffix)?.rsplit('/').next()?.split_once('-')?;
        Some(EpochStart { seq: seq.parse().ok()?, epoch: epoch.parse().ok()? })
    };
    let keys = context.records.store().list(&format!("windows/{}/epoch_starts", job.id)).await?;
    let mut epoch_starts: Vec<EpochStart> = keys.iter().filter_map(parse).collect();
    epoch_starts.sort_unstable();
    Ok(epoch_starts)
}

/// The events of the published windows after the first `seen`, in order.
pub(crate) fn windows_after<'a>(
    context: &'a Context,
    job: &'a Job,
    published: &'a Published,
    seen: u64,
) -> impl Stream<Item = Result<EncodedEvent, Failure>> + 'a {
    let read = move |(seq, author): (u64, Option<u32>)| async move {
        let gone = || Failure::Permanent(format!("window {seq} of job {} is gone from the shared store", job.id));
        let stored = context.records.store().get(&event_key(job, seq, author.ok_or_else(gone)?)).await?;
        EncodedEvent::from_bytes(&stored.ok_or_else(gone)?)
    };
    let events = async move {
        let first = seen.saturating_add(1);
        let epoch_starts =
            if published.needs_epoch_starts(first) { epoch_starts(context, job).await? } else { Vec::new() };
        let authors = (first..=published.count()).map(move |seq| (seq, published.author(seq, &epoch_starts)));
        Ok(futures::stream::iter(authors).map(read).buffered(READS_AT_ONCE))
    };
    events.try_flatten_stream()
}

/// Adds a table of the windows published so far for each of `names` that is a continuous job's, and no other table's.
pub(crate) async fn add_tables(context: &Context, names: &[String], tables: &mut Tables) -> Result<(), Failure> {
    for name in names.iter().filter(|name| !tables.contains_key(*name)).cloned().collect::<Vec<_>>() {
        if let Some(job) = job_behind(context, &name).await?
            && let Some(table) = table_of(context, job, &name).await?
        {
            tables.insert(name, table);
        }
    }
    Ok(())
}

/// The job whose windows a table of this name would hold.
pub(super) async fn job_behind(context: &Context, table: &str) -> Result<Option<JobId>, Failure> {
    match job_in(table) {
        Some(job) => Ok(Some(job)),
        None => named(context, table).await,
    }
}

/// Whether `plan` may have pinned the table of that job's windows. A name that two jobs have had stands for both.
pub(crate) fn reads_windows_of(plan: &Plan, summary: &JobSummary) -> bool {
    plan.sampled.iter().chain(&plan.whole).any(|table| {
        job_in(&table.name).is_some_and(|job| job.to_string() == summary.job)
            || summary.name.as_ref().is_some_and(|name| name.eq_ignore_ascii_case(&table.name))
    })
}

/// The job in the name `windows_JOB`.
fn job_in(table: &str) -> Option<JobId> {
    table.strip_prefix("windows_")?.parse().ok()
}

async fn table_of(context: &Context, id: JobId, name: &str) -> Result<Option<Arc<Table>>, Failure> {
    let (plan, job_state) = tokio::try_join!(context.records.plan(id), context.records.job_state(id))?;
    // A program may have read what analysts cannot, so its windows are theirs only if its author named it.
    let is_open = |plan: &Plan| {
        !plan.work.is_user_code() || plan.options.name.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(name))
    };
    let Some(plan) = plan.filter(|plan| plan.continuous.is_some() && is_open(plan)) else { return Ok(None) };
    let published = job_state
        .and_then(|job_state| job_state.value.window_progress)
        .map(|window_progress| window_progress.published)
        .unwrap_or_default();
    let job = context.jobs.share(id, Arc::new(plan));
    let schema = job.program(&context.loader).await?.schema();

    let (store, folder) = (context.records.store(), format!("windows/{id}/table/{:016x}", job.plan.nonce));
    let (stored, mut paths) = (store.list(&folder).await?, Vec::new());
    for seqs in files_for(published.count()) {
        let prefix = format!("{folder}/{}-{}-", seqs.start(), seqs.end());
        let mut key = stored.get(stored.partition_point(|key| *key < prefix)).cloned().unwrap_or_default();
        if !key.starts_with(&prefix) {
            // A job pins its files by their times of change, so two writers must not make the same one.
            key = format!("{prefix}{:08x}.parquet", rand::random::<u32>());
            store.put_file(&key, file_of(context, &job, &published, seqs, &schema).await?).await?;
        }
        paths.push(store.location_of(&key));
    }
    context.catalog.files(paths).await.map(Some)
}

async fn file_of(
    context: &Context,
    job: &Job,
    published: &Published,
    seqs: RangeInclusive<u64>,
    schema: &Schema,
) -> Result<Bytes, Failure> {
    let events = windows_after(context, job, published, seqs.start() - 1).take(seqs.count());
    let add = |mut file: TableFile, event: EncodedEvent| {
        context.pool.run(Priority::Quick, async move {
            let Event::Window(window) = event.decode()? else {
                return Err(Failure::Permanent("a stored window is some other event".to_owned()));
            };
            file.add(&window).map(|()| file)
        })
    };
    events.try_fold(TableFile::new(schema)?, add).await?.finish()
}

/// The windows in each file of a table of `count`. With none, one empty file gives the columns.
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

fn event_key(job: &Job, seq: u64, epoch: u32) -> String {
    format!("windows/{}/events/{seq:012}-{epoch}-{:016x}", job.id, job.plan.nonce)
}
