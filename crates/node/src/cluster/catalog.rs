//! Tables by name.
//!
//! An index is immutable, and is stored under its own digest before the catalog points at it. So a job that has pinned
//! a version can always load it, and a node's copy of one never goes stale.

use std::sync::Arc;

use firstlight_model::api::{TableDefinition, TableSummary};
use firstlight_model::stream::StreamDefinition;
use firstlight_model::{Failure, PinnedTable, TableVersion};
use firstlight_sql::Tables;
use firstlight_storage::meta::{MetaStore, Put};
use firstlight_storage::objects::DiskCache;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::{Stream, StreamTable, Streams, TableSnapshot};
use firstlight_storage::tables::{DecodedColumns, Table};
use futures::future::try_join_all;
use quick_cache::sync::Cache;
use quick_cache::{Options, OptionsBuilder, Weighter};
use serde::{Deserialize, Serialize};

use crate::cluster::copies;
use crate::cluster::wire::{decode, encode};

const PREFIX: &str = "tables/";
pub(crate) const INDEXES: &str = "indexes";
const REJECTED: &str = "_rejected";
const CACHED_INDEXES: usize = 256;
const CACHED_INDEX_BYTES: u64 = 512 << 20;
/// A smaller index is decoded in a few milliseconds.
const PRELOADED_BLOCKS: u64 = 10_000;
const NAME_BYTES_MAX: usize = 63;

#[derive(Serialize, Deserialize)]
struct Entry {
    version: TableVersion,
    summary: TableSummary,
}

pub(crate) struct Catalog {
    meta: MetaStore,
    store: SharedStore,
    streams: Arc<Streams>,
    indexes: Cache<TableVersion, Arc<Table>, IndexSize>,
    decoded: Arc<DecodedColumns>,
    pub(crate) cache: Arc<DiskCache>,
}

impl Catalog {
    pub(crate) fn new(
        meta: MetaStore,
        store: SharedStore,
        streams: Arc<Streams>,
        decoded_bytes: u64,
        cache: Arc<DiskCache>,
    ) -> Catalog {
        Catalog {
            meta,
            store,
            streams,
            indexes: Cache::with_options(cache_options(), IndexSize, Default::default(), Default::default()),
            decoded: Arc::new(DecodedColumns::new(decoded_bytes)),
            cache,
        }
    }

    /// The tables' data that is held decoded.
    pub(crate) fn decoded(&self) -> &DecodedColumns {
        &self.decoded
    }

    /// Indexes a table's files as they are now, in place of any table of that name. Running jobs keep their version.
    pub(crate) async fn add(&self, name: &str, definition: TableDefinition) -> Result<TableSummary, Failure> {
        let name = checked(name)?;
        if self.of_stream(&name).await?.is_some() {
            return Err(Failure::Permanent(format!("{name} is a stream's table: choose another name")));
        }
        // An index that is lost, or of an older release, is just why a table may be added again.
        let former = self.latest(vec![name.clone()]).await.unwrap_or_default().into_values().next();
        let index = move || former.map_or_else(|| Table::index(&definition), |former| former.refresh(&definition));
        let table = off_the_runtime(index).await?;
        let entry = Entry { version: table.version(), summary: table.summary(&name) };
        self.keep(table).await?;

        let key = format!("{PREFIX}{name}");
        loop {
            let expected = self.meta.get(&key).await?.map(|entry| entry.version);
            if let Put::Written(_) = self.meta.put_if(&key, expected, encode(&entry)).await? {
                return Ok(entry.summary);
            }
        }
    }

    /// Creates a stream, which is also the tables `NAME` and `NAME_rejected`.
    pub(crate) async fn add_stream(&self, name: &str, definition: StreamDefinition) -> Result<Arc<Stream>, Failure> {
        let name = checked(name)?;
        for table in [name.clone(), checked(&format!("{name}{REJECTED}"))?] {
            if name.ends_with(REJECTED) || self.meta.get(&format!("{PREFIX}{table}")).await?.is_some() {
                return Err(Failure::Permanent(format!("the name {table} is taken by a table: choose another")));
            }
        }
        self.streams.create(&name, definition).await
    }

