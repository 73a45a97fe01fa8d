//! Tells a failure that a window's records cause from one that will pass, as when a service that a command calls is
//! down. A window's error is final, and a continuous job cannot be run again as a batch job can.
//!
//! Invariant: once a command has succeeded on any node, on an input that could be kept, a failure counts against its
//! records only if the command still succeeds on that input. That input may not need the service, so the failure must
//! also outlast the command's [`Patience`].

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

/// How much waiting in vain a command can save up. One input may use half of what is left.
const PATIENCE_MAX: Duration = Duration::from_secs(60);
/// In the long run, waiting in vain takes one part in this many of a command's time.
const TIME_PER_PATIENCE: u32 = 4;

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
    /// By role, for the commands that are known to have succeeded.
    patience: Mutex<HashMap<&'static str, Patience>>,
}

/// A token bucket of time for retrying inputs that alone fail. Only a wait that ends in an error draws on it, so every
/// outage that passes gets a long wait, while a stream that is full of bad records does not fall ever further behind.
struct Patience {
    left: Duration,
    as_of: Instant,
}

impl Patience {
    fn full(now: Instant) -> Patience {
        Patience { left: PATIENCE_MAX, as_of: now }
    }

    /// Whether to give up on an input that has failed `since` then. Time in which several inputs waited counts once.
    fn runs_out(&mut self, since: Instant, now: Instant) -> bool {
        let left = (self.left + (now - self.as_of) / TIME_PER_PATIENCE).min(PATIENCE_MAX);
        let runs_out = now - since >= left / 2;
        if runs_out {
            *self = Patience { left: left.saturating_sub(now - since.max(self.as_of)), as_of: now };
        }
        runs_out
    }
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
        let (sound_inputs, shared_at, successes_due, first_failure, patience) = Default::default();
        Outages { host, sound_inputs, shared_at, successes_due, first_failure, patience }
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
                self.patience.lock().entry(role).or_insert_with(|| Patience::full(Instant::now()));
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

    /// Whether to try again an input that has failed `since` then, although its command is not [down](Self::is_down).
    /// If so, this waits until it is time to.
    pub(super) fn waits_to_retry(&self, role: &'static str, since: Instant) -> Result<bool> {
        if self.patience.lock().get_mut(role).is_none_or(|patience| patience.runs_out(since, Instant::now())) {
            return Ok(false);
        }
        sleep(pause_after(since.elapsed())).map(|()| true)
    }
}

/// Waits before the next try in an outage that has lasted so long.
pub(super) fn wait(so_far: Duration) -> Result<()> {
    sleep(pause_after(so_far).max(WAIT_MIN))
}

fn pause_after(so_far: Duration) -> Duration {
    (so_far / 4).min(WAIT_MAX)
}

/// Other work may have the thread's place meanwhile.
fn sleep(pause: Duration) -> Result<()> {
    budget::block_on(&Handle::current(), async {
        tokio::time::sleep(pause).await;
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_record_in_every_chunk_leaves_a_job_time_to_catch_up() {
        let began = Instant::now();
        let (mut patience, mut now, mut lags) = (Patience::full(began), began, Vec::new());
        for chunk in 0..6000 {
            let arrival = began + Duration::from_millis(100) * chunk;
            now = now.max(arrival);
            let since = now;
            now += Duration::from_millis(10);
            while !patience.runs_out(since, now) {
                now += pause_after(now - since);
            }
            lags.push((now - arrival).as_secs());
        }
        assert!(lags[0] >= 30);
        assert_eq!(lags.last(), Some(&0));
    }
}
