//! Detects that the metadata store or the shared store has gone back in time, as when one is restored from a backup.
//!
//! Such a metadata store would hand out epochs a second time, and has forgotten windows and records that clients were told of,
//! so no node may run on it. The shared store keeps the evidence, as a high-water mark of a heartbeat counter.
//! A shared store that is behind, or is not the cluster's at all, lacks records that the log has already trimmed.
//!
//! | Where | Key | Holds |
//! | --- | --- | --- |
//! | metadata | `cluster` | the cluster's id, which its first node draws, a count of heartbeats, the last one seen marked, and a count of accepted losses |
//! | shared | `cluster-ID/` | everything that this cluster stores, so clusters may share a `--store` |
//! | shared | `cluster-ID/id` | the `--store` that the cluster began with. It is written before the id is, so every node must find it |
//! | shared | `cluster-ID/heartbeats/COUNT` | nothing: the key is a marker that the count has been reached |
//! | shared | `cluster-ID/heartbeats/COUNT.again` | the same, from a heartbeat that found the count raised by another |
//! | shared | `cluster-ID/heartbeats/accept-loss-COUNT` | nothing: the operator creates it, to accept a store that lacks that marker |
//!
//! Invariant: a marker is written only after its count is durable in the metadata store, and the count is raised only
//! while no marker is ahead of it. So a marker that is ahead proves a rollback, and it stays ahead for good.
//!
//! Invariant: the marker that the record names as seen was written once, to the real store, and is not deleted until the
//! record names a later one. So the real store always has it, and an old copy lacks it, whatever other markers it gets.
//! An old copy that the operator accepts gets that marker, and so becomes the real store, only after the loss is counted.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stored::{RecordReader, encode};
use firstlight_storage::meta::{Entry, MetaStore, Put, SharedRead, Version};
use firstlight_storage::objects::{Priority, with_urgency};
use firstlight_storage::shared::{SharedStore, Witness};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::cluster::fresh_reads::FreshReads;
use crate::cluster::membership::Membership;
use crate::cluster::starting::retry_step;

const CLUSTER_KEY: &str = "cluster";
const MARKERS: &str = "heartbeats";
const AGAIN: &str = ".again";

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
    /// Whether that marker is sure to be kept. This follows `marked`, unless a release that might delete it wrote the value.
    is_marker_kept: bool,
    /// How often the operator has accepted an old copy of the shared store. This follows `is_marker_kept`.
    accepted_losses: u64,
    version: Version,
}

/// What this node has learned from the cluster's record.
#[derive(Default)]
struct Known {
    accepted_losses: u64,
    /// When the last check that passed began, and the heartbeat that the record named as seen.
    checked: Option<(Instant, u64)>,
}

/// Compares one cluster's metadata store with its shared store.
#[derive(Clone)]
pub(crate) struct RollbackDetector {
    meta: MetaStore,
    store: SharedStore,
    cluster_id: u64,
    known: Arc<Mutex<Known>>,
    /// A recovery may check thousands of writes and absences at once.
    record: Arc<FreshReads>,
    shared_mark: Arc<SharedRead<()>>,
}

impl std::fmt::Debug for RollbackDetector {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&folder_of(self.cluster_id))
    }
}

impl Witness for RollbackDetector {
    fn vouch(&self, age_max: Duration) -> BoxFuture<'_, Result<(), Failure>> {
        Box::pin(async move {
            let recent = self.known.lock().checked.filter(|(began, _)| began.elapsed() < age_max);
            match recent {
                Some((_, seen)) if self.store.first_missing(&[marker_key(seen)]).await?.is_none() => Ok(()),
                _ => self.check().await.map(drop),
            }
        })
    }

    fn accepted_losses(&self) -> u64 {
        self.known.lock().accepted_losses
    }

    fn cluster_id(&self) -> u64 {
        self.cluster_id
    }
}

impl RollbackDetector {
    /// Finds this cluster's part of the store at `root`. Fails if either store has gone back in time, or if `root` is
    /// not the store that the cluster has been using. `name` is what this node calls the store.
    pub(crate) async fn open(meta: &MetaStore, root: &SharedStore, name: &str) -> Result<RollbackDetector, Failure> {
        let drawn_id = rand::random();
        let cluster = retry_step(meta, || read_or_create(meta, root, name, drawn_id)).await?;
        let cluster_id = cluster.record.id;
        let store = part_of(root, cluster_id)?;
        // An older release left no id. Its markers show as well that this is the store which it used.
        if cluster.marked.is_none() && !retry_step(meta, || store.list(MARKERS)).await?.is_empty() {
            retry_step(meta, || store.write_identity(name)).await?;
        }
        let detector = RollbackDetector {
            meta: meta.clone(),
            store: store.identified(),
            cluster_id,
            known: Arc::default(),
            record: FreshReads::new(meta.clone(), CLUSTER_KEY),
            shared_mark: Arc::default(),
        };
        retry_step(meta, || detector.store.check_identity().and_then(|()| detector.check())).await?;
        Ok(detector)
    }

