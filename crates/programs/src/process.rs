//! One process of a user's program, and the pipes to it. One thread writes and reads them all without blocking, so a
//! full pipe cannot cause a deadlock.
//!
//! Invariant: nothing that the process starts in its group outlives its [`Process`], or the node. The group's leader is
//! a *reaper*: a shell that waits on a pipe that only the node holds, and kills the group when that closes. The kernel
//! closes it however the node ends.
//!
//! A plain process does one task: its input ends, it exits, and its output closes. As in a shell's pipeline, its
//! children may still write after it has exited. A *resident* process does many tasks. Each task's input is a
//! series of frames, each a little-endian `u32` length and that many bytes, ended by an empty frame. Its output is
//! ended by a blank line.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use firstlight_compute::Result;
use firstlight_model::Failure;
use mio::unix::pipe::{Receiver, Sender};
use mio::{Events, Interest, Poll, Token};

use super::cpu_time::CpuTime;
use super::host::Pause;
use super::memory::MemoryLimit;
use super::scratch::{Condition, TaskFolder};
use super::signal_scope;
use super::tracer::Tracer;

pub(super) const SHELL: &str = "/bin/sh";
const REAPER: &str = "trap '' HUP INT TERM; read -r _; kill -s KILL 0";

/// The longest that the thread waits for the process before it offers to yield to more urgent work.
const POLL_INTERVAL: Duration = Duration::from_millis(4);

/// How long a task waits for standard error to close, once all else has ended. A filter such as `2> >(tee log >&2)`
/// may still hold counters. A background process may never close it, and is killed after this.
const STDERR_GRACE: Duration = Duration::from_secs(2);

const READ_BYTES: usize = 64 << 10;
const LINE_BYTES_MAX: usize = 64 << 20;

/// Takes the lines that a process writes, without their endings.
pub(super) trait LineSink {
    fn take(&mut self, line: &[u8]) -> Result<()>;

    /// Takes a line as it was written, with its ending if it has one.
    fn take_written(&mut self, line: &[u8]) -> Result<()> {
        self.take(without_ending(line))
    }
}

pub(super) fn without_ending(line: &[u8]) -> &[u8] {
    line.strip_suffix(b"\n").map_or(line, |line| line.strip_suffix(b"\r").unwrap_or(line))
}

/// Why a task did not succeed.
pub(super) enum TaskError {
    /// The user's process failed. The text says how, and completes a sentence that starts with "it".
    Program(String),
    /// The engine failed, through no fault of the process.
    Engine(Failure),
    /// The process's folder did not stay intact, so neither its output nor its failure means anything.
    Folder(Condition),
}

impl From<Failure> for TaskError {
    fn from(failure: Failure) -> TaskError {
        TaskError::Engine(failure)
    }
}

impl From<io::Error> for TaskError {
    fn from(error: io::Error) -> TaskError {
        TaskError::Engine(Failure::Transient(format!("cannot run a user's program: {error}")))
    }
}

pub(super) struct Process {
    group: ProcessGroup,
    poll: Poll,
    /// `None` once the input has ended, or the process has stopped reading it.
    stdin: Option<Sender>,
    stdout: OutputPipe,
    stderr: OutputPipe,
    resident: bool,
    /// The working folder. It is the last field, so that it is removed only after the group has been killed.
    pub(super) folder: TaskFolder,
}

/// One task's input and output.
pub(super) struct TaskIo<'a> {
    pub(super) input: &'a mut dyn Iterator<Item = Result<Bytes>>,
    pub(super) stdout: &'a mut dyn LineSink,
    pub(super) stderr: &'a mut dyn LineSink,
    pub(super) timeout: Duration,
    pub(super) pause: Pause<'a>,
}

impl Process {
    /// Starts `command` in `folder`, and in a group of its own. It must read one empty line before it forks, which is
    /// sent once it is being traced.
    pub(super) fn start(
        mut command: Command,
        folder: TaskFolder,
        resident: bool,
        may_be_untraced: bool,
    ) -> io::Result<Process> {
        let mut reaper = Command::new(SHELL);
        reaper.args(["-c", REAPER]).env_clear().current_dir(folder.path()).process_group(0);
        let reaper = reaper.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let mut group = ProcessGroup {
            reaper,
            child: None,
            tracer: None,
            killed_member: None,
            cpu_time: CpuTime::new(),
            status: None,
        };

        command.current_dir(folder.path()).process_group(group.reaper.id() as i32);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = group.child.insert(signal_scope::spawn(&mut command)?);
        let (Some(mut stdin), Some(stdout), Some(stderr)) =
            (child.stdin.take(), child.stdout.take(), child.stderr.take())
        else {
            unreachable!("all three were piped")
        };
        // A resident process ends each task's output itself, so it cannot be cut short unnoticed.
        if !resident {
            group.tracer = Tracer::attach(child.id(), may_be_untraced)?;
        }
        // This fails only if the process has ended, which its first task reports.
        _ = stdin.write_all(b"\n");
        let poll = Poll::new()?;
        let mut stdin = Sender::from(stdin);
        stdin.set_nonblocking(true)?;
        poll.registry().register(&mut stdin, Token(0), Interest::WRITABLE)?;
        let (stdout, stderr) = (OutputPipe::new(stdout.into(), &poll)?, OutputPipe::new(stderr.into(), &poll)?);
        Ok(Process { group, poll, stdin: Some(stdin), stdout, stderr, resident, folder })
    }

