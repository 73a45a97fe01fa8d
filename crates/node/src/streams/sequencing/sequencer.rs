//! Drives one partition's [`Sequencer`]: reads the log, builds each chunk, and stores the decision that defines it.
//!
//! Invariant: a chunk exists only once its decision is stored, by a write that is conditional on the previous head. A
//! sequencer that has been replaced is therefore fenced.
//!
//! A chunk must be parsed to learn its event times, so its rows are cached for the table writer and for this node's
//! queries. As long as those keep up, each record is fetched and parsed only once.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::{Admission, BatchId, Fingerprint, Head, KeySearch, Micros, Position};
use firstlight_protocol::{CLOCK_TOLERANCE, NextStep, Probe, Sequencer};
use firstlight_storage::meta::Version;
use firstlight_storage::streams::{ChunkBuilder, ChunkRows, Continuity, Message, PlacedBatch, Reader, TopicChange};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::partition::OwnedPartition;
use super::survey::Survey;
use super::takeover::{has_grown, ranges_to_compare, take_over};

/// How long a chunk gathers records, unless it is full first.
const CHUNK_PERIOD: Duration = Duration::from_millis(200);

/// How many full chunks the sequencer may run ahead of the table writer. More would evict those that it still needs.
const LEAD_CHUNKS: u64 = 2;

/// The longest wait for the table writer, so that one that is stuck slows the sequencer but does not stop it.
const LEAD_TIMEOUT: Duration = Duration::from_secs(2);

/// Takes the partition over, and decides its chunks until the partition is released or a step fails.
pub(super) fn run(owned: &OwnedPartition) -> Result<(), Failure> {
    let (sequencer, version) = take_over(owned)?;
    if sequencer.head().halted.is_some() {
        return Ok(());
    }
    let mut driver = SequencerDriver {
        owned,
        last_message: sequencer.head().last_message,
        sequencer,
        version,
        reader: None,
        survey: None,
        open_chunk: None,
        probing: None,
        confirmed_end: 0,
        last_progress: Instant::now(),
    };
    driver.check_topic()?;
    loop {
        driver.survey_if_needed()?;
        driver.decide_one()?;
        driver.probe_if_due()?;
    }
}

/// Whether the batch in `message` counts. If it was held up on its way to the log, expired keys are searched too.
fn admit(
    owned: &OwnedPartition,
    sequencer: &mut Sequencer,
    message: &Message,
    batch: BatchId,
    arrival: Micros,
) -> Result<Admission, Failure> {
    for seq in sequencer.must_search_in(batch) {
        let decisions = owned.wait(owned.stream.decisions(owned.partition, seq..seq + 1))?;
        let shares_key = |first: &BatchId| first.shares_key_with(batch);
        let found = decisions.iter().flat_map(|it| it.keys_without(sequencer.lost_keys())).find(shares_key);
        if let Some(first) = found {
            sequencer.on_key_found(first);
            break;
        }
    }
    if let Some(since) = sequencer.must_search_since(batch, arrival) {
        let (end, lost) = (sequencer.head().keys_from, sequencer.lost_keys().clone());
        match owned.wait(owned.stream.find_key(owned.partition, batch, since, end, lost))? {
            KeySearch::Found(first, _) => sequencer.on_key_found(first),
            KeySearch::Inconclusive if message.awaits_verdict() => {
                let clock = owned.wait(owned.node.cluster_clock.now())?;
                return Ok(sequencer.admit_unchecked(message.offset, batch, arrival, clock));
            }
            KeySearch::Absent | KeySearch::Inconclusive => {}
        }
    }
    Ok(sequencer.admit(message.offset, batch, arrival))
}

