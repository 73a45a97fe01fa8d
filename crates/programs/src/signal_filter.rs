//! Keeps a user's command from signalling or tracing the nodes of this machine, where [Landlock](super::signal_scope)
//! cannot. A seccomp filter refuses the calls that name a node, its process group, or every process.
//!
//! Invariant: the filter names only processes that are older than the command, and so none that the command starts.

#![expect(unsafe_code, reason = "the standard library has no seccomp")]

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{fs, io};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, c_long, sock_filter};
use parking_lot::Mutex;

use super::process_facts::ProcessFacts;

/// The calls that name a process or a group, each with the place of that argument. A command that joined a node's group
/// could signal it as its own.
const CALLS: [(c_long, u32); 7] = [
    (libc::SYS_kill, 0),
    (libc::SYS_tkill, 0),
    (libc::SYS_tgkill, 0),
    (libc::SYS_rt_sigqueueinfo, 0),
    (libc::SYS_rt_tgsigqueueinfo, 0),
    (libc::SYS_ptrace, 1),
    (libc::SYS_setpgid, 1),
];

/// The kernel's `AUDIT_ARCH` for this build. Calls have other numbers in other architectures.
const ARCHITECTURE: Option<u32> = match std::env::consts::ARCH.as_bytes() {
    b"x86_64" => Some(0xc000_003e),
    b"aarch64" => Some(0xc000_00b7),
    _ => None,
};

/// A filter may have 4,096 instructions, and a node takes up to six.
const NODES_MAX: usize = 512;

/// Finding the other nodes reads a file for each process, which is too slow to do for every task.
const LISTING_LIFE: Duration = Duration::from_secs(1);

static LISTING: Mutex<Option<(Instant, BTreeSet<i32>)>> = Mutex::new(None);

/// Installs the filter on this thread, from which a command inherits it.
pub(super) fn restrict_this_thread() -> io::Result<()> {
    let mut code = filter(ARCHITECTURE.ok_or(io::ErrorKind::Unsupported)?, &protected_ids()?);
    let program = libc::sock_fprog { len: code.len() as u16, filter: code.as_mut_ptr() };
    let checked = |outcome: libc::c_int| if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
    // Unless told otherwise, a kernel before 5.16 turns speculation off for whatever has a filter, which slows it.
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    // SAFETY: the kernel only reads `program` and the `code` that it points at. The other call touches no memory.
    unsafe {
        let install = |flags: libc::c_ulong| {
            checked(libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) as libc::c_int)
        };
        // A user who is not root must first give up gaining privileges through setuid programs.
        install(flags).or_else(|_| {
            checked(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize))?;
            install(flags).or_else(|_| install(0))
        })
    }
}

/// The arguments by which a call could reach a node: this process, or another of the same name.
fn protected_ids() -> io::Result<BTreeSet<i32>> {
    let mut listing = LISTING.lock();
    if let Some((_, ids)) = listing.as_ref().filter(|(since, _)| since.elapsed() < LISTING_LIFE) {
        return Ok(ids.clone());
    }
    let me = std::process::id() as i32;
    let own = ProcessFacts::of(me).ok_or(io::ErrorKind::NotFound)?;
    let processes = fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let nodes = processes.filter_map(|id| Some((id, ProcessFacts::of(id).filter(|it| it.name == own.name)?.group)));
    let nodes = [(me, own.group)].into_iter().chain(nodes).take(NODES_MAX);
    // A group outside this PID namespace shows as zero, which in a call means the caller's own.
    let ids = nodes.flat_map(|(id, group)| [id, group, -group]).filter(|&id| id != 0).chain([-1]).collect();
    Ok(listing.insert((Instant::now(), ids)).1.clone())
}

/// A classic BPF program over the kernel's `seccomp_data`: the call's number, its architecture, and from byte 16 its
/// arguments.
fn filter(architecture: u32, ids: &BTreeSet<i32>) -> Vec<sock_filter> {
    let instruction = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset| instruction(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0);
    let skip = |value, if_equal, otherwise| instruction(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, otherwise);
    let jump = |count: usize| instruction(BPF_JMP | libc::BPF_JA, count as u32, 0, 0);
    let fail = |error: i32| instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | error as u32, 0, 0);
    let allow = instruction(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0);

    let mut code = vec![load(4), skip(architecture, 1, 0), allow, load(0)];
    // A filter cannot tell which process a descriptor names. Callers fall back on `kill`, as they do before Linux 5.1.
    code.extend([skip(libc::SYS_pidfd_send_signal as u32, 0, 1), fail(libc::ENOSYS)]);
    for (place, (call, argument)) in CALLS.into_iter().enumerate() {
        let later_calls = CALLS.len() - 1 - place;
        code.extend([skip(call as u32, 0, 2), load(16 + 8 * argument), jump(3 * later_calls + 1)]);
    }
    code.push(allow);
    code.extend(ids.iter().flat_map(|&id| [skip(id as u32, 0, 1), fail(libc::EPERM)]));
    code.push(allow);
    code
}
