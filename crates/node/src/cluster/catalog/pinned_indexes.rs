//! Keeps, for the jobs that pin a segment of a sample, a copy of its index that is apart from the sample.
//!
//! A sample is derived data, and a job can draw any of its blocks from the table again. But only the index says which
//! rows each of the job's chunks has, so it is part of the plan, though too large to store with each.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::{Failure, Plan, SegmentId, TableVersion};
use firstlight_storage::shared::SharedStore;

use super::{Catalog, index_name};
use crate::cluster::blobs;

/// Where the copies are in the shared store.
pub(crate) const PINNED_INDEXES: &str = "pinned-indexes";

/// A submit waits this long for a copy, which is then finished in the background.
const COPY_WAIT_MAX: Duration = Duration::from_secs(2);

/// The blob name of the jobs' copy of a segment's index.
pub(crate) fn pinned_index_name(index: TableVersion) -> String {
    format!("{PINNED_INDEXES}/{index}")
}

impl Catalog {
    /// Sees that each segment which `plan` pins has its copy. A node looks only once for each, and no job fails for it.
    /// Returns `false` if an index turns out to be lost. A plan that is made after that does without the sample.
    pub(crate) async fn copy_pinned_indexes(self: &Arc<Self>, plan: &Plan) -> bool {
        let pinned = plan.sampled.iter().chain(&plan.whole).flat_map(|table| &table.sample).copied();
        let unseen = Vec::from_iter(pinned.filter(|id| self.copied_segments.get(id).is_none()));
        if unseen.is_empty() {
            return true;
        }
        unseen.iter().for_each(|&id| self.copied_segments.insert(id, ()));
        let (this, to_copy) = (self.clone(), unseen.clone());
        let copying = tokio::spawn(async move {
            for id in to_copy {
                match copy_index(&this.store, id).await {
                    Ok(true) => {}
                    Ok(false) => _ = this.lost_segments.lock().insert(id),
                    Err(failure) => {
                        tracing::warn!(%failure, "cannot copy the index of a table's sample");
                        this.copied_segments.remove(&id);
                    }
                }
            }
        });
        // On a large cluster most submits are their node's first with some segment, and peers have the index meanwhile.
        if !self.relay.is_in_use() {
            _ = self.store.unless_away(async { Ok(tokio::time::timeout(COPY_WAIT_MAX, copying).await) }).await;
        }
        !unseen.iter().any(|id| self.lost_segments.lock().contains(id))
    }
}

/// Returns whether there is a copy now.
async fn copy_index(store: &SharedStore, id: SegmentId) -> Result<bool, Failure> {
    let name = pinned_index_name(id.index);
    if store.list(&name).await?.is_empty() {
        match blobs::get_twice(store, &index_name(id.index)).await {
            Ok(Some(bytes)) => blobs::put(store, &name, bytes).await?,
            Ok(None) | Err(Failure::Damaged(_)) => return Ok(false),
            Err(failure) => return Err(failure),
        }
    }
    Ok(true)
}
