//! The backstop for a step that no estimate foresaw: a *runaway* thread, which goes on allocating or computing between
//! two checks after its query has been stopped.
//!
//! A thread can be neither killed nor unwound from outside, so only a new process gets its memory or its time back.
//! This module finds such threads and keeps them from taking more memory. The process then drains and restarts.
//!
//! Invariant: only a query that has already failed or ended is judged here, so no answer depends on these limits.

#![expect(unsafe_code, reason = "the standard library has no clock for another thread")]

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use super::Owner;

static CAN_RESTART: AtomicBool = AtomicBool::new(false);
static MUST_RESTART: AtomicBool = AtomicBool::new(false);

static THREADS: Mutex<Vec<Weak<Pulse>>> = Mutex::new(Vec::new());

thread_local! {
    static PULSE: Arc<Pulse> = Pulse::register();
}

/// Promises that this process restarts once [`must_restart`] says so. Without that, a runaway thread is left to run.
pub fn allow_restart() {
    CAN_RESTART.store(true, Relaxed);
}

/// Whether a runaway thread has been found.
pub fn must_restart() -> bool {
    MUST_RESTART.load(Relaxed)
}

/// Records that a runaway thread has been found.
pub fn request_restart() {
    MUST_RESTART.store(true, Relaxed);
}

/// Stops this thread for good, if the process can restart. It neither allocates nor locks.
pub(super) fn hold_until_restart() {
    while CAN_RESTART.load(Relaxed) {
        request_restart();
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// What other threads can see of one that runs tasks.
struct Pulse {
    clock: libc::clockid_t,
    /// Counts its checks, and the starts and ends of its tasks.
    beats: AtomicU64,
    owner: Mutex<Option<Owner>>,
    /// The beats at the last look at which they had changed, and the thread's processor time then.
    seen: Mutex<(u64, Duration)>,
}

impl Pulse {
    fn register() -> Arc<Pulse> {
        let mut clock = 0;
        // SAFETY: the calling thread is alive, and the call only writes to `clock`.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
        let pulse =
            Arc::new(Pulse { clock, beats: AtomicU64::new(1), owner: Mutex::default(), seen: Mutex::default() });
        let mut threads = THREADS.lock();
        threads.retain(|thread| thread.strong_count() > 0);
        threads.push(Arc::downgrade(&pulse));
        pulse
    }

    fn step(&self) -> Option<LongStep> {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call only writes to `time`. It fails if the thread has just exited.
        (unsafe { libc::clock_gettime(self.clock, &raw mut time) } == 0).then_some(())?;
        let used = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        let (owner, beats) = (self.owner.lock().clone()?, self.beats.load(Relaxed));
        let mut seen = self.seen.lock();
        if seen.0 != beats {
            *seen = (beats, used);
        }
        Some(LongStep { id: (self.clock, beats), owner, used: used.saturating_sub(seen.1) })
    }
}

/// A step of a query that some thread is in.
pub struct LongStep {
    /// The same for as long as the step lasts.
    pub id: (i32, u64),
    /// The query.
    pub owner: Owner,
    /// The processor time that the step has taken since it was first seen.
    pub used: Duration,
}

/// The steps that have taken `least` processor time since an earlier call first saw them.
pub fn long_steps(least: Duration) -> Vec<LongStep> {
    let threads: Vec<_> = THREADS.lock().iter().filter_map(Weak::upgrade).collect();
    threads.iter().filter_map(|thread| thread.step()).filter(|step| step.used >= least).collect()
}

/// Notes that this thread has reached a check.
pub(super) fn beat() {
    _ = PULSE.try_with(|pulse| pulse.beats.fetch_add(1, Relaxed));
}

/// Notes whose work this thread does from now on, and returns whose it did.
pub(super) fn work_for(owner: Option<Owner>) -> Option<Owner> {
    beat();
    PULSE.try_with(|pulse| std::mem::replace(&mut *pulse.owner.lock(), owner)).ok().flatten()
}
