//! What a job keeps in a node's memory: its program, and the account that pays for it.
//!
//! Invariant: only the job's worker and coordinator keep these. So they are freed when those end, however long a client
//! holds the job.

use std::sync::{Arc, OnceLock};

use firstlight_compute::Program;
use firstlight_compute::budget::Account;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// A job's latest [`Load`].
#[derive(Default)]
pub(crate) struct Loaded(Mutex<Arc<Load>>);

/// A program and its account, which the loader makes when they are first needed.
#[derive(Default)]
pub(super) struct Load {
    pub(super) program: OnceCell<Arc<dyn Program>>,
    pub(super) account: OnceLock<Account>,
}

impl Loaded {
    pub(super) fn latest(&self) -> Arc<Load> {
        self.0.lock().clone()
    }

    /// The job's program, if it is loaded on this node.
    pub(crate) fn program(&self) -> Option<Arc<dyn Program>> {
        self.0.lock().program.get().cloned()
    }

    /// Frees the program once the tasks that use it have ended. Whatever needs it next loads it again.
    pub(super) fn unload(&self) {
        let _dropped_without_the_lock = std::mem::take(&mut *self.0.lock());
    }

    /// Gives the job a test's own program, in place of the one that its plan describes.
    #[cfg(test)]
    pub(crate) fn preload(&self, program: Arc<dyn Program>) {
        assert!(self.latest().program.set(program).is_ok());
    }
}
