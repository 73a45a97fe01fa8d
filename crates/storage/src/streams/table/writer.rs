//! Writes one partition's chunks into the stream's tables. Its calls block.
//!
//! A file is durable before a manifest names it, and is deleted only well after the last manifest that did. After any
//! failure the writer is thrown away, and the next starts from what is stored.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::{Decision, Micros, Position, micros};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;

use super::StreamTable;
use super::manifest::{FULL_BYTES, Manifest, Merge, Part, merged, next_merge};
use crate::meta::Version;
use crate::streams::{ChunkRows, Stream, decode, encode, fenced_put};
use crate::tables::Table;

/// One block of a table.
const ROW_GROUP_ROWS: usize = 128 << 10;

/// A column with more distinct values than fit in this is stored plain.
const DICTIONARY_BYTES: usize = 64 << 10;

/// How long a retired part is kept for a job that is being planned, and so cannot yet be seen to pin it.
const GRACE: Duration = Duration::from_secs(90);

/// So many chunks stay in memory though they are in the table. A query that keeps up may rest for 5 s, which is 25.
const CHUNKS_HELD: u64 = 32;

/// The same in a backlog, where they are large, and no query rests.
const FULL_CHUNKS_HELD: u64 = 4;

/// The one writer of a partition's manifest.
pub struct TableWriter {
    stream: Arc<Stream>,
    partition: u32,
    manifest: Manifest,
    version: Option<Version>,
    /// Where the chunks that have been added end.
    position: Position,
    drafts: [Option<PartWriter>; 2],
    is_in_backlog: bool,
}

impl TableWriter {
    /// Takes over the manifest, so that no earlier writer can commit again.
    pub fn claim(stream: Arc<Stream>, partition: u32, now: Micros) -> Result<TableWriter, Failure> {
        let stored = stream.stores.runtime.block_on(stream.stores.meta.get(&stream.manifest_key(partition)))?;
        let manifest = stored.as_ref().map_or(Ok(Manifest::default()), |stored| decode(&stored.value))?;
        let (position, version) = (manifest.position, stored.map(|stored| stored.version));
        let mut writer =
            TableWriter { stream, partition, manifest, version, position, drafts: [None, None], is_in_backlog: false };
        // The last writer may have left these unfinished.
        for side in StreamTable::BOTH {
            let names = ["parquet", "index"].map(|kind| writer.next_name(kind));
            writer.manifest.retired.extend(names.map(|name| (side, name, now)));
        }
        writer.manifest.epoch += 1;
        writer.store_manifest()?;
        Ok(writer)
    }

    /// Where the chunks that are in the tables end.
    pub fn committed(&self) -> Position {
        self.manifest.position
    }

    /// Where the next chunk must start.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether any rows wait for a commit.
    pub fn has_rows(&self) -> bool {
        self.drafts.iter().any(Option::is_some)
    }

    /// Whether they would make a full file.
    pub fn is_full(&self) -> bool {
        self.drafts.iter().flatten().any(|draft| draft.writer.bytes_written() as u64 >= FULL_BYTES)
    }

    /// Adds the next chunk to what the next commit will hold.
    pub fn add(&mut self, decision: &Decision, rows: &ChunkRows) -> Result<(), Failure> {
        assert_eq!(decision.from.seq, self.position.seq, "a table takes each chunk once, in order");
        let batches = rows.batches.iter().map(|batch| (StreamTable::Records, batch));
        for (side, batch) in
            batches.chain([(StreamTable::Rejected, &rows.rejected)]).filter(|(_, batch)| batch.num_rows() > 0)
        {
            match &mut self.drafts[side as usize] {
                Some(draft) => draft.write(batch)?,
                none => none.insert(PartWriter::new(self.stream.schema_of(side))?).write(batch)?,
            }
        }
        (self.position, self.is_in_backlog) = (decision.to, rows.is_full);
        Ok(())
    }

    /// Puts all that was added in the tables, and then merges what is due.
    pub fn commit(&mut self, now: Micros) -> Result<(), Failure> {
        for side in StreamTable::BOTH {
            let Some(draft) = self.drafts[side as usize].take() else { continue };
            let (name, rows) = (self.next_name("parquet"), draft.rows);
            let bytes = self.store_file(side, &name, draft)?;
            let parts = &mut self.manifest.parts[side as usize];
            let is_full = bytes >= FULL_BYTES && parts.iter().all(|part| part.is_full);
            parts.push(Part { name, rows, bytes, is_full, level: 0 });
        }
        self.manifest.position = self.position;
        self.store_manifest()?;
        let held_from =
            self.position.seq.saturating_sub(if self.is_in_backlog { FULL_CHUNKS_HELD } else { CHUNKS_HELD });
        self.stream.stores.recent.forget_before(self.stream.id(), self.partition, held_from);
        for side in StreamTable::BOTH {
            while let Some(merge) = next_merge(&self.manifest.parts[side as usize]) {
                self.merge(side, merge, now)?;
            }
        }
        Ok(())
    }

