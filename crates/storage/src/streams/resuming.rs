//! Lets a stream that has halted go on, once its operator has accepted what was lost.
//!
//! A resumption is a revision of the stream. Each halted partition's new sequencer fences the table's writer, and then
//! stores one decision that carries the partition over the loss, from where its *table* ends.
//!
//! Invariant: no record reaches the table twice, and none that the log still holds is passed over, unless an existing topic was
//! written anew below the offset that had been reached. If the table's rows no longer match the earlier chunks, that
//! decision is a break.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::salvage::SalvageProgress;
use firstlight_model::stream::{Decision, Head, Loss, Micros, PartitionStart, Position};
use futures::{StreamExt, TryStreamExt};

use super::altering::POLL_PERIOD;
use super::{Salvage, Stream, StreamEntry, Streams, TableWriter};

/// How long a resumption waits for the table to take in what a halted partition can still give it.
const TABLING_TIMEOUT: Duration = Duration::from_secs(5);

/// The most offsets by which a stream's own log is filled up again after it has been cut short.
const PADDING_MAX: u64 = 1 << 20;
const APPENDS_AT_ONCE: usize = 64;

impl Streams {
    /// Resumes a stream's halted partitions, if it has any. Returns what was lost at its last resumption.
    pub async fn resume(&self, stream: &Stream) -> Result<Vec<String>, Failure> {
        let found = stream.describe_topic().await?;
        let is_replaced = stream.replaced(found).is_some();
        let refuse = |why| Err(Failure::Permanent(format!("the stream {} cannot be resumed: {why}", stream.name())));
        if let Some(why) = stream.outgrown(found) {
            return refuse(why);
        } else if is_replaced && stream.definition().topic.is_none() {
            return refuse("its own topic has been replaced. Its table can still be queried".to_owned());
        } else if found.partitions < stream.partitions() {
            return refuse(format!("give its topic {} partitions again first", stream.partitions()));
        }
        let is_halted = stream.wait_for_halted_tables().await?;
        let resume = |entry: &StreamEntry| {
            let mut next = entry.resuming();
            if is_replaced && entry.topic_id != found.id {
                (next.topic_id, next.topic_replaced) = (found.id, next.revision);
                next.starts = vec![Some(PartitionStart::WHOLE); entry.partitions as usize];
            }
            Ok((is_halted || next.topic_id != entry.topic_id).then_some(next))
        };
        let stream = self.revise(stream, resume).await?;
        let heads = stream.wait_until_adopted().await?;
        if let Some(why) = heads.iter().find_map(|head| head.halted.as_ref()) {
            return Err(Failure::Transient(format!("the stream {} is still stopped: {why}", stream.name())));
        }
        let decisions = heads.into_iter().filter_map(|head| head.resumption);
        Ok(decisions.filter(|it| it.revision >= stream.entry.resumed).filter_map(|it| Some(it.loss?.what)).collect())
    }
}

impl Stream {
    /// Gives the halted partitions' tables a moment to take in all that they can. Returns whether there are any.
    async fn wait_for_halted_tables(&self) -> Result<bool, Failure> {
        let (began, heads) = (Instant::now(), self.heads().await?);
        let halted = Vec::from_iter(
            (0..).zip(heads).filter_map(|(at, head)| Some((at, head.filter(|it| it.halted.is_some())?))),
        );
        for (partition, head) in &halted {
            let log_end =
                if self.definition().topic.is_none() { Some(self.log(*partition).bounds().await?.1) } else { None };
            let is_done =
                |tabled: Position| log_end.map_or(tabled.counts == head.position.counts, |end| tabled.offset >= end);
            while began.elapsed() < TABLING_TIMEOUT && !is_done(self.table_positions().await?[*partition as usize]) {
                tokio::time::sleep(POLL_PERIOD).await;
            }
        }
        Ok(!halted.is_empty())
    }

    /// Whether a partition's `head` is from before a resumption that applies to it.
    pub fn must_resume(&self, head: &Head) -> bool {
        self.entry.must_resume(head)
    }

    /// The decision that resumes a partition. `None` if its table must first take more from its log. It blocks.
    pub fn resumption(
        self: &Arc<Self>,
        partition: u32,
        head: &Head,
        clock: Micros,
    ) -> Result<Option<Decision>, Failure> {
        let (runtime, log, from) = (&self.stores.runtime, self.log(partition), head.position);
        // From this claim on, the table stays as it is until the head has this revision.
        let writer = TableWriter::claim(self.clone(), partition, clock)?;
        let (tabled, tabled_rows) = (writer.committed(), writer.rows());
        let ((first, held_end), end) = (runtime.block_on(log.bounds())?, runtime.block_on(log.confirm_end())?);
        let cause = head.halted.as_deref().map_or("its topic was deleted and created again", first_sentence);
        let mut decision = Decision::plain(from, from, clock, self.revision());
        let mut is_break = tabled.counts != from.counts;

        let offset = if let Some(offset) = self.entry.offset_to_resume_at(partition, head, tabled, first..end) {
            offset
        } else {
            let progress = SalvageProgress { decided: from, tabled, tabled_rows };
            let Some(offset) = progress.offset_to_resume_at(first..held_end) else { return Ok(None) };
            let (salvaged, batches) = Salvage::recount(self.clone(), partition, head, tabled, clock)?;
            is_break = progress.account(&mut decision, salvaged, &batches);
            decision.lost_keys = Salvage::lost_keys(self.clone(), partition, head, tabled, clock)?;
            runtime.block_on(self.pad_log(partition, offset.saturating_sub(end)))?;
            self.append_strays(partition, head, tabled, first..end)?;
            offset
        };

        let mut what = format!(
            "partition {partition} stopped at offset {}, since {cause}. It goes on at offset {offset}",
            from.offset
        );
        if let lacking @ 1.. = decision.to.counts.rows() - tabled_rows {
            what +=
                &format!(". The table lacks {lacking} of the records that had been read, unless they are read again");
        }
        Ok(Some(decision.with_loss(Loss { what, is_break }, offset)))
    }

    /// A stream's own offsets never go back, since a writer that was frozen may yet trim the log to one of them.
    async fn pad_log(&self, partition: u32, offsets: u64) -> Result<(), Failure> {
        if offsets > PADDING_MAX {
            let why = format!(
                "the log of the stream {} is {offsets} messages short, which is too many to resume",
                self.name()
            );
            return Err(Failure::Permanent(why));
        }
        let appends = futures::stream::iter(0..offsets).map(|_| self.log(partition).append(Bytes::new()));
        appends.buffer_unordered(APPENDS_AT_ONCE).try_for_each(async |_| Ok(())).await
    }
}

fn first_sentence(text: &str) -> &str {
    text.split_once(". ").map_or(text, |(first, _)| first)
}
