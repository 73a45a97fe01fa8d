//! Bringing a cluster up: start each node that is dead, and wait until all see each other.
//!
//! Invariant: a node that has once served keeps its URL for good, and a node that is alive is never touched.

use std::collections::{HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Parser;
use futures::future::join_all;

use super::folder::ClusterFolder;
use crate::machine;
use crate::manifest::{ClusterManifest, ClusterSettings, NodeEntry};

/// The ports for nodes. They lie below the kernel's ephemeral range, so that an outgoing connection cannot take the
/// port of a node that is down.
const PORTS: RangeInclusive<u16> = 10_000..=31_999;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(10);

/// How long to wait for a node that was already running, but does not answer or cannot be seen.
const OLD_NODE_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a port may stay taken before its node is given up on.
const PORT_TIMEOUT: Duration = Duration::from_secs(10);

/// The outcome of bringing a cluster up.
pub struct UpReport {
    pub manifest: ClusterManifest,
    /// How many nodes were started.
    pub started: usize,
    /// The nodes that are alive, but frozen or cut off.
    pub silent: Vec<String>,
    /// The options that this run has changed. Nodes that were running do not have them.
    pub changed: Vec<String>,
}

/// Makes the cluster in `folder` run, with `count` nodes or else as many as before. If that fails, the nodes that
/// were started for it are ended.
pub async fn up(folder: &ClusterFolder, count: Option<u32>, given: ClusterSettings) -> Result<UpReport> {
    let _lock = folder.lock()?;
    machine::raise_open_file_limit()?;
    let old = ClusterManifest::exists(folder.path()).then(|| ClusterManifest::read(folder.path())).transpose()?;
    let mut manifest = if let Some(old) = old.clone() {
        ClusterManifest { settings: old.settings.updated(given)?, ..old }
    } else {
        let ca = given.tls.then(|| firstlight_node::certify(&folder.secrets())).transpose()?;
        ClusterManifest { token: super::new_token(), ca, nodes: Vec::new(), departed: Vec::new(), settings: given }
    };
    check_options(folder, &manifest)?;
    let changed =
        old.as_ref().map(|old| manifest.settings.differences_from(&old.settings)).transpose()?.unwrap_or_default();
    let established = manifest.nodes.len();
    resize(&mut manifest, folder, count)?;

    let options = node_options(folder, &manifest)?;
    let mut launch = Launch { folder, manifest, options, established, children: HashMap::new(), began: Instant::now() };
    match launch.run().await {
        Ok(silent) => {
            launch.manifest.write(folder.path())?;
            Ok(UpReport { started: launch.children.len(), manifest: launch.manifest, silent, changed })
        }
        Err(error) => {
            folder.end(&launch.children.into_keys().collect::<Vec<_>>())?;
            // Do not let settings that never worked constrain the next attempt.
            match old {
                Some(old) => old.write(folder.path())?,
                None => ClusterManifest::remove(folder.path()),
            }
            Err(error)
        }
    }
}

/// Refuses options that a node would refuse. While every node runs, nothing else would try them before they are stored.
pub(super) fn check_options(folder: &ClusterFolder, manifest: &ClusterManifest) -> Result<()> {
    let words = ["firstlight", "node", "--name=node", "--dir=node"].map(String::from).into_iter();
    let Err(error) = crate::Command::try_parse_from(words.chain(common_options(folder, manifest))) else {
        return Ok(());
    };
    let error = error.to_string();
    let why = error.lines().next().unwrap_or_default().trim_start_matches("error: ");
    bail!("no node could start with these options, so nothing was changed: {why}. See `firstlight node --help`")
}

/// Adds or removes manifest entries until there are `count`. Refuses to remove a running node.
fn resize(manifest: &mut ClusterManifest, folder: &ClusterFolder, count: Option<u32>) -> Result<()> {
    let count = count.map_or(manifest.nodes.len(), |count| count as usize);
    ensure!(count > 0, "how many nodes? Give --nodes N");
    if let Some(extra) = manifest.nodes.iter().skip(count).find(|member| folder.live_pid(&member.id).is_some()) {
        bail!("{} is running, so the cluster cannot shrink to {count}. Run `firstlight cluster down` first", extra.id);
    }
    manifest.nodes.truncate(count);
    for index in manifest.nodes.len()..count {
        let id = format!("node{index}");
        manifest.nodes.push(NodeEntry {
            pid: 0,
            dir: folder.node_dir(&id),
            url: free_url(manifest)?,
            postgres: String::new(),
            id,
            machine: None,
        });
    }
    Ok(())
}

/// An address that is free just now. It is drawn at random, so that clusters seldom race for one.
fn free_address(manifest: &ClusterManifest) -> Result<SocketAddr> {
    let is_ours =
        |it| manifest.nodes.iter().any(|node| [node.address().ok(), node.postgres_address()].contains(&Some(it)));
    let ports = std::iter::repeat_with(|| rand::random_range(PORTS)).take(PORTS.len());
    let mut addresses = ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    addresses.find(|&it| !is_ours(it) && TcpListener::bind(it).is_ok()).context("found no free port for a node")
}

fn free_url(manifest: &ClusterManifest) -> Result<String> {
    Ok(format!("{}://{}", if manifest.settings.tls { "https" } else { "http" }, free_address(manifest)?))
}

fn free_postgres_url(manifest: &ClusterManifest) -> Result<String> {
    Ok(format!("postgresql://admin@{}/firstlight", free_address(manifest)?))
}

fn node_options(folder: &ClusterFolder, manifest: &ClusterManifest) -> Result<Vec<String>> {
    let (settings, nodes) = (&manifest.settings, manifest.nodes.len() as u32);
    let threads = settings.threads.unwrap_or(machine::cores().div_ceil(nodes));
    let share_of_memory = ByteSize::mib(machine::memory_for_nodes()?.as_u64() / u64::from(nodes) / bytesize::MIB);
    let memory = settings.memory.unwrap_or(share_of_memory.as_u64());
    Ok([vec![format!("--threads={threads}"), format!("--memory={memory}")], common_options(folder, manifest)].concat())
}

/// The node options that are the same on every machine. They appear on command lines, so none may be a secret.
pub(super) fn common_options(folder: &ClusterFolder, manifest: &ClusterManifest) -> Vec<String> {
    let settings = &manifest.settings;
    let options = [
        ("cluster-dir", Some(folder.path().join("shared").display().to_string())),
        ("secrets", Some(folder.secrets().display().to_string())),
        ("token-digest", Some(firstlight_node::digest_of(manifest.token.as_bytes()).to_string())),
        ("disk", settings.disk.map(|bytes| bytes.to_string())),
        ("retention", settings.retention.clone()),
        ("inline-results", settings.inline_results.clone()),
        ("etcd", settings.etcd.clone()),
        ("store", settings.store.clone()),
        ("kafka", settings.kafka.clone()),
        ("kafka-properties", settings.kafka_properties.clone()),
    ];
    let options = options.into_iter().filter_map(|(name, value)| Some(format!("--{name}={}", value?)));
    let places = settings.allow_output.iter().map(|place| format!("--allow-output={place}"));
    let tls = settings.tls.then(|| "--tls".to_owned());
    options.chain(tls).chain(places).chain(settings.node_options.iter().cloned()).collect()
}

/// One attempt to bring a cluster up.
struct Launch<'a> {
    folder: &'a ClusterFolder,
    manifest: ClusterManifest,
    options: Vec<String>,
    /// How many nodes existed before this attempt. Clients may know their URLs, so only later nodes may change ports.
    established: usize,
    /// The processes started so far, by node.
    children: HashMap<String, Child>,
    began: Instant,
}

