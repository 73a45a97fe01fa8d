//! Saves *strays*: batches to which a stream's own log, having been cut short, gave offsets that the table had already passed.
//!
//! Invariant: a stray is appended again with its key, so it counts once however often it is copied or resent.

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::{BatchId, Head, KeySet, Position};

use super::Stream;
use super::salvage::remembered_decisions;

const READ_TIME: Duration = Duration::from_secs(3);

impl Stream {
    /// Copies the strays among the `held` offsets of a halted partition to the end of its log, which must have been padded.
    /// The salvage takes those in chunks that are not `tabled`. It blocks.
    pub(super) fn append_strays(
        &self,
        partition: u32,
        head: &Head,
        tabled: Position,
        held: Range<u64>,
    ) -> Result<(), Failure> {
        let mut decisions = remembered_decisions(self, partition, head, tabled)?;
        let batches = decisions.iter().flat_map(|it| it.keys.iter().chain(&it.duplicate_batches));
        let mut known: KeySet = batches.chain([&BatchId::NOTICE]).copied().collect();
        // The last resumption has dealt with what came before it, and does not list all that it salvaged.
        let first_seq = head.resumption.as_ref().map_or(0, |resumption| resumption.to.seq);
        decisions.retain(|decision| (first_seq..tabled.seq).contains(&decision.from.seq));
        let passed = || decisions.iter().map(|decision| decision.from.offset..decision.to.offset);
        let mut next = passed().map(|offsets| offsets.start).min().unwrap_or(0).max(held.start);
        let end = passed().map(|offsets| offsets.end).max().unwrap_or(0).min(held.end);

        let log = self.log(partition);
        while next < end {
            let from = next;
            let read = log.reader(from)?.read(Instant::now() + READ_TIME, end, &mut |message| {
                if let Some((batch, _)) = self.key_of(&message)
                    && known.insert(batch)
                    && passed().any(|offsets| offsets.contains(&message.offset))
                {
                    self.stores.runtime.block_on(log.append(Bytes::copy_from_slice(message.payload)))?;
                }
                next = message.offset + 1;
                Ok(true)
            });
            next = match read {
                Err(Failure::Permanent(_damaged)) => next + 1,
                Ok(reached) if reached == from => return Err(self.log_is_silent()),
                read => read?,
            };
        }
        Ok(())
    }
}
