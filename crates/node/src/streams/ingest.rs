//! Takes in batches of records, within a fixed amount of memory. A batch is acknowledged only once it is in the log.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::stream::Ingested;
use tokio::sync::Semaphore;

use crate::api::{BodyBudget, Charge};
use crate::node::Context;
use crate::streams::sequencing;

/// The largest body of a batch.
pub(crate) const BATCH_BYTES_MAX: usize = 16 << 20;

pub(crate) struct Intake {
    pub(crate) bodies: BodyBudget,
    parsers: Semaphore,
}

impl Intake {
    pub(crate) fn new(memory_bytes: u64, threads: usize) -> Intake {
        let bodies = BodyBudget::new((memory_bytes as usize).max(BATCH_BYTES_MAX));
        Intake { bodies, parsers: Semaphore::new(threads) }
    }
}

/// What became of a batch.
pub(crate) enum Appended {
    /// It counts, or the same batch already did.
    Accepted(Ingested),
    NoSuchStream,
    /// Its idempotency key was first used with another body, so it is left out.
    KeyReused,
}

/// Parses the lines, and appends them to the partition that their key picks.
pub(crate) async fn append(
    context: Arc<Context>,
    name: String,
    key: Option<Vec<u8>>,
    lines: Vec<u8>,
    room: Charge,
) -> Result<Appended, Failure> {
    // With no key a resend counts again, but the log's own repeats must still be told.
    let (has_key, key) = (key.is_some(), key.unwrap_or_else(|| rand::random::<[u8; 16]>().to_vec()));
    let stopped = |error| Failure::Transient(format!("the batch was not logged: {error}"));
    // A task of its own keeps the room for as long as the memory is in use, even if the sender hangs up. It also
    // finishes any read of the metadata store that it begins, for which other batches may be waiting.
    let appending = tokio::spawn(async move {
        let Some(stream) = context.streams.for_ingest(&name).await? else { return Ok(Appended::NoSuchStream) };
        let parser = context.intake.parsers.acquire().await;
        let (arrival, parsed) = (context.cluster_clock.now().await?, stream.clone());
        let batch =
            tokio::task::spawn_blocking(move || parsed.parse(&key, arrival, &lines)).await.map_err(stopped)??;
        drop(parser);
        // Nothing would ever read it.
        if let Some(why) = stream.halted(batch.partition).await? {
            return Err(Failure::Permanent(why));
        }
        let offset = stream.log(batch.partition).append(batch.message).await?;
        drop(room);
        if has_key && sequencing::is_conflict(&context, &stream, batch.partition, offset).await? {
            return Ok(Appended::KeyReused);
        }
        context.metrics.streams.count_ingested(stream.name(), &batch.reply);
        Ok(Appended::Accepted(batch.reply))
    });
    appending.await.map_err(stopped)?
}
