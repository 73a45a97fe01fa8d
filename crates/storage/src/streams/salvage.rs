//! Reads what is left in the log of a partition that has halted, so that its whole batches still reach the table.
//!
//! Windows stay stopped until the stream is resumed, since they would lack the lost records. Each loss is noted in `NAME_rejected`.
//!
//! Invariant: a batch that the sequencer left out, or would have, is left out here too.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::{BatchId, Head, Micros, PAGE_DECISIONS, Position};

use super::{ChunkBuilder, ChunkRows, Stream};

const READ_TIME: Duration = Duration::from_secs(3);

/// A reader of a halted partition's log, from where its table ends. All calls block.
pub struct Salvage {
    stream: Arc<Stream>,
    partition: u32,
    /// Where the table ended when this began. Earlier messages are read only for their keys.
    tabled_offset: u64,
    /// The next offset to read, and the watermark by which its records are timed.
    position: Position,
    /// The offsets that known decisions cover, and those of them that were left out as duplicates.
    decided: Vec<Range<u64>>,
    duplicates: HashSet<u64>,
    keys: HashSet<u128>,
    /// The batches that it has taken, and whose senders may send them again.
    taken: Vec<BatchId>,
}

impl Salvage {
    /// Starts at `tabled`, the table's position, in the partition whose last head is `head`.
    pub fn start(stream: Arc<Stream>, partition: u32, head: &Head, tabled: Position) -> Result<Salvage, Failure> {
        let (mut decisions, runtime) = (head.page.clone(), &stream.stores.runtime);
        let last_page = head.page.first().map_or(0, |first| first.from.seq / PAGE_DECISIONS);
        for page in head.keys_from.min(tabled.seq) / PAGE_DECISIONS..last_page {
            match runtime.block_on(stream.page(partition, page)) {
                Err(Failure::Permanent(_lost)) => {}
                page => decisions.extend_from_slice(&page?),
            }
        }
        let untabled = || decisions.iter().filter(|decision| decision.from.seq >= tabled.seq);
        Ok(Salvage {
            tabled_offset: tabled.offset,
            position: Position { offset: tabled.offset.min(head.position.offset), ..tabled },
            decided: untabled().map(|decision| decision.from.offset..decision.to.offset).collect(),
            duplicates: untabled().flat_map(|decision| &decision.duplicates).copied().collect(),
            keys: decisions.iter().flat_map(|decision| &decision.keys).map(|batch| batch.key).collect(),
            taken: Vec::new(),
            stream,
            partition,
        })
    }

    /// The next rows, and the offset after them. `None` if the log has no more for now.
    pub fn next(&mut self, clock: Micros) -> Result<Option<(ChunkRows, u64)>, Failure> {
        self.next_before(u64::MAX, clock)
    }

    /// The position after the messages before `end`, and the batches among them that have their senders' keys.
    pub(super) fn count_until(mut self, end: u64, clock: Micros) -> Result<(Position, Vec<BatchId>), Failure> {
        let mut reached = self.position.offset;
        while self.next_before(end, clock)?.is_some() {
            if std::mem::replace(&mut reached, self.position.offset) == self.position.offset {
                return Err(Failure::Transient(format!(
                    "the log of the stream {} does not answer",
                    self.stream.name()
                )));
            }
        }
        Ok((self.position, self.taken))
    }

    fn next_before(&mut self, limit: u64, clock: Micros) -> Result<Option<(ChunkRows, u64)>, Failure> {
        let Salvage { stream, partition, tabled_offset, position, decided, duplicates, keys, taken } = self;
        let (log, mut builder) = (stream.log(*partition), ChunkBuilder::new(stream));
        let (first, end) = stream.stores.runtime.block_on(log.bounds())?;
        let end = end.min(limit);
        if position.offset >= end {
            return Ok(None);
        }
        let mut next = position.offset;
        let read = log.reader(next)?.read(Instant::now() + READ_TIME, end, &mut |message| {
            let is_new_key = stream.key_of(&message).is_none_or(|(batch, _)| keys.insert(batch.key));
            let is_decided = decided.iter().any(|offsets| offsets.contains(&message.offset));
            let counts = if is_decided { !duplicates.contains(&message.offset) } else { is_new_key };
            if counts && message.offset >= *tabled_offset {
                match builder.push(&message) {
                    Ok(()) => taken.extend(stream.key_of(&message).filter(|_| message.awaits_verdict()).map(|it| it.0)),
                    Err(Failure::Permanent(why)) => builder.note_loss(message.offset, why),
                    Err(failure) => return Err(failure),
                }
            }
            next = message.offset + 1;
            Ok(!builder.is_full())
        });
        let offset = match read {
            Err(Failure::Permanent(why)) => {
                if next >= *tabled_offset {
                    builder.note_loss(next, why);
                }
                first.max(next + 1)
            }
            read => read?,
        };
        let (rows, classified, _) = builder.finish(*position, clock)?;
        *position = Position { offset, ..classified };
        Ok(Some((rows, offset.max(*tabled_offset))))
    }
}