/// The members that one node sees, each with its incarnation.
type MemberView = HashMap<String, u32>;

impl Launch<'_> {
    /// Starts nodes until all see each other. Returns the nodes that are alive but unresponsive, which it gave up on.
    async fn run(&mut self) -> Result<Vec<String>> {
        loop {
            // This is done on every round: a node that was killed a moment ago may only now be dead.
            self.start_dead_nodes()?;
            let is_frozen =
                |member: &&NodeEntry| !self.children.contains_key(&member.id) && machine::is_frozen(member.pid);
            let awake: Vec<&NodeEntry> = self.manifest.nodes.iter().filter(|member| !is_frozen(member)).collect();
            let mut member_views = member_views(&self.manifest, &awake).await?;
            let mut awaited: HashSet<&str> = awake.iter().map(|member| member.id.as_str()).collect();
            // Stop waiting for unresponsive nodes that were already running. Nodes started here must become ready.
            if self.began.elapsed() > OLD_NODE_TIMEOUT {
                awaited.retain(|id| self.children.contains_key(*id) || is_seen_by_all(id, &member_views));
                member_views.retain(|id, _| awaited.contains(id.as_str()));
            }
            let Some(unready) = awaited.iter().find(|id| !is_seen_by_all(id, &member_views)) else {
                let ids = self.manifest.nodes.iter().map(|member| member.id.clone());
                return Ok(ids.filter(|id| !awaited.contains(id.as_str())).collect());
            };
            if self.began.elapsed() > READY_TIMEOUT {
                bail!("{unready} was not ready after {READY_TIMEOUT:?}. {}", self.folder.log_tail(unready));
            }
            tokio::time::sleep(POLL).await;
        }
    }

    fn start_dead_nodes(&mut self) -> Result<()> {
        let mut changed = false;
        for index in 0..self.manifest.nodes.len() {
            let member = &self.manifest.nodes[index];
            let pid = match self.folder.live_pid(&member.id) {
                Some(pid) => pid,
                None => self.start(index)?.unwrap_or(self.manifest.nodes[index].pid),
            };
            changed |= std::mem::replace(&mut self.manifest.nodes[index].pid, pid) != pid;
        }
        if changed { self.manifest.write(self.folder.path()) } else { Ok(()) }
    }

    /// Starts a dead node and returns its pid, unless it has to wait for its port.
    fn start(&mut self, index: usize) -> Result<Option<u32>> {
        if self.manifest.nodes[index].postgres.is_empty() {
            self.manifest.nodes[index].postgres = free_postgres_url(&self.manifest)?;
        }
        let member = &self.manifest.nodes[index];
        let mut addresses = [member.address()?].into_iter().chain(member.postgres_address());
        // A new node whose port is taken picks another. An established one must keep its URL, so it waits for the port.
        let taken = addresses.find(|&address| TcpListener::bind(address).is_err());
        if taken.is_some() && index >= self.established {
            self.manifest.nodes[index].url = free_url(&self.manifest)?;
            self.manifest.nodes[index].postgres = free_postgres_url(&self.manifest)?;
        } else if let Some(address) = taken {
            let (id, url) = (&member.id, if address == member.address()? { &member.url } else { &member.postgres });
            ensure!(self.began.elapsed() < PORT_TIMEOUT, "{id} cannot restart: another program listens at {url}");
            return Ok(None);
        } else if let Some(child) = self.children.get_mut(&member.id) {
            bail!("{} ended as it started ({}). {}", member.id, child.wait()?, self.folder.log_tail(&member.id));
        }
        let member = &self.manifest.nodes[index];
        let child = self.folder.spawn(member, &self.options)?;
        let pid = child.id();
        self.children.insert(member.id.clone(), child);
        Ok(Some(pid))
    }
}

/// The membership as each of these nodes sees it. A node of another cluster on the same port rejects our token, and so
/// counts as not answering.
pub(super) async fn member_views(
    manifest: &ClusterManifest,
    members: &[&NodeEntry],
) -> Result<HashMap<String, MemberView>> {
    if members.is_empty() {
        return Ok(HashMap::new());
    }
    let client = manifest.client()?;
    let member_views = members.iter().map(async |member| {
        let seen = tokio::time::timeout(REPLY_TIMEOUT, client.nodes_seen_by(&member.url)).await.ok()?.ok()?;
        Some((member.id.clone(), seen.into_iter().map(|node| (node.id, node.incarnation)).collect()))
    });
    Ok(join_all(member_views).await.into_iter().flatten().collect())
}

/// Whether node `id` answers, and every node that answers sees its current incarnation rather than an earlier one whose
/// lease has not expired yet.
pub(super) fn is_seen_by_all(id: &str, member_views: &HashMap<String, MemberView>) -> bool {
    let incarnation = member_views.get(id).and_then(|own| own.get(id));
    incarnation.is_some() && member_views.values().all(|view| view.get(id) == incarnation)
}