    pub(super) fn is_running(&mut self) -> bool {
        matches!(self.group.status(), Ok(None))
    }

    /// Runs one task to its end. After an error, the process cannot be used again.
    pub(super) fn run_task(&mut self, io: TaskIo<'_>) -> Result<(), TaskError> {
        let TaskIo { input, stdout, stderr, timeout, pause } = io;
        let mut input: Box<dyn Iterator<Item = _>> =
            if self.resident { Box::new(framed(input)) } else { Box::new(input) };
        let mut stdout = UntilBlank { sink: stdout, ends_at_blank: self.resident, ended: false };
        let mut unsent = Bytes::new();
        let mut events = Events::with_capacity(4);
        let mut last_active = Instant::now();
        let mut output_ended = None;
        let mut memory_limit = self.group.child.as_ref().map(|child| MemoryLimit::new(child.id()));
        loop {
            self.group.count_cpu(false);
            pause()?;
            memory_limit.as_mut().map_or(Ok(()), MemoryLimit::check).map_err(TaskError::Program)?;
            // Look for the end before draining: all that was written before it is then already in the pipes. The `|`
            // below does not short-circuit, so every pipe is served in each round.
            let (has_finished_task, status) = (stdout.ended, self.group.status()?);
            if self.feed(&mut unsent, &mut input)? | self.stdout.drain(&mut stdout)? | self.stderr.drain(stderr)? {
                last_active = Instant::now();
            } else if has_finished_task {
                self.group.count_cpu(true);
                return Ok(self.stderr.flush(stderr)?);
            } else if let Some(status) = status.filter(|status| !status.success() || self.resident) {
                self.stderr.flush(stderr)?;
                return Err(TaskError::Program(format!("ended with {status}")));
            } else if let Some(death) = self.group.killed_member.take() {
                self.stderr.flush(stderr)?;
                return Err(TaskError::Program(death));
            } else if status.is_some() && self.stdout.is_closed {
                if self.stderr.is_closed || output_ended.get_or_insert_with(Instant::now).elapsed() > STDERR_GRACE {
                    self.stderr.flush(stderr)?;
                    return Ok(self.stdout.flush(&mut stdout)?);
                }
                self.poll.poll(&mut events, Some(POLL_INTERVAL)).or_else(ignore_interruption)?;
            } else if last_active.elapsed() > timeout {
                self.stderr.flush(stderr)?;
                return Err(TaskError::Program(match status {
                    None => format!("hung: it neither read nor wrote for {timeout:?} (see --timeout)"),
                    Some(_) => format!(
                        "left a process that hung for {timeout:?} with its standard output open (see --timeout): \
                         start a background process with `> /dev/null`"
                    ),
                }));
            } else {
                // An exit wakes no poll, and usually comes just after the last activity, so the wait starts short and
                // grows.
                let wait = last_active.elapsed().min(POLL_INTERVAL);
                self.poll.poll(&mut events, Some(wait)).or_else(ignore_interruption)?;
            }
        }
    }

    /// Writes some input to the process, and returns whether that made any progress.
    fn feed(&mut self, unsent: &mut Bytes, input: &mut dyn Iterator<Item = Result<Bytes>>) -> Result<bool, TaskError> {
        let Some(stdin) = &mut self.stdin else { return Ok(false) };
        while unsent.is_empty() {
            let Some(blob) = input.next() else {
                return Ok(self.stdin.take_if(|_| !self.resident).is_some());
            };
            *unsent = blob?;
        }
        match stdin.write(unsent) {
            Ok(written) => unsent.advance(written),
            // The process has stopped reading, as `head` does. Its exit status says whether that is a failure.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => self.stdin = None,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => ignore_interruption(error)?,
        }
        Ok(true)
    }
}

