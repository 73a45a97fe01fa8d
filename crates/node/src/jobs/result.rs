//! A job's final result in the shared store.
//!
//! The object `results/JOB/EPOCH-NONCE` holds the last event as its first frame, and then the rows of an answer that is
//! too large for an event. A coordinator writes it before the job state that ends the job. That job state names the
//! epoch, so an object that a deposed coordinator wrote is never read.

use firstlight_model::{Failure, JobId};
use firstlight_storage::shared::SharedStore;

use crate::cluster::records::result_prefix;
use crate::jobs::event::{Delivery, EncodedEvent, MoreRows};
use crate::jobs::job::Job;

/// Saves a job's last event. If its rows were spilled, `spilled` is their key, and their frames are copied after it.
pub(crate) async fn save(
    store: &SharedStore,
    job: &Job,
    epoch: u32,
    event: &EncodedEvent,
    spilled: Option<&str>,
) -> Result<(), Failure> {
    let mut writer = store.writer(&key(job, epoch))?;
    writer.write(event.to_bytes()).await?;
    if let Some(spilled) = spilled {
        let mut rows = store.reader(spilled).await?.ok_or_else(|| gone(job.id))?;
        while let Some(frame) = rows.next().await? {
            writer.write(frame).await?;
        }
    }
    writer.finish().await
}

/// Reads a job's last event, and opens any rows that the event does not hold.
pub(crate) async fn load(store: &SharedStore, job: &Job, epoch: u32) -> Result<Delivery, Failure> {
    let mut frames = store.reader(&key(job, epoch)).await?.ok_or_else(|| gone(job.id))?;
    let event = EncodedEvent::from_bytes(&frames.next().await?.ok_or_else(|| gone(job.id))?)?;
    Ok(Delivery { event, more_rows: MoreRows::in_rest_of(frames).await? })
}

fn key(job: &Job, epoch: u32) -> String {
    format!("{}/{epoch}-{:016x}", result_prefix(job.id), job.plan.nonce)
}

fn gone(job: JobId) -> Failure {
    Failure::Permanent(format!("the result of job {job} is gone from the store; run the query again"))
}
