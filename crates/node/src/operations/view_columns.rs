//! Gives the views in a listing the columns that they have now. Clients such as pandas convert values to the listed types.
//!
//! Invariant: a view's columns are reused only while every table and view below it has the same id, version and columns.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use firstlight_model::Failure;
use firstlight_model::api::{Column, TableSummary};
use firstlight_model::saved::{SavedId, Session};
use futures::{FutureExt, StreamExt, stream};
use quick_cache::sync::Cache;

use super::planning::Planner;

/// More than a cluster may have.
const CACHED_VIEWS: usize = 8192;
const VIEWS_AT_ONCE: usize = 4;

/// Plans views, to learn their columns.
pub(crate) struct ViewColumns {
    planner: Arc<Planner>,
    /// By a digest of all that the view reads.
    known: Cache<blake3::Hash, Vec<Column>>,
}

impl ViewColumns {
    pub(crate) fn new(planner: Arc<Planner>) -> ViewColumns {
        ViewColumns { planner, known: Cache::new(CACHED_VIEWS) }
    }

    /// Updates the views among `relations`. `visible` has what their names may stand for, and in it a later relation hides an
    /// earlier one. A view that cannot be planned cannot be read either, and keeps the columns that it was made with.
    pub(crate) async fn update(
        &self,
        user: &str,
        session: &Session,
        relations: &mut [TableSummary],
        visible: &[TableSummary],
    ) {
        let by_name = HashMap::from_iter(visible.iter().map(|relation| (relation.name.as_str(), relation)));
        let mut updates = Vec::new();
        for view in relations.iter_mut().filter(|relation| view_id(relation).is_some()) {
            let update = async {
                if let Ok(columns) = self.columns_of(user, session, &view.name, &by_name).await {
                    view.columns = columns;
                }
            };
            updates.push(update.boxed());
        }
        stream::iter(updates).buffer_unordered(VIEWS_AT_ONCE).collect::<()>().boxed().await;
    }

    async fn columns_of(
        &self,
        user: &str,
        session: &Session,
        view: &str,
        visible: &HashMap<&str, &TableSummary>,
    ) -> Result<Vec<Column>, Failure> {
        let describe = async {
            Ok(self.planner.describe(user, session, format!("SELECT * FROM \"{view}\"")).boxed().await?.columns)
        };
        match self.digest_below(view, visible).await? {
            Some(digest) => self.known.get_or_insert_async(&digest, describe).await,
            None => describe.await,
        }
    }

    /// `None` if the view reads something that is not listed, such as a table of windows.
    async fn digest_below(
        &self,
        view: &str,
        visible: &HashMap<&str, &TableSummary>,
    ) -> Result<Option<blake3::Hash>, Failure> {
        let (mut below, mut wanted) = (BTreeMap::new(), vec![view.to_owned()]);
        while let Some(name) = wanted.pop() {
            let Some(relation) = visible.get(name.as_str()) else { return Ok(None) };
            let state = (&relation.id, relation.source.as_ref().map(|source| &source.version), &relation.columns);
            if below.insert(name, state).is_none()
                && let Some(id) = view_id(relation)
            {
                wanted.extend(self.planner.catalog.view(id).await?.reads.iter().cloned());
            }
        }
        Ok(Some(blake3::hash(&serde_json::to_vec(&(view, below)).expect("plain data always serialises"))))
    }
}

fn view_id(relation: &TableSummary) -> Option<SavedId> {
    relation.saved.as_ref()?.view.as_ref()?;
    u64::from_str_radix(relation.id.as_ref()?, 16).ok().map(SavedId)
}
