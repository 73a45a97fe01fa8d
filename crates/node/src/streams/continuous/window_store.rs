//! Saves and reads a continuous job's windows in the shared store, under `windows/JOB/`.
//!
//! | Key | Holds | Written |
//! | --- | --- | --- |
//! | `events/SEQ-EPOCH-NONCE` | a window's event, with Arrow rows | before the job state that publishes it |
//! | `epoch_starts/SEQ-EPOCH-NONCE` | nothing; the key gives the epoch's first window | before that window |
//! | `carried/SEQ-EPOCH-NONCE` | what that window leaves to later ones, such as running sums | with the last window of a cut |
//!
//! Invariant: a window is read only under the epoch that published it, so a fenced coordinator's copy is never seen.
//! Live and late readers are both served from here, so all get the same bytes.

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_protocol::{EpochStart, Published};
use firstlight_storage::retry::{attempts, retry_transient_with};
use firstlight_storage::shared::SharedStore;
use futures::{Stream, StreamExt, TryFutureExt};

use crate::jobs::event::EncodedEvent;
use crate::jobs::job::Job;

const READS_AT_ONCE: usize = 8;

/// Saves window number `seq` under `epoch`. Readers ignore it until a job state of that epoch publishes it.
pub(crate) async fn save(
    store: &SharedStore,
    job: &Job,
    (seq, epoch): (u64, u32),
    event: &EncodedEvent,
) -> Result<(), Failure> {
    store.put(&event_key(job, seq, epoch), event.to_bytes()).await
}

/// Records the first window that an epoch saves, from which readers work out which epoch published an old window.
pub(crate) async fn save_epoch_start(
    store: &SharedStore,
    job: &Job,
    EpochStart { seq, epoch }: EpochStart,
) -> Result<(), Failure> {
    let key = format!("windows/{}/epoch_starts/{seq}-{epoch}-{:016x}", job.id, job.plan.nonce);
    store.put(&key, Bytes::new()).await
}

/// The job's epoch starts, in order.
async fn epoch_starts(store: &SharedStore, job: &Job) -> Result<Vec<EpochStart>, Failure> {
    // A job's id can be reused after garbage collection. The plan's nonce tells this job's keys from an earlier one's.
    let own_suffix = format!("-{:016x}", job.plan.nonce);
    let parse = |key: &String| {
        let (seq, epoch) = key.strip_suffix(&own_suffix)?.rsplit('/').next()?.split_once('-')?;
        Some(EpochStart { seq: seq.parse().ok()?, epoch: epoch.parse().ok()? })
    };
    let keys = store.list(&format!("windows/{}/epoch_starts", job.id)).await?;
    let mut epoch_starts: Vec<EpochStart> = keys.iter().filter_map(parse).collect();
    epoch_starts.sort_unstable();
    Ok(epoch_starts)
}

/// The events of the published windows after the first `seen`, in order.
pub(crate) fn windows_after<'a>(
    store: &'a SharedStore,
    job: &'a Job,
    published: &'a Published,
    seen: u64,
) -> impl Stream<Item = Result<EncodedEvent, Failure>> + 'a {
    let read = move |(seq, author): (u64, Option<u32>)| async move {
        let gone = || Failure::Permanent(format!("window {seq} of job {} is gone from the shared store", job.id));
        let key = event_key(job, seq, author.ok_or_else(gone)?);
        // A second read tells damage in the store from damage on the way here. No other node would do better with that.
        match retry_transient_with(attempts(2), || store.get(&key)).await {
            Err(Failure::Damaged(_)) => Err(Failure::Permanent(format!(
                "window {seq} of job {} is damaged in the shared store; restore {key}, or read on after it",
                job.id
            ))),
            stored => EncodedEvent::from_bytes(&stored?.ok_or_else(gone)?),
        }
    };
    let events = async move {
        let first = seen.saturating_add(1);
        // The job state itself says who published the recent windows. Only older ones need a listing of the store.
        let epoch_starts =
            if published.needs_epoch_starts(first) { epoch_starts(store, job).await? } else { Vec::new() };
        let authors = (first..=published.count()).map(move |seq| (seq, published.author(seq, &epoch_starts)));
        Ok(futures::stream::iter(authors).map(read).buffered(READS_AT_ONCE))
    };
    events.try_flatten_stream()
}

/// Where the state that window `seq` leaves to later ones is, if `epoch` published that window.
pub(crate) fn carried_key(job: &Job, seq: u64, epoch: u32) -> String {
    format!("windows/{}/carried/{seq:012}-{epoch}-{:016x}", job.id, job.plan.nonce)
}

fn event_key(job: &Job, seq: u64, epoch: u32) -> String {
    format!("windows/{}/events/{seq:012}-{epoch}-{:016x}", job.id, job.plan.nonce)
}
