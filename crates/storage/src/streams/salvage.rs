//! Reads what is left in the log of a partition that has halted, so that its whole batches still reach the table.
//!
//! Windows stay stopped until the stream is resumed, since they would lack the lost records. Each loss is noted in `NAME_rejected`.
//!
//! Invariant: a batch's key is in a decision, or is noted in the shared store, before the batch is in the table. So a resend is
//! known for one even if the log goes on to lose the batch. A note counts only if its own writer committed the batch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_model::Failure;
use firstlight_model::stream::salvage::SalvageFilter;
use firstlight_model::stream::{BatchId, Decision, Head, KeySet, LostKeys, Micros, PAGE_DECISIONS, Position};
use serde::{Deserialize, Serialize};

use super::{ChunkBuilder, ChunkRows, Stream, TableWriter, decode, encode};

const READ_TIME: Duration = Duration::from_secs(3);

/// A reader of a halted partition's log, from where its table ends. All calls block.
pub struct Salvage {
    stream: Arc<Stream>,
    partition: u32,
    /// Where the table ended when this began. Earlier messages are read only for their keys.
    tabled_offset: u64,
    /// The next offset to read, and the watermark by which its records are timed.
    position: Position,
    filter: SalvageFilter,
    /// The batches that it has taken and not yet noted, and whose senders may send them again, with their offsets.
    taken: Vec<(u64, BatchId)>,
    /// The other batches that it has taken since then.
    keyless: Vec<BatchId>,
    /// Where the notes are.
    notes_folder: String,
    /// The epoch of the table's writer.
    epoch: u64,
}

/// What one of the table's writers was about to commit.
#[derive(Serialize, Deserialize)]
struct SalvageNote {
    epoch: u64,
    /// Where the table ended when this writer began. No earlier writer has committed anything beyond it.
    tabled_offset: u64,
    taken: Vec<(u64, BatchId)>,
}

impl Salvage {
    /// Starts at the `writer`'s position, in the partition whose last head is `head`.
    pub fn start(stream: Arc<Stream>, partition: u32, head: &Head, writer: &TableWriter) -> Result<Salvage, Failure> {
        let tabled = writer.position();
        let salvaged = noted_batches(&stream, partition, head, tabled.offset)?;
        Ok(Salvage { epoch: writer.epoch(), ..Salvage::new(stream, partition, head, tabled, &salvaged)? })
    }

    /// Reads again what a table has salvaged beyond `head`, up to `tabled`. Returns the position after it, and its batches that
    /// have their senders' keys.
    pub(super) fn recount(
        stream: Arc<Stream>,
        partition: u32,
        head: &Head,
        tabled: Position,
        clock: Micros,
    ) -> Result<(Position, Vec<BatchId>), Failure> {
        let mut batches = noted_batches(&stream, partition, head, tabled.offset)?;
        let start = Position { watermark: tabled.watermark, ..head.position };
        let salvage = Salvage::read_again(stream, partition, head, start, tabled.offset, clock)?;
        batches.extend(salvage.taken.into_iter().map(|(_, batch)| batch));
        Ok((salvage.position, batches))
    }

    /// The batches that were decided and are not in a table that has got to `tabled`. The notes and the log each show
    /// what was salvaged, so either may have been lost since.
    pub(super) fn lost_keys(
        stream: Arc<Stream>,
        partition: u32,
        head: &Head,
        tabled: Position,
        clock: Micros,
    ) -> Result<LostKeys, Failure> {
        let first_seq = tabled.seq.max(head.resumption.as_ref().map_or(0, |resumption| resumption.to.seq));
        let mut untabled = remembered_decisions(&stream, partition, head, tabled)?;
        untabled.retain(|decision| decision.from.seq >= first_seq);
        untabled.sort_by_key(|decision| decision.from.seq);
        let Some(first) = untabled.first() else { return Ok(LostKeys::default()) };
        let noted = noted_batches(&stream, partition, head, tabled.offset)?;
        let Salvage { taken, keyless, .. } =
            Salvage::read_again(stream, partition, head, first.from, tabled.offset, clock)?;
        let saved = KeySet::from_iter(taken.into_iter().map(|(_, batch)| batch).chain(keyless).chain(noted));
        Ok(LostKeys::among(untabled.iter().map(|decision| (decision.from.seq, &decision.keys[..])), &saved))
    }

    /// A salvage that has read from `start` to the offset `end`, and stored nothing.
    fn read_again(
        stream: Arc<Stream>,
        partition: u32,
        head: &Head,
        start: Position,
        end: u64,
        clock: Micros,
    ) -> Result<Salvage, Failure> {
        let (mut salvage, mut reached) = (Salvage::new(stream, partition, head, start, &[])?, start.offset);
        while salvage.next_before(end, clock)?.is_some() {
            if std::mem::replace(&mut reached, salvage.position.offset) == salvage.position.offset {
                return Err(salvage.stream.log_is_silent());
            }
        }
        Ok(salvage)
    }

