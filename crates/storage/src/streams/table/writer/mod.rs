//! Writes one partition's chunks into the stream's tables. All calls block.
//!
//! Invariant: a file is durable before a manifest lists it, and is deleted only well after the last manifest that did.
//! After any failure the writer must be dropped, and its successor starts from what is stored.

mod checkpoints;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::stream::parts::{Merge, TablePart, append_gap, close, merged, next_merge};
use firstlight_model::stream::retention::{self, Witness};
use firstlight_model::stream::{Decision, Micros, Position, micros};

pub use self::checkpoints::Checkpointed;
use super::StreamTable;
use super::manifest::Manifest;
use super::parquet_buffer::ParquetBuffer;
use super::unlisted::first_row_entry;
use crate::meta::Version;
use crate::shared::SharedStore;
use crate::streams::{ChunkBuilder, ChunkRows, Stream, fenced_put};
use crate::tables::Table;

/// How long a retired part is kept for a job that is still being planned, whose pin on it is not yet visible.
const GRACE: Duration = Duration::from_secs(90);

/// A claim adds no names to a list of retired parts that is this long. In an outage a writer is restarted without end,
/// and stores nothing, and its manifest must not outgrow what the metadata store takes. At worst a file is left behind.
const RETIRED_MAX_AT_CLAIM: usize = 128;

/// Merges go on while the shared store refuses deletions. Parts beyond this many are left behind, for the same reason.
const RETIRED_MAX: usize = 8192;

/// This many chunks stay in memory after they reach the table. A query that keeps up may pause for 5 s, or 25 chunks.
const CHUNKS_HELD: u64 = 32;

/// The same during a backlog, when chunks are large and no query pauses.
const FULL_CHUNKS_HELD: u64 = 4;

/// The single writer of a partition's manifest.
pub struct TableWriter {
    stream: Arc<Stream>,
    /// It fails once a loss is accepted that the manifest does not allow for.
    store: SharedStore,
    partition: u32,
    manifest: Manifest,
    /// How many of the cluster's accepted losses the manifest allows for.
    accepted_losses: u64,
    version: Option<Version>,
    /// The position after the chunks added so far, committed or not.
    position: Position,
    buffers: [Option<ParquetBuffer>; 2],
    is_in_backlog: bool,
    /// This writer's last checkpoint.
    checkpointed: Option<Checkpointed>,
    /// The keys of the parts that the store's checkpoint lists.
    checkpointed_parts: HashSet<String>,
    witness: Witness,
}

impl TableWriter {
    /// Takes over the manifest, which fences every earlier writer.
    pub fn claim(stream: Arc<Stream>, partition: u32, now: Micros) -> Result<TableWriter, Failure> {
        let floor = stream.serial_seen(partition);
        let stored = stream.stores.runtime.block_on(stream.stores.meta.get(&stream.manifest_key(partition)))?;
        let decoded = stored.as_ref().map(|stored| Manifest::decode(&stored.value)).transpose()?;
        let (mut manifest, accepted_losses): (Manifest, _) = decoded.unwrap_or_default();
        stream.stores.runtime.block_on(stream.check_serial(partition, manifest.serial, floor))?;
        // A writer with an earlier revision would drop the later columns from the files that it merges.
        stream.check_knows(manifest.revision)?;
        manifest.revision = stream.revision();
        let (position, version) = (manifest.position, stored.map(|stored| stored.version));
        let mut writer = TableWriter {
            store: stream.stores.store.clone().until_losses_exceed(accepted_losses),
            stream,
            partition,
            manifest,
            accepted_losses,
            version,
            position,
            buffers: [None, None],
            is_in_backlog: false,
            checkpointed: None,
            checkpointed_parts: HashSet::new(),
            witness: Witness::default(),
        };
        let has_room = writer.manifest.retired.len() < RETIRED_MAX_AT_CLAIM;
        // The previous writer may have stored these files without committing them, so schedule their deletion.
        for kind in StreamTable::BOTH.into_iter().filter(|_| has_room) {
            let names = ["parquet", "index"].map(|extension| writer.next_name(extension));
            writer.manifest.retired.extend(names.map(|name| (kind, name, now)));
        }
        writer.manifest.epoch += 1;
        writer.date_parts(now);
        writer.store_manifest()?;
        Ok(writer)
    }