    /// Makes this node's writes depend on the cluster's record being this cluster's, and in this build's format. Rewriting
    /// a record of an earlier format so fences off any node of that format that was frozen during the upgrade.
    pub(crate) async fn fence(&self) -> Result<(), Failure> {
        // The id is the record's first field.
        let prefix = encode(&self.cluster_id);
        while !self.meta.get(CLUSTER_KEY).await?.is_some_and(|entry| entry.value.starts_with(&prefix)) {
            self.mark().await?;
        }
        self.meta.fence(CLUSTER_KEY, prefix);
        Ok(())
    }

    /// The cluster's own part of the shared store, which takes no old copy for the real one.
    pub(crate) fn store(&self) -> SharedStore {
        self.store.clone().witnessed_by(Arc::new(self.clone()))
    }

    /// The same part, for writes that nothing relies on, and that must not wait for the metadata store.
    pub(crate) fn unwitnessed_store(&self) -> SharedStore {
        self.store.clone()
    }

    /// Completes, with what to tell the operator, once the metadata store is known to have gone back in time.
    pub(crate) async fn detected(&self) -> Failure {
        self.meta.rolled_back().await
    }

    /// How often the operator has accepted an old copy of the shared store, by now.
    pub(crate) async fn count_accepted_losses(&self) -> Result<u64, Failure> {
        Ok(read(&self.meta).await?.map_or(0, |cluster| cluster.accepted_losses))
    }

    /// Marks all that the cluster has done so far, so that no earlier backup passes for the present.
    pub(crate) async fn beat_before_exit(&self) {
        let _at_worst_the_last_beat_stands = timeout(HEARTBEAT_PERIOD, self.beat()).await;
    }

    /// Records a heartbeat every period. Only the first member does, so the load does not grow with the cluster.
    pub(crate) async fn send_heartbeats(self, membership: Membership) {
        loop {
            if membership.is_first_member()
                && let Err(failure) = with_urgency(Priority::Vital, self.beat()).await
            {
                tracing::debug!(%failure, "cannot record a heartbeat; will try again");
            }
            sleep(HEARTBEAT_PERIOD).await;
        }
    }

    /// Marks all that the metadata store holds now, so that no backup which lacks any of it passes for the present.
    pub(crate) async fn mark(&self) -> Result<(), Failure> {
        let (markers, cluster) = self.check().await?;
        self.raise(&markers, cluster).await.map(drop)
    }

    /// Like [`RollbackDetector::mark`], but any mark that begins on this node after the call will do. So the many queries whose
    /// windows close together cause two writes. One that hangs holds up the others for only a period.
    pub(crate) async fn mark_with_others(&self) -> Result<(), Failure> {
        tokio::select! {
            marked = self.shared_mark.get(Duration::ZERO, self.mark()) => marked,
            marked = sleep(HEARTBEAT_PERIOD).then(|()| self.mark()) => marked,
        }
    }

    /// Like [`RollbackDetector::mark`], but waits for another's heartbeat, so that many callers cause no more writes.
    /// It also waits until the record names that one as seen, so that no earlier copy of the shared store passes either.
    pub(crate) async fn wait_until_marked(&self) -> Result<(), Failure> {
        let count = read(&self.meta).await?.map_or(0, |cluster| cluster.record.heartbeats);
        for _ in 0..PERIODS_AWAITED {
            sleep(HEARTBEAT_PERIOD).await;
            if self.check().await?.1.marked > Some(count) {
                return Ok(());
            }
        }
        Err(Failure::Transient(format!("the shared store has had no heartbeat for {PERIODS_AWAITED} s")))
    }

    async fn beat(&self) -> Result<(), Failure> {
        let (markers, cluster) = self.check().await?;
        self.raise_and_prune(&markers, cluster).await
    }

    async fn raise_and_prune(&self, markers: &[String], cluster: StoredCluster) -> Result<(), Failure> {
        let seen = self.raise(markers, cluster).await?;
        for stale in markers.iter().filter(|key| count_of(key).is_some_and(|count| count < seen)) {
            self.store.delete(stale).await?;
        }
        Ok(())
    }

