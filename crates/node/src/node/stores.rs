//! Chooses and opens the stores that a node shares with its cluster: embedded ones, or etcd, an object store and Kafka.
//!
//! Invariant: embedded stores are used only by nodes that meet on loopback, since they serve one machine.

use anyhow::{Context as _, ensure};
use firstlight_storage::meta::MetaStore;
use firstlight_storage::retry::retry_transient;
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::Logs;

use super::security;
use crate::cluster::rollback::{cluster_folder, is_cluster_folder};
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

/// Fails if this node would found a second cluster in its etcd, only because it spells the shared store otherwise than
/// the nodes of the first did. A cluster's keys in etcd are named after that spelling.
pub(super) async fn refuse_other_spelling(
    settings: &Settings,
    meta: &MetaStore,
    root: &SharedStore,
) -> anyhow::Result<()> {
    if settings.etcd.is_empty() || retry_transient(|| cluster_folder(meta)).await?.is_some() {
        return Ok(());
    }
    // Other clusters' folders and keys may be closed to this node, which is then none of theirs.
    for folder in root.list_prefixes("").await.unwrap_or_default().iter().filter(|it| is_cluster_folder(it)) {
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
    security::open_kafka(settings).map(Some)
}