    /// Takes the rows that the shared store lacks out of the tables, and says so in `NAME_rejected`, if the operator has
    /// accepted a loss since this was last done. `count` is how many have ever been accepted.
    ///
    /// Call it straight after the claim: the store's old checkpoint names the files that have since been merged away, and
    /// a new checkpoint would replace it.
    pub fn accept_losses(&mut self, count: u64, now: Micros) -> Result<(), Failure> {
        if count <= self.accepted_losses {
            return Ok(());
        }
        self.store = self.store.clone().until_losses_exceed(count);
        self.stream.stores.runtime.block_on(self.store.confirm(&[]))?;
        let (stream, partition) = (self.stream.clone(), self.partition);
        let surviving = stream.stores.runtime.block_on(stream.surviving_parts(partition, &self.manifest))?;
        let in_gaps = |parts: &[TablePart]| parts.iter().filter(|it| it.is_gap()).map(|it| it.rows).sum::<u64>();
        let [records, rejected] = StreamTable::BOTH.map(|kind| {
            in_gaps(&surviving[kind as usize]).saturating_sub(in_gaps(&self.manifest.parts[kind as usize]))
        });
        self.list_again(surviving, now);
        self.accepted_losses = count;
        if records + rejected > 0 {
            let why = format!(
                "an old copy of the shared store was accepted, and partition {partition} lost {records} of its records \
                 and {rejected} of its rejected lines"
            );
            tracing::error!(stream = stream.name(), why, "the stream's tables go on without some rows");
            self.note_loss(why, now)?;
        }
        self.commit(now)
    }

    /// Moves past the decision that resumed the partition, unless the table has done so. Call it before any chunk is
    /// added. The table has all that it will get of the chunks up to there, and a gap stands for the rest.
    pub fn resume(&mut self, resumption: &Decision, now: Micros) -> Result<(), Failure> {
        let Some(loss) = resumption.loss.as_ref().filter(|_| self.position.seq < resumption.to.seq) else {
            return Ok(());
        };
        let end = resumption.to.counts.rows();
        let lacking = end - self.rows();
        append_gap(&mut self.manifest.parts[StreamTable::Records as usize], lacking);
        if loss.is_break {
            self.manifest.unbroken_from = end;
        }
        self.note_loss(loss.what.clone(), now)?;
        self.position = resumption.to;
        self.commit(now)
    }

    /// Replaces the tables' parts with some that may have been retired since.
    fn list_again(&mut self, parts: [Vec<TablePart>; 2], now: Micros) {
        self.manifest.retired.retain(|(kind, name, _)| parts[*kind as usize].iter().all(|it| it.name != *name));
        // An expired index may hold files that are listed again. Those expire once more.
        self.manifest.expired.clear();
        self.manifest.parts = parts;
        self.date_parts(now);
    }

    fn note_loss(&mut self, why: String, now: Micros) -> Result<(), Failure> {
        let stream = self.stream.clone();
        let mut note = ChunkBuilder::new(&stream);
        note.note_loss(self.position.offset, why);
        self.buffer(&note.finish(self.position, now)?.0)
    }

    fn date_parts(&mut self, now: Micros) {
        for part in self.manifest.parts.iter_mut().flatten().filter(|part| !part.is_gap()) {
            part.stored.get_or_insert((now, now));
        }
    }

    /// How many records have been committed, with those that have expired or were lost.
    pub fn rows(&self) -> u64 {
        self.manifest.parts[StreamTable::Records as usize].iter().map(|part| part.rows).sum()
    }

    /// The position after the last committed chunk.
    pub fn committed(&self) -> Position {
        self.manifest.position
    }

    /// A number that is higher than that of every earlier writer.
    pub(crate) fn epoch(&self) -> u64 {
        self.manifest.epoch
    }

    /// Where the next chunk must start.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether any rows wait for a commit.
    pub fn has_rows(&self) -> bool {
        self.buffers.iter().any(Option::is_some)
    }

    /// Whether the uncommitted rows would make a full file.
    pub fn is_full(&self) -> bool {
        self.buffers.iter().flatten().any(|buffer| buffer.writer.bytes_written() as u64 >= self.full_bytes())
    }

    /// Adds the next chunk to what the next commit will hold.
    pub fn add(&mut self, decision: &Decision, rows: &ChunkRows) -> Result<(), Failure> {
        assert_eq!(decision.from.seq, self.position.seq, "a table takes each chunk once, in order");
        self.stream.check_knows(decision.revision)?;
        self.buffer(rows)?;
        self.position = decision.to;
        self.is_in_backlog = rows.is_full;
        Ok(())
    }

    /// Adds what a [`Salvage`](crate::streams::Salvage) has read up to `reached`. Those rows are of no chunk, so only the
    /// position's offset and greatest time move, and no chunk can follow.
    pub fn add_salvaged(&mut self, rows: &ChunkRows, reached: Position) -> Result<(), Failure> {
        self.position.offset = reached.offset;
        self.position.greatest = self.position.greatest.max(reached.greatest);
        self.buffer(rows)
    }

