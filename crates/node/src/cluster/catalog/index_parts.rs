//! Stores and loads the parts of large tables' indexes, which versions share.
//!
//! Invariant: a part is stored before any root that lists it, and is kept for as long as such a root is pinned.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::tables::{IndexRoot, Part, PartId};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::mpsc;

use super::{IndexRelay, run_blocking};
use crate::cluster::blobs;

/// Where the parts are in the shared store.
pub(crate) const INDEX_PARTS: &str = "index-parts";

const REQUESTS_AT_ONCE: usize = 16;
const REMEMBERED_ROOTS: usize = 1 << 16;

pub(crate) struct IndexParts {
    relay: Arc<IndexRelay>,
    /// The parts that some version on this node holds.
    loaded: Mutex<HashMap<PartId, Weak<Part>>>,
    /// The blobs that are known to list no parts, which garbage collection need not read again.
    whole_indexes: Cache<String, ()>,
}

impl IndexParts {
    pub(super) fn new(relay: Arc<IndexRelay>) -> IndexParts {
        IndexParts { relay, loaded: Mutex::default(), whole_indexes: Cache::new(REMEMBERED_ROOTS) }
    }

    /// Stores those of `parts` that are not among the `stored` ones.
    pub(super) async fn store(&self, parts: &[Arc<Part>], stored: &[Arc<Part>]) -> Result<(), Failure> {
        let stored = HashSet::<_>::from_iter(stored.iter().map(|part| part.id()));
        let put = async |part: Arc<Part>| {
            let name = part_name(part.id());
            self.relay.put(&name, run_blocking(move || Ok(part.to_bytes())).await?).await
        };
        several_at_once(parts.iter().filter(|part| !stored.contains(&part.id())).cloned().map(put).collect()).await?;
        self.share(parts);
        Ok(())
    }

    /// These parts of the index of `table`, from memory or else from the store.
    pub(super) async fn load(&self, table: &str, ids: &[PartId]) -> Result<Vec<Arc<Part>>, Failure> {
        let (mut parts, mut missing) = (Vec::new(), Vec::new());
        for id in ids {
            let loaded = self.loaded.lock().get(id).and_then(Weak::upgrade);
            missing.extend(loaded.is_none().then_some(*id));
            parts.extend(loaded);
        }
        // One thread decodes them all. Each thread has huge pages of its own, which parts would pin for as long as they live.
        let (sender, mut fetched) = mpsc::channel::<Bytes>(REQUESTS_AT_ONCE);
        let fetched = std::iter::from_fn(move || fetched.blocking_recv());
        let decode = run_blocking(move || fetched.map(|bytes| Part::from_bytes(&bytes)).collect());
        let fetch = async move {
            let get = async |id: PartId| {
                // If the decoder has gone, its own failure is the one to report.
                _ = sender.send(read_index_blob(&self.relay, table, &part_name(id)).await?).await;
                Ok(())
            };
            several_at_once(missing.into_iter().map(get).collect()).await
        };
        let (decoded, _): (Vec<Part>, _) = tokio::try_join!(decode, fetch)?;
        parts.extend(decoded.into_iter().map(Arc::new));
        self.share(&parts);
        Ok(parts)
    }

    /// The blob names of the parts that the blobs called `roots` list.
    pub(crate) async fn listed_by(&self, roots: Vec<String>) -> Result<Vec<String>, Failure> {
        let listed = Mutex::new(HashSet::new());
        let read = async |root: String| {
            let parts = match blobs::get_twice(self.relay.store(), &root).await {
                // No node can load this version again, with or without its parts.
                Ok(None) | Err(Failure::Damaged(_)) => return Ok(()),
                Ok(Some(bytes)) => IndexRoot::parts_beside(&bytes)?,
                Err(failure) => return Err(failure),
            };
            if parts.is_empty() {
                self.whole_indexes.insert(root, ());
            }
            listed.lock().extend(parts);
            Ok(())
        };
        several_at_once(roots.into_iter().filter(|root| self.whole_indexes.get(root).is_none()).map(read).collect())
            .await?;
        Ok(listed.into_inner().into_iter().map(part_name).collect())
    }

    fn share(&self, parts: &[Arc<Part>]) {
        if !parts.is_empty() {
            let mut loaded = self.loaded.lock();
            loaded.retain(|_, part| part.strong_count() > 0);
            loaded.extend(parts.iter().map(|part| (part.id(), Arc::downgrade(part))));
        }
    }
}

/// Reads the root or a part of the index of `table`.
pub(super) async fn read_index_blob(relay: &IndexRelay, table: &str, blob: &str) -> Result<Bytes, Failure> {
    let lost = |how| {
        Failure::Permanent(format!("the index of table {table} is {how} the store; run `firstlight table add` again"))
    };
    match relay.get(blob).await {
        Err(Failure::Damaged(_)) => Err(lost("damaged in")),
        read => read?.ok_or_else(|| lost("gone from")),
    }
}

async fn several_at_once<T>(requests: Vec<impl Future<Output = Result<T, Failure>>>) -> Result<Vec<T>, Failure> {
    stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
}

fn part_name(id: PartId) -> String {
    format!("{INDEX_PARTS}/{id}")
}
