//! The cluster's tables: an entry for each in the metadata store, and their indexes in the shared store.
//!
//! An index lists a table's files and blocks, and its digest is the table's version.
//!
//! | Module | Role |
//! | --- | --- |
//! | `names` | which names are valid, and free |
//! | `adding`, `continuation` | adds and drops tables |
//! | `lookup` | gives a new job its tables, and says how current they are |
//! | `saved`, `directory`, `dropped` | stores the views and tables that users save, with their names and owners |
//! | `saved_files` | seals and indexes the files of saved tables |
//! | `following`, `source_record` | compares a table with its source, and publishes new versions |
//! | `periodic_checks` | has one node do that for every table |
//! | `indexes`, `index_parts`, `index_relay`, `caches`, `preload`, `superseded` | stores, loads and caches versions |
//! | `samples`, `sample_record`, `pinned_indexes` | records tables' samples |
//! | `id_samples` | chooses a table's ids, and records their samples |

mod adding;
mod caches;
mod continuation;
mod directory;
mod dropped;
mod following;
mod id_samples;
mod index_parts;
mod index_relay;
mod indexes;
mod inheritance;
mod lookup;
mod names;
mod periodic_checks;
mod pinned_indexes;
mod preload;
mod sample_record;
mod samples;
mod saved;
mod saved_files;
mod single_flight;
mod source_record;
mod stream_extras;
mod superseded;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use firstlight_compute::memos::Memos;
use firstlight_model::api::TableSummary;
use firstlight_model::saved::{SavedId, Session, View};
use firstlight_model::stored::{self, decode, encode};
use firstlight_model::{Failure, PinnedTable, SegmentId, TableVersion};
use firstlight_storage::meta::{Generation, MetaStore, Put, Version};
use firstlight_storage::objects::DiskCache;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::{Stream, StreamTable, Streams};
use firstlight_storage::tables::{DecodedColumns, Segment, Table};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

pub use self::adding::AddAttempt;
use self::caches::{IndexKey, IndexSize};
pub(crate) use self::directory::{Directory, Editor, Outcome, Saved, Verdict, over_quota};
use self::following::Checks;
pub(crate) use self::following::Succession;
use self::id_samples::IdSamples;
pub(crate) use self::index_parts::INDEX_PARTS;
use self::index_parts::IndexParts;
pub(crate) use self::index_relay::IndexRelay;
use self::indexes::run_blocking;
pub(crate) use self::indexes::{INDEXES, index_name};
pub(crate) use self::lookup::LatestTables;
pub(crate) use self::names::{REJECTED_SUFFIX, is_plain, normalised_name};
pub(crate) use self::pinned_indexes::{PINNED_INDEXES, pinned_index_name};
pub(crate) use self::sample_record::BuildStatus;
use self::sample_record::SampleRecord;
pub(crate) use self::samples::{BuildInput, SAMPLES, SampleChange, SampledTable, sample_folder};
pub(crate) use self::saved::{Resolved, refuse_temporary_reads};
use self::single_flight::SingleFlight;
use self::source_record::SourceRecord;

const PREFIX: &str = "tables/";
const CACHED_VIEWS: usize = 1024;
const COPIED_SEGMENTS: usize = 512;
/// How long records that were just acknowledged get to reach a stream's table. They usually take two or three seconds.
const TABLING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
struct CatalogEntry {
    version: TableVersion,
    summary: TableSummary,
    sample: Option<SampleRecord>,
    /// Rises whenever `version` changes, so that a node notices an entry that has been restored from a backup.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    generation: Generation,
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    source: SourceRecord,
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    ids: IdSamples,
}

impl CatalogEntry {
    fn pin(&self, name: String) -> PinnedTable {
        PinnedTable {
            name,
            version: self.version,
            sample: self.sample.iter().flat_map(SampleRecord::serving).collect(),
        }
    }

    /// The id in a stored entry. One that cannot be decoded must still be dropped.
    fn id_in(stored: &[u8]) -> u64 {
        decode::<CatalogEntry>(stored).map_or(0, |entry| entry.source.id)
    }

