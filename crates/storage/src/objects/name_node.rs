//! Asks HDFS's NameNode for the *stamps* of files, which the HDFS client library does not pass on.
//!
//! Invariant: a file's stamp changes whenever its bytes do, even if its size and time are put back. It is a hash of the
//! id and the generation stamp of the file's last block: a new file has new blocks, and an append or a truncation
//! either changes which block is last or raises that block's generation stamp.

use std::collections::HashMap;
use std::net::ToSocketAddrs;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use firstlight_model::Failure;
use hadoop_native::HadoopError;
use hadoop_native::config::Configuration;
use hadoop_native::rpc::{RpcConnection, RpcConnectionSettings};
use hadoop_native::security::KerberosServerPrincipal;
use prost::Message;
use tokio::sync::Mutex;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::{Address, RUNTIME};

/// While a NameNode has been silent for this long, other requests, and the gate's repeats, start with the next one.
const SLOW_CALL: Duration = Duration::from_secs(2);

/// Zero is never a stamp, so it can stand for none.
pub(crate) type Stamp = u64;

/// The stamp of a file that a writer has open. Its length is not settled, and its last record may be torn.
pub(super) const OPEN: Stamp = Stamp::MAX - 1;

/// The NameNodes of one name service, of which one is active.
pub(super) struct NameNodes {
    configuration: Configuration,
    /// What delegation tokens call the name service, unless it is known only by its one address.
    token_service: Option<String>,
    servers: Vec<Server>,
    first_to_try: AtomicUsize,
}

struct Server {
    address: String,
    connection: Mutex<Option<Arc<RpcConnection<()>>>>,
}

impl Address {
    /// The stamps of the files in this folder, by name. If this address is a file, its own has the empty name.
    pub(crate) async fn stamps(&self) -> Result<HashMap<String, Stamp>, Failure> {
        self.listing_request(|| self.stamps_once()).await
    }

    /// Like [`Address::stamps`], for a caller that is already inside the store's gate.
    pub(super) async fn stamps_once(&self) -> object_store::Result<HashMap<String, Stamp>> {
        let Some(name_nodes) = &self.client.name_nodes else { return Ok(HashMap::new()) };
        let stamps = name_nodes.stamps(format!("/{}", self.key)).await;
        stamps.map_err(|error| object_store::Error::Generic { store: "HDFS", source: error.into() })
    }
}

impl NameNodes {
    /// Finds the NameNodes that a URL's `authority` stands for. No request is sent to them.
    pub fn of(authority: &str, configuration: Configuration) -> Result<NameNodes, HadoopError> {
        let default = configuration.get("fs.defaultFS").and_then(|url| url.strip_prefix("hdfs://")?.split('/').next());
        let name = if authority.is_empty() { default.unwrap_or_default() } else { authority };
        let ids = configuration.get(&format!("dfs.ha.namenodes.{name}"));
        let address_of = |id: &str| configuration.get(&format!("dfs.namenode.rpc-address.{name}.{}", id.trim()));
        let listed = ids.map_or(vec![name], |ids| ids.split(',').filter_map(address_of).collect());
        let mut addresses = Vec::new();
        for address in listed {
            match configuration.get_boolean(&format!("dfs.client.failover.resolve-needed.{name}"), false) {
                true => addresses.extend(address.to_socket_addrs()?.map(|it| it.to_string())),
                false => addresses.push(address.to_owned()),
            }
        }
        Ok(NameNodes {
            token_service: ids.map(|_| format!("ha-hdfs:{name}")),
            servers: addresses.into_iter().map(|address| Server { address, connection: Mutex::default() }).collect(),
            first_to_try: AtomicUsize::new(0),
            configuration,
        })
    }

    async fn stamps(&self, path: String) -> Result<HashMap<String, Stamp>, HadoopError> {
        let mut request = ListingRequest { path, start_after: Vec::new(), with_blocks: true };
        let mut stamps = HashMap::new();
        while let Some(page) = self.list(&request).await?.page {
            for file in page.files {
                let LocatedBlocks { is_open, last } = file.blocks.unwrap_or_default();
                let block = last.unwrap_or_default().block;
                let stamp = xxh3_64([block.id, block.generation_stamp].map(u64::to_le_bytes).as_flattened()).max(1);
                stamps.insert(String::from_utf8_lossy(&file.name).into_owned(), if is_open { OPEN } else { stamp });
                request.start_after = file.name;
            }
            if page.remaining == 0 {
                break;
            }
        }
        Ok(stamps)
    }

