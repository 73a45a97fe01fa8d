//! A stream's two tables: its records, and the lines that were rejected.
//!
//! Each partition has a *manifest*, which lists in order the parts that hold its chunks so far. One conditional write
//! of the manifest both adds files and advances past their chunks, so **every record is in the table exactly once**.
//!
//! A part is a Parquet file, or an index over many. Small files are merged into larger ones, and the indexes of full
//! files into larger indexes, so a manifest stays a few dozen entries long. A version of the table is a
//! [`TableSnapshot`]: a list of parts, which each node concatenates for itself. So neither a commit nor a snapshot
//! costs more as the table grows.
//!
//! A part whose file is missing fails every query of its table. It is left out only once, when the operator has accepted
//! the loss that an old copy of the shared store means: see [`TableWriter::accept_losses`].

mod manifest;
mod memory;
mod parquet_buffer;
mod restores;
mod retention;
mod sealing;
mod unlisted;
mod writer;

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stream::parts::{TablePart, without_lost};
use firstlight_model::stream::{Position, StreamId};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

pub(super) use self::manifest::Manifest;
pub(super) use self::memory::FileMemory;
pub(super) use self::retention::clocks_prefix;
pub use self::writer::{Checkpointed, TableWriter};
use super::chunk_rows::REJECTED;
use super::{Stores, Stream, Streams, decode, encode};
use crate::tables::Table;

/// Each table starts with this empty file, so that it has a schema before it has any records.
const FIRST_FILE: &str = "empty.parquet";

const SNAPSHOT_MAGIC: &[u8] = b"FLRECIPE";
const PARTS_AT_ONCE: usize = 16;

/// One of a stream's two tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamTable {
    /// The accepted records, in the table `NAME`.
    Records,
    /// The rejected lines, in the table `NAME_rejected`.
    Rejected,
}

impl StreamTable {
    const BOTH: [StreamTable; 2] = [StreamTable::Records, StreamTable::Rejected];

    fn key(self, stream: StreamId, name: &str) -> String {
        format!("streams/{stream}/{}/{name}", ["table", "rejected"][self as usize])
    }
}

/// One version of a stream's table. It can be loaded for as long as the stream exists, even once its files are gone.
#[derive(Serialize, Deserialize)]
pub struct TableSnapshot {
    stream: StreamId,
    kind: StreamTable,
    /// The parts that are indexes.
    indexes: Vec<String>,
    /// The parts that are files, and one index of them all, which has this version's columns.
    files: Vec<String>,
    index_of_files: Bytes,
    /// The bytes that the snapshot was decoded from. Their digest is the table's version, whatever their format.
    #[serde(skip)]
    encoded: Option<Bytes>,
}

impl TableSnapshot {
    /// Decodes what [`Table::to_bytes`] returned for a stream's table. `None` if the bytes are an ordinary index.
    pub fn from_bytes(bytes: &[u8]) -> Result<Option<TableSnapshot>, Failure> {
        let Some(record) = bytes.strip_prefix(SNAPSHOT_MAGIC) else { return Ok(None) };
        Ok(Some(TableSnapshot { encoded: Some(Bytes::copy_from_slice(bytes)), ..decode(record)? }))
    }

    /// The stream that the table belongs to.
    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// The keys of the parts, whose files must not be deleted while a job pins this version.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        self.files.iter().chain(&self.indexes).map(|name| self.kind.key(self.stream, name))
    }
}

impl Streams {
    /// Loads the table that a snapshot describes.
    pub async fn table(&self, snapshot: &TableSnapshot) -> Result<Table, Failure> {
        let keys = snapshot.indexes.iter().map(|name| snapshot.kind.key(snapshot.stream, name));
        let mut parts = self.stores.parts(keys.collect()).await?;
        let files = snapshot.index_of_files.clone();
        let folder = self.stores.folder_of(&snapshot.kind.key(snapshot.stream, FIRST_FILE));
        let bytes = snapshot.encoded.clone().unwrap_or_else(|| [SNAPSHOT_MAGIC, &encode(snapshot)].concat().into());
        off_the_runtime(move || {
            let files = Arc::new(Table::from_bytes_in(&files, folder)?);
            parts.push(files.clone());
            Ok(Table::join_as(files.schema(), &parts, Some(bytes))?.numbered_in_series(partition_of))
        })
        .await
    }
}

