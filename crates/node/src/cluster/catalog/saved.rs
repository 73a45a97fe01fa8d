//! Stores the views and tables that users save, and looks them up.
//!
//! A relation's contents are in the shared store, below `saved/ID`. A table is also an added table, under a private name
//! made from its id, and so has an index and a sample like any other. The [`Directory`] gives ids their users' names.
//!
//! Invariant: a relation's contents are stored before the directory has its id, and never change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::{Column, Continuation, FollowOptions, NewTable, TableDefinition, TableSummary};
use firstlight_model::saved::{RelationKind, SavedId, SavedSummary, Session, View};
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, TableVersion};
use firstlight_storage::meta::{Put, Version};
use firstlight_storage::tables::Table;
use futures::{StreamExt, TryStreamExt, stream};

use super::directory::{Directory, Saved};
use super::lookup::LatestTables;
use super::names::{private_name, saved_id_in};
use super::{AddAttempt, Catalog, PREFIX};

/// Where saved relations are in the shared store.
const SAVED: &str = "saved";
const DIRECTORY_KEY: &str = "saved/directory";

/// A query may read this many views, directly or through others.
const VIEWS_MAX: usize = 200;
const READS_AT_ONCE: usize = 16;

/// A saved table's files never change, so only queries check them, as they do any small table's.
const CHECK_EVERY: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// What the names in a query stand for.
pub(crate) struct Resolved {
    pub(crate) latest: LatestTables,
    /// Each view follows those that it reads.
    pub(crate) views: Vec<(String, Arc<View>)>,
    /// The names that the query and its views read, other than views'. Some may name nothing.
    pub(crate) names: Vec<String>,
}

impl Catalog {
    /// The directory, and the version of its key. It is never deleted.
    pub(crate) async fn directory(&self) -> Result<(Option<Version>, Directory), Failure> {
        let Some(stored) = self.meta.get(DIRECTORY_KEY).await? else { return Ok((None, Directory::default())) };
        Ok((Some(stored.version), decode(&stored.value)?))
    }

    pub(crate) async fn directory_seen_by(&self, user: &str, session: &Session) -> Result<Directory, Failure> {
        self.directory().await?.1.seen_by(user, session).map_err(Failure::Permanent)
    }

    /// Replaces the directory if it is still at the `expected` version, and says whether it was.
    pub(crate) async fn swap_directory(&self, expected: Option<Version>, new: &Directory) -> Result<bool, Failure> {
        Ok(self.meta.put_if(DIRECTORY_KEY, expected, encode(new)).await? != Put::Conflict)
    }

    /// Looks up a query's names, and those in its views. A name means a temporary relation first, then an added table or a
    /// stream, and then a saved relation. So a query of added tables alone never reads the directory.
    pub(crate) async fn resolve(
        self: &Arc<Self>,
        names: &[String],
        user: &str,
        session: &Session,
    ) -> Result<Resolved, Failure> {
        let (mut latest, mut views, mut directory) = (LatestTables::default(), BTreeMap::new(), None);
        let (mut seen, mut wanted) = (BTreeSet::from_iter(names.iter().cloned()), names.to_vec());
        while !wanted.is_empty() {
            let lasting = wanted.iter().filter(|name| session.temporary(name).is_none());
            latest.extend(self.latest(lasting.cloned().collect()).await?);
            wanted.retain(|name| !latest.tables.contains_key(name) || session.temporary(name).is_some());
            for name in std::mem::take(&mut wanted) {
                let directory = match &directory {
                    Some(directory) => directory,
                    None => directory.insert(self.directory_seen_by(user, session).await?),
                };
                let temporary = directory.temporary(session, &name).map_err(Failure::Permanent)?;
                let Some(saved) = temporary.or(directory.named.get(&name)) else { continue };
                if saved.kind == RelationKind::Table {
                    latest.extend(self.saved_table(saved.id).await?.renamed(&name));
                    continue;
                }
                let view = self.view(saved.id).await?;
                if temporary.is_none() {
                    refuse_temporary_reads(&name, &view, session)?;
                }
                wanted.extend(view.reads.iter().filter(|&read| seen.insert(read.clone())).cloned());
                views.insert(name, view);
                if views.len() > VIEWS_MAX {
                    return Err(Failure::Permanent(format!("The query is too large: it reads over {VIEWS_MAX} views")));
                }
            }
        }
        refuse_hidden_continuations(&latest, session)?;
        seen.retain(|name| !views.contains_key(name));
        Ok(Resolved { latest, views: in_order_of_use(views)?, names: seen.into_iter().collect() })
    }

