//! Hides the cluster's secrets from users' commands.
//!
//! Commands run in a user and a mount namespace of their job's. There the secrets' places are empty, and the kernel
//! shows them no outside process's environment, memory or open files. They keep their user, and see all else as it is.
//! This is no sandbox: `docs/security.md` says what a programmer can still do.
//!
//! Making namespaces is slow beside a small task, so one idle process holds them, and each task only enters.

use std::ffi::OsString;
use std::io::{self, Read};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use firstlight_storage::secrets;

use super::process::SHELL;

const TOOLS: &str = "/usr/sbin:/usr/bin:/sbin:/bin";

/// Covers each of its arguments. A second pair of namespaces then locks the covers in place, and gives the user back
/// their own id. It says when it is ready, and lasts until its input ends.
const HOLDER: &str = r#"
    cover='
        user=$1 group=$2; shift 2
        for place; do
            if [ -d "$place" ]; then mount -n -t tmpfs -o ro hidden "$place"
            elif [ -e "$place" ]; then mount -n --bind /dev/null "$place"; fi
        done
        exec unshare --map-user="$user" --map-group="$group" --mount sh -c "echo; read -r _"'
    command -v nsenter >/dev/null &&
        exec unshare --map-root-user --mount sh -ec "$cover" cover "$(id -u)" "$(id -g)" "$@"
"#;

/// The namespaces of one job on one node.
pub(super) struct Veil {
    holder: Child,
}

impl Veil {
    /// It fails where namespaces are forbidden, as in many containers.
    pub(super) fn draw() -> io::Result<Veil> {
        let mut holder = Command::new(SHELL);
        holder.args(["-c", HOLDER, "holder"]).args(secrets::protected_paths()).env_clear().env("PATH", TOOLS);
        let holder = holder.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let mut veil = Veil { holder };
        veil.holder.stdout.take().ok_or(io::ErrorKind::BrokenPipe)?.read_exact(&mut [0])?;
        Ok(veil)
    }

    /// `command`, to be run behind the veil, in `folder`.
    ///
    /// Its environment and folder take effect only once it is inside. Otherwise `LD_PRELOAD` would run a user's code
    /// outside, and `..` would lead through the outside's mounts.
    pub(super) fn cover(&self, command: &Command, folder: &Path) -> Command {
        let mut covered = Command::new("nsenter");
        covered.env_clear().env("PATH", TOOLS);
        covered.args(["--user", "--mount", "--preserve-credentials", "--target", &self.holder.id().to_string()]);
        covered.args(["env", "--ignore-environment", "--chdir"]).arg(folder).arg("--");
        for (name, value) in command.get_envs() {
            covered.arg(OsString::from_iter([name, "=".as_ref(), value.unwrap_or_default()]));
        }
        covered.arg(command.get_program()).args(command.get_args());
        covered
    }
}

impl Drop for Veil {
    fn drop(&mut self) {
        // Either fails only if it has already ended.
        self.holder.kill().and_then(|()| self.holder.wait()).ok();
    }
}
