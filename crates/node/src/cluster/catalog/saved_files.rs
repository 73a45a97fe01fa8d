//! A saved table's files: sealing them, indexing them, and deleting them.
//!
//! The files are below `saved/ID/rows` in the shared store, and their [`FileList`] is both `saved/ID/files` and part of the
//! index. Either is made again if it is lost.
//!
//! Invariant: once a table's entry has the digest of its list, every later version has just those files and bytes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::api::{SampleOptions, SampleState, TableDefinition, TableSummary};
use firstlight_model::saved::{ColumnMeanings, RelationKind, SAVED, SavedId};
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, TableVersion};
use firstlight_storage::meta::Put;
use firstlight_storage::tables::{FileList, Table, root_of};

use super::names::{private_name, saved_id_in};
use super::sample_record::SampleRecord;
use super::source_record::SourceRecord;
use super::{Catalog, CatalogEntry, PREFIX, run_blocking};

/// Ends a warning that a table has kept from the answer that it was saved from.
const WHEN_SAVED: &str = " (That was when a table which this query reads was saved.)";

impl Catalog {
    /// The folder of a saved table's files, as a table's path or a job's output names it.
    pub(crate) fn saved_folder(&self, id: SavedId) -> String {
        self.store.location_of(&id.rows_key())
    }

    pub(crate) async fn store_saved_file(&self, id: SavedId, name: &str, bytes: Vec<u8>) -> Result<(), Failure> {
        self.store.put_file(&format!("{}/{name}", id.rows_key()), bytes.into()).await
    }

    /// Keeps with a new table the warnings of the answer that it is saved from, so that every query of it has them.
    pub(crate) async fn store_caveats(&self, id: SavedId, warnings: &[String], skipped: u64) -> Result<(), Failure> {
        let skipped = (skipped > 0).then(|| format!("{skipped} bad records were skipped."));
        let dated = |it: &String| if it.ends_with(WHEN_SAVED) { it.clone() } else { format!("{it}{WHEN_SAVED}") };
        let caveats = BTreeSet::from_iter(warnings.iter().chain(&skipped).map(dated));
        if caveats.is_empty() { Ok(()) } else { self.store.put(&caveats_key(id), encode(&caveats)).await }
    }

    /// Those warnings. A table that has an `entry` has them there too.
    async fn caveats(&self, id: SavedId, entry: Option<&CatalogEntry>) -> Result<Vec<String>, Failure> {
        match entry {
            Some(entry) => Ok(entry.source.warnings.iter().filter(|it| it.ends_with(WHEN_SAVED)).cloned().collect()),
            None => self.store.get(&caveats_key(id)).await?.map_or(Ok(Vec::new()), |stored| decode(&stored)),
        }
    }

    /// Keeps with a new table what its columns' types leave unsaid. Its list of files takes that in.
    pub(crate) async fn store_meanings(&self, id: SavedId, meanings: &ColumnMeanings) -> Result<(), Failure> {
        if meanings.is_empty() { Ok(()) } else { self.store.put(&meanings_key(id), encode(meanings)).await }
    }

    /// Seals and indexes the files of a new table, unless that has been done. `reading` says how to read them.
    pub(crate) async fn index_saved(
        self: &Arc<Self>,
        id: SavedId,
        reading: TableDefinition,
    ) -> Result<TableSummary, Failure> {
        Ok(self.make_index(id, Some(reading), None).await?.ok_or_else(collected)?.summary)
    }

    /// A saved table that has been indexed, without its sample.
    pub(crate) async fn saved_files(&self, id: SavedId) -> Result<Arc<Table>, Failure> {
        let name = private_name(id);
        self.files_of(&name, self.entry(&name).await?.ok_or_else(collected)?.version).await
    }

    /// Makes a saved table fit to be read: seals it if an earlier release saved it, and replaces an index that is lost or
    /// outdated.
    pub(super) async fn open_saved(self: &Arc<Self>, id: SavedId) -> Result<(), Failure> {
        let name = private_name(id);
        let Some(entry) = self.entry(&name).await? else { return Ok(()) };
        let table = unless_lost(self.files_of(&name, entry.version).await)?;
        if entry.source.files_digest.is_none() || table.is_none_or(|table| table.is_outdated()) {
            self.make_index(id, None, Some(entry.version)).await?;
        }
        Ok(())
    }

    /// Like [`Catalog::open_saved`], but also stores the index again if only this node's cache still has it, and gives a
    /// failed sample another try. It does nothing unless `name` is that of a saved table.
    pub(crate) async fn repair_saved(self: &Arc<Self>, name: &str) -> Result<(), Failure> {
        let Some(saved) = self.directory().await?.1.named.remove(&name.to_lowercase()) else { return Ok(()) };
        self.open_saved(saved.id).await?;
        let Some(entry) = self.entry(&private_name(saved.id)).await? else { return Ok(()) };
        let has_failed = entry.sample_summary().is_some_and(|sample| sample.state == SampleState::Failed);
        if unless_lost(Box::pin(self.read_index(name, entry.version)).await)?.is_none() || has_failed {
            self.make_index(saved.id, None, Some(entry.version)).await?;
        }
        Ok(())
    }

