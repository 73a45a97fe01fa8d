//! Runs `launcher.py`, the only code that talks to Ray. Its request is sent through a pipe, because it holds secrets.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Stdio;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::cluster::folder::ClusterFolder;
use crate::cluster::up::common_options;
use crate::manifest::{ClusterManifest, NodeEntry};

/// The ports for nodes lie between those of Ray's workers, which end at 19999, and the kernel's ephemeral range. So neither
/// can take the port of a node that is down.
const PORTS: RangeInclusive<u16> = 20_000..=31_999;

/// The name under which the `--kafka-properties` file is copied into each machine's secrets folder.
const KAFKA_PROPERTIES: &str = "kafka-properties";

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum LauncherTask {
    /// Say once whether Ray has other machines than this.
    Inspect,
    /// Keep a node on each machine, and report every second.
    Monitor,
    /// End the nodes, and give their resources back.
    Stop,
}

/// The launcher's input, sent as one line of JSON.
#[derive(Serialize)]
struct LauncherRequest {
    task: LauncherTask,
    address: Option<String>,
    /// Names this cluster's actors.
    cluster: String,
    folder: PathBuf,
    binary: PathBuf,
    build: &'static str,
    is_networked: bool,
    tls: bool,
    ports: RangeInclusive<u16>,
    threads: Option<u32>,
    memory: Option<u64>,
    options: Vec<String>,
    variables: BTreeMap<String, String>,
    /// Those that are not in the secrets folder, which the launcher reads for itself.
    secrets: BTreeMap<String, Vec<u8>>,
}

/// The launcher's report on the Ray cluster. Machines are keyed by Ray's ids.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RayStatus {
    pub spans_machines: bool,
    pub machines: BTreeMap<String, MachineState>,
    /// Machines that were taken out of Ray on purpose.
    pub removed: Vec<String>,
    /// The nodes that a [`LauncherTask::Stop`] has ended, with their supervisors.
    pub stopped: Vec<String>,
}

/// The state of the node on a machine that Ray considers alive.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MachineState {
    Waiting(String),
    Refused(String),
    Placed { member: NodeEntry, log_tail: String },
}

/// A running launcher. It exits when its standard input closes, so it cannot outlive this value or this process.
pub struct Launcher {
    python: Child,
    _stdin: ChildStdin,
    statuses: Lines<BufReader<ChildStdout>>,
}

impl Launcher {
    pub async fn start(task: LauncherTask, folder: &ClusterFolder, manifest: &ClusterManifest) -> Result<Launcher> {
        let program = env::var("FIRSTLIGHT_PYTHON").unwrap_or_else(|_| "python3".to_owned());
        let mut command = Command::new(&program);
        // A file, because Ray shows a driver's command line as its title.
        let script = folder.path().join("run/launcher.py");
        fs::write(&script, include_str!("launcher.py"))?;
        command.arg(script).env_remove("FIRSTLIGHT_TOKEN").stdin(Stdio::piped()).stdout(Stdio::piped());
        let advice = || format!("cannot run {program}; name a Python that has Ray in FIRSTLIGHT_PYTHON");
        let mut python = command.kill_on_drop(true).spawn().with_context(advice)?;
        let (mut stdin, output) = python.stdin.take().zip(python.stdout.take()).context("it has no pipes")?;
        let request = serde_json::to_string(&LauncherRequest::new(task, folder, manifest)?)? + "\n";
        // If Python has already ended, the next status says so.
        stdin.write_all(request.as_bytes()).await.ok();
        Ok(Launcher { python, _stdin: stdin, statuses: BufReader::new(output).lines() })
    }

    pub async fn next(&mut self) -> Result<RayStatus> {
        match self.statuses.next_line().await? {
            Some(line) => Ok(serde_json::from_str(&line)?),
            None => bail!("could not use Ray ({}); the reason is above", self.python.wait().await?),
        }
    }
}

impl LauncherRequest {
    fn new(task: LauncherTask, folder: &ClusterFolder, manifest: &ClusterManifest) -> Result<LauncherRequest> {
        let (settings, digest) = (&manifest.settings, firstlight_node::digest_of(manifest.token.as_bytes()));
        let mut secrets = BTreeMap::new();
        let mut options = common_options(folder, manifest);
        if let Some(path) = &settings.kafka_properties {
            secrets.insert(KAFKA_PROPERTIES.to_owned(), fs::read(path).with_context(|| format!("cannot read {path}"))?);
            options.push(format!("--kafka-properties={}", folder.secrets().join(KAFKA_PROPERTIES).display()));
        }
        Ok(LauncherRequest {
            task,
            address: settings.ray.clone(),
            cluster: digest.to_string()[..12].to_owned(),
            folder: folder.path().to_owned(),
            binary: env::current_exe()?,
            build: firstlight_node::BUILD,
            is_networked: settings.is_networked(),
            tls: settings.tls,
            ports: settings.ports.clone().unwrap_or(PORTS),
            threads: settings.threads,
            memory: settings.memory,
            options,
            variables: super::variables::stored(folder)?,
            secrets,
        })
    }
}
