//! Puts planning in the run queue, as an opening of its user's, though it belongs to no job yet.
//!
//! Invariant: a user has only a few planning tasks queued or running, which bounds the threads and memory that they hold.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_compute::budget::thread_time;
use firstlight_model::JobId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::scheduler::{Pool, Priority};

/// How many of a user's tasks may wait for an object store at once, each on a thread of its own. A user may have 64
/// submits being planned, and the two attempts that race a slow one must not wait for it.
const WAITING_TASKS_MAX: usize = 192;

const POLL_PERIOD: Duration = Duration::from_millis(10);

/// Each user's places for planning tasks: those that may wait for a store, and those that may not.
#[derive(Default)]
pub(crate) struct PlanningTurns(Mutex<HashMap<(String, bool), Arc<Semaphore>>>);

/// The right to run one planning task.
pub(super) struct Turn {
    pool: Pool,
    /// What the run queue knows the task as.
    id: JobId,
    /// The thread's processor time when the task began, if that is a thread which the pool does not meter.
    unmetered_since: Option<Duration>,
    may_wait: bool,
    _place: OwnedSemaphorePermit,
}

impl PlanningTurns {
    /// Waits until `user` may queue a task on the pool, or start one that `may_wait` for an object store.
    pub(super) async fn turn(&self, pool: &Pool, user: &str, submitted: DateTime<Utc>, may_wait: bool) -> Turn {
        // A second task for each thread is ready when the first ends, so a burst need not wait for chunks.
        let new = || Arc::new(Semaphore::new(if may_wait { WAITING_TASKS_MAX } else { 2 * pool.threads().max(2) }));
        let places = self.0.lock().entry((user.to_owned(), may_wait)).or_insert_with(new).clone();
        let place = places.acquire_owned().await.expect("the semaphore is never closed");
        // The run queue cannot hold back a task that has a thread of its own.
        while may_wait && pool.is_over_share(&account_of(user, may_wait)) && pool.busy_threads() == pool.threads() {
            sleep(POLL_PERIOD).await;
        }
        let id = pool.register_planning(&account_of(user, may_wait), submitted);
        Turn { pool: pool.clone(), id, unmetered_since: None, may_wait, _place: place }
    }
}

/// Planning on threads of its own is accounted apart, or a user's running jobs could keep it waiting for ever.
fn account_of(user: &str, may_wait: bool) -> String {
    if may_wait { format!("{user}\0planning") } else { user.to_owned() }
}

impl Turn {
    pub(super) fn priority(&self) -> Priority {
        Priority::Of(self.id)
    }

    /// Runs `task` on this thread. Its time is charged even if it is stopped by unwinding.
    pub(super) fn run<T>(mut self, task: impl FnOnce() -> T) -> T {
        self.unmetered_since = self.may_wait.then(thread_time);
        task()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(since) = self.unmetered_since {
            self.pool.charge_planning(self.id, thread_time() - since);
        }
        self.pool.unregister(self.id);
    }
}
