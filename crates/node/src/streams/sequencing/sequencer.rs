//! Drives one partition's [`Sequencer`]: reads the log, builds each chunk, and stores the decision.
//!
//! Building a chunk is how its event times are learnt, so its rows are kept for the table writer and for the queries
//! on this node. While they keep up, a record is fetched and parsed once.

use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::{Admission, Head, PAGE_DECISIONS};
use firstlight_protocol::{Probe, Sequencer};
use firstlight_storage::meta::Version;
use firstlight_storage::streams::{ChunkBuilder, ChunkRows, Reader};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::partition::Post;

/// How long a chunk gathers records, unless it is full first.
const CHUNK_PERIOD: Duration = Duration::from_millis(200);

/// How many full chunks may wait for the table writer. More would push those that it needs out of memory.
const LEAD_CHUNKS: u64 = 2;

/// A table writer that is stuck slows the sequencer, but does not stop it.
const LEAD_PATIENCE: Duration = Duration::from_secs(2);

/// A reader that gets nothing for this long, though the log has more, may be asking a leader that has been replaced.
const READER_PATIENCE: Duration = Duration::from_secs(2);

const PAGES_AT_ONCE: usize = 32;

/// Takes the partition over, and decides its chunks until this node's turn is over.
pub(super) fn run(post: &Post) -> Result<(), Failure> {
    let (sequencer, version) = post.wait(take_over(post))?;
    if sequencer.head().halted.is_some() {
        return Ok(());
    }
    let reader = post.stream.log(post.partition).reader(sequencer.head().position.offset)?;
    let (confirmed_end, last_fed) = (0, Instant::now());
    let mut driver = Driver { post, sequencer, version, reader, probing: None, confirmed_end, last_fed };
    driver.check_topic()?;
    loop {
        driver.decide_one()?;
        driver.probe_if_due()?;
    }
}

async fn take_over(post: &Post) -> Result<(Sequencer, Version), Failure> {
    let Post { node, stream, partition, .. } = post;
    let (head, version) = match stream.head(*partition).await? {
        Some((head, version)) => (head, Some(version)),
        None if stream.definition().topic.is_some() => {
            (Head::start(node.membership.id(), stream.log(*partition).bounds().await?.0), None)
        }
        None => (Head::start(node.membership.id(), 0), None),
    };
    if head.sequencer != node.membership.id() && node.membership.members().ids().contains(&head.sequencer) {
        // The other may be standing in because this node cannot reach the log.
        stream.log(*partition).bounds().await?;
    }
    let head = Head { sequencer: node.membership.id(), ..head };
    let version = stream.store_head(*partition, version, &head, None).await?;
    let last_page = head.page.first().map_or(0, |first| first.from.seq / PAGE_DECISIONS);
    let pages = futures::stream::iter(head.keys_from / PAGE_DECISIONS..last_page);
    let pages: Vec<_> = pages.map(|page| stream.page(*partition, page)).buffered(PAGES_AT_ONCE).try_collect().await?;
    Ok((Sequencer::resume(stream.rules(), head, pages.iter().flat_map(|page| page.iter())), version))
}

struct Driver<'a> {
    post: &'a Post,
    sequencer: Sequencer,
    version: Version,
    reader: Box<dyn Reader>,
    /// A probe that the log has not yet answered.
    probing: Option<(Probe, oneshot::Receiver<Result<u64, Failure>>)>,
    /// Where the log last said that it ends.
    confirmed_end: u64,
    /// When the reader last moved, or had no reason to.
    last_fed: Instant,
}

