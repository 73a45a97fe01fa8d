//! Relates a new cluster to the others on its etcd and its store: to one that it was meant to join, and to one whose
//! metadata store was lost.
//!
//! | Where | Key | Says |
//! | --- | --- | --- |
//! | etcd | `firstlight/stores/NAMESPACE-TOKEN` | the `--store` of a cluster that a node with this first token has joined |
//! | shared | `cluster-ID/predecessors/cluster-OLD` | that this cluster inherits that one's saved views and tables |
//! | shared | `cluster-ID/inherited/cluster-OLD` | that it has done so, directly or through others, and has copied its own names since |
//! | shared | `cluster-ID/lineage/HASH` | that a node with this `--etcd`, `--store` and first token has looked for predecessors |
//!
//! Invariant: a cluster is taken for a predecessor only if it had the same three settings. One etcd holds one cluster for a
//! store, so the other is gone. The token tells it from a stranger whose etcd has the same address on another network.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::ensure;
use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stored::{decode, encode};
use firstlight_storage::meta::MetaStore;
use firstlight_storage::shared::SharedStore;
use xxhash_rust::xxh3::xxh3_64;

use super::security;
use super::stores::{cluster_folders, etcd_marker};
use crate::cluster::catalog::Catalog;
use crate::cluster::rollback::{cluster_folder, is_cluster_folder};
use crate::settings::Settings;

const STORES_NAMESPACE: &str = "firstlight/stores";
const PREDECESSORS: &str = "predecessors";
const INHERITED: &str = "inherited";

/// Fails if this node, which is about to found a cluster, seems meant for another on its etcd: it has that one's first
/// token, or none at all. A store that has held a cluster is no slip of the keyboard.
pub(super) async fn refuse_mistyped_store(settings: &Settings, root: &SharedStore) -> anyhow::Result<()> {
    if settings.etcd.is_empty() || !cluster_folders(root).await.is_empty() {
        return Ok(());
    }
    // etcd may keep this node to its own cluster's keys.
    let stores = open_stores_register(settings)?.list("").await.unwrap_or_default();
    for (_, entry) in stores.iter().filter(|(key, _)| key.ends_with(&token_tag(settings))) {
        let Ok(name) = decode::<String>(&entry.value) else { continue };
        let theirs = Settings { store: Some(name.clone()), ..settings.clone() };
        ensure!(
            name == settings.store_name()
                || cluster_folder(&security::open_etcd(&theirs)?).await.unwrap_or(None).is_none(),
            "there is no cluster in --store {}, but this etcd has one whose store is {name}. To join that one, spell --store \
             the same way. To found another, give this node a first token of its own, or delete the keys below {}/ in etcd \
             if that cluster is gone",
            settings.store_name(),
            theirs.etcd_namespace()
        );
    }
    Ok(())
}

/// Records this cluster's store where a node with another `--store` can find it.
pub(super) async fn register_store(settings: &Settings) {
    let register = async {
        let key = format!("{:016x}-{}", xxh3_64(settings.store_name().as_bytes()), token_tag(settings));
        anyhow::Ok(open_stores_register(settings)?.put_if(&key, None, encode(&settings.store_name())).await?)
    };
    if !settings.etcd.is_empty()
        && let Err(error) = register.await
    {
        tracing::warn!(%error, "cannot record the store's name, so a node that mistypes it may found another cluster");
    }
}

fn open_stores_register(settings: &Settings) -> anyhow::Result<MetaStore> {
    security::open_etcd_at(settings, STORES_NAMESPACE)
}

fn token_tag(settings: &Settings) -> String {
    settings.first_token_digest().map(|digest| format!("{:016x}", xxh3_64(digest.as_bytes()))).unwrap_or_default()
}

/// The key that only clusters with this node's settings have.
fn lineage_marker(settings: &Settings) -> Option<String> {
    let traits = format!("{} {} {}", etcd_marker(settings)?, settings.first_token_digest()?, settings.store_name());
    Some(format!("lineage/{:016x}", xxh3_64(traits.as_bytes())))
}

/// Inherits from the predecessors that the cluster's `own` store names. The first node with these settings looks for them.
pub(super) async fn inherit(
    settings: &Settings,
    root: &SharedStore,
    own: &SharedStore,
    catalog: &Arc<Catalog>,
) -> Result<(), Failure> {
    if let Some(marker) = lineage_marker(settings)
        && !own.holds_unless_closed(&marker).await?
    {
        let (mut lost, mut succeeded) = (BTreeSet::new(), BTreeSet::new());
        for folder in cluster_folders(root).await {
            let theirs = root.below(&folder)?;
            if theirs.location_of("") != own.location_of("") && theirs.holds_unless_closed(&marker).await? {
                succeeded.extend(clusters_in(&theirs, INHERITED).await?);
                lost.insert(folder);
            }
        }
        for folder in lost.difference(&succeeded) {
            own.put_file(&format!("{PREDECESSORS}/{folder}"), Bytes::new()).await?;
        }
        if let Err(failure) = own.put_file(&marker, Bytes::new()).await {
            tracing::warn!(%failure, "cannot record this node's settings, so a later cluster may not find this one");
        }
    }
    let (named, inherited) = tokio::try_join!(clusters_in(own, PREDECESSORS), clusters_in(own, INHERITED))?;
    for folder in named.difference(&inherited) {
        let theirs = root.below(folder)?;
        if catalog.inherit(folder, &theirs).await? {
            // An older folder may outlast this one, and has tables that were dropped since.
            for done in clusters_in(&theirs, INHERITED).await?.iter().chain([folder]) {
                own.put_file(&format!("{INHERITED}/{done}"), Bytes::new()).await?;
            }
        }
    }
    catalog.copy_names().await;
    Ok(())
}

/// The clusters' folders that are named by the keys below `prefix`.
async fn clusters_in(store: &SharedStore, prefix: &str) -> Result<BTreeSet<String>, Failure> {
    let keys = store.list(prefix).await?;
    let folders = keys.iter().filter_map(|key| key.rsplit('/').next()).filter(|name| is_cluster_folder(name));
    Ok(folders.map(str::to_owned).collect())
}
