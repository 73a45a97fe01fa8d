//! Learns how every process of a command ends. A shell reports only its last command's status, so a member of a pipeline
//! that is killed would cut the output short unnoticed.
//!
//! Only a process's parent and its tracer are told how it ended, so a thread follows the command with `ptrace`. A traced
//! process stops only when it forks or gets a signal, and is resumed at once.
//!
//! A death by a signal counts if the process's parent is a shell, since any other program answers for its own children.
//! It does not count if the signal is SIGPIPE, or comes from that shell, which can only be ending a background job.
//!
//! Invariant: until the tracer has finished, no other thread waits for the command, since it would be given the stops.

#![expect(unsafe_code, reason = "the standard library has no ptrace")]

use std::collections::HashMap;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::{Once, mpsc};
use std::thread::{self, JoinHandle};
use std::{fs, io, mem, ptr};

use libc::{c_int, c_uint, c_void, pid_t, siginfo_t};

use super::process_facts::ProcessFacts;

const SHELLS: [&str; 8] = ["sh", "dash", "bash", "zsh", "ksh", "ksh93", "mksh", "busybox"];

/// Waits for this thread's tracees, and for none of the node's other children.
const OWN_TRACEES: c_int = libc::__WALL | libc::__WNOTHREAD;

static WARNING: Once = Once::new();

/// Follows a process and its descendants, until that process ends.
pub(super) struct Tracer(JoinHandle<io::Result<Option<String>>>);

impl Tracer {
    /// Attaches to `root`, which must not have started any process yet. Where tracing is forbidden it fails, or
    /// gives `None` if tracing `is_optional`.
    pub(super) fn attach(root: u32, is_optional: bool) -> io::Result<Option<Tracer>> {
        let (root, (attached, outcome)) = (root as pid_t, mpsc::sync_channel(1));
        let thread = thread::Builder::new().name("tracer".to_owned()).spawn(move || {
            request(libc::PTRACE_SEIZE, root, libc::PTRACE_O_TRACEFORK | libc::PTRACE_O_TRACEVFORK)?;
            _ = attached.send(());
            follow(root)
        })?;
        let tracer = Tracer(thread);
        if outcome.recv().is_ok() {
            return Ok(Some(tracer));
        }
        if let Err(error) = tracer.finish() {
            if !is_optional {
                return Err(io::Error::other(format!(
                    "this node may not use ptrace ({error}), so a killed member of a pipeline would go unnoticed. \
                     Allow ptrace, or accept that with --allow-untraced-commands"
                )));
            }
            WARNING.call_once(|| {
                tracing::warn!(%error, "a killed member of a command's pipeline goes unnoticed; allow ptrace");
            });
        }
        Ok(None)
    }

    pub(super) fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    /// Waits for the root to end, and describes the first death that counts.
    pub(super) fn finish(self) -> io::Result<Option<String>> {
        self.0.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// Serves the tracees until `root` ends, and leaves that one unreaped. The kernel lets the rest go when the thread ends.
fn follow(root: pid_t) -> io::Result<Option<String>> {
    // By process, the last signal that it got, and who sent that.
    let mut last_signals = HashMap::new();
    let mut first_death = None;
    loop {
        let (process, status) = wait(libc::P_ALL, 0, libc::WEXITED | libc::WSTOPPED | libc::WNOWAIT)?;
        if !matches!(status.code, libc::CLD_EXITED | libc::CLD_KILLED | libc::CLD_DUMPED) {
            resume(process, status, &mut last_signals);
            continue;
        }
        if process == root {
            return Ok(first_death);
        }
        // The parent hears of the end only once the status is taken, so until then both can be looked at.
        let last_signal = last_signals.remove(&process);
        first_death = first_death.or_else(|| death(process, status, last_signal));
        wait(libc::P_PID, process as libc::id_t, libc::WEXITED)?;
    }
}

/// Describes a process's end, if it is a death that counts.
fn death(process: pid_t, end: Status, last_signal: Option<(c_int, pid_t)>) -> Option<String> {
    if end.code == libc::CLD_EXITED || end.value == libc::SIGPIPE {
        return None;
    }
    let (signal, ProcessFacts { name, parent, .. }) = (end.value, ProcessFacts::of(process)?);
    let parents_program = fs::read_link(format!("/proc/{parent}/exe")).ok()?;
    let counts = SHELLS.iter().any(|shell| parents_program.ends_with(shell)) && last_signal != Some((signal, parent));
    counts.then(|| format!("had a command, `{name}`, that ended with {}", ExitStatus::from_raw(signal)))
}

/// Lets a stopped tracee go on as it would have untraced. That fails only if it has been killed meanwhile.
fn resume(process: pid_t, stop: Status, last_signals: &mut HashMap<pid_t, (c_int, pid_t)>) {
    let (event, signal) = (stop.value >> 8, stop.value & 0xff);
    _ = match event {
        0 => {
            last_signals.extend(sender_of_signal(process).map(|sender| (process, (signal, sender))));
            request(libc::PTRACE_CONT, process, signal)
        }
        // A signal such as SIGSTOP has stopped the process, and only SIGCONT may resume it.
        libc::PTRACE_EVENT_STOP if signal != libc::SIGTRAP => request(libc::PTRACE_LISTEN, process, 0),
        _ => request(libc::PTRACE_CONT, process, 0),
    };
}

/// How a process stopped or ended: the `si_code` and `si_status` of `waitid`.
#[derive(Clone, Copy)]
struct Status {
    code: c_int,
    value: c_int,
}

fn wait(kind: libc::idtype_t, id: libc::id_t, options: c_int) -> io::Result<(pid_t, Status)> {
    // SAFETY: zeros are a valid `siginfo_t`, the call writes only to it, and it sets the fields that are read.
    unsafe {
        let mut info: siginfo_t = mem::zeroed();
        while libc::waitid(kind, id, &raw mut info, options | OWN_TRACEES) < 0 {
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        Ok((info.si_pid(), Status { code: info.si_code, value: info.si_status() }))
    }
}

/// The process whose `kill` has stopped this tracee, if one has.
fn sender_of_signal(process: pid_t) -> Option<pid_t> {
    // SAFETY: zeros are a valid `siginfo_t`, the call writes only to it, and `SI_USER` means that it names a sender.
    unsafe {
        let mut info: siginfo_t = mem::zeroed();
        let outcome = libc::ptrace(libc::PTRACE_GETSIGINFO, process, ptr::null_mut::<c_void>(), &raw mut info);
        (outcome == 0 && info.si_code == libc::SI_USER).then(|| info.si_pid())
    }
}

fn request(request: c_uint, process: pid_t, argument: c_int) -> io::Result<()> {
    // SAFETY: each request that is made here takes a number, and touches no memory.
    match unsafe { libc::ptrace(request, process, ptr::null_mut::<c_void>(), argument as usize) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
