//! For how long the compute threads have had work, and for how much of that they could have run.
//!
//! The kernel counts the time for which each thread has run or has waited for a core. For the rest of its work a thread
//! stood still: it was blocked, or its whole process was.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The integral over time of the number of busy threads.
pub(super) struct BusyTime {
    total: Duration,
    counted_until: Instant,
}

impl BusyTime {
    pub(super) fn new() -> BusyTime {
        BusyTime { total: Duration::ZERO, counted_until: Instant::now() }
    }

    /// Returns the total, given that `busy_threads` have been busy since the last call.
    pub(super) fn count(&mut self, busy_threads: usize) -> Duration {
        let now = Instant::now();
        self.total += (now - std::mem::replace(&mut self.counted_until, now)) * busy_threads as u32;
        self.total
    }
}

/// The time for which all the compute threads, past and present, have been running or ready to run.
#[derive(Default)]
pub(super) struct RunnableTime(Mutex<Threads>);

#[derive(Default)]
struct Threads {
    /// Each living thread's file of scheduler statistics.
    living: HashMap<ThreadId, PathBuf>,
    of_exited: Duration,
}

impl RunnableTime {
    /// Runs the calling thread's `work`, and counts its time.
    pub(super) fn counting(&self, work: impl FnOnce()) {
        let Ok(task) = std::fs::read_link("/proc/thread-self") else { return work() };
        let (id, statistics) = (thread::current().id(), Path::new("/proc").join(task).join("schedstat"));
        self.0.lock().living.insert(id, statistics.clone());
        work();
        let mut threads = self.0.lock();
        threads.living.remove(&id);
        threads.of_exited += runnable_time(&statistics).unwrap_or_default();
    }

    /// `None` if the kernel does not say.
    pub(super) fn total(&self) -> Option<Duration> {
        let threads = self.0.lock();
        let of_living: Option<Duration> = threads.living.values().map(|path| runnable_time(path)).sum();
        Some(of_living? + threads.of_exited).filter(|total| !total.is_zero())
    }
}

/// The file begins with the nanoseconds on a core, and those in the queue for one.
fn runnable_time(statistics: &Path) -> Option<Duration> {
    let text = std::fs::read_to_string(statistics).ok()?;
    text.split_whitespace().take(2).map(|nanos| nanos.parse().ok().map(Duration::from_nanos)).sum()
}
