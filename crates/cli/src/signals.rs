//! Signal handling for commands that have work to finish or to clean up.
//!
//! The first Ctrl-C asks the command to stop gracefully. A second Ctrl-C, a SIGTERM or the loss of the terminal ends
//! the process immediately, and leaves any job on a cluster running.
//!
//! Invariant: each clean-up runs exactly once, however the command ends. Signals are handled on a dedicated thread, so
//! this holds even while the command is blocked writing to a full pipe.

use std::fs;
use std::io::{self, IsTerminal};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tokio_util::sync::CancellationToken;

use crate::output;

/// By shell convention, the exit code after a signal is this plus the signal's number.
const SIGNALLED: i32 = 128;

/// The exit code of a command that was cut short by Ctrl-C.
pub const INTERRUPTED: u8 = (SIGNALLED + SIGINT) as u8;

type CleanUps = Mutex<Vec<Box<dyn FnOnce() + Send>>>;

/// Listens for signals, and runs the registered clean-ups when dropped.
pub struct Signals {
    interrupted: Arc<Mutex<CancellationToken>>,
    clean_ups: Arc<CleanUps>,
}

impl Signals {
    pub fn listen() -> io::Result<Signals> {
        Signals::listen_with_graceful(&[SIGINT])
    }

    /// Like [`Signals::listen`], but a first SIGTERM is treated as Ctrl-C, for a command that holds data to deliver.
    pub fn listen_for_any_stop() -> io::Result<Signals> {
        Signals::listen_with_graceful(&[SIGINT, SIGTERM, SIGHUP])
    }

    fn listen_with_graceful(graceful: &'static [i32]) -> io::Result<Signals> {
        let hang_up = (io::stdout().is_terminal() || !is_hang_up_ignored()).then_some(SIGHUP);
        let mut incoming = signal_hook::iterator::Signals::new([SIGINT, SIGTERM].into_iter().chain(hang_up))?;
        let signals = Signals { interrupted: Arc::default(), clean_ups: Arc::default() };
        let (interrupted, clean_ups) = (signals.interrupted.clone(), signals.clean_ups.clone());
        std::thread::Builder::new().name("signals".into()).spawn(move || {
            for signal in incoming.forever() {
                let interrupted = interrupted.lock().clone();
                if !graceful.contains(&signal) || interrupted.is_cancelled() {
                    // The lock is held through the exit, so no clean-up can be registered after these have run.
                    let mut clean_ups = clean_ups.lock();
                    clean_ups.drain(..).rev().for_each(|clean_up| clean_up());
                    std::process::exit(SIGNALLED + signal);
                }
                interrupted.cancel();
            }
        })?;
        Ok(signals)
    }

    /// Completes once Ctrl-C has been pressed.
    pub async fn interrupted(&self) {
        self.interrupt().cancelled().await;
    }

    /// The result of `work`, or nothing if Ctrl-C comes first.
    pub async fn unless_interrupted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.interrupt().run_until_cancelled(work).await
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupt().is_cancelled()
    }

    /// Clears an earlier Ctrl-C, so that the next one is again a request to stop gracefully.
    pub fn reset_interrupt(&self) {
        *self.interrupted.lock() = CancellationToken::new();
    }

    /// A token that Ctrl-C cancels, for other threads to look at.
    pub fn interrupt(&self) -> CancellationToken {
        self.interrupted.lock().clone()
    }

    /// Registers `clean_up` to run when the command ends. Clean-ups run in reverse order of registration.
    pub fn at_exit(&self, clean_up: impl FnOnce() + Send + 'static) {
        self.clean_ups.lock().push(Box::new(clean_up));
    }

    /// A folder, readable by its owner only, that is removed when the command ends.
    pub fn temporary_folder(&self) -> io::Result<PathBuf> {
        // Lock before creating the folder, so that a signal cannot exit between its creation and its registration.
        let mut clean_ups = self.clean_ups.lock();
        let owner_only = fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("firstlight-").permissions(owner_only).tempdir()?.keep();
        let to_clean_up = folder.clone();
        clean_ups.push(Box::new(move || remove_folder(&to_clean_up)));
        Ok(folder)
    }
}

impl Drop for Signals {
    fn drop(&mut self) {
        self.clean_ups.lock().drain(..).rev().for_each(|clean_up| clean_up());
    }
}

/// Whether the command runs under `nohup`, so that a hang-up must stay ignored. Without `/proc`, that is assumed.
fn is_hang_up_ignored() -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    ignored.is_none_or(|mask| mask & (1 << (SIGHUP - 1)) != 0)
}

/// Removes a folder, with retries: another thread may still create a file in it, which makes a removal fail.
fn remove_folder(folder: &Path) {
    if (0..10).all(|_| fs::remove_dir_all(folder).is_err()) && folder.exists() {
        output::note(format!("Could not remove {}. Nothing in it is needed.", folder.display()));
    }
}