    /// What a version is made of, if it is of a stream's table.
    pub(crate) async fn table_snapshot(&self, version: TableVersion) -> Result<Option<TableSnapshot>, Failure> {
        let bytes = match self.indexes.get(&version) {
            Some(table) => Some(table.to_bytes()),
            None => copies::get(&self.store, &index_name(version)).await?,
        };
        Ok(bytes.and_then(|bytes| TableSnapshot::from_bytes(&bytes)))
    }

    /// Indexes files as lines, for one job. The table has a version that the job can pin, and no name.
    pub(crate) async fn lines(&self, path: String) -> Result<Arc<Table>, Failure> {
        self.keep(off_the_runtime(move || Table::index_lines(&path)).await?).await
    }

    /// The same for Parquet files that are in one folder, and have one schema.
    pub(crate) async fn files(&self, paths: Vec<String>) -> Result<Arc<Table>, Failure> {
        let index = move || {
            let parts = paths.into_iter().map(|path| Table::index_file(path).map(Arc::new));
            Table::join(&parts.collect::<Result<Vec<_>, _>>()?, None)
        };
        self.keep(off_the_runtime(index).await?).await
    }

    pub(crate) async fn list(&self) -> Result<Vec<TableSummary>, Failure> {
        let listing = self.meta.list(PREFIX).await?;
        let summaries = listing.values().map(|entry| Ok(decode::<Entry>(&entry.value)?.summary));
        let mut summaries = summaries.collect::<Result<Vec<_>, Failure>>()?;
        for stream in self.streams.list().await? {
            for (side, suffix) in [(StreamTable::Records, ""), (StreamTable::Rejected, REJECTED)] {
                let table = self.streams.table(&stream.table_snapshot(side).await?).await?;
                summaries.push(table.summary(&format!("{}{suffix}", stream.name())));
            }
        }
        Ok(summaries)
    }

    /// Loads each large index as soon as its table is added, so that no query waits for that.
    pub(crate) async fn preload(&self) {
        let Ok(mut listings) = retry_transient(|| self.meta.watch(PREFIX)).await else { return };
        let mut seen = Vec::new();
        loop {
            let listing = listings.borrow_and_update().clone();
            let entries = listing.values().filter_map(|entry| decode::<Entry>(&entry.value).ok());
            let large = entries.filter(|entry| entry.summary.blocks >= PRELOADED_BLOCKS);
            let pins =
                Vec::from_iter(large.map(|entry| PinnedTable { name: entry.summary.name, version: entry.version }));
            for pin in pins.iter().filter(|pin| !seen.contains(*pin)) {
                if let Err(failure) = self.pinned(vec![pin.clone()]).await {
                    tracing::warn!(table = pin.name, %failure, "cannot load an index ahead of its use");
                }
            }
            seen = pins;
            if listings.changed().await.is_err() {
                return;
            }
        }
    }

    /// The names of the indexes that the catalog points at.
    pub(crate) async fn indexes_in_use(&self) -> Result<Vec<String>, Failure> {
        let entries = self.meta.list(PREFIX).await?;
        entries.values().map(|entry| Ok(index_name(decode::<Entry>(&entry.value)?.version))).collect()
    }

    /// The latest versions of those of `names` that exist.
    pub(crate) async fn latest(&self, names: Vec<String>) -> Result<Tables, Failure> {
        let pin = async |name: String| {
            let Some(entry) = self.meta.get(&format!("{PREFIX}{}", name.to_lowercase())).await? else {
                let version = self.snapshot(&name.to_lowercase()).await?;
                return Ok(version.map(|version| PinnedTable { name, version }));
            };
            decode(&entry.value).map(|Entry { version, .. }| Some(PinnedTable { name, version }))
        };
        let pins = try_join_all(names.into_iter().filter(|name| is_plain(name)).map(pin)).await?;
        self.pinned(pins.into_iter().flatten().collect()).await
    }