fn framed(blobs: impl Iterator<Item = Result<Bytes>>) -> impl Iterator<Item = Result<Bytes>> {
    let frame = |blob: Bytes| [&(blob.len() as u32).to_le_bytes(), &blob[..]].concat().into();
    blobs.chain([Ok(Bytes::new())]).map(move |blob| blob.map(frame)).fuse()
}

fn ignore_interruption(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::Interrupted { Ok(()) } else { Err(error) }
}

/// Passes lines on, but for the blank one with which a resident process ends a task.
struct UntilBlank<'a> {
    sink: &'a mut dyn LineSink,
    ends_at_blank: bool,
    ended: bool,
}

impl LineSink for UntilBlank<'_> {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        self.take_written(&[line, b"\n"].concat())
    }

    fn take_written(&mut self, line: &[u8]) -> Result<()> {
        self.ended |= self.ends_at_blank && line == b"\n";
        if self.ended { Ok(()) } else { self.sink.take_written(line) }
    }
}

/// A pipe that the process writes lines into.
struct OutputPipe {
    pipe: Receiver,
    buffer: Box<[u8]>,
    /// The start of a line that has not ended.
    partial: Vec<u8>,
    /// Whether every process that could write to the pipe has closed it.
    is_closed: bool,
}

impl OutputPipe {
    fn new(mut pipe: Receiver, poll: &Poll) -> io::Result<OutputPipe> {
        pipe.set_nonblocking(true)?;
        poll.registry().register(&mut pipe, Token(0), Interest::READABLE)?;
        Ok(OutputPipe { pipe, buffer: vec![0; READ_BYTES].into(), partial: Vec::new(), is_closed: false })
    }

    /// Reads once from the pipe, passes on the complete lines, and returns whether there was anything to read.
    fn drain(&mut self, sink: &mut dyn LineSink) -> Result<bool, TaskError> {
        let read = match self.pipe.read(&mut self.buffer) {
            Ok(read) => &self.buffer[..read],
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Ok(ignore_interruption(error).map(|()| true)?),
        };
        self.is_closed = read.is_empty();
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', read) {
            let mut line = &read[start..=end];
            if !self.partial.is_empty() {
                self.partial.extend_from_slice(line);
                line = &self.partial;
            }
            sink.take_written(line)?;
            self.partial.clear();
            start = end + 1;
        }
        self.partial.extend_from_slice(&read[start..]);
        if self.partial.len() > LINE_BYTES_MAX {
            return Err(TaskError::Program("wrote a line of over 64 MiB".to_owned()));
        }
        Ok(!read.is_empty())
    }

    /// Passes on a last line that has no line ending.
    fn flush(&mut self, sink: &mut dyn LineSink) -> Result<()> {
        let line = std::mem::take(&mut self.partial);
        if line.is_empty() { Ok(()) } else { sink.take_written(&line) }
    }
}

/// A process group. Dropping it kills all that are in it.
struct ProcessGroup {
    reaper: Child,
    child: Option<Child>,
    tracer: Option<Tracer>,
    /// What the tracer found, once the child has ended.
    killed_member: Option<String>,
    cpu_time: CpuTime,
    /// How the child ended, once it has been reaped.
    status: Option<ExitStatus>,
}

impl ProcessGroup {
    fn status(&mut self) -> io::Result<Option<ExitStatus>> {
        if let Some(tracer) = self.tracer.take_if(|tracer| tracer.is_finished()) {
            self.killed_member = tracer.finish()?;
        }
        let child = self.child.as_mut().filter(|_| self.tracer.is_none());
        let Some(child) = child else { return Ok(None) };
        if self.status.is_none() && self.cpu_time.count_if_ended(child.id()) {
            self.status = child.try_wait()?;
        }
        Ok(self.status)
    }

    /// Counts what the child has used so far. Once it has been reaped, its id may be another's.
    fn count_cpu(&mut self, has_task_ended: bool) {
        if let Some(child) = self.child.as_ref().filter(|_| self.status.is_none()) {
            self.cpu_time.poll(child.id(), has_task_ended);
        }
    }
}

impl Drop for ProcessGroup {
    /// Errors are ignored: each step fails only if the process that it would end has already ended.
    fn drop(&mut self) {
        if matches!(self.status(), Ok(None)) {
            // A program that has sent SIGSTOP to its group has stopped the reaper too, so kill the group from outside.
            let kill = format!("kill -s KILL -- -{}", self.reaper.id());
            Command::new(SHELL).args(["-c", &kill]).stdin(Stdio::null()).stderr(Stdio::null()).status().ok();
        }
        // `wait` first closes the reaper's pipe, which makes it kill the group.
        self.reaper.wait().ok();
        if let Some(child) = &mut self.child {
            child.kill().ok();
            _ = self.tracer.take().map(Tracer::finish);
            child.wait().ok();
        }
    }
}
