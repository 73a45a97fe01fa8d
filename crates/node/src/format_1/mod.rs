//! Converts a cluster of format 1, before any node serves. Later formats need no such step, since their records are
//! [converted as they are read](firstlight_model::stored).
//!
//! | What format 1 has | What becomes of it |
//! | --- | --- |
//! | Tokens, seats, hints, and ended jobs' lines | Nothing: format 4 has them alike. |
//! | Objects, at the root of the shared store | They are copied or converted into the cluster's folder. The originals stay. |
//! | Streams | [`Streams::convert_format_1`] |
//! | Tables | They are added again, as they were defined. |
//! | Plans, ledgers, results and windows | [`jobs`] |
//!
//! Invariant: a converted record has a header, and replaces its original in one conditional write, after all that it needs is
//! stored. So every node that starts runs the conversion until one has finished it, and any may be killed.

mod jobs;
mod records;
mod rows;

use std::sync::Arc;

use chrono::Utc;
use firstlight_model::api::NewTable;
use firstlight_model::stored::{RecordReader, has_header};
use firstlight_model::{Failure, TableVersion};
use firstlight_storage::meta::MetaStore;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::Streams;
use firstlight_storage::tables::FirstIndex;

use crate::cluster::blobs;
use crate::cluster::catalog::{AddAttempt, Catalog, index_name};
use crate::cluster::versions;
use crate::jobs::hosting::FILES;
use crate::scheduler::Pool;

const TABLES: &str = "tables/";

/// Where a table's entry is kept until the table has been added again.
const SET_ASIDE: &str = "format-1/";

/// The handles that the conversion uses.
pub(crate) struct Conversion<'a> {
    pub(crate) meta: &'a MetaStore,
    /// The whole shared store.
    pub(crate) root: &'a SharedStore,
    /// The cluster's folder in it.
    pub(crate) store: &'a SharedStore,
    pub(crate) streams: &'a Streams,
    pub(crate) catalog: &'a Arc<Catalog>,
    pub(crate) pool: &'a Pool,
}

impl Conversion<'_> {
    /// Does whatever is left to do. The cluster must be closed to the release that wrote it.
    pub(crate) async fn run(&self) -> Result<(), Failure> {
        tracing::info!("converting a cluster of format 1; this copies its streams' tables");
        self.streams.convert_format_1(self.root, Utc::now().timestamp_micros()).await?;
        self.add_tables_again().await?;
        for key in self.root.list(FILES).await? {
            self.store.copy_from(self.root, &key).await?;
        }
        self.convert_jobs().await?;
        versions::end_format_1(self.meta).await
    }

    async fn add_tables_again(&self) -> Result<(), Failure> {
        let meta = self.meta;
        for (key, entry) in meta.list(TABLES).await?.iter().filter(|(_, entry)| !has_header(&entry.value)) {
            _ = meta.put_if(&format!("{SET_ASIDE}{key}"), None, entry.value.clone()).await?;
            meta.delete_if(key, entry.version).await?;
        }
        for (key, entry) in meta.list(SET_ASIDE).await? {
            let (version, name, path): (TableVersion, String, String) = RecordReader::open(&entry.value)?.take()?;
            // Another node may have finished meanwhile, and a user have dropped or replaced the table since.
            if meta.get(&key).await?.is_none() {
                continue;
            }
            match self.add_table(&name, version).await {
                Err(Failure::Permanent(why)) => {
                    tracing::error!(
                        name,
                        path,
                        why,
                        "cannot carry a table over; add it again with `firstlight table add`"
                    );
                }
                added => added?,
            }
            meta.delete_if(&key, entry.version).await?;
        }
        Ok(())
    }

    async fn add_table(&self, name: &str, version: TableVersion) -> Result<(), Failure> {
        let lost = || Failure::Permanent("its index, which says how it is read, is lost".to_owned());
        let index = FirstIndex::read(&blobs::get(self.root, &index_name(version)).await?.ok_or_else(lost)?)?;
        let table = NewTable { definition: index.definition(), ..NewTable::default() };
        let attempt = AddAttempt { id: None, replaces: Vec::new() };
        Box::pin(self.catalog.add(name, table, &attempt, || async { Ok(()) })).await.map(drop)
    }
}
