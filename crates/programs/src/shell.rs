//! Runs a job's commands: each in a fresh folder and environment that hold the job's files, with retries if it fails.
//!
//! Invariant: a task's output and counters are those of one attempt that succeeded, and that had its
//! [folder](super::scratch) throughout. Any other leaves only a log.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use firstlight_compute::Result;
use firstlight_model::api::Counters;
use firstlight_model::{Commands, Failure};
use parking_lot::Mutex;

use super::host::{Files, Host, Pause, Setup};
use super::namespaces::Namespaces;
use super::outages::{self, KeptInput, Outages};
use super::pairs::{count, count_all};
use super::process::{LineSink, Process, SHELL, TaskError, TaskIo};
use super::scratch::{Condition, Scratch, TaskFolder};
use super::write_rules::WriteRules;

/// A command that fails this many times on one input fails the job.
const ATTEMPTS: u32 = 3;

/// How much of the end of a task's standard error is kept for the log, and how much is shown when it fails the job.
const LOGGED_BYTES: usize = 64 << 10;
const SHOWN_LINES: usize = 20;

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
    scratch: Scratch,
    /// The commands that are known to leave their own folder in a condition other than intact.
    habits: Mutex<HashSet<(String, Condition)>>,
    write_rules: WriteRules,
    /// They are created for the first task, if this machine allows it.
    namespaces: OnceLock<Option<Mutex<Namespaces>>>,
    /// Only a continuous job waits for a command that is down.
    outages: Option<Outages>,
}

impl Shell {
    pub(super) fn new(commands: Commands, files: Files, setup: &Setup) -> Shell {
        let host = setup.host.clone();
        Shell {
            commands,
            outages: setup.plan.continuous.is_some().then(|| Outages::new(host.clone())),
            scratch: Scratch::new(host.scratch(), files),
            host,
            idle: Mutex::default(),
            habits: Mutex::default(),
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
        let mut damages = Vec::new();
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
                Err(TaskError::Folder(damage)) => {
                    damages.push(damage);
                    self.on_damage(&task, &damages)?;
                    continue;
                }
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

    /// Decides whether a task is run again here, given what has happened to the folders of its attempts.
    fn on_damage(&self, task: &CommandTask<'_>, damages: &[Condition]) -> Result<()> {
        let CommandTask { role, command, subject, .. } = task;
        self.host
            .log(format!("{role} on {subject}: files in its folder went missing or changed, so it is run again\n"));
        if damages.len() < ATTEMPTS as usize {
            return Ok(());
        }
        if damages.contains(&Condition::Lost) || damages.contains(&Condition::Changed) {
            // No accident rewrites every fresh copy of a file, so another node would do no better.
            let is_its_own_doing = damages.iter().all(|&damage| damage == Condition::Changed);
            let kind = if is_its_own_doing { Failure::Permanent } else { Failure::Transient };
            return Err(kind(format!(
                "the folder of the {role} `{command}`, or a file that was sent with the job, is deleted or changed each \
                 time that it runs. A command must copy such a file before it writes to it"
            )));
        }
        // No accident clears just the working folder of every attempt.
        self.habits.lock().extend(damages.iter().map(|&damage| ((*command).to_owned(), damage)));
        Ok(())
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
        let mut process = self.take_idle(task.command).map_or_else(|| self.start(task), Ok)?;
        // A resident process has its environment already, so a task's own variables are its first frame.
        let variables = resident.then(|| Ok(serde_json::json!(task.variables).to_string().into()));
        let input = &mut variables.into_iter().chain(input);
        match process.run_task(TaskIo { input, stdout, stderr, timeout, pause: task.pause }) {
            Ok(()) | Err(TaskError::Program(_)) if let Some(damage) = self.damage(&process, task.command) => {
                return Err(TaskError::Folder(damage));
            }
            Ok(()) if !resident && lacked_room(&process.folder, stderr) => {
                let why = format!("the {} `{}` found no space left on its node's disk", task.role, task.command);
                return Err(TaskError::Engine(Failure::Transient(why)));
            }
            Ok(())
                if stderr.has_missed_a_file
                    && !resident
                    && process.folder.has_been_used()
                    && !self.has_habit(task.command, Condition::Incomplete) =>
            {
                return Err(TaskError::Folder(Condition::Incomplete));
            }
            outcome => outcome?,
        }
        if resident {
            self.idle.lock().entry(task.command.to_owned()).or_default().push(process);
        }
        Ok(())
    }

    /// A resident process of `command` that has neither died nor lost its folder while it was idle.
    fn take_idle(&self, command: &str) -> Option<Process> {
        loop {
            let mut process = self.idle.lock().get_mut(command)?.pop()?;
            if process.is_running() && self.damage(&process, command).is_none() {
                return Some(process);
            }
        }
    }

    /// The condition of a process's folder, unless that is as `command` leaves it.
    fn damage(&self, process: &Process, command: &str) -> Option<Condition> {
        Some(process.folder.condition()).filter(|&it| it != Condition::Intact && !self.has_habit(command, it))
    }

    fn has_habit(&self, command: &str, condition: Condition) -> bool {
        self.habits.lock().contains(&(command.to_owned(), condition))
    }

    fn start(&self, task: &CommandTask<'_>) -> io::Result<Process> {
        let folder = self.scratch.task_folder()?;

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
        let create = || Namespaces::create(&self.write_rules);
        let (command, _handles) =
            match self.namespaces.get_or_init(|| create().inspect_err(warn_unmasked).ok().map(Mutex::new)) {
                Some(namespaces) => {
                    let mut namespaces = namespaces.lock();
                    if !namespaces.are_held() {
                        *namespaces = create()?;
                    }
                    namespaces.wrap(&command, &folder.path())?
                }
                None => (command, Vec::new()),
            };
        Process::start(command, folder, self.commands.resident, self.host.allows_untraced_commands())
    }
}

/// Whether a member of a pipeline may have failed to write a temporary file. Its words alone could be an echo of its input,
/// and the disk alone may have room again once that file is deleted.
fn lacked_room(folder: &TaskFolder, stderr: &Stderr) -> bool {
    match (folder.has_been_used(), stderr.has_lacked_room) {
        (true, true) => true,
        (false, false) => false,
        _ => folder.is_full(),
    }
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
    /// Whether any line reports `ENOENT`. Commands run in a fixed locale, so its text is known.
    has_missed_a_file: bool,
    /// Whether any line reports `ENOSPC` or `EDQUOT`.
    has_lacked_room: bool,
}

impl LineSink for Stderr {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        let line = String::from_utf8_lossy(&line[..line.len().min(LOGGED_BYTES / 8)]);
        if let Some((group, name, amount)) = counter(&line) {
            // A program may end its line before a counter, in case that line was unfinished.
            self.bytes -= usize::from(self.lines.pop_back_if(|last| last.is_empty()).is_some());
            count(&mut self.counters, group.as_bytes(), name.as_bytes(), amount);
        } else if !line.starts_with("reporter:status:") {
            self.has_missed_a_file |= line.contains("No such file");
            self.has_lacked_room |= line.contains("No space left on device") || line.contains("Disk quota exceeded");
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
