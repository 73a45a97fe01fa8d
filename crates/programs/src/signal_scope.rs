//! Keeps a user's command from signalling or tracing any process that it did not start, and so from killing a node.
//!
//! This uses Landlock, which needs neither privileges nor namespaces, but scopes signals only since Linux 6.12. A PID
//! namespace would give commands of different jobs and nodes the same process ids, by which scripts name their files. On
//! older kernels [a filter](super::signal_filter) protects just the nodes.
//!
//! Invariant: only a thread that ends at once is restricted, and the command inherits from it. Restricting the child
//! itself would need a `fork`, which copies the page tables of the node's whole heap.

#![expect(unsafe_code, reason = "the standard library has no Landlock")]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::process::{Child, Command};
use std::sync::Once;

use super::signal_filter;

/// The kernel's `landlock_ruleset_attr`.
#[repr(C)]
struct Ruleset {
    handled_file_access: u64,
    handled_network_access: u64,
    scoped: u64,
}

const SCOPE_SIGNAL: u64 = 1 << 1;

static WARNING: Once = Once::new();

/// Starts `command`, with its signals scoped if this kernel can do that.
pub(super) fn spawn(command: &mut Command) -> io::Result<Child> {
    let restrict_and_spawn = || {
        if let Err(error) = restrict_this_thread().or_else(|_| signal_filter::restrict_this_thread()) {
            WARNING.call_once(|| {
                tracing::warn!(%error, "a user's commands can kill this node; turn on Landlock or seccomp filters");
            });
        }
        command.spawn()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("spawn".to_owned()).spawn_scoped(scope, restrict_and_spawn)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn restrict_this_thread() -> io::Result<()> {
    let checked = |outcome: libc::c_long| if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(outcome) };
    let rules = Ruleset { handled_file_access: 0, handled_network_access: 0, scoped: SCOPE_SIGNAL };
    // SAFETY: the first call only reads `rules`, and returns a new descriptor. The others touch no memory.
    unsafe {
        let created = libc::syscall(libc::SYS_landlock_create_ruleset, &raw const rules, size_of::<Ruleset>(), 0);
        let ruleset = OwnedFd::from_raw_fd(checked(created)? as libc::c_int);
        let restrict = || checked(libc::syscall(libc::SYS_landlock_restrict_self, ruleset.as_raw_fd(), 0)).map(drop);
        // A user who is not root must first give up gaining privileges through setuid programs.
        restrict().or_else(|_| {
            checked(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_usize, 0_usize, 0_usize, 0_usize).into())?;
            restrict()
        })
    }
}
