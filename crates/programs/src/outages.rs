//! Tells a failure that a window's records cause from one that will pass, as when a service that a command calls is
//! down. A window's error is final, and a continuous job cannot be run again as a batch job can.
//!
//! Invariant: once a command has succeeded on this node, on an input that could be kept, a failure counts against its
//! records only if the command still succeeds on that input.

use std::collections::HashMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_compute::{Result, budget};
use parking_lot::Mutex;
use tokio::runtime::Handle;

const KEPT_BYTES_MAX: usize = 4 << 20;

/// With no input to compare, failures are taken for an outage for this long after the first. Such a command may
/// never have worked, so its user must soon see its error.
const GRACE: Duration = Duration::from_secs(10);

const WAIT_MIN: Duration = Duration::from_millis(250);
const WAIT_MAX: Duration = Duration::from_secs(4);

/// What one node knows of whether a continuous job's commands work at all.
#[derive(Default)]
pub(super) struct Outages {
    /// The last input on which each command succeeded, by its role and its text.
    sound_inputs: Mutex<HashMap<(&'static str, String), Vec<Bytes>>>,
    first_failure: OnceLock<Instant>,
}

/// A copy of what an attempt has read, unless that is too much.
#[derive(Default)]
pub(super) struct KeptInput {
    blobs: Vec<Bytes>,
    bytes: usize,
}

impl KeptInput {
    pub(super) fn add(&mut self, blob: &Bytes) {
        self.bytes += blob.len();
        if self.bytes <= KEPT_BYTES_MAX { self.blobs.push(blob.clone()) } else { self.blobs.clear() }
    }
}

impl Outages {
    pub(super) fn on_success(&self, role: &'static str, command: &str, input: KeptInput) {
        if !input.blobs.is_empty() {
            self.sound_inputs.lock().insert((role, command.to_owned()), input.blobs);
        }
    }

    /// Whether a failure of this command is not its input's doing. `fails_on` runs the command on another input.
    pub(super) fn is_down(
        &self,
        role: &'static str,
        command: &str,
        fails_on: impl FnOnce(Vec<Bytes>) -> Result<bool>,
    ) -> Result<bool> {
        let sound_input = self.sound_inputs.lock().get(&(role, command.to_owned())).cloned();
        sound_input.map_or_else(|| Ok(self.first_failure.get_or_init(Instant::now).elapsed() < GRACE), fails_on)
    }
}

/// Waits before the next try in an outage that has lasted so long. Other work may have the thread's place meanwhile.
pub(super) fn wait(so_far: Duration) -> Result<()> {
    budget::block_on(&Handle::current(), async {
        tokio::time::sleep((so_far / 4).clamp(WAIT_MIN, WAIT_MAX)).await;
        Ok(())
    })
}