    /// Tries each NameNode once, since those that stand by refuse every request.
    async fn list(&self, request: &ListingRequest) -> Result<ListingReply, HadoopError> {
        let mut failure = HadoopError::InvalidArgument("the name service has no NameNodes".to_owned());
        let first = self.first_to_try.load(Relaxed);
        for place in (first..self.servers.len()).chain(0..first) {
            let mut call = pin!(self.call(&self.servers[place], request));
            let outcome = match timeout(SLOW_CALL, &mut call).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    self.first_to_try.store((place + 1) % self.servers.len(), Relaxed);
                    call.await
                }
            };
            match outcome {
                Ok(reply) => {
                    self.first_to_try.store(place, Relaxed);
                    return Ok(reply);
                }
                Err(error) if super::Refusal::behind(&error) == Some(super::Refusal::Denied) => return Err(error),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    async fn call(&self, server: &Server, request: &ListingRequest) -> Result<ListingReply, HadoopError> {
        let connection = {
            let mut held = server.connection.lock().await;
            match held.as_ref().filter(|it| it.is_alive()) {
                Some(connection) => connection.clone(),
                None => held.insert(Arc::new(self.connect(&server.address).await?)).clone(),
            }
        };
        let reply = connection.call("getListing", &request.encode_length_delimited_to_vec()).await;
        Ok(ListingReply::decode_length_delimited(reply.map_err(|error| error.into_error())?)?)
    }

    async fn connect(&self, address: &str) -> Result<RpcConnection<()>, HadoopError> {
        let setting = |name| self.configuration.get(name).map(str::to_owned).filter(|value| !value.is_empty());
        let pattern = || setting("dfs.namenode.kerberos.principal.pattern").unwrap_or_else(|| "*".to_owned());
        let principal = setting("dfs.namenode.kerberos.principal")
            .map_or_else(|| KerberosServerPrincipal::Pattern(pattern()), KerberosServerPrincipal::Configured);
        let settings = RpcConnectionSettings {
            protocol: "org.apache.hadoop.hdfs.protocol.ClientProtocol",
            token_kind: "HDFS_DELEGATION_TOKEN",
            token_service: self.token_service.as_deref().unwrap_or(address),
            effective_user: None,
            auth: None,
            token_service_aliases: &[],
            token: None,
            server_principal: Some(principal),
        };
        RpcConnection::connect(address, settings, None, &self.configuration, RUNTIME.handle()).await
    }
}

/// Hadoop's `GetListingRequestProto`. The messages of its reply, below, have only the fields that are needed here.
#[derive(Message)]
struct ListingRequest {
    #[prost(string, required, tag = 1)]
    path: String,
    #[prost(bytes = "vec", required, tag = 2)]
    start_after: Vec<u8>,
    #[prost(bool, required, tag = 3)]
    with_blocks: bool,
}

#[derive(Message)]
struct ListingReply {
    /// `None` if nothing is at the path.
    #[prost(message, optional, tag = 1)]
    page: Option<ListingPage>,
}

#[derive(Message)]
struct ListingPage {
    #[prost(message, repeated, tag = 1)]
    files: Vec<ListedFile>,
    #[prost(uint32, required, tag = 2)]
    remaining: u32,
}

#[derive(Message)]
struct ListedFile {
    #[prost(bytes = "vec", required, tag = 2)]
    name: Vec<u8>,
    #[prost(message, optional, tag = 12)]
    blocks: Option<LocatedBlocks>,
}

#[derive(Message)]
struct LocatedBlocks {
    #[prost(bool, required, tag = 3)]
    is_open: bool,
    #[prost(message, optional, tag = 4)]
    last: Option<LocatedBlock>,
}

#[derive(Message)]
struct LocatedBlock {
    #[prost(message, required, tag = 1)]
    block: ExtendedBlock,
}

#[derive(Message)]
struct ExtendedBlock {
    #[prost(uint64, required, tag = 2)]
    id: u64,
    #[prost(uint64, required, tag = 3)]
    generation_stamp: u64,
}
