//! Takes in batches of records, within a fixed amount of memory. A batch is acknowledged only once it is in the log.

use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::stream::Ingested;
use firstlight_storage::streams::Stream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::node::Context;

/// The largest body of a batch.
pub(crate) const BATCH_BYTES_MAX: usize = 16 << 20;

/// A batch counts as at least this much, since even a small one holds a connection, and perhaps a thread.
const BATCH_BYTES_MIN: usize = 256 << 10;

pub(crate) struct Intake {
    room_bytes: Arc<Semaphore>,
    parsers: Semaphore,
}

/// Room for one batch, until it is dropped.
pub(crate) struct Room(#[expect(dead_code, reason = "it is only held")] OwnedSemaphorePermit);

impl Intake {
    pub(crate) fn new(memory_bytes: u64, threads: usize) -> Intake {
        let room_bytes = Semaphore::new((memory_bytes as usize).max(BATCH_BYTES_MAX));
        Intake { room_bytes: Arc::new(room_bytes), parsers: Semaphore::new(threads) }
    }

    /// Nothing waits for room: the sender is told to come again.
    pub(crate) fn reserve(&self, bytes: usize) -> Option<Room> {
        let bytes = bytes.clamp(BATCH_BYTES_MIN, BATCH_BYTES_MAX) as u32;
        self.room_bytes.clone().try_acquire_many_owned(bytes).ok().map(Room)
    }
}

/// Parses the lines, and appends them to the partition that their key picks.
pub(crate) async fn append(
    context: Arc<Context>,
    stream: Arc<Stream>,
    key: Vec<u8>,
    lines: Vec<u8>,
    room: Room,
) -> Result<Ingested, Failure> {
    let stopped = |error| Failure::Transient(format!("the batch was not logged: {error}"));
    // A task of its own keeps the room for as long as the memory is in use, even if the sender hangs up.
    let appending = tokio::spawn(async move {
        let parser = context.intake.parsers.acquire().await;
        let (arrival, parsed) = (context.cluster_time().await?, stream.clone());
        let batch =
            tokio::task::spawn_blocking(move || parsed.parse(&key, arrival, &lines)).await.map_err(stopped)??;
        drop(parser);
        // Nothing would ever read it.
        if let Some(why) = stream.head(batch.partition).await?.and_then(|(head, _)| head.halted) {
            return Err(Failure::Permanent(why));
        }
        stream.log(batch.partition).append(batch.message).await?;
        drop(room);
        context.metrics.streams.count_ingested(stream.name(), &batch.reply);
        Ok(batch.reply)
    });
    appending.await.map_err(stopped)?
}