    /// A saved table, which is indexed again if the store has been moved.
    async fn saved_table(self: &Arc<Self>, id: SavedId) -> Result<LatestTables, Failure> {
        let Some(entry) = self.entry(&private_name(id)).await? else { return Ok(LatestTables::default()) };
        if entry.summary.path != self.saved_folder(id) {
            Box::pin(self.index_saved(id, entry.source.definition.unwrap_or_default())).await?;
        }
        self.latest(vec![private_name(id)]).await
    }

    /// The name under which the table that users call `name` is an added one.
    pub(crate) async fn added_name(&self, name: &str) -> Result<String, Failure> {
        let saved = self.directory().await?.1.named.remove(&name.to_lowercase());
        Ok(saved.map_or_else(|| name.to_owned(), |saved| private_name(saved.id)))
    }

    pub(crate) async fn view(&self, id: SavedId) -> Result<Arc<View>, Failure> {
        let load = async {
            let lost = || Failure::Permanent(format!("a view's query is lost from the store, at {SAVED}/{id}"));
            decode(&self.store.get(&view_key(id)).await?.ok_or_else(lost)?).map(Arc::new)
        };
        self.views.get_or_insert_async(&id, load).await
    }

    pub(crate) async fn store_view(&self, id: SavedId, view: &View) -> Result<(), Failure> {
        self.store.put(&view_key(id), encode(view)).await
    }

    /// The folder of a saved table's files, as a table's path or a job's output names it.
    pub(crate) fn saved_folder(&self, id: SavedId) -> String {
        self.store.location_of(&format!("{SAVED}/{id}/rows"))
    }

    pub(crate) async fn store_saved_file(&self, id: SavedId, name: &str, bytes: Vec<u8>) -> Result<(), Failure> {
        self.store.put_file(&format!("{SAVED}/{id}/rows/{name}"), bytes.into()).await
    }

    /// Indexes the files of a saved table, unless that has been done. `reading` says how to read them.
    pub(crate) async fn index_saved(&self, id: SavedId, reading: TableDefinition) -> Result<TableSummary, Failure> {
        let path = self.saved_folder(id);
        if let Some(entry) = self.entry(&private_name(id)).await?.filter(|entry| entry.summary.path == path) {
            return Ok(entry.into_summary());
        }
        let definition = TableDefinition { path, ..reading };
        let following = FollowOptions { check_every: Some(CHECK_EVERY), ..FollowOptions::default() };
        // A reset counts every file, even one that looks like a compaction of the others.
        let table = NewTable { definition, following, reset: true, ..NewTable::default() };
        self.add(&private_name(id), table, &AddAttempt { id: None, replaces: Vec::new() }, || async { Ok(()) }).await
    }

    /// A saved table that has been indexed, without its sample.
    pub(crate) async fn saved_files(&self, id: SavedId) -> Result<Arc<Table>, Failure> {
        let name = private_name(id);
        let collected = || Failure::Permanent("the table took too long to save; try again".to_owned());
        self.files_of(&name, self.entry(&name).await?.ok_or_else(collected)?.version).await
    }

