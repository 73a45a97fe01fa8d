//! Tells whether this node has just woken from a long freeze.
//!
//! The kernel takes in requests while the process is frozen, and nothing says how long one has waited. Its sender may
//! long since have sent the batch to another node, and the key may have expired.
//!
//! Invariant: no batch that has waited out a long freeze is stamped as if it had just arrived.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

const TICK_PERIOD: Duration = Duration::from_secs(1);

/// Keys are kept five minutes longer than is promised, which covers a shorter freeze.
const LONG_FREEZE: Duration = Duration::from_secs(4 * 60);

/// How long after a freeze the requests that waited may still be read. A body has as long to arrive.
const AFTERMATH: Duration = Duration::from_secs(30);

/// Watches this process for freezes. Clones share one state.
#[derive(Clone)]
pub(crate) struct Freezes(Arc<Mutex<Ticks>>);

struct Ticks {
    last: Instant,
    /// When the last long freeze ended.
    thawed: Option<Instant>,
}

impl Freezes {
    pub(crate) fn new() -> Freezes {
        Freezes(Arc::new(Mutex::new(Ticks { last: Instant::now(), thawed: None })))
    }

    /// Notes for ever that the process is running.
    pub(crate) async fn watch(self) {
        loop {
            self.0.lock().tick(Instant::now());
            tokio::time::sleep(TICK_PERIOD).await;
        }
    }

    /// Whether a request that this node began to read at `received` may have waited out a long freeze. Only the wall
    /// clock shows that the whole machine was suspended.
    pub(crate) fn may_have_held_up(&self, received: SystemTime) -> bool {
        self.0.lock().has_just_thawed(Instant::now()) || received.elapsed().is_ok_and(|age| age > LONG_FREEZE)
    }
}

impl Ticks {
    fn tick(&mut self, now: Instant) {
        if now - self.last > LONG_FREEZE {
            self.thawed = Some(now);
        }
        self.last = now;
    }

    fn has_just_thawed(&mut self, now: Instant) -> bool {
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
        let start = Instant::now();
        let mut ticks = Ticks { last: start, thawed: None };
        let suspect = [0, 200, 400, 4400, 4429, 4430].map(|at| ticks.has_just_thawed(start + Duration::from_secs(at)));
        assert_eq!(suspect, [false, false, false, true, true, false]);
    }
}
