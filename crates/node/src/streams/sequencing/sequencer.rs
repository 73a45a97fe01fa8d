//! Drives one partition's [`Sequencer`]: reads the log, builds each chunk, and stores the decision that defines it.
//!
//! Invariant: a chunk exists only once its decision is stored, by a write that is conditional on the previous head. A
//! sequencer that has been replaced is therefore fenced.
//!
//! A chunk must be parsed to learn its event times, so its rows are cached for the table writer and for this node's
//! queries. As long as those keep up, each record is fetched and parsed only once.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::{Admission, BatchId, Decision, Head, KeySearch, Micros, PAGE_DECISIONS, Position};
use firstlight_protocol::{NextStep, Probe, Sequencer};
use firstlight_storage::meta::Version;
use firstlight_storage::streams::{ChunkBuilder, ChunkRows, Message, Reader};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::partition::OwnedPartition;
use super::survey::Survey;

/// How long a chunk gathers records, unless it is full first.
const CHUNK_PERIOD: Duration = Duration::from_millis(200);

/// How many full chunks the sequencer may run ahead of the table writer. More would evict those that it still needs.
const LEAD_CHUNKS: u64 = 2;

/// The longest wait for the table writer, so that one that is stuck slows the sequencer but does not stop it.
const LEAD_TIMEOUT: Duration = Duration::from_secs(2);

const PAGES_AT_ONCE: usize = 32;

/// Takes the partition over, and decides its chunks until the partition is released or a step fails.
pub(super) fn run(owned: &OwnedPartition) -> Result<(), Failure> {
    let (sequencer, version) = owned.wait(take_over(owned))?;
    if sequencer.head().halted.is_some() {
        return Ok(());
    }
    let reader = owned.stream.log(owned.partition).reader(sequencer.head().position.offset)?;

    let mut driver = SequencerDriver {
        owned,
        sequencer,
        version,
        reader,
        survey: None,
        open_chunk: None,
        probing: None,
        confirmed_end: 0,
        last_progress: Instant::now(),
    };
    driver.check_topic()?;
    // A reader that sees its log cut short fails, so that case comes through here too.
    if owned.stream.definition().topic.is_some()
        && let ranges = owned.wait(ranges_to_compare(owned, driver.sequencer.head()))?
        && let Some(why) = owned.stream.check_not_rewritten(owned.partition, ranges)?
    {
        return Err(driver.halt(why));
    }
    loop {
        driver.survey_if_needed()?;
        driver.decide_one()?;
        driver.probe_if_due()?;
    }
}

/// Fences the previous sequencer by rewriting the head, and restores the sequencer's state from the stored decisions.
async fn take_over(owned: &OwnedPartition) -> Result<(Sequencer, Version), Failure> {
    let OwnedPartition { node, stream, partition, .. } = owned;
    let (head, version) = match stream.head(*partition).await? {
        Some((head, version)) => (head, Some(version)),
        // An existing topic may have been trimmed, so start at its first retained offset.
        None if stream.definition().topic.is_some() => {
            (Head::start(node.membership.id(), stream.log(*partition).bounds().await?.0), None)
        }
        None => (Head::start(node.membership.id(), 0), None),
    };
    if head.sequencer != node.membership.id() && node.membership.members().ids_of_all_builds().contains(&head.sequencer)
    {
        // The other node may be a standby that took over because this one cannot reach the log. Do not fence it unless
        // the log answers.
        stream.log(*partition).bounds().await?;
    }
    let head = Head { sequencer: node.membership.id(), ..head };
    let version = stream.store_head(*partition, version, &head, None).await?;
    check_page(owned, &head).await?;
    // Reload the decisions whose idempotency keys are still remembered, so that resends are still recognised.
    let last_page = head.page.first().map_or(0, |first| first.from.seq / PAGE_DECISIONS);
    let read_pages = || {
        let pages = futures::stream::iter(head.keys_from / PAGE_DECISIONS..last_page);
        pages.map(|page| stream.page(*partition, page)).buffered(PAGES_AT_ONCE).try_collect()
    };
    let pages: Vec<_> = match node.rollback_detector.read_from_real_store(read_pages).await {
        // Without those keys, a batch that is sent again could count twice.
        Err(Failure::Permanent(why)) => {
            let why = format!(
                "{why}. The stream has stopped: its table can still be queried, and gets all that is in the log"
            );
            tracing::error!(stream = stream.name(), partition, why, "the partition has stopped");
            let head = Head { halted: head.halted.or(Some(why)), ..head };
            let version = stream.store_head(*partition, Some(version), &head, None).await?;
            return Ok((Sequencer::resume(stream.rules(), head, [].iter()), version));
        }
        pages => pages?,
    };
    Ok((Sequencer::resume(stream.rules(), head, pages.iter().flat_map(|page| page.iter())), version))
}

