//! A cluster's folder, and the processes that run from it.
//!
//! ```text
//! cluster.json    the token, the nodes and their settings
//! secrets/        where that file really is, with any keys and passwords. No job can read it
//! shared/         the embedded metadata and store
//! nodes/ID/       a node's own folder
//! logs/ID.log     what it printed, across restarts
//! run/ID.pid      its pid, locked for as long as it lives
//! ```
//!
//! Invariant: a node is alive exactly while its pid file is locked. The node gets the locked file as its standard
//! input, and the kernel releases the lock when the process dies. So a zombie, or an unrelated process that reuses
//! the pid, counts as dead and is never signalled, while a frozen node counts as alive.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use sysinfo::Signal;

use crate::machine;
use crate::manifest::{ClusterManifest, NODES, NodeEntry, SECRETS};

/// How long a node has to end after each signal.
const GRACE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(5);
const LOG_LINES_QUOTED: usize = 8;

/// The folder of one cluster.
#[derive(Clone)]
pub struct ClusterFolder {
    root: PathBuf,
}

impl ClusterFolder {
    /// Opens the folder at `path`, creating any missing subfolders with access for the owner only.
    pub fn create(path: &Path) -> Result<ClusterFolder> {
        let create = || {
            fs::create_dir_all(path)?;
            for part in [SECRETS, "shared", NODES, "logs", "run"] {
                fs::DirBuilder::new().recursive(true).mode(0o700).create(path.join(part))?;
            }
            path.canonicalize()
        };
        Ok(ClusterFolder { root: create().with_context(|| format!("could not create {}", path.display()))? })
    }

    /// The folder of a cluster that has been started before.
    pub fn open(path: &Path) -> Result<(ClusterFolder, ClusterManifest)> {
        let manifest = ClusterManifest::read(path)?;
        Ok((ClusterFolder::create(path)?, manifest))
    }

    pub fn path(&self) -> &Path {
        &self.root
    }

    pub fn secrets(&self) -> PathBuf {
        self.root.join(SECRETS)
    }

    pub fn node_dir(&self, id: &str) -> PathBuf {
        self.root.join(NODES).join(id)
    }

    /// Takes the lock that serializes `up` and `down`. Dropping the file releases it.
    pub fn lock(&self) -> Result<File> {
        let lock = File::create(self.root.join("run/lock"))?;
        lock.lock()?;
        Ok(lock)
    }

    /// The pid of a node, if the node is alive.
    pub fn live_pid(&self, id: &str) -> Option<u32> {
        let file = File::open(self.pid_path(id)).ok()?;
        let is_held = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        is_held.then(|| std::io::read_to_string(file).ok()?.trim().parse().ok())?
    }

    /// Starts the process of a node that is not running.
    pub fn spawn(&self, member: &NodeEntry, options: &[String]) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", "--name", &member.id, "--listen", &member.address()?.to_string()]);
        command.args(member.postgres_address().map(|address| format!("--postgres-listen={address}")));
        command.arg("--dir").arg(&member.dir).args(options);
        self.detach(&member.id, command)
    }

    /// Starts a process that outlives this one, and that the terminal's Ctrl-C does not reach.
    pub fn detach(&self, id: &str, mut command: Command) -> Result<Child> {
        let mut spawn = || -> Result<Child> {
            // Use a new file, so that a lock left on the old one cannot be mistaken for this process's.
            let mut pid_file = tempfile::NamedTempFile::new_in(self.root.join("run"))?;
            pid_file.as_file().lock()?;
            let log = File::options().create(true).append(true).open(self.log_path(id))?;
            command.env_remove("FIRSTLIGHT_TOKEN").process_group(0);
            command.stdin(pid_file.as_file().try_clone()?).stdout(log.try_clone()?).stderr(log);
            let mut child = command.spawn()?;
            let noted = writeln!(pid_file, "{}", child.id()).and_then(|()| Ok(pid_file.persist(self.pid_path(id))?));
            if let Err(error) = noted {
                // Without a pid file, `down` could never find the process.
                child.kill().and_then(|()| child.wait())?;
                return Err(error.into());
            }
            Ok(child)
        };
        spawn().with_context(|| format!("could not start {id}"))
    }

    /// Ends every live node, and waits until they are gone. Returns how many there were.
    pub fn end_nodes(&self) -> Result<usize> {
        let ids = fs::read_dir(self.root.join("run"))?
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.strip_suffix(".pid").map(String::from));
        self.end(&ids.collect::<Vec<_>>())
    }

    /// Ends those of these nodes that are alive, and waits until they are gone. Returns how many there were.
    pub fn end(&self, ids: &[String]) -> Result<usize> {
        let alive = || ids.iter().filter_map(|id| self.live_pid(id)).collect::<Vec<_>>();
        let pids = alive();
        // Use SIGINT, because on SIGTERM the nodes would hand their work to each other. SIGCONT wakes a frozen node so
        // that it can act on the signal.
        for signals in [&[Signal::Interrupt, Signal::Continue][..], &[Signal::Kill]] {
            for pid in alive() {
                signals.iter().try_for_each(|&signal| machine::signal(pid, signal))?;
            }
            let began = Instant::now();
            while began.elapsed() < GRACE {
                // A process gives up its lock a moment before the last of its threads and sockets.
                if alive().is_empty() && pids.iter().all(|&pid| machine::has_ended(pid)) {
                    return Ok(pids.len());
                }
                std::thread::sleep(POLL);
            }
        }
        bail!("could not end the nodes with pids {pids:?}. Do they belong to another user?")
    }

    /// The path and the last lines of a node's log, for error messages.
    pub fn log_tail(&self, id: &str) -> String {
        let log = fs::read(self.log_path(id)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_LINES_QUOTED)..].iter().map(|line| format!("\n  {line}"));
        format!("{} ends:{}", self.log_path(id).display(), last.collect::<String>())
    }

    fn pid_path(&self, id: &str) -> PathBuf {
        self.root.join(format!("run/{id}.pid"))
    }

    fn log_path(&self, id: &str) -> PathBuf {
        self.root.join(format!("logs/{id}.log"))
    }
}
