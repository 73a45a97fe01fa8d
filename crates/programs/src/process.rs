//! One process of a user's, and the pipes to it. One thread feeds it and drains it, so neither can wait on the other.
//!
//! Invariant: nothing that the process starts in its group outlives its [`Process`], or the node. The group's leader is
//! a *warden*, which waits on a pipe that only the node holds, and kills the group when that closes. The kernel closes
//! it however the node ends.
//!
//! A plain process does one task: its input ends, and it exits. A *resident* one does many. Each task's input is frames,
//! each a little-endian `u32` length and that many bytes, ended by an empty one. Its output is ended by a blank line.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use firstlight_model::Failure;
use mio::unix::pipe::{Receiver, Sender};
use mio::{Events, Interest, Poll, Token};
use tempfile::TempDir;

use super::shell::Pause;
use firstlight_compute::Result;

pub(super) const SHELL: &str = "/bin/sh";
const WARDEN: &str = "trap '' HUP INT TERM; read -r _; kill -s KILL 0";

/// How long the thread waits for the process before it looks for more urgent work.
const GLANCE: Duration = Duration::from_millis(4);

const READ_BYTES: usize = 64 << 10;
const LINE_BYTES_MAX: usize = 64 << 20;

/// Takes the lines that a process writes, without their endings.
pub(super) trait Sink {
    fn take(&mut self, line: &[u8]) -> Result<()>;
}

/// Why a task did not succeed.
pub(super) enum Fault {
    /// What the process did, as the end of a sentence.
    Program(String),
    /// It was not the process's doing.
    Engine(Failure),
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Fault {
        Fault::Engine(failure)
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Fault {
        Fault::Engine(Failure::Transient(format!("cannot run a user's program: {error}")))
    }
}

pub(super) struct Process {
    group: Group,
    poll: Poll,
    /// Gone once the input has ended, or the process has stopped reading it.
    stdin: Option<Sender>,
    stdout: Outlet,
    stderr: Outlet,
    resident: bool,
    /// It is removed after the group is killed.
    _folder: TempDir,
}

/// One task's input and output.
pub(super) struct Conversation<'a> {
    pub(super) input: &'a mut dyn Iterator<Item = Result<Bytes>>,
    pub(super) stdout: &'a mut dyn Sink,
    pub(super) stderr: &'a mut dyn Sink,
    pub(super) timeout: Duration,
    pub(super) pause: Pause<'a>,
}

impl Process {
    /// Starts `command` in `folder`, and in a group of its own.
    pub(super) fn start(mut command: Command, folder: TempDir, resident: bool) -> io::Result<Process> {
        let mut warden = Command::new(SHELL);
        warden.args(["-c", WARDEN]).env_clear().current_dir(&folder).process_group(0);
        let warden = warden.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let mut group = Group { warden, child: None };

        command.current_dir(&folder).process_group(group.warden.id() as i32);
        let child =
            group.child.insert(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?);
        let (Some(stdin), Some(stdout), Some(stderr)) = (child.stdin.take(), child.stdout.take(), child.stderr.take())
        else {
            unreachable!("all three were piped")
        };
        let (poll, mut stdin) = (Poll::new()?, Sender::from(stdin));
        stdin.set_nonblocking(true)?;
        poll.registry().register(&mut stdin, Token(0), Interest::WRITABLE)?;
        let (stdout, stderr) = (Outlet::new(stdout.into(), &poll)?, Outlet::new(stderr.into(), &poll)?);
        Ok(Process { group, poll, stdin: Some(stdin), stdout, stderr, resident, _folder: folder })
    }

