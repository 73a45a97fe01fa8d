//! The monitor: a background process that keeps a node on each of Ray's machines. It runs where `cluster up` ran.
//!
//! Invariant: a node is drained only if Ray says that its machine was removed on purpose. A Ray head that is dead,
//! frozen or partitioned reports every machine as lost, and that must not disturb any job.
//!
//! Running nodes do not depend on the monitor. Without it, new machines get no node until `cluster up` is run again.

use std::convert::Infallible;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

use super::launcher::{Launcher, LauncherTask, MachineState, RayStatus};
use crate::cluster::folder::ClusterFolder;
use crate::manifest::{ClusterManifest, NodeEntry};
use crate::output;

/// The name of the monitor's pid file and log.
pub const MONITOR: &str = "monitor";

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// How many departed nodes are remembered, and after how many of Ray's reports they are looked for again.
const DEPARTED_MAX: usize = 500;
const REPORTS_PER_LOOK: u64 = 5;

/// The file in which the monitor publishes the latest [`RayStatus`], for `cluster up` to read.
pub fn status_path(folder: &ClusterFolder) -> PathBuf {
    folder.path().join("run/status.json")
}

/// Runs the monitor until it is killed. Meanwhile it is the only writer of the manifest.
pub async fn monitor(folder: &ClusterFolder, mut manifest: ClusterManifest) -> Result<()> {
    loop {
        let Err(error) = follow(folder, &mut manifest).await;
        output::note(format!("{error:#}. The nodes carry on; trying again"));
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn follow(folder: &ClusterFolder, manifest: &mut ClusterManifest) -> Result<Infallible> {
    let mut launcher = Launcher::start(LauncherTask::Monitor, folder, manifest).await?;
    let mut reports = 0;
    loop {
        let status = launcher.next().await?;
        reports += 1;
        let before = manifest.nodes.clone();
        for (machine, state) in &status.machines {
            if let MachineState::Placed { member, .. } = state {
                manifest.nodes.retain(|other| other.id != member.id);
                manifest.departed.retain(|other| other.id != member.id);
                manifest.nodes.push(NodeEntry { machine: Some(machine.clone()), ..member.clone() });
            }
        }
        if let Err(error) = drain_removed(manifest, &status, reports % REPORTS_PER_LOOK == 0).await {
            output::note(format!("cannot drain the nodes of machines that have left: {error:#}"));
        }
        manifest.nodes.sort_by(|one, other| one.id.cmp(&other.id));
        if manifest.nodes != before {
            manifest.write(folder.path())?;
        }
        fs::write(status_path(folder), serde_json::to_vec(&status)?)?;
    }
}

/// Drains the nodes of machines that were removed from Ray. A node that has left both Ray and the cluster is set aside,
/// and listed again if it rejoins.
async fn drain_removed(manifest: &mut ClusterManifest, status: &RayStatus, looks_for_departed: bool) -> Result<()> {
    let is_in_ray = |node: &NodeEntry| node.machine.as_ref().is_some_and(|it| status.machines.contains_key(it));
    if manifest.nodes.iter().all(is_in_ray) && (manifest.departed.is_empty() || !looks_for_departed) {
        return Ok(());
    }
    let client = manifest.client()?;
    let members = tokio::time::timeout(RETRY_PAUSE, client.nodes()).await??;
    let is_present = |node: &NodeEntry| is_in_ray(node) || members.iter().any(|member| member.id == node.id);
    let all = std::mem::take(&mut manifest.departed).into_iter().chain(std::mem::take(&mut manifest.nodes));
    (manifest.nodes, manifest.departed) = all.partition(is_present);
    manifest.departed.drain(..manifest.departed.len().saturating_sub(DEPARTED_MAX));
    for node in manifest.nodes.iter().filter(|node| node.machine.as_ref().is_some_and(|it| status.removed.contains(it)))
    {
        tokio::time::timeout(RETRY_PAUSE, client.drain(&node.id)).await??;
    }
    Ok(())
}
