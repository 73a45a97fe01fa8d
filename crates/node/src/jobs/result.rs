//! Where a job's final result is kept.
//!
//! A small one is in the metadata store, in the very write that ends the job, and so needs no shared store.
//!
//! Any other is the object `results/JOB/EPOCH-NONCE`, which holds the last event as its first frame, and then the rows
//! of an answer that is too large for an event, or their key below
//! `rows/JOB`. A coordinator writes it before the job state that ends the job. That job
//! state names the epoch, so an object that a deposed coordinator wrote is never read.

use firstlight_model::{Failure, JobId};
use firstlight_storage::shared::SharedStore;

use crate::cluster::records::{JobRecords, result_prefix, rows_prefix};
use crate::jobs::event::{Delivery, EncodedEvent, MoreRows};
use crate::jobs::job::Job;
use crate::jobs::report;

/// Starts a frame that has, in place of rows, the key of the object that holds them. No Arrow stream starts so.
const POINTER: &[u8] = b"rows at ";

/// Saves a job's last event in the shared store. If its rows were spilled, `spilled` is their key, and their frames are
/// copied after it, unless they are already kept with the result.
pub(crate) async fn save(
    store: &SharedStore,
    job: &Job,
    epoch: u32,
    event: &EncodedEvent,
    spilled: Option<&str>,
) -> Result<(), Failure> {
    let mut writer = store.writer(&key(job, epoch))?;
    writer.write(event.to_bytes()).await?;
    if let Some(kept) = spilled.filter(|key| key.starts_with(&rows_prefix(job.id))) {
        writer.write([POINTER, kept.as_bytes()].concat().into()).await?;
    } else if let Some(spilled) = spilled {
        let mut rows = store.reader(spilled).await?.ok_or_else(|| gone(job.id))?;
        while let Some(frame) = rows.next().await? {
            writer.write(frame).await?;
        }
    }
    writer.finish().await
}

/// Reads a job's last event, and opens any rows that the event does not hold.
pub(crate) async fn load(records: &JobRecords, job: &Job, epoch: u32) -> Result<Delivery, Failure> {
    let Delivery { event, more_rows } = load_as_stored(records, job, epoch).await?;
    Ok(Delivery { event: Box::pin(report::corrected(records.store(), job.id, &job.plan, event)).await?, more_rows })
}

async fn load_as_stored(records: &JobRecords, job: &Job, epoch: u32) -> Result<Delivery, Failure> {
    if let Some(event) = records.inline_result(job.id).await? {
        return Ok(EncodedEvent::from_bytes(&event)?.into());
    }
    let store = records.store();
    match open(store, job, epoch).await {
        Ok(large) if large.more_rows.is_some() && store.get(&damage_note(job)).await?.is_some() => {}
        Err(Failure::Damaged(_)) => {}
        outcome => return outcome,
    }
    // A second read, of all of it, tells damage in the store from damage on the way here.
    let checked = async {
        let mut rows = open(store, job, epoch).await?.more_rows;
        while let Some(more) = &mut rows
            && more.next().await?.is_some()
        {}
        open(store, job, epoch).await
    };
    checked.await.map_err(|failure| match matches!(failure, Failure::Damaged(_)) {
        true => {
            Failure::Permanent(format!("the result of job {} is damaged in the store; run the query again", job.id))
        }
        false => failure,
    })
}

async fn open(store: &SharedStore, job: &Job, epoch: u32) -> Result<Delivery, Failure> {
    let mut frames = store.reader(&key(job, epoch)).await?.ok_or_else(|| gone(job.id))?;
    let event = EncodedEvent::from_bytes(&frames.next().await?.ok_or_else(|| gone(job.id))?)?;
    let mut first = frames.next().await?;
    if let Some(key) = first.as_ref().and_then(|frame| frame.strip_prefix(POINTER)) {
        frames = store.reader(&String::from_utf8_lossy(key)).await?.ok_or_else(|| gone(job.id))?;
        first = frames.next().await?;
    }
    Ok(Delivery {
        event,
        more_rows: first.map(|first| MoreRows::new(first, frames, (store.clone(), damage_note(job)))),
    })
}

fn key(job: &Job, epoch: u32) -> String {
    format!("{}/{epoch}-{:016x}", result_prefix(job.id), job.plan.nonce)
}

/// The key of an empty object, which says that a reader has met damage in the midst of the job's rows.
fn damage_note(job: &Job) -> String {
    format!("{}/damaged", result_prefix(job.id))
}

fn gone(job: JobId) -> Failure {
    Failure::Permanent(format!("the result of job {job} is gone from the store; run the query again"))
}