    /// The migration to format 6. A table whose files are not as they were saved is passed over: its queries fail until
    /// they are restored, and the first one after that seals it.
    pub(crate) async fn seal_saved_tables(self: &Arc<Self>) -> Result<(), Failure> {
        let directory = self.directory().await?.1;
        let tables = directory.relations().filter(|saved| saved.kind == RelationKind::Table);
        for id in Vec::from_iter(tables.map(|saved| saved.id)) {
            match self.open_saved(id).await {
                Err(Failure::Permanent(why)) => tracing::warn!(why, "cannot seal a saved table"),
                sealed => sealed?,
            }
        }
        Ok(())
    }

    /// Indexes again the saved table whose index of this `version` is lost, for a job that has pinned it. `None` if the
    /// version is no saved table's.
    pub(super) async fn recompute_index(&self, name: &str, version: TableVersion) -> Result<Option<Table>, Failure> {
        let listing = self.meta.list(PREFIX).await?;
        let mut entries = listing.values().filter_map(|entry| decode::<CatalogEntry>(&entry.value).ok());
        let Some(entry) = entries.find(|it| it.version == version && it.source.files_digest.is_some()) else {
            return Ok(None);
        };
        let Some(id) = saved_id_in(&entry.summary.name) else { return Ok(None) };
        let table = self.sealed_table(id, TableDefinition::default(), Some(&entry), None).await?;
        if table.version() != version {
            return Err(Failure::Permanent(format!(
                "the index of table {name} is lost from the store; `firstlight table wait {name}` makes it again"
            )));
        }
        Ok(Some(table))
    }

    /// Gives a table an index, unless it has a sealed one other than the `faulty` version. Only a table that is new, and so
    /// comes with its `reading`, may have no entry yet.
    async fn make_index(
        self: &Arc<Self>,
        id: SavedId,
        reading: Option<TableDefinition>,
        faulty: Option<TableVersion>,
    ) -> Result<Option<CatalogEntry>, Failure> {
        let (this, name, key) = (self.clone(), private_name(id), format!("{id} {faulty:?}"));
        let work = async move {
            loop {
                let former = this.entry(&name).await?;
                let index = match &former {
                    None if reading.is_none() => return Ok(None),
                    None => None,
                    Some(it) if it.source.files_digest.is_some() && Some(it.version) != faulty => return Ok(former),
                    Some(it) => unless_lost(this.files_of(&name, it.version).await)?,
                };
                let table = this.sealed_table(id, reading.clone().unwrap_or_default(), former.as_ref(), index).await?;
                let table = this.store_index(table).await?;
                let mut source = SourceRecord::of_saved(&table);
                source.warnings.extend(this.caveats(id, former.as_ref()).await?);
                if let Some(entry) = this.publish_index(&name, &table, &source, former.as_ref()).await? {
                    return Ok(Some(entry));
                }
            }
        };
        self.sealings.run(&key, Box::pin(work)).await
    }

    /// Points a table's entry at `table`. `None` if another node has replaced or deleted the `former` version meanwhile.
    async fn publish_index(
        &self,
        name: &str,
        table: &Arc<Table>,
        source: &SourceRecord,
        former: Option<&CatalogEntry>,
    ) -> Result<Option<CatalogEntry>, Failure> {
        // The entry also changes with the table's sample.
        loop {
            let (version, stored) = self.stored_entry(name).await?.unzip();
            if stored.as_ref().map(|it| it.generation) != former.map(|it| it.generation) {
                return Ok(None);
            }
            // The indexes of its sample may be lost too, which this node's cache would hide.
            let samples = stored.iter().flat_map(|stored| stored.sample.iter().chain(&stored.ids.samples));
            samples.flat_map(SampleRecord::segments).for_each(|id| drop(self.segments.remove(&id)));
            let sampling =
                stored.as_ref().map_or_else(SampleOptions::default, |it| SampleRecord::options_of(it.sample.as_ref()));
            let entry = self.entry_for(name, table, &sampling, None, stored, source.clone()).await?;
            if self.swap_entry(name, version, &entry).await? != Put::Conflict {
                return Ok(Some(entry));
            }
        }
    }