impl Stores {
    /// Where the folder that holds a part is now.
    fn folder_of(&self, key: &str) -> String {
        self.store.true_location_of(key.rsplit_once('/').map_or(key, |(folder, _)| folder))
    }

    async fn parts(&self, keys: Vec<String>) -> Result<Vec<Arc<Table>>, Failure> {
        futures::stream::iter(keys).map(|key| self.part(key)).buffered(PARTS_AT_ONCE).try_collect().await
    }

    async fn part(&self, key: String) -> Result<Arc<Table>, Failure> {
        let load = async {
            if is_file(&key) {
                let location = self.store.true_location_of(&key);
                return off_the_runtime(move || Table::index_file(location)).await.map(Arc::new);
            }
            let gone = || Failure::Permanent(format!("{key} is gone from the shared store: restore it"));
            let bytes = self.store.get(&key).await?.ok_or_else(gone)?;
            let folder = self.folder_of(&key);
            off_the_runtime(move || Table::from_bytes_in(&bytes, folder)).await.map(Arc::new)
        };
        self.cache.parts.get_or_insert_async(&key, load).await
    }
}

impl Stream {
    /// A snapshot of one of the stream's tables, as it is now.
    pub async fn table_snapshot(&self, kind: StreamTable) -> Result<TableSnapshot, Failure> {
        self.snapshot_as(if kind == StreamTable::Records { Stream::schema } else { |_| &REJECTED }, kind).await
    }

    /// A snapshot of the stream's records as they are now, with the hidden column of their unknown keys.
    pub async fn snapshot_with_unknown_keys(&self) -> Result<TableSnapshot, Failure> {
        self.snapshot_as(Stream::whole_schema, StreamTable::Records).await
    }

    /// A snapshot has every column that its files have. Otherwise a sample that was drawn from it would lack values.
    async fn snapshot_as(
        &self,
        schema: fn(&Stream) -> &SchemaRef,
        kind: StreamTable,
    ) -> Result<TableSnapshot, Failure> {
        let manifests = self.manifests().await?;
        if let Some(later) = manifests.iter().map(|manifest| manifest.revision).find(|&it| it > self.revision()) {
            return Box::pin(self.at_least(later).await?.snapshot_as(schema, kind)).await;
        }
        for (kind, name, _) in manifests.iter().flat_map(|manifest| manifest.retired.iter().chain(&manifest.expired)) {
            self.stores.cache.parts.remove(&kind.key(self.id(), name));
        }
        let schema = schema(self).clone();
        let parts = manifests.iter().flat_map(|manifest| &manifest.parts[kind as usize]);
        let names = parts.filter(|part| !part.is_gap()).map(|part| part.name.clone());
        let (files, indexes): (Vec<_>, _) =
            [FIRST_FILE.to_owned()].into_iter().chain(names).partition(|name| is_file(name));
        // The first file has no records, so it is made again if it is damaged. If it is missing, more may be.
        if let Err(Failure::Permanent(_)) = self.stores.part(kind.key(self.id(), FIRST_FILE)).await
            && self.stores.store.size_of(&kind.key(self.id(), FIRST_FILE)).await.is_ok_and(|bytes| bytes > 0)
        {
            self.create_table(kind).await?;
        }
        let parts = self.stores.parts(files.iter().map(|name| kind.key(self.id(), name)).collect()).await?;
        let index_of_files = off_the_runtime(move || Table::join_as(&schema, &parts, None)).await?.to_bytes();
        Ok(TableSnapshot { stream: self.id(), kind, indexes, files, index_of_files, encoded: None })
    }

