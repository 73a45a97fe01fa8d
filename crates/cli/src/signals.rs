//! What signals do to a command that has something to finish or to clean up.
//!
//! The first Ctrl-C is a request, which the command answers in its own way. A second, a SIGTERM or the loss of the
//! terminal ends the process at once, and leaves any job on a cluster running.
//!
//! Invariant: the clean-up runs exactly once, whichever way the command ends. Signals have a thread of their own, so
//! this holds even while the command is stuck writing to a full pipe.

use std::fs;
use std::io::{self, IsTerminal};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tokio_util::sync::CancellationToken;

use crate::output;

/// As shells have it, the exit code after a signal is this plus its number.
const SIGNALLED: i32 = 128;

/// The exit code of a command that was cut short by Ctrl-C.
pub const INTERRUPTED: u8 = (SIGNALLED + SIGINT) as u8;

type CleanUps = Mutex<Vec<Box<dyn FnOnce() + Send>>>;

/// Listens for signals. Dropping it cleans up.
pub struct Signals {
    interrupted: Arc<Mutex<CancellationToken>>,
    clean_ups: Arc<CleanUps>,
}

impl Signals {
    pub fn listen() -> io::Result<Signals> {
        // Under `nohup` the output is no terminal, and a hang-up must stay ignored.
        let hang_up = io::stdout().is_terminal().then_some(SIGHUP);
        let mut incoming = signal_hook::iterator::Signals::new([SIGINT, SIGTERM].into_iter().chain(hang_up))?;
        let signals = Signals { interrupted: Arc::default(), clean_ups: Arc::default() };
        let (interrupted, clean_ups) = (signals.interrupted.clone(), signals.clean_ups.clone());
        std::thread::Builder::new().name("signals".into()).spawn(move || {
            for signal in incoming.forever() {
                let interrupted = interrupted.lock().clone();
                if signal != SIGINT || interrupted.is_cancelled() {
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

    /// Makes the next Ctrl-C a first one again.
    pub fn forget_interrupt(&self) {
        *self.interrupted.lock() = CancellationToken::new();
    }

    fn interrupt(&self) -> CancellationToken {
        self.interrupted.lock().clone()
    }

    /// Runs `clean_up` when the command ends, before those that were added earlier.
    pub fn at_exit(&self, clean_up: impl FnOnce() + Send + 'static) {
        self.clean_ups.lock().push(Box::new(clean_up));
    }

    /// A folder, readable by its owner only, that is removed when the command ends.
    pub fn temporary_folder(&self) -> io::Result<PathBuf> {
        let mut clean_ups = self.clean_ups.lock();
        let owner_only = fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("firstlight-").permissions(owner_only).tempdir()?.keep();
        let doomed = folder.clone();
        clean_ups.push(Box::new(move || remove_folder(&doomed)));
        Ok(folder)
    }
}

impl Drop for Signals {
    fn drop(&mut self) {
        self.clean_ups.lock().drain(..).rev().for_each(|clean_up| clean_up());
    }
}

/// Other threads may still be writing there, and a new file makes a removal fail. So it tries again.
fn remove_folder(folder: &Path) {
    if (0..10).all(|_| fs::remove_dir_all(folder).is_err()) && folder.exists() {
        output::note(format!("Could not remove {}. Nothing in it is needed.", folder.display()));
    }
}