    fn buffer(&mut self, rows: &ChunkRows) -> Result<(), Failure> {
        let batches = rows.batches(&self.stream)?.map(|batch| (StreamTable::Records, batch));
        for (kind, batch) in batches.chain([(StreamTable::Rejected, Ok(rows.rejected.clone()))]) {
            let batch = batch?;
            match &mut self.buffers[kind as usize] {
                _ if batch.num_rows() == 0 => {}
                Some(buffer) => buffer.write(&batch)?,
                none => none.insert(ParquetBuffer::new(self.stream.schema_of(kind))?).write(&batch)?,
            }
        }
        Ok(())
    }

    /// Stores the uncommitted rows as files, for the next manifest to list.
    fn store_buffers(&mut self, now: Micros) -> Result<(), Failure> {
        for kind in StreamTable::BOTH {
            let Some(mut buffer) = self.buffers[kind as usize].take() else { continue };
            let (name, rows) = (self.next_name("parquet"), buffer.rows);
            let first_row: u64 = self.manifest.parts[kind as usize].iter().map(|part| part.rows).sum();
            // Decisions fix the numbers of records, but not those of salvaged rows or of notes among the rejected lines.
            if kind == StreamTable::Records && first_row + rows == self.position.counts.rows() {
                buffer.writer.append_key_value_metadata(first_row_entry(first_row));
            }
            let bytes = self.store_file(kind, &name, buffer)?;
            let full_bytes = self.full_bytes();
            let parts = &mut self.manifest.parts[kind as usize];
            // Full parts must stay a prefix of the list, so a large file after small ones waits to be merged with them.
            let is_full = bytes >= full_bytes && parts.iter().all(|part| part.is_full);
            parts.push(TablePart { is_full, stored: Some((now, now)), ..TablePart::file(name, rows, bytes) });
        }
        Ok(())
    }

    /// Commits all added chunks to the tables, and then runs the merges that are due.
    pub fn commit(&mut self, now: Micros) -> Result<(), Failure> {
        self.store_buffers(now)?;
        self.manifest.position = self.position;
        self.store_manifest()?;
        let held_from =
            self.position.seq.saturating_sub(if self.is_in_backlog { FULL_CHUNKS_HELD } else { CHUNKS_HELD });
        self.stream.stores.cache.forget_before(self.stream.id(), self.partition, held_from);
        let stored_since = retention::mergeable_since(self.stream.definition().retention, now);
        for kind in StreamTable::BOTH {
            retention::close_old(&mut self.manifest.parts[kind as usize], stored_since);
            while let Some(merge) = next_merge(&self.manifest.parts[kind as usize], self.full_bytes(), stored_since) {
                match self.merge(kind, &merge, now) {
                    Err(Failure::Permanent(why)) => {
                        tracing::error!(stream = self.stream.name(), why, "cannot merge some of the table's files");
                        self.leave_unmerged(kind, &merge)?;
                        break;
                    }
                    merged => merged?,
                }
            }
        }
        Ok(())
    }

    /// Takes the parts that have outlived the stream's retention out of the tables, but none that a continuous job needs.
    /// `uptime` is from a monotonic clock. Only the time between this writer's calls makes parts older.
    pub fn expire(&mut self, now: Micros, uptime: Duration) -> Result<(), Failure> {
        let (is_first_call, stream) = (!self.witness.has_begun(), &self.stream);
        let witnessed = self.witness.observe(now, uptime);
        let Some(retention) = stream.definition().retention else {
            return if is_first_call {
                stream.stores.runtime.block_on(stream.forget_clock(self.partition))
            } else {
                Ok(())
            };
        };
        let horizon = stream.stores.runtime.block_on(stream.advance_clock(self.partition, witnessed))?.ago(retention);
        let waiting = self.manifest.expired.len();
        // While the shared store refuses deletions, the list must not grow for ever.
        for kind in StreamTable::BOTH.into_iter().filter(|_| waiting < RETIRED_MAX) {
            let parts = &mut self.manifest.parts[kind as usize];
            let Some(mut rows) = retention::expired_rows(parts, horizon) else {
                continue;
            };
            if kind == StreamTable::Records {
                // A failure to read the pins or the decisions must not cost the writer its uncommitted rows.
                let released = self.stream.stores.runtime.block_on(self.stream.release_rows(self.partition, rows));
                let warn = |failure: &Failure| tracing::warn!(stream = self.stream.name(), %failure, "cannot apply the retention");
                rows = released.inspect_err(warn).unwrap_or(0);
            }
            self.manifest
                .expired
                .extend(retention::remove_before(parts, rows).into_iter().map(|name| (kind, name, now)));
        }
        if self.manifest.expired.len() > waiting { self.store_manifest() } else { Ok(()) }
    }

    /// Whether [`TableWriter::collect_garbage`] might find something to delete.
    pub fn has_garbage(&self, now: Micros) -> bool {
        self.manifest.retired.iter().chain(&self.manifest.expired).any(|&(_, _, since)| since + micros(GRACE) < now)
    }