/// The last decision that has any record, and then the first of the empty ones that follow it, if their pages are kept.
/// Each is stretched to the head, over offsets that held only aborted messages and markers.
async fn ranges_to_compare(owned: &OwnedPartition, head: &Head) -> Result<Vec<Decision>, Failure> {
    let split = |page: &[Decision]| {
        let (before, empty) = page.split_at(page.partition_point(|it| it.from.counts != head.position.counts));
        (before.last().cloned(), empty.first().cloned())
    };
    let (mut last, mut first_empty) = split(&head.page);
    let earlier_pages = head.page.first().filter(|_| last.is_none()).map_or(0, |first| first.from.seq / PAGE_DECISIONS);
    let (mut low, mut high) = (0, earlier_pages);
    while low < high {
        let middle = low.midpoint(high);
        match owned.stream.page(owned.partition, middle).await.map(|page| split(&page)) {
            Ok((None, empty)) => (first_empty, high) = (empty, middle),
            Ok((found, empty)) => (last, first_empty, low) = (found, empty.or(first_empty), middle + 1),
            Err(Failure::Permanent(_)) => low = middle + 1,
            Err(failure) => return Err(failure),
        }
    }
    let stretch = |it: Decision| Decision { to: Position { offset: head.position.offset, ..it.to }, ..it };
    Ok(last.into_iter().chain(first_empty).map(stretch).collect())
}

/// A head that is stored with a full page writes that page to the shared store, and the next head drops it. So the
/// sequencer must not go on if the page went to an old copy of the store.
async fn check_page(owned: &OwnedPartition, head: &Head) -> Result<(), Failure> {
    if head.page.len() as u64 == PAGE_DECISIONS {
        owned.node.rollback_detector.check_mount().await?;
        owned.stream.check_page_landed(owned.partition, head).await?;
    }
    Ok(())
}

/// Whether the batch in `message` counts. If it was held up on its way to the log, expired keys are searched too.
fn admit(
    owned: &OwnedPartition,
    sequencer: &mut Sequencer,
    message: &Message,
    batch: BatchId,
    arrival: Micros,
) -> Result<Admission, Failure> {
    if let Some(since) = sequencer.must_search_since(batch, arrival) {
        match owned.wait(owned.stream.find_key(owned.partition, batch.key, since, sequencer.head().keys_from))? {
            KeySearch::Found(first) => sequencer.on_key_found(first),
            KeySearch::Inconclusive if message.awaits_verdict() => {
                let clock = owned.wait(owned.node.cluster_clock.now())?;
                return Ok(sequencer.admit_unchecked(message.offset, batch, arrival, clock));
            }
            KeySearch::Absent | KeySearch::Inconclusive => {}
        }
    }
    Ok(sequencer.admit(message.offset, batch, arrival))
}

/// The heads of the stream's other partitions. One that has had no sequencer gets a head that has never caught up.
fn other_heads(owned: &OwnedPartition) -> Result<Vec<Head>, Failure> {
    let mut heads = if owned.stream.partitions() > 1 { owned.wait(owned.stream.heads())? } else { vec![None] };
    heads.remove(owned.partition as usize);
    Ok(heads.into_iter().map(|head| head.unwrap_or(Head::start(owned.node.membership.id(), 0))).collect())
}

