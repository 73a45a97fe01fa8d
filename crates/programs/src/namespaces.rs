//! Masks the cluster's secrets from users' commands, and keeps them from changing its data, with Linux namespaces.
//!
//! A job's commands run in a user namespace and a mount namespace of their own. There the secrets' paths are empty, tables
//! and the store are read-only, and the kernel shows them no outside process's environment, memory or open files. They
//! keep their user id, and see everything else as it is. This is not a sandbox: `docs/security.md` says what a programmer
//! can still do.
//!
//! Creating namespaces is slow compared with a small task, so one idle process holds them, and each task only enters
//! them.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use firstlight_storage::secrets;

use super::process::SHELL;
use super::write_rules::WriteRules;

const TOOLS: &str = "/usr/sbin:/usr/bin:/sbin:/bin";

/// The script of the process that holds the namespaces. Its arguments are pairs of a mount option and a path, up to `--`,
/// and then the paths to mount something empty over. A second, nested pair of namespaces locks those mounts and restores
/// the user's own id. The script prints each path of the pairs that it could not mount, and a NUL when it is ready. It
/// runs until its input ends.
const HOLDER: &str = r#"
    cover='
        user=$1 group=$2; shift 2
        while [ "$1" != -- ]; do
            mount -n --rbind "$2" "$2" && mount -n -o "remount,bind,$1" "$2" || printf "%s " "$2"
            shift 2
        done
        shift
        for place; do
            if [ -d "$place" ]; then mount -n -t tmpfs -o ro hidden "$place"
            elif [ -e "$place" ]; then mount -n --bind /dev/null "$place"; fi
        done
        exec unshare --map-user="$user" --map-group="$group" --mount sh -c "head -c 1 /dev/zero; read -r _"'
    exec unshare --map-root-user --mount sh -ec "$cover" cover "$(id -u)" "$(id -g)" "$@"
"#;

/// The namespaces of one job on one node.
pub(super) struct Namespaces {
    holder: Child,
    nsenter: PathBuf,
}

impl Namespaces {
    /// Creates the namespaces. This fails where they are forbidden, as in many containers.
    pub(super) fn create(write_rules: &WriteRules) -> io::Result<Namespaces> {
        let nsenter = find_nsenter()?;
        let mut holder = Command::new(SHELL);
        holder.args(["-c", HOLDER, "holder"]);
        for (path, access) in write_rules.mounts()? {
            holder.arg(access.mount_option()).arg(path);
        }
        holder.arg("--").args(secrets::protected_paths()).env_clear().env("PATH", TOOLS);
        let holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let mut namespaces = Namespaces { holder, nsenter };
        let mut unmounted = Vec::new();
        BufReader::new(namespaces.holder.stdout.take().ok_or(io::ErrorKind::BrokenPipe)?)
            .read_until(0, &mut unmounted)?;
        unmounted.pop_if(|last| *last == 0).ok_or(io::ErrorKind::UnexpectedEof)?;
        if !unmounted.is_empty() {
            tracing::warn!(paths = %String::from_utf8_lossy(&unmounted), "cannot mount these for a user's commands");
        }
        Ok(namespaces)
    }

    /// Whether the holder is still running. No command can enter the namespaces otherwise.
    pub(super) fn are_held(&mut self) -> bool {
        matches!(self.holder.try_wait(), Ok(None))
    }

    /// Wraps `command` so that it runs inside the namespaces, in `folder`.
    ///
    /// Its environment and folder take effect only once it is inside. Otherwise `LD_PRELOAD` would run a user's code
    /// outside, and `..` would lead through the outside's mounts.
    ///
    /// A command whose [signals are scoped](super::signal_scope) may not look at the holder, so it inherits handles on
    /// the namespaces. Drop them once it has started: until then, whatever else the node starts inherits them too.
    pub(super) fn wrap(&self, command: &Command, folder: &Path) -> io::Result<(Command, Vec<OwnedFd>)> {
        let mut wrapped = Command::new(&self.nsenter);
        wrapped.env_clear().env("PATH", TOOLS);
        let mut handles = Vec::new();
        for (option, kind) in [("user", "user"), ("mount", "mnt")] {
            let handle = inheritable(File::open(format!("/proc/{}/ns/{kind}", self.holder.id()))?)?;
            wrapped.arg(format!("--{option}=/proc/self/fd/{}", handle.as_raw_fd()));
            handles.push(handle);
        }
        wrapped.args(["--preserve-credentials", "env", "--ignore-environment", "--chdir"]).arg(folder).arg("--");
        for (name, value) in command.get_envs() {
            wrapped.arg(OsString::from_iter([name, "=".as_ref(), value.unwrap_or_default()]));
        }
        wrapped.arg(command.get_program()).args(command.get_args());
        Ok((wrapped, handles))
    }
}

/// The whole path. To search for a program in another `PATH` than its own, the standard library forks the node. That
/// copies its page tables, and makes each page of its heap fault again.
fn find_nsenter() -> io::Result<PathBuf> {
    let found = std::env::split_paths(TOOLS).map(|folder| folder.join("nsenter")).find(|path| path.is_file());
    found.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "there is no nsenter"))
}

#[expect(unsafe_code, reason = "the standard library opens every file with close-on-exec")]
fn inheritable(file: File) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor is open, and the call only clears its flags.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFD, 0) } {
        0 => Ok(file.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Drop for Namespaces {
    fn drop(&mut self) {
        // These calls fail only if the holder has already exited.
        self.holder.kill().and_then(|()| self.holder.wait()).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        static FORKS: Cell<u32> = const { Cell::new(0) };
    }

    extern "C" fn count_fork() {
        FORKS.set(FORKS.get() + 1);
    }

    #[test]
    #[expect(unsafe_code, reason = "the standard library does not say how it started a process")]
    fn starting_a_command_does_not_fork_the_node() {
        // Any process will do for the holder, since the command need not get far.
        let holder = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let namespaces = Namespaces { holder, nsenter: find_nsenter().unwrap() };
        let (mut command, _handles) = namespaces.wrap(&Command::new("true"), Path::new("/")).unwrap();
        // SAFETY: the handler only counts, in the thread that is about to fork.
        assert_eq!(unsafe { libc::pthread_atfork(Some(count_fork), None, None) }, 0);
        command.current_dir("/").stderr(Stdio::null()).status().unwrap();
        assert_eq!(FORKS.get(), 0);
    }
}
