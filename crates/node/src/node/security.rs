//! Checks a node's settings for safety, and opens its connections accordingly, before it answers anyone.
//!
//! Invariant: a node sends nothing across a network in plain text, unless `--allow-plain-text` says that it may.

use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context as _, Result, bail};
use firstlight_storage::meta::{EtcdCredentials, MetaStore};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::streams::Logs;
use firstlight_storage::{private, secrets};
use firstlight_transport::Tls;

use crate::Settings;
use crate::cluster::rollback::is_cluster_folder;

const OR_ALLOW_IT: &str = "or, if no one else can use this network, give --allow-plain-text";

/// Keeps jobs from reading the secrets' folder, Kafka's properties and the embedded metadata. Call it after the
/// metadata store is opened, since its folder must exist.
pub(crate) fn protect_secrets(settings: &Settings) -> Result<()> {
    let metadata = settings.cluster_dir.as_ref().filter(|_| settings.etcd.is_empty()).map(|dir| dir.join("metadata"));
    if let Some(folder) = &metadata {
        // The metadata holds the nodes' secret, which the machine's other users must not read.
        make_private(folder)?;
    }
    for place in metadata.into_iter().chain(settings.secrets.clone()).chain(settings.kafka_properties.clone()) {
        secrets::protect(&place).with_context(|| format!("cannot use {}", place.display()))?;
    }
    Ok(())
}

/// Keeps the machine's other users from the cluster's part of the shared store, and from this node's cache. The store's
/// `root` is left as it is, since other users' clusters may share it.
pub(crate) fn protect_data(settings: &Settings, root: &SharedStore, own: &SharedStore) -> Result<()> {
    for entry in root.folder().and_then(|root| root.read_dir().ok()).into_iter().flatten().flatten() {
        if entry.file_name().to_str().is_some_and(is_cluster_folder) && entry.file_type()?.is_dir() {
            // An earlier cluster's folder has data too. Another user's cannot be changed.
            _ = private::make_private(&entry.path());
        }
    }
    own.folder().into_iter().chain([settings.dir.join("cache").as_path()]).try_for_each(make_private)
}

fn make_private(folder: &Path) -> Result<()> {
    private::make_private(folder)
        .with_context(|| format!("cannot make {} private; run the nodes as the user who owns it", folder.display()))
}

/// How to secure connections, for a node that clients and other nodes reach at these addresses.
pub(crate) fn tls(settings: &Settings, addresses: [IpAddr; 3]) -> Result<Tls> {
    let exposed = [settings.listen, settings.postgres_address(), settings.exchange_listen]
        .into_iter()
        .find(|address| !address.ip().is_loopback());
    let reason = match exposed {
        _ if settings.tls => "--tls needs certificates".to_owned(),
        Some(address) if !settings.allow_plain_text => format!("{address} is not on loopback, and so needs TLS"),
        _ => return Ok(Tls::default()),
    };
    let advice = || format!("{reason}. Give --secrets a folder from `firstlight cluster certify`; {OR_ALLOW_IT}");
    let hosts = addresses.iter().map(IpAddr::to_string).chain(settings.advertise.clone());
    let hosts = hosts.chain(["localhost", "127.0.0.1"].map(String::from)).collect();
    Tls::open(settings.secrets.as_ref().with_context(advice)?, hosts).with_context(advice)
}

/// Connects to etcd, unless that would cross a network in plain text.
pub(crate) fn open_etcd(settings: &Settings) -> Result<MetaStore> {
    open_etcd_at(settings, &settings.etcd_namespace())
}

/// The same, for the keys below any `namespace`.
pub(super) fn open_etcd_at(settings: &Settings, namespace: &str) -> Result<MetaStore> {
    let credentials = settings.secrets.as_deref().map(EtcdCredentials::read).transpose()?.unwrap_or_default();
    let meta = MetaStore::etcd(&settings.etcd, namespace, credentials)?;
    match settings.etcd.iter().find(|endpoint| is_exposed(endpoint)) {
        Some(endpoint) if !settings.allow_plain_text => {
            bail!("etcd at {endpoint} is not on loopback, and so needs TLS. Give its https:// URL; {OR_ALLOW_IT}")
        }
        _ => Ok(meta),
    }
}

/// Connects to Kafka, unless that would cross a network in plain text.
pub(crate) fn open_kafka(settings: &Settings, brokers: &[String]) -> Result<Logs> {
    let read = |path| std::fs::read_to_string(path).context("cannot read the file that --kafka-properties names");
    let properties = settings.kafka_properties.as_ref().map(read).transpose()?.unwrap_or_default();
    let mut pairs = properties.lines().filter_map(|line| line.split_once('='));
    // Of a property that is set twice, the last value counts.
    let protocol = pairs.rfind(|(name, _)| name.trim() == "security.protocol");
    let has_tls = protocol.is_some_and(|(_, value)| value.trim().to_lowercase().ends_with("ssl"));
    match brokers.iter().find(|broker| is_exposed(broker)) {
        Some(broker) if !has_tls && !settings.allow_plain_text => bail!(
            "Kafka at {broker} is not on loopback, and so needs TLS. \
             Set security.protocol to ssl or sasl_ssl in --kafka-properties; {OR_ALLOW_IT}"
        ),
        _ => Ok(Logs::kafka(brokers, &properties)?),
    }
}

/// Whether `[SCHEME://]HOST:PORT` is reached in plain text, over a network.
fn is_exposed(endpoint: &str) -> bool {
    let address = endpoint.trim().trim_start_matches("http://");
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    !(address.starts_with("https://") || host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()))
}
