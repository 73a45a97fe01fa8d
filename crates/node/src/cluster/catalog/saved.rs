//! Stores the views and tables that users save, and looks them up.
//!
//! A relation's contents are in the shared store, below `saved/ID`. A table also has an entry, under a private name
//! made from its id, and so has an index and a sample like an added one. The [`Directory`] gives ids their users' names.
//!
//! Invariant: a relation's contents are stored before the directory has its id, and never change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firstlight_model::api::{Column, Continuation, TableSummary};
use firstlight_model::saved::{RelationKind, SAVED, SavedId, SavedSummary, Session, View};
use firstlight_model::stored::{decode, encode};
use firstlight_model::{Failure, TableVersion};
use firstlight_storage::meta::{Put, Version};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::directory::{Directory, Saved};
use super::lookup::LatestTables;
use super::names::{private_name, saved_id_in};
use super::{Catalog, PREFIX};

const DIRECTORY_KEY: &str = "saved/directory";

/// A query may read this many views, directly or through others.
const VIEWS_MAX: usize = 200;
const READS_AT_ONCE: usize = 16;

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
                latest.has_drafts |= temporary.is_some() || session.has_uncommitted(saved.id);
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

    async fn saved_table(self: &Arc<Self>, id: SavedId) -> Result<LatestTables, Failure> {
        self.open_saved(id).boxed().await?;
        self.latest(vec![private_name(id)]).await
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

    /// What a listing says of a saved relation. `None` if it has just been deleted.
    pub(crate) async fn saved_summary(&self, name: &str, saved: &Saved) -> Result<Option<TableSummary>, Failure> {
        let (name, owner, id) = (name.to_owned(), saved.owner.clone(), Some(saved.id.to_string()));
        if saved.kind == RelationKind::Table {
            let summary = self.entry(&private_name(saved.id)).await?.map(|entry| entry.into_summary());
            let (path, saved) = (self.saved_folder(saved.id), Some(SavedSummary { owner, view: None }));
            return Ok(summary.map(|summary| TableSummary { name, id, path, source: None, saved, ..summary }));
        }
        // A view that is lost must still be listed, so that it can be found and dropped.
        let view = match self.view(saved.id).await {
            Err(Failure::Permanent(_) | Failure::Damaged(_)) => None,
            view => Some(view?),
        };
        let (sql, columns) = view.map(|view| (view.sql.clone(), view.columns.clone())).unwrap_or_default();
        let columns = columns.into_iter().map(|(name, sql_type)| Column { name, sql_type }).collect();
        let saved = Some(SavedSummary { owner, view: Some(sql) });
        Ok(Some(TableSummary { name, id, format: "view".to_owned(), columns, saved, ..TableSummary::default() }))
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

/// Nor may a session's own table, or any other, stand in for the stream that continues an added one.
fn refuse_hidden_continuations(latest: &LatestTables, session: &Session) -> Result<(), Failure> {
    let streams =
        latest.tables.iter().filter_map(|(name, table)| Some((name, table.definition().continuation.as_ref()?)));
    for (name, Continuation { stream, .. }) in streams {
        if session.temporary(stream).is_some() {
            return Err(Failure::Permanent(format!(
                "Not supported: {name} is continued by {stream}, which is a temporary name in this session; drop that first"
            )));
        }
        if !latest.is_of_stream(stream) {
            return Err(Failure::Permanent(format!(
                "The stream {stream}, which continues {name}, is gone; create it again, or add {name} with --reset"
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