    /// Runs one task to its end. After a fault, the process is of no more use.
    pub(super) fn converse(&mut self, conversation: Conversation<'_>) -> Result<(), Fault> {
        let Conversation { input, stdout, stderr, timeout, pause } = conversation;
        let mut input: Box<dyn Iterator<Item = _>> =
            if self.resident { Box::new(framed(input)) } else { Box::new(input) };
        let mut stdout = UntilBlank { sink: stdout, heeds_blank: self.resident, ended: false };
        let (mut unsent, mut events, mut last_active) = (Bytes::new(), Events::with_capacity(4), Instant::now());
        loop {
            pause()?;
            // Whatever was written before an end is in the pipes by the time that the end is seen.
            let (was_answered, status) = (stdout.ended, self.group.status()?);
            if self.feed(&mut unsent, &mut input)? | self.stdout.drain(&mut stdout)? | self.stderr.drain(stderr)? {
                last_active = Instant::now();
            } else if was_answered {
                return Ok(self.stderr.flush(stderr)?);
            } else if let Some(status) = status {
                self.stderr.flush(stderr)?;
                if !status.success() || self.resident {
                    return Err(Fault::Program(format!("ended with {status}")));
                }
                return Ok(self.stdout.flush(&mut stdout)?);
            } else if last_active.elapsed() > timeout {
                self.stderr.flush(stderr)?;
                return Err(Fault::Program(format!("hung: it neither read nor wrote for {timeout:?} (see --timeout)")));
            } else {
                // No pipe tells of an exit, which is most often moments after the last activity.
                let wait = last_active.elapsed().min(GLANCE);
                self.poll.poll(&mut events, Some(wait)).or_else(ignore_interruption)?;
            }
        }
    }

    /// Says whether the process took anything.
    fn feed(&mut self, unsent: &mut Bytes, input: &mut dyn Iterator<Item = Result<Bytes>>) -> Result<bool, Fault> {
        let Some(stdin) = &mut self.stdin else { return Ok(false) };
        while unsent.is_empty() {
            let Some(blob) = input.next() else {
                return Ok(self.stdin.take_if(|_| !self.resident).is_some());
            };
            *unsent = blob?;
        }
        match stdin.write(unsent) {
            Ok(written) => unsent.advance(written),
            // Like `head`, it has seen enough. Its exit status says whether all is well.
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
    sink: &'a mut dyn Sink,
    heeds_blank: bool,
    ended: bool,
}

impl Sink for UntilBlank<'_> {
    fn take(&mut self, line: &[u8]) -> Result<()> {
        self.ended |= self.heeds_blank && line.is_empty();
        if self.ended { Ok(()) } else { self.sink.take(line) }
    }
}

/// A pipe that the process writes lines into.
struct Outlet {
    pipe: Receiver,
    buffer: Box<[u8]>,
    /// The start of a line that has not ended.
    partial: Vec<u8>,
}

impl Outlet {
    fn new(mut pipe: Receiver, poll: &Poll) -> io::Result<Outlet> {
        pipe.set_nonblocking(true)?;
        poll.registry().register(&mut pipe, Token(0), Interest::READABLE)?;
        Ok(Outlet { pipe, buffer: vec![0; READ_BYTES].into(), partial: Vec::new() })
    }

    /// Says whether there was anything to read.
    fn drain(&mut self, sink: &mut dyn Sink) -> Result<bool, Fault> {
        let read = match self.pipe.read(&mut self.buffer) {
            Ok(read) => &self.buffer[..read],
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Ok(ignore_interruption(error).map(|()| true)?),
        };
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', read) {
            let mut line = &read[start..end];
            if !self.partial.is_empty() {
                self.partial.extend_from_slice(line);
                line = &self.partial;
            }
            sink.take(line.strip_suffix(b"\r").unwrap_or(line))?;
            self.partial.clear();
            start = end + 1;
        }
        self.partial.extend_from_slice(&read[start..]);
        if self.partial.len() > LINE_BYTES_MAX {
            return Err(Fault::Program("wrote a line of over 64 MiB".to_owned()));
        }
        Ok(!read.is_empty())
    }

    /// A last line needs no ending.
    fn flush(&mut self, sink: &mut dyn Sink) -> Result<()> {
        let line = std::mem::take(&mut self.partial);
        if line.is_empty() { Ok(()) } else { sink.take(&line) }
    }
}

/// A process group. Dropping it kills all that are in it.
struct Group {
    warden: Child,
    child: Option<Child>,
}

impl Group {
    fn status(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.as_mut().map_or(Ok(None), Child::try_wait)
    }
}

impl Drop for Group {
    /// Each step fails only if what it would end has ended.
    fn drop(&mut self) {
        if matches!(self.status(), Ok(None)) {
            // A program that has stopped its whole group has stopped the warden too.
            let kill = format!("kill -s KILL -- -{}", self.warden.id());
            Command::new(SHELL).args(["-c", &kill]).stdin(Stdio::null()).stderr(Stdio::null()).status().ok();
        }
        // This closes the warden's pipe first.
        self.warden.wait().ok();
        if let Some(child) = &mut self.child {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