    /// What a listing says of a saved relation. `None` if it has just been deleted.
    pub(crate) async fn saved_summary(&self, name: &str, saved: &Saved) -> Result<Option<TableSummary>, Failure> {
        let (name, owner) = (name.to_owned(), saved.owner.clone());
        if saved.kind == RelationKind::Table {
            let summary = self.entry(&private_name(saved.id)).await?.map(|entry| entry.into_summary());
            let saved = Some(SavedSummary { owner, view: None });
            return Ok(summary.map(|summary| TableSummary { name, source: None, saved, ..summary }));
        }
        // A view that is lost must still be listed, so that it can be found and dropped.
        let view = match self.view(saved.id).await {
            Err(Failure::Permanent(_) | Failure::Damaged(_)) => None,
            view => Some(view?),
        };
        let (sql, columns) = view.map(|view| (view.sql.clone(), view.columns.clone())).unwrap_or_default();
        let columns = columns.into_iter().map(|(name, sql_type)| Column { name, sql_type }).collect();
        let saved = Some(SavedSummary { owner, view: Some(sql) });
        Ok(Some(TableSummary { name, format: "view".to_owned(), columns, saved, ..TableSummary::default() }))
    }

    /// The summaries of these relations.
    pub(crate) async fn saved_summaries(&self, named: Vec<(String, Saved)>) -> Result<Vec<TableSummary>, Failure> {
        let summaries = stream::iter(named).map(|(name, saved)| async move { self.saved_summary(&name, &saved).await });
        let summaries: Vec<_> = summaries.buffered(READS_AT_ONCE).try_collect().await?;
        Ok(summaries.into_iter().flatten().collect())
    }

    /// The ids that have anything stored, in the directory or not. A table that is indexed has its version.
    pub(crate) async fn stored_relations(&self) -> Result<BTreeMap<SavedId, Option<TableVersion>>, Failure> {
        let folders = self.store.list_prefixes(SAVED).await?;
        let ids = folders.iter().filter_map(|folder| u64::from_str_radix(folder, 16).ok());
        let mut stored = BTreeMap::from_iter(ids.map(|id| (SavedId(id), None)));
        stored.extend(self.dropped().await?.into_iter().map(|saved| (saved.id, None)));
        for (key, entry) in self.meta.list(PREFIX).await? {
            if let Some(id) = saved_id_in(&key[PREFIX.len()..]) {
                stored.insert(id, Some(decode::<super::CatalogEntry>(&entry.value)?.version));
            }
        }
        Ok(stored)
    }

    /// Deletes all that is stored for an id which the directory will never have again.
    pub(crate) async fn delete_saved(&self, id: SavedId) -> Result<(), Failure> {
        self.remove(&private_name(id)).await?;
        self.store.delete_prefix(&format!("{SAVED}/{id}")).await?;
        self.forget_dropped(id).await
    }
}

fn view_key(id: SavedId) -> String {
    format!("{SAVED}/{id}/view")
}

/// A query has one meaning for each name, and a view that others share must not take a session's own.
pub(crate) fn refuse_temporary_reads(name: &str, view: &View, session: &Session) -> Result<(), Failure> {
    let Some(read) = view.reads.iter().find(|read| session.temporary(read).is_some()) else { return Ok(()) };
    Err(Failure::Permanent(format!(
        "Not supported: the view {name} reads {read}, which is a temporary name in this session; drop that first"
    )))
}

/// Nor may a session's own table stand in for the stream that continues an added one.
fn refuse_hidden_continuations(latest: &LatestTables, session: &Session) -> Result<(), Failure> {
    let streams =
        latest.tables.iter().filter_map(|(name, table)| Some((name, table.definition().continuation.as_ref()?)));
    for (name, Continuation { stream, .. }) in streams {
        if session.temporary(stream).is_some() {
            return Err(Failure::Permanent(format!(
                "Not supported: {name} is continued by {stream}, which is a temporary name in this session; drop that first"
            )));
        }
    }
    Ok(())
}

/// Sorts views topologically.
fn in_order_of_use(mut views: BTreeMap<String, Arc<View>>) -> Result<Vec<(String, Arc<View>)>, Failure> {
    let mut sorted = Vec::new();
    while !views.is_empty() {
        let ready = views.iter().find(|(_, view)| !view.reads.iter().any(|read| views.contains_key(read)));
        let Some(name) = ready.map(|(name, _)| name.clone()) else {
            let names = Vec::from_iter(views.into_keys()).join(", ");
            return Err(Failure::Permanent(format!("Some of these views read themselves: {names}. Replace one")));
        };
        sorted.extend(views.remove_entry(&name));
    }
    Ok(sorted)
}
