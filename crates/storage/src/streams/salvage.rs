//! Reads what is left in the log of a partition that has halted, so that its whole batches still reach the table.
//!
//! Windows stay stopped, since they would lack the lost records. Each loss is noted in `NAME_rejected`.
//!
//! Invariant: a batch that the sequencer left out, or would have, is left out here too.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::{Head, Micros, PAGE_DECISIONS, Position};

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
            stream,
            partition,
        })
    }

    /// The next rows, and the offset after them. `None` if the log has no more for now.
    pub fn next(&mut self, clock: Micros) -> Result<Option<(ChunkRows, u64)>, Failure> {
        let Salvage { stream, partition, tabled_offset, position, decided, duplicates, keys } = self;
        let (log, mut builder) = (stream.log(*partition), ChunkBuilder::new(stream));
        let (first, end) = stream.stores.runtime.block_on(log.bounds())?;
        if position.offset >= end {
            return Ok(None);
        }
        let mut next = position.offset;
        let read = log.reader(next)?.read(Instant::now() + READ_TIME, end, &mut |message| {
            let is_new_key = stream.key_of(&message).is_none_or(|(batch, _)| keys.insert(batch.key));
            let is_decided = decided.iter().any(|offsets| offsets.contains(&message.offset));
            let counts = if is_decided { !duplicates.contains(&message.offset) } else { is_new_key };
            if counts
                && message.offset >= *tabled_offset
                && let Err(failure) = builder.push(&message)
            {
                builder.note_loss(message.offset, failure.to_string());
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