    fn into_summary(self) -> TableSummary {
        let (sample, id) = (self.sample_summary(), Some(format!("{:016x}", self.source.id)));
        TableSummary { sample, id, source: Some(self.source.into_summary(self.version)), ..self.summary }
    }
}

/// Looks tables up, and caches their indexes and data on this node.
pub(crate) struct Catalog {
    meta: MetaStore,
    store: SharedStore,
    /// How far the names of saved relations had got when this node last copied them to the store.
    names_copied_at: AtomicU64,
    names_not_copied: tokio::sync::Notify,
    pub(crate) relay: Arc<IndexRelay>,
    streams: Arc<Streams>,
    /// By the version of a table's files, and the segments of its sample. A table with a sample shares its own index
    /// with the same table without one.
    indexes: Cache<IndexKey, Arc<Table>, IndexSize>,
    /// The current versions of large tables, which are never evicted.
    resident: Mutex<HashMap<IndexKey, Arc<Table>>>,
    pub(crate) index_parts: IndexParts,
    segments: Cache<SegmentId, Arc<Segment>, IndexSize>,
    /// The segments whose indexes this node has found to be lost.
    lost_segments: Mutex<HashSet<SegmentId>>,
    /// The segments whose indexes this node has copied for jobs, or found copied.
    copied_segments: Cache<SegmentId, ()>,
    decoded: Arc<DecodedColumns>,
    memos: Arc<Memos>,
    /// By name, the streams' tables that have been queried lately.
    queried_streams: Mutex<HashMap<String, superseded::QueriedStream>>,
    checks: Checks,
    /// The saved tables that this node is sealing or indexing.
    sealings: SingleFlight<Option<CatalogEntry>>,
    views: Cache<SavedId, Arc<View>>,
    /// What one user's saved tables may take.
    pub(crate) saved_bytes_max: u64,
    /// This node's copies of what it has read from object stores.
    pub(crate) cache: Arc<DiskCache>,
}

impl Catalog {
    pub(crate) fn new(
        meta: MetaStore,
        store: SharedStore,
        streams: Arc<Streams>,
        (decoded, memos): (DecodedColumns, Memos),
        index_bytes: u64,
        cache: Arc<DiskCache>,
        saved_bytes_max: u64,
    ) -> Catalog {
        let relay = Arc::new(IndexRelay::new(store.clone()));
        Catalog {
            resident: Mutex::default(),
            index_parts: IndexParts::new(relay.clone()),
            meta,
            store,
            relay,
            streams,
            indexes: IndexSize(index_bytes).cache(),
            segments: IndexSize(index_bytes / 2).cache(),
            lost_segments: Mutex::default(),
            copied_segments: Cache::new(COPIED_SEGMENTS),
            decoded: Arc::new(decoded.backed_by(cache.clone(), super::versions::BUILD)),
            memos: Arc::new(memos),
            queried_streams: Mutex::default(),
            checks: Checks::default(),
            names_copied_at: AtomicU64::default(),
            names_not_copied: tokio::sync::Notify::new(),
            sealings: SingleFlight::default(),
            views: Cache::new(CACHED_VIEWS),
            saved_bytes_max,
            cache,
        }
    }

    /// The entry of an added table. It is never older than one that this node has seen.
    async fn entry(&self, name: &str) -> Result<Option<CatalogEntry>, Failure> {
        Ok(self.stored_entry(name).await?.map(|(_, entry)| entry))
    }

    /// The same, with the version of its key.
    async fn stored_entry(&self, name: &str) -> Result<Option<(Version, CatalogEntry)>, Failure> {
        let key = format!("{PREFIX}{name}");
        let floor = self.meta.floor(&key);
        let Some(stored) = self.meta.get(&key).await? else { return Ok(None) };
        let entry: CatalogEntry = decode(&stored.value)?;
        floor.admit(entry.generation).map(|()| Some((stored.version, entry)))
    }

    /// Writes a table's entry, on condition that its key is still at the `expected` version.
    async fn swap_entry(&self, name: &str, expected: Option<Version>, entry: &CatalogEntry) -> Result<Put, Failure> {
        let key = format!("{PREFIX}{name}");
        let floor = self.meta.floor(&key);
        let outcome = self.meta.put_if(&key, expected, encode(entry)).await?;
        if outcome != Put::Conflict {
            floor.admit(entry.generation)?;
        }
        Ok(outcome)
    }

