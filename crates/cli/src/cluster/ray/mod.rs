//! `firstlight cluster` on Ray: one node on each of its machines.
//!
//! Ray only places nodes. They find each other in the metadata store, and move data through their own exchange.

mod keeper;
mod launcher;

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use self::keeper::survey_path;
pub use self::keeper::{KEEPER, keep};
use self::launcher::{Launcher, Standing, Survey, Task};
use super::folder::Folder;
use super::manifest::{Manifest, Member, Shared};
use super::up::{Report, is_seen_by_all, sights};
use crate::output;

/// Long enough to copy the binary to hundreds of machines.
const READY_TIMEOUT: Duration = Duration::from_secs(300);

/// Once some nodes serve, a machine that is busy with other work or frozen is not waited for longer than this.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(60);

const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(90);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

/// Starts the keeper afresh, and waits until every machine's node is ready. Nodes that run are left as they are.
pub async fn up(folder: &Folder, given: Shared) -> Result<Report> {
    let _lock = folder.lock()?;
    let is_new = !Manifest::exists(folder.path());
    let manifest = if is_new {
        found(folder, given).await?
    } else {
        let settings = Manifest::read(folder.path())?.settings.updated(given)?;
        folder.end(&[KEEPER.to_owned()])?;
        Manifest { settings, ..Manifest::read(folder.path())? }
    };
    manifest.write(folder.path())?;
    fs::write(survey_path(folder), "")?;
    let mut keeper = Command::new(std::env::current_exe()?);
    keeper.args(["cluster", "keep", "--dir"]).arg(folder.path());
    folder.detach(KEEPER, keeper)?;

    let outcome = await_nodes(folder, &manifest.nodes).await;
    if outcome.is_err() && is_new {
        // Settings that never worked should not bind the next try.
        down(folder).await?;
        Manifest::remove(folder.path());
    }
    outcome
}

/// A new cluster listens beyond loopback, with TLS, if Ray has other machines than this one.
async fn found(folder: &Folder, settings: Shared) -> Result<Manifest> {
    let mut manifest = Manifest { token: super::new_token(), ca: None, nodes: Vec::new(), settings };
    if Launcher::start(Task::Look, folder, &manifest).await?.next().await?.spans_machines {
        manifest.settings.tls |= !manifest.settings.allows_plain_text();
        ensure!(
            manifest.settings.is_networked(),
            "this Ray cluster spans machines, and the embedded metadata and store serve only one; give --etcd and --store"
        );
    }
    manifest.ca = manifest.settings.tls.then(|| firstlight_node::certify(&folder.secrets())).transpose()?;
    Ok(manifest)
}

async fn await_nodes(folder: &Folder, before: &[Member]) -> Result<Report> {
    let (began, mut lives) = (Instant::now(), HashMap::<String, HashSet<u32>>::new());
    loop {
        sleep(POLL).await;
        // It may be only half written.
        let Ok(survey) = serde_json::from_slice::<Survey>(&fs::read(survey_path(folder))?) else {
            ensure!(began.elapsed() < STRAGGLER_TIMEOUT, "Ray did not answer. {}", folder.last_words(KEEPER));
            continue;
        };
        let manifest = Manifest::read(folder.path())?;
        let sights = sights(&manifest, &manifest.nodes.iter().collect::<Vec<_>>()).await?;
        let mut missing = Vec::new();
        for standing in survey.machines.values() {
            match standing {
                Standing::Refused(why) => bail!("cannot start a node at {why}"),
                Standing::Waiting(why) => missing.push(why.clone()),
                Standing::Posted { member: Member { id, pid, .. }, last_words } => {
                    let pids = lives.entry(id.clone()).or_default();
                    pids.extend(Some(pid).filter(|&&pid| pid > 0));
                    ensure!(pids.len() < 3, "{id} ends each time that it starts. Its log ends:\n{last_words}");
                    let is_ready = *pid > 0 && is_seen_by_all(id, &sights);
                    missing.extend((!is_ready).then(|| format!("{id} is not ready. Its log ends:\n{last_words}")));
                }
            }
        }
        ensure!(!survey.machines.is_empty(), "Ray has no machine with a core to offer; `ray start --address` adds one");
        if !sights.is_empty() && (missing.is_empty() || began.elapsed() > STRAGGLER_TIMEOUT) {
            missing.iter().for_each(output::note);
            let is_started = |node: &&Member| before.iter().all(|old| (&old.id, old.pid) != (&node.id, node.pid));
            let silent = manifest.nodes.iter().map(|node| node.id.clone()).filter(|id| !sights.contains_key(id));
            return Ok(Report {
                started: manifest.nodes.iter().filter(is_started).count(),
                silent: silent.collect(),
                manifest,
            });
        }
        ensure!(began.elapsed() < READY_TIMEOUT, "no node was ready after {READY_TIMEOUT:?}: {}", missing.join("\n"));
    }
}

/// Ends the keeper and the nodes, even if Ray's head is gone. Returns how many nodes there were.
pub async fn down(folder: &Folder) -> Result<usize> {
    folder.end(&[KEEPER.to_owned()])?;
    let manifest = Manifest::read(folder.path())?;
    let count = living(folder, &manifest).await.len();
    let through_ray = async { Launcher::start(Task::Stop, folder, &manifest).await?.next().await };
    if !matches!(timeout(STOP_TIMEOUT, through_ray).await, Ok(Ok(_))) {
        output::note("Ray did not answer, so the nodes are asked themselves.");
    }
    let began = Instant::now();
    loop {
        let left = living(folder, &manifest).await;
        if left.is_empty() {
            return Ok(count);
        }
        ensure!(began.elapsed() < DRAIN_TIMEOUT, "could not end {}; kill them on their machines", left.join(", "));
        let client = manifest.client()?;
        join_all(left.iter().map(|node| timeout(REPLY_TIMEOUT, client.drain(node)))).await;
        sleep(POLL).await;
    }
}

/// A node that is slow or frozen still has its port. One on this machine also has its lock, until its very end.
async fn living<'a>(folder: &Folder, manifest: &'a Manifest) -> Vec<&'a str> {
    let is_alive = async |node: &Member| {
        let life = File::open(folder.path().join(format!("run/{}.life", node.id)));
        let connect = async { anyhow::Ok(TcpStream::connect(node.address()?).await?) };
        life.is_ok_and(|file| file.try_lock_shared().is_err())
            || matches!(timeout(REPLY_TIMEOUT, connect).await, Ok(Ok(_)))
    };
    let found = join_all(manifest.nodes.iter().map(async |node| is_alive(node).await.then_some(node.id.as_str())));
    found.await.into_iter().flatten().collect()
}