    /// Deletes the retired and expired parts whose grace period ended before `now`, except those whose keys are `pinned`.
    pub fn collect_garbage(&mut self, now: Micros, pinned: &HashSet<String>) -> Result<(), Failure> {
        self.checkpoint()?;
        let stores = &self.stream.stores;
        for (kind, name, since) in std::mem::take(&mut self.manifest.retired) {
            let key = kind.key(self.stream.id(), &name);
            if since + micros(GRACE) < now && !pinned.contains(&key) {
                stores.runtime.block_on(stores.store.delete(&key))?;
                stores.cache.parts.remove(&key);
            } else {
                self.manifest.retired.push((kind, name, since));
            }
        }
        let deleting = self.stream.delete_expired(self.partition, &mut self.manifest, now - micros(GRACE), pinned);
        stores.runtime.block_on(deleting)?;
        self.store_manifest()
    }

    /// Keeps a damaged file out of all later merges of files, which would fail too, by counting it as full. A merge of
    /// indexes takes only the last few parts, and so leaves a damaged one behind by itself.
    fn leave_unmerged(&mut self, kind: StreamTable, merge: &Merge) -> Result<(), Failure> {
        let Merge::Files(range) = merge else { return Ok(()) };
        close(&mut self.manifest.parts[kind as usize][..range.end]);
        self.store_manifest()
    }

    fn merge(&mut self, kind: StreamTable, merge: &Merge, now: Micros) -> Result<(), Failure> {
        let stream = self.stream.clone();
        let (Merge::Files(range) | Merge::Indexes(range)) = merge;
        let old = &self.manifest.parts[kind as usize][range.clone()];
        let keys = old.iter().map(|part| kind.key(stream.id(), &part.name)).collect();
        let tables = stream.stores.runtime.block_on(stream.stores.parts(keys))?;
        let table = Table::join_as(stream.schema_of(kind), &tables, None)?;
        let new = if let Merge::Files(_) = merge {
            let _room =
                stream.stores.runtime.block_on(stream.stores.files.reserve(old.iter().map(|it| it.bytes).sum()));
            let mut buffer = ParquetBuffer::new(stream.schema_of(kind))?;
            let columns = Vec::from_iter(0..stream.schema_of(kind).fields().len());
            for block in 0..table.block_count() {
                table.batches(block, &columns)?.try_for_each(|batch| buffer.write(&batch?))?;
            }
            // A file that is nearly full is not worth writing, and sampling, once more.
            let follows_full = self.manifest.parts[kind as usize][..range.start].iter().all(|part| part.is_full);
            let part = merged(old, self.next_name("parquet"), self.full_bytes() / if follows_full { 2 } else { 1 });
            assert_eq!(buffer.rows, part.rows, "a merged file holds all the rows of its parts");
            TablePart { bytes: self.store_file(kind, &part.name, buffer)?, ..part }
        } else {
            let part = merged(old, self.next_name("index"), self.full_bytes());
            let (key, index) = (kind.key(stream.id(), &part.name), table.to_bytes());
            stream.stores.runtime.block_on(self.store.put(&key, index))?;
            part
        };
        // A full file is still referenced by the index that replaces it. Old indexes are tiny, and are kept for old
        // snapshots.
        let old = self.manifest.parts[kind as usize].splice(range.clone(), [new]);
        let unused = old.filter(|part| !part.is_full);
        self.manifest.retired.extend(unused.map(|part| (kind, part.name, now)));
        self.store_manifest()
    }

    /// This differs among partitions, which fill at one rate. If all merged at once, the sample would lack all their files at once.
    fn full_bytes(&self) -> u64 {
        self.stream.stores.files.full_bytes * (16 - u64::from(self.partition % 8)) / 16
    }

    fn next_name(&self, extension: &str) -> String {
        format!("{}-{}-{}.{extension}", self.partition, self.manifest.serial, self.manifest.epoch)
    }

    fn store_file(&self, kind: StreamTable, name: &str, buffer: ParquetBuffer) -> Result<u64, Failure> {
        let (stores, bytes) = (&self.stream.stores, buffer.finish()?);
        stores.runtime.block_on(self.store.put_file(&kind.key(self.stream.id(), name), bytes.clone()))?;
        Ok(bytes.len() as u64)
    }

    fn store_manifest(&mut self) -> Result<(), Failure> {
        self.manifest.serial += 1;
        self.manifest.retired.truncate(RETIRED_MAX);
        let (stores, key) = (&self.stream.stores, self.stream.manifest_key(self.partition));
        let writing = fenced_put(&stores.meta, &key, self.version, self.manifest.encode(self.accepted_losses));
        self.version = Some(stores.runtime.block_on(writing)?);
        self.stream.note_serial(self.partition, self.manifest.serial);
        Ok(())
    }
}
