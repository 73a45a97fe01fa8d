//! Ingests batches of records: parses each one and appends it to a partition of its stream's log.
//!
//! Invariant: a batch is acknowledged only once it is durable in the log. Resends are appended too, and the sequencer
//! drops them by their idempotency key.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use firstlight_compute::budget::thread_time;
use firstlight_model::Failure;
use firstlight_model::stream::{Ingested, Micros, StreamId};
use firstlight_transport::Exchange;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::freezes::Freezes;
use super::key_conflicts::is_conflict;
use super::relay::Relays;
use crate::cluster::clock::ClusterClock;
use crate::cluster::membership::Membership;
use crate::metrics::Metrics;
use crate::scheduler::Pool;

/// On a busy node a parser rests this many times as long as it has worked, so parsing gets a third of the threads.
const REST_PER_PARSE: u32 = 2;

/// The least time between one node's notices to one stream.
const NOTICE_PERIOD: Duration = Duration::from_millis(500);

/// Parses batches of records, and appends them to their streams' logs.
pub(crate) struct Ingest {
    pub(crate) relays: Relays,
    pub(crate) membership: Membership,
    pub(crate) exchange: Exchange,
    pub(crate) cluster_clock: ClusterClock,
    pub(crate) freezes: Freezes,
    pub(crate) metrics: Arc<Metrics>,
    /// Limits how many batches are parsed at once, since parsing runs outside the compute pool.
    pub(crate) parsers: Arc<Semaphore>,
    pub(crate) pool: Pool,
    /// The streams to which a notice is being appended, or has just been.
    pub(crate) notified: Mutex<HashSet<String>>,
}

/// What a sender demands of each copy of a batch, so that a late one does no harm.
pub struct BatchLimits {
    /// The last moment at which it may arrive, by the cluster's clock.
    pub expires: Option<Micros>,
    /// The stream that must still have the name.
    pub stream: Option<StreamId>,
}

/// The outcome of appending a batch.
pub enum Appended {
    /// The batch counts, or an identical earlier one does.
    Accepted(Ingested),
    /// No stream has that name.
    NoSuchStream,
    /// The idempotency key was first used with a different body, so this batch does not count.
    KeyReused,
    /// The batch arrived after the expiry that its sender gave it, so this copy does not count. An earlier one may.
    Expired,
    /// The batch has more lines than this, and would take too much memory to decode. None of it counts.
    TooManyLines(usize),
}

impl Ingest {
    /// Parses `lines`, and appends them to the partition that `key` selects. `reservation` accounts for the batch's
    /// memory, and is dropped once the batch is in the log.
    pub(crate) async fn append(
        self: Arc<Self>,
        name: String,
        key: Option<Vec<u8>>,
        limits: BatchLimits,
        lines: Vec<u8>,
        received: SystemTime,
        reservation: impl Send + 'static,
    ) -> Result<Appended, Failure> {
        let (has_key, key) = (key.is_some(), key.unwrap_or_default());
        let task_failed = |error| Failure::Transient(format!("the batch was not logged: {error}"));
        // A separate task is not cancelled if the sender disconnects. So the reservation lasts as long as the memory is
        // in use, and a read of the metadata store that other batches are waiting for is completed.
        let appending = tokio::spawn(async move {
            let destination =
                self.relays.destination(&name).await?.filter(|it| limits.stream.is_none_or(|id| id == it.stream.id()));
            let Some(destination) = destination else { return Ok(Appended::NoSuchStream) };
            let stream = destination.stream.clone();
            let lines_max = stream.batch_records_max();
            if lines.trim_ascii_end().iter().filter(|&&byte| byte == b'\n').count() >= lines_max {
                return Ok(Appended::TooManyLines(lines_max));
            }
            let parser = self.parsers.clone().acquire_owned().await.expect("the semaphore is never closed");
            let (arrival, parsed) = (self.cluster_clock.now().await?, stream.clone());
            if limits.expires.is_some_and(|expires| arrival > expires) {
                return Ok(Appended::Expired);
            }
            if has_key && self.freezes.may_have_held_up(received) {
                self.note_held_up_sender(&name);
                return Err(Failure::Transient(format!(
                    "{} has just woken from a long freeze, and cannot tell how old the batch is; send it again, with the same key",
                    self.membership.name()
                )));
            }
            let parse = move || {
                let before = thread_time();
                (parsed.parse(&key, arrival, &lines), thread_time() - before)
            };
            let (batch, took) = tokio::task::spawn_blocking(parse).await.map_err(task_failed)?;
            self.release_parser(parser, took);
            let batch = batch?;
            // Refuse a batch for a halted partition, since no sequencer would ever read it.
            if let Some(why) = destination.halted(batch.partition).await? {
                return Err(Failure::Permanent(why));
            }
            let offset = stream.log(batch.partition).append(batch.message).await?;
            drop(reservation);
            let (partition, is_overdue) = (batch.partition, self.freezes.may_have_held_up(received));
            if has_key
                && is_conflict(&self.membership, &self.exchange, &stream, partition, offset, arrival, is_overdue)
                    .await?
            {
                return Ok(Appended::KeyReused);
            }
            self.metrics.streams.count_ingested(stream.name(), &batch.reply);
            Ok(Appended::Accepted(batch.reply))
        });
        appending.await.map_err(task_failed)?
    }

    /// Ingest runs outside the run queue, so queries cannot starve it. This keeps it from starving them in turn: batches
    /// that outrun its share wait, and once they fill the server's buffer, their senders get 429.
    fn release_parser(&self, parser: OwnedSemaphorePermit, took: Duration) {
        if self.pool.busy_threads() == self.pool.threads() {
            tokio::task::spawn_blocking(move || {
                // The runtime's timers round up to a millisecond, which is far more than a small batch takes.
                std::thread::sleep(took * REST_PER_PARSE);
                drop(parser);
            });
        }
    }

    /// Tells a stream, in the background, that a sender has a batch for it which is not yet in the log. Otherwise the
    /// wait would be taken for silence, and the watermark would leave that batch behind.
    pub(crate) fn note_held_up_sender(self: &Arc<Self>, name: &str) {
        if !self.notified.lock().insert(name.to_owned()) {
            return;
        }
        let (ingest, name) = (self.clone(), name.to_owned());
        tokio::spawn(async move {
            if let Err(failure) = ingest.append_notice(&name).await {
                tracing::debug!(stream = name, %failure, "cannot tell the stream that a sender is held up");
            }
            tokio::time::sleep(NOTICE_PERIOD).await;
            ingest.notified.lock().remove(&name);
        });
    }

    async fn append_notice(&self, name: &str) -> Result<(), Failure> {
        let Some(destination) = self.relays.destination(name).await? else { return Ok(()) };
        let notice = destination.stream.notice(self.cluster_clock.now().await?)?;
        if destination.halted(notice.partition).await?.is_none() {
            destination.stream.log(notice.partition).append(notice.message).await?;
        }
        Ok(())
    }
}
