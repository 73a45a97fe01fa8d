//! Detects that the metadata store or the shared store has gone back in time, as when one is restored from a backup.
//!
//! Such a metadata store would hand out epochs a second time, and has forgotten windows and records that clients were told of,
//! so no node may run on it. The shared store keeps the evidence, as a high-water mark of a heartbeat counter.
//! A shared store that is behind, or is not the cluster's at all, lacks records that the log has already trimmed.
//!
//! | Where | Key | Holds |
//! | --- | --- | --- |
//! | metadata | `cluster` | the cluster's id, which its first node draws, a count of heartbeats, and the last one seen marked |
//! | shared | `cluster-ID/` | everything that this cluster stores, so clusters may share a `--store` |
//! | shared | `cluster-ID/id` | the `--store` that the cluster began with. It is written before the id is, so every node must find it |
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
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::cluster::membership::Membership;
use crate::cluster::wire::{decode, decode_with_rest, encode};

const CLUSTER_KEY: &str = "cluster";
const MARKERS: &str = "heartbeats";

/// A restore that loses less history than this may go unnoticed, unless a window was published, a stream created or a
/// log trimmed meanwhile.
const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);

/// How many periods to wait for a heartbeat. That is long enough for another node to become the first member.
const PERIODS_AWAITED: u32 = 8;

#[derive(Serialize, Deserialize)]
struct ClusterRecord {
    id: u64,
    heartbeats: u64,
}

/// The cluster's record, as it was read.
struct StoredCluster {
    record: ClusterRecord,
    /// A heartbeat whose marker has been seen. It follows the record in the same value, unless an older release wrote that.
    marked: Option<u64>,
    version: Version,
}

/// Compares one cluster's metadata store with its shared store.
#[derive(Clone)]
pub(crate) struct RollbackDetector {
    meta: MetaStore,
    store: SharedStore,
}

