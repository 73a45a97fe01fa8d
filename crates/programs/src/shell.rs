//! Runs a job's commands: each in a fresh folder and environment that hold the job's files, with retries if it fails.
//!
//! Invariant: a task's output and counters are those of one attempt that succeeded. A failed one leaves only a log.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use firstlight_compute::Result;
use firstlight_model::api::Counters;
use firstlight_model::{Commands, Failure};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::host::{Files, Host, Pause, Setup};
use super::namespaces::Namespaces;
use super::outages::{self, KeptInput, Outages};
use super::pairs::{count, count_all};
use super::process::{LineSink, Process, SHELL, TaskError, TaskIo};
use super::write_rules::WriteRules;

/// A command that fails this many times on one input fails the job.
const ATTEMPTS: u32 = 3;

/// How much of the end of a task's standard error is kept for the log, and how much is shown when it fails the job.
const LOGGED_BYTES: usize = 64 << 10;
const SHOWN_LINES: usize = 20;

const TASK_FOLDER_PREFIX: &str = "task-firstlight-";
/// The shell that stands between the node and a command, so that a signal to the command's parent ends only its task.
/// It also makes the command the kernel's first choice when memory runs out, and ends as the command did.
const PARENT: &str = r#"exec 3>&2 2>/dev/null; echo 1000 >/proc/self/oom_score_adj; read -r _
(exec "$0" -c "$1" 2>&3 3>&-); status=$?
case $status in 129|13[0-9]|14[0-3]) kill -$((status - 128)) $$; esac; exit $status"#;

/// One run of one command.
pub(super) struct CommandTask<'a> {
    /// `mapper`, `combiner` or `reducer`.
    pub(super) role: &'static str,
    pub(super) command: &'a str,
    /// A description of the input, for logs and errors.
    pub(super) subject: &'a str,
    /// Environment variables that describe the input to the command.
    pub(super) variables: &'a BTreeMap<&'static str, String>,
    /// Whether the exact answer depends on the task. An estimate can be skipped, so its tasks get only one attempt.
    pub(super) is_needed: bool,
    pub(super) pause: Pause<'a>,
}

/// Where one job's commands run on one node.
pub(super) struct Shell {
    commands: Commands,
    host: Arc<dyn Host>,
    /// Resident processes that have no task, by their command.
    idle: Mutex<HashMap<String, Vec<Process>>>,
    files: Files,
    /// The folder that holds the job's files, once a task has needed them.
    unpacked: Mutex<Option<Arc<TempDir>>>,
    write_rules: WriteRules,
    /// They are created for the first task, if this machine allows it.
    namespaces: OnceLock<Option<Namespaces>>,
    /// Only a continuous job waits for a command that is down.
    outages: Option<Outages>,
}

impl Shell {
    pub(super) fn new(commands: Commands, files: Files, setup: &Setup) -> Shell {
        let host = setup.host.clone();
        Shell {
            commands,
            outages: setup.plan.continuous.is_some().then(|| Outages::new(host.clone())),
            host,
            idle: Mutex::default(),
            files,
            unpacked: Mutex::default(),
            write_rules: setup.write_rules.clone(),
            namespaces: OnceLock::new(),
        }
    }

