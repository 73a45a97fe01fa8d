//! `cluster.json`: what is needed to reach a cluster, and to restart its nodes with the same settings.
//!
//! Invariant: the file is replaced atomically, and only its owner can read it, because it holds the token. It is a
//! symbolic link into the secrets folder: that folder stays hidden from jobs even when a file in it is replaced.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use firstlight_client::Client;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::paths::absolute;

/// The subfolder of a cluster's folder that jobs cannot read.
pub const SECRETS: &str = "secrets";
/// The subfolder that holds each node's own folder.
pub const NODES: &str = "nodes";
const FILE_NAME: &str = "cluster.json";

/// One cluster, on this machine or on Ray.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterManifest {
    /// The administrator's token.
    pub token: String,
    /// The authority that clients are to trust, if the nodes use TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    pub nodes: Vec<NodeEntry>,
    /// On Ray, the latest nodes to have left both Ray and the cluster. One that was only cut off may come back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departed: Vec<NodeEntry>,
    pub settings: ClusterSettings,
}

/// One node, dead or alive.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: String,
    /// The pid of the node's most recent process.
    pub pid: u32,
    /// The node's local folder, which may be lost at any time.
    pub dir: PathBuf,
    pub url: String,
    /// The URL for PostgreSQL clients, which give the token as their password.
    #[serde(default)]
    pub postgres: String,
    /// Ray's id for the node's machine, to which `pid` and `dir` then refer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
}

/// What every node is started with. An option that is left out keeps the value that it had the last time.
#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// Put one node on each machine of this Ray cluster, given as HOST:PORT or `auto`. DIR is made on each machine
    #[arg(long, value_name = "ADDRESS", conflicts_with = "nodes")]
    pub ray: Option<String>,
    /// On Ray, the ports that nodes may listen on, which a firewall must let through [default: 20000-31999]
    #[arg(long, value_name = "FIRST-LAST", requires = "ray", value_parser = ports)]
    pub ports: Option<RangeInclusive<u16>>,
    /// Keep the metadata in this etcd, given as URLs with commas between [default: embedded, in DIR]
    #[arg(long, value_name = "ENDPOINTS")]
    pub etcd: Option<String>,
    /// Keep table indexes, results and checkpoints here [default: in DIR]
    #[arg(long, value_name = "URL", value_parser = absolute)]
    pub store: Option<String>,
    /// Keep streams' logs in this Kafka, given as host:port with commas between [default: embedded, in DIR]
    #[arg(long, value_name = "BROKERS")]
    pub kafka: Option<String>,
    /// A file of librdkafka's properties, one name=value a line, such as those for TLS and SASL
    #[arg(long, value_name = "FILE", value_parser = absolute)]
    pub kafka_properties: Option<String>,
    /// A place below which jobs may write. May be repeated
    // Off by default: see `Settings::allow_output` in crates/node/src/settings.rs.
    #[arg(long, value_name = "DIR", value_parser = absolute)]
    pub allow_output: Vec<String>,
    /// Use TLS for clients and mutual TLS between nodes, with certificates that are made in DIR/secrets
    // Off by default: see `Settings::tls` in crates/node/src/settings.rs.
    #[arg(long)]
    #[serde(default)]
    pub tls: bool,
    /// Each node's compute threads [default: its share of the cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub threads: Option<u32>,
    /// Each node's memory budget, such as 8GiB [default: its share of 70% of the memory]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    pub memory: Option<u64>,
    /// Each node's budget for spills, such as 100GiB
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    pub disk: Option<u64>,
    /// How long ended jobs are kept, such as 12h [default: 1day]
    #[arg(long, value_name = "TIME")]
    pub retention: Option<String>,
    /// The largest result that is kept with the metadata, and so needs no shared store [default: 64KiB]
    #[arg(long, value_name = "SIZE")]
    pub inline_results: Option<String>,
    /// More options for each node: see `firstlight node --help`
    #[arg(last = true, value_name = "NODE OPTIONS")]
    pub node_options: Vec<String>,
}

fn bytes(size: &str) -> Result<u64, String> {
    size.parse::<ByteSize>().map(|size| size.as_u64())
}

fn ports(range: &str) -> Result<RangeInclusive<u16>, &'static str> {
    let ports = range.split_once('-').and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    ports
        .filter(|ports| ports.len() > 2 && *ports.start() > 0)
        .ok_or("give a range of three ports or more, such as 7400-7499")
}

impl ClusterManifest {
    /// Whether `dir` holds a cluster.
    pub fn exists(dir: &Path) -> bool {
        dir.join(FILE_NAME).exists()
    }

