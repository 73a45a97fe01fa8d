//! The cluster's tables: their names in the metadata store, and their indexes in the shared store.
//!
//! An index lists a table's files and blocks, and its digest is the table's version.
//!
//! Invariant: an index is immutable, and is stored before the catalog points at it. So a job that has pinned a version
//! can always load it, and a node's cached copy never goes stale.
//!
//! Tables, streams and continuous queries share their names, under different keys. Each writes its own key before it
//! looks for a rival's, so of two that race for a name, at least one sees the other.

mod pinned_indexes;
mod preload;
mod sample_record;
mod samples;

use std::collections::HashSet;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::{NewTable, TableSummary};
use firstlight_model::{Failure, PinnedTable, SegmentId, TableVersion};
use firstlight_sql::Tables;
use firstlight_storage::meta::{MetaStore, Put};
use firstlight_storage::objects::DiskCache;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::{Stream, StreamTable, Streams, TableSnapshot};
use firstlight_storage::tables::{DecodedColumns, Sample, Segment, Table};
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use serde::{Deserialize, Serialize};

pub(crate) use self::pinned_indexes::{PINNED_INDEXES, pinned_index_name};
pub(crate) use self::sample_record::BuildStatus;
use self::sample_record::SampleRecord;
pub(crate) use self::samples::{BuildInput, SAMPLES, SampleChange, SampledTable, sample_folder};
use crate::cluster::blobs;
use crate::cluster::wire::{decode, encode};

const PREFIX: &str = "tables/";
/// Where indexes are in the shared store.
pub(crate) const INDEXES: &str = "indexes";
pub(crate) const REJECTED_SUFFIX: &str = "_rejected";
const CACHED_INDEXES: usize = 256;
const COPIED_SEGMENTS: usize = 512;
/// How long records that were just acknowledged get to reach a stream's table. They usually take two or three seconds.
const TABLING_TIMEOUT: Duration = Duration::from_secs(5);
const NAME_BYTES_MAX: usize = 63;

#[derive(Serialize, Deserialize)]
struct CatalogEntry {
    version: TableVersion,
    summary: TableSummary,
    sample: Option<SampleRecord>,
}

impl CatalogEntry {
    fn pin(&self, name: String) -> PinnedTable {
        PinnedTable {
            name,
            version: self.version,
            sample: self.sample.iter().flat_map(SampleRecord::serving).collect(),
        }
    }

    fn into_summary(self) -> TableSummary {
        TableSummary { sample: self.sample.as_ref().map(SampleRecord::summary), ..self.summary }
    }
}

type IndexKey = (TableVersion, Vec<SegmentId>);

/// Looks tables up, and caches their indexes and data on this node.
pub(crate) struct Catalog {
    meta: MetaStore,
    store: SharedStore,
    streams: Arc<Streams>,
    /// By the version of a table's files, and the segments of its sample. A table with a sample shares its own index
    /// with the same table without one.
    indexes: Cache<IndexKey, Arc<Table>, IndexSize>,
    segments: Cache<SegmentId, Arc<Segment>, IndexSize>,
    /// The segments whose indexes this node has found to be lost.
    lost_segments: Mutex<HashSet<SegmentId>>,
    /// The segments whose indexes this node has copied for jobs, or found copied.
    copied_segments: Cache<SegmentId, ()>,
    decoded: Arc<DecodedColumns>,
    /// This node's copies of what it has read from object stores.
    pub(crate) cache: Arc<DiskCache>,
}

/// One attempt to add a table. A client that gives up on a silent node names that attempt in its next one, so that the
/// node cannot overwrite a later table when it wakes.
pub struct AddAttempt {
    /// A random number, if the client may give up on this attempt.
    pub id: Option<u64>,
    /// The attempts that the client has given up on.
    pub replaces: Vec<u64>,
}

/// Marks an attempt that must not take effect. It is kept, since a node may stay frozen for any time.
fn abandoned_key(attempt: u64) -> String {
    format!("abandoned_adds/{attempt:016x}")
}

