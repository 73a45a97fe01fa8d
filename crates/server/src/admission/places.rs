//! A fixed number of places for some kind of work, for which users wait their turn.
//!
//! Invariant: one user holds, or waits in the common line for, only their share of the places. So there is always a
//! place for another user, however much the first has sent.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) struct Places {
    all: Arc<Semaphore>,
    by_user: Mutex<HashMap<String, Arc<Semaphore>>>,
    share: usize,
}

/// One place, which is held until this is dropped.
pub(crate) struct Place {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Places {
    pub(crate) fn new(count: usize, share: usize) -> Places {
        Places { all: Arc::new(Semaphore::new(count)), by_user: Mutex::default(), share }
    }

    pub(crate) async fn enter(&self, user: &str) -> Place {
        let new = || Arc::new(Semaphore::new(self.share));
        let own = self.by_user.lock().entry(user.to_owned()).or_insert_with(new).clone();
        let permits = [own.acquire_owned().await, self.all.clone().acquire_owned().await];
        Place { _permits: permits.map(|permit| permit.expect("the semaphores are never closed")) }
    }
}