    pub(crate) async fn pinned(&self, pins: Vec<PinnedTable>) -> Result<Tables, Failure> {
        let mut tables = Tables::new();
        for pin in pins {
            let table = self.indexes.get_or_insert_async(&pin.version, self.fetch(&pin)).await?;
            tables.insert(pin.name, table);
        }
        Ok(tables)
    }

    /// Fails if a file of any of these tables has changed or gone since it was indexed.
    pub(crate) async fn check_files(&self, pins: Vec<PinnedTable>) -> Result<(), Failure> {
        try_join_all(self.pinned(pins).await?.into_values().map(Table::check_files)).await.map(drop)
    }

    /// The stream whose records, or rejected lines, this table holds.
    pub(crate) async fn of_stream(&self, table: &str) -> Result<Option<(Arc<Stream>, StreamTable)>, Failure> {
        let (name, side) =
            table.strip_suffix(REJECTED).map_or((table, StreamTable::Records), |name| (name, StreamTable::Rejected));
        Ok(self.streams.named(name).await?.map(|stream| (stream, side)))
    }

    /// Makes a version of a stream's table as it is now.
    async fn snapshot(&self, table: &str) -> Result<Option<TableVersion>, Failure> {
        let Some((stream, side)) = self.of_stream(table).await? else { return Ok(None) };
        Ok(Some(self.keep(self.streams.table(&stream.table_snapshot(side).await?).await?).await?.version()))
    }

    async fn keep(&self, table: Table) -> Result<Arc<Table>, Failure> {
        copies::put(&self.store, &index_name(table.version()), table.to_bytes()).await?;
        let table = self.equip(table);
        self.indexes.insert(table.version(), table.clone());
        Ok(table)
    }

    async fn fetch(&self, PinnedTable { name, version }: &PinnedTable) -> Result<Arc<Table>, Failure> {
        let bytes = copies::get(&self.store, &index_name(*version)).await?.ok_or_else(|| {
            Failure::Permanent(format!(
                "the index of table {name} is gone from the store; run `firstlight table add` again"
            ))
        })?;
        Ok(self.equip(match TableSnapshot::from_bytes(&bytes) {
            Some(recipe) => self.streams.table(&recipe).await?,
            None => off_the_runtime(move || Table::from_bytes(&bytes)).await?,
        }))
    }

    fn equip(&self, table: Table) -> Arc<Table> {
        Arc::new(table.sharing(self.decoded.clone()).cached_in(self.cache.clone()))
    }
}

fn checked(name: &str) -> Result<String, Failure> {
    let rule = format!("up to {NAME_BYTES_MAX} letters, digits and underscores, not starting with a digit");
    let refusal = || Failure::Permanent(format!("{name:?} cannot name a table: use {rule}"));
    is_plain(name).then(|| name.to_lowercase()).ok_or_else(refusal)
}

pub(crate) fn is_plain(name: &str) -> bool {
    let starts_well = name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_');
    starts_well
        && name.len() <= NAME_BYTES_MAX
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_')
}

fn cache_options() -> Options {
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(CACHED_INDEXES).weight_capacity(CACHED_INDEX_BYTES);
    options.build().expect("the options are complete")
}

#[derive(Clone)]
struct IndexSize;

impl Weighter<TableVersion, Arc<Table>> for IndexSize {
    /// However large an index is, it is kept: loading it for every job would cost more.
    fn weight(&self, _: &TableVersion, table: &Arc<Table>) -> u64 {
        table.memory_bytes().clamp(CACHED_INDEX_BYTES / CACHED_INDEXES as u64, CACHED_INDEX_BYTES / 3)
    }
}

pub(crate) fn index_name(version: TableVersion) -> String {
    format!("{INDEXES}/{version}")
}

/// Indexing can take minutes, and mostly waits for files, so it takes no thread from the pool.
async fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|error| Failure::Permanent(format!("cannot index the table: {error}")))?
}
