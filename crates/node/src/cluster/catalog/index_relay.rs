//! Reads and writes the blobs of indexes. On a large cluster, nodes pass them down a tree.
//!
//! Every node wants a new version's index at the same moment, and every new job waits for it. Hundreds of reads of one object
//! take a store seconds. The tree's root is the first member, to which a blob's writer gives it.
//!
//! Invariant: a blob's name is a digest of its bytes, so a peer's copy is as good as the store's. A node asks only a member with
//! a lower id, so requests never wait in a circle, and it turns to the store if that member is slow.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_protocol::is_large_cluster;
use firstlight_storage::shared::SharedStore;
use firstlight_transport::{Call, Exchange};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use tokio::time::timeout;

use crate::cluster::blobs;
use crate::cluster::membership::Membership;
use crate::cluster::wire::{PeerRequest, encode};

const FAN_OUT: usize = 8;
const NO_JOB: JobId = JobId(0);

/// After this long without the parent's reply, the store is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(400);

/// A larger blob would take several hops longer than it takes the store.
const RELAYED_BYTES_MAX: usize = 8 << 20;
const KEPT_BYTES: u64 = 16 << 20;
const KEPT_BLOBS: usize = 64;

/// This node's place in the tree, and the blobs that it has lately seen.
pub(crate) struct IndexRelay {
    store: SharedStore,
    /// Unset while the node loads its first indexes, before it joins.
    cluster: OnceLock<(Membership, Exchange)>,
    recent: Cache<String, Bytes, BlobSize>,
}

#[derive(Clone)]
struct BlobSize;

impl Weighter<String, Bytes> for BlobSize {
    fn weight(&self, name: &String, bytes: &Bytes) -> u64 {
        (name.len() + bytes.len()) as u64
    }
}

impl IndexRelay {
    pub(crate) fn new(store: SharedStore) -> IndexRelay {
        let options =
            OptionsBuilder::new().shards(1).weight_capacity(KEPT_BYTES).estimated_items_capacity(KEPT_BLOBS).build();
        let options = options.expect("the options are complete");
        let recent = Cache::with_options(options, BlobSize, DefaultHashBuilder::default(), DefaultLifecycle::default());
        IndexRelay { store, cluster: OnceLock::new(), recent }
    }

    pub(crate) fn on_joined(&self, membership: Membership, exchange: Exchange) {
        self.cluster.get_or_init(|| (membership, exchange));
    }

    /// `None` until the node has joined.
    pub(super) fn cluster(&self) -> Option<&(Membership, Exchange)> {
        self.cluster.get()
    }

    pub(super) fn store(&self) -> &SharedStore {
        &self.store
    }

    /// Stores a blob, and gives it to the root for the nodes that are about to ask.
    pub(super) async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
        blobs::put(&self.store, name, bytes.clone()).await?;
        if let Some((membership, exchange)) = self.cluster.get().filter(|_| self.is_in_use())
            && let Some(&root) = membership.members().sorted_ids().first()
            && bytes.len() <= RELAYED_BYTES_MAX
        {
            let mut call = exchange.call(root, NO_JOB, encode(&PeerRequest::NewIndexBlob { name: name.to_owned() }));
            _ = timeout(HEDGE_AFTER, async { (call.send(bytes).await, call.recv().await) }).await;
        }
        Ok(())
    }

    /// Takes a blob from its writer.
    pub(crate) async fn receive(self: Arc<Self>, name: String, mut call: Call) {
        if let Ok(Some(bytes)) = call.recv().await {
            self.recent.insert(name, bytes);
        }
    }

    /// Reads a blob. Only the store can say that there is none, or that it is damaged.
    pub(super) async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        if !self.is_in_use() {
            return Box::pin(blobs::get_twice(&self.store, name)).await;
        }
        match self.recent.get_value_or_guard_async(name).await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(guard) => Ok(Box::pin(self.fetch(name)).await?.inspect(|bytes| _ = guard.insert(bytes.clone()))),
        }
    }

    /// Answers a child, with the blob or with nothing.
    pub(crate) async fn serve(self: Arc<Self>, name: String, mut call: Call) {
        match self.get(&name).await {
            Ok(Some(bytes)) if bytes.len() <= RELAYED_BYTES_MAX => call.reply(bytes).await,
            _ => call.finish(),
        }
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.cluster.get().is_some_and(|(membership, _)| is_large_cluster(membership.members().sorted_ids().len()))
    }

    async fn fetch(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let mut of_parent = std::pin::pin!(async {
            let (membership, exchange) = self.cluster.get()?;
            let parent = parent_of(membership.id(), membership.members().sorted_ids())?;
            let request = encode(&PeerRequest::IndexBlob { name: name.to_owned() });
            exchange.call(parent, NO_JOB, request).recv().await.ok()?
        });
        let early = timeout(HEDGE_AFTER, &mut of_parent).await;
        if let Ok(Some(bytes)) = early {
            return Ok(Some(bytes));
        }
        tokio::select! {
            Some(bytes) = of_parent, if early.is_err() => Ok(Some(bytes)),
            stored = blobs::get_twice(&self.store, name) => stored,
        }
    }
}

fn parent_of(node: NodeId, members: &[NodeId]) -> Option<NodeId> {
    Some(members[members.partition_point(|&other| other < node).checked_sub(1)? / FAN_OUT])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_is_a_few_hops_below_the_first_member() {
        let members = Vec::from_iter((0..400).map(|seat| NodeId { seat, incarnation: 1 }));
        for &node in &members {
            let path = Vec::from_iter(std::iter::successors(Some(node), |&it| parent_of(it, &members)).take(9));
            assert!(path.len() <= 4 && path.last() == members.first() && path.is_sorted_by(|a, b| a > b));
        }
    }
}
