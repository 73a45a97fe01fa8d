//! Copies revocations to the shared store, as empty objects: `cluster-ID/revoked-tokens/TOKEN-ID`.
//!
//! Every other token is lost with the metadata store, but the nodes' settings bring the first one back.
//!
//! Invariant: a token that a cluster has revoked becomes the first token of no later cluster on the same store.

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::shared::SharedStore;

use super::rollback::is_cluster_folder;

/// The revocations that outlive the metadata store.
#[derive(Clone)]
pub struct Revocations {
    pub(crate) root: SharedStore,
    /// This cluster's part of `root`.
    pub(crate) own: SharedStore,
}

impl Revocations {
    /// Records that this cluster has revoked the token with this id. Safe to repeat.
    pub async fn record(&self, id: &str) -> Result<(), Failure> {
        self.own.unless_away(self.own.put(&key_of(id), Bytes::new())).await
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
    format!("revoked-tokens/{id}")
}