    /// Runs a task, and adds to `counters`. `begin` gives each attempt its input, and somewhere to put its output.
    pub(super) fn run<Input: Iterator<Item = Result<Bytes>>, Output: LineSink>(
        &self,
        task: CommandTask<'_>,
        counters: &mut Counters,
        begin: impl Fn() -> Result<(Input, Output)>,
    ) -> Result<(Input, Output)> {
        let mut failing_since = None;
        let CommandTask { role, command, subject, .. } = task;
        let (mut attempt, began) = (1, Instant::now());
        loop {
            let (mut input, mut output) = begin()?;
            let (mut stderr, mut kept) = (Stderr::default(), KeptInput::default());
            let keep = |blob: &Result<Bytes>| {
                blob.iter().filter(|_| self.outages.is_some()).for_each(|it| kept.add(it, !self.commands.resident))
            };
            let outcome = self.attempt(&task, &mut input.by_ref().inspect(keep), &mut output, &mut stderr);
            let what = match outcome {
                Ok(()) => {
                    if !stderr.lines.is_empty() {
                        self.host.log(format!("{role} on {subject}\n{}", stderr.last(usize::MAX)));
                    }
                    if let Some(outages) = &self.outages {
                        outages.on_success(role, kept, |input| self.fails_on(&task, input))?;
                    }
                    count_all(counters, &stderr.counters);
                    return Ok((input, output));
                }
                // The engine retries its own failures, so they do not use up the command's attempts.
                Err(TaskError::Engine(failure)) => return Err(failure),
                Err(TaskError::Program(what)) => what,
            };
            self.host.log(format!("{role} on {subject}: attempt {attempt} {what}\n{}", stderr.last(usize::MAX)));
            drop((input, output, kept));
            if task.is_needed && self.is_down(&task)? {
                outages::wait(began.elapsed())?;
                continue;
            }
            let since = *failing_since.get_or_insert_with(Instant::now);
            let waits_to_retry = || self.outages.as_ref().map_or(Ok(false), |it| it.waits_to_retry(role, since));
            if !task.is_needed || (attempt >= ATTEMPTS && !waits_to_retry()?) {
                let stderr_tail = match stderr.last(SHOWN_LINES).trim_end() {
                    "" => "It wrote nothing to standard error".to_owned(),
                    lines => format!("The end of its standard error:\n{lines}"),
                };
                return Err(Failure::Permanent(format!(
                    "the {role} `{command}` failed {attempt} times on {subject}. The last time, it {what}. {stderr_tail}"
                )));
            }
            attempt += 1;
        }
    }

    fn is_down(&self, task: &CommandTask<'_>) -> Result<bool> {
        let Some(outages) = &self.outages else { return Ok(false) };
        outages.is_down(task.role, |input| self.fails_on(task, input))
    }

    fn fails_on(&self, task: &CommandTask<'_>, input: Vec<Bytes>) -> Result<bool> {
        match self.attempt(task, &mut input.into_iter().map(Ok), &mut Discarded, &mut Stderr::default()) {
            Err(TaskError::Engine(failure)) => Err(failure),
            outcome => Ok(outcome.is_err()),
        }
    }

    fn attempt(
        &self,
        task: &CommandTask<'_>,
        input: &mut dyn Iterator<Item = Result<Bytes>>,
        stdout: &mut dyn LineSink,
        stderr: &mut Stderr,
    ) -> Result<(), TaskError> {
        let Commands { timeout, resident, .. } = self.commands;
        let idle = self.idle.lock().get_mut(task.command).and_then(Vec::pop);
        let mut process = idle.map_or_else(|| self.start(task), Ok)?;
        // A resident process has its environment already, so a task's own variables are its first frame.
        let variables = resident.then(|| Ok(serde_json::json!(task.variables).to_string().into()));
        let input = &mut variables.into_iter().chain(input);
        process.run_task(TaskIo { input, stdout, stderr, timeout, pause: task.pause })?;
        if resident {
            self.idle.lock().entry(task.command.to_owned()).or_default().push(process);
        }
        Ok(())
    }

    fn start(&self, task: &CommandTask<'_>) -> io::Result<Process> {
        let (unpacked, folder) = (self.unpacked()?, self.new_folder()?);
        self.files.keys().try_for_each(|name| symlink(unpacked.path().join(name), folder.path().join(name)))?;

        // The task's folder leads the PATH, so that a script sent with the job can be run by its name.
        let mut path = std::env::var_os("PATH").unwrap_or_else(|| "/usr/local/bin:/usr/bin:/bin".into());
        path = [folder.path().as_os_str(), &path].join(":".as_ref());
        let mut command = Command::new(SHELL);
        command.args(["-c", PARENT, SHELL, task.command]).env_clear();
        command.env("PATH", path).env("HOME", folder.path()).env("TMPDIR", folder.path());
        // Whatever the node's own settings, text sorts and sets iterate in the same order everywhere.
        command.envs([("LANG", "C.UTF-8"), ("PYTHONHASHSEED", "0"), ("PERL_HASH_SEED", "0")]);
        command.envs(task.variables).envs(&self.commands.environment);
        let warn_unmasked = |error: &io::Error| {
            tracing::warn!(%error, "a user's commands can read this node's secrets and change its tables; install util-linux, and allow user namespaces");
        };
        let (command, _handles) =
            match self.namespaces.get_or_init(|| Namespaces::create(&self.write_rules).inspect_err(warn_unmasked).ok())
            {
                Some(namespaces) => namespaces.wrap(&command, folder.path())?,
                None => (command, Vec::new()),
            };
        Process::start(command, folder, self.commands.resident)
    }

