//! `firstlight cluster` on Ray: one node on each of its machines.
//!
//! Ray only places nodes. They find each other in the metadata store, and move data through their own exchange.

mod launcher;
mod monitor;
mod variables;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use firstlight_model::api::NodeSummary;
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use self::launcher::{Launcher, LauncherTask, MachineState, RayStatus};
use self::monitor::status_path;
pub use self::monitor::{MONITOR, monitor};
use super::folder::ClusterFolder;
use super::up::{UpReport, check_options, is_seen_by_all, member_views};
use crate::manifest::{ClusterManifest, ClusterSettings, NodeEntry};
use crate::output;

/// Long enough to copy the binary to hundreds of machines.
const READY_TIMEOUT: Duration = Duration::from_secs(300);

/// Once some nodes serve, a machine that is busy with other work or frozen is not waited for longer than this.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(60);

/// Longer than a supervisor takes to bring a node back to its port.
const RESTART_GAP: Duration = Duration::from_secs(5);

const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(90);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

/// Starts the monitor afresh, and waits until every machine's node is ready. Nodes that run are left as they are.
pub async fn up(folder: &ClusterFolder, given: ClusterSettings) -> Result<UpReport> {
    let _lock = folder.lock()?;
    let old_settings = ClusterManifest::exists(folder.path())
        .then(|| ClusterManifest::read(folder.path()))
        .transpose()?
        .map(|old| old.settings);
    let manifest = match &old_settings {
        Some(old) => ClusterManifest { settings: old.clone().updated(given)?, ..ClusterManifest::read(folder.path())? },
        None => new_manifest(folder, given).await?,
    };
    check_options(folder, &manifest)?;
    let old_variables = variables::stored(folder)?;
    variables::remember(folder)?;
    let changed = manifest.settings.differences_from(old_settings.as_ref().unwrap_or(&manifest.settings))?;
    let before = match old_settings {
        Some(_) => restart_monitor(folder, manifest.settings)?,
        None => start_monitor(folder, manifest)?,
    };

    let outcome = await_nodes(folder, &before).await;
    // Do not let settings that never worked constrain the next attempt.
    match old_settings {
        Some(old) if outcome.is_err() && !changed.is_empty() => {
            variables::store(folder, &old_variables)?;
            restart_monitor(folder, old)?;
        }
        None if outcome.is_err() => {
            down(folder).await?;
            ClusterManifest::remove(folder.path());
        }
        _ => {}
    }
    outcome.map(|report| UpReport { changed, ..report })
}

/// Replaces the monitor with one that has these settings. Returns the nodes that it inherits.
fn restart_monitor(folder: &ClusterFolder, settings: ClusterSettings) -> Result<Vec<NodeEntry>> {
    // The manifest is read only once its last writer has ended.
    folder.end(&[MONITOR.to_owned()])?;
    start_monitor(folder, ClusterManifest { settings, ..ClusterManifest::read(folder.path())? })
}

fn start_monitor(folder: &ClusterFolder, manifest: ClusterManifest) -> Result<Vec<NodeEntry>> {
    manifest.write(folder.path())?;
    fs::write(status_path(folder), "")?;
    let mut monitor = Command::new(std::env::current_exe()?);
    monitor.args(["cluster", "monitor", "--dir"]).arg(folder.path());
    folder.detach(MONITOR, monitor)?;
    Ok(manifest.nodes)
}

/// The manifest of a new cluster. If Ray has other machines, the nodes listen beyond loopback, by default with TLS.
async fn new_manifest(folder: &ClusterFolder, settings: ClusterSettings) -> Result<ClusterManifest> {
    let mut manifest =
        ClusterManifest { token: super::new_token(), ca: None, nodes: Vec::new(), departed: Vec::new(), settings };
    if Launcher::start(LauncherTask::Inspect, folder, &manifest).await?.next().await?.spans_machines {
        manifest.settings.tls |= !manifest.settings.allows_plain_text();
        ensure!(
            manifest.settings.is_networked(),
            "this Ray cluster spans machines, and the embedded metadata and store serve only one; give --etcd and --store"
        );
    }
    manifest.ca = manifest.settings.tls.then(|| firstlight_node::certify(&folder.secrets())).transpose()?;
    Ok(manifest)
}

/// Polls the monitor's status until the nodes are ready. `before` lists the nodes that existed before this `up`.
async fn await_nodes(folder: &ClusterFolder, before: &[NodeEntry]) -> Result<UpReport> {
    let (began, mut pids_seen) = (Instant::now(), HashMap::<String, HashSet<u32>>::new());
    let (mut last_heard, mut first_served) = (began, None);
    loop {
        sleep(POLL).await;
        // The monitor does not write the file atomically, so it may be empty or incomplete.
        let Ok(status) = serde_json::from_slice::<RayStatus>(&fs::read(status_path(folder))?) else {
            ensure!(last_heard.elapsed() < STRAGGLER_TIMEOUT, "Ray did not answer. {}", folder.log_tail(MONITOR));
            continue;
        };
        last_heard = Instant::now();
        let manifest = ClusterManifest::read(folder.path())?;
        let member_views = member_views(&manifest, &manifest.nodes.iter().collect::<Vec<_>>()).await?;
        let mut missing = Vec::new();
        for state in status.machines.values() {
            match state {
                MachineState::Refused(why) => bail!("cannot start a node at {why}"),
                MachineState::Waiting(why) => missing.push(why.clone()),
                MachineState::Placed { member: NodeEntry { id, pid, .. }, log_tail } => {
                    let pids = pids_seen.entry(id.clone()).or_default();
                    pids.extend(Some(pid).filter(|&&pid| pid > 0));
                    // A third pid means that the node is in a crash loop.
                    ensure!(pids.len() < 3, "{id} ends each time that it starts. Its log ends:\n{log_tail}");
                    let is_ready = *pid > 0 && is_seen_by_all(id, &member_views);
                    missing.extend((!is_ready).then(|| format!("{id} is not ready. Its log ends:\n{log_tail}")));
                }
            }
        }
        ensure!(!status.machines.is_empty(), "Ray has no machine with a core to offer; `ray start --address` adds one");
        let served_for = (!member_views.is_empty()).then(|| first_served.get_or_insert_with(Instant::now).elapsed());
        if served_for.is_some_and(|served_for| missing.is_empty() || served_for > STRAGGLER_TIMEOUT) {
            missing.iter().for_each(output::note);
            let is_started = |node: &&NodeEntry| before.iter().all(|old| (&old.id, old.pid) != (&node.id, node.pid));
            let silent = manifest.nodes.iter().map(|node| node.id.clone()).filter(|id| !member_views.contains_key(id));
            return Ok(UpReport {
                started: manifest.nodes.iter().filter(is_started).count(),
                silent: silent.collect(),
                changed: Vec::new(),
                manifest,
            });
        }
        let may_wait = served_for.is_some() || began.elapsed() < READY_TIMEOUT;
        ensure!(may_wait, "no node was ready after {READY_TIMEOUT:?}: {}", missing.join("\n"));
    }
}

