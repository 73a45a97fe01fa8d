//! `firstlight cluster`: a cluster of real processes on this machine or on Ray, kept in one folder.

mod folder;
mod ray;
mod up;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;

pub use firstlight_server::new_token;

pub use self::folder::ClusterFolder;
pub use self::up::up;
use crate::connect::Remote;
use crate::machine;
use crate::manifest::{ClusterManifest, ClusterSettings};
use crate::nodes::{self, resources};
use crate::output::{self, Cell, Table, counted};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// What to do with a cluster.
#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start nodes on free ports, and leave them running. Run it again to restart those that have died
    #[command(after_help = "Examples:
  firstlight cluster up --nodes 4 --dir cluster
  firstlight cluster up --nodes 8 --dir cluster --etcd http://127.0.0.1:2379 --memory 2GiB
  firstlight cluster up --ray auto --dir /var/lib/firstlight --etcd https://etcd:2379 --store s3://bucket/firstlight")]
    Up {
        /// How many nodes [default: as many as before]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
        nodes: Option<u32>,
        /// The cluster's folder. DIR/cluster.json gets the token and the nodes' URLs, and DIR/logs their logs
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        settings: Box<ClusterSettings>,
    },
    /// End the nodes. The folder stays, so that `up` brings back the same tables and jobs
    Down {
        /// The cluster's folder
        #[arg(long)]
        dir: PathBuf,
    },
    /// Make a certificate authority for nodes started by hand. Copy the folder to each, and give it as --secrets
    Certify {
        /// The folder. It gets ca.pem, which clients are to trust, and ca.key, which only nodes may have
        dir: PathBuf,
    },
    /// Monitor Ray's machines, and keep a node on each. `up --ray` starts this
    #[command(hide = true)]
    Monitor {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Show the nodes
    Status {
        /// The cluster's folder. With it, dead and frozen nodes are shown too
        #[arg(long, conflicts_with = "cluster")]
        dir: Option<PathBuf>,
        #[command(flatten)]
        remote: Remote,
    },
}

impl ClusterCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            ClusterCommand::Up { nodes, dir, settings } => {
                let folder = ClusterFolder::create(&dir)?;
                let was_on_ray = ClusterManifest::exists(&dir) && ClusterManifest::read(&dir)?.settings.ray.is_some();
                if settings.ray.is_none() && !was_on_ray {
                    return report(&up(&folder, nodes, *settings).await?, &folder);
                }
                ensure!(nodes.is_none(), "this cluster has a node on each of Ray's machines; leave out --nodes");
                report(&ray::up(&folder, *settings).await?, &folder)
            }
            ClusterCommand::Down { dir } => {
                let (folder, manifest) = ClusterFolder::open(&dir)?;
                let _lock = folder.lock()?;
                let ended =
                    if manifest.settings.ray.is_some() { ray::down(&folder).await? } else { folder.end_nodes()? };
                output::print([format!("Ended {}.", counted(ended as u64, "node"))])
            }
            ClusterCommand::Monitor { dir } => {
                let (folder, manifest) = ClusterFolder::open(&dir)?;
                ray::monitor(&folder, manifest).await
            }
            ClusterCommand::Certify { dir } => {
                let authority = std::path::absolute(firstlight_node::certify(&dir)?)?.display().to_string();
                output::print([format!("For clients: export FIRSTLIGHT_CA={}", shlex::try_quote(&authority)?)])
            }
            ClusterCommand::Status { dir, remote } => match dir.as_deref().or(remote.folder().as_deref()) {
                Some(dir) => status_of_processes(dir).await,
                None => nodes::list(&remote).await,
            },
        }
    }
}

fn report(report: &up::UpReport, folder: &ClusterFolder) -> Result<()> {
    for id in &report.silent {
        output::note(format!("{id} is alive, but frozen or cut off. It was left as it is."));
    }
    if !report.changed.is_empty() && report.started < report.manifest.nodes.len() {
        output::note(format!(
            "Stored {} for the nodes that start from now on. Those that were running keep what they had: to change \
             that, drain each and run `cluster up` again, or run `cluster down` and `cluster up`.",
            report.changed.join(", ")
        ));
    }
    let ready = counted((report.manifest.nodes.len() - report.silent.len()) as u64, "node");
    let dir = folder.path().display().to_string();
    output::print([
        format!("{ready} ready, {} of them started just now. To use the cluster:", report.started),
        format!("  export FIRSTLIGHT_CLUSTER={}", shlex::try_quote(&dir)?),
    ])
}

async fn status_of_processes(dir: &Path) -> Result<()> {
    let (folder, manifest) = ClusterFolder::open(dir)?;
    machine::raise_open_file_limit()?;
    if manifest.settings.ray.is_some() && folder.live_pid(ray::MONITOR).is_none() {
        output::note("Machines that join Ray get no node just now. Run `firstlight cluster up` again.");
    }
    let client = manifest.client()?;
    let rows = manifest.nodes.iter().map(async |member| {
        let is_here = member.machine.is_none();
        let pid = if is_here { folder.live_pid(&member.id) } else { Some(member.pid) };
        let (state, summary) = match pid {
            None => ("dead", None),
            Some(pid) if is_here && machine::is_frozen(pid) => ("frozen", None),
            Some(_) => {
                let seen = tokio::time::timeout(STATUS_TIMEOUT, client.nodes_seen_by(&member.url)).await;
                let summary = seen.into_iter().flatten().flatten().find(|node| node.id == member.id);
                (if summary.is_some() { "ready" } else { "silent" }, summary)
            }
        };
        let pid = Cell::Number(pid.map_or("-".into(), |pid| pid.to_string()));
        [vec![Cell::text(&member.id), Cell::text(state), pid, Cell::text(&member.url)], resources(summary.as_ref())]
            .concat()
    });
    let names = ["node", "state", "pid", "url", "starts", "threads", "memory"];
    output::print(Table::new(names, join_all(rows).await).lines())
}