    fn unpacked(&self) -> io::Result<Arc<TempDir>> {
        let mut unpacked = self.unpacked.lock();
        // The node's local disk may be wiped at any time, so unpack the files again if they are gone.
        if let Some(folder) = unpacked.as_ref().filter(|folder| folder.path().exists()) {
            return Ok(folder.clone());
        }
        let folder = self.new_folder()?;
        for (name, bytes) in &self.files {
            File::options()
                .write(true)
                .create_new(true)
                .mode(0o555)
                .open(folder.path().join(name))?
                .write_all(bytes)?;
        }
        Ok(unpacked.insert(Arc::new(folder)).clone())
    }

    fn new_folder(&self) -> io::Result<TempDir> {
        let scratch = self.host.scratch();
        fs::create_dir_all(&scratch)
            .and_then(|()| tempfile::Builder::new().prefix(TASK_FOLDER_PREFIX).tempdir_in(scratch))
    }
}

/// Removes the folders that tasks have left in `scratch`. Anything else there may be a user's own.
pub fn remove_task_folders(scratch: &Path) -> io::Result<()> {
    let mut outcome = Ok(());
    for entry in fs::read_dir(scratch)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(TASK_FOLDER_PREFIX) {
            outcome = outcome.and(fs::remove_dir_all(entry.path()));
        }
    }
    outcome
}

struct Discarded;

impl LineSink for Discarded {
    fn take(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// What one attempt wrote to standard error: its counters, and the end of the rest.
#[derive(Default)]
struct Stderr {
    counters: Counters,
    lines: VecDeque<String>,
    bytes: usize,
    lines_dropped: u64,
}

impl LineSink for Stderr {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        let line = String::from_utf8_lossy(&line[..line.len().min(LOGGED_BYTES / 8)]);
        if let Some((group, name, amount)) = counter(&line) {
            // A program may end its line before a counter, in case that line was unfinished.
            self.bytes -= usize::from(self.lines.pop_back_if(|last| last.is_empty()).is_some());
            count(&mut self.counters, group.as_bytes(), name.as_bytes(), amount);
        } else if !line.starts_with("reporter:status:") {
            self.bytes += line.len() + 1;
            self.lines.push_back(line.into_owned());
            while let Some(oldest) = self.lines.pop_front_if(|_| self.bytes > LOGGED_BYTES) {
                self.bytes -= oldest.len() + 1;
                self.lines_dropped += 1;
            }
        }
        Ok(())
    }
}

impl Stderr {
    fn last(&self, lines: usize) -> String {
        let skipped = self.lines.len().saturating_sub(lines);
        let left_out = self.lines_dropped + skipped as u64;
        let notice = (left_out > 0).then(|| format!("({left_out} earlier lines are left out)"));
        notice.iter().chain(self.lines.iter().skip(skipped)).flat_map(|line| [line, "\n"]).collect()
    }
}

/// Reads `reporter:counter:GROUP,NAME,AMOUNT`.
fn counter(line: &str) -> Option<(&str, &str, i64)> {
    let (names, amount) = line.strip_prefix("reporter:counter:")?.rsplit_once(',')?;
    let (group, name) = names.split_once(',')?;
    Some((group.trim(), name.trim(), amount.trim().parse().ok()?))
}