    /// Indexes a table from its list of files, which is made if there is none. It may have an `entry` and an `index` already.
    async fn sealed_table(
        &self,
        id: SavedId,
        reading: TableDefinition,
        entry: Option<&CatalogEntry>,
        index: Option<Arc<Table>>,
    ) -> Result<Table, Failure> {
        let digest = entry.and_then(|entry| entry.source.files_digest);
        let mut stored = None;
        // An inherited table has a list before it has an entry.
        if digest.is_some() || entry.is_none() {
            let bytes = unless_lost(self.store.get(&list_key(id)).await)?.flatten();
            stored = bytes
                .and_then(|it| decode::<Arc<FileList>>(&it).ok())
                .filter(|it| digest.is_none_or(|digest| it.digest() == digest));
        }
        let (store, is_stored) = (self.store.clone(), stored.is_some());
        let reading = entry.and_then(|entry| entry.source.definition.clone()).unwrap_or(reading);
        let altered = Failure::Permanent(format!(
            "the files in {} are not those that were saved: restore them from a backup, and move any others away",
            self.saved_folder(id)
        ));
        let marker = match entry {
            None => self.store.get_file(&format!("{}/_SUCCESS", id.rows_key())).await?,
            Some(_) => Bytes::new(),
        };
        let is_sealed = is_stored || index.as_ref().is_some_and(|it| it.file_list().is_some());
        let meanings = if is_sealed { None } else { self.store.get(&meanings_key(id)).await? };
        let meanings = meanings.map(|stored| decode(&stored)).transpose()?.unwrap_or_default();
        let indexed = run_blocking(move || {
            let list = match stored.or_else(|| index.as_ref()?.file_list().cloned()) {
                Some(list) => list,
                None => Arc::new(FileList::seal(&store, id.rows_key(), reading, meanings, index.as_deref(), &marker)?),
            };
            Ok((list.index(&store, index.as_deref())?, list))
        });
        let (table, list) = match indexed.await {
            // A store that is not mounted, or an old copy of it, seems to lack the files.
            Err(failure @ Failure::Permanent(_)) => return self.store.confirm(&[]).await.and(Err(failure)),
            indexed => indexed?,
        };
        let size = |summary: &TableSummary| (summary.files, summary.bytes, summary.rows);
        let is_as_saved = match digest {
            Some(digest) => digest == list.digest(),
            None => entry.is_none_or(|entry| size(&entry.summary) == size(&table.summary(""))),
        };
        if !is_as_saved {
            return Err(altered);
        }
        if !is_stored {
            // A job writes its parts by their paths, and so perhaps to a copy of the store.
            self.store.confirm(&list.keys()).await?;
            self.store.put(&list_key(id), encode(&list)).await?;
        }
        Ok(table)
    }

    /// Refuses to add a table whose files would be deleted with a saved one.
    pub(crate) async fn check_path_to_add(&self, path: &str) -> Result<(), Failure> {
        if self.below_saved(vec![path.to_owned()]).await?.is_empty() {
            return Ok(());
        }
        Err(Failure::Permanent(format!(
            "{path} holds a saved table's files, which are deleted once that is dropped: copy them elsewhere, and add the copy"
        )))
    }

    /// Deletes all that is stored for an id which the directory will never have again. Files that an earlier release let
    /// somebody add as a table stay until that is dropped.
    pub(crate) async fn delete_saved(&self, id: SavedId) -> Result<(), Failure> {
        self.remove(&private_name(id), None).await?;
        let added = self.added_tables().await?.into_iter().filter(|table| saved_id_in(&table.name).is_none());
        let (paths, folder) = (Vec::from_iter(added.map(|table| table.path)), id.to_string());
        // An id is random, so a path that has it means these files, even if the store has been moved since.
        let is_named = paths.iter().any(|path| path.contains(&format!("/{SAVED}/{folder}")));
        let reaches = |root: &PathBuf| root.as_os_str().is_empty() || root.starts_with(&folder);
        if !is_named && !self.below_saved(paths).await?.iter().any(reaches) {
            self.store.delete_prefix(&format!("{SAVED}/{id}")).await?;
        }
        self.forget_dropped(id).await
    }

    /// Those of these tables' `paths` that lead into the folder of saved relations, relative to that.
    async fn below_saved(&self, paths: Vec<String>) -> Result<Vec<PathBuf>, Failure> {
        let saved = self.store.location_of(SAVED);
        run_blocking(move || {
            let resolve = |path: &str| Path::new(path).canonicalize().unwrap_or_else(|_| path.into());
            let saved = resolve(&saved);
            Ok(paths
                .iter()
                .filter_map(|path| Some(resolve(root_of(path)).strip_prefix(&saved).ok()?.to_owned()))
                .collect())
        })
        .await
    }
}

fn caveats_key(id: SavedId) -> String {
    format!("{SAVED}/{id}/caveats")
}

fn meanings_key(id: SavedId) -> String {
    format!("{SAVED}/{id}/meanings")
}

pub(super) fn list_key(id: SavedId) -> String {
    format!("{SAVED}/{id}/files")
}

/// `None` for an object that is gone or damaged.
fn unless_lost<T>(read: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match read {
        Err(Failure::Permanent(_) | Failure::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

fn collected() -> Failure {
    Failure::Permanent("the table took too long to save; try again".to_owned())
}