/// The time at which to decide a chunk. An existing topic's records are `future` by this time, so it is checked first.
fn clock_for(owned: &OwnedPartition, chunk: &mut ChunkBuilder) -> Result<Micros, Failure> {
    let cluster_clock = &owned.node.cluster_clock;
    let clock = owned.wait(cluster_clock.now())?;
    if !(owned.stream.rules().is_external && chunk.depends_on_clock(clock..Micros::MAX)?) {
        return Ok(clock);
    }
    let (latest, clock) = (owned.wait(cluster_clock.latest_at(Instant::now()))?, owned.wait(cluster_clock.now())?);
    if latest > clock + CLOCK_TOLERANCE && chunk.depends_on_clock(clock..latest)? {
        let why = "the nodes' and the shared store's clocks disagree on whether a record is future: set the time on their machines";
        return Err(Failure::Transient(why.to_owned()));
    }
    Ok(clock)
}

/// The heads of the stream's other partitions. One that has had no sequencer gets a head that has never caught up.
fn other_heads(
    owned: &OwnedPartition,
    read_all: impl Future<Output = Result<Vec<Option<Head>>, Failure>>,
) -> Result<Vec<Head>, Failure> {
    let mut heads = if owned.stream.partitions() > 1 { owned.wait(read_all)? } else { vec![None] };
    heads.remove(owned.partition as usize);
    Ok(heads.into_iter().map(|head| head.unwrap_or(Head::start(owned.node.membership.id(), 0))).collect())
}

/// A batch may have columns that its stream has lost in a restore. Adding them starts another sequencer, which can read it.
fn regain_columns(owned: &OwnedPartition, message: &Message) -> Result<(), Failure> {
    let now = owned.wait(owned.node.cluster_clock.now())?;
    let regained = owned.wait(owned.node.streams.regain_columns(&owned.stream, message, now));
    regained.map_err(Failure::into_retryable)
}

/// A sequencer, with its reader of the log and the version of the head that it last stored.
struct SequencerDriver<'a> {
    owned: &'a OwnedPartition,
    sequencer: Sequencer,
    version: Version,
    /// `None` until the next read, which [opens one](Self::open_reader).
    reader: Option<Box<dyn Reader>>,
    /// The last message that was read, decided or not.
    last_message: Option<Fingerprint>,
    /// A survey of an existing topic that has stalled.
    survey: Option<Survey>,
    /// A chunk that has been kept open, and the offset up to which it has been read.
    open_chunk: Option<(ChunkBuilder<'a>, u64)>,
    /// A request for the log's end offset that has not been answered yet.
    probing: Option<(Probe, oneshot::Receiver<Result<u64, Failure>>)>,
    /// The end offset that the log last confirmed.
    confirmed_end: u64,
    /// When the reader last advanced, or had nothing to read.
    last_progress: Instant,
}

