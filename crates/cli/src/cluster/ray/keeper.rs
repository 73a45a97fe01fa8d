//! The process that follows Ray's machines, on the machine where `cluster up` ran.
//!
//! Invariant: it drains a node only if Ray says that its machine was taken out on purpose. A head that is dead, frozen
//! or cut off takes every machine for lost, and that must cost no job anything.
//!
//! No node depends on it. Without it, new machines get no node until `cluster up` is run again.

use std::convert::Infallible;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

use super::launcher::{Launcher, Standing, Survey, Task};
use crate::cluster::folder::Folder;
use crate::cluster::manifest::{Manifest, Member};
use crate::output;

/// Its name among the folder's processes.
pub const KEEPER: &str = "keeper";

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Where `cluster up` reads how it is going.
pub fn survey_path(folder: &Folder) -> PathBuf {
    folder.path().join("run/survey.json")
}

/// Runs until it is killed. Only it writes the manifest meanwhile.
pub async fn keep(folder: &Folder, mut manifest: Manifest) -> Result<()> {
    loop {
        let Err(error) = follow(folder, &mut manifest).await;
        output::note(format!("{error:#}. The nodes carry on; trying again"));
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn follow(folder: &Folder, manifest: &mut Manifest) -> Result<Infallible> {
    let mut launcher = Launcher::start(Task::Keep, folder, manifest).await?;
    loop {
        let survey = launcher.next().await?;
        let before = manifest.nodes.clone();
        for (machine, standing) in &survey.machines {
            if let Standing::Posted { member, .. } = standing {
                manifest.nodes.retain(|other| other.id != member.id);
                manifest.nodes.push(Member { machine: Some(machine.clone()), ..member.clone() });
            }
        }
        if let Err(error) = let_go(manifest, &survey).await {
            output::note(format!("cannot see to the nodes of machines that have left: {error:#}"));
        }
        manifest.nodes.sort_by(|one, other| one.id.cmp(&other.id));
        if manifest.nodes != before {
            manifest.write(folder.path())?;
        }
        fs::write(survey_path(folder), serde_json::to_vec(&survey)?)?;
    }
}

/// Drains the nodes of machines that were dismissed, and forgets those that are gone from both Ray and the cluster.
async fn let_go(manifest: &mut Manifest, survey: &Survey) -> Result<()> {
    let is_in_ray = |node: &Member| node.machine.as_ref().is_some_and(|it| survey.machines.contains_key(it));
    if manifest.nodes.iter().all(is_in_ray) {
        return Ok(());
    }
    let client = manifest.client()?;
    let members = tokio::time::timeout(RETRY_PAUSE, client.nodes()).await??;
    manifest.nodes.retain(|node| is_in_ray(node) || members.iter().any(|member| member.id == node.id));
    for node in
        manifest.nodes.iter().filter(|node| node.machine.as_ref().is_some_and(|it| survey.dismissed.contains(it)))
    {
        tokio::time::timeout(RETRY_PAUSE, client.drain(&node.id)).await??;
    }
    Ok(())
}
