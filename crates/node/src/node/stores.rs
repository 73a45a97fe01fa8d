//! Chooses and opens the stores that a node shares with its cluster: embedded ones, or etcd, an object store and Kafka.
//!
//! Invariant: embedded stores are used only by nodes that meet on loopback, since they serve one machine.

use anyhow::{Context as _, bail, ensure};
use bytes::Bytes;
use firstlight_storage::meta::MetaStore;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::Logs;
use xxhash_rust::xxh3::xxh3_64;

use super::security;
use crate::cluster::rollback::{cluster_folder, is_cluster_folder};
use crate::cluster::starting;
use crate::settings::Settings;

/// The metadata store, and the root of the shared store.
pub(super) fn open_stores(settings: &Settings) -> anyhow::Result<(MetaStore, SharedStore)> {
    let embedded = |part: &str| {
        ensure!(
            settings.exchange_listen.ip().is_loopback(),
            "the embedded {part} serves one machine only, but --exchange-listen is not a loopback address; \
             for a cluster that spans machines, give --etcd and --store"
        );
        Ok(settings.cluster_dir.as_ref().context("give --cluster-dir, or both --etcd and --store")?.join(part))
    };
    let meta = match settings.etcd.as_slice() {
        [] => MetaStore::embedded(embedded("metadata")?)?,
        _ => security::open_etcd(settings)?,
    };
    let store = match &settings.store {
        Some(location) => SharedStore::open(location)?,
        None => SharedStore::open(&embedded("store")?.to_string_lossy())?,
    };
    Ok((meta, store))
}

/// Fails if etcd does not answer, unless a node has started with the same addresses before. They are then no mistake, and
/// the start is to wait.
pub(super) async fn refuse_unknown_etcd(
    settings: &Settings,
    meta: &MetaStore,
    root: &SharedStore,
) -> anyhow::Result<()> {
    let Some(marker) = etcd_marker(settings) else { return Ok(()) };
    let Err(failure) = retry_transient(|| starting::probe(meta)).await else { return Ok(()) };
    ensure!(failure.is_retryable(), failure);
    for folder in cluster_folders(root).await {
        if root.below(&folder)?.get(&marker).await.is_ok_and(|found| found.is_some()) {
            return Ok(());
        }
    }
    bail!(
        "etcd does not answer at {}. No node is known to have started with this --etcd and --store, so check how they are \
         spelled. The last failure: {failure}",
        settings.etcd.join(",")
    )
}

/// Records that a node has reached etcd at these addresses. That is kept in the shared store, since a node's own disk may be new.
pub(super) async fn note_etcd(settings: &Settings, store: &SharedStore) {
    if let Some(marker) = etcd_marker(settings)
        && store.get(&marker).await.ok().flatten().is_none()
        && let Err(failure) = store.put(&marker, Bytes::from_static(b"reached")).await
    {
        tracing::warn!(%failure, "cannot record etcd's addresses, so a node that starts while etcd is away may exit");
    }
}

/// The key of that record. It names the addresses only by a hash.
pub(super) fn etcd_marker(settings: &Settings) -> Option<String> {
    let mut addresses = settings.etcd.clone();
    addresses.sort_unstable();
    (!addresses.is_empty()).then(|| format!("etcd/{:016x}", xxh3_64(addresses.join(",").as_bytes())))
}

/// Other clusters' folders and keys may be closed to this node, which is then none of theirs.
pub(super) async fn cluster_folders(root: &SharedStore) -> Vec<String> {
    let mut folders = root.list_prefixes("").await.unwrap_or_default();
    folders.retain(|folder| is_cluster_folder(folder));
    folders
}

/// Fails if this node, whose etcd has no cluster under its name for the shared store, would found a second one only because
/// it spells that store otherwise than the nodes of the first did.
pub(super) async fn refuse_other_spelling(settings: &Settings, root: &SharedStore) -> anyhow::Result<()> {
    if settings.etcd.is_empty() {
        return Ok(());
    }
    for folder in &cluster_folders(root).await {
        let identity = root.below(folder)?.identity().await.unwrap_or(None);
        let Some(name) = identity.filter(|name| *name != settings.store_name()) else { continue };
        let theirs = security::open_etcd(&Settings { store: Some(name.clone()), ..settings.clone() })?;
        ensure!(
            cluster_folder(&theirs).await.unwrap_or(None).as_ref() != Some(folder),
            "this etcd and this store already hold a cluster, whose nodes call the store {name}. Spell it the same \
             way, with a symbolic link there if it has moved; or give a new cluster a folder of its own"
        );
    }
    Ok(())
}

/// Where streams' logs are kept. A cluster that spans machines has none unless it is given Kafka.
pub(super) fn open_logs(settings: &Settings) -> anyhow::Result<Option<Logs>> {
    if settings.kafka.is_empty() {
        let dir = settings.cluster_dir.as_ref().filter(|_| settings.exchange_listen.ip().is_loopback());
        return Ok(dir.map(|dir| Logs::embedded(&dir.join("log"))));
    }
    security::open_kafka(settings, &settings.kafka).map(Some)
}