impl Driver<'_> {
    fn decide_one(&mut self) -> Result<(), Failure> {
        let (post @ Post { node, stream, partition, .. }, sequencer) = (self.post, &mut self.sequencer);
        let mut builder = ChunkBuilder::new(stream);
        let read = self.reader.read(Instant::now() + CHUNK_PERIOD, u64::MAX, &mut |message| {
            let admit = |(batch, arrival)| sequencer.admit(message.offset, batch, arrival);
            let admission = stream.key_of(&message).map(admit);
            admission.inspect(|&admission| stream.note_admission(*partition, message.offset, admission));
            if admission.is_none_or(|admission| admission == Admission::First) {
                builder.push(&message)?;
            }
            Ok(!builder.is_full() && !sequencer.is_full())
        });
        let offset = match (read, post.loss.lock().take()) {
            (Err(Failure::Permanent(why)), _) | (_, Some(why)) => {
                // A topic that was replaced also looks as if it had lost offsets, and is the better explanation.
                return Err(self.halt(post.wait(stream.check_topic()).ok().flatten().unwrap_or(why)));
            }
            (read, None) => read?,
        };
        if let Some((probe, answer)) = &mut self.probing {
            match answer.try_recv() {
                Err(TryRecvError::Empty) => {}
                answered => {
                    if let Ok(Ok(end)) = answered {
                        sequencer.on_confirmed(*probe, end);
                        (self.confirmed_end, self.last_fed) = (end, Instant::now());
                    }
                    self.probing = None;
                }
            }
        }
        let Head { position, caught_up, .. } = *sequencer.head();
        if offset > position.offset || offset >= self.confirmed_end {
            self.last_fed = Instant::now();
        } else if self.last_fed.elapsed() > READER_PATIENCE {
            (self.reader, self.last_fed) = (stream.log(*partition).reader(offset)?, Instant::now());
        }

        let clock = post.wait(node.cluster_clock.now())?;
        let (rows, judged) = builder.finish(position, clock)?;
        let Some(decision) = sequencer.decide(offset, judged, rows.times, clock) else {
            return if sequencer.head().caught_up == caught_up { Ok(()) } else { self.store(None) };
        };
        // Asked last, so that no decision holds records of a topic that took the name, and no watermark passes a record
        // that went to a new partition before these were read.
        if stream.definition().topic.is_some() {
            self.check_topic()?;
        }
        let is_backlogged = rows.is_full;
        self.store(Some(rows))?;
        node.metrics.streams.count(stream.name(), *partition, &decision);
        if is_backlogged {
            let mut taken = post.taken.subscribe();
            let caught_up = taken.wait_for(|&taken| taken + LEAD_CHUNKS >= decision.to.seq);
            post.wait(async { Ok(tokio::time::timeout(LEAD_PATIENCE, caught_up).await.is_ok()) })?;
        }
        Ok(())
    }

    fn store(&mut self, rows: Option<ChunkRows>) -> Result<(), Failure> {
        let post @ Post { stream, partition, .. } = self.post;
        self.version = post.wait(stream.store_head(*partition, Some(self.version), self.sequencer.head(), rows))?;
        Ok(())
    }

    fn check_topic(&self) -> Result<(), Failure> {
        self.post.wait(self.post.stream.check_topic())?.map_or(Ok(()), |why| Err(self.halt(why)))
    }

    fn probe_if_due(&mut self) -> Result<(), Failure> {
        let post @ Post { node, stream, partition, .. } = self.post;
        let clock = post.wait(node.cluster_clock.now())?;
        if self.probing.is_some() {
            return Ok(());
        }
        let mut probe = None;
        if self.sequencer.is_silent(clock) {
            let others = if self.sequencer.needs_others() { post.wait(stream.heads())? } else { Vec::new() };
            probe = self.sequencer.probe(clock, &Vec::from_iter(others.into_iter().flatten()));
        }
        if let Some(probe) = probe.or_else(|| self.sequencer.probe_end(clock, stream.definition().topic.is_some())) {
            let (log, (answer, answered)) = (stream.log(*partition).clone(), oneshot::channel());
            node.lifecycle.spawn(async move { drop(answer.send(log.confirm_end().await)) });
            self.probing = Some((probe, answered));
        }
        Ok(())
    }

    /// Stops the partition for good. A deposed sequencer, to which a trimmed log looks the same, is fenced here too.
    fn halt(&self, why: String) -> Failure {
        let post @ Post { stream, partition, .. } = self.post;
        // The sequencer's own head may hold a decision that is not to be stored.
        let storing = async {
            let Some((stored, _)) = stream.head(*partition).await? else { return Ok(()) };
            let head = Head { halted: Some(why.clone()), ..stored };
            stream.store_head(*partition, Some(self.version), &head, None).await.map(drop)
        };
        post.wait(storing).err().unwrap_or_else(|| {
            tracing::error!(stream = stream.name(), partition, why, "the partition has stopped");
            Failure::Permanent(why)
        })
    }
}