/// Ends the monitor and the nodes, even if Ray's head is gone. Returns how many nodes there were.
pub async fn down(folder: &ClusterFolder) -> Result<usize> {
    folder.end(&[MONITOR.to_owned()])?;
    let mut manifest = ClusterManifest::read(folder.path())?;
    add_stray_nodes(folder, &mut manifest).await;
    let count = live_nodes(folder, &manifest).await.len();
    let through_ray = async { Launcher::start(LauncherTask::Stop, folder, &manifest).await?.next().await };
    let stopped = timeout(STOP_TIMEOUT, through_ray).await.ok().and_then(Result::ok).map(|status| status.stopped);
    if stopped.is_none() {
        output::note("Ray did not answer, so the nodes are asked themselves.");
    }
    // A node that Ray did not stop still has its supervisor, so its port may be closed only between two starts.
    let has_supervisor = |node: &NodeEntry| stopped.as_ref().is_none_or(|stopped| !stopped.contains(&node.id));
    let quiet = if manifest.nodes.iter().any(has_supervisor) { RESTART_GAP } else { Duration::ZERO };
    let (began, mut last_seen_alive) = (Instant::now(), Instant::now());
    loop {
        let left = live_nodes(folder, &manifest).await;
        if !left.is_empty() {
            ensure!(began.elapsed() < DRAIN_TIMEOUT, "could not end {}; kill them on their machines", left.join(", "));
            let client = manifest.client()?;
            join_all(left.iter().map(|node| timeout(REPLY_TIMEOUT, client.drain(node)))).await;
            last_seen_alive = Instant::now();
        } else if last_seen_alive.elapsed() >= quiet {
            note_unreachable(manifest.nodes.iter().filter(|node| has_supervisor(node)).chain(&manifest.departed)).await;
            return Ok(count);
        }
        sleep(POLL).await;
    }
}

/// Names the nodes whose machines neither accept a connection nor refuse it. Such a machine may be gone, or only cut off.
async fn note_unreachable(nodes: impl Iterator<Item = &NodeEntry>) {
    let probes = nodes.map(async |node| {
        let connected = timeout(REPLY_TIMEOUT, TcpStream::connect(node.address().ok()?)).await;
        let is_refused = matches!(connected, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused);
        (!is_refused).then_some(node.id.as_str())
    });
    let unreachable: BTreeSet<&str> = join_all(probes).await.into_iter().flatten().collect();
    if !unreachable.is_empty() {
        let ids = Vec::from_iter(unreachable).join(", ");
        output::note(format!(
            "Could not reach {ids}. If such a machine is only cut off, its node still runs: run this again once it is back."
        ));
    }
}

/// Adds the nodes that run although the manifest does not list them: those that have come back since they departed, and
/// any other member.
async fn add_stray_nodes(folder: &ClusterFolder, manifest: &mut ClusterManifest) {
    let departed = ClusterManifest { nodes: manifest.departed.clone(), ..manifest.clone() };
    let returned = live_nodes(folder, &departed).await;
    manifest.nodes.extend(departed.nodes.iter().filter(|node| returned.contains(&node.id.as_str())).cloned());
    let Ok(client) = manifest.client() else { return };
    let Ok(Ok(members)) = timeout(REPLY_TIMEOUT, client.nodes()).await else { return };
    for NodeSummary { id, url, .. } in members {
        if manifest.nodes.iter().all(|node| node.id != id) {
            let dir = folder.node_dir(&id);
            manifest.nodes.push(NodeEntry { id, pid: 0, dir, url, postgres: String::new(), machine: None });
        }
    }
}

/// The nodes that are still running. A slow or frozen node still accepts connections, and one on this machine also
/// holds its lock file until it has exited.
async fn live_nodes<'a>(folder: &ClusterFolder, manifest: &'a ClusterManifest) -> Vec<&'a str> {
    let is_alive = async |node: &NodeEntry| {
        let life = File::open(folder.path().join(format!("run/{}.life", node.id)));
        let connect = async { anyhow::Ok(TcpStream::connect(node.address()?).await?) };
        life.is_ok_and(|file| file.try_lock_shared().is_err())
            || matches!(timeout(REPLY_TIMEOUT, connect).await, Ok(Ok(_)))
    };
    let found = join_all(manifest.nodes.iter().map(async |node| is_alive(node).await.then_some(node.id.as_str())));
    found.await.into_iter().flatten().collect()
}
