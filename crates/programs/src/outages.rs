//! Tells a failure that a window's records cause from one that will pass, as when a service that a command calls is
//! down. A window's error is final, and a continuous job cannot be run again as a batch job can.
//!
//! Invariant: once a command has succeeded on any node, on an input that could be kept, a failure counts against its
//! records only if the command still succeeds on that input.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use firstlight_compute::{Result, budget};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::host::Host;

const KEPT_BYTES_MAX: usize = 4 << 20;

/// How often a node replaces the sound input in the shared store, for nodes that have none of their own.
const SHARING_PERIOD: Duration = Duration::from_secs(60);

/// With no input to compare, failures are taken for an outage for this long after the first. Such a command may
/// never have worked, so its user must soon see its error.
const GRACE: Duration = Duration::from_secs(10);

/// A service may fail only some calls. So once a command has failed on a sound input, it must succeed on that so many
/// times in a row before a failure counts again.
const SUCCESSES_AFTER_OUTAGE: u32 = 4;

const WAIT_MIN: Duration = Duration::from_millis(250);
const WAIT_MAX: Duration = Duration::from_secs(4);

/// What one node knows of whether a continuous job's commands work at all. Such a job has one command in each role.
pub(super) struct Outages {
    host: Arc<dyn Host>,
    /// By role, the last input on which the command succeeded.
    sound_inputs: Mutex<HashMap<&'static str, Vec<Bytes>>>,
    /// By role, when this node last shared one.
    shared_at: Mutex<HashMap<&'static str, Instant>>,
    /// By role, how many of [`SUCCESSES_AFTER_OUTAGE`] are still to come.
    successes_due: Mutex<HashMap<&'static str, u32>>,
    first_failure: OnceLock<Instant>,
}

/// A copy of what an attempt has read, or of its start if that is too much.
#[derive(Default)]
pub(super) struct KeptInput {
    blobs: Vec<Bytes>,
    bytes: usize,
}

impl KeptInput {
    /// A blob can be cut short only if it `is_lines`.
    pub(super) fn add(&mut self, blob: &Bytes, is_lines: bool) {
        let room = KEPT_BYTES_MAX.saturating_sub(self.bytes);
        self.bytes += blob.len();
        if self.bytes <= KEPT_BYTES_MAX {
            self.blobs.push(blob.clone());
        } else if is_lines && let Some(last) = blob[..room].iter().rposition(|&byte| byte == b'\n') {
            self.blobs.push(Bytes::copy_from_slice(&blob[..=last]));
        }
    }
}

impl Outages {
    pub(super) fn new(host: Arc<dyn Host>) -> Outages {
        let (sound_inputs, shared_at, successes_due, first_failure) = Default::default();
        Outages { host, sound_inputs, shared_at, successes_due, first_failure }
    }

    /// Keeps the input of an attempt that succeeded. `fails_on` runs the command on another input.
    pub(super) fn on_success(
        &self,
        role: &'static str,
        KeptInput { blobs, bytes }: KeptInput,
        fails_on: impl FnOnce(Vec<Bytes>) -> Result<bool>,
    ) -> Result<()> {
        if blobs.is_empty() {
            return Ok(());
        }
        let is_due = self.shared_at.lock().get(role).is_none_or(|at| at.elapsed() > SHARING_PERIOD);
        // A command may need the end of its input, so the start alone must be tried. That is not worth doing often.
        if bytes > KEPT_BYTES_MAX && (!is_due || fails_on(blobs.clone())?) {
            return Ok(());
        }
        // If the store is away, the next success tries again.
        if is_due && self.host.store_sound_input(role, &blobs).is_ok() {
            self.shared_at.lock().insert(role, Instant::now());
        }
        self.sound_inputs.lock().insert(role, blobs);
        Ok(())
    }

    /// Whether a failure of this command may not be its input's doing. `fails_on` runs the command on another input.
    pub(super) fn is_down(
        &self,
        role: &'static str,
        fails_on: impl FnOnce(Vec<Bytes>) -> Result<bool>,
    ) -> Result<bool> {
        let own = self.sound_inputs.lock().get(role).cloned();
        match own.map_or_else(|| self.host.sound_input(role), |own| Ok(Some(own))) {
            Ok(Some(input)) => {
                let has_failed = fails_on(input)?;
                let mut successes_due = self.successes_due.lock();
                let due = successes_due.entry(role).or_default();
                let is_down = has_failed || *due > 0;
                *due = if has_failed { SUCCESSES_AFTER_OUTAGE } else { due.saturating_sub(1) };
                Ok(is_down)
            }
            Ok(None) => Ok(self.first_failure.get_or_init(Instant::now).elapsed() < GRACE),
            Err(_store_is_away) => Ok(true),
        }
    }
}

/// Waits before the next try in an outage that has lasted so long. Other work may have the thread's place meanwhile.
pub(super) fn wait(so_far: Duration) -> Result<()> {
    budget::block_on(&Handle::current(), async {
        tokio::time::sleep((so_far / 4).clamp(WAIT_MIN, WAIT_MAX)).await;
        Ok(())
    })
}