impl Catalog {
    pub(crate) fn new(
        meta: MetaStore,
        store: SharedStore,
        streams: Arc<Streams>,
        decoded_bytes: u64,
        index_bytes: u64,
        cache: Arc<DiskCache>,
    ) -> Catalog {
        Catalog {
            meta,
            store,
            streams,
            indexes: IndexSize(index_bytes).cache(),
            segments: IndexSize(index_bytes / 2).cache(),
            lost_segments: Mutex::default(),
            copied_segments: Cache::new(COPIED_SEGMENTS),
            decoded: Arc::new(DecodedColumns::new(decoded_bytes)),
            cache,
        }
    }

    /// The cache of tables' decoded columns.
    pub(crate) fn decoded(&self) -> &DecodedColumns {
        &self.decoded
    }

    /// Indexes a table's files as they are now, in place of any table of that name. Running jobs keep their version.
    /// The table keeps the sample of those files that have not changed, unless the sample's options have.
    /// `check_queries` refuses the name if a continuous query has it.
    pub(crate) async fn add<Check: Future<Output = Result<(), Failure>>>(
        &self,
        name: &str,
        table: NewTable,
        attempt: &AddAttempt,
        check_queries: impl Fn() -> Check,
    ) -> Result<TableSummary, Failure> {
        let (name, NewTable { definition, sampling }) = (normalised_name(name)?, table);
        if sampling.sample_by.is_some() && sampling.sample == Some(firstlight_model::api::SampleShare::Off) {
            return Err(Failure::Permanent(
                "--sample-by needs a sample; leave out either it or --sample off".to_owned(),
            ));
        }
        let check_name = || async {
            if self.forestall_stream(&name).await? {
                return Err(Failure::Permanent(format!("{name} is a stream's table: choose another name")));
            }
            check_queries().await
        };
        for abandoned in &attempt.replaces {
            // A conflict means that it is marked already.
            _ = self.meta.put_if(&abandoned_key(*abandoned), None, encode(&true)).await?;
        }
        check_name().await?;
        // The former index saves work on files that have not changed. If it is lost, or of an older release, that is no
        // error: it may be just why the table is being added again.
        let former = self.latest(vec![name.clone()]).await.unwrap_or_default().into_values().next();
        let sample_by = sampling.sample_by.clone();
        let index = move || {
            let table = former.as_ref().map_or_else(|| Table::index(&definition), |it| it.refresh(&definition))?;
            let sample_key = sample_by.map(|column| table.sample_key(&column, former.as_deref())).transpose()?;
            Ok((table, sample_key))
        };
        let (table, sample_key) = run_blocking(index).await?;
        let table = self.store_index(table).await?;

        // The last writer wins. The store has only compare-and-swap, so a conflict is retried.
        let key = format!("{PREFIX}{name}");
        loop {
            let stored = self.meta.get(&key).await?;
            let former = stored.as_ref().and_then(|stored| decode(&stored.value).ok());
            let entry = self.entry_for(&name, &table, &sampling, sample_key.clone(), former).await?;
            // Indexing may have taken minutes. This check spares a rival from being hidden until the next one.
            check_name().await?;
            // After `stored` was read, so that the swap fails if a successor has written since this check.
            if let Some(id) = attempt.id
                && self.meta.get(&abandoned_key(id)).await?.is_some()
            {
                return Err(Failure::Permanent(format!("this attempt to add {name} was replaced by another")));
            }
            if let Put::Written(version) = self.meta.put_if(&key, stored.map(|it| it.version), encode(&entry)).await? {
                let checked = check_name().await;
                if let Err(Failure::Permanent(_)) = checked {
                    self.meta.delete_if(&key, version).await?;
                }
                return checked.map(|()| entry.into_summary());
            }
        }
    }

    /// Whether a stream has a table of this name. If none has, any creation that is under way must check its name again.
    async fn forestall_stream(&self, table: &str) -> Result<bool, Failure> {
        Ok(self.streams.revoke_reservation(table.strip_suffix(REJECTED_SUFFIX).unwrap_or(table)).await?.is_some())
    }

    /// Whether a table has this name. If none has, one that is being made will see what the caller has written.
    pub(crate) async fn is_taken(&self, name: &str) -> Result<bool, Failure> {
        Ok(self.meta.get(&format!("{PREFIX}{name}")).await?.is_some() || self.forestall_stream(name).await?)
    }