impl RollbackDetector {
    /// Finds this cluster's part of the store at `root`. Fails if either store has gone back in time, or if `root` is
    /// not the store that the cluster has been using. `name` is what this node calls the store.
    pub(crate) async fn open(meta: &MetaStore, root: &SharedStore, name: &str) -> Result<RollbackDetector, Failure> {
        let drawn_id = rand::random();
        let cluster = retry_transient(|| read_or_create(meta, root, name, drawn_id)).await?;
        let store = part_of(root, cluster.record.id)?;
        // An older release left no id. Its markers show as well that this is the store which it used.
        if cluster.marked.is_none() && !retry_transient(|| store.list(MARKERS)).await?.is_empty() {
            retry_transient(|| store.write_identity(name)).await?;
        }
        let detector = RollbackDetector { meta: meta.clone(), store: store.identified() };
        retry_transient(|| detector.store.check_identity().and_then(|()| detector.check())).await?;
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

    /// Fails while an old copy of the shared store is mounted in its place. Such a copy has the cluster's id, and takes
    /// writes that are gone once the real store is back. Only a folder can be swapped under a running node.
    pub(crate) async fn check_mount(&self) -> Result<(), Failure> {
        if self.store.address().is_some() {
            return Ok(());
        }
        self.store.check_identity().await?;
        self.check().await.map(drop)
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

    /// Marks all that the metadata store holds now, so that no backup which lacks any of it passes for the present.
    /// Returns the markers that there were before.
    pub(crate) async fn mark(&self) -> Result<Vec<String>, Failure> {
        let (markers, StoredCluster { mut record, version, .. }) = self.check().await?;
        record.heartbeats += 1;
        // A conflict means that another node has raised the count since it was read here, which serves as well.
        let _raised = self.meta.put_if(CLUSTER_KEY, Some(version), encode(&(&record, last_of(&markers)))).await?;
        self.store.put_file(&marker_key(record.heartbeats), Bytes::new()).await.map(|()| markers)
    }

    /// Like [`RollbackDetector::mark`], but waits for another's heartbeat, so that many callers cause no more writes.
    pub(crate) async fn wait_until_marked(&self) -> Result<(), Failure> {
        let count = read(&self.meta).await?.map_or(0, |cluster| cluster.record.heartbeats);
        for _ in 0..PERIODS_AWAITED {
            sleep(HEARTBEAT_PERIOD).await;
            if last_of(&self.check().await?.0) > count {
                return Ok(());
            }
        }
        Err(Failure::Transient(format!("the shared store has had no heartbeat for {PERIODS_AWAITED} s")))
    }

    async fn beat(&self) -> Result<(), Failure> {
        // The previous marker stays too, since a listing that is under way may miss the new one.
        let markers = self.mark().await?;
        let previous = last_of(&markers);
        for stale in counts_of(&markers).filter(|&count| count < previous) {
            self.store.delete(&marker_key(stale)).await?;
        }
        Ok(())
    }

    /// Fails if a marker is ahead of the count, or one that was seen has gone without successors. The markers are read
    /// first, so a heartbeat between the two reads cannot make the count seem to be behind.
    async fn check(&self) -> Result<(Vec<String>, StoredCluster), Failure> {
        let markers = self.store.list(MARKERS).await?;
        let lost = || self.meta.report_rollback("it has lost the cluster's id");
        let cluster = read(&self.meta).await?.ok_or_else(lost)?;
        let (last, count, seen) = (last_of(&markers), cluster.record.heartbeats, cluster.marked.unwrap_or(0));
        if last > count {
            let how = format!("it is at heartbeat {count}, and the shared store has seen heartbeat {last}");
            return Err(self.meta.report_rollback(&how));
        }
        if !has_reached(&markers, seen) && !has_reached(&self.store.list(MARKERS).await?, seen) {
            return Err(Failure::Transient(format!(
                "the shared store has gone back in time: it lacks heartbeat {seen}, which it once had. Put the \
                 current one back; or, to go on without all that was stored since, create the empty file {}",
                self.store.location_of(&marker_key(seen))
            )));
        }
        Ok((markers, cluster))
    }
}

/// The id of the cluster that `meta` holds, as the name of its folder in the shared store. `None` before its first node.
pub(crate) async fn cluster_folder(meta: &MetaStore) -> Result<Option<String>, Failure> {
    Ok(read(meta).await?.map(|cluster| folder_of(cluster.record.id)))
}

fn part_of(root: &SharedStore, id: u64) -> Result<SharedStore, Failure> {
    root.below(&folder_of(id))
}

fn folder_of(id: u64) -> String {
    format!("cluster-{id:016x}")
}

fn marker_key(heartbeat: u64) -> String {
    format!("{MARKERS}/{heartbeat:020}")
}

fn counts_of(markers: &[String]) -> impl Iterator<Item = u64> {
    markers.iter().filter_map(|key| key.rsplit('/').next()?.parse().ok())
}

fn last_of(markers: &[String]) -> u64 {
    counts_of(markers).max().unwrap_or(0)
}

/// Whether the store with these `markers` has had that of `heartbeat`. A marker is deleted only once there are two later
/// ones. A single later one proves nothing, since an old copy that is mounted in the middle of a heartbeat gets it.
fn has_reached(markers: &[String], heartbeat: u64) -> bool {
    let is_kept = heartbeat == 0 || counts_of(markers).any(|count| count == heartbeat);
    is_kept || counts_of(markers).filter(|&count| count > heartbeat).count() >= 2
}

async fn read(meta: &MetaStore) -> Result<Option<StoredCluster>, Failure> {
    let Some(entry) = meta.get(CLUSTER_KEY).await? else { return Ok(None) };
    let (record, rest) = decode_with_rest(&entry.value)?;
    Ok(Some(StoredCluster { record, marked: decode(rest).ok(), version: entry.version }))
}

/// Reads the cluster's record. If there is none, founds a cluster with `drawn_id`, unless another node is quicker.
async fn read_or_create(
    meta: &MetaStore,
    root: &SharedStore,
    name: &str,
    drawn_id: u64,
) -> Result<StoredCluster, Failure> {
    loop {
        if let Some(cluster) = read(meta).await? {
            return Ok(cluster);
        }
        part_of(root, drawn_id)?.write_identity(name).await?;
        let record = encode(&(ClusterRecord { id: drawn_id, heartbeats: 0 }, 0_u64));
        if meta.put_if(CLUSTER_KEY, None, record).await? == Put::Conflict
            && read(meta).await?.is_some_and(|cluster| cluster.record.id != drawn_id)
        {
            root.delete_prefix(&folder_of(drawn_id)).await?;
        }
    }
}
