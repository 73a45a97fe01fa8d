//! Ingests batches of records: parses each one and appends it to a partition of its stream's log.
//!
//! Invariant: a batch is acknowledged only once it is durable in the log. Resends are appended too, and the sequencer
//! drops them by their idempotency key.
//!
//! A log that was cut short gives out offsets that its sequencer has passed. So a batch waits for the sequencer's verdict if
//! it has a key, or if its offset is not beyond what has been decided.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use firstlight_compute::budget::thread_time;
use firstlight_model::Failure;
use firstlight_model::stream::{Admission, Ingested, Micros, StreamId};
use firstlight_storage::streams::{Batch, BatchKey, PlacedBatch, Stream, Unfit};
use firstlight_transport::Exchange;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use super::freezes::Freezes;
use super::key_conflicts::admission_of;
use super::relay::{Destination, Relays};
use crate::cluster::clock::ClusterClock;
use crate::cluster::membership::Membership;
use crate::metrics::Metrics;
use crate::scheduler::Pool;

/// On a busy node a parser rests this many times as long as it has worked, so parsing gets a third of the threads.
const REST_PER_PARSE: u32 = 2;

/// The least time between one node's notices to one stream.
const NOTICE_PERIOD: Duration = Duration::from_millis(500);

/// After an append that took this long, what was known of its partition beforehand is read again.
const SLOW_APPEND: Duration = Duration::from_millis(500);

/// On a slow link, a larger message may be on its way while the log answers probes, which would pass for silence.
const SLOW_TO_SEND_BYTES: usize = 256 << 10;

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
    /// The batch is over the limit that this names. None of it counts, nor does any earlier try.
    TooLarge(String),
}

impl Ingest {
    /// Parses `lines`, and appends them to the partition that `key` selects. `reservation` accounts for the batch's
    /// memory, and is dropped once the batch is in the log.
    pub(crate) async fn append(
        self: Arc<Self>,
        name: String,
        key: Option<BatchKey>,
        limits: BatchLimits,
        lines: Vec<u8>,
        received: SystemTime,
        reservation: impl Send + 'static,
    ) -> Result<Appended, Failure> {
        let has_key = key.is_some();
        // A separate task is not cancelled if the sender disconnects. So the reservation lasts as long as the memory is
        // in use, and a read of the metadata store that other batches are waiting for is completed.
        let appending = tokio::spawn(async move {
            let destination =
                self.relays.destination(&name).await?.filter(|it| limits.stream.is_none_or(|id| id == it.stream.id()));
            let Some(destination) = destination else { return Ok(Appended::NoSuchStream) };
            let stream = destination.stream.clone();
            let notices = self.note_while_held_up(&stream);
            let parser = self.parser().await;
            let (arrival, stamped, parsed) = (self.cluster_clock.now().await?, Instant::now(), stream.clone());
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
            let parse = move || (parsed.parse(key, arrival, &lines), lines);
            let (batch, lines) = self.parse_with(parser, parse).await?;
            let mut batch = match batch {
                Ok(batch) => batch,
                Err(Unfit::Failed(failure)) => return Err(failure),
                Err(Unfit::TooLarge(why)) => {
                    let earlier = self.outcome_of_earlier_try(&destination, key, arrival, lines).await?;
                    return Ok(earlier.unwrap_or(Appended::TooLarge(why)));
                }
            };
            if batch.greatest_time > arrival.saturating_add(stream.rules().ahead) {
                batch.set_latest_arrival(self.cluster_clock.latest_at(stamped).await?.max(arrival));
            }
            let notices = (batch.message.len() > SLOW_TO_SEND_BYTES).then_some(notices);
            // An earlier try may have stored the lines that a new column now rejects.
            let may_be_stored = !batch.reply.rejected.is_empty() && stream.has_gained_columns();
            let lines = (has_key && (may_be_stored || stream.has_two_digests())).then_some(lines);
            let began = Instant::now();
            let placed = log(&destination, &batch).await?;
            drop((batch.message, notices));
            let held = lines.map(|lines| (lines, reservation));
            let mut reply = batch.reply;
            if has_key || self.may_be_passed(&destination, placed, began).await? {
                let is_overdue = self.freezes.may_have_held_up(received);
                match (self.admission(&stream, placed, arrival, is_overdue).await?, held) {
                    (Admission::Conflict, Some((lines, _reservation))) if stream.has_two_digests() => {
                        self.admission(&stream, placed, arrival, true).await?;
                        let Some(first) = self.reply_if_stored(&stream, placed, lines).await? else {
                            return Ok(Appended::KeyReused);
                        };
                        reply = first;
                    }
                    (Admission::Conflict, _) => return Ok(Appended::KeyReused),
                    (Admission::Repeat, Some((lines, _reservation))) if may_be_stored => {
                        self.admission(&stream, placed, arrival, true).await?;
                        reply = self.reply_if_stored(&stream, placed, lines).await?.unwrap_or(reply);
                    }
                    _ => {}
                }
            }
            self.metrics.streams.count_ingested(stream.name(), &reply);
            Ok(Appended::Accepted(reply))
        });
        appending.await.map_err(task_failed)?
    }