    fn new(
        stream: Arc<Stream>,
        partition: u32,
        head: &Head,
        tabled: Position,
        salvaged: &[BatchId],
    ) -> Result<Salvage, Failure> {
        let decisions = remembered_decisions(&stream, partition, head, tabled)?;
        Ok(Salvage {
            tabled_offset: tabled.offset,
            position: Position { offset: tabled.offset.min(head.position.offset), ..tabled },
            filter: SalvageFilter::new(&decisions, tabled, salvaged),
            notes_folder: notes_folder(&stream, partition, head),
            epoch: 0,
            taken: Vec::new(),
            keyless: Vec::new(),
            stream,
            partition,
        })
    }

    /// The next rows, and the position after them. `None` if the log has no more for now.
    pub fn next(&mut self, clock: Micros) -> Result<Option<(ChunkRows, Position)>, Failure> {
        let (first, next) = (self.position.offset, self.next_before(u64::MAX, clock)?);
        self.keyless.clear();
        // Even a note without batches overrules earlier writers' notes.
        if self.position.offset > first {
            let (stores, epoch) = (&self.stream.stores, self.epoch);
            let note = SalvageNote { epoch, tabled_offset: self.tabled_offset, taken: std::mem::take(&mut self.taken) };
            let key = format!("{}/{epoch}-{first}", self.notes_folder);
            stores.runtime.block_on(stores.store.put(&key, encode(&note)))?;
        }
        Ok(next)
    }

    fn next_before(&mut self, limit: u64, clock: Micros) -> Result<Option<(ChunkRows, Position)>, Failure> {
        let Salvage { stream, partition, tabled_offset, position, filter, taken, keyless, .. } = self;
        let (log, mut builder) = (stream.log(*partition), ChunkBuilder::new(stream));
        let (first, end) = stream.stores.runtime.block_on(log.bounds())?;
        let end = end.min(limit);
        if position.offset >= end {
            return Ok(None);
        }
        let mut next = position.offset;
        let read = log.reader(next)?.read(Instant::now() + READ_TIME, end, &mut |message| {
            let batch = stream.key_of(&message).map(|(batch, _)| batch);
            if filter.admit(message.offset, batch) && message.offset >= *tabled_offset {
                match builder.push(&message) {
                    Ok(()) if message.awaits_verdict() => taken.extend(batch.map(|it| (message.offset, it))),
                    Ok(()) => keyless.extend(batch),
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
        Ok(Some((rows, Position { offset: offset.max(*tabled_offset), ..classified })))
    }
}

/// The decisions whose keys are remembered or whose chunks are not `tabled`, as far as they are not lost, in no order.
pub(super) fn remembered_decisions(
    stream: &Stream,
    partition: u32,
    head: &Head,
    tabled: Position,
) -> Result<Vec<Decision>, Failure> {
    let (mut decisions, runtime) = (head.page.clone(), &stream.stores.runtime);
    let last_page = head.page.first().map_or(0, |first| first.from.seq / PAGE_DECISIONS);
    for page in head.keys_from.min(tabled.seq) / PAGE_DECISIONS..last_page {
        match runtime.block_on(stream.page(partition, page)) {
            Err(Failure::Permanent(_lost)) => {}
            page => decisions.extend_from_slice(&page?),
        }
    }
    Ok(decisions)
}

/// Each halt has a folder of its own.
fn notes_folder(stream: &Stream, partition: u32, head: &Head) -> String {
    format!("streams/{}/salvaged/{partition}-{}", stream.id(), head.position.seq)
}

/// The batches before the offset `end` that have been noted and committed since the partition halted at `head`, in order.
fn noted_batches(stream: &Stream, partition: u32, head: &Head, end: u64) -> Result<Vec<BatchId>, Failure> {
    let (stores, mut notes) = (&stream.stores, Vec::<SalvageNote>::new());
    for key in stores.runtime.block_on(stores.store.list(&notes_folder(stream, partition, head)))? {
        match stores.runtime.block_on(stores.store.get(&key)) {
            Ok(Some(bytes)) => notes.push(decode(&bytes)?),
            // The log is the other copy.
            Ok(None) | Err(Failure::Damaged(_)) => {}
            Err(failure) => return Err(failure),
        }
    }
    let mut noted = Vec::<(u64, BatchId)>::new();
    for note in &notes {
        let later = notes.iter().filter(|other| other.epoch > note.epoch);
        let end = later.map(|other| other.tabled_offset).fold(end, u64::min);
        noted.extend(note.taken.iter().filter(|&&(offset, _)| offset < end));
    }
    noted.sort_by_key(|&(offset, _)| offset);
    Ok(noted.into_iter().map(|(_, batch)| batch).collect())
}
