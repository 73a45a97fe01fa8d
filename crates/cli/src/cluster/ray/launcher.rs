//! Runs `launcher.py`, which is all that knows Ray. Its instructions go through a pipe, since they hold secrets.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::Stdio;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::cluster::folder::Folder;
use crate::cluster::manifest::{self, Manifest, Member};
use crate::cluster::up::{PORTS, common_options};

/// Nodes get those of this process's variables that start so. A machine's own are there too.
const CARRIED: [&str; 3] = ["AWS_", "HADOOP_", "FIRSTLIGHT_LOG"];

/// What the file that `--kafka-properties` names is called, among each machine's secrets.
const KAFKA_PROPERTIES: &str = "kafka-properties";

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Task {
    /// Say once whether Ray has other machines than this.
    Look,
    /// Keep a node on each machine, and report every second.
    Keep,
    /// End the nodes, and give their resources back.
    Stop,
}

#[derive(Serialize)]
struct Brief {
    task: Task,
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
    secrets: BTreeMap<String, Vec<u8>>,
}

/// What the launcher sees. Machines go by Ray's ids.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Survey {
    pub spans_machines: bool,
    pub machines: BTreeMap<String, Standing>,
    /// Machines that were taken out of Ray on purpose.
    pub dismissed: Vec<String>,
}

/// How it is with a machine that Ray holds to be alive.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    Waiting(String),
    Refused(String),
    Posted { member: Member, last_words: String },
}

/// A run of the launcher. It ends when this is dropped, or this process dies.
pub struct Launcher {
    python: Child,
    _lifeline: ChildStdin,
    surveys: Lines<BufReader<ChildStdout>>,
}

impl Launcher {
    pub async fn start(task: Task, folder: &Folder, manifest: &Manifest) -> Result<Launcher> {
        let program = env::var("FIRSTLIGHT_PYTHON").unwrap_or_else(|_| "python3".to_owned());
        let mut command = Command::new(&program);
        // A file, because Ray shows a driver's command line as its title.
        let script = folder.path().join("run/launcher.py");
        fs::write(&script, include_str!("launcher.py"))?;
        command.arg(script).env_remove("FIRSTLIGHT_TOKEN").stdin(Stdio::piped()).stdout(Stdio::piped());
        let advice = || format!("cannot run {program}; name a Python that has Ray in FIRSTLIGHT_PYTHON");
        let mut python = command.kill_on_drop(true).spawn().with_context(advice)?;
        let (mut lifeline, output) = python.stdin.take().zip(python.stdout.take()).context("it has no pipes")?;
        let brief = serde_json::to_string(&Brief::new(task, folder, manifest)?)? + "\n";
        // If Python has already ended, the next survey says so.
        lifeline.write_all(brief.as_bytes()).await.ok();
        Ok(Launcher { python, _lifeline: lifeline, surveys: BufReader::new(output).lines() })
    }

    pub async fn next(&mut self) -> Result<Survey> {
        match self.surveys.next_line().await? {
            Some(line) => Ok(serde_json::from_str(&line)?),
            None => bail!("could not use Ray ({}); the reason is above", self.python.wait().await?),
        }
    }
}

impl Brief {
    fn new(task: Task, folder: &Folder, manifest: &Manifest) -> Result<Brief> {
        let (settings, digest) = (&manifest.settings, firstlight_node::digest_of(manifest.token.as_bytes()));
        let mut secrets = BTreeMap::new();
        for file in fs::read_dir(folder.secrets())? {
            let (file, is_shared) = (file?, |name: &str| name != manifest::FILE_NAME && !name.starts_with('.'));
            // The administrator's token stays at home. Nodes get its digest.
            if let Some(name) = file.file_name().to_str().filter(|name| is_shared(name)) {
                secrets.insert(name.to_owned(), fs::read(file.path())?);
            }
        }
        let mut options = common_options(folder, manifest);
        if let Some(path) = &settings.kafka_properties {
            secrets.insert(KAFKA_PROPERTIES.to_owned(), fs::read(path).with_context(|| format!("cannot read {path}"))?);
            options.push(format!("--kafka-properties={}", folder.secrets().join(KAFKA_PROPERTIES).display()));
        }
        let variables = env::vars_os().filter_map(|(name, it)| name.into_string().ok().zip(it.into_string().ok()));
        Ok(Brief {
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
            variables: variables.filter(|(name, _)| CARRIED.iter().any(|start| name.starts_with(start))).collect(),
            secrets,
        })
    }
}