    /// The table of this name, as [`Catalog::list_for`] would show it.
    pub(crate) async fn summary(&self, name: &str) -> Result<Option<TableSummary>, Failure> {
        let name = normalised_name(name)?;
        if let Some(entry) = self.entry(&name).await? {
            return Ok(Some(entry.into_summary()));
        }
        if let Some((stream, side)) = self.of_stream(&name).await? {
            return self.stream_summary(&name, &stream, side).await.map(Some);
        }
        let Some(saved) = self.directory().await?.1.named.remove(&name) else { return Ok(None) };
        self.saved_summary(&name, &saved).await
    }

    /// The id of the saved relation or added table of this name. Unlike a summary, it needs only the metadata store.
    pub(crate) async fn id_of(&self, name: &str) -> Result<Option<u64>, Failure> {
        let name = normalised_name(name)?;
        match self.directory().await?.1.named.get(&name) {
            Some(saved) => Ok(Some(saved.id.0)),
            None => {
                Ok(self.meta.get(&format!("{PREFIX}{name}")).await?.map(|stored| CatalogEntry::id_in(&stored.value)))
            }
        }
    }

    /// If this is a stream's table, has its sample extended to the records that have been acknowledged so far. An added
    /// table's sample needs no asking.
    pub(crate) async fn want_sample(&self, name: &str) -> Result<(), Failure> {
        let Some((stream, StreamTable::Records)) = self.of_stream(&normalised_name(name)?).await? else {
            return Ok(());
        };
        // If the log is unreachable or the stream has a backlog, the sample covers what the table has by then.
        let _ = tokio::time::timeout(TABLING_TIMEOUT, stream.wait_until_tabled()).await;
        self.change_sample(&self.stream_backlog(&stream).await?.sampled, &SampleChange::Wanted).await
    }

    async fn stream_summary(&self, name: &str, stream: &Stream, side: StreamTable) -> Result<TableSummary, Failure> {
        let table = self.stream_table(stream, side).await?;
        let sample = match side {
            StreamTable::Records => Some(self.stream_sample_summary(stream, &table).await?),
            StreamTable::Rejected => None,
        };
        Ok(TableSummary { sample, ..table.summary(name) })
    }

    /// One of a stream's tables as it is now, with no sample.
    async fn stream_table(&self, stream: &Stream, side: StreamTable) -> Result<Table, Failure> {
        self.streams.table(&stream.table_snapshot(side).await?).await
    }

    /// The tables that have been added, and saved ones under their private names.
    pub(crate) async fn added_tables(&self) -> Result<Vec<TableSummary>, Failure> {
        let listing = self.meta.list(PREFIX).await?;
        listing.values().map(|entry| Ok(decode::<CatalogEntry>(&entry.value)?.into_summary())).collect()
    }

    /// Every table and view that a session sees, including the two tables that each stream has. Its temporary ones come
    /// apart.
    pub(crate) async fn list_for(
        &self,
        user: &str,
        session: &Session,
    ) -> Result<(Vec<TableSummary>, Vec<TableSummary>), Failure> {
        let (mut summaries, directory) = tokio::try_join!(self.added_tables(), self.directory_seen_by(user, session))?;
        summaries.retain(|table| names::saved_id_in(&table.name).is_none());
        for stream in self.streams.list().await? {
            for (side, suffix) in [(StreamTable::Records, ""), (StreamTable::Rejected, REJECTED_SUFFIX)] {
                let name = format!("{}{suffix}", stream.name());
                summaries.push(Box::pin(self.stream_summary(&name, &stream, side)).await?);
            }
        }
        let draft = |(name, id): (&String, _)| Some((name.clone(), directory.drafts.get(id)?.0.clone()));
        let temporary = Vec::from_iter(session.temporary.iter().flatten().filter_map(draft));
        summaries.extend(self.saved_summaries(directory.named.into_iter().collect()).await?);
        Ok((summaries, self.saved_summaries(temporary).await?))
    }
}