    /// Deletes a table's entry, and says whether it had one. Garbage collection deletes its index and its sample.
    pub(crate) async fn remove(&self, name: &str) -> Result<bool, Failure> {
        let name = normalised_name(name)?;
        let key = format!("{PREFIX}{name}");
        while let Some(stored) = self.meta.get(&key).await? {
            if self.meta.delete_if(&key, stored.version).await? {
                return Ok(true);
            }
        }
        match self.of_stream(&name).await? {
            Some(_) => Err(Failure::Permanent(format!("{name} is a stream's table: use `firstlight stream drop`"))),
            None => Ok(false),
        }
    }

    /// The table of this name, as [`Catalog::list`] would show it.
    pub(crate) async fn summary(&self, name: &str) -> Result<Option<TableSummary>, Failure> {
        let name = normalised_name(name)?;
        if let Some(stored) = self.meta.get(&format!("{PREFIX}{name}")).await? {
            return Ok(Some(decode::<CatalogEntry>(&stored.value)?.into_summary()));
        }
        let Some((stream, side)) = self.of_stream(&name).await? else { return Ok(None) };
        self.stream_summary(&name, &stream, side).await.map(Some)
    }

    /// If this is a stream's table, has its sample extended to the records that have been acknowledged so far. An added
    /// table's sample needs no asking.
    pub(crate) async fn want_sample(&self, name: &str) -> Result<(), Failure> {
        let Some((stream, StreamTable::Records)) = self.of_stream(&normalised_name(name)?).await? else {
            return Ok(());
        };
        // If the log is unreachable or the stream has a backlog, the sample covers what the table has by then.
        let _ = tokio::time::timeout(TABLING_TIMEOUT, stream.wait_until_tabled()).await;
        self.change_sample(&self.stream_backlog(&stream).await?.1, &SampleChange::Wanted).await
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

    /// Refuses a name for a stream if an added table has either of the names `NAME` and `NAME_rejected`.
    pub(crate) async fn check_name_for_stream(&self, name: &str) -> Result<(), Failure> {
        let name = normalised_name(name)?;
        for table in [name.clone(), normalised_name(&format!("{name}{REJECTED_SUFFIX}"))?] {
            if name.ends_with(REJECTED_SUFFIX) || self.meta.get(&format!("{PREFIX}{table}")).await?.is_some() {
                return Err(Failure::Permanent(format!("the name {table} is taken by a table: choose another")));
            }
        }
        Ok(())
    }

    /// Which of a stream's files and chunks a version is made of. `None` if it is not a version of a stream's table.
    pub(crate) async fn table_snapshot(&self, version: TableVersion) -> Result<Option<TableSnapshot>, Failure> {
        let bytes = match self.indexes.get(&(version, Vec::new())) {
            Some(table) => Some(table.to_bytes()),
            None => blobs::get(&self.store, &index_name(version)).await?,
        };
        Ok(bytes.and_then(|bytes| TableSnapshot::from_bytes(&bytes)))
    }

    /// Indexes files as lines, for one job. The table has a version that the job can pin, and no name.
    pub(crate) async fn lines(&self, path: String) -> Result<Arc<Table>, Failure> {
        self.store_index(run_blocking(move || Table::index_lines(&path)).await?).await
    }

    /// Indexes Parquet files that are in one folder and have one schema, as a table with a version and no name.
    /// `adjust` may change the table first.
    pub(crate) async fn files(
        &self,
        paths: Vec<String>,
        adjust: impl FnOnce(Table) -> Result<Table, Failure> + Send + 'static,
    ) -> Result<Arc<Table>, Failure> {
        let index = move || {
            let parts = paths.into_iter().map(|path| Table::index_file(path).map(Arc::new));
            adjust(Table::join(&parts.collect::<Result<Vec<_>, _>>()?, None)?)
        };
        self.store_index(run_blocking(index).await?).await
    }

    /// The tables that users have added.
    pub(crate) async fn added_tables(&self) -> Result<Vec<TableSummary>, Failure> {
        let listing = self.meta.list(PREFIX).await?;
        listing.values().map(|entry| Ok(decode::<CatalogEntry>(&entry.value)?.into_summary())).collect()
    }

    /// Every table, including the two that each stream has.
    pub(crate) async fn list(&self) -> Result<Vec<TableSummary>, Failure> {
        let mut summaries = self.added_tables().await?;
        for stream in self.streams.list().await? {
            for (side, suffix) in [(StreamTable::Records, ""), (StreamTable::Rejected, REJECTED_SUFFIX)] {
                let name = format!("{}{suffix}", stream.name());
                summaries.push(Box::pin(self.stream_summary(&name, &stream, side)).await?);
            }
        }
        Ok(summaries)
    }

    /// The blob names of the indexes that the catalog points at.
    pub(crate) async fn indexes_in_use(&self) -> Result<Vec<String>, Failure> {
        let entries = self.meta.list(PREFIX).await?;
        entries.values().map(|entry| Ok(index_name(decode::<CatalogEntry>(&entry.value)?.version))).collect()
    }

    /// The latest versions of those of `names` that exist.
    pub(crate) async fn latest(&self, names: Vec<String>) -> Result<Tables, Failure> {
        let load = async |name: String| {
            let pin = match self.meta.get(&format!("{PREFIX}{}", name.to_lowercase())).await? {
                Some(entry) => Some(decode::<CatalogEntry>(&entry.value)?.pin(name)),
                None => Box::pin(self.snapshot(name)).await?,
            };
            let Some(pin) = pin else { return Ok(None) };
            // A sample that cannot be loaded costs a new job only time.
            let files = self.files_of(&pin.name, pin.version).await?;
            let table = self.store.unless_away(self.table(&pin)).await.unwrap_or(files.clone());
            let is_lost = pin.sample.iter().any(|id| self.lost_segments.lock().contains(id));
            let table = if is_lost { files } else { table };
            Ok::<_, Failure>(Some((pin.name, table)))
        };
        let tables = try_join_all(names.into_iter().filter(|name| is_plain(name)).map(load)).await?;
        Ok(tables.into_iter().flatten().collect())
    }

    /// Exactly these versions of tables, from the cache or else from the shared store.
    pub(crate) async fn pinned(&self, pins: Vec<PinnedTable>) -> Result<Tables, Failure> {
        let mut tables = Tables::new();
        for pin in pins {
            let table = self.table(&pin).await?;
            tables.insert(pin.name, table);
        }
        Ok(tables)
    }

    /// Exactly this version of a table.
    pub(crate) async fn table(&self, pin: &PinnedTable) -> Result<Arc<Table>, Failure> {
        if pin.sample.is_empty() {
            return self.files_of(&pin.name, pin.version).await;
        }
        let load = async {
            let segments = try_join_all(pin.sample.iter().map(|&id| self.segment(id)));
            let (files, segments) = tokio::try_join!(self.files_of(&pin.name, pin.version), segments)?;
            Ok(self.attach_caches(run_blocking(move || files.with_sample(segments)).await?))
        };
        self.indexes.get_or_insert_async(&(pin.version, pin.sample.clone()), load).await
    }

    /// This version of a table's files, with no sample.
    async fn files_of(&self, name: &str, version: TableVersion) -> Result<Arc<Table>, Failure> {
        self.indexes.get_or_insert_async(&(version, Vec::new()), self.load_index(name, version)).await
    }

    /// Fails if a file of any of these tables has changed or gone since it was indexed. Returns a warning for each table
    /// whose folder has gained files.
    pub(crate) async fn check_files(&self, pins: Vec<PinnedTable>) -> Result<Vec<String>, Failure> {
        let checks = self.pinned(pins).await?.into_iter().map(|(name, table)| async move {
            let new_files = table.check_files().await?;
            Ok::<_, Failure>(new_files.map(|new_files| {
                format!(
                    "This answer leaves out {new_files}. To bring {name} up to date, run `firstlight table add` again."
                )
            }))
        });
        Ok(try_join_all(checks).await?.into_iter().flatten().collect())
    }

    /// The stream whose records, or rejected lines, this table holds.
    pub(crate) async fn of_stream(&self, table: &str) -> Result<Option<(Arc<Stream>, StreamTable)>, Failure> {
        let (name, side) = table
            .strip_suffix(REJECTED_SUFFIX)
            .map_or((table, StreamTable::Records), |name| (name, StreamTable::Rejected));
        Ok(self.streams.named(name).await?.map(|stream| (stream, side)))
    }

    /// Stores a version of a stream's table as it is now. `None` if there is no such stream.
    async fn snapshot(&self, name: String) -> Result<Option<PinnedTable>, Failure> {
        let Some((stream, side)) = self.of_stream(&name.to_lowercase()).await? else { return Ok(None) };
        let (table, sample) = tokio::try_join!(self.stream_table(&stream, side), self.stream_sample(stream.id()))?;
        let sample = sample.filter(|_| side == StreamTable::Records).map(|it| it.serving()).unwrap_or_default();
        Ok(Some(PinnedTable { name, version: self.store_index(table).await?.version(), sample }))
    }

    /// Stores a table's index, so that any node can load this version, and caches it here.
    async fn store_index(&self, table: Table) -> Result<Arc<Table>, Failure> {
        blobs::put(&self.store, &index_name(table.version()), table.to_bytes()).await?;
        self.indexes.get_or_insert_async(&(table.version(), Vec::new()), async { Ok(self.attach_caches(table)) }).await
    }

    async fn load_index(&self, name: &str, version: TableVersion) -> Result<Arc<Table>, Failure> {
        let lost = |how| {
            Failure::Permanent(format!(
                "the index of table {name} is {how} the store; run `firstlight table add` again"
            ))
        };
        let blob = index_name(version);
        // A second read tells damage in the store from damage on the way here.
        let read = match blobs::get(&self.store, &blob).await {
            Err(Failure::Damaged(_)) => blobs::get(&self.store, &blob).await,
            read => read,
        };
        let bytes = match read {
            Err(Failure::Damaged(_)) => return Err(lost("damaged in")),
            read => read?.ok_or_else(|| lost("gone from"))?,
        };
        Ok(self.attach_caches(match TableSnapshot::from_bytes(&bytes) {
            Some(recipe) => self.streams.table(&recipe).await?,
            None => run_blocking(move || Table::from_bytes(&bytes)).await?,
        }))
    }

    fn attach_caches(&self, table: Table) -> Arc<Table> {
        Arc::new(table.sharing(self.decoded.clone()).cached_in(self.cache.clone()))
    }
}

/// The lower-case form under which a name is stored, or an error if it cannot name a table.
fn normalised_name(name: &str) -> Result<String, Failure> {
    let rule = format!("up to {NAME_BYTES_MAX} letters, digits and underscores, not starting with a digit");
    let refusal = || Failure::Permanent(format!("{name:?} cannot name a table: use {rule}"));
    is_plain(name).then(|| name.to_lowercase()).ok_or_else(refusal)
}

/// Whether `name` is an SQL identifier that needs no quotes, and so is also safe in a key.
pub(crate) fn is_plain(name: &str) -> bool {
    let starts_well = name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_');
    starts_well
        && name.len() <= NAME_BYTES_MAX
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_')
}

/// Weighs indexes for a cache of so many bytes. Every query of a stream, and every extension of its sample, makes new
/// ones that are larger than the last, so a bound on their number would not do.
#[derive(Clone)]
struct IndexSize(u64);

impl IndexSize {
    fn cache<Key: Eq + Hash, Index: Clone>(self) -> Cache<Key, Index, IndexSize>
    where
        IndexSize: Weighter<Key, Index>,
    {
        let mut options = OptionsBuilder::new();
        options.shards(1).estimated_items_capacity(CACHED_INDEXES).weight_capacity(self.0);
        let options = options.build().expect("the options are complete");
        Cache::with_options(options, self, Default::default(), Default::default())
    }

    /// The weight is capped, so that even a huge index is cached: loading it for every job would cost more.
    fn capped(&self, bytes: u64) -> u64 {
        bytes.clamp(self.0 / CACHED_INDEXES as u64, self.0 / 3)
    }
}

impl Weighter<IndexKey, Arc<Table>> for IndexSize {
    fn weight(&self, _: &IndexKey, table: &Arc<Table>) -> u64 {
        self.capped(table.memory_bytes() + table.sample().map_or(0, Sample::memory_bytes))
    }
}

impl Weighter<SegmentId, Arc<Segment>> for IndexSize {
    fn weight(&self, _: &SegmentId, segment: &Arc<Segment>) -> u64 {
        self.capped(segment.memory_bytes())
    }
}

/// The name of the blob that holds a version's index.
pub(crate) fn index_name(version: TableVersion) -> String {
    format!("{INDEXES}/{version}")
}

/// Indexing can take minutes, and mostly waits for files, so it takes no thread from the pool.
async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|error| Failure::Permanent(format!("cannot index the table: {error}")))?
}