    /// Raises the count, and writes its marker. Returns a heartbeat that the stored record has named as seen.
    async fn raise(&self, markers: &[String], cluster: StoredCluster) -> Result<u64, Failure> {
        let StoredCluster { mut record, marked, accepted_losses, version, .. } = cluster;
        record.heartbeats += 1;
        let (key, seen_before) = (marker_key(record.heartbeats), marked.unwrap_or(0));
        let seen = first_markers(markers).fold(seen_before, u64::max);
        let value = encode(&(&record, seen, true, accepted_losses));
        let (key, seen) = match self.meta.put_if(CLUSTER_KEY, Some(version), value).await? {
            Put::Written(_) => (key, seen),
            // Another heartbeat has raised the count since it was read here, which serves as well. Its marker must have
            // no twin, which could land in an old copy.
            Put::Conflict => (key + AGAIN, seen_before),
        };
        self.store.put_file(&key, Bytes::new()).await.map(|()| seen)
    }

    /// Fails if a marker is ahead of the count, or the one that was last seen is missing. The markers are read first, so
    /// a heartbeat between the two reads cannot make the count seem to be behind.
    async fn check(&self) -> Result<(Vec<String>, StoredCluster), Failure> {
        let (began, mut seen_before_listing) = (Instant::now(), None);
        loop {
            let markers = self.store.list(MARKERS).await?;
            let lost = || self.meta.report_rollback("it has lost the cluster's id");
            let cluster = parse(self.record.get().await?)?.ok_or_else(lost)?;
            if cluster.record.id != self.cluster_id {
                return Err(self.meta.report_other_cluster());
            }
            let last = markers.iter().filter_map(|key| count_of(key)).max().unwrap_or(0);
            let (count, seen) = (cluster.record.heartbeats, cluster.marked.unwrap_or(0));
            if last > count {
                let how = format!("it is at heartbeat {count}, and the shared store has seen heartbeat {last}");
                return Err(self.meta.report_rollback(&how));
            }
            // An object store cannot be swapped, so its later markers are proof too, and spare a slow one more listings.
            let takes_later_markers = !cluster.is_marker_kept || self.store.address().is_some();
            let has_reached = |heartbeat: u64| {
                heartbeat == 0
                    || first_markers(&markers).any(|count| count == heartbeat)
                    || takes_later_markers && first_markers(&markers).filter(|&count| count > heartbeat).count() >= 2
            };
            if has_reached(seen) || seen_before_listing.is_some_and(has_reached) {
                let mut known = self.known.lock();
                known.accepted_losses = known.accepted_losses.max(cluster.accepted_losses);
                known.checked = Some((began, seen));
                return Ok((markers, cluster));
            }
            // Only a marker that the record named both before and after the listing must be in it.
            if seen_before_listing.replace(seen) == Some(seen) {
                if markers.contains(&acceptance_key(seen)) {
                    self.accept_loss(cluster, seen).await?;
                    continue;
                }
                return Err(Failure::Transient(format!(
                    "the shared store has gone back in time: it lacks heartbeat {seen}, which it once had. Put the \
                     current one back; or, to go on without all that was stored since, create the empty file {}",
                    self.store.location_of(&acceptance_key(seen))
                )));
            }
        }
    }

