//! Reads a decided chunk: from memory, from the table, or by parsing its range of the log again.
//!
//! Invariant: a range is parsed by the revision that its decision names, so no later change to the stream alters which of
//! its records were rejected. The reader gets its own revision's columns, and nulls in those that the chunk lacks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use firstlight_model::Failure;
use firstlight_model::stream::Decision;

use super::log::Topic;
use super::{ChunkBuilder, ChunkRows, Reader, Stream};
use crate::objects;

/// A reader that gets nothing for this long, though the log has more, is replaced: it may be asking a former leader.
/// But it may also be fetching a large batch over a slow link, so the next one gets twice as long.
const READER_TIMEOUT: Duration = Duration::from_secs(2);
const READER_DOUBLINGS_MAX: u32 = 6;

/// Queries share a read of a manifest for this long. Both the files that it lists and the log after them last far longer.
const MANIFEST_AGE_MAX: Duration = Duration::from_millis(500);

/// An open log reader and its offset, reused from one chunk to the next.
#[derive(Default)]
pub struct Replay(Option<(Box<dyn Reader>, u64)>);

/// How long a partition's reader may get nothing before it is replaced.
#[derive(Default)]
pub struct ReaderBackoff(AtomicU32);

impl ReaderBackoff {
    /// The present reader's time.
    pub fn timeout(&self) -> Duration {
        READER_TIMEOUT * (1 << self.0.load(Relaxed).min(READER_DOUBLINGS_MAX))
    }

    /// A reader has been replaced for getting nothing.
    pub fn on_timeout(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// A reader has got something.
    pub fn on_progress(&self) {
        self.0.store(0, Relaxed);
    }
}

impl Stream {
    /// Reads these columns of a chunk's records, of all timings. It blocks, so do not call it from an async task.
    ///
    /// As in a table, **a `Utf8` column may come as `Dictionary(Int32, Utf8)`**. Batch boundaries may differ from one
    /// read to another.
    pub fn read(&self, partition: u32, decision: &Decision, columns: &[usize]) -> Result<Vec<RecordBatch>, Failure> {
        let rows = decision.from.counts.rows()..decision.to.counts.rows();
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(held) = self.held_rows(partition, decision) {
            return held.project(self, columns);
        }
        if let Some(batches) = self.read_from_table(partition, rows.clone(), columns, MANIFEST_AGE_MAX)? {
            return Ok(batches);
        }
        let replayed = self.rows(partition, decision, &mut self.state_of(partition).view.replay.lock());
        match replayed {
            Ok(replayed) => replayed.project(self, columns),
            // The chunk may have just reached the table, and been trimmed from the log.
            Err(failure) => self.read_from_table(partition, rows, columns, Duration::ZERO)?.ok_or(failure),
        }
    }

    /// Reads all of a chunk that is not yet in the table, from memory or else from the log. It blocks.
    pub fn rows(&self, partition: u32, decision: &Decision, replay: &mut Replay) -> Result<Arc<ChunkRows>, Failure> {
        let Decision { from, to, clock, .. } = decision;
        let open = replay.0.take();
        if let Some(held) = self.held_rows(partition, decision) {
            return Ok(held);
        }
        if let Some(loss) = &decision.loss {
            if from.counts.rows() < to.counts.rows() {
                return Err(Failure::Transient(format!(
                    "the table of the stream {} has yet to be resumed",
                    self.name()
                )));
            }
            let mut note = ChunkBuilder::new(self);
            note.note_loss(from.offset, loss.what.clone());
            return Ok(Arc::new(note.finish(*from, *clock)?.0));
        }
        let open = open.filter(|(_, offset)| *offset == from.offset).map(|(reader, _)| reader);
        // An empty chunk is not worth opening a reader for. An open reader is advanced anyway, so that it can be
        // reused.
        if from.counts == to.counts && open.is_none() {
            return Ok(Arc::new(ChunkBuilder::new(self).finish(*from, *clock)?.0));
        }
        let mut reader = open.map_or_else(|| self.log(partition).reader(from.offset), Ok)?;
        let rows = Arc::new(self.as_decided(decision)?.rebuild(partition, &mut *reader, decision)?);
        self.stores.cache.keep_chunk(self.id(), partition, from.seq, rows.clone());
        replay.0 = Some((reader, to.offset));
        Ok(rows)
    }

    /// The rows of a stored `decision`, if they are in memory. A proposal may lose to another sequencer's, so all of it must match.
    fn held_rows(&self, partition: u32, decision: &Decision) -> Option<Arc<ChunkRows>> {
        if let Some((proposed, rows)) = &*self.state_of(partition).view.proposal.lock()
            && proposed == decision
        {
            return Some(rows.clone());
        }
        self.stores.cache.chunk(self.id(), partition, decision.from.seq)
    }

    /// The stream as it was when it parsed a decision's messages.
    pub(super) fn as_decided(&self, decision: &Decision) -> Result<Stream, Failure> {
        objects::wait_on(&self.stores.runtime, self.as_of(decision.revision))
    }

    /// Replays a decision's range of the log, and checks that it yields what the sequencer recorded.
    fn rebuild(&self, partition: u32, reader: &mut dyn Reader, decision: &Decision) -> Result<ChunkRows, Failure> {
        let rows = self.read_range(partition, reader, decision)?.replay(decision)?;
        rows.ok_or_else(|| Failure::Permanent(self.rewritten(decision)))
    }

    /// Gathers the messages that a decision's range of the log holds now.
    pub(super) fn read_range(
        &self,
        partition: u32,
        reader: &mut dyn Reader,
        decision: &Decision,
    ) -> Result<ChunkBuilder<'_>, Failure> {
        let Decision { from, to, duplicates, .. } = decision;
        let (mut builder, mut offset) = (ChunkBuilder::replaying(self, decision), from.offset);
        let backoff = &self.state_of(partition).view.replay_backoff;
        while offset < to.offset {
            let deadline = Instant::now() + backoff.timeout();
            let reached = reader.read(deadline, to.offset, &mut |message| {
                if duplicates.binary_search(&message.offset).is_err() {
                    builder.push(&message)?;
                }
                Ok(true)
            })?;
            if std::mem::replace(&mut offset, reached) == reached {
                // A reader cannot tell a log that was cut short just there from one that is slow.
                let log = self.log(partition).clone();
                let is_short = async move { Ok(log.bounds().await?.1 <= offset && log.confirm_end().await? <= offset) };
                if objects::wait(is_short) == Ok(true) {
                    return Err(Failure::Permanent(self.rewritten(decision)));
                }
                backoff.on_timeout();
                return Err(self.log_is_silent());
            }
        }
        backoff.on_progress();
        // A recreated topic of the same name has the same offsets, so check that this is still the original.
        if self.definition().topic.is_some() {
            let (logs, topic) = (self.log_store.clone(), Topic::of(&self.entry).name);
            let now = objects::wait(async move { logs.backend().describe(&topic).await })?;
            self.replaced(now).map_or(Ok(()), |why| Err(Failure::Permanent(why)))?;
            if decision.revision < self.entry.topic_replaced {
                return Err(Failure::Permanent(self.rewritten(decision)));
            }
        }
        Ok(builder)
    }

    pub(super) fn rewritten(&self, decision: &Decision) -> String {
        format!(
            "offsets {} to {} in the log of the stream {} no longer hold what they did: check whether its topic is \
             compacted, or has had an unclean election",
            decision.from.offset,
            decision.to.offset,
            self.name()
        )
    }
}
