//! Tells whether this node has just woken from a long freeze.
//!
//! The kernel takes in requests while the process is frozen, and nothing says how long one has waited. Its sender may
//! long since have sent the batch to another node, and the key may have expired.
//!
//! Invariant: no batch that has waited out a long freeze is stamped as if it had just arrived.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

const TICK_PERIOD: Duration = Duration::from_secs(1);

/// Keys are kept five minutes longer than is promised, which covers a shorter freeze.
const LONG_FREEZE: Duration = Duration::from_secs(4 * 60);

/// How long after a freeze the requests that waited may still be read. A body has as long to arrive.
const AFTERMATH: Duration = Duration::from_secs(30);

/// Watches this process for freezes. Clones share one state.
#[derive(Clone)]
pub(crate) struct Freezes(Arc<Mutex<Ticks>>);

/// Times since the machine started.
struct Ticks {
    last: Duration,
    /// When the last long freeze ended.
    thawed: Option<Duration>,
}

impl Freezes {
    pub(crate) fn new() -> Freezes {
        Freezes(Arc::new(Mutex::new(Ticks { last: since_boot(), thawed: None })))
    }

    /// Notes for ever that the process is running.
    pub(crate) async fn watch(self) {
        loop {
            self.0.lock().tick(since_boot());
            tokio::time::sleep(TICK_PERIOD).await;
        }
    }

    /// Whether a request that this node began to read at `received` may have waited out a long freeze. Only the wall
    /// clock may show that a virtual machine was paused.
    pub(crate) fn may_have_held_up(&self, received: SystemTime) -> bool {
        self.0.lock().has_just_thawed(since_boot()) || received.elapsed().is_ok_and(|age| age > LONG_FREEZE)
    }
}

/// Unlike [`std::time::Instant`], this goes on while the machine is suspended. Unlike the date, it is never set.
fn since_boot() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes to `time`, which outlives it.
    #[expect(unsafe_code, reason = "the standard library has no clock that counts a suspend")]
    unsafe {
        libc::clock_gettime(libc::CLOCK_BOOTTIME, &raw mut time)
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Ticks {
    fn tick(&mut self, now: Duration) {
        if now - self.last > LONG_FREEZE {
            self.thawed = Some(now);
        }
        self.last = now;
    }

    fn has_just_thawed(&mut self, now: Duration) -> bool {
        // A request may be served before the first tick after the freeze.
        self.tick(now);
        self.thawed.is_some_and(|thawed| now - thawed < AFTERMATH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_moments_after_a_long_freeze_are_suspect() {
        let mut ticks = Ticks { last: Duration::ZERO, thawed: None };
        let suspect = [0, 200, 400, 4400, 4429, 4430].map(|at| ticks.has_just_thawed(Duration::from_secs(at)));
        assert_eq!(suspect, [false, false, false, true, true, false]);
    }
}
