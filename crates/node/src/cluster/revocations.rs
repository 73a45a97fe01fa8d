//! Copies revocations to the shared store, as empty objects: `cluster-ID/revoked-tokens/TOKEN-ID`.
//!
//! Every other token is lost with the metadata store, but the nodes' settings bring the first one back. And a node that is
//! cut off from the metadata store hears of revocations only here.
//!
//! Invariant: a token that a cluster has revoked becomes the first token of no later cluster on the same store.

use std::collections::BTreeSet;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::shared::SharedStore;

use super::rollback::is_cluster_folder;

const PREFIX: &str = "revoked-tokens";

/// The revocations that outlive the metadata store.
#[derive(Clone)]
pub struct Revocations {
    pub(crate) root: SharedStore,
    /// This cluster's part of `root`.
    pub(crate) own: SharedStore,
    /// The same, for reads that must not wait for the metadata store.
    pub(crate) unwitnessed: SharedStore,
}

impl Revocations {
    /// Records that this cluster has revoked the token with this id. Safe to repeat.
    pub async fn record(&self, id: &str) -> Result<(), Failure> {
        self.own.unless_away(self.own.put(&key_of(id), Bytes::new())).await
    }

    /// The ids that this cluster has recorded.
    pub async fn list(&self) -> Result<BTreeSet<String>, Failure> {
        let keys = self.unwitnessed.list(PREFIX).await?;
        Ok(keys.iter().filter_map(|key| key.rsplit('/').next()).map(str::to_owned).collect())
    }

    /// Whether any cluster on this store has recorded that. One whose folder is closed to this node is a stranger's.
    pub async fn has(&self, id: &str) -> Result<bool, Failure> {
        for folder in self.root.list_prefixes("").await?.iter().filter(|folder| is_cluster_folder(folder)) {
            if self.root.below(folder)?.holds_unless_closed(&key_of(id)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn key_of(id: &str) -> String {
    format!("{PREFIX}/{id}")
}