    /// Whether [`TableWriter::collect`] might find something to delete.
    pub fn has_garbage(&self, now: Micros) -> bool {
        self.manifest.retired.iter().any(|&(_, _, since)| since + micros(GRACE) < now)
    }

    /// Deletes the parts that were retired long enough before `now`, unless their keys have since been found `pinned`.
    pub fn collect_garbage(&mut self, now: Micros, pinned: &HashSet<String>) -> Result<(), Failure> {
        let stores = &self.stream.stores;
        for (side, name, since) in std::mem::take(&mut self.manifest.retired) {
            let key = side.key(self.stream.id(), &name);
            if since + micros(GRACE) < now && !pinned.contains(&key) {
                stores.runtime.block_on(stores.store.delete(&key))?;
                stores.recent.parts.remove(&key);
            } else {
                self.manifest.retired.push((side, name, since));
            }
        }
        self.store_manifest()
    }

    fn merge(&mut self, side: StreamTable, merge: Merge, now: Micros) -> Result<(), Failure> {
        let (stream, Merge::Files(range) | Merge::Indexes(range)) = (self.stream.clone(), &merge);
        let old = &self.manifest.parts[side as usize][range.clone()];
        let keys = old.iter().map(|part| side.key(stream.id(), &part.name)).collect();
        let tables = stream.stores.runtime.block_on(stream.stores.parts(keys))?;
        let new = if let Merge::Files(_) = merge {
            let mut draft = PartWriter::new(stream.schema_of(side))?;
            let columns = Vec::from_iter(0..stream.schema_of(side).fields().len());
            for table in &tables {
                for block in 0..table.block_count() {
                    table.batches(block, &columns)?.try_for_each(|batch| draft.write(&batch?))?;
                }
            }
            let part = merged(old, self.next_name("parquet"));
            assert_eq!(draft.rows, part.rows, "a merged file holds all the rows of its parts");
            Part { bytes: self.store_file(side, &part.name, draft)?, ..part }
        } else {
            let part = merged(old, self.next_name("index"));
            let (key, index) = (side.key(stream.id(), &part.name), Table::join(&tables, None)?.to_bytes());
            stream.stores.runtime.block_on(stream.stores.store.put(&key, index))?;
            part
        };
        // A full file lives on in the index that takes its place. Indexes are tiny, and stay for old recipes' sake.
        let old = self.manifest.parts[side as usize].splice(range.clone(), [new]);
        let unused = old.filter(|part| !part.is_full);
        self.manifest.retired.extend(unused.map(|part| (side, part.name, now)));
        self.store_manifest()
    }

    fn next_name(&self, kind: &str) -> String {
        format!("{}-{}-{}.{kind}", self.partition, self.manifest.serial, self.manifest.epoch)
    }

    fn store_file(&self, side: StreamTable, name: &str, draft: PartWriter) -> Result<u64, Failure> {
        let (stores, bytes) = (&self.stream.stores, draft.finish()?);
        stores.runtime.block_on(stores.store.put_file(&side.key(self.stream.id(), name), bytes.clone()))?;
        Ok(bytes.len() as u64)
    }

    fn store_manifest(&mut self) -> Result<(), Failure> {
        self.manifest.serial += 1;
        let (stores, key) = (&self.stream.stores, self.stream.manifest_key(self.partition));
        let writing = fenced_put(&stores.meta, &key, self.version, encode(&self.manifest));
        self.version = Some(stores.runtime.block_on(writing)?);
        Ok(())
    }
}

/// A Parquet file that is being written, in memory.
pub(super) struct PartWriter {
    writer: ArrowWriter<Vec<u8>>,
    rows: u64,
}

impl PartWriter {
    pub(super) fn new(schema: &SchemaRef) -> Result<PartWriter, Failure> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
            .set_dictionary_page_size_limit(DICTIONARY_BYTES)
            .set_statistics_enabled(EnabledStatistics::Chunk);
        // Times in a log are nearly in order and seldom repeat, so differences are smaller and quicker than a dictionary.
        for time in schema.fields().iter().filter(|field| matches!(field.data_type(), DataType::Timestamp(..))) {
            let column = ColumnPath::new(vec![time.name().clone()]);
            properties = properties
                .set_column_dictionary_enabled(column.clone(), false)
                .set_column_encoding(column, Encoding::DELTA_BINARY_PACKED);
        }
        let options = ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
        let writer = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options).map_err(unwritable)?;
        Ok(PartWriter { writer, rows: 0 })
    }

    fn write(&mut self, batch: &RecordBatch) -> Result<(), Failure> {
        self.rows += batch.num_rows() as u64;
        self.writer.write(batch).map_err(unwritable)?;
        // Long records would otherwise make a row group of any size.
        if self.writer.in_progress_size() as u64 >= FULL_BYTES / 2 { self.writer.flush() } else { Ok(()) }
            .map_err(unwritable)
    }

    pub(super) fn finish(self) -> Result<Bytes, Failure> {
        self.writer.into_inner().map(Bytes::from).map_err(unwritable)
    }
}

fn unwritable(error: impl Display) -> Failure {
    Failure::Permanent(format!("cannot write a stream's records as Parquet: {error}"))
}