    /// Whether the sequencer has been seen beyond the offset of a batch whose append `began` then.
    async fn may_be_passed(&self, known: &Destination, placed: PlacedBatch, began: Instant) -> Result<bool, Failure> {
        let is_slow = began.elapsed() > SLOW_APPEND;
        let fresh = if is_slow { self.relays.destination(known.stream.name()).await? } else { None };
        let destination = fresh.as_ref().filter(|fresh| fresh.stream.id() == known.stream.id()).unwrap_or(known);
        Ok(placed.offset < destination.decided_offset(placed.partition).await?)
    }

    /// What to answer for `lines` that are too large, if their key was used while the stream had fewer columns.
    async fn outcome_of_earlier_try(
        &self,
        destination: &Destination,
        key: Option<BatchKey>,
        arrival: Micros,
        lines: Vec<u8>,
    ) -> Result<Option<Appended>, Failure> {
        let (stream, Some(key)) = (&destination.stream, key) else { return Ok(None) };
        let Some(placeholder) = stream.placeholder(key, arrival, &lines)? else { return Ok(None) };
        let placed = log(destination, &placeholder).await?;
        if self.admission(stream, placed, arrival, true).await? != Admission::Conflict {
            return Ok(None);
        }
        Ok(Some(self.reply_if_stored(stream, placed, lines).await?.map_or(Appended::KeyReused, Appended::Accepted)))
    }

    async fn admission(
        &self,
        stream: &Arc<Stream>,
        placed: PlacedBatch,
        arrival: Micros,
        needs_decision: bool,
    ) -> Result<Admission, Failure> {
        admission_of(&self.membership, &self.exchange, stream, placed, arrival, needs_decision).await
    }

    async fn reply_if_stored(
        &self,
        stream: &Arc<Stream>,
        placed: PlacedBatch,
        lines: Vec<u8>,
    ) -> Result<Option<Ingested>, Failure> {
        let (stream, (first, revision)) = (stream.clone(), stream.first_with_key(placed).await?);
        let then = stream.as_of(revision).await?;
        let compare = move || Ok(stream.is_digest_of(first.body, &lines)?.then(|| then.reply_to(&lines)));
        self.parse_with(self.parser().await, compare).await?
    }

    async fn parser(&self) -> OwnedSemaphorePermit {
        self.parsers.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    async fn parse_with<T: Send + 'static>(
        &self,
        parser: OwnedSemaphorePermit,
        parse: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let timed = move || {
            let before = thread_time();
            (parse(), thread_time() - before)
        };
        let (parsed, took) = tokio::task::spawn_blocking(timed).await.map_err(task_failed)?;
        self.release_parser(parser, took);
        Ok(parsed)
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

    /// Sends notices until the handle is dropped, starting well before the wait could pass for silence.
    fn note_while_held_up(self: &Arc<Self>, stream: &Arc<Stream>) -> AbortOnDropHandle<()> {
        let (ingest, stream) = (self.clone(), stream.clone());
        let idle = Duration::from_micros(stream.rules().idle.unsigned_abs());
        let period = (idle / 3).clamp(NOTICE_PERIOD / 5, 2 * NOTICE_PERIOD);
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                tokio::time::sleep(period).await;
                ingest.note_held_up_sender(stream.name());
            }
        }))
    }

    async fn append_notice(&self, name: &str) -> Result<(), Failure> {
        let Some(destination) = self.relays.destination(name).await? else { return Ok(()) };
        let Some(notice) = destination.stream.notice(self.cluster_clock.now().await?)? else { return Ok(()) };
        log(&destination, &notice).await.map(drop)
    }
}

/// Appends a batch, unless its partition has halted: no sequencer would ever read it there.
async fn log(destination: &Destination, batch: &Batch) -> Result<PlacedBatch, Failure> {
    if let Some(why) = destination.halted(batch.partition).await? {
        return Err(Failure::Permanent(why));
    }
    let offset = destination.stream.log(batch.partition).append(batch.message.clone()).await?;
    Ok(PlacedBatch { partition: batch.partition, offset, batch: batch.id })
}

fn task_failed(error: JoinError) -> Failure {
    Failure::Transient(format!("the batch was not logged: {error}"))
}
