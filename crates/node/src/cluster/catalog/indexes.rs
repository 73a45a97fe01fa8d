//! Stores tables' indexes in the shared store, and loads the versions that jobs have pinned.
//!
//! Invariant: an index is immutable, and is stored before the catalog points at it. So a job that has pinned a version
//! can always load it, and a node's cached copy never goes stale.

use std::sync::Arc;

use firstlight_model::stored::decode;
use firstlight_model::{Failure, PinnedTable, TableVersion};
use firstlight_sql::Tables;
use firstlight_storage::streams::TableSnapshot;
use firstlight_storage::tables::{IndexRoot, Occasion, Part, Table, source_of};
use futures::FutureExt;
use futures::future::try_join_all;

use super::caches::IndexKey;
use super::index_parts::read_index_blob;
use super::source_record::SourceRecord;
use super::{Catalog, CatalogEntry, PREFIX};
use crate::cluster::blobs;

/// Where indexes are in the shared store.
pub(crate) const INDEXES: &str = "indexes";

impl Catalog {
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
        self.cached((pin.version, pin.sample.clone()), Box::pin(load)).await
    }

    /// This version of a table's files, with no sample.
    pub(super) async fn files_of(&self, name: &str, version: TableVersion) -> Result<Arc<Table>, Failure> {
        self.cached((version, Vec::new()), Box::pin(self.load_index(name, version))).await
    }

    /// Which of a stream's files and chunks a version is made of. `None` if it is not a version of a stream's table.
    pub(crate) async fn table_snapshot(&self, version: TableVersion) -> Result<Option<TableSnapshot>, Failure> {
        let bytes = match self.indexes.get(&(version, Vec::new())) {
            Some(table) => table.recipe(),
            None => blobs::get(&self.store, &index_name(version)).await?,
        };
        bytes.map_or(Ok(None), |bytes| TableSnapshot::from_bytes(&bytes))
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

    /// The blob names of the indexes that the catalog points at.
    pub(crate) async fn indexes_in_use(&self) -> Result<Vec<String>, Failure> {
        let entries = self.meta.list(PREFIX).await?;
        entries.values().map(|entry| Ok(index_name(decode::<CatalogEntry>(&entry.value)?.version))).collect()
    }

    /// Stores a table's index, so that any node can load this version, and caches it here.
    pub(super) async fn store_index(&self, table: Table) -> Result<Arc<Table>, Failure> {
        self.store_successor(table, &[]).await
    }

    /// The same, given the `stored` parts of a version that stays pinned until this one is.
    pub(super) async fn store_successor(&self, table: Table, stored: &[Arc<Part>]) -> Result<Arc<Table>, Failure> {
        let table = self.write_index(table, stored).await?;
        self.indexes.get_or_insert_async(&(table.version(), Vec::new()), async { Ok(self.attach_caches(table)) }).await
    }

    async fn write_index(&self, mut table: Table, stored: &[Arc<Part>]) -> Result<Table, Failure> {
        let (root, parts) = table.to_parts();
        if !parts.is_empty() {
            Box::pin(self.index_parts.store(parts, stored)).await?;
            table = Table::from_parts(IndexRoot::from_bytes(&root)?, parts.to_vec())?;
        }
        self.relay.put(&index_name(table.version()), root).await.map(|()| table)
    }

    /// Reads an index from the store. One that is lost is made again, if the table's files still give just that one.
    async fn load_index(&self, name: &str, version: TableVersion) -> Result<Arc<Table>, Failure> {
        match self.read_index(name, version).boxed().await {
            Err(lost @ Failure::Permanent(_)) => {
                let table = match self.recompute_index(name, version).boxed().await? {
                    Some(saved) => saved,
                    None => self.index_source_again(name, version).boxed().await?.ok_or(lost)?,
                };
                Ok(self.attach_caches(self.write_index(table, &[]).boxed().await?))
            }
            read => read,
        }
    }

    /// Indexes an added table's source afresh. A version is a digest of its index, so an equal one shows that nothing has
    /// been forgotten, such as which files were held back.
    async fn index_source_again(&self, name: &str, version: TableVersion) -> Result<Option<Table>, Failure> {
        let entry = self.entry(&name.to_lowercase()).await?.filter(|entry| entry.version == version);
        let Some(SourceRecord { definition: Some(definition), options, .. }) = entry.map(|entry| entry.source) else {
            return Ok(None);
        };
        let overlaps = options.overlaps.unwrap_or_default();
        match run_blocking(move || source_of(&definition)?.snapshot(None, Occasion::Add, overlaps)).await {
            Err(failure) if failure.is_retryable() => Err(failure),
            outcome => Ok(outcome.ok().map(|snapshot| snapshot.table).filter(|table| table.version() == version)),
        }
    }

    pub(super) async fn read_index(&self, name: &str, version: TableVersion) -> Result<Arc<Table>, Failure> {
        let bytes = read_index_blob(&self.relay, name, &index_name(version)).await?;
        if let Some(recipe) = TableSnapshot::from_bytes(&bytes)? {
            return Ok(self.attach_caches(self.streams.table(&recipe).await?));
        }
        let root = run_blocking(move || IndexRoot::from_bytes(&bytes)).await?;
        let parts = Box::pin(self.index_parts.load(name, root.missing_parts())).await?;
        let table = run_blocking(move || Table::from_parts(root, parts)).await?.saved_in(&self.store);
        Ok(self.attach_caches(self.store.folder().into_iter().fold(table, Table::following_move_to)))
    }

    /// A version that this node keeps or has cached, or else what `load` gives.
    async fn cached(
        &self,
        key: IndexKey,
        load: impl Future<Output = Result<Arc<Table>, Failure>>,
    ) -> Result<Arc<Table>, Failure> {
        if let Some(table) = self.resident.lock().get(&key) {
            return Ok(table.clone());
        }
        self.indexes.get_or_insert_async(&key, load).await
    }
}

/// The name of the blob that holds a version's index.
pub(crate) fn index_name(version: TableVersion) -> String {
    format!("{INDEXES}/{version}")
}

/// Indexing can take minutes, and mostly waits for files, so it takes no thread from the pool.
pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
) -> Result<T, Failure> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|error| Failure::Permanent(format!("cannot index the table: {error}")))?
}