    pub fn read(dir: &Path) -> Result<ClusterManifest> {
        let path = dir.join(FILE_NAME);
        ensure!(Self::exists(dir), "{} holds no cluster. Start one with `firstlight cluster up`", dir.display());
        let json = fs::read(&path).with_context(|| format!("could not read {}", path.display()))?;
        let mut manifest: ClusterManifest =
            serde_json::from_slice(&json).with_context(|| format!("{} is damaged", path.display()))?;
        // The folder may have been moved or copied since these paths were written. On Ray, a node's is on its machine.
        let dir = dir.canonicalize()?;
        let ca_here = manifest.ca.as_ref().and_then(|ca| Some(dir.join(SECRETS).join(ca.file_name()?)));
        manifest.ca = ca_here.filter(|ca| ca.exists()).or(manifest.ca);
        for node in manifest.nodes.iter_mut().filter(|_| manifest.settings.ray.is_none()) {
            node.dir = dir.join(NODES).join(&node.id);
        }
        Ok(manifest)
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        let write = || -> Result<()> {
            // A temporary file is created for its owner only.
            let mut draft = tempfile::NamedTempFile::new_in(dir.join(SECRETS))?;
            draft.write_all((serde_json::to_string_pretty(self)? + "\n").as_bytes())?;
            draft.as_file().sync_all()?;
            let (file, link) = (Path::new(SECRETS).join(FILE_NAME), dir.join(FILE_NAME));
            draft.persist(dir.join(&file))?;
            if !link.is_symlink() {
                tempfile::Builder::new().make_in(dir, |draft| symlink(&file, draft))?.persist(link)?;
            }
            Ok(())
        };
        write().with_context(|| format!("could not write {}", dir.join(FILE_NAME).display()))
    }

    /// Removes the manifest of a cluster that never ran. If that fails, the next `up` reports the problem.
    pub fn remove(dir: &Path) {
        fs::remove_file(dir.join(FILE_NAME)).ok();
    }

    /// A client that starts at any node, so that many clients spread over the cluster.
    pub fn client(&self) -> Result<Client> {
        let mut urls: Vec<&str> = self.nodes.iter().map(|member| member.url.as_str()).collect();
        urls.shuffle(&mut rand::rng());
        Ok(Client::trusting(self.ca.as_deref(), urls, &self.token)?)
    }
}

impl NodeEntry {
    /// The address of the node's HTTP port.
    pub fn address(&self) -> Result<SocketAddr> {
        let address = self.url.trim_start_matches("http://").trim_start_matches("https://").parse();
        address
            .with_context(|| format!("{FILE_NAME} gives {} the URL {}, which cannot be listened at", self.id, self.url))
    }

    /// The address of the node's PostgreSQL port, or `None` if it has not been assigned one yet.
    pub fn postgres_address(&self) -> Option<SocketAddr> {
        self.postgres.split(['@', '/']).find_map(|part| part.parse().ok())
    }
}

impl ClusterSettings {
    /// Whether nodes on different machines could form a cluster with these settings.
    pub fn is_networked(&self) -> bool {
        self.etcd.is_some() && self.store.is_some() && (self.tls || self.allows_plain_text())
    }

    pub fn allows_plain_text(&self) -> bool {
        self.node_options.iter().any(|option| option == "--allow-plain-text")
    }

    /// The options that differ between these settings and `other`, as a user writes them.
    pub fn differences_from(&self, other: &ClusterSettings) -> Result<Vec<String>> {
        let (ours, theirs) = (serde_json::to_value(self)?, serde_json::to_value(other)?);
        let differing = ours.as_object().into_iter().flatten().filter(|&(name, value)| theirs[name] != *value);
        let option = |name: &String| match name.as_str() {
            "node_options" => "the options after --".to_owned(),
            name => format!("--{}", name.replace('_', "-")),
        };
        Ok(differing.map(|(name, _)| name).filter(|name| *name != "ray").map(option).collect())
    }

    /// Overrides these settings with those in `given`. Refuses changes that would strand the cluster's data or URLs.
    pub fn updated(self, given: ClusterSettings) -> Result<ClusterSettings> {
        let moved = |old: &Option<String>, new: &Option<String>| new.is_some() && new != old;
        // Endpoints may change, but embedded metadata or logs cannot become external, and the store cannot move.
        let places_stay = self.etcd.is_some() >= given.etcd.is_some()
            && self.kafka.is_some() >= given.kafka.is_some()
            && !moved(&self.store, &given.store);
        ensure!(
            places_stay,
            "this cluster keeps its metadata, store or logs elsewhere. For a new one, use another --dir"
        );
        ensure!(
            self.tls || !given.tls,
            "this cluster's URLs are http://, for good. For one with TLS, use another --dir"
        );
        let newer = |old: Vec<String>, new: Vec<String>| if new.is_empty() { old } else { new };
        ensure!(
            self.ray.is_some() || given.ray.is_none(),
            "this cluster is not on Ray. For one that is, use another --dir"
        );
        Ok(ClusterSettings {
            ray: given.ray.or(self.ray),
            ports: given.ports.or(self.ports),
            etcd: given.etcd.or(self.etcd),
            store: self.store,
            tls: self.tls,
            kafka: given.kafka.or(self.kafka),
            kafka_properties: given.kafka_properties.or(self.kafka_properties),
            allow_output: newer(self.allow_output, given.allow_output),
            threads: given.threads.or(self.threads),
            memory: given.memory.or(self.memory),
            disk: given.disk.or(self.disk),
            retention: given.retention.or(self.retention),
            inline_results: given.inline_results.or(self.inline_results),
            node_options: newer(self.node_options, given.node_options),
        })
    }
}