/// A sequencer, with its reader of the log and the version of the head that it last stored.
struct SequencerDriver<'a> {
    owned: &'a OwnedPartition,
    sequencer: Sequencer,
    version: Version,
    reader: Box<dyn Reader>,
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
        self.skip_expired(history_end)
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
            self.reader = stream.log(*partition).reader(first)?;
        }
        Ok(())
    }

    /// Reads the log for one chunk period, and stores the resulting decision or heartbeat, if there is one.
    fn decide_one(&mut self) -> Result<(), Failure> {
        let owned @ OwnedPartition { node, stream, partition, .. } = self.owned;
        let sequencer = &mut self.sequencer;
        // The first batch is a chunk by itself, so that the next is compared with a watermark.
        let ends_at_first_batch = !sequencer.has_begun() && !stream.rules().is_external;
        let (mut builder, read_from) =
            self.open_chunk.take().unwrap_or_else(|| (ChunkBuilder::new(stream), sequencer.head().position.offset));
        let read = self.reader.read(Instant::now() + CHUNK_PERIOD, u64::MAX, &mut |message| {
            let admit = |(batch, arrival)| admit(owned, sequencer, &message, batch, arrival);
            let admission = stream.key_of(&message).map(admit).transpose()?;
            if let Some(admission) = admission.filter(|_| sequencer.are_admissions_final()) {
                stream.note_admission(*partition, message.offset, admission);
            }
            // Duplicates and key conflicts are left out. A message without a key cannot be deduplicated, so it always
            // counts.
            if admission.is_none_or(|admission| admission == Admission::First) {
                builder.presume_arrival(sequencer.presumed_arrival(message.offset));
                builder.push(&message)?;
            }
            Ok(!(builder.is_full() || sequencer.is_full() || (ends_at_first_batch && builder.has_rows())))
        });
        let offset = match (read, owned.data_loss.lock().take()) {
            (Err(Failure::Permanent(why)), _) | (_, Some(why)) => {
                // A topic that was recreated also appears to have lost offsets, so prefer that explanation if it
                // applies.
                return Err(self.halt(owned.wait(stream.check_topic()).ok().flatten().unwrap_or(why)));
            }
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
            self.reader = stream.log(*partition).reader(offset)?;
            self.last_progress = Instant::now();
        }

        let clock = owned.wait(node.cluster_clock.now())?;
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
            sequencer.check_beginning(&times, &other_heads(owned)?, clock);
        }
        sequencer.note_unknown_keys(&rows.unknown_keys);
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
        owned.wait(check_page(owned, self.sequencer.head()))
    }

    /// Halts the partition if its Kafka topic has been recreated or repartitioned.
    fn check_topic(&self) -> Result<(), Failure> {
        self.owned.wait(self.owned.stream.check_topic())?.map_or(Ok(()), |why| Err(self.halt(why)))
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
        if self.sequencer.is_silent(clock) {
            probe = self.sequencer.probe(clock, &other_heads(owned)?);
        }
        if let Some(probe) = probe.or_else(|| self.sequencer.probe_end(clock)) {
            // The request runs in the background, so that a slow broker does not delay decisions.
            let (log, (answer, answered)) = (stream.log(*partition).clone(), oneshot::channel());
            node.lifecycle.spawn(async move { drop(answer.send(log.confirm_end().await)) });
            self.probing = Some((probe, answered));
        }
        Ok(())
    }

    /// Halts the partition permanently, and returns the failure to report. The write is conditional, because a replaced
    /// sequencer also sees lost offsets, once its successor trims the log, and must not halt a healthy partition.
    fn halt(&self, why: String) -> Failure {
        let owned @ OwnedPartition { stream, partition, .. } = self.owned;
        // Start from the stored head: the one in memory may hold a decision that must not be stored.
        let storing = async {
            let Some((stored, _)) = stream.head(*partition).await? else { return Ok(()) };
            let head = Head { halted: Some(why.clone()), ..stored };
            stream.store_head(*partition, Some(self.version), &head, None).await.map(drop)
        };
        owned.wait(storing).err().unwrap_or_else(|| {
            tracing::error!(stream = stream.name(), partition, why, "the partition has stopped");
            Failure::Permanent(why)
        })
    }
}
