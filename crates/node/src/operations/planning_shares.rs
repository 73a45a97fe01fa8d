//! Gives each user a share of a node's planning. Planning goes ahead of all mapping, and is charged to no job.
//!
//! Invariant: a user has only a few planning tasks queued or running, so another's waits behind no more than those. And
//! while the node has other work, a user's planning takes at most half of its threads' time, beyond a short burst.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_compute::budget::thread_time;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::scheduler::Pool;

/// How many of a user's tasks may wait for an object store at once, each on a thread of its own. A user may have 64
/// submits being planned, and the attempt that races a slow one must not wait for it.
const WAITING_TASKS_MAX: usize = 128;

/// How far a user may get ahead of their share, and how much of a debt is remembered.
const BURST: Duration = Duration::from_secs(5);

const POLL_PERIOD: Duration = Duration::from_millis(10);

/// The share of each user who has planned on this node.
#[derive(Default)]
pub(crate) struct PlanningShares(Mutex<HashMap<String, Arc<Share>>>);

struct Share {
    places: Arc<Semaphore>,
    waiting_places: Arc<Semaphore>,
    threads: u32,
    /// When the user's share will have paid for the time that they have used, as in a leaky bucket.
    paid_at: Mutex<Instant>,
}

/// The right to run one planning task.
pub(super) struct Turn {
    share: Arc<Share>,
    _place: OwnedSemaphorePermit,
}

impl PlanningShares {
    /// Waits until `user` may queue a task on the pool, or start one that `may_wait` for an object store.
    pub(super) async fn turn(&self, pool: &Pool, user: &str, may_wait: bool) -> Turn {
        let new = || Share {
            // A second task for each thread is ready when the first ends, so a burst need not wait for chunks.
            places: Arc::new(Semaphore::new(2 * pool.threads().max(2))),
            waiting_places: Arc::new(Semaphore::new(WAITING_TASKS_MAX)),
            threads: pool.threads() as u32,
            paid_at: Mutex::new(Instant::now()),
        };
        let share = self.0.lock().entry(user.to_owned()).or_insert_with(|| Arc::new(new())).clone();
        let places = if may_wait { &share.waiting_places } else { &share.places };
        let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
        while share.is_overdrawn() && pool.busy_threads() == pool.threads() {
            sleep(POLL_PERIOD).await;
        }
        Turn { share, _place: place }
    }
}

impl Share {
    fn is_overdrawn(&self) -> bool {
        *self.paid_at.lock() > Instant::now() + BURST
    }
}

impl Turn {
    /// Runs `task` on this thread, and charges its processor time to the user, even if it is stopped by unwinding.
    pub(super) fn run<T>(self, task: impl FnOnce() -> T) -> T {
        struct Meter(Turn, Duration);
        impl Drop for Meter {
            fn drop(&mut self) {
                let (share, now) = (&self.0.share, Instant::now());
                let mut paid_at = share.paid_at.lock();
                *paid_at = (paid_at.max(now) + 2 * (thread_time() - self.1) / share.threads).min(now + 2 * BURST);
            }
        }
        let _meter = Meter(self, thread_time());
        task()
    }
}
