//! Stores tables' indexes in the shared store, and loads the versions that jobs have pinned.
//!
//! Invariant: an index is immutable, and is stored before the catalog points at it. So a job that has pinned a version
//! can always load it, and a node's cached copy never goes stale.

use std::sync::Arc;

use firstlight_model::stored::decode;
use firstlight_model::{Failure, PinnedTable, TableVersion};
use firstlight_sql::Tables;
use firstlight_storage::streams::TableSnapshot;
use firstlight_storage::tables::Table;
use futures::future::try_join_all;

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
        self.indexes.get_or_insert_async(&(pin.version, pin.sample.clone()), load).await
    }

    /// This version of a table's files, with no sample.
    pub(super) async fn files_of(&self, name: &str, version: TableVersion) -> Result<Arc<Table>, Failure> {
        self.indexes.get_or_insert_async(&(version, Vec::new()), self.load_index(name, version)).await
    }

    /// Which of a stream's files and chunks a version is made of. `None` if it is not a version of a stream's table.
    pub(crate) async fn table_snapshot(&self, version: TableVersion) -> Result<Option<TableSnapshot>, Failure> {
        let bytes = match self.indexes.get(&(version, Vec::new())) {
            Some(table) => Some(table.to_bytes()),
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
        Ok(self.attach_caches(match TableSnapshot::from_bytes(&bytes)? {
            Some(recipe) => self.streams.table(&recipe).await?,
            None => run_blocking(move || Table::from_bytes(&bytes)).await?,
        }))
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
