//! One client for each object store, shared by the whole process, and what is known of each store's health.
//!
//! Each is configured as that store's own tools are: S3 by the `AWS_*` variables or the machine's role, and HDFS by
//! `HADOOP_CONF_DIR`. So no secret ever appears in a URL, a plan or the catalog.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use firstlight_gate::{Gate, Priority, Settings, Statistics};
use firstlight_model::Failure;
use hadoop_native::config::Configuration;
use hdfs_native::ClientBuilder;
use object_store::ObjectStore;
use parking_lot::Mutex;

use super::hdfs::Hdfs;
use super::name_node::NameNodes;
use super::{Address, RUNTIME, s3, with_urgency};

/// A page of a listing takes a store about as long as a read of this size.
pub(super) const LISTING_BYTES: u64 = 2 << 20;

static CLIENTS: Mutex<BTreeMap<String, Arc<StoreClient>>> = Mutex::new(BTreeMap::new());

pub(super) struct StoreClient {
    /// The scheme and the authority.
    pub url: String,
    pub store: Arc<dyn ObjectStore>,
    /// `None` unless the store is HDFS.
    pub name_nodes: Option<NameNodes>,
    pub gate: Gate,
}

impl StoreClient {
    /// The client for a store, created on first use. No request is sent.
    pub fn of(scheme: &str, authority: &str) -> Result<Arc<StoreClient>, Box<dyn Error>> {
        let url = format!("{}://{authority}", if scheme == "s3a" { "s3" } else { scheme });
        let mut clients = CLIENTS.lock();
        if let Some(client) = clients.get(&url) {
            return Ok(client.clone());
        }
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || ".-_".contains(letter);
        let (store, name_nodes, gate): (Arc<dyn ObjectStore>, _, _) = match scheme {
            "s3" | "s3a" if !authority.is_empty() && authority.chars().all(is_plain) => {
                let (store, gate) = s3::open(authority)?;
                (Arc::new(store), None, gate)
            }
            "hdfs" => {
                let _runtime = RUNTIME.enter();
                let builder = ClientBuilder::new().with_url(&url).with_io_runtime(RUNTIME.handle().clone());
                let store = Arc::new(Hdfs::new(builder.build()?));
                (store, Some(NameNodes::of(authority, Configuration::new(None, None)?)?), new_gate(1))
            }
            _ => return Err("give a full path, s3://BUCKET/PATH or hdfs://NAMENODE/PATH".into()),
        };
        let client = Arc::new(StoreClient { url: url.clone(), store, name_nodes, gate });
        clients.insert(url, client.clone());
        Ok(client)
    }

    /// Whether the store once accepted this process's credentials, and no longer does.
    pub fn is_locked_out(&self) -> bool {
        !self.has_folders() && s3::standing::have_credentials_lapsed()
    }

    pub fn has_folders(&self) -> bool {
        self.name_nodes.is_some()
    }
}

pub(super) fn new_gate(servers: usize) -> Gate {
    Gate::new(Settings {
        servers,
        target_delay: Duration::from_millis(200),
        initial_limit: 8.0,
        spare_repeats_per_second: 10.0,
        patience: Duration::from_secs(45),
    })
}

/// Each HDFS, and each of S3's buckets, has a client with a gate of its own.
fn all_clients() -> Vec<Arc<StoreClient>> {
    CLIENTS.lock().values().cloned().collect()
}

/// The state of the gate before each store that this process has used.
pub fn gate_statistics() -> Vec<Statistics> {
    all_clients().iter().map(|client| client.gate.statistics()).collect()
}

/// Whether any store is away, or requests for one are being held back. Optional requests are then better left out.
pub fn is_backed_up() -> bool {
    all_clients().iter().any(|client| client.gate.is_away() || client.gate.statistics().waiting > 0)
}

/// The URLs of the stores that requests are waiting for, and that answer none of them or have locked this node out.
pub fn unanswering_stores() -> Vec<String> {
    let clients = all_clients().into_iter();
    clients
        .filter(|it| it.gate.is_away() && !it.gate.is_idle() || it.is_locked_out())
        .map(|client| client.url.clone())
        .collect()
}

/// Whether the store at `url` answers one request within `timeout`. The request goes ahead of any that are waiting, and
/// even a lasting refusal is an answer.
pub async fn probe(url: &str, timeout: Duration) -> bool {
    let Ok(Some(address)) = Address::parse(&format!("{url}/firstlight-probe")) else { return false };
    let asking = with_urgency(Priority::Vital, address.head());
    matches!(tokio::time::timeout(timeout, asking).await, Ok(Ok(_) | Err(Failure::Permanent(_))))
}