impl SequencerDriver<'_> {
    /// Opens the log at `offset`, up to which it has been read. Halts the partition if the log no longer holds what was read.
    /// A reader that sees its log cut short fails, so that case comes through here too.
    fn open_reader(&mut self, offset: u64) -> Result<Box<dyn Reader>, Failure> {
        let owned @ OwnedPartition { stream, partition, reader_backoff, .. } = self.owned;
        let check = |last| stream.check_continuity(*partition, last, offset, reader_backoff);
        let reader = match self.last_message.map_or(Ok(Continuity::Unproven), check)? {
            Continuity::Intact(reader) => reader,
            Continuity::Broken(why) => return Err(self.halt_for_loss(why)),
            Continuity::Unproven => {
                let reader = stream.log(*partition).reader(offset)?;
                if stream.definition().topic.is_some()
                    && let ranges = owned.wait(ranges_to_compare(owned, self.sequencer.head()))?
                    && let Some(why) = stream.check_not_rewritten(*partition, ranges)?
                {
                    return Err(self.halt_for_loss(why));
                }
                reader
            }
        };
        self.last_progress = Instant::now();
        Ok(reader)
    }

    /// Surveys an existing topic's history, until that is done or stalls.
    fn survey_if_needed(&mut self) -> Result<(), Failure> {
        let (owned, stalled) = (self.owned, self.survey.take());
        if !self.sequencer.needs_survey() {
            return Ok(());
        }
        let mut survey = stalled.map_or_else(|| Survey::resume(owned, self.sequencer.head()), Ok)?;
        loop {
            survey.step(owned)?;
            if self.sequencer.head().topic_history.as_ref() != Some(&survey.history) {
                self.sequencer.on_surveyed(survey.history.clone());
                self.store(None)?;
            }
            if survey.history.is_surveyed() || survey.is_stalled() {
                break;
            }
        }
        let history_end = self.survey.insert(survey).history.end;
        self.skip_expired(history_end.min(owned.stream.history_end(owned.partition).unwrap_or(u64::MAX)))
    }

    /// A topic's oldest records may expire during a long survey. A partition that has read nothing then starts at the
    /// first that is left, as if the stream had been created now. Nothing after `history_end` is ever skipped.
    fn skip_expired(&mut self, history_end: u64) -> Result<(), Failure> {
        let owned @ OwnedPartition { stream, partition, .. } = self.owned;
        let Position { seq, offset, .. } = self.sequencer.head().position;
        if seq > 0 || offset >= history_end {
            return Ok(());
        }
        let first = owned.wait(stream.log(*partition).bounds())?.0.min(history_end);
        if first > offset {
            tracing::warn!(
                stream = stream.name(),
                partition,
                offset,
                first,
                "the topic's oldest records expired unread"
            );
            self.sequencer.start_at(first);
            self.reader = None;
        }
        Ok(())
    }

    /// Goes on past offsets that have expired, if all of them are older than the stream. Says whether it has.
    fn skip_expired_history(&mut self) -> Result<bool, Failure> {
        let owned @ OwnedPartition { node, stream, partition, .. } = self.owned;
        let offset = self.sequencer.head().position.offset;
        let Some(history_end) = stream.history_end(*partition).filter(|&end| offset < end) else { return Ok(false) };
        let first = owned.wait(stream.log(*partition).bounds())?.0;
        if first <= offset || first > history_end {
            return Ok(false);
        }
        self.check_topic()?;
        let what = format!(
            "offsets {offset} to {} of partition {partition} were older than the stream, and expired before they were read",
            first - 1
        );
        tracing::warn!(stream = stream.name(), what, "the stream goes on without some of its topic's history");
        self.sequencer.skip_to(first, what, owned.wait(node.cluster_clock.now())?);
        self.store(None)?;
        self.reader = None;
        Ok(true)
    }

    /// Reads the log for one chunk period, and stores the resulting decision or heartbeat, if there is one.
    fn decide_one(&mut self) -> Result<(), Failure> {
        let owned @ OwnedPartition { node, stream, partition, .. } = self.owned;
        let decided = self.sequencer.head().position.offset;
        let (mut builder, read_from) = self.open_chunk.take().unwrap_or_else(|| (ChunkBuilder::new(stream), decided));
        let reader = self.reader.take().map_or_else(|| self.open_reader(read_from), Ok)?;
        let (reader, sequencer) = (self.reader.insert(reader), &mut self.sequencer);
        // The first batch is a chunk by itself, so that the next is compared with a watermark.
        let ends_at_first_batch = !sequencer.has_begun() && !stream.rules().is_external;
        let read = reader.read(Instant::now() + CHUNK_PERIOD, u64::MAX, &mut |message| {
            self.last_message = Some(message.fingerprint());
            let admit = |(batch, arrival)| admit(owned, sequencer, &message, batch, arrival);
            let header = stream.key_of(&message);
            let admission = header.map(admit).transpose()?;
            if let Some(((batch, _), admission)) = header.zip(admission).filter(|_| sequencer.are_admissions_final()) {
                stream.note_admission(PlacedBatch { partition: *partition, offset: message.offset, batch }, admission);
            }
            // Duplicates and key conflicts are left out. A message without a key cannot be deduplicated, so it always
            // counts.
            if admission.is_none_or(|admission| admission == Admission::First) {
                builder.presume_arrival(sequencer.presumed_arrival(message.offset));
                builder.push(&message).or_else(|failure| regain_columns(owned, &message).and(Err(failure)))?;
            }
            Ok(!(builder.is_full() || sequencer.is_full() || (ends_at_first_batch && builder.has_rows())))
        });
        let offset = match (read, owned.data_loss.lock().take()) {
            (Err(Failure::Permanent(why)), None) => {
                return if self.skip_expired_history()? { Ok(()) } else { Err(self.halt_for_loss(why)) };
            }
            (_, Some(why)) => return Err(self.halt_for_loss(why)),
            (read, None) => read?,
        };
        // If the log has answered a probe, pass its end to the sequencer, so that this decision can use it.
        if let Some((probe, answer)) = &mut self.probing {
            match answer.try_recv() {
                Err(TryRecvError::Empty) => {}
                answered => {
                    if let Ok(Ok(end)) = answered {
                        sequencer.on_confirmed(*probe, end);
                        self.confirmed_end = end;
                        self.last_progress = Instant::now();
                    }
                    self.probing = None;
                }
            }
        }
        let Head { position, caught_up, .. } = *sequencer.head();
        // A reader that makes no progress, although the log is known to hold more, is stuck: open a new one.
        if offset > read_from || offset >= self.confirmed_end {
            self.last_progress = Instant::now();
        } else if self.last_progress.elapsed() > owned.reader_backoff.timeout() {
            owned.reader_backoff.on_timeout();
            self.reader = None;
        }

        let clock = clock_for(owned, &mut builder)?;
        let is_alone = stream.partitions() == 1 && !stream.rules().is_external;
        if is_alone && sequencer.is_unsettled() {
            let (times, is_full) = (builder.times_so_far(position, clock)?, builder.is_full() || sequencer.is_full());
            match sequencer.check_first_batch(offset, &times, is_full, clock) {
                NextStep::Decide => {}
                NextStep::StoreThenDecide => self.store(None)?,
                NextStep::KeepOpen => {
                    self.open_chunk = Some((builder, offset));
                    return if sequencer.head().caught_up == caught_up { Ok(()) } else { self.store(None) };
                }
            }
        }
        let sequencer = &mut self.sequencer;
        let (rows, classified, times) = builder.finish(sequencer.head().position, clock)?;
        if !is_alone && sequencer.is_beginning(&times) {
            sequencer.check_beginning(&times, &other_heads(owned, stream.heads())?, clock);
        }
        sequencer.note_unknown(&rows.unknown_keys, &rows.unknown_schemas);
        sequencer.note_last_message(self.last_message);
        let decision = sequencer.decide(offset, classified, &times, clock);
        if decision.is_none() && sequencer.head().caught_up == caught_up {
            return Ok(());
        }
        // Check the topic after reading, not before. Then no decision includes records from a recreated topic, and no
        // watermark passes a record that went to a newly added partition before this read.
        if stream.definition().topic.is_some() {
            self.check_topic()?;
        }
        // With no new chunk, there is still a heartbeat to store, which shows the standby that this node is working.
        let Some(decision) = decision else { return self.store(None) };
        let is_backlogged = rows.is_full;
        self.store(Some(rows))?;
        owned.reader_backoff.on_progress();
        node.metrics.streams.count(stream.name(), *partition, &decision);
        // Backpressure: in a backlog, let the table writer catch up before the cache evicts its chunks.
        if is_backlogged {
            let mut chunks_written = owned.chunks_written.subscribe();
            let caught_up = chunks_written.wait_for(|&chunks_written| chunks_written + LEAD_CHUNKS >= decision.to.seq);
            owned.wait(async { Ok(tokio::time::timeout(LEAD_TIMEOUT, caught_up).await.is_ok()) })?;
        }
        Ok(())
    }

    /// Stores the head conditionally, and caches `rows` as the newest chunk's.
    fn store(&mut self, rows: Option<ChunkRows>) -> Result<(), Failure> {
        let owned @ OwnedPartition { stream, partition, .. } = self.owned;
        self.version = owned.wait(stream.store_head(*partition, Some(self.version), self.sequencer.head(), rows))?;
        Ok(())
    }

    /// Fails if the Kafka topic has changed. The partition halts, unless the topic has only gained partitions.
    fn check_topic(&self) -> Result<(), Failure> {
        let owned @ OwnedPartition { node, stream, .. } = self.owned;
        match owned.wait(stream.check_topic())? {
            None => Ok(()),
            Some(TopicChange::Fatal(why)) => Err(self.halt(why)),
            Some(TopicChange::Grown(partitions)) => {
                let head = self.amend_stored(|head| head.partitions = partitions)?;
                owned.wait(node.streams.grow(stream, &head)).and(Err(has_grown(partitions)))
            }
        }
    }

    /// Asks the log for its end offset, if the sequencer needs that. A watermark may advance during silence only once
    /// the log has confirmed that there is nothing left to read.
    fn probe_if_due(&mut self) -> Result<(), Failure> {
        let owned @ OwnedPartition { node, stream, partition, .. } = self.owned;
        let clock = owned.wait(node.cluster_clock.now())?;
        if self.probing.is_some() {
            return Ok(());
        }
        let mut probe = None;
        // Without the other heads the watermark only waits, which costs less than a restart of the sequencer.
        if self.sequencer.is_silent(clock)
            && let Ok(others) = other_heads(owned, node.relays.heads(stream))
        {
            probe = self.sequencer.probe(clock, &others);
        }
        if let Some(probe) = probe.or_else(|| self.sequencer.probe_end(clock)) {
            // The request runs in the background, so that a slow broker does not delay decisions.
            let (log, (answer, answered)) = (stream.log(*partition).clone(), oneshot::channel());
            node.lifecycle.spawn(async move { drop(answer.send(log.confirm_end().await)) });
            self.probing = Some((probe, answered));
        }
        Ok(())
    }

    /// A topic that was recreated also appears to have lost offsets, so that explanation is preferred if it applies.
    fn halt_for_loss(&self, why: String) -> Failure {
        match self.owned.wait(self.owned.stream.check_topic()) {
            Ok(Some(TopicChange::Fatal(why))) => self.halt(why),
            _ => {
                let OwnedPartition { stream, partition, .. } = self.owned;
                let allowing = stream.allow_for_unseen_restore(*partition, self.sequencer.head().position.offset);
                self.owned.wait(allowing).err().unwrap_or_else(|| self.halt(why))
            }
        }
    }

    /// Halts the partition until it is resumed, and returns the failure to report.
    fn halt(&self, why: String) -> Failure {
        self.amend_stored(|head| head.halted = Some(why.clone())).err().unwrap_or_else(|| {
            let OwnedPartition { stream, partition, .. } = self.owned;
            tracing::error!(stream = stream.name(), partition, why, "the partition has stopped");
            Failure::Permanent(why)
        })
    }

    /// Changes the stored head, as this sequencer's last act: the one in memory may hold a decision that must not be
    /// stored. The write is conditional, because a replaced sequencer also sees lost offsets, once its successor trims
    /// the log, and must not halt a healthy partition.
    fn amend_stored(&self, amend: impl FnOnce(&mut Head)) -> Result<Head, Failure> {
        let OwnedPartition { stream, partition, .. } = self.owned;
        self.owned.wait(async {
            let purged = || Failure::Transient(format!("the stream {} has been dropped", stream.name()));
            let (mut head, _) = stream.head(*partition).await?.ok_or_else(purged)?;
            amend(&mut head);
            stream.store_head(*partition, Some(self.version), &head, None).await.map(|_| head)
        })
    }
}
