//! Detects that the metadata store has gone back in time, as when it is restored from a backup.
//!
//! Such a store would hand out epochs a second time, and has forgotten windows and records that clients were told of,
//! so no node may run on it. The shared store keeps the evidence, as a high-water mark of a heartbeat counter.
//!
//! | Where | Key | Holds |
//! | --- | --- | --- |
//! | metadata | `cluster` | the cluster's id, which its first node draws, and a count of heartbeats |
//! | shared | `cluster-ID/` | everything that this cluster stores, so clusters may share a `--store` |
//! | shared | `cluster-ID/heartbeats/COUNT` | nothing: the key is a marker that the count has been reached |
//!
//! Invariant: a marker is written only after its count is durable in the metadata store, and the count is raised only
//! while no marker is ahead of it. So a marker that is ahead proves a rollback, and it stays ahead for good.

use std::time::Duration;

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::meta::{MetaStore, Put, Version};
use firstlight_storage::retry::retry_transient;
use firstlight_storage::shared::SharedStore;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::cluster::membership::Membership;
use crate::cluster::wire::{decode, encode};

const CLUSTER_KEY: &str = "cluster";
const MARKERS: &str = "heartbeats";

/// A restore that loses less history than this may go unnoticed, if every node was killed before it.
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ClusterRecord {
    id: u64,
    heartbeats: u64,
}

/// Compares one cluster's metadata store with its shared store.
#[derive(Clone)]
pub(crate) struct RollbackDetector {
    meta: MetaStore,
    store: SharedStore,
}

impl RollbackDetector {
    /// Finds this cluster's part of the store at `root`. Fails if the metadata store has gone back in time.
    pub(crate) async fn open(meta: &MetaStore, root: &SharedStore) -> Result<RollbackDetector, Failure> {
        let (cluster, _) = retry_transient(|| read_or_create(meta)).await?;
        let detector =
            RollbackDetector { meta: meta.clone(), store: root.below(&format!("cluster-{:016x}", cluster.id))? };
        retry_transient(|| detector.check()).await?;
        Ok(detector)
    }

    /// The cluster's own part of the shared store.
    pub(crate) fn store(&self) -> &SharedStore {
        &self.store
    }

    /// Completes, with what to tell the operator, once the metadata store is known to have gone back in time.
    pub(crate) async fn detected(&self) -> Failure {
        self.meta.rolled_back().await
    }

    /// Marks all that the cluster has done so far, so that no earlier backup passes for the present.
    pub(crate) async fn beat_before_exit(&self) {
        let _at_worst_the_last_beat_stands = timeout(HEARTBEAT_PERIOD, self.beat()).await;
    }

    /// Records a heartbeat every period. Only the first member does, so the load does not grow with the cluster.
    pub(crate) async fn send_heartbeats(self, membership: Membership) {
        loop {
            if membership.is_first_member()
                && let Err(failure) = self.beat().await
            {
                tracing::debug!(%failure, "cannot record a heartbeat; will try again");
            }
            sleep(HEARTBEAT_PERIOD).await;
        }
    }

    /// Raises the count in the metadata store, and only then writes its marker.
    async fn beat(&self) -> Result<(), Failure> {
        let (markers, mut cluster, version) = self.check().await?;
        cluster.heartbeats += 1;
        // A conflict means that another node has just recorded a heartbeat, which serves as well.
        if self.meta.put_if(CLUSTER_KEY, Some(version), encode(&cluster)).await? == Put::Conflict {
            return Ok(());
        }
        self.store.put_file(&format!("{MARKERS}/{:020}", cluster.heartbeats), Bytes::new()).await?;
        // The previous marker stays too, since a listing that is under way may miss the new one.
        for stale in markers.iter().rev().skip(1) {
            self.store.delete(stale).await?;
        }
        Ok(())
    }

    /// Fails if a marker is ahead of the count. The markers are read first, so a heartbeat between the two reads cannot
    /// make the count seem to be behind.
    async fn check(&self) -> Result<(Vec<String>, ClusterRecord, Version), Failure> {
        let markers = self.store.list(MARKERS).await?;
        let marked = markers.iter().filter_map(|key| key.rsplit('/').next()?.parse::<u64>().ok()).max();
        let (cluster, version) = read_or_create(&self.meta).await?;
        match marked.filter(|&marked| marked > cluster.heartbeats) {
            Some(marked) => Err(self.meta.report_rollback(&format!(
                "it is at heartbeat {}, and the shared store has seen heartbeat {marked}",
                cluster.heartbeats
            ))),
            None => Ok((markers, cluster, version)),
        }
    }
}

async fn read_or_create(meta: &MetaStore) -> Result<(ClusterRecord, Version), Failure> {
    loop {
        if let Some(entry) = meta.get(CLUSTER_KEY).await? {
            return Ok((decode(&entry.value)?, entry.version));
        }
        let cluster = ClusterRecord { id: rand::random(), heartbeats: 0 };
        let _whoever_was_first = meta.put_if(CLUSTER_KEY, None, encode(&cluster)).await?;
    }
}