    /// By partition, the position up to which chunks are in the tables.
    pub async fn table_positions(&self) -> Result<Vec<Position>, Failure> {
        Ok(self.manifests().await?.into_iter().map(|manifest| manifest.position).collect())
    }

    /// Returns once the tables hold all that is in the log now.
    pub async fn wait_until_tabled(&self) -> Result<(), Failure> {
        const POLL_PERIOD: Duration = Duration::from_millis(200);
        let bounds = try_join_all((0..self.partitions()).map(|partition| self.log(partition).bounds())).await?;
        let is_tabled = |(position, &(first, end)): (&Position, &(u64, u64))| position.offset.max(first) >= end;
        while !self.table_positions().await?.iter().zip(&bounds).all(is_tabled) {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        Ok(())
    }

    pub(super) async fn create_tables(&self) -> Result<(), Failure> {
        for kind in StreamTable::BOTH {
            self.create_table(kind).await?;
        }
        Ok(())
    }

    async fn create_table(&self, kind: StreamTable) -> Result<(), Failure> {
        let bytes = parquet_buffer::ParquetBuffer::new(self.schema_of(kind))?.finish()?;
        self.stores.store.put_file(&kind.key(self.id(), FIRST_FILE), bytes).await
    }

    /// The keys of all the files that the tables need, if a partition has this manifest.
    pub(super) async fn files_of(&self, manifest: &Manifest) -> Result<Vec<String>, Failure> {
        let mut keys = Vec::new();
        for kind in StreamTable::BOTH {
            keys.push(kind.key(self.id(), FIRST_FILE));
            for part in manifest.parts[kind as usize].iter().filter(|part| !part.is_gap()) {
                keys.extend(self.files_of_part(kind, &part.name).await?);
            }
        }
        Ok(keys)
    }

    async fn files_of_part(&self, kind: StreamTable, name: &str) -> Result<Vec<String>, Failure> {
        let key = kind.key(self.id(), name);
        if is_file(&key) {
            return Ok(vec![key]);
        }
        let index = self.stores.part(key).await?;
        let paths = (0..index.block_count()).map(|block| index.path(block));
        Ok(paths.filter_map(|path| Some(kind.key(self.id(), path.file_name()?.to_str()?))).collect())
    }

    /// What a partition with this manifest can still list of each table, in an old copy of the shared store. If the
    /// stream is newer than that copy, its tables are created again.
    async fn surviving_parts(&self, partition: u32, manifest: &Manifest) -> Result<[Vec<TablePart>; 2], Failure> {
        let stored = HashSet::from_iter(self.stores.store.list(&format!("streams/{}", self.id())).await?);
        let mut earlier = self.checkpointed_manifest(partition, &stored).await?;
        self.add_unlisted_files(partition, &mut earlier, manifest.position.counts.rows(), &stored).await?;
        let mut surviving: [Vec<TablePart>; 2] = Default::default();
        for kind in StreamTable::BOTH {
            if !stored.contains(&kind.key(self.id(), FIRST_FILE)) {
                self.create_table(kind).await?;
            }
            let (parts, earlier) = (&manifest.parts[kind as usize], &earlier.parts[kind as usize]);
            let mut whole = HashSet::new();
            for part in parts.iter().chain(earlier).filter(|part| stored.contains(&kind.key(self.id(), &part.name))) {
                if self.files_of_part(kind, &part.name).await?.iter().all(|key| stored.contains(key)) {
                    whole.insert(&part.name);
                }
            }
            surviving[kind as usize] = without_lost(parts, earlier, |part| !whole.contains(&part.name));
        }
        Ok(surviving)
    }

    /// Reads `rows` of a partition, counted from its first row. `None` if the table did not have them all yet, by a
    /// manifest that is at most `age_max` old.
    pub(super) fn read_from_table(
        &self,
        partition: u32,
        rows: Range<u64>,
        columns: &[usize],
        age_max: Duration,
    ) -> Result<Option<Vec<RecordBatch>>, Failure> {
        let Stores { meta, runtime, cache, .. } = &*self.stores;
        let read = async {
            let stored = meta.get(&self.manifest_key(partition)).await?;
            stored.map(|stored| Ok(Arc::new(Manifest::decode(&stored.value)?.0))).transpose()
        };
        let manifest =
            crate::objects::wait_on(runtime, self.state_of(partition).view.manifest_read.get(age_max, read))?;
        let Some(manifest) = manifest.filter(|manifest| manifest.position.counts.rows() >= rows.end) else {
            return Ok(None);
        };
        let mut found = Vec::new();
        let is_before_break = rows.start < manifest.unbroken_from;
        for (part, rows) in
            overlapping(&manifest.parts[StreamTable::Records as usize], rows, |part: &&TablePart| part.rows)
        {
            if part.is_gap() || is_before_break {
                return Err(Failure::Permanent(format!(
                    "this query needs records of the stream {} that have expired, are from before it was resumed, or were \
                     lost when an old copy of the shared store was accepted: start it again from a later time",
                    self.name()
                )));
            }
            // The file may have been merged and deleted while this thread was paused. A retry reads the new manifest,
            // so the failure is transient.
            let passing = Failure::into_retryable;
            let mut table =
                crate::objects::wait_on(runtime, self.stores.part(StreamTable::Records.key(self.id(), &part.name)))
                    .map_err(passing)?;
            // The part may have been written at another revision, or by a release that had no column of unknown keys.
            let name_in =
                |schema: &Schema, column: usize| schema.fields().get(column).map(|field| field.name().clone());
            if columns.iter().any(|&column| name_in(table.schema(), column) != name_in(self.whole_schema(), column)) {
                table = Arc::new(Table::join_as(self.whole_schema(), &[table], None)?);
            }
            for (block, rows) in overlapping(0..table.block_count(), rows, |&block| table.weight(block)) {
                let read = || table.read(block, columns).map(|block| block.batches).map_err(passing);
                let batches = cache.block((&table, block, columns), read)?;
                for (batch, rows) in overlapping(batches.iter(), rows, |batch| batch.num_rows() as u64) {
                    found.push(batch.slice(rows.start as usize, (rows.end - rows.start) as usize));
                }
            }
        }
        Ok(Some(found))
    }

    /// The columns of the files that are written for a table.
    fn schema_of(&self, kind: StreamTable) -> &SchemaRef {
        match kind {
            StreamTable::Records => self.whole_schema(),
            StreamTable::Rejected => &REJECTED,
        }
    }

    pub(super) fn manifest_key(&self, partition: u32) -> String {
        format!("{}{partition}", manifests_prefix(self.id()))
    }
}

pub(super) fn manifests_prefix(id: StreamId) -> String {
    format!("manifests/{id}/")
}

/// The partition that wrote a file, whose name starts with its number. [`FIRST_FILE`] has none, and no blocks.
fn partition_of(file: &str) -> i64 {
    file.split_once('-').and_then(|(partition, _)| partition.parse().ok()).unwrap_or(0)
}

fn is_file(part: &str) -> bool {
    part.ends_with(".parquet")
}

/// Treats `pieces` as consecutive, and yields those that overlap `rows`, each with the overlap in its own row numbers.
fn overlapping<Piece>(
    pieces: impl IntoIterator<Item = Piece>,
    rows: Range<u64>,
    length: impl Fn(&Piece) -> u64,
) -> impl Iterator<Item = (Piece, Range<u64>)> {
    let mut end = 0;
    pieces.into_iter().filter_map(move |piece| {
        let start = end;
        end += length(&piece);
        let own = rows.start.clamp(start, end) - start..rows.end.clamp(start, end) - start;
        (!own.is_empty()).then_some((piece, own))
    })
}

async fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|error| Failure::Transient(format!("cannot index a stream's table: {error}")))?
}