    /// Counts a loss, for streams' table writers to act on, and then gives the store the marker `seen` that it lacks.
    async fn accept_loss(&self, mut cluster: StoredCluster, seen: u64) -> Result<(), Failure> {
        // A heartbeat that conflicts with this write takes the count to have been raised, and marks it.
        cluster.record.heartbeats += 1;
        let value = encode(&(&cluster.record, seen, cluster.is_marker_kept, cluster.accepted_losses + 1));
        match self.meta.put_if(CLUSTER_KEY, Some(cluster.version), value).await? {
            Put::Written(_) => self.store.put_file(&marker_key(seen), Bytes::new()).await,
            Put::Conflict => Ok(()),
        }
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

/// Whether a folder of this name at the shared store's root is some cluster's.
pub(crate) fn is_cluster_folder(name: &str) -> bool {
    name.strip_prefix("cluster-")
        .and_then(|id| u64::from_str_radix(id, 16).ok())
        .is_some_and(|id| folder_of(id) == name)
}

fn marker_key(heartbeat: u64) -> String {
    format!("{MARKERS}/{heartbeat:020}")
}

fn acceptance_key(heartbeat: u64) -> String {
    format!("{MARKERS}/accept-loss-{heartbeat}")
}

/// The count that a marker of either kind stands for. `None` for a stray file.
fn count_of(key: &str) -> Option<u64> {
    key.strip_suffix(AGAIN).unwrap_or(key).rsplit('/').next()?.parse().ok()
}

/// The counts of the markers that have only one writer, the heartbeat that raised the count.
fn first_markers(markers: &[String]) -> impl Iterator<Item = u64> {
    markers.iter().filter(|key| !key.ends_with(AGAIN)).filter_map(|key| count_of(key))
}

async fn read(meta: &MetaStore) -> Result<Option<StoredCluster>, Failure> {
    parse(meta.get(CLUSTER_KEY).await?)
}

fn parse(stored: Option<Entry>) -> Result<Option<StoredCluster>, Failure> {
    let Some(entry) = stored else { return Ok(None) };
    let mut reader = RecordReader::open(&entry.value)?;
    let cluster = StoredCluster {
        record: reader.take()?,
        marked: reader.take_appended()?,
        is_marker_kept: reader.take_appended()?.unwrap_or(false),
        accepted_losses: reader.take_appended()?.unwrap_or(0),
        version: entry.version,
    };
    reader.finish(cluster).map(Some)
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
        let record = encode(&(ClusterRecord { id: drawn_id, heartbeats: 0 }, 0_u64, false, 0_u64));
        if meta.put_if(CLUSTER_KEY, None, record).await? == Put::Conflict
            && read(meta).await?.is_some_and(|cluster| cluster.record.id != drawn_id)
        {
            root.delete_prefix(&folder_of(drawn_id)).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::cluster::wire;

    async fn new_cluster() -> (TempDir, RollbackDetector) {
        let dir = tempfile::tempdir().unwrap();
        let meta = MetaStore::embedded(dir.path().join("meta")).unwrap();
        let root = SharedStore::open(&dir.path().join("store").to_string_lossy()).unwrap();
        let detector = RollbackDetector::open(&meta, &root, "store").await.unwrap();
        detector.beat().await.unwrap();
        (dir, detector)
    }

    #[tokio::test]
    async fn an_old_copy_is_refused_though_a_slow_heartbeat_marks_the_last_count_seen_in_it() {
        let (dir, real) = new_cluster().await;
        let root = SharedStore::open(&dir.path().join("copy").to_string_lossy()).unwrap();
        let copy = RollbackDetector { store: root, ..real.clone() };
        copy.store.write_identity("store").await.unwrap();
        let (markers, cluster) = real.check().await.unwrap();
        real.beat().await.unwrap();
        real.beat().await.unwrap();
        copy.raise(&markers, cluster).await.unwrap();
        assert!(copy.vouch(Duration::ZERO).await.is_err());
        real.vouch(Duration::ZERO).await.unwrap();
    }

    #[tokio::test]
    async fn a_heartbeat_that_loses_to_one_with_an_older_listing_leaves_the_marker_last_seen() {
        let (_dir, detector) = new_cluster().await;
        let (old_markers, _) = detector.check().await.unwrap();
        detector.mark().await.unwrap();
        let ((_, winner), (markers, loser)) = (detector.check().await.unwrap(), detector.check().await.unwrap());
        detector.raise(&old_markers, winner).await.unwrap();
        detector.raise_and_prune(&markers, loser).await.unwrap();
        detector.vouch(Duration::ZERO).await.unwrap();
        detector.beat().await.unwrap();
        detector.beat().await.unwrap();
        assert_eq!(detector.store.list(MARKERS).await.unwrap(), [marker_key(4), marker_key(5)]);
    }

    #[tokio::test]
    async fn a_heartbeat_that_loses_to_an_accepted_loss_leaves_no_marker_ahead_of_the_count() {
        let (_dir, detector) = new_cluster().await;
        detector.beat().await.unwrap();
        let ((_, winner), (markers, loser)) = (detector.check().await.unwrap(), detector.check().await.unwrap());
        detector.accept_loss(winner, 1).await.unwrap();
        detector.raise(&markers, loser).await.unwrap();
        detector.vouch(Duration::ZERO).await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_real_store_is_never_refused_while_heartbeats_overlap() {
        let (_dir, detector) = new_cluster().await;
        let beat_often = async || {
            for _ in 0..20 {
                let checked = detector.beat().await.and(detector.vouch(Duration::ZERO).await);
                assert!(!checked.is_err_and(|failure| failure.to_string().contains("gone back in time")));
            }
        };
        futures::future::join_all((0..6).map(|_| beat_often())).await;
    }

    #[tokio::test]
    async fn a_store_passes_if_an_older_release_deleted_the_marker_last_seen() {
        let (_dir, detector) = new_cluster().await;
        detector.beat().await.unwrap();
        detector.beat().await.unwrap();
        let (_, StoredCluster { record, version, .. }) = detector.check().await.unwrap();
        let _ = detector.meta.put_if(CLUSTER_KEY, Some(version), wire::encode(&(record, 1_u64))).await.unwrap();
        detector.beat().await.unwrap();
        assert!(detector.check().await.unwrap().1.is_marker_kept);
    }
}
